//! The allocator of every role: jemalloc, except for page images. See `journal/allocator.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::{CStr, CString, c_char};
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
/// The peak of the memory in use is forgotten by this fraction at each poll, so it halves in five minutes.
const PEAK_DECAY_DIVISOR: u64 = 8192;

/// A process keeps its free pages for reuse from this resident size on, or from this excess over its limit.
/// Below both, it is within its role's stated need, which has no room for them.
const MIN_RETAINING_BYTES: u64 = 1 << 30;
const MIN_RETAINING_EXCESS_BYTES: u64 = 192 << 20;
/// Replaces [`GROWTH_DIVISOR`] in such a process.
const RETAINING_GROWTH_DIVISOR: u64 = 6;
/// Replaces `dirty_decay_ms`. It exceeds the periods of checkpoints and caches, which free and refill their buffers.
const RETAINING_DECAY_MILLIS: isize = 10_000;
/// `narenas`, and the arena of large buffers.
const ARENA_COUNT: u32 = 5;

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
    let retaining_bytes =
        MIN_RETAINING_BYTES.min(limit_bytes.saturating_add(MIN_RETAINING_EXCESS_BYTES));
    let (mut peak_used_bytes, mut is_retaining) = (0, false);
    let mut pending_arenas = Vec::from_iter(0..ARENA_COUNT);
    let watch_size = move || {
        loop {
            let resident_bytes = get_resident_bytes();
            let divisor = if is_retaining {
                // An arena exists only from its first use on.
                pending_arenas.retain(|&arena| !extend_decay(arena));
                peak_used_bytes -= peak_used_bytes / PEAK_DECAY_DIVISOR;
                RETAINING_GROWTH_DIVISOR
            } else {
                // An arena that no thread uses any more would keep its free pages.
                run_arena_command(c"arena.4096.decay");
                is_retaining = resident_bytes >= retaining_bytes && start_background_thread();
                peak_used_bytes = resident_bytes.min(peak_used_bytes);
                GROWTH_DIVISOR
            };
            if resident_bytes > limit_bytes.max(peak_used_bytes + peak_used_bytes / divisor) {
                release_free_memory();
                // Releasing memory below the peak lowers no bound, and costs page faults.
                peak_used_bytes = get_resident_bytes().max(peak_used_bytes);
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

/// With it, no other thread returns free pages, not even those of a large buffer. Returns whether it has succeeded.
fn start_background_thread() -> bool {
    // SAFETY: the value of this option is a `bool`.
    unsafe { set_option(c"background_thread", true) }
}

/// Returns false if `arena` does not exist yet.
fn extend_decay(arena: u32) -> bool {
    let name = CString::new(format!("arena.{arena}.dirty_decay_ms")).expect("it has no null byte");
    // SAFETY: the value of this option is an `ssize_t`.
    unsafe { set_option(&name, RETAINING_DECAY_MILLIS) }
}

/// Returns whether it has succeeded.
///
/// # Safety
///
/// `T` is the type of the option `name`.
unsafe fn set_option<T>(name: &CStr, mut value: T) -> bool {
    let (name, value) = (name.as_ptr(), (&raw mut value).cast());
    unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), value, size_of::<T>()) == 0 }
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
