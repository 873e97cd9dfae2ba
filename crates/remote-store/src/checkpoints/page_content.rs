//! The content of a page in memory.

use std::sync::Arc;

use walbroker_core::Lsn;
use walbroker_page_core::{Deltas, compute_allocation_bytes, try_extend_delta};

/// A page as it is at `lsn`: zeros overwritten by a delta. The default holds for every page.
#[derive(Clone, Debug, Default)]
pub struct PageContent {
    pub lsn: Lsn,
    /// The delta, and space for later patches.
    buffer: Arc<[u8]>,
    delta_bytes: usize,
}

impl PageContent {
    /// The delta is the first `delta_bytes` of `buffer`.
    pub fn new(lsn: Lsn, buffer: &[u8], delta_bytes: usize) -> Self {
        Self {
            lsn,
            buffer: buffer.into(),
            delta_bytes,
        }
    }

    /// Returns the same page at `lsn`, up to which it is unchanged.
    #[must_use]
    pub fn with_lsn(self, lsn: Lsn) -> Self {
        Self { lsn, ..self }
    }

    /// Returns the encoded delta.
    pub fn get_delta(&self) -> &[u8] {
        &self.buffer[..self.delta_bytes]
    }

    /// Returns the size of its allocation, which starts with the two reference counts.
    pub fn get_memory_bytes(&self) -> usize {
        compute_allocation_bytes(size_of::<[usize; 2]>() + self.buffer.len())
    }

    /// Brings the page to `lsn` without an allocation. It changes nothing and returns false if `deltas` do not
    /// fit, or a clone shares the content.
    pub fn try_apply_deltas<'a>(&mut self, lsn: Lsn, deltas: impl Deltas<'a>) -> bool {
        (Arc::get_mut(&mut self.buffer))
            .and_then(|buffer| try_extend_delta(buffer, self.delta_bytes, deltas))
            .inspect(|&delta_bytes| (self.lsn, self.delta_bytes) = (lsn, delta_bytes))
            .is_some()
    }
}
