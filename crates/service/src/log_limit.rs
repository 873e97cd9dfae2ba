//! Limits the rate of warnings, of which an outage causes one for each failed request.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

const PERIOD: Duration = Duration::from_secs(10);
const MAX_WARNINGS_PER_PERIOD: u64 = 10;

/// Drops the warnings of one statement beyond [`MAX_WARNINGS_PER_PERIOD`]. Errors always pass.
#[derive(Default)]
pub(crate) struct WarningLimit {
    periods: Mutex<HashMap<Identifier, Period>>,
}

struct Period {
    start_time: Instant,
    warning_count: u64,
}

impl WarningLimit {
    /// Returns `None` to drop a warning, or the number that were dropped since the previous one.
    fn admit_warning(&self, now: Instant, callsite: Identifier) -> Option<u64> {
        let mut periods = self.periods.lock();
        let period = periods.entry(callsite).or_insert(Period {
            start_time: now,
            warning_count: 0,
        });
        let mut dropped_count = 0;
        if now - period.start_time >= PERIOD {
            period.start_time = now;
            dropped_count =
                std::mem::take(&mut period.warning_count).saturating_sub(MAX_WARNINGS_PER_PERIOD);
        }
        period.warning_count += 1;
        (period.warning_count <= MAX_WARNINGS_PER_PERIOD).then_some(dropped_count)
    }
}

impl<S: Subscriber> Layer<S> for WarningLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        // The S3 client reports each of its retries as information.
        if *metadata.level() != Level::WARN && metadata.target() != "object_store::client::retry" {
            return true;
        }
        let admission = self.admit_warning(Instant::now(), metadata.callsite());
        if let Some(dropped_count @ 1..) = admission {
            tracing::info!(dropped_count, "dropped repetitions of the next warning");
        }
        admission.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warnings_beyond_the_limit_are_dropped_and_counted() {
        let callsite =
            tracing::callsite!(name: "test", kind: tracing::metadata::Kind::EVENT, fields:);
        let (limit, start_time) = (WarningLimit::default(), Instant::now());
        let admit = |delay| limit.admit_warning(start_time + delay, Identifier(callsite));
        assert_eq!((0..1000).filter_map(|_| admit(Duration::ZERO)).count(), 10);
        assert_eq!((admit(PERIOD), admit(PERIOD)), (Some(990), Some(0)));
    }
}
