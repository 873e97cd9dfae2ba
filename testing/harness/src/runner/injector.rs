//! Runs the fault schedule, and records the course of each fault.

use std::cell::Cell;
use std::collections::BTreeMap;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use tokio::sync::Mutex;

use super::coordinator::Coordinator;
use super::fleet::LocalFleet;
use super::links::Links;
use crate::faults::ProcessFaults;
use crate::history::{RunEvent, get_time, to_micros};
use crate::load::sleep_until;
use crate::polling::poll_until;
use crate::scenario::{FaultKind, ProcessId, Role, ScheduledFault};

/// Injects a scenario's faults into its local fleet and writers.
pub(super) struct Injector<'a> {
    pub(super) fleet: &'a LocalFleet,
    pub(super) coordinator: &'a Coordinator,
    /// Present if the scenario has a link fault.
    pub(super) links: Option<Links>,
    /// Has the processes that get a power loss, a stalled fsync or a clock jump.
    pub(super) process_faults: BTreeMap<ProcessId, ProcessFaults>,
    /// A fault that acts on a process itself waits for the previous such fault to be healed.
    process_locks: BTreeMap<ProcessId, Mutex<()>>,
    fault_count: Cell<u64>,
}

impl<'a> Injector<'a> {
    /// Gives each process the environment that its faults need. No process may have started.
    pub(super) fn install(fleet: &'a LocalFleet, coordinator: &'a Coordinator) -> Result<Self> {
        let scenario = &coordinator.plan.scenario;
        let schedule = scenario.build_schedule();
        let find_affected = |is_selected: fn(&FaultKind) -> bool| -> Vec<_> {
            schedule
                .iter()
                .filter(|fault| is_selected(&fault.kind))
                .flat_map(|fault| fault.groups.concat())
                .collect()
        };
        let proxied = find_affected(FaultKind::is_link_fault);
        let preloaded = find_affected(|kind| {
            matches!(
                kind,
                FaultKind::PowerLoss {} | FaultKind::StallFsync {} | FaultKind::ClockJump { .. }
            )
        });
        let mut injector = Self {
            fleet,
            coordinator,
            links: (!proxied.is_empty())
                .then(|| Links::start(fleet, scenario, &proxied))
                .transpose()?,
            process_faults: BTreeMap::new(),
            process_locks: BTreeMap::new(),
            fault_count: Cell::new(0),
        };
        for process in Role::ALL
            .into_iter()
            .flat_map(|role| scenario.iter_processes(role))
        {
            if preloaded.contains(&process) {
                let control_directory = fleet.directory.join(format!(
                    "faults/{}-{}",
                    process.role.get_name(),
                    process.index
                ));
                let data_directory = (process.role == Role::LogNode)
                    .then(|| fleet.get_node_mut(process).data_directory.clone());
                injector.process_faults.insert(
                    process,
                    ProcessFaults::create(&control_directory, data_directory.as_deref())?,
                );
            }
            injector.process_locks.insert(process, Mutex::new(()));
            injector.update_environment(process);
        }
        Ok(injector)
    }

    pub(super) fn update_environment(&self, process: ProcessId) {
        let links = self
            .links
            .iter()
            .flat_map(|links| links.get_environment(process));
        let faults = self
            .process_faults
            .get(&process)
            .into_iter()
            .flat_map(ProcessFaults::get_environment);
        let environment = links.chain(faults).collect();
        match process.role {
            Role::Writer => {
                _ = self
                    .coordinator
                    .writers
                    .borrow_mut()
                    .environments
                    .insert(process.index, environment)
            }
            _ => self.fleet.get_node_mut(process).environment = environment,
        }
    }

    /// Returns when every fault is healed, and its processes have recovered or the deadline passed.
    pub(super) async fn run_schedule(&self) -> Result<()> {
        let schedule = self.coordinator.plan.scenario.build_schedule();
        let faults = schedule.iter().map(async |fault| {
            sleep_until(self.coordinator.get_time_at(fault.at)).await;
            for processes in &fault.groups {
                self.run_fault(fault, processes).await?;
            }
            anyhow::Ok(())
        });
        try_join_all(faults).await.map(drop)
    }

    async fn run_fault(&self, fault: &ScheduledFault, processes: &[ProcessId]) -> Result<()> {
        let (coordinator, kind) = (self.coordinator, &fault.kind);
        let guards = tokio::select! {
            biased;
            () = sleep_until(coordinator.get_end_time()) => return Ok(()),
            guards = self.acquire_processes(kind, processes) => guards,
        };
        let id = self.fault_count.replace(self.fault_count.get() + 1);
        let names: Vec<_> = processes.iter().map(ProcessId::to_string).collect();
        let description = format!("{} of {}", kind.get_name(), names.join(" "));
        coordinator.report_timed_progress(&description);
        coordinator.record_event(&RunEvent::FaultStarted {
            id,
            kind: kind.clone(),
            processes: processes.to_vec(),
        });
        let effect = self.inject_fault(id, kind, processes).await?;
        sleep_until(
            coordinator
                .get_end_time()
                .min(get_time() + to_micros(fault.duration)),
        )
        .await;
        coordinator.report_timed_progress(&format!("end of {description}"));
        coordinator.record_event(&RunEvent::FaultHealed { id });
        self.heal_fault(id, kind, processes, effect).await?;
        drop(guards);
        coordinator
            .wait_with_deadline(
                &format!("recovery from {description}"),
                self.observe_recovery(id, kind, processes),
            )
            .await;
        Ok(())
    }

    /// Waits until `processes`, which are sorted, can receive the fault.
    async fn acquire_processes(
        &self,
        kind: &FaultKind,
        processes: &[ProcessId],
    ) -> Vec<tokio::sync::MutexGuard<'_, ()>> {
        let mut guards = Vec::new();
        if kind.is_store_fault() || (kind.is_link_fault() && *kind != FaultKind::RivalWriter {}) {
            return guards;
        }
        for process in processes {
            guards.push(self.process_locks[process].lock().await);
        }
        // These need a signal handler or files, which a starting node may not have yet.
        if matches!(
            kind,
            FaultKind::Restart {} | FaultKind::RestoreDisk { .. } | FaultKind::CorruptBlock {}
        ) {
            self.wait_until_serving(processes).await;
        }
        guards
    }

    pub(super) async fn wait_until_serving(&self, processes: &[ProcessId]) {
        let nodes = processes
            .iter()
            .filter(|process| process.role != Role::Writer);
        join_all(nodes.map(async |&process| {
            let readiness = self.fleet.get_node_mut(process).wait_until_ready();
            tokio::select! {
                () = readiness => {}
                () = poll_until(async || self.coordinator.is_removed(process)) => {}
            }
        }))
        .await;
    }

    async fn observe_recovery(&self, id: u64, kind: &FaultKind, processes: &[ProcessId]) {
        let coordinator = self.coordinator;
        if !kind.is_process_fault() {
            return;
        }
        self.wait_until_serving(processes).await;
        coordinator.record_event(&RunEvent::FaultServing { id });
        let log_nodes = processes
            .iter()
            .filter(|process| process.role == Role::LogNode);
        let log_nodes: Vec<_> = log_nodes
            .filter_map(|&process| coordinator.find_node(process))
            .collect();
        let is_restart = matches!(
            kind,
            FaultKind::Kill {} | FaultKind::Restart {} | FaultKind::PowerLoss {}
        );
        let brokers = processes
            .iter()
            .filter(|process| is_restart && process.role == Role::Broker);
        let rebuilds =
            join_all(brokers.map(|&broker| self.fleet.measure_view_rebuild(coordinator, broker)));
        tokio::join!(rebuilds, coordinator.wait_for_catch_up(&log_nodes));
        if kind.is_disk_loss() {
            coordinator.wait_for_verification(&log_nodes).await;
        }
        coordinator.record_event(&RunEvent::FaultRecovered { id });
    }
}
