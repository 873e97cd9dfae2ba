//! The bytes of a deleted timeline leave the files that it shared.

use std::time::{Duration, Instant};

use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, TimelineId};

use super::fixture::Fixture;
use crate::policy::Activity;

const PAYLOAD: &[u8] = b"DELETED PAYLOAD";
const TIMELINE: TimelineId = TimelineId { high: 1, low: 0 };

fn has_payload(fixture: &Fixture) -> bool {
    let snapshot = fixture.file_system.lock_disk().take_snapshot();
    (snapshot.values()).any(|data| data.windows(PAYLOAD.len()).any(|window| window == PAYLOAD))
}

#[test]
fn deleted_bytes_leave_every_file_across_restarts_and_other_bytes_stay() {
    assert_erasure(|_| {});
}

#[test]
fn deletion_under_an_earlier_release_is_erased() {
    assert_erasure(|fixture| {
        // The checkpoint of a start forgets the deletion, and 0.4.0 writes neither file.
        fixture.assert_verified_restart();
        let directory = &fixture.get_store().create_reader().shared.directory;
        for name in ["erasure", "erasure-tracking"] {
            directory.remove_path(&directory.path.join(name)).unwrap();
        }
        fixture.assert_verified_restart();
    });
}

#[test]
fn new_directory_needs_no_erasure() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.assert_verified_restart();
    let reader = fixture.get_store().create_reader();
    assert!(!reader.shared.state.lock().index.has_deletion);
}

fn assert_erasure(handle_deletion: fn(&mut Fixture)) {
    for seed in 0..40 {
        let (mut fixture, timeline) = (Fixture::with_steps(seed, 10), TIMELINE);
        let metadata = "node".into();
        fixture.write_batch(vec![
            WriteOperation::SetNodeMetadata { metadata },
            WriteOperation::Reset {
                timeline,
                lsn: Lsn(0),
            },
            WriteOperation::SetMetadata {
                timeline,
                metadata: PAYLOAD.into(),
            },
        ]);
        for index in 0..seed % 10 + 1 {
            let lsn = fixture.model.timelines[&timeline].get_end_lsn();
            let data = PAYLOAD.repeat([2, 1000][index as usize % 2]).into();
            fixture.write_batch(vec![
                WriteOperation::Trim { timeline, lsn },
                WriteOperation::Append {
                    timeline,
                    lsn,
                    data,
                },
            ]);
            fixture.append_bytes(100..104, 3000);
            fixture.finish_compaction(Activity::Busy);
        }
        fixture.write_batch(vec![WriteOperation::Delete { timeline }]);
        assert!(has_payload(&fixture));
        handle_deletion(&mut fixture);
        let is_finished = (1..200).any(|hour| {
            if hour == seed % 20 {
                fixture.assert_power_loss_recovery();
                fixture.assert_verified_restart();
            }
            let (store, now) = (
                fixture.get_store(),
                Instant::now() + Duration::from_hours(hour),
            );
            store.merger.lock().advance_erasure(now).unwrap();
            store.pad_log().unwrap();
            hour > 2
                && !store
                    .create_reader()
                    .shared
                    .directory
                    .has_erasure_flag()
                    .unwrap()
        });
        assert!(is_finished && !has_payload(&fixture), "seed {seed}");
        fixture.assert_verified_restart();
    }
}

#[test]
fn pass_ends_on_a_nearly_full_disk_under_continuing_writes() {
    for (seed, append_length) in [1, 100, 3000, 20_000].into_iter().enumerate() {
        let (mut fixture, timeline) = (Fixture::with_steps(seed as u64, 0), TIMELINE);
        let (metadata, lsn) = ("node".into(), Lsn(0));
        fixture.write_batch(vec![
            WriteOperation::SetNodeMetadata { metadata },
            WriteOperation::Reset { timeline, lsn },
        ]);
        for index in 0..100 {
            let lsn = fixture.model.timelines[&timeline].get_end_lsn();
            let data = PAYLOAD.repeat([2, 100][index % 2]).into();
            fixture.write_batch(vec![WriteOperation::Append {
                timeline,
                lsn,
                data,
            }]);
            fixture.append_bytes(100..102, [2000, 20_000][index % 2]);
            fixture.finish_compaction(Activity::Low);
        }
        fixture.write_batch(vec![WriteOperation::Delete { timeline }]);
        fixture.finish_compaction(Activity::Idle);
        let shared = fixture.get_store().create_reader().shared;
        let mut disk = fixture.file_system.lock_disk();
        disk.capacity = Some(disk.get_used_bytes() * 16 / 15);
        drop(disk);
        assert!(has_payload(&fixture));
        // One step for each file, and a few to leave the current log file.
        let step_count = shared.directory.list_files().len() as u64 + 5;
        let is_finished = (1..=step_count).any(|hour| {
            fixture.append_bytes([200], append_length);
            let timeline = TimelineId::from(200);
            let lsn = fixture.model.timelines[&timeline].get_end_lsn();
            fixture.write_batch(vec![WriteOperation::Trim { timeline, lsn }]);
            fixture.finish_compaction(Activity::Busy);
            let now = Instant::now() + Duration::from_hours(hour);
            fixture
                .get_store()
                .merger
                .lock()
                .advance_erasure(now)
                .unwrap();
            !shared.directory.has_erasure_flag().unwrap()
        });
        assert!(is_finished, "append_length {append_length}");
        assert!(!has_payload(&fixture), "append_length {append_length}");
        fixture.assert_content();
    }
}
