//! The description of a local cluster.

use std::path::PathBuf;

use walbroker_remote_store::StoreSettings;

/// The size, location and node arguments of a [`super::LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterSettings {
    /// The `walbroker` executable.
    pub binary: PathBuf,
    /// Holds `data/`, `logs/`, `events/`, `certs/`, `store/` and the client profile.
    pub directory: PathBuf,
    /// The log nodes have ids from 1.
    pub log_node_count: u32,
    /// The page servers have ids from [`super::FIRST_PAGE_SERVER_ID`].
    pub page_server_count: u32,
    /// The brokers have numbers from 1.
    pub broker_count: u32,
    /// The gateways have ids from 1.
    pub gateway_count: u32,
    /// Nodes are assigned round-robin to `rack-1`, `rack-2` and so on.
    pub rack_count: u32,
    /// `None` selects the directory store in `store/`. Static credentials reach the nodes through
    /// their environment.
    pub store: Option<StoreSettings>,
    /// Whether all connections use mutual TLS.
    pub use_tls: bool,
    /// Whether each log node and page server writes `events/NAME.jsonl`.
    pub record_events: bool,
    /// Further flags of every broker.
    pub broker_arguments: Vec<String>,
    /// Further flags of every log node.
    pub log_node_arguments: Vec<String>,
    /// Further flags of every page server.
    pub page_server_arguments: Vec<String>,
    /// Further flags of every gateway.
    pub gateway_arguments: Vec<String>,
}

impl ClusterSettings {
    /// Describes the smallest cluster: 3 log nodes in 3 racks, a page server and a broker.
    pub fn new(binary: impl Into<PathBuf>, directory: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            log_node_count: 3,
            page_server_count: 1,
            broker_count: 1,
            gateway_count: 0,
            rack_count: 3,
            store: None,
            use_tls: false,
            record_events: false,
            broker_arguments: Vec::new(),
            log_node_arguments: Vec::new(),
            page_server_arguments: Vec::new(),
            gateway_arguments: Vec::new(),
        }
    }

    /// Returns `store`, or the default.
    pub fn get_store_settings(&self) -> StoreSettings {
        let get_default = || StoreSettings::from_directory(self.directory.join("store"));
        self.store.clone().unwrap_or_else(get_default)
    }

    pub(super) fn validate_counts(&self) -> anyhow::Result<()> {
        let limit = super::FIRST_PAGE_SERVER_ID - 1;
        for (name, count, minimum) in [
            ("log_node_count", self.log_node_count, 3),
            ("page_server_count", self.page_server_count, 0),
            ("broker_count", self.broker_count, 1),
            ("gateway_count", self.gateway_count, 0),
            ("rack_count", self.rack_count, 3),
        ] {
            anyhow::ensure!(
                (minimum..=limit).contains(&count),
                "{name} is {count}, expected {minimum} to {limit}"
            );
        }
        Ok(())
    }
}

/// Returns the name and the bytes of the memory settings of each of `page_server_count` servers on this
/// machine. Their defaults would give each as much as the machine has for one.
pub fn compute_shared_memory_sizes(page_server_count: u32) -> [(&'static str, u64); 2] {
    let memory_bytes = walbroker_service::find_memory_limit().map_or(0, |limit| limit.0);
    let share_bytes = memory_bytes / u64::from(page_server_count.max(1));
    [
        ("cache_size", (share_bytes / 4).max(128 << 20)),
        ("memory_limit", (share_bytes / 4).max(512 << 20)),
    ]
}
