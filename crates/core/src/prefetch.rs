//! Overlaps the cache misses of a batch.

const CACHE_LINE_BYTES: usize = 64;

/// Loads each value. The loads do not depend on each other, so the processor overlaps their cache
/// and TLB misses, which it cannot do across the long iterations of the loop that follows.
#[inline]
pub fn prefetch_values(values: impl Iterator<Item = u64>) {
    std::hint::black_box(values.fold(0, |checksum, value| checksum ^ value));
}

/// Starts loading what `buffer` will grow into after the current cache line. A broker or a writer
/// appends to far more buffers at once than the hardware prefetcher follows.
#[inline]
pub fn prefetch_spare_capacity<T>(buffer: &[T]) {
    let end = buffer.as_ptr_range().end;
    for line_count in 1..=size_of::<T>().div_ceil(CACHE_LINE_BYTES) {
        prefetch_address(end.wrapping_byte_add(line_count * CACHE_LINE_BYTES));
    }
}

/// Starts loading every cache line of `value`, but not what it points to.
#[inline]
pub fn prefetch_object<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    for offset in (0..size).step_by(CACHE_LINE_BYTES) {
        prefetch_address(start.wrapping_add(offset));
    }
    if align_of_val(value) < CACHE_LINE_BYTES {
        prefetch_address(start.wrapping_add(size.saturating_sub(1)));
    }
}

/// Starts loading the cache line of `address` without waiting for it.
#[inline]
pub fn prefetch_address<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 processor has SSE, and a prefetch of any address is harmless.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) };
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
