//! A log node whose process was paused.

use std::time::Duration;

use walbroker_catalog::TimelineRequest;
use walbroker_core::protocol::{Request, RequestBody, SessionRole};
use walbroker_core::{Instant, TimelineId};
use walbroker_log_node_core::{Action, SessionId};

use crate::fixture::*;

#[test]
fn pause_beyond_the_session_timeouts_ends_the_sessions_without_a_reply() {
    for (pause_millis, is_expired) in [(3900, false), (4000, true)] {
        let (timeline, session) = (TimelineId::from(1), SessionId(1));
        let catalog = build_catalog(&[TimelineRequest::new(timeline)]);
        let mut node = start_node(LOG_NODES[0], &catalog);
        let hello = build_hello(LOG_NODES[0], SessionRole::Client { tenant: None });
        node.open_session(Instant::ZERO, session, &hello).unwrap();
        let now = Instant::ZERO + Duration::from_millis(pause_millis);
        node.start_iteration(now);
        let body = RequestBody::GetState;
        node.handle_requests(now, session, vec![Request { timeline, body }]);
        if node.poll_write_batch().is_some() {
            node.handle_write_synced(now, get_disk_usage());
        }
        let (_, responses) = node.poll_responses().unwrap();
        let has_reply = responses
            .iter()
            .any(|response| response.get_timeline().is_some());
        let is_closed = std::iter::from_fn(|| node.poll_action())
            .any(|action| matches!(action, Action::ReopenSessions(closed) if closed == [session]));
        assert_eq!((has_reply, is_closed), (!is_expired, is_expired));
    }
}
