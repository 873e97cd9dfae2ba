//! Command-line flags for a consumer's failover.

use std::time::Duration;

use walbroker_client_core::consumer::ConsumerSettings;

/// The failover flags of a program that embeds a [`super::LogConsumer`].
#[derive(Clone, Debug, clap::Args)]
pub struct ConsumerArguments {
    /// Idle time after which a log node sends a heartbeat
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().heartbeat_interval.into())]
    source_heartbeat_interval: humantime::Duration,
    /// Silence of both sources after which a stream also subscribes to the third replica
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().suspicion_timeout.into())]
    source_suspicion_timeout: humantime::Duration,
    /// Silence after which a source is replaced
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().failure_timeout.into())]
    source_failure_timeout: humantime::Duration,
    /// Total time that a source may be later than the other, with no timely arrival between
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().lag_timeout.into())]
    source_lag_timeout: humantime::Duration,
    /// Bytes per second of a timeline up to which both sources send its bytes
    #[arg(long, value_name = "BYTES", default_value_t = ConsumerSettings::default().max_copy_rate)]
    source_max_copy_rate: u32,
}

impl ConsumerArguments {
    /// Returns the default settings with these flags applied.
    pub fn to_settings(&self) -> ConsumerSettings {
        ConsumerSettings {
            max_copy_rate: self.source_max_copy_rate,
            heartbeat_interval: Duration::from(self.source_heartbeat_interval),
            suspicion_timeout: Duration::from(self.source_suspicion_timeout),
            failure_timeout: Duration::from(self.source_failure_timeout),
            lag_timeout: Duration::from(self.source_lag_timeout),
            ..ConsumerSettings::default()
        }
    }
}
