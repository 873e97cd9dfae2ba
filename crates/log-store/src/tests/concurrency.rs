//! Batches and reads that run during compaction.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, NodeId};

use super::fixture::Fixture;
use crate::OsFileSystem;
use crate::policy::{Activity, Limits};

/// Returns a store on the real file system, with its background thread.
fn create_threaded_fixture() -> Fixture {
    let mut fixture = Fixture::new(0);
    fixture.settings.file_system = Arc::new(OsFileSystem);
    fixture.has_background_thread = true;
    fixture.restart_store().unwrap();
    fixture
}

#[test]
fn batches_between_the_calls_of_a_compaction_step_are_kept() {
    for seed in 0..40 {
        println!("seed {seed}");
        let mut fixture = Fixture::new(seed);
        // A batch inside a compaction step cannot wait for that step.
        fixture.limits.buffer_bytes = u64::MAX;
        fixture.restart_store().unwrap();
        let (compactor, merger, file_system) = (
            fixture.get_store().compactor.clone(),
            fixture.get_store().merger.clone(),
            fixture.file_system.clone(),
        );
        let fixture = Arc::new(Mutex::new(fixture));
        for _ in 0..40 {
            fixture.lock().write_random_batch().unwrap();
            let hook_fixture = fixture.clone();
            file_system.set_hook(Some(Box::new(move || {
                hook_fixture.lock().write_random_batch().unwrap()
            })));
            compactor.lock().run_step(Activity::Idle).unwrap();
            merger.lock().run_step(true).unwrap();
            file_system.set_hook(None);
            fixture.lock().assert_content();
        }
        fixture.lock().assert_power_loss_recovery();
    }
}

#[test]
fn batches_and_checkpoints_complete_during_a_merge_step_and_are_kept() {
    let mut step_count = 0;
    for seed in 0..120 {
        println!("seed {seed}");
        let mut fixture = Fixture::with_steps(seed, 0);
        // A batch inside a checkpoint cannot wait for that checkpoint to free the buffer.
        let is_buffer_unlimited = seed >= 60;
        if is_buffer_unlimited {
            fixture.limits.buffer_bytes = u64::MAX;
            fixture.restart_store().unwrap();
        }
        let merger = fixture.get_store().merger.clone();
        let file_system = fixture.file_system.clone();
        let fixture = Arc::new(Mutex::new(fixture));
        let hook_fixture = fixture.clone();
        let write_and_checkpoint = move || {
            let mut fixture = hook_fixture.lock();
            // A reclamation ends with a checkpoint of its own, which holds the lock.
            if is_buffer_unlimited || !fixture.get_store().compactor.is_locked() {
                fixture.write_random_batch().unwrap();
            }
            if let Some(mut compactor) = fixture.get_store().compactor.try_lock() {
                compactor.write_checkpoint().unwrap();
                compactor.run_step(Activity::Idle).unwrap();
            }
        };
        for _ in 0..30 {
            write_and_checkpoint();
            file_system.set_hook(Some(Box::new(write_and_checkpoint.clone())));
            step_count += u32::from(merger.lock().run_step(true).unwrap());
            file_system.set_hook(None);
            fixture.lock().assert_content();
        }
        fixture.lock().assert_power_loss_recovery();
    }
    assert!(step_count > 1000, "only {step_count} merge steps ran");
}

#[test]
fn plans_see_no_run_of_a_checkpoint_before_its_extents() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(1 << 30, NodeId(1));
    fixture.restart_store().unwrap();
    let shared = fixture.get_store().create_reader().shared;
    let checkpoints = std::thread::spawn(move || {
        for _ in 0..5 {
            fixture.append_bytes(0..10_000, 10);
            let store = fixture.get_store();
            store.compactor.lock().write_checkpoint().unwrap();
        }
        fixture
    });
    while !checkpoints.is_finished() {
        for file in shared.clone_files().files.values() {
            assert!(file.run.is_none() || file.live_bytes == 100_000, "{file:?}");
        }
    }
    checkpoints.join().unwrap().assert_content();
}

#[test]
fn debt_rises_without_compaction_and_ends_with_it() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(1 << 30, NodeId(1));
    fixture.restart_store().unwrap();
    let mut debts = Vec::new();
    for _ in 0..36 {
        fixture.append_bytes(0..30_000, 1);
        let store = fixture.get_store();
        store.compactor.lock().write_checkpoint().unwrap();
        debts.push(store.get_usage().compaction_debt);
    }
    assert!(
        debts.is_sorted() && (0.1..0.9).contains(&debts[28]),
        "{debts:?}"
    );
    assert_eq!((debts[20], debts[35]), (0.0, 1.0));
    fixture.finish_compaction(Activity::Busy);
    assert_eq!(fixture.get_store().get_usage().compaction_debt, 0.0);
}

#[test]
fn file_is_not_removed_during_a_read() {
    let mut fixture = Fixture::with_steps(0, 0);
    fixture.append_bytes([1], 40_000);
    let expected = fixture.model.timelines[&1.into()].data.clone();
    let reader = fixture.get_store().create_reader();
    let (sender, receiver) = std::sync::mpsc::channel();
    fixture.file_system.set_hook(Some(Box::new(move || {
        if sender.send(()).is_ok() {
            std::thread::sleep(Duration::from_millis(300));
        }
    })));
    let read = std::thread::spawn(move || reader.read_range(1.into(), Lsn(0)..Lsn(40_000)));
    receiver.into_iter().next().unwrap();
    fixture.write_batch(vec![WriteOperation::Delete { timeline: 1.into() }]);
    fixture.finish_compaction(Activity::Idle);
    assert!(read.join().unwrap().unwrap() == expected);
}

#[test]
fn files_of_one_frame_are_synced_at_the_same_time() {
    let mut fixture = Fixture::new(0);
    fixture.limits = Limits::new(256 << 20, NodeId(1));
    fixture.restart_store().unwrap();
    let length = fixture.limits.file_size as usize * 3 / 4;
    fixture.append_bytes([1], length);
    let shared = fixture.get_store().create_reader().shared;
    assert!(shared.log_files.prepare_file().unwrap());
    let (sender, requests) = std::sync::mpsc::channel();
    *fixture.file_system.sync_requests.lock() = Some(sender);
    let write = std::thread::spawn(move || {
        fixture.append_bytes([1], length);
        fixture
    });
    let pending_syncs = [(); 2].map(|()| requests.recv_timeout(Duration::from_secs(60)).unwrap());
    assert!(!write.is_finished());
    drop((pending_syncs, requests, shared));
    write.join().unwrap().assert_power_loss_recovery();
}

#[test]
fn batches_complete_while_every_read_hangs() {
    let mut fixture = Fixture::new(0);
    fixture.has_background_thread = true;
    fixture.restart_store().unwrap();
    fixture.append_bytes([100], 40_000);
    let expected = fixture.model.timelines[&100.into()].data.clone();
    let (reader, gate) = (
        fixture.get_store().create_reader(),
        fixture.file_system.read_gate.clone(),
    );
    let closed_gate = gate.write();
    let read = std::thread::spawn(move || reader.read_range(100.into(), Lsn(0)..Lsn(40_000)));
    // These fill the append buffer many times, and leave files to reclaim and runs to merge.
    let writes = std::thread::spawn(move || {
        for _ in 0..300 {
            fixture.write_random_batch().unwrap();
            fixture.append_bytes(200..210, 500);
        }
        fixture
    });
    let deadline = Instant::now() + Duration::from_secs(120);
    while !writes.is_finished() {
        assert!(Instant::now() < deadline, "a batch waits for a read");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(!read.is_finished());
    drop(closed_gate);
    assert!(read.join().unwrap().unwrap() == expected);
    writes.join().unwrap().assert_verified_restart();
}

#[test]
fn reads_are_correct_while_their_files_are_replaced() {
    let mut fixture = create_threaded_fixture();
    for length in [500, 5000, 500, 9000] {
        fixture.append_bytes([100], length);
        fixture.write_random_batch().unwrap();
    }
    let expected = fixture.model.timelines[&100.into()].data.clone();
    let reader = fixture.get_store().create_reader();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                assert!(reader.read_range(100.into(), Lsn(0)..Lsn(15_000)).unwrap() == expected);
            }
        });
        let result = (0..1000).try_for_each(|_| fixture.write_random_batch());
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    fixture.assert_content();
    fixture.assert_verified_restart();
}

#[test]
fn background_thread_frees_space_after_the_last_batch() {
    let mut fixture = create_threaded_fixture();
    // The fixture's tiny limit would give each few entries a block of their own.
    fixture.limits.recent_entry_bytes = Limits::new(0, NodeId(1)).recent_entry_bytes;
    fixture.restart_store().unwrap();
    fixture.append_bytes(0..20, 20_000);
    let trims = (0..20).map(|timeline| WriteOperation::Trim {
        timeline: timeline.into(),
        lsn: Lsn(19_990),
    });
    fixture.write_batch(trims.collect());
    let get_directory_size = || -> u64 {
        let files = fixture
            .settings
            .file_system
            .list_files(&fixture.settings.data_directory);
        files.unwrap().iter().map(|(_, size)| size).sum()
    };
    let deadline = Instant::now() + Duration::from_secs(120);
    while get_directory_size() >= 2 * fixture.limits.file_size {
        assert!(
            Instant::now() < deadline,
            "{} bytes remain",
            get_directory_size()
        );
        std::thread::sleep(Duration::from_millis(20));
    }
    fixture.assert_verified_restart();
}

#[test]
fn snapshot_excludes_batches_between_its_steps() {
    for seed in 0..40 {
        let mut fixture = Fixture::new(seed);
        // A checkpoint would take a snapshot of its own.
        fixture.limits.buffer_bytes = u64::MAX;
        fixture.restart_store().unwrap();
        let shared = fixture.get_store().create_reader().shared;
        for _ in 0..10 {
            fixture.write_checkpoint();
            let previous = fixture.model.clone();
            fixture.run_compaction_step(Activity::Idle).unwrap();
            fixture.write_random_batch().unwrap();
            let expected = fixture.model.clone();
            shared.state.lock().index.begin_snapshot(Vec::new());
            fixture.write_random_batch().unwrap();
            while shared.state.lock().index.capture_timelines(1) {
                fixture.write_random_batch().unwrap();
            }
            let captured = shared.state.lock().index.finish_snapshot();
            let ids = expected.timelines.keys().chain(previous.timelines.keys());
            for id in ids.chain(captured.iter().map(|timeline| &timeline.id)) {
                let (old, new) = (previous.timelines.get(id), expected.timelines.get(id));
                let Some(timeline) = captured.iter().find(|timeline| timeline.id == *id) else {
                    assert!(old == new, "seed {seed}: timeline {id} is missing");
                    continue;
                };
                let state = timeline.content.as_ref().map(|(start_lsn, suffix)| {
                    let metadata = timeline.change.metadata.as_deref();
                    let metadata = metadata.unwrap_or_else(|| &old.unwrap().metadata);
                    (*start_lsn, suffix.end_lsn, metadata)
                });
                let expected = new.map(|new| (new.start_lsn, new.get_end_lsn(), &new.metadata[..]));
                assert_eq!(state, expected, "seed {seed}");
            }
            shared.state.lock().index.changes.restore_changes(captured);
        }
        fixture.assert_content();
        fixture.write_checkpoint();
        fixture.assert_verified_restart();
    }
}
