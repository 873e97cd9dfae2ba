//! A replica commits only what a quorum holds with the same content. The page servers run, so the
//! checker fails on every delivered byte that a later one contradicts or that no quorum has.

use std::time::Duration;

use walbroker_core::protocol::{Alarm, Candidacy};
use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::faulty_clients::*;
use crate::scenario::*;

fn get_commit_lsns(simulation: &Simulation) -> [u64; 3] {
    MEMBERS.map(|node| (simulation.get_progress(node, TIMELINE)).map_or(0, |it| it.commit_lsn.0))
}

fn list_peer_cuts(node: NodeId) -> Vec<Fault> {
    let peers = MEMBERS.into_iter().filter(|&peer| peer != node);
    let pairs = peers.flat_map(|peer| [(node, peer), (peer, node)]);
    pairs.map(|(from, to)| Fault::Cut { from, to }).collect()
}

fn cut_from_peers(simulation: &mut Simulation, node: NodeId) {
    for fault in list_peer_cuts(node) {
        simulation.add_fault(fault);
    }
}

fn reconnect_to_peers(simulation: &mut Simulation, node: NodeId) {
    for fault in list_peer_cuts(node) {
        simulation.remove_fault(fault);
    }
}

/// Appends and announces 8 bytes, of which `misled` gets another content.
fn send_two_contents(simulation: &mut Simulation, misled: NodeId) {
    for node in MEMBERS {
        let data = if node == misled { &[8; 8] } else { &[7; 8] };
        simulation.send_faulty_request_to(node, TIMELINE, build_faulty_append(100, 108, data));
    }
}

#[test]
fn false_commit_is_never_served() {
    for (seed, misled) in (0..30).zip(MEMBERS.into_iter().cycle()) {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        cut_from_peers(&mut simulation, misled);
        simulation.send_faulty_request_to(misled, TIMELINE, build_faulty_append(100, 108, &[7; 8]));
        simulation.run_seconds(2);
        assert_eq!(simulation.get_disk_range(misled, TIMELINE).end, Lsn(108));
        assert_eq!(get_commit_lsns(&simulation), [100; 3]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        simulation.add_fault(Fault::Isolation(misled));
        simulation.open_timeline(WRITER, TIMELINE);
        simulation.wait_until(10, |it| it.get_count("writer.Opened") == 2);
        assert_eq!(simulation.commit_bytes(30), Lsn(130));
        simulation.remove_fault(Fault::Isolation(misled));
        reconnect_to_peers(&mut simulation, misled);
        check_timeline_is_usable(&mut simulation);
    }
}

#[test]
fn replica_replaces_a_content_that_no_quorum_has() {
    for (seed, misled) in (0..45).zip(MEMBERS.into_iter().cycle()) {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        // The longest cut loses the acknowledgements, and outlasts the cache.
        cut_from_peers(&mut simulation, misled);
        send_two_contents(&mut simulation, misled);
        simulation.run_seconds([0, 1, 20][seed as usize / 3 % 3]);
        reconnect_to_peers(&mut simulation, misled);
        simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
        simulation.wait_for_delivery();
        simulation.run_seconds(1);
        assert!(simulation.has_committed_content(misled, TIMELINE));
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

/// The dead replica may have committed either content.
#[test]
fn two_contents_beside_a_dead_replica_wait_for_it_with_an_alarm() {
    for seed in 0..10 {
        println!("seed {seed}");
        let mut simulation = start_faulty_term(seed, Candidacy::Open);
        simulation.expect_alarm(Alarm::SegmentMismatch);
        simulation.add_fault(Fault::Pause(MEMBERS[2]));
        send_two_contents(&mut simulation, MEMBERS[0]);
        simulation.run_for(Duration::from_millis(100));
        simulation.stop_node(MEMBERS[2], Shutdown::Crash);
        simulation.remove_fault(Fault::Pause(MEMBERS[2]));
        simulation.run_seconds(10);
        assert_eq!(get_commit_lsns(&simulation), [100, 100, 0]);
        assert!(simulation.get_count("event.AlarmRaised") > 0);
        simulation.start_node(MEMBERS[2]);
        simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

/// The writer's quorum has no link, so both of its members need the third one's acknowledgement.
#[test]
fn commit_is_delivered_through_a_replica_that_the_writer_cannot_reach() {
    let [first, second, third] = MEMBERS;
    for seed in 0..10 {
        let mut simulation = start_scenario(seed);
        simulation.commit_bytes(100);
        for (from, to) in [(first, second), (second, first), (WRITER, third)] {
            simulation.add_fault(Fault::Cut { from, to });
        }
        for _ in 0..20 {
            simulation.commit_bytes(100);
            simulation.wait_for_delivery();
        }
        simulation.check_recovery();
    }
}

#[test]
fn uncompared_bytes_are_compared_after_a_restart() {
    for (seed, shutdown) in (0..10).zip([Shutdown::Crash, Shutdown::PowerLoss].into_iter().cycle())
    {
        let simulation = restart_with_another_content(seed, Duration::from_secs(1), shutdown);
        assert!(simulation.has_committed_content(MEMBERS[0], TIMELINE));
    }
}

/// Restarts the first member `delay` after it got another content, before it has heard a peer.
fn restart_with_another_content(seed: u64, delay: Duration, shutdown: Shutdown) -> Simulation {
    let (mut simulation, misled) = (start_faulty_term(seed, Candidacy::Open), MEMBERS[0]);
    simulation.expect_alarm(Alarm::SegmentMismatch);
    cut_from_peers(&mut simulation, misled);
    send_two_contents(&mut simulation, misled);
    simulation.wait_until(1, |it| it.get_disk_range(misled, TIMELINE).end == Lsn(108));
    simulation.run_for(delay);
    simulation.stop_node(misled, shutdown);
    simulation.wait_until(10, |it| it.get_applied_lsn(TIMELINE) == Some(Lsn(108)));
    simulation.expect_false_commits(delay.is_zero());
    reconnect_to_peers(&mut simulation, misled);
    simulation.start_node(misled);
    simulation.wait_until(20, |it| get_commit_lsns(it) == [108; 3]);
    simulation.run_seconds(1);
    simulation
}

#[test]
fn known_issue_second_content_is_served_after_a_crash_directly_behind_its_append() {
    let simulation = restart_with_another_content(0, Duration::ZERO, Shutdown::Crash);
    assert!(
        !simulation.has_committed_content(MEMBERS[0], TIMELINE),
        "known issue no longer shows: a restarted replica commits its own content; remove it from the README and invert this test"
    );
}
