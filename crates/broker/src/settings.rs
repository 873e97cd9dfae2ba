//! The settings of `walbroker broker`.

use walbroker_broker_core::{MAX_HANDLE_COUNT, RouterSettings};
use walbroker_core::timeouts::BROKER_HEARTBEAT_INTERVAL;
use walbroker_service::NodeSettings;

/// The settings of a broker.
#[derive(Clone, Debug, clap::Args)]
pub struct BrokerSettings {
    #[command(flatten)]
    pub node: NodeSettings,
    /// Number of threads that serve connections beside the routing thread; 0 runs both on one
    /// thread, which uses the least CPU time per report
    #[arg(long, value_name = "COUNT", default_value_t = 3)]
    pub io_threads: u8,
    /// Time between two partial batches to one subscriber, 1.5 times that above 1,000 sessions;
    /// a longer one saves CPU time
    #[arg(long, value_name = "DURATION", default_value_t = RouterSettings::default().flush_interval.into())]
    pub flush_interval: humantime::Duration,
    /// Limit on connected nodes and watchers
    #[arg(long, value_name = "COUNT", default_value_t = RouterSettings::default().max_sessions)]
    pub max_sessions: u16,
    /// Limit on the timelines that one node registers
    #[arg(long, value_name = "COUNT", default_value_t = RouterSettings::default().max_session_timelines)]
    pub max_session_timelines: usize,
    /// Limit on the sum of all nodes' timelines; each takes about 130 bytes
    #[arg(long, value_name = "COUNT", default_value_t = RouterSettings::default().max_registrations)]
    pub max_registrations: usize,
    /// Serve the live page on metrics_listen beyond localhost; it has no authentication
    #[arg(long)]
    pub public_live_page: bool,
}

impl BrokerSettings {
    pub(crate) fn get_router_settings(&self) -> anyhow::Result<RouterSettings> {
        anyhow::ensure!(
            *self.flush_interval <= BROKER_HEARTBEAT_INTERVAL,
            "flush_interval {} exceeds the heartbeat interval of {BROKER_HEARTBEAT_INTERVAL:?}",
            self.flush_interval
        );
        anyhow::ensure!(
            self.max_session_timelines <= MAX_HANDLE_COUNT,
            "max_session_timelines {} exceeds the protocol's limit of {MAX_HANDLE_COUNT}",
            self.max_session_timelines
        );
        Ok(RouterSettings {
            flush_interval: *self.flush_interval,
            max_sessions: self.max_sessions,
            max_session_timelines: self.max_session_timelines,
            max_registrations: self.max_registrations,
        })
    }
}
