//! Which manifests of a chain are deleted.
//!
//! A paused process can create a deleted number again, and must not take that for a commit. Multiples of
//! [`ANCHOR_INTERVALS`] are *anchors*, and a manifest is deleted only well after the next anchor of a
//! longer interval exists. One of the three anchors after a deleted number therefore exists at any later
//! time. That fences the process, and leads a search across the gap, both without a listing.

use walbroker_core::ShardId;

use super::manifest::{format_manifest_key, format_manifest_prefix};
use crate::{RemoteStore, StoreError};

/// Powers of the search's fan-out. The multiples of the last are never deleted.
const ANCHOR_INTERVALS: [u64; 3] = [1 << 6, 1 << 12, 1 << 18];

/// The newest manifests all stay, for the fallback after a lost run.
pub(super) const RECENT_MANIFEST_COUNT: u64 = 256;

/// More than the manifests that stay. A chain of release 0.5.0 can have millions.
const MAX_LISTED_KEY_COUNT: usize = 2000;

/// Returns the first anchor of each interval after manifest `number`, in ascending order.
pub(super) fn list_next_anchors(number: u64) -> [u64; 3] {
    ANCHOR_INTERVALS.map(|interval| (number + 1).next_multiple_of(interval))
}

/// Returns whether manifest `number` may be deleted once manifest `last_number` exists.
pub(super) fn is_deletable(number: u64, last_number: u64) -> bool {
    let mut anchors = ANCHOR_INTERVALS
        .iter()
        .map(|&interval| number.next_multiple_of(interval));
    (anchors.find(|&anchor| anchor > number))
        .is_some_and(|anchor| anchor + RECENT_MANIFEST_COUNT <= last_number)
}

impl RemoteStore {
    /// Deletes the manifests that manifest `last_number` of the shard's real chain makes deletable.
    pub(super) async fn delete_old_manifests(
        &self,
        shard: ShardId,
        last_number: u64,
    ) -> Result<(), StoreError> {
        let (prefix, start_key) = (format_manifest_prefix(shard), format_manifest_key(shard, 0));
        loop {
            // A directory's listing has no order, so each starts at the beginning.
            let mut keys = self
                .list_keys_after(&prefix, &start_key, MAX_LISTED_KEY_COUNT)
                .await?;
            let is_complete = keys.len() < MAX_LISTED_KEY_COUNT;
            keys.retain(|key| {
                let number = key.strip_prefix(&prefix).and_then(|name| name.parse().ok());
                number.is_some_and(|number| is_deletable(number, last_number))
            });
            let is_last = is_complete || keys.is_empty();
            self.delete_objects(keys).await?;
            if is_last {
                return Ok(());
            }
        }
    }
}
