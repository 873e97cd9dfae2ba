//! The allocator of every role: jemalloc, except for page images. See `journal/allocator.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::{CStr, c_char};
use std::ptr::null_mut;
use std::time::Duration;

use procfs::FromRead;
use procfs::process::StatM;
use tikv_jemallocator::Jemalloc;
use walbroker_page_core::IMAGE_ALLOCATION_SIZES;

/// A process allocates at most a few tens of MiB in this time.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Memory that is in use cannot be released, so the next attempt waits for this fraction of growth.
const GROWTH_DIVISOR: u64 = 16;

/// From this resident size on, jemalloc's own thread returns free pages, which spares the event loop those
/// system calls and many page faults. It also delays large buffers, which a small node has no memory for.
const MIN_BACKGROUND_BYTES: u64 = 1 << 30;

/// jemalloc reads these options at its start, and then `_RJEM_MALLOC_CONF`. They bound the resident size:
///
/// - `dirty_decay_ms` returns free pages within a second, and `oversize_threshold` large buffers at once.
/// - `narenas` limits the arenas, each of which keeps its own free pages. The default is four for each core.
/// - `thp` keeps a few live bytes from holding a huge page where the kernel's mode is `always`.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &c_char = {
    let options = c"dirty_decay_ms:1000,oversize_threshold:2097152,max_background_threads:1,narenas:4,thp:never";
    // SAFETY: the pointer is that of a static string.
    unsafe { &*options.as_ptr() }
};

/// jemalloc would round a page image with its header up to 10 KiB, and the system's allocator does not.
struct Allocator;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn is_image(size: usize) -> bool {
    IMAGE_ALLOCATION_SIZES.contains(&size)
}

fn select_allocator(size: usize) -> &'static dyn GlobalAlloc {
    if is_image(size) { &System } else { &Jemalloc }
}

// SAFETY: a block's size selects its allocator, and the caller passes the same size to free it.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { select_allocator(layout.size()).alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { select_allocator(layout.size()).dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if is_image(layout.size()) == is_image(new_size) {
            return unsafe { select_allocator(new_size).realloc(block, layout, new_size) };
        }
        unsafe {
            let new_block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_block.is_null() {
                new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                self.dealloc(block, layout);
            }
            new_block
        }
    }
}

/// Keeps glibc to one arena if the mapped memory is limited, because each further one reserves 64 MiB.
/// Call it before the first thread starts.
pub(crate) fn limit_system_arenas() {
    #[cfg(target_env = "gnu")]
    if walbroker_service::find_mapping_limit().is_some() {
        // SAFETY: this option affects only the addresses of later allocations.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    }
}

/// Starts a thread that releases free memory at once while the resident size exceeds `limit_bytes`. What a
/// busy node frees within a second could otherwise exceed its stated need.
pub(crate) fn limit_resident_size(limit_bytes: u64) -> std::io::Result<()> {
    let thread = std::thread::Builder::new().name("memory".to_owned());
    let (mut min_bytes, mut has_background_thread) = (0, false);
    let watch_size = move || {
        loop {
            let resident_bytes = get_resident_bytes();
            if !has_background_thread {
                // An arena that no thread uses any more would keep its free pages.
                run_arena_command(c"arena.4096.decay");
                has_background_thread =
                    resident_bytes >= MIN_BACKGROUND_BYTES && start_background_thread();
            }
            min_bytes = resident_bytes.min(min_bytes);
            if resident_bytes > limit_bytes.max(min_bytes + min_bytes / GROWTH_DIVISOR) {
                release_free_memory();
                min_bytes = get_resident_bytes();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    };
    thread.spawn(watch_size).map(drop)
}

fn release_free_memory() {
    run_arena_command(c"arena.4096.purge");
    // SAFETY: `malloc_trim` is thread-safe, and affects no allocated memory.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Returns whether it has succeeded.
fn start_background_thread() -> bool {
    let (name, mut is_enabled) = (c"background_thread".as_ptr(), true);
    let value = (&raw mut is_enabled).cast();
    // SAFETY: the value of this option is a `bool`.
    unsafe {
        tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), value, size_of::<bool>()) == 0
    }
}

/// The index 4096 in `name` stands for all arenas.
fn run_arena_command(name: &CStr) {
    // SAFETY: `name` ends with a null byte, and the command has neither an argument nor a result.
    unsafe { tikv_jemalloc_sys::mallctl(name.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
}

fn get_resident_bytes() -> u64 {
    StatM::from_file("/proc/self/statm").map_or(0, |sizes| sizes.resident * procfs::page_size())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn block_keeps_its_content_between_the_allocators() {
        let (start, end) = IMAGE_ALLOCATION_SIZES.into_inner();
        let mut bytes = vec![7_u8; start - 1];
        for size in [start, end, end + 1, end, start - 1] {
            bytes.reserve_exact(size.saturating_sub(bytes.len()));
            bytes.resize(size, 7);
            bytes.shrink_to_fit();
            assert!(bytes.capacity() == size && bytes.iter().all(|&byte| byte == 7));
        }
    }

    #[test]
    fn memory_between_live_allocations_is_released() {
        for size in [64 << 10, *IMAGE_ALLOCATION_SIZES.end()] {
            let mut buffers = std::hint::black_box(vec![vec![1_u8; size]; (256 << 20) / size]);
            let limit_bytes = get_resident_bytes() - (128 << 20);
            for group in buffers.chunks_mut(64) {
                group[1..].fill_with(Vec::new);
            }
            // A purge skips an arena that another test's thread is purging.
            let is_released = |_| {
                release_free_memory();
                std::thread::sleep(POLL_INTERVAL);
                get_resident_bytes() < limit_bytes
            };
            assert!((0..1200).any(is_released), "size {size}");
        }
        // Any earlier, it would release the memory by itself.
        assert!(start_background_thread());
    }
}
