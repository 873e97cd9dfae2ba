//! What a log node remembers between two health inspections. No decision depends on it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::{Instant, Lsn, TimelineId};

use super::TICK_INTERVAL;

/// Below the 10 s after which a critical alert fires, so that one slow write raises none.
const SLOW_WRITE_LIFETIME: Duration = Duration::from_secs(8);
/// A longer interval between two ticks means that the process did not run.
const MAX_TICK_GAP: Duration = TICK_INTERVAL.saturating_mul(10);
/// A retry usually overcomes a shorter series of failures.
const MIN_READ_FAILURE_DURATION: Duration = Duration::from_secs(2);
const READ_FAILURE_LIFETIME: Duration = Duration::from_secs(15);
const MAX_READ_FAILURE_COUNT: usize = 1024;
const REFUSED_APPEND_LIFETIME: Duration = Duration::from_secs(15);
const CONSUMER_TIMEOUT: Duration = Duration::from_secs(5);
/// A PostgreSQL standby has no stream, and reports once per `checkpoint_timeout`, by default 5 min.
const POSTGRES_CONSUMER_TIMEOUT: Duration = Duration::from_secs(3 * 3600);

/// A series of failed reads of one timeline.
#[derive(Debug)]
struct ReadFailure {
    first_time: Instant,
    last_time: Instant,
    /// The start of the last failed read.
    lsn: Lsn,
    error: String,
}

#[derive(Debug, Default)]
pub(super) struct Observations {
    pub(super) moving_timelines: BTreeSet<TimelineId>,
    /// For each timeline with an external consumer, when that last streamed, reported or had no work,
    /// and its timeout.
    consumer_times: BTreeMap<TimelineId, (Instant, Duration)>,
    read_failures: BTreeMap<TimelineId, ReadFailure>,
    /// The time and the size of each timeline's last append that exceeded its retention limit.
    pub(super) refused_appends: BTreeMap<TimelineId, (Instant, u64)>,
    /// The end time and the duration of the last write that exceeded `disk_stall_timeout`.
    pub(super) slow_write: Option<(Instant, Duration)>,
    /// When the event loop last resumed after more than [`MAX_TICK_GAP`].
    pub(super) pause_end_time: Option<Instant>,
}

impl Observations {
    /// `gap` is the time since the last tick.
    pub(super) fn record_tick_gap(&mut self, now: Instant, gap: Duration) {
        if gap > MAX_TICK_GAP {
            self.pause_end_time = Some(now);
        }
    }

    /// Follows the catalog. `spec` is `None` if the node has no replica of `timeline`.
    pub(super) fn track_timeline(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        spec: Option<&TimelineSpec>,
    ) {
        match spec.and_then(|spec| spec.membership.replacement) {
            Some(_) => self.moving_timelines.insert(timeline),
            None => self.moving_timelines.remove(&timeline),
        };
        match spec.map(|spec| spec.consumer) {
            None | Some(ConsumerSpec::NONE | ConsumerSpec::Shard(_)) => {
                self.consumer_times.remove(&timeline);
            }
            Some(ConsumerSpec::External(_)) => {
                let timeout = if spec.is_some_and(|spec| spec.is_postgres()) {
                    POSTGRES_CONSUMER_TIMEOUT
                } else {
                    CONSUMER_TIMEOUT
                };
                self.consumer_times
                    .entry(timeline)
                    .or_insert((now, timeout));
            }
        }
        if spec.is_none() {
            self.read_failures.remove(&timeline);
        }
    }

    pub(super) fn record_consumer_report(&mut self, now: Instant, timeline: TimelineId) {
        if let Some((time, _)) = self.consumer_times.get_mut(&timeline) {
            *time = now;
        }
    }

    /// Restarts the timeout of each timeline that fails `is_waiting`.
    pub(super) fn sample_consumers(
        &mut self,
        now: Instant,
        is_waiting: impl Fn(TimelineId) -> bool,
    ) {
        for (&timeline, (time, _)) in &mut self.consumer_times {
            if !is_waiting(timeline) {
                *time = now;
            }
        }
    }

    /// Iterates, by id, over the timelines that have waited for their consumer's timeout.
    pub(super) fn iter_unconsumed(&self, now: Instant) -> impl Iterator<Item = TimelineId> {
        self.consumer_times
            .iter()
            .filter(move |(_, (time, timeout))| now - *time >= *timeout)
            .map(|(timeline, _)| *timeline)
    }

    pub(super) fn record_read_failure(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        lsn: Lsn,
        error: &str,
    ) {
        let previous = self.read_failures.remove(&timeline);
        if self.read_failures.len() < MAX_READ_FAILURE_COUNT {
            let failure = ReadFailure {
                first_time: previous.map_or(now, |failure| failure.first_time),
                last_time: now,
                lsn,
                error: error.to_owned(),
            };
            self.read_failures.insert(timeline, failure);
        }
    }

    /// A read of another range says nothing about the failing one.
    pub(super) fn record_read_success(&mut self, timeline: TimelineId, range: &Range<Lsn>) {
        if self
            .read_failures
            .get(&timeline)
            .is_some_and(|failure| range.contains(&failure.lsn))
        {
            self.read_failures.remove(&timeline);
        }
    }

    /// Iterates over the timelines whose reads keep failing, with the detail.
    pub(super) fn iter_read_failures(&self) -> impl Iterator<Item = (TimelineId, String)> {
        self.read_failures
            .iter()
            .filter(|(_, failure)| {
                failure.last_time - failure.first_time >= MIN_READ_FAILURE_DURATION
            })
            .map(|(timeline, failure)| {
                (
                    *timeline,
                    format!("at LSN {}: {}", failure.lsn, failure.error),
                )
            })
    }

    /// Forgets the failures that have not recurred. `write_start_time` is that of the write in
    /// progress, which may be the next slow one.
    pub(super) fn expire_failures(&mut self, now: Instant, write_start_time: Option<Instant>) {
        self.read_failures
            .retain(|_, failure| now - failure.last_time < READ_FAILURE_LIFETIME);
        self.refused_appends
            .retain(|_, (time, _)| now - *time < REFUSED_APPEND_LIFETIME);
        let time = write_start_time.unwrap_or(now);
        self.slow_write
            .take_if(|(end_time, _)| time - *end_time >= SLOW_WRITE_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::{Membership, NodeId, TenantId};

    use super::*;

    #[test]
    fn postgres_consumer_is_not_absent_between_restart_points() {
        let members = [1, 2, 3].map(NodeId);
        let spec = TimelineSpec {
            id: TimelineId::from(0x6b41_f79a_u128 << 96).with_postgres_timeline(1),
            tenant: TenantId(0),
            segment_size: (1 << 20).try_into().unwrap(),
            start_lsn: Lsn(1 << 20),
            membership: Membership::new(members),
            first_uploader: members[0],
            consumer: ConsumerSpec::External(NodeId(5000)),
        };
        let (mut observations, start_time) = (Observations::default(), Instant::default());
        observations.track_timeline(start_time, spec.id, Some(&spec));
        for (minutes, expected_count) in [(5, 0), (60, 0), (180, 1)] {
            let now = start_time + Duration::from_secs(60 * minutes);
            assert_eq!(observations.iter_unconsumed(now).count(), expected_count);
        }
    }
}
