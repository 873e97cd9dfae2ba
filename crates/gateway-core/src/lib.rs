//! Turns the requests of a gateway's clients into the operations of one writer.
//!
//! Invariant: an append succeeds only when the committed log has exactly its bytes at its LSN. Each
//! byte was either appended by the opening that has committed it, or compared with the committed log.
//!
//! An opening is therefore only a cache. Any failure discards it, and the next append starts a
//! [`Delegation::Resume`]. Gateways need no knowledge of each other, and no client needs to know
//! whether an earlier attempt has arrived.

mod queue;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_catalog::TimelineSpec;
pub use walbroker_client_core::writer::Delegation;
use walbroker_client_core::writer::{WriterError, WriterEvent};
use walbroker_core::{Instant, Lsn, TenantId, Term, TimelineId};

use self::queue::TimelineQueue;

/// While there are too many openings, one that is idle for this long is closed.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

/// The limits of a [`Sequencer`].
#[derive(Clone, Copy, Debug)]
pub struct SequencerSettings {
    /// A timeline's requests fail after this long without progress.
    pub timeout: Duration,
    /// An opening without a request for this long is closed.
    pub idle_timeout: Duration,
    /// Above this number of timelines, idle openings are closed early.
    pub max_timeline_count: usize,
}

/// What a client asks of a timeline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    Open {
        previous_term: Option<Term>,
    },
    /// `term` is the writer term that `Open` has returned.
    Append {
        term: Term,
        lsn: Lsn,
        data: Bytes,
    },
}

/// The result of a successful [`Request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    Opened { term: Term, end_lsn: Lsn },
    Committed,
}

/// Why a [`Request`] has failed. The log may have any prefix of a failed append.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Rejection<E> {
    Writer(WriterError),
    Driver(E),
    /// The opening still exists when the driver receives this, so its replicas can explain it.
    Timeout,
    /// The committed log has another byte at `lsn`.
    ContentMismatch {
        lsn: Lsn,
    },
    AfterEnd {
        end_lsn: Lsn,
    },
    BeforeStart {
        start_lsn: Lsn,
    },
}

/// The writer, the reader and the clients of a [`Sequencer`].
pub trait Driver {
    /// Who waits for the result of a request.
    type Waiter;
    type Error: Clone;

    /// Starts [`walbroker_client_core::writer::Writer::open_delegated`].
    fn open_timeline(
        &mut self,
        timeline: TimelineId,
        delegation: Delegation,
        known_term: Term,
    ) -> Result<(), Self::Error>;

    /// No event of the closed opening may reach the sequencer afterwards.
    fn close_timeline(&mut self, timeline: TimelineId);

    /// Returns false, and appends nothing, if the writer's buffer has no capacity.
    fn append_data(&mut self, timeline: TimelineId, data: &Bytes) -> Result<bool, Self::Error>;

    /// Reads a committed range, or a nonempty prefix of it, for [`Sequencer::handle_read`].
    fn start_read(&mut self, timeline: TimelineId, range: Range<Lsn>);

    /// Returns whether nobody will receive the result.
    fn is_cancelled(&self, waiter: &Self::Waiter) -> bool;

    /// Identifies the call of `waiter`. The appends of one call never overtake each other.
    fn get_call_id(&self, waiter: &Self::Waiter) -> usize;

    /// Called exactly once for each request that was not cancelled.
    fn send_result(
        &mut self,
        timeline: TimelineId,
        waiter: Self::Waiter,
        result: Result<Reply, Rejection<Self::Error>>,
    );
}

/// Executes the appends of each timeline in order of arrival. An `Open` overtakes them, and a new append
/// overtakes the slow comparisons of other calls.
///
/// After any inputs, and once it has passed on all of the writer's events, the caller runs
/// [`Self::advance_timelines`]. It calls [`Self::handle_tick`] a few times a second.
#[derive(Debug)]
pub struct Sequencer<W> {
    settings: SequencerSettings,
    timelines: FxHashMap<TimelineId, TimelineQueue<W>>,
    /// Timelines whose next request may be able to start.
    ready_timelines: Vec<TimelineId>,
    /// Timelines that wait for capacity in the writer's buffer, in the order of their next attempts.
    blocked_timelines: FxHashMap<TenantId, VecDeque<TimelineId>>,
    /// Whether that buffer has shrunk since they last tried.
    has_freed_capacity: bool,
}

impl<W> Sequencer<W> {
    /// Creates a sequencer without timelines.
    pub fn new(settings: SequencerSettings) -> Self {
        Self {
            settings,
            timelines: FxHashMap::default(),
            ready_timelines: Vec::new(),
            blocked_timelines: FxHashMap::default(),
            has_freed_capacity: false,
        }
    }

    /// Returns the tenant of `timeline`, if the sequencer has it.
    pub fn find_tenant(&self, timeline: TimelineId) -> Option<TenantId> {
        self.timelines.get(&timeline).map(|queue| queue.tenant)
    }

    /// Returns the number of timelines with an opening or a request.
    pub fn get_timeline_count(&self) -> usize {
        self.timelines.len()
    }

    /// Makes the timeline of `spec` known until the next [`Self::advance_timelines`], and for as long
    /// as it is in use.
    pub fn add_timeline(&mut self, spec: &TimelineSpec) {
        if let Entry::Vacant(entry) = self.timelines.entry(spec.id) {
            entry.insert(TimelineQueue::new(spec));
            self.ready_timelines.push(spec.id);
        }
    }

    /// # Panics
    /// Unless [`Self::find_tenant`] finds `timeline`.
    pub fn submit_request(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        request: Request,
        waiter: W,
    ) {
        let queue = self.timelines.get_mut(&timeline);
        let queue = queue.expect("the caller has added the timeline");
        if queue.push_request(now, request, waiter) {
            self.ready_timelines.push(timeline);
        }
    }

    /// Handles an event of the writer.
    pub fn handle_event(
        &mut self,
        now: Instant,
        driver: &mut impl Driver<Waiter = W>,
        timeline: TimelineId,
        event: WriterEvent,
    ) {
        self.has_freed_capacity = true;
        if let Some(queue) = self.timelines.get_mut(&timeline) {
            queue.handle_event(now, driver, event);
            if queue.needs_advance() {
                self.ready_timelines.push(timeline);
            }
        }
    }

    /// Handles the result of [`Driver::start_read`] for a range that starts at `lsn`. If that has
    /// expired, `result` is [`Rejection::BeforeStart`].
    pub fn handle_read<D: Driver<Waiter = W>>(
        &mut self,
        now: Instant,
        driver: &mut D,
        timeline: TimelineId,
        lsn: Lsn,
        result: Result<Bytes, Rejection<D::Error>>,
    ) {
        if let Some(queue) = self.timelines.get_mut(&timeline) {
            queue.handle_read(now, driver, lsn, result);
            self.ready_timelines.push(timeline);
        }
    }

    /// Fails the requests that have timed out, and closes the openings that nobody uses.
    pub fn handle_tick(&mut self, now: Instant, driver: &mut impl Driver<Waiter = W>) {
        let mut excess_count = self
            .timelines
            .len()
            .saturating_sub(self.settings.max_timeline_count);
        for (&timeline, queue) in &mut self.timelines {
            queue.mark_read_slow();
            let duration = now - queue.progress_time;
            if queue.has_requests() {
                if duration >= self.settings.timeout {
                    queue.fail_requests(driver, &Rejection::Timeout);
                }
            } else if duration >= self.settings.idle_timeout
                || (excess_count > 0 && duration >= MIN_IDLE_DURATION)
            {
                excess_count = excess_count.saturating_sub(1);
                queue.close_opening(driver);
            }
            if queue.needs_advance() {
                self.ready_timelines.push(timeline);
            }
        }
    }

    /// Starts every request that can start.
    pub fn advance_timelines(&mut self, driver: &mut impl Driver<Waiter = W>) {
        if std::mem::take(&mut self.has_freed_capacity) {
            self.retry_blocked_timelines(driver);
        }
        for timeline in self.ready_timelines.drain(..) {
            let Some(queue) = self.timelines.get_mut(&timeline) else {
                continue;
            };
            if !queue.start_requests(driver) {
                if !std::mem::replace(&mut queue.is_blocked, true) {
                    let blocked = self.blocked_timelines.entry(queue.tenant).or_default();
                    blocked.push_back(timeline);
                }
            } else if queue.is_unused() {
                self.timelines.remove(&timeline);
            }
        }
    }

    /// Stops at each tenant's first timeline that stays blocked, so that a commit does not visit
    /// thousands. Every timeline also tries at its own events, and at each tick.
    fn retry_blocked_timelines(&mut self, driver: &mut impl Driver<Waiter = W>) {
        self.blocked_timelines.retain(|_, blocked| {
            while let Some(timeline) = blocked.pop_front() {
                let Some(queue) = self.timelines.get_mut(&timeline) else {
                    continue;
                };
                queue.is_blocked = !queue.start_requests(driver);
                if queue.is_blocked {
                    blocked.push_back(timeline);
                    return true;
                } else if queue.is_unused() {
                    self.ready_timelines.push(timeline);
                }
            }
            false
        });
    }
}
