//! Clients with false values: random ones of a tenant, and single ones of a trusted writer.

use walbroker_core::protocol::{Append, Candidacy, Elected, RequestBody};
use walbroker_core::{Lsn, MembershipVersion, Term, TermHistory, TermStart, WriterId};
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
        assert_eq!(simulation.get_count("writer.Opened"), 1);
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
    }))
}

pub(crate) fn start_trusting_scenario(seed: u64) -> Simulation {
    start_scenario_with(SimulationSettings {
        seed,
        trusts_tenants: true,
        ..SimulationSettings::default()
    })
}

/// Lets the faulty client win [`FAULTY_TERM`] after 100 committed bytes.
fn start_faulty_term(seed: u64, candidacy: Candidacy) -> Simulation {
    let mut simulation = start_trusting_scenario(seed);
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
#[should_panic(expected = "LogLost")]
fn known_issue_false_commit_during_two_reboots_raises_an_alarm() {
    let mut simulation = start_faulty_term(0, Candidacy::Open);
    for &node in &MEMBERS[1..] {
        simulation.stop_node(node, Shutdown::PowerLoss);
    }
    send_faulty_append(&mut simulation, 500, 500, &[]);
    simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
    for &node in &MEMBERS[1..] {
        simulation.start_node(node);
    }
    simulation.run_seconds(20);
}

/// The checker fails on any alarm, and on any change of an acknowledged byte.
#[test]
fn no_single_request_of_a_trusted_writer_disables_a_timeline() {
    let build_election = |entries: &[(u64, u64)]| {
        let entries = entries.iter().map(|&(term, lsn)| TermStart {
            term: Term(term),
            lsn: Lsn(lsn),
        });
        RequestBody::Elected(Box::new(Elected {
            membership_version: MembershipVersion(1),
            writer: WriterId(0),
            candidacy: Candidacy::Open,
            history: TermHistory::from_entries(entries).unwrap(),
        }))
    };
    let mut requests = vec![
        build_election(&[]),
        build_election(&[(1, 0), (1 << 40, 100)]),
    ];
    for lsn in [1, 50, 101, 5000, 1 << 62, u64::MAX] {
        requests.extend([
            build_election(&[(10, lsn)]),
            build_election(&[(1, 0), (10, lsn)]),
            build_election(&[(5, 0), (10, lsn)]),
            build_faulty_append(lsn, lsn, &[]),
            build_faulty_append(100, lsn, &[]),
        ]);
    }
    for (index, request) in requests.iter().enumerate() {
        for (recipient_count, reboot_count) in [(1, 0), (1, 1), (3, 0), (3, 1), (3, 3)] {
            println!("{request:?}, recipient_count {recipient_count}, reboot_count {reboot_count}");
            let mut simulation = start_faulty_term(index as u64, Candidacy::Open);
            for &node in &MEMBERS[..recipient_count] {
                simulation.send_faulty_request_to(node, TIMELINE, request.clone());
            }
            simulation.run_for(std::time::Duration::from_millis(100));
            simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
            for &node in &MEMBERS[..reboot_count] {
                simulation.restart_node(node, Shutdown::PowerLoss);
            }
            simulation.run_seconds(5);
            check_timeline_is_usable(&mut simulation);
        }
    }
}
