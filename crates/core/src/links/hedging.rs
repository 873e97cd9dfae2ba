//! A reader's experience with the servers that can answer the same read.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Instant, NodeId};

/// Twice the resolution of a timer.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(2);

/// The most that a silent server adds to a read, however slow the recent reads were.
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(10);

/// How long a silent server is asked last. Then one hedge delay shows whether it is back.
const SILENCE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
struct ServerState {
    answer_time: Instant,
    silence_end_time: Instant,
}

/// Decides which server a reader asks last, and when it asks a second one.
#[derive(Clone, Debug, Default)]
pub struct Hedging {
    servers: FxHashMap<NodeId, ServerState>,
    mean_latency: Duration,
}

impl Hedging {
    /// Returns whether `node` has recently left a read unanswered.
    pub fn is_silent(&self, now: Instant, node: NodeId) -> bool {
        (self.servers.get(&node)).is_some_and(|state| now < state.silence_end_time)
    }

    /// Returns three times the mean latency, within limits, so that few reads are sent twice.
    pub fn get_hedge_delay(&self) -> Duration {
        (3 * self.mean_latency).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Records that `winner` has answered a read that asked `first` at `start_time`.
    pub fn record_answer(
        &mut self,
        now: Instant,
        start_time: Instant,
        first: NodeId,
        winner: NodeId,
    ) {
        self.mean_latency = (7 * self.mean_latency + (now - start_time).min(MAX_HEDGE_DELAY)) / 8;
        let state = ServerState {
            answer_time: now,
            silence_end_time: Instant::ZERO,
        };
        self.servers.insert(winner, state);
        // A server that has answered other reads meanwhile was slow only for this page.
        let state = self.servers.entry(first).or_default();
        if first != winner && state.answer_time <= start_time {
            state.silence_end_time = now + SILENCE_DURATION;
        }
    }
}
