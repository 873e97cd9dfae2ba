//! Conversions for `catalog.proto`.

#[cfg(feature = "server")]
mod request_filter;

use std::fmt::Display;
use std::str::FromStr;

use tonic::Status;
use walbroker_catalog::{
    Batch, CatalogCounts, ConsumerSpec, Listing, MAX_PAGE_TIMELINE_COUNT, NodeSpec, Proposal,
    TimelinePage, TimelineRequest, TimelineSpec,
};
use walbroker_core::progress::NodeRole;
use walbroker_core::{
    BatchId, CatalogVersion, ClusterId, Lsn, NodeId, SegmentSize, ShardId, TenantId,
};

#[cfg(feature = "server")]
pub use self::request_filter::{RequestFilter, grow_reservation};
use crate::v1;
use crate::v1::watch_catalog_request::Listing as ListingMessage;

/// The limit on a message that any client may send.
pub const MAX_REQUEST_BYTES: usize = 10 << 20;
/// The limit on a message from a node or an administrator. It holds the largest commit.
pub const MAX_BULK_BYTES: usize = 512 << 20;
/// The limit on the timelines that one watch names. One request holds all of them.
pub const MAX_WATCHED_TIMELINES: usize = 250_000;

/// The limit on the consumers that one watch names. Each costs the node a scan.
pub const MAX_WATCHED_CONSUMERS: usize = 64;

/// Parses the id in `field`.
pub fn parse_id<T: FromStr<Err: Display>>(field: &str, text: &str) -> Result<T, Status> {
    text.parse().map_err(|error| build_error(field, error))
}

fn build_error(field: &str, cause: impl Display) -> Status {
    Status::invalid_argument(format!("invalid {field}: {cause}"))
}

/// Returns the shard and the external consumer.
fn split_consumer(consumer: Option<ConsumerSpec>) -> (Option<u32>, Option<u32>) {
    match consumer {
        None => (None, None),
        Some(ConsumerSpec::Shard(shard)) => (Some(shard.0), None),
        Some(ConsumerSpec::External(node)) => (None, Some(node.0)),
    }
}

impl v1::ChangeCatalogRequest {
    /// Encodes `proposal` for the nodes of `cluster`.
    pub fn new(cluster: ClusterId, proposal: &Proposal) -> Self {
        let encode_change = |change| serde_json::to_string(change).expect("a change is valid JSON");
        Self {
            request_id: format!("{:032x}", proposal.id),
            base_version: proposal.base_version.0,
            is_conditional: proposal.is_conditional,
            roles_digest: proposal.roles_digest,
            changes: proposal.changes.iter().map(encode_change).collect(),
            creations: proposal.creations.iter().map(Into::into).collect(),
            cluster: cluster.to_string(),
        }
    }
}

impl TryFrom<v1::ChangeCatalogRequest> for Proposal {
    type Error = Status;

    fn try_from(request: v1::ChangeCatalogRequest) -> Result<Self, Status> {
        if request.base_version == 0 {
            return Err(build_error("base_version", "expected a catalog version"));
        }
        Ok(Self {
            id: parse_id::<BatchId>("request_id", &request.request_id)?.into(),
            base_version: CatalogVersion(request.base_version),
            is_conditional: request.is_conditional,
            roles_digest: request.roles_digest,
            changes: (request.changes.iter())
                .map(|text| {
                    serde_json::from_str(text).map_err(|error| build_error("change", error))
                })
                .collect::<Result<_, _>>()?,
            creations: (request.creations.into_iter())
                .map(TryInto::try_into)
                .collect::<Result<_, _>>()?,
        })
    }
}

impl v1::WatchCatalogRequest {
    /// Asks for `listing`.
    pub fn set_listing(&mut self, listing: Listing) {
        self.all_timelines = true;
        self.listing = match listing {
            Listing::All => None,
            Listing::UpTo(count) => Some(ListingMessage::MaxListedCount(count as u64)),
            Listing::Summary => Some(ListingMessage::NeedsSummary(true)),
            Listing::Page(page) => Some(ListingMessage::Page(v1::TimelinePage {
                tenant: page.tenant.map(|tenant| tenant.0),
                node: page.node.map(|node| node.0),
                first_timeline: page.first_id.to_string(),
                max_count: page.max_count.try_into().unwrap_or(u32::MAX),
            })),
        };
    }

    /// Inverts [`Self::set_listing`].
    pub fn parse_listing(&self) -> Result<Option<Listing>, Status> {
        Ok(Some(match &self.listing {
            None if !self.all_timelines => return Ok(None),
            _ if !self.all_timelines => {
                return Err(build_error("listing", "it needs all_timelines"));
            }
            None | Some(ListingMessage::NeedsSummary(false)) => Listing::All,
            Some(ListingMessage::NeedsSummary(true)) => Listing::Summary,
            Some(ListingMessage::MaxListedCount(count)) => Listing::UpTo(*count as usize),
            Some(ListingMessage::Page(page))
                if page.max_count as usize > MAX_PAGE_TIMELINE_COUNT =>
            {
                return Err(Status::out_of_range(format!(
                    "max_count is {}, but a page has at most {MAX_PAGE_TIMELINE_COUNT} timelines",
                    page.max_count
                )));
            }
            Some(ListingMessage::Page(page)) => Listing::Page(TimelinePage {
                tenant: page.tenant.map(TenantId),
                node: page.node.map(NodeId),
                first_id: match page.first_timeline.as_str() {
                    "" => Default::default(),
                    text => parse_id("first_timeline", text)?,
                },
                max_count: page.max_count as usize,
            }),
        }))
    }
}

impl From<CatalogCounts> for v1::CatalogCounts {
    fn from(counts: CatalogCounts) -> Self {
        Self {
            total: counts.total as u64,
            by_replica: (counts.by_replica.into_iter())
                .map(|(node, count)| (node.0, count as u64))
                .collect(),
            by_shard: (counts.by_shard.into_iter())
                .map(|(shard, count)| (shard.0, count as u64))
                .collect(),
        }
    }
}

impl From<v1::CatalogCounts> for CatalogCounts {
    fn from(counts: v1::CatalogCounts) -> Self {
        Self {
            total: counts.total as usize,
            by_replica: (counts.by_replica.into_iter())
                .map(|(node, count)| (NodeId(node), count as usize))
                .collect(),
            by_shard: (counts.by_shard.into_iter())
                .map(|(shard, count)| (ShardId(shard), count as usize))
                .collect(),
        }
    }
}

impl From<&TimelineRequest> for v1::TimelineCreation {
    fn from(request: &TimelineRequest) -> Self {
        let (shard, external_consumer) = split_consumer(request.consumer);
        Self {
            id: request.id.to_string(),
            tenant: request.tenant.0,
            segment_size: request.segment_size.to_bytes(),
            start_lsn: request.start_lsn.0,
            shard,
            external_consumer,
            members: request.members.iter().flatten().map(|id| id.0).collect(),
            placement_skew: request.placement_skew,
        }
    }
}

impl TryFrom<v1::TimelineCreation> for TimelineRequest {
    type Error = Status;

    fn try_from(creation: v1::TimelineCreation) -> Result<Self, Status> {
        Ok(Self {
            id: parse_id("timeline", &creation.id)?,
            tenant: TenantId(creation.tenant),
            segment_size: match creation.segment_size {
                0 => SegmentSize::default(),
                size => (size.try_into()).map_err(|error| build_error("segment_size", error))?,
            },
            start_lsn: Lsn(creation.start_lsn),
            consumer: match (creation.shard, creation.external_consumer) {
                (None, None) => None,
                (Some(shard), None) => Some(ConsumerSpec::Shard(ShardId(shard))),
                (None, Some(node)) => Some(ConsumerSpec::External(NodeId(node))),
                _ => return Err(build_error("shard", "external_consumer is set too")),
            },
            members: match creation.members[..] {
                [] => None,
                [first, second, third] => Some([first, second, third].map(NodeId)),
                _ => return Err(build_error("members", "expected none or 3 log nodes")),
            },
            placement_skew: creation.placement_skew,
        })
    }
}

impl From<&TimelineSpec> for v1::CatalogTimeline {
    fn from(spec: &TimelineSpec) -> Self {
        let (shard, external_consumer) = split_consumer(Some(spec.consumer));
        let replacement = spec.membership.replacement;
        Self {
            id: spec.id.to_string(),
            tenant: spec.tenant.0,
            segment_size: spec.segment_size.to_bytes(),
            start_lsn: spec.start_lsn.0,
            membership_version: spec.membership.version.0,
            members: spec.membership.members.map(|node| node.0).to_vec(),
            leaving: replacement.map(|replacement| replacement.leaving.0),
            joining: replacement.map(|replacement| replacement.joining.0),
            shard,
            external_consumer,
        }
    }
}

impl From<&NodeSpec> for v1::CatalogNode {
    fn from(spec: &NodeSpec) -> Self {
        Self {
            id: spec.id.0,
            is_page_server: spec.role == NodeRole::PageServer,
            rack: spec.rack.clone(),
            address: spec.address.clone(),
            generation: spec.generation.0,
            state: spec.state.to_string(),
        }
    }
}

impl From<&Batch> for v1::CatalogUpdate {
    fn from(batch: &Batch) -> Self {
        let shards = batch.shards.iter().map(|shard| v1::CatalogShard {
            id: shard.id.0,
            owner: shard.owner.0,
        });
        Self {
            nodes: batch.nodes.iter().map(Into::into).collect(),
            shards: shards.collect(),
            timelines: batch.timelines.iter().map(Into::into).collect(),
            deleted_timelines: (batch.removed_timelines.iter())
                .map(ToString::to_string)
                .collect(),
            ..Self::default()
        }
    }
}
