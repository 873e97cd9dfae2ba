//! Appends the records that are due, and records what becomes of each.

use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tokio::sync::watch;
use walbroker_catalog::{Catalog, CatalogError};
use walbroker_client::ClientError;
use walbroker_client::internal::RoutedWriter;
use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, Term, TimelineId};
use walbroker_page_core::PAGE_SIZE;

use super::plan::get_timeline_index;
use super::{Plan, RecordGenerator, TimelineIndex, TimelinePlan, mix_seed};
use crate::history::{
    AppendFailure, Entry, FailureCause, HistoryWriter, Micros, Observation, to_micros,
};

/// The limit on the records of one timeline that wait for its election. Further ones fail.
const MAX_WAITING_RECORDS: usize = 1 << 16;

/// The timelines whose state fits the processor's first cache.
const PREFETCH_COUNT: usize = 32;

/// Small records share allocations of this size.
const ARENA_BYTES: usize = 16 << 10;
const ARENA_PREFETCH_BYTES: usize = 512;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Closed,
    Opening,
    Open,
}

/// Everything that a record needs of its timeline, in two adjacent cache lines.
#[repr(align(128))]
struct TimelineState<'a> {
    id: TimelineId,
    phase: Phase,
    /// The records of the current session that are not due yet.
    remaining_record_count: u32,
    generator: RecordGenerator<'a>,
    end_lsn: Lsn,
    commit_lsn: Lsn,
    opening_time: Micros,
    /// The due time and end of each unacknowledged record. The end is set once it is appended.
    records: SmallVec<[(Micros, Lsn); 2]>,
}

/// The states of the timelines that this process writes.
struct TimelineStates<'a> {
    /// The position in `states` by the index in the plan.
    positions: Vec<u32>,
    states: Vec<TimelineState<'a>>,
}

impl<'a> Index<TimelineIndex> for TimelineStates<'a> {
    type Output = TimelineState<'a>;

    fn index(&self, index: TimelineIndex) -> &Self::Output {
        &self.states[self.positions[index as usize] as usize]
    }
}

impl IndexMut<TimelineIndex> for TimelineStates<'_> {
    fn index_mut(&mut self, index: TimelineIndex) -> &mut Self::Output {
        &mut self.states[self.positions[index as usize] as usize]
    }
}

/// The timelines of one writer process.
pub(super) struct Appender<'a> {
    pub(super) writer: RoutedWriter,
    /// `None` if the writer looks timelines up.
    catalog: Option<watch::Receiver<Arc<Catalog>>>,
    pub(super) history: HistoryWriter,
    /// Differs for each writer process of the run.
    seed: u64,
    timelines: TimelineStates<'a>,
    /// Timelines to open once this process's catalog has them.
    unknown_timelines: Vec<TimelineIndex>,
    /// Elections and records in progress.
    outstanding_count: usize,
    offered_count: u64,
    page: Box<[u8; PAGE_SIZE]>,
    record: Vec<u8>,
    arena: BytesMut,
}

impl<'a> Appender<'a> {
    pub(super) fn new(
        plan: &'a Plan,
        timelines: &[TimelineIndex],
        seed: u64,
        writer: RoutedWriter,
        catalog: Option<watch::Receiver<Arc<Catalog>>>,
        history: HistoryWriter,
    ) -> Self {
        let mut positions = vec![u32::MAX; plan.timelines.len()];
        let create_state = |(position, &index): (u32, &TimelineIndex)| {
            let timeline = &plan.timelines[index as usize];
            positions[index as usize] = position;
            TimelineState {
                id: timeline.id,
                phase: Phase::Closed,
                remaining_record_count: 0,
                generator: RecordGenerator::new(plan, timeline, 0),
                end_lsn: Lsn(0),
                commit_lsn: Lsn(0),
                opening_time: 0,
                records: SmallVec::new(),
            }
        };
        let states = (0..).zip(timelines).map(create_state).collect();
        Self {
            writer,
            catalog,
            history,
            seed,
            timelines: TimelineStates { positions, states },
            unknown_timelines: Vec::new(),
            outstanding_count: 0,
            offered_count: 0,
            page: Box::new([0; PAGE_SIZE]),
            record: Vec::new(),
            arena: BytesMut::new(),
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        self.outstanding_count == 0
    }

    pub(super) fn get_outstanding_count(&self) -> usize {
        self.outstanding_count
    }

    pub(super) fn get_commit_lsn(&self, index: TimelineIndex) -> Lsn {
        self.timelines[index].commit_lsn
    }

    /// Returns whether `timeline` is open and its next record is part of the prefill.
    pub(super) fn needs_prefill(&self, timeline: &TimelinePlan) -> bool {
        let state = &self.timelines[timeline.index];
        state.phase == Phase::Open
            && state.end_lsn < timeline.prefill_lsn
            && state.generator.get_record_end(state.end_lsn).is_some()
    }

    /// Loads the state of `timelines` in one pass, so that their cache misses overlap.
    pub(super) fn prefetch_timelines(&self, timelines: impl Iterator<Item = TimelineIndex>) {
        timelines.for_each(|index| prefetch_object(&self.timelines[index]));
    }

    /// Offers each record of `records`, given by its due time and its timeline. Each timeline's are in order.
    pub(super) fn offer_records(&mut self, now: Micros, records: &[(Micros, TimelineIndex)]) {
        if let Some(&(due_time, _)) = records.iter().min() {
            self.history.record_entry(&Entry::OfferLag {
                time: now,
                lag: now - due_time,
                record_count: records.len() as u64,
            });
        }
        for records in records.chunks(PREFETCH_COUNT) {
            let timelines = records.iter().map(|record| record.1);
            self.prefetch_timelines(timelines.clone());
            (self.writer).prefetch_timelines(timelines.map(|index| self.timelines[index].id));
            for &(due_time, index) in records {
                let state = &mut self.timelines[index];
                state.remaining_record_count = (state.remaining_record_count.checked_sub(1))
                    .unwrap_or(state.generator.class.get_session_record_count() - 1);
                self.offer_record(now, index, due_time);
            }
        }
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

    pub(super) fn open_timeline(&mut self, now: Micros, index: TimelineIndex) {
        self.timelines[index].phase = Phase::Opening;
        self.outstanding_count += 1;
        self.start_election(now, index);
    }

    fn start_election(&mut self, now: Micros, index: TimelineIndex) {
        // A gateway would call a timeline unknown whose creation is still in progress.
        let id = self.timelines[index].id;
        let lookup = (self.catalog.as_ref()).map_or(Ok(()), |catalog| {
            catalog.borrow().require_timeline(id).map(drop)
        });
        match lookup
            .map_err(Into::into)
            .and_then(|()| self.writer.open_timeline(id))
        {
            Ok(()) => {}
            Err(ClientError::Catalog(CatalogError::UnknownTimeline(_))) => {
                self.unknown_timelines.push(index)
            }
            Err(error) => self.close_timeline(now, index, FailureCause::Error(error.to_string())),
        }
    }

    /// Returns whether a timeline is still missing from the catalog.
    pub(super) fn retry_unknown_timelines(&mut self, now: Micros) -> bool {
        for index in std::mem::take(&mut self.unknown_timelines) {
            self.start_election(now, index);
        }
        !self.unknown_timelines.is_empty()
    }

    pub(super) fn offer_record(&mut self, now: Micros, index: TimelineIndex, due_time: Micros) {
        let state = &mut self.timelines[index];
        match state.phase {
            Phase::Open => {
                let interval = state.generator.class.writer_restart_interval;
                let is_restart_due = interval
                    .is_some_and(|interval| state.opening_time + to_micros(interval) <= now);
                self.append_record(now, index, due_time);
                if is_restart_due {
                    self.close_timeline(now, index, FailureCause::Abandoned);
                    self.open_timeline(now, index);
                }
            }
            _ if state.records.len() >= MAX_WAITING_RECORDS => {
                self.offered_count += 1;
                self.record_failure(now, index, 1, FailureCause::Overflow);
            }
            phase => {
                state.records.push((due_time, Lsn(0)));
                self.outstanding_count += 1;
                if phase == Phase::Closed {
                    self.open_timeline(now, index);
                }
            }
        }
    }

    fn append_record(&mut self, now: Micros, index: TimelineIndex, due_time: Micros) {
        let state = &mut self.timelines[index];
        let generator = state.generator;
        let Some(record_end) = generator.get_record_end(state.end_lsn) else {
            return;
        };
        self.offered_count += 1;
        let byte_count = (record_end - state.end_lsn) as usize;
        // An overloaded writer must not spend its time on records that it cannot append.
        if !self.writer.has_capacity(state.id, byte_count) {
            return self.record_failure(now, index, 1, FailureCause::Overflow);
        }
        let range = state.end_lsn..record_end;
        let record = self.encode_record(generator, range);
        let state = &mut self.timelines[index];
        let cause = match self.writer.append_data(state.id, record) {
            Ok(end_lsn) => {
                state.end_lsn = end_lsn;
                state.records.push((due_time, end_lsn));
                self.outstanding_count += 1;
                return;
            }
            // The timeline failed right after it opened. The event that follows says why.
            Err(ClientError::NotOpen(_)) => {
                state.records.push((due_time, record_end));
                self.outstanding_count += 1;
                return;
            }
            Err(ClientError::Refused {
                refusal: Refusal::RetentionExceeded { .. },
                ..
            }) => FailureCause::Refused,
            Err(error) => FailureCause::Error(error.to_string()),
        };
        self.record_failure(now, index, 1, cause);
    }

    fn encode_record(&mut self, generator: RecordGenerator<'_>, range: Range<Lsn>) -> Bytes {
        let byte_count = (range.end - range.start) as usize;
        self.record.clear();
        self.record.reserve(byte_count);
        for frame in generator.iter_frames(range) {
            frame.encode_into(&mut self.page, &mut self.record);
        }
        if byte_count > ARENA_BYTES / 4 {
            return std::mem::take(&mut self.record).into();
        }
        if self.arena.capacity() < byte_count {
            self.arena = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.arena.extend_from_slice(&self.record);
        let spare_capacity = self.arena.spare_capacity_mut();
        prefetch_object(&spare_capacity[..spare_capacity.len().min(ARENA_PREFETCH_BYTES)]);
        self.arena.split().freeze()
    }

    pub(super) fn handle_event(&mut self, now: Micros, id: TimelineId, event: WriterEvent) {
        let index = get_timeline_index(id);
        match event {
            WriterEvent::Opened { term, end_lsn } => self.handle_opening(now, index, term, end_lsn),
            WriterEvent::Committed { commit_lsn, .. } => self.handle_commit(now, index, commit_lsn),
            WriterEvent::Blocked(_) => self.record_failure(now, index, 0, FailureCause::Refused),
            WriterEvent::Failed(WriterError::Fenced { .. }) => {
                self.close_timeline(now, index, FailureCause::Fenced)
            }
            WriterEvent::Failed(error) => {
                self.close_timeline(now, index, FailureCause::Error(error.to_string()))
            }
        }
    }

    fn handle_opening(&mut self, now: Micros, index: TimelineIndex, term: Term, end_lsn: Lsn) {
        let state = &mut self.timelines[index];
        let content_seed = mix_seed(self.seed ^ state.generator.content_seed, index.into());
        let waiting = std::mem::take(&mut state.records);
        state.generator.content_seed = content_seed;
        (state.phase, state.opening_time) = (Phase::Open, now);
        (state.end_lsn, state.commit_lsn) = (end_lsn, end_lsn);
        self.outstanding_count -= 1 + waiting.len();
        self.history.record_observation(
            now,
            index,
            Observation::Opened {
                term,
                end_lsn,
                content_seed,
            },
        );
        for (due_time, _) in waiting {
            self.append_record(now, index, due_time);
        }
    }

    fn handle_commit(&mut self, now: Micros, index: TimelineIndex, commit_lsn: Lsn) {
        let state = &mut self.timelines[index];
        state.commit_lsn = commit_lsn;
        let committed_count = (state.records).partition_point(|record| record.1 <= commit_lsn);
        for (due_time, end_lsn) in state.records.drain(..committed_count) {
            self.outstanding_count -= 1;
            self.history.record_observation(
                now,
                index,
                Observation::Acknowledged {
                    end_lsn,
                    latency: now - due_time,
                },
            );
        }
        if state.records.is_empty()
            && state.generator.class.idle
            && state.remaining_record_count == 0
        {
            state.phase = Phase::Closed;
            self.writer.close_timeline(state.id);
        }
    }

    /// Records each timeline whose oldest record has waited for at least `min_latency`.
    pub(super) fn record_long_waits(&mut self, now: Micros, min_latency: Micros) {
        for state in &self.timelines.states {
            if let Some(&(due_time, _)) = state.records.first()
                && due_time + min_latency <= now
            {
                let latency = now - due_time;
                self.history.record_observation(
                    now,
                    get_timeline_index(state.id),
                    Observation::Unacknowledged { latency },
                );
            }
        }
    }

    /// Fails every election and record that is still in progress.
    pub(super) fn fail_outstanding(&mut self, now: Micros) {
        let timelines: Vec<_> = (self.timelines.states.iter())
            .filter(|state| state.phase == Phase::Opening || !state.records.is_empty())
            .map(|state| state.id)
            .collect();
        for id in timelines {
            let error = format!(
                "not committed when the run ended: {}",
                self.writer.explain_delay(id)
            );
            self.close_timeline(now, get_timeline_index(id), FailureCause::Error(error));
        }
    }

    fn close_timeline(&mut self, now: Micros, index: TimelineIndex, cause: FailureCause) {
        let state = &mut self.timelines[index];
        let record_count = std::mem::take(&mut state.records).len();
        let was_opening = std::mem::take(&mut state.phase) == Phase::Opening;
        self.outstanding_count -= record_count + usize::from(was_opening);
        self.writer.close_timeline(state.id);
        self.record_failure(now, index, record_count as u64, cause);
    }

    fn record_failure(
        &mut self,
        now: Micros,
        index: TimelineIndex,
        record_count: u64,
        cause: FailureCause,
    ) {
        self.history.record_observation(
            now,
            index,
            Observation::AppendFailed(AppendFailure {
                record_count,
                cause,
            }),
        );
    }
}
