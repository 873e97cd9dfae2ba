use walbroker_core::Lsn;
use walbroker_core::protocol::{Refusal, ReplyBody};

use super::fixture::*;
use crate::SessionId;

/// Announces term 2 like a correct writer, which repeats that only after a refusal. Returns the last
/// acknowledged LSN.
fn complete_announcement(cluster: &mut Cluster, session: SessionId) -> Option<Lsn> {
    cluster.isolate_nodes(&[]);
    cluster.run_millis(250);
    let mut replies = cluster.take_replies(session);
    if replies
        .iter()
        .any(|reply| matches!(reply, ReplyBody::Refused(_)))
    {
        cluster.send_request(session, build_announcement(2, 100));
        replies = cluster.take_replies(session);
    }
    match replies.pop()? {
        ReplyBody::Flushed(flushed) => Some(flushed.flush_lsn),
        _ => None,
    }
}

/// The copy arrives while the replica waits for the adopted log, at once or after a delay.
#[test]
fn late_announcement_on_an_abandoned_session_does_not_block_the_opening() {
    for delay_millis in [500, 0] {
        let mut cluster = Cluster::start();
        let sessions = cluster.open_writer();
        cluster.send_request(sessions[1], build_append());
        for session in sessions.into_iter().rev() {
            cluster.send_request(session, build_vote(2));
        }
        cluster.isolate_nodes(&NODES[..1]);
        cluster.send_request(sessions[1], build_announcement(2, 100));
        cluster.run_millis(delay_millis);
        let new_session = cluster.open_client(NODES[0]);
        cluster.send_request(new_session, build_announcement(2, 100));
        assert_eq!(cluster.take_replies(new_session).len(), 1);
        cluster.send_request(sessions[0], build_announcement(2, 100));
        assert_eq!(
            complete_announcement(&mut cluster, new_session),
            Some(Lsn(100))
        );
    }
}

#[test]
fn refused_writer_learns_when_the_replica_is_verified() {
    let mut cluster = Cluster::start();
    cluster.open_writer();
    cluster.isolate_nodes(&NODES);
    cluster.replace_disk(NODES[0]);
    let session = cluster.open_client(NODES[0]);
    cluster.send_request(session, build_vote(2));
    cluster.isolate_nodes(&[]);
    cluster.run_millis(1000);
    let refusals = cluster
        .take_replies(session)
        .into_iter()
        .map(|reply| match reply {
            ReplyBody::Refused(refused) => refused.refusal,
            reply => panic!("expected a refusal: {reply:?}"),
        });
    assert_eq!(
        Vec::from_iter(refusals),
        [Refusal::Unverified, Refusal::NotElected]
    );
}

#[test]
fn repeated_announcement_keeps_the_appends_after_the_first() {
    let mut cluster = Cluster::start();
    let session = cluster.open_client(NODES[0]);
    cluster.held_syncs.extend(&NODES[1..]);
    let announcement = build_announcement(1, 0);
    for body in [announcement.clone(), build_append(), announcement] {
        cluster.send_request(session, body);
    }
    cluster.held_syncs.clear();
    cluster.run_millis(250);
    let reply = cluster.take_replies(session).pop();
    assert!(
        matches!(reply, Some(ReplyBody::Flushed(flushed)) if flushed.flush_lsn == Lsn(100)),
        "{reply:?}"
    );
}
