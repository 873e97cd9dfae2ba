//! The requests of one timeline, and the opening that serves them.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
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
    /// For the first request.
    Electing(Delegation),
    Open {
        writer_term: Term,
        commit_lsn: Lsn,
        end_lsn: Lsn,
    },
}

#[derive(Debug)]
struct Entry<W> {
    /// An append loses the prefix that has been compared with the committed log.
    request: Request,
    waiter: W,
    /// Whether the last election started after the request arrived. Only then does the opening know
    /// every byte that the client may have committed through another gateway.
    precedes_election: bool,
}

impl<W> Entry<W> {
    fn is_append_of(&self, writer_term: Term) -> bool {
        matches!(self.request, Request::Append { term, .. } if term == writer_term)
    }
}

/// What the first waiting request needs next.
enum Step<E> {
    Submit(Bytes),
    Compare(Lsn),
    Elect(Delegation),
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
    /// The appends that are in the writer, and end at the opening's `end_lsn`.
    submitted: VecDeque<Entry<W>>,
    /// The later requests. They leave only at the front, so that no removal moves the others.
    waiting: VecDeque<Entry<W>>,
    is_reading: bool,
    /// Whether no request has succeeded since the last interruption. A second one fails the requests,
    /// so that two gateways with requests of one client cannot preempt each other indefinitely.
    is_interrupted: bool,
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
            submitted: VecDeque::new(),
            waiting: VecDeque::new(),
            is_reading: false,
            is_interrupted: false,
            progress_time: Instant::ZERO,
        }
    }

    pub(crate) fn has_requests(&self) -> bool {
        !self.submitted.is_empty() || !self.waiting.is_empty()
    }

    pub(crate) fn is_unused(&self) -> bool {
        !self.has_requests() && matches!(self.opening, Opening::Closed)
    }

    pub(crate) fn needs_advance(&self) -> bool {
        !self.waiting.is_empty() || self.is_unused()
    }

    /// Returns whether it is the first waiting request.
    pub(crate) fn push_request(&mut self, now: Instant, request: Request, waiter: W) -> bool {
        if !self.has_requests() {
            self.progress_time = now;
        }
        self.waiting.push_back(Entry {
            request,
            waiter,
            precedes_election: false,
        });
        self.waiting.len() == 1
    }

    /// Returns false if the next append waits for the writer's capacity.
    pub(crate) fn start_requests<D: Driver<Waiter = W>>(&mut self, driver: &mut D) -> bool {
        while let Some(entry) = self.waiting.front() {
            // A request that was delayed in this gateway must not interrupt its client elsewhere.
            if driver.is_cancelled(&entry.waiter) {
                self.waiting.pop_front();
                if matches!(self.opening, Opening::Electing(_)) {
                    self.close_opening(driver);
                }
                continue;
            }
            match self.select_step(entry) {
                Step::Submit(data) => match driver.append_data(self.id, &data) {
                    Ok(true) => self.record_submission(data.len()),
                    Ok(false) => return false,
                    Err(error) => self.fail_requests(driver, &Rejection::Driver(error)),
                },
                Step::Compare(commit_lsn) => self.start_comparison(driver, commit_lsn),
                Step::Elect(delegation) => self.start_election(driver, delegation),
                Step::Finish(result) => self.finish_request(driver, result),
                Step::Wait => break,
            }
        }
        true
    }

    fn select_step<E>(&self, entry: &Entry<W>) -> Step<E> {
        let reject = |rejection| Step::Finish(Err(rejection));
        let delegation = match (&entry.request, self.opening) {
            (_, Opening::Electing(_)) => return Step::Wait,
            (Request::Open { previous_term }, _) => {
                previous_term.map_or(Delegation::Open, Delegation::OpenAfter)
            }
            (&Request::Append { lsn, .. }, _) if lsn < self.start_lsn => {
                let start_lsn = self.start_lsn;
                return reject(Rejection::BeforeStart { start_lsn });
            }
            (
                &Request::Append {
                    term,
                    lsn,
                    ref data,
                },
                Opening::Open {
                    writer_term,
                    commit_lsn,
                    end_lsn,
                },
            ) if term <= writer_term => {
                if term < writer_term {
                    return reject(Rejection::Writer(WriterError::Fenced { term: writer_term }));
                } else if lsn == end_lsn && !data.is_empty() {
                    return Step::Submit(data.clone());
                } else if lsn <= commit_lsn && data.is_empty() {
                    return Step::Finish(Ok(Reply::Committed));
                } else if lsn < commit_lsn && !self.is_reading {
                    return Step::Compare(commit_lsn);
                } else if lsn <= end_lsn || !self.submitted.is_empty() {
                    return Step::Wait;
                } else if entry.precedes_election {
                    return reject(Rejection::AfterEnd { end_lsn });
                }
                Delegation::Resume(term)
            }
            (&Request::Append { term, .. }, _) => Delegation::Resume(term),
        };
        if !self.submitted.is_empty() {
            return Step::Wait;
        }
        Step::Elect(delegation)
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
        for entry in &self.waiting {
            let Request::Append { lsn, ref data, .. } = entry.request else {
                break;
            };
            let range = range.get_or_insert(lsn..lsn);
            let limit_lsn = commit_lsn.min(range.start + MAX_CHUNK_BYTES as u64);
            if lsn != range.end || lsn >= limit_lsn {
                break;
            }
            range.end = limit_lsn.min(lsn + data.len() as u64);
        }
        self.is_reading = true;
        driver.start_read(self.id, range.expect("the first request is an append"));
    }

    /// Committed bytes never change, so the result is valid whatever has happened since the read began.
    pub(crate) fn handle_read<D: Driver<Waiter = W>>(
        &mut self,
        now: Instant,
        driver: &mut D,
        mut log_lsn: Lsn,
        result: Result<Bytes, Rejection<D::Error>>,
    ) {
        self.is_reading = false;
        let mut log = match result {
            Ok(log) => log,
            // `select_step` then rejects only the appends that start below it.
            Err(Rejection::BeforeStart { start_lsn }) if start_lsn > log_lsn => {
                self.start_lsn = self.start_lsn.max(start_lsn);
                return;
            }
            Err(rejection) => return self.fail_requests(driver, &rejection),
        };
        // A deposed writer must get `Fenced`, and no mismatch with its successor's bytes.
        let Opening::Open { writer_term, .. } = self.opening else {
            return;
        };
        let mut matched_entries = Vec::new();
        while let Some(Entry {
            request: Request::Append { term, lsn, data },
            ..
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
                self.finish_request(driver, Err(Rejection::ContentMismatch { lsn }));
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
                    self.finish_request(driver, Ok(Reply::Opened { term, end_lsn }));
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
        let is_committed = |entry: &mut Entry<W>| matches!(&entry.request, Request::Append { lsn, data, .. } if *lsn + data.len() as u64 <= commit_lsn);
        while let Some(entry) = self.submitted.pop_front_if(is_committed) {
            self.answer_entry(driver, entry, Ok(Reply::Committed));
        }
    }

    /// Answers the first waiting request.
    fn finish_request<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        result: Result<Reply, Rejection<D::Error>>,
    ) {
        let entry = self.waiting.pop_front().expect("the request is queued");
        self.answer_entry(driver, entry, result);
    }

    fn answer_entry<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        entry: Entry<W>,
        result: Result<Reply, Rejection<D::Error>>,
    ) {
        self.is_interrupted &= result.is_err();
        driver.send_result(self.id, entry.waiter, result);
        if !self.has_requests() {
            self.submitted.shrink_to(IDLE_CAPACITY);
            self.waiting.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Removes all requests, in order of arrival.
    fn take_entries(&mut self) -> impl Iterator<Item = Entry<W>> + use<W> {
        let submitted = std::mem::take(&mut self.submitted);
        submitted
            .into_iter()
            .chain(std::mem::take(&mut self.waiting))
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
                self.finish_request(driver, Err(rejection.clone()));
            }
            Opening::Electing(Delegation::Resume(writer_term))
            | Opening::Open { writer_term, .. } => {
                for entry in self.take_entries() {
                    if entry.is_append_of(writer_term) {
                        driver.send_result(self.id, entry.waiter, Err(rejection.clone()));
                    } else {
                        self.waiting.push_back(entry);
                    }
                }
            }
        }
        self.close_opening(driver);
    }

    pub(crate) fn fail_requests<D: Driver<Waiter = W>>(
        &mut self,
        driver: &mut D,
        rejection: &Rejection<D::Error>,
    ) {
        for entry in self.take_entries() {
            driver.send_result(self.id, entry.waiter, Err(rejection.clone()));
        }
        self.close_opening(driver);
    }

    /// The submitted appends wait again, and the next opening compares what the log has of them.
    pub(crate) fn close_opening(&mut self, driver: &mut impl Driver<Waiter = W>) {
        if !matches!(self.opening, Opening::Closed) {
            driver.close_timeline(self.id);
        }
        self.opening = Opening::Closed;
        while let Some(entry) = self.submitted.pop_back() {
            self.waiting.push_front(entry);
        }
    }
}
