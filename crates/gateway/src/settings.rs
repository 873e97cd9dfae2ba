//! The settings of `walbroker gateway`.

use std::num::NonZeroU8;
use std::time::Duration;

use walbroker_core::NodeId;
use walbroker_gateway_core::SequencerSettings;
use walbroker_service::{NodeSettings, parse_address};

const MAX_DEFAULT_THREAD_COUNT: usize = 4;
/// The other threads serve connections.
const THREADS_PER_WRITER: usize = 2;
/// An opening takes about 1 KiB, and resuming a closed one takes an election.
const IDLE_TIMEOUT: Duration = Duration::from_mins(5);
const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_hours(1);

/// The settings of a gateway.
#[derive(Clone, Debug, clap::Args)]
pub struct GatewaySettings {
    #[command(flatten)]
    pub node: NodeSettings,
    /// Id of this gateway, as in its certificate
    #[arg(long)]
    pub id: NodeId,
    /// Addresses of some log nodes, from which it learns of the others
    #[arg(
        long,
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = parse_address,
        required = true
    )]
    pub nodes: Vec<String>,
    /// Address of a broker, through which `status` lists this gateway; repeat it for a standby
    #[arg(
        long = "broker",
        value_name = "HOST:PORT",
        value_delimiter = ',',
        value_parser = parse_address
    )]
    pub brokers: Vec<String>,
    /// Number of threads [default: one per core, up to 4]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroU8>,
    /// Above this number of open timelines, the idle ones are closed, and their next append takes an
    /// election. It also limits the unused timelines that the gateway remembers
    #[arg(long, value_name = "COUNT", default_value_t = 100_000, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=200_000))]
    pub max_idle_timelines: usize,
    /// How long a call waits without progress before it fails with UNAVAILABLE
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_timeout)]
    pub timeout: Duration,
    #[command(flatten)]
    pub postgres: crate::PostgresSettings,
}

impl GatewaySettings {
    pub(crate) fn get_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let default_count = core_count.min(MAX_DEFAULT_THREAD_COUNT);
        self.threads
            .map_or(default_count, |count| count.get().into())
    }

    pub(crate) fn get_writer_count(&self) -> usize {
        self.get_thread_count().div_ceil(THREADS_PER_WRITER)
    }

    pub(crate) fn get_sequencer_settings(&self) -> SequencerSettings {
        SequencerSettings {
            timeout: self.timeout,
            idle_timeout: IDLE_TIMEOUT,
            max_timeline_count: self.max_idle_timelines / self.get_writer_count(),
        }
    }
}

fn parse_timeout(text: &str) -> anyhow::Result<Duration> {
    let timeout = humantime::parse_duration(text)?;
    anyhow::ensure!(
        (MIN_TIMEOUT..=MAX_TIMEOUT).contains(&timeout),
        "expected a duration from {MIN_TIMEOUT:?} to {MAX_TIMEOUT:?}"
    );
    Ok(timeout)
}
