//! Which disks may continue their generation after a reboot.

use walbroker_core::storage::{DiskVerification, WriteOperation};

use super::fixture::Fixture;
use super::memory_file_system::{Fault, Snapshot};
use super::model::Model;
use crate::OpenMode;
use crate::block::{BLOCK_SIZE, FileId, PAYLOAD_SIZE};

fn start_store(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed);
    fixture.settings.records_log_end = true;
    fixture.file_system.lock_disk().has_birth_times = true;
    fixture.restart_store().unwrap();
    fixture.append_bytes([1], 10);
    fixture
}

/// Returns whether the store resumes its generation, and asserts that it then has every confirmed batch.
fn is_trusted_after_reboot(fixture: &mut Fixture) -> bool {
    fixture.lose_power();
    fixture.file_system.lock_disk().fault = Fault::None;
    let recovery = fixture.open_store().unwrap();
    let is_trusted = DiskVerification::from(&recovery.verification) == DiskVerification::Rebooted
        && fixture.get_store().resume_generation().unwrap().is_none();
    if is_trusted {
        let model = Model::read_store(&recovery.state, &fixture.get_store().create_reader());
        assert!([&fixture.model, &fixture.attempted_model].contains(&&model.unwrap()));
    }
    is_trusted
}

fn overwrite_bytes(fixture: &Fixture, name: &str, offset: usize, data: &[u8]) {
    let path = fixture.settings.data_directory.join(name);
    let file = (fixture.settings.file_system).open_file(&path, OpenMode::WriteSynchronous);
    let mut buffer = crate::block::BlockBuffer::default();
    buffer.set_block_count(data.len() / BLOCK_SIZE);
    buffer.copy_from_slice(data);
    file.unwrap().write_all_at(&buffer, offset as u64).unwrap();
}

#[test]
fn intact_disk_is_trusted_after_each_reboot() {
    for seed in 0..20 {
        let mut fixture = start_store(seed);
        for _ in 0..3 {
            assert!(is_trusted_after_reboot(&mut fixture), "seed {seed}");
            fixture.run_steps(seed as usize).unwrap();
        }
    }
}

#[test]
fn disk_whose_last_frame_is_destroyed_counts_as_damaged() {
    for byte in [0, 0xa5] {
        let mut fixture = start_store(0);
        let cursor = fixture
            .get_store()
            .create_reader()
            .shared
            .state
            .lock()
            .index
            .cursor;
        fixture.append_bytes([1], 10);
        let name = FileId::Log(cursor.get_file_number()).to_string();
        let block_index =
            (cursor.position % cursor.get_file_payload_size()) as usize / PAYLOAD_SIZE;
        overwrite_bytes(
            &fixture,
            &name,
            block_index * BLOCK_SIZE,
            &[byte; BLOCK_SIZE],
        );
        fixture.lose_power();
        let verification = fixture.open_store().unwrap().verification;
        assert!(verification.has_new_corruption(), "{verification:?}");
    }
}

#[test]
fn disk_without_a_valid_record_of_its_last_boot_is_not_trusted() {
    let mut fixture = start_store(0);
    overwrite_bytes(&fixture, "log-end", 0, &[0; BLOCK_SIZE]);
    assert!(!is_trusted_after_reboot(&mut fixture));

    let mut fixture = start_store(0);
    fixture.settings.records_log_end = false;
    fixture.restart_store().unwrap();
    assert!(!is_trusted_after_reboot(&mut fixture));
}

#[test]
fn disk_without_birth_times_is_not_trusted() {
    let mut fixture = start_store(0);
    fixture.file_system.lock_disk().has_birth_times = false;
    fixture.restart_store().unwrap();
    assert!(!is_trusted_after_reboot(&mut fixture));
}

/// A replica's metadata holds its promised term. A block-level rollback keeps every fingerprint.
#[test]
fn known_issue_rolled_back_disk_is_trusted_without_its_promises() {
    for keeps_inodes in [true, false] {
        let mut fixture = start_store(0);
        let old_model = fixture.model.clone();
        let snapshot = fixture.file_system.lock_disk().take_snapshot();
        fixture.write_batch(vec![WriteOperation::SetMetadata {
            timeline: 1.into(),
            metadata: "promised term 2".into(),
        }]);
        fixture.append_bytes([1], 10);
        assert!(fixture.model != old_model);

        fixture.store = None;
        if !keeps_inodes {
            let mut disk = fixture.file_system.lock_disk();
            disk.restore_snapshot(&Snapshot::new());
        }
        fixture.file_system.lock_disk().restore_snapshot(&snapshot);
        // The next call asserts that a trusted disk has exactly this state.
        (fixture.model, fixture.attempted_model) = (old_model.clone(), old_model);
        assert_eq!(is_trusted_after_reboot(&mut fixture), keeps_inodes);
    }
}

#[test]
fn power_loss_during_a_batch_never_passes_for_corruption() {
    for seed in 0..200 {
        let mut fixture = start_store(seed);
        let call_count = fixture.file_system.lock_disk().call_count;
        fixture.file_system.lock_disk().fault = Fault::Crash(call_count + 1 + seed % 40);
        fixture.run_steps(1000).unwrap_err();
        fixture.assert_power_loss_recovery();
    }
}
