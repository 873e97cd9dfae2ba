//! The task that applies all sessions' messages to the router, and sends those that are due.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::MutexGuard;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::timeout_at;
use tonic::Status;
use walbroker_broker_core::{BrokerMessage, ClientMessage, SessionError, SessionId};
use walbroker_core::Instant;
use walbroker_service::Liveness;

use crate::Broker;
use crate::broker::convert_error;

/// Under overload, inputs are applied for this long before deliveries and heartbeats get a turn.
const INPUT_TIME_SLICE: Duration = Duration::from_millis(4);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
/// Closing a log node's session takes milliseconds. This pause lets routing continue when a whole
/// rack expires.
const EXPIRY_PAUSE: Duration = Duration::from_millis(20);
/// How soon a session whose output queue is full is polled again.
const CONGESTION_PAUSE: Duration = Duration::from_millis(20);

pub(crate) type Output = Result<BrokerMessage, Status>;

pub(crate) enum Input {
    Opened(SessionId, mpsc::Sender<Output>),
    /// The permit bounds the session's share of the queue.
    Message(SessionId, ClientMessage, OwnedSemaphorePermit),
    Closed(SessionId),
    /// A `Publish` call has changed the router.
    Published,
}

pub(crate) struct RoutingTask {
    broker: Broker,
    inputs: mpsc::UnboundedReceiver<Input>,
    outputs: FxHashMap<SessionId, mpsc::Sender<Output>>,
}

impl RoutingTask {
    pub(crate) fn new(broker: Broker, inputs: mpsc::UnboundedReceiver<Input>) -> Self {
        Self {
            broker,
            inputs,
            outputs: FxHashMap::default(),
        }
    }

    pub(crate) async fn route_messages(mut self, liveness: Liveness) -> Infallible {
        let clock = self.broker.clock;
        let mut next_expiry_time = clock.now();
        loop {
            liveness.record_tick();
            self.broker.pauses.lock().record_tick(clock.now());
            if next_expiry_time <= clock.now() {
                next_expiry_time = self.broker.access_router(|router, now| {
                    now + router
                        .expire_session(now)
                        .map_or(EXPIRY_INTERVAL, |_| EXPIRY_PAUSE)
                });
            }
            let deadline = self.send_due_messages(next_expiry_time);
            if !self.inputs.is_empty() || deadline <= clock.now() {
                // Connections may share this thread.
                tokio::task::yield_now().await;
            } else if let Ok(Some(input)) =
                timeout_at(clock.to_deadline(deadline), self.inputs.recv()).await
            {
                self.apply_input(input);
            }
            let slice_end = clock.now() + INPUT_TIME_SLICE;
            while clock.now() < slice_end
                && let Ok(input) = self.inputs.try_recv()
            {
                self.apply_input(input);
            }
        }
    }

    fn apply_input(&mut self, input: Input) {
        match input {
            Input::Opened(id, sender) => drop(self.outputs.insert(id, sender)),
            Input::Message(id, message, _permit) => {
                let result = (self.broker)
                    .access_router(|router, now| router.handle_message(now, id, &message));
                if let Err(error) = result
                    && let Some(sender) = self.outputs.remove(&id)
                {
                    send_error(&sender, error);
                }
            }
            Input::Closed(id) => self.broker.router.lock().close_session(id),
            Input::Published => {}
        }
    }

    /// Sends each session its due messages. Returns the earliest of their deadlines and `limit`.
    fn send_due_messages(&mut self, limit: Instant) -> Instant {
        let (now, mut earliest) = (self.broker.clock.now(), limit);
        let mut router = self.broker.router.lock();
        let mut flush_session = |id, sender: &mpsc::Sender<Output>| {
            let mut deadline = router.get_deadline(id)?;
            while deadline <= now {
                deadline = now + CONGESTION_PAUSE;
                if let Ok(permit) = sender.try_reserve()
                    && let Some(message) = router.poll_message(now, id)?
                {
                    permit.send(Ok(message));
                    // An I/O thread that waits for the lock serves no connection.
                    MutexGuard::bump(&mut router);
                    deadline = router.get_deadline(id)?;
                }
            }
            earliest = earliest.min(deadline);
            Ok(())
        };
        self.outputs.retain(|id, sender| {
            let result = flush_session(*id, sender);
            result.map_err(|error| send_error(sender, error)).is_ok()
        });
        earliest
    }
}

/// If the queue is full, the client learns only that the session has ended.
fn send_error(sender: &mpsc::Sender<Output>, error: SessionError) {
    let _ = sender.try_send(Err(convert_error(error)));
}
