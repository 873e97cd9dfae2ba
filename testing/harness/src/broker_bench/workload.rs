//! The placement, values and schedule of the load, as pure functions.
//!
//! Each publisher publishes round 0 before the run, and then one round per period. A subscriber can
//! therefore recompute the value and the scheduled time of any report.

use std::ops::Range;

use walbroker_core::progress::{LeasePromise, NodeRole, Progress};
use walbroker_core::{ClusterId, LeaseEpoch, Lsn, NodeId, Term, TimelineId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::BrokerBenchSettings;

const REPLICA_COUNT: u32 = 3;
/// A timeline's publishers are its replicas, followed by its page server.
pub(super) const PUBLISHER_COUNT: u32 = REPLICA_COUNT + 1;
/// As in the catalog, a log node shares timelines only with a bounded group of peers.
const GROUP_SIZE: u32 = 90;
const HOT_PERIOD_MICROS: u64 = 50_000;
/// One update in this many also trims, which the broker cannot send as a delta.
const TRIM_PERIOD_ROUNDS: u64 = 1024;

/// Nodes are numbered from 0, log nodes first. Times are microseconds since the start of the load.
#[derive(Clone, Copy, Debug)]
pub(super) struct Workload {
    pub(super) cluster: ClusterId,
    pub(super) timeline_count: u32,
    pub(super) hot_timeline_count: u32,
    pub(super) log_node_count: u32,
    pub(super) page_server_count: u32,
    pub(super) duration_micros: u64,
    pub(super) tick_micros: u64,
    period_micros: u64,
}

impl Workload {
    /// Creates a workload with new random data.
    pub(super) fn new(settings: &BrokerBenchSettings, rate: u64) -> Self {
        let replica_count = u64::from(settings.timelines * REPLICA_COUNT);
        Self {
            cluster: rand::random::<u128>().into(),
            timeline_count: settings.timelines,
            hot_timeline_count: settings.hot_timelines,
            log_node_count: settings.log_nodes,
            page_server_count: settings.page_servers,
            duration_micros: settings.duration.as_micros() as u64,
            tick_micros: settings.publish_interval.as_micros() as u64,
            period_micros: (replica_count * 1_000_000 / rate).max(1),
        }
    }

    pub(super) fn get_node_count(&self) -> u32 {
        self.log_node_count + self.page_server_count
    }

    pub(super) fn get_hot_timelines(&self) -> Range<u32> {
        self.timeline_count..self.timeline_count + self.hot_timeline_count
    }

    /// Returns the timelines to which each node subscribes.
    pub(super) fn list_subscriptions(&self) -> Vec<Vec<u32>> {
        let hot_timelines = Vec::from_iter(self.get_hot_timelines());
        let mut subscriptions = vec![hot_timelines; self.get_node_count() as usize];
        for timeline in 0..self.timeline_count {
            for node in self.list_publishers(timeline) {
                subscriptions[node as usize].push(timeline);
            }
        }
        subscriptions
    }

    /// Returns the nodes that publish `timeline`. Only a hot timeline has further subscribers.
    pub(super) fn list_publishers(&self, timeline: u32) -> [u32; PUBLISHER_COUNT as usize] {
        std::array::from_fn(|index| self.get_publisher_node(timeline, index as u32))
    }

    pub(super) fn get_role(&self, node: u32) -> NodeRole {
        if node < self.log_node_count {
            NodeRole::LogNode
        } else {
            NodeRole::PageServer
        }
    }

    /// Returns the index that `node` has among the publishers of each of its timelines.
    pub(super) fn get_publisher_index(&self, node: u32) -> u32 {
        match self.get_role(node) {
            NodeRole::LogNode => node % REPLICA_COUNT,
            NodeRole::PageServer => REPLICA_COUNT,
        }
    }

    /// The low word is `timeline`, so that a subscriber needs no table of ids.
    pub(super) fn get_timeline_id(&self, timeline: u32) -> TimelineId {
        TimelineId {
            high: self.compute_hash(0, timeline.into()),
            low: timeline.into(),
        }
    }

    /// Returns the reports of `timeline` on `node`, if that node publishes any.
    pub(super) fn find_replica(&self, timeline: u32, node: u32) -> Option<Replica> {
        if self.get_publisher_node(timeline, self.get_publisher_index(node)) != node {
            return None;
        }
        let is_hot = timeline >= self.timeline_count;
        Some(Replica {
            seed: self.compute_hash(1, u64::from(timeline) << 32 | u64::from(node)),
            period_micros: if is_hot {
                HOT_PERIOD_MICROS
            } else {
                self.period_micros
            },
            tick_micros: self.tick_micros,
            phase_micros: self.compute_hash(2, node.into()) % self.tick_micros,
            duration_micros: self.duration_micros,
        })
    }

    /// Replica `index` is on a random node of the timeline's group whose number is `index` modulo 3.
    fn get_publisher_node(&self, timeline: u32, index: u32) -> u32 {
        if index == REPLICA_COUNT {
            return self.log_node_count + timeline % self.page_server_count;
        }
        let group_count = (self.log_node_count / GROUP_SIZE).max(1);
        let group = self.compute_hash(4, timeline.into()) as u32 % group_count;
        let (first_node, stride) = (group * REPLICA_COUNT + index, group_count * REPLICA_COUNT);
        let candidate_count = (self.log_node_count - first_node).div_ceil(stride);
        let hash = self.compute_hash(3, u64::from(timeline) << 32 | u64::from(index));
        first_node + hash as u32 % candidate_count * stride
    }

    fn compute_hash(&self, domain: u64, value: u64) -> u64 {
        xxh3_64_with_seed(&value.to_le_bytes(), self.cluster.low ^ domain << 56)
    }
}

/// The reports of one timeline on one log node or page server.
#[derive(Clone, Copy, Debug)]
pub(super) struct Replica {
    seed: u64,
    period_micros: u64,
    tick_micros: u64,
    phase_micros: u64,
    duration_micros: u64,
}

impl Replica {
    /// Returns the replica's position in each period. It is unrelated to the registration order.
    pub(super) fn get_offset_micros(&self) -> u64 {
        self.seed % self.period_micros
    }

    /// Returns when `round`, which is at least 1, is published, or `None` if it is after the run.
    pub(super) fn get_due_micros(&self, round: u64) -> Option<u64> {
        let micros = (round - 1).checked_mul(self.period_micros)? + self.get_offset_micros();
        (micros < self.duration_micros)
            .then(|| micros - micros % self.tick_micros + self.phase_micros)
    }

    /// Each position advances by a random amount of up to twice the replica's mean step.
    pub(super) fn get_progress(&self, round: u64) -> Progress {
        let noise = xxh3_64_with_seed(&round.to_le_bytes(), self.seed);
        let step_count = self.get_initial_step_count() + round;
        let shift = self.get_step_shift();
        let get_position = |index: u32| {
            let fraction = noise.rotate_left(16 * index) >> (64 - shift);
            Lsn((step_count - u64::from(index)) << shift | fraction)
        };
        Progress {
            flush_lsn: get_position(0),
            commit_lsn: get_position(1),
            uploaded_lsn: get_position(2),
            page_durable_lsn: get_position(3),
            start_lsn: Lsn(((step_count - 3) / TRIM_PERIOD_ROUNDS * TRIM_PERIOD_ROUNDS) << shift),
            ..CONSTANT_FIELDS
        }
    }

    /// Returns the round in which the replica publishes exactly `progress`.
    pub(super) fn find_round(&self, progress: &Progress) -> Option<u64> {
        let step_count = progress.flush_lsn.0 >> self.get_step_shift();
        let round = step_count.checked_sub(self.get_initial_step_count())?;
        let is_published = round == 0 || self.get_due_micros(round).is_some();
        (is_published && self.get_progress(round) == *progress).then_some(round)
    }

    /// The mean step is from 128 bytes to 4 MiB, log-uniformly.
    fn get_step_shift(&self) -> u32 {
        7 + (self.seed >> 60) as u32
    }

    fn get_initial_step_count(&self) -> u64 {
        3 + (self.seed >> 32) % (1 << 20)
    }
}

/// The fields that no update changes.
pub(super) const CONSTANT_FIELDS: Progress = Progress {
    flush_lsn: Lsn(0),
    commit_lsn: Lsn(0),
    uploaded_lsn: Lsn(0),
    page_durable_lsn: Lsn(0),
    start_lsn: Lsn(0),
    term: Term(3),
    lease: LeasePromise {
        epoch: LeaseEpoch(2),
        holder: Some(NodeId(1)),
    },
    is_verified: true,
};

/// One node's updates of timelines with equal periods, in the order of their due times.
pub(super) struct Schedule {
    workload: Workload,
    node: u32,
    timelines: Vec<u32>,
    next_index: usize,
    round: u64,
}

impl Schedule {
    /// Creates the schedule of those of `timelines` that have a replica on `node`.
    pub(super) fn new(workload: Workload, node: u32, timelines: &[u32]) -> Self {
        let mut replicas: Vec<_> = (timelines.iter().copied())
            .filter_map(|timeline| {
                Some((
                    workload.find_replica(timeline, node)?.get_offset_micros(),
                    timeline,
                ))
            })
            .collect();
        replicas.sort_unstable();
        Self {
            workload,
            node,
            timelines: replicas.into_iter().map(|(_, timeline)| timeline).collect(),
            next_index: 0,
            round: 1,
        }
    }

    pub(super) fn get_next_due_micros(&self) -> Option<u64> {
        self.get_next_replica()?.1.get_due_micros(self.round)
    }

    /// Returns the next update if it is due at `now_micros`.
    pub(super) fn pop_update(&mut self, now_micros: u64) -> Option<(TimelineId, Progress)> {
        let (timeline, replica) = self.get_next_replica()?;
        if replica.get_due_micros(self.round)? > now_micros {
            return None;
        }
        let progress = replica.get_progress(self.round);
        self.next_index += 1;
        if self.next_index == self.timelines.len() {
            (self.next_index, self.round) = (0, self.round + 1);
        }
        Some((self.workload.get_timeline_id(timeline), progress))
    }

    /// Skips whole rounds that are superseded at `now_micros`, as a real node does after a pause.
    pub(super) fn skip_superseded_rounds(&mut self, now_micros: u64) {
        while let Some((_, replica)) = self.get_next_replica()
            && (replica.get_due_micros(self.round + 2)).is_some_and(|due| due <= now_micros)
        {
            self.round += 1;
        }
    }

    fn get_next_replica(&self) -> Option<(u32, Replica)> {
        let timeline = *self.timelines.get(self.next_index)?;
        Some((timeline, self.workload.find_replica(timeline, self.node)?))
    }
}
