use std::time::Duration;

use walbroker_catalog::fleet::ReplacementSettings;
use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::scenario::*;

const DEAD_NODE: NodeId = MEMBERS[2];

/// Nobody but the log nodes begins or ends a move.
fn start_outage(seed: u64, replacement: ReplacementSettings) -> Simulation {
    let mut simulation = start_scenario_with(SimulationSettings {
        seed,
        replacement,
        ..SimulationSettings::default()
    });
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    simulation.commit_bytes(1500);
    simulation.stop_node(DEAD_NODE, Shutdown::PowerLoss);
    simulation
}

fn build_settings() -> ReplacementSettings {
    ReplacementSettings {
        timeout: Duration::from_secs(20),
        ..ReplacementSettings::default()
    }
}

fn is_replaced(simulation: &Simulation) -> bool {
    !simulation.get_spec(TIMELINE).membership.contains(DEAD_NODE)
}

fn wait_for_move(simulation: &mut Simulation) {
    simulation.wait_until(60, |simulation| {
        simulation.get_count("replacer.BeginMove") > 0
    });
}

#[test]
fn dead_node_is_replaced_after_15_minutes_by_default() {
    let mut simulation = start_outage(0, ReplacementSettings::default());
    // A clock may be 4.5% fast.
    simulation.run_seconds(14 * 60);
    assert_eq!(simulation.get_count("catalog.BeginMove"), 0);
    simulation.wait_until(150, is_replaced);
    // The new replica forms a quorum with one old member.
    simulation.stop_node(MEMBERS[1], Shutdown::PowerLoss);
    simulation.commit_bytes(100);
    simulation.check_recovery();
}

#[test]
fn any_return_restarts_the_replacement_timeout() {
    let mut simulation = start_outage(0, build_settings());
    for _ in 0..4 {
        simulation.run_seconds(18);
        simulation.start_node(DEAD_NODE);
        simulation.run_seconds(3);
        simulation.stop_node(DEAD_NODE, Shutdown::Crash);
    }
    assert_eq!(simulation.get_count("catalog.BeginMove"), 0);
    simulation.check_recovery();
}

#[test]
fn replacement_survives_its_coordinator_and_the_return_of_the_dead_node() {
    for seed in 0..16 {
        let mut simulation = start_outage(seed, build_settings());
        wait_for_move(&mut simulation);
        let coordinator = MEMBERS[0];
        simulation.stop_node(coordinator, Shutdown::Crash);
        simulation.run_seconds(seed / 2);
        simulation.start_node(coordinator);
        if seed % 2 == 0 {
            simulation.start_node(DEAD_NODE);
        }
        simulation.wait_until(60, is_replaced);
        simulation.commit_bytes(100);
        simulation.check_recovery();
    }
}

#[test]
fn another_node_replaces_when_the_first_cannot_reach_the_store() {
    let mut simulation = start_outage(0, build_settings());
    simulation.run_seconds(15);
    simulation.add_fault(Fault::Store(MEMBERS[0], StoreFault::Refusal));
    simulation.wait_until(60, |simulation| {
        simulation.get_count("replacer.BeginMove") > 0
    });
    simulation.check_recovery();
}

#[test]
fn nothing_is_replaced_while_more_than_a_rack_is_missing() {
    let mut simulation = start_outage(0, build_settings());
    simulation.create_timeline([MEMBERS[0], MEMBERS[1], LOG_NODES[4]], Lsn(0));
    simulation.stop_node(LOG_NODES[4], Shutdown::PowerLoss);
    simulation.run_seconds(90);
    assert_eq!(simulation.get_count("catalog.BeginMove"), 0);
    simulation.start_node(LOG_NODES[4]);
    simulation.wait_until(30, is_replaced);
    simulation.check_recovery();
}
