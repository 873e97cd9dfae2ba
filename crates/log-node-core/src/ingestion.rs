//! Which PostgreSQL timelines have a process that ingests their primary's WAL.
//!
//! A timeline needs one unless it is sealed, or its last opening has recorded a clean shutdown. Both
//! are in the replica's metadata, so the answer outlasts a restart, and wakes no hibernating replica.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionState, IngestionStatus,
    MAX_INGESTION_ERROR_BYTES, ReplyBody, Response, SessionRole,
};
use walbroker_core::rules::Acceptor;
use walbroker_core::timeouts::{INGESTION_ABSENCE_TIMEOUT, INGESTION_REPORT_LIFETIME};
use walbroker_core::{FormatLevel, Instant, TimelineId, WriterKind};
use walbroker_health::{AbsentIngestion, MAX_ABSENT_INGESTION_COUNT};

use crate::authorization::{is_trusted_writer, is_visible};
use crate::context::Context;
use crate::{LogNode, SessionId};

#[derive(Debug)]
struct Entry {
    /// The last report of a stream, or else the entry's creation.
    streaming_time: Instant,
    last_report: Option<(Instant, SessionId, IngestionReport)>,
}

/// Has an entry for each timeline that may need ingestion, so a stopped database costs nothing.
#[derive(Debug, Default)]
pub(crate) struct IngestionTable {
    entries: BTreeMap<TimelineId, Entry>,
}

impl IngestionTable {
    /// Starts the timeout of `spec`, unless it runs. Called for each catalog change and each vote.
    pub(crate) fn expect_ingestion(&mut self, now: Instant, spec: &TimelineSpec) {
        if spec.is_postgres() {
            self.entries.entry(spec.id).or_insert(Entry {
                streaming_time: now,
                last_report: None,
            });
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

    fn build_ingestion_status(&self, timeline: TimelineId, acceptor: &Acceptor) -> IngestionStatus {
        let report = self.find_ingestion_report(timeline).map(|entry| entry.1);
        let kind = acceptor.writer_promise.writer.map(|id| id.get_kind());
        let state = match report.map(|report| &report.condition) {
            _ if acceptor.promise.term.is_sealed() => IngestionState::Sealed,
            Some(IngestionCondition::Streaming(_)) => IngestionState::Streaming,
            // An `ingest` of version 0.5.0 was a generic writer, and recorded no shutdown.
            None | Some(IngestionCondition::Unreachable(_))
                if matches!(
                    kind,
                    Some(WriterKind::StoppedPostgres | WriterKind::Generic)
                ) =>
            {
                IngestionState::Stopped
            }
            _ => IngestionState::Absent,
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
        let context = &self.context;
        if let Some(replica) = self.replicas.get_replica(timeline) {
            let status = context.build_ingestion_status(timeline, &replica.acceptor);
            return Some((replica.spec, status));
        }
        let metadata = self.hibernating.get_record(timeline)?.decode_metadata();
        let status = context.build_ingestion_status(timeline, &metadata.acceptor);
        Some((metadata.spec, status))
    }

    /// Follows `applied_catalog`. [`Self::review_ingestions`] removes a deleted timeline.
    pub(crate) fn track_ingestion(&mut self, timeline: TimelineId) {
        let catalog = self.applied_catalog.as_ref();
        if timeline.has_postgres_format()
            && let Some(spec) = catalog.and_then(|catalog| catalog.get_timeline(timeline))
            && self
                .find_ingestion_status(timeline)
                .is_none_or(|(_, status)| status.state == IngestionState::Absent)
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
        let streaming_session = context.find_streaming_session(timeline);
        context.ingestions.expect_ingestion(context.now, &spec);
        let Some(entry) = context.ingestions.entries.get_mut(&timeline) else {
            return;
        };
        match &mut report.condition {
            IngestionCondition::Streaming(_) => entry.streaming_time = context.now,
            // One gateway's error is irrelevant while another one streams.
            _ if streaming_session.is_some_and(|other| other != session) => return,
            IngestionCondition::Unreachable(error) | IngestionCondition::Failed(error) => {
                *error = error[..error.floor_char_boundary(MAX_INGESTION_ERROR_BYTES)].to_owned()
            }
        }
        entry.last_report = Some((context.now, session, report));
    }

    /// Sends nothing for a timeline without a replica here, so the client asks again.
    pub(crate) fn send_ingestion_status(
        &mut self,
        session: SessionId,
        role: SessionRole,
        timeline: TimelineId,
    ) {
        if let Some((spec, status)) = self.find_ingestion_status(timeline)
            && is_visible(&spec, role)
        {
            let body = ReplyBody::Ingestion(Box::new(status));
            let response = Response::Reply { timeline, body };
            self.context.sessions.send_response(session, response);
        }
    }

    fn iter_overdue_timelines(
        &self,
        now: Instant,
        timeout: Duration,
    ) -> impl Iterator<Item = TimelineId> {
        let entries = self.context.ingestions.entries.iter();
        entries
            .filter(move |(_, entry)| now - entry.streaming_time >= timeout)
            .map(|(&timeline, _)| timeline)
    }

    /// Removes the entries of the timelines that need no ingestion, as far as a report's sample reaches.
    pub(crate) fn review_ingestions(&mut self, now: Instant) {
        if self.context.format_level < FormatLevel::TAGGED {
            let entries = self.context.ingestions.entries.values_mut();
            return entries.for_each(|entry| entry.streaming_time = now);
        }
        let (mut unneeded, mut absent_count) = (Vec::new(), 0);
        for timeline in self.iter_overdue_timelines(now, INGESTION_REPORT_LIFETIME) {
            match self.find_absent_ingestion(timeline) {
                None => unneeded.push(timeline),
                Some(_) if absent_count == MAX_ABSENT_INGESTION_COUNT => break,
                Some(_) => absent_count += 1,
            }
        }
        for timeline in unneeded {
            self.context.ingestions.entries.remove(&timeline);
        }
    }

    fn find_absent_ingestion(&self, timeline: TimelineId) -> Option<AbsentIngestion> {
        let (_, status) = self.find_ingestion_status(timeline)?;
        let error = status
            .report
            .as_ref()
            .and_then(|report| report.condition.get_error());
        (status.state == IngestionState::Absent).then(|| AbsentIngestion {
            database: self
                .applied_catalog
                .as_ref()
                .and_then(|catalog| Some(catalog.find_database(timeline)?.name.clone())),
            error: error.map(str::to_owned),
        })
    }

    /// Returns the first timelines whose primary has been without ingestion for the timeout, and all
    /// such among `requested`. The loss of a pool's gateways therefore costs the event loop little.
    pub(crate) fn list_absent_ingestions(
        &self,
        now: Instant,
        requested: &[TimelineId],
    ) -> BTreeMap<TimelineId, AbsentIngestion> {
        let entries = &self.context.ingestions.entries;
        let find_absence = |&timeline: &TimelineId| {
            let is_overdue =
                now - entries.get(&timeline)?.streaming_time >= INGESTION_ABSENCE_TIMEOUT;
            Some((
                timeline,
                is_overdue.then(|| self.find_absent_ingestion(timeline))??,
            ))
        };
        let overdue = self.iter_overdue_timelines(now, INGESTION_ABSENCE_TIMEOUT);
        let sample = overdue
            .filter_map(|timeline| find_absence(&timeline))
            .take(MAX_ABSENT_INGESTION_COUNT);
        sample
            .chain(requested.iter().filter_map(find_absence))
            .collect()
    }
}
