//! Which reports count as a PostgreSQL timeline's ingestion, also while its replicas hibernate.

use std::time::Duration;

use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionState, ReplyBody, RequestBody, SessionRole,
};
use walbroker_core::{FormatLevel, TenantId, TimelineId, WriterKind};

use super::fixture::*;
use super::postgres_writers::{create_postgres_timeline, request_vote};
use crate::SessionId;

fn send_report(
    cluster: &mut Cluster,
    session: SessionId,
    timeline: TimelineId,
    condition: IngestionCondition,
) {
    let gateway = None;
    let report = Box::new(IngestionReport { gateway, condition });
    cluster.send_timeline_request(session, timeline, RequestBody::ReportIngestion(report));
}

fn fetch_ingestion_state(cluster: &mut Cluster, timeline: TimelineId) -> IngestionState {
    let session = cluster.open_client(NODES[0]);
    cluster.send_timeline_request(session, timeline, RequestBody::GetIngestion);
    match cluster.take_replies(session).remove(0) {
        ReplyBody::Ingestion(status) => status.state,
        reply => panic!("{reply:?}"),
    }
}

fn is_listed(cluster: &mut Cluster, timeline: TimelineId) -> bool {
    cluster.nodes[0].update_observations(cluster.now);
    let facts = cluster.nodes[0].inspect_health(cluster.now, &[]);
    facts.absent_ingestions.contains_key(&timeline)
}

#[test]
fn ingested_replica_hibernates_and_still_shows_the_end_of_the_reports() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    for node in &mut cluster.nodes {
        node.context.settings.hibernation_delay = Some(Duration::from_secs(1));
    }
    let session = cluster.open_client(NODES[0]);
    for _ in 0..20 {
        send_report(
            &mut cluster,
            session,
            timeline,
            IngestionCondition::Streaming(0),
        );
        cluster.run_millis(1000);
        assert_eq!(
            fetch_ingestion_state(&mut cluster, timeline),
            IngestionState::Streaming
        );
        assert!(!is_listed(&mut cluster, timeline));
    }
    assert!(
        cluster.nodes[0]
            .find_hibernating_progress(timeline)
            .is_some()
    );
    cluster.run_millis(2000);
    assert_eq!(
        fetch_ingestion_state(&mut cluster, timeline),
        IngestionState::Absent
    );
    assert!(!is_listed(&mut cluster, timeline));
    cluster.run_millis(2000);
    assert!(is_listed(&mut cluster, timeline));
    assert!(
        cluster.nodes[0]
            .find_hibernating_progress(timeline)
            .is_some()
    );
}

#[test]
fn only_the_streaming_session_ends_its_report_and_no_tenant_starts_one() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    let tenant = Some(TenantId(0));
    let untrusted = cluster.open_session(NODES[0], SessionRole::Client { tenant });
    let [first, second] = [(); 2].map(|()| cluster.open_client(NODES[0]));
    let (streaming, failed) = (
        IngestionCondition::Streaming(0),
        IngestionCondition::Failed("ä".repeat(999)),
    );
    for (session, condition, expected) in [
        (untrusted, &streaming, IngestionState::Absent),
        (first, &streaming, IngestionState::Streaming),
        (second, &failed, IngestionState::Streaming),
        (first, &failed, IngestionState::Absent),
        (second, &streaming, IngestionState::Streaming),
    ] {
        send_report(&mut cluster, session, timeline, condition.clone());
        assert_eq!(fetch_ingestion_state(&mut cluster, timeline), expected);
    }
    cluster.nodes[0].close_session(second);
    assert_eq!(
        fetch_ingestion_state(&mut cluster, timeline),
        IngestionState::Absent
    );
}

#[test]
fn timeline_that_an_earlier_release_has_written_last_is_not_absent() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    for (term, kind, expected) in [
        (1, WriterKind::Generic, false),
        (2, WriterKind::Postgres { has_module: true }, true),
        (3, WriterKind::StoppedPostgres, false),
    ] {
        cluster.nodes[0].context.format_level = FormatLevel::POSITIONAL;
        request_vote(&mut cluster, term, kind);
        cluster.nodes[0].context.format_level = FormatLevel::TAGGED;
        cluster.run_millis(6000);
        assert_eq!(is_listed(&mut cluster, timeline), expected, "{kind:?}");
    }
}
