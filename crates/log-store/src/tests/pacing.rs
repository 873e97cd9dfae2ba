//! Compaction on a disk without slack.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, NodeId};

use super::fixture::Fixture;
use crate::StoreError;
use crate::block::FileId;
use crate::compactor::MIN_PACED_INTERVAL;
use crate::pacer::{Pacer, Worker};
use crate::policy::Limits;

const BUDGET_BYTES: u64 = 32 << 20;

fn create_fixture(has_background_thread: bool) -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(BUDGET_BYTES, NodeId(1));
    fixture.has_background_thread = has_background_thread;
    fixture.restart_store().unwrap();
    fixture
}

#[test]
fn merge_waits_without_slack_until_it_is_urgent() {
    let work_duration = Duration::from_millis(20);
    for (urgency, min_pause) in [(0.0, 15 * work_duration), (0.2, 3 * work_duration)] {
        let (pacer, start_time) = (Pacer::new(), Instant::now());
        pacer.yield_disk(Worker::Merge, start_time - work_duration, || {
            pacer.record_frame(Instant::now(), true);
            urgency
        });
        assert!(start_time.elapsed() >= min_pause, "urgency {urgency}");
    }

    let (pacer, urgencies) = (Pacer::new(), std::cell::RefCell::new(vec![1.0, 0.0]));
    pacer.yield_disk(
        Worker::Merge,
        Instant::now() - Duration::from_secs(1),
        || {
            urgencies
                .borrow_mut()
                .pop()
                .expect("urgent work does not wait")
        },
    );
    assert!(urgencies.borrow().is_empty());
}

#[test]
fn merge_urgency_follows_the_extents_the_disk_use_and_a_repair() {
    let mut fixture = create_fixture(false);
    let shared = fixture.get_store().create_reader().shared;
    assert_eq!(shared.compute_merge_urgency(), 0.0);

    shared.overdue_extent_count.store(62_500, Relaxed);
    assert_eq!(shared.compute_merge_urgency(), 0.25);
    shared.overdue_extent_count.store(0, Relaxed);

    let file_bytes = shared.directory.file_bytes.swap(BUDGET_BYTES / 2, Relaxed);
    assert!((0.24..0.26).contains(&shared.compute_merge_urgency()));
    shared.directory.file_bytes.store(file_bytes, Relaxed);

    let _repairer = fixture.get_store().create_repairer();
    let path = shared.directory.get_path(FileId::Run(0));
    shared.record_failure(&StoreError::from_corruption(&path, "checksum mismatch"));
    assert_eq!(shared.compute_merge_urgency(), 1.0);
}

/// Frames grow when they wait for the checkpoint, so writes that always followed them would grow too.
#[test]
fn only_a_late_checkpoint_has_writes_as_large_as_the_frames() {
    for (backlog_percent, expected_call_range) in [(100, 32..50), (190, 1..20)] {
        let mut fixture = Fixture::new(0);
        fixture.limits = Limits::new(2 << 30, NodeId(1));
        fixture.restart_store().unwrap();
        (0..9).for_each(|_| fixture.append_bytes(0..1000, 1000));
        let shared = fixture.get_store().create_reader().shared;
        shared.backlog_percent.store(backlog_percent, Relaxed);
        fixture.get_store().compactor.lock().is_paced = true;
        std::thread::sleep(MIN_PACED_INTERVAL);
        let initial_count = fixture.file_system.lock_disk().call_count;
        fixture.write_checkpoint();
        let call_count = fixture.file_system.lock_disk().call_count - initial_count;
        assert!(expected_call_range.contains(&call_count), "{call_count}");
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn reclamation_finishes_without_slack() {
    let mut fixture = create_fixture(true);
    let shared = fixture.get_store().create_reader().shared;
    // A tenth of each file stays live, so that no file is freed without a copy.
    for round in 1..=400 {
        fixture.append_bytes(0..50, 2000);
        let trims = (5..50).map(|timeline| WriteOperation::Trim {
            timeline: timeline.into(),
            lsn: Lsn(2000 * round),
        });
        fixture.write_batch(trims.collect());
    }
    let deadline = Instant::now() + Duration::from_secs(120);
    while fixture.get_store().get_usage().used_bytes > 3 * 400 * 5 * 2000 {
        assert!(Instant::now() < deadline, "reclamation has not finished");
        shared.log_files.pacer.record_frame(Instant::now(), true);
        fixture.write_batch(Vec::new());
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(shared);
    fixture.assert_content();
    fixture.assert_power_loss_recovery();
}
