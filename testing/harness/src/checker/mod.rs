//! Judges the evidence of a run against the promises.
//!
//! The checker uses the product's types and formats, and none of its decisions: it derives what
//! must have happened from what writers sent and from what the object store received.

mod evidence;
mod fleet;
mod loader;
mod model;
mod resources;
mod saturation;
mod share;
mod summary;
mod tally;
#[cfg(test)]
mod tests;
mod timeline;
mod traffic;
mod violation;
mod windows;

use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;

use self::evidence::Evidence;
pub use self::share::check_share;
use self::tally::Tally;
pub(crate) use self::timeline::is_converged;
pub use self::violation::{ViolationKind, Violations};
use self::windows::Windows;
use crate::history::RunEvent;
use crate::report::{DeliverySeries, Report};

/// The result of checking a run.
#[derive(Clone, Debug)]
pub struct Verdict {
    pub report: Report,
    pub violations: Violations,
    pub series: DeliverySeries,
}

/// Checks the run in `evidence_directory` on all cores, with `overrides` applied to its scenario.
pub fn check_run(evidence_directory: &Path, overrides: &[String]) -> Result<Verdict> {
    check_evidence(loader::load_evidence(evidence_directory, overrides)?)
}

fn check_evidence(mut evidence: Evidence) -> Result<Verdict> {
    let store_usage = evidence
        .run_events
        .iter()
        .find_map(|(_, event)| match event {
            RunEvent::Finished(store_usage) => Some(*store_usage),
            _ => None,
        });
    let store_usage = store_usage.context("the evidence is incomplete: the run did not finish")?;
    let windows = Windows::new(&evidence)?;
    let timelines = std::mem::take(&mut evidence.timelines);
    // A bridge hands out timelines one at a time, which balances very uneven ones.
    let mut tally = (evidence.plan.timelines.iter().zip(timelines).par_bridge())
        .fold(Box::<Tally>::default, |mut tally, (plan, timeline)| {
            timeline::check_timeline(&evidence, &windows, plan, timeline, &mut tally);
            tally
        })
        .map(|tally| *tally)
        .reduce(Tally::default, Tally::merge_with);
    fleet::check_fleet(&evidence, &windows, &mut tally);
    let mut report = summary::build_report(&evidence, &windows, &tally, store_usage);
    fleet::check_expectations(&evidence.plan.scenario, &report, &mut tally.violations);
    report.violation_count = tally.violations.get_count();
    Ok(Verdict {
        report,
        series: summary::build_series(&windows, &tally),
        violations: tally.violations,
    })
}
