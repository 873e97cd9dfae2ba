use walbroker_core::protocol::ReplicaState;
use walbroker_core::{Lsn, Term, TimelineId};

use super::fixture::*;

const TIMELINE_COUNT: u128 = 1500;

#[test]
fn probes_commit_a_limited_number_of_tails_and_recovery_the_rest() {
    let mut cluster = Cluster::start_with_timelines(TIMELINE_COUNT);
    let timelines = (1..=TIMELINE_COUNT).map(TimelineId::from);
    let sessions = NODES.map(|node| cluster.open_client(node));
    for body in [build_vote(1), build_announcement(1, 0), build_append()] {
        for timeline in timelines.clone() {
            for session in sessions {
                cluster.send_timeline_request(session, timeline, body.clone());
            }
        }
    }
    let mut count_committed = |millis, min_term| {
        cluster.run_millis(millis);
        let states = timelines
            .clone()
            .map(|id| cluster.fetch_state(NODES[0], id));
        let is_committed = |state: &ReplicaState| {
            state.progress.commit_lsn == Lsn(100) && state.promise.term >= Term(min_term)
        };
        states.filter(is_committed).count()
    };
    assert_eq!(count_committed(100, 1), 1000);
    assert_eq!(count_committed(0, 2), 0, "a probe fences nobody");
    assert_eq!(count_committed(3000, 1), TIMELINE_COUNT as usize);
}

#[test]
fn writer_is_not_fenced_while_its_frame_arrives_unless_that_takes_minutes() {
    for (transfer_seconds, is_fenced) in [(30, false), (130, true)] {
        let mut cluster = Cluster::start();
        let sessions = cluster.open_writer();
        cluster.send_request(sessions[0], build_append());
        for _ in 0..transfer_seconds * 10 {
            cluster.run_millis(100);
            for (node, session) in cluster.nodes.iter_mut().zip(sessions) {
                node.record_slow_frame(cluster.now, session);
            }
        }
        let term = cluster.fetch_state(NODES[0], TIMELINE).promise.term;
        assert_eq!(term > Term(1), is_fenced);
        cluster.run_millis(5000);
        assert!(cluster.fetch_state(NODES[0], TIMELINE).promise.term > Term(1));
    }
}
