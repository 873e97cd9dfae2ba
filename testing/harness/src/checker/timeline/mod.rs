//! The rules that concern one timeline.

mod branches;
mod commits;
mod expiry;
mod failures;
mod leases;
mod log;
mod outages;
mod sources;
mod stalls;
mod streams;
mod trims;
mod uploads;

use std::fmt;

use walbroker_core::Lsn;

pub(crate) use self::log::is_converged;
use super::ViolationKind;
use super::evidence::{Evidence, TimelineEvidence};
use super::model::LogModel;
use super::tally::{ClassTally, Tally};
use super::windows::Windows;
use crate::history::Micros;
use crate::load::TimelinePlan;

/// The state of checking one timeline.
struct TimelineCheck<'a> {
    run: &'a Evidence,
    windows: &'a Windows,
    plan: &'a TimelinePlan,
    evidence: &'a TimelineEvidence,
    model: LogModel<'a>,
    tally: &'a mut Tally,
}

/// Checks one timeline, and adds its violations and measurements to `tally`.
pub(super) fn check_timeline(
    run: &Evidence,
    windows: &Windows,
    plan: &TimelinePlan,
    mut evidence: TimelineEvidence,
    tally: &mut Tally,
) {
    evidence.openings.sort_by_key(|opening| opening.term);
    evidence.append_failures.sort_by_key(|(time, _)| *time);
    evidence
        .streams
        .sort_by_key(|stream| (stream.epoch.claim, stream.page_server));
    evidence.source_changes.sort_by_key(|change| change.time);
    evidence
        .checkpoints
        .sort_by_key(|checkpoint| checkpoint.commit);
    evidence.trims.sort_by_key(|trim| (trim.node, trim.time));
    evidence
        .leases
        .sort_by_key(|lease| (lease.epoch, lease.time));
    evidence.puts.sort_by_key(|put| put.index);
    evidence.final_segments.sort();
    let model = LogModel::new(
        &run.plan,
        plan,
        &evidence.openings,
        find_final_lsn(&evidence),
    );
    let mut check = TimelineCheck {
        run,
        windows,
        plan,
        evidence: &evidence,
        model,
        tally,
    };
    check.check_openings();
    check.check_append_failures();
    check.check_commit_latency();
    check.check_reads();
    check.check_branches();
    check.check_final_state();
    check.check_streams();
    check.measure_streams();
    let store_times = check.check_uploads();
    check.check_leases(&store_times);
    check.check_trims(&store_times);
    check.check_recorded_trims();
    check.count_live_bytes();
}

/// Returns the end of the committed log after the run.
///
/// If the replicas do not agree on it, the timeline is deleted or fails as not converged. The highest
/// LSN that anyone observed then keeps correct bytes from being reported as wrong.
fn find_final_lsn(evidence: &TimelineEvidence) -> Lsn {
    let replicas = evidence
        .final_replicas
        .iter()
        .filter_map(|(_, progress)| *progress);
    let flush_lsn = replicas
        .clone()
        .map(|progress| progress.flush_lsn)
        .max()
        .unwrap_or_default();
    if replicas
        .filter(|progress| progress.is_verified && progress.commit_lsn == flush_lsn)
        .count()
        >= 3
    {
        return flush_lsn;
    }
    let records = evidence
        .openings
        .iter()
        .flat_map(|opening| opening.acknowledgements.last());
    let streams = evidence.streams.iter().map(|stream| stream.end_lsn);
    let openings = evidence.openings.iter().map(|opening| opening.lsn);
    records
        .map(|record| record.end_lsn)
        .chain(streams)
        .chain(openings)
        .chain(branches::iter_root_forks(evidence))
        .fold(flush_lsn, Lsn::max)
}

impl TimelineCheck<'_> {
    /// Returns the tally of the timeline's class, if `time` lies in a phase of the load.
    fn get_class_tally(&mut self, time: Micros) -> Option<&mut ClassTally> {
        let phase_index = self
            .windows
            .phases
            .iter()
            .position(|phase| phase.contains(&time))?;
        Some(
            self.tally
                .classes
                .entry((self.plan.class_index, phase_index))
                .or_default(),
        )
    }

    fn add_violation(&mut self, kind: ViolationKind, description: fmt::Arguments<'_>) {
        self.tally.violations.add_violation(
            kind,
            format_args!("timeline {}: {description}", self.plan.id),
        );
    }
}
