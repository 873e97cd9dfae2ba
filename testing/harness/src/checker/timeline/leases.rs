//! Upload leases: one holder per epoch, and no upload under a superseded epoch.

use std::ops::Range;

use walbroker_core::{LeaseEpoch, NodeId, SegmentIndex};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::tally::Count;
use crate::history::Micros;
use crate::scenario::FaultKind;

/// A holder can fail between storing a segment and reporting it. Its peers then consider the
/// segment waiting until they have taken the lease, for which they get this long.
const REPORT_GRACE: Micros = 15_000_000;

/// A fault is recorded up to this long before its signal stops the process.
const SIGNAL_DELAY: Micros = 100_000;

/// A resumed process has this long to finish the event-loop turn that the pause interrupted.
const RESUME_DELAY: Micros = 3_000_000;

impl TimelineCheck<'_> {
    pub(super) fn check_leases(&mut self, store_times: &[Option<Micros>]) {
        let leases = &self.evidence.leases;
        // The first acquisition of each epoch, in order of epoch.
        let mut acquisitions = Vec::new();
        for uses in leases.chunk_by(|left, right| left.epoch == right.epoch) {
            let first = uses[0];
            if let Some(other) = uses.iter().find(|lease| lease.node != first.node) {
                self.add_violation(
                    LeaseConflict,
                    format_args!(
                        "nodes {} and {} both held epoch {}",
                        first.node, other.node, first.epoch
                    ),
                );
            }
            if first.epoch > LeaseEpoch(1) {
                self.count_lease_change(first.time, store_times);
            }
            acquisitions.push(first);
        }
        for &(segment, upload) in &self.evidence.upload_starts {
            let (node, epoch) = (upload.node, upload.epoch);
            if !acquisitions
                .iter()
                .any(|lease| (lease.node, lease.epoch) == (node, epoch))
            {
                self.add_violation(
                    LeaseConflict,
                    format_args!("node {node} uploaded with epoch {epoch}, which it did not hold"),
                );
            }
            if let Some(successor) = acquisitions.iter().find(|lease| {
                lease.epoch > epoch && lease.time + self.run.clock_error < upload.time
            }) && !self.was_paused_since_commit(node, segment, successor.time..upload.time)
            {
                let [start, superseded] =
                    [upload.time, successor.time].map(|time| self.windows.format_time(time));
                self.add_violation(StaleEpoch, format_args!("node {node} started an upload at {start} with epoch {epoch}, superseded at {superseded}"));
            }
        }
    }

    /// A node can be paused between checking its lease and acting on it, which no lease prevents.
    /// That explains only the uploads of segments that were complete before the pause, and only
    /// directly after it. `stale_period` lasts from the successor's lease to the upload.
    fn was_paused_since_commit(
        &self,
        node: NodeId,
        segment: SegmentIndex,
        stale_period: Range<Micros>,
    ) -> bool {
        let commit_time = self
            .model
            .get_commit_time(self.plan.segment_size.get_range(segment).end);
        self.windows.faults.iter().any(|fault| {
            fault.kind == FaultKind::Pause {}
                && fault.nodes.contains(&node)
                && (fault.start..fault.serving_time).contains(&stale_period.start)
                && stale_period.end <= fault.serving_time + RESUME_DELAY
                && commit_time < Some(fault.start + SIGNAL_DELAY)
        })
    }

    fn count_lease_change(&mut self, time: Micros, store_times: &[Option<Micros>]) {
        let oldest_waiting = store_times.iter().position(|store_time| {
            store_time.is_none_or(|store_time| time <= store_time + REPORT_GRACE)
        });
        let was_waiting = oldest_waiting.is_some_and(|index| {
            let commit_time = self.model.get_commit_time(self.get_segment_end(index));
            commit_time.is_none_or(|commit_time| commit_time <= time + self.run.clock_error)
        });
        let replica_faults = self
            .windows
            .faults
            .iter()
            .filter(|fault| fault.start <= time && fault.has_any_node(&self.evidence.replicas));
        let is_after_return = replica_faults
            .map(|fault| fault.serving_time)
            .max()
            .is_some_and(|serving_time| serving_time < time);
        self.tally.counts[Count::LeaseChanges] += 1;
        self.tally.counts[Count::LeaseChangesWithoutSegment] += u64::from(!was_waiting);
        self.tally.counts[Count::LeaseChangesAfterReturn] += u64::from(is_after_return);
    }
}
