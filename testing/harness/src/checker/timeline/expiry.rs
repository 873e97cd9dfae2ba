//! Expiry: only log that nobody needs is refused or deleted, and all of it is deleted in the end.

use walbroker_core::{Lsn, SegmentIndex};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::tally::Count;
use crate::history::{Micros, ReadResult, RetentionStep, to_micros};

impl TimelineCheck<'_> {
    /// Returns the timeline's first readable LSN after the run.
    pub(super) fn get_final_start_lsn(&self) -> Lsn {
        let mut steps = self.evidence.retention_steps.iter();
        let lsn = steps.find_map(|(_, step)| match *step {
            RetentionStep::FinalStart(lsn) => Some(lsn),
            _ => None,
        });
        lsn.unwrap_or_default()
    }

    /// Returns whether the store has deleted segment `index` by `time`.
    pub(super) fn was_deleted(&self, index: SegmentIndex, time: Micros) -> bool {
        let mut deletions = self.evidence.segment_deletions.iter();
        deletions.any(|&deletion| deletion.0 == index && deletion.1 <= time)
    }

    /// Checks each deletion of a segment and each refused read. `eligible_times` says when each
    /// segment was stored and checkpointed.
    pub(super) fn check_expiry(
        &mut self,
        store_times: &[Option<Micros>],
        eligible_times: &[Micros],
    ) {
        let (evidence, segment_size) = (self.evidence, self.plan.segment_size);
        let deletions = evidence.segment_deletions.iter();
        let deletions = deletions.map(|&(index, time)| (segment_size.get_range(index).end, time));
        let refusals = evidence
            .reads
            .iter()
            .filter_map(|(time, read)| match read.result {
                ReadResult::Expired { start_lsn, .. } => Some((start_lsn, *time)),
                _ => None,
            });
        for (lsn, time) in deletions.chain(refusals) {
            let time = time + self.run.clock_error;
            if evidence
                .deletion_time
                .is_none_or(|deletion_time| time < deletion_time)
                && let Some(cause) = self.find_need(lsn, time, store_times, eligible_times)
            {
                let time = self.windows.format_time(time);
                self.add_violation(
                    EarlyExpiry,
                    format_args!("the log below LSN {lsn} was gone at {time}, but {cause}"),
                );
            }
        }
        let start_lsn = self.get_final_start_lsn();
        self.tally.counts[Count::ExpiredBytes] += start_lsn.0;
        if self.run.plan.scenario.retention.is_some() && evidence.deletion_time.is_none() {
            let complete_lsn = segment_size.round_down(self.model.end_lsn);
            let expected = Lsn(complete_lsn.0.saturating_sub(segment_size.to_bytes()));
            let segment_count = evidence.final_segments.len();
            if start_lsn != expected || segment_count > 1 {
                self.add_violation(
                    ExpiryIncomplete,
                    format_args!("the log starts at LSN {start_lsn} instead of {expected}, and {segment_count} segments remain"),
                );
            }
        }
    }

    /// Returns why the log below the segment boundary `lsn` may not have expired at `time`.
    fn find_need(
        &self,
        lsn: Lsn,
        time: Micros,
        store_times: &[Option<Micros>],
        eligible_times: &[Micros],
    ) -> Option<&'static str> {
        let Some(settings) = &self.run.plan.scenario.retention else {
            return Some("the scenario expires nothing");
        };
        let index = (self.plan.segment_size.get_index(lsn).0 as usize).saturating_sub(1);
        let steps = self.evidence.retention_steps.iter();
        // A hold that was created after an expiry above it would have been refused.
        let is_held = steps.clone().any(|&(end_time, step)| {
            matches!(step, RetentionStep::HoldEnded(held_lsn) if held_lsn < lsn) && time < end_time
        });
        let is_requested = steps.clone().any(|&(request_time, step)| {
            matches!(step, RetentionStep::ExpiryRequested(before_lsn) if lsn <= before_lsn)
                && request_time <= time
        });
        let mut later_store_times = store_times.iter().skip(index).flatten();
        let is_old =
            later_store_times.any(|store_time| store_time + to_micros(settings.max_age) <= time);
        let has_successor =
            matches!(store_times.get(index + 1), Some(&Some(store_time)) if store_time <= time);
        if eligible_times
            .get(index)
            .is_none_or(|&eligible_time| time < eligible_time)
        {
            Some("it was not checkpointed")
        } else if is_held {
            Some("it was held")
        } else if !has_successor {
            Some("no later segment was stored")
        } else if !is_old && !is_requested {
            Some("it was younger than max_age")
        } else {
            None
        }
    }
}
