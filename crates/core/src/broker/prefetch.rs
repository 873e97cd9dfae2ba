//! Overlaps the cache misses of a batch.

/// Loads each value. The loads do not depend on each other, so the processor overlaps their cache
/// and TLB misses, which it cannot do across the long iterations of the loop that follows.
#[inline]
pub(super) fn prefetch_values(values: impl Iterator<Item = u64>) {
    std::hint::black_box(values.fold(0, |checksum, value| checksum ^ value));
}
