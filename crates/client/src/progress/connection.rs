//! The task that keeps a session with one broker open.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Code, Status, Streaming};
use walbroker_broker_core::{BrokerMessage, Participant};
use walbroker_core::timeouts::BROKER_SILENCE_TIMEOUT;
use walbroker_proto::v1::broker_client::BrokerClient;
use walbroker_proto::v1::{BrokerSessionRequest, BrokerSessionResponse};
use walbroker_proto::{Identity, Transport, format_error_chain};

use super::Shared;

/// The jitter spreads a fleet's reconnections. The delay does not grow, because it adds to the time
/// in which a restarted broker rebuilds its view, and a refused TCP connection costs little.
const RECONNECT_DELAY_MS: Range<u64> = 20..200;
/// A broker that refuses the session will do so again, and each attempt costs it a TLS handshake.
const REFUSAL_DELAY_MS: Range<u64> = 1_000..3_000;

/// The session's flow control window bounds the requests in this channel.
type RequestSender = UnboundedSender<BrokerSessionRequest>;
type Responses = Streaming<BrokerSessionResponse>;

pub(super) struct Connection {
    pub(super) shared: Arc<Shared>,
    pub(super) broker: usize,
    pub(super) address: String,
    pub(super) transport: Transport,
    pub(super) participant: Participant,
}

impl Connection {
    pub(super) async fn maintain_session(self) {
        loop {
            let Err(status) = self.run_session().await;
            {
                let mut state = self.shared.state.lock();
                state.client.close_session(self.broker);
                state.statuses[self.broker].is_connected = false;
            }
            self.record_error(status.message());
            let delay_ms = match status.code() {
                Code::FailedPrecondition
                | Code::InvalidArgument
                | Code::PermissionDenied
                | Code::ResourceExhausted
                | Code::Unauthenticated
                | Code::Unimplemented => REFUSAL_DELAY_MS,
                _ => RECONNECT_DELAY_MS,
            };
            sleep(Duration::from_millis(rand::random_range(delay_ms))).await;
        }
    }

    async fn run_session(&self) -> Result<Infallible, Status> {
        let opening = timeout(BROKER_SILENCE_TIMEOUT, self.open_session());
        let (requests, mut responses) = opening.await.map_err(|_| create_silence_error())??;
        loop {
            let delay = self.send_due_messages(&requests)?;
            tokio::select! {
                // After a pause of this process, a waiting response proves that the broker is live.
                biased;
                response = responses.message() => match response? {
                    Some(response) => self.handle_message(&response.into())?,
                    None => return Err(Status::unavailable("the broker closed the session")),
                },
                () = self.shared.connection_wakeups[self.broker].notified() => {}
                () = sleep(delay) => {}
            }
        }
    }

    /// Each session has a new TCP connection, because the previous one may be what went silent.
    async fn open_session(&self) -> Result<(RequestSender, Responses), Status> {
        let connecting = (self.transport).connect_channel(&self.address, Identity::Broker);
        let channel =
            (connecting.await).map_err(|error| Status::unavailable(format_error_chain(&error)))?;
        let (requests, receiver) = mpsc::unbounded_channel();
        let _ = requests.send(self.participant.clone().into());
        let response = BrokerClient::new(channel)
            .session(UnboundedReceiverStream::new(receiver))
            .await?;
        tracing::debug!(address = self.address, "opened a broker session");
        let mut state = self.shared.state.lock();
        state.client.open_session(self.broker);
        let status = &mut state.statuses[self.broker];
        (status.is_connected, status.last_error) = (true, None);
        status.session_count += 1;
        Ok((requests, response.into_inner()))
    }

    /// Returns the time until the next message is due.
    fn send_due_messages(&self, requests: &RequestSender) -> Result<Duration, Status> {
        let mut state = self.shared.state.lock();
        let now = self.shared.clock.now();
        if state.client.is_broker_silent(now, self.broker) {
            return Err(create_silence_error());
        }
        while let Some(message) = state.client.poll_message(now, self.broker) {
            // The response stream reports the cause of a closed request stream.
            let _ = requests.send(message.into());
        }
        let deadline = state.client.get_deadline(self.broker).unwrap_or(now);
        state.deadlines[self.broker] = deadline;
        Ok(deadline - now)
    }

    fn handle_message(&self, message: &BrokerMessage) -> Result<(), Status> {
        let now = self.shared.clock.now();
        let result = (self.shared.state.lock().client).handle_message(now, self.broker, message);
        if !message.rows.keys.is_empty() || !message.loads.is_empty() {
            self.shared.updates_wakeup.notify_one();
        }
        if let Some(refusal) = &message.refusal {
            self.record_error(refusal);
        }
        result.map_err(|error| Status::invalid_argument(error.to_string()))
    }

    /// Logs each distinct error once, so that an outage does not fill the log.
    fn record_error(&self, error: &str) {
        let previous =
            (self.shared.state.lock().statuses[self.broker].last_error).replace(error.to_owned());
        if previous.as_deref() != Some(error) {
            tracing::warn!(address = self.address, error, "broker session error");
        }
    }
}

fn create_silence_error() -> Status {
    Status::unavailable(format!(
        "the broker was silent for {BROKER_SILENCE_TIMEOUT:?}"
    ))
}
