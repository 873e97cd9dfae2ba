//! A tenant that sends false writer requests to the log nodes changes no replica.
//!
//! The page servers run, so the checker fails on any alarm, and on every served, reported or stored
//! byte that no quorum has acknowledged to [`WRITER`].

use std::ops::Range;
use std::time::Duration;

use walbroker_core::protocol::{Append, Candidacy, Read, RequestBody, Vote};
use walbroker_core::{Lsn, MembershipVersion, NodeId, Term, WriterId};
use walbroker_simulation::*;

use crate::faulty_clients::*;
use crate::partial_links::cut_from_peers;
use crate::scenario::*;

/// The end of the log when the false requests arrive.
const END_LSN: u64 = 100;

/// What each member receives after the tenant's vote and announcement.
fn list_attacks() -> [(&'static str, [Vec<RequestBody>; 3]); 8] {
    let build_commit = |data: &'static [u8]| {
        vec![build_faulty_append(
            END_LSN,
            END_LSN + data.len() as u64,
            data,
        )]
    };
    let build_minority = |requests| [requests, Vec::new(), Vec::new()];
    let in_open_term = RequestBody::Append(Append {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn: Lsn(END_LSN),
        commit_lsn: Lsn(END_LSN + 8),
        data: vec![7; 8].into(),
    });
    [
        (
            "commit on one replica",
            build_minority(build_commit(&[7; 8])),
        ),
        (
            "segment on one replica",
            build_minority(build_commit(&[7; 1000])),
        ),
        (
            "commit beyond the log",
            build_minority(vec![build_faulty_append(500, 500, &[])]),
        ),
        (
            "two contents",
            [&[8; 8], &[7; 8], &[7; 8]].map(|data| build_commit(data)),
        ),
        (
            "three contents",
            [&[6; 8], &[7; 8], &[8; 8]].map(|data| build_commit(data)),
        ),
        (
            "a quorum for each part",
            [b"xxxdefgh", b"abcxxfgh", b"abcdexxx"].map(|data| build_commit(data)),
        ),
        (
            "acknowledged range",
            [(); 3].map(|()| vec![build_faulty_append(0, END_LSN, &[7; 100])]),
        ),
        (
            "term of the open writer",
            [(); 3].map(|()| vec![in_open_term.clone()]),
        ),
    ]
}

/// Returns the number of requests.
fn send_attack(simulation: &mut Simulation, appends: &[Vec<RequestBody>; 3]) -> u64 {
    let (candidacy, mut request_count) = (Candidacy::Open, 0);
    let vote = RequestBody::Vote(Vote {
        membership_version: MembershipVersion(1),
        term: FAULTY_TERM,
        writer: WriterId(0),
        candidacy,
    });
    let election = [vote, build_faulty_election(candidacy, Lsn(END_LSN))];
    for (node, appends) in MEMBERS.into_iter().zip(appends) {
        for body in election.iter().chain(appends) {
            simulation.send_faulty_request_to(node, TIMELINE, body.clone());
            request_count += 1;
        }
    }
    simulation.run_for(Duration::from_millis(500));
    request_count
}

fn restart_with_lost_disk(simulation: &mut Simulation, loss: DiskLoss) {
    simulation.stop_node(MEMBERS[1], Shutdown::Crash);
    assert!(simulation.lose_disk(MEMBERS[1], loss));
    simulation.start_node(MEMBERS[1]);
}

type ApplyFault = fn(&mut Simulation);

/// The faults that follow the false requests, while the first member has no link to its peers.
const FAULTS: [(&str, ApplyFault); 10] = [
    ("none", |_| {}),
    ("isolation", |simulation| {
        simulation.add_fault(Fault::Isolation(MEMBERS[0]));
        simulation.commit_bytes(30);
    }),
    ("crash", |simulation| {
        simulation.restart_node(MEMBERS[0], Shutdown::Crash)
    }),
    ("dead peer", |simulation| {
        simulation.stop_node(MEMBERS[2], Shutdown::Crash)
    }),
    ("two reboots", |simulation| {
        for &node in &MEMBERS[1..] {
            simulation.restart_node(node, Shutdown::PowerLoss);
        }
    }),
    ("empty disk", |simulation| {
        restart_with_lost_disk(simulation, DiskLoss::Wipe)
    }),
    ("old disk beside a paused peer", |simulation| {
        simulation.add_fault(Fault::Pause(MEMBERS[2]));
        restart_with_lost_disk(simulation, DiskLoss::Restore);
    }),
    ("move", |simulation| simulation.begin_move(MEMBERS[2])),
    ("trim by the peers", |simulation| {
        simulation.add_fault(Fault::Store(MEMBERS[0], StoreFault::Refusal));
        simulation.commit_bytes(SEGMENT_BYTES);
        simulation.wait_until(60, |simulation| simulation.get_trimmed_lsn() > Lsn(0));
    }),
    ("offload by the peers", |simulation| {
        for &node in &MEMBERS[1..] {
            simulation.set_node_disk_budget(node, 150);
            simulation.wait_until(60, |simulation| {
                simulation.get_disk_range(node, TIMELINE).start == Lsn(END_LSN)
            });
            simulation.set_node_disk_budget(node, 1 << 30);
        }
    }),
];

/// Returns what `node` serves of `range` in one reply.
pub(crate) fn read_bytes(simulation: &mut Simulation, node: NodeId, range: Range<u64>) -> Vec<u8> {
    let offset = simulation.get_faulty_read_data().len();
    let read = Read {
        request_id: 0,
        lsn: Lsn(range.start),
        max_bytes: (range.end - range.start) as u32,
    };
    simulation.send_faulty_request_to(node, TIMELINE, RequestBody::Read(read));
    simulation.run_seconds(2);
    simulation.get_faulty_read_data()[offset..].to_vec()
}

#[test]
fn false_requests_of_a_tenant_change_nothing_whatever_fails_afterwards() {
    let mut seed = 0;
    for (attack_name, appends) in list_attacks() {
        for (fault_name, apply_fault) in FAULTS.into_iter().cycle().take(3 * FAULTS.len()) {
            seed += 1;
            println!("seed {seed}, attack {attack_name:?}, fault {fault_name:?}");
            let mut simulation = start_scenario(seed);
            simulation.snapshot_disk(MEMBERS[1]);
            simulation.commit_bytes(END_LSN);
            simulation.run_seconds(1);
            let expected = read_bytes(&mut simulation, MEMBERS[0], 0..END_LSN);
            assert_eq!(expected.len() as u64, END_LSN);
            cut_from_peers(&mut simulation, MEMBERS[0]);
            let request_count = send_attack(&mut simulation, &appends);
            assert_eq!(
                simulation.get_count("refusal.UntrustedTenant"),
                request_count
            );
            for node in MEMBERS {
                assert_eq!(simulation.get_disk_range(node, TIMELINE).end, Lsn(END_LSN));
            }
            apply_fault(&mut simulation);
            simulation.run_seconds([0, 1, 20][seed as usize % 3]);
            simulation.check_recovery();
            // The correct writer has not even been fenced.
            simulation.commit_bytes(1500);
            simulation.check_convergence();
            for node in [MEMBERS[0], MEMBERS[1]] {
                assert!(simulation.has_committed_content(node, TIMELINE));
                assert_eq!(read_bytes(&mut simulation, node, 0..END_LSN), expected);
            }
        }
    }
}

/// The same requests do harm if the operator trusts the tenant, and the checker detects that.
#[test]
#[should_panic(expected = "P1: ")]
fn known_issue_second_content_of_a_trusted_writer_makes_replicas_differ() {
    let mut simulation = start_trusting_scenario(0);
    simulation.commit_bytes(END_LSN);
    send_attack(&mut simulation, &list_attacks()[3].1);
    simulation.run_seconds(5);
}

/// Only the first member has the bytes that it serves.
#[test]
#[should_panic(expected = "P1: ")]
fn known_issue_false_commit_of_a_trusted_writer_is_believed() {
    let mut simulation = start_trusting_scenario(0);
    simulation.commit_bytes(END_LSN);
    cut_from_peers(&mut simulation, MEMBERS[0]);
    send_attack(&mut simulation, &list_attacks()[0].1);
    read_bytes(&mut simulation, MEMBERS[0], END_LSN..END_LSN + 8);
}

#[test]
fn tenant_cannot_replace_acknowledged_bytes_on_a_lagging_replica() {
    let (mut simulation, lagging) = (start_scenario(0), MEMBERS[0]);
    simulation.add_fault(Fault::Isolation(lagging));
    simulation.commit_bytes(END_LSN);
    // The restart discards the append in flight.
    simulation.stop_node(WRITER, Shutdown::Crash);
    simulation.restart_node(lagging, Shutdown::Crash);
    simulation.stop_node(BROKER, Shutdown::Crash);
    cut_from_peers(&mut simulation, lagging);
    simulation.remove_fault(Fault::Isolation(lagging));
    let request_count = send_attack(&mut simulation, &list_attacks()[6].1);
    simulation.wait_until(5, |simulation| {
        simulation.get_count("refusal.UntrustedTenant") == request_count
    });
    assert_eq!(simulation.get_disk_range(lagging, TIMELINE).end, Lsn(0));
    simulation.check_recovery();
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
