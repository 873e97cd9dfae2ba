//! Restores of a data directory on the real file system, followed by a reboot.
//!
//! They imitate the tools, because a child process would inherit the locks of concurrent tests.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use walbroker_core::Lsn;
use walbroker_core::storage::{DiskVerification, WriteOperation};

use super::fixture::build_settings;
use crate::policy::{Activity, Limits};
use crate::{LogStore, UnverifiedReason, Verification};

const REBOOTED: Verification = Verification::Unverified(UnverifiedReason::MissingMarker);
/// Moves the log beyond the file that the manifest names.
const LARGE_BATCH_BYTES: usize = 600 << 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restore {
    /// `rm -r data; cp -r backup data`
    Plain,
    /// `rm -r data; cp -a backup data`
    WithTimes,
    /// `cp -a backup/. data`
    InPlace,
    /// `rsync -a --delete backup/ data`, which keeps the files that are equal.
    Incremental,
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn set_modification_time(path: &Path, time: SystemTime) {
    fs::File::open(path).unwrap().set_modified(time).unwrap();
}

fn copy_files(source: &Path, destination: &Path, restore: Restore) {
    // File times have the resolution of a timer tick.
    std::thread::sleep(Duration::from_millis(20));
    fs::create_dir_all(destination).unwrap();
    for path in list_paths(destination) {
        let content = fs::read(source.join(path.file_name().unwrap())).ok();
        let is_kept = restore == Restore::InPlace
            || restore == Restore::Incremental && content == fs::read(&path).ok();
        if !is_kept {
            fs::remove_file(path).unwrap();
        }
    }
    for path in list_paths(source) {
        let copy = destination.join(path.file_name().unwrap());
        if restore == Restore::InPlace || !copy.exists() {
            fs::copy(&path, &copy).unwrap();
            if restore != Restore::Plain {
                set_modification_time(&copy, path.metadata().unwrap().modified().unwrap());
            }
        }
    }
}

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn open_store(&self) -> (LogStore, Verification) {
        let settings = build_settings(self.0.path());
        let limits = Limits::new(settings.disk_budget_bytes, settings.node);
        let (mut store, recovery) = LogStore::open_with_limits(settings, limits, false).unwrap();
        if recovery.verification != Verification::Verified {
            let generation = store.get_incarnation().generation.next();
            store.begin_generation(generation, Vec::new()).unwrap();
        }
        (store, recovery.verification)
    }

    fn take_backup(&self) {
        copy_files(
            &self.get_path("data"),
            &self.get_path("backup"),
            Restore::WithTimes,
        );
    }

    fn restore_backup(&self, restore: Restore) {
        copy_files(&self.get_path("backup"), &self.get_path("data"), restore);
    }

    fn reboot_store(&self) -> Verification {
        fs::remove_dir_all(self.get_path("runtime")).unwrap();
        self.open_store().1
    }

    #[track_caller]
    fn assert_copy_is_found(&self, restore: Restore) {
        self.restore_backup(restore);
        let verification = self.reboot_store();
        assert!(
            matches!(
                verification,
                Verification::Unverified(UnverifiedReason::CopiedFile { .. })
            ),
            "{verification:?} after {restore:?}"
        );
        assert_eq!(
            DiskVerification::from(&verification),
            DiskVerification::Damaged
        );
        assert_eq!(self.reboot_store(), REBOOTED);
    }
}

fn append_bytes(store: &mut LogStore, byte_count: usize) {
    let (timeline, lsn, data) = (1.into(), Lsn(0), vec![7; byte_count].into());
    let operations = [
        WriteOperation::Reset { timeline, lsn },
        WriteOperation::Append {
            timeline,
            lsn,
            data,
        },
    ];
    store.write_batch(operations).unwrap();
    store.compactor.lock().renew_fingerprints().unwrap();
}

#[test]
fn backup_of_an_earlier_boot_is_a_copy() {
    for restore in [
        Restore::Plain,
        Restore::WithTimes,
        Restore::InPlace,
        Restore::Incremental,
    ] {
        let machine = Machine::new();
        append_bytes(&mut machine.open_store().0, 10);
        machine.take_backup();
        append_bytes(&mut machine.open_store().0, 10);
        machine.assert_copy_is_found(restore);
    }
}

#[test]
fn incremental_restore_that_undoes_one_batch_is_a_copy() {
    for byte_count in [10, LARGE_BATCH_BYTES] {
        let machine = Machine::new();
        let (mut store, _) = machine.open_store();
        append_bytes(&mut store, byte_count);
        machine.take_backup();
        append_bytes(&mut store, 10);
        drop(store);
        let read_manifest = |name| fs::read(machine.get_path(name).join("manifest")).unwrap();
        assert_eq!(read_manifest("data"), read_manifest("backup"));
        machine.assert_copy_is_found(Restore::Incremental);
    }
}

#[test]
fn restore_in_place_is_a_copy_after_the_renewal_interval() {
    let machine = Machine::new();
    let (mut store, _) = machine.open_store();
    machine.take_backup();
    append_bytes(&mut store, 10);
    let mut compactor = store.compactor.lock();
    compactor.last_fingerprints.as_mut().unwrap().1 -= Duration::from_secs(10);
    compactor.run_step(Activity::Busy).unwrap();
    drop(compactor);
    drop(store);
    machine.assert_copy_is_found(Restore::InPlace);
}

#[test]
fn backup_without_fingerprints_is_a_copy_if_it_keeps_times_or_meets_later_ones() {
    for restore in [Restore::WithTimes, Restore::Incremental, Restore::InPlace] {
        let machine = Machine::new();
        drop(machine.open_store());
        fs::remove_file(machine.get_path("data/fingerprints")).unwrap();
        machine.take_backup();
        drop(machine.open_store());
        machine.assert_copy_is_found(restore);
    }
}

#[test]
fn original_files_are_no_copy() {
    let changes: [fn(&Machine); 4] = [
        Machine::take_backup,
        |machine| {
            for path in list_paths(&machine.get_path("data")) {
                fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
                set_modification_time(&path, SystemTime::UNIX_EPOCH);
                fs::rename(&path, machine.get_path("moved")).unwrap();
                fs::rename(machine.get_path("moved"), &path).unwrap();
            }
        },
        |machine| fs::remove_file(machine.get_path("data/fingerprints")).unwrap(),
        |machine| fs::write(machine.get_path("data/fingerprints"), "damage").unwrap(),
    ];
    for (index, change_files) in changes.into_iter().enumerate() {
        let machine = Machine::new();
        append_bytes(&mut machine.open_store().0, LARGE_BATCH_BYTES);
        change_files(&machine);
        assert_eq!(machine.reboot_store(), REBOOTED, "change {index}");
    }
}

#[test]
fn marker_proves_that_a_copy_is_current() {
    let machine = Machine::new();
    append_bytes(&mut machine.open_store().0, 10);
    machine.take_backup();
    machine.restore_backup(Restore::WithTimes);
    assert_eq!(machine.open_store().1, Verification::Verified);
    assert_eq!(machine.reboot_store(), REBOOTED);
}
