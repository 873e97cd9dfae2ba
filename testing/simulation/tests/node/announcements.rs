//! When a writer tells the replicas about a commit.

use std::time::Duration;

use walbroker_core::links::LinkEvent;
use walbroker_core::protocol::{Flushed, ReplyBody, Response};
use walbroker_core::{Lsn, MembershipVersion, Term, TimelineId};

use crate::fixture::LOG_NODES;
use crate::fleet::{Fleet, Timeline};

#[test]
fn commit_that_an_append_has_carried_does_not_hasten_the_next_announcement() {
    let mut fleet = Fleet::start(vec![Timeline::default()]);
    let (timeline, start_time, writer) = (TimelineId::from(0), fleet.now, &mut fleet.writers[0]);
    for millis in [0, 1] {
        let now = start_time + Duration::from_millis(millis);
        assert_eq!(
            writer.append_data(now, timeline, "x".into()),
            Ok(Lsn(millis + 1))
        );
        writer.links_mut();
        for node in LOG_NODES {
            let body = ReplyBody::Flushed(Flushed {
                membership_version: MembershipVersion(1),
                term: Term(1),
                flush_lsn: Lsn(millis + 1),
            });
            let responses = vec![Response::Reply { timeline, body }];
            writer.handle_link_event(now, node, LinkEvent::Responses(responses));
        }
    }
    let are_due = [2, 3].map(|millis| {
        writer.handle_tick(start_time + Duration::from_millis(millis));
        writer.has_due_announcements()
    });
    assert_eq!(are_due, [false, true]);
}
