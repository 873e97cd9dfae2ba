//! Reconciliation while every peer always has a sync in flight.

use std::time::Duration;

use walbroker_core::NodeId;
use walbroker_simulation::*;

use crate::scenario::*;

fn append_continuously(simulation: &mut Simulation, millis: u64) {
    for _ in 0..millis {
        simulation.append_bytes(WRITER, TIMELINE, 1);
        simulation.run_for(Duration::from_millis(1));
    }
}

fn check_verification(node: NodeId, start_reconciliation: fn(&mut Simulation)) {
    for seed in 0..4 {
        let mut simulation = start_scenario(seed);
        simulation.add_fault(Fault::SlowSyncs(Duration::from_millis(50)));
        append_continuously(&mut simulation, 500);
        start_reconciliation(&mut simulation);
        append_continuously(&mut simulation, 5000);
        let progress = simulation.get_progress(node, TIMELINE);
        assert!(progress.is_some_and(|it| it.is_verified), "seed {seed}");
        simulation.check_recovery();
    }
}

#[test]
fn rebooted_replica_of_a_busy_timeline_is_verified() {
    check_verification(MEMBERS[2], |simulation| {
        simulation.restart_node(MEMBERS[2], Shutdown::PowerLoss)
    });
}

#[test]
fn joining_replica_of_a_busy_timeline_is_verified() {
    check_verification(SPARE_NODE, |simulation| simulation.begin_move(MEMBERS[0]));
}
