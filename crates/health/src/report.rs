//! What a node tells the brokers about its health, about once a second.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use walbroker_catalog::{Catalog, CatalogScope, NodeSpec, NodeState, TimelineSpec};
use walbroker_core::progress::NodeRole;
use walbroker_core::storage::TailId;
use walbroker_core::{
    BatchId, CatalogVersion, ClusterId, Membership, NodeId, RackKey, StreamEpoch, TimelineId,
};

use super::timeline::REPLICA_COUNT;
use super::{Finding, GroupSummary};

const PROBED_NODE_COUNT: usize = 3;
/// Requests are billed, so their rate must not grow with the fleet.
const STORE_PROBER_COUNT: usize = 2;

/// It travels as JSON, so a later field needs `#[serde(default)]`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeReport {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// Chosen at random at each start.
    pub process: u64,
    pub catalog_version: CatalogVersion,
    pub catalog_batch_id: Option<BatchId>,
    /// See [`Self::hash_store_name`].
    pub store_name_hash: Option<u64>,
    /// The cluster's, if the node's catalog holds every timeline.
    pub timeline_count: Option<u64>,
    pub replica_count: u64,
    pub revoked_key_count: u64,
    pub findings: Vec<Finding>,
    /// Those of the timelines that the receiver has asked about, and a bounded sample of the rest.
    pub timeline_findings: Vec<TimelineFinding>,
    pub probes: Vec<Probe>,
    /// Present if the broker has asked for it.
    pub roster: Option<Roster>,
    /// The node's replicas of the timelines that the broker has asked about. A page server describes
    /// all of these timelines, from its catalog.
    pub replicas: Vec<ReplicaDetail>,
    /// A log node's hibernating replicas, if the broker has asked for them.
    pub groups: Option<Vec<GroupSummary>>,
    /// Present if the caller has asked a log node for them.
    pub tails: Option<Vec<TailReference>>,
    /// The timelines of which a log node holds a committed segment that it has
    /// not found in the store. Empty without `tails`.
    pub uncompared_timelines: BTreeSet<TimelineId>,
    /// Whether a log node knows that it is excluded, or has replicas that await readmission.
    pub is_excluded: bool,
    /// The peers that have yet to readmit a returned node. Unless it is empty, `is_excluded` applies
    /// only to their timelines.
    pub unconfirmed_peers: Vec<NodeId>,
    /// The log nodes that share a timeline with this one, and whose sessions with it are silent.
    pub silent_peers: Vec<NodeId>,
    /// A bounded number of the node's replica moves that include a peer which does not respond.
    pub moves: BTreeMap<TimelineId, Membership>,
    /// The members of the timelines whose replica here waits for an external consumer: the requested
    /// ones, and those with the lowest ids, so that the members' samples overlap.
    pub unconsumed_timelines: BTreeMap<TimelineId, [NodeId; 3]>,
    /// Likewise for those whose page server lacks committed bytes, and has had no stream here for 10 s.
    pub unstreamed_timelines: BTreeMap<TimelineId, [NodeId; 3]>,
    /// The PostgreSQL timelines that nothing ingests, sampled in the same way.
    pub absent_ingestions: BTreeMap<TimelineId, super::AbsentIngestion>,
}

/// A tail object that holds bytes of a log node's replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailReference {
    pub tail: TailId,
    pub payload_bytes: u64,
    pub timelines: BTreeSet<TimelineId>,
    /// From the first to the last byte that each timeline has in it. Release 0.5.0 sends none.
    #[serde(default)]
    pub ranges: BTreeMap<TimelineId, std::ops::Range<walbroker_core::Lsn>>,
}

/// Returns whether [`NodeReport::is_excluded`] applies to a timeline of which `members` are known.
pub(super) fn is_replica_excluded(unconfirmed_peers: &[NodeId], members: &[NodeId]) -> bool {
    unconfirmed_peers.is_empty()
        || members.len() < REPLICA_COUNT
        || members.iter().any(|node| unconfirmed_peers.contains(node))
}

fn count_timelines(catalog: &Catalog) -> Option<u64> {
    (catalog.get_scope() == CatalogScope::All).then(|| catalog.get_timeline_count() as u64)
}

impl NodeReport {
    /// Hashes the location and endpoint of a store, which the readers of health need not learn.
    pub fn hash_store_name(name: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64(name.as_bytes())
    }

    /// Creates a report without findings.
    pub fn new(node: NodeId, catalog: &Catalog) -> Self {
        Self {
            cluster: catalog.get_cluster_id(),
            node,
            catalog_version: catalog.get_version(),
            catalog_batch_id: catalog.get_batch_id(),
            timeline_count: count_timelines(catalog),
            replica_count: catalog.get_replica_count(node) as u64,
            ..Self::default()
        }
    }

    /// Returns the findings on the node's replica of `timeline`.
    pub fn list_timeline_findings(&self, timeline: TimelineId) -> Vec<Finding> {
        let entries = self.timeline_findings.iter();
        let entries = entries.filter(|entry| entry.timeline == timeline);
        entries.map(|entry| entry.finding.clone()).collect()
    }
}

/// A problem of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineFinding {
    pub timeline: TimelineId,
    pub finding: Finding,
}

/// The result of connecting to another node at its catalog address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    pub node: NodeId,
    pub address: String,
    pub error: Option<String>,
}

/// What a replica knows beyond its progress report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaDetail {
    pub spec: TimelineSpec,
    pub consumer_node: Option<NodeId>,
    pub stream_epoch: StreamEpoch,
    pub is_streaming: bool,
    #[serde(default)]
    pub is_hibernating: bool,
}

/// The nodes that should be running. A broker has no catalog, so it learns them from the nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub version: CatalogVersion,
    /// `None` if the catalog holds only some timelines.
    pub timeline_count: Option<u64>,
    /// Ordered by id.
    pub nodes: Vec<RosterEntry>,
    /// Their processes may still run.
    pub removed_nodes: Vec<NodeId>,
    /// The nodes that have just answered the client which sends the roster.
    #[serde(default)]
    pub answering_nodes: BTreeSet<NodeId>,
}

/// A node of the catalog that is not removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    pub spec: NodeSpec,
    pub is_excluded: bool,
}

impl Roster {
    /// Lists the nodes of `catalog`.
    pub fn new(catalog: &Catalog) -> Self {
        let (removed, nodes): (Vec<_>, Vec<_>) =
            (catalog.iter_nodes()).partition(|spec| spec.state == NodeState::Removed);
        let create_entry = |spec: &NodeSpec| RosterEntry {
            spec: spec.clone(),
            is_excluded: spec.role == NodeRole::LogNode
                && catalog.get_exclusion_unix_seconds(spec.id).is_some(),
        };
        Self {
            version: catalog.get_version(),
            timeline_count: count_timelines(catalog),
            nodes: nodes.into_iter().map(create_entry).collect(),
            removed_nodes: removed.iter().map(|spec| spec.id).collect(),
            answering_nodes: BTreeSet::new(),
        }
    }

    /// Returns whether `node` is one of the log nodes that test the store's writes every few seconds.
    pub fn is_store_prober(&self, node: NodeId) -> bool {
        (self.nodes.iter())
            .filter(|entry| entry.spec.role == NodeRole::LogNode && !entry.is_excluded)
            .take(STORE_PROBER_COUNT)
            .any(|entry| entry.spec.id == node)
    }

    /// Returns the nodes whose addresses `prober` tests. They are spread over a ring that is ordered
    /// by rack, so that every node has probers in other racks.
    pub fn list_probed_nodes(&self, prober: NodeId) -> Vec<&NodeSpec> {
        let mut ring: Vec<_> = self.nodes.iter().map(|entry| &entry.spec).collect();
        ring.sort_by_cached_key(|spec| RackKey::new(&spec.rack));
        let Some(index) = ring.iter().position(|spec| spec.id == prober) else {
            return Vec::new();
        };
        let step = (ring.len() / (PROBED_NODE_COUNT + 1)).max(1);
        (1..ring.len().min(PROBED_NODE_COUNT + 1))
            .map(|number| ring[(index + number * step) % ring.len()])
            .collect()
    }
}
