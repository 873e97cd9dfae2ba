//! The system's allocator, with free lists for the threads that enable them.
//!
//! glibc sorts each free chunk above 1 KiB into a list by size, which in a fragmented arena takes
//! hundreds of cache misses. An event loop frees and allocates the same sizes in every iteration,
//! so it keeps them. See `journal/allocator.md`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr::null_mut;

/// What `malloc` guarantees, and the distance between its small sizes.
const ALIGNMENT: usize = 2 * size_of::<usize>();
/// A chunk of glibc holds this much more than a multiple of [`ALIGNMENT`].
const EXTRA_BYTES: usize = size_of::<usize>();
/// Up to this size, each of glibc's sizes is a class, so small objects waste nothing.
const MAX_EXACT_BYTES: usize = 1024;
const EXACT_CLASS_COUNT: usize = MAX_EXACT_BYTES / ALIGNMENT;
/// Larger sizes are rounded up by at most an eighth.
const CLASSES_PER_DOUBLING: usize = 8;
const CLASS_COUNT: usize = EXACT_CLASS_COUNT + 8 * CLASSES_PER_DOUBLING + 1;
const MAX_BLOCK_BYTES: usize = get_class_size(CLASS_COUNT - 1);
/// The limit on the free blocks of one thread.
const MAX_CACHED_BYTES: usize = 8 << 20;

const fn get_class_size(class: usize) -> usize {
    EXTRA_BYTES
        + match class.checked_sub(EXACT_CLASS_COUNT) {
            None => class * ALIGNMENT,
            Some(index) => {
                let step =
                    (MAX_EXACT_BYTES / CLASSES_PER_DOUBLING) << (index / CLASSES_PER_DOUBLING);
                step * (CLASSES_PER_DOUBLING + index % CLASSES_PER_DOUBLING)
            }
        }
}

/// Returns the largest class of at most `size` bytes, which is at least [`EXTRA_BYTES`].
fn find_lower_class(size: usize) -> usize {
    let size = size - EXTRA_BYTES;
    if size < MAX_EXACT_BYTES {
        return size / ALIGNMENT;
    }
    let doubling_count = (size / MAX_EXACT_BYTES).ilog2() as usize;
    let step_count = (size >> doubling_count) / (MAX_EXACT_BYTES / CLASSES_PER_DOUBLING);
    EXACT_CLASS_COUNT + doubling_count * CLASSES_PER_DOUBLING + step_count - CLASSES_PER_DOUBLING
}

/// Returns the smallest class of at least `size` bytes.
fn find_upper_class(size: usize) -> usize {
    find_lower_class(size.max(EXTRA_BYTES + 1) - 1) + 1
}

struct FreeLists {
    is_enabled: Cell<bool>,
    byte_count: Cell<usize>,
    /// Each block is from `malloc`, has at least its class's size, and starts with the next one's address.
    heads: [Cell<*mut u8>; CLASS_COUNT],
}

thread_local! {
    /// It has no destructor, so an access never allocates or fails.
    static FREE_LISTS: FreeLists = const {
        FreeLists {
            is_enabled: Cell::new(false),
            byte_count: Cell::new(0),
            heads: [const { Cell::new(null_mut()) }; CLASS_COUNT],
        }
    };
}

impl FreeLists {
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.heads[class].get()).filter(|block| !block.is_null())?;
        // SAFETY: see `heads`.
        self.heads[class].set(unsafe { block.cast::<*mut u8>().read() });
        self.byte_count
            .update(|count| count - get_class_size(class));
        Some(block)
    }

    /// # Safety
    ///
    /// `block` is from `malloc`, and is not used again.
    unsafe fn free_block(&self, block: *mut u8) {
        // SAFETY: the block is from `malloc`.
        let size = unsafe { libc::malloc_usable_size(block.cast()) };
        let class = find_lower_class(size.max(EXTRA_BYTES));
        if !(1..CLASS_COUNT).contains(&class) || self.byte_count.get() >= MAX_CACHED_BYTES {
            // SAFETY: the same.
            return unsafe { libc::free(block.cast()) };
        }
        // SAFETY: the block is aligned, unused, and larger than an address.
        unsafe {
            block
                .cast::<*mut u8>()
                .write(self.heads[class].replace(block))
        };
        self.byte_count
            .update(|count| count + get_class_size(class));
    }
}

/// Returns whether the current thread serves `size` bytes with the alignment of `layout` from its lists.
#[inline]
fn is_cached(layout: Layout, size: usize) -> bool {
    FREE_LISTS.with(|lists| lists.is_enabled.get())
        && layout.align() <= ALIGNMENT
        && size <= MAX_BLOCK_BYTES
}

/// The global allocator of a process that uses [`ThreadCache`].
#[derive(Debug)]
pub struct CachingAllocator;

// SAFETY: every block is from the `malloc` family, which `System` uses too, so any thread may free
// it on either path. A block leaves a list only for a request of at most its class's size.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if !is_cached(layout, layout.size()) {
            return unsafe { System.alloc(layout) };
        }
        let class = find_upper_class(layout.size());
        (FREE_LISTS.with(|lists| lists.pop_block(class)))
            .unwrap_or_else(|| unsafe { libc::malloc(get_class_size(class)).cast() })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match is_cached(layout, layout.size()) {
            true => FREE_LISTS.with(|lists| unsafe { lists.free_block(block) }),
            false => unsafe { System.dealloc(block, layout) },
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if !is_cached(layout, layout.size()) {
            return unsafe { System.alloc_zeroed(layout) };
        }
        let block = unsafe { self.alloc(layout) };
        if !block.is_null() {
            unsafe { block.write_bytes(0, layout.size()) };
        }
        block
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if !is_cached(layout, new_size) {
            return unsafe { System.realloc(block, layout, new_size) };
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

/// While it exists, its thread keeps the blocks that it frees through [`CachingAllocator`].
#[derive(Debug)]
pub struct ThreadCache(PhantomData<*mut u8>);

impl ThreadCache {
    /// Enables the current thread's free lists.
    pub fn enable() -> Self {
        FREE_LISTS.with(|lists| lists.is_enabled.set(true));
        Self(PhantomData)
    }

    /// Frees the kept blocks. Otherwise sizes that are no longer needed would fill the lists.
    pub fn release_blocks(&self) {
        FREE_LISTS.with(|lists| {
            for class in 0..CLASS_COUNT {
                while let Some(block) = lists.pop_block(class) {
                    // SAFETY: see `FreeLists::heads`.
                    unsafe { libc::free(block.cast()) };
                }
            }
        });
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        FREE_LISTS.with(|lists| lists.is_enabled.set(false));
        self.release_blocks();
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn get_cached_bytes() -> usize {
        FREE_LISTS.with(|lists| lists.byte_count.get())
    }

    #[test]
    fn each_size_lies_between_adjacent_classes() {
        for size in EXTRA_BYTES + 1..=MAX_BLOCK_BYTES {
            let (lower, upper) = (find_lower_class(size), find_upper_class(size));
            assert!((get_class_size(lower)..get_class_size(lower + 1)).contains(&size));
            assert!((get_class_size(upper - 1) + 1..=get_class_size(upper)).contains(&size));
        }
        assert_eq!(find_upper_class(1), 1);
    }

    #[test]
    fn freed_block_is_reused_and_the_lists_are_bounded() {
        let (cache, layout) = (ThreadCache::enable(), Layout::new::<[u8; 5000]>());
        let blocks = [(); 4000].map(|()| unsafe { CachingAllocator.alloc(layout) });
        for block in blocks {
            unsafe { CachingAllocator.dealloc(block, layout) };
        }
        let byte_count = get_cached_bytes();
        assert!((MAX_CACHED_BYTES..MAX_CACHED_BYTES + 6000).contains(&byte_count));
        let block = unsafe { CachingAllocator.alloc(layout) };
        assert!(blocks.contains(&block) && get_cached_bytes() < byte_count);
        unsafe { CachingAllocator.dealloc(block, layout) };
        drop(cache);
        assert_eq!(get_cached_bytes(), 0);
    }

    /// A block may be allocated with the cache and freed without it, as on another thread, or the reverse.
    #[test]
    fn blocks_keep_their_content_size_and_alignment() {
        let (mut random, mut cache) = (StdRng::seed_from_u64(0), None);
        let mut blocks = Vec::<(*mut u8, Layout, u8)>::new();
        let has_value = |block, size, value| {
            let bytes = unsafe { std::slice::from_raw_parts(block, size) };
            bytes.iter().all(|&byte: &u8| byte == value)
        };
        for step in 0..20_000 {
            if step % 500 == 0 {
                cache = cache.is_none().then(ThreadCache::enable);
            }
            let max_size = 1 << random.random_range(0..20);
            let (size, align) = (random.random_range(1..=max_size), 1 << (step % 7));
            let mut layout = Layout::from_size_align(size, align).unwrap();
            let block = if blocks.len() < 100 {
                let block = unsafe { CachingAllocator.alloc_zeroed(layout) };
                assert!(has_value(block, size, 0));
                block
            } else {
                let (block, old_layout, value) = blocks.swap_remove(random.random_range(0..100));
                assert!(has_value(block, old_layout.size(), value));
                if random.random() {
                    unsafe { CachingAllocator.dealloc(block, old_layout) };
                    continue;
                }
                layout = Layout::from_size_align(size, old_layout.align()).unwrap();
                let block = unsafe { CachingAllocator.realloc(block, old_layout, size) };
                assert!(has_value(block, size.min(old_layout.size()), value));
                block
            };
            assert!(block.addr().is_multiple_of(layout.align()));
            assert!(unsafe { libc::malloc_usable_size(block.cast()) } >= size);
            unsafe { block.write_bytes(step as u8, size) };
            blocks.push((block, layout, step as u8));
        }
    }
}
