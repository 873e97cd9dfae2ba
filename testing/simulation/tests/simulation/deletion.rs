use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use walbroker_catalog::Change;
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::{Lsn, Replacement};
use walbroker_simulation::*;

use crate::scenario::*;

#[test]
fn deleted_timeline_stays_deleted_in_any_order_of_events() {
    for seed in 0..64 {
        let mut simulation = start_scenario(seed);
        let spec = simulation.get_spec(TIMELINE);
        simulation.commit_bytes(500);
        simulation.snapshot_disk(MEMBERS[1]);
        simulation.begin_move(MEMBERS[0]);
        let mut steps: [fn(&mut Simulation); 6] = [
            |simulation| assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE))),
            |simulation| simulation.append_bytes(WRITER, TIMELINE, SEGMENT_BYTES),
            |simulation| assert!(simulation.lose_disk(MEMBERS[1], DiskLoss::Restore)),
            |simulation| simulation.restart_node(SPARE_NODE, Shutdown::Crash),
            |simulation| simulation.add_fault(Fault::Pause(MEMBERS[2])),
            |simulation| simulation.add_fault(Fault::Pause(BROKER)),
        ];
        steps.shuffle(&mut Xoshiro256PlusPlus::seed_from_u64(seed));
        for run_step in steps {
            run_step(&mut simulation);
            simulation.run_for(Duration::from_millis(20 * seed));
        }
        simulation.heal_fleet();
        simulation.run_seconds(5);
        assert_eq!(
            LOG_NODES.map(|node| simulation.get_progress(node, TIMELINE)),
            [None; 5]
        );
        assert!(!simulation.commit_change(Change::CreateTimeline(spec)));
        simulation.check_convergence();
    }
}

#[test]
fn late_removal_spares_a_replica_that_has_joined_again() {
    let (mut simulation, node) = (start_scenario(0), MEMBERS[0]);
    simulation.commit_bytes(100);
    simulation.add_fault(Fault::DiskStall(node));
    simulation.begin_move(node);
    simulation.run_seconds(5);
    simulation.commit_bytes(100);
    // The stall has caused an exclusion, during which no replica joins the node.
    let generation = simulation.get_quorum_generation(node).to_admitted();
    let change = walbroker_catalog::AdmissionChange::Admit { generation };
    assert!(simulation.commit_change(Change::ChangeAdmission { node, change }));
    let replacement = Replacement {
        leaving: SPARE_NODE,
        joining: node,
    };
    assert!(simulation.commit_change(Change::BeginMove {
        timeline: TIMELINE,
        replacement
    }));
    simulation.run_seconds(2);
    simulation.check_recovery();
    assert_eq!(simulation.get_disk_range(node, TIMELINE), Lsn(0)..Lsn(200));
}

fn start_with_sweeps() -> Simulation {
    start_scenario_with(SimulationSettings {
        disk_budget_bytes: 1500,
        has_retention: true,
        ..SimulationSettings::default()
    })
}

#[test]
fn partial_segments_of_a_deleted_timeline_are_deleted_by_any_one_member() {
    for survivor in MEMBERS {
        let mut simulation = start_with_sweeps();
        simulation.commit_bytes(900);
        simulation.wait_until(10, |it| it.get_count("event.Offloaded") == 3);
        for node in MEMBERS.into_iter().filter(|&node| node != survivor) {
            simulation.stop_node(node, Shutdown::Crash);
        }
        assert_ne!(simulation.list_partials(TIMELINE), []);
        assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE)));
        simulation.wait_until(15, |it| it.list_partials(TIMELINE).is_empty());
    }
}

#[test]
fn offload_that_lands_after_the_deletion_is_deleted() {
    let node = MEMBERS[0];
    let interruptions: [fn(&mut Simulation); 3] = [
        |_| {},
        |simulation| simulation.restart_node(MEMBERS[0], Shutdown::Crash),
        |simulation| assert!(simulation.lose_disk(MEMBERS[0], DiskLoss::Restore)),
    ];
    for interrupt_node in interruptions {
        for delay in [Duration::from_secs(10), MAX_PUT_DELAY] {
            let mut simulation = start_with_sweeps();
            simulation.add_fault(Fault::Store(node, StoreFault::Latency(delay)));
            // Otherwise the node's listing finds an object of a peer, and it sends no PUT.
            for peer in [MEMBERS[1], MEMBERS[2]] {
                simulation.add_fault(Fault::Store(peer, StoreFault::Refusal));
            }
            simulation.commit_bytes(900);
            simulation.wait_until(2 * delay.as_secs() + 3, |simulation| {
                simulation.get_count("partial_put.Archive") == 1
            });
            simulation.snapshot_disk(node);
            assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE)));
            simulation.heal_fleet();
            simulation.run_seconds(2);
            interrupt_node(&mut simulation);
            simulation.run_seconds(3);
            assert_eq!(simulation.get_progress(node, TIMELINE), None);
            let put_count = simulation.get_count("partial.Create");
            simulation.wait_until(delay.as_secs(), |simulation| {
                simulation.get_count("partial.Create") > put_count
            });
            simulation.check_convergence();
            simulation.wait_until(40, |it| it.list_partials(TIMELINE).is_empty());
        }
    }
}

#[test]
fn known_issue_deletion_counts_an_append_that_reached_one_replica() {
    let mut simulation = start_scenario(0);
    simulation.commit_bytes(500);
    simulation.add_fault(Fault::Pause(MEMBERS[2]));
    for (from, to) in [(WRITER, MEMBERS[1]), (MEMBERS[0], MEMBERS[1])] {
        simulation.add_fault(Fault::Cut { from, to });
    }
    simulation.append_bytes(WRITER, TIMELINE, 100);
    simulation.run_for(Duration::from_millis(200));
    assert_eq!(simulation.get_committed_lsn(TIMELINE).0, 500);
    simulation.add_fault(Fault::Isolation(WRITER));
    assert!(simulation.commit_change(Change::DeleteTimeline(TIMELINE)));
    simulation.wait_until(30, |simulation| {
        (simulation.get_catalog().get_unsettled_deletion(TIMELINE)).is_none()
    });
    let byte_count = simulation.count_appended_bytes(Duration::ZERO);
    assert_eq!(byte_count, Some(600));
}
