//! A log node's timeouts and limits.

use std::time::Duration;

use walbroker_core::links::SessionOptions;
use walbroker_core::protocol::SessionRole;
use walbroker_core::timeouts::{
    DEFAULT_DISK_STALL_TIMEOUT, DEFAULT_LEASE_DURATION, DEFAULT_REPORT_INTERVAL,
    DEFAULT_TAIL_RECOVERY_TIMEOUT, DEFAULT_UPLOAD_STALL_TIMEOUT, STREAMING_PROMISE, UPLOAD_PROMISE,
};
use walbroker_core::{Generation, NodeId};

/// A page server's checkpoint, which a replica awaits too, takes up to this long by default.
pub const DEFAULT_HIBERNATION_DELAY: Duration = Duration::from_secs(30);

/// A setting is out of range, or cannot meet a promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SettingsError(String);

/// The timeouts and limits of a [`super::LogNode`].
#[derive(Clone, Copy, Debug)]
pub struct LogNodeSettings {
    /// How often a replica publishes its progress if it has changed.
    pub report_interval: Duration,
    /// How long a quorum's grant permits uploads, and how long a holder may be silent.
    pub lease_duration: Duration,
    /// How long a live holder may leave a segment waiting before it loses the lease.
    pub upload_stall_timeout: Duration,
    /// How long a writer may be silent before the replicas commit its tail.
    pub tail_recovery_timeout: Duration,
    /// How long one write may take before the node stops responding, so that its roles move.
    pub disk_stall_timeout: Duration,
    /// How long after its last commit an idle timeline's incomplete segment is in the store.
    pub archive_after: Duration,
    /// The limit on the log bytes of one timeline on the disk. At least two segments are allowed.
    pub timeline_retention_bytes: u64,
    /// The memory for recent appends, from which live streams and failovers are served.
    pub cache_bytes: u64,
    /// The memory for each of: reads, fetches, uploads, partial segments and appends behind a gap.
    pub transfer_bytes: u64,
    /// The limit on parallel uploads, each of which takes a connection.
    pub max_upload_count: usize,
    pub max_session_count: usize,
    /// How long a replica must be without a client's request before it hibernates, and then costs
    /// nothing in a failure. `None` keeps every replica awake, as the old formats do.
    pub hibernation_delay: Option<Duration>,
}

impl Default for LogNodeSettings {
    fn default() -> Self {
        Self {
            report_interval: DEFAULT_REPORT_INTERVAL,
            lease_duration: DEFAULT_LEASE_DURATION,
            upload_stall_timeout: DEFAULT_UPLOAD_STALL_TIMEOUT,
            tail_recovery_timeout: DEFAULT_TAIL_RECOVERY_TIMEOUT,
            disk_stall_timeout: DEFAULT_DISK_STALL_TIMEOUT,
            archive_after: Duration::from_mins(5),
            timeline_retention_bytes: 64 << 30,
            cache_bytes: 32 << 20,
            transfer_bytes: 32 << 20,
            max_upload_count: 256,
            max_session_count: 16_384,
            hibernation_delay: Some(DEFAULT_HIBERNATION_DELAY),
        }
    }
}

impl LogNodeSettings {
    /// Returns the options of the sessions with peers. A holder may miss two heartbeats.
    pub(super) fn to_session_options(self, node: NodeId, generation: Generation) -> SessionOptions {
        SessionOptions {
            role: SessionRole::Peer { node, generation },
            heartbeat_interval: self.lease_duration / 3,
            permits_idling: false,
            silence_timeout: self.lease_duration,
        }
    }

    /// Checks that the timeouts can meet the upload and streaming promises.
    pub fn validate_timeouts(&self) -> Result<(), SettingsError> {
        let range = Duration::from_millis(200)..=STREAMING_PROMISE / 2;
        for (name, value) in [
            ("report_interval", self.report_interval),
            ("tail_recovery_timeout", self.tail_recovery_timeout),
            ("disk_stall_timeout", self.disk_stall_timeout),
        ] {
            if !range.contains(&value) {
                return Err(SettingsError(format!(
                    "{name} is {value:?}: expected {range:?}, so that streaming resumes within {STREAMING_PROMISE:?}"
                )));
            }
        }
        let Self {
            lease_duration,
            upload_stall_timeout,
            ..
        } = *self;
        if lease_duration < Duration::from_secs(1) || upload_stall_timeout < lease_duration {
            return Err(SettingsError(format!(
                "lease_duration is {lease_duration:?}: expected at least 1s and at most upload_stall_timeout ({upload_stall_timeout:?})"
            )));
        }
        // After a stall, one lease duration each goes to the stagger, the expiry and the upload.
        if upload_stall_timeout.saturating_add(lease_duration.saturating_mul(3)) > UPLOAD_PROMISE {
            return Err(SettingsError(format!(
                "upload_stall_timeout ({upload_stall_timeout:?}) plus 3 times lease_duration ({lease_duration:?}) exceeds {UPLOAD_PROMISE:?}, within which a segment must be stored"
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_that_miss_a_promise_are_refused_by_name() {
        let defaults = LogNodeSettings::default();
        assert_eq!(defaults.validate_timeouts(), Ok(()));
        let long = Duration::from_secs(25);
        for (settings, name) in [
            (
                LogNodeSettings {
                    upload_stall_timeout: long,
                    ..defaults
                },
                "upload_stall_timeout",
            ),
            (
                LogNodeSettings {
                    lease_duration: long,
                    ..defaults
                },
                "lease_duration",
            ),
            (
                LogNodeSettings {
                    disk_stall_timeout: long,
                    ..defaults
                },
                "disk_stall_timeout",
            ),
        ] {
            assert!(
                settings
                    .validate_timeouts()
                    .unwrap_err()
                    .to_string()
                    .starts_with(name)
            );
        }
    }
}
