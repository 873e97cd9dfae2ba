//! Tells a slow store from a failing one, by whether any write of any shard succeeds.
//!
//! The age of a checkpoint says nothing: it grows with the load, and one slow key keeps it pending.

use std::time::Duration;

use walbroker_core::Instant;

use crate::PROBE_INTERVAL;

/// Checkpoints that are pending for this long without any successful write have met an outage.
const OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// The time without a successful write after which a failed run is tested with another key.
const RUN_PROBE_DELAY: Duration = Duration::from_secs(5);

/// The result of one attempt to write to the object store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WriteOutcome {
    /// A part of a run or a manifest is stored.
    #[default]
    Success,
    RunFailure,
    /// It includes a failed read of the previous manifest.
    ManifestFailure,
    /// The object of [`crate::PeerMonitor::plan_run_probe`] is stored.
    RunProbeSuccess,
}

/// What the recent writes of a server show about its access to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteStatus {
    /// Whether a part or a manifest was stored in the last two probe rounds.
    pub has_recent_success: bool,
    /// Whether a checkpoint is pending, and no write has succeeded for a probe round.
    pub is_stalled: bool,
    /// Whether runs fail while nothing else is written, so that the fault may be one of their keys alone.
    pub needs_run_probe: bool,
    /// Whether writes fail and none has succeeded for 10 s, or all claims keep failing. A store probe can
    /// succeed meanwhile, because it has another key and size.
    pub is_failing: bool,
}

#[derive(Debug, Default)]
pub(crate) struct WriteProgress {
    /// It ignores probes.
    last_outcome: WriteOutcome,
    success_time: Instant,
    probe_success_time: Instant,
}

impl WriteProgress {
    pub(crate) fn record_outcome(&mut self, now: Instant, outcome: WriteOutcome) {
        match outcome {
            WriteOutcome::RunProbeSuccess => return self.probe_success_time = now,
            WriteOutcome::Success => self.success_time = now,
            WriteOutcome::RunFailure | WriteOutcome::ManifestFailure => {}
        }
        self.last_outcome = outcome;
    }

    /// Returns whether checkpoints can be expected to free memory. `pending_duration` is the age of the oldest.
    pub(crate) fn is_advancing(&self, now: Instant, pending_duration: Duration) -> bool {
        pending_duration.min(now - self.success_time) < OUTAGE_DURATION
    }

    pub(crate) fn get_status(&self, now: Instant, pending_duration: Duration) -> WriteStatus {
        let stall_duration = pending_duration.min(now - self.success_time);
        let failure_duration = match self.last_outcome {
            WriteOutcome::RunFailure => stall_duration.min(now - self.probe_success_time),
            WriteOutcome::ManifestFailure => stall_duration,
            WriteOutcome::Success | WriteOutcome::RunProbeSuccess => Duration::ZERO,
        };
        WriteStatus {
            has_recent_success: now < self.success_time + 2 * PROBE_INTERVAL,
            is_stalled: stall_duration >= PROBE_INTERVAL,
            needs_run_probe: self.last_outcome == WriteOutcome::RunFailure
                && failure_duration >= RUN_PROBE_DELAY,
            is_failing: failure_duration >= OUTAGE_DURATION,
        }
    }
}
