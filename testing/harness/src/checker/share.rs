//! Checks and measures the histories of one share of a load, without evidence from the nodes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use rustc_hash::FxHashMap;
use walbroker_core::Lsn;

use super::ViolationKind::*;
use super::Violations;
use super::evidence::Opening;
use super::model::LogModel;
use crate::history::{Entry, Manifest, Micros, Observation, ReadResult, read_history};
use crate::load::{ControlDirectory, Plan, TimelineIndex, TimelinePlan, UNWRITTEN_PAGES};
use crate::report::{Measure, ShareReport};

#[derive(Default)]
struct TimelineHistory {
    /// Each with the end of its last acknowledged record.
    openings: Vec<(Opening, Lsn)>,
    reads: Vec<ReadResult>,
}

/// Checks all runs of the share in `directory`, and measures the latest, which may be in progress.
/// Each of `windows` is a name and a range of seconds from the start of the load.
pub fn check_share(
    directory: &Path,
    windows: &[(String, Range<u64>)],
) -> Result<(ShareReport, Violations)> {
    let plan = Manifest::read_file(directory)?.build_plan()?;
    let start_time =
        (ControlDirectory(directory).read_start_time()).context("the load has not started")?;
    let mut report = ShareReport::default();
    let mut violations = Violations::default();
    let mut timelines = FxHashMap::<TimelineIndex, TimelineHistory>::default();
    let mut seconds = FxHashMap::<_, crate::report::Histogram>::default();
    let mut stalls = BTreeMap::<_, Micros>::new();
    let find_second = |time: Micros| Some(time.checked_sub(start_time)? / 1_000_000);
    let mut add_samples = |measure: Measure, due_time, latency, count| {
        if let Some(second) = find_second(due_time) {
            let histogram = seconds.entry((measure, second)).or_default();
            histogram.add_samples(latency, count);
        }
    };
    let mut paths =
        (fs::read_dir(directory)?.map(|entry| Ok(entry?.path()))).collect::<Result<Vec<_>>>()?;
    paths.retain(|path| path.extension().is_some_and(|name| name == "history"));
    for path in paths {
        let mut time = 0;
        read_history(File::open(path)?, |entry| {
            let (index, observation) = match entry {
                Entry::Timeline(index, observation) => (index, observation),
                Entry::Time(entry_time) => {
                    time = entry_time;
                    return Ok(());
                }
                Entry::OfferLag {
                    time,
                    lag,
                    record_count,
                } => {
                    add_samples(Measure::GeneratorLag, time, lag, record_count);
                    return Ok(());
                }
                Entry::Offered(_) => return Ok(()),
            };
            let (timeline, history) = (
                &plan.timelines[index as usize],
                timelines.entry(index).or_default(),
            );
            let is_probe = matches!(observation, Observation::Probe(_));
            match observation {
                Observation::Opened {
                    term,
                    end_lsn: lsn,
                    content_seed,
                } => {
                    let opening = Opening {
                        time,
                        term,
                        lsn,
                        content_seed,
                        acknowledgements: Vec::new(),
                    };
                    history.openings.push((opening, lsn));
                }
                Observation::Acknowledged { end_lsn, latency } => {
                    let (opening, commit_lsn) = (history.openings.last_mut())
                        .context("an acknowledgement precedes its opening")?;
                    let is_first = std::mem::replace(commit_lsn, end_lsn) == opening.lsn;
                    let measure = match plan.get_class(timeline).idle && is_first {
                        true => Measure::FirstCommit,
                        false => Measure::Commit,
                    };
                    add_samples(measure, time - latency, latency, 1);
                }
                Observation::AppendFailed(failure) if time >= start_time => {
                    add_samples(Measure::FailedAppend, time, 0, failure.record_count);
                    let id = timeline.id;
                    violations.add_violation(AppendFailed, format_args!("{id}: {failure:?}"));
                }
                Observation::Read(read) | Observation::Probe(read) => {
                    let (measure, stall) = match read.result {
                        ReadResult::Page { page_number, .. }
                            if UNWRITTEN_PAGES.contains(&page_number) =>
                        {
                            (Measure::Delivery, Some(Measure::DeliveryStall))
                        }
                        ReadResult::Page { .. } => {
                            (Measure::PageRead, is_probe.then_some(Measure::ReadStall))
                        }
                        ReadResult::Log { .. } => (Measure::LogRead, None),
                        _ if time < start_time => return Ok(()),
                        _ => (Measure::FailedRead, None),
                    };
                    let due_time = time - read.latency;
                    add_samples(measure, due_time, read.latency, 1);
                    if let (Some(stall), Some(second)) = (stall, find_second(due_time)) {
                        for (name, _) in windows.iter().filter(|entry| entry.1.contains(&second)) {
                            let worst = stalls.entry((name, stall, index)).or_default();
                            *worst = read.latency.max(*worst);
                        }
                    }
                    history.reads.push(read.result);
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    for ((name, stall, _), latency) in stalls {
        report.get_histogram(name, stall).add_samples(latency, 1);
    }
    for ((measure, second), histogram) in seconds {
        for (name, _) in windows.iter().filter(|entry| entry.1.contains(&second)) {
            report.get_histogram(name, measure).merge_from(&histogram);
        }
        let series = report.series.entry(measure).or_default();
        series.insert(second, histogram.compute_summary());
    }
    for (index, history) in timelines {
        let timeline = &plan.timelines[index as usize];
        check_timeline(&plan, timeline, history, &mut violations);
    }
    report.violation_count = violations.get_count();
    Ok((report, violations))
}

fn check_timeline(
    plan: &Plan,
    timeline: &TimelinePlan,
    mut history: TimelineHistory,
    violations: &mut Violations,
) {
    let mut add_violation = |kind, description: String| {
        violations.add_violation(kind, format_args!("{}: {description}", timeline.id));
    };
    history.openings.sort_by_key(|(opening, _)| opening.time);
    for [(opening, commit_lsn), (next, _)] in history.openings.array_windows() {
        if next.term <= opening.term || next.lsn < *commit_lsn {
            let description = format!("{next:?} follows {opening:?} with commit_lsn {commit_lsn}");
            add_violation(RecordLost, description);
        }
    }
    // A page server may have applied a record whose acknowledgement is not in the history yet.
    let page_lsns = history.reads.iter().filter_map(|read| match read {
        ReadResult::Page { lsn, .. } => Some(*lsn),
        _ => None,
    });
    let (openings, commit_lsns): (Vec<_>, Vec<_>) = history.openings.into_iter().unzip();
    let end_lsn = page_lsns.chain(commit_lsns).max().unwrap_or_default();
    if history.reads.is_empty() {
        return;
    }
    let mut model = LogModel::new(plan, timeline, &openings, end_lsn);
    let mut pages = Vec::new();
    for read in history.reads {
        match read {
            ReadResult::Log {
                lsn,
                byte_count,
                checksum,
            } if model.compute_checksum(lsn..lsn + byte_count) == Some(checksum) => {}
            ReadResult::Page {
                page_number,
                min_lsn,
                lsn,
                checksum,
            } if min_lsn <= lsn => pages.push((page_number, lsn, checksum)),
            ReadResult::Page { .. } => add_violation(WrongPage, format!("{read:?}")),
            ReadResult::Log { .. } | ReadResult::WrongLength { .. } => {
                add_violation(WrongBytes, format!("{read:?}"));
            }
            _ => add_violation(Unreadable, format!("{read:?}")),
        }
    }
    for (page_number, lsn) in model.find_wrong_pages(pages) {
        add_violation(
            WrongPage,
            format!("page {page_number} at LSN {lsn} differs from the model"),
        );
    }
}
