//! The client's end of a session.

use futures::{StreamExt, future, stream};
use tokio::sync::oneshot;
use tonic::codegen::http;
use tonic::transport::Channel;
use tonic::{Status, Streaming};
use tower::ServiceExt;
use walbroker_core::protocol::{Hello, Request, Response};

use super::queue::create_queue;
use super::{BatchItem, BatchSender, Convert, MAX_MESSAGE_BYTES};
use crate::transport::body_progress::BodyProgress;
use crate::v1::log_client::LogClient;
use crate::v1::{LogRequestBatch, LogResponseBatch};

/// Receives the responses of one session.
#[derive(Debug)]
pub struct ResponseReceiver {
    batches: Streaming<LogResponseBatch>,
    closed: oneshot::Receiver<Status>,
    progress: BodyProgress,
}

impl ResponseReceiver {
    /// Like [`Self::next_batch`], but returns `None` whenever more of a slow batch has arrived.
    pub async fn next_input(&mut self) -> Result<Option<Vec<Response>>, Status> {
        let progress = self.progress.clone();
        progress.await_message(self.next_batch()).await.transpose()
    }

    /// Returns the next responses, or the status that ended the session. Cancel-safe.
    pub async fn next_batch(&mut self) -> Result<Vec<Response>, Status> {
        // When the log node ends the call, the request stream closes first. The response stream
        // has the cause, so only a local overflow is taken from the send queue.
        let batch = loop {
            tokio::select! {
                biased;
                Ok(status) = &mut self.closed, if !self.closed.is_terminated() => {
                    if status.code() == tonic::Code::ResourceExhausted {
                        return Err(status);
                    }
                }
                batch = self.batches.message() => break batch?,
            }
        };
        let batch = batch.ok_or_else(|| Status::unavailable("the log node ended the session"))?;
        Ok(Response::decode_batch(batch)?)
    }
}

/// Starts a session on `channel`. The log node has accepted it once the first response arrives.
pub async fn open_session(
    channel: Channel,
    hello: Hello,
) -> Result<(BatchSender<Request>, ResponseReceiver), Status> {
    let queue = create_queue::<Request>();
    let first_batch = LogRequestBatch {
        hello: hello.into_wire(),
        requests: Vec::new(),
    };
    let batches = queue.batches.filter_map(|batch| future::ready(batch.ok()));
    let progress = BodyProgress::default();
    let watcher = progress.clone();
    let channel = channel.map_response(move |response: http::Response<_>| {
        response.map(|body| watcher.watch_body(body))
    });
    let response = LogClient::new(channel)
        .max_decoding_message_size(MAX_MESSAGE_BYTES)
        .session(stream::iter([first_batch]).chain(batches))
        .await?;
    Ok((
        queue.sender,
        ResponseReceiver {
            batches: response.into_inner(),
            closed: queue.closed,
            progress,
        },
    ))
}
