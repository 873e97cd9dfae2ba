//! The body of a batch at format level 1: the `postcard` structs of release 0.2.0, and then one
//! section for each later addition. A batch lacks the sections that its author did not know.
//!
//! This layout never changes. It has its own copies of the specs, so that those can gain fields.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use walbroker_core::progress::NodeRole;
use walbroker_core::{
    BatchId, CatalogVersion, Generation, Lsn, Membership, NodeId, SegmentSize, ShardId, TenantId,
    TimelineId,
};

use super::FormatError;
use crate::{Archival, Batch, ConsumerSpec, NodeSpec, NodeState, ShardSpec, TimelineSpec};

const SECTION_VERSION: u8 = 1;

macro_rules! define_legacy_spec {
    ($($(#[$attribute:meta])* $visibility:vis struct $name:ident($spec:ident) { $($field:ident: $type:ty,)* })*) => {$(
        $(#[$attribute])*
        #[derive(Serialize, Deserialize)]
        $visibility struct $name {
            $($field: $type,)*
        }

        impl From<$spec> for $name {
            fn from(spec: $spec) -> Self {
                Self { $($field: spec.$field,)* }
            }
        }

        impl From<$name> for $spec {
            fn from(spec: $name) -> Self {
                Self { $($field: spec.$field,)* }
            }
        }
    )*};
}

define_legacy_spec! {
    struct LegacyNode(NodeSpec) {
        id: NodeId,
        role: NodeRole,
        rack: String,
        address: String,
        generation: Generation,
        state: NodeState,
    }

    struct LegacyShard(ShardSpec) {
        id: ShardId,
        owner: NodeId,
        first_owner: NodeId,
    }

    /// A [`TimelineSpec`] at format level 1, in a batch or in a replica's metadata.
    pub struct LegacyTimeline(TimelineSpec) {
        id: TimelineId,
        tenant: TenantId,
        segment_size: SegmentSize,
        start_lsn: Lsn,
        membership: Membership,
        first_uploader: NodeId,
        consumer: ConsumerSpec,
    }
}

/// Serializes the items of an iterator as a list, without collecting them.
struct Sequence<I>(I);

impl<I: Iterator<Item: Serialize> + Clone> Serialize for Sequence<I> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

/// The part of the first section that precedes the tables.
type Provenance = (
    Option<BatchId>,
    bool,
    Vec<u128>,
    Option<CatalogVersion>,
    Option<Archival>,
);

pub(super) fn encode_body(batch: &Batch, output: &mut Vec<u8>) {
    let tables = &batch.tables;
    let body = (
        Sequence(batch.nodes.iter().cloned().map(LegacyNode::from)),
        Sequence(batch.shards.iter().copied().map(LegacyShard::from)),
        Sequence(batch.timelines.iter().copied().map(LegacyTimeline::from)),
        &batch.removed_timelines,
    );
    let provenance = (
        batch.predecessor,
        batch.is_scoped,
        &batch.request_ids,
        batch.content_version,
        &batch.archival,
    );
    let sections = (
        (
            SECTION_VERSION,
            provenance,
            &tables.links,
            &tables.lineage_gaps,
            &tables.admissions,
            &tables.lost_disks,
        ),
        (
            SECTION_VERSION,
            &batch.rejected_request_ids,
            &batch.followers,
        ),
        (SECTION_VERSION, batch.recovery_version),
        (SECTION_VERSION, &tables.consumer_versions),
        (SECTION_VERSION, &batch.tombstone_tenants),
        (
            SECTION_VERSION,
            batch.unrecorded_version,
            &tables.node_versions,
            &tables.shard_versions,
        ),
    );
    *output = postcard::to_extend(&(body, sections), std::mem::take(output))
        .expect("a batch is serializable");
}

pub(super) fn decode_body(body: &[u8]) -> Result<Batch, FormatError> {
    type Specs = (Vec<LegacyNode>, Vec<LegacyShard>, Vec<LegacyTimeline>);
    let (((nodes, shards, timelines), removed_timelines), mut rest): ((Specs, _), _) =
        postcard::take_from_bytes(body)?;
    let mut batch = Batch {
        nodes: nodes.into_iter().map(Into::into).collect(),
        shards: shards.into_iter().map(Into::into).collect(),
        timelines: timelines.into_iter().map(Into::into).collect(),
        removed_timelines,
        ..Batch::default()
    };
    let (tables, provenance): (_, Provenance);
    tables = &mut batch.tables;
    (
        provenance,
        tables.links,
        tables.lineage_gaps,
        tables.admissions,
        tables.lost_disks,
    ) = take_section(&mut rest)?;
    (
        batch.predecessor,
        batch.is_scoped,
        batch.request_ids,
        batch.content_version,
        batch.archival,
    ) = provenance;
    (batch.rejected_request_ids, batch.followers) = take_section(&mut rest)?;
    batch.recovery_version = take_section(&mut rest)?;
    tables.consumer_versions = take_section(&mut rest)?;
    batch.tombstone_tenants = take_section(&mut rest)?;
    (
        batch.unrecorded_version,
        tables.node_versions,
        tables.shard_versions,
    ) = take_section(&mut rest)?;
    Ok(batch)
}

fn take_section<T: DeserializeOwned + Default>(rest: &mut &[u8]) -> Result<T, FormatError> {
    match rest.split_off_first() {
        None => Ok(T::default()),
        Some(&SECTION_VERSION) => {
            let section;
            (section, *rest) = postcard::take_from_bytes(rest)?;
            Ok(section)
        }
        Some(&version) => Err(FormatError::UnknownSection(version)),
    }
}
