//! Appends the records that are due, and records what becomes of each.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use walbroker_client::{BatchWriter, ClientError};
use walbroker_core::catalog::CatalogError;
use walbroker_core::page::PAGE_SIZE;
use walbroker_core::protocol::Refusal;
use walbroker_core::writer::{WriterError, WriterEvent};
use walbroker_core::{Lsn, Term, TimelineId};

use super::{Plan, RecordGenerator, TimelineIndex, TimelinePlan, mix_seed};
use crate::history::{
    AppendFailure, Entry, FailureCause, HistoryWriter, Micros, Observation, to_micros,
};

/// The limit on the records of one timeline that wait for its election. Further ones fail.
const MAX_WAITING_RECORDS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Closed,
    Opening,
    Open,
}

#[derive(Debug, Default)]
struct TimelineState {
    phase: Phase,
    content_seed: u64,
    end_lsn: Lsn,
    commit_lsn: Lsn,
    opening_time: Micros,
    /// The due time and end of each unacknowledged record. The end is set once it is appended.
    records: VecDeque<(Micros, Lsn)>,
}

/// The timelines of one writer process.
pub(super) struct Appender<'a> {
    pub(super) writer: BatchWriter,
    pub(super) history: HistoryWriter,
    plan: &'a Plan,
    /// Differs for each writer process of the run.
    seed: u64,
    timelines: FxHashMap<TimelineIndex, TimelineState>,
    /// Timelines to open once this process's catalog has them.
    unknown_timelines: Vec<&'a TimelinePlan>,
    /// Elections and records in progress.
    outstanding_count: usize,
    offered_count: u64,
    page: Box<[u8; PAGE_SIZE]>,
}

impl<'a> Appender<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        seed: u64,
        writer: BatchWriter,
        history: HistoryWriter,
    ) -> Self {
        Self {
            writer,
            history,
            plan,
            seed,
            timelines: FxHashMap::default(),
            unknown_timelines: Vec::new(),
            outstanding_count: 0,
            offered_count: 0,
            page: Box::new([0; PAGE_SIZE]),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.outstanding_count == 0
    }

    pub(super) fn get_commit_lsn(&self, index: TimelineIndex) -> Lsn {
        self.timelines
            .get(&index)
            .map_or(Lsn(0), |state| state.commit_lsn)
    }

    /// Returns whether `timeline` is open and its next record is part of the prefill.
    pub(super) fn needs_prefill(&self, timeline: &TimelinePlan) -> bool {
        self.timelines.get(&timeline.index).is_some_and(|state| {
            let generator = RecordGenerator::new(self.plan, timeline, state.content_seed);
            state.phase == Phase::Open
                && state.end_lsn < timeline.prefill_lsn
                && generator.get_record_end(state.end_lsn).is_some()
        })
    }

    /// Writes the history. It must precede each poll of the writer, which sends the appends: the
    /// checker can explain bytes only if the opening with their seed is in the file.
    pub(super) fn flush_history(&mut self) -> anyhow::Result<()> {
        if self.offered_count > 0 {
            self.history
                .record_entry(&Entry::Offered(std::mem::take(&mut self.offered_count)));
        }
        self.history.flush_entries()
    }

    pub(super) fn open_timeline(&mut self, now: Micros, timeline: &'a TimelinePlan) {
        self.timelines.entry(timeline.index).or_default().phase = Phase::Opening;
        self.outstanding_count += 1;
        self.start_election(now, timeline);
    }

    fn start_election(&mut self, now: Micros, timeline: &'a TimelinePlan) {
        match self.writer.open_timeline(timeline.id) {
            Ok(()) => {}
            Err(ClientError::Catalog(CatalogError::UnknownTimeline(_))) => {
                self.unknown_timelines.push(timeline)
            }
            Err(error) => {
                self.close_timeline(now, timeline, FailureCause::Error(error.to_string()))
            }
        }
    }

    /// Returns whether a timeline is still missing from the catalog.
    pub(super) fn retry_unknown_timelines(&mut self, now: Micros) -> bool {
        for timeline in std::mem::take(&mut self.unknown_timelines) {
            self.start_election(now, timeline);
        }
        !self.unknown_timelines.is_empty()
    }

    pub(super) fn offer_record(
        &mut self,
        now: Micros,
        timeline: &'a TimelinePlan,
        due_time: Micros,
    ) {
        let state = self.timelines.entry(timeline.index).or_default();
        match state.phase {
            Phase::Open => {
                let interval = self.plan.get_class(timeline).writer_restart_interval;
                let is_restart_due = interval
                    .is_some_and(|interval| state.opening_time + to_micros(interval) <= now);
                self.append_record(now, timeline, due_time);
                if is_restart_due {
                    self.close_timeline(now, timeline, FailureCause::Abandoned);
                    self.open_timeline(now, timeline);
                }
            }
            _ if state.records.len() >= MAX_WAITING_RECORDS => {
                self.offered_count += 1;
                self.record_failure(now, timeline, 1, FailureCause::Overflow);
            }
            phase => {
                state.records.push_back((due_time, Lsn(0)));
                self.outstanding_count += 1;
                if phase == Phase::Closed {
                    self.open_timeline(now, timeline);
                }
            }
        }
    }

    fn append_record(&mut self, now: Micros, timeline: &TimelinePlan, due_time: Micros) {
        let state = self.timelines.entry(timeline.index).or_default();
        let generator = RecordGenerator::new(self.plan, timeline, state.content_seed);
        let Some(record_end) = generator.get_record_end(state.end_lsn) else {
            return;
        };
        self.offered_count += 1;
        let byte_count = (record_end - state.end_lsn) as usize;
        // An overloaded writer must not spend its time on records that it cannot append.
        if !self.writer.has_capacity(timeline.id, byte_count) {
            return self.record_failure(now, timeline, 1, FailureCause::Overflow);
        }
        let mut record = Vec::with_capacity(byte_count);
        for frame in generator.iter_frames(state.end_lsn..record_end) {
            frame.encode_into(&mut self.page, &mut record);
        }
        let cause = match self.writer.append_data(timeline.id, record.into()) {
            Ok(end_lsn) => {
                state.end_lsn = end_lsn;
                state.records.push_back((due_time, end_lsn));
                self.outstanding_count += 1;
                return;
            }
            // The timeline failed right after it opened. The event that follows says why.
            Err(ClientError::NotOpen(_)) => {
                state.records.push_back((due_time, record_end));
                self.outstanding_count += 1;
                return;
            }
            Err(ClientError::Refused {
                refusal: Refusal::RetentionExceeded { .. },
                ..
            }) => FailureCause::Refused,
            Err(error) => FailureCause::Error(error.to_string()),
        };
        self.record_failure(now, timeline, 1, cause);
    }

    pub(super) fn handle_event(&mut self, now: Micros, id: TimelineId, event: WriterEvent) {
        let timeline = self
            .plan
            .find_timeline(id)
            .expect("the writer has only planned timelines");
        match event {
            WriterEvent::Opened { term, end_lsn } => {
                self.handle_opening(now, timeline, term, end_lsn)
            }
            WriterEvent::Committed { commit_lsn, .. } => {
                self.handle_commit(now, timeline, commit_lsn)
            }
            WriterEvent::Blocked(_) => self.record_failure(now, timeline, 0, FailureCause::Refused),
            WriterEvent::Failed(WriterError::Fenced { .. }) => {
                self.close_timeline(now, timeline, FailureCause::Fenced)
            }
            WriterEvent::Failed(error) => {
                self.close_timeline(now, timeline, FailureCause::Error(error.to_string()))
            }
        }
    }

    fn handle_opening(&mut self, now: Micros, timeline: &TimelinePlan, term: Term, end_lsn: Lsn) {
        let state = self.timelines.entry(timeline.index).or_default();
        let content_seed = mix_seed(self.seed ^ state.content_seed, timeline.index.into());
        let waiting = std::mem::take(&mut state.records);
        *state = TimelineState {
            phase: Phase::Open,
            content_seed,
            end_lsn,
            commit_lsn: end_lsn,
            opening_time: now,
            records: VecDeque::new(),
        };
        self.outstanding_count -= 1 + waiting.len();
        self.history.record_observation(
            now,
            timeline.index,
            Observation::Opened {
                term,
                end_lsn,
                content_seed,
            },
        );
        for (due_time, _) in waiting {
            self.append_record(now, timeline, due_time);
        }
    }

    fn handle_commit(&mut self, now: Micros, timeline: &TimelinePlan, commit_lsn: Lsn) {
        let state = self.timelines.entry(timeline.index).or_default();
        state.commit_lsn = commit_lsn;
        while let Some((due_time, end_lsn)) =
            state.records.pop_front_if(|record| record.1 <= commit_lsn)
        {
            self.outstanding_count -= 1;
            self.history.record_observation(
                now,
                timeline.index,
                Observation::Acknowledged {
                    end_lsn,
                    latency: now - due_time,
                },
            );
        }
        if state.records.is_empty() && self.plan.get_class(timeline).idle {
            state.phase = Phase::Closed;
            self.writer.close_timeline(timeline.id);
        }
    }

    /// Records each timeline whose oldest record has waited for at least `min_latency`.
    pub(super) fn record_long_waits(&mut self, now: Micros, min_latency: Micros) {
        for (&index, state) in &self.timelines {
            if let Some(&(due_time, _)) = state.records.front()
                && due_time + min_latency <= now
            {
                let latency = now - due_time;
                self.history.record_observation(
                    now,
                    index,
                    Observation::Unacknowledged { latency },
                );
            }
        }
    }

    /// Fails every election and record that is still in progress.
    pub(super) fn fail_outstanding(&mut self, now: Micros) {
        let timelines = self
            .timelines
            .iter()
            .filter(|(_, state)| state.phase == Phase::Opening || !state.records.is_empty());
        let timelines: Vec<_> = timelines
            .map(|(&index, _)| &self.plan.timelines[index as usize])
            .collect();
        for timeline in timelines {
            let error = format!(
                "not committed when the run ended: {}",
                self.writer.get_replica_errors(timeline.id)
            );
            self.close_timeline(now, timeline, FailureCause::Error(error));
        }
    }

    fn close_timeline(&mut self, now: Micros, timeline: &TimelinePlan, cause: FailureCause) {
        let state = self.timelines.entry(timeline.index).or_default();
        let record_count = std::mem::take(&mut state.records).len();
        let was_opening = std::mem::take(&mut state.phase) == Phase::Opening;
        self.outstanding_count -= record_count + usize::from(was_opening);
        self.writer.close_timeline(timeline.id);
        self.record_failure(now, timeline, record_count as u64, cause);
    }

    fn record_failure(
        &mut self,
        now: Micros,
        timeline: &TimelinePlan,
        record_count: u64,
        cause: FailureCause,
    ) {
        self.history.record_observation(
            now,
            timeline.index,
            Observation::AppendFailed(AppendFailure {
                record_count,
                cause,
            }),
        );
    }
}
