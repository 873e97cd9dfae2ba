//! Chooses the shard, replicas and first uploader of new timelines.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use walbroker_core::progress::NodeRole;
use walbroker_core::{Lsn, Membership, NodeId, SegmentSize, ShardId, TenantId, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use super::ring::{Ring, RingNode};
use super::{Catalog, CatalogError, ConsumerSpec, TimelineSpec};

/// A timeline to create. Placement chooses whatever is `None`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TimelineRequest {
    pub id: TimelineId,
    pub tenant: TenantId,
    pub segment_size: SegmentSize,
    /// A multiple of `segment_size`.
    pub start_lsn: Lsn,
    pub consumer: Option<ConsumerSpec>,
    /// Active log nodes in 3 different racks.
    pub members: Option<[NodeId; 3]>,
    /// Zero chooses the least loaded log nodes. A value up to 8 draws them by a Zipf distribution
    /// with this exponent instead, to test an uneven fleet.
    pub placement_skew: f64,
}

impl TimelineRequest {
    /// Requests a timeline of tenant 0 with 16 MiB segments that starts at LSN 0.
    pub fn new(id: TimelineId) -> Self {
        Self {
            id,
            ..Self::default()
        }
    }
}

impl Catalog {
    /// Returns a spec for each request, to be committed with [`super::Change::CreateTimeline`],
    /// which validates it. The result depends only on the catalog and the requests.
    pub fn place_timelines(
        &self,
        requests: &[TimelineRequest],
    ) -> Result<Vec<TimelineSpec>, CatalogError> {
        let mut placement = Placement::new(self)?;
        requests
            .iter()
            .map(|request| placement.place_timeline(request))
            .collect()
    }
}

/// Ordered by load. The tie breaker varies the order of equally loaded page servers: in a fixed
/// order, each would always find the same few log nodes of its neighbourhood least loaded.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct PageServerLoad {
    timeline_count: usize,
    tie_breaker: u64,
    node: NodeId,
    /// The timeline count of each shard. Never empty.
    shards: Vec<(usize, ShardId)>,
}

pub(super) struct Placement<'a> {
    catalog: &'a Catalog,
    ring: Ring,
    neighbourhoods: FxHashMap<NodeId, Vec<RingNode>>,
    page_servers: BinaryHeap<Reverse<PageServerLoad>>,
    replica_counts: FxHashMap<NodeId, usize>,
    uploader_counts: FxHashMap<NodeId, usize>,
    /// A last resort. A dead node would otherwise be the least loaded once its replicas are replaced.
    excluded_nodes: FxHashSet<NodeId>,
}

impl<'a> Placement<'a> {
    pub(super) fn new(catalog: &'a Catalog) -> Result<Self, CatalogError> {
        catalog.require_full_scope()?;
        let seed = TimelineId::from(u128::from(catalog.get_version().0));
        let page_servers = catalog
            .iter_active_nodes(NodeRole::PageServer)
            .map(|node| PageServerLoad {
                timeline_count: catalog.get_owned_timeline_count(node.id),
                tie_breaker: seed.hash_with_node(node.id),
                node: node.id,
                shards: catalog
                    .iter_owned_shards(node.id)
                    .map(|shard| (catalog.get_shard_timeline_count(shard), shard))
                    .collect(),
            })
            .filter(|load| !load.shards.is_empty())
            .map(Reverse)
            .collect();
        let collect_counts = |get_count: fn(&Catalog, NodeId) -> usize| {
            catalog
                .iter_nodes()
                .map(|node| (node.id, get_count(catalog, node.id)))
                .collect()
        };
        Ok(Self {
            catalog,
            ring: Ring::new(catalog)?,
            neighbourhoods: FxHashMap::default(),
            page_servers,
            replica_counts: collect_counts(Catalog::get_replica_count),
            uploader_counts: collect_counts(Catalog::get_first_uploader_count),
            excluded_nodes: (catalog.iter_nodes().map(|node| node.id))
                .filter(|&node| catalog.get_quorum_generation(node).is_excluded())
                .collect(),
        })
    }

    pub(super) fn place_timeline(
        &mut self,
        request: &TimelineRequest,
    ) -> Result<TimelineSpec, CatalogError> {
        if !(0.0..=8.0).contains(&request.placement_skew) {
            return Err(CatalogError::InvalidSkew(request.placement_skew));
        }
        let consumer = match request.consumer {
            Some(consumer) => consumer,
            None => ConsumerSpec::Shard(self.choose_shard(request.id)?),
        };
        let members = match request.members {
            Some(members) => members,
            None => self.choose_members(request, consumer)?,
        };
        for member in members {
            *self.replica_counts.entry(member).or_default() += 1;
        }
        Ok(TimelineSpec {
            id: request.id,
            tenant: request.tenant,
            segment_size: request.segment_size,
            start_lsn: request.start_lsn,
            membership: Membership::new(members),
            first_uploader: self.choose_uploader(request.id, members),
            consumer,
        })
    }

    fn choose_shard(&mut self, timeline: TimelineId) -> Result<ShardId, CatalogError> {
        let mut least_loaded = self
            .page_servers
            .peek_mut()
            .ok_or(CatalogError::NoPageServer)?;
        let load = &mut least_loaded.0;
        load.timeline_count += 1;
        load.tie_breaker = timeline.hash_with_node(load.node);
        let (timeline_count, shard) = load
            .shards
            .iter_mut()
            .min()
            .expect("the page server has a shard");
        *timeline_count += 1;
        Ok(*shard)
    }

    fn choose_members(
        &mut self,
        request: &TimelineRequest,
        consumer: ConsumerSpec,
    ) -> Result<[NodeId; 3], CatalogError> {
        if let ConsumerSpec::Shard(shard) = consumer
            && self.catalog.get_shard(shard).is_none()
        {
            return Err(CatalogError::UnknownShard(shard));
        }
        let consumer_node = (self.catalog.get_neighbourhood_id(request.id, consumer))
            .expect("a known shard has an owner");
        let mut candidates: SmallVec<[(bool, f64, RingNode); 24]> = self
            .neighbourhoods
            .entry(consumer_node)
            .or_insert_with(|| self.ring.get_neighbourhood(consumer_node))
            .iter()
            .map(|node| {
                let cost = compute_cost(request, node, self.replica_counts[&node.id]);
                (self.excluded_nodes.contains(&node.id), cost, *node)
            })
            .collect();
        Ok([(); 3].map(|()| {
            let &(_, _, chosen) = candidates
                .iter()
                .min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
                .expect("a neighbourhood spans 3 racks");
            candidates.retain(|(_, _, node)| node.rack_index != chosen.rack_index);
            chosen.id
        }))
    }

    fn choose_uploader(&mut self, timeline: TimelineId, members: [NodeId; 3]) -> NodeId {
        let uploader = members
            .into_iter()
            .min_by_key(|node| {
                (
                    self.excluded_nodes.contains(node),
                    self.uploader_counts.get(node).copied(),
                    !timeline.hash_with_node(*node),
                )
            })
            .expect("there are 3 members");
        *self.uploader_counts.entry(uploader).or_default() += 1;
        uploader
    }
}

/// Returns the cost of a replica of `request` on `node`. The lowest costs are chosen.
fn compute_cost(request: &TimelineRequest, node: &RingNode, replica_count: usize) -> f64 {
    // Source selection ranks members by `hash_with_node`. Choosing members for low values of the
    // same hash would make every node that joins later the preferred source.
    let hash = xxh3_64(&request.id.hash_with_node(node.id).to_le_bytes());
    let uniform = ((hash >> 12) + 1) as f64 / (1u64 << 52) as f64;
    if request.placement_skew == 0.0 {
        replica_count as f64 + uniform
    } else {
        -uniform.ln() * ((node.index + 1) as f64).powf(request.placement_skew)
    }
}
