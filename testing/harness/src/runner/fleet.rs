//! The nodes of a scenario, as processes on this machine.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::sleep;
use walbroker_client::ClientSettings;
use walbroker_core::NodeId;
use walbroker_local_cluster::{
    ClusterSettings, FIRST_PAGE_SERVER_ID, LocalCluster, LocalNode, NodeName, ResourceUsage,
    UnplannedExit, compute_shared_memory_sizes, set_store_credentials,
};
use walbroker_proto::Identity;
use walbroker_remote_store::StoreSettings;

use super::coordinator::Coordinator;
use super::store::RecordingStore;
use crate::faults::disk::list_files;
use crate::history::{ResourceSample, RunEvent};
use crate::scenario::{Fleet, ProcessId, Role, Scenario};
use crate::store_service::StoreServiceSettings;

/// The subdirectory of a run's directory that holds its evidence.
pub const EVIDENCE_DIRECTORY: &str = "events";

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Creates the catalog at the format level of `binary`, which may be an older release.
async fn initialize_store(binary: &Path, store: &StoreSettings) -> Result<()> {
    let mut command = std::process::Command::new(binary);
    command.args(["cluster", "init"]);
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
            .map(|url| format!("--store-endpoint={url}")),
    );
    set_store_credentials(&mut command, store);
    let output = tokio::process::Command::from(command).output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{} has failed: {message}",
        binary.display()
    );
    Ok(())
}

/// A local cluster with its object store.
pub(super) struct LocalFleet {
    pub(super) cluster: RefCell<LocalCluster>,
    /// `None` if the scenario names a store of its own.
    pub(super) store: Option<RecordingStore>,
    pub(super) directory: PathBuf,
}

impl LocalFleet {
    /// Prepares the fleet in the absolute `directory`, and starts no node.
    pub(super) async fn create(
        binary: &Path,
        directory: &Path,
        scenario: &Scenario,
    ) -> Result<Self> {
        let (fleet, evidence_directory) = (&scenario.fleet, directory.join(EVIDENCE_DIRECTORY));
        let node_binary = (fleet.node_binary.as_ref())
            .map(|path| {
                path.canonicalize()
                    .with_context(|| format!("invalid fleet.node_binary {}", path.display()))
            })
            .transpose()?;
        let store_settings = StoreServiceSettings {
            seed: scenario.seed,
            latency: fleet.store_latency,
            ..StoreServiceSettings::new(directory.join("store"))
        };
        let store = fleet
            .store
            .is_none()
            .then(|| RecordingStore::start(store_settings, &evidence_directory))
            .transpose()?;
        let get_store_settings = |caller: &str| match &store {
            Some(store) => store.service.get_store_settings(caller),
            None => StoreSettings {
                store: fleet.store.clone(),
                store_endpoint: fleet.store_endpoint.clone(),
                ..StoreSettings::default()
            },
        };
        if let Some(binary) = &node_binary {
            initialize_store(binary, &get_store_settings("client")).await?;
        }
        let mut cluster = LocalCluster::create(ClusterSettings {
            log_node_count: fleet.log_nodes,
            page_server_count: fleet.page_servers,
            broker_count: fleet.brokers,
            gateway_count: fleet.gateways,
            rack_count: fleet.racks,
            store: Some(get_store_settings("client")),
            use_tls: fleet.tls,
            record_events: true,
            broker_arguments: write_configuration(directory, fleet, Role::Broker)?,
            log_node_arguments: write_configuration(directory, fleet, Role::LogNode)?,
            page_server_arguments: write_configuration(directory, fleet, Role::PageServer)?,
            gateway_arguments: write_configuration(directory, fleet, Role::Gateway)?,
            ..ClusterSettings::new(binary, directory)
        })
        .await?;
        for node in cluster.iter_nodes_mut() {
            node.store = get_store_settings(&node.name.to_string());
            node.launcher =
                build_launcher(fleet, node.name, node_binary.as_deref().unwrap_or(binary));
            if let NodeName::PageServer(_) = node.name {
                let path = evidence_directory.join(format!("{}.applied", node.name));
                node.arguments.extend(["--applied-log".into(), path.into()]);
            }
        }
        Ok(Self {
            cluster: RefCell::new(cluster),
            store,
            directory: directory.to_owned(),
        })
    }

    pub(super) fn create_client_settings(&self) -> Result<ClientSettings> {
        let cluster = self.cluster.borrow();
        Ok(ClientSettings {
            transport: cluster.create_transport_settings(Identity::Admin)?,
            ..ClientSettings::new(cluster.get_store_settings())
        })
    }

    /// Returns the gateways of each writer that uses them. Writer `i` starts with gateway `i % count`.
    pub(super) fn assign_gateways(&self, scenario: &Scenario) -> BTreeMap<u32, Vec<String>> {
        let list_addresses = |index| {
            let mut addresses = self.cluster.borrow().get_gateway_addresses();
            addresses.rotate_left((index % scenario.fleet.gateways) as usize);
            (index, addresses)
        };
        let indexes = (0..scenario.load.writers).filter(|&index| scenario.uses_gateways(index));
        indexes.map(list_addresses).collect()
    }

    pub(super) fn list_nodes(&self) -> Vec<(ProcessId, NodeId)> {
        let cluster = self.cluster.borrow();
        cluster
            .iter_nodes()
            .filter_map(|node| Some((to_process_id(node.name), node.name.get_node_id()?)))
            .collect()
    }

    /// Returns the node of `process`, which must not be a writer.
    pub(super) fn get_node_mut(&self, process: ProcessId) -> RefMut<'_, LocalNode> {
        RefMut::map(self.cluster.borrow_mut(), |cluster| {
            cluster
                .iter_nodes_mut()
                .find(|node| to_process_id(node.name) == process)
                .expect("the scenario is valid")
        })
    }

    /// Records each node that has exited by itself, and starts it again.
    pub(super) fn restart_exited_nodes(&self, coordinator: &Coordinator) -> Result<()> {
        let exits = self.cluster.borrow_mut().poll_unplanned_exits();
        for UnplannedExit {
            name,
            status,
            log_tail,
        } in exits
        {
            if coordinator.is_removed(to_process_id(name)) {
                continue;
            }
            coordinator.record_unplanned_exit(
                to_process_id(name),
                format!("{status}; the end of its log:\n{log_tail}"),
            )?;
            self.cluster
                .borrow_mut()
                .get_node_mut(name)
                .start_process()?;
        }
        Ok(())
    }

    /// Samples resources and restarts nodes that exit. It returns only with an error.
    pub(super) async fn supervise_nodes(&self, coordinator: &Coordinator) -> Result<()> {
        // A sample costs some tens of system calls per process.
        let interval =
            SAMPLE_INTERVAL * (1 + self.cluster.borrow().iter_nodes().count() as u32 / 40);
        loop {
            self.restart_exited_nodes(coordinator)?;
            coordinator.record_event(&RunEvent::Resources(
                self.sample_resources(coordinator).await?,
            ));
            self.store
                .iter()
                .try_for_each(RecordingStore::write_records)?;
            sleep(interval).await;
        }
    }

    pub(super) async fn sample_resources(
        &self,
        coordinator: &Coordinator,
    ) -> Result<Vec<ResourceSample>> {
        let mut processes = Vec::new();
        processes.extend(self.cluster.borrow().iter_nodes().filter_map(|node| {
            Some((
                to_process_id(node.name),
                node.get_pid()?,
                node.read_usage()?,
                Some(node.data_directory.clone()),
            ))
        }));
        processes.extend(coordinator.writers.borrow().processes.iter().filter_map(
            |(&index, child)| {
                Some((
                    ProcessId {
                        role: Role::Writer,
                        index,
                    },
                    child.get_pid(),
                    child.read_usage().ok()?,
                    None,
                ))
            },
        ));
        let samples = processes
            .into_iter()
            .map(|(process, pid, usage, directory)| build_sample(process, pid, usage, directory));
        tokio::task::spawn_blocking(|| samples.collect()).await?
    }
}

/// The store service stands for other machines, so it gets the CPU before nodes and writers. At equal
/// priority, each handover of one of its locks would wait for hundreds of their threads.
pub(super) const LOW_PRIORITY_WRAPPER: [&str; 2] = ["nice", "--adjustment=10"];

/// Returns the program and arguments that run `binary` as a node of `fleet`.
pub(super) fn build_launcher(fleet: &Fleet, name: NodeName, binary: &Path) -> Vec<OsString> {
    let page_server_cpus =
        (fleet.page_server_cpus.as_ref()).filter(|_| matches!(name, NodeName::PageServer(_)));
    let cpus = page_server_cpus.or(fleet.node_cpus.as_ref());
    let wrapper = cpus
        .into_iter()
        .flat_map(|cpus| ["taskset", "--cpu-list", cpus]);
    let wrapper = LOW_PRIORITY_WRAPPER.into_iter().chain(wrapper);
    wrapper.map(OsString::from).chain([binary.into()]).collect()
}

fn build_sample(
    process: ProcessId,
    pid: u32,
    usage: ResourceUsage,
    data_directory: Option<PathBuf>,
) -> Result<ResourceSample> {
    let files = data_directory.map_or(Ok(Vec::new()), |directory| list_files(&directory))?;
    // The process may have been killed since its usage was read.
    let io = procfs::process::Process::new(pid.try_into()?).and_then(|process| process.io());
    Ok(ResourceSample {
        process,
        pid,
        cpu_seconds: usage.cpu_time.as_secs_f64(),
        rss_bytes: usage.rss_bytes,
        peak_rss_bytes: usage.peak_rss_bytes,
        written_bytes: io.as_ref().map_or(0, |io| io.write_bytes),
        read_bytes: io.map_or(0, |io| io.read_bytes),
        disk_bytes: files
            .iter()
            .map(|(_, metadata)| metadata.blocks() * 512)
            .sum(),
    })
}

pub(super) fn to_process_id(name: NodeName) -> ProcessId {
    let (role, index) = match name {
        NodeName::Broker(number) => (Role::Broker, number - 1),
        NodeName::LogNode(id) => (Role::LogNode, id.0 - 1),
        NodeName::PageServer(id) => (Role::PageServer, id.0 - FIRST_PAGE_SERVER_ID),
        NodeName::Gateway(id) => (Role::Gateway, id.0 - 1),
    };
    ProcessId { role, index }
}

/// Writes the configuration file of `role`, and returns the flags that select it.
fn write_configuration(directory: &Path, fleet: &Fleet, role: Role) -> Result<Vec<String>> {
    let (table, entry) = match role {
        Role::LogNode => (
            &fleet.log_node_settings,
            fleet
                .disk_budget
                .map(|budget| ("disk_budget", budget.0.to_string())),
        ),
        Role::PageServer => (
            &fleet.page_server_settings,
            fleet
                .checkpoint_interval
                .map(|interval| ("checkpoint_interval", format!("{}ms", interval.as_millis()))),
        ),
        Role::Gateway => (&fleet.gateway_settings, None),
        Role::Broker | Role::Writer => (&fleet.broker_settings, None),
    };
    let mut table = table.clone();
    table.extend(entry.map(|(key, value)| (key.to_owned(), value.into())));
    if role == Role::PageServer {
        for (name, byte_count) in compute_shared_memory_sizes(fleet.page_servers) {
            table.entry(name).or_insert(byte_count.to_string().into());
        }
    }
    let path = directory.join(format!("{}.toml", role.get_name()));
    std::fs::write(&path, table.to_string())?;
    Ok(vec![format!("--config={}", path.display())])
}
