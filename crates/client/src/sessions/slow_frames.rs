//! When an incomplete frame counts as silence: see [`super::SessionPool::limit_slow_frames`].

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::protocol::{MAX_CHUNK_BYTES, ReplyBody, Response};

/// The length of each alternating period.
const SLOW_FRAME_PERIOD: Duration = Duration::from_secs(20);

pub(super) fn is_slow_frame_silence(pool_age: Duration) -> bool {
    (pool_age.as_secs() / SLOW_FRAME_PERIOD.as_secs()).is_multiple_of(2)
}

#[derive(Default)]
pub(super) struct SlowFrameLimit {
    /// Since `progress_time`.
    fetched_bytes: usize,
    /// When `fetched_bytes` last reached [`MAX_CHUNK_BYTES`].
    progress_time: Instant,
}

impl SlowFrameLimit {
    pub(super) fn record_responses(&mut self, now: Instant, responses: &[Response]) {
        for response in responses {
            if let Response::Reply {
                body: ReplyBody::Fetched(fetched),
                ..
            } = response
            {
                self.fetched_bytes += fetched.data.len();
            }
        }
        if self.fetched_bytes >= MAX_CHUNK_BYTES {
            (self.fetched_bytes, self.progress_time) = (0, now);
        }
    }

    /// A pool without progress for two periods has no faster node, so its frames must complete.
    pub(super) fn is_silence(&self, now: Instant) -> bool {
        is_slow_frame_silence(now - Instant::ZERO)
            && now - self.progress_time < 2 * SLOW_FRAME_PERIOD
    }
}
