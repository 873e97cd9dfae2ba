use walbroker_core::links::LinkEvent;
use walbroker_core::protocol::{Alarm, Fetched, ReplyBody, RequestBody, Response};
use walbroker_core::{Lsn, Term};

use super::fixture::*;

/// Only two lost disks let a later term drop committed bytes.
#[test]
fn replica_keeps_committed_bytes_that_a_later_term_lacks() {
    let mut cluster = Cluster::start();
    let sessions = cluster.open_writer();
    for session in sessions {
        cluster.send_request(session, build_append());
    }
    cluster.run_millis(500);
    let mut state = cluster.fetch_state(NODES[1], TIMELINE);
    state.history = state.history.start_term(Term(2), Lsn(40));
    let progress = &mut state.progress;
    (progress.term, progress.flush_lsn, progress.commit_lsn) = (Term(2), Lsn(40), Lsn(40));
    let offer_shorter_log = |cluster: &mut Cluster| {
        let (state, lsn, data) = (state.clone(), Lsn(40), Default::default());
        let body = ReplyBody::Fetched(Box::new(Fetched {
            state,
            lsn,
            data,
            pause_micros: 0,
        }));
        let responses = vec![Response::Reply {
            timeline: TIMELINE,
            body,
        }];
        cluster.send_link_event((NODES[0], NODES[1]), LinkEvent::Responses(responses));
        let own_state = cluster.fetch_state(NODES[0], TIMELINE);
        (own_state.progress.flush_lsn, own_state.alarm)
    };
    assert_eq!(
        offer_shorter_log(&mut cluster),
        (Lsn(100), Some(Alarm::LogLost))
    );
    cluster.send_request(sessions[0], RequestBody::ResetObservedCommit(Lsn(40)));
    assert_eq!(offer_shorter_log(&mut cluster), (Lsn(40), None));
    // Subscribers learn of the repair from the next elected term.
    let promise = cluster.fetch_state(NODES[0], TIMELINE).promise;
    assert_eq!(promise.term, Term::from_repair_epoch(1));
}

#[test]
fn repair_starts_an_epoch_without_the_alarm_only_if_it_gives_up_a_commit() {
    for (witnessed_lsn, expected_epoch) in [(Lsn(0), 0), (Lsn(24), 1)] {
        let mut cluster = Cluster::start();
        let sessions = cluster.open_writer();
        let node = &mut cluster.nodes[0];
        node.update_replica(TIMELINE, |replica, _| {
            replica.observed_commit.lsn = witnessed_lsn
        });
        cluster.send_request(sessions[0], RequestBody::ResetObservedCommit(Lsn(0)));
        let promise = cluster.fetch_state(NODES[0], TIMELINE).promise;
        assert_eq!(promise.term.find_repair_epoch(), Some(expected_epoch));
    }
}
