//! Reads committed bytes and replica states without a lease, over one session per log node.
//!
//! The driver starts operations, passes on link events, calls [`Reader::advance_operations`] after
//! either and at [`Reader::get_deadline`], and takes the results from [`Reader::poll_result`].

mod archival;
mod calls;
mod commit_search;
mod range_read;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use walbroker_catalog::{Catalog, CatalogError};
use walbroker_core::links::{HedgePolicy, LinkEvent, Links};
use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::{Instant, Lsn, NodeId, TimelineId};

use self::archival::Archival;
pub use self::calls::{Answer, Query};
use self::calls::{Call, Calls, Reply};
use self::commit_search::CommitSearch;
use self::range_read::RangeRead;

/// Names an operation until its result is returned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(u64);

/// What a caller asks of a timeline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Asks one replica, without retrying. Yields [`Outcome::Answer`].
    Query(NodeId, Query),
    /// Yields an [`Outcome::CommitLsn`] at or above every append acknowledged before the start.
    FindCommit,
    /// Yields an [`Outcome::CommitLsn`] with the permanent end, once a quorum has stored a seal.
    FindSealedEnd,
    /// Yields [`Outcome::Data`] with exactly these bytes, once a replica knows them to be committed.
    ReadRange(Range<Lsn>),
    /// Yields [`Outcome::Stored`] once the log below this LSN is committed, and a branch can read it
    /// from the object store. It needs a session without a tenant.
    Archive(Lsn),
}

/// The result of a successful [`Operation`].
#[derive(Clone, Debug)]
pub enum Outcome {
    Answer(Answer),
    CommitLsn(Lsn),
    Data(Bytes),
    Stored,
}

/// Why one replica has not completed a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReplicaFailure {
    /// The session has closed, or could not be opened.
    Disconnected,
    /// The node permits this reader no session.
    SessionDenied,
    Silent,
    Refused(Refusal),
    Alarm(Alarm),
    Uncommitted {
        commit_lsn: Lsn,
    },
}

/// Why an [`Operation`] has failed.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadError<Failure = ReplicaFailure> {
    /// The timeline is unknown or deleted.
    Catalog(CatalogError),
    /// The failure of a query, or one that every other replica would repeat.
    Replica(NodeId, Failure),
    /// The operation made no progress within the timeout. It has each replica's last failure.
    Timeout(BTreeMap<NodeId, Failure>),
}

impl ReadError {
    /// Lets a driver add what it knows about each session.
    pub fn map_failures<T>(self, convert: impl Fn(NodeId, ReplicaFailure) -> T) -> ReadError<T> {
        match self {
            Self::Catalog(error) => ReadError::Catalog(error),
            Self::Replica(node, failure) => ReadError::Replica(node, convert(node, failure)),
            Self::Timeout(failures) => {
                let convert_entry = |(node, failure)| (node, convert(node, failure));
                ReadError::Timeout(failures.into_iter().map(convert_entry).collect())
            }
        }
    }
}

#[derive(Debug)]
enum Procedure {
    Query(NodeId, Query),
    FindCommit(CommitSearch),
    ReadRange(RangeRead),
    Archive(Archival),
}

/// What all procedures keep.
#[derive(Debug)]
struct OperationState {
    id: OperationId,
    timeline: TimelineId,
    progress_time: Instant,
    /// The operation's entry in [`Reader::timers`].
    deadline: Instant,
    failures: BTreeMap<NodeId, ReplicaFailure>,
}

/// What a procedure uses during one step.
struct Context<'a> {
    now: Instant,
    state: &'a mut OperationState,
    calls: &'a mut Calls,
    hedging: &'a mut HedgePolicy,
    needs_catalog: &'a mut bool,
}

impl Context<'_> {
    fn send_query(&mut self, node: NodeId, query: Query) {
        let OperationState { id, timeline, .. } = *self.state;
        self.state
            .failures
            .entry(node)
            .or_insert(ReplicaFailure::Silent);
        self.calls.queue_call(node, Call::new(id, timeline, query));
    }

    /// Requests another step no later than `deadline`.
    fn set_deadline(&mut self, deadline: Instant) {
        self.state.deadline = self.state.deadline.min(deadline);
    }

    fn get_retry_time(&self) -> Instant {
        self.now + get_poll_delay(self.now - self.state.progress_time)
    }

    /// Fails if no other replica or later attempt can succeed.
    fn record_failure(&mut self, node: NodeId, failure: ReplicaFailure) -> Result<(), ReadError> {
        match failure {
            ReplicaFailure::SessionDenied
            | ReplicaFailure::Refused(Refusal::PermissionDenied | Refusal::BeforeStart { .. }) => {
                return Err(ReadError::Replica(node, failure));
            }
            ReplicaFailure::Refused(Refusal::UnknownTimeline) => *self.needs_catalog = true,
            _ => {}
        }
        self.state.failures.insert(node, failure);
        Ok(())
    }
}

/// Returns the delay before the next poll of an operation that has waited for `elapsed`.
fn get_poll_delay(elapsed: Duration) -> Duration {
    (elapsed / 4).clamp(Duration::from_millis(1), Duration::from_millis(100))
}

/// Runs any number of operations concurrently.
#[derive(Debug)]
pub struct Reader {
    timeout: Duration,
    calls: Calls,
    hedging: HedgePolicy,
    operations: FxHashMap<OperationId, (Procedure, OperationState)>,
    last_id: OperationId,
    timers: BTreeSet<(Instant, OperationId)>,
    results: VecDeque<(OperationId, Result<Outcome, ReadError>)>,
    needs_catalog: bool,
}

impl Reader {
    /// Creates a reader whose operations fail after `timeout` without progress.
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            calls: Calls::default(),
            hedging: HedgePolicy::default(),
            operations: FxHashMap::default(),
            last_id: OperationId::default(),
            timers: BTreeSet::new(),
            results: VecDeque::new(),
            needs_catalog: false,
        }
    }

    /// Starts `operation`, which yields exactly one result unless it is cancelled.
    pub fn start_operation(
        &mut self,
        now: Instant,
        timeline: TimelineId,
        operation: Operation,
    ) -> OperationId {
        self.last_id.0 += 1;
        let id = self.last_id;
        let procedure = match operation {
            Operation::Query(node, query) => {
                self.calls.queue_call(node, Call::new(id, timeline, query));
                // The answer shows whether the read may pass those that wait for the object store.
                if matches!(query, Query::Read { .. }) && self.calls.is_window_full(node, query) {
                    self.calls
                        .queue_call(node, Call::new(id, timeline, Query::GetState));
                }
                Procedure::Query(node, query)
            }
            Operation::FindCommit => Procedure::FindCommit(CommitSearch::default()),
            Operation::FindSealedEnd => Procedure::FindCommit(CommitSearch::for_seal()),
            Operation::ReadRange(range) => Procedure::ReadRange(RangeRead::new(range)),
            Operation::Archive(lsn) => Procedure::Archive(Archival::new(lsn)),
        };
        let state = OperationState {
            id,
            timeline,
            progress_time: now,
            deadline: now,
            failures: BTreeMap::new(),
        };
        self.operations.insert(id, (procedure, state));
        self.timers.insert((now, id));
        id
    }

    /// Ends an operation without a result.
    pub fn cancel_operation(&mut self, id: OperationId) {
        if let Some((_, state)) = self.operations.remove(&id) {
            self.timers.remove(&(state.deadline, id));
        }
    }

    /// Handles an event of the session with `node`.
    pub fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        self.calls.handle_link_event(node, event);
    }

    /// Iterates over the nodes for which requests wait because no session is open.
    pub fn iter_awaited_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.calls.iter_awaited_nodes()
    }

    /// Ends the requests that wait for a session with `node`, because connecting has failed.
    pub fn handle_connect_failure(&mut self, node: NodeId, failure: &ReplicaFailure) {
        self.calls.fail_calls(node, failure);
    }

    /// Continues every operation that has a reply or is due. `catalog` must have the timeline of each
    /// that is not a query.
    pub fn advance_operations(&mut self, now: Instant, catalog: &Catalog) {
        self.calls.record_slow_frames(now);
        while let Some(reply) = self.calls.poll_reply(now) {
            self.advance_operation(now, catalog, reply.call.operation, Some(reply));
        }
        while let Some(&(deadline, id)) = self.timers.first()
            && deadline <= now
        {
            self.advance_operation(now, catalog, id, None);
        }
        self.calls
            .send_calls(|id| self.operations.contains_key(&id));
    }

    /// Returns when the next operation is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }

    /// Returns the next finished operation.
    pub fn poll_result(&mut self) -> Option<(OperationId, Result<Outcome, ReadError>)> {
        self.results.pop_front()
    }

    /// Returns whether a reply since the last call suggests that the catalog is stale.
    pub fn take_catalog_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_catalog)
    }

    /// Returns the commands for the transport.
    pub fn links_mut(&mut self) -> &mut Links {
        &mut self.calls.links
    }

    fn advance_operation(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        id: OperationId,
        reply: Option<Reply>,
    ) {
        let Some((procedure, state)) = self.operations.get_mut(&id) else {
            return;
        };
        self.timers.remove(&(state.deadline, id));
        state.deadline = now + self.timeout;
        let mut context = Context {
            now,
            state,
            calls: &mut self.calls,
            hedging: &mut self.hedging,
            needs_catalog: &mut self.needs_catalog,
        };
        let result = procedure.run_step(&mut context, catalog, reply).transpose();
        // The first answer of a replica may be in or behind the frame that it is sending.
        let silent_nodes = (state.failures.iter())
            .filter_map(|(&node, failure)| (*failure == ReplicaFailure::Silent).then_some(node));
        let queried_node = match *procedure {
            Procedure::Query(node, _) => Some(node),
            _ => None,
        };
        state.progress_time = (silent_nodes.chain(queried_node))
            .filter_map(|node| self.calls.get_slow_frame_time(node))
            .fold(state.progress_time, Instant::max);
        let expiry_time = state.progress_time + self.timeout;
        let result = match (result, procedure) {
            (Some(result), _) => result,
            _ if now < expiry_time => {
                state.deadline = state.deadline.min(expiry_time);
                self.timers.insert((state.deadline, id));
                return;
            }
            (None, Procedure::Query(node, _)) => {
                Err(ReadError::Replica(*node, ReplicaFailure::Silent))
            }
            (None, _) => Err(ReadError::Timeout(std::mem::take(&mut state.failures))),
        };
        self.operations.remove(&id);
        self.results.push_back((id, result));
    }
}

impl Procedure {
    fn run_step(
        &mut self,
        context: &mut Context<'_>,
        catalog: &Catalog,
        reply: Option<Reply>,
    ) -> Result<Option<Outcome>, ReadError> {
        let timeline = context.state.timeline;
        let find_spec = || {
            catalog
                .require_timeline(timeline)
                .map_err(ReadError::Catalog)
        };
        Ok(match (self, reply) {
            (Self::Query(_, query), Some(Reply { node, call, result })) if call.query == *query => {
                let answer = result.map_err(|failure| ReadError::Replica(node, failure))?;
                Some(Outcome::Answer(answer))
            }
            (Self::Query(..), _) => None,
            (Self::FindCommit(search), reply) => search
                .run_step(context, &find_spec()?.membership, reply)?
                .map(Outcome::CommitLsn),
            (Self::ReadRange(read), reply) => read
                .run_step(context, &find_spec()?.membership, reply)?
                .map(Outcome::Data),
            (Self::Archive(archival), reply) => archival
                .run_step(context, &find_spec()?.membership, reply)?
                .then_some(Outcome::Stored),
        })
    }
}
