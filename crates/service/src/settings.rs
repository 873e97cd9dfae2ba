//! The settings that all nodes have in common.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use tracing_subscriber::filter::Targets;
use walbroker_catalog::NodeRegistration;
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;
use walbroker_core::timeouts::TICK_INTERVAL;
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
    /// Address of the HTTP listener for /metrics, /healthz, /readyz and /rolloutz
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
    #[arg(long, value_parser = parse_rack)]
    pub rack: String,
    /// Address at which other processes reach this node [default: the listen address]
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_advertised_address)]
    pub advertise: Option<String>,
    /// Registers a new address even if the node cannot connect to it itself, as behind some NATs
    #[arg(long)]
    pub skip_advertise_check: bool,
    /// Takes the id from the process or disk that has this generation, which a refusal names
    #[arg(long, value_name = "GENERATION")]
    pub replace_generation: Option<u64>,
    /// Address of a broker; repeat it for a standby
    #[arg(
        long = "broker",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = parse_address,
        required = true
    )]
    pub brokers: Vec<String>,
    /// Longest time for which a node delays input to batch it, while it has many active timelines
    /// and the processors are busy. A page server uses half of it
    #[arg(long, value_name = "DURATION", default_value = "8ms", value_parser = parse_batch_interval)]
    pub batch_interval: Duration,
}

fn parse_rack(text: &str) -> anyhow::Result<String> {
    anyhow::ensure!(!text.trim().is_empty(), "expected the name of a rack");
    Ok(text.trim().to_owned())
}

/// Parses `HOST:PORT`, without the whitespace around it.
pub fn parse_address(text: &str) -> anyhow::Result<String> {
    let address = text.trim();
    let is_name = |host: &str| {
        !host.is_empty()
            && (host.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
    };
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<std::num::NonZeroU16>().is_ok()
            && (is_name(host) || address.parse::<SocketAddr>().is_ok())
    });
    anyhow::ensure!(is_valid, "expected HOST:PORT, with a port from 1 to 65535");
    Ok(address.to_owned())
}

fn parse_advertised_address(text: &str) -> anyhow::Result<String> {
    let address = parse_address(text)?;
    let is_wildcard = |address: SocketAddr| address.ip().to_canonical().is_unspecified();
    anyhow::ensure!(
        !address.parse().is_ok_and(is_wildcard),
        "other machines cannot connect to a wildcard address"
    );
    Ok(address)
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
    /// Returns the catalog entry of a node whose listener is bound to `local_address`.
    pub fn build_registration(
        &self,
        role: NodeRole,
        local_address: SocketAddr,
    ) -> anyhow::Result<NodeRegistration> {
        let address = match &self.advertise {
            Some(address) => address.clone(),
            None if local_address.ip().is_unspecified() => anyhow::bail!(
                "advertise is required, because listen is the wildcard address {local_address}"
            ),
            None => local_address.to_string(),
        };
        for (index, broker) in self.brokers.iter().enumerate() {
            anyhow::ensure!(
                *broker != address,
                "broker is {broker}, which is this node's own address"
            );
            anyhow::ensure!(
                !self.brokers[..index].contains(broker),
                "broker lists {broker} twice"
            );
        }
        Ok(NodeRegistration {
            id: self.id,
            role,
            rack: self.rack.clone(),
            address,
        })
    }
}
