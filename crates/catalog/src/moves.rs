//! Plans the replica moves that empty draining nodes or even out replica counts.

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{NodeId, RackKey, Replacement, TimelineId};

use super::ring::{Ring, RingNode};
use super::{Catalog, CatalogError, NodeState, TimelineSpec};

/// Rebalancing ends when no move would close a gap of this fraction of the mean replica count.
const BALANCE_TOLERANCE: f64 = 0.02;
/// Bounds the time and memory of one plan of a drain or a replacement. A zone has every timeline.
const MAX_CANDIDATE_COUNT: usize = 1 << 16;

/// A move to begin with [`super::Change::BeginMove`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedMove {
    pub timeline: TimelineId,
    pub replacement: Replacement,
    /// The members that the move keeps.
    pub staying: [NodeId; 2],
}

/// The timelines of one range of ids that have a member among some nodes, and no move in progress.
pub(crate) struct MoveCandidates {
    nodes: FxHashSet<NodeId>,
    pub(crate) specs: Vec<TimelineSpec>,
    /// Where the next range starts, unless this one is the last.
    pub(crate) next_id: Option<TimelineId>,
}

impl Catalog {
    /// Plans moves away from those of `nodes` that are draining.
    ///
    /// A plan covers the first 65,536 of their timelines, with at most one move for each, so the caller
    /// repeats it. It uses only available nodes to join and to stay: with one of them down, a joint quorum would
    /// have to wait for the copy. A joining node must also satisfy `may_join`.
    pub fn plan_drain(
        &self,
        nodes: &[NodeId],
        is_available: impl Fn(NodeId) -> bool,
        may_join: impl Fn(TimelineId, NodeId) -> bool,
    ) -> Result<Vec<PlannedMove>, CatalogError> {
        self.plan_replacement(&self.select_inactive_nodes(nodes), is_available, may_join)
    }

    pub(crate) fn select_inactive_nodes(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let is_inactive = |node: &NodeId| {
            self.get_node(*node)
                .is_some_and(|spec| spec.state != NodeState::Active)
        };
        nodes.iter().copied().filter(is_inactive).collect()
    }

    /// Fails unless the active log nodes span enough racks for a timeline's replicas.
    pub(crate) fn require_enough_racks(&self) -> Result<(), CatalogError> {
        Ring::new(self).map(drop)
    }

    /// Plans moves away from `nodes` in any state, under the rules of [`Self::plan_drain`].
    pub fn plan_replacement(
        &self,
        nodes: &[NodeId],
        is_available: impl Fn(NodeId) -> bool,
        may_join: impl Fn(TimelineId, NodeId) -> bool,
    ) -> Result<Vec<PlannedMove>, CatalogError> {
        let candidates = self.list_move_candidates(nodes, TimelineId::default());
        self.plan_candidates(&candidates, is_available, may_join)
    }

    pub(crate) fn list_move_candidates(
        &self,
        nodes: &[NodeId],
        first_id: TimelineId,
    ) -> MoveCandidates {
        let mut nodes = FxHashSet::from_iter(nodes.iter().copied());
        nodes.retain(|&node| self.get_replica_count(node) > 0);
        let mut specs = Vec::new();
        if !nodes.is_empty() {
            let selected = self.timelines.iter_selected(first_id, |row| {
                row.get_members()
                    .iter()
                    .any(|member| nodes.contains(member))
            });
            specs.extend(selected.filter(is_movable).take(MAX_CANDIDATE_COUNT + 1));
        }
        let next_id = specs.get(MAX_CANDIDATE_COUNT).map(|spec| spec.id);
        specs.truncate(MAX_CANDIDATE_COUNT);
        shuffle_timelines(&mut specs);
        MoveCandidates {
            nodes,
            specs,
            next_id,
        }
    }

    /// Does [`Self::plan_replacement`] for any range of ids.
    pub(crate) fn plan_candidates(
        &self,
        MoveCandidates { nodes, specs, .. }: &MoveCandidates,
        is_available: impl Fn(NodeId) -> bool,
        may_join: impl Fn(TimelineId, NodeId) -> bool,
    ) -> Result<Vec<PlannedMove>, CatalogError> {
        if nodes.is_empty() {
            return Ok(Vec::new());
        }
        let may_join = |timeline, node| !nodes.contains(&node) && may_join(timeline, node);
        let mut planner = Planner::new(self, is_available, &may_join)?;
        for spec in specs {
            for leaving in spec.membership.members {
                if nodes.contains(&leaving)
                    && let Some(planned) = planner
                        .choose_move(spec, leaving, Reach::Neighbourhood)
                        .or_else(|| planner.choose_move(spec, leaving, Reach::Fleet))
                {
                    planner.add_move(planned);
                    break;
                }
            }
        }
        Ok(planner.moves)
    }

    /// Plans moves from fuller to emptier active nodes, under the rules of [`Self::plan_drain`].
    /// Each move reduces the sum of the squared replica counts, so repeated plans come to an end.
    /// It first separates replicas that share a rack under two spellings, which no move undoes.
    pub fn plan_rebalance(
        &self,
        is_available: impl Fn(NodeId) -> bool,
        may_join: impl Fn(TimelineId, NodeId) -> bool,
    ) -> Result<Vec<PlannedMove>, CatalogError> {
        let mut planner = Planner::new(self, is_available, &may_join)?;
        let mean_count = 3 * self.get_timeline_count() / planner.active_nodes.len();
        let final_gap = ((mean_count as f64 * BALANCE_TOLERANCE) as usize).max(2);
        let mut specs = Vec::from_iter(self.iter_timelines().filter(is_movable));
        shuffle_timelines(&mut specs);
        specs.retain(|spec| {
            let planned = planner.choose_separating_move(spec);
            planned.map(|planned| planner.add_move(planned)).is_none()
        });
        // Wide gaps close first, so that few replicas move to a node that must shed others later.
        let mut min_gap = mean_count.max(final_gap);
        loop {
            specs.retain(|spec| match planner.choose_widest_move(spec, min_gap) {
                Some(planned) => {
                    planner.add_move(planned);
                    false
                }
                None => true,
            });
            if min_gap == final_gap {
                return Ok(planner.moves);
            }
            min_gap = (min_gap / 2).max(final_gap);
        }
    }

    /// Returns how many replicas each node has once the moves in progress have finished.
    pub(crate) fn count_target_replicas(&self) -> FxHashMap<NodeId, usize> {
        let nodes = self.iter_nodes().map(|spec| spec.id);
        let mut counts =
            FxHashMap::from_iter(nodes.map(|node| (node, self.get_replica_count(node))));
        for replacement in self
            .iter_moving_timelines()
            .filter_map(|spec| spec.membership.replacement)
        {
            counts
                .entry(replacement.leaving)
                .and_modify(|count| *count -= 1);
        }
        counts
    }
}

fn is_movable(spec: &TimelineSpec) -> bool {
    spec.membership.replacement.is_none()
}

/// The hash order mixes timelines that were created together, which may be equally busy.
fn shuffle_timelines(specs: &mut [TimelineSpec]) {
    specs.sort_by_cached_key(|spec| spec.id.hash_with_node(NodeId(u32::MAX)));
}

/// Where a joining node may come from.
#[derive(Clone, Copy)]
enum Reach {
    Neighbourhood,
    Fleet,
}

struct Planner<'a, F> {
    catalog: &'a Catalog,
    is_available: F,
    may_join: &'a dyn Fn(TimelineId, NodeId) -> bool,
    ring: Ring,
    active_nodes: FxHashMap<NodeId, RingNode>,
    neighbourhoods: FxHashMap<NodeId, Vec<RingNode>>,
    /// By ring index, after the moves in progress and the planned ones.
    replica_counts: Vec<usize>,
    /// The rack index of each node, draining ones included, whose rack has an active node.
    rack_indexes: FxHashMap<NodeId, usize>,
    moves: Vec<PlannedMove>,
}

impl<'a, F: Fn(NodeId) -> bool> Planner<'a, F> {
    fn new(
        catalog: &'a Catalog,
        is_available: F,
        may_join: &'a dyn Fn(TimelineId, NodeId) -> bool,
    ) -> Result<Self, CatalogError> {
        catalog.require_full_scope()?;
        let ring = Ring::new(catalog)?;
        let active_nodes: FxHashMap<_, _> = ring
            .get_nodes()
            .iter()
            .map(|node| (node.id, *node))
            .collect();
        let mut replica_counts = vec![0; active_nodes.len()];
        for (member, count) in catalog.count_target_replicas() {
            if let Some(node) = active_nodes.get(&member) {
                replica_counts[node.index] = count;
            }
        }
        let racks: FxHashMap<_, _> = active_nodes
            .values()
            .map(|node| (RackKey::new(&catalog.nodes[&node.id].rack), node.rack_index))
            .collect();
        let rack_indexes = catalog
            .iter_nodes()
            .filter_map(|node| Some((node.id, *racks.get(&RackKey::new(&node.rack))?)))
            .collect();
        Ok(Self {
            catalog,
            is_available,
            may_join,
            ring,
            active_nodes,
            neighbourhoods: FxHashMap::default(),
            replica_counts,
            rack_indexes,
            moves: Vec::new(),
        })
    }

    /// Returns 0 for a node that is not active.
    fn get_replica_count(&self, node: NodeId) -> usize {
        self.active_nodes
            .get(&node)
            .map_or(0, |node| self.replica_counts[node.index])
    }

    /// Replaces `leaving` with the least loaded node outside the racks of the staying members.
    fn choose_move(
        &mut self,
        spec: &TimelineSpec,
        leaving: NodeId,
        reach: Reach,
    ) -> Option<PlannedMove> {
        let leaving_index = spec.membership.find_index(leaving)?;
        let staying = [1, 2].map(|offset| spec.membership.members[(leaving_index + offset) % 3]);
        if !staying.into_iter().all(&self.is_available) {
            return None;
        }
        let used_racks = staying.map(|node| self.rack_indexes.get(&node).copied());
        let consumer = self.catalog.get_neighbourhood_id(spec.id, spec.consumer)?;
        let candidates = match reach {
            Reach::Neighbourhood => self
                .neighbourhoods
                .entry(consumer)
                .or_insert_with(|| self.ring.get_neighbourhood(consumer)),
            Reach::Fleet => self.ring.get_nodes(),
        };
        let joining = candidates
            .iter()
            .filter(|node| {
                node.id != leaving
                    && !used_racks.contains(&Some(node.rack_index))
                    && (self.is_available)(node.id)
                    && (self.may_join)(spec.id, node.id)
            })
            .min_by_key(|node| self.replica_counts[node.index])?
            .id;
        Some(PlannedMove {
            timeline: spec.id,
            replacement: Replacement { leaving, joining },
            staying,
        })
    }

    /// Returns a move of the fuller of two members that share a rack.
    fn choose_separating_move(&mut self, spec: &TimelineSpec) -> Option<PlannedMove> {
        let members = spec.membership.members;
        let get_rack = |node| self.rack_indexes.get(&node);
        let mut sharing = Vec::from_iter(members.into_iter().filter(|&node| {
            get_rack(node).is_some()
                && (members.iter()).any(|&other| other != node && get_rack(other) == get_rack(node))
        }));
        sharing.sort_by_key(|&node| self.get_replica_count(node));
        (sharing.into_iter().rev())
            .find_map(|leaving| self.choose_move(spec, leaving, Reach::Neighbourhood))
    }

    /// Returns the move between the most different replica counts, if they differ by `min_gap`.
    fn choose_widest_move(&mut self, spec: &TimelineSpec, min_gap: usize) -> Option<PlannedMove> {
        let options = spec.membership.members.into_iter().filter_map(|leaving| {
            let planned = self.choose_move(spec, leaving, Reach::Neighbourhood)?;
            let gap = self
                .get_replica_count(leaving)
                .checked_sub(self.get_replica_count(planned.replacement.joining))?;
            (gap >= min_gap).then_some((gap, planned))
        });
        options
            .max_by_key(|(gap, _)| *gap)
            .map(|(_, planned)| planned)
    }

    fn add_move(&mut self, planned: PlannedMove) {
        if let Some(leaving) = self.active_nodes.get(&planned.replacement.leaving) {
            self.replica_counts[leaving.index] -= 1;
        }
        self.replica_counts[self.active_nodes[&planned.replacement.joining].index] += 1;
        self.moves.push(planned);
    }
}
