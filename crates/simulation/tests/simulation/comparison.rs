//! A segment that peers report as uploaded is missing from a replica's store, or differs there.

use std::time::Duration;

use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_simulation::*;

use crate::disk_pressure::{start_small_disks, start_with_offloaded_tails};
use crate::scenario::*;

const ABSENT_NODE: NodeId = MEMBERS[2];

/// Completes the first segment on all members. While `ABSENT_NODE` is down, the others add
/// `later_segment_count` segments, and upload and trim all. Returns the end of the log.
fn trim_beside_absent_node(simulation: &mut Simulation, later_segment_count: u64) -> Lsn {
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.commit_bytes(SEGMENT_BYTES - simulation.get_committed_lsn(TIMELINE).0);
    simulation.run_seconds(1);
    simulation.stop_node(ABSENT_NODE, Shutdown::Crash);
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    for _ in 0..later_segment_count {
        simulation.commit_bytes(SEGMENT_BYTES);
    }
    let end_lsn = simulation.get_committed_lsn(TIMELINE);
    simulation.wait_until(30, |simulation| {
        (MEMBERS[..2].iter())
            .all(|&node| simulation.get_disk_range(node, TIMELINE).start == end_lsn)
    });
    simulation.run_seconds(10);
    end_lsn
}

fn start_scenarios() -> [(Simulation, Lsn); 3] {
    [
        (start_scenario(0), 0),
        (start_scenario(0), 2),
        (start_with_offloaded_tails(), 0),
    ]
    .map(|(mut simulation, later_segment_count)| {
        let end_lsn = trim_beside_absent_node(&mut simulation, later_segment_count);
        (simulation, end_lsn)
    })
}

#[test]
fn replica_stores_a_lost_segment_again_before_it_discards_the_last_copy() {
    for (mut simulation, end_lsn) in start_scenarios() {
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.start_node(ABSENT_NODE);
        simulation.wait_for_upload(end_lsn);
        simulation.check_recovery();
    }
}

#[test]
fn replica_keeps_its_bytes_and_raises_the_alarm_if_the_uploaded_segment_differs() {
    for (mut simulation, _) in start_scenarios() {
        let range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
        // The other members would serve the object to its reader.
        simulation.stop_node(OPERATOR, Shutdown::Crash);
        simulation.corrupt_segment(TIMELINE, SegmentIndex(0));
        simulation.start_node(ABSENT_NODE);
        simulation.run_seconds(20);
        assert_eq!(simulation.get_disk_range(ABSENT_NODE, TIMELINE), range);
        assert_eq!(simulation.get_count("event.AlarmRaised"), 1);
        simulation.lose_segment(TIMELINE, SegmentIndex(0));
        simulation.check_recovery();
    }
}

/// Starts `ABSENT_NODE` with an uncompared first segment, and with a store that fails.
fn return_with_failing_store() -> (Simulation, Lsn) {
    let mut simulation = start_scenario(0);
    let end_lsn = trim_beside_absent_node(&mut simulation, 2);
    simulation.add_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    (simulation, end_lsn)
}

#[test]
fn replica_keeps_an_uncompared_segment_while_its_peers_commit_without_it() {
    let (mut simulation, end_lsn) = return_with_failing_store();
    for _ in 0..5 {
        simulation.commit_bytes(10);
        simulation.run_seconds(1);
    }
    assert_eq!(
        simulation.get_disk_range(ABSENT_NODE, TIMELINE).start,
        Lsn(0)
    );
    simulation.lose_segment(TIMELINE, SegmentIndex(0));
    simulation.remove_fault(Fault::Store(ABSENT_NODE, StoreFault::Refusal));
    simulation.wait_for_upload(end_lsn);
    simulation.check_recovery();
}

#[test]
fn known_issue_replica_discards_an_uncompared_segment_when_commits_need_it() {
    for is_peer_stopped in [true, false] {
        let (mut simulation, end_lsn) = return_with_failing_store();
        let (from, to) = (WRITER, MEMBERS[0]);
        if is_peer_stopped {
            simulation.stop_node(to, Shutdown::Crash);
        } else {
            simulation.add_fault(Fault::Cut { from, to });
        }
        simulation.commit_bytes(10);
        let shows = simulation.get_disk_range(ABSENT_NODE, TIMELINE).start == end_lsn;
        assert!(
            shows,
            "known issue no longer shows: a needed replica discards an uncompared segment; remove it from the README and invert this test"
        );
    }
}

#[test]
fn catch_up_waits_for_a_slow_store_only_until_commits_need_the_replica() {
    let mut simulation = start_scenario(0);
    trim_beside_absent_node(&mut simulation, 2);
    let latency = StoreFault::Latency(Duration::from_secs(60));
    simulation.add_fault(Fault::Store(ABSENT_NODE, latency));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    let range = simulation.get_disk_range(ABSENT_NODE, TIMELINE);
    assert_eq!(range.start, Lsn(0));
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    simulation.commit_bytes(10);
}

/// Appends `byte_count` bytes, and returns whether they are uncommitted after 30 s.
fn is_append_blocked(simulation: &mut Simulation, byte_count: u64) -> bool {
    let end_lsn = simulation.get_committed_lsn(TIMELINE) + byte_count;
    simulation.append_bytes(WRITER, TIMELINE, byte_count);
    !simulation.run_until(Duration::from_secs(30), |simulation| {
        simulation.get_committed_lsn(TIMELINE) == end_lsn
    })
}

#[test]
fn known_issue_mismatch_keeps_a_lagging_replica_out_of_the_quorum() {
    let mut simulation = start_scenario(0);
    let end_lsn = trim_beside_absent_node(&mut simulation, 2);
    simulation.stop_node(OPERATOR, Shutdown::Crash);
    simulation.corrupt_segment(TIMELINE, SegmentIndex(0));
    simulation.start_node(ABSENT_NODE);
    simulation.run_seconds(20);
    simulation.stop_node(MEMBERS[0], Shutdown::Crash);
    let shows = is_append_blocked(&mut simulation, 10);
    simulation.lose_segment(TIMELINE, SegmentIndex(0));
    simulation.wait_until(30, |simulation| {
        simulation.get_committed_lsn(TIMELINE) > end_lsn
    });
    assert!(
        shows,
        "known issue no longer shows: a mismatch keeps a lagging replica out of the quorum; remove it from the README and invert this test"
    );
}

#[test]
fn known_issue_replica_without_the_store_fills_its_disk_and_leaves_the_quorum() {
    let mut simulation = start_small_disks(16 * SEGMENT_BYTES);
    let fault = Fault::Store(MEMBERS[2], StoreFault::Refusal);
    simulation.add_fault(fault);
    simulation.stop_node(MEMBERS[1], Shutdown::Crash);
    let is_blocked = (0..32).any(|_| is_append_blocked(&mut simulation, SEGMENT_BYTES));
    let shows = is_blocked
        && simulation.get_disk_range(MEMBERS[0], TIMELINE).start > Lsn(0)
        && simulation.get_disk_range(MEMBERS[2], TIMELINE).start == Lsn(0);
    let blocked_lsn = simulation.get_committed_lsn(TIMELINE);
    simulation.remove_fault(fault);
    simulation.wait_until(30, |simulation| {
        !is_blocked || simulation.get_committed_lsn(TIMELINE) > blocked_lsn
    });
    assert!(
        shows,
        "known issue no longer shows: a replica without the store fills its disk; remove it from the README and invert this test"
    );
}
