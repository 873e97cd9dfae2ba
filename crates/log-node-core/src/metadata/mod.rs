//! The stored form of node and replica metadata: a version byte, then `postcard`. The disk adds
//! the checksum.

use std::ops::Range;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use walbroker_catalog::TimelineSpec;
use walbroker_core::progress::LeasePromise;
use walbroker_core::rules::{Acceptor, Exclusion, UnverifiedCause};
use walbroker_core::storage::{StoredState, TailId};
use walbroker_core::{BatchId, CatalogVersion, Generation, Lsn, NodeId, Term};

const FORMAT_VERSION: u8 = 1;

/// Stored metadata cannot be read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MetadataError {
    #[error("the metadata has format version {0}, but this release reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the metadata is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct NodeMetadata {
    /// The replicas reflect this version, so an older catalog must not remove any.
    pub(super) catalog_version: CatalogVersion,
    pub(super) generations: Vec<(NodeId, Generation)>,
    /// The id of batch `catalog_version`. Version 0.2.0 ends before this field.
    pub(super) catalog_batch_id: Option<BatchId>,
    /// See [`walbroker_core::rules::Readmission::catalog_epoch`].
    pub(super) catalog_epoch: u32,
    /// The exclusions of the last catalog that was applied in full. The disk holds every replica that
    /// this catalog shares with those nodes. Version 0.4.0 ends before this field.
    pub(super) applied_exclusions: Vec<(NodeId, Generation)>,
    /// Only version 0.5.0 sets it.
    pub(super) vote_keys: Vec<(NodeId, Vec<u8>)>,
}

impl NodeMetadata {
    pub(super) fn from_state(stored: &StoredState) -> Result<Self, MetadataError> {
        stored
            .node_metadata
            .as_deref()
            .map_or(Ok(Self::default()), decode_metadata)
    }
}

/// The log bytes of `range` are at `offset` in a tail object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TailExtent {
    pub(super) tail: TailId,
    /// The payload size of the whole object, from which a restart learns how sparse it is.
    pub(super) object_bytes: u64,
    pub(super) offset: u64,
    pub(super) range: Range<Lsn>,
}

impl TailExtent {
    pub(super) fn get_byte_count(&self) -> u64 {
        self.range.end - self.range.start
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ReplicaMetadata {
    pub(super) spec: TimelineSpec,
    pub(super) acceptor: Acceptor,
    pub(super) lease: LeasePromise,
    pub(super) unverified_cause: Option<UnverifiedCause>,
    pub(super) uploaded_lsn: Lsn,
    pub(super) page_durable_lsn: Lsn,
    pub(super) witnessed_lsn: Lsn,
    pub(super) stream_claim: u64,
    pub(super) extents: Vec<TailExtent>,
    /// Version 0.2.0 ends before this field.
    pub(super) takeover: Option<Exclusion>,
    /// Only version 0.5.0 sets these three fields, and version 0.4.0 ends before them.
    pub(super) confirmed_lsn: Option<Lsn>,
    pub(super) evidence: Option<(Lsn, Lsn, Term, NodeId)>,
    pub(super) uncompared_lsn: Option<Lsn>,
    /// Committed bytes that are not served until they have matched the store.
    pub(super) withheld_range: Option<Range<Lsn>>,
    /// See [`Acceptor::opened_term`].
    pub(super) opened_term: Option<Term>,
    /// Only version 0.5.0 sets it.
    pub(super) offloaded_checksum: Option<(Lsn, Lsn, u32, u32)>,
}

pub(super) fn encode_metadata(metadata: &impl Serialize) -> Bytes {
    postcard::to_stdvec(&(FORMAT_VERSION, metadata))
        .expect("metadata is serializable")
        .into()
}

pub(super) fn decode_metadata<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, MetadataError> {
    // The zero bytes decode as `None` or empty for each field that an earlier release lacks.
    let padded = [bytes, &[0; 8]].concat();
    match postcard::take_from_bytes(&padded)? {
        (FORMAT_VERSION, body) => Ok(postcard::from_bytes(body)?),
        (version, _) => Err(MetadataError::UnsupportedVersion(version)),
    }
}
