//! Which reports count as a PostgreSQL timeline's ingestion, also while its replicas hibernate.

use std::time::Duration;

use walbroker_catalog::{Change, DatabaseServer, DatabaseSpec};
use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionState, ReplyBody, RequestBody, SessionRole,
};
use walbroker_core::timeouts::INGESTION_REPORT_LIFETIME;
use walbroker_core::{FormatLevel, TenantId, TimelineId, WriterId, WriterKind};
use walbroker_health::{AbsenceKind, MAX_ABSENT_INGESTION_COUNT};

use super::fixture::*;
use super::postgres_writers::{
    create_postgres_timeline, create_postgres_timeline_with_id, request_timeline_vote, request_vote,
};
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

/// Returns the state with which a health report lists `timeline`.
fn find_listed_state(cluster: &mut Cluster, timeline: TimelineId) -> Option<IngestionState> {
    cluster.nodes[0].update_observations(cluster.now);
    let facts = cluster.nodes[0].inspect_health(cluster.now, &[]);
    Some(match facts.absent_ingestions.get(&timeline)?.kind {
        AbsenceKind::Stopped => IngestionState::Stopped,
        AbsenceKind::Unknown => IngestionState::Unknown,
        AbsenceKind::Absent => IngestionState::Absent,
    })
}

fn is_listed(cluster: &mut Cluster, timeline: TimelineId) -> bool {
    find_listed_state(cluster, timeline) == Some(IngestionState::Absent)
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
fn absence_is_listed_after_an_inspection_between_the_expiry_of_a_report_and_the_next_tick() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    let session = cluster.open_client(NODES[0]);
    let condition = IngestionCondition::Streaming(0);
    send_report(&mut cluster, session, timeline, condition);
    cluster.now = cluster.now + INGESTION_REPORT_LIFETIME;
    assert!(!is_listed(&mut cluster, timeline));
    cluster.run_millis(3000);
    assert!(is_listed(&mut cluster, timeline));
}

#[test]
fn tenant_gets_the_state_without_the_error() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    let reporter = cluster.open_client(NODES[0]);
    let condition = IngestionCondition::Failed("cannot read /etc/passwords/shop".into());
    send_report(&mut cluster, reporter, timeline, condition);
    for tenant in [None, Some(TenantId(0))] {
        let session = cluster.open_session(NODES[0], SessionRole::Client { tenant });
        cluster.send_timeline_request(session, timeline, RequestBody::GetIngestion);
        let ReplyBody::Ingestion(status) = cluster.take_replies(session).remove(0) else {
            panic!("expected the status");
        };
        assert_eq!(status.state, IngestionState::Absent);
        assert_eq!(status.report.is_some(), tenant.is_none());
    }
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
fn timeline_that_an_earlier_release_has_written_last_is_unknown() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    for (term, kind, expected) in [
        (1, WriterKind::Generic, Some(IngestionState::Unknown)),
        (
            2,
            WriterKind::Postgres { has_module: true },
            Some(IngestionState::Absent),
        ),
        (3, WriterKind::StoppedPostgres, None),
    ] {
        cluster.nodes[0].context.format_level = FormatLevel::POSITIONAL;
        request_vote(&mut cluster, term, kind);
        cluster.nodes[0].context.format_level = FormatLevel::TAGGED;
        cluster.run_millis(6000);
        assert_eq!(
            find_listed_state(&mut cluster, timeline),
            expected,
            "{kind:?}"
        );
    }
}

#[test]
fn stopped_database_is_unknown_unless_a_gateway_finds_its_server_down() {
    let mut cluster = Cluster::start();
    let timeline = create_postgres_timeline(&mut cluster);
    // The replicas would withdraw a promise that only one of them has made.
    for node in NODES {
        let mut request = build_vote(1);
        if let RequestBody::Vote(vote) = &mut request {
            vote.writer = WriterId::with_kind(WriterKind::StoppedPostgres, 1);
        }
        let session = cluster.open_client(node);
        cluster.send_timeline_request(session, timeline, request);
    }
    let server = DatabaseServer {
        pool: "default".into(),
        host: "db-1".into(),
        port: 5432,
        user: "postgres".into(),
        application_name: "walbroker".into(),
        has_tls: true,
        allows_plaintext: false,
        allows_missing_module: false,
    };
    let sessions = [(); 2].map(|()| cluster.open_client(NODES[0]));
    let down = IngestionCondition::Down("refused".into());
    let unreachable = IngestionCondition::Unreachable("no route".into());
    let failed = IngestionCondition::Failed("wrong password".into());
    let (unknown, absent) = (Some(IngestionState::Unknown), Some(IngestionState::Absent));
    let stopped = Some(IngestionState::Stopped);
    for (has_gateways, conditions, expected) in [
        (false, &[][..], None),
        (true, &[], unknown),
        (true, &[&down], stopped),
        (true, &[], unknown),
        (true, &[&down, &unreachable], stopped),
        (true, &[&unreachable, &unreachable], unknown),
        (true, &[&failed, &unreachable], absent),
        (false, &[], None),
        (false, &[&unreachable], unknown),
    ] {
        let change = Change::PutDatabase(DatabaseSpec {
            name: "shop".into(),
            timeline,
            server: has_gateways.then(|| server.clone()),
        });
        cluster.catalog.apply_changes([change]).unwrap();
        cluster.deliver_catalog(&NODES);
        for second in 0..10 {
            for (&session, &condition) in sessions.iter().zip(conditions) {
                send_report(&mut cluster, session, timeline, condition.clone());
            }
            cluster.run_millis(1000);
            let state = find_listed_state(&mut cluster, timeline);
            if second >= 5 {
                assert_eq!(state, expected, "{has_gateways} {conditions:?}");
                let expected = expected.unwrap_or(IngestionState::Stopped);
                assert_eq!(fetch_ingestion_state(&mut cluster, timeline), expected);
            }
        }
    }
    assert!(
        cluster.nodes[0]
            .find_hibernating_progress(timeline)
            .is_some()
    );
}

#[test]
fn unknown_timelines_hide_no_absent_one() {
    let mut cluster = Cluster::start();
    let first = create_postgres_timeline(&mut cluster);
    let mut last = first;
    cluster.nodes[0].context.format_level = FormatLevel::POSITIONAL;
    for _ in 0..MAX_ABSENT_INGESTION_COUNT + 5 {
        request_timeline_vote(&mut cluster, last, 1, WriterKind::Generic);
        last.low += 1;
        create_postgres_timeline_with_id(&mut cluster, last);
        cluster.nodes[0].context.format_level = FormatLevel::POSITIONAL;
    }
    cluster.nodes[0].context.format_level = FormatLevel::TAGGED;
    cluster.run_millis(6000);
    assert!(is_listed(&mut cluster, last));
    let facts = cluster.nodes[0].inspect_health(cluster.now, &[]);
    assert_eq!(
        facts.absent_ingestions.len(),
        MAX_ABSENT_INGESTION_COUNT + 1
    );

    // It is beyond the sample of the unknown ones.
    last.low -= 1;
    assert_eq!(find_listed_state(&mut cluster, last), None);
    let kind = WriterKind::Postgres { has_module: true };
    request_timeline_vote(&mut cluster, last, 2, kind);
    assert!(is_listed(&mut cluster, last));
}
