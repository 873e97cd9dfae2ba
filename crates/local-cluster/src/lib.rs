//! A cluster of real processes on this machine's loopback interface.
//!
//! ```no_run
//! use walbroker_core::NodeId;
//! use walbroker_local_cluster::{ClusterSettings, LocalCluster, NodeName};
//!
//! # async fn run_example() -> anyhow::Result<()> {
//! let mut cluster = LocalCluster::start(ClusterSettings::new("walbroker", "data")).await?;
//! let name = NodeName::LogNode(NodeId(1));
//! cluster.get_node_mut(name).kill_process()?;
//! cluster.start_node(name).await?;
//! cluster.stop_nodes().await
//! # }
//! ```

mod http;
mod node;
mod ports;
mod process;
mod profile;
mod runtime_root;
mod settings;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::{Instant, timeout, timeout_at};
use walbroker_catalog::NodeState;
use walbroker_client::{Client, ClientSettings, Listing};
use walbroker_core::{FormatLevel, NodeId};
use walbroker_proto::{CertificateAuthority, Identity, TransportSettings};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreSettings, initialize_cluster,
    make_directory_private,
};
use walbroker_service::PROFILE_FILE_NAME;

pub use http::fetch_text;
pub use node::{LocalNode, NodeName, UnplannedExit, set_store_credentials};
pub use ports::PortAllocator;
pub use process::{ChildProcess, ResourceUsage, bind_to_supervisor};
pub use profile::require_replaced_store;
use runtime_root::RuntimeRoot;
pub use rustix::process::Signal;
pub use settings::{ClusterSettings, compute_shared_memory_sizes};

/// The id of the first page server. Lower ids belong to log nodes.
pub const FIRST_PAGE_SERVER_ID: u32 = 1001;

/// The limit on a node's start and on its drain. It allows for a heavily loaded machine.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(120);

/// Certificates are renewed whenever the cluster starts.
const CERTIFICATE_VALIDITY: Duration = Duration::from_hours(365 * 24);

/// A process per node. Dropping the cluster kills them all and keeps its directory.
pub struct LocalCluster {
    // Declared first, so that the processes end before their ports and directories are released.
    nodes: BTreeMap<NodeName, LocalNode>,
    settings: ClusterSettings,
    authority: Option<CertificateAuthority>,
    ports: PortAllocator,
    runtime_root: RuntimeRoot,
    directory_lock: File,
    format_level: FormatLevel,
}

impl LocalCluster {
    /// Starts a cluster, or resumes the one in `settings.directory`, and waits until it is ready.
    pub async fn start(settings: ClusterSettings) -> anyhow::Result<Self> {
        let mut cluster = Self::create(settings).await?;
        cluster.start_nodes().await?;
        Ok(cluster)
    }

    /// Prepares directories, addresses, certificates and the catalog, but starts no process. Adjust
    /// the nodes with [`Self::iter_nodes_mut`], then call [`Self::start_nodes`].
    pub async fn create(mut settings: ClusterSettings) -> anyhow::Result<Self> {
        settings.validate_counts()?;
        for name in ["logs", "events"] {
            let path = settings.directory.join(name);
            fs::create_dir_all(&path)
                .and_then(|()| make_directory_private(&path, |_| true))
                .with_context(|| {
                    format!(
                        "cannot create the directory {}",
                        settings.directory.display()
                    )
                })?;
        }
        settings.directory = settings.directory.canonicalize()?;
        let directory_lock = File::open(&settings.directory)?;
        directory_lock.try_lock().with_context(|| {
            format!(
                "a cluster is already running in {}",
                settings.directory.display()
            )
        })?;
        let port_seed = BuildHasherDefault::<DefaultHasher>::new().hash_one(&settings.directory);
        let mut cluster = Self {
            nodes: BTreeMap::new(),
            authority: settings
                .use_tls
                .then(|| CertificateAuthority::open(&settings.directory.join("certs")))
                .transpose()?,
            ports: PortAllocator::new(port_seed),
            runtime_root: RuntimeRoot::create()
                .context("cannot create a runtime directory in /dev/shm")?,
            directory_lock,
            format_level: FormatLevel::LATEST,
            settings,
        };
        let store = RemoteStore::open(&cluster.get_store_settings())?;
        initialize_cluster(&store).await?;
        // The default store lies beside the nodes' disks, so a copy of `directory` has both.
        if cluster.settings.store.is_none() {
            store.adopt_with_disks().await?;
        }
        cluster.add_initial_nodes()?;
        let catalog = store.load_catalog(CatalogScope::Fleet).await?;
        cluster.format_level = catalog.get_format_level();
        cluster.write_profile(catalog.get_cluster_id())?;
        Ok(cluster)
    }

    fn add_initial_nodes(&mut self) -> anyhow::Result<()> {
        let brokers = (1..=self.settings.broker_count).map(NodeName::Broker);
        let log_nodes = (1..=self.settings.log_node_count).map(|id| NodeName::LogNode(NodeId(id)));
        let page_servers = (0..self.settings.page_server_count)
            .map(|index| NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID + index)));
        let gateways = (1..=self.settings.gateway_count).map(|id| NodeName::Gateway(NodeId(id)));
        for (name, index) in brokers
            .zip(0..)
            .chain(log_nodes.zip(0..))
            .chain(page_servers.zip(0..))
            .chain(gateways.zip(0..))
        {
            self.add_node(
                name,
                &format!("rack-{}", index % self.settings.rack_count + 1),
            )?;
        }
        Ok(())
    }

    /// Returns whether release 0.5.0 could resume the cluster when it was created. The files in its
    /// directory must then have no key that this release refuses.
    pub fn permits_rollback(&self) -> bool {
        self.format_level < FormatLevel::TAGGED
    }

    /// Adds a stopped node.
    pub fn add_node(&mut self, name: NodeName, rack: &str) -> anyhow::Result<&mut LocalNode> {
        ensure!(!self.nodes.contains_key(&name), "{name} already exists");
        let (address, metrics_address) = (self.allocate_address()?, self.allocate_address()?);
        let (settings, directory) = (&self.settings, &self.settings.directory);
        let arguments = match name {
            NodeName::Broker(_) => &settings.broker_arguments,
            NodeName::LogNode(_) => &settings.log_node_arguments,
            NodeName::PageServer(_) => &settings.page_server_arguments,
            NodeName::Gateway(_) => &settings.gateway_arguments,
        };
        let node = LocalNode {
            name,
            rack: rack.to_owned(),
            address,
            metrics_address,
            advertised_address: None,
            broker_addresses: self.get_broker_addresses(),
            log_node_addresses: self.get_log_node_addresses(),
            store: self.get_store_settings(),
            data_directory: directory.join(format!("data/{name}")),
            runtime_directory: self.runtime_root.get_path().join(name.to_string()),
            tls_directory: self
                .create_transport_settings(name.to_identity())?
                .tls_directory,
            event_log_path: (settings.record_events && name.get_node_id().is_some())
                .then(|| directory.join(format!("events/{name}.jsonl"))),
            log_path: directory.join(format!("logs/{name}.log")),
            launcher: vec![settings.binary.clone().into()],
            arguments: arguments.iter().map(Into::into).collect(),
            environment: Vec::new(),
            process: None,
            is_terminating: false,
        };
        Ok(self.nodes.entry(name).or_insert(node))
    }

    /// Drops the stopped nodes that the catalog lists as removed, because they cannot start again.
    pub async fn discard_removed_nodes(&mut self) -> anyhow::Result<()> {
        let store = RemoteStore::open_existing(&self.get_store_settings())?;
        let catalog = CatalogClient::open(store, CatalogScope::Fleet, None)
            .await?
            .get_catalog();
        self.nodes.retain(|name, node| {
            let spec = name.get_node_id().and_then(|id| catalog.get_node(id));
            node.process.is_some() || spec.is_none_or(|spec| spec.state != NodeState::Removed)
        });
        Ok(())
    }

    /// Reserves a loopback address for as long as the cluster exists.
    pub fn allocate_address(&mut self) -> anyhow::Result<SocketAddr> {
        self.ports.allocate_address()
    }

    /// Returns the settings, with an absolute `directory`.
    pub fn get_settings(&self) -> &ClusterSettings {
        &self.settings
    }

    /// Returns the file that client commands take as `--profile`.
    pub fn get_profile_path(&self) -> PathBuf {
        self.settings.directory.join(PROFILE_FILE_NAME)
    }

    /// Returns the settings with which a client reaches the object store.
    pub fn get_store_settings(&self) -> StoreSettings {
        self.settings.get_store_settings()
    }

    /// Returns the listen address of each broker.
    pub fn get_broker_addresses(&self) -> Vec<String> {
        self.list_addresses(|name| matches!(name, NodeName::Broker(_)))
    }

    /// Returns the listen address of each log node.
    pub fn get_log_node_addresses(&self) -> Vec<String> {
        self.list_addresses(|name| matches!(name, NodeName::LogNode(_)))
    }

    /// Returns the listen address of each gateway.
    pub fn get_gateway_addresses(&self) -> Vec<String> {
        self.list_addresses(|name| matches!(name, NodeName::Gateway(_)))
    }

    fn list_addresses(&self, is_selected: fn(NodeName) -> bool) -> Vec<String> {
        let nodes = self.iter_nodes().filter(|node| is_selected(node.name));
        nodes.map(|node| node.address.to_string()).collect()
    }

    /// Returns the settings of a process that acts as `identity`. With TLS, issues its certificate.
    pub fn create_transport_settings(
        &self,
        identity: Identity,
    ) -> anyhow::Result<TransportSettings> {
        let tls_directory = (self.authority.as_ref())
            .map(|authority| authority.issue_certificate(identity, CERTIFICATE_VALIDITY))
            .transpose()?;
        Ok(TransportSettings {
            tls_directory,
            ..TransportSettings::default()
        })
    }

    /// Connects a client whose operations fail after `timeout`.
    pub async fn connect_administrator(&self, timeout: Duration) -> anyhow::Result<Client> {
        let settings = ClientSettings {
            transport: self.create_transport_settings(Identity::Admin)?,
            timeout,
            ..ClientSettings::new(self.get_store_settings())
        };
        Ok(Client::connect_with_listing(&settings, Listing::All).await?)
    }

    /// Iterates over the brokers, the log nodes, the page servers and the gateways, in that order.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &LocalNode> {
        self.nodes.values()
    }

    /// Like [`Self::iter_nodes`], with mutable access.
    pub fn iter_nodes_mut(&mut self) -> impl Iterator<Item = &mut LocalNode> {
        self.nodes.values_mut()
    }

    /// Returns the node `name`. Panics if the cluster has none.
    pub fn get_node(&self, name: NodeName) -> &LocalNode {
        self.nodes
            .get(&name)
            .unwrap_or_else(|| panic!("the cluster has no {name}"))
    }

    /// Like [`Self::get_node`], with mutable access.
    pub fn get_node_mut(&mut self, name: NodeName) -> &mut LocalNode {
        self.nodes
            .get_mut(&name)
            .unwrap_or_else(|| panic!("the cluster has no {name}"))
    }

    /// Starts every stopped node, and waits until these are ready.
    pub async fn start_nodes(&mut self) -> anyhow::Result<()> {
        self.check_processes()?;
        let mut started_names = Vec::new();
        for node in self.iter_nodes_mut().filter(|node| node.process.is_none()) {
            node.start_process()?;
            started_names.push(node.name);
        }
        for name in started_names {
            self.wait_until_ready(name).await?;
        }
        Ok(())
    }

    /// Starts the stopped node `name`, and waits until it is ready.
    pub async fn start_node(&mut self, name: NodeName) -> anyhow::Result<()> {
        self.get_node_mut(name).start_process()?;
        self.wait_until_ready(name).await
    }

    /// Waits until `name` is ready. Fails on a timeout, or on an unplanned exit of any node.
    pub async fn wait_until_ready(&mut self, name: NodeName) -> anyhow::Result<()> {
        let deadline = Instant::now() + TRANSITION_TIMEOUT;
        let mut ready = std::pin::pin!(self.get_node(name).wait_until_ready());
        while timeout(10 * process::POLL_INTERVAL, &mut ready)
            .await
            .is_err()
        {
            self.check_processes()?;
            let log_path = self.get_node(name).log_path.display();
            ensure!(
                Instant::now() < deadline,
                "{name} is not ready after {TRANSITION_TIMEOUT:?}; see {log_path}"
            );
        }
        Ok(())
    }

    /// Sends SIGTERM to `name`, and waits until it has drained and exited successfully.
    pub async fn stop_node(&mut self, name: NodeName) -> anyhow::Result<()> {
        self.stop_matching_nodes(|candidate| candidate == name, LocalNode::terminate_process)
            .await
    }

    /// Stops the page servers, so that they can checkpoint, and then all other nodes.
    pub async fn stop_nodes(&mut self) -> anyhow::Result<()> {
        self.stop_matching_nodes(
            |name| matches!(name, NodeName::PageServer(_)),
            LocalNode::interrupt_process,
        )
        .await?;
        self.stop_matching_nodes(|_| true, LocalNode::terminate_process)
            .await
    }

    async fn stop_matching_nodes(
        &mut self,
        is_selected: impl Fn(NodeName) -> bool,
        send_signal: fn(&mut LocalNode) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + TRANSITION_TIMEOUT;
        let mut nodes: Vec<_> = self
            .iter_nodes_mut()
            .filter(|node| is_selected(node.name))
            .collect();
        nodes.iter_mut().try_for_each(|node| send_signal(node))?;
        for node in nodes {
            let name = node.name;
            timeout_at(deadline, node.wait_for_exit())
                .await
                .with_context(|| {
                    format!(
                        "{name} is still running {TRANSITION_TIMEOUT:?} after the shutdown signal"
                    )
                })??;
        }
        Ok(())
    }

    /// Returns the unplanned exits that no earlier call has reported.
    pub fn poll_unplanned_exits(&mut self) -> Vec<UnplannedExit> {
        self.iter_nodes_mut()
            .filter_map(|node| node.check_process().err())
            .collect()
    }

    /// Fails with the first unplanned exit that no earlier call has reported.
    pub fn check_processes(&mut self) -> Result<(), UnplannedExit> {
        self.iter_nodes_mut().try_for_each(LocalNode::check_process)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // Signal all before waiting for any, so that the processes exit in parallel.
        for process in self
            .iter_nodes_mut()
            .filter_map(|node| node.process.as_mut())
        {
            let _ = process.send_signal(Signal::KILL);
        }
        self.nodes.clear();
        // Closing the file is not enough while a concurrent fork holds a copy of its descriptor.
        let _ = self.directory_lock.unlock();
    }
}
