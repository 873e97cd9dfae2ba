//! Retention: only log that nobody needs expires, only expired log is deleted, and all of it is.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::{Catalog, Change, RetentionScope, TimelineSpec};
use walbroker_core::{Lsn, NodeId, SegmentIndex, TimelineId};
use walbroker_log_node_core::Action;

use crate::branches::find_segment_key;
use crate::partials::Procedure;
use crate::process::Input;
use crate::store::StoreRequest;
use crate::timeline::round_to_segment;
use crate::world::{Event, World};
use crate::{SEGMENT_BYTES, Simulation};

/// Covers the short policies of the simulation, a retry, and the sweep after a late PUT.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(90);

/// When each stored segment appeared.
pub(crate) type SegmentTimes = BTreeMap<(TimelineId, SegmentIndex), Duration>;

/// Repeats the rule of the catalog, without its code.
fn find_max_age(catalog: &Catalog, spec: &TimelineSpec) -> Option<Duration> {
    let scopes = [
        RetentionScope::Timeline(spec.id),
        RetentionScope::Tenant(spec.tenant),
        RetentionScope::Cluster,
    ];
    let mut policies = scopes
        .map(|scope| catalog.get_retention_policy(scope))
        .into_iter();
    policies.find_map(|policy| policy)?.get_max_age()
}

impl World {
    /// Returns the first LSN of a live timeline that has not expired.
    pub(crate) fn find_archive_start_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        let spec = self.catalog.get_timeline(timeline)?;
        Some(self.catalog.get_archive_start_lsn(&spec))
    }

    pub(crate) fn record_segment_times(&mut self) {
        for &key in self.store.segments.keys() {
            self.segment_times.entry(key).or_insert(self.now);
        }
    }

    pub(crate) fn find_segment_time(
        &self,
        timeline: TimelineId,
        index: SegmentIndex,
    ) -> Option<Duration> {
        let time = self.segment_times.get(&(timeline, index)).copied();
        time.filter(|_| self.store.segments.contains_key(&(timeline, index)))
    }

    fn has_pending_put(&self, timeline: TimelineId) -> bool {
        use StoreRequest::{CompareSegment, PutPartial, PutSegment};
        self.events.values().any(|event| match &**event {
            Event::Store(PutSegment(id, ..) | CompareSegment(id, ..), _) => *id == timeline,
            Event::Store(PutPartial(task, _), _) => task.timeline == timeline,
            _ => false,
        })
    }

    /// Returns whether a PUT of a segment or partial segment is in flight, or follows a read that is. It
    /// stands in for the knowledge of its sender, and for the last sweep, which no run is long enough to reach.
    pub(crate) fn has_pending_upload(&self, timeline: TimelineId) -> bool {
        use StoreRequest::ReadPartials;
        let has_pending_read = self.events.values().any(|event| match &**event {
            Event::Store(ReadPartials(task, _), _)
            | Event::Input(_, Input::StoreReply(ReadPartials(task, _), _)) => {
                task.timeline == timeline && matches!(task.procedure, Procedure::Archive(..))
            }
            _ => false,
        });
        has_pending_read || self.has_pending_put(timeline)
    }

    pub(crate) fn delete_garbage_segment(
        &mut self,
        node: NodeId,
        timeline: TimelineId,
        index: SegmentIndex,
    ) {
        let start_lsn = self.find_archive_start_lsn(timeline);
        assert!(
            start_lsn.is_none_or(|lsn| (index.0 + 1) * SEGMENT_BYTES <= lsn.0),
            "retention: node {node} deletes segment {index} of {timeline}, which has not expired"
        );
        // One listing has a segment and its partial segments.
        let partials = &mut self.store.partials;
        partials.retain(|key, _| (key.0, key.1.0 / SEGMENT_BYTES) != (timeline, index.0));
        if self.store.segments.remove(&(timeline, index)).is_some() {
            self.coverage.count_path("retention.deleted_segment");
        }
        self.check_inherited_bytes("a sweep");
    }

    /// Checks the effect of `change`, which has produced the current catalog from `previous`.
    pub(crate) fn check_retention_change(&mut self, previous: &Catalog, change: &Change) {
        for spec in self.catalog.clone().iter_timelines() {
            let (timeline, lsn) = (spec.id, self.catalog.get_archive_start_lsn(&spec));
            for hold in self.catalog.list_holds(timeline) {
                assert!(
                    lsn <= hold.lsn,
                    "retention: {timeline} has expired below {lsn}, past {hold:?}"
                );
            }
            if lsn == previous.get_archive_start_lsn(&spec) {
                continue;
            }
            let Change::ExpireLog(expiry) = change else {
                panic!("retention: {change:?} moves the start of {timeline} to {lsn}");
            };
            assert!(
                self.find_inherited_range(timeline)
                    .is_none_or(|range| lsn <= range.start),
                "retention: {timeline} expires below {lsn}, past a branch"
            );
            let checkpoint_lsn = self.get_released_lsn(timeline);
            assert!(
                (previous.get_archive_start_lsn(&spec)..=checkpoint_lsn).contains(&lsn),
                "retention: {timeline} expires below {lsn}, with the checkpoint at {checkpoint_lsn}"
            );
            let next_segment =
                find_segment_key(previous, timeline, SegmentIndex(lsn.0 / SEGMENT_BYTES));
            assert!(
                self.store.segments.contains_key(&next_segment),
                "retention: {timeline} expires below {lsn}, and keeps no stored segment"
            );
            if expiry.age_seconds.is_some() {
                self.check_age(previous, &spec, lsn);
            }
            self.coverage.count_path("retention.expired");
        }
    }

    fn check_age(&mut self, previous: &Catalog, spec: &TimelineSpec, lsn: Lsn) {
        let times = self.segment_times.iter().filter(|&(&key, _)| {
            key.1.0 + 1 >= lsn.0 / SEGMENT_BYTES
                && key == find_segment_key(previous, spec.id, key.1)
        });
        let age = times.map(|(_, &time)| self.now - time).max();
        let max_age = find_max_age(&self.catalog, spec);
        assert!(
            max_age.is_some() && age >= max_age,
            "retention: {} expires below {lsn} at the age {age:?}, with max_age {max_age:?}",
            spec.id
        );
        self.coverage.count_path("retention.expired_by_age");
    }

    /// Checks a refusal of the byte at `lsn`, which names `start_lsn`.
    pub(crate) fn check_expired_read(&mut self, timeline: TimelineId, lsn: Lsn, start_lsn: Lsn) {
        let current_lsn = self.find_archive_start_lsn(timeline);
        assert!(
            lsn < start_lsn && current_lsn.is_none_or(|current_lsn| start_lsn <= current_lsn),
            "retention: a read of {timeline} at {lsn} is refused below {start_lsn}, but the log starts at {current_lsn:?}"
        );
        self.coverage.count_path("retention.refused_read");
    }

    /// Checks that `node`, which has `catalog`, transfers no segment that has expired in it.
    pub(crate) fn check_unexpired_transfer(
        &self,
        node: NodeId,
        catalog: &Catalog,
        action: &Action,
    ) {
        if let Action::Upload { plan, .. } | Action::CompareSegment { plan, .. } = action
            && let Some(spec) = catalog.get_timeline(plan.timeline)
        {
            assert!(
                plan.range.start >= catalog.get_archive_start_lsn(&spec),
                "retention: node {node} transfers the expired {:?} of {}",
                plan.range,
                spec.id
            );
        }
    }
}

impl Simulation {
    /// Returns the first LSN of `timeline` that has not expired.
    pub fn get_archive_start_lsn(&self, timeline: TimelineId) -> Lsn {
        let lsn = self.world.find_archive_start_lsn(timeline);
        lsn.expect("the timeline exists")
    }

    /// Returns whether a PUT of log bytes of `timeline` has yet to take effect.
    pub fn has_pending_put(&self, timeline: TimelineId) -> bool {
        self.world.has_pending_put(timeline)
    }

    /// Runs a converged fleet until every policy is fulfilled and no garbage is stored.
    ///
    /// # Panics
    /// If that takes too long.
    pub fn check_retention(&mut self) {
        self.run_until(CLEANUP_TIMEOUT, |simulation| {
            simulation.find_garbage().is_none()
        });
        if let Some(problem) = self.find_garbage() {
            panic!("retention: {problem}");
        }
    }

    fn find_garbage(&self) -> Option<String> {
        let (world, catalog) = (&self.world, &self.world.catalog);
        for spec in catalog.iter_timelines() {
            let last_lsn = round_to_segment(Lsn(self.get_stored_lsn(spec.id).0.saturating_sub(1)));
            let holds = catalog.list_holds(spec.id).into_iter();
            let inherited = world.find_inherited_range(spec.id);
            let lsn = holds
                .map(|hold| round_to_segment(hold.lsn))
                .chain(inherited.map(|range| range.start))
                .fold(last_lsn, Lsn::min);
            if find_max_age(catalog, &spec).is_some() && catalog.get_archive_start_lsn(&spec) < lsn
            {
                return Some(format!("timeline {} has not expired below {lsn}", spec.id));
            }
        }
        for &(timeline, start_lsn, end_lsn) in world.store.partials.keys() {
            if (world.find_archive_start_lsn(timeline)).is_none_or(|lsn| end_lsn <= lsn)
                && !world.is_inherited(timeline, round_to_segment(start_lsn)..end_lsn)
            {
                return Some(format!(
                    "partial segment {start_lsn} to {end_lsn} of {timeline} is not deleted"
                ));
            }
        }
        let (timeline, index) = world.store.segments.keys().find(|(timeline, index)| {
            let start_lsn = world.find_archive_start_lsn(*timeline);
            let lsn = Lsn(index.0 * SEGMENT_BYTES);
            match start_lsn {
                Some(start_lsn) => lsn < start_lsn,
                None => !world.is_inherited(*timeline, lsn..lsn + SEGMENT_BYTES),
            }
        })?;
        Some(format!("segment {index} of {timeline} is not deleted"))
    }
}
