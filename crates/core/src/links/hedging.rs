//! A caller's experience with the servers that can answer the same request.

use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Instant, NodeId};

/// The limits of a [`HedgePolicy`].
#[derive(Clone, Copy, Debug)]
pub struct HedgeSettings {
    pub min_delay: Duration,
    /// The most that a silent server adds to a request, however slow the recent ones were.
    pub max_delay: Duration,
    /// How long a server counts as silent without an answer. One hedge delay then tests it again.
    pub silence_duration: Duration,
}

/// Suits reads of pages and of the log.
impl Default for HedgeSettings {
    fn default() -> Self {
        Self {
            // Twice the resolution of a timer.
            min_delay: Duration::from_millis(2),
            max_delay: Duration::from_millis(10),
            silence_duration: Duration::from_secs(1),
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct ServerState {
    answer_time: Instant,
    silence_end_time: Instant,
}

/// Decides for which servers a caller does not wait, and when it asks a second one.
#[derive(Clone, Debug)]
pub struct HedgePolicy<Server = NodeId> {
    settings: HedgeSettings,
    servers: FxHashMap<Server, ServerState>,
    mean_latency: Duration,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self::new(HedgeSettings::default())
    }
}

impl<Server: Eq + Hash> HedgePolicy<Server> {
    /// Creates a policy that knows no server to be silent.
    pub fn new(settings: HedgeSettings) -> Self {
        Self {
            settings,
            servers: FxHashMap::default(),
            mean_latency: Duration::ZERO,
        }
    }

    /// Returns whether `server` has recently left a request unanswered.
    pub fn is_silent(&self, now: Instant, server: &Server) -> bool {
        self.servers
            .get(server)
            .is_some_and(|state| now < state.silence_end_time)
    }

    /// Returns three times the mean latency, within limits, so that few requests are sent twice.
    pub fn get_hedge_delay(&self) -> Duration {
        (3 * self.mean_latency).clamp(self.settings.min_delay, self.settings.max_delay)
    }

    /// Records that `winner` has answered a request that went to `first` at `start_time`.
    pub fn record_answer(
        &mut self,
        now: Instant,
        start_time: Instant,
        first: Server,
        winner: Server,
    ) {
        let latency = (now - start_time).min(self.settings.max_delay);
        self.mean_latency = (7 * self.mean_latency + latency) / 8;
        if first != winner {
            self.record_silence(now, start_time, first);
        }
        self.record_response(now, winner);
    }

    /// Records any response of `server`, even a failure.
    pub fn record_response(&mut self, now: Instant, server: Server) {
        let state = ServerState {
            answer_time: now,
            silence_end_time: Instant::ZERO,
        };
        self.servers.insert(server, state);
    }

    /// Records that `server` has not answered a request from `start_time`. One that has answered
    /// others meanwhile was slow only for this request.
    pub fn record_silence(&mut self, now: Instant, start_time: Instant, server: Server) {
        let state = self.servers.entry(server).or_default();
        if state.answer_time <= start_time {
            state.silence_end_time = now + self.settings.silence_duration;
        }
    }
}
