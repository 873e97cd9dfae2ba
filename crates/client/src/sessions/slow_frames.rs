//! When an incomplete frame counts as silence: see [`super::SessionPool::limit_slow_frames`].

use std::collections::HashMap;
use std::time::Duration;

use walbroker_core::protocol::{MAX_CHUNK_BYTES, ReplyBody, Response};
use walbroker_core::{Instant, NodeId};

/// The length of each alternating period.
const SLOW_FRAME_PERIOD: Duration = Duration::from_secs(20);

pub(super) fn is_slow_frame_silence(pool_age: Duration) -> bool {
    (pool_age.as_secs() / SLOW_FRAME_PERIOD.as_secs()).is_multiple_of(2)
}

#[derive(Default)]
struct FetchProgress {
    /// Since `progress_time`.
    fetched_bytes: usize,
    /// When `fetched_bytes` last reached [`MAX_CHUNK_BYTES`].
    progress_time: Instant,
}

impl FetchProgress {
    fn add_bytes(&mut self, now: Instant, byte_count: usize) {
        self.fetched_bytes += byte_count;
        if self.fetched_bytes >= MAX_CHUNK_BYTES {
            (self.fetched_bytes, self.progress_time) = (0, now);
        }
    }

    fn is_recent(&self, now: Instant) -> bool {
        now - self.progress_time < 2 * SLOW_FRAME_PERIOD
    }
}

#[derive(Default)]
pub(super) struct SlowFrameLimit {
    silence_timeout: Duration,
    /// When each node's incomplete frame was first reported as slow.
    frame_start_times: HashMap<NodeId, Instant>,
    total_progress: FetchProgress,
    /// Of the frames that took less than `silence_timeout`.
    fast_progress: FetchProgress,
}

impl SlowFrameLimit {
    pub(super) fn new(silence_timeout: Duration) -> Self {
        Self {
            silence_timeout,
            ..Self::default()
        }
    }

    /// Empty `responses` report a slow frame.
    pub(super) fn record_responses(&mut self, now: Instant, node: NodeId, responses: &[Response]) {
        if responses.is_empty() {
            self.frame_start_times.entry(node).or_insert(now);
            return;
        }
        let start_time = self.frame_start_times.remove(&node);
        let is_fast = start_time.is_none_or(|time| now - time < self.silence_timeout);
        for response in responses {
            if let Response::Reply {
                body: ReplyBody::Fetched(fetched),
                ..
            } = response
            {
                self.total_progress.add_bytes(now, fetched.data.len());
                if is_fast {
                    self.fast_progress.add_bytes(now, fetched.data.len());
                }
            }
        }
    }

    /// Without a faster node, the silence lasts only long enough to end the sessions once, which
    /// discards their abandoned replies. Without any progress, frames must complete.
    pub(super) fn is_silence(&self, now: Instant) -> bool {
        let pool_age = now - Instant::ZERO;
        let cycle_millis = pool_age.as_millis() % (2 * SLOW_FRAME_PERIOD).as_millis();
        let is_cycle_start = cycle_millis < (2 * self.silence_timeout).as_millis();
        let progress = match is_cycle_start {
            true => &self.total_progress,
            false => &self.fast_progress,
        };
        is_slow_frame_silence(pool_age) && progress.is_recent(now)
    }
}
