//! Failed appends and reads: each needs a cause that the promises allow.

use std::ops::Range;

use super::TimelineCheck;
use super::streams::MAX_STALL;
use crate::checker::ViolationKind::*;
use crate::checker::evidence::Opening;
use crate::checker::tally::Count;
use crate::checker::windows::iter_uncovered;
use crate::history::{FailureCause, Micros, Read, ReadResult, to_micros};
use crate::scenario::{FaultKind, Role};

/// A retention limit slows a timeline for up to this long before a refusal, and after its cause.
const THROTTLE_MARGIN: Micros = 10_000_000;

/// With no fault, the third replica answers an election within this time of the opening.
const OPENING_DURATION: Micros = 1_000_000;

impl TimelineCheck<'_> {
    pub(super) fn check_append_failures(&mut self) {
        if self.evidence.append_failures.is_empty() {
            return;
        }
        let class = self.run.plan.get_class(self.plan);
        let throttled_periods = self.find_throttled_periods();
        // The buffer stays full until the backlog of the outage has committed.
        let recovery_time = to_micros(self.run.plan.scenario.recovery_time);
        let mut outages = self.find_commit_outages();
        outages
            .iter_mut()
            .for_each(|outage| outage.end += recovery_time);
        for (time, failure) in &self.evidence.append_failures {
            if self.is_deleted_at(*time) {
                continue;
            }
            let is_during =
                |periods: &[Range<Micros>]| periods.iter().any(|period| period.contains(time));
            let (count, is_allowed) = match failure.cause {
                FailureCause::Abandoned => continue,
                FailureCause::Refused => (Count::RefusedRecords, class.allow_refusal),
                FailureCause::Overflow if is_during(&throttled_periods) => {
                    (Count::RefusedRecords, true)
                }
                FailureCause::Overflow => (
                    Count::FailedRecords,
                    class.allow_overflow || is_during(&outages),
                ),
                FailureCause::Fenced => (Count::FailedRecords, self.had_rival_writer(*time)),
                FailureCause::Error(_) => (Count::FailedRecords, false),
            };
            self.tally.counts[count] += failure.record_count;
            if let Some(tally) = self.get_class_tally(*time) {
                tally.rejected_count += failure.record_count;
            }
            if !is_allowed {
                let time = self.windows.format_time(*time);
                self.add_violation(AppendFailed, format_args!("{failure:?} at {time}"));
            }
        }
    }

    /// Returns the periods in which log nodes may slow the timeline, if its class allows that:
    /// around a refusal, and while a fault holds up its uploads or checkpoints.
    pub(super) fn find_throttled_periods(&self) -> Vec<Range<Micros>> {
        if !self.run.plan.get_class(self.plan).allow_refusal {
            return Vec::new();
        }
        let refusals = (self.evidence.append_failures.iter())
            .filter(|(_, failure)| failure.cause == FailureCause::Refused);
        let mut periods: Vec<Range<Micros>> = Vec::new();
        for &(time, _) in refusals {
            let (start, end) = (time.saturating_sub(THROTTLE_MARGIN), time + THROTTLE_MARGIN);
            match periods.last_mut() {
                Some(last) if start <= last.end => last.end = end,
                _ => periods.push(start..end),
            }
        }
        let faults = self.windows.faults.iter().filter(|fault| {
            fault.has_role(Role::Broker)
                || (fault.kind.is_store_fault() && fault.has_any_node(&self.evidence.replicas))
                || (self.evidence.placements.iter())
                    .any(|placement| fault.has_any_node(&placement.page_servers))
        });
        periods.extend(faults.map(|fault| fault.start..fault.recovery_time + THROTTLE_MARGIN));
        periods
    }

    /// A rival's term may be promised on a single replica, which fences the writer only when it next
    /// hears from it. So a rival explains that until a later opening has reached every replica.
    fn had_rival_writer(&self, time: Micros) -> bool {
        let has_reached_replicas = |opening: &Opening| {
            let period = opening.time..opening.time + OPENING_DURATION;
            period.end < time
                && !self.windows.iter_overlapping(&period).any(|fault| {
                    fault.kind.is_process_fault()
                        && (fault.has_target(self.get_writer())
                            || fault.has_any_node(&self.evidence.replicas))
                })
        };
        self.windows.faults.iter().any(|fault| {
            fault.kind == FaultKind::RivalWriter {}
                && fault.has_target(self.get_writer())
                && fault.start <= time
                && !(self.evidence.openings.iter())
                    .any(|opening| fault.end <= opening.time && has_reached_replicas(opening))
        })
    }

    fn is_deleted_at(&self, time: Micros) -> bool {
        self.evidence
            .deletion_time
            .is_some_and(|deletion_time| deletion_time <= time)
    }

    /// A read may fail only if it met an outage, and never had [`MAX_STALL`] without one.
    pub(super) fn check_failed_read(&mut self, period: Range<Micros>, read: &Read, error: &str) {
        if self.is_deleted_at(period.end) {
            return;
        }
        self.tally.counts[Count::FailedReads] += 1;
        let outages = match read.result {
            _ if read.is_final => Vec::new(),
            ReadResult::PageFailed(_) => self.find_page_read_outages(&period),
            _ => self.find_log_read_outages(&period),
        };
        let has_outage =
            (outages.iter()).any(|outage| outage.start <= period.end && period.start < outage.end);
        if !has_outage || iter_uncovered(period.clone(), outages).any(|wait| wait > MAX_STALL) {
            let time = self.windows.format_time(period.end);
            self.add_violation(Unreadable, format_args!("a read failed at {time}: {error}"));
        }
    }
}
