//! Hibernating replicas: what a failure costs them, and what wakes them.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use walbroker_core::coverage::take_branch_counts;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_simulation::*;

use crate::scenario::*;

const TIMELINE_COUNT: usize = 24;
/// The promised time in which the peers of a dead node take over.
const ABSENCE_SECONDS: u64 = 10;
const LOSSES: [DiskLoss; 3] = [DiskLoss::Wipe, DiskLoss::Restore, DiskLoss::Corruption];

/// Timelines on [`MEMBERS`] that have bytes and hibernate. No reader wakes them.
struct IdleFleet {
    simulation: Simulation,
    rng: Xoshiro256PlusPlus,
    timelines: Vec<TimelineId>,
    /// [`MEMBERS`] in random order.
    nodes: [NodeId; 3],
}

impl IdleFleet {
    fn start(seed: u64) -> Self {
        let mut settings = SimulationSettings {
            seed,
            ..SimulationSettings::default()
        };
        settings.log_node.hibernation_delay = Some(Duration::from_secs(1));
        let mut simulation = Simulation::new(settings);
        simulation.stop_node(OPERATOR, Shutdown::Crash);
        let timelines = Vec::from_iter(
            (0..TIMELINE_COUNT).map(|_| simulation.create_timeline(MEMBERS, Lsn(0))),
        );
        simulation.run_seconds(2);
        let (mut rng, mut nodes) = (Xoshiro256PlusPlus::seed_from_u64(seed), MEMBERS);
        nodes.shuffle(&mut rng);
        let mut fleet = Self {
            simulation,
            rng,
            timelines,
            nodes,
        };
        fleet.commit_everywhere();
        fleet.simulation.check_hibernation();
        count_wake_ups();
        fleet
    }

    /// Appends to each of `timelines` through a new writer, which opens within the 5 s promised after a restart.
    #[track_caller]
    fn commit_on(&mut self, timelines: &[TimelineId]) {
        let simulation = &mut self.simulation;
        let byte_count = self.rng.random_range(1..2 * SEGMENT_BYTES);
        let get_target = |&timeline| {
            (
                timeline,
                simulation.get_committed_lsn(timeline) + byte_count,
            )
        };
        let targets = Vec::from_iter(timelines.iter().map(get_target));
        simulation.start_node(WRITER);
        for &timeline in timelines {
            simulation.open_timeline(WRITER, timeline);
        }
        let opened_count = simulation.get_count("writer.Opened") + timelines.len() as u64;
        simulation.wait_until(5, |simulation| {
            simulation.get_count("writer.Opened") == opened_count
        });
        for &timeline in timelines {
            simulation.append_bytes(WRITER, timeline, byte_count);
        }
        simulation.wait_until(1, |simulation| {
            targets.iter().all(|&(timeline, lsn)| {
                simulation.get_committed_lsn(timeline) == lsn
                    && !simulation.is_writer_waiting(WRITER, timeline)
            })
        });
        simulation.run_for(Duration::from_millis(20));
        simulation.stop_node(WRITER, Shutdown::Crash);
    }

    #[track_caller]
    fn commit_everywhere(&mut self) {
        self.commit_on(&self.timelines.clone());
    }

    /// Commits on a few timelines while `cut_node` receives nothing from the writer.
    #[track_caller]
    fn commit_without(&mut self, cut_node: NodeId) -> Vec<TimelineId> {
        let fault = Fault::Firewall {
            client: WRITER,
            server: cut_node,
        };
        let timelines = Vec::from_iter(self.timelines.sample(&mut self.rng, 3).copied());
        self.simulation.add_fault(fault);
        self.commit_on(&timelines);
        self.simulation.remove_fault(fault);
        timelines
    }

    #[track_caller]
    fn wait_for_verification(&mut self, timeout_seconds: u64, nodes: &[NodeId]) {
        self.simulation.wait_until(timeout_seconds, |simulation| {
            self.timelines.iter().all(|&timeline| {
                nodes.iter().all(|&node| {
                    simulation
                        .get_progress(node, timeline)
                        .is_some_and(|progress| progress.is_verified)
                })
            })
        });
    }

    fn check_recovery(&mut self) {
        self.simulation.start_node(OPERATOR);
        self.simulation.check_recovery();
        self.simulation.check_hibernation();
    }
}

/// Returns how many replicas have woken on this thread since the last call.
fn count_wake_ups() -> u64 {
    take_branch_counts()
        .get("replica_woke")
        .copied()
        .unwrap_or(0)
}

fn count_source_changes(simulation: &Simulation) -> u64 {
    ["Initial", "Disconnected", "Silent", "Refused", "Resumed"]
        .iter()
        .map(|reason| simulation.get_count(&format!("source.{reason}")))
        .sum()
}

fn check_seeds(seed_count: u64, check_seed: impl Fn(IdleFleet)) {
    for seed in 0..seed_count {
        println!("seed {seed}");
        check_seed(IdleFleet::start(seed));
    }
}

#[test]
fn death_and_reboot_of_its_peers_wake_no_replica_and_change_no_source() {
    check_seeds(6, |mut fleet| {
        let [dead, peers @ ..] = fleet.nodes;
        let source_change_count = count_source_changes(&fleet.simulation);
        fleet.simulation.stop_node(dead, Shutdown::PowerLoss);
        fleet.simulation.run_seconds(ABSENCE_SECONDS);
        for node in peers {
            fleet.simulation.restart_node(node, Shutdown::PowerLoss);
            fleet.wait_for_verification(5, &peers);
        }
        assert_eq!(count_wake_ups(), 0);
        assert_eq!(count_source_changes(&fleet.simulation), source_change_count);
        fleet.commit_everywhere();
        fleet.simulation.wait_for_delivery();
        assert!(count_wake_ups() >= 2 * TIMELINE_COUNT as u64);
        assert!(count_source_changes(&fleet.simulation) > source_change_count);
        fleet.check_recovery();
    });
}

#[test]
fn reboot_of_all_nodes_wakes_no_replica() {
    check_seeds(6, |mut fleet| {
        for node in MEMBERS {
            fleet.simulation.stop_node(node, Shutdown::PowerLoss);
        }
        fleet.simulation.start_node(MEMBERS[0]);
        fleet.simulation.start_node(MEMBERS[1]);
        // A group's doubt must outlast a warm restart.
        fleet.simulation.restart_node(MEMBERS[0], Shutdown::Crash);
        fleet.simulation.run_seconds(3);
        let progress = fleet.simulation.get_progress(MEMBERS[0], TIMELINE);
        assert!(!progress.unwrap().is_verified);
        fleet.simulation.start_node(MEMBERS[2]);
        fleet.wait_for_verification(3, &MEMBERS);
        assert_eq!(count_wake_ups(), 0);
        fleet.commit_everywhere();
        fleet.check_recovery();
    });
}

#[test]
fn wake_up_needs_neither_the_store_nor_the_broker() {
    check_seeds(6, |mut fleet| {
        fleet.simulation.stop_node(BROKER, Shutdown::Crash);
        fleet.simulation.impair_member_uploads(StoreFault::Refusal);
        fleet
            .simulation
            .stop_node(fleet.nodes[0], Shutdown::PowerLoss);
        fleet.commit_on(&[TIMELINE]);
        fleet.simulation.wait_for_delivery();
        fleet.check_recovery();
    });
}

#[test]
fn page_server_that_missed_the_notices_learns_from_its_next_session() {
    check_seeds(6, |mut fleet| {
        fleet.simulation.stop_node(BROKER, Shutdown::Crash);
        let faults = PAGE_SERVERS.map(Fault::Isolation);
        faults
            .into_iter()
            .for_each(|fault| fleet.simulation.add_fault(fault));
        fleet.simulation.run_seconds(6);
        fleet.commit_on(&[TIMELINE]);
        for node in MEMBERS {
            fleet.simulation.restart_node(node, Shutdown::Crash);
        }
        faults
            .into_iter()
            .for_each(|fault| fleet.simulation.remove_fault(fault));
        fleet.simulation.wait_for_delivery();
        fleet.check_recovery();
    });
}

#[test]
fn replica_that_no_writer_woke_catches_up_without_the_broker() {
    check_seeds(6, |mut fleet| {
        let lagging = fleet.nodes[0];
        fleet.simulation.stop_node(BROKER, Shutdown::Crash);
        let timelines = fleet.commit_without(lagging);
        fleet.simulation.wait_until(12, |simulation| {
            timelines.iter().all(|&timeline| {
                simulation.get_disk_range(lagging, timeline).end
                    == simulation.get_committed_lsn(timeline)
            })
        });
        fleet.check_recovery();
    });
}

/// The dead node and the first peer hold commits that the second peer, which hibernates, lacks.
#[test]
fn lost_disk_beside_a_dead_node_loses_no_commit() {
    check_seeds(60, |mut fleet| {
        let [dead, peers @ ..] = fleet.nodes;
        for node in peers {
            fleet.simulation.snapshot_disk(node);
        }
        fleet.commit_without(peers[1]);
        let delay = Duration::from_millis(fleet.rng.random_range(0..4000));
        fleet.simulation.run_for(delay);
        fleet.simulation.stop_node(dead, Shutdown::PowerLoss);
        fleet.simulation.run_seconds(ABSENCE_SECONDS);
        if fleet.rng.random() {
            fleet.commit_without(dead);
            fleet.simulation.run_for(delay);
        }
        let node = *peers.choose(&mut fleet.rng).unwrap();
        let loss = *LOSSES.choose(&mut fleet.rng).unwrap();
        assert!(fleet.simulation.lose_disk(node, loss));
        for node in peers {
            if fleet.rng.random() {
                fleet.simulation.stop_node(node, Shutdown::PowerLoss);
            }
            fleet.simulation.start_node(node);
        }
        if fleet.rng.random() {
            fleet.wait_for_verification(5, &peers);
        }
        fleet.commit_everywhere();
        fleet.check_recovery();
    });
}

/// The group's later comparisons omit the replica, so their result must not apply to it.
#[test]
fn replica_that_a_read_has_woken_stays_out_of_its_group_after_a_crash() {
    let IdleFleet {
        mut simulation,
        nodes: [node, ..],
        ..
    } = IdleFleet::start(0);
    simulation.start_node(OPERATOR);
    simulation.wait_until(300, |simulation| !simulation.is_hibernating(node, TIMELINE));
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    simulation.run_for(Duration::from_millis(20));
    simulation.restart_node(node, Shutdown::Crash);
    assert!(!simulation.is_hibernating(node, TIMELINE));
}

/// Only the restarted replica tells the idle writer of the seal.
#[test]
fn writer_that_a_seal_has_superseded_keeps_no_replica_awake() {
    let mut simulation = IdleFleet::start(0).simulation;
    simulation.start_node(WRITER);
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.check_hibernation();
    simulation.seal_timeline(RIVAL_WRITER, TIMELINE);
    simulation.check_hibernation();
    assert!(simulation.has_writer(WRITER, TIMELINE));
    simulation.restart_node(MEMBERS[0], Shutdown::Crash);
    simulation.check_hibernation();
    assert!(!simulation.has_writer(WRITER, TIMELINE));
}

#[test]
fn idle_timeline_of_a_directed_test_hibernates_as_in_production() {
    let mut simulation = start_scenario(0);
    simulation.commit_bytes(100);
    simulation.wait_until(45, |simulation| {
        let mut nodes = MEMBERS.into_iter();
        nodes.all(|node| simulation.is_hibernating(node, TIMELINE))
    });
    simulation.commit_bytes(SEGMENT_BYTES);
    simulation.check_convergence();
}

/// Returns the fleet, in which the first node has lost its disk beside a dead second one. Both are excluded.
fn exclude_two_members() -> IdleFleet {
    let mut fleet = IdleFleet::start(0);
    let (simulation, [wiped, dead, _]) = (&mut fleet.simulation, fleet.nodes);
    // Its member reports the second exclusion.
    simulation.create_timeline([wiped, SPARE_NODE, LOG_NODES[4]], Lsn(0));
    simulation.run_seconds(5);
    simulation.stop_node(dead, Shutdown::Crash);
    simulation.run_seconds(2 * ABSENCE_SECONDS);
    assert!(simulation.lose_disk(wiped, DiskLoss::Wipe));
    simulation.run_seconds(2 * ABSENCE_SECONDS);
    for node in [wiped, dead] {
        let generation = simulation.get_quorum_generation(node);
        assert_eq!(generation.get_exclusion_epoch(), 1);
    }
    fleet
}

#[test]
fn creation_beside_two_excluded_members_keeps_the_state_transfer() {
    let mut fleet = exclude_two_members();
    let timeline = fleet.simulation.create_timeline(MEMBERS, Lsn(0));
    fleet.timelines.push(timeline);
    fleet.simulation.run_seconds(2);
    fleet.simulation.start_node(fleet.nodes[0]);
    fleet.wait_for_verification(60, &[fleet.nodes[0]]);
    fleet.commit_everywhere();
    fleet.check_recovery();
}
