//! When a log node lists a timeline's objects, and deletes those that the catalog has given up.
//!
//! Each member sweeps after it has learned of the deletion or expiry, and so after the last upload
//! that it began in ignorance of it. A PUT can take effect up to [`MAX_PUT_DELAY`] later. Its sender
//! sweeps until then, and two members sweep once more in case the sender has died.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::{Batch, Catalog, CatalogScope, TimelineSpec};
use walbroker_core::progress::NodeRole;
use walbroker_core::storage::MAX_PUT_DELAY;
use walbroker_core::{Instant, NodeId, TimelineId};

use crate::due_queue::DueQueue;

/// The delay of a member's first sweep, times its index. Later members normally find nothing.
const MEMBER_DELAY: Duration = Duration::from_secs(5);
/// The further sweeps of each member. Whichever has died, another sweeps after the PUTs that usually
/// are in flight, and after all that can be.
const LATER_DELAYS: [&[Duration]; 3] = [
    &[PENDING_UPLOAD_INTERVAL],
    &[LAST_SWEEP_DELAY],
    &[PENDING_UPLOAD_INTERVAL, LAST_SWEEP_DELAY],
];
const RETRY_DELAY: Duration = Duration::from_secs(5);
const PENDING_UPLOAD_INTERVAL: Duration = Duration::from_secs(30);
/// Includes a minute for the sender to learn of the change, and for a PUT's own duration.
const LAST_SWEEP_DELAY: Duration = MAX_PUT_DELAY.saturating_add(Duration::from_secs(60));
/// Exceeds a node's replicas. What it drops is left to the other members.
const MAX_GARBAGE_COUNT: usize = 1 << 20;

/// Objects that no reader may need.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Garbage {
    /// Everything of a timeline that has a tombstone, except what its branches read at the time of the sweep.
    DeletedTimeline(TimelineId),
    /// The segments below the timeline's `archive_start_lsn` at the time of the sweep.
    ExpiredLog(TimelineId),
}

impl Garbage {
    /// Returns the timeline whose objects it is.
    pub fn get_timeline(self) -> TimelineId {
        let (Self::DeletedTimeline(timeline) | Self::ExpiredLog(timeline)) = self;
        timeline
    }

    /// Returns whether a sweep may use `catalog`, which has the timeline's tombstone if that is archived.
    /// A restart can restore a sweep beside a catalog that lacks the deletion, and the last branches.
    pub fn is_confirmed_by(self, catalog: &Catalog) -> bool {
        match self {
            // No other scope holds tombstones.
            Self::DeletedTimeline(timeline) => {
                catalog.is_deleted(timeline) || catalog.get_scope() != CatalogScope::All
            }
            Self::ExpiredLog(_) => true,
        }
    }
}

/// Returns what `batch`, the successor of `previous`, gives up of the timelines of `node`, each with
/// the node's index among the members. `None` is the first member of every timeline in scope, and so
/// is a former member that `has_uploaded` to it in ignorance of `batch`. A timeline that was deleted
/// before has no members, so three active nodes take their place when its branches release a part.
pub fn list_new_garbage(
    node: Option<NodeId>,
    previous: &Catalog,
    batch: &Batch,
    has_uploaded: impl Fn(TimelineId) -> bool,
) -> Vec<(Garbage, usize)> {
    let find_index = |spec: &TimelineSpec| {
        let mut members = spec.membership.iter_nodes();
        let index = members.position(|member| node.is_none_or(|node| member == node));
        index.or(has_uploaded(spec.id).then_some(0))
    };
    let deletions = batch.removed_timelines.iter().copied();
    let expiries = batch.tables.archive_starts.iter();
    let expiries = expiries.filter_map(|&(timeline, lsn)| lsn.and(Some(timeline)));
    let releases = batch.tables.retained_logs.iter();
    let releases = releases.filter_map(|&(timeline, _)| {
        previous.get_retained_log(timeline)?;
        let index = node.map_or(Some(0), |node| find_sweeper_index(previous, timeline, node));
        Some((Garbage::DeletedTimeline(timeline), index?))
    });
    deletions
        .map(Garbage::DeletedTimeline)
        .chain(expiries.map(Garbage::ExpiredLog))
        .filter_map(|garbage| {
            let spec = previous.get_timeline(garbage.get_timeline())?;
            Some((garbage, find_index(&spec)?))
        })
        .chain(releases)
        .collect()
}

/// Returns the rank of `node` among the three active log nodes with the lowest hashes for `timeline`.
fn find_sweeper_index(catalog: &Catalog, timeline: TimelineId, node: NodeId) -> Option<usize> {
    let nodes = catalog.iter_active_nodes(NodeRole::LogNode);
    let mut nodes = Vec::from_iter(nodes.map(|spec| spec.id));
    nodes.sort_by_cached_key(|&id| timeline.hash_with_node(id));
    let mut sweepers = nodes.into_iter().take(LATER_DELAYS.len());
    sweepers.position(|id| id == node)
}

/// One attempt, from [`SweepSchedule::start_sweep`].
#[derive(Clone, Copy, Debug)]
pub struct Sweep {
    pub garbage: Garbage,
    start_time: Instant,
}

/// The sweeps that one log node owes.
#[derive(Debug, Default)]
pub struct SweepSchedule {
    queue: DueQueue<Garbage>,
    /// When each garbage was last added, until a later sweep of it has succeeded.
    unswept: BTreeMap<Garbage, Instant>,
    /// A sweep must start at or after each of these times. The key has one of [`LATER_DELAYS`].
    later_sweep_times: BTreeMap<(Garbage, Duration), Instant>,
}

impl SweepSchedule {
    /// Schedules an item of [`list_new_garbage`].
    pub fn add_garbage(&mut self, now: Instant, garbage: Garbage, member_index: usize) {
        let first_delay = MEMBER_DELAY * member_index as u32;
        let later_delays = LATER_DELAYS[member_index.min(LATER_DELAYS.len() - 1)];
        self.schedule_sweeps(now, garbage, first_delay, later_delays);
    }

    /// Schedules an item of an earlier process's [`Self::iter_unswept`].
    pub fn restore_garbage(&mut self, now: Instant, garbage: Garbage) {
        self.schedule_sweeps(now, garbage, Duration::ZERO, &[LAST_SWEEP_DELAY]);
    }

    /// Iterates over what a restart must not forget.
    pub fn iter_unswept(&self) -> impl ExactSizeIterator<Item = Garbage> {
        self.unswept.keys().copied()
    }

    /// Returns a due sweep. The caller passes it to [`Self::finish_sweep`] or [`Self::fail_sweep`].
    pub fn start_sweep(&mut self, now: Instant) -> Option<Sweep> {
        let garbage = self.queue.take_due_key(now)?;
        Some(Sweep {
            garbage,
            start_time: now,
        })
    }

    /// `has_pending_upload` says whether a PUT of this process may take effect after the sweep began.
    pub fn finish_sweep(&mut self, now: Instant, sweep: Sweep, has_pending_upload: bool) {
        let garbage = sweep.garbage;
        let is_covered = |time: &Instant| *time <= sweep.start_time;
        if has_pending_upload {
            self.queue
                .schedule_key(garbage, now + PENDING_UPLOAD_INTERVAL);
        } else if self.unswept.get(&garbage).is_some_and(is_covered) {
            self.unswept.remove(&garbage);
        }
        for key in [PENDING_UPLOAD_INTERVAL, LAST_SWEEP_DELAY].map(|delay| (garbage, delay)) {
            match self.later_sweep_times.get(&key) {
                Some(time) if is_covered(time) => _ = self.later_sweep_times.remove(&key),
                Some(&time) => self.queue.schedule_key(garbage, time),
                None => {}
            }
        }
    }

    /// Schedules another attempt.
    pub fn fail_sweep(&mut self, now: Instant, sweep: Sweep) {
        self.queue.schedule_key(sweep.garbage, now + RETRY_DELAY);
    }

    fn schedule_sweeps(
        &mut self,
        now: Instant,
        garbage: Garbage,
        first_delay: Duration,
        later_delays: &[Duration],
    ) {
        if self.queue.get_count() < MAX_GARBAGE_COUNT {
            self.queue.schedule_key(garbage, now + first_delay);
            self.unswept.insert(garbage, now);
            for &delay in later_delays {
                self.later_sweep_times.insert((garbage, delay), now + delay);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::Change;
    use walbroker_catalog::testing::build_catalog;

    use super::*;

    const GARBAGE: Garbage = Garbage::ExpiredLog(TimelineId { high: 0, low: 1 });

    fn to_time(seconds: u64) -> Instant {
        Instant::ZERO + Duration::from_secs(seconds)
    }

    /// Returns the seconds at which sweeps start in the first hour.
    fn list_sweep_seconds(member_index: usize, pending_seconds: u64) -> Vec<u64> {
        let mut schedule = SweepSchedule::default();
        schedule.add_garbage(to_time(0), GARBAGE, member_index);
        let run_sweep = |&second: &u64| {
            let sweep = schedule.start_sweep(to_time(second));
            let is_pending = second < pending_seconds;
            sweep.map(|sweep| schedule.finish_sweep(to_time(second), sweep, is_pending)) == Some(())
        };
        let seconds = Vec::from_iter((0..3600).filter(run_sweep));
        assert_eq!(schedule.iter_unswept().len(), 0);
        assert_eq!(schedule.later_sweep_times.len(), 0);
        seconds
    }

    #[test]
    fn two_members_and_the_sender_outlast_a_late_put() {
        assert_eq!(list_sweep_seconds(0, 0), [0, 30]);
        assert_eq!(list_sweep_seconds(1, 0), [5, 960]);
        assert_eq!(list_sweep_seconds(2, 0), [10, 30, 960]);
        assert_eq!(list_sweep_seconds(0, 70), [0, 30, 60, 90]);
    }

    #[test]
    fn members_and_other_uploaders_sweep_a_deleted_timeline() {
        let (catalog, timeline) = (build_catalog(4, 4, 1, 1), 1.into());
        let members = catalog.get_timeline(timeline).unwrap().membership.members;
        let other_node = (0..4).map(NodeId).find(|node| !members.contains(node));
        let batch = catalog
            .plan_batch([Change::DeleteTimeline(timeline)])
            .unwrap();
        for (node, has_uploaded, index) in [
            (Some(members[2]), false, Some(2)),
            (other_node, false, None),
            (other_node, true, Some(0)),
        ] {
            let expected =
                Vec::from_iter(index.map(|index| (Garbage::DeletedTimeline(timeline), index)));
            assert_eq!(
                list_new_garbage(node, &catalog, &batch, |_| has_uploaded),
                expected
            );
        }
    }

    #[test]
    fn sweep_that_fails_or_precedes_an_expiry_is_repeated() {
        let mut schedule = SweepSchedule::default();
        schedule.add_garbage(to_time(0), GARBAGE, 0);
        let sweep = schedule.start_sweep(to_time(0)).unwrap();
        schedule.fail_sweep(to_time(1), sweep);
        assert!(schedule.start_sweep(to_time(5)).is_none());
        let sweep = schedule.start_sweep(to_time(6)).unwrap();
        schedule.add_garbage(to_time(7), GARBAGE, 0);
        schedule.finish_sweep(to_time(8), sweep, false);
        assert_eq!(Vec::from_iter(schedule.iter_unswept()), [GARBAGE]);
        assert!(schedule.start_sweep(to_time(8)).is_some());
    }
}
