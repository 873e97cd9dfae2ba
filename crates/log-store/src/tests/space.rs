//! Disk use, write amplification and index size, with the limits of a 32 MiB budget.

use std::time::{Duration, Instant};

use rand::RngExt;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, NodeId};

use super::fixture::Fixture;
use crate::StoreError;
use crate::block::FileId;
use crate::index::Index;
use crate::policy::{Activity, Limits, is_release_due, plan_reclamation};
use crate::scrubber::Scrubber;
use crate::timeline::FileState;

const BUDGET_BYTES: u64 = 32 << 20;

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(BUDGET_BYTES, NodeId(1));
    fixture.restart_store().unwrap();
    fixture
}

fn trim_timeline(fixture: &mut Fixture, timeline: u128, retained_length: u64) {
    let timeline = timeline.into();
    let state = &fixture.model.timelines[&timeline];
    let lsn = Lsn(state.get_end_lsn().0.saturating_sub(retained_length)).max(state.start_lsn);
    fixture.write_batch(vec![WriteOperation::Trim { timeline, lsn }]);
}

/// Appends to 100 timelines and trims a random one above `max_live_bytes`. Asserts that compaction
/// reaches `get_limit(live_bytes)`, and exceeds its starting size by under an eighth of the budget.
fn assert_disk_use(max_live_bytes: u64, get_limit: fn(u64) -> u64) {
    let mut fixture = create_fixture();
    fixture.limits.merge_extent_count = 1000;
    fixture.restart_store().unwrap();
    for _ in 0..200 {
        let length = fixture.random.random_range(0..5000);
        fixture.append_bytes(0..100, length);
        while fixture.get_store().get_usage().live_bytes > max_live_bytes {
            let timeline = fixture.random.random_range(0..100);
            trim_timeline(&mut fixture, timeline, 10);
        }
        let initial_bytes = fixture.file_system.lock_disk().get_used_bytes();
        fixture.file_system.lock_disk().peak_used_bytes = 0;
        fixture.finish_compaction(Activity::Busy);
        let usage = fixture.get_store().get_usage();
        let disk = fixture.file_system.lock_disk();
        assert!(disk.peak_used_bytes <= initial_bytes + BUDGET_BYTES / 8);
        assert!(disk.get_used_bytes().abs_diff(usage.used_bytes) < 100);
        assert!(
            usage.used_bytes <= get_limit(usage.live_bytes) + BUDGET_BYTES / 20,
            "{usage:?}"
        );
    }
    fixture.assert_verified_restart();
}

#[test]
fn disk_use_stays_within_twice_the_live_bytes() {
    assert_disk_use(3 << 20, |live_bytes| 2 * live_bytes);
}

#[test]
fn reclamation_is_eager_above_a_third_of_the_budget() {
    assert_disk_use(16 << 20, |live_bytes| {
        (live_bytes + live_bytes / 5).max(BUDGET_BYTES / 3)
    });
}

#[test]
fn idle_store_frees_files_that_a_few_live_bytes_share() {
    let mut fixture = create_fixture();
    for timeline in 0..100 {
        fixture.append_bytes([timeline], 100_000);
        trim_timeline(&mut fixture, timeline, 10);
    }
    fixture.finish_compaction(Activity::Idle);
    assert!(fixture.file_system.lock_disk().get_used_bytes() < fixture.limits.file_size + 20_000);
    fixture.assert_verified_restart();
}

#[test]
fn peak_outlasts_the_deletion_of_files() {
    let mut fixture = create_fixture();
    for timeline in 0..20 {
        fixture.append_bytes([timeline], 100_000);
    }
    for timeline in 0..20 {
        trim_timeline(&mut fixture, timeline, 10);
    }
    fixture.finish_compaction(Activity::Idle);
    let usage = fixture.get_store().get_usage();
    let disk_peak_bytes = fixture.file_system.lock_disk().peak_used_bytes;
    assert!(usage.used_bytes < 1_000_000, "{usage:?}");
    assert!(
        (2_000_000..=disk_peak_bytes).contains(&usage.peak_bytes),
        "{usage:?}"
    );
}

#[test]
fn promptly_trimmed_bytes_are_not_rewritten() {
    for (timeline_count, length, retained_length) in [(4, 50_000, 200_000), (50, 3000, 0)] {
        let mut fixture = create_fixture();
        for _ in 0..200 {
            fixture.append_bytes(0..timeline_count, length);
            let trims = fixture.model.timelines.iter().map(|(&timeline, state)| {
                let lsn = Lsn(state.get_end_lsn().0.saturating_sub(retained_length));
                WriteOperation::Trim { timeline, lsn }
            });
            fixture.write_batch(trims.collect());
            fixture.finish_compaction(Activity::Busy);
        }
        let usage = fixture.get_store().get_usage();
        assert!(
            usage.written_bytes < usage.appended_bytes * 11 / 10,
            "{usage:?}"
        );
        assert!(usage.used_bytes < 3 << 20, "{usage:?}");
    }
}

#[test]
fn large_appends_stay_in_the_log_only_if_they_are_a_large_part_of_it() {
    for (small_batch_count, expects_live_log) in [(20, false), (1, true)] {
        let mut fixture = create_fixture();
        for _ in 0..100 {
            (0..small_batch_count).for_each(|_| fixture.append_bytes([0], 100));
            fixture.append_bytes([1], 10_000);
        }
        let state = fixture.get_store().create_reader().shared;
        let files = state.state.lock().index.files.clone();
        let has_live_log = (files.values()).any(|file| file.run.is_none() && file.live_bytes > 0);
        assert_eq!(has_live_log, expects_live_log);
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn tiny_runs_do_not_accumulate() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(1 << 30, NodeId(1));
    fixture.restart_store().unwrap();
    for _ in 0..40 {
        fixture.append_bytes([0], 100);
        fixture
            .get_store()
            .compactor
            .lock()
            .write_checkpoint()
            .unwrap();
        fixture.finish_compaction(Activity::Low);
        let shared = fixture.get_store().create_reader().shared;
        assert!(shared.directory.list_files().len() < 12);
    }
    fixture.assert_verified_restart();
}

#[test]
fn extent_count_grows_much_slower_than_the_append_count() {
    let mut fixture = create_fixture();
    fixture.limits.merge_extent_count = 1000;
    fixture.restart_store().unwrap();
    for _ in 0..100 {
        fixture.append_bytes(0..200, 3500);
        fixture.finish_compaction(Activity::Busy);
    }
    let shared = fixture.get_store().create_reader().shared;
    let extent_count = shared
        .state
        .lock()
        .index
        .timelines
        .iter_timelines()
        .map(|(_, timeline)| timeline.extents.len())
        .sum::<usize>();
    assert!(extent_count < 200 * 35, "{extent_count}");
    fixture.assert_content();
}

#[test]
fn writer_waits_for_a_checkpoint_when_buffers_are_full() {
    let mut fixture = create_fixture();
    let shared = fixture.get_store().create_reader().shared;
    for _ in 0..100 {
        fixture.append_bytes(0..100, 1000);
        assert!(
            shared.state.lock().index.buffer.get_size()
                <= 2 * fixture.limits.buffer_bytes + 110_000
        );
    }
}

#[test]
fn buffer_grows_with_the_active_timelines_and_shrinks_without_them() {
    let mut fixture = create_fixture();
    (
        fixture.limits.buffer_bytes,
        fixture.limits.max_buffer_factor,
    ) = (100_000, 3);
    fixture.restart_store().unwrap();
    let shared = fixture.get_store().create_reader().shared;
    for (timeline_count, expected_bytes) in [(50, 50 * 4096), (200, 300_000), (10, 100_000)] {
        for _ in 0..10 {
            fixture.append_bytes(0..timeline_count, 10);
            fixture.write_checkpoint();
        }
        while shared.state.lock().index.buffer.get_size() < expected_bytes {
            assert!(shared.state.lock().get_backlog_percent(&fixture.limits) < 100);
            fixture.append_bytes([0], 1000);
        }
        assert!(shared.state.lock().get_backlog_percent(&fixture.limits) >= 100);
    }
}

#[test]
fn busy_store_reuses_the_chunks_of_its_buffer_unless_a_read_has_them() {
    let mut fixture = create_fixture();
    fixture.limits.buffer_bytes = 1 << 20;
    fixture.restart_store().unwrap();
    let shared = fixture.get_store().create_reader().shared;
    let get_spare_count = || shared.state.lock().index.buffer.spare_chunks.len();
    // 1.6 times `buffer_bytes` are 25 chunks, and each round fills 8.
    for (round_count, expected_count) in [(1, 8), (1, 8), (4, 25)] {
        for _ in 0..round_count {
            fixture.append_bytes(0..500, 1000);
        }
        assert_eq!(get_spare_count(), 0);
        fixture.write_checkpoint();
        assert_eq!(get_spare_count(), expected_count);
    }
    fixture.append_bytes(0..500, 1000);
    let _records = shared.state.lock().index.buffer.clone_records();
    fixture.write_checkpoint();
    // The read has copied the open chunk.
    assert_eq!(get_spare_count(), 25 - 7);
    fixture.assert_content();
    fixture.finish_compaction(Activity::Low);
    assert_eq!(get_spare_count(), 0);
}

#[test]
fn long_read_prefetches_only_its_own_blocks() {
    let mut fixture = create_fixture();
    for _ in 0..40 {
        fixture.append_bytes(0..20, 8000);
        fixture.write_checkpoint();
    }
    let reader = fixture.get_store().create_reader();
    let [short_bytes, long_bytes] = [80_000, 320_000].map(|length| {
        fixture.file_system.lock_disk().prefetched_bytes = 0;
        reader.read_range(7.into(), Lsn(0)..Lsn(length)).unwrap();
        fixture.file_system.lock_disk().prefetched_bytes
    });
    assert!(short_bytes > 4 * 80_000, "{short_bytes}");
    fixture.file_system.lock_disk().prefetched_bytes = 0;
    (reader
        .without_read_ahead()
        .read_range(7.into(), Lsn(0)..Lsn(80_000)))
    .unwrap();
    assert!(fixture.file_system.lock_disk().prefetched_bytes < 2 * 80_000);
    assert!((320_000..2 * 320_000).contains(&long_bytes), "{long_bytes}");
}

#[test]
fn merge_of_slow_timelines_copies_no_bytes_of_fast_ones() {
    let mut fixture = create_fixture();
    fixture.limits.merge_extent_count = 1000;
    fixture.limits.min_merge_age = Duration::ZERO;
    fixture.restart_store().unwrap();
    for round in 0..20 {
        // One unusual append changes neither kind.
        let lengths = if round == 10 { [2000, 10] } else { [100, 5000] };
        fixture.append_bytes(0..100, lengths[0]);
        fixture.append_bytes(100..120, lengths[1]);
        fixture.write_checkpoint();
    }
    let shared = fixture.get_store().create_reader().shared;
    let sum_bytes = |tier: u8| -> u64 {
        let files = shared.clone_files().files.into_values();
        let files = files.filter(|file| file.tier == tier);
        files.map(|file| file.live_bytes).sum()
    };
    while fixture.get_store().merger.lock().run_step(false).unwrap() {}
    assert_eq!(sum_bytes(0), 20 * (19 * 5000 + 10));
    assert_eq!(sum_bytes(1), 100 * (19 * 100 + 2000));
    fixture.assert_content();
    fixture.assert_power_loss_recovery();
}

#[test]
fn only_the_scrubber_reads_cached_runs_from_the_device() {
    let mut fixture = create_fixture();
    for _ in 0..40 {
        fixture.append_bytes(0..20, 8000);
        fixture.write_checkpoint();
    }
    let shared = fixture.get_store().create_reader().shared;
    let files = shared.clone_files().files.into_keys().collect();
    fixture.assert_content();
    (fixture.get_store().merger.lock())
        .reclaim_files(&files, false)
        .unwrap();
    fixture.assert_content();
    assert_eq!(fixture.file_system.lock_disk().device_read_bytes, 0);

    let (mut scrubber, start_time) = (Scrubber::new(0), Instant::now());
    for hour in 1..=shared.directory.list_files().len() as u64 {
        let now = start_time + Duration::from_hours(hour);
        scrubber.verify_due_file(&shared, now).unwrap();
    }
    assert!(fixture.file_system.lock_disk().device_read_bytes >= 40 * 20 * 8000);
}

#[test]
fn old_runs_of_fast_timelines_leave_the_page_cache() {
    let mut fixture = create_fixture();
    fixture.limits.cached_bytes = 500_000;
    fixture.restart_store().unwrap();
    for _ in 0..10 {
        fixture.append_bytes(0..20, 8000);
        fixture.append_bytes([20], 100);
        fixture.write_checkpoint();
    }
    let reader = fixture.get_store().create_reader();
    for (timeline, range, is_cached) in [
        (20, 0..1000, true),
        (7, 56_000..80_000, true),
        (7, 48_000..56_000, false),
    ] {
        fixture.file_system.lock_disk().device_read_bytes = 0;
        reader
            .read_range(timeline.into(), Lsn(range.start)..Lsn(range.end))
            .unwrap();
        let read_bytes = fixture.file_system.lock_disk().device_read_bytes;
        assert_eq!(read_bytes == 0, is_cached, "{range:?}");
    }
    fixture.assert_content();
}

#[test]
fn small_batch_costs_one_write_and_one_sync() {
    let mut fixture = create_fixture();
    let call_count = fixture.file_system.lock_disk().call_count;
    fixture.append_bytes(0..100, 200);
    assert_eq!(fixture.file_system.lock_disk().call_count, call_count + 2);
}

#[test]
fn new_log_file_is_filled_only_ahead_of_small_frames() {
    for (length, batch_count, expected_file_count) in [(4000, 1025, 1), (3 << 20, 1, 0)] {
        let mut fixture = Fixture::new(0);
        fixture.limits = Limits::new(1 << 30, NodeId(1));
        fixture.restart_store().unwrap();
        let reader = fixture.get_store().create_reader();
        assert!(!reader.shared.log_files.prepare_file().unwrap());
        (0..batch_count).for_each(|_| fixture.append_bytes([0], length));
        let initial_bytes = reader.get_usage().written_bytes;
        assert!(reader.shared.log_files.prepare_file().unwrap());
        assert_eq!(
            reader.get_usage().written_bytes - initial_bytes,
            expected_file_count * fixture.limits.file_size
        );
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn steady_small_batches_create_no_file_and_reuse_the_same_ones() {
    let mut fixture = create_fixture();
    let reader = fixture.get_store().create_reader();
    let mut filled_bytes = 0;
    for _ in 0..2000 {
        let call_count = fixture.file_system.lock_disk().call_count;
        fixture.append_bytes([0], 200);
        assert_eq!(fixture.file_system.lock_disk().call_count, call_count + 2);
        let initial_bytes = reader.get_usage().written_bytes;
        reader.shared.log_files.prepare_file().unwrap();
        filled_bytes += reader.get_usage().written_bytes - initial_bytes;
        fixture.finish_compaction(Activity::Busy);
    }
    // The log has passed through 31 files.
    assert!(
        filled_bytes <= 3 * fixture.limits.file_size,
        "{filled_bytes}"
    );
}

#[test]
fn large_appends_are_buffered_while_log_files_have_to_be_filled() {
    for is_trimmed in [false, true] {
        let mut fixture = create_fixture();
        let reader = fixture.get_store().create_reader();
        let get_written_bytes = || reader.get_usage().written_bytes;
        let (mut log_bytes, mut filled_bytes) = (0, 0);
        for _ in 0..400 {
            // The large append is a third of the log.
            let initial_bytes = get_written_bytes();
            fixture.append_bytes(0..100, 150);
            fixture.append_bytes([100], 11_000);
            if is_trimmed {
                let trims = fixture.model.timelines.iter().map(|(&timeline, state)| {
                    let lsn = state.get_end_lsn();
                    WriteOperation::Trim { timeline, lsn }
                });
                fixture.write_batch(trims.collect());
            }
            let unfilled_bytes = get_written_bytes();
            log_bytes += unfilled_bytes - initial_bytes;
            reader.shared.log_files.prepare_file().unwrap();
            filled_bytes += get_written_bytes() - unfilled_bytes;
            fixture.finish_compaction(Activity::Busy);
        }
        assert!(filled_bytes < log_bytes * 2 / 5, "{filled_bytes}");
        let copied_bytes = get_written_bytes() - log_bytes - filled_bytes;
        assert!(
            !is_trimmed || copied_bytes < log_bytes / 80,
            "{copied_bytes}"
        );
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn checkpoint_writes_grow_with_the_frames() {
    for (frame_timeline_count, expected_call_range) in [(20, 32..50), (1000, 1..20)] {
        let mut fixture = Fixture::new(0);
        fixture.limits = Limits::new(2 << 30, NodeId(1));
        fixture.restart_store().unwrap();
        for _ in 0..9000 / frame_timeline_count {
            fixture.append_bytes(0..frame_timeline_count, 1000);
        }
        let initial_count = fixture.file_system.lock_disk().call_count;
        let compactor = fixture.get_store().compactor.clone();
        compactor.lock().write_checkpoint().unwrap();
        let call_count = fixture.file_system.lock_disk().call_count - initial_count;
        assert!(expected_call_range.contains(&call_count), "{call_count}");
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn store_starts_and_frees_space_on_a_full_file_system() {
    for has_rebooted in [false, true] {
        let mut fixture = create_fixture();
        let shared = fixture.get_store().create_reader().shared;
        fixture.file_system.lock_disk().capacity = Some(1 << 30);
        shared.refresh_available_bytes().unwrap();
        shared.update_reserve().unwrap();
        // The last two batches are still buffered, so the start must write a run.
        for _ in 0..32 {
            fixture.finish_compaction(Activity::Busy);
            fixture.append_bytes(0..100, 2400);
        }
        let capacity = fixture.file_system.lock_disk().get_used_bytes();
        // Another program also takes the space of the spare files.
        let spare_bytes =
            shared.log_files.spare_files.lock().len() as u64 * fixture.limits.file_size;
        fixture.file_system.lock_disk().capacity = Some(capacity - spare_bytes);
        if has_rebooted {
            std::fs::remove_dir_all(&fixture.settings.runtime_directory).unwrap();
        }
        let result = fixture.restart_store();
        assert!(matches!(result, Err(StoreError::DiskFull { .. })));

        fixture.restart_store().unwrap();
        fixture.assert_content();
        for timeline in 0..50 {
            trim_timeline(&mut fixture, 2 * timeline, 10);
        }
        fixture.finish_compaction(Activity::Idle);
        assert!(fixture.file_system.lock_disk().get_used_bytes() < capacity * 3 / 4);
        fixture.assert_verified_restart();
    }
}

#[test]
fn dead_and_spare_files_are_limited_by_the_space_of_the_file_system() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits {
        file_size: BUDGET_BYTES / 128,
        ..Limits::new(u64::MAX, NodeId(1))
    };
    fixture.file_system.lock_disk().capacity = Some(BUDGET_BYTES);
    fixture.restart_store().unwrap();
    (0..24).for_each(|_| fixture.append_bytes([0], 1 << 20));
    trim_timeline(&mut fixture, 0, 0);
    fixture.finish_compaction(Activity::Busy);
    let usage = fixture.get_store().get_usage();
    assert!(usage.used_bytes < BUDGET_BYTES / 16, "{usage:?}");
}

#[test]
fn checkpoint_that_fills_the_file_system_leaves_no_run_file() {
    let mut fixture = create_fixture();
    // Short and long ranges go to separate files, and only the last write lacks space.
    fixture.append_bytes([0], 100);
    (0..100).for_each(|_| fixture.append_bytes([1], 3000));
    let used_bytes = fixture.file_system.lock_disk().get_used_bytes();
    fixture.file_system.lock_disk().capacity = Some(used_bytes + 280_000);
    let result = fixture.get_store().compactor.lock().write_checkpoint();
    assert!(matches!(result, Err(StoreError::DiskFull { .. })));
    assert_eq!(fixture.file_system.lock_disk().get_used_bytes(), used_bytes);
}

#[test]
fn young_runs_are_merged_only_beyond_their_limit_of_extents() {
    for (min_merge_age, young_extent_factor, expects_merge) in [
        (Duration::from_hours(1), 41, false),
        (Duration::from_hours(1), 40, true),
        (Duration::ZERO, 41, true),
    ] {
        let mut fixture = Fixture::new(0);
        fixture.limits = Limits {
            min_merge_age,
            young_extent_factor,
            merge_extent_count: 100,
            ..Limits::new(BUDGET_BYTES * 4, NodeId(1))
        };
        fixture.restart_store().unwrap();
        for _ in 0..20 {
            fixture.append_bytes(0..200, 1000);
            fixture.write_checkpoint();
        }
        fixture.finish_compaction(Activity::Busy);
        let files = fixture
            .get_store()
            .create_reader()
            .shared
            .clone_files()
            .files;
        assert_eq!(files.values().any(|file| file.tier > 0), expects_merge);
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn reclamation_leaves_the_inputs_of_a_merge_to_it() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits {
        min_merge_age: Duration::ZERO,
        merge_extent_count: 100,
        merge_bytes: BUDGET_BYTES,
        // The garbage exceeds its limit when the merge has copied seven eighths of each input.
        pressure_bytes: 28_500_000,
        spare_bytes: 0,
        ..Limits::new(BUDGET_BYTES * 4, NodeId(1))
    };
    fixture.restart_store().unwrap();
    for _ in 0..20 {
        fixture.append_bytes(0..200, 4000);
        fixture.write_checkpoint();
    }
    fixture.finish_compaction(Activity::Busy);
    let index = fixture.get_store().create_reader().shared.clone_files();
    let mut live_files = index.files.values().filter(|file| file.live_bytes > 0);
    assert!(live_files.all(|file| file.tier == 1));
    fixture.assert_power_loss_recovery();
}

#[test]
fn large_store_copies_from_seven_sixteenths_and_frees_empty_files_with_its_next_checkpoint() {
    let limits = Limits::new(16 << 30, NodeId(1));
    // The budget holds 1,024 files.
    for (half_count, full_count, empty_count, expects_copy, expects_checkpoint) in [
        (350, 96, 0, false, false),
        (350, 104, 0, true, false),
        (350, 96, 15, false, false),
        (350, 96, 16, false, true),
        (350, 104, 12, true, true),
        (100, 0, 2, false, true),
    ] {
        let mut index = Index::default();
        for (count, live_bytes) in [
            (half_count, limits.file_size / 2),
            (full_count, limits.file_size),
            (empty_count, 0),
        ] {
            for _ in 0..count {
                let file = FileState {
                    size: limits.file_size,
                    live_bytes,
                    ..FileState::default()
                };
                (index.files).insert(FileId::Run(index.files.len() as u64), file);
                index.live_bytes += live_bytes;
            }
        }
        assert_eq!(
            (
                plan_reclamation(&index, &limits, false).is_some(),
                is_release_due(&index, &limits, Activity::Busy)
            ),
            (expects_copy, expects_checkpoint),
            "{half_count} half, {full_count} full and {empty_count} empty files"
        );
    }
}

#[test]
fn reclamation_reads_only_the_blocks_near_live_bytes() {
    let mut fixture = create_fixture();
    (0..10).for_each(|_| fixture.append_bytes(0..50, 1000));
    fixture.write_checkpoint();
    for timeline in (0..50).filter(|timeline| timeline % 10 != 0) {
        trim_timeline(&mut fixture, timeline, 0);
    }
    let initial_bytes = fixture.file_system.lock_disk().read_bytes;
    fixture.finish_compaction(Activity::Idle);
    let read_bytes = fixture.file_system.lock_disk().read_bytes - initial_bytes;
    assert!((50_000..100_000).contains(&read_bytes), "{read_bytes}");
    fixture.assert_content();
}
