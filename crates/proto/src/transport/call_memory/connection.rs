//! The memory that the HTTP/2 layer holds for one connection.

use std::os::fd::RawFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tonic::Status;
use walbroker_core::flow::{Account, MemoryBudget, MemoryOwner, Reservation};

use super::{STALL_CHECK_COUNT, STALL_CHECK_INTERVAL};
use crate::transport::CONNECTION_WINDOW_BYTES;
use crate::transport::tenant_connections::{
    ConnectionPermit, TenantConnections, is_descriptor_scarce,
};

/// The unread input that a connection may hold outside the budget.
const UNCHARGED_INPUT_BYTES: usize = 64 << 10;
/// Less output is not progress, because the heartbeats of other calls would hide a stalled one.
const MIN_PROGRESS_BYTES: usize = 4 << 10;
/// How long a refused connection stays open, so that its client receives the cause.
const REFUSAL_DURATION: Duration = Duration::from_millis(100);

#[derive(Default)]
enum Peer {
    /// The connection has had no call.
    #[default]
    Unknown,
    Node,
    /// The reservation covers `unread_bytes`.
    Client(Reservation),
}

#[derive(Default)]
struct State {
    peer: Peer,
    /// What the socket has yielded and no call has taken, since no call last had unread input.
    /// It includes framing, so it overestimates the HTTP/2 layer's buffers.
    unread_bytes: usize,
    /// The number of live guards, by [`Activity`].
    activity_counts: [usize; 3],
    /// When a reserved message last started or received bytes.
    message_progress_time: Option<Instant>,
    /// The output and the checks since responses last made progress.
    written_bytes: usize,
    stalled_check_count: u32,
}

impl State {
    fn get_chargeable_bytes(&self) -> u64 {
        self.unread_bytes.saturating_sub(UNCHARGED_INPUT_BYTES) as u64
    }

    fn release_input(&mut self, byte_count: usize) {
        self.unread_bytes = self.unread_bytes.saturating_sub(byte_count);
        let chargeable_bytes = self.get_chargeable_bytes();
        if let Peer::Client(reservation) = &mut self.peer {
            reservation.set_size(reservation.get_size().min(chargeable_bytes));
        }
    }

    fn has_activity(&self, activity: Activity) -> bool {
        self.activity_counts[activity as usize] > 0
    }

    fn record_output_progress(&mut self) {
        (self.written_bytes, self.stalled_check_count) = (0, 0);
    }
}

/// A state of a call that concerns its whole connection.
#[derive(Clone, Copy)]
pub(super) enum Activity {
    /// The HTTP/2 layer may hold input that the call has not taken.
    UnreadInput,
    /// A message has its reservation and lacks bytes.
    IncompleteMessage,
    UnsentResponse,
}

/// Counts as one [`Activity`] until it is dropped.
pub(super) struct ActivityGuard(Arc<ConnectionMemory>, Activity);

impl Drop for ActivityGuard {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.activity_counts[self.1 as usize] -= 1;
        match self.1 {
            activity if state.has_activity(activity) => {}
            Activity::UnreadInput => state.release_input(usize::MAX),
            Activity::IncompleteMessage => state.message_progress_time = None,
            Activity::UnsentResponse => {
                state.record_output_progress();
                self.0.responses_sent.notify_one();
            }
        }
    }
}

/// Shared by a socket and its calls.
pub(in crate::transport) struct ConnectionMemory {
    budget: MemoryBudget,
    /// Closes the socket, and is cancelled when that is dropped.
    closed: CancellationToken,
    state: Mutex<State>,
    /// Its holder is the connection's only waiter for memory, and for `responses_sent`.
    response_queue: tokio::sync::Mutex<()>,
    responses_sent: Notify,
    pub(in crate::transport) descriptor: RawFd,
    /// Decided at the first call, which identifies the peer.
    permit: OnceLock<Result<ConnectionPermit, Status>>,
}

impl ConnectionMemory {
    pub(in crate::transport) fn new(budget: MemoryBudget, closed: CancellationToken) -> Self {
        Self {
            budget,
            closed,
            state: Mutex::default(),
            response_queue: Default::default(),
            responses_sent: Notify::new(),
            descriptor: 0,
            permit: OnceLock::new(),
        }
    }

    /// Closes the connection if its descriptor is scarce and it makes no call within `timeout`.
    /// Until its first call, it counts for no tenant.
    pub(in crate::transport) fn start_first_call_timeout(self: &Arc<Self>, timeout: Duration) {
        if is_descriptor_scarce(self.descriptor) {
            let connection = self.clone();
            tokio::spawn(self.closed.clone().run_until_cancelled_owned(async move {
                sleep(timeout).await;
                if matches!(connection.state.lock().peer, Peer::Unknown) {
                    connection.closed.cancel();
                }
            }));
        }
    }

    /// Fails every call of a connection beyond its tenant's share, and then closes that.
    pub(super) fn admit_connection(
        &self,
        connections: &TenantConnections,
        owner: MemoryOwner,
    ) -> Result<(), Status> {
        let permit = self.permit.get_or_init(|| {
            let result = connections.admit_connection(owner, self.descriptor);
            result.inspect_err(|_| {
                let closed = self.closed.clone();
                tokio::spawn(async move {
                    sleep(REFUSAL_DURATION).await;
                    closed.cancel();
                });
            })
        });
        permit.as_ref().map(|_| ()).map_err(Status::clone)
    }

    /// Waits for `admission`, or until the connection has no unsent response. So a connection can
    /// always send one response at a time, however many other connections hold. Cancel-safe.
    pub(in crate::transport) async fn admit_response(&self, admission: impl Future) {
        let _guard = self.response_queue.lock().await;
        let responses_sent = async {
            while self.state.lock().has_activity(Activity::UnsentResponse) {
                self.responses_sent.notified().await;
            }
        };
        tokio::select! {
            _ = admission => {}
            () = responses_sent => {}
        }
    }

    /// Returns whether the socket may be read. `has_waited` says that the last answer was false,
    /// and that the calls in the earlier input have had time to start.
    pub(in crate::transport) fn admit_read(&self, has_waited: bool) -> bool {
        let mut state = self.state.lock();
        if has_waited && !state.has_activity(Activity::UnreadInput) {
            state.release_input(usize::MAX);
        }
        let byte_count = state.get_chargeable_bytes();
        match &mut state.peer {
            Peer::Unknown => byte_count == 0,
            Peer::Node => true,
            Peer::Client(reservation) => {
                if byte_count > reservation.get_size() && reservation.has_capacity() {
                    reservation.set_size(byte_count);
                }
                byte_count <= reservation.get_size()
            }
        }
    }

    pub(in crate::transport) fn record_read(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.unread_bytes =
            (state.unread_bytes + byte_count).min(CONNECTION_WINDOW_BYTES as usize);
    }

    pub(in crate::transport) fn record_write(&self, byte_count: usize) {
        let mut state = self.state.lock();
        state.written_bytes += byte_count;
        if state.written_bytes >= MIN_PROGRESS_BYTES {
            state.record_output_progress();
        }
    }

    /// Records the sender of a call, which is `None` for a node. Returns whether the call is charged.
    pub(super) fn set_owner(self: &Arc<Self>, owner: Option<MemoryOwner>) -> bool {
        let mut state = self.state.lock();
        match (owner, &state.peer) {
            (None, _) => state.peer = Peer::Node,
            (Some(owner), Peer::Unknown) => {
                let account = Account::Connections(owner);
                state.peer = Peer::Client(self.budget.create_reservation(account));
                let monitor = self.clone().close_after_stall(owner);
                tokio::spawn(self.closed.clone().run_until_cancelled_owned(monitor));
            }
            (Some(_), _) => {}
        }
        matches!(state.peer, Peer::Client(_))
    }

    pub(super) fn start_activity(self: &Arc<Self>, activity: Activity) -> ActivityGuard {
        self.state.lock().activity_counts[activity as usize] += 1;
        ActivityGuard(self.clone(), activity)
    }

    /// Records that a call has taken `byte_count` bytes from the HTTP/2 layer.
    pub(super) fn release_input(&self, byte_count: usize) {
        self.state.lock().release_input(byte_count);
    }

    /// Returns whether [`Self::admit_read`] or flow control may keep the client from sending.
    pub(super) fn is_paused(&self) -> bool {
        let state = self.state.lock();
        state.unread_bytes >= CONNECTION_WINDOW_BYTES as usize / 2
            || matches!(&state.peer, Peer::Client(reservation) if state.get_chargeable_bytes() > reservation.get_size())
    }

    /// The caller holds an [`Activity::IncompleteMessage`].
    pub(super) fn record_message_progress(&self) {
        self.state.lock().message_progress_time = Some(Instant::now());
    }

    /// Returns for how long no reserved message has received bytes, or `None` if none lacks any.
    pub(super) fn get_message_idle_time(&self) -> Option<Duration> {
        Some(self.state.lock().message_progress_time?.elapsed())
    }

    /// Only the end of the connection frees the responses that the HTTP/2 layer has accepted.
    async fn close_after_stall(self: Arc<Self>, owner: MemoryOwner) {
        // A call with an unsent response also keeps its requests, and a watch its update.
        let accounts = [
            Account::Responses,
            Account::Requests,
            Account::Connections,
            Account::Catalog,
        ];
        let accounts = accounts.map(|account| account(owner));
        let has_capacity = |account: &Account| self.budget.has_capacity(*account);
        while !self.check_output_stall() || accounts.iter().all(has_capacity) {
            sleep(STALL_CHECK_INTERVAL).await;
        }
        tracing::info!(
            ?owner,
            "closing a connection that does not read its responses: its share of memory is full"
        );
        self.closed.cancel();
    }

    fn check_output_stall(&self) -> bool {
        let mut state = self.state.lock();
        if !state.has_activity(Activity::UnreadInput) {
            // No call takes the bytes of control frames.
            state.release_input(usize::MAX);
        }
        state.stalled_check_count += u32::from(state.has_activity(Activity::UnsentResponse));
        state.stalled_check_count > STALL_CHECK_COUNT
    }
}
