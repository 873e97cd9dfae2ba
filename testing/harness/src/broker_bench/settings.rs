//! The settings of `walbroker bench broker`.

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use walbroker_proto::{Identity, TransportSettings};

/// What happens during the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum BenchCase {
    /// Nothing but the load
    #[default]
    Steady,
    /// The worst timelines are listed once a second
    Queries,
    /// The broker is killed, and starts again 2 s later
    Restart,
    /// A third of the nodes stop for three quarters of the run
    FrozenSubscribers,
    /// One of two brokers is killed
    KilledBroker,
    /// One of two brokers is stopped for a third of the run
    FrozenBroker,
}

/// How the Valkey baseline addresses updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum ValkeyChannels {
    /// Publishers know each timeline's subscribers, and send each of them one batch per interval
    #[default]
    PerDestination,
    /// Valkey finds the subscribers, and each update is one message
    PerTimeline,
}

/// The fleet, the load and the fault of a broker benchmark. The defaults are the reference fleet.
#[derive(Clone, Debug, clap::Args)]
pub struct BrokerBenchSettings {
    /// Number of timelines, each with three replicas and one page server
    #[arg(long, default_value_t = 200_000, value_parser = value_parser!(u32).range(1..=100_000_000))]
    pub timelines: u32,
    /// Number of simulated log nodes, each with its own connection
    #[arg(long, default_value_t = 90, value_parser = value_parser!(u32).range(3..=30_000))]
    pub log_nodes: u32,
    /// Number of simulated page servers, each with its own connection
    #[arg(long, default_value_t = 50, value_parser = value_parser!(u32).range(1..=30_000))]
    pub page_servers: u32,
    /// Updates per second of all log nodes together, without those of hot timelines. Page servers
    /// publish each timeline as often as one replica does, which adds a third
    #[arg(long, default_value_t = 600_000, value_parser = value_parser!(u64).range(1..))]
    pub rate: u64,
    /// Length of the load
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Time between two batches of one node. The default is that of a real one; 1s gives one burst a second
    #[arg(long, default_value = "50ms", value_parser = humantime::parse_duration)]
    pub publish_interval: Duration,
    /// Number of additional timelines that change 20 times a second and that every node subscribes to
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub hot_timelines: u32,
    /// What happens during the run
    #[arg(long, value_enum, default_value_t)]
    pub case: BenchCase,
    /// Starting at --rate, search for the highest rate with a p99 under 100 ms and 99% of deliveries
    #[arg(long, conflicts_with = "case")]
    pub find_max_rate: bool,
    /// Percentage of the time in which the broker may run, to overload it from one machine
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..=100))]
    pub broker_cpu_percent: u32,
    /// Argument for the broker's command line, such as --broker-argument=--flush-interval=5ms
    #[arg(long = "broker-argument", value_name = "ARGUMENT")]
    pub broker_arguments: Vec<String>,
    /// Load this running broker instead of starting one. If it restarts during the run, the report
    /// has its view rebuild time
    #[arg(long = "broker", value_name = "HOST:PORT", conflicts_with_all = ["broker_cpu_percent", "broker_arguments"])]
    pub brokers: Vec<String>,
    /// Also run the load against Valkey pub/sub, started from this valkey-server executable
    #[arg(long, value_name = "FILE", conflicts_with_all = ["case", "broker_cpu_percent"])]
    pub valkey_server: Option<PathBuf>,
    /// The channels of the Valkey baseline
    #[arg(long, value_enum, default_value_t, requires = "valkey_server")]
    pub valkey_channels: ValkeyChannels,
    /// Enables mutual TLS with the certificates that `certs create` wrote to this directory. The log
    /// nodes' ids start at 1, and the page servers' ids follow
    #[arg(long, value_name = "DIRECTORY")]
    pub certificates: Option<PathBuf>,
}

impl BrokerBenchSettings {
    pub(super) fn validate_settings(&self) -> anyhow::Result<()> {
        let intervals = Duration::from_millis(1)..=self.duration;
        anyhow::ensure!(
            intervals.contains(&self.publish_interval),
            "publish_interval must be from 1ms to duration"
        );
        anyhow::ensure!(
            self.duration <= Duration::from_hours(1),
            "duration must be at most 1h"
        );
        let signals_broker = matches!(
            self.case,
            BenchCase::Restart | BenchCase::KilledBroker | BenchCase::FrozenBroker
        );
        anyhow::ensure!(
            self.brokers.is_empty() || !signals_broker,
            "case {:?} cannot be used with --broker: the benchmark stops only its own processes",
            self.case
        );
        anyhow::ensure!(
            self.case != BenchCase::Restart || self.duration >= Duration::from_secs(5),
            "case Restart needs a duration of at least 5s"
        );
        Ok(())
    }

    pub(super) fn get_transport_settings(&self, identity: Identity) -> TransportSettings {
        TransportSettings {
            tls_directory: (self.certificates.as_ref()).map(|root| root.join(identity.to_string())),
            allow_insecure: false,
            compress_outside_rack: None,
        }
    }
}
