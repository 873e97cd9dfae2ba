//! A caller's experience with the servers that can answer the same request.

use std::hash::Hash;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{Instant, NodeId};

/// The default share of requests that outlast the hedge delay.
const HEDGED_FRACTION: f64 = 0.1;

/// The most by which one request changes the hedge delay, so that an outlier has little effect.
const ADAPTATION_RATE: f64 = 0.1;

/// The limits of a [`HedgePolicy`].
#[derive(Clone, Copy, Debug)]
pub struct HedgeSettings {
    pub min_delay: Duration,
    /// The most that a silent server adds to a request, however slow the recent ones were.
    pub max_delay: Duration,
    /// How long a server counts as silent without an answer. One hedge delay then tests it again.
    pub silence_duration: Duration,
}

/// Suits reads of the log.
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
    delay: Duration,
    hedged_fraction: f64,
}

impl Default for HedgePolicy {
    fn default() -> Self {
        Self::new(HedgeSettings::default())
    }
}

impl<Server: Clone + Eq + Hash> HedgePolicy<Server> {
    /// Creates a policy that knows no server to be silent.
    pub fn new(settings: HedgeSettings) -> Self {
        Self {
            settings,
            servers: FxHashMap::default(),
            delay: settings.min_delay,
            hedged_fraction: HEDGED_FRACTION,
        }
    }

    /// Adapts the delay so that `fraction` of the requests outlast it, instead of a tenth.
    #[must_use]
    pub fn with_hedged_fraction(mut self, fraction: f64) -> Self {
        self.hedged_fraction = fraction;
        self
    }

    /// Starts at `max_delay` instead of `min_delay`, for requests that are expensive to repeat.
    #[must_use]
    pub fn start_at_max_delay(mut self) -> Self {
        self.delay = self.settings.max_delay;
        self
    }

    /// Returns whether `server` has recently left a request unanswered.
    pub fn is_silent(&self, now: Instant, server: &Server) -> bool {
        self.servers
            .get(server)
            .is_some_and(|state| now < state.silence_end_time)
    }

    /// Returns about the 90th percentile of the recent latencies, within limits. A hedged request is
    /// therefore no slower than the usual tail.
    pub fn get_hedge_delay(&self) -> Duration {
        self.delay
    }

    /// Records the duration of a request. The steps up and down cancel out at the percentile.
    pub fn record_latency(&mut self, latency: Duration) {
        let step = ADAPTATION_RATE * (f64::from(latency > self.delay) - self.hedged_fraction);
        let delay = self.delay.mul_f64(1.0 + step);
        self.delay = delay.clamp(self.settings.min_delay, self.settings.max_delay);
    }

    /// Records that `winner` has answered a request that went to `first` at `start_time`.
    pub fn record_answer(
        &mut self,
        now: Instant,
        start_time: Instant,
        first: Server,
        winner: Server,
    ) {
        if first != winner {
            self.record_silence(now, start_time, first.clone());
        }
        self.record_response(now, winner);
        // Otherwise a failure would raise the delay just when requests wait for it.
        if !self.is_silent(now, &first) {
            self.record_latency(now - start_time);
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_the_90th_percentile_within_its_limits() {
        let mut policy = HedgePolicy::default();
        for (max_micros, expected) in [
            (900_000, 9900..10_001),
            (6000, 4900..6000),
            (900, 2000..2001),
        ] {
            for index in 0..1000 {
                policy.record_latency(Duration::from_micros(index * 37 % 100 * max_micros / 100));
            }
            assert!(expected.contains(&policy.get_hedge_delay().as_micros()));
        }
    }

    #[test]
    fn silent_server_does_not_raise_the_delay() {
        let mut policy = HedgePolicy::default();
        let (expected, now) = (
            policy.get_hedge_delay(),
            Instant::ZERO + Duration::from_secs(1),
        );
        policy.record_answer(now, Instant::ZERO, NodeId(1), NodeId(2));
        assert_eq!(policy.get_hedge_delay(), expected);
    }
}
