//! Returns freed memory to the operating system.

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);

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

/// Never completes. glibc keeps the peak size of each thread's arena, so without this every burst
/// on another thread raises the resident size for good. See `journal/allocator.md`.
pub async fn release_free_memory() {
    loop {
        // SAFETY: `malloc_trim` is thread-safe and affects no allocated memory.
        #[cfg(target_env = "gnu")]
        tokio::task::spawn_blocking(|| unsafe { libc::malloc_trim(0) });
        tokio::time::sleep(RELEASE_INTERVAL).await;
    }
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    fn get_resident_page_count() -> u64 {
        let statistics = std::fs::read_to_string("/proc/self/statm").unwrap();
        statistics.split(' ').nth(1).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn memory_between_live_allocations_is_released() {
        let mut buffers = std::hint::black_box(vec![vec![1_u8; 64 << 10]; 1024]);
        let peak_page_count = get_resident_page_count();
        for group in buffers.chunks_mut(64) {
            group[..63].fill_with(Vec::new);
        }
        assert!(get_resident_page_count() > peak_page_count / 2);
        tokio::spawn(release_free_memory());
        let release = async {
            while get_resident_page_count() > peak_page_count / 2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), release)
            .await
            .unwrap();
    }
}
