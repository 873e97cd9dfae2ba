//! Liveness of commits: a timeline whose writer and quorum work does not stop.

use std::cell::LazyCell;

use super::TimelineCheck;
use crate::checker::ViolationKind::LateCommit;
use crate::checker::windows::iter_uncovered;
use crate::history::Micros;

/// Above the 8 s in which a writer detects a silent session, retries and opens another.
const MAX_COMMIT_LATENCY: Micros = 10_000_000;

impl TimelineCheck<'_> {
    /// Reports the first record that waited too long. The prefill is exempt, because it is not
    /// open-loop.
    pub(super) fn check_commit_latency(&mut self) {
        let excuses =
            LazyCell::new(|| [self.find_commit_outages(), self.find_throttled_periods()].concat());
        let evidence = self.evidence;
        let start_time = self
            .windows
            .load
            .start
            .max(evidence.creation_time.unwrap_or(0));
        let end_time = evidence.deletion_time.unwrap_or(Micros::MAX);
        let late_wait = (evidence.openings.iter())
            .flat_map(|opening| &opening.acknowledgements)
            .map(|record| record.due_time..record.time)
            .chain(evidence.commit_waits.iter().cloned())
            .map(|wait| wait.start.max(start_time)..wait.end.min(end_time))
            .filter(|wait| wait.end > wait.start + MAX_COMMIT_LATENCY)
            .find(|wait| {
                iter_uncovered(wait.clone(), excuses.to_vec())
                    .any(|latency| latency > MAX_COMMIT_LATENCY)
            });
        if let Some(wait) = late_wait {
            let [start, end] = [wait.start, wait.end].map(|time| self.windows.format_time(time));
            self.add_violation(
                LateCommit,
                format_args!("a record was unacknowledged from {start} until {end}"),
            );
        }
    }
}
