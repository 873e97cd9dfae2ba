use bytes::Bytes;

use super::fixture::*;
use crate::protocol::{ReplyBody, RequestBody};
use crate::{NodeId, Term};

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
