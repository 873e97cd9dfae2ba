//! Returns freed memory to the operating system.

use std::time::Duration;

use procfs::FromRead;
use procfs::process::StatM;
use tokio::time::sleep;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// A busy process soon reuses its free memory, so it waits for this many intervals. A release blocks
/// the allocations of each arena in turn, and each page then faults again.
const MAX_BUSY_INTERVAL_COUNT: usize = 6;

/// A process allocates at most a few tens of MiB in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Memory that is in use cannot be released, so the next attempt waits for this much growth.
const MIN_GROWTH_BYTES: u64 = 8 << 20;

/// Makes glibc map each allocation of at least `mmap_threshold` bytes separately, and shrink an arena
/// that ends with `trim_threshold` free bytes. By default it raises both to the size of a freed buffer,
/// so that each thread's arena keeps its peak. See `journal/allocator.md` and `journal/page-memory.md`.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn set_allocator_thresholds(mmap_threshold: i32, trim_threshold: i32) {
    // SAFETY: these options affect only the addresses of later allocations.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, mmap_threshold);
        libc::mallopt(libc::M_TRIM_THRESHOLD, trim_threshold);
    }
}

/// Limits the arenas of a process that has few threads yet. By default glibc allows eight for each
/// core, and each keeps up to `trim_threshold` free bytes at its end, even through `malloc_trim`.
#[cfg_attr(not(target_env = "gnu"), expect(unused_variables))]
pub fn limit_allocator_arenas(arena_count: i32) {
    // SAFETY: this option affects only the addresses of later allocations.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arena_count);
    }
}

/// Never completes. glibc keeps the peak size of each thread's arena, so without this every burst
/// on another thread raises the resident size for good. See `journal/allocator.md`.
pub async fn release_free_memory() {
    loop {
        trim_arenas().await;
        for _ in 0..MAX_BUSY_INTERVAL_COUNT {
            let start_time = get_processor_time();
            sleep(RELEASE_INTERVAL).await;
            if get_processor_time().saturating_sub(start_time) < RELEASE_INTERVAL / 4 {
                break;
            }
        }
    }
}

fn get_processor_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

/// Like [`release_free_memory`], but only while the resident size exceeds `limit_bytes`. It suits a
/// process that soon reuses its free memory, whose allocations a release would block and then slow.
pub async fn release_free_memory_above(limit_bytes: u64) {
    let mut min_bytes = 0;
    loop {
        let resident_bytes = get_resident_bytes();
        min_bytes = resident_bytes.min(min_bytes);
        if resident_bytes > limit_bytes.max(min_bytes + MIN_GROWTH_BYTES) {
            trim_arenas().await;
            min_bytes = get_resident_bytes();
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Releases the free memory once. It blocks the allocations of each arena in turn.
pub async fn trim_arenas() {
    // SAFETY: `malloc_trim` is thread-safe and affects no allocated memory.
    #[cfg(target_env = "gnu")]
    let _ = tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) }).await;
}

fn get_resident_bytes() -> u64 {
    StatM::from_file("/proc/self/statm").map_or(0, |sizes| sizes.resident * procfs::page_size())
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn memory_between_live_allocations_is_released() {
        for is_periodic in [true, false] {
            let mut buffers = std::hint::black_box(vec![vec![1_u8; 64 << 10]; 4096]);
            let limit_bytes = get_resident_bytes() / 2;
            for group in buffers.chunks_mut(64) {
                group[..63].fill_with(Vec::new);
            }
            _ = tokio::time::timeout(
                3 * POLL_INTERVAL,
                release_free_memory_above(4 * limit_bytes),
            )
            .await;
            assert!(get_resident_bytes() > limit_bytes);
            let task = match is_periodic {
                true => tokio::spawn(release_free_memory()),
                false => tokio::spawn(release_free_memory_above(limit_bytes)),
            };
            let release = async {
                while get_resident_bytes() > limit_bytes {
                    sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), release)
                .await
                .unwrap();
            task.abort();
        }
    }
}
