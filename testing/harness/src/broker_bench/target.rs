//! The systems under test: their processes, resource use and faults.

use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::transport::Channel;
use walbroker_client::progress::ProgressClient;
use walbroker_core::ClusterId;
use walbroker_proto::v1::broker_client::BrokerClient;
use walbroker_proto::v1::{BrokerCounters, GetFleetRequest, ListWorstTimelinesRequest};
use walbroker_proto::{Identity, Transport};

use super::node::Connection;
use super::server::Server;
use super::valkey::{ValkeyConnection, start_valkey};
use super::{BenchCase, BrokerBenchSettings};

/// Exceeds the reference report interval, so that every report changes while the broker is down.
const RESTART_DOWNTIME: Duration = Duration::from_secs(2);
const QUERY_INTERVAL: Duration = Duration::from_secs(1);

/// A reading of a server's counters.
pub(super) struct Sample {
    pub(super) counters: BrokerCounters,
    /// When the server began to listen, if it reports that. It errs on the early side.
    pub(super) start_time: Option<Instant>,
}

pub(super) trait Target: Sized {
    type Connection: Connection;

    async fn start_target(
        settings: &BrokerBenchSettings,
        cluster: ClusterId,
    ) -> anyhow::Result<Self>;

    fn list_addresses(&self) -> Vec<String>;

    async fn read_sample(&self) -> anyhow::Result<Sample>;

    /// Performs `settings.case` during the load. Returns the longest query, if it made any.
    async fn run_case(
        &self,
        _settings: &BrokerBenchSettings,
        _start: Instant,
    ) -> anyhow::Result<Option<Duration>> {
        Ok(None)
    }
}

/// A fault hits the first broker. The last one is measured.
pub(super) struct Brokers {
    cluster: ClusterId,
    transport: Transport,
    addresses: Vec<String>,
    /// Empty if the brokers were already running.
    servers: Vec<Server>,
}

impl Brokers {
    async fn connect_client(&self) -> anyhow::Result<BrokerClient<Channel>> {
        let address = self.addresses.last().context("there is no broker")?;
        let channel = self.transport.connect_channel(address, Identity::Broker);
        Ok(BrokerClient::new(channel.await?))
    }

    async fn run_queries(&self, end: Instant) -> anyhow::Result<Duration> {
        let mut client = self.connect_client().await?;
        let mut longest = Duration::ZERO;
        let mut interval = tokio::time::interval(QUERY_INTERVAL);
        while interval.tick().await + QUERY_INTERVAL / 2 < end {
            let (cluster, start) = (self.cluster.to_string(), Instant::now());
            (client.list_worst_timelines(ListWorstTimelinesRequest {
                cluster,
                limit: 20,
                ..Default::default()
            }))
            .await?;
            longest = longest.max(start.elapsed());
        }
        Ok(longest)
    }
}

impl Target for Brokers {
    type Connection = ProgressClient;

    async fn start_target(
        settings: &BrokerBenchSettings,
        cluster: ClusterId,
    ) -> anyhow::Result<Self> {
        let server_count = match settings.case {
            _ if !settings.brokers.is_empty() => 0,
            BenchCase::KilledBroker | BenchCase::FrozenBroker => 2,
            _ => 1,
        };
        let (mut addresses, mut servers) = (settings.brokers.clone(), Vec::new());
        for _ in 0..server_count {
            let server = start_broker(settings).await?;
            addresses.push(server.address.to_string());
            servers.push(server);
        }
        Ok(Self {
            cluster,
            transport: Transport::new(&settings.get_transport_settings(Identity::Admin))?,
            addresses,
            servers,
        })
    }

    fn list_addresses(&self) -> Vec<String> {
        self.addresses.clone()
    }

    async fn read_sample(&self) -> anyhow::Result<Sample> {
        let mut client = self.connect_client().await?;
        let (cluster, request_time) = (self.cluster.to_string(), Instant::now());
        let fleet = (client.get_fleet(GetFleetRequest { cluster }).await?).into_inner();
        Ok(Sample {
            counters: fleet.counters.context("the broker sent no counters")?,
            start_time: request_time.checked_sub(Duration::from_millis(fleet.uptime_ms)),
        })
    }

    async fn run_case(
        &self,
        settings: &BrokerBenchSettings,
        start: Instant,
    ) -> anyhow::Result<Option<Duration>> {
        if settings.case == BenchCase::Queries {
            return self.run_queries(start + settings.duration).await.map(Some);
        }
        sleep_until(start + settings.duration / 3).await;
        match settings.case {
            BenchCase::Steady | BenchCase::Queries | BenchCase::FrozenSubscribers => {}
            BenchCase::Restart => self.servers[0].restart_process(RESTART_DOWNTIME).await?,
            BenchCase::KilledBroker => self.servers[0].send_signal(Signal::KILL)?,
            BenchCase::FrozenBroker => {
                self.servers[0].send_signal(Signal::STOP)?;
                sleep(settings.duration / 3).await;
                self.servers[0].send_signal(Signal::CONT)?;
            }
        }
        Ok(None)
    }
}

async fn start_broker(settings: &BrokerBenchSettings) -> anyhow::Result<Server> {
    let executable = std::env::current_exe()?;
    let arguments = settings.broker_arguments.clone();
    let tls_directory = (settings.get_transport_settings(Identity::Broker)).tls_directory;
    let server = Server::start(move |address| {
        let mut command = Command::new(&executable);
        command.args(["broker", "--listen", &address.to_string()]);
        if let Some(directory) = &tls_directory {
            command.arg("--tls-directory").arg(directory);
        }
        command.args(&arguments);
        command
    })
    .await?;
    if settings.broker_cpu_percent < 100 {
        server.throttle_process(settings.broker_cpu_percent);
    }
    Ok(server)
}

pub(super) struct Valkey(Server);

impl Target for Valkey {
    type Connection = ValkeyConnection;

    async fn start_target(settings: &BrokerBenchSettings, _: ClusterId) -> anyhow::Result<Self> {
        let executable = (settings.valkey_server.as_ref()).context("valkey_server is not set")?;
        start_valkey(executable).await.map(Self)
    }

    fn list_addresses(&self) -> Vec<String> {
        vec![self.0.address.to_string()]
    }

    async fn read_sample(&self) -> anyhow::Result<Sample> {
        let usage = self.0.process.lock().read_usage()?;
        Ok(Sample {
            counters: BrokerCounters {
                cpu_seconds: usage.cpu_time.as_secs_f64(),
                resident_bytes: Some(usage.rss_bytes),
                peak_resident_bytes: Some(usage.peak_rss_bytes),
                ..BrokerCounters::default()
            },
            start_time: None,
        })
    }
}
