//! PostgreSQL primaries whose WAL nothing ingests, so that their commits wait.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use walbroker_core::TimelineId;

use super::{Cause, Finding};

/// The timelines that one report lists for each of the two causes, besides the requested ones.
pub const MAX_ABSENT_INGESTION_COUNT: usize = 64;
const MAX_NAMED_COUNT: usize = 5;

/// One replica may be cut off from the ingesting process, or may have missed the last election.
const MIN_REPLICA_COUNT: usize = 2;

/// What one replica knows of such a primary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct AbsentIngestion {
    pub database: Option<String>,
    /// `None` if no process reports on the timeline.
    pub error: Option<String>,
    /// Whether the primary may be stopped, or streamed by a process that sends no reports.
    pub is_uncertain: bool,
}

/// Returns the timelines that enough replicas list.
pub(super) fn confirm_absences<'a>(
    entries: impl Iterator<Item = (TimelineId, &'a AbsentIngestion)>,
) -> BTreeMap<TimelineId, AbsentIngestion> {
    let mut answers = BTreeMap::<_, Vec<_>>::new();
    for (timeline, absence) in entries {
        answers.entry(timeline).or_default().push(absence);
    }
    answers.retain(|_, absences| absences.len() >= MIN_REPLICA_COUNT);
    let select_absence = |(timeline, absences): (_, Vec<&AbsentIngestion>)| {
        let certain_count = absences.iter().filter(|it| !it.is_uncertain).count();
        let absence = absences.into_iter().max_by_key(|absence| &absence.error)?;
        let absence = AbsentIngestion {
            is_uncertain: certain_count < MIN_REPLICA_COUNT,
            ..absence.clone()
        };
        Some((timeline, absence))
    };
    answers.into_iter().filter_map(select_absence).collect()
}

/// Returns one finding for the certain `absences`, and one for the others.
pub(super) fn diagnose_absences(
    absences: &BTreeMap<TimelineId, AbsentIngestion>,
) -> impl Iterator<Item = Finding> {
    let (uncertain, certain): (Vec<_>, _) = absences.iter().partition(|(_, it)| it.is_uncertain);
    let findings = [
        build_finding(Cause::IngestAbsent, &certain),
        build_finding(Cause::IngestUnknown, &uncertain),
    ];
    findings.into_iter().flatten()
}

/// Names the first of `absences`, and the error of the very first.
fn build_finding(cause: Cause, absences: &[(&TimelineId, &AbsentIngestion)]) -> Option<Finding> {
    let (_, first) = absences.first()?;
    let names = absences
        .iter()
        .map(|(timeline, absence)| match &absence.database {
            Some(name) => format!("database {name}, timeline {timeline}"),
            None => format!("timeline {timeline}"),
        });
    let mut names = Vec::from_iter(names.take(MAX_NAMED_COUNT));
    names[0] += ": ";
    names[0] += first.error.as_deref().unwrap_or("no process reports on it");
    if absences.len() > MAX_NAMED_COUNT {
        names.push(format!(
            "at least {} more",
            absences.len() - MAX_NAMED_COUNT
        ));
    }
    Some(Finding::new(cause, names.join("; ")))
}
