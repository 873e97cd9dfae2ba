//! The uncommitted appends of a gateway's client, and what their results mean. It does no I/O.
//!
//! Invariant: `commit_lsn` advances only by a success of the bytes that start at or below it. After
//! any doubt, a timeline sends everything from `commit_lsn` again, and the gateway compares it.

use std::collections::VecDeque;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashMap;
use slab::Slab;
use walbroker_client_core::writer::{MAX_BUFFER_BYTES, WriterEvent};
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Lsn, Term, TimelineId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{AppendBatch, AppendRequest, AppendResults};

/// A timeline accepts appends while it has fewer uncommitted bytes than this.
const MAX_TIMELINE_BYTES: u64 = 8 << 20;
/// In the last third of the buffer, a timeline may hold only this fraction of what is free, or one
/// append. Timelines that cannot commit therefore leave space for the others.
const FREE_BUFFER_DIVISOR: u64 = 64;
/// A batch ends with the append that reaches this cost.
const MAX_BATCH_COST: usize = 256 << 10;
/// What a timeline sends before the next one's turn.
const TURN_COST: usize = 64 << 10;
/// The encoded size of an append without its data, rounded up.
const APPEND_COST: usize = 80;

#[derive(Debug)]
struct TimelineBuffer {
    id_text: String,
    term: Term,
    commit_lsn: Lsn,
    end_lsn: Lsn,
    /// Contiguous from `commit_lsn` to `end_lsn`.
    chunks: VecDeque<Bytes>,
    /// The chunks that the current attempt has sent, and their end.
    sent_count: usize,
    sent_lsn: Lsn,
    /// Changes whenever the timeline starts over. Results of an earlier attempt are ignored.
    attempt: u64,
    /// Whether it is in `unsent_timelines` or `delayed_timelines`.
    is_queued: bool,
    /// Whether it had uncommitted bytes at the last search for stalled timelines, and no commit since.
    was_pending: bool,
    last_failure: Option<Box<Failure>>,
}

#[derive(Debug)]
struct SentAppend {
    timeline: TimelineId,
    attempt: u64,
    lsn: Lsn,
}

/// What [`AppendBuffer::handle_results`] has found.
#[derive(Debug, Default)]
pub(super) struct Outcomes {
    pub(super) events: Vec<(TimelineId, WriterEvent)>,
    /// These timelines are closed.
    pub(super) failures: Vec<(TimelineId, Failure)>,
    pub(super) has_unavailable_timeline: bool,
}

#[derive(Debug, Default)]
pub(super) struct AppendBuffer {
    timelines: FxHashMap<TimelineId, TimelineBuffer>,
    /// The appends of the current session that have no result, by their id.
    sent_appends: Slab<SentAppend>,
    unsent_timelines: VecDeque<TimelineId>,
    /// They have had a transient failure, and wait for [`Self::release_delayed_timelines`].
    delayed_timelines: Vec<TimelineId>,
    last_attempt: u64,
    buffered_bytes: u64,
}

impl TimelineBuffer {
    fn restart_attempt(&mut self, last_attempt: &mut u64) {
        *last_attempt += 1;
        (self.attempt, self.sent_count, self.sent_lsn) = (*last_attempt, 0, self.commit_lsn);
    }
}

impl AppendBuffer {
    pub(super) fn add_timeline(&mut self, timeline: TimelineId, term: Term, end_lsn: Lsn) {
        self.last_attempt += 1;
        let buffer = TimelineBuffer {
            id_text: timeline.to_string(),
            term,
            commit_lsn: end_lsn,
            end_lsn,
            chunks: VecDeque::new(),
            sent_count: 0,
            sent_lsn: end_lsn,
            attempt: self.last_attempt,
            is_queued: false,
            was_pending: false,
            last_failure: None,
        };
        self.timelines.insert(timeline, buffer);
    }

    pub(super) fn remove_timeline(&mut self, timeline: TimelineId) {
        if let Some(buffer) = self.timelines.remove(&timeline) {
            self.buffered_bytes -= buffer.end_lsn - buffer.commit_lsn;
        }
    }

    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.buffered_bytes
    }

    pub(super) fn get_timeline_bytes(&self, timeline: TimelineId) -> u64 {
        self.timelines
            .get(&timeline)
            .map_or(0, |buffer| buffer.end_lsn - buffer.commit_lsn)
    }

    pub(super) fn find_failure(&self, timeline: TimelineId) -> Option<&Failure> {
        self.timelines.get(&timeline)?.last_failure.as_deref()
    }

    pub(super) fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        if self.buffered_bytes < MAX_TIMELINE_BYTES {
            return true;
        }
        let timeline_bytes = self.get_timeline_bytes(timeline);
        let free_bytes = MAX_BUFFER_BYTES.saturating_sub(self.buffered_bytes);
        if free_bytes > MAX_BUFFER_BYTES / 3 {
            timeline_bytes < MAX_TIMELINE_BYTES
        } else if timeline_bytes == 0 {
            byte_count as u64 <= free_bytes
        } else {
            timeline_bytes + byte_count as u64 <= free_bytes / FREE_BUFFER_DIVISOR
        }
    }

    /// Returns the LSN at which `data` ends, or `None` if `timeline` is not open.
    pub(super) fn append_data(&mut self, timeline: TimelineId, mut data: Bytes) -> Option<Lsn> {
        let buffer = self.timelines.get_mut(&timeline)?;
        self.buffered_bytes += data.len() as u64;
        buffer.end_lsn = buffer.end_lsn + data.len() as u64;
        while !data.is_empty() {
            buffer
                .chunks
                .push_back(data.split_to(data.len().min(MAX_CHUNK_BYTES)));
        }
        if !std::mem::replace(&mut buffer.is_queued, true) {
            self.unsent_timelines.push_back(timeline);
        }
        Some(buffer.end_lsn)
    }

    pub(super) fn has_unsent_timelines(&self) -> bool {
        !self.unsent_timelines.is_empty()
    }

    pub(super) fn has_delayed_timelines(&self) -> bool {
        !self.delayed_timelines.is_empty()
    }

    pub(super) fn is_awaiting_results(&self) -> bool {
        !self.sent_appends.is_empty()
    }

    /// Returns a timeline that has waited for a commit since the previous call. It is a random one,
    /// because some may have lost their replicas.
    pub(super) fn select_stalled_timeline(&mut self) -> Option<TimelineId> {
        let timelines = self.timelines.iter_mut().filter_map(|(&timeline, buffer)| {
            std::mem::replace(&mut buffer.was_pending, !buffer.chunks.is_empty())
                .then_some(timeline)
        });
        Vec::from_iter(timelines).choose(&mut rand::rng()).copied()
    }

    pub(super) fn release_delayed_timelines(&mut self) {
        self.unsent_timelines
            .extend(self.delayed_timelines.drain(..));
    }

    /// Returns the next appends to send, in turns among the timelines.
    pub(super) fn take_batch(&mut self) -> AppendBatch {
        let (mut appends, mut cost) = (Vec::new(), 0);
        while cost < MAX_BATCH_COST
            && let Some(timeline) = self.unsent_timelines.pop_front()
        {
            let Some(buffer) = self.timelines.get_mut(&timeline) else {
                continue;
            };
            let turn_end = cost + TURN_COST;
            while cost < turn_end
                && let Some(data) = buffer.chunks.get(buffer.sent_count)
            {
                let (attempt, lsn) = (buffer.attempt, buffer.sent_lsn);
                appends.push(AppendRequest {
                    timeline: buffer.id_text.clone(),
                    term: buffer.term.0,
                    lsn: lsn.0,
                    data: data.clone(),
                    id: self.sent_appends.insert(SentAppend {
                        timeline,
                        attempt,
                        lsn,
                    }) as u64,
                });
                cost += APPEND_COST + data.len();
                (buffer.sent_count, buffer.sent_lsn) =
                    (buffer.sent_count + 1, lsn + data.len() as u64);
            }
            buffer.is_queued = buffer.sent_count < buffer.chunks.len();
            self.unsent_timelines
                .extend(buffer.is_queued.then_some(timeline));
        }
        AppendBatch { appends }
    }

    /// Forgets the appends of a session that has ended, so that the next one sends them again.
    pub(super) fn restart_session(&mut self) {
        self.sent_appends.clear();
        self.unsent_timelines.clear();
        self.delayed_timelines.clear();
        for (&timeline, buffer) in &mut self.timelines {
            buffer.restart_attempt(&mut self.last_attempt);
            buffer.is_queued = !buffer.chunks.is_empty();
            self.unsent_timelines
                .extend(buffer.is_queued.then_some(timeline));
        }
    }

    pub(super) fn handle_results(&mut self, results: AppendResults) -> Outcomes {
        let mut outcomes = Outcomes::default();
        outcomes.events.reserve(results.committed_ids.len());
        for id in results.committed_ids {
            self.handle_result(id, Ok(()), &mut outcomes);
        }
        for failure in results.failures {
            self.handle_result(failure.id, Err(failure.into()), &mut outcomes);
        }
        outcomes
    }

    fn handle_result(&mut self, id: u64, result: Result<(), Failure>, outcomes: &mut Outcomes) {
        let Some(SentAppend {
            timeline,
            attempt,
            lsn,
        }) = self.sent_appends.try_remove(id as usize)
        else {
            return;
        };
        let Some(buffer) = self
            .timelines
            .get_mut(&timeline)
            .filter(|buffer| buffer.attempt == attempt)
        else {
            return;
        };
        match result {
            Ok(()) if lsn == buffer.commit_lsn => {
                let chunk = buffer
                    .chunks
                    .pop_front()
                    .expect("a sent append is buffered");
                self.buffered_bytes -= chunk.len() as u64;
                (buffer.commit_lsn, buffer.last_failure) = (lsn + chunk.len() as u64, None);
                (buffer.sent_count, buffer.was_pending) = (buffer.sent_count - 1, false);
                let (term, commit_lsn) = (buffer.term, buffer.commit_lsn);
                outcomes
                    .events
                    .push((timeline, WriterEvent::Committed { term, commit_lsn }));
            }
            Err(failure) if lsn == buffer.commit_lsn && !failure.reason.is_transient() => {
                self.remove_timeline(timeline);
                outcomes.failures.push((timeline, failure));
            }
            // It is transient, or has overtaken the result of an earlier append.
            result => {
                let failure = result.err();
                outcomes.has_unavailable_timeline |= failure
                    .as_ref()
                    .is_some_and(|failure| failure.reason == Reason::Unavailable);
                buffer.last_failure = failure.map(Box::new);
                buffer.restart_attempt(&mut self.last_attempt);
                if !std::mem::replace(&mut buffer.is_queued, true) {
                    self.delayed_timelines.push(timeline);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

    /// Returns a buffer that has sent `ab` at LSN 10 and `cde` at LSN 12, with their ids.
    fn send_two_appends() -> (AppendBuffer, [u64; 2]) {
        let mut buffer = AppendBuffer::default();
        buffer.add_timeline(TIMELINE, Term(3), Lsn(10));
        assert_eq!(buffer.append_data(TIMELINE, "ab".into()), Some(Lsn(12)));
        assert_eq!(buffer.append_data(TIMELINE, "cde".into()), Some(Lsn(15)));
        let appends = buffer.take_batch().appends;
        (buffer, [appends[0].id, appends[1].id])
    }

    fn take_lsns(buffer: &mut AppendBuffer) -> Vec<u64> {
        buffer.release_delayed_timelines();
        buffer
            .take_batch()
            .appends
            .iter()
            .map(|append| append.lsn)
            .collect()
    }

    fn deliver_result(buffer: &mut AppendBuffer, id: u64, reason: Option<Reason>) -> Outcomes {
        let failure = reason.map(|reason| Failure::new(reason, "").into_append_failure(id));
        buffer.handle_results(AppendResults {
            committed_ids: Vec::from_iter(reason.is_none().then_some(id)),
            failures: Vec::from_iter(failure),
        })
    }

    #[test]
    fn new_session_repeats_exactly_the_appends_without_a_success() {
        let (mut buffer, ids) = send_two_appends();
        let (term, commit_lsn) = (Term(3), Lsn(12));
        let events = deliver_result(&mut buffer, ids[0], None).events;
        assert_eq!(
            events,
            [(TIMELINE, WriterEvent::Committed { term, commit_lsn })]
        );
        buffer.restart_session();
        assert_eq!(take_lsns(&mut buffer), [12]);
        assert_eq!(buffer.get_buffered_bytes(), 3);
    }

    #[test]
    fn success_of_a_later_append_commits_nothing_before_it() {
        let (mut buffer, ids) = send_two_appends();
        assert_eq!(deliver_result(&mut buffer, ids[1], None).events, []);
        assert_eq!(take_lsns(&mut buffer), [10, 12]);
    }

    #[test]
    fn only_a_permanent_failure_of_the_first_append_closes_the_timeline() {
        let (mut buffer, ids) = send_two_appends();
        assert_eq!(
            deliver_result(&mut buffer, ids[0], Some(Reason::Overloaded)).failures,
            []
        );
        assert_eq!(
            deliver_result(&mut buffer, ids[1], Some(Reason::AfterEnd)).failures,
            []
        );
        assert_eq!(take_lsns(&mut buffer), [10, 12]);

        let (mut buffer, ids) = send_two_appends();
        assert_eq!(
            deliver_result(&mut buffer, ids[0], Some(Reason::Fenced))
                .failures
                .len(),
            1
        );
        assert_eq!(
            (buffer.get_buffered_bytes(), take_lsns(&mut buffer)),
            (0, vec![])
        );
    }

    #[test]
    fn timeline_is_stalled_only_without_a_commit_between_two_searches() {
        let (mut buffer, ids) = send_two_appends();
        assert_eq!(buffer.select_stalled_timeline(), None);
        deliver_result(&mut buffer, ids[0], None);
        assert_eq!(buffer.select_stalled_timeline(), None);
        assert_eq!(buffer.select_stalled_timeline(), Some(TIMELINE));
        deliver_result(&mut buffer, ids[1], None);
        buffer.select_stalled_timeline();
        assert_eq!(buffer.select_stalled_timeline(), None);
    }

    #[test]
    fn result_of_an_earlier_opening_is_ignored() {
        let (mut buffer, ids) = send_two_appends();
        buffer.remove_timeline(TIMELINE);
        buffer.add_timeline(TIMELINE, Term(4), Lsn(10));
        buffer.append_data(TIMELINE, "xy".into());
        assert_eq!(take_lsns(&mut buffer), [10]);
        assert_eq!(deliver_result(&mut buffer, ids[0], None).events, []);
    }
}
