//! The consumer's policies and timeouts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use walbroker_core::NodeId;
use walbroker_core::links::SessionOptions;
use walbroker_core::protocol::SessionRole;

/// Streams leave a silent session much earlier. This timeout only replaces a dead connection, soon
/// enough to resume within 10 s when its node is the last reachable replica.
const SESSION_TIMEOUT: Duration = Duration::from_secs(4);

/// The policies and timeouts of a [`super::Consumer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ConsumerSettings {
    /// The idle time after which a log node sends a heartbeat.
    pub heartbeat_interval: Duration,
    /// The silence of both sources after which a stream also subscribes to the third replica.
    pub suspicion_timeout: Duration,
    /// The silence after which a source is replaced.
    pub failure_timeout: Duration,
    /// A source is replaced once it has been later than the other for this long in all, with no
    /// timely arrival between.
    pub lag_timeout: Duration,
    /// The time that a responsive source has to deliver any of the bytes that it announced.
    pub stall_timeout: Duration,
    /// The interval between publications of the applied positions, and between reviews of a stream.
    pub report_interval: Duration,
    /// The bytes per second up to which a timeline's standby sends a copy. Above it, the standby sends
    /// notices, and the consumer fetches only the bytes that are overdue. Beside a source in the
    /// consumer's own rack, it always sends notices.
    pub max_copy_rate: u32,
}

impl Default for ConsumerSettings {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            suspicion_timeout: Duration::from_millis(300),
            failure_timeout: Duration::from_secs(1),
            lag_timeout: Duration::from_secs(1),
            stall_timeout: Duration::from_secs(4),
            report_interval: Duration::from_secs(1),
            max_copy_rate: 256 << 10,
        }
    }
}

/// The timeouts contradict each other, or cannot resume a stream within 10 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "invalid consumer settings: {name} is {value:?}, but must be below {limit_name} ({limit:?})"
)]
pub struct ConsumerSettingsError {
    name: &'static str,
    value: Duration,
    limit_name: &'static str,
    limit: Duration,
}

impl ConsumerSettings {
    /// Returns the options of the sessions that consumer `node` opens.
    pub fn to_session_options(&self, node: NodeId) -> SessionOptions {
        SessionOptions {
            role: SessionRole::Consumer { node, tenant: None },
            heartbeat_interval: self.heartbeat_interval,
            permits_idling: true,
            silence_timeout: SESSION_TIMEOUT.max(self.failure_timeout),
        }
    }

    /// Checks the order of the timeouts, and that they resume a stream within 10 s.
    pub fn validate_timeouts(&self) -> Result<(), ConsumerSettingsError> {
        let heartbeats = (
            "2 * heartbeat_interval",
            self.heartbeat_interval.saturating_mul(2),
        );
        let suspicion = ("suspicion_timeout", self.suspicion_timeout);
        let failure = ("failure_timeout", self.failure_timeout);
        let stall = ("stall_timeout", self.stall_timeout);
        // One review notices that bytes are missing, and another that their time is over.
        let review_delay = self.report_interval.saturating_mul(2);
        let slowest_detection = (
            "2 * report_interval + stall_timeout",
            review_delay.saturating_add(self.stall_timeout),
        );
        let resume_limit = ("the limit for resuming a stream", Duration::from_secs(10));
        for ((name, value), (limit_name, limit)) in [
            (heartbeats, suspicion),
            (suspicion, failure),
            (failure, stall),
            (("lag_timeout", self.lag_timeout), stall),
            (slowest_detection, resume_limit),
        ] {
            if value >= limit {
                return Err(ConsumerSettingsError {
                    name,
                    value,
                    limit_name,
                    limit,
                });
            }
        }
        Ok(())
    }
}
