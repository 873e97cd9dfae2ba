//! The router, and the handles through which the tasks of connections use it.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tonic::{Code, Status};
use walbroker_broker_core::{
    ClientMessage, CommitHistory, Participant, Publication, Router, RouterSettings, SessionError,
    SessionId,
};
use walbroker_client::internal::Clock;
use walbroker_core::{Instant, TenantId};

use crate::pauses::PauseDetector;
use crate::routing::{Input, Output, RoutingTask};

/// The limit on one session's messages in the input queue, by flow control cost. Only a client that
/// ignores its window reaches it, and then its stream is not read.
const MAX_QUEUED_INPUT_COST: usize = 256 << 10;
/// The limit on one session's unsent messages. It fits a window of full batches and the
/// acknowledgements between them. The router conflates while it is reached.
const MAX_QUEUED_OUTPUTS: usize = 16;

/// A handle to a running broker.
#[derive(Clone)]
pub struct Broker {
    /// Reports reach the router through `inputs`. Only rare requests contend for this lock.
    pub(crate) router: Arc<Mutex<Router>>,
    inputs: mpsc::UnboundedSender<Input>,
    pub(crate) clock: Clock,
    /// Random, so that session ids differ after a restart.
    session_id_mask: u64,
    pub(crate) scan_permits: Arc<Semaphore>,
    pub(crate) pauses: Arc<Mutex<PauseDetector>>,
    pub(crate) commit_history: Arc<Mutex<CommitHistory>>,
}

impl Broker {
    pub(crate) fn new(settings: RouterSettings) -> (Self, RoutingTask) {
        let (inputs, receiver) = mpsc::unbounded_channel();
        let broker = Self {
            router: Arc::new(Mutex::new(Router::new(settings))),
            inputs,
            clock: Clock::start(),
            session_id_mask: rand::random(),
            scan_permits: Arc::new(Semaphore::new(crate::queries::MAX_CONCURRENT_SCANS)),
            pauses: Arc::default(),
            commit_history: Arc::default(),
        };
        (broker.clone(), RoutingTask::new(broker, receiver))
    }

    /// Calls `operation` with the router and the time.
    pub(crate) fn access_router<T>(&self, operation: impl FnOnce(&mut Router, Instant) -> T) -> T {
        operation(&mut self.router.lock(), self.clock.now())
    }

    pub(crate) fn open_session(
        &self,
        participant: Participant,
        tenant: Option<TenantId>,
    ) -> Result<Session, Status> {
        tracing::debug!(?participant, "opening a session");
        let id = self
            .access_router(|router, now| router.open_session(now, participant, tenant))
            .map_err(convert_error)?;
        let (sender, outputs) = mpsc::channel(MAX_QUEUED_OUTPUTS);
        self.submit_input(Input::Opened(id, sender));
        Ok(Session {
            broker: self.clone(),
            id,
            input_permits: Arc::new(Semaphore::new(MAX_QUEUED_INPUT_COST)),
            outputs,
        })
    }

    /// Returns the id of the publisher's session.
    pub(crate) fn apply_publication(&self, publication: &Publication) -> Result<u64, Status> {
        let result = self.access_router(|router, now| router.handle_publication(now, publication));
        self.submit_input(Input::Published);
        Ok(result.map_err(convert_error)? ^ self.session_id_mask)
    }

    fn submit_input(&self, input: Input) {
        // The receiver is dropped only at shutdown, which also ends every session's outputs.
        let _ = self.inputs.send(input);
    }
}

/// A session of the router, which is closed after its queued messages when this value is dropped.
pub(crate) struct Session {
    pub(crate) broker: Broker,
    id: SessionId,
    input_permits: Arc<Semaphore>,
    outputs: mpsc::Receiver<Output>,
}

impl Session {
    /// See [`Router::set_handle_weight`].
    pub(crate) fn set_handle_weight(&self, weight: usize) {
        self.broker.router.lock().set_handle_weight(self.id, weight);
    }

    /// Queues `message` for the router. An error arrives through [`Self::next_message`].
    pub(crate) async fn submit_message(&self, message: ClientMessage) {
        let cost = (size_of::<Input>() + message.get_cost()).min(MAX_QUEUED_INPUT_COST) as u32;
        let permit = self.input_permits.clone().acquire_many_owned(cost).await;
        let permit = permit.expect("the semaphore is never closed");
        self.broker
            .submit_input(Input::Message(self.id, message, permit));
    }

    /// Waits for the router's next message. It is cancel-safe.
    pub(crate) async fn next_message(&mut self) -> Output {
        let output = self.outputs.recv().await;
        output.unwrap_or_else(|| Err(Status::unavailable("the broker closed the session")))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.broker.submit_input(Input::Closed(self.id));
    }
}

pub(crate) fn convert_error(error: SessionError) -> Status {
    let code = match error {
        SessionError::Closed => Code::Aborted,
        SessionError::StaleIncarnation { .. } | SessionError::IdInUse(_) => {
            Code::FailedPrecondition
        }
        SessionError::RackTooLong(_) | SessionError::Protocol(_) => Code::InvalidArgument,
        SessionError::QuotaExceeded { .. }
        | SessionError::TenantQuotaExceeded { .. }
        | SessionError::TooManyPublishers(_) => Code::ResourceExhausted,
    };
    Status::new(code, error.to_string())
}
