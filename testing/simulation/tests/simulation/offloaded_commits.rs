//! A crashed replica commits its bytes again although its peers have offloaded them to a failing store.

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
    fail_peer_stores(&mut simulation);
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

fn fail_peer_stores(simulation: &mut Simulation) {
    for node in LOG_NODES.into_iter().filter(|&node| node != MEMBERS[2]) {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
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

/// The last member crashes directly after a commit. Its peers store the whole segment, and free its
/// checkpointed prefix without a partial segment.
fn restart_beside_a_stored_prefix() -> Simulation {
    let mut simulation = start_small_disks(64 * SEGMENT_BYTES);
    simulation.add_fault(Fault::Store(MEMBERS[2], StoreFault::Refusal));
    let lsn = simulation.commit_bytes(900);
    simulation.wait_until(10, |it| get_commit_lsn(it) == lsn);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    simulation.wait_until(60, |it| it.get_checkpoint_lsn(TIMELINE) == lsn);
    simulation.add_fault(Fault::Store(PAGE_SERVER, StoreFault::Refusal));
    simulation.add_fault(Fault::Store(PAGE_SERVERS[1], StoreFault::Refusal));
    simulation.commit_bytes(SEGMENT_BYTES - lsn.0);
    simulation.wait_for_upload(Lsn(SEGMENT_BYTES));
    simulation.run_seconds(5);
    for &node in &MEMBERS[..2] {
        simulation.set_node_disk_budget(node, 1500);
        simulation.wait_until(20, |it| it.get_disk_range(node, TIMELINE).start == lsn);
    }
    assert_eq!(simulation.list_partials(TIMELINE), []);
    fail_peer_stores(&mut simulation);
    simulation.start_node(MEMBERS[2]);
    simulation.run_seconds(20);
    simulation
}

#[test]
fn unreadable_prefix_of_the_peers_does_not_block_catch_up() {
    let mut simulation = restart_beside_a_stored_prefix();
    assert_eq!(
        simulation.get_disk_range(MEMBERS[2], TIMELINE).end.0,
        SEGMENT_BYTES
    );
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    let end_lsn = simulation.commit_bytes(10);
    simulation.wait_until(30, |it| it.get_applied_lsn(TIMELINE) == Some(end_lsn));
    restore_store(&mut simulation);
}

#[test]
fn crashed_replica_commits_a_prefix_that_its_peers_have_freed_without_the_store() {
    let mut simulation = restart_beside_a_stored_prefix();
    assert_eq!(get_commit_lsn(&simulation), Lsn(SEGMENT_BYTES));
    restore_store(&mut simulation);
}

#[test]
fn crashed_replica_commits_offloaded_bytes_and_follows_a_missed_term_without_the_store() {
    for crash_delay in [0, 7].map(Duration::from_secs) {
        for writer in [WRITER, RIVAL_WRITER] {
            let mut simulation = restart_during_store_outage(crash_delay, writer);
            assert_eq!(get_commit_lsn(&simulation), END_LSN);
            simulation.stop_node(MEMBERS[0], Shutdown::Crash);
            simulation.append_bytes(writer, TIMELINE, 10);
            simulation.wait_until(30, |it| it.get_applied_lsn(TIMELINE) == Some(END_LSN + 10));
            simulation.check_recovery();
        }
    }
}

#[test]
fn crashed_replica_commits_several_offloaded_ranges_beside_restarted_peers() {
    let mut simulation = start_small_disks(700);
    let is_offloaded = |it: &Simulation, node| {
        it.get_disk_range(node, TIMELINE).start == it.get_committed_lsn(TIMELINE)
    };
    simulation.commit_bytes(400);
    simulation.wait_until(30, |it| MEMBERS.iter().all(|&node| is_offloaded(it, node)));
    simulation.run_seconds(10);
    let end_lsn = simulation.commit_bytes(400);
    simulation.wait_until(10, |it| get_commit_lsn(it) == end_lsn);
    simulation.stop_node(MEMBERS[2], Shutdown::Crash);
    assert_eq!(
        simulation.get_disk_range(MEMBERS[2], TIMELINE),
        Lsn(400)..end_lsn
    );
    simulation.wait_until(30, |it| {
        MEMBERS[..2].iter().all(|&node| is_offloaded(it, node))
    });
    simulation.run_seconds(2);
    simulation.add_fault(Fault::Store(MEMBERS[2], StoreFault::Refusal));
    fail_peer_stores(&mut simulation);
    for &node in &MEMBERS[..2] {
        simulation.restart_node(node, Shutdown::Crash);
    }
    simulation.start_node(MEMBERS[2]);
    simulation.wait_until(20, |it| get_commit_lsn(it) == end_lsn);
    simulation.check_recovery();
}
