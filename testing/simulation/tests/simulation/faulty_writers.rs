//! Writers that announce false commits, which a replica believes beside version 0.4.0, or
//! impersonate another.

use std::time::Duration;

use walbroker_core::protocol::{Alarm, Candidacy};
use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::faulty_clients::*;
use crate::scenario::*;

/// The replica that receives the false commit. It holds the upload lease.
const MISLED: NodeId = MEMBERS[0];

/// Appends bytes 100 to 108 to [`MISLED`] alone and announces their commit there, while its peers
/// cannot copy them. The page servers must be stopped unless they may apply these bytes.
fn announce_minority_commit(simulation: &mut Simulation) {
    simulation.expect_false_commits(true);
    for &to in &MEMBERS[1..] {
        simulation.add_fault(Fault::Cut { from: MISLED, to });
    }
    simulation.send_faulty_request_to(MISLED, TIMELINE, build_faulty_append(100, 108, &[7; 8]));
    simulation.run_for(Duration::from_millis(1500));
    assert_eq!(get_commit_lsn(simulation, MISLED), Some(Lsn(108)));
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
}

fn start_without(seed: u64, nodes: &[NodeId]) -> Simulation {
    println!("seed {seed}");
    let mut simulation = start_faulty_term(seed, Candidacy::Open);
    simulation.disable_peer_acknowledgements();
    simulation.run_seconds(2);
    for &node in nodes.iter().chain(&PAGE_SERVERS) {
        simulation.stop_node(node, Shutdown::Crash);
    }
    simulation
}

fn get_commit_lsn(simulation: &Simulation, node: NodeId) -> Option<Lsn> {
    Some(simulation.get_progress(node, TIMELINE)?.commit_lsn)
}

fn reopen_and_commit(simulation: &mut Simulation, byte_count: u64) -> Lsn {
    let opened_count = simulation.get_count("writer.Opened");
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(10, |it| it.get_count("writer.Opened") > opened_count);
    simulation.commit_bytes(byte_count)
}

#[test]
fn replica_that_misses_elections_discards_a_false_commit() {
    for seed in 0..36 {
        let mut simulation = start_without(seed, &[BROKER]);
        announce_minority_commit(&mut simulation);
        simulation.add_fault(Fault::Isolation(MISLED));
        simulation.start_node(BROKER);
        // The log may end below the false commit. Later terms prune the first from the history.
        let mut end_lsn = Lsn(0);
        for _ in 0..=seed % 3 {
            end_lsn = reopen_and_commit(&mut simulation, [2, 30][seed as usize % 2]);
            simulation.run_seconds(3);
        }
        match seed / 6 % 3 {
            0 => {}
            1 => simulation.stop_node(MISLED, Shutdown::Crash),
            _ => simulation.stop_node(MISLED, Shutdown::PowerLoss),
        }
        simulation.heal_fleet();
        for node in PAGE_SERVERS.into_iter().chain([FAULTY_WRITER]) {
            simulation.stop_node(node, Shutdown::Crash);
        }
        simulation.wait_until(20, |simulation| {
            (simulation.get_progress(MISLED, TIMELINE)).is_some_and(|it| {
                it.is_verified && it.term > FAULTY_TERM && it.commit_lsn == end_lsn
            })
        });
        simulation.run_seconds(5);
        assert!(simulation.has_committed_content(MISLED, TIMELINE));
        simulation.expect_false_commits(false);
        for node in PAGE_SERVERS {
            simulation.start_node(node);
        }
        check_timeline_is_usable(&mut simulation);
    }
}

#[test]
fn false_commit_that_a_dead_replica_has_reported_blocks_no_opening() {
    for seed in 0..12 {
        let mut simulation = start_without(seed, &[]);
        announce_minority_commit(&mut simulation);
        simulation.stop_node(MISLED, Shutdown::Crash);
        if seed % 2 == 0 {
            assert!(simulation.lose_disk(MISLED, DiskLoss::Wipe));
        }
        simulation.run_seconds(seed % 3 * 5);
        simulation.restart_node(MEMBERS[1], Shutdown::Crash);
        assert_eq!(reopen_and_commit(&mut simulation, 4), Lsn(104));
        simulation.wait_until(5, |it| it.get_read_lsn(TIMELINE) == Some(Lsn(104)));
    }
}

/// The simulation fails if the writer reports a lost log instead.
#[test]
fn writer_is_fenced_if_its_voters_have_witnessed_the_bytes_of_a_successor() {
    let mut simulation = start_scenario(0);
    simulation.disable_peer_acknowledgements();
    append_after_minority_commit(&mut simulation);
    simulation.wait_until(5, |it| it.get_count("writer.Fenced") == 1);
}

#[test]
fn writer_continues_if_no_replica_believes_the_commit_of_a_successor() {
    let mut simulation = start_scenario(0);
    append_after_minority_commit(&mut simulation);
    simulation.wait_until(10, |it| it.get_applied_lsn(TIMELINE) == Some(Lsn(150)));
    assert_eq!(simulation.get_count("writer.Fenced"), 0);
}

fn append_after_minority_commit(simulation: &mut Simulation) {
    let end_lsn = simulation.commit_bytes(100);
    simulation.run_seconds(2);
    let source = simulation.get_source(TIMELINE).unwrap();
    simulation.send_faulty_request_to(
        source,
        TIMELINE,
        build_faulty_election(Candidacy::Open, end_lsn),
    );
    simulation.run_for(Duration::from_millis(100));
    for to in MEMBERS.into_iter().filter(|&node| node != source) {
        simulation.add_fault(Fault::Cut { from: source, to });
    }
    simulation.send_faulty_request_to(source, TIMELINE, build_faulty_append(100, 108, &[7; 8]));
    simulation.run_seconds(2);
    simulation.append_bytes(WRITER, TIMELINE, 50);
}

/// A stored segment is permanent, and the next election may drop its bytes.
#[test]
fn falsely_committed_segment_is_not_uploaded_before_a_peer_has_it() {
    let mut simulation = start_without(0, &[BROKER]);
    simulation.expect_false_commits(true);
    let append = build_faulty_append(100, 1100, &[7; 1000]);
    simulation.send_faulty_request_to(MISLED, TIMELINE, append);
    for step in 0..1000 {
        if step == 500 {
            simulation.start_node(BROKER);
        }
        simulation.run_for(Duration::from_millis(10));
        let stored_lsn = simulation.get_stored_lsn(TIMELINE);
        let has_copy = |&node| simulation.get_disk_range(node, TIMELINE).end >= stored_lsn;
        assert!(MEMBERS[1..].iter().any(has_copy));
    }
    assert_eq!(simulation.get_stored_lsn(TIMELINE), Lsn(SEGMENT_BYTES));
}

#[test]
fn impersonation_of_the_open_writer_replaces_no_acknowledged_byte() {
    let mut commit_count = 0;
    for seed in 0..60 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.start_impersonation();
        write_beside_faulty_client(&mut simulation, 10);
        // Both end the writer's attachment to a replica.
        match seed % 4 {
            3 => simulation.begin_move(MEMBERS[0]),
            index => simulation.restart_node(MEMBERS[index as usize], Shutdown::Crash),
        }
        write_beside_faulty_client(&mut simulation, 40);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        commit_count += simulation.get_count("writer.Committed");
        check_timeline_is_usable(&mut simulation);
    }
    assert!(commit_count > 300, "only {commit_count} commits");
}

#[test]
fn known_issue_false_commit_is_served_beside_a_member_of_the_previous_release() {
    let mut simulation = start_without(0, &[BROKER]);
    announce_minority_commit(&mut simulation);
    simulation.add_fault(Fault::Isolation(MISLED));
    reopen_and_commit(&mut simulation, 30);
    let shows = get_commit_lsn(&simulation, MISLED) == Some(Lsn(108))
        && !simulation.has_committed_content(MISLED, TIMELINE);
    assert!(
        shows,
        "known issue no longer shows: a replica calls bytes committed that the log has replaced; remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn known_issue_false_commit_during_two_reboots_raises_an_alarm() {
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    simulation.expect_alarm(Alarm::LogLost);
    for &node in &MEMBERS[1..] {
        simulation.stop_node(node, Shutdown::PowerLoss);
    }
    simulation.send_faulty_request_to(MISLED, TIMELINE, build_faulty_append(500, 500, &[]));
    simulation.run_for(Duration::from_millis(100));
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
    for &node in &MEMBERS[1..] {
        simulation.start_node(node);
    }
    simulation.run_seconds(20);
    assert!(
        simulation.get_count("event.AlarmRaised") > 0,
        "known issue no longer shows: a false commit during two reboots stops the timeline; remove it from docs/known-issues.md and invert this test"
    );
}
