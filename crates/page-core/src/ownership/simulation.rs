//! Seeded runs of page servers whose probes, catalogs, commits and loads are all delayed.

mod slow_store;

use std::rc::Rc;

use walbroker_catalog::testing::{PAGE_SERVER, build_catalog};
use walbroker_catalog::{Change, NodeRegistration, NodeState, ShardServers};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::slow_store::Checkpoints;
use super::*;

const STEPS_PER_SECOND: u64 = 5;

/// That of a shard of the reference fleet in which every timeline lags.
const MAX_OVERLOAD_LAG: u64 = 250;

/// A catalog version and the servers of its shards.
struct Version(Catalog, BTreeMap<ShardId, ShardServers>);

struct Process {
    monitor: PeerMonitor,
    generation: Generation,
    version: Rc<Version>,
    /// The step at which each shard has caught up, or is loaded if `lag_seed` is set.
    loads: BTreeMap<ShardId, u64>,
    /// Set for an overloaded server, whose lags are random and never settle.
    lag_seed: Option<u64>,
    round_step: u64,
    commit_step: u64,
    termination_step: Option<u64>,
    checkpoints: Checkpoints,
}

struct Simulation {
    seed: u64,
    draw_count: u64,
    /// Whether new processes are overloaded.
    is_overloaded: bool,
    /// The least time from an exit until the next process answers.
    min_restart_steps: u64,
    step: u64,
    head: Rc<Version>,
    reader_version: Rc<Version>,
    processes: BTreeMap<NodeId, Process>,
    start_steps: BTreeMap<NodeId, u64>,
    /// Each server that has replayed each shard.
    replays: BTreeSet<(ShardId, NodeId)>,
}

impl Process {
    fn build_reply(&self, step: u64) -> ProbeReply {
        let lags = self.loads.iter().filter_map(|(&shard, &end)| {
            if self.checkpoints.paused_shards.contains(&shard) {
                return Some((shard, PAUSED_LAG));
            }
            let Some(seed) = self.lag_seed else {
                return Some((shard, end.saturating_sub(step) as u32));
            };
            let hash = xxh3_64_with_seed(&shard.0.to_le_bytes(), seed + step);
            (end <= step).then_some((shard, (hash % MAX_OVERLOAD_LAG) as u32))
        });
        ProbeReply {
            generation: self.generation,
            lags: lags.collect(),
            accepts_shards: !self.is_terminated(step)
                && !self.checkpoints.is_stalled
                && !self.monitor.has_store_failure(),
            has_store_failure: self.monitor.has_store_failure(),
            has_stalled_probe: self.monitor.has_stalled_probe(),
            has_slow_checkpoint: false,
            exit_timeout: (self.termination_step)
                .and_then(|start| step.checked_sub(start))
                .map(|step_count| Duration::from_millis(step_count * 1000 / STEPS_PER_SECOND))
                .map(|wait_time| EXIT_PERMIT_TIMEOUT.saturating_sub(wait_time)),
            reachable_peers: self.monitor.round.replies.keys().copied().collect(),
        }
    }

    fn is_terminated(&self, step: u64) -> bool {
        self.termination_step.is_some_and(|start| start <= step)
    }
}

impl Simulation {
    fn new(seed: u64, server_count: u32) -> Self {
        let catalog = build_catalog(3, 3, server_count, (64 * server_count).into());
        let shards = catalog.compute_shard_servers();
        let head = Rc::new(Version(catalog, shards));
        let mut simulation = Self {
            seed,
            draw_count: 0,
            is_overloaded: false,
            min_restart_steps: 1,
            step: 0,
            reader_version: head.clone(),
            head,
            processes: BTreeMap::new(),
            start_steps: (0..server_count)
                .map(|index| (NodeId(PAGE_SERVER.0 + index), 0))
                .collect(),
            replays: BTreeSet::new(),
        };
        (0..4 * STEPS_PER_SECOND).for_each(|_| simulation.run_step());
        simulation
    }

    fn draw_number(&mut self, limit: u64) -> u64 {
        self.draw_count += 1;
        xxh3_64_with_seed(&self.draw_count.to_le_bytes(), self.seed) % limit
    }

    fn draw_server(&mut self) -> NodeId {
        let index = self.draw_number(self.processes.len() as u64);
        *self.processes.keys().nth(index as usize).unwrap()
    }

    fn commit_changes(&mut self, changes: Vec<Change>) {
        if !changes.is_empty() {
            let mut catalog = self.head.0.clone();
            catalog.apply_changes(changes).unwrap();
            let shards = catalog.compute_shard_servers();
            self.head = Rc::new(Version(catalog, shards));
        }
    }

    fn add_server(&mut self, id: NodeId) {
        self.commit_changes(vec![Change::RegisterNode(NodeRegistration {
            id,
            role: NodeRole::PageServer,
            rack: format!("rack-{}", id.0 % 3),
            address: format!("node-{id}:1"),
        })]);
        self.start_steps.insert(id, self.step);
    }

    /// Sends SIGTERM to every server, all at once or within up to 10 s.
    fn schedule_restarts(&mut self) {
        let step_count = 1 + self.draw_number(3) * 5 * STEPS_PER_SECOND;
        for node in Vec::from_iter(self.processes.keys().copied()) {
            let step = self.step + self.draw_number(step_count);
            self.processes.get_mut(&node).unwrap().termination_step = Some(step);
        }
    }

    fn run_step(&mut self) {
        self.step += 1;
        self.reader_version = self.head.clone();
        let step = self.step;
        for (node, _) in Vec::from_iter(self.start_steps.extract_if(.., |_, start| *start <= step))
        {
            self.commit_changes(vec![Change::AdvanceGeneration(node)]);
            let process = Process {
                monitor: PeerMonitor::new(node),
                generation: self.head.0.get_node(node).unwrap().generation,
                version: self.head.clone(),
                loads: BTreeMap::new(),
                lag_seed: self.is_overloaded.then(|| self.draw_number(1 << 32)),
                round_step: step,
                commit_step: 0,
                termination_step: None,
                checkpoints: Checkpoints::default(),
            };
            self.processes.insert(node, process);
        }
        for node in Vec::from_iter(self.processes.keys().copied()) {
            let mut process = self.processes.remove(&node).unwrap();
            self.load_shards(node, &mut process);
            self.probe_peers(&mut process);
            self.commit_plans(&process);
            if self.head.0.has_exit_permit(node) {
                let delay = self.min_restart_steps + self.draw_number(2 * STEPS_PER_SECOND);
                self.start_steps.insert(node, step + delay);
            } else {
                self.processes.insert(node, process);
            }
        }
    }

    fn load_shards(&mut self, node: NodeId, process: &mut Process) {
        if self.draw_number(2) == 0 || self.step == process.round_step {
            process.version = self.head.clone();
        }
        for (&shard, servers) in &process.version.1 {
            if servers.contains(node) {
                process.loads.entry(shard).or_insert_with(|| {
                    self.replays.insert((shard, node));
                    self.step + 1 + self.draw_number(2 * STEPS_PER_SECOND)
                });
            } else {
                process.loads.remove(&shard);
            }
        }
    }

    fn probe_peers(&mut self, process: &mut Process) {
        if self.step < process.round_step {
            return;
        }
        process.round_step += STEPS_PER_SECOND;
        process.commit_step = self.step + self.draw_number(STEPS_PER_SECOND);
        let catalog = &process.version.0;
        let probe_peer = |peer| Some((peer, self.processes.get(&peer)?.build_reply(self.step)));
        let round = ProbeRound {
            replies: process
                .monitor
                .list_peers(catalog)
                .into_iter()
                .filter_map(probe_peer)
                .collect(),
            own_reply: process.build_reply(self.step),
            reachable_log_node_count: process.monitor.list_log_nodes(catalog).len(),
            writes: process.checkpoints.writes,
            has_store_error: std::mem::take(&mut process.checkpoints.has_store_error),
            store_probe: process.checkpoints.store_probe.take(),
            ..ProbeRound::default()
        };
        process.monitor.handle_round(catalog, round);
    }

    /// A conflict repeats a plan on the latest catalog, with the same probes.
    fn commit_plan(
        &mut self,
        process: &Process,
        plan_changes: fn(&PeerMonitor, &Catalog) -> Vec<Change>,
    ) {
        let (base, head) = (&process.version.0, &self.head.0);
        let mut changes = plan_changes(&process.monitor, base);
        if !changes.is_empty()
            && (base.compute_roles_digest(&changes) != head.compute_roles_digest(&changes)
                || head.plan_batch(changes.clone()).is_err())
        {
            changes = plan_changes(&process.monitor, head);
        }
        self.commit_changes(changes);
    }

    fn commit_plans(&mut self, process: &Process) {
        if self.step == process.commit_step {
            if process.is_terminated(self.step) {
                self.commit_plan(process, PeerMonitor::plan_exit);
            }
            self.commit_plan(process, PeerMonitor::plan_moves);
        }
    }

    fn run_until_restarted(&mut self) {
        while !self.start_steps.is_empty()
            || (self.processes.values()).any(|process| process.termination_step.is_some())
        {
            self.run_step();
            self.check_invariants();
        }
    }

    /// Runs until nothing has been committed for longer than an eviction takes.
    fn run_until_quiescent(&mut self) {
        let (start_step, mut commit_step) = (self.step, self.step);
        while self.step - commit_step < u64::from(EVICTION_ROUND_COUNT + 3) * STEPS_PER_SECOND {
            self.run_step();
            self.check_invariants();
            if !Rc::ptr_eq(&self.head, &self.reader_version) {
                commit_step = self.step;
            }
            assert!(
                self.step - start_step < 120 * STEPS_PER_SECOND,
                "seed {}: the moves do not end",
                self.seed
            );
        }
        for servers in self.head.1.values() {
            let is_running = |node| {
                self.processes
                    .get(&node)
                    .is_some_and(|process| process.termination_step.is_none())
            };
            assert!(
                servers.iter_nodes().all(is_running)
                    && servers.follower.is_some()
                    && servers.joining.or(servers.successor).is_none(),
                "seed {}: {servers:?}",
                self.seed
            );
        }
    }

    fn check_invariants(&self) {
        let (seed, step) = (self.seed, self.step);
        for (shard, servers) in self.head.1.iter().chain(&self.reader_version.1) {
            let mut end_steps = servers
                .iter_nodes()
                .filter_map(|node| self.processes.get(&node)?.loads.get(shard));
            assert!(
                end_steps.any(|&end_step| end_step <= step)
                    || self.head.0.get_shard_timeline_count(*shard) == 0,
                "seed {seed}, step {step}: none of {servers:?} has caught up with shard {shard}"
            );
        }
        for (node, process) in &self.processes {
            let wait_steps = step.saturating_sub(process.termination_step.unwrap_or(step));
            assert!(
                wait_steps < EXIT_PERMIT_TIMEOUT.as_secs() * STEPS_PER_SECOND,
                "seed {seed}: page server {node} has no permission to exit"
            );
        }
    }
}

/// `WALBROKER_SHARD_SEEDS` raises the number of seeds.
fn iter_seeds() -> impl Iterator<Item = u64> {
    0..std::env::var("WALBROKER_SHARD_SEEDS").map_or(30, |text| text.parse().unwrap())
}

fn iter_simulations() -> impl Iterator<Item = Simulation> {
    iter_seeds().map(|seed| Simulation::new(seed, 2 + (seed % 6) as u32))
}

#[test]
fn overlapping_restarts_keep_a_current_server_and_only_swap_roles() {
    for mut simulation in iter_simulations() {
        let (expected_shards, expected_replays) =
            (simulation.head.1.clone(), simulation.replays.clone());
        simulation.schedule_restarts();
        simulation.run_until_quiescent();
        assert_eq!(simulation.head.1, expected_shards);
        assert_eq!(simulation.replays, expected_replays);
    }
}

/// No server is ever less behind than its peer in all shards at once. The invariants fail if one
/// reaches its timeout, or leaves a shard without a server that has loaded it.
#[test]
fn every_overloaded_server_of_a_rolling_restart_gets_its_exit_permit() {
    for seed in iter_seeds() {
        let mut simulation = Simulation::new(seed, 12);
        simulation.is_overloaded = true;
        let stagger_steps = [0, 1, 2, 4, 9, 20][seed as usize % 6] * STEPS_PER_SECOND;
        for (index, process) in (0..).zip(simulation.processes.values_mut()) {
            process.lag_seed = Some((seed << 40) + (index << 32));
            process.termination_step = Some(simulation.step + index * stagger_steps);
        }
        simulation.run_until_restarted();
    }
}

/// Two restarts in turn, or even one, outlast the permit timeout, so only a third server can permit an exit.
#[test]
fn every_server_gets_its_exit_permit_although_restarts_are_slow() {
    for seed in iter_seeds().step_by(5) {
        let mut simulation = Simulation::new(seed, 30);
        let expected_shards = simulation.head.1.clone();
        let (restart_seconds, stagger_seconds) = [(10, 1), (20, 2), (30, 3)][seed as usize % 3];
        simulation.min_restart_steps = restart_seconds * STEPS_PER_SECOND;
        for (index, process) in (0..).zip(simulation.processes.values_mut()) {
            let delay = index * stagger_seconds * STEPS_PER_SECOND;
            process.termination_step = Some(simulation.step + delay);
        }
        simulation.run_until_restarted();
        simulation.run_until_quiescent();
        assert_eq!(simulation.head.1, expected_shards);
    }
}

#[test]
fn growth_a_drain_and_a_crash_keep_a_current_server() {
    for mut simulation in iter_simulations() {
        for id in [5000, 5001].map(NodeId) {
            simulation.add_server(id);
        }
        simulation.schedule_restarts();
        simulation.run_until_quiescent();

        let node = simulation.draw_server();
        simulation.commit_changes(vec![Change::SetNodeState {
            node,
            state: NodeState::Draining,
        }]);
        simulation.schedule_restarts();
        simulation.run_until_quiescent();
        assert!(
            simulation
                .head
                .1
                .values()
                .all(|servers| !servers.contains(node))
        );

        let node = simulation.draw_server();
        simulation.processes.remove(&node);
        simulation.run_until_quiescent();
    }
}

#[test]
fn server_exits_in_time_although_the_other_server_of_its_shards_does_not_return() {
    for mut simulation in iter_simulations().filter(|simulation| simulation.processes.len() > 2) {
        simulation.processes.pop_first();
        let step = simulation.step + 2 * STEPS_PER_SECOND;
        simulation
            .processes
            .first_entry()
            .unwrap()
            .get_mut()
            .termination_step = Some(step);
        simulation.run_until_quiescent();
    }
}

/// The driver exits without a permit as soon as its monitor has no live peer.
#[test]
fn last_server_waits_for_a_restart_that_outlasts_the_eviction_timeout() {
    for seed in iter_seeds() {
        let mut simulation = Simulation::new(seed, 2);
        let (peer, _) = simulation.processes.pop_first().unwrap();
        let restart_steps = u64::from(EVICTION_ROUND_COUNT + 2) * STEPS_PER_SECOND;
        (simulation.start_steps).insert(peer, simulation.step + restart_steps);
        let node = simulation.draw_server();
        simulation
            .processes
            .get_mut(&node)
            .unwrap()
            .termination_step = Some(simulation.step);
        while let Some(process) = simulation.processes.get(&node) {
            assert!(process.monitor.has_live_peer(), "seed {seed}");
            simulation.run_step();
            simulation.check_invariants();
        }
    }
}

/// The second server exits at its timeout, which leaves every shard without a server.
#[test]
fn known_issue_server_gets_no_exit_permit_while_all_others_restart_slowly() {
    let mut simulation = Simulation::new(0, 2);
    let timeout_steps = EXIT_PERMIT_TIMEOUT.as_secs() * STEPS_PER_SECOND;
    simulation.min_restart_steps = timeout_steps;
    for process in simulation.processes.values_mut() {
        process.termination_step = Some(simulation.step);
    }
    (0..timeout_steps).for_each(|_| simulation.run_step());
    assert!(
        simulation.processes.len() == 1 && simulation.start_steps.len() == 1,
        "known issue no longer shows: the last server does not reach its timeout; remove it from docs/known-issues.md and invert this test"
    );
}
