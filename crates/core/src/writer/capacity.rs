//! The limits on a writer's uncommitted bytes.

use std::time::Duration;

use super::Writer;
use crate::{Instant, TimelineId};

/// A timeline accepts appends while it has fewer uncommitted bytes than this.
const MAX_TIMELINE_BUFFER_BYTES: u64 = 8 << 20;

/// A writer accepts appends while it has fewer uncommitted bytes than this.
pub const MAX_BUFFER_BYTES: u64 = 96 << 20;

/// Above this, only timelines below [`QUIET_TIMELINE_BYTES`] accept appends, so that busy timelines
/// that cannot commit do not stop the quiet ones.
pub(super) const SHARED_BUFFER_BYTES: u64 = MAX_BUFFER_BYTES * 2 / 3;
const QUIET_TIMELINE_BYTES: u64 = 16 << 10;

/// Under overload, the buffer holds what commits in this time, so it is empty soon afterwards.
const BACKLOG_DURATION: Duration = Duration::from_millis(500);
/// A backlog that lasts for this many such periods, with commits in each, is overload.
const OVERLOAD_PERIOD_COUNT: u32 = 2;

/// Tells overload from an outage, for which the whole buffer is available.
#[derive(Clone, Debug, Default)]
pub(super) struct BacklogLimit {
    period_start: Instant,
    period_count: u32,
    committed_bytes: u64,
    /// At `period_start`.
    buffered_bytes: u64,
    limit_bytes: Option<u64>,
}

impl BacklogLimit {
    pub(super) fn record_commit(&mut self, byte_count: u64) {
        self.committed_bytes += byte_count;
    }

    pub(super) fn update_limit(&mut self, now: Instant, buffered_bytes: u64, has_backlog: bool) {
        let elapsed = now - self.period_start;
        if has_backlog && elapsed < BACKLOG_DURATION {
            return;
        }
        let previous = std::mem::take(self);
        (self.period_start, self.buffered_bytes) = (now, buffered_bytes);
        if has_backlog && previous.committed_bytes > 0 {
            self.period_count = previous.period_count.saturating_add(1);
            // The backlog of an outage that has ended needs no limit.
            let is_draining = previous.limit_bytes.is_none()
                && buffered_bytes < previous.buffered_bytes - previous.buffered_bytes / 8;
            let bytes =
                previous.committed_bytes as f64 * BACKLOG_DURATION.div_duration_f64(elapsed);
            self.limit_bytes = (self.period_count >= OVERLOAD_PERIOD_COUNT && !is_draining)
                .then_some(MAX_TIMELINE_BUFFER_BYTES.max(bytes as u64));
        }
    }
}

impl Writer {
    /// Returns whether the caller may append `byte_count` bytes to `timeline`.
    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        let buffered_bytes = self.get_buffered_bytes();
        if buffered_bytes < MAX_TIMELINE_BUFFER_BYTES {
            return true;
        }
        let Some(state) = self.timelines.get_timeline(timeline) else {
            return true;
        };
        let timeline_bytes = state.get_buffered_bytes();
        let is_quiet = timeline_bytes + byte_count as u64 <= QUIET_TIMELINE_BYTES;
        let is_above_share = |limit_bytes: u64| {
            let divisor = self.context.flow.get_share_divisor(state.tenant);
            buffered_bytes >= limit_bytes && state.get_held_bytes() > limit_bytes / divisor
        };
        match buffered_bytes {
            MAX_BUFFER_BYTES.. => false,
            SHARED_BUFFER_BYTES.. => is_quiet,
            _ if is_quiet => true,
            _ => {
                timeline_bytes < MAX_TIMELINE_BUFFER_BYTES
                    && !self.context.backlog.limit_bytes.is_some_and(is_above_share)
            }
        }
    }
}
