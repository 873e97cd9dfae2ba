//! Returns freed memory to the operating system.

use std::time::Duration;

const RELEASE_INTERVAL: Duration = Duration::from_secs(10);
/// Otherwise glibc raises both thresholds, and each arena keeps the last segments that it read.
#[cfg(target_env = "gnu")]
const ALLOCATOR_OPTIONS: [(i32, i32); 2] = [
    (libc::M_MMAP_THRESHOLD, 4 << 20),
    (libc::M_TRIM_THRESHOLD, 32 << 20),
];

/// Never completes. glibc keeps the peak size of each thread's arena, so without this every burst
/// on another thread raises the resident size for good. See `journal/allocator.md`.
pub(crate) async fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    for (option, byte_count) in ALLOCATOR_OPTIONS {
        // SAFETY: these options affect only where later allocations are placed.
        unsafe { libc::mallopt(option, byte_count) };
    }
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
