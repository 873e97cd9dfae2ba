//! Crashes, power loss and I/O errors.

use rand::RngExt;
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, Generation};

use super::FORMAT_LEVEL;
use super::fixture::Fixture;
use super::memory_file_system::Fault;
use crate::block::BLOCK_SIZE;
use crate::policy::Activity;
use crate::{StoreError, Verification};

/// Repeats a workload with the fault at each index, and calls `check` after the failure. The store
/// takes the tested format level at its first step and, if that is an upgrade, in another run halfway.
fn inject_at_every_index(create_fault: fn(u64) -> Fault, check: impl Fn(&mut Fixture)) {
    let upgrade_steps: &[_] = if FORMAT_LEVEL > FormatLevel::POSITIONAL {
        &[0, 20]
    } else {
        &[0]
    };
    for (seed, upgrade_step) in
        (0..2).flat_map(|seed| upgrade_steps.iter().map(move |&step| (seed, step)))
    {
        for index in 0.. {
            println!(
                "seed {seed}, upgrade at {upgrade_step}, fault {:?}",
                create_fault(index)
            );
            let mut fixture = Fixture::new(seed);
            fixture.file_system.lock_disk().fault = create_fault(index);
            fixture.format_level = FormatLevel::POSITIONAL;
            let result = fixture.restart_store().and_then(|()| {
                (0..40).try_for_each(|step| {
                    if step == upgrade_step {
                        fixture.raise_format_level(FORMAT_LEVEL);
                    }
                    fixture.run_steps(1)
                })
            });
            if result.is_ok() {
                let disk = fixture.file_system.lock_disk();
                assert!(
                    [disk.call_count, disk.sync_count].contains(&index),
                    "an error was ignored"
                );
                break;
            }
            check(&mut fixture);
            fixture.run_steps(5).unwrap();
            fixture.assert_verified_restart();
        }
    }
}

#[test]
fn random_operations_match_the_model_across_restarts_and_file_size_changes() {
    let mut highest_tier = 0;
    for seed in 0..30 {
        println!("seed {seed}");
        let mut fixture = Fixture::with_steps(seed, 0);
        for _ in 0..30 {
            fixture.run_steps(10).unwrap();
            fixture.assert_content();
            let shared = fixture.get_store().create_reader().shared;
            highest_tier = shared
                .state
                .lock()
                .index
                .files
                .values()
                .fold(highest_tier, |tier, file| tier.max(file.tier));
            fixture.limits.file_size = fixture.random.random_range(1..20) * BLOCK_SIZE as u64;
            match fixture.random.random_range(0..8) {
                0 => fixture.assert_verified_restart(),
                1 => fixture.assert_power_loss_recovery(),
                _ => {}
            }
        }
    }
    assert!(highest_tier >= 2, "no merged run was merged again");
}

#[test]
fn power_loss_at_every_call_keeps_confirmed_batches() {
    inject_at_every_index(Fault::Crash, Fixture::assert_power_loss_recovery);
}

#[test]
fn process_crash_at_every_call_restarts_verified_and_durable() {
    inject_at_every_index(Fault::Crash, |fixture| {
        if !fixture.model.timelines.is_empty() {
            fixture.assert_verified_restart();
        }
        fixture.assert_power_loss_recovery();
    });
}

#[test]
fn power_loss_during_the_restart_after_a_crash_keeps_confirmed_batches() {
    inject_at_every_index(Fault::Crash, |fixture| {
        let sync_count = fixture.file_system.lock_disk().sync_count;
        let successful_count = [0, 0, 0, 1, 2, 3][fixture.random.random_range(0..6)];
        fixture.file_system.lock_disk().fault = Fault::SyncError(sync_count + successful_count);
        fixture.restart_store().unwrap_err();
        fixture.assert_power_loss_recovery();
    });
}

#[test]
fn unsynced_batch_that_an_unverified_open_returns_becomes_durable() {
    inject_at_every_index(Fault::Crash, |fixture| {
        fixture.settings.runtime_directory.push("empty");
        assert_ne!(fixture.recover_store(), Verification::Verified);
        fixture.assert_power_loss_recovery();
    });
}

#[test]
fn error_at_any_call_loses_nothing_even_if_the_caller_continues() {
    inject_at_every_index(Fault::Error, |fixture| {
        if let Some(store) = &mut fixture.store {
            store.write_batch(Vec::new()).unwrap_err();
        }
        fixture.assert_power_loss_recovery();
    });
}

#[test]
fn failed_sync_is_fatal() {
    inject_at_every_index(Fault::SyncError, |fixture| {
        if let Some(store) = &mut fixture.store {
            let error = store.write_batch(Vec::new()).unwrap_err();
            assert!(
                matches!(
                    error,
                    StoreError::Io {
                        action: "sync" | "write",
                        ..
                    } | StoreError::GenerationRequired
                ),
                "{error}"
            );
        }
        fixture.assert_power_loss_recovery();
    });
}

#[test]
fn store_is_unverified_until_the_first_batch_of_a_generation_is_durable() {
    for index in 0.. {
        let mut fixture = Fixture::with_steps(1, 10);
        fixture.settings.runtime_directory.push("empty");
        fixture.open_store().unwrap();
        let call_count = fixture.file_system.lock_disk().call_count;
        fixture.file_system.lock_disk().fault = Fault::Crash(call_count + index);
        let operation = WriteOperation::SetNodeMetadata {
            metadata: "unverified".into(),
        };
        let result = fixture
            .get_store()
            .begin_generation(Generation(9), vec![operation]);
        fixture.file_system.lock_disk().fault = Fault::None;
        let recovery = fixture.open_store().unwrap();
        assert_eq!(
            recovery.verification == Verification::Verified,
            result.is_ok()
        );
        fixture.assert_content();
        if result.is_ok() {
            assert_eq!(recovery.state.node_metadata.unwrap(), "unverified");
            assert_eq!(
                fixture.get_store().get_incarnation().generation,
                Generation(9)
            );
            break;
        }
    }
}

#[test]
fn full_disk_refuses_work_and_recovers_without_a_restart() {
    let mut refusal_counts = [0, 0];
    for seed in 0..60 {
        println!("seed {seed}");
        let mut fixture = Fixture::with_steps(seed, 10);
        let used_bytes = fixture.file_system.lock_disk().get_used_bytes();
        fixture.file_system.lock_disk().capacity = Some(used_bytes + seed * 1024);
        for _ in 0..20 {
            let results = [
                fixture.write_random_batch(),
                fixture.run_compaction_step(Activity::Idle).map(drop),
            ];
            for (result, refusal_count) in results.into_iter().zip(&mut refusal_counts) {
                assert!(
                    matches!(result, Ok(()) | Err(StoreError::DiskFull { .. })),
                    "{result:?}"
                );
                *refusal_count += usize::from(result.is_err());
            }
            fixture.assert_content();
        }
        fixture.file_system.lock_disk().capacity = None;
        fixture.finish_compaction(Activity::Idle);
        fixture.run_steps(seed as usize % 4).unwrap();
        fixture.assert_content();
        fixture.attempted_model = fixture.model.clone();
        fixture.assert_power_loss_recovery();
    }
    assert!(
        refusal_counts.iter().all(|count| *count > 50),
        "{refusal_counts:?}"
    );
}

#[test]
fn batch_that_several_threads_write_is_atomic() {
    // Crashes at each call of the batch in turn.
    for seed in 0.. {
        let mut fixture = Fixture::new(seed);
        fixture.limits.file_size = 3 << 20;
        fixture.restart_store().unwrap();
        fixture.append_bytes(0..2, 3_000_000);
        if seed % 3 == 0 {
            fixture.finish_compaction(Activity::Idle);
        }
        fixture.append_bytes(0..2, 3_000_000);
        let timeline = fixture.model.timelines[&0.into()].clone();
        let append = WriteOperation::Append {
            timeline: 0.into(),
            lsn: timeline.get_end_lsn(),
            data: timeline.data.into(),
        };
        fixture.attempted_model.apply_operation(&append);
        let call_count = fixture.file_system.lock_disk().call_count;
        fixture.file_system.lock_disk().fault = Fault::Crash(call_count + seed / 2);
        if fixture.get_store().write_batch(vec![append]).is_ok() {
            assert!(seed >= 12, "the batch made only {} calls", seed / 2);
            fixture.model = fixture.attempted_model.clone();
            return fixture.assert_power_loss_recovery();
        }
        fixture.has_failed_batch = true;
        if seed % 2 == 0 {
            fixture.assert_verified_restart();
        } else {
            fixture.assert_power_loss_recovery();
        }
    }
}

#[test]
fn frame_that_spans_many_files_opens_few_and_is_durable() {
    // With the larger files, each part is split among threads.
    for block_count in [4, 64] {
        let mut fixture = Fixture::new(0);
        fixture.limits.file_size = (block_count * BLOCK_SIZE) as u64;
        fixture.restart_store().unwrap();
        for length in [100, 40 * block_count * BLOCK_SIZE, 100] {
            fixture.append_bytes([1], length);
        }
        let handle_count = fixture.file_system.lock_disk().peak_handle_count;
        assert!(handle_count <= 20, "{handle_count} files were open at once");
        fixture.assert_power_loss_recovery();
    }
}
