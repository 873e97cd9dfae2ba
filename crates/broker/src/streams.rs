//! The response streams of `Session` and `Watch`.
//!
//! An error ends the stream, which closes its session.

use futures::StreamExt;
use futures::stream::{BoxStream, try_unfold};
use tonic::{Status, Streaming};
use walbroker_core::TimelineId;
use walbroker_core::broker::ClientState;
use walbroker_proto::v1::{BrokerSessionRequest, BrokerSessionResponse, WatchResponse};

use crate::broker::Session;

pub(crate) type ResponseStream<T> = BoxStream<'static, Result<T, Status>>;

/// Applies `requests` to `session`, and yields the session's messages.
pub(crate) fn create_session_stream(
    session: Session,
    requests: Streaming<BrokerSessionRequest>,
) -> ResponseStream<BrokerSessionResponse> {
    try_unfold((session, requests), async |(mut session, mut requests)| {
        loop {
            tokio::select! {
                // A client that sends continuously must still get its deliveries.
                biased;
                message = session.next_message() => break Ok(Some((message?.into(), (session, requests)))),
                request = requests.message() => match request? {
                    Some(request) => session.submit_message(request.try_into()?).await,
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
    let mut client = ClientState::new(1, 0);
    for &timeline in timelines {
        client.subscribe_timeline(timeline);
    }
    client.open_session(0);
    try_unfold((session, client), async |(mut session, mut client)| {
        let clock = session.broker.clock;
        while let Some(message) = client.poll_message(clock.now(), 0) {
            session.submit_message(message).await;
        }
        let message = session.next_message().await?;
        if let Some(refusal) = message.refusal {
            return Err(Status::resource_exhausted(refusal));
        }
        (client.handle_message(clock.now(), 0, &message))
            .map_err(|error| Status::internal(error.to_string()))?;
        let reports = client.poll_updates().unwrap_or_default().reports;
        let reports = reports.into_iter().map(Into::into).collect();
        Ok(Some((WatchResponse { reports }, (session, client))))
    })
    .boxed()
}
