//! Who may open a PostgreSQL timeline, and what its state says of that writer.

use walbroker_catalog::{Change, ConsumerSpec};
use walbroker_core::protocol::{Refusal, ReplyBody, RequestBody};
use walbroker_core::{FormatLevel, Lsn, TimelineId, WriterId, WriterKind};

use super::fixture::*;

const POSTGRES_TIMELINE: TimelineId = TimelineId {
    high: 1 << 62,
    low: 1 << 32,
};

pub(super) fn create_postgres_timeline(cluster: &mut Cluster) -> TimelineId {
    create_postgres_timeline_with_id(cluster, POSTGRES_TIMELINE)
}

pub(super) fn create_postgres_timeline_with_id(
    cluster: &mut Cluster,
    id: TimelineId,
) -> TimelineId {
    let mut spec = cluster.catalog.get_timeline(TIMELINE).unwrap();
    (spec.id, spec.consumer) = (id, ConsumerSpec::NONE);
    spec.start_lsn = Lsn(spec.segment_size.to_bytes());
    assert!(spec.is_postgres());
    let change = Change::CreateTimeline(spec);
    cluster.catalog.apply_changes([change]).unwrap();
    cluster.deliver_catalog(&NODES);
    cluster.run_millis(100);
    spec.id
}

pub(super) fn request_vote(cluster: &mut Cluster, term: u64, kind: WriterKind) -> ReplyBody {
    request_timeline_vote(cluster, POSTGRES_TIMELINE, term, kind)
}

pub(super) fn request_timeline_vote(
    cluster: &mut Cluster,
    timeline: TimelineId,
    term: u64,
    kind: WriterKind,
) -> ReplyBody {
    let mut request = build_vote(term);
    if let RequestBody::Vote(vote) = &mut request {
        vote.writer = WriterId::with_kind(kind, u64::MAX - term);
    }
    let session = cluster.open_client(NODES[0]);
    cluster.send_timeline_request(session, timeline, request);
    cluster.take_replies(session).remove(0)
}

#[test]
fn generic_writer_gets_no_promise_once_the_cluster_is_upgraded() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    // An `ingest` of version 0.5.0 is a generic writer.
    cluster.nodes[0].context.format_level = FormatLevel::POSITIONAL;
    let reply = request_vote(&mut cluster, 1, WriterKind::Generic);
    assert!(matches!(reply, ReplyBody::Voted(_)), "{reply:?}");

    cluster.nodes[0].context.format_level = FormatLevel::TAGGED;
    for (term, has_module) in [(2, true), (3, false)] {
        let kind = WriterKind::Postgres { has_module };
        let reply = request_vote(&mut cluster, term, kind);
        assert!(matches!(reply, ReplyBody::Voted(_)), "{reply:?}");
        let reply = request_vote(&mut cluster, 9, WriterKind::Generic);
        assert!(
            matches!(&reply, ReplyBody::Refused(refused) if matches!(refused.refusal, Refusal::Malformed(_))),
            "{reply:?}"
        );
        let session = cluster.open_client(NODES[0]);
        cluster.send_timeline_request(session, timeline, RequestBody::GetState);
        let ReplyBody::State(state) = cluster.take_replies(session).remove(0) else {
            panic!("expected a state");
        };
        assert_eq!(state.promise, state.writer_promise);
        // A client sees the kind, and none of the random bits.
        let expected = (term, Some(WriterId::with_kind(kind, 0)));
        assert_eq!((state.promise.term.0, state.promise.writer), expected);
    }
}
