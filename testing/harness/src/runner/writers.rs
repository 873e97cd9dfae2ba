//! The writer processes of a run.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use walbroker_client::ClientSettings;
use walbroker_local_cluster::{ChildProcess, set_store_credentials};

use super::fleet::LOW_PRIORITY_WRAPPER;

/// Starts writer processes and holds the current one of each index.
pub(super) struct Writers {
    pub(super) processes: BTreeMap<u32, ChildProcess>,
    /// Further environment variables of the next process of each index.
    pub(super) environments: BTreeMap<u32, Vec<(OsString, OsString)>>,
    /// Replaces `binary` for the indexes that have been upgraded.
    pub(super) upgraded_binaries: BTreeMap<u32, PathBuf>,
    /// The `--nodes` of each index that does not use the store.
    pub(super) node_addresses: BTreeMap<u32, Vec<String>>,
    /// The `--gateways` of each index that appends through them.
    pub(super) gateway_addresses: BTreeMap<u32, Vec<String>>,
    pub(super) is_share: bool,
    /// The number of the next process, which names its history and seeds its records.
    pub(super) process_count: u64,
    binary: PathBuf,
    evidence_directory: PathBuf,
    client: ClientSettings,
}

impl Writers {
    pub(super) fn new(binary: &Path, evidence_directory: &Path, client: ClientSettings) -> Self {
        Self {
            processes: BTreeMap::new(),
            environments: BTreeMap::new(),
            upgraded_binaries: BTreeMap::new(),
            node_addresses: BTreeMap::new(),
            gateway_addresses: BTreeMap::new(),
            binary: binary.to_owned(),
            evidence_directory: evidence_directory.to_owned(),
            client,
            is_share: false,
            process_count: 0,
        }
    }

    /// Starts a process for writer `index`, and returns the one that it replaces.
    pub(super) fn start_writer(&mut self, index: u32) -> Result<Option<ChildProcess>> {
        let [wrapper, adjustment] = LOW_PRIORITY_WRAPPER;
        let mut command = Command::new(wrapper);
        command
            .arg(adjustment)
            .arg(self.upgraded_binaries.get(&index).unwrap_or(&self.binary))
            .args(["scenario", "writer", "--evidence-directory"])
            .arg(&self.evidence_directory);
        command.args([
            format!("--writer-index={index}"),
            format!("--process-number={}", self.process_count),
        ]);
        command.args(self.is_share.then_some("--is-share"));
        let ClientSettings {
            store, transport, ..
        } = &self.client;
        command.args(
            store
                .store
                .iter()
                .map(|location| format!("--store={location}")),
        );
        command.args(
            store
                .store_endpoint
                .iter()
                .map(|endpoint| format!("--store-endpoint={endpoint}")),
        );
        if let Some(addresses) = self.gateway_addresses.get(&index) {
            command.arg(format!("--gateways={}", addresses.join(",")));
        }
        if let Some(addresses) = self.node_addresses.get(&index) {
            command.arg(format!("--nodes={}", addresses.join(",")));
        }
        if let Some(directory) = &transport.tls_directory {
            command.arg("--tls-directory").arg(directory);
        }
        set_store_credentials(&mut command, store);
        command.envs(self.environments.get(&index).into_iter().flatten().cloned());
        self.process_count += 1;
        let log_path = self.evidence_directory.join(format!("writer-{index}.log"));
        let process = ChildProcess::spawn_walbroker(command, &log_path)
            .context("cannot start a writer process")?;
        Ok(self.processes.insert(index, process))
    }

    /// Forgets the processes that have exited, and describes those that failed.
    pub(super) fn reap_processes(&mut self) -> Vec<(u32, String)> {
        let mut failures = Vec::new();
        self.processes.retain(|&index, process| {
            let status = process
                .poll_exit()
                .expect("only this value reaps the child");
            if let Some(status) = status.filter(|status| !status.success()) {
                let log_tail = process
                    .read_log_tail()
                    .unwrap_or_else(|error| error.to_string());
                failures.push((index, format!("{status}; the end of its log:\n{log_tail}")));
            }
            status.is_none()
        });
        failures
    }
}
