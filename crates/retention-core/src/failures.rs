//! The timelines whose expiry by age keeps failing.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{Instant, TimelineId};

/// An expiry may be this late, and a page snapshot may outlast one check.
const MAX_FAILURE_DURATION: Duration = Duration::from_secs(60);

/// The unbroken series of failed checks of each timeline.
#[derive(Default)]
pub struct ExpiryFailures {
    /// The time of the first failure, and the last error once the series is too long.
    series: BTreeMap<TimelineId, (Instant, Option<String>)>,
}

impl ExpiryFailures {
    /// Records a check of `timeline`, which has failed if there is an `error`.
    pub fn record_check(&mut self, now: Instant, timeline: TimelineId, error: Option<String>) {
        let previous = self.series.remove(&timeline);
        if let Some(error) = error {
            let first_time = previous.map_or(now, |(time, _)| time);
            let error = (now - first_time > MAX_FAILURE_DURATION).then_some(error);
            self.series.insert(timeline, (first_time, error));
        }
    }

    /// Forgets the timelines that will get no further check.
    pub fn retain_timelines(&mut self, is_scheduled: impl Fn(TimelineId) -> bool) {
        self.series.retain(|&timeline, _| is_scheduled(timeline));
    }

    /// Returns the detail of a finding, if any timeline has failed for too long.
    pub fn describe_stall(&self) -> Option<String> {
        let mut stalls =
            (self.series.iter()).filter_map(|(id, (_, error))| Some((id, error.as_ref()?)));
        let (timeline, error) = stalls.next()?;
        let count = stalls.count() + 1;
        Some(format!("{count} timelines, such as {timeline}: {error}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unbroken_series_of_over_a_minute_is_a_stall() {
        let (mut failures, timeline) = (ExpiryFailures::default(), TimelineId::from(1));
        for (seconds, has_failed, expects_stall) in [
            (0, true, false),
            (60, true, false),
            (61, true, true),
            (62, false, false),
            (900, true, false),
            (1800, true, true),
        ] {
            let now = Instant::ZERO + Duration::from_secs(seconds);
            failures.record_check(now, timeline, has_failed.then(|| "refused".to_owned()));
            let detail = failures.describe_stall();
            assert_eq!(
                detail.is_some_and(|it| it.ends_with("refused")),
                expects_stall
            );
        }
        failures.retain_timelines(|_| false);
        assert_eq!(failures.describe_stall(), None);
    }
}
