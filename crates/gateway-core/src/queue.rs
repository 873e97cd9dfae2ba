//! The requests of one timeline, and the opening that serves them.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use rustc_hash::FxHashSet;
use walbroker_catalog::TimelineSpec;
use walbroker_client_core::writer::{Delegation, WriterError, WriterEvent};
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Instant, Lsn, TenantId, Term, TimelineId};

use crate::{Driver, Rejection, Reply, Request};

/// An idle timeline keeps the memory for this many requests.
const IDLE_CAPACITY: usize = 4;

#[derive(Clone, Copy, Debug)]
enum Opening {
    Closed,
    /// For the first `Open` request, or if it is a resumption, for the first waiting append.
    Electing(Delegation),
    Open {
        writer_term: Term,
        commit_lsn: Lsn,
        end_lsn: Lsn,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum ReadState {
    Idle,
    Started,
    /// It has seen a tick. Only then are appends deferred, because that visits every waiting one.
    Slow,
}

/// An append.
#[derive(Debug)]
struct Entry<W> {
    term: Term,
    /// `lsn` and `data` exclude the prefix that has been compared with the committed log.
    lsn: Lsn,
    data: Bytes,
    waiter: W,
    /// Whether the last election started after the request arrived. Only then does the opening know
    /// every byte that the client may have committed through another gateway.
    precedes_election: bool,
}

/// What the first waiting append needs next.
enum Step<E> {
    Submit(Bytes),
    Compare(Lsn),
    Defer,
    Resume(Term),
    Finish(Result<Reply, Rejection<E>>),
    Wait,
}

#[derive(Debug)]
pub(crate) struct TimelineQueue<W> {
    id: TimelineId,
    pub(crate) tenant: TenantId,
    /// Rises when a comparison finds expired bytes.
    start_lsn: Lsn,
    opening: Opening,
    /// The highest term that the replicas have reported.
    known_term: Term,
    /// The `Open` requests, each with its `previous_term`. They precede all appends, because the backlog
    /// of a writer must not delay its successor.
    open_requests: VecDeque<(Option<Term>, W)>,
    /// Whether the election of an `Open` request has ended without an opening since the appends last
    /// made progress. The next one waits for that progress, so that failing requests cannot starve them.
    has_failed_opening: bool,
    /// The appends that are in the writer, and end at the opening's `end_lsn`.
    submitted: VecDeque<Entry<W>>,
    /// The appends that wait for a slow read, which may need the object store. Those of other calls
    /// than `deferred_call_ids` can overtake them.
    deferred: VecDeque<Entry<W>>,
    deferred_call_ids: FxHashSet<usize>,
    /// The later appends. They leave only at the front, so that no removal moves the others.
    waiting: VecDeque<Entry<W>>,
    read_state: ReadState,
    /// Whether no request has succeeded since the last interruption. A second one fails the requests,
    /// so that two gateways with requests of one client cannot preempt each other indefinitely.
    is_interrupted: bool,
    /// Whether the sequencer lists it among those that wait for capacity.
    pub(crate) is_blocked: bool,
    /// The last commit, comparison or first request.
    pub(crate) progress_time: Instant,
}

impl<W> TimelineQueue<W> {
    pub(crate) fn new(spec: &TimelineSpec) -> Self {
        Self {
            id: spec.id,
            tenant: spec.tenant,
            start_lsn: spec.start_lsn,
            opening: Opening::Closed,
            known_term: Term(0),
            open_requests: VecDeque::new(),
            has_failed_opening: false,
            submitted: VecDeque::new(),
            deferred: VecDeque::new(),
            deferred_call_ids: FxHashSet::default(),
            waiting: VecDeque::new(),
            read_state: ReadState::Idle,
            is_interrupted: false,
            is_blocked: false,
            progress_time: Instant::ZERO,
        }
    }

    pub(crate) fn has_requests(&self) -> bool {
        self.has_appends() || !self.open_requests.is_empty()
    }

    fn has_appends(&self) -> bool {
        !(self.submitted.is_empty() && self.waiting.is_empty() && self.deferred.is_empty())
    }

    pub(crate) fn is_unused(&self) -> bool {
        !self.has_requests() && matches!(self.opening, Opening::Closed)
    }

    pub(crate) fn needs_advance(&self) -> bool {
        !self.waiting.is_empty() || !self.open_requests.is_empty() || self.is_unused()
    }

    /// Returns whether the request may be able to start.
    pub(crate) fn push_request(&mut self, now: Instant, request: Request, waiter: W) -> bool {
        if !self.has_requests() {
            self.progress_time = now;
        }
        match request {
            Request::Open { previous_term } => {
                self.open_requests.push_back((previous_term, waiter));
                self.open_requests.len() == 1
            }
            Request::Append { term, lsn, data } => {
                self.waiting.push_back(Entry {
                    term,
                    lsn,
                    data,
                    waiter,
                    precedes_election: false,
                });
                self.waiting.len() == 1
            }
        }
    }

    /// Returns false if the next append waits for the writer's capacity.
    ///
    /// A cancelled request ends its election, which could interrupt its client at another gateway.
    pub(crate) fn start_requests<D: Driver<Waiter = W>>(&mut self, driver: &mut D) -> bool {
        self.start_open_requests(driver);
        let has_capacity = self.start_appends(driver);
        // The end of an append can release an `Open` request.
        self.start_open_requests(driver);
        has_capacity
    }

    fn start_appends<D: Driver<Waiter = W>>(&mut self, driver: &mut D) -> bool {
        while let Some(entry) = self.waiting.front() {
            if driver.is_cancelled(&entry.waiter) {
                self.waiting.pop_front();
                if matches!(self.opening, Opening::Electing(Delegation::Resume(_))) {
                    self.close_opening(driver);
                    self.start_open_requests(driver);
                }
                continue;
            }
            match self.select_step(driver, entry) {
                Step::Submit(data) => match driver.append_data(self.id, &data) {
                    Ok(true) => self.record_submission(data.len()),
                    Ok(false) => return false,
                    Err(error) => self.fail_requests(driver, &Rejection::Driver(error)),
                },
                Step::Compare(commit_lsn) => self.start_comparison(driver, commit_lsn),
                Step::Defer => {
                    self.deferred_call_ids
                        .insert(driver.get_call_id(&entry.waiter));
                    self.deferred.extend(self.waiting.pop_front());
                }
                Step::Resume(term) => self.start_election(driver, Delegation::Resume(term)),
                Step::Finish(result) => self.finish_append(driver, result),
                Step::Wait => break,
            }
        }
        true
    }

    fn start_open_requests(&mut self, driver: &mut impl Driver<Waiter = W>) {
        self.has_failed_opening &= self.has_appends();
        while let Some((previous_term, waiter)) = self.open_requests.front() {
            if driver.is_cancelled(waiter) {
                self.open_requests.pop_front();
                if let Opening::Electing(Delegation::Open | Delegation::OpenAfter(_)) = self.opening
                {
                    self.has_failed_opening = self.has_appends();
                    self.close_opening(driver);
                }
                continue;
            }
            match (self.opening, *previous_term) {
                (Opening::Electing(_), _) => break,
                // A quorum has followed `writer_term`, so an election could only interrupt that writer.
                (Opening::Open { writer_term, .. }, Some(term)) if term < writer_term => {
                    let error = WriterError::Fenced { term: writer_term };
                    self.finish_open_request(driver, Err(Rejection::Writer(error)));
                }
                _ if self.has_failed_opening => break,
                (_, term) => self
                    .start_election(driver, term.map_or(Delegation::Open, Delegation::OpenAfter)),
            }
        }
    }

    fn select_step<D: Driver<Waiter = W>>(&self, driver: &D, entry: &Entry<W>) -> Step<D::Error> {
        let reject = |rejection| Step::Finish(Err(rejection));
        let (term, lsn, start_lsn) = (entry.term, entry.lsn, self.start_lsn);
        let has_deferred = !self.deferred.is_empty();
        match self.opening {
            Opening::Electing(_) => return Step::Wait,
            _ if has_deferred
                && (self.deferred_call_ids).contains(&driver.get_call_id(&entry.waiter)) =>
            {
                return Step::Defer;
            }
            _ if lsn < start_lsn => return reject(Rejection::BeforeStart { start_lsn }),
            Opening::Open {
                writer_term,
                commit_lsn,
                end_lsn,
            } if term <= writer_term => {
                if term < writer_term {
                    return reject(Rejection::Writer(WriterError::Fenced { term: writer_term }));
                } else if lsn == end_lsn && !entry.data.is_empty() {
                    return Step::Submit(entry.data.clone());
                } else if lsn <= commit_lsn && entry.data.is_empty() {
                    return Step::Finish(Ok(Reply::Committed));
                } else if lsn < commit_lsn && self.read_state == ReadState::Idle {
                    return Step::Compare(commit_lsn);
                } else if lsn < commit_lsn && self.read_state == ReadState::Slow {
                    return Step::Defer;
                } else if lsn > end_lsn && has_deferred {
                    // The suffix of a deferred append may fill the gap.
                    return Step::Defer;
                } else if lsn <= end_lsn || !self.submitted.is_empty() {
                    return Step::Wait;
                } else if entry.precedes_election {
                    return reject(Rejection::AfterEnd { end_lsn });
                }
            }
            Opening::Open { .. } | Opening::Closed => {}
        }
        if !self.submitted.is_empty() {
            return Step::Wait;
        }
        Step::Resume(term)
    }

    fn record_submission(&mut self, byte_count: usize) {
        self.submitted.extend(self.waiting.pop_front());
        if let Opening::Open { end_lsn, .. } = &mut self.opening {
            *end_lsn = *end_lsn + byte_count as u64;
        }
    }

    fn start_election(&mut self, driver: &mut impl Driver<Waiter = W>, delegation: Delegation) {
        self.close_opening(driver);
        for entry in &mut self.waiting {
            entry.precedes_election = true;
        }
        match driver.open_timeline(self.id, delegation, self.known_term) {
            Ok(()) => self.opening = Opening::Electing(delegation),
            Err(error) => self.fail_requests(driver, &Rejection::Driver(error)),
        }
    }

    /// Reads the committed part of the first waiting append, and of those that continue it.
    fn start_comparison(&mut self, driver: &mut impl Driver<Waiter = W>, commit_lsn: Lsn) {
        let mut range = None;
        for &Entry { lsn, ref data, .. } in &self.waiting {
            let range = range.get_or_insert(lsn..lsn);
            let limit_lsn = commit_lsn.min(range.start + MAX_CHUNK_BYTES as u64);
            if lsn != range.end || lsn >= limit_lsn {
                break;
            }
            range.end = limit_lsn.min(lsn + data.len() as u64);
        }
        self.read_state = ReadState::Started;
        driver.start_read(self.id, range.expect("an append waits"));
    }

    pub(crate) fn mark_read_slow(&mut self) {
        if self.read_state == ReadState::Started {
            self.read_state = ReadState::Slow;
        }
    }

    /// Committed bytes never change, so the result is valid whatever has happened since the read began.
    pub(crate) fn handle_read<D: Driver<Waiter = W>>(
        &mut self,
        now: Instant,
        driver: &mut D,
        mut log_lsn: Lsn,
        result: Result<Bytes, Rejection<D::Error>>,
    ) {
        self.read_state = ReadState::Idle;
        self.restore_deferred();
        let mut log = match result {
            Ok(log) => log,
            // `select_step` then rejects only the appends that start below it.
            Err(Rejection::BeforeStart { start_lsn }) if start_lsn > log_lsn => {
                self.start_lsn = self.start_lsn.max(start_lsn);
                return;
            }
            Err(rejection) => return self.fail_comparison(driver, log_lsn, &rejection),
        };
        // A deposed writer must get `Fenced`, and no mismatch with its successor's bytes.
        let Opening::Open { writer_term, .. } = self.opening else {
            return;
        };
        let mut matched_entries = Vec::new();
        while let Some(Entry {
            term, lsn, data, ..
        }) = self.waiting.front_mut()
            && *term == writer_term
            && *lsn == log_lsn
            && !log.is_empty()
        {
            let expected = log.split_to(log.len().min(data.len()));
            let mismatch = expected
                .iter()
                .zip(&*data)
                .position(|(left, right)| left != right);
            (log_lsn, self.progress_time) = (log_lsn + expected.len() as u64, now);
            if let Some(offset) = mismatch {
                let lsn = *lsn + offset as u64;
                self.finish_append(driver, Err(Rejection::ContentMismatch { lsn }));
            } else {
                data.advance(expected.len());
                *lsn = log_lsn;
                matched_entries.extend(self.waiting.pop_front());
            }
        }
        for entry in matched_entries.into_iter().rev() {
            self.waiting.push_front(entry);
        }
    }

    /// Fails the appends of the call whose comparison at `lsn` has failed.
    fn fail_comparison<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        lsn: Lsn,
        rejection: &Rejection<D::Error>,
    ) {
        if let Opening::Open { .. } = self.opening
            && let Some(first) = self.waiting.front().filter(|entry| entry.lsn == lsn)
        {
            let call_id = driver.get_call_id(&first.waiter);
            self.fail_waiting(driver, rejection, |driver, entry| {
                driver.get_call_id(&entry.waiter) == call_id
            });
        }
    }

    fn restore_deferred(&mut self) {
        self.deferred_call_ids = FxHashSet::default();
        for entry in std::mem::take(&mut self.deferred).into_iter().rev() {
            self.waiting.push_front(entry);
        }
    }

    pub(crate) fn handle_event(
        &mut self,
        now: Instant,
        driver: &mut impl Driver<Waiter = W>,
        event: WriterEvent,
    ) {
        match (event, &mut self.opening) {
            (WriterEvent::Opened { term, end_lsn }, &mut Opening::Electing(delegation)) => {
                let writer_term = if let Delegation::Resume(writer_term) = delegation {
                    writer_term
                } else {
                    self.finish_open_request(driver, Ok(Reply::Opened { term, end_lsn }));
                    term
                };
                (self.known_term, self.progress_time) = (term, now);
                self.opening = Opening::Open {
                    writer_term,
                    commit_lsn: end_lsn,
                    end_lsn,
                };
            }
            (
                WriterEvent::Committed {
                    commit_lsn: new_lsn,
                    ..
                },
                Opening::Open { commit_lsn, .. },
            ) => {
                (*commit_lsn, self.progress_time) = (new_lsn, now);
                self.has_failed_opening = false;
                self.acknowledge_appends(driver, new_lsn);
            }
            (WriterEvent::Failed(WriterError::Interrupted { term }), _) if !self.is_interrupted => {
                (self.known_term, self.is_interrupted) = (term, true);
                self.close_opening(driver);
            }
            (
                WriterEvent::Failed(
                    error @ (WriterError::Fenced { .. } | WriterError::UnknownTerm { .. }),
                ),
                _,
            ) => {
                self.fail_writer(driver, &Rejection::Writer(error));
            }
            (WriterEvent::Failed(error), _) => {
                self.fail_requests(driver, &Rejection::Writer(error))
            }
            (WriterEvent::Blocked(refusal), _) => {
                self.fail_requests(driver, &Rejection::Writer(WriterError::Refused(refusal)));
            }
            (WriterEvent::Opened { .. } | WriterEvent::Committed { .. }, _) => {}
        }
    }

    fn acknowledge_appends(&mut self, driver: &mut impl Driver<Waiter = W>, commit_lsn: Lsn) {
        let is_committed = |entry: &mut Entry<W>| entry.lsn + entry.data.len() as u64 <= commit_lsn;
        while let Some(entry) = self.submitted.pop_front_if(is_committed) {
            self.answer_request(driver, entry.waiter, Ok(Reply::Committed));
        }
    }

    /// Answers the first waiting append.
    fn finish_append<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        result: Result<Reply, Rejection<D::Error>>,
    ) {
        let entry = self.waiting.pop_front().expect("the append is queued");
        self.has_failed_opening = false;
        self.answer_request(driver, entry.waiter, result);
    }

    fn finish_open_request<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        result: Result<Reply, Rejection<D::Error>>,
    ) {
        let (_, waiter) = (self.open_requests.pop_front()).expect("the request is queued");
        self.answer_request(driver, waiter, result);
    }

    fn answer_request<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        waiter: W,
        result: Result<Reply, Rejection<D::Error>>,
    ) {
        self.is_interrupted &= result.is_err();
        driver.send_result(self.id, waiter, result);
        if !self.has_requests() {
            self.open_requests.shrink_to_fit();
            self.submitted.shrink_to(IDLE_CAPACITY);
            self.waiting.shrink_to(IDLE_CAPACITY);
        }
    }

    fn fail_waiting<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        rejection: &Rejection<D::Error>,
        is_affected: impl Fn(&D, &Entry<W>) -> bool,
    ) {
        self.has_failed_opening = false;
        for entry in std::mem::take(&mut self.waiting) {
            if is_affected(driver, &entry) {
                driver.send_result(self.id, entry.waiter, Err(rejection.clone()));
            } else {
                self.waiting.push_back(entry);
            }
        }
    }

    /// Fails the requests on whose behalf the opening was made. Those of other writers continue.
    fn fail_writer<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        rejection: &Rejection<D::Error>,
    ) {
        match self.opening {
            Opening::Closed => {}
            Opening::Electing(Delegation::Open | Delegation::OpenAfter(_)) => {
                self.has_failed_opening = self.has_appends();
                self.finish_open_request(driver, Err(rejection.clone()));
            }
            Opening::Electing(Delegation::Resume(writer_term))
            | Opening::Open { writer_term, .. } => {
                self.requeue_appends();
                self.fail_waiting(driver, rejection, |_, entry| entry.term == writer_term);
            }
        }
        self.close_opening(driver);
    }

    pub(crate) fn fail_requests<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        rejection: &Rejection<D::Error>,
    ) {
        for (_, waiter) in std::mem::take(&mut self.open_requests) {
            driver.send_result(self.id, waiter, Err(rejection.clone()));
        }
        self.requeue_appends();
        self.fail_waiting(driver, rejection, |_, _| true);
        self.close_opening(driver);
    }

    /// The submitted and deferred appends wait again, and the next opening compares what the log has of them.
    pub(crate) fn close_opening(&mut self, driver: &mut impl Driver<Waiter = W>) {
        if !matches!(self.opening, Opening::Closed) {
            driver.close_timeline(self.id);
        }
        self.opening = Opening::Closed;
        self.requeue_appends();
    }

    fn requeue_appends(&mut self) {
        self.restore_deferred();
        while let Some(entry) = self.submitted.pop_back() {
            self.waiting.push_front(entry);
        }
    }
}
