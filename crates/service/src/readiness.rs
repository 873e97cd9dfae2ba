//! The answers of `/readyz` and `/rolloutz`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The time in which a node that has begun to serve learns of its lag.
const LAG_DETECTION_DELAY: Duration = Duration::from_secs(3);

/// Returns what the node still has to recover, if anything.
type FindBacklog = Box<dyn Fn() -> Option<String> + Send>;

#[derive(Default)]
struct State {
    ready_time: Option<Instant>,
    wait_reason: Option<&'static str>,
    find_backlog: Option<FindBacklog>,
    /// Stays set, so that a later fault of another node does not make this one unavailable.
    has_recovered: bool,
}

/// Whether a node serves, and whether it has recovered from its start. It starts as not ready.
#[derive(Clone, Default)]
pub struct Readiness(Arc<Mutex<State>>);

impl Readiness {
    /// Declares whether the node serves requests.
    pub fn set_ready(&self, is_ready: bool) {
        let mut state = self.0.lock();
        state.ready_time = is_ready.then(|| state.ready_time.unwrap_or_else(Instant::now));
        state.has_recovered &= is_ready;
    }

    /// Returns the last value given to [`Self::set_ready`].
    pub fn is_ready(&self) -> bool {
        self.0.lock().ready_time.is_some()
    }

    /// Sets the text that `/readyz` adds while the node is not ready.
    pub fn set_wait_reason(&self, wait_reason: Option<&'static str>) {
        self.0.lock().wait_reason = wait_reason;
    }

    pub(crate) fn get_wait_reason(&self) -> Option<&'static str> {
        self.0.lock().wait_reason
    }

    /// Makes `/rolloutz` wait until `find_backlog` has once returned `None`.
    pub fn set_backlog_check(&self, find_backlog: impl Fn() -> Option<String> + Send + 'static) {
        self.0.lock().find_backlog = Some(Box::new(find_backlog));
    }

    /// Returns why a ready node's peers must not stop yet.
    pub(crate) fn find_backlog(&self) -> Option<String> {
        let mut state = self.0.lock();
        if state.has_recovered {
            return None;
        }
        let is_informed =
            (state.ready_time).is_some_and(|time| time.elapsed() >= LAG_DETECTION_DELAY);
        let backlog = state.find_backlog.as_ref()?()
            .or_else(|| (!is_informed).then(|| "its lag is not yet known".to_owned()));
        state.has_recovered = backlog.is_none();
        backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_start_waits_for_the_delay_and_one_empty_backlog() {
        let (readiness, backlog) = (Readiness::default(), Arc::new(Mutex::new(None)));
        readiness.set_backlog_check({
            let backlog = backlog.clone();
            move || backlog.lock().clone()
        });
        for _ in 0..2 {
            readiness.set_ready(true);
            assert!(readiness.find_backlog().is_some());
            tokio::time::advance(LAG_DETECTION_DELAY).await;
            for (value, expected) in [(Some("a"), Some("a")), (None, None), (Some("b"), None)] {
                *backlog.lock() = value.map(str::to_owned);
                assert_eq!(readiness.find_backlog().as_deref(), expected);
            }
            backlog.lock().take();
            readiness.set_ready(false);
        }
    }
}
