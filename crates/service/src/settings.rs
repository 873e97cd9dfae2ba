//! The settings that all nodes have in common.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use walbroker_core::NodeId;
use walbroker_core::log_node::TICK_INTERVAL;
use walbroker_proto::TransportSettings;

use crate::LogFormat;

/// Settings of every node. Flatten it into the node's own settings.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeSettings {
    /// TOML file with settings; environment variables and flags override it
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Address of the gRPC listener
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// Address of the HTTP listener for /metrics, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
    #[command(flatten)]
    pub transport: TransportSettings,
    /// Format of the log on standard error
    #[arg(long, value_enum, default_value_t)]
    pub log_format: LogFormat,
    /// Log level, optionally per module: "info,walbroker_broker=debug"
    #[arg(long, value_name = "FILTER", default_value = "info", value_parser = crate::logging::parse_filter)]
    pub log_level: Targets,
    /// File to which trims, leases, uploads and checkpoints are appended as JSON lines
    #[arg(long, value_name = "FILE")]
    pub event_log: Option<PathBuf>,
}

/// Settings of the nodes that the catalog lists: log nodes and page servers.
#[derive(Clone, Debug, clap::Args)]
pub struct FleetSettings {
    /// Id of this node, unique among log nodes and page servers
    #[arg(long)]
    pub id: NodeId,
    /// Failure domain of this node
    #[arg(long)]
    pub rack: String,
    /// Address at which other processes reach this node [default: the listen address]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Address of a broker; repeat it for a standby
    #[arg(
        long = "broker",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        required = true
    )]
    pub brokers: Vec<String>,
    /// Longest time for which a node with thousands of active timelines delays work to batch it
    #[arg(long, value_name = "DURATION", default_value = "2ms", value_parser = parse_batch_interval)]
    pub batch_interval: Duration,
}

fn parse_batch_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    anyhow::ensure!(
        interval <= TICK_INTERVAL,
        "expected at most {TICK_INTERVAL:?}"
    );
    Ok(interval)
}

impl FleetSettings {
    /// Returns the address to register in the catalog for a listener bound to `local_address`.
    pub fn get_advertised_address(&self, local_address: SocketAddr) -> anyhow::Result<String> {
        match &self.advertise {
            Some(address) => Ok(address.clone()),
            None if local_address.ip().is_unspecified() => anyhow::bail!(
                "advertise is required, because listen is the wildcard address {local_address}"
            ),
            None => Ok(local_address.to_string()),
        }
    }
}
