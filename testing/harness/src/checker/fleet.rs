//! The rules that concern a whole run.

use super::ViolationKind::*;
use super::Violations;
use super::evidence::Evidence;
use super::tally::{Count, Tally};
use super::windows::Windows;
use crate::history::RunEvent;
use crate::report::Report;
use crate::scenario::Scenario;

pub(super) fn check_fleet(evidence: &Evidence, windows: &Windows, tally: &mut Tally) {
    let violations = &mut tally.violations;
    for (time, event) in &evidence.run_events {
        let time = windows.format_time(*time);
        match event {
            RunEvent::UnplannedExit { process, status } => violations.add_violation(
                UnplannedExit,
                format_args!("{process} exited at {time}: {status}"),
            ),
            RunEvent::TimedOut { description } => violations.add_violation(
                NotConverged,
                format_args!("timeout at {time}: {description}"),
            ),
            _ => {}
        }
    }
    if let Some(budget) = evidence.plan.scenario.fleet.disk_budget {
        let samples = (evidence.iter_resource_samples())
            .map(|(time, sample)| (time, sample.process.to_string(), sample.disk_bytes));
        let peaks = (evidence.disk_peaks.iter())
            .map(|&(time, node, bytes)| (time, format!("node {node}"), bytes));
        for (time, name, bytes) in samples.chain(peaks).filter(|(.., bytes)| *bytes > budget.0) {
            let time = windows.format_time(time);
            violations.add_violation(
                DiskBudgetExceeded,
                format_args!(
                    "{name} used {bytes} bytes at {time}, with a budget of {}",
                    budget.0
                ),
            );
        }
    }
    check_manifests(evidence, violations);
    for (count, action) in [
        (Count::StreamedDuringFaults, "streamed"),
        (Count::UploadedDuringFaults, "uploaded"),
        (Count::TrimmedDuringFaults, "trimmed"),
    ] {
        if !windows.faults.is_empty() && tally.counts[count] == 0 {
            violations.add_violation(
                IneffectiveFaults,
                format_args!("nothing was waiting to be {action} during the faults"),
            );
        }
    }
}

fn check_manifests(evidence: &Evidence, violations: &mut Violations) {
    let mut commits = evidence.manifest_commits.clone();
    commits.sort_unstable();
    for [previous, commit] in commits.array_windows() {
        if previous.shard == commit.shard
            && (previous.manifest == commit.manifest || previous.claim > commit.claim)
        {
            violations.add_violation(
                StaleEpoch,
                format_args!("{commit:?} succeeded after {previous:?}"),
            );
        }
    }
    let Some(store) = &evidence.store else { return };
    for commit in commits {
        if !store
            .manifest_creation_times
            .contains_key(&(commit.shard, commit.manifest))
        {
            violations.add_violation(
                FalseCheckpoint,
                format_args!("the store never created {commit:?}"),
            );
        }
    }
}

pub(super) fn check_expectations(
    scenario: &Scenario,
    report: &Report,
    violations: &mut Violations,
) {
    let values = report.to_values();
    for (key, bounds) in &scenario.expect {
        let range = bounds.min.unwrap_or(f64::NEG_INFINITY)..=bounds.max.unwrap_or(f64::INFINITY);
        if !values[key]
            .as_f64()
            .is_some_and(|value| range.contains(&value))
        {
            violations.add_violation(
                UnmetExpectation,
                format_args!("{key} is {}, expected {range:?}", values[key]),
            );
        }
    }
}
