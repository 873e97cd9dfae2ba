//! Looks for offloaded bytes that the store has lost, while a peer may still have them.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{Instant, TimelineId};

use super::plan_single_part;
use crate::replica::Replica;
use crate::{Action, LogNode, ReadPart};

/// Without a sign of a fault, one awake replica is read in each interval.
const AUDIT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Bytes count as missing once no audit has found them for this long.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(crate) struct Audits {
    /// The replicas whose audit has not succeeded, and since when the store has denied their bytes.
    suspects: BTreeMap<TimelineId, Option<Instant>>,
    /// The last suspect that was audited.
    cursor: Option<TimelineId>,
    /// The last replica that was audited without a sign of a fault.
    routine_cursor: Option<TimelineId>,
    is_active: bool,
    retry_time: Instant,
    routine_time: Instant,
}

impl Audits {
    /// Notes that a read of the offloaded bytes of `timeline` has failed.
    pub(crate) fn add_suspect(&mut self, timeline: TimelineId) {
        self.suspects.entry(timeline).or_default();
    }

    pub(crate) fn is_denied(&self, timeline: TimelineId) -> bool {
        self.suspects.get(&timeline).is_some_and(Option::is_some)
    }

    /// Iterates over the timelines whose offloaded bytes neither the store nor a peer has.
    pub(crate) fn iter_missing(&self, now: Instant) -> impl Iterator<Item = TimelineId> {
        self.suspects
            .iter()
            .filter(move |(_, time)| time.is_some_and(|time| now - time >= REPAIR_TIMEOUT))
            .map(|(&timeline, _)| timeline)
    }

    pub(crate) fn finish_audit(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        is_found: Option<bool>,
    ) {
        self.is_active = false;
        if is_found == Some(true) {
            self.suspects.remove(&timeline);
            return;
        }
        self.retry_time = now + RETRY_DELAY;
        if let Some(time) = self.suspects.get_mut(&timeline)
            && is_found == Some(false)
        {
            time.get_or_insert(now);
        }
    }
}

/// Returns the first of `timelines` after `cursor`, in cyclic order.
fn advance_cursor(
    cursor: &mut Option<TimelineId>,
    timelines: impl Iterator<Item = TimelineId>,
) -> Option<TimelineId> {
    *cursor = timelines.min_by_key(|&timeline| (Some(timeline) <= *cursor, timeline));
    *cursor
}

impl LogNode {
    pub(crate) fn handle_audit_result(&mut self, timeline: TimelineId, is_found: Option<bool>) {
        let (now, archiver) = (self.context.now, &mut self.context.archiver);
        // Each read of lost bytes has stored its own range again, and those objects overlap.
        if is_found == Some(true)
            && archiver.audits.is_denied(timeline)
            && let Some(spec) = self.context.holds.catalog.get_timeline(timeline)
        {
            archiver.sweeps.schedule_sweep(now, &spec);
        }
        archiver.audits.finish_audit(now, timeline, is_found);
    }

    pub(super) fn maintain_audits(&mut self) {
        let context = &mut self.context;
        let (now, audits) = (context.now, &mut context.archiver.audits);
        if audits.is_active || now < audits.retry_time || context.store.is_suspended {
            return;
        }
        let has_offloaded = |replica: &&Replica| !replica.log.get_offloaded_range().is_empty();
        if now >= audits.routine_time {
            audits.routine_time = now + AUDIT_INTERVAL;
            let replicas = self.replicas.iter_replicas().filter(has_offloaded);
            let timelines = replicas.map(|replica| replica.spec.id);
            if let Some(timeline) = advance_cursor(&mut audits.routine_cursor, timelines) {
                audits.add_suspect(timeline);
            }
        }
        let Some(timeline) = advance_cursor(&mut audits.cursor, audits.suspects.keys().copied())
        else {
            return;
        };
        let Some(view) = self.find_archive_view(timeline) else {
            self.context.archiver.audits.suspects.remove(&timeline);
            return;
        };
        let plan = match self.replicas.get_replica(timeline) {
            Some(replica) => replica.plan_read(replica.log.get_offloaded_range()),
            None => {
                let (spec, lsn) = (&view.spec, view.stored_range.start);
                plan_single_part(
                    spec,
                    spec.segment_size.round_down(lsn)..lsn,
                    ReadPart::Partial,
                )
            }
        };
        let archive_start_lsn = self.context.holds.catalog.get_archive_start_lsn(&view.spec);
        let audits = &mut self.context.archiver.audits;
        if plan.range.is_empty() || plan.range.end <= archive_start_lsn {
            audits.suspects.remove(&timeline);
        } else {
            audits.is_active = true;
            self.context.actions.push_back(Action::Audit(plan));
        }
    }
}
