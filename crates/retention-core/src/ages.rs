//! Expires the segments that are older than their timeline's policy permits.
//!
//! A segment's age counts from its upload, which follows the commit of all its bytes
//! and of all earlier ones. A timeline is scheduled only while it has a segment that could expire,
//! for the time at which the first one will. An idle timeline therefore leaves the schedule, and no
//! step needs more of a replica than its progress.

use std::ops::Range;
use std::time::Duration;

use walbroker_catalog::{Catalog, Expiry, ExpiryLimit, RetentionScope, TimelineSpec};
use walbroker_core::progress::Progress;
use walbroker_core::{Instant, Lsn, NodeId, SegmentIndex, TimelineId};

use crate::due_queue::DueQueue;

/// The third member acts after three intervals, which leaves time for the sweep within the hour.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(15 * 60);
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Checks are due at multiples of this, so that the expiries of many timelines share a commit.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the least time between two checks of a timeline, which is also each member's head start
/// over the next.
fn get_check_interval(max_age: Duration) -> Duration {
    Duration::from_secs(max_age.as_secs() / 8).clamp(MIN_CHECK_INTERVAL, MAX_CHECK_INTERVAL)
}

/// When one log node next checks each of its timelines.
#[derive(Debug)]
pub struct AgeSchedule {
    node: NodeId,
    queue: DueQueue<TimelineId>,
    catalog: Catalog,
}

impl AgeSchedule {
    /// Creates a schedule without a catalog.
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            queue: DueQueue::default(),
            catalog: Catalog::default(),
        }
    }

    /// Returns the number of timelines that will be checked.
    pub fn get_count(&self) -> usize {
        self.queue.get_count()
    }

    /// Returns whether `timeline` will be checked.
    pub fn is_scheduled(&self, timeline: TimelineId) -> bool {
        self.queue.contains_key(timeline)
    }

    /// Follows the catalog. Only a new policy of the cluster or a tenant visits the node's timelines.
    pub fn handle_catalog(&mut self, now: Instant, catalog: &Catalog) {
        let previous = std::mem::replace(&mut self.catalog, catalog.clone());
        let mut scopes = catalog.list_policy_changes(&previous);
        let mut timelines = Vec::new();
        scopes.retain(|scope| match *scope {
            RetentionScope::Timeline(timeline) => {
                timelines.push(timeline);
                false
            }
            RetentionScope::Cluster | RetentionScope::Tenant(_) => true,
        });
        if !scopes.is_empty() {
            scopes.sort_unstable();
            let has_changed = |spec: &TimelineSpec| {
                [RetentionScope::Cluster, RetentionScope::Tenant(spec.tenant)]
                    .iter()
                    .any(|scope| scopes.binary_search(scope).is_ok())
            };
            let specs = catalog.iter_node_timelines(self.node).filter(has_changed);
            timelines.extend(specs.map(|spec| spec.id));
        }
        if previous.get_timeline_count() > 0 {
            let changes = catalog.iter_timeline_changes(&previous);
            timelines.extend(changes.map(|(timeline, _)| timeline));
        }
        for timeline in timelines {
            self.queue.remove_key(timeline);
            self.schedule_check(now, timeline, Duration::ZERO);
        }
    }

    /// Learns that the replica of `timeline` has uploaded or trimmed a segment.
    pub fn handle_progress(&mut self, now: Instant, timeline: TimelineId) {
        if !self.queue.contains_key(timeline) {
            self.schedule_check(now, timeline, Duration::ZERO);
        }
    }

    /// Removes and returns up to `max_count` due timelines, each with the age that this node awaits.
    pub fn take_due_timelines(
        &mut self,
        now: Instant,
        max_count: usize,
    ) -> Vec<(TimelineSpec, Duration)> {
        let timelines = std::iter::from_fn(|| self.queue.take_due_key(now)).take(max_count);
        let add_age = |timeline| {
            let spec = self.catalog.get_timeline(timeline)?;
            let max_age = self.catalog.find_max_age(timeline)?;
            let index = spec
                .membership
                .iter_nodes()
                .position(|node| node == self.node)?;
            let delay = get_check_interval(max_age) * index as u32;
            Some((spec, max_age.saturating_add(delay)))
        };
        timelines.filter_map(add_age).collect()
    }

    /// Schedules the check of `timeline` after `delay`, such as [`AgeCheck::get_next_delay`]. Zero
    /// selects the next round, and any other delay at least the check interval.
    pub fn schedule_check(&mut self, now: Instant, timeline: TimelineId, delay: Duration) {
        let spec = self.catalog.get_timeline(timeline);
        if spec.is_some_and(|spec| spec.membership.contains(self.node))
            && let Some(max_age) = self.catalog.find_max_age(timeline)
        {
            let interval = get_check_interval(max_age);
            let round_seconds = interval.min(MAX_ROUND_INTERVAL).as_secs();
            let delay = if delay.is_zero() {
                delay
            } else {
                delay.max(interval)
            };
            let round = (now + delay - Instant::ZERO).as_secs() / round_seconds + 1;
            let time = Instant::ZERO + Duration::from_secs(round * round_seconds);
            self.queue.schedule_key(timeline, time);
        }
    }
}

/// A binary search for the last segment that the store had received by some time.
#[derive(Clone, Debug)]
pub struct SegmentSearch {
    /// The segments before it are old, and the one after it is not known to be.
    candidates: Range<SegmentIndex>,
    unix_seconds: u64,
    /// A time after this one is wrong, so a later segment dates that one.
    present_seconds: u64,
    /// How far the next segment is from the middle, where the times are wrong.
    skip_count: u64,
    /// When the store had received the segment at `candidates.end`.
    end_seconds: Option<u64>,
    has_absent_segment: bool,
}

impl SegmentSearch {
    /// Searches `segments` for the time `unix_seconds`.
    pub fn new(segments: Range<SegmentIndex>, unix_seconds: u64) -> Self {
        Self {
            candidates: segments,
            unix_seconds,
            present_seconds: u64::MAX,
            skip_count: 0,
            end_seconds: None,
            has_absent_segment: false,
        }
    }

    /// Returns the segment whose time [`Self::record_time`] needs, or `None` at the end.
    pub fn get_next_segment(&self) -> Option<SegmentIndex> {
        let Range { start, end } = self.candidates;
        (start < end).then(|| SegmentIndex(start.0.midpoint(end.0) + self.skip_count))
    }

    /// Takes the time of that segment in whole seconds, or `None` if it is absent.
    pub fn record_time(&mut self, unix_seconds: Option<u64>) {
        self.has_absent_segment |= unix_seconds.is_none();
        let Some(index) = self.get_next_segment() else {
            return;
        };
        let skip_count = std::mem::take(&mut self.skip_count);
        let (middle, last) = (index.0 - skip_count, self.candidates.end.0 - 1);
        match unix_seconds {
            Some(seconds) if seconds < self.unix_seconds => self.candidates.start = index.next(),
            Some(seconds) if seconds > self.present_seconds && index.0 < last => {
                self.skip_count = (2 * skip_count + 1).min(last - middle);
            }
            _ => {
                self.candidates.end = SegmentIndex(middle);
                let max_seconds = self.end_seconds.unwrap_or(self.present_seconds);
                self.end_seconds = unix_seconds.map(|seconds| seconds.min(max_seconds));
            }
        }
    }

    /// Returns the index below which every byte was committed before the time.
    pub fn get_old_end(&self) -> SegmentIndex {
        self.candidates.start
    }
}

/// Finds how much of one timeline has reached an age.
#[derive(Clone, Debug)]
pub struct AgeCheck {
    pub spec: TimelineSpec,
    /// The caller completes it.
    pub search: SegmentSearch,
    age: Duration,
    /// Whether segments wait for the consumer, a hold or a branch, whose progress causes no event.
    is_blocked: bool,
}

impl AgeCheck {
    /// Returns whether a check needs the store, or a successor.
    pub fn is_needed(catalog: &Catalog, spec: &TimelineSpec, progress: &Progress) -> bool {
        let check = Self::new(catalog, *spec, progress, Duration::ZERO, 0);
        check.is_blocked || check.search.get_next_segment().is_some()
    }

    /// `unix_seconds` is the present time, on the clock of the segments' times.
    pub fn new(
        catalog: &Catalog,
        spec: TimelineSpec,
        progress: &Progress,
        age: Duration,
        unix_seconds: u64,
    ) -> Self {
        let last_lsn = Lsn(progress.uploaded_lsn.0.saturating_sub(1));
        let (expiry, limit) = catalog.plan_expiry(&spec, progress, last_lsn);
        let segments = catalog.get_first_segment(&spec)..spec.segment_size.get_index(expiry.lsn);
        Self {
            spec,
            search: SegmentSearch {
                present_seconds: unix_seconds,
                ..SegmentSearch::new(segments, unix_seconds.saturating_sub(age.as_secs()))
            },
            age,
            is_blocked: limit.is_some_and(|limit| limit != ExpiryLimit::LastSegment),
        }
    }

    /// Returns whether the search has found a segment that has not expired in `catalog`.
    pub fn has_old_segment(&self, catalog: &Catalog) -> bool {
        self.search.get_old_end() > catalog.get_first_segment(&self.spec)
    }

    /// Keeps the old segments from `lsn` on until a later check, which only a later segment makes due.
    pub fn keep_segments_from(&mut self, lsn: Lsn) {
        let index = self.spec.segment_size.get_index(lsn);
        self.search.candidates = index..index;
    }

    /// Returns the expiry of the old segments. `progress` may be lower than at the start.
    pub fn plan_expiry(&self, catalog: &Catalog, progress: &Progress) -> Expiry {
        let range = self.spec.segment_size.get_range(self.search.get_old_end());
        Expiry {
            age_seconds: Some(self.age.as_secs()),
            ..catalog.plan_expiry(&self.spec, progress, range.start).0
        }
    }

    /// Returns when to check again, or `None` if only an upload can make that useful. `catalog`
    /// follows the attempt to commit the expiry.
    pub fn get_next_delay(&self, catalog: &Catalog) -> Option<Duration> {
        let search = &self.search;
        match search.end_seconds {
            _ if self.has_old_segment(catalog) => Some(MIN_CHECK_INTERVAL),
            Some(seconds) => Some(Duration::from_secs(seconds - search.unix_seconds + 1)),
            None => (self.is_blocked || search.has_absent_segment).then_some(MIN_CHECK_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::testing::build_catalog;
    use walbroker_catalog::{Change, RetentionPolicy};

    use super::*;

    const DAY_SECONDS: u64 = 86_400;

    fn to_time(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    fn set_policy(catalog: &mut Catalog, scope: RetentionScope) {
        let max_age_seconds = Some(DAY_SECONDS);
        let policy = Some(RetentionPolicy { max_age_seconds });
        let change = Change::SetRetentionPolicy { scope, policy };
        catalog.apply_changes([change]).unwrap();
    }

    #[test]
    fn search_finds_the_last_old_segment_in_logarithmic_requests() {
        for old_count in [0, 1, 999, 1_000_000] {
            let segments = SegmentIndex(0)..SegmentIndex(1_000_000);
            let (mut search, mut request_count) = (SegmentSearch::new(segments, old_count), 0);
            while let Some(index) = search.get_next_segment() {
                search.record_time(Some(index.0));
                request_count += 1;
            }
            assert_eq!(search.get_old_end(), SegmentIndex(old_count));
            assert!(request_count <= 20, "{request_count}");
        }
    }

    #[test]
    fn only_timelines_with_a_policy_are_checked_and_idle_ones_only_once() {
        let (mut catalog, mut schedule) =
            (build_catalog(3, 3, 1, 1000), AgeSchedule::new(NodeId(0)));
        schedule.handle_catalog(to_time(0), &catalog);
        schedule.handle_progress(to_time(0), 1.into());
        assert_eq!(schedule.get_count(), 0);
        set_policy(&mut catalog, RetentionScope::Timeline(1.into()));
        schedule.handle_catalog(to_time(0), &catalog);
        assert_eq!(schedule.get_count(), 1);
        set_policy(&mut catalog, RetentionScope::Cluster);
        schedule.handle_catalog(to_time(0), &catalog);
        let timelines = schedule.take_due_timelines(to_time(60), usize::MAX);
        assert_eq!((timelines.len(), schedule.get_count()), (1000, 0));
        let (spec, _) = timelines[0];
        let lsn = Lsn(spec.segment_size.to_bytes());
        let progress = Progress {
            uploaded_lsn: lsn,
            page_durable_lsn: lsn,
            ..Progress::default()
        };
        assert!(!AgeCheck::is_needed(&catalog, &spec, &progress));
    }

    #[test]
    fn segments_that_are_dated_in_the_future_postpone_no_expiry() {
        let catalog = build_catalog(3, 3, 1, 1);
        let spec = catalog.get_timeline(1.into()).unwrap();
        let lsn = spec.segment_size.get_range(SegmentIndex(100)).end;
        let progress = Progress {
            uploaded_lsn: lsn,
            page_durable_lsn: lsn,
            ..Progress::default()
        };
        let age = Duration::from_secs(DAY_SECONDS);
        for (future_indexes, expected_end) in [(50..51, 100), (0..70, 100), (0..100, 0)] {
            let mut check = AgeCheck::new(&catalog, spec, &progress, age, 2 * DAY_SECONDS);
            while let Some(index) = check.search.get_next_segment() {
                let is_future = future_indexes.contains(&index.0);
                let seconds = if is_future { 999 * DAY_SECONDS } else { 1 };
                check.search.record_time(Some(seconds));
            }
            assert_eq!(check.search.get_old_end(), SegmentIndex(expected_end));
            assert!(check.get_next_delay(&catalog).unwrap() <= age + MIN_CHECK_INTERVAL);
        }
    }

    #[test]
    fn check_is_next_due_when_the_first_young_segment_is_old() {
        let mut catalog = build_catalog(3, 3, 1, 1);
        set_policy(&mut catalog, RetentionScope::Cluster);
        let spec = catalog.get_timeline(1.into()).unwrap();
        let to_lsn = |index| spec.segment_size.get_range(SegmentIndex(index)).start;
        let progress = Progress {
            uploaded_lsn: to_lsn(10),
            page_durable_lsn: to_lsn(10),
            ..Progress::default()
        };
        let age = Duration::from_secs(DAY_SECONDS);
        let mut check = AgeCheck::new(&catalog, spec, &progress, age, DAY_SECONDS + 30_000);
        while let Some(index) = check.search.get_next_segment() {
            check.search.record_time(Some(index.0 * 10_000));
        }
        assert_eq!(check.get_next_delay(&catalog), Some(MIN_CHECK_INTERVAL));
        let expiry = check.plan_expiry(&catalog, &progress);
        catalog.apply_changes([Change::ExpireLog(expiry)]).unwrap();
        // Segment 3 may have arrived late in its second.
        assert_eq!(catalog.get_archive_start_lsn(&spec), to_lsn(3));
        assert_eq!(check.get_next_delay(&catalog), Some(Duration::from_secs(1)));
    }
}
