//! Only the winner of a term appends in it.

use walbroker_core::protocol::{Candidacy, Refusal, ReplyBody, RequestBody, TermPromise};
use walbroker_core::{Lsn, Term, WriterId};

use super::fixture::*;

/// Gives a vote or an announcement to a candidate that fences nobody.
fn assign_to_rival(mut body: RequestBody) -> RequestBody {
    let rival = (WriterId(99), Candidacy::TailRecovery);
    match &mut body {
        RequestBody::Vote(vote) => (vote.writer, vote.candidacy) = rival,
        RequestBody::Elected(elected) => (elected.writer, elected.candidacy) = rival,
        _ => panic!("{body:?} names no writer"),
    }
    body
}

#[test]
fn no_reply_shows_a_client_the_id_of_another_writer() {
    let mut cluster = Cluster::start();
    cluster.open_writer();
    let session = cluster.open_client(NODES[0]);
    let votes = [1, 2].map(|term| assign_to_rival(build_vote(term)));
    for body in [RequestBody::GetState].into_iter().chain(votes) {
        cluster.send_request(session, body);
        let promises: Vec<TermPromise> = match cluster.take_replies(session).remove(0) {
            ReplyBody::State(state) | ReplyBody::Voted(state) => {
                vec![state.promise, state.writer_promise]
            }
            ReplyBody::Refused(refused) => match refused.refusal {
                Refusal::StaleTerm { writer_promise, .. } => vec![writer_promise],
                refusal => panic!("unexpected refusal: {refusal}"),
            },
            reply => panic!("unexpected reply {reply:?}"),
        };
        assert!(
            promises
                .iter()
                .all(|promise| promise.writer != Some(WriterId(1)))
        );
    }
}

#[test]
fn append_needs_an_announcement_even_while_no_writer_is_attached() {
    let mut cluster = Cluster::start();
    cluster.open_writer();
    cluster.replace_disk(NODES[0]);
    cluster.run_millis(1000);
    let session = cluster.open_client(NODES[0]);
    cluster.send_request(session, build_append());
    let progress = cluster.fetch_state(NODES[0], TIMELINE).progress;
    assert!(progress.is_verified);
    assert_eq!((progress.term, progress.flush_lsn), (Term(1), Lsn(0)));
}

#[test]
fn announcement_of_the_followed_term_under_another_id_is_refused() {
    let mut cluster = Cluster::start();
    let writer_session = cluster.open_writer()[0];
    let session = cluster.open_client(NODES[0]);
    cluster.send_request(session, assign_to_rival(build_announcement(1, 0)));
    for (session, expected_lsn) in [(session, 0), (writer_session, 100)] {
        cluster.send_request(session, build_append());
        let progress = cluster.fetch_state(NODES[0], TIMELINE).progress;
        assert_eq!(progress.flush_lsn, Lsn(expected_lsn));
    }
}

#[test]
fn winner_appends_on_a_replica_that_has_voted_for_the_loser_and_fetched_the_term() {
    let mut cluster = Cluster::start();
    let sessions = NODES.map(|node| cluster.open_client(node));
    cluster.send_request(sessions[0], assign_to_rival(build_vote(1)));
    for body in [build_vote(1), build_announcement(1, 0)] {
        for &session in &sessions[1..] {
            cluster.send_request(session, body.clone());
        }
    }
    cluster.send_request(sessions[0], RequestBody::Recover(Term(1)));
    cluster.run_millis(1000);
    assert_eq!(
        cluster.fetch_state(NODES[0], TIMELINE).progress.term,
        Term(1)
    );
    for body in [build_announcement(1, 0), build_append()] {
        cluster.send_request(sessions[0], body);
    }
    assert_eq!(
        cluster.fetch_state(NODES[0], TIMELINE).progress.flush_lsn,
        Lsn(100)
    );
}
