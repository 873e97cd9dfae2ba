//! What a call that writes shares with the writer tasks: its results and its memory.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::Notify;
use walbroker_core::flow::Reservation;
use walbroker_gateway_core::Reply;
use walbroker_proto::gateway::Failure;
use walbroker_proto::v1::{AppendResults, OpenTimelineResponse};

use crate::access::Caller;

/// What a request costs in the queues and in the writer, beside its data.
pub(crate) const REQUEST_BYTES: u64 = 1024;
/// What an unsent result costs, beside a failure's message.
const COMMIT_RESULT_BYTES: u64 = 8;
const FAILURE_RESULT_BYTES: u64 = 128;
/// A session is not read while its unsent results cost this much.
const MAX_UNSENT_BYTES: u64 = 256 << 10;
/// These keep a response below 4 MiB.
const MAX_RESPONSE_COMMIT_COUNT: usize = 65_536;
const MAX_RESPONSE_FAILURE_COUNT: usize = 2048;

/// Returns the memory that a request with `data_bytes` holds until it has a result.
pub(crate) fn compute_cost(data_bytes: usize) -> u64 {
    REQUEST_BYTES + data_bytes as u64
}

/// The receiver of one request's result.
#[derive(Debug)]
pub(crate) struct Waiter {
    pub(crate) call: Arc<Call>,
    pub(crate) id: u64,
    pub(crate) cost: u64,
}

#[derive(Debug)]
struct CallState {
    /// Lags behind `pending_bytes + unsent_bytes` until the next [`Call::publish_results`].
    memory: Reservation,
    pending_bytes: u64,
    unsent_bytes: u64,
    results: AppendResults,
    opening: Option<OpenTimelineResponse>,
}

impl CallState {
    fn update_memory(&mut self) {
        self.memory.set_size(self.pending_bytes + self.unsent_bytes);
    }
}

/// Its requests keep it alive, so cancelling a call frees no share of memory before they end.
#[derive(Debug)]
pub(crate) struct Call {
    pub(crate) caller: Caller,
    state: Mutex<CallState>,
    /// Whether a writer task will call [`Self::publish_results`].
    has_unpublished_results: AtomicBool,
    is_cancelled: AtomicBool,
    /// Wakes the sender of responses.
    pub(crate) response_signal: Notify,
    /// Wakes the reader of requests.
    drain_signal: Notify,
}

/// Cancels its call when it is dropped.
pub(crate) struct CallGuard(pub(crate) Arc<Call>);

impl Drop for CallGuard {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Ordering::Relaxed);
    }
}

impl Call {
    /// The call resizes `memory` as its requests start and end.
    pub(crate) fn start(caller: Caller, memory: Reservation) -> CallGuard {
        CallGuard(Arc::new(Self {
            caller,
            state: Mutex::new(CallState {
                memory,
                pending_bytes: 0,
                unsent_bytes: 0,
                results: AppendResults::default(),
                opening: None,
            }),
            has_unpublished_results: AtomicBool::new(false),
            is_cancelled: AtomicBool::new(false),
            response_signal: Notify::new(),
            drain_signal: Notify::new(),
        }))
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
    }

    /// Adds requests whose costs sum to `cost`.
    pub(crate) fn charge_requests(&self, cost: u64) {
        let mut state = self.state.lock();
        state.pending_bytes += cost;
        state.update_memory();
    }

    /// Returns whether a request has no result yet, or its result is unsent.
    pub(crate) fn is_busy(&self) -> bool {
        let state = self.state.lock();
        state.pending_bytes + state.unsent_bytes > 0
    }

    /// Frees the memory of the finished requests, and wakes the sender of responses.
    pub(crate) fn publish_results(&self) {
        self.has_unpublished_results.store(false, Ordering::SeqCst);
        self.state.lock().update_memory();
        self.response_signal.notify_one();
    }

    pub(crate) fn take_opening(&self) -> Option<OpenTimelineResponse> {
        self.state.lock().opening.take()
    }

    /// Returns as many results as fit a response, if there are any.
    pub(crate) fn take_results(&self) -> Option<AppendResults> {
        let mut state = self.state.lock();
        let results = AppendResults {
            committed_ids: take_prefix(&mut state.results.committed_ids, MAX_RESPONSE_COMMIT_COUNT),
            failures: take_prefix(&mut state.results.failures, MAX_RESPONSE_FAILURE_COUNT),
        };
        let messages = results.failures.iter().map(|failure| &failure.message);
        let byte_count = results.committed_ids.len() as u64 * COMMIT_RESULT_BYTES
            + messages
                .map(|message| compute_failure_bytes(message))
                .sum::<u64>();
        (byte_count > 0).then(|| {
            state.unsent_bytes -= byte_count;
            state.update_memory();
            self.drain_signal.notify_one();
            results
        })
    }

    /// Waits until the client has taken most of its results.
    pub(crate) async fn wait_for_drain(&self) {
        while self.state.lock().unsent_bytes >= MAX_UNSENT_BYTES {
            self.drain_signal.notified().await;
        }
    }
}

impl Waiter {
    /// Stores `result`. Returns the call if the caller must run [`Call::publish_results`] on it.
    pub(crate) fn record_result(self, result: Result<Reply, Failure>) -> Option<Arc<Call>> {
        let mut state = self.call.state.lock();
        state.pending_bytes -= self.cost;
        match result {
            Ok(Reply::Opened { term, end_lsn }) => {
                let (term, end_lsn) = (term.0, end_lsn.0);
                state.opening = Some(OpenTimelineResponse { term, end_lsn });
            }
            Ok(Reply::Committed) => {
                state.unsent_bytes += COMMIT_RESULT_BYTES;
                state.results.committed_ids.push(self.id);
            }
            Err(failure) => {
                state.unsent_bytes += compute_failure_bytes(&failure.message);
                state
                    .results
                    .failures
                    .push(failure.into_append_failure(self.id));
            }
        }
        drop(state);
        let was_unpublished = self
            .call
            .has_unpublished_results
            .swap(true, Ordering::SeqCst);
        (!was_unpublished).then_some(self.call)
    }
}

fn compute_failure_bytes(message: &str) -> u64 {
    FAILURE_RESULT_BYTES + message.len() as u64
}

fn take_prefix<T>(items: &mut Vec<T>, max_count: usize) -> Vec<T> {
    let rest = items.split_off(items.len().min(max_count));
    std::mem::replace(items, rest)
}
