//! Damaged, truncated and missing files.

use std::time::{Duration, Instant};

use rand::RngExt;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Generation, Lsn};

use super::fixture::Fixture;
use super::memory_file_system::{Fault, Snapshot};
use super::model::Model;
use crate::block::{BLOCK_SIZE, FileId};
use crate::policy::Activity;
use crate::scrubber::Scrubber;
use crate::{ReadError, StoreError, UnverifiedReason, Verification};

pub(super) const REBOOTED: Verification = Verification::Unverified(UnverifiedReason::MissingMarker);

pub(super) fn edit_files(fixture: &Fixture, edit: impl FnOnce(&mut Snapshot)) {
    let mut disk = fixture.file_system.lock_disk();
    let mut snapshot = disk.take_snapshot();
    edit(&mut snapshot);
    disk.restore_snapshot(&snapshot);
}

fn corrupt_random_file(fixture: &mut Fixture) {
    let [file_choice, kind, offset] = fixture
        .random
        .random::<[u32; 3]>()
        .map(|value| value as usize);
    edit_files(fixture, |files| {
        let name = files.keys().nth(file_choice % files.len()).unwrap().clone();
        let data = files.get_mut(&name).unwrap();
        let offset = offset % data.len();
        match kind % 6 {
            0 => drop(files.remove(&name)),
            1 => data.truncate(offset),
            2 => data.rotate_left(offset - offset % BLOCK_SIZE),
            _ => data[offset] ^= 1,
        }
    });
}

/// Returns a store whose two timelines are in the first two blocks of one run.
fn create_checkpointed_fixture() -> Fixture {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes(0..2, 3000);
    fixture.restart_store().unwrap();
    fixture
}

fn corrupt_second_run_block(fixture: &Fixture) {
    edit_files(fixture, |files| {
        files
            .iter_mut()
            .find(|(name, _)| name.ends_with(".run"))
            .unwrap()
            .1[BLOCK_SIZE] ^= 1;
    });
}

#[test]
fn damage_yields_a_state_that_existed_and_is_never_verified_with_a_loss() {
    let mut loss_count = 0;
    for seed in 0..600 {
        println!("seed {seed}");
        let mut fixture = Fixture::with_steps(seed, 0);
        let mut history = vec![Model::default()];
        for _ in 0..25 {
            fixture.run_steps(1).unwrap();
            history.push(fixture.model.clone());
        }
        corrupt_random_file(&mut fixture);
        let recovery = fixture.open_store().unwrap();
        match Model::read_store(&recovery.state, &fixture.get_store().create_reader()) {
            Ok(content) => {
                assert!(recovery.verification != Verification::Verified || content == fixture.model)
            }
            Err(ReadError::Corrupt(_)) => assert_eq!(recovery.verification, Verification::Verified),
            Err(error) => panic!("{error}"),
        }
        let verification = fixture.recover_store();
        assert!(
            history
                .iter()
                .any(|state| fixture.model.is_prefix_of(state))
        );
        if Some(&fixture.model) != history.last() {
            assert_ne!(verification, Verification::Verified);
            loss_count += 1;
        }
        fixture.run_steps(10).unwrap();
        fixture.finish_compaction(Activity::Idle);
        fixture.assert_verified_restart();
    }
    assert!(
        loss_count > 150,
        "only {loss_count} cases damaged live data"
    );
}

#[test]
fn corruption_that_a_read_finds_fails_writes_and_loses_only_the_damaged_suffix() {
    let mut fixture = create_checkpointed_fixture();
    corrupt_second_run_block(&fixture);
    let result = fixture
        .get_store()
        .create_reader()
        .read_range(1.into(), Lsn(0)..Lsn(3000));
    assert!(matches!(result, Err(ReadError::Corrupt(_))));
    assert!(matches!(
        fixture.get_store().write_batch(Vec::new()),
        Err(StoreError::Corrupt(_))
    ));
    assert_ne!(fixture.recover_store(), Verification::Verified);
    let lengths: Vec<_> = fixture
        .model
        .timelines
        .values()
        .map(|timeline| timeline.data.len())
        .collect();
    assert_eq!(lengths, [3000, 1092]);
}

#[test]
fn corruption_that_compaction_finds_is_not_copied() {
    let mut fixture = create_checkpointed_fixture();
    corrupt_second_run_block(&fixture);
    for _ in 0..2 {
        fixture.append_bytes(0..2, 3000);
        fixture.restart_store().unwrap();
    }
    assert!(matches!(
        fixture.run_compaction_step(Activity::Idle),
        Err(StoreError::Corrupt(_))
    ));
    assert!(matches!(
        fixture.get_store().write_batch(Vec::new()),
        Err(StoreError::Corrupt(_))
    ));
    assert_ne!(fixture.recover_store(), Verification::Verified);
}

#[test]
fn reboot_reads_no_old_block_and_still_yields_no_wrong_byte() {
    let mut fixture = create_checkpointed_fixture();
    corrupt_second_run_block(&fixture);
    fixture.store = None;
    std::fs::remove_dir_all(&fixture.settings.runtime_directory).unwrap();
    let recovery = fixture.open_store().unwrap();
    let expected = Verification::Unverified(UnverifiedReason::MissingMarker);
    assert_eq!(recovery.verification, expected);
    assert_eq!(recovery.state.timelines[1].end_lsn, Lsn(3000));
    fixture.enable_writes(&expected).unwrap();
    let result = Model::read_store(&recovery.state, &fixture.get_store().create_reader());
    assert!(matches!(result, Err(ReadError::Corrupt(_))));
    // The evidence outlasts an open that ends before it begins a generation.
    for _ in 0..2 {
        let recovery = fixture.open_store().unwrap();
        assert!(matches!(
            recovery.verification,
            Verification::Unverified(UnverifiedReason::RecordedDamage)
        ));
        assert_eq!(recovery.state.timelines[1].end_lsn, Lsn(1092));
    }
}

#[test]
fn repair_restores_every_byte_and_keeps_the_store_verified() {
    let mut range_count = 0;
    for seed in 0..200 {
        println!("seed {seed}");
        let mut fixture = Fixture::with_steps(seed, 20);
        fixture.restart_store().unwrap();
        let repairer = fixture.get_store().create_repairer();
        let offsets = fixture.random.random::<[u32; 3]>();
        edit_files(&fixture, |files| {
            let block_files = files
                .iter_mut()
                .filter(|(name, _)| name.ends_with(".run") || name.ends_with(".log"));
            for ((_, data), offset) in block_files.zip(offsets) {
                let index = offset as usize % data.len();
                data[index] ^= 1;
            }
        });
        fixture.append_bytes(0..2, 3000);
        fixture.finish_compaction(Activity::Idle);
        let reader = fixture.get_store().create_reader();
        for _ in 0..offsets.len() {
            for (id, timeline) in &fixture.model.timelines {
                reader
                    .read_range(*id, timeline.start_lsn..timeline.get_end_lsn())
                    .ok();
            }
            let damage = repairer.find_damage().unwrap();
            range_count += damage.ranges.len();
            let contents = damage.ranges.iter().map(|damaged| {
                let timeline = &fixture.model.timelines[&damaged.timeline];
                let [start, end] = [damaged.range.start, damaged.range.end]
                    .map(|lsn| (lsn - timeline.start_lsn) as usize);
                timeline.data[start..end].to_vec().into()
            });
            let contents = contents.collect();
            repairer.replace_ranges(damage, contents).unwrap();
        }
        assert_eq!(repairer.get_corruption(), None);
        fixture.assert_verified_restart();
    }
    assert!(range_count > 100, "only {range_count} ranges were damaged");
}

#[test]
fn checked_repair_accepts_only_the_original_bytes_of_an_unchanged_range() {
    for (is_altered, is_rewritten) in [(false, false), (true, false), (false, true)] {
        let mut fixture = create_checkpointed_fixture();
        let store = fixture.get_store();
        let (repairer, reader) = (store.create_repairer(), store.create_reader());
        corrupt_second_run_block(&fixture);
        let timeline = 1.into();
        assert!(reader.read_range(timeline, Lsn(0)..Lsn(3000)).is_err());
        let mut damage = repairer.find_damage().unwrap();
        damage.require_checksum(0);
        let lsn = damage.ranges[0].range.start;
        let mut content = fixture.model.timelines[&timeline].data[lsn.0 as usize..].to_vec();
        content[100] ^= u8::from(is_altered);
        if is_rewritten {
            fixture.write_batch(vec![WriteOperation::Truncate { timeline, lsn }]);
            fixture.append_bytes([1], content.len());
        }
        let is_replaced = repairer.replace_ranges(damage, vec![content.into()]);
        assert_eq!(is_replaced.unwrap(), !is_altered && !is_rewritten);
        if !is_altered {
            fixture.assert_content();
        }
    }
}

#[test]
fn abandoned_repair_makes_the_store_unverified() {
    let mut fixture = create_checkpointed_fixture();
    let store = fixture.get_store();
    let (repairer, reader) = (store.create_repairer(), store.create_reader());
    corrupt_second_run_block(&fixture);
    assert!(reader.read_range(1.into(), Lsn(0)..Lsn(3000)).is_err());
    fixture.append_bytes(0..1, 100);
    repairer.abandon_repair(repairer.get_corruption().unwrap());
    assert!(fixture.get_store().check_failure().is_err());
    assert_ne!(fixture.recover_store(), Verification::Verified);
}

#[test]
fn missing_run_file_makes_the_open_unverified() {
    let mut fixture = create_checkpointed_fixture();
    edit_files(&fixture, |files| {
        files.retain(|name, _| !name.ends_with(".run"))
    });
    assert!(matches!(
        fixture.recover_store(),
        Verification::Unverified(UnverifiedReason::Corrupt(_))
    ));
}

#[test]
fn missing_file_without_live_bytes_is_harmless() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes(0..2, 100);
    fixture
        .get_store()
        .compactor
        .lock()
        .write_checkpoint()
        .unwrap();
    edit_files(&fixture, |files| {
        files.retain(|name, _| !name.ends_with(".log"))
    });
    fixture.assert_verified_restart();
}

#[test]
fn scrubber_finds_exactly_the_damage_that_a_read_or_a_start_would_find() {
    let mut outcome_counts = [0, 0];
    for seed in 0..60 {
        let mut fixture = Fixture::with_steps(seed, 20);
        let mut snapshot = fixture.file_system.lock_disk().take_snapshot();
        let file_index = fixture.random.random_range(0..snapshot.len());
        let (name, data) = snapshot.iter_mut().nth(file_index).unwrap();
        let id = FileId::parse_name(name);
        let offset = fixture.random.random_range(0..data.len());
        data[offset] ^= 1;
        fixture.file_system.lock_disk().restore_snapshot(&snapshot);

        let reader = fixture.get_store().create_reader();
        let mut scrubber = Scrubber::new(0);
        let is_damaged = (1..=snapshot.len() as u64).any(|hour| {
            let now = Instant::now() + Duration::from_hours(hour);
            scrubber.verify_due_file(&reader.shared, now).is_err()
        });
        let is_unreadable = fixture.model.timelines.iter().any(|(id, timeline)| {
            let range = timeline.start_lsn..timeline.get_end_lsn();
            reader.read_range(*id, range).is_err()
        });
        let parts = reader.shared.state.lock().index.manifest_parts.clone();
        let is_part = (parts.iter().flat_map(|part| part.get_files())).any(|file| Some(file) == id);
        assert_eq!(is_damaged, is_unreadable || is_part, "seed {seed}");
        outcome_counts[usize::from(is_damaged)] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count >= 5));
}

#[test]
fn log_that_lost_a_confirmed_batch_never_passes_for_rebooted() {
    let mut loss_count = 0;
    for seed in 0..600 {
        let mut fixture = Fixture::with_steps(seed, 10);
        for _ in 0..seed % 4 {
            fixture.write_random_batch().unwrap();
        }
        fixture.get_store().terminate_log(Duration::ZERO).unwrap();
        let expected = fixture.model.clone();
        fixture.lose_power();
        let [file_choice, offset] = fixture
            .random
            .random::<[u32; 2]>()
            .map(|value| value as usize);
        edit_files(&fixture, |files| {
            let names = Vec::from_iter(files.keys().filter(|name| name.ends_with(".log")));
            let name = names[file_choice % names.len()].clone();
            let data = files.get_mut(&name).unwrap();
            let offset = offset % data.len();
            match seed % 5 {
                0 => drop(files.remove(&name)),
                1 => data.truncate(offset),
                _ => data[offset] ^= 1,
            }
        });
        let recovery = fixture.open_store().unwrap();
        let content = Model::read_store(&recovery.state, &fixture.get_store().create_reader());
        if content.is_ok_and(|content| content != expected) {
            assert_ne!(recovery.verification, REBOOTED, "seed {seed}");
            loss_count += 1;
        }
    }
    assert!(loss_count > 100, "only {loss_count} cases lost a batch");
}

#[test]
fn damage_outlasts_a_power_loss_at_every_call_of_the_start() {
    let damages: [fn(&mut Snapshot); 2] = [Snapshot::clear, |files| {
        let log = files.iter_mut().find(|(name, _)| name.ends_with(".log"));
        log.unwrap().1[BLOCK_SIZE] ^= 1;
    }];
    for damage in damages {
        for index in 0.. {
            let mut fixture = Fixture::with_steps(index, 0);
            (0..3).for_each(|_| fixture.append_bytes([1], 100));
            fixture.lose_power();
            edit_files(&fixture, damage);
            let call_count = fixture.file_system.lock_disk().call_count;
            fixture.file_system.lock_disk().fault = Fault::Crash(call_count + index);
            let metadata = "the replicas are marked".into();
            let result = fixture.open_store().and_then(|_| {
                let operations = vec![WriteOperation::SetNodeMetadata { metadata }];
                fixture
                    .get_store()
                    .begin_generation(Generation(2), operations)
            });
            fixture.lose_power();
            fixture.file_system.lock_disk().fault = Fault::None;
            let recovery = fixture.open_store().unwrap();
            if result.is_ok() {
                assert_eq!(recovery.verification, REBOOTED);
                break;
            }
            assert!(
                recovery.verification != REBOOTED || recovery.state.node_metadata.is_some(),
                "a crash at call {index} hides the damage"
            );
        }
    }
}
