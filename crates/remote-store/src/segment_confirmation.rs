//! An exact copy of the store has the same identity, and a changed one has valid checksums. Only
//! another node's store can show that a segment comes from such a copy.

use std::sync::OnceLock;

use futures::future::BoxFuture;
use quick_cache::sync::Cache;

use crate::{ObjectReference, RemoteStore, StoreError};

/// Above the number of segments that a node reads at a time.
const MAX_CONFIRMED_COUNT: usize = 4096;

type ConfirmSegment =
    Box<dyn Fn(ObjectReference) -> BoxFuture<'static, Result<(), StoreError>> + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Evidence {
    /// The content equals this process's committed bytes, but may be only in a copy of the store.
    OwnBytes,
    PeerMatch,
}

/// By key and checksum.
type ConfirmedSegments = Cache<(String, u64, Evidence), ()>;

#[derive(Default)]
pub(crate) struct SegmentConfirmation(OnceLock<(ConfirmSegment, ConfirmedSegments)>);

impl SegmentConfirmation {
    /// Succeeds if the content of `object` may be served.
    pub(crate) async fn confirm_segment(&self, object: ObjectReference) -> Result<(), StoreError> {
        let key = (
            object.key.clone(),
            object.digest.checksum,
            Evidence::OwnBytes,
        );
        match self.0.get() {
            Some((_, confirmed)) if confirmed.get(&key).is_some() => Ok(()),
            _ => self.require_peer_match(object).await,
        }
    }

    /// Succeeds if other nodes find `object`. Concurrent and later calls for one content share a match.
    pub(crate) async fn require_peer_match(
        &self,
        object: ObjectReference,
    ) -> Result<(), StoreError> {
        let Some((confirm_segment, confirmed)) = self.0.get() else {
            return Ok(());
        };
        let key = (
            object.key.clone(),
            object.digest.checksum,
            Evidence::PeerMatch,
        );
        let confirmation = async { confirm_segment(object).await };
        confirmed.get_or_insert_async(&key, confirmation).await
    }

    /// Exempts the reads of a content that this process has compared with its own committed bytes.
    pub(crate) fn record_known_content(&self, key: String, checksum: u64) {
        if let Some((_, confirmed)) = self.0.get() {
            confirmed.insert((key, checksum, Evidence::OwnBytes), ());
        }
    }
}

impl RemoteStore {
    /// Exempts the reads of the segment `object`, whose digest is that of this process's committed bytes.
    pub fn record_own_segment(&self, object: ObjectReference) {
        (self.get_segment_confirmation()).record_known_content(object.key, object.digest.checksum);
    }

    /// Makes [`Self::read_segment_range`] fail unless `confirm_segment` accepts each segment that it
    /// has read. Only the first call has an effect.
    pub fn require_segment_confirmation(&self, confirm_segment: ConfirmSegment) {
        let state = (confirm_segment, Cache::new(MAX_CONFIRMED_COUNT));
        _ = self.get_segment_confirmation().0.set(state);
    }
}
