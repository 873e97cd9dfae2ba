use proptest::prelude::*;
use walbroker_core::progress::Progress;
use walbroker_core::{NodeId, SegmentSize, TenantId};

use super::*;
use crate::testing::{build_catalog, create_branch, create_timelines};
use crate::{Batch, CatalogView, Expiry, ExpiryLimit, RetainedLog};

const SEGMENT_BYTES: u64 = 1024;
const TENANT: TenantId = TenantId(7);

/// Returns a catalog whose timeline 1 has small segments and no consumer.
fn build_root() -> Catalog {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let request = TimelineRequest {
        tenant: TENANT,
        segment_size: SegmentSize::try_from(SEGMENT_BYTES).unwrap(),
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(1.into())
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    catalog
}

fn build_fork(timeline: u128, parent: u128, lsn: u64) -> Fork {
    Fork {
        timeline: timeline.into(),
        parent: parent.into(),
        lsn: Lsn(lsn),
        unix_millis: 1,
    }
}

fn add_branch(catalog: &mut Catalog, timeline: u128, parent: u128, lsn: u64) {
    create_branch(catalog, build_fork(timeline, parent, lsn)).unwrap();
}

fn build_expiry(timeline: u128, lsn: u64) -> Change {
    Change::ExpireLog(Expiry {
        timeline: timeline.into(),
        lsn: Lsn(lsn),
        consumer: ConsumerSpec::NONE,
        consumer_version: None,
        age_seconds: None,
    })
}

/// Returns the resulting first readable LSN.
fn expire_log(catalog: &mut Catalog, timeline: u128, lsn: u64) -> u64 {
    let changes = [build_expiry(timeline, lsn)];
    catalog.apply_changes(changes).unwrap();
    let spec = catalog.get_timeline(timeline.into()).unwrap();
    catalog.get_archive_start_lsn(&spec).0
}

fn delete_timeline(catalog: &mut Catalog, timeline: u128) {
    let changes = [Change::DeleteTimeline(timeline.into())];
    catalog.apply_changes(changes).unwrap();
}

fn find_retained_range(catalog: &Catalog, timeline: u128) -> Option<Range<u64>> {
    let RetainedLog { range, .. } = catalog.get_retained_log(timeline.into())?;
    Some(range.start.0..range.end.0)
}

#[test]
fn branch_starts_at_its_fork_and_reads_from_the_parents_first_readable_lsn() {
    let mut catalog = build_root();
    expire_log(&mut catalog, 1, 1024);
    add_branch(&mut catalog, 2, 1, 3000);
    let spec = catalog.get_timeline(2.into()).unwrap();
    assert_eq!((spec.tenant, spec.start_lsn), (TENANT, Lsn(3000)));
    assert_eq!(catalog.get_archive_start_lsn(&spec), Lsn(1024));
    let owners = [1, 2]
        .map(|index| catalog.find_segment_owner(spec.id, spec.segment_size, SegmentIndex(index)));
    assert_eq!(owners, [1.into(), 2.into()]);
    let expected = [(1, 2048..3000), (2, 3000..3010)]
        .map(|(id, range)| (id.into(), Lsn(range.start)..Lsn(range.end)));
    let parts = catalog.list_partial_owners(spec.id, Lsn(2048)..Lsn(3010));
    assert_eq!(parts, expected);
}

#[test]
fn expiry_or_deletion_that_precedes_the_commit_refuses_the_branch() {
    let (lsn, start_lsn) = (Lsn(100), Lsn(1024));
    let deletion = Change::DeleteTimeline(1.into());
    for (first, expected) in [
        (
            build_expiry(1, 1024),
            CatalogError::ForkBeforeStart { lsn, start_lsn },
        ),
        (deletion, CatalogError::DeletedTimeline(1.into())),
    ] {
        let mut catalog = build_root();
        let plan = catalog.plan_branch(build_fork(2, 1, lsn.0), Some(ConsumerSpec::NONE));
        let (request, change) = plan.unwrap();
        catalog.apply_changes([first]).unwrap();
        let creation = Change::CreateTimeline(catalog.place_timelines(&[request]).unwrap()[0]);
        assert_eq!(catalog.apply_changes([creation, change]), Err(expected));
    }
}

#[test]
fn commit_refuses_another_tenant_a_page_server_and_an_existing_timeline() {
    let mut catalog = build_root();
    let plan = catalog.plan_branch(build_fork(2, 1, 100), Some(ConsumerSpec::NONE));
    let (request, change) = plan.unwrap();
    let (tenant, consumer) = (TenantId(8), None);
    for (request, expected) in [
        (
            TimelineRequest { tenant, ..request },
            CatalogError::InvalidFork(2.into()),
        ),
        (
            TimelineRequest {
                consumer,
                ..request
            },
            CatalogError::PageServerBranch(1.into()),
        ),
    ] {
        let creation = Change::CreateTimeline(catalog.place_timelines(&[request]).unwrap()[0]);
        let result = catalog.apply_changes([creation, change.clone()]);
        assert_eq!(result, Err(expected));
    }
    create_timelines(&mut catalog, &[request]).unwrap();
    let expected = CatalogError::DuplicateTimeline(2.into());
    assert_eq!(catalog.apply_changes([change]), Err(expected));
}

#[test]
fn parent_expires_only_as_far_as_its_branches_have() {
    let mut catalog = build_root();
    add_branch(&mut catalog, 2, 1, 3000);
    add_branch(&mut catalog, 3, 2, 5000);
    assert_eq!(expire_log(&mut catalog, 1, 9000), 0);
    assert_eq!(expire_log(&mut catalog, 3, 2048), 2048);
    assert_eq!(expire_log(&mut catalog, 1, 9000), 0);
    assert_eq!(expire_log(&mut catalog, 2, 9000), 2048);
    assert_eq!(expire_log(&mut catalog, 1, 9000), 2048);
    delete_timeline(&mut catalog, 3);
    assert_eq!(expire_log(&mut catalog, 2, 3072), 3072);
    assert_eq!(expire_log(&mut catalog, 1, 9000), 8192);
}

#[test]
fn consumer_keeps_inherited_log_until_it_reports_an_own_byte() {
    let mut catalog = build_root();
    add_branch(&mut catalog, 2, 1, 3000);
    let (timeline, node) = (2.into(), Some(NodeId(5000)));
    let changes = [Change::SetConsumer { timeline, node }];
    catalog.apply_changes(changes).unwrap();
    for (durable_lsn, expected) in [(3000, 0), (3001, 2048)] {
        let progress = Progress {
            uploaded_lsn: Lsn(8192),
            page_durable_lsn: Lsn(durable_lsn),
            ..Progress::default()
        };
        let spec = catalog.get_timeline(timeline).unwrap();
        let (expiry, limit) = catalog.plan_expiry(&spec, &progress, Lsn(8192));
        let expected = (Lsn(expected), Some(ExpiryLimit::Consumer));
        assert_eq!((expiry.lsn, limit), expected);
    }
}

#[test]
fn deleted_ancestors_keep_only_what_a_live_branch_reads() {
    let mut catalog = build_root();
    add_branch(&mut catalog, 2, 1, 3000);
    add_branch(&mut catalog, 3, 2, 5000);
    add_branch(&mut catalog, 4, 2, 2000);
    delete_timeline(&mut catalog, 1);
    delete_timeline(&mut catalog, 2);
    let find_ranges = |catalog: &Catalog| [1, 2].map(|id| find_retained_range(catalog, id));
    assert_eq!(find_ranges(&catalog), [Some(0..3000), Some(0..5000)]);
    expire_log(&mut catalog, 3, 3072);
    assert_eq!(find_ranges(&catalog), [Some(0..2000), Some(3072..5000)]);
    delete_timeline(&mut catalog, 3);
    assert_eq!(find_ranges(&catalog), [Some(0..2000), None]);
    delete_timeline(&mut catalog, 4);
    let mut tables = catalog.to_snapshot().tables;
    // They last until the log nodes have reported.
    tables.unsettled_deletions.clear();
    assert_eq!(tables, Default::default());
}

#[test]
fn chain_of_500_branches_in_one_segment_has_few_parts_and_copies_few_bytes() {
    let mut catalog = build_root();
    let mut merged_bytes = 0;
    for depth in 1..=500 {
        let (timeline, fork_lsn) = (u128::from(depth) + 1, 500 + depth);
        add_branch(&mut catalog, timeline, timeline - 1, fork_lsn);
        let parts = catalog.list_partial_owners(timeline.into(), Lsn(0)..Lsn(fork_lsn));
        assert!(parts.len() <= 7, "{parts:?}");
        let branch = catalog.get_branch(timeline.into()).unwrap();
        merged_bytes += fork_lsn - branch.get_merge_range().start.0;
    }
    assert!(merged_bytes < 500 * 10, "{merged_bytes}");
}

#[test]
fn view_shows_a_branch_and_the_limit_of_its_parent() {
    let mut catalog = build_root();
    let mut view = CatalogView::new(&catalog, Some(TENANT));
    let mut visible = Catalog::new(catalog.get_cluster_id());
    let mut follow_catalog = |catalog: &Catalog| {
        view.advance_source(catalog);
        for timeline in [1, 2] {
            view.select_timeline(timeline.into());
        }
        let batch = view.take_batch(true).unwrap();
        visible.apply_batches(&[batch]).unwrap();
        let pin = visible.find_lowest_pin(1.into());
        (visible.get_branch(2.into()), pin.map(|pin| pin.1))
    };
    add_branch(&mut catalog, 2, 1, 3000);
    add_branch(&mut catalog, 3, 1, 3000);
    let expected = (catalog.get_branch(2.into()), Some(2.into()));
    assert_eq!(follow_catalog(&catalog), expected);
    delete_timeline(&mut catalog, 2);
    assert_eq!(follow_catalog(&catalog), (None, Some(3.into())));
}

#[test]
fn recovery_of_a_backup_that_lacks_the_creation_of_a_branch_expires_none_of_its_log() {
    let (mut restored, mut lost) = (build_root(), build_root());
    add_branch(&mut lost, 2, 1, 5000);
    let mut joining = restored.plan_recovery(&restored);
    let previous = lost.clone();
    let (timeline, node) = (2.into(), Some(NodeId(5000)));
    (lost.apply_changes([Change::SetConsumer { timeline, node }])).unwrap();
    add_branch(&mut lost, 3, 2, 6000);
    assert_eq!(expire_log(&mut lost, 3, 4096), 4096);
    joining.recovery_version = Some(lost.get_version());
    (restored.apply_batches(&[joining, lost.compute_batch(&previous)])).unwrap();
    for known in [&build_root(), &lost] {
        let batch = restored.plan_recovery(known);
        restored.apply_batches(&[batch]).unwrap();
    }
    assert!(restored.compute_batch(&lost).is_empty());
}

#[test]
fn recovery_keeps_the_log_of_a_branch_that_only_one_history_has() {
    let (mut restored, mut lost) = (build_root(), build_root());
    add_branch(&mut restored, 2, 1, 3000);
    expire_log(&mut lost, 1, 4096);
    add_branch(&mut lost, 3, 1, 5000);
    let batch = restored.plan_recovery(&lost);
    restored.apply_batches(&[batch]).unwrap();
    assert_eq!(expire_log(&mut restored, 1, 9000), 0);
    delete_timeline(&mut lost, 1);
    let batch = restored.plan_recovery(&lost);
    restored.apply_batches(&[batch]).unwrap();
    assert_eq!(find_retained_range(&restored, 1), Some(0..5000));
    assert!(restored.plan_recovery(&lost).is_empty());
}

/// Returns whether `owner` must keep the byte at `lsn`.
fn is_kept(catalog: &Catalog, owner: TimelineId, lsn: Lsn) -> bool {
    match catalog.get_timeline(owner) {
        Some(spec) => lsn >= catalog.get_archive_start_lsn(&spec),
        None => (catalog.get_retained_log(owner)).is_some_and(|log| log.range.contains(&lsn)),
    }
}

proptest! {
    #[test]
    fn every_inherited_byte_is_kept_and_a_follower_and_a_rebuild_agree(
        steps in prop::collection::vec((0..4, any::<prop::sample::Index>(), 0..12u64), 1..60),
    ) {
        let (mut catalog, mut follower) = (build_root(), build_root());
        for (step_index, (kind, index, position)) in steps.into_iter().enumerate() {
            let specs = Vec::from_iter(catalog.iter_timelines());
            let (spec, previous) = (*index.get(&specs), catalog.clone());
            let first_lsn = catalog.get_archive_start_lsn(&spec);
            let (id, lsn) = (spec.id.into(), first_lsn.0 + position * SEGMENT_BYTES / 4);
            match kind {
                0 if specs.len() > 1 => delete_timeline(&mut catalog, id),
                1 => _ = expire_log(&mut catalog, id, lsn),
                _ => add_branch(&mut catalog, step_index as u128 + 2, id, lsn),
            }
            let (batch, mut content) = (catalog.compute_batch(&previous), Vec::new());
            batch.encode_content(batch.format_level, &mut content);
            let batch = Batch::decode_content(batch.format_level, &content).unwrap();
            follower.apply_batches(&[batch]).unwrap();
            let mut rebuilt = catalog.clone();
            rebuilt.rebuild_pins();
            for other in [&follower, &rebuilt] {
                prop_assert_eq!(other.to_snapshot().tables, catalog.to_snapshot().tables);
            }
            for spec in catalog.iter_timelines() {
                let first_own_lsn = spec.segment_size.round_down(spec.start_lsn);
                let first_lsn = catalog.get_archive_start_lsn(&spec);
                for lsn in (first_lsn.0..spec.start_lsn.0).step_by(256).map(Lsn) {
                    let owner = if lsn < first_own_lsn {
                        catalog.find_segment_owner(spec.id, spec.segment_size, spec.segment_size.get_index(lsn))
                    } else {
                        catalog.list_partial_owners(spec.id, lsn..lsn + 1)[0].0
                    };
                    prop_assert!(owner != spec.id && is_kept(&catalog, owner, lsn));
                }
            }
        }
    }
}
