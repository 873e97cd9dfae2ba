//! Decides whether a responsive source has fallen behind.

use super::ConsumerSettings;
use crate::{Instant, Lsn};

/// Another replica reported `target_lsn` committed while the consumer was at `start_lsn`.
///
/// Lag is the time that the source takes to reach that fixed target, never a difference between
/// two reports. An old report has a low target, so neither its age nor the write rate can make a
/// current source look slow.
#[derive(Clone, Copy, Debug)]
pub(super) struct LagProbe {
    pub(super) target_lsn: Lsn,
    pub(super) start_lsn: Lsn,
    pub(super) start_time: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LagStatus {
    Pending,
    Current,
    Lagging,
}

impl LagProbe {
    /// `lsn` is the consumer's position, and `source_commit_lsn` is from the source's last message.
    pub(super) fn get_status(
        &self,
        now: Instant,
        settings: &ConsumerSettings,
        lsn: Lsn,
        source_commit_lsn: Lsn,
    ) -> LagStatus {
        let elapsed = now - self.start_time;
        let has_advanced = lsn > self.start_lsn;
        // A stream that waits for the source's catch-up budget gets no newer `commit_lsn`.
        let is_queued = source_commit_lsn > lsn && !has_advanced;
        if lsn >= self.target_lsn {
            LagStatus::Current
        } else if elapsed >= settings.lag_timeout
            && source_commit_lsn < self.target_lsn
            && !is_queued
        {
            LagStatus::Lagging
        } else if elapsed < settings.stall_timeout {
            LagStatus::Pending
        } else if has_advanced {
            LagStatus::Current
        } else {
            LagStatus::Lagging
        }
    }
}
