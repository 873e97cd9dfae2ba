//! Reuses the buffers of whole parts. A new one is mapped from the kernel, which zeroes each page at a fault.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::part::PART_BYTES;

/// A part can exceed [`PART_BYTES`] by its last page and its framing.
const BUFFER_BYTES: usize = PART_BYTES + (256 << 10);

/// Empty buffers take at most this fraction of the transfer budget, and so none by default on a small machine.
const BUDGET_DIVISOR: usize = 16;

/// More parts are rarely in transfer at once.
const MAX_BUFFER_COUNT: usize = 16;

pub(super) struct PartBuffers {
    buffers: Mutex<Vec<Vec<u8>>>,
    max_count: usize,
}

/// Returns its buffer when the last request has dropped it.
struct SharedPart {
    data: Vec<u8>,
    pool: Arc<PartBuffers>,
}

impl PartBuffers {
    pub(super) fn new(budget_bytes: usize) -> Self {
        Self {
            buffers: Mutex::default(),
            max_count: (budget_bytes / BUDGET_DIVISOR / BUFFER_BYTES).min(MAX_BUFFER_COUNT),
        }
    }

    /// Returns the memory that it may hold beside that of the parts in transfer.
    pub(super) fn get_max_bytes(&self) -> usize {
        self.max_count * BUFFER_BYTES
    }

    /// Returns the capacity of the buffer for a part of about `byte_count`.
    pub(super) fn compute_capacity(&self, byte_count: usize) -> usize {
        match self.max_count > 0 && byte_count >= PART_BYTES / 8 {
            true => byte_count.max(BUFFER_BYTES),
            false => byte_count,
        }
    }

    /// `capacity` is a result of [`Self::compute_capacity`].
    pub(super) fn take_buffer(&self, capacity: usize) -> Vec<u8> {
        let buffer = (self.buffers.lock()).pop_if(|buffer| buffer.capacity() == capacity);
        buffer.unwrap_or_else(|| Vec::with_capacity(capacity))
    }

    pub(super) fn share_buffer(self: &Arc<Self>, data: Vec<u8>) -> Bytes {
        let pool = self.clone();
        Bytes::from_owner(SharedPart { data, pool })
    }
}

impl AsRef<[u8]> for SharedPart {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

impl Drop for SharedPart {
    fn drop(&mut self) {
        let mut buffers = self.pool.buffers.lock();
        if self.data.capacity() == BUFFER_BYTES && buffers.len() < self.pool.max_count {
            self.data.clear();
            buffers.push(std::mem::take(&mut self.data));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_is_reused_only_after_its_last_reference_and_within_the_budget() {
        let pool = Arc::new(PartBuffers::new(BUDGET_DIVISOR * BUFFER_BYTES));
        let capacity = pool.compute_capacity(PART_BYTES);
        let [first, second] = [1, 2].map(|value| {
            let mut buffer = pool.take_buffer(capacity);
            buffer.push(value);
            pool.share_buffer(buffer)
        });
        let (address, copy) = (first.as_ptr(), first.clone());
        drop(first);
        assert!(pool.buffers.lock().is_empty() && copy == [1][..]);
        drop((copy, second));
        assert_eq!(pool.buffers.lock().len(), 1);
        let buffer = pool.take_buffer(capacity);
        assert!(buffer.is_empty() && buffer.as_ptr() == address);
    }
}
