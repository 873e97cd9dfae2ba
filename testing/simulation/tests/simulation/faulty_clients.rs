use walbroker_core::protocol::{Append, Candidacy, Elected, RequestBody};
use walbroker_core::{Lsn, MembershipVersion, Term, TermHistory, WriterId};
use walbroker_simulation::*;

use crate::scenario::*;

/// Opens the timeline as an application does, again after each error.
pub(crate) fn write_beside_faulty_client(simulation: &mut Simulation, step_count: u32) {
    for _ in 0..step_count {
        if !simulation.has_writer(WRITER, TIMELINE) {
            simulation.open_timeline(WRITER, TIMELINE);
        }
        simulation.append_bytes(WRITER, TIMELINE, 50);
        simulation.run_for(std::time::Duration::from_millis(70));
    }
}

pub(crate) fn check_timeline_is_usable(simulation: &mut Simulation) {
    let opened_count = simulation.get_count("writer.Opened");
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("writer.Opened") > opened_count
    });
    simulation.commit_bytes(1500);
    simulation.check_convergence();
}

/// The checkers prove that every byte acknowledged to [`WRITER`] keeps its value.
#[test]
fn no_sequence_of_writer_requests_disables_a_timeline_or_loses_a_commit() {
    let mut commit_count = 0;
    for seed in 0..600 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.start_node(FAULTY_WRITER);
        write_beside_faulty_client(&mut simulation, 1 + seed as u32 % 60 * 3);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        commit_count += simulation.get_count("writer.Committed");
        simulation.stop_node(WRITER, Shutdown::Crash);
        // Whatever a false message has left must not block a reconciliation either.
        for node in &MEMBERS[..[0, 1, 3][seed as usize % 3]] {
            simulation.restart_node(*node, Shutdown::PowerLoss);
        }
        simulation.run_seconds(seed % 2 * 5);
        simulation.start_node(WRITER);
        check_timeline_is_usable(&mut simulation);
    }
    assert!(commit_count > 1000, "only {commit_count} commits");
}

#[test]
fn no_sequence_of_consumer_requests_disables_a_timeline() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.assign_timeline(TIMELINE, PAGE_SERVER);
        simulation.run_seconds(5);
        simulation.start_node(FAULTY_CONSUMER);
        write_beside_faulty_client(&mut simulation, 50);
        simulation.stop_node(FAULTY_CONSUMER, Shutdown::Crash);
        // The false epochs expire, and a supervisor restarts the consumer that they have fenced.
        simulation.run_seconds(35);
        simulation.restart_node(PAGE_SERVER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}

pub(crate) const FAULTY_TERM: Term = Term(9);

pub(crate) fn build_faulty_election(candidacy: Candidacy, end_lsn: Lsn) -> RequestBody {
    RequestBody::Elected(Box::new(Elected {
        membership_version: MembershipVersion(1),
        writer: WriterId(0),
        candidacy,
        history: (TermHistory::default().start_term(Term(1), Lsn(0)))
            .start_term(FAULTY_TERM, end_lsn),
        signed_votes: Vec::new(),
    }))
}

/// Lets the faulty client win [`FAULTY_TERM`] after 100 committed bytes.
pub(crate) fn start_faulty_term(seed: u64, candidacy: Candidacy) -> Simulation {
    let mut simulation = start_scenario(seed);
    let end_lsn = simulation.commit_bytes(100);
    simulation.run_seconds(1);
    simulation.send_faulty_request(TIMELINE, build_faulty_election(candidacy, end_lsn));
    simulation.wait_until(2, |simulation| {
        MEMBERS.into_iter().all(|node| {
            (simulation.get_progress(node, TIMELINE)).is_some_and(|it| it.term == FAULTY_TERM)
        })
    });
    simulation
}

pub(crate) fn build_faulty_append(lsn: u64, commit_lsn: u64, data: &'static [u8]) -> RequestBody {
    RequestBody::Append(Append {
        membership_version: MembershipVersion(1),
        term: FAULTY_TERM,
        lsn: Lsn(lsn),
        commit_lsn: Lsn(commit_lsn),
        data: data.into(),
    })
}

fn send_faulty_append(simulation: &mut Simulation, lsn: u64, commit_lsn: u64, data: &'static [u8]) {
    simulation.send_faulty_request(TIMELINE, build_faulty_append(lsn, commit_lsn, data));
    simulation.run_for(std::time::Duration::from_millis(50));
}

#[test]
fn writer_does_not_acknowledge_the_bytes_of_a_term_that_fenced_nobody() {
    for candidacy in [Candidacy::TailRecovery, Candidacy::Reopen(Term(1))] {
        let mut simulation = start_faulty_term(0, candidacy);
        send_faulty_append(&mut simulation, 100, 100, &[7; 80]);
        send_faulty_append(&mut simulation, 180, 180, &[]);
        simulation.append_bytes(WRITER, TIMELINE, 200);
        simulation.run_seconds(5);
        assert_eq!(simulation.get_count("writer.Fenced"), 1);
        assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(180));
        check_timeline_is_usable(&mut simulation);
    }
}

/// The checker fails on any alarm.
#[test]
fn false_commit_raises_no_alarm_on_a_replica_that_reboots_beside_verified_peers() {
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    send_faulty_append(&mut simulation, 500, 500, &[]);
    simulation.restart_node(MEMBERS[0], Shutdown::PowerLoss);
    // An active writer postpones the election that refutes its claim.
    for _ in 0..200 {
        send_faulty_append(&mut simulation, 500, 500, &[]);
    }
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
    simulation.check_convergence();
    check_timeline_is_usable(&mut simulation);
}

#[test]
fn elected_client_cannot_replace_acknowledged_bytes_on_a_lagging_replica() {
    let (mut simulation, lagging) = (start_scenario(0), MEMBERS[0]);
    simulation.add_fault(Fault::Isolation(lagging));
    let end_lsn = simulation.commit_bytes(100);
    // The restart discards the append in flight.
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.restart_node(lagging, Shutdown::Crash);
    simulation.stop_node(BROKER, Shutdown::Crash);
    simulation.remove_fault(Fault::Isolation(lagging));
    let elected = Elected {
        membership_version: MembershipVersion(1),
        writer: WriterId(0),
        candidacy: Candidacy::Open,
        history: (TermHistory::default().start_term(Term(1), Lsn(0)))
            .start_term(FAULTY_TERM, end_lsn),
        signed_votes: Vec::new(),
    };
    // The append waits behind the announcement, and so precedes the replica's fetch.
    simulation.send_faulty_request(TIMELINE, RequestBody::Elected(Box::new(elected)));
    send_faulty_append(&mut simulation, 0, 100, &[7; 100]);
    simulation.wait_until(5, |simulation| {
        (simulation.get_progress(lagging, TIMELINE)).is_some_and(|it| it.term == FAULTY_TERM)
    });
    simulation.check_recovery();
}
