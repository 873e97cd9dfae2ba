//! Replaces the replicas of log nodes that stay dead.
//!
//! Every log node runs a [`Replacer`]. No state is shared except the catalog, and moves are safe
//! under any number of coordinators, so taking turns only keeps their rates from adding up. A dead
//! node keeps its catalog state: if it returns, its remaining replicas simply stay.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::Serialize;
use walbroker_core::progress::NodeLoad;
use walbroker_core::timeouts::EXCLUSION_TIMEOUT;
use walbroker_core::{
    CatalogVersion, Instant, Membership, NodeId, RackKey, Replacement, TimelineId,
};

use super::{Coordinator, FleetGoal, MoveLimits, Probe, ProbeAnswer, iter_log_nodes};
use crate::{Catalog, Change};

const MIN_TAKEOVER_DELAY: Duration = Duration::from_secs(2);
/// Longer than the pause that the default byte rate puts after the largest replica.
const MAX_STATE_TRANSFER_DELAY: Duration = Duration::from_secs(30);

/// The parameters of a [`Replacer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplacementSettings {
    /// How long a node must be excluded without interruption.
    pub timeout: Duration,
    pub limits: MoveLimits,
}

impl Default for ReplacementSettings {
    fn default() -> Self {
        Self {
            timeout: Duration::from_mins(15),
            limits: MoveLimits::default(),
        }
    }
}

/// Why replicas of a dead node are not being replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum ReplacementBlocker {
    /// That suggests a partition, and the copies would overload the remaining nodes.
    #[error("more log nodes are missing than the largest rack has")]
    TooManyMissing,
    #[error("every log node that could take a replica would use over 3/4 of its disk budget")]
    NoSpace,
    #[error(
        "a replica needs two verified members, and a running node with space outside their racks"
    )]
    NoProgress,
}

/// What a [`Replacer`] is doing. It is the default while another one has the turn.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplacementStatus {
    /// The dead nodes that still have replicas.
    pub dead_nodes: Vec<NodeId>,
    pub blocker: Option<ReplacementBlocker>,
    /// A timeline whose replica fits on no eligible node, if that is the `blocker`.
    pub oversized_timeline: Option<TimelineId>,
}

impl ReplacementStatus {
    /// Returns the message of `blocker`, with the timeline that causes it.
    pub fn describe_blocker(&self) -> Option<String> {
        let blocker = self.blocker?;
        Some(match self.oversized_timeline {
            Some(timeline) => format!("{blocker} with timeline {timeline}"),
            None => blocker.to_string(),
        })
    }
}

/// The bytes that each log node can take. The limit is below the use at which it refuses appends.
pub(super) fn compute_free_bytes(load: &NodeLoad) -> u64 {
    (load.disk_budget_bytes / 4 * 3).saturating_sub(load.disk_used_bytes)
}

/// Excluded log nodes that still have replicas, as an operator sees them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Outage {
    pub nodes: Vec<NodeId>,
    pub replica_count: usize,
    /// What stops their replacement now, or would once it is due.
    pub blocker: Option<ReplacementBlocker>,
}

impl std::fmt::Display for Outage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let nodes: Vec<_> = self.nodes.iter().map(NodeId::to_string).collect();
        let (nodes, count) = (nodes.join(", "), self.replica_count);
        write!(
            formatter,
            "silent log nodes ({nodes}) have {count} replicas, which "
        )?;
        match self.blocker {
            None => write!(formatter, "the fleet replaces after --replacement-timeout"),
            Some(blocker) => write!(formatter, "cannot be replaced: {blocker}"),
        }
    }
}

/// `loads` has the nodes that report to the broker, or is `None` if those are unknown.
pub fn find_outage(catalog: &Catalog, loads: Option<BTreeMap<NodeId, NodeLoad>>) -> Option<Outage> {
    let nodes: Vec<_> = (iter_log_nodes(catalog).map(|node| node.id))
        .filter(|&node| is_excluded(catalog, node) && catalog.get_replica_count(node) > 0)
        .collect();
    (!nodes.is_empty()).then(|| Outage {
        replica_count: nodes.iter().map(|it| catalog.get_replica_count(*it)).sum(),
        blocker: loads.and_then(|mut loads| {
            loads.retain(|node, _| !nodes.contains(node));
            find_replacement_blocker(catalog, &nodes, &loads)
        }),
        nodes,
    })
}

/// Returns why no replica of `dead_nodes` can move. `loads` has exactly the log nodes that answer.
fn find_replacement_blocker(
    catalog: &Catalog,
    dead_nodes: &[NodeId],
    loads: &BTreeMap<NodeId, NodeLoad>,
) -> Option<ReplacementBlocker> {
    let is_available = |node| loads.contains_key(&node);
    let has_space = |node| {
        loads
            .get(&node)
            .is_some_and(|it| compute_free_bytes(it) > 0)
    };
    let has_plan = |may_join: &dyn Fn(NodeId) -> bool| {
        (catalog.plan_replacement(dead_nodes, is_available, |_, node| may_join(node)))
            .is_ok_and(|moves| !moves.is_empty())
    };
    let is_moving = catalog.iter_moving_timelines().len() > 0;
    if is_too_much_missing(catalog, loads) {
        Some(ReplacementBlocker::TooManyMissing)
    } else if is_moving || has_plan(&has_space) {
        None
    } else if has_plan(&is_available) {
        Some(ReplacementBlocker::NoSpace)
    } else {
        Some(ReplacementBlocker::NoProgress)
    }
}

/// A dead node whose replicas are replaced is no longer missing.
fn is_too_much_missing(catalog: &Catalog, loads: &BTreeMap<NodeId, NodeLoad>) -> bool {
    let (mut rack_sizes, mut missing_count) = (BTreeMap::new(), 0);
    for node in iter_log_nodes(catalog) {
        *rack_sizes.entry(RackKey::new(&node.rack)).or_insert(0) += 1;
        missing_count +=
            usize::from(!loads.contains_key(&node.id) && catalog.get_replica_count(node.id) > 0);
    }
    Some(missing_count) > rack_sizes.into_values().max()
}

/// A move in the catalog.
#[derive(Clone, Copy, Debug)]
struct KnownMove {
    timeline: TimelineId,
    membership: Membership,
    /// When this node first saw `membership`.
    time: Instant,
}

#[derive(Debug)]
struct Turn {
    coordinator: Coordinator,
    /// The moves that this node has proposed, and has not seen in the catalog yet.
    proposals: FxHashMap<TimelineId, Replacement>,
    finished_move_count: usize,
    advance_time: Instant,
    next_diagnosis_time: Instant,
}

/// One log node's part in automatic replacement. It is driven like a [`Coordinator`], except that
/// the caller skips the rest of a round without probes.
#[derive(Debug)]
pub struct Replacer {
    node: NodeId,
    settings: ReplacementSettings,
    /// The epoch of each current exclusion, and when this process first saw it. No wall clock is trusted.
    exclusions: BTreeMap<NodeId, (u32, Instant)>,
    catalog_version: CatalogVersion,
    /// In id order.
    moves: Vec<KnownMove>,
    /// When an operator's command or another node last began a move.
    foreign_move_time: Option<Instant>,
    turn: Option<Turn>,
    /// Ends moves outside a turn while a joining or staying node is excluded, because their own
    /// coordinator may be dead too. It begins none.
    backup_coordinator: Option<Coordinator>,
    status: ReplacementStatus,
}

impl Replacer {
    /// Creates the replacer of log node `node`.
    pub fn new(node: NodeId, settings: ReplacementSettings) -> Self {
        Self {
            node,
            settings,
            exclusions: BTreeMap::new(),
            catalog_version: CatalogVersion::default(),
            moves: Vec::new(),
            foreign_move_time: None,
            turn: None,
            backup_coordinator: None,
            status: ReplacementStatus::default(),
        }
    }

    /// Returns the status after the last round.
    pub fn get_status(&self) -> &ReplacementStatus {
        &self.status
    }

    /// Returns the probes of a round, or none unless it is this node's turn or a move depends on an
    /// excluded node. `catalog` holds every timeline.
    pub fn begin_round(&mut self, now: Instant, catalog: &Catalog) -> Vec<Probe> {
        self.follow_exclusions(now, catalog);
        let rank = self.find_rank(catalog);
        if rank.is_some() {
            self.follow_moves(now, catalog);
        }
        let dead_nodes = self.list_dead_nodes(now, catalog, Duration::ZERO);
        let has_turn = match (rank, &self.turn) {
            (None, _) => false,
            (Some(_), Some(_)) => !dead_nodes.is_empty() || !self.moves.is_empty(),
            (Some(rank), None) => self.is_turn_due(now, catalog, rank),
        };
        if !has_turn {
            (self.turn, self.status) = Default::default();
            return self.begin_backup_round(now, catalog, rank);
        }
        self.backup_coordinator = None;
        self.status.dead_nodes = dead_nodes;
        let limits = MoveLimits {
            stall_timeout: Duration::MAX,
            ..self.settings.limits
        };
        let turn = self.turn.get_or_insert_with(|| Turn {
            coordinator: Coordinator::new(now, FleetGoal::Replace(Vec::new()), limits),
            proposals: FxHashMap::default(),
            finished_move_count: 0,
            advance_time: now,
            next_diagnosis_time: now,
        });
        turn.coordinator.begin_round(now, catalog)
    }

    /// Returns the changes to commit. `loads` has the latest load of each log node that answered.
    pub fn finish_round(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        answers: impl IntoIterator<Item = (Probe, ProbeAnswer)>,
        loads: &BTreeMap<NodeId, NodeLoad>,
    ) -> Vec<Change> {
        let Some(turn) = &mut self.turn else {
            return (self.backup_coordinator.as_mut())
                .and_then(|coordinator| coordinator.finish_round(now, catalog, answers).ok())
                .unwrap_or_default();
        };
        let mut nodes = self.status.dead_nodes.clone();
        if is_too_much_missing(catalog, loads) {
            nodes.clear();
        }
        turn.coordinator.set_goal(FleetGoal::Replace(nodes));
        turn.coordinator.set_loads(loads);
        // Planning fails if fewer than three racks are active, which the diagnosis reports.
        let changes = (turn.coordinator.finish_round(now, catalog, answers)).unwrap_or_default();
        for change in &changes {
            if let Change::BeginMove {
                timeline,
                replacement,
            } = *change
            {
                turn.proposals.insert(timeline, replacement);
            }
        }

        let count = turn.coordinator.get_progress().finished_move_count;
        if std::mem::replace(&mut turn.finished_move_count, count) != count {
            (turn.advance_time, self.status.blocker) = (now, None);
        } else if self.status.dead_nodes.is_empty() {
            self.status.blocker = None;
        } else if now >= turn.next_diagnosis_time {
            turn.next_diagnosis_time = now + MIN_TAKEOVER_DELAY;
            let is_stalled = now - turn.advance_time > self.settings.limits.stall_timeout;
            let blocker = find_replacement_blocker(catalog, &self.status.dead_nodes, loads);
            let timeline =
                (turn.coordinator.find_oversized_timeline()).filter(|_| blocker.is_none());
            self.status.oversized_timeline = timeline;
            self.status.blocker = blocker
                .or(timeline.map(|_| ReplacementBlocker::NoSpace))
                .or(is_stalled.then_some(ReplacementBlocker::NoProgress));
        }
        changes
    }

    fn begin_backup_round(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        rank: Option<u32>,
    ) -> Vec<Probe> {
        let delay = rank.map_or(Duration::MAX, |rank| MIN_TAKEOVER_DELAY * rank);
        let is_absent =
            |node| (self.exclusions.get(&node)).is_some_and(|entry| now - entry.1 >= delay);
        // A more recent move began after the node's failure, so its coordinator has survived that.
        let is_due = self.moves.iter().any(|known| {
            now - known.time >= EXCLUSION_TIMEOUT
                && known
                    .membership
                    .get_target_members()
                    .into_iter()
                    .any(is_absent)
        });
        if !is_due {
            self.backup_coordinator = None;
            return Vec::new();
        }
        let create = || Coordinator::new(now, FleetGoal::Replace(Vec::new()), self.settings.limits);
        (self.backup_coordinator.get_or_insert_with(create)).begin_round(now, catalog)
    }

    fn follow_exclusions(&mut self, now: Instant, catalog: &Catalog) {
        let excluded = iter_log_nodes(catalog).filter(|node| is_excluded(catalog, node.id));
        let entries = excluded.map(|node| {
            let epoch = catalog.get_quorum_generation(node.id).get_exclusion_epoch();
            let known = self
                .exclusions
                .get(&node.id)
                .filter(|entry| entry.0 == epoch);
            (node.id, known.copied().unwrap_or((epoch, now)))
        });
        self.exclusions = entries.collect();
    }

    /// Gives up the turn when a move appears that this node has not proposed.
    fn follow_moves(&mut self, now: Instant, catalog: &Catalog) {
        if std::mem::replace(&mut self.catalog_version, catalog.get_version())
            == catalog.get_version()
        {
            return;
        }
        let mut known_moves = std::mem::take(&mut self.moves).into_iter().peekable();
        for spec in catalog.iter_moving_timelines() {
            let (timeline, membership) = (spec.id, spec.membership);
            while known_moves
                .next_if(|known| known.timeline < timeline)
                .is_some()
            {}
            let known = known_moves.next_if(|known| known.timeline == timeline);
            let proposal = (self.turn.as_mut()).and_then(|turn| turn.proposals.remove(&timeline));
            let known_replacement = known.and_then(|known| known.membership.replacement);
            if ![proposal, known_replacement].contains(&membership.replacement) {
                (self.foreign_move_time, self.turn) = (Some(now), None);
            }
            let known = known.filter(|known| known.membership == membership);
            self.moves.push(known.unwrap_or(KnownMove {
                timeline,
                membership,
                time: now,
            }));
        }
    }

    /// The first running node of each rack is a candidate, and they take over in the order of ids.
    fn find_rank(&self, catalog: &Catalog) -> Option<u32> {
        let mut racks = BTreeSet::new();
        iter_log_nodes(catalog)
            .filter(|node| !is_excluded(catalog, node.id))
            .filter(|node| racks.insert(RackKey::new(&node.rack)))
            .position(|node| node.id == self.node)
            .map(|index| index as u32)
    }

    fn is_turn_due(&self, now: Instant, catalog: &Catalog, rank: u32) -> bool {
        let timeout = self.settings.timeout;
        let step = (timeout / 4).clamp(MIN_TAKEOVER_DELAY, MAX_STATE_TRANSFER_DELAY);
        let quiet_duration = (self.foreign_move_time).map_or(Duration::MAX, |time| now - time);
        let has_dead_node = !self.list_dead_nodes(now, catalog, step * rank).is_empty();
        // A coordinator that died may have left moves behind, for a node that has since returned.
        let has_abandoned_move = !self.moves.is_empty() && quiet_duration >= timeout;
        quiet_duration >= step * (rank + 1) && (has_dead_node || has_abandoned_move)
    }

    fn list_dead_nodes(&self, now: Instant, catalog: &Catalog, delay: Duration) -> Vec<NodeId> {
        let timeout = self.settings.timeout.saturating_add(delay);
        (self.exclusions.iter())
            .filter(|(node, (_, time))| {
                now - *time >= timeout && catalog.get_replica_count(**node) > 0
            })
            .map(|(node, _)| *node)
            .collect()
    }
}

pub(super) fn is_excluded(catalog: &Catalog, node: NodeId) -> bool {
    catalog.get_exclusion_unix_seconds(node).is_some()
}
