//! Which PostgreSQL timelines have a process that ingests their primary's WAL.
//!
//! A timeline needs one unless it is sealed, or its last opening has recorded a clean shutdown. Both
//! are in the replica's metadata, so the answer outlasts a restart, and wakes no hibernating replica.
//! A primary can start again at any time, so the gateways must keep confirming a shutdown.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionState, IngestionStatus,
    MAX_INGESTION_ERROR_BYTES, ReplyBody, Response, SessionRole,
};
use walbroker_core::rules::Acceptor;
use walbroker_core::timeouts::{INGESTION_ABSENCE_TIMEOUT, INGESTION_REPORT_LIFETIME};
use walbroker_core::{FormatLevel, Instant, TimelineId, WriterKind};
use walbroker_health::{AbsenceKind, AbsentIngestion, MAX_ABSENT_INGESTION_COUNT};

use crate::authorization::{is_trusted_writer, is_visible};
use crate::context::Context;
use crate::{LogNode, SessionId};

#[derive(Debug)]
struct Entry {
    /// The last report of a stream or of a stopped primary, or else the entry's creation.
    confirmation_time: Instant,
    last_report: Option<(Instant, SessionId, IngestionReport)>,
    /// Whether a review has found [`IngestionState::Unknown`] since the last vote, report or catalog change.
    is_uncertain: bool,
}

/// Has an entry for each timeline that may need ingestion, so a stopped database that no process
/// watches costs nothing.
#[derive(Debug, Default)]
pub(crate) struct IngestionTable {
    entries: BTreeMap<TimelineId, Entry>,
}

impl IngestionTable {
    /// Starts the timeout of `spec`, unless it runs. Called for each catalog change and each vote.
    pub(crate) fn expect_ingestion(&mut self, now: Instant, spec: &TimelineSpec) {
        if spec.is_postgres() {
            let entry = self.entries.entry(spec.id).or_insert(Entry {
                confirmation_time: now,
                last_report: None,
                is_uncertain: false,
            });
            entry.is_uncertain = false;
        }
    }
}

impl Context {
    /// Returns the last report on `timeline`, unless it has expired or its process has disconnected.
    fn find_ingestion_report(&self, timeline: TimelineId) -> Option<(SessionId, &IngestionReport)> {
        let (time, session, report) = self
            .ingestions
            .entries
            .get(&timeline)?
            .last_report
            .as_ref()?;
        let is_current = self.now - *time < INGESTION_REPORT_LIFETIME
            && self.sessions.get_session(*session).is_some();
        is_current.then_some((*session, report))
    }

    fn find_streaming_session(&self, timeline: TimelineId) -> Option<SessionId> {
        let (session, report) = self.find_ingestion_report(timeline)?;
        report.condition.get_error().is_none().then_some(session)
    }

    /// Returns whether a process streams into `spec`, or `None` if none would report that.
    pub(crate) fn is_ingested(&self, spec: &TimelineSpec) -> Option<bool> {
        (spec.is_postgres() && self.format_level >= FormatLevel::TAGGED)
            .then(|| self.find_streaming_session(spec.id).is_some())
    }

    fn build_ingestion_status(
        &self,
        catalog: Option<&Catalog>,
        timeline: TimelineId,
        acceptor: &Acceptor,
    ) -> IngestionStatus {
        let report = self.find_ingestion_report(timeline).map(|entry| entry.1);
        let kind = acceptor.writer_promise.writer.map(|id| id.get_kind());
        let has_gateways = || {
            let database = catalog.and_then(|catalog| catalog.find_database(timeline));
            database.is_some_and(|database| database.server.is_some())
        };
        let state = match (report.map(|report| &report.condition), kind) {
            _ if acceptor.promise.term.is_sealed() => IngestionState::Sealed,
            (Some(IngestionCondition::Streaming(_)), _) => IngestionState::Streaming,
            (Some(IngestionCondition::Failed(_)), _)
            | (_, None | Some(WriterKind::Postgres { .. })) => IngestionState::Absent,
            (Some(IngestionCondition::Down(_)), _) => IngestionState::Stopped,
            // `postgres ingest` is stopped together with its primary.
            (None, Some(WriterKind::StoppedPostgres)) if !has_gateways() => IngestionState::Stopped,
            // An `ingest` of version 0.5.0 is a generic writer, and records neither a stream nor a shutdown.
            (
                None | Some(IngestionCondition::Unreachable(_)),
                Some(WriterKind::StoppedPostgres | WriterKind::Generic),
            ) => IngestionState::Unknown,
        };
        IngestionStatus {
            state,
            commit_lsn: acceptor.commit_lsn,
            report: report.cloned(),
        }
    }
}

impl LogNode {
    fn find_ingestion_status(
        &self,
        timeline: TimelineId,
    ) -> Option<(TimelineSpec, IngestionStatus)> {
        let (context, catalog) = (&self.context, self.applied_catalog.as_ref());
        if let Some(replica) = self.replicas.get_replica(timeline) {
            let status = context.build_ingestion_status(catalog, timeline, &replica.acceptor);
            return Some((replica.spec, status));
        }
        let metadata = self.hibernating.get_record(timeline)?.decode_metadata();
        let status = context.build_ingestion_status(catalog, timeline, &metadata.acceptor);
        Some((metadata.spec, status))
    }

    /// Follows `applied_catalog`. [`Self::review_ingestions`] removes a deleted timeline.
    pub(crate) fn track_ingestion(&mut self, timeline: TimelineId) {
        let catalog = self.applied_catalog.as_ref();
        if timeline.has_postgres_format()
            && let Some(spec) = catalog.and_then(|catalog| catalog.get_timeline(timeline))
            && self
                .find_ingestion_status(timeline)
                .is_none_or(|(_, status)| status.state <= IngestionState::Unknown)
        {
            self.context
                .ingestions
                .expect_ingestion(self.context.now, &spec);
        }
    }

    pub(crate) fn handle_ingestion_report(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
        mut report: IngestionReport,
    ) {
        let (context, catalog) = (&mut self.context, self.applied_catalog.as_ref());
        let Some(spec) = catalog.and_then(|catalog| catalog.get_timeline(timeline)) else {
            return;
        };
        if !is_visible(&spec, role) || !is_trusted_writer(context, role) {
            return;
        }
        // One gateway's error is irrelevant while another one streams, and so is its missing route
        // while another one reaches the server's machine.
        if let Some((other_session, other)) = context.find_ingestion_report(timeline)
            && other_session != session
            && match other.condition {
                IngestionCondition::Streaming(_) => report.condition.get_error().is_some(),
                IngestionCondition::Down(_) | IngestionCondition::Failed(_) => {
                    matches!(report.condition, IngestionCondition::Unreachable(_))
                }
                IngestionCondition::Unreachable(_) => false,
            }
        {
            return;
        }
        if let IngestionCondition::Down(error)
        | IngestionCondition::Unreachable(error)
        | IngestionCondition::Failed(error) = &mut report.condition
        {
            *error = error[..error.floor_char_boundary(MAX_INGESTION_ERROR_BYTES)].to_owned();
        }
        let now = context.now;
        context.ingestions.expect_ingestion(now, &spec);
        let Some(entry) = context.ingestions.entries.get_mut(&timeline) else {
            return;
        };
        let is_streaming = report.condition.get_error().is_none();
        entry.last_report = Some((now, session, report));
        let is_stopped = || {
            self.find_ingestion_status(timeline)
                .is_some_and(|(_, status)| status.state == IngestionState::Stopped)
        };
        if is_streaming || is_stopped() {
            let entry = self.context.ingestions.entries.entry(timeline);
            entry.and_modify(|entry| entry.confirmation_time = now);
        }
    }

    /// Sends nothing for a timeline without a replica here, so the client asks again.
    pub(crate) fn send_ingestion_status(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
    ) {
        if let Some((spec, mut status)) = self.find_ingestion_status(timeline)
            && is_visible(&spec, role)
        {
            // An error names the gateway's files and addresses.
            if let SessionRole::Client { tenant: Some(_) } = role {
                (status.report).take_if(|report| report.condition.get_error().is_some());
            }
            let body = ReplyBody::Ingestion(Box::new(status));
            let response = Response::Reply { timeline, body };
            self.context.sessions.send_response(session, response);
        }
    }

    /// Returns what the first timelines without a confirmation within `timeout` lack, if anything.
    ///
    /// Each lookup may decode a hibernating record, so it ends at the size of a report's sample. Uncertain
    /// absences have a sample of their own, and hide no certain one.
    fn sample_overdue_timelines(
        &self,
        now: Instant,
        timeout: Duration,
    ) -> Vec<(TimelineId, Option<AbsentIngestion>)> {
        let (mut sample, mut certain_count, mut uncertain_count) = (Vec::new(), 0, 0);
        for (&timeline, entry) in &self.context.ingestions.entries {
            if certain_count == MAX_ABSENT_INGESTION_COUNT {
                break;
            }
            if now - entry.confirmation_time < timeout
                || entry.is_uncertain && uncertain_count >= MAX_ABSENT_INGESTION_COUNT
            {
                continue;
            }
            let absence = self.find_absent_ingestion(timeline);
            match &absence {
                Some(absence) if absence.kind == AbsenceKind::Unknown => uncertain_count += 1,
                Some(_) => certain_count += 1,
                None => {}
            }
            sample.push((timeline, absence));
        }
        sample
    }

    /// Removes the entries of the timelines that need no ingestion, as far as a report's sample reaches.
    pub(crate) fn review_ingestions(&mut self) {
        // Reports expire by this time. With a later one, a stream that has just ended would be overdue
        // but still `Streaming`, and would lose its entry.
        let now = self.context.now;
        if self.context.format_level < FormatLevel::TAGGED {
            let entries = self.context.ingestions.entries.values_mut();
            return entries.for_each(|entry| entry.confirmation_time = now);
        }
        for (timeline, absence) in self.sample_overdue_timelines(now, INGESTION_REPORT_LIFETIME) {
            let entries = &mut self.context.ingestions.entries;
            match (absence, entries.get_mut(&timeline)) {
                (Some(absence), Some(entry)) => {
                    entry.is_uncertain = absence.kind == AbsenceKind::Unknown
                }
                _ => drop(entries.remove(&timeline)),
            }
        }
    }

    fn find_absent_ingestion(&self, timeline: TimelineId) -> Option<AbsentIngestion> {
        let (_, status) = self.find_ingestion_status(timeline)?;
        (status.state <= IngestionState::Unknown).then(|| self.describe_absence(timeline, &status))
    }

    /// Returns the absence of `timeline`, if a process confirms the shutdown of its primary.
    fn find_stopped_primary(&self, timeline: TimelineId) -> Option<(TimelineId, AbsentIngestion)> {
        let (_, status) = self.find_ingestion_status(timeline)?;
        (status.state == IngestionState::Stopped && status.report.is_some())
            .then(|| (timeline, self.describe_absence(timeline, &status)))
    }

    fn describe_absence(&self, timeline: TimelineId, status: &IngestionStatus) -> AbsentIngestion {
        let error = status
            .report
            .as_ref()
            .and_then(|report| report.condition.get_error());
        AbsentIngestion {
            database: self
                .applied_catalog
                .as_ref()
                .and_then(|catalog| Some(catalog.find_database(timeline)?.name.clone())),
            error: error.map(str::to_owned),
            kind: match status.state {
                IngestionState::Stopped => AbsenceKind::Stopped,
                IngestionState::Unknown => AbsenceKind::Unknown,
                _ => AbsenceKind::Absent,
            },
        }
    }

    /// Returns the first timelines whose primary has been without ingestion for the timeout or is
    /// stopped, and all such among `requested`. The loss of a pool's gateways therefore costs the event
    /// loop little.
    pub(crate) fn list_absent_ingestions(
        &self,
        now: Instant,
        requested: &[TimelineId],
    ) -> BTreeMap<TimelineId, AbsentIngestion> {
        let entries = &self.context.ingestions.entries;
        let find_absence = |&timeline: &TimelineId| {
            let is_overdue =
                now - entries.get(&timeline)?.confirmation_time >= INGESTION_ABSENCE_TIMEOUT;
            Some((
                timeline,
                is_overdue.then(|| self.find_absent_ingestion(timeline))??,
            ))
        };
        let sample = self.sample_overdue_timelines(now, INGESTION_ABSENCE_TIMEOUT);
        let (mut uncertain, certain): (Vec<_>, _) = sample
            .into_iter()
            .filter_map(|(timeline, absence)| Some((timeline, absence?)))
            .partition(|(_, absence)| absence.kind == AbsenceKind::Unknown);
        uncertain.truncate(MAX_ABSENT_INGESTION_COUNT);
        let is_down = |timeline: &&TimelineId| {
            let report = self.context.find_ingestion_report(**timeline);
            report
                .is_some_and(|(_, report)| matches!(report.condition, IngestionCondition::Down(_)))
        };
        let down_timelines = entries
            .keys()
            .filter(is_down)
            .take(MAX_ABSENT_INGESTION_COUNT);
        down_timelines
            .chain(requested.iter().filter(is_down))
            .filter_map(|&timeline| self.find_stopped_primary(timeline))
            .chain(certain)
            .chain(uncertain)
            .chain(requested.iter().filter_map(find_absence))
            .collect()
    }
}
