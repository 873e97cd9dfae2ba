//! Liveness of commits: a timeline whose writer and quorum work does not stop.

use std::cell::LazyCell;
use std::ops::Range;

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
        // A record that was due before a rebooted replica served must commit by its deadline.
        let reboots: Vec<_> = (self.windows.faults.iter())
            .filter_map(|fault| Some((fault.serving_time, self.find_reboot_deadline(fault)?)))
            .collect();
        let misses_deadline = |wait: &Range<Micros>| {
            reboots.iter().any(|(serving_time, deadline)| {
                wait.start <= *serving_time
                    && wait.end > *deadline
                    && !excuses
                        .iter()
                        .any(|excuse| excuse.start <= *deadline && *deadline < excuse.end)
            })
        };
        let late_wait = (evidence.openings.iter())
            .flat_map(|opening| &opening.acknowledgements)
            .map(|record| record.due_time..record.time)
            .chain(evidence.commit_waits.iter().cloned())
            .map(|wait| wait.start.max(start_time)..wait.end.min(end_time))
            .find(|wait| {
                misses_deadline(wait)
                    || (wait.end > wait.start + MAX_COMMIT_LATENCY
                        && iter_uncovered(wait.clone(), excuses.to_vec())
                            .any(|latency| latency > MAX_COMMIT_LATENCY))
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
