//! The congestion window of the session with one log node.

use std::collections::VecDeque;
use std::time::Duration;

use crate::congestion::{DelaySample, DelayWindow};
use crate::{Instant, Lsn, TimelineId};

/// Windows are in units of [`crate::congestion::compute_cost`].
const MIN_WINDOW: u64 = 512 << 10;
const INITIAL_WINDOW: u64 = 4 << 20;
const MAX_WINDOW: u64 = 32 << 20;
/// A session is a queue, so the reply to one append accounts for all earlier ones.
const MARKER_SPACING: u64 = 64 << 10;
/// A replica that fetches a gap answers late, and must not hide the replies behind it.
const MARKER_LOOKAHEAD_COUNT: usize = 4;
/// Guarantees progress whatever happens to a marker's reply.
pub(super) const MARKER_TIMEOUT: Duration = Duration::from_secs(2);

/// What has become of an append at one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::writer) enum AppendStatus {
    Pending,
    Flushed,
    /// No acknowledgement will follow.
    Dropped,
}

#[derive(Clone, Copy, Debug)]
struct Marker {
    timeline: TimelineId,
    end_lsn: Lsn,
    send_time: Instant,
    /// [`LinkWindow::sent_cost`] and the cost in flight, both with this append.
    sent_cost: u64,
    flight_cost: u64,
}

#[derive(Clone, Debug)]
pub(super) struct LinkWindow {
    window: DelayWindow,
    sent_cost: u64,
    marked_cost: u64,
    answered_cost: u64,
    /// When the node last flushed a marker.
    progress_time: Instant,
    markers: VecDeque<Marker>,
}

impl Default for LinkWindow {
    fn default() -> Self {
        Self {
            window: DelayWindow::new(INITIAL_WINDOW, MIN_WINDOW..=MAX_WINDOW),
            sent_cost: 0,
            marked_cost: 0,
            answered_cost: 0,
            progress_time: Instant::ZERO,
            markers: VecDeque::new(),
        }
    }
}

impl LinkWindow {
    /// Returns whether less than `window_count` windows are in flight.
    pub(super) fn has_room(&self, window_count: u64) -> bool {
        self.sent_cost - self.answered_cost < self.window.get_size() * window_count
    }

    /// Returns for how long the oldest marker has waited.
    pub(super) fn get_lag(&self, now: Instant) -> Duration {
        (self.markers.front()).map_or(Duration::ZERO, |marker| now - marker.send_time)
    }

    /// Returns for how long the node has flushed no marker.
    pub(super) fn get_silence(&self, now: Instant) -> Duration {
        now - self.progress_time
    }

    pub(super) fn has_markers(&self) -> bool {
        !self.markers.is_empty()
    }

    /// Returns whether the append is the only marker.
    pub(super) fn record_append(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        end_lsn: Lsn,
        cost: u64,
    ) -> bool {
        self.sent_cost += cost;
        if self.sent_cost - self.marked_cost < MARKER_SPACING {
            return false;
        }
        self.marked_cost = self.sent_cost;
        self.markers.push_back(Marker {
            timeline,
            end_lsn,
            send_time: now,
            sent_cost: self.sent_cost,
            flight_cost: self.sent_cost - self.answered_cost,
        });
        self.markers.len() == 1
    }

    /// Removes the answered and the expired markers, and adapts the window to their round trips.
    pub(super) fn retire_markers(
        &mut self,
        now: Instant,
        margin: Duration,
        get_status: impl Fn(TimelineId, Lsn) -> AppendStatus,
    ) {
        loop {
            let mut markers = self.markers.iter().take(MARKER_LOOKAHEAD_COUNT).enumerate();
            let Some((index, marker, status)) = markers.find_map(|(index, &marker)| {
                let status = get_status(marker.timeline, marker.end_lsn);
                (status != AppendStatus::Pending || now - marker.send_time >= MARKER_TIMEOUT)
                    .then_some((index, marker, status))
            }) else {
                return;
            };
            if status == AppendStatus::Flushed {
                let sample = DelaySample {
                    cost: marker.sent_cost - self.answered_cost,
                    flight_cost: marker.flight_cost,
                    delay: now - marker.send_time,
                };
                self.window.record_sample(sample, margin);
                self.progress_time = now;
            }
            self.answered_cost = marker.sent_cost;
            self.markers.drain(..=index);
        }
    }
}
