//! Old, empty and foreign disks, and invalid calls.

use std::fs;

use walbroker_core::storage::WriteOperation;
use walbroker_core::{Generation, Lsn, NodeId};

use super::fixture::{Fixture, build_settings};
use super::memory_file_system::{Fault, Snapshot};
use crate::UnverifiedReason::{
    EmptyDirectory, GenerationMismatch, InterruptedRecovery, MissingMarker, SequenceMismatch,
};
use crate::Verification::Unverified;
use crate::{Identity, LogStore, LogStoreSettings, ReadError, StoreError, read_identity};

fn create_store(settings: &LogStoreSettings) -> LogStore {
    let (mut store, _) = LogStore::open(settings.clone()).unwrap();
    store.begin_generation(Generation(1), Vec::new()).unwrap();
    store
}

fn get_marker_path(fixture: &Fixture) -> std::path::PathBuf {
    fs::read_dir(&fixture.settings.runtime_directory)
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path()
}

#[test]
fn restored_and_wiped_disks_are_unverified() {
    let mut fixture = Fixture::with_steps(0, 10);
    let (snapshot, expected) = (
        fixture.file_system.lock_disk().take_snapshot(),
        fixture.model.clone(),
    );
    fixture.write_random_batch().unwrap();
    fixture.file_system.lock_disk().restore_snapshot(&snapshot);
    assert!(matches!(
        fixture.recover_store(),
        Unverified(SequenceMismatch { .. })
    ));
    assert!(fixture.model == expected);

    fixture
        .file_system
        .lock_disk()
        .restore_snapshot(&Snapshot::new());
    assert_eq!(fixture.recover_store(), Unverified(EmptyDirectory));
    fixture.file_system.lock_disk().restore_snapshot(&snapshot);
    assert!(matches!(
        fixture.recover_store(),
        Unverified(GenerationMismatch { .. })
    ));
}

#[test]
fn copy_with_a_discarded_batch_does_not_pass_for_the_next_batch() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes([1], 10);
    let sync_count = fixture.file_system.lock_disk().sync_count;
    fixture.file_system.lock_disk().fault = Fault::SyncError(sync_count);
    fixture
        .get_store()
        .write_batch(vec![WriteOperation::Delete { timeline: 1.into() }])
        .unwrap_err();
    let snapshot = fixture.file_system.lock_disk().take_snapshot();
    fixture.assert_verified_restart();
    fixture.append_bytes([1], 10);
    fixture.file_system.lock_disk().restore_snapshot(&snapshot);
    assert!(matches!(
        fixture.recover_store(),
        Unverified(SequenceMismatch { .. })
    ));
    assert!(fixture.model.timelines.is_empty());
}

#[test]
fn stale_marker_discards_no_batches() {
    let mut fixture = Fixture::with_steps(0, 3);
    let marker = fs::read(get_marker_path(&fixture)).unwrap();
    fixture.append_bytes([1], 10);
    fixture.append_bytes([1], 10);
    fs::write(get_marker_path(&fixture), marker).unwrap();
    assert!(matches!(
        fixture.open_store().unwrap().verification,
        Unverified(SequenceMismatch { .. })
    ));
    fixture.assert_content();
}

#[test]
fn marker_with_any_corrupt_byte_is_invalid() {
    let mut fixture = Fixture::with_steps(0, 3);
    let marker = fs::read(get_marker_path(&fixture)).unwrap();
    for offset in 0..marker.len() {
        let mut corrupt_marker = marker.clone();
        corrupt_marker[offset] ^= 4;
        fs::write(get_marker_path(&fixture), corrupt_marker).unwrap();
        assert_eq!(
            fixture.open_store().unwrap().verification,
            Unverified(MissingMarker)
        );
    }
}

#[test]
fn incarnation_increases_with_each_start() {
    let mut fixture = Fixture::new(0);
    fixture.open_store().unwrap();
    let store = fixture.get_store();
    assert!(matches!(
        store.write_batch(Vec::new()),
        Err(StoreError::GenerationRequired)
    ));
    assert!(matches!(
        store.begin_generation(Generation(0), Vec::new()),
        Err(StoreError::StaleGeneration { .. })
    ));
    for boot_count in 1..4 {
        fixture.restart_store().unwrap();
        let incarnation = fixture.get_store().get_incarnation();
        assert_eq!(
            (incarnation.generation, incarnation.boot_count),
            (Generation(1), boot_count)
        );
    }
}

#[test]
fn second_process_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let settings = build_settings(directory.path());
    let _store = create_store(&settings);
    let other_directory = directory.path().join("other");
    for settings in [
        LogStoreSettings {
            runtime_directory: other_directory.clone(),
            ..settings.clone()
        },
        LogStoreSettings {
            data_directory: other_directory,
            ..settings
        },
    ] {
        assert!(matches!(
            LogStore::open(settings),
            Err(StoreError::Locked { .. })
        ));
    }
}

#[test]
fn directory_of_another_node_or_cluster_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let settings = build_settings(directory.path());
    assert_eq!(read_identity(&settings.data_directory).unwrap(), None);
    drop(create_store(&settings));
    let assert_refusal = || {
        let identity = Identity {
            cluster: settings.cluster,
            node: settings.node,
        };
        assert_eq!(
            read_identity(&settings.data_directory).unwrap(),
            Some(identity)
        );
        for settings in [
            LogStoreSettings {
                node: NodeId(2),
                ..settings.clone()
            },
            LogStoreSettings {
                cluster: 2.into(),
                ..settings.clone()
            },
        ] {
            assert!(
                matches!(LogStore::open(settings), Err(StoreError::WrongIdentity { found, .. }) if found == identity)
            );
        }
    };
    assert_refusal();
    fs::write(settings.data_directory.join("identity"), "corrupt").unwrap();
    assert_refusal();
}

#[test]
fn runtime_directory_inside_the_data_directory_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let mut settings = build_settings(directory.path());
    settings.runtime_directory = settings.data_directory.join("runtime");
    assert!(matches!(
        LogStore::open(settings),
        Err(StoreError::RuntimeDirectoryInsideData { .. })
    ));
}

#[test]
fn newer_format_version_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let settings = build_settings(directory.path());
    drop(create_store(&settings));
    let mut content = b"WALBSTOR\x03\0\0\0".to_vec();
    content.extend(crc_fast::crc32_iscsi(&content).to_le_bytes());
    fs::write(settings.data_directory.join("manifest"), content).unwrap();
    assert!(matches!(
        LogStore::open(settings),
        Err(StoreError::UnsupportedVersion { version: 3, .. })
    ));
}

#[test]
fn invalid_batch_changes_nothing() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes([1], 100);
    let timeline = 1.into();
    for operation in [
        WriteOperation::Append {
            timeline,
            lsn: Lsn(101),
            data: "gap".into(),
        },
        WriteOperation::Append {
            timeline,
            lsn: Lsn(99),
            data: "overlap".into(),
        },
        WriteOperation::Trim {
            timeline,
            lsn: Lsn(101),
        },
        WriteOperation::Truncate {
            timeline,
            lsn: Lsn(9),
        },
        WriteOperation::SetMetadata {
            timeline: 2.into(),
            metadata: "absent".into(),
        },
    ] {
        let batch = vec![
            WriteOperation::Trim {
                timeline,
                lsn: Lsn(10),
            },
            operation,
        ];
        assert!(matches!(
            fixture.get_store().write_batch(batch),
            Err(StoreError::InvalidBatch(_))
        ));
    }
    fixture.append_bytes([1], 100);
    fixture.assert_verified_restart();
}

#[test]
fn reads_distinguish_trimmed_absent_and_closed() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes([1], 100);
    let timeline = 1.into();
    fixture.write_batch(vec![WriteOperation::Trim {
        timeline,
        lsn: Lsn(10),
    }]);
    let reader = fixture.get_store().create_reader();
    assert!(matches!(
        reader.read_range(timeline, Lsn(9)..Lsn(20)),
        Err(ReadError::Trimmed { start_lsn: Lsn(10) })
    ));
    assert!(matches!(
        reader.read_range(timeline, Lsn(10)..Lsn(u64::MAX)),
        Err(ReadError::Absent)
    ));
    assert!(matches!(
        reader.read_range(2.into(), Lsn(0)..Lsn(0)),
        Err(ReadError::Absent)
    ));
    fixture.restart_store().unwrap();
    assert!(matches!(
        reader.read_range(timeline, Lsn(10)..Lsn(20)),
        Err(ReadError::Io(_))
    ));
}

#[test]
fn store_that_is_marked_damaged_needs_a_generation_even_after_a_reboot() {
    for has_reboot in [false, true] {
        let mut fixture = Fixture::with_steps(0, 10);
        fixture.has_background_thread = true;
        fixture.assert_verified_restart();
        fixture.get_store().mark_damaged().unwrap();
        if has_reboot {
            fixture.lose_power();
            assert_eq!(
                fixture.open_store().unwrap().verification,
                Unverified(InterruptedRecovery)
            );
        }
        let result = fixture.get_store().write_batch([]);
        assert!(matches!(result, Err(StoreError::GenerationRequired)));
        fixture
            .enable_writes(&Unverified(InterruptedRecovery))
            .unwrap();
        fixture.run_steps(10).unwrap();
        fixture.assert_verified_restart();
    }
}
