//! The router, shared by the tasks of all sessions.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, Semaphore};
use tonic::{Code, Status};
use walbroker_client::Clock;
use walbroker_core::broker::{
    BrokerMessage, ClientMessage, Participant, Router, RouterSettings, SessionError, SessionId,
};
use walbroker_core::{Instant, TenantId};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Closing a log node's session takes milliseconds. This pause lets routing continue when a whole
/// rack expires.
const EXPIRY_PAUSE: Duration = Duration::from_millis(10);

struct State {
    router: Router,
    wakeups: FxHashMap<SessionId, Arc<Notify>>,
}

/// A handle to a running broker.
#[derive(Clone)]
pub struct Broker {
    state: Arc<Mutex<State>>,
    pub(crate) clock: Clock,
    pub(crate) scan_permits: Arc<Semaphore>,
}

impl Broker {
    pub(crate) fn new(settings: RouterSettings) -> Self {
        Self {
            state: Arc::new(Mutex::new(State {
                router: Router::new(settings),
                wakeups: FxHashMap::default(),
            })),
            clock: Clock::start(),
            scan_permits: Arc::new(Semaphore::new(crate::queries::MAX_CONCURRENT_SCANS)),
        }
    }

    /// Calls `operation` with the router and the time, and wakes the sessions that it gave work.
    pub(crate) fn access_router<T>(&self, operation: impl FnOnce(&mut Router, Instant) -> T) -> T {
        let mut state = self.state.lock();
        let result = operation(&mut state.router, self.clock.now());
        while let Some(id) = state.router.poll_woken_session() {
            if let Some(wakeup) = state.wakeups.get(&id) {
                wakeup.notify_one();
            }
        }
        result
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
        let wakeup = self.state.lock().wakeups.entry(id).or_default().clone();
        let broker = self.clone();
        Ok(Session { broker, id, wakeup })
    }

    pub(crate) async fn expire_sessions(&self) -> Infallible {
        loop {
            let expired_id = self.access_router(Router::expire_session);
            tokio::time::sleep(expired_id.map_or(EXPIRY_INTERVAL, |_| EXPIRY_PAUSE)).await;
        }
    }
}

/// A session of the router, which is closed when this value is dropped.
pub(crate) struct Session {
    pub(crate) broker: Broker,
    id: SessionId,
    wakeup: Arc<Notify>,
}

impl Session {
    pub(crate) fn handle_message(&self, message: &ClientMessage) -> Result<(), Status> {
        (self.broker)
            .access_router(|router, now| router.handle_message(now, self.id, message))
            .map_err(convert_error)
    }

    /// Waits until a message is due. It is cancel-safe.
    pub(crate) async fn next_message(&self) -> Result<BrokerMessage, Status> {
        loop {
            let (message, deadline) = (self.broker)
                .access_router(|router, now| {
                    Ok((
                        router.poll_message(now, self.id)?,
                        router.get_deadline(self.id)?,
                    ))
                })
                .map_err(convert_error)?;
            if let Some(message) = message {
                return Ok(message);
            }
            let deadline = self.broker.clock.to_deadline(deadline);
            let _ = tokio::time::timeout_at(deadline, self.wakeup.notified()).await;
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        let mut state = self.broker.state.lock();
        state.router.close_session(self.id);
        state.wakeups.remove(&self.id);
    }
}

pub(crate) fn convert_error(error: SessionError) -> Status {
    let code = match error {
        SessionError::Closed => Code::Aborted,
        SessionError::StaleIncarnation { .. } => Code::FailedPrecondition,
        SessionError::RackTooLong(_) | SessionError::Protocol(_) => Code::InvalidArgument,
        SessionError::QuotaExceeded { .. }
        | SessionError::TenantQuotaExceeded { .. }
        | SessionError::TooManyPublishers(_) => Code::ResourceExhausted,
    };
    Status::new(code, error.to_string())
}
