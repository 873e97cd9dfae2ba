use bytes::Bytes;
use walbroker_core::protocol::{ReplyBody, RequestBody};
use walbroker_core::{Lsn, NodeId, Term};

use super::fixture::*;
use crate::SessionId;

fn request_vote(cluster: &mut Cluster, node: NodeId, term: u64) -> Bytes {
    let session = cluster.open_client(node);
    cluster.send_request(session, build_vote(term));
    match cluster.take_replies(session).pop() {
        Some(ReplyBody::Voted(state)) => state.signed_vote,
        reply => panic!("expected a vote of node {node}, but received {reply:?}"),
    }
}

#[test]
fn only_an_unchanged_vote_of_a_peer_for_the_term_confirms_an_election() {
    let mut cluster = Cluster::start();
    cluster.isolate_nodes(&NODES);
    let [earlier_vote, own_vote, vote] = [(1, 1), (0, 2), (1, 2)]
        .map(|(index, term)| request_vote(&mut cluster, NODES[index], term));
    let session = cluster.open_client(NODES[0]);
    let mut is_confirmed_by = |vote: Bytes| {
        let mut body = build_announcement(2, 0);
        if let RequestBody::Elected(elected) = &mut body {
            elected.signed_votes.push(vote);
        }
        cluster.send_request(session, body);
        cluster.run_millis(500);
        cluster.fetch_state(NODES[0], TIMELINE).progress.term == Term(2)
    };
    assert!(!is_confirmed_by(earlier_vote) && !is_confirmed_by(own_vote));
    for index in 0..vote.len() {
        let mut changed = vote.to_vec();
        changed[index] ^= 1;
        assert!(!is_confirmed_by(changed.into()) && !is_confirmed_by(vote.slice(..index)));
    }
    assert!(is_confirmed_by(vote));
}

fn take_forwarded_message(cluster: &mut Cluster, session: SessionId, peer: NodeId) -> Bytes {
    let mut replies = cluster.take_replies(session).into_iter().rev();
    let message = replies.find_map(|reply| match reply {
        ReplyBody::Forward(forward) if forward.peer == peer => Some(forward.message),
        _ => None,
    });
    message.expect("the replica has a message for the peer")
}

#[test]
fn forwarded_acknowledgement_counts_only_unaltered_and_for_the_same_content() {
    for (peer_data, expected_lsn) in [(vec![0; 100], 100), (vec![0; 40], 40), (vec![1; 100], 0)] {
        let mut cluster = Cluster::start();
        let sessions = cluster.open_writer();
        cluster.isolate_nodes(&NODES);
        for (session, data) in sessions.into_iter().zip([vec![0; 100], peer_data]) {
            let mut body = build_append();
            if let RequestBody::Append(append) = &mut body {
                (append.commit_lsn, append.data) = (Lsn(data.len() as u64), data.into());
            }
            cluster.send_request(session, body);
        }
        cluster.run_millis(500);
        let request = take_forwarded_message(&mut cluster, sessions[0], NODES[1]);
        cluster.send_request(sessions[1], RequestBody::Forwarded(request));
        let answer = take_forwarded_message(&mut cluster, sessions[1], NODES[0]);
        let mut send_answer = |message| {
            cluster.send_request(sessions[0], RequestBody::Forwarded(message));
            cluster.fetch_state(NODES[0], TIMELINE).progress.commit_lsn
        };
        for index in 0..answer.len() {
            let mut altered = answer.to_vec();
            altered[index] ^= 1;
            assert_eq!(send_answer(altered.into()), Lsn(0));
            assert_eq!(send_answer(answer.slice(..index)), Lsn(0));
        }
        assert_eq!(send_answer(answer), Lsn(expected_lsn));
    }
}
