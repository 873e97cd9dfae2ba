//! Adds checkpoints to the runs, on a store with limited bandwidth and slow keys.

use super::*;
use crate::WriteOutcome;
use crate::shards::WriteProgress;

/// The log of a shard. Bytes have no unit here.
const SHARD_BYTES_PER_STEP: u64 = 100;
const SERVER_BYTES_PER_STEP: u64 = 16 * SHARD_BYTES_PER_STEP;
const MEMORY_LIMIT_BYTES: u64 = 60 * STEPS_PER_SECOND * SERVER_BYTES_PER_STEP;
const CHECKPOINT_INTERVAL_STEPS: u64 = 30 * STEPS_PER_SECOND;
const TIMEOUT_STEPS: u64 = 5 * STEPS_PER_SECOND;
const STALL_DURATION: Duration = Duration::from_secs(10);

/// What a process's checkpoints add to its probes.
#[derive(Default)]
pub(super) struct Checkpoints {
    progress: WriteProgress,
    pending: BTreeMap<ShardId, PendingRun>,
    pub(super) writes: WriteStatus,
    pub(super) has_store_error: bool,
    pub(super) is_stalled: bool,
    pub(super) paused_shards: BTreeSet<ShardId>,
    pub(super) store_probe: Option<StoreProbe>,
}

struct PendingRun {
    start_step: u64,
    byte_count: u64,
    unsent_bytes: u64,
    has_slow_key: bool,
}

/// Which uploads of runs get no answer.
#[derive(Clone, Copy, Debug)]
enum SlowKeys {
    None,
    OneIn(u64),
    Shard(ShardId),
    Server(NodeId),
}

struct Fleet {
    simulation: Simulation,
    /// The changes of each shard that has writers, since its last committed checkpoint.
    unstored_bytes: BTreeMap<ShardId, u64>,
    shared_bytes_per_step: u64,
    server_bytes_per_step: u64,
    slow_keys: SlowKeys,
}

impl Fleet {
    fn new(seed: u64, server_count: u32) -> Self {
        let simulation = Simulation::new(seed, server_count);
        Self {
            unstored_bytes: simulation.head.1.keys().map(|&shard| (shard, 0)).collect(),
            simulation,
            shared_bytes_per_step: u64::MAX,
            server_bytes_per_step: u64::MAX,
            slow_keys: SlowKeys::None,
        }
    }

    fn run_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds * STEPS_PER_SECOND {
            (self.unstored_bytes.values_mut()).for_each(|bytes| *bytes += SHARD_BYTES_PER_STEP);
            let processes = self.simulation.processes.values();
            let runs = processes.flat_map(|process| process.checkpoints.pending.values());
            let sender_count = runs.filter(|run| !run.has_slow_key).count().max(1);
            for node in Vec::from_iter(self.simulation.processes.keys().copied()) {
                let mut process = self.simulation.processes.remove(&node).unwrap();
                let share_bytes = self.shared_bytes_per_step / sender_count as u64;
                self.write_runs(node, &mut process, share_bytes);
                self.probe_store(node, &mut process);
                self.simulation.processes.insert(node, process);
            }
            self.simulation.run_step();
            self.simulation.check_invariants();
        }
    }

    fn get_time(&self) -> Instant {
        Instant::ZERO + Duration::from_millis(self.simulation.step * 1000 / STEPS_PER_SECOND)
    }

    fn draw_slow_key(&mut self, node: NodeId, shard: ShardId) -> bool {
        match self.slow_keys {
            SlowKeys::None => false,
            SlowKeys::OneIn(count) => self.simulation.draw_number(count) == 0,
            SlowKeys::Shard(slow_shard) => shard == slow_shard,
            SlowKeys::Server(slow_node) => node == slow_node,
        }
    }

    fn write_runs(&mut self, node: NodeId, process: &mut Process, share_bytes: u64) {
        let (step, now) = (self.simulation.step, self.get_time());
        let (head, state) = (self.simulation.head.clone(), &mut process.checkpoints);
        (state.pending).retain(|shard, _| head.1[shard].owner == node);
        let mut shards = self.unstored_bytes.clone();
        shards.retain(|shard, _| head.1[shard].contains(node));
        let is_full = shards.values().sum::<u64>() > MEMORY_LIMIT_BYTES;
        state.paused_shards = shards.keys().copied().filter(|_| is_full).collect();
        for (shard, byte_count) in shards {
            let is_due = (step + 37 * u64::from(shard.0)).is_multiple_of(CHECKPOINT_INTERVAL_STEPS);
            if head.1[&shard].owner == node
                && (is_due || is_full)
                && !state.pending.contains_key(&shard)
            {
                let run = PendingRun {
                    start_step: step,
                    byte_count,
                    unsent_bytes: byte_count,
                    has_slow_key: self.draw_slow_key(node, shard),
                };
                state.pending.insert(shard, run);
            }
        }
        let share_bytes =
            share_bytes.min(self.server_bytes_per_step / state.pending.len().max(1) as u64);
        state.pending.retain(|shard, run| {
            run.has_slow_key &= !matches!(self.slow_keys, SlowKeys::None);
            if run.has_slow_key {
                if (step + 1 - run.start_step).is_multiple_of(TIMEOUT_STEPS) {
                    state.progress.record_outcome(now, WriteOutcome::RunFailure);
                    state.has_store_error = true;
                }
                return true;
            }
            run.unsent_bytes = run.unsent_bytes.saturating_sub(share_bytes);
            if run.unsent_bytes == 0 {
                state.progress.record_outcome(now, WriteOutcome::Success);
                *self.unstored_bytes.get_mut(shard).unwrap() -= run.byte_count;
            }
            run.unsent_bytes > 0
        });
        let start_step = state.pending.values().map(|run| run.start_step).min();
        let pending_steps = step - start_step.unwrap_or(step);
        let pending_duration = Duration::from_millis(pending_steps * 1000 / STEPS_PER_SECOND);
        state.is_stalled = pending_duration >= STALL_DURATION;
        state.writes = state.progress.get_status(now, pending_duration);
    }

    fn probe_store(&mut self, node: NodeId, process: &mut Process) {
        if process.checkpoints.store_probe.is_some() || process.monitor.plan_store_probe().is_none()
        {
            return;
        }
        let shard = process.monitor.plan_run_probe();
        let has_written_run = shard.is_some_and(|shard| !self.draw_slow_key(node, shard));
        let state = &mut process.checkpoints;
        if has_written_run {
            (state.progress).record_outcome(self.get_time(), WriteOutcome::RunProbeSuccess);
        }
        state.store_probe = Some(StoreProbe {
            is_writable: true,
            has_written_run,
            ..StoreProbe::default()
        });
    }

    /// The invariant of recovery: two minutes after a fault has ended, every server has its share of the
    /// timelines, no shard is moving, no checkpoint is stalled and no timeline is paused.
    fn check_recovery(&mut self) {
        self.run_seconds(120);
        let Simulation {
            seed,
            head,
            processes,
            ..
        } = &self.simulation;
        let get_count = |&node: &NodeId| head.0.get_owned_timeline_count(node);
        let mean_count = processes.keys().map(get_count).sum::<usize>() / processes.len();
        for (node, Process { checkpoints, .. }) in processes {
            assert!(
                2 * get_count(node) >= mean_count
                    && !checkpoints.is_stalled
                    && checkpoints.paused_shards.is_empty(),
                "seed {seed}: server {node} has {} of {mean_count} timelines, is_stalled {}, {} paused shards",
                get_count(node),
                checkpoints.is_stalled,
                checkpoints.paused_shards.len()
            );
        }
        let moving = head
            .1
            .values()
            .find(|it| it.joining.or(it.successor).is_some());
        assert_eq!(moving, None, "seed {seed}");
    }
}

#[test]
fn slow_keys_move_no_shard_whether_other_shards_are_busy_or_idle() {
    for seed in iter_seeds().step_by(3) {
        let mut fleet = Fleet::new(seed, 6);
        let shard = ShardId(seed as u32);
        fleet.slow_keys = [SlowKeys::OneIn(10), SlowKeys::Shard(shard)][seed as usize % 2];
        if seed % 4 >= 2 {
            fleet.unstored_bytes.retain(|&it, _| it == shard);
        }
        let expected_version = fleet.simulation.head.0.get_version();
        fleet.run_seconds(100);
        fleet.slow_keys = SlowKeys::None;
        fleet.check_recovery();
        let version = fleet.simulation.head.0.get_version();
        assert_eq!(version, expected_version, "seed {seed}");
    }
}

#[test]
fn server_whose_runs_all_hang_is_still_replaced() {
    let mut fleet = Fleet::new(0, 3);
    fleet.slow_keys = SlowKeys::Server(PAGE_SERVER);
    fleet.run_seconds(40);
    assert_eq!(
        fleet
            .simulation
            .head
            .0
            .iter_owned_shards(PAGE_SERVER)
            .count(),
        0
    );
    fleet.slow_keys = SlowKeys::None;
    fleet.check_recovery();
}

#[test]
fn returning_rack_ends_the_overload_of_the_survivors() {
    for seed in iter_seeds().step_by(6) {
        let mut fleet = Fleet::new(seed, 6);
        fleet.shared_bytes_per_step = 6 * SERVER_BYTES_PER_STEP * 10 / 7;
        fleet.server_bytes_per_step = SERVER_BYTES_PER_STEP * 10 / 7;
        let rack = [0, 3].map(|index| NodeId(PAGE_SERVER.0 + index));
        (rack.iter()).for_each(|node| _ = fleet.simulation.processes.remove(node));
        fleet.run_seconds(20 + 5 * seed);
        let step = fleet.simulation.step;
        (fleet.simulation.start_steps).extend(rack.map(|node| (node, step)));
        fleet.check_recovery();
    }
}

/// At half of the needed rate, the checkpoints of the first servers are stalled in every round.
#[test]
fn added_servers_take_their_share_from_owners_that_stay_stalled() {
    let mut fleet = Fleet::new(0, 3);
    fleet.server_bytes_per_step = SERVER_BYTES_PER_STEP / 2;
    fleet.run_seconds(100);
    (3..12).for_each(|index| fleet.simulation.add_server(NodeId(PAGE_SERVER.0 + index)));
    fleet.run_seconds(120);
    for (&node, process) in &fleet.simulation.processes {
        let count = fleet.simulation.head.0.get_owned_timeline_count(node);
        assert!(
            (8..=24).contains(&count),
            "server {node} owns {count} timelines"
        );
        assert_eq!(process.checkpoints.paused_shards, BTreeSet::new());
    }
}

#[test]
fn added_servers_end_an_overload_and_share_the_followed_shards() {
    for seed in iter_seeds().step_by(6) {
        let mut fleet = Fleet::new(seed, 3);
        fleet.server_bytes_per_step = SERVER_BYTES_PER_STEP * 8 / 10;
        fleet.run_seconds(100);
        let mut states = fleet
            .simulation
            .processes
            .values()
            .map(|it| &it.checkpoints);
        assert!(states.all(|state| state.is_stalled && !state.paused_shards.is_empty()));
        (3..12).for_each(|index| fleet.simulation.add_server(NodeId(PAGE_SERVER.0 + index)));
        fleet.check_recovery();
        let Version(catalog, shards) = &*fleet.simulation.head;
        // The last server and the first three are adjacent and share a rack, so their followers are further away.
        let added_ids = PAGE_SERVER.0 + 3..PAGE_SERVER.0 + 11;
        for servers in shards.values().filter(|it| added_ids.contains(&it.owner.0)) {
            let distance = servers.owner.0.abs_diff(servers.follower.unwrap().0);
            assert_eq!(distance, 1, "seed {seed}: {servers:?}");
        }
        for &node in fleet.simulation.processes.keys() {
            let replayed = shards.iter().filter(|(_, servers)| servers.contains(node));
            let count: usize =
                (replayed.map(|(&it, _)| catalog.get_shard_timeline_count(it))).sum();
            let mean_count = 2 * catalog.iter_timelines().count() / 12;
            assert!(
                count <= 2 * mean_count,
                "seed {seed}: server {node} replays {count} timelines"
            );
        }
    }
}
