//! Power loss, stalled syncs and clock jumps.

use std::fs;
use std::time::{Duration, Instant, UNIX_EPOCH};

use tempfile::TempDir;
use walbroker_harness::faults::ProcessFaults;
use walbroker_log_store::{UnverifiedReason, Verification};

use crate::child::{Child, TIMEOUT, open_store};

fn start_child() -> (TempDir, ProcessFaults, Child) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let faults = ProcessFaults::create(&path.join("control"), Some(&path.join("data"))).unwrap();
    let child = Child::start(path, faults.get_environment());
    (directory, faults, child)
}

#[test]
fn power_loss_undoes_exactly_the_unsynced_writes_in_the_data_directory() {
    let (directory, faults, mut child) = start_child();
    child.run_operations(&[
        "append data/log synced",
        "sync_data data/log",
        "write_at data/log 4 AAAA",
    ]);
    drop(child);
    let mut child = Child::start(directory.path(), faults.get_environment());
    child.run_operations(&[
        "write data/log BBBBB",
        "append data/log C",
        "write data/new unsynced",
        "rename data/new data/renamed",
        "write data/other synced",
        "sync_all data/other",
        "write outside unsynced",
    ]);
    drop(child);
    let read_files = || {
        ["data/log", "data/renamed", "data/other", "outside"]
            .map(|name| fs::read_to_string(directory.path().join(name)).unwrap())
    };
    assert_eq!(
        read_files(),
        ["BBBBBAAAC", "unsynced", "synced", "unsynced"]
    );
    assert_eq!(faults.discard_unsynced_writes().unwrap(), 4);
    assert_eq!(read_files(), ["synced", "", "synced", "unsynced"]);
    assert_eq!(faults.discard_unsynced_writes().unwrap(), 0);
}

/// Fails if the log store starts to use calls that the preload library does not wrap.
#[test]
fn power_loss_undoes_the_unsynced_batch_of_a_log_store() {
    let (directory, faults, mut child) = start_child();
    child.run_operations(&["open_store", "write_batch confirmed"]);
    faults.set_sync_stalled(true);
    child.begin_operation("write_batch unsynced");
    let is_batch_written = || {
        let paths = fs::read_dir(directory.path().join("data")).unwrap();
        paths
            .map(|entry| fs::read(entry.unwrap().path()).unwrap())
            .any(|data| data.windows(8).any(|part| part == b"unsynced"))
    };
    child.assert_silence();
    let deadline = Instant::now() + TIMEOUT;
    while !is_batch_written() {
        assert!(Instant::now() < deadline, "the batch was not written");
        std::thread::sleep(Duration::from_millis(10));
    }
    drop(child);
    assert_eq!(
        faults
            .apply_power_loss(&directory.path().join("runtime"))
            .unwrap(),
        1
    );
    let (_, recovery) = open_store(directory.path());
    assert_eq!(
        recovery.verification,
        Verification::Unverified(UnverifiedReason::MissingMarker)
    );
    assert_eq!(recovery.state.node_metadata.unwrap(), "confirmed");
}

#[test]
fn stall_blocks_only_syncs_in_the_data_directory() {
    let (_directory, faults, mut child) = start_child();
    for operation in ["sync_data data/file", "sync_all data"] {
        faults.set_sync_stalled(true);
        child.run_operations(&[
            "write data/file content",
            "write outside content",
            "sync_data outside",
        ]);
        child.begin_operation(operation);
        child.assert_silence();
        faults.set_sync_stalled(false);
        assert_eq!(child.read_reply(), "done");
    }
}

#[test]
fn directory_store_returns_an_object_only_after_syncing_its_directory() {
    let (_directory, faults, mut child) = start_child();
    child.run_operations(&["write data/object content"]);
    faults.set_sync_stalled(true);
    child.begin_operation("read_object data absent");
    assert_eq!(child.read_reply(), "None");
    child.begin_operation("read_object data object");
    child.assert_silence();
    faults.set_sync_stalled(false);
    assert_eq!(child.read_reply(), r#"Some(b"content")"#);
}

#[test]
fn clock_jump_shifts_only_the_wall_clock_of_the_process() {
    let (_directory, faults, mut child) = start_child();
    let get_own_time = || UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    for offset_ms in [0, 86_400_750, -86_400_750, 0] {
        faults.set_clock_offset_ms(offset_ms);
        let start_time = get_own_time();
        let [wall_time, uptime] = ["get_wall_time", "get_uptime"].map(|operation| {
            child.begin_operation(operation);
            child.read_reply().parse::<i64>().unwrap()
        });
        assert!((start_time..=get_own_time()).contains(&(wall_time - offset_ms)));
        assert!(uptime < 86_400_000);
    }
}
