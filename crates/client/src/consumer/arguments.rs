//! Command-line flags for a consumer's failover.

use std::time::Duration;

use serde::de::{Deserialize, IntoDeserializer, value};
use walbroker_core::consumer::{ConsumerSettings, Detection};

/// The failover flags of a program that embeds a [`super::LogConsumer`].
#[derive(Clone, Debug, clap::Args)]
pub struct ConsumerArguments {
    /// How the suspicion timeout is set: fixed or adaptive
    #[arg(long, default_value = "fixed", value_parser = parse_detection)]
    source_detection: Detection,
    /// Idle time after which a log node sends a heartbeat
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().heartbeat_interval.into())]
    source_heartbeat_interval: humantime::Duration,
    /// Silence after which a log node's streams subscribe to other replicas
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().suspicion_timeout.into())]
    source_suspicion_timeout: humantime::Duration,
    /// Silence after which even idle streams leave a log node
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().failure_timeout.into())]
    source_failure_timeout: humantime::Duration,
    /// Time that a source has to reach an LSN that another replica has committed
    #[arg(long, value_name = "DURATION", default_value_t = ConsumerSettings::default().lag_timeout.into())]
    source_lag_timeout: humantime::Duration,
}

impl ConsumerArguments {
    /// Returns the default settings with these flags applied.
    pub fn to_settings(&self) -> ConsumerSettings {
        ConsumerSettings {
            detection: self.source_detection,
            heartbeat_interval: Duration::from(self.source_heartbeat_interval),
            suspicion_timeout: Duration::from(self.source_suspicion_timeout),
            failure_timeout: Duration::from(self.source_failure_timeout),
            lag_timeout: Duration::from(self.source_lag_timeout),
            ..ConsumerSettings::default()
        }
    }
}

fn parse_detection(text: &str) -> Result<Detection, value::Error> {
    Detection::deserialize(text.into_deserializer())
}
