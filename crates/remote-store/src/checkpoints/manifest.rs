//! A shard's manifest chain. It starts at 1, and its only gaps are those of [`super::manifest_retention`].

use bytes::Bytes;
use futures::future::try_join_all;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use walbroker_core::store_verification::ObjectDigest;
use walbroker_core::{CatalogVersion, Generation, NodeId, ShardId};

use super::manifest_retention::list_next_anchors;
use super::run::RunReference;
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::{ObjectReference, RemoteStore, StoreError};

pub(super) const MANIFEST_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPM",
    version: 1,
};

/// Starts the nonce of a claim of a fallback view. Every release reads such a manifest, and a random nonce
/// that starts with it only wakes the shard's timelines once.
pub(super) const FALLBACK_NONCE_PREFIX: &[u8] = b"WBFB";

/// Each round of parallel reads narrows the search by this factor, so the end of a chain of a
/// million manifests is found in 9 round trips.
const SEARCH_FANOUT: u64 = 8;

/// The process that writes a manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimant {
    pub node: NodeId,
    pub generation: Generation,
    /// A catalog version that includes the creation of every timeline in the checkpoint.
    pub catalog_version: CatalogVersion,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// Random for each attempt to claim, so that two with otherwise equal content cannot both win. The
    /// claim's later manifests repeat it, except those of versions up to 0.4.0.
    pub(super) nonce: [u8; 8],
    pub(super) claimant: Claimant,
    /// Oldest first.
    pub(super) runs: Vec<RunReference>,
}

/// A manifest as it was read from the store.
#[derive(Clone, Debug)]
pub(super) struct StoredManifest {
    pub(super) number: u64,
    pub(super) digest: ObjectDigest,
    pub(super) manifest: Manifest,
}

impl StoredManifest {
    pub(super) fn decode(shard: ShardId, number: u64, content: &[u8]) -> Result<Self, StoreError> {
        let object = ObjectReference::from_trailer(format_manifest_key(shard, number), content);
        Ok(Self {
            number,
            digest: object.digest,
            manifest: MANIFEST_ENVELOPE.decode_value(&object.key, content)?,
        })
    }
}

pub(super) fn format_manifest_key(shard: ShardId, number: u64) -> String {
    format!("{}{number:020}", format_manifest_prefix(shard))
}

pub(super) fn format_manifest_prefix(shard: ShardId) -> String {
    format!("{CHECKPOINTS_PREFIX}{shard}/manifests/")
}

impl RemoteStore {
    /// Like [`Self::find_latest_manifest`], but a listing must confirm the end of the chain. A 404
    /// alone may be transient, or come from a gap that a lifecycle rule has made.
    pub(super) async fn find_confirmed_manifest(
        &self,
        shard: ShardId,
        known: u64,
        hint: u64,
    ) -> Result<Option<StoredManifest>, StoreError> {
        let (latest, listing) = self.find_chain_end(shard, known, hint).await?;
        listing.map(|()| latest)
    }

    /// Like [`Self::find_confirmed_manifest`], but it returns the outcome of the listing separately.
    pub(super) async fn find_chain_end(
        &self,
        shard: ShardId,
        known: u64,
        hint: u64,
    ) -> Result<(Option<StoredManifest>, Result<(), StoreError>), StoreError> {
        let mut latest = self.find_latest_manifest(shard, known, hint).await?;
        loop {
            let number = latest.as_ref().map_or(known, |stored| stored.number);
            let listed = match self.find_listed_manifest(shard, number).await {
                Ok(Some(listed)) => listed,
                Ok(None) => return Ok((latest, Ok(()))),
                Err(error) => {
                    let next_key = format_manifest_key(shard, number + 1);
                    if self.confirm_absence(&next_key).await? {
                        return Ok((latest, Err(error)));
                    }
                    number + 1
                }
            };
            latest = self.find_latest_manifest(shard, listed - 1, 0).await?;
            if latest.is_none() {
                let key = format_manifest_key(shard, listed);
                return Err(StoreError::NotFound { key });
            }
        }
    }

    /// Returns the number of any manifest that a listing shows beyond manifest `known`.
    pub(super) async fn find_listed_manifest(
        &self,
        shard: ShardId,
        known: u64,
    ) -> Result<Option<u64>, StoreError> {
        let (prefix, start_key) = (
            format_manifest_prefix(shard),
            format_manifest_key(shard, known),
        );
        let key = self.list_keys_after(&prefix, &start_key, 1).await?.pop();
        let number = key.and_then(|key| key.strip_prefix(&prefix)?.parse().ok());
        Ok(number.filter(|&number| number > known))
    }

    /// Returns the end of the chain if it lies beyond manifest `known`. A right `hint` needs one round
    /// trip. The search uses no listing, whose cost would grow with the chain.
    pub(super) async fn find_latest_manifest(
        &self,
        shard: ShardId,
        known: u64,
        hint: u64,
    ) -> Result<Option<StoredManifest>, StoreError> {
        self.get_suspension().require_inactive()?;
        retry_corrupt_read(|| self.search_manifests(shard, known, hint)).await
    }

    async fn search_manifests(
        &self,
        shard: ShardId,
        known: u64,
        hint: u64,
    ) -> Result<Option<StoredManifest>, StoreError> {
        let mut search = Search {
            present: known,
            content: None,
            absent: None,
        };
        let numbers = match hint > known {
            true => vec![hint, hint.saturating_add(1)],
            false => vec![known + 1],
        };
        self.read_candidates(shard, &mut search, numbers).await?;
        self.finish_search(shard, &mut search).await?;
        // The first candidates may have been deleted. A follower without a hint is rarely that far behind.
        if search.content.is_none() && (known == 0 || hint > known) {
            let anchors = list_next_anchors(known).into_iter().dedup().collect();
            self.read_candidates(shard, &mut search, anchors).await?;
            if search.content.is_some() {
                search.absent = None;
                self.finish_search(shard, &mut search).await?;
            }
        }
        let decode = |content: Bytes| StoredManifest::decode(shard, search.present, &content);
        search.content.map(decode).transpose()
    }

    async fn finish_search(&self, shard: ShardId, search: &mut Search) -> Result<(), StoreError> {
        while let numbers = plan_search_round(search.present, search.absent)
            && !numbers.is_empty()
        {
            self.read_candidates(shard, search, numbers).await?;
        }
        Ok(())
    }

    /// Reads the manifests with the ascending `numbers` in parallel.
    async fn read_candidates(
        &self,
        shard: ShardId,
        search: &mut Search,
        numbers: Vec<u64>,
    ) -> Result<(), StoreError> {
        let keys = Vec::from_iter(
            numbers
                .iter()
                .map(|&number| format_manifest_key(shard, number)),
        );
        let results = try_join_all(keys.iter().map(|key| self.read_object(key))).await?;
        // A manifest that exists overrules every 404 below it.
        for (number, result) in numbers.into_iter().zip(results).rev() {
            if result.is_some() {
                (search.present, search.content) = (number, result);
                break;
            }
            search.absent = Some(number);
        }
        Ok(())
    }
}

/// The bounds of the end of a chain.
struct Search {
    present: u64,
    /// That of manifest `present`, unless it was known before the search.
    content: Option<Bytes>,
    absent: Option<u64>,
}

/// Returns ascending numbers between `present` and `absent`, both excluded. They are multiples of a power
/// of the fan-out, of which the last in the chain is never deleted.
fn plan_search_round(present: u64, absent: Option<u64>) -> Vec<u64> {
    let mut steps = std::iter::successors(Some(1), |step: &u64| step.checked_mul(SEARCH_FANOUT));
    let find_next = |step| (present + 1).next_multiple_of(step);
    let Some(absent) = absent else {
        return (steps
            .skip(1)
            .take(SEARCH_FANOUT as usize - 1)
            .map(find_next)
            .dedup())
        .collect();
    };
    let step = steps.find(|step| step.saturating_mul(SEARCH_FANOUT) >= absent - present);
    let step = step.expect("the last step saturates");
    (find_next(step)..absent).step_by(step as usize).collect()
}
