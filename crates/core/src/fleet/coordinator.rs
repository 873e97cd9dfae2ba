//! Decides in rounds which replica moves begin, finish and abort.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::replacement::{compute_free_bytes, is_excluded};
use super::{FleetGoal, FleetProgress, FleetStatus, MoveLimits, UploadBarrier, iter_log_nodes};
use crate::catalog::{Catalog, CatalogError, Change, NodeState, PlannedMove};
use crate::progress::{NodeLoad, Progress};
use crate::{Instant, Lsn, MembershipVersion, NodeId, TimelineId};

/// The pause between rounds. Each round commits at most one catalog version.
pub const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// While a joining node is down, its timelines tolerate no failure of a staying member.
const JOINING_SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// While a staying member cannot vote, the joint quorum waits for the whole copy.
const STAYING_FAILURE_TIMEOUT: Duration = Duration::from_secs(3);
/// Ends a move whose joining node answers but copies nothing, for example with a full disk.
const COPY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// After this long, the load of a joining node includes the bytes of a move.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Planning scans every timeline several times.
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
}

impl ActiveMove {
    /// Returns the staying member that cannot vote, if the other two members of `timeline` can.
    fn find_failed_member(
        &self,
        timeline: TimelineId,
        catalog: &Catalog,
        answers: &Answers,
    ) -> Option<NodeId> {
        let mut failed = self.members.into_iter().filter(|&node| {
            let answer = answers.get(&(node, timeline));
            is_excluded(catalog, node)
                || !matches!(answer, Some(ProbeAnswer::State(_, progress)) if progress.is_verified)
        });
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
    next_plan_time: Instant,
    /// When the byte rate permits the next move.
    next_begin_time: Instant,
    /// What each joining node can take. `None` if the operator judges that.
    free_bytes: Option<FxHashMap<NodeId, u64>>,
    /// The bytes of recent moves to each joining node, oldest first.
    reservations: VecDeque<(Instant, NodeId, u64)>,
    advance_time: Instant,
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
            next_plan_time: now,
            next_begin_time: now,
            free_bytes: None,
            reservations: VecDeque::new(),
            advance_time: now,
        }
    }

    /// Returns the progress at the catalog version of the last round.
    pub fn get_progress(&self) -> &FleetProgress {
        &self.progress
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
        let entries = loads
            .iter()
            .map(|(node, load)| (*node, compute_free_bytes(load)));
        let free_bytes = self.free_bytes.insert(entries.collect());
        for (_, node, byte_count) in &self.reservations {
            free_bytes
                .entry(*node)
                .and_modify(|free| *free = free.saturating_sub(*byte_count));
        }
    }

    /// Returns the probes of a round. `catalog` holds every timeline.
    pub fn begin_round(&mut self, now: Instant, catalog: &Catalog) -> Vec<Probe> {
        self.follow_catalog(now, catalog);
        self.reservations
            .retain(|(time, ..)| now - *time < RESERVATION_TIMEOUT);
        if self.is_rate_limited(now) {
            self.advance_time = now;
        } else if !self.is_stalled(now) {
            let free_count = self
                .limits
                .max_concurrent_moves
                .get()
                .saturating_sub(self.active_moves.len());
            self.probed_moves = self
                .planned_moves
                .drain(..free_count.min(self.planned_moves.len()))
                .collect();
        }
        let liveness = iter_log_nodes(catalog).map(|node| (node.id, LIVENESS_TIMELINE));
        let moving = self.active_moves.iter().flat_map(|(&timeline, active)| {
            let nodes = active.members.into_iter().chain([active.joining]);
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
        let unreachable_nodes: Vec<_> = iter_log_nodes(catalog)
            .map(|node| node.id)
            .filter(|&node| {
                is_excluded(catalog, node) || !answers.contains_key(&(node, LIVENESS_TIMELINE))
            })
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
        {
            self.plan_moves(now, catalog)?;
        }
        self.count_waiting_work(now, catalog);
        changes.extend(self.begin_moves(now, &answers));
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
                    self.advance_time = now;
                }
                Some(_) => self.progress.aborted_move_count += 1,
                None => {}
            }
            false
        });
        for spec in catalog.iter_timelines() {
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
            if now - active.answer_time > JOINING_SILENCE_TIMEOUT
                || now - active.quorum_time > STAYING_FAILURE_TIMEOUT
                || now - active.advance_time > COPY_STALL_TIMEOUT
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
    fn begin_moves(&mut self, now: Instant, answers: &Answers) -> Vec<Change> {
        let mut changes = Vec::new();
        for planned in std::mem::take(&mut self.probed_moves) {
            let PlannedMove {
                timeline,
                replacement,
                staying,
            } = planned;
            let retained_bytes = staying.map(|node| match answers.get(&(node, timeline)) {
                Some(ProbeAnswer::State(_, progress)) if progress.is_verified => {
                    Some(progress.flush_lsn - progress.start_lsn)
                }
                _ => None,
            });
            if self.is_rate_limited(now) {
                self.planned_moves.push_front(planned);
            } else if let [Some(first_bytes), Some(second_bytes)] = retained_bytes
                && let byte_count = first_bytes.max(second_bytes)
                && self.reserve_space(now, replacement.joining, byte_count)
            {
                let seconds = byte_count as f64 / self.limits.max_bytes_per_second.get() as f64;
                self.next_begin_time =
                    self.next_begin_time.max(now) + Duration::from_micros((seconds * 1e6) as u64);
                changes.push(Change::BeginMove {
                    timeline,
                    replacement,
                });
            }
        }
        changes
    }

    /// A move that does not fit reserves the rest, so that the next plans choose other nodes.
    fn reserve_space(&mut self, now: Instant, node: NodeId, byte_count: u64) -> bool {
        let Some(free_bytes) = &mut self.free_bytes else {
            return true;
        };
        let free = free_bytes.entry(node).or_default();
        let reserved_bytes = byte_count.min(*free);
        *free -= reserved_bytes;
        self.reservations.push_back((now, node, reserved_bytes));
        *free > 0
    }

    fn plan_moves(&mut self, now: Instant, catalog: &Catalog) -> Result<(), CatalogError> {
        let unreachable_nodes = &self.progress.unreachable_nodes;
        let is_available = |node| unreachable_nodes.binary_search(&node).is_err();
        let (moves, is_goal_reached) = match &self.goal {
            FleetGoal::Drain(nodes) => (
                catalog.plan_drain(nodes, is_available)?,
                count_replicas_and_shards(catalog, nodes) == (0, 0),
            ),
            FleetGoal::Replace(nodes) => {
                let may_join =
                    |node| (self.free_bytes.as_ref()).is_none_or(|free| free.get(&node) > Some(&0));
                (
                    catalog.plan_replacement(nodes, is_available, may_join)?,
                    count_replicas_and_shards(catalog, nodes) == (0, 0),
                )
            }
            FleetGoal::Rebalance => {
                let moves = catalog.plan_rebalance(is_available)?;
                // An imbalance that involves an unreachable node is not resolved.
                let is_balanced = moves.is_empty()
                    && (unreachable_nodes.is_empty()
                        || catalog.plan_rebalance(|_| true)?.is_empty());
                (moves, is_balanced)
            }
        };
        if is_goal_reached && self.active_moves.is_empty() {
            self.progress.status = FleetStatus::Complete;
        }
        self.planned_moves = moves.into();
        self.next_plan_time = now + PLAN_INTERVAL;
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
            self.advance_time = now;
        }
        (
            self.progress.waiting_move_count,
            self.progress.waiting_shard_count,
        ) = (move_count, shard_count);
    }
}

/// Returns how many replicas `nodes` keep after the moves in progress, and how many shards they own.
fn count_replicas_and_shards(catalog: &Catalog, nodes: &[NodeId]) -> (usize, usize) {
    let members = catalog
        .iter_timelines()
        .flat_map(|spec| spec.membership.get_target_members());
    (
        members.filter(|member| nodes.contains(member)).count(),
        catalog
            .iter_shards()
            .filter(|shard| nodes.contains(&shard.owner))
            .count(),
    )
}
