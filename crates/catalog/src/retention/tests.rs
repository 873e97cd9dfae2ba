use walbroker_core::{NodeId, SegmentSize};

use super::*;
use crate::testing::{build_catalog, create_timelines};
use crate::{CatalogView, Change, Decision, HoldChange, Proposal, TimelineLink, TimelineRequest};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const TENANT: TenantId = TenantId(7);
const SEGMENT_BYTES: u64 = 1 << 20;

fn to_lsn(segment_count: u64) -> Lsn {
    Lsn(segment_count * SEGMENT_BYTES)
}

fn build_request(timeline: TimelineId, consumer: Option<ConsumerSpec>) -> TimelineRequest {
    TimelineRequest {
        tenant: TENANT,
        segment_size: SegmentSize::try_from(SEGMENT_BYTES).unwrap(),
        consumer,
        ..TimelineRequest::new(timeline)
    }
}

/// `consumer` is `None` for a shard.
fn create_catalog(consumer: Option<ConsumerSpec>) -> Catalog {
    let mut catalog = build_catalog(3, 3, 1, 0);
    create_timelines(&mut catalog, &[build_request(TIMELINE, consumer)]).unwrap();
    catalog
}

/// Plans for a log with 10 stored segments, of which the consumer has made 8 durable.
fn plan_expiry(catalog: &Catalog, timeline: TimelineId, lsn: Lsn) -> (Expiry, Option<ExpiryLimit>) {
    let progress = Progress {
        commit_lsn: to_lsn(12),
        uploaded_lsn: to_lsn(10),
        page_durable_lsn: to_lsn(8) + 1,
        ..Progress::default()
    };
    catalog.plan_expiry(&catalog.get_timeline(timeline).unwrap(), &progress, lsn)
}

fn expire_segments(catalog: &mut Catalog, segment_count: u64) {
    let (expiry, _) = plan_expiry(catalog, TIMELINE, to_lsn(segment_count));
    catalog.apply_changes([Change::ExpireLog(expiry)]).unwrap();
}

fn get_start_lsn(catalog: &Catalog) -> Lsn {
    catalog.get_archive_start_lsn(&catalog.get_timeline(TIMELINE).unwrap())
}

fn build_hold(timeline: TimelineId, lsn: Lsn) -> Change {
    let name = "backup".to_owned();
    let change = HoldChange::Create { name, lsn };
    Change::ChangeHold { timeline, change }
}

fn build_policy(scope: RetentionScope, max_age_seconds: Option<u64>) -> Change {
    let policy = Some(RetentionPolicy { max_age_seconds });
    Change::SetRetentionPolicy { scope, policy }
}

#[test]
fn each_limit_lowers_the_plan_to_a_segment_boundary() {
    let (timeline, name) = (TIMELINE, "backup".to_owned());
    let mut held = create_catalog(None);
    let hold = build_hold(timeline, to_lsn(3) + 5);
    held.apply_changes([hold]).unwrap();
    let unconsumed = create_catalog(Some(ConsumerSpec::NONE));
    for (catalog, lsn, segment_count, expected) in [
        (&held, to_lsn(2) + 9, 2, None),
        (
            &held,
            to_lsn(12),
            3,
            Some(ExpiryLimit::Hold { timeline, name }),
        ),
        (
            &create_catalog(None),
            to_lsn(12),
            8,
            Some(ExpiryLimit::Consumer),
        ),
        (&unconsumed, to_lsn(12), 9, Some(ExpiryLimit::LastSegment)),
    ] {
        let (expiry, limit) = plan_expiry(catalog, timeline, lsn);
        assert_eq!((expiry.lsn, limit), (to_lsn(segment_count), expected));
    }
}

#[test]
fn archive_start_never_falls() {
    let mut catalog = create_catalog(None);
    let (late_expiry, _) = plan_expiry(&catalog, TIMELINE, to_lsn(2));
    expire_segments(&mut catalog, 5);
    let late_change = Change::ExpireLog(late_expiry);
    catalog.apply_changes([late_change]).unwrap();
    assert_eq!(get_start_lsn(&catalog), to_lsn(5));
}

#[test]
fn first_of_a_hold_and_an_expiry_in_one_batch_wins() {
    check_race_with_hold(create_catalog(Some(ConsumerSpec::NONE)), to_lsn(2));
    // A page server has no snapshot at the hold.
    check_race_with_hold(create_catalog(None), Lsn(0));
}

fn check_race_with_hold(catalog: Catalog, expected_lsn: Lsn) {
    let build_proposal = |id, change| Proposal {
        id,
        base_version: catalog.get_version(),
        changes: vec![change],
        ..Proposal::default()
    };
    let (expiry, _) = plan_expiry(&catalog, TIMELINE, to_lsn(5));
    let expiry = build_proposal(1, Change::ExpireLog(expiry));
    let hold = build_proposal(2, build_hold(TIMELINE, to_lsn(2) + 1));
    let apply_proposals = |proposals: [&Proposal; 2]| {
        let ((batch, decisions), mut next) = (catalog.plan_group(&proposals, &[]), catalog.clone());
        next.apply_batches(&[batch]).unwrap();
        (get_start_lsn(&next), decisions[1].clone())
    };
    let decision = match expected_lsn {
        Lsn(0) => Decision::Unchanged,
        _ => Decision::Applied(catalog.get_version().next()),
    };
    assert_eq!(apply_proposals([&hold, &expiry]), (expected_lsn, decision));
    let (lsn, start_lsn) = (to_lsn(2) + 1, to_lsn(5));
    let refusal = Decision::Refused(CatalogError::HoldBeforeStart { lsn, start_lsn });
    assert_eq!(apply_proposals([&expiry, &hold]), (start_lsn, refusal));
}

#[test]
fn expiry_that_was_planned_without_a_consumer_spares_the_log_of_a_new_one() {
    let mut catalog = create_catalog(Some(ConsumerSpec::NONE));
    let (expiry, _) = plan_expiry(&catalog, TIMELINE, to_lsn(9));
    let (timeline, node) = (TIMELINE, Some(NodeId(5000)));
    let changes = [
        Change::SetConsumer { timeline, node },
        Change::ExpireLog(expiry),
    ];
    catalog.apply_changes(changes).unwrap();
    assert_eq!(get_start_lsn(&catalog), Lsn(0));
}

#[test]
fn expiry_spares_the_log_of_a_consumer_that_has_left_and_returned() {
    let (timeline, node) = (TIMELINE, NodeId(5000));
    let mut catalog = create_catalog(Some(ConsumerSpec::External(node)));
    let (expiry, _) = plan_expiry(&catalog, timeline, to_lsn(5));
    let changes = [
        Change::SetConsumer {
            timeline,
            node: None,
        },
        Change::SetConsumer {
            timeline,
            node: Some(node),
        },
        Change::ExpireLog(expiry),
    ];
    catalog.apply_changes(changes).unwrap();
    assert_eq!(get_start_lsn(&catalog), Lsn(0));
    let (expiry, _) = plan_expiry(&catalog, timeline, to_lsn(5));
    catalog.apply_changes([Change::ExpireLog(expiry)]).unwrap();
    assert_eq!(get_start_lsn(&catalog), to_lsn(5));
}

#[test]
fn expiry_by_age_obeys_the_narrowest_policy_at_its_commit() {
    let [cluster, tenant, timeline] = [
        RetentionScope::Cluster,
        RetentionScope::Tenant(TENANT),
        RetentionScope::Timeline(TIMELINE),
    ];
    let other_tenant = RetentionScope::Tenant(TenantId(8));
    for (policies, segment_count) in [
        (vec![], 0),
        (vec![(other_tenant, Some(1))], 0),
        (vec![(cluster, Some(60))], 5),
        (vec![(cluster, Some(61))], 0),
        (vec![(cluster, Some(60)), (tenant, None)], 0),
        (vec![(cluster, None), (tenant, Some(60))], 5),
        (vec![(tenant, Some(60)), (timeline, Some(61))], 0),
        (vec![(tenant, None), (timeline, Some(1))], 5),
    ] {
        let mut catalog = create_catalog(None);
        let expiry = Expiry {
            age_seconds: Some(60),
            ..plan_expiry(&catalog, TIMELINE, to_lsn(5)).0
        };
        let changes = policies
            .iter()
            .map(|&(scope, age)| build_policy(scope, age));
        let changes = changes.chain([Change::ExpireLog(expiry)]);
        catalog.apply_changes(changes).unwrap();
        assert_eq!(
            get_start_lsn(&catalog),
            to_lsn(segment_count),
            "{policies:?}"
        );
    }
    let result = create_catalog(None).apply_changes([build_policy(cluster, Some(0))]);
    assert_eq!(result, Err(CatalogError::ZeroMaxAge));
}

#[test]
fn hold_of_a_postgres_timeline_keeps_all_of_its_successors() {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let lineage = TimelineId::from(7_000_000_000_000_000_000_u128 << 64);
    let timelines = [1, 2, 3].map(|number| lineage.with_postgres_timeline(number));
    let requests = timelines.map(|timeline| TimelineRequest {
        start_lsn: to_lsn(1),
        ..build_request(timeline, Some(ConsumerSpec::NONE))
    });
    create_timelines(&mut catalog, &requests).unwrap();
    let (expiry, _) = plan_expiry(&catalog, timelines[2], to_lsn(5));
    let links = timelines.windows(2).map(|pair| Change::LinkTimeline {
        timeline: pair[1],
        link: TimelineLink {
            predecessor: pair[0],
            switch_lsn: to_lsn(1) + 1,
        },
    });
    let changes = [
        build_hold(timelines[0], to_lsn(1)),
        Change::ExpireLog(expiry),
    ];
    catalog.apply_changes(links.chain(changes)).unwrap();
    assert_eq!(expiry.lsn, to_lsn(5));
    assert!(catalog.tables.archive_starts.is_empty());
}

#[test]
fn view_shows_the_archive_start_until_the_deletion() {
    let mut catalog = create_catalog(None);
    let mut view = CatalogView::new(&catalog, Some(TENANT));
    view.select_timeline(TIMELINE);
    let mut visible = Catalog::new(catalog.get_cluster_id());
    let mut follow_view = |catalog: &Catalog| {
        view.advance_source(catalog);
        let batch = view.take_batch(true).unwrap();
        visible.apply_batches(&[batch]).unwrap();
        visible.tables.archive_starts.get(&TIMELINE).copied()
    };
    assert_eq!(follow_view(&catalog), None);
    expire_segments(&mut catalog, 5);
    assert_eq!(follow_view(&catalog), Some(to_lsn(5)));
    let deletion = Change::DeleteTimeline(TIMELINE);
    catalog.apply_changes([deletion]).unwrap();
    assert_eq!(follow_view(&catalog), None);
    assert!(catalog.tables.archive_starts.is_empty());
}

#[test]
fn recovery_keeps_the_policy_of_a_timeline_that_only_the_shorter_history_has() {
    let mut longer = create_catalog(None);
    let (mut shorter, scope) = (longer.clone(), RetentionScope::Timeline(77.into()));
    create_timelines(&mut shorter, &[TimelineRequest::new(77.into())]).unwrap();
    let policy = Some(RetentionPolicy::default());
    (shorter.apply_changes([Change::SetRetentionPolicy { scope, policy }])).unwrap();
    (0..3).for_each(|_| longer.apply_changes([]).unwrap());
    for (mut restored, known) in [(shorter.clone(), &longer), (longer.clone(), &shorter)] {
        let batch = restored.plan_recovery(known);
        restored.apply_batches(&[batch]).unwrap();
        assert_eq!(restored.get_retention_policy(scope), policy);
    }
}

#[test]
fn recovery_keeps_an_expiry_unless_a_restored_checkpoint_may_need_the_log() {
    for (consumer, segment_count) in [(Some(ConsumerSpec::NONE), 5), (None, 2)] {
        let mut restored = create_catalog(consumer);
        expire_segments(&mut restored, 2);
        let mut lost = restored.clone();
        let hold = build_hold(TIMELINE, to_lsn(3));
        restored.apply_changes([hold]).unwrap();
        for count in [4, 5] {
            expire_segments(&mut lost, count);
        }
        // Each log node adds its catalog.
        for _ in 0..2 {
            let batch = restored.plan_recovery(&lost);
            restored.apply_batches(&[batch]).unwrap();
            assert_eq!(get_start_lsn(&restored), to_lsn(segment_count));
            let held_lsn = to_lsn(segment_count.max(3));
            assert_eq!(restored.get_held_lsn(TIMELINE), Some(held_lsn));
        }
    }
}
