use walbroker_core::Lsn;
use walbroker_core::protocol::{ReplyBody, RequestBody, SessionRole};

use super::fixture::*;

/// A client matches these replies by their order, and must get no state that predates its request.
#[test]
fn refusal_does_not_overtake_a_state_that_waits_for_a_sync() {
    let mut cluster = Cluster::start();
    let writer_sessions = cluster.open_writer();
    let tenant = cluster
        .catalog
        .get_timeline(TIMELINE)
        .map(|spec| spec.tenant);
    let session = cluster.open_session(NODES[0], SessionRole::Client { tenant });
    cluster.held_syncs.insert(NODES[0]);
    cluster.send_request(writer_sessions[0], build_append());
    cluster.send_request(session, RequestBody::GetState);
    cluster.send_request(session, RequestBody::ResetObservedCommit(Lsn(0)));
    cluster.held_syncs.clear();
    cluster.run_millis(50);
    let replies = cluster.take_replies(session);
    assert!(
        matches!(replies[..], [ReplyBody::State(_), ReplyBody::Refused(_)]),
        "{replies:?}"
    );
}
