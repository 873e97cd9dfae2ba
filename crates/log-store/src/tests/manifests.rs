//! The cost of idle timelines, the manifest's parts, and the change of its format.

use std::ops::Range;

use rustc_hash::FxHashSet;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, Lsn, NodeId, TimelineId};

use super::corruption::edit_files;
use super::fixture::Fixture;
use super::model::generate_bytes;
use crate::block::FileId;
use crate::manifest::{MANIFEST_COPY_NAME, MANIFEST_NAME, read_envelope};
use crate::policy::{Activity, Limits};
use crate::timeline::{Extent, Timeline};
use crate::{StoreError, UnverifiedReason, Verification};

const METADATA_LENGTH: usize = 100;

/// Returns a store with `timeline_count` checkpointed timelines, each with metadata and one extent.
fn create_fixture(level: FormatLevel, timeline_count: u128) -> Fixture {
    let mut fixture = Fixture::new(0);
    (fixture.limits, fixture.format_level) = (Limits::new(64 << 20, NodeId(1)), level);
    fixture.restart_store().unwrap();
    fixture.append_bytes(0..timeline_count, 10);
    replace_metadata(&mut fixture, 0..timeline_count);
    fixture.write_checkpoint();
    fixture
}

fn replace_metadata(fixture: &mut Fixture, timelines: Range<u128>) {
    let operations = Vec::from_iter(timelines.map(|timeline| WriteOperation::SetMetadata {
        timeline: timeline.into(),
        metadata: generate_bytes(&mut fixture.random, METADATA_LENGTH),
    }));
    fixture.write_batch(operations);
}

fn count_parts(fixture: &Fixture) -> usize {
    let snapshot = fixture.file_system.lock_disk().take_snapshot();
    let names = snapshot.keys();
    names.filter(|name| name.ends_with(".manifest")).count()
}

fn read_format_level(fixture: &Fixture) -> FormatLevel {
    let envelope = read_envelope(&fixture.file_system, MANIFEST_NAME.as_ref());
    envelope.unwrap().unwrap().level
}

#[test]
fn idle_timeline_with_one_extent_has_72_bytes_and_no_allocation() {
    assert_eq!((size_of::<Timeline>(), size_of::<Extent>()), (72, 24));
    let mut fixture = create_fixture(FormatLevel::LATEST, 1);
    for _ in 0..100 {
        fixture.append_bytes([0], 10);
        fixture.write_checkpoint();
    }
    let (timeline, lsn) = (0.into(), Lsn(1005));
    fixture.write_batch(vec![WriteOperation::Trim { timeline, lsn }]);
    let shared = fixture.get_store().create_reader().shared;
    let index = &shared.state.lock().index;
    let extents = &index.timelines.find_timeline(timeline).unwrap().extents;
    assert!(extents.len() == 1 && !extents.spilled());
    assert_eq!(index.changes.find_metadata(timeline), None);
}

#[test]
fn checkpoints_and_restarts_write_nothing_for_idle_timelines() {
    let written_counts = [100, 50_000].map(|timeline_count| {
        let mut fixture = create_fixture(FormatLevel::LATEST, timeline_count);
        fixture.finish_compaction(Activity::Idle);
        fixture.assert_verified_restart();
        for _ in 0..50 {
            fixture.append_bytes(0..100, 10);
            replace_metadata(&mut fixture, 0..100);
            fixture.write_checkpoint();
        }
        let written_bytes = fixture.get_store().get_usage().written_bytes;
        fixture.assert_verified_restart();
        written_bytes
    });
    let [few, many] = written_counts;
    assert!(many < few * 11 / 10, "{written_counts:?}");
}

#[test]
fn merges_keep_the_parts_few_and_cost_in_proportion_to_the_changes() {
    let (timeline_count, change_count, checkpoint_count) = (20_000, 1000, 100);
    let mut fixture = create_fixture(FormatLevel::LATEST, timeline_count);
    let reader = fixture.get_store().create_reader();
    let mut merged_bytes = 0;
    for index in 0..checkpoint_count {
        let start = index * change_count % timeline_count;
        replace_metadata(&mut fixture, start..start + change_count);
        fixture.write_checkpoint();
        assert!(count_parts(&fixture) <= fixture.limits.max_part_count);
        let initial_bytes = reader.get_usage().written_bytes;
        fixture.get_store().merger.lock().merge_due_parts().unwrap();
        merged_bytes += reader.get_usage().written_bytes - initial_bytes;
    }
    let changed_bytes = (checkpoint_count * change_count) as u64 * METADATA_LENGTH as u64;
    // Each part is stored twice.
    assert!(
        (1..2 * changed_bytes).contains(&(merged_bytes / 2)),
        "{merged_bytes}"
    );
    fixture.assert_power_loss_recovery();
}

#[test]
fn copy_of_a_file_visits_only_its_timelines() {
    let mut fixture = create_fixture(FormatLevel::LATEST, 1000);
    fixture.append_bytes(500..503, 10);
    fixture.write_checkpoint();
    for _ in 0..2 {
        let shared = fixture.get_store().create_reader().shared;
        let last_run = shared.clone_files().files.into_keys().max().unwrap();
        assert!(matches!(last_run, FileId::Run(_)));
        let timelines = shared.list_file_timelines(&FxHashSet::from_iter([last_run]));
        assert_eq!(timelines, [500, 501, 502].map(TimelineId::from));
        fixture.assert_verified_restart();
    }
}

#[test]
fn manifest_keeps_level_1_until_the_level_is_raised_and_never_returns_to_it() {
    let mut fixture = create_fixture(FormatLevel::POSITIONAL, 5000);
    fixture.run_steps(50).unwrap();
    fixture.assert_power_loss_recovery();
    assert_eq!(read_format_level(&fixture), FormatLevel::POSITIONAL);
    assert_eq!(count_parts(&fixture), 0);

    fixture.raise_format_level(FormatLevel::TAGGED);
    fixture.write_checkpoint();
    fixture.format_level = FormatLevel::POSITIONAL;
    fixture.assert_verified_restart();
    assert_eq!(read_format_level(&fixture), FormatLevel::TAGGED);
    assert_eq!(count_parts(&fixture), 1);
}

/// Flips a bit of the oldest part, truncates it or removes it, for a `kind` of 0, 1 or 2.
fn damage_part(fixture: &Fixture, kind: u64) {
    edit_files(fixture, |files| {
        let name = files.keys().find(|name| name.ends_with(".manifest"));
        let name = name.unwrap().clone();
        match (kind, files.get_mut(&name).unwrap()) {
            (0, data) => data[300_000] ^= 1,
            (1, data) => data.truncate(300_000),
            _ => drop(files.remove(&name)),
        }
    });
}

fn merge_all_parts(fixture: &mut Fixture) -> Result<bool, StoreError> {
    let store = fixture.get_store();
    let result = store.merger.lock().merge_parts(0).map(|()| true);
    store.create_reader().shared.finish_step(result)
}

#[test]
fn running_store_replaces_a_damaged_part_and_loses_nothing() {
    // A merge moves all extents of a timeline, and so completes its entry by itself.
    for (kind, has_merges) in [(0, false), (0, true), (1, false), (2, true)] {
        let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
        let repairer = fixture.get_store().create_repairer();
        assert_eq!(repairer.take_missing_metadata(100), []);
        damage_part(&fixture, kind);
        merge_all_parts(&mut fixture).unwrap();
        while let timelines = repairer.take_missing_metadata(300)
            && !timelines.is_empty()
        {
            fixture.write_random_batch().unwrap();
            fixture.append_bytes(1000..4000, 3);
            fixture.write_checkpoint();
            if has_merges {
                fixture.run_compaction_step(Activity::Busy).unwrap();
            }
            let operations = Vec::from_iter(timelines.into_iter().filter_map(|timeline| {
                let metadata = fixture.model.timelines.get(&timeline)?.metadata.clone();
                Some(WriteOperation::SetMetadata { timeline, metadata })
            }));
            fixture.write_batch(operations);
        }
        let has_checkpoint = fixture
            .get_store()
            .compactor
            .lock()
            .run_step(Activity::Busy);
        assert!(has_checkpoint.unwrap());
        assert!(fixture.model.timelines.len() > 4900);
        fixture.assert_verified_restart();
        fixture.assert_power_loss_recovery();
    }
}

#[test]
fn truncated_or_missing_part_without_a_repairer_or_at_a_start_loses_nothing() {
    for (kind, is_merged) in (1..3).flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
        damage_part(&fixture, kind);
        if is_merged {
            assert!(merge_all_parts(&mut fixture).is_err());
            let store = fixture.get_store();
            assert!(matches!(store.check_failure(), Err(StoreError::Corrupt(_))));
        }
        let expected = fixture.model.clone();
        fixture.recover_store();
        assert!(fixture.model == expected, "the start has lost timelines");
        fixture.assert_verified_restart();
    }
}

#[test]
fn known_issue_part_without_a_copy_gets_none_and_its_damage_leaves_the_disk_empty() {
    let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
    // As version 0.6.0 has written it.
    edit_files(&fixture, |files| {
        files.retain(|name, _| !name.ends_with(".manifest-copy"))
    });
    fixture.assert_verified_restart();
    fixture.finish_compaction(Activity::Idle);
    damage_part(&fixture, 0);
    assert!(fixture.recover_store().has_new_corruption());
    assert!(fixture.model.timelines.is_empty());
}

#[test]
fn part_and_its_copy_restore_each_other_unless_one_block_is_damaged_in_both() {
    for (copy_offset, expected_count) in [(305_000, 5000), (300_000, 0)] {
        let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
        damage_part(&fixture, 0);
        edit_files(&fixture, |files| {
            let copy = files
                .iter_mut()
                .find(|(name, _)| name.ends_with(".manifest-copy"));
            copy.unwrap().1[copy_offset] ^= 1;
        });
        let has_corruption = fixture.recover_store().has_new_corruption();
        assert_eq!(has_corruption, expected_count == 0);
        assert_eq!(fixture.model.timelines.len(), expected_count);
    }
}

#[test]
fn corrupt_or_missing_manifest_leaves_the_disk_unverified_and_loses_nothing() {
    for level in [FormatLevel::POSITIONAL, FormatLevel::LATEST] {
        for is_missing in [false, true] {
            let mut fixture = create_fixture(level, 5000);
            fixture.append_bytes(0..10, 10);
            edit_files(&fixture, |files| match is_missing {
                true => drop(files.remove(MANIFEST_NAME)),
                false => files.get_mut(MANIFEST_NAME).unwrap()[40] ^= 1,
            });
            let expected = fixture.model.clone();
            assert!(fixture.recover_store().has_new_corruption());
            assert!(fixture.model == expected, "the start has lost timelines");
            fixture.assert_verified_restart();
        }
    }
}

#[test]
fn outdated_copy_of_the_manifest_is_never_verified() {
    let mut fixture = create_fixture(FormatLevel::LATEST, 10);
    let backup = fixture.file_system.lock_disk().take_snapshot();
    fixture.assert_verified_restart();
    fixture.append_bytes(0..10, 10);
    edit_files(&fixture, |files| {
        files.insert(
            MANIFEST_COPY_NAME.into(),
            backup[MANIFEST_COPY_NAME].clone(),
        );
        files.remove(MANIFEST_NAME);
    });
    assert!(matches!(
        fixture.recover_store(),
        Verification::Unverified(UnverifiedReason::Corrupt(_))
    ));
}

#[test]
fn start_restores_a_damaged_range_of_a_part_and_then_replaces_the_part() {
    for (offset, byte_count, is_merged) in [
        (300_000, 1, true),
        (0, 64 << 10, false),
        (240 << 10, 64 << 10, false),
    ] {
        let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
        let mut damaged_name = String::new();
        edit_files(&fixture, |files| {
            let part = files
                .iter_mut()
                .find(|(name, _)| name.ends_with(".manifest"));
            let (name, data) = part.unwrap();
            data[offset..][..byte_count]
                .iter_mut()
                .for_each(|byte| *byte ^= 1);
            damaged_name.clone_from(name);
        });
        if is_merged {
            assert!(merge_all_parts(&mut fixture).is_err());
        }
        let expected = fixture.model.clone();
        fixture.recover_store();
        assert!(fixture.model == expected, "the start has lost timelines");
        // A start during the rewrite restores the part again.
        for max_count in [1000, usize::MAX] {
            fixture.assert_verified_restart();
            let timelines =
                (fixture.get_store().create_repairer()).take_missing_metadata(max_count);
            let operations = Vec::from_iter(timelines.into_iter().map(|timeline| {
                let metadata = fixture.model.timelines[&timeline].metadata.clone();
                WriteOperation::SetMetadata { timeline, metadata }
            }));
            fixture.write_batch(operations);
            fixture.finish_compaction(Activity::Busy);
        }
        fixture.assert_power_loss_recovery();
        let files = fixture.file_system.lock_disk().take_snapshot();
        assert!(!files.contains_key(&damaged_name));
    }
}

#[test]
fn part_of_an_older_backup_is_refused() {
    let mut fixture = create_fixture(FormatLevel::LATEST, 5000);
    let mut backup = fixture.file_system.lock_disk().take_snapshot();
    backup.retain(|name, _| name.ends_with(".manifest"));
    replace_metadata(&mut fixture, 0..5000);
    fixture.write_checkpoint();
    let old_part = backup.into_values().next().unwrap();
    edit_files(&fixture, |files| {
        for suffix in [".manifest", ".manifest-copy"] {
            let last_part = files.iter_mut().rfind(|(name, _)| name.ends_with(suffix));
            last_part.unwrap().1.clone_from(&old_part);
        }
    });
    assert!(fixture.recover_store().has_new_corruption());
}
