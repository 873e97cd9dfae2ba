//! What each kind of fault does to its processes, and how it is undone.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use walbroker_local_cluster::{ChildProcess, Signal};
use walbroker_remote_store::keys::CHECKPOINTS_PREFIX;

use super::fleet::build_launcher;
use super::injector::Injector;
use super::links::Links;
use crate::faults::disk;
use crate::load::mix_seed;
use crate::polling::{POLL_INTERVAL, poll_until};
use crate::scenario::{FaultKind, ProcessId, Role};
use crate::store_service::{FaultId, FaultRule, RequestMethod, StoreFault, StoreService};

/// Syncs stall for this long before a power loss, so that there are unsynced writes to lose.
const UNSYNCED_PERIOD: Duration = Duration::from_millis(100);

/// A single block often holds only obsolete bytes. The count is odd, because corrupting a block
/// twice restores it.
const CORRUPT_BLOCK_COUNT: u64 = 7;

/// How long a superseded writer keeps running once it reaches every replica again.
const SUPERSEDED_WRITER_DURATION: Duration = Duration::from_millis(500);

/// What a fault holds until it is healed.
#[derive(Default)]
pub(super) struct Effect {
    store_fault: Option<FaultId>,
    superseded_writers: Vec<ChildProcess>,
}

impl Injector<'_> {
    pub(super) async fn inject_fault(
        &self,
        id: u64,
        kind: &FaultKind,
        processes: &[ProcessId],
    ) -> Result<Effect> {
        let apply_action =
            |action: &dyn Fn(ProcessId) -> Result<()>| self.apply_action(processes, action);
        let mut effect = Effect::default();
        if kind.is_link_fault() {
            self.get_links()
                .add_fault(id, &self.coordinator.plan.scenario, kind, processes)?;
        }
        match *kind {
            FaultKind::Kill {} => self.kill_processes(processes)?,
            FaultKind::Restart {} => self.terminate_processes(processes).await?,
            FaultKind::Pause {} => self.set_paused(processes, true)?,
            FaultKind::PowerLoss {} => {
                self.set_sync_stalled(processes, true);
                sleep(UNSYNCED_PERIOD).await;
                // The kill follows at the end of the fault, because it resets the connections.
                self.set_paused(processes, true)?;
            }
            FaultKind::Wipe {} => {
                self.kill_processes(processes)?;
                apply_action(&|process| self.fleet.get_node_mut(process).wipe_disk())?;
            }
            FaultKind::RestoreDisk { snapshot_age } => {
                self.restore_disks(processes, snapshot_age).await?
            }
            FaultKind::CorruptBlock {} => {
                apply_action(&|process| self.corrupt_blocks(id, process))?
            }
            FaultKind::StallFsync {} => self.set_sync_stalled(processes, true),
            FaultKind::ClockJump { offset_seconds } => {
                self.set_clock_offset(processes, offset_seconds)
            }
            FaultKind::RivalWriter {} => {
                for &process in processes {
                    self.update_environment(process);
                    effect.superseded_writers.extend(
                        self.coordinator
                            .writers
                            .borrow_mut()
                            .start_writer(process.index)?,
                    );
                }
            }
            _ => {
                effect.store_fault = self
                    .build_store_rule(kind, processes)
                    .map(|rule| self.get_store().add_fault(rule))
            }
        }
        Ok(effect)
    }

    pub(super) async fn heal_fault(
        &self,
        id: u64,
        kind: &FaultKind,
        processes: &[ProcessId],
        effect: Effect,
    ) -> Result<()> {
        if kind.is_link_fault() {
            self.get_links().remove_fault(id)?;
        }
        if let Some(fault) = effect.store_fault {
            self.get_store().remove_fault(fault);
        }
        match kind {
            FaultKind::Kill {}
            | FaultKind::Restart {}
            | FaultKind::Wipe {}
            | FaultKind::RestoreDisk { .. } => self.start_processes(processes)?,
            FaultKind::Pause {} => self.set_paused(processes, false)?,
            FaultKind::CorruptBlock {} => {
                self.kill_processes(processes)?;
                self.start_processes(processes)?;
            }
            FaultKind::PowerLoss {} => {
                self.kill_processes(processes)?;
                self.set_sync_stalled(processes, false);
                for &process in processes {
                    self.process_faults[&process]
                        .apply_power_loss(&self.fleet.get_node_mut(process).runtime_directory)?;
                }
                self.start_processes(processes)?;
            }
            FaultKind::StallFsync {} => self.set_sync_stalled(processes, false),
            FaultKind::ClockJump { .. } => self.set_clock_offset(processes, 0),
            FaultKind::RivalWriter {} => sleep(SUPERSEDED_WRITER_DURATION).await,
            // The fault lasts until its last request has taken effect.
            FaultKind::StoreLatency { delay } | FaultKind::StoreLatePut { delay } => {
                sleep(*delay).await
            }
            _ => {}
        }
        Ok(())
    }

    fn get_links(&self) -> &Links {
        self.links
            .as_ref()
            .expect("a scenario with a link fault has a proxy")
    }

    fn get_store(&self) -> &StoreService {
        &self
            .fleet
            .store
            .as_ref()
            .expect("a valid scenario with a store fault has the S3 service")
            .service
    }

    fn get_data_directory(&self, process: ProcessId) -> PathBuf {
        self.fleet.get_node_mut(process).data_directory.clone()
    }

    fn apply_action(
        &self,
        processes: &[ProcessId],
        action: &dyn Fn(ProcessId) -> Result<()>,
    ) -> Result<()> {
        self.fleet.restart_exited_nodes(self.coordinator)?;
        processes.iter().copied().try_for_each(action)
    }

    fn set_paused(&self, processes: &[ProcessId], is_paused: bool) -> Result<()> {
        self.apply_action(processes, &|process| match process.role {
            Role::Writer => {
                let signal = if is_paused {
                    Signal::STOP
                } else {
                    Signal::CONT
                };
                let mut writers = self.coordinator.writers.borrow_mut();
                Ok(writers
                    .processes
                    .get_mut(&process.index)
                    .map_or(Ok(()), |child| child.send_signal(signal))?)
            }
            _ if is_paused => self.fleet.get_node_mut(process).pause_process(),
            _ => self.fleet.get_node_mut(process).resume_process(),
        })
    }

    fn kill_processes(&self, processes: &[ProcessId]) -> Result<()> {
        // Each kill waits for its process, so a pause first makes them all fail at once.
        self.set_paused(processes, true)?;
        self.apply_action(processes, &|process| match process.role {
            Role::Writer => {
                self.coordinator
                    .writers
                    .borrow_mut()
                    .processes
                    .remove(&process.index);
                Ok(())
            }
            _ => self.fleet.get_node_mut(process).kill_process(),
        })
    }

    async fn terminate_processes(&self, processes: &[ProcessId]) -> Result<()> {
        let get_pids = || {
            processes
                .iter()
                .filter_map(|&process| self.fleet.get_node_mut(process).get_pid())
        };
        self.apply_action(processes, &|process| {
            self.fleet.get_node_mut(process).terminate_process()
        })?;
        let pids: Vec<_> = get_pids().collect();
        let exit = async {
            while get_pids().any(|pid| pids.contains(&pid)) {
                sleep(POLL_INTERVAL).await;
                self.fleet.restart_exited_nodes(self.coordinator)?;
            }
            anyhow::Ok(())
        };
        self.coordinator
            .wait_with_deadline("an exit after SIGTERM", exit)
            .await
            .transpose()?;
        self.kill_processes(processes)
    }

    fn start_processes(&self, processes: &[ProcessId]) -> Result<()> {
        let fleet = &self.coordinator.plan.scenario.fleet;
        let binary = self.fleet.cluster.borrow().get_settings().binary.clone();
        self.apply_action(processes, &|process| match process.role {
            Role::Writer => {
                let mut writers = self.coordinator.writers.borrow_mut();
                if fleet.upgrade_on_restart {
                    writers
                        .upgraded_binaries
                        .insert(process.index, binary.clone());
                }
                writers.start_writer(process.index).map(drop)
            }
            _ => {
                if fleet.upgrade_on_restart {
                    let mut node = self.fleet.get_node_mut(process);
                    node.launcher = build_launcher(fleet, node.name, &binary);
                }
                self.fleet.get_node_mut(process).start_process()
            }
        })
    }

    async fn restore_disks(&self, processes: &[ProcessId], snapshot_age: Duration) -> Result<()> {
        let get_snapshot_directory = |process: ProcessId| {
            self.fleet
                .directory
                .join(format!("snapshots/{}", process.index))
        };
        self.set_paused(processes, true)?;
        // A thread stops only when its system call returns, and until then it can change files.
        poll_until(async || {
            processes.iter().all(|&process| {
                self.fleet
                    .get_node_mut(process)
                    .get_pid()
                    .is_none_or(is_stopped)
            })
        })
        .await;
        self.apply_action(processes, &|process| {
            disk::snapshot_directory(
                &self.get_data_directory(process),
                &get_snapshot_directory(process),
            )
        })?;
        self.set_paused(processes, false)?;
        sleep(snapshot_age).await;
        self.kill_processes(processes)?;
        self.apply_action(processes, &|process| {
            disk::restore_directory(
                &get_snapshot_directory(process),
                &self.get_data_directory(process),
            )
        })
    }

    fn corrupt_blocks(&self, id: u64, process: ProcessId) -> Result<()> {
        let seed = mix_seed(self.coordinator.plan.scenario.seed, id);
        (0..CORRUPT_BLOCK_COUNT).try_for_each(|index| {
            disk::corrupt_block(&self.get_data_directory(process), mix_seed(seed, index)).map(drop)
        })
    }

    fn set_sync_stalled(&self, processes: &[ProcessId], is_stalled: bool) {
        for process in processes {
            self.process_faults[process].set_sync_stalled(is_stalled);
        }
    }

    fn set_clock_offset(&self, processes: &[ProcessId], offset_seconds: i64) {
        for process in processes {
            self.process_faults[process].set_clock_offset_ms(offset_seconds.saturating_mul(1000));
        }
    }

    fn build_store_rule(&self, kind: &FaultKind, processes: &[ProcessId]) -> Option<FaultRule> {
        let rule = match *kind {
            FaultKind::StallCheckpoints {} => FaultRule {
                key_prefix: CHECKPOINTS_PREFIX.to_owned(),
                methods: vec![RequestMethod::Put],
                ..FaultRule::new(StoreFault::Stall)
            },
            FaultKind::StoreLatency { delay } => FaultRule::new(StoreFault::Latency(delay)),
            FaultKind::StoreBandwidth { bytes_per_second } => {
                FaultRule::new(StoreFault::Bandwidth(bytes_per_second))
            }
            FaultKind::StoreRefusal {} => FaultRule::new(StoreFault::Refusal),
            FaultKind::StoreConflict {} => FaultRule::new(StoreFault::Conflict),
            FaultKind::StoreLostReply {} => FaultRule {
                methods: vec![RequestMethod::Put],
                ..FaultRule::new(StoreFault::LostReply)
            },
            FaultKind::StoreBrokenBody {} => FaultRule::new(StoreFault::BrokenBody),
            FaultKind::StoreLatePut { delay } => FaultRule::new(StoreFault::LatePut(delay)),
            _ => return None,
        };
        let callers = processes
            .iter()
            .map(|&process| self.fleet.get_node_mut(process).name.to_string());
        Some(FaultRule {
            callers: callers.collect(),
            ..rule
        })
    }
}

/// Returns whether no thread of process `pid` can run.
fn is_stopped(pid: u32) -> bool {
    let tasks =
        procfs::process::Process::new(pid.cast_signed()).and_then(|process| process.tasks());
    let mut states = tasks
        .into_iter()
        .flatten()
        .filter_map(|task| Some(task.ok()?.stat().ok()?.state));
    states.all(|state| matches!(state, 'T' | 'Z' | 'X'))
}
