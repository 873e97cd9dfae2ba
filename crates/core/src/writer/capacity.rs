//! The limits on a writer's uncommitted bytes.

use super::Writer;
use crate::TimelineId;

/// A writer accepts appends while it has fewer uncommitted bytes than this.
pub const MAX_BUFFER_BYTES: u64 = 96 << 20;

/// A timeline accepts appends while it has fewer uncommitted bytes than this.
const MAX_TIMELINE_BYTES: u64 = 8 << 20;

/// In the last third of the buffer, a timeline may hold only this fraction of what is free. Timelines
/// that cannot commit therefore leave space for the others.
const FREE_BUFFER_DIVISOR: u64 = 64;

/// A timeline with no uncommitted bytes may exceed that fraction with one append that leaves this much
/// free. No commit of its own could make space for it.
const MIN_FREE_BYTES: u64 = 8 << 20;

/// What the timelines that wait for credit share. It is small enough to commit soon after an overload.
pub(super) const MAX_BACKLOG_BYTES: u64 = 32 << 20;

impl Writer {
    /// Returns whether `timeline` has appends that wait for their commit.
    pub fn has_buffered_bytes(&self, timeline: TimelineId) -> bool {
        (self.timelines.get_timeline(timeline)).is_some_and(|state| state.get_buffered_bytes() > 0)
    }

    /// Returns whether the caller may append `byte_count` bytes to `timeline`.
    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        let buffered_bytes = self.get_buffered_bytes();
        if buffered_bytes < MAX_TIMELINE_BYTES {
            return true;
        }
        let Some(state) = self.timelines.get_timeline(timeline) else {
            return true;
        };
        let (queue, timeline_bytes) = (&self.context.flow.queue, state.get_buffered_bytes());
        let is_within_backlog = buffered_bytes < MAX_BACKLOG_BYTES
            || state.get_held_bytes() <= queue.compute_share(state.tenant, MAX_BACKLOG_BYTES);
        let free_bytes = MAX_BUFFER_BYTES.saturating_sub(buffered_bytes);
        is_within_backlog
            && match free_bytes > MAX_BUFFER_BYTES / 3 {
                true => timeline_bytes < MAX_TIMELINE_BYTES,
                false
                    if timeline_bytes == 0 && byte_count as u64 + MIN_FREE_BYTES <= free_bytes =>
                {
                    true
                }
                false => timeline_bytes + byte_count as u64 <= free_bytes / FREE_BUFFER_DIVISOR,
            }
    }
}
