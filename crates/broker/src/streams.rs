//! The response streams of `Session` and `Watch`.
//!
//! An error ends the stream, which closes its session.

use std::convert::Infallible;

use futures::StreamExt;
use futures::stream::{BoxStream, try_unfold};
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use walbroker_broker_core::ClientState;
use walbroker_core::TimelineId;
use walbroker_proto::SessionRequests;
use walbroker_proto::v1::{BrokerSessionRequest, BrokerSessionResponse, WatchResponse};

use crate::broker::Session;

/// Keeps a response near 100 KiB, because its values age while it is sent.
const MAX_RESPONSE_REPORT_COUNT: usize = 1024;

/// A watch holds a client's state beside the router's, so a timeline costs this many registrations.
const WATCH_HANDLE_WEIGHT: usize = 5;

pub(crate) type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// Applies `requests` to `session` while `authorize` succeeds, and yields the session's messages.
pub(crate) fn create_session_stream(
    session: Session,
    requests: SessionRequests<BrokerSessionRequest>,
    authorize: impl Fn() -> Result<(), Status> + Send + 'static,
) -> ResponseStream<BrokerSessionResponse> {
    try_unfold((session, requests, authorize), async |(mut session, mut requests, authorize)| {
        loop {
            tokio::select! {
                // A client that sends continuously must still get its deliveries.
                biased;
                message = session.next_message() => break Ok(Some((message?.into(), (session, requests, authorize)))),
                request = requests.message() => match request? {
                    Some(request) => {
                        authorize()?;
                        session.submit_message(request.try_into()?).await
                    }
                    None => break Ok(None),
                },
            }
        }
    })
    .boxed()
}

/// Subscribes `session` to `timelines` through an in-process client, and yields its reports.
pub(crate) fn create_watch_stream(
    session: Session,
    timelines: &[TimelineId],
) -> ResponseStream<WatchResponse> {
    session.set_handle_weight(WATCH_HANDLE_WEIGHT);
    let mut client = ClientState::new(1, 0);
    for &timeline in timelines {
        client.subscribe_timeline(timeline);
    }
    client.open_session(0);
    let (requests, receiver) = mpsc::channel(1);
    let task = AbortOnDropHandle::new(tokio::spawn(run_watch(session, client, receiver)));
    try_unfold((requests, task), async |(requests, task)| {
        let (reply, response) = oneshot::channel();
        _ = requests.send(reply).await;
        match response.await {
            Ok(response) => Ok(Some((response, (requests, task)))),
            Err(_) => match task.await {
                Ok(Err(status)) => Err(status),
                Err(error) => Err(Status::unavailable(error.to_string())),
            },
        }
    })
    .boxed()
}

/// Answers each of `requests` with the latest reports, or with a heartbeat. It reads the session while
/// the transport waits for a slow reader, so that values are skipped and the session stays open.
async fn run_watch(
    mut session: Session,
    mut client: ClientState,
    mut requests: mpsc::Receiver<oneshot::Sender<WatchResponse>>,
) -> Result<Infallible, Status> {
    let (clock, mut has_message) = (session.broker.clock, false);
    loop {
        while let Some(message) = client.poll_message(clock.now(), 0) {
            session.submit_message(message).await;
        }
        tokio::select! {
            Some(reply) = requests.recv(), if has_message => {
                let reports = client.take_reports(MAX_RESPONSE_REPORT_COUNT);
                has_message = reports.len() == MAX_RESPONSE_REPORT_COUNT;
                let reports = reports.into_iter().map(Into::into).collect();
                _ = reply.send(WatchResponse { reports });
            }
            message = session.next_message() => {
                let message = message?;
                if let Some(refusal) = message.refusal {
                    return Err(Status::resource_exhausted(refusal));
                }
                (client.handle_message(clock.now(), 0, &message))
                    .map_err(|error| Status::internal(error.to_string()))?;
                has_message = true;
            }
        }
    }
}
