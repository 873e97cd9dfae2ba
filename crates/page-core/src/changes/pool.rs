//! The buffers that hold patches in log order.

pub(crate) const MIN_BUFFER_BYTES: usize = 1 << 10;

/// A timeline's buffers grow with its changes, so that a quiet one wastes little memory and a busy one
/// rarely needs the next.
const BUFFER_SIZES: [usize; 3] = [MIN_BUFFER_BYTES, 4 << 10, 16 << 10];

/// A buffer is at most this fraction of the timeline's earlier ones, unless its first patch needs more.
const GROWTH_DIVISOR: usize = 4;

/// Sorting merges the patches of a hot page, but costs more than all the rest of their replay.
const MIN_UNSORTED_BYTES: usize = 64 << 10;
const MAX_UNSORTED_BYTES: usize = 1 << 20;

/// Empty buffers. Freeing thousands at each checkpoint would fragment the event loop's heap, which
/// slows all of its allocations: see `journal/page-server-cost.md`.
#[derive(Debug, Default)]
pub(crate) struct BufferPool {
    /// By the index of their size.
    buffers: [Vec<Vec<u8>>; BUFFER_SIZES.len()],
    free_bytes: usize,
    /// How much of one timeline's changes may stay unsorted, if that is between the two limits.
    pub(crate) unsorted_bytes: usize,
}

impl BufferPool {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self {
            free_bytes: max_bytes,
            ..Self::default()
        }
    }

    pub(super) fn get_max_unsorted_bytes(&self) -> usize {
        (self.unsorted_bytes).clamp(MIN_UNSORTED_BYTES, MAX_UNSORTED_BYTES)
    }

    /// Returns the buffer that follows `previous_bytes` of a timeline's buffers, for a patch of `min_bytes`.
    pub(super) fn take_buffer(&mut self, min_bytes: usize, previous_bytes: usize) -> Vec<u8> {
        let max_bytes =
            (previous_bytes / GROWTH_DIVISOR).max(min_bytes + min_bytes / GROWTH_DIVISOR);
        let index = BUFFER_SIZES
            .iter()
            .rposition(|&size| size <= max_bytes)
            .unwrap_or(0);
        let size = BUFFER_SIZES[index];
        match self.buffers[index].pop_if(|_| min_bytes <= size) {
            Some(buffer) => {
                self.free_bytes += size;
                buffer
            }
            None => Vec::with_capacity(min_bytes.max(size)),
        }
    }

    pub(super) fn return_buffer(&mut self, mut buffer: Vec<u8>) {
        if let Some(index) = BUFFER_SIZES
            .iter()
            .position(|&size| size == buffer.capacity())
            && let Some(free_bytes) = self.free_bytes.checked_sub(buffer.capacity())
        {
            buffer.clear();
            self.free_bytes = free_bytes;
            self.buffers[index].push(buffer);
        }
    }
}
