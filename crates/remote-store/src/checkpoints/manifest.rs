//! A shard's manifest chain. It starts at 1 and has no gap, because no manifest is ever deleted: a
//! paused owner could create a deleted number again, and take that for a commit.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use walbroker_core::{CatalogVersion, Generation, NodeId, ShardId};

use super::run::RunReference;
use crate::envelope::Envelope;
use crate::keys::CHECKPOINTS_PREFIX;
use crate::{RemoteStore, StoreError};

pub(super) const MANIFEST_ENVELOPE: Envelope = Envelope {
    magic: *b"WBPM",
    version: 1,
};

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
    /// Random, so that two attempts with otherwise equal content cannot both win.
    pub(super) nonce: [u8; 8],
    pub(super) claimant: Claimant,
    /// Oldest first.
    pub(super) runs: Vec<RunReference>,
}

/// The end of a shard's chain at some moment. The default is an empty chain.
#[derive(Clone, Debug, Default)]
pub struct LatestManifest {
    pub(super) number: u64,
    pub(super) manifest: Option<Manifest>,
}

impl LatestManifest {
    /// Returns the writer of the manifest, or `None` if the chain is empty.
    pub fn get_claimant(&self) -> Option<Claimant> {
        self.manifest.as_ref().map(|manifest| manifest.claimant)
    }
}

pub(super) fn format_manifest_key(shard: ShardId, number: u64) -> String {
    format!("{CHECKPOINTS_PREFIX}{shard}/manifests/{number:020}")
}

impl RemoteStore {
    /// Searches for the end of the chain from `known`, an earlier result or the default. It uses no
    /// listing, whose cost would grow with the chain.
    pub async fn find_latest_manifest(
        &self,
        shard: ShardId,
        known: &LatestManifest,
    ) -> Result<LatestManifest, StoreError> {
        let (mut present, mut content, mut absent) = (known.number, None, None);
        let mut numbers = vec![present + 1];
        while !numbers.is_empty() {
            let keys: Vec<_> = numbers
                .iter()
                .map(|&number| format_manifest_key(shard, number))
                .collect();
            let results = try_join_all(keys.iter().map(|key| self.read_object(key))).await?;
            for (number, result) in numbers.into_iter().zip(results) {
                if result.is_none() {
                    absent = Some(number);
                    break;
                }
                (present, content) = (number, result);
            }
            numbers = plan_search_round(present, absent);
        }
        let Some(content) = content else {
            return Ok(known.clone());
        };
        let manifest =
            MANIFEST_ENVELOPE.decode_value(&format_manifest_key(shard, present), &content)?;
        Ok(LatestManifest {
            number: present,
            manifest: Some(manifest),
        })
    }
}

/// Returns ascending numbers between `present` and `absent`, both excluded.
fn plan_search_round(present: u64, absent: Option<u64>) -> Vec<u64> {
    let indexes = 1..SEARCH_FANOUT;
    match absent {
        None => indexes
            .map(|index| present + SEARCH_FANOUT.pow(index as u32))
            .collect(),
        Some(absent) => {
            let step = (absent - present).div_ceil(SEARCH_FANOUT);
            indexes
                .map(|index| present + index * step)
                .filter(|&number| number < absent)
                .collect()
        }
    }
}
