//! The last batches of the chain, for followers and for the recognition of repeated proposals.

use std::collections::VecDeque;

use bytes::Bytes;
use walbroker_core::CatalogVersion;

/// About 25 s of uninterrupted commits. A process that is further behind reads the store.
const MAX_BATCH_COUNT: usize = 1024;
const MAX_BYTE_COUNT: usize = 16 << 20;

/// Consecutive batches in their stored form.
#[derive(Default)]
pub(super) struct RecentBatches {
    batches: VecDeque<(CatalogVersion, Bytes)>,
    byte_count: usize,
}

impl RecentBatches {
    pub(super) fn add_batch(&mut self, version: CatalogVersion, encoded: Bytes) {
        if (self.batches.back()).is_some_and(|(last, _)| last.next() != version) {
            *self = Self::default();
        }
        self.byte_count += encoded.len();
        self.batches.push_back((version, encoded));
        while (self.batches.len() > MAX_BATCH_COUNT || self.byte_count > MAX_BYTE_COUNT)
            && let Some((_, oldest)) = self.batches.pop_front()
        {
            self.byte_count -= oldest.len();
        }
    }

    pub(super) fn find_batch(&self, version: CatalogVersion) -> Option<Bytes> {
        let index = version.0.checked_sub(self.batches.front()?.0.0)?;
        Some(self.batches.get(index as usize)?.1.clone())
    }
}
