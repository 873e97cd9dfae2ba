//! A restarted replica must compare bytes that its peers have offloaded to a failing store.

use std::time::Duration;

use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::disk_pressure::start_small_disks;
use crate::scenario::*;

const END_LSN: Lsn = Lsn(910);

/// The last member crashes `crash_delay` after a commit that its peers offload, and misses 10 later bytes of `writer`.
fn restart_during_store_outage(crash_delay: Duration, writer: NodeId) -> Simulation {
    let mut simulation = start_small_disks(1500);
    simulation.set_node_disk_budget(MEMBERS[2], 64 * SEGMENT_BYTES);
    simulation.add_fault(Fault::Store(MEMBERS[2], StoreFault::Refusal));
    let lsn = simulation.commit_bytes(900);
    simulation.wait_until(10, |it| get_commit_lsn(it) == lsn);
    simulation.run_for(crash_delay);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.run_seconds(15);
    assert_eq!(simulation.get_count("event.Offloaded"), 2);
    for node in LOG_NODES.into_iter().filter(|&node| node != MEMBERS[2]) {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    if writer != WRITER {
        simulation.open_timeline(writer, TIMELINE);
        simulation.run_seconds(5);
    }
    simulation.append_bytes(writer, TIMELINE, 10);
    simulation.wait_until(10, |it| it.get_committed_lsn(TIMELINE) == END_LSN);
    simulation.run_seconds(2);
    simulation.start_node(MEMBERS[2]);
    simulation.run_seconds(20);
    simulation
}

fn get_commit_lsn(simulation: &Simulation) -> Lsn {
    (simulation.get_progress(MEMBERS[2], TIMELINE)).map_or(Lsn(0), |it| it.commit_lsn)
}

fn restore_store(simulation: &mut Simulation) {
    for node in LOG_NODES {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.wait_until(60, |it| {
        get_commit_lsn(it) == it.get_committed_lsn(TIMELINE)
    });
}

#[test]
fn failing_comparison_does_not_block_catch_up() {
    let mut simulation = restart_during_store_outage(Duration::ZERO, WRITER);
    assert_eq!(simulation.get_disk_range(MEMBERS[2], TIMELINE).end, END_LSN);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    let end_lsn = simulation.commit_bytes(10);
    simulation.wait_until(30, |it| it.get_applied_lsn(TIMELINE) == Some(end_lsn));
    restore_store(&mut simulation);
}

#[test]
fn known_issue_comparison_of_offloaded_bytes_after_a_crash_needs_the_store() {
    let simulation = restart_during_store_outage(Duration::from_secs(7), WRITER);
    assert_eq!(get_commit_lsn(&simulation), END_LSN);
    let mut simulation = restart_during_store_outage(Duration::ZERO, WRITER);
    let commit_lsn = get_commit_lsn(&simulation);
    restore_store(&mut simulation);
    assert!(
        commit_lsn < Lsn(900),
        "known issue no longer shows: a restarted replica serves bytes that its peers have offloaded; remove it from the README and invert this test"
    );
}

#[test]
fn known_issue_catch_up_after_a_crash_and_a_missed_term_needs_the_store() {
    let is_caught_up = |crash_delay| {
        let mut simulation = restart_during_store_outage(crash_delay, RIVAL_WRITER);
        let end_lsn = simulation.get_disk_range(MEMBERS[2], TIMELINE).end;
        restore_store(&mut simulation);
        end_lsn == END_LSN
    };
    assert!(is_caught_up(Duration::from_secs(7)));
    assert!(
        !is_caught_up(Duration::ZERO),
        "known issue no longer shows: a crashed replica that has missed a term catches up without the store; remove it from the README and invert this test"
    );
}
