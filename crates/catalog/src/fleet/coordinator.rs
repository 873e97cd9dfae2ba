//! Decides in rounds which replica moves begin, finish and abort.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::{Instant, Lsn, MembershipVersion, NodeId, TimelineId};

use super::joining_nodes::{CopySize, JoiningNodes};
use super::move_window::{MIN_MOVE_COUNT, MoveWindow};
use super::replacement::is_excluded;
use super::{FleetGoal, FleetProgress, FleetStatus, MoveLimits, UploadBarrier, iter_log_nodes};
use crate::{Catalog, CatalogError, Change, NodeState, PlannedMove};

/// The least time between the starts of two rounds. Each round commits at most one catalog version.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// The moves of one round reach each node's event loop together, and delay its commits.
const MAX_BEGUN_MOVE_COUNT: usize = 6144;
/// While a joining node is down, its timelines tolerate no failure of a staying member.
const JOINING_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// While a staying member cannot vote, the joint quorum waits for the whole copy.
const STAYING_FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// Ends a move whose joining node answers but copies nothing, for example with a full disk.
const COPY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after the plans have covered every timeline.
const PLAN_INTERVAL: Duration = Duration::from_secs(1);
/// Any answer about this timeline, a refusal included, shows that a node is alive.
const LIVENESS_TIMELINE: TimelineId = TimelineId { high: 0, low: 0 };

/// A `GetState` request that the caller sends.
pub type Probe = (NodeId, TimelineId);

/// The answer to a [`Probe`]. An unreachable node gives none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeAnswer {
    Refused,
    State(MembershipVersion, Progress),
}

type Answers = FxHashMap<Probe, ProbeAnswer>;

/// Why a copy has exceeded [`COPY_STALL_TIMEOUT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StallCause {
    /// The joining node knows the move, and both staying members are verified.
    JoiningNode,
    /// A store outage or a failed member stalls copies on healthy nodes too.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct ActiveMove {
    version: MembershipVersion,
    joining: NodeId,
    leaving: NodeId,
    members: [NodeId; 3],
    answer_time: Instant,
    /// The last round in which [`Self::find_failed_member`] found none.
    quorum_time: Instant,
    advance_time: Instant,
    flush_lsn: Lsn,
    retained_bytes: u64,
    barrier: UploadBarrier,
    stall_cause: Option<StallCause>,
}

impl ActiveMove {
    fn iter_failed_members(
        &self,
        timeline: TimelineId,
        catalog: &Catalog,
        answers: &Answers,
    ) -> impl Iterator<Item = NodeId> {
        self.members.into_iter().filter(move |&node| {
            is_excluded(catalog, node)
                || find_verified_progress(answers, (node, timeline)).is_none()
        })
    }

    /// Returns the staying member that cannot vote, if the other two members of `timeline` can.
    fn find_failed_member(
        &self,
        timeline: TimelineId,
        catalog: &Catalog,
        answers: &Answers,
    ) -> Option<NodeId> {
        let mut failed = self.iter_failed_members(timeline, catalog, answers);
        (failed.next()).filter(|&node| node != self.leaving && failed.next().is_none())
    }
}

/// Drives one [`FleetGoal`], and ends every move in the catalog, whoever began it.
///
/// In each round the caller calls [`Self::begin_round`], sends the probes, calls
/// [`Self::finish_round`] with the same catalog, and commits those of the changes that
/// [`Catalog::select_valid_changes`] keeps. A commit may fail.
#[derive(Clone, Debug)]
pub struct Coordinator {
    goal: FleetGoal,
    limits: MoveLimits,
    progress: FleetProgress,
    planned_moves: VecDeque<PlannedMove>,
    /// The planned moves whose staying members this round probes.
    probed_moves: Vec<PlannedMove>,
    active_moves: BTreeMap<TimelineId, ActiveMove>,
    window: MoveWindow,
    /// The nodes that did not answer in the last round.
    silent_nodes: FxHashSet<NodeId>,
    next_plan_time: Instant,
    /// Where the next plan of a drain or a replacement starts.
    next_plan_id: TimelineId,
    /// When the byte rate permits the next move.
    next_begin_time: Instant,
    joining_nodes: JoiningNodes,
    /// A timeline for which the last plan found no node with enough space.
    oversized_timeline: Option<TimelineId>,
    /// The start of the stall timeout. It is in the future during a pause for the byte rate.
    advance_time: Instant,
    /// Whether the last move to end was aborted. Further pauses then count toward the stall timeout.
    is_retrying: bool,
}

impl Coordinator {
    /// Creates a coordinator, which plans in its first round.
    pub fn new(now: Instant, goal: FleetGoal, limits: MoveLimits) -> Self {
        Self {
            goal,
            limits,
            progress: FleetProgress::default(),
            planned_moves: VecDeque::new(),
            probed_moves: Vec::new(),
            active_moves: BTreeMap::new(),
            window: MoveWindow::default(),
            silent_nodes: FxHashSet::default(),
            next_plan_time: now,
            next_plan_id: TimelineId::default(),
            next_begin_time: now,
            joining_nodes: JoiningNodes::default(),
            oversized_timeline: None,
            advance_time: now,
            is_retrying: false,
        }
    }

    /// Returns the progress at the catalog version of the last round.
    pub fn get_progress(&self) -> &FleetProgress {
        &self.progress
    }

    /// Returns a timeline that has not moved since its copy stalled, and that copy's joining node.
    pub fn find_stalled_copy(&self) -> Option<(TimelineId, NodeId)> {
        self.joining_nodes.find_stalled_copy()
    }

    /// Returns a timeline that fits on no eligible node, once no move is in progress.
    pub(super) fn find_oversized_timeline(&self) -> Option<TimelineId> {
        (self.oversized_timeline).filter(|_| self.active_moves.is_empty())
    }

    /// Changes the goal. The moves in progress continue.
    pub(super) fn set_goal(&mut self, goal: FleetGoal) {
        if self.goal != goal {
            self.goal = goal;
            self.planned_moves.clear();
            self.probed_moves.clear();
        }
    }

    /// Limits the moves of this round to the free space of their joining nodes.
    pub(super) fn set_loads(&mut self, loads: &BTreeMap<NodeId, NodeLoad>) {
        self.joining_nodes.set_loads(loads);
    }

    /// Returns the probes of a round. `catalog` holds every timeline.
    pub fn begin_round(&mut self, now: Instant, catalog: &Catalog) -> Vec<Probe> {
        self.follow_catalog(now, catalog);
        if self.joining_nodes.expire_records(now, catalog) {
            self.planned_moves.clear();
        }
        let window = self.window.advance_round(self.progress.finished_move_count);
        if !self.is_rate_limited(now) && !self.is_stalled(now) {
            let max_count = window.min(self.limits.max_concurrent_moves.get());
            let free_count = max_count.saturating_sub(self.active_moves.len());
            let free_count = free_count.min(MAX_BEGUN_MOVE_COUNT);
            self.probed_moves = self
                .planned_moves
                .drain(..free_count.min(self.planned_moves.len()))
                .collect();
            // In id order, every step of a large round finds the catalog's path in the cache.
            if self.probed_moves.len() > MIN_MOVE_COUNT {
                self.probed_moves
                    .sort_unstable_by_key(|planned| planned.timeline);
            }
        }
        let liveness = iter_log_nodes(catalog).map(|node| (node.id, LIVENESS_TIMELINE));
        let moving = self.active_moves.iter().flat_map(|(&timeline, active)| {
            // The liveness probe shows when a dead node returns. Without the leaving node, no staying
            // member's failure ends the move, so their answers only explain a stall.
            let is_dead = |node| self.silent_nodes.contains(&node) && is_excluded(catalog, node);
            let needs_members =
                !is_dead(active.leaving) || now - active.advance_time > STAYING_FAILURE_TIMEOUT;
            let members =
                (active.members.into_iter()).filter(move |&node| needs_members && !is_dead(node));
            let nodes = members.chain([active.joining]);
            nodes.map(move |node| (node, timeline))
        });
        let staying = self
            .probed_moves
            .iter()
            .flat_map(|planned| planned.staying.map(|node| (node, planned.timeline)));
        liveness.chain(moving).chain(staying).collect()
    }

    /// Returns the changes that follow from the answers to this round's probes.
    pub fn finish_round(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        answers: impl IntoIterator<Item = (Probe, ProbeAnswer)>,
    ) -> Result<Vec<Change>, CatalogError> {
        let answers = Answers::from_iter(answers);
        let log_nodes = || iter_log_nodes(catalog).map(|node| node.id);
        let is_silent = |node: &NodeId| !answers.contains_key(&(*node, LIVENESS_TIMELINE));
        self.silent_nodes = log_nodes().filter(is_silent).collect();
        let unreachable_nodes: Vec<_> = log_nodes()
            .filter(|node| is_excluded(catalog, *node) || is_silent(node))
            .collect();
        if unreachable_nodes != self.progress.unreachable_nodes {
            self.progress.unreachable_nodes = unreachable_nodes;
            self.planned_moves.clear();
            self.probed_moves.clear();
        }
        let mut changes = self.end_moves(now, catalog, &answers);
        if self.probed_moves.is_empty()
            && self.planned_moves.is_empty()
            && now >= self.next_plan_time
            && !self.has_uncertain_replica_counts()
        {
            self.plan_moves(now, catalog)?;
        }
        self.count_waiting_work(now, catalog);
        changes.extend(self.begin_moves(now, catalog, &answers));
        if self.progress.status == FleetStatus::Running
            && self.is_stalled(now)
            && self.active_moves.is_empty()
            && changes.is_empty()
        {
            self.progress.status = FleetStatus::Stalled;
        }
        Ok(changes)
    }

    fn is_stalled(&self, now: Instant) -> bool {
        now - self.advance_time > self.limits.stall_timeout
    }

    /// A plan counts the moves in progress as finished. If they may stall, a rebalance would correct
    /// imbalances that their abort reverses, and those moves would keep restarting the stall timeout.
    fn has_uncertain_replica_counts(&self) -> bool {
        self.goal == FleetGoal::Rebalance
            && (self.active_moves.values())
                .any(|active| self.joining_nodes.is_avoided(active.joining))
    }

    fn is_rate_limited(&self, now: Instant) -> bool {
        self.next_begin_time > now + ROUND_INTERVAL
    }

    /// Counts the moves that have ended, and adopts those that have begun.
    fn follow_catalog(&mut self, now: Instant, catalog: &Catalog) {
        self.active_moves.retain(|timeline, active| {
            match catalog.get_timeline(*timeline).map(|spec| spec.membership) {
                Some(membership) if membership.version == active.version => return true,
                Some(membership) if membership.members.contains(&active.joining) => {
                    self.progress.finished_move_count += 1;
                    self.progress.moved_bytes += active.retained_bytes;
                    self.advance_time = now.max(self.next_begin_time);
                    self.is_retrying = false;
                    self.joining_nodes.record_finished_move(*timeline);
                }
                Some(_) => {
                    self.progress.aborted_move_count += 1;
                    self.is_retrying = true;
                    if active.stall_cause.is_some() {
                        (self.joining_nodes).record_stalled_copy(*timeline, active.joining);
                    }
                    if active.stall_cause == Some(StallCause::JoiningNode) {
                        self.joining_nodes.avoid_node(now, active.joining);
                        self.planned_moves.clear();
                    }
                }
                None => {}
            }
            false
        });
        for spec in catalog.iter_moving_timelines() {
            if let Some(replacement) = spec.membership.replacement {
                self.active_moves.entry(spec.id).or_insert(ActiveMove {
                    version: spec.membership.version,
                    joining: replacement.joining,
                    leaving: replacement.leaving,
                    members: spec.membership.members,
                    answer_time: now,
                    quorum_time: now,
                    advance_time: now,
                    flush_lsn: spec.start_lsn,
                    retained_bytes: 0,
                    barrier: UploadBarrier::new(replacement.leaving, spec.segment_size),
                    stall_cause: None,
                });
            }
        }
        self.progress.active_move_count = self.active_moves.len();
    }

    fn end_moves(&mut self, now: Instant, catalog: &Catalog, answers: &Answers) -> Vec<Change> {
        let mut changes = Vec::new();
        for (&timeline, active) in &mut self.active_moves {
            let version = active.version;
            match active.find_failed_member(timeline, catalog, answers) {
                None => active.quorum_time = now,
                // Finishing would delete the takeover on which a reboot of the other member relies.
                Some(node) if is_excluded(catalog, node) => {
                    changes.push(Change::AbortMove { timeline, version });
                    continue;
                }
                Some(_) => {}
            }
            // An excluded node may answer and copy, but cannot replace a member in quorums.
            let answer = answers
                .get(&(active.joining, timeline))
                .filter(|_| !is_excluded(catalog, active.joining));
            if answer.is_some() {
                active.answer_time = now;
            }
            // A state of another version may belong to a replica from an earlier membership.
            if let Some(ProbeAnswer::State(answered_version, progress)) = answer
                && *answered_version == version
            {
                active.retained_bytes = progress.flush_lsn - progress.start_lsn;
                if progress.is_verified {
                    let leaving_progress = match answers.get(&(active.leaving, timeline)) {
                        Some(ProbeAnswer::State(_, progress)) => Some(progress),
                        _ => None,
                    };
                    if active
                        .barrier
                        .may_finish_move(now, progress, leaving_progress)
                    {
                        changes.push(Change::FinishMove { timeline, version });
                    }
                    continue;
                }
                if progress.flush_lsn > active.flush_lsn {
                    (active.flush_lsn, active.advance_time) = (progress.flush_lsn, now);
                }
            }
            active.stall_cause = (now - active.advance_time > COPY_STALL_TIMEOUT).then(|| {
                let is_copying = matches!(answer, Some(ProbeAnswer::State(answered_version, _)) if *answered_version == version);
                let mut failed = active.iter_failed_members(timeline, catalog, answers);
                match is_copying && failed.all(|node| node == active.leaving) {
                    true => StallCause::JoiningNode,
                    false => StallCause::Unknown,
                }
            });
            if now - active.answer_time > JOINING_SILENCE_TIMEOUT
                || now - active.quorum_time > STAYING_FAILURE_TIMEOUT
                || active.stall_cause.is_some()
                || catalog
                    .get_node(active.joining)
                    .is_none_or(|node| node.state != NodeState::Active)
            {
                changes.push(Change::AbortMove { timeline, version });
            }
        }
        changes
    }

    /// Begins the probed moves whose staying members are verified. A later plan repeats the others.
    fn begin_moves(&mut self, now: Instant, catalog: &Catalog, answers: &Answers) -> Vec<Change> {
        let mut changes = Vec::new();
        for planned in std::mem::take(&mut self.probed_moves) {
            let PlannedMove {
                timeline,
                replacement,
                staying,
            } = planned;
            let staying = staying.map(|node| find_verified_progress(answers, (node, timeline)));
            if self.is_rate_limited(now) {
                self.planned_moves.push_front(planned);
            } else if let [Some(first), Some(second)] = staying
                && let Some(spec) = catalog.get_timeline(timeline)
                && let size = CopySize::new(&spec, [first, second])
                && (self.joining_nodes).reserve_space(now, timeline, replacement.joining, size)
            {
                let seconds =
                    size.copied_bytes as f64 / self.limits.max_bytes_per_second.get() as f64;
                self.next_begin_time =
                    self.next_begin_time.max(now) + Duration::from_micros((seconds * 1e6) as u64);
                if self.is_rate_limited(now) && !self.is_retrying {
                    self.advance_time = self.next_begin_time;
                }
                changes.push(Change::BeginMove {
                    timeline,
                    replacement,
                });
            }
        }
        changes
    }

    /// Each timeline gets its move from the strictest filter that leaves it one. Moves that have
    /// failed thus come last, and are repeated only if no other node is eligible.
    fn plan_moves(&mut self, now: Instant, catalog: &Catalog) -> Result<(), CatalogError> {
        let unreachable_nodes = &self.progress.unreachable_nodes;
        let is_available = |node| unreachable_nodes.binary_search(&node).is_err();
        let (mut moves, mut timelines) = (Vec::new(), FxHashSet::default());
        let leaving_nodes = match &self.goal {
            FleetGoal::Drain(nodes) => catalog.select_inactive_nodes(nodes),
            FleetGoal::Replace(nodes) => nodes.clone(),
            FleetGoal::Rebalance => Vec::new(),
        };
        let candidates = catalog.list_move_candidates(&leaving_nodes, self.next_plan_id);
        for filter in self.joining_nodes.list_filters() {
            let may_join = |timeline, node| self.joining_nodes.may_join(filter, timeline, node);
            let plan = match &self.goal {
                FleetGoal::Drain(_) | FleetGoal::Replace(_) => {
                    catalog.plan_candidates(&candidates, is_available, may_join)?
                }
                // A second plan would close the same gaps again, with other timelines.
                FleetGoal::Rebalance if !moves.is_empty() => break,
                FleetGoal::Rebalance => {
                    catalog.plan_rebalance(is_available, |timeline, node| {
                        may_join(timeline, node)
                            && !self.joining_nodes.is_balanced_earlier(filter, node)
                    })?
                }
            };
            moves.extend((plan.into_iter()).filter(|planned| timelines.insert(planned.timeline)));
        }
        let is_goal_reached = match &self.goal {
            FleetGoal::Drain(nodes) | FleetGoal::Replace(nodes) => {
                count_replicas_and_shards(catalog, nodes) == (0, 0)
            }
            // An imbalance that involves an unreachable node is not resolved.
            FleetGoal::Rebalance => {
                moves.is_empty()
                    && (unreachable_nodes.is_empty()
                        || catalog.plan_rebalance(|_| true, |_, _| true)?.is_empty())
            }
        };
        self.oversized_timeline = (moves.iter())
            .find(|planned| {
                (self.joining_nodes)
                    .is_blocked_by_size(planned.timeline, planned.replacement.joining)
            })
            .map(|planned| planned.timeline);
        if is_goal_reached && self.active_moves.is_empty() {
            self.progress.status = FleetStatus::Complete;
        }
        self.planned_moves = moves.into();
        self.next_plan_id = candidates.next_id.unwrap_or_default();
        if candidates.next_id.is_none() {
            self.next_plan_time = now + PLAN_INTERVAL;
        }
        Ok(())
    }

    fn count_waiting_work(&mut self, now: Instant, catalog: &Catalog) {
        let (move_count, shard_count) = match &self.goal {
            FleetGoal::Drain(nodes) | FleetGoal::Replace(nodes) => {
                count_replicas_and_shards(catalog, nodes)
            }
            FleetGoal::Rebalance => (self.planned_moves.len() + self.probed_moves.len(), 0),
        };
        if shard_count < self.progress.waiting_shard_count {
            self.advance_time = self.advance_time.max(now);
        }
        (
            self.progress.waiting_move_count,
            self.progress.waiting_shard_count,
        ) = (move_count, shard_count);
    }
}

fn find_verified_progress(answers: &Answers, probe: Probe) -> Option<&Progress> {
    match answers.get(&probe) {
        Some(ProbeAnswer::State(_, progress)) if progress.is_verified => Some(progress),
        _ => None,
    }
}

/// Returns how many replicas `nodes` keep after the moves in progress, and how many shards they own.
fn count_replicas_and_shards(catalog: &Catalog, nodes: &[NodeId]) -> (usize, usize) {
    let mut counts = catalog.count_target_replicas();
    counts.retain(|node, _| nodes.contains(node));
    (
        counts.into_values().sum(),
        catalog
            .iter_shards()
            .filter(|shard| nodes.contains(&shard.owner))
            .count(),
    )
}
