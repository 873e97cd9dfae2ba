use walbroker_core::protocol::{Candidacy, ReplyBody, RequestBody, Vote};
use walbroker_core::{MembershipVersion, NodeId, Term, WriterId};

use super::fixture::*;

/// Opens a writer at term 1. Then `voters` vote for an opening at term 5, which is never announced.
fn start_with_unannounced_opening(voters: &[NodeId]) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.open_writer();
    for &node in voters {
        let session = cluster.open_client(node);
        cluster.send_request(session, build_vote(5));
    }
    cluster
}

/// Returns which nodes vote for the first writer, after it has repeated its request twice.
fn request_reopening(cluster: &mut Cluster) -> [bool; 3] {
    let vote = Vote {
        membership_version: MembershipVersion(1),
        term: Term(6),
        writer: WriterId(1),
        candidacy: Candidacy::Reopen(Term(1)),
    };
    let sessions = NODES.map(|node| cluster.open_client(node));
    for session in [sessions; 3].concat() {
        cluster.send_request(session, RequestBody::Vote(vote));
    }
    sessions.map(|session| {
        matches!(
            cluster.take_replies(session).pop(),
            Some(ReplyBody::Voted(_))
        )
    })
}

fn rebuild_node(cluster: &mut Cluster, node: NodeId) {
    cluster.replace_disk(node);
    cluster.run_millis(1000);
    assert!(cluster.fetch_state(node, TIMELINE).progress.is_verified);
}

#[test]
fn promise_is_withdrawn_once_a_peer_can_no_longer_vote_for_its_opening() {
    for voter_count in [1, 2] {
        let mut cluster = start_with_unannounced_opening(&NODES[..voter_count]);
        assert_eq!(request_reopening(&mut cluster), [true; 3]);
    }
}

#[test]
fn unanimous_opening_fences_the_writer_after_every_disk_is_replaced() {
    let mut cluster = start_with_unannounced_opening(&NODES);
    for node in NODES {
        rebuild_node(&mut cluster, node);
    }
    assert_eq!(request_reopening(&mut cluster), [false; 3]);
}

#[test]
fn unanimous_opening_fences_the_writer_after_a_recovery_from_one_peer() {
    let mut cluster = start_with_unannounced_opening(&NODES);
    cluster.isolate_nodes(&NODES[2..]);
    cluster.exclude_node(NODES[2]);
    cluster.deliver_catalog(&NODES[..2]);
    cluster.run_millis(500);
    rebuild_node(&mut cluster, NODES[0]);
    assert_eq!(request_reopening(&mut cluster), [false; 3]);
}
