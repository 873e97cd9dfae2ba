//! The client of gateways, which needs no access to log nodes or the object store.

mod branches;
mod buffer;
mod connections;
mod holds;
mod retention;
mod writer;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, future};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::v1::{
    CreateTimelineRequest, DescribeTimelineRequest, ReadRequest, SubscribeRequest,
    TimelineDescription,
};
use walbroker_proto::{Transport, TransportSettings};

use self::connections::Connections;
pub use self::writer::GatewayWriter;
use crate::writer::RoutedWriter;
use crate::{ClientError, LogWriter, TimelineWriter};

/// Writes and reads timelines through any of several gateways. Clones share one writer task and
/// its connection. A stream that is not polled buffers up to 4 MiB, and delays no other call.
///
/// It uses the first gateway until that fails, is silent or lacks a quorum, and then repeats its calls
/// at the next. No byte is lost or repeated.
///
/// ```no_run
/// use futures::TryStreamExt;
/// use walbroker_client::{ClientError, ClientSettings, GatewayClient, TransportSettings};
///
/// # async fn run_example(timeline: walbroker_core::TimelineId) -> Result<(), ClientError> {
/// let addresses = ["127.0.0.1:7430", "127.0.0.1:7431"];
/// let transport = TransportSettings::default();
/// let client = GatewayClient::new(addresses, &transport, ClientSettings::DEFAULT_TIMEOUT)?;
///
/// let writer = client.open_writer(timeline).await?;
/// let start_lsn = writer.get_commit_lsn();
/// writer.append("a record").await?;
///
/// let mut chunks = client.stream_range(timeline, Some(start_lsn), None);
/// while let Some((lsn, data)) = chunks.try_next().await? {
///     println!("{} bytes at LSN {lsn}", data.len());
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct GatewayClient {
    connections: Arc<Connections>,
    writer: LogWriter,
    timeout: Duration,
}

impl GatewayClient {
    /// Creates a client in a tokio runtime. It connects on first use. An operation fails after
    /// `timeout` without progress.
    pub fn new(
        addresses: impl IntoIterator<Item = impl ToString>,
        transport: &TransportSettings,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let addresses = addresses.into_iter().map(|address| address.to_string());
        let connections = Arc::new(Connections::new(Transport::new(transport)?, addresses)?);
        let writer = RoutedWriter::Gateway(GatewayWriter::new(connections.clone()));
        Ok(Self {
            connections,
            writer: LogWriter::start_routed(writer, timeout),
            timeout,
        })
    }

    /// Creates a timeline, or returns the one that has these parameters. It needs an administrator or
    /// a provisioner.
    pub async fn create_timeline(
        &self,
        request: CreateTimelineRequest,
    ) -> Result<TimelineDescription, ClientError> {
        let call = self
            .connections
            .repeat_call(None, self.timeout, |mut stub| {
                let request = request.clone();
                async move { stub.create_timeline(request).await }
            });
        Ok(call.await.map_err(ClientError::Gateway)?.1)
    }

    /// Returns the parameters of `timeline`, and an LSN that covers every acknowledged append.
    pub async fn describe_timeline(
        &self,
        timeline: TimelineId,
    ) -> Result<TimelineDescription, ClientError> {
        let call = self.connections.repeat_call(
            Some(timeline),
            self.timeout,
            move |mut stub| async move {
                let timeline = timeline.to_string();
                stub.describe_timeline(DescribeTimelineRequest { timeline })
                    .await
            },
        );
        let result = call.await;
        Ok(result
            .map_err(|failure| ClientError::from_failure(timeline, failure))?
            .1)
    }

    /// Becomes the one writer of `timeline`, which fences every earlier writer. The writer stays the
    /// same across reconnections, so it never fences a later one.
    pub async fn open_writer(&self, timeline: TimelineId) -> Result<TimelineWriter, ClientError> {
        self.writer.open_timeline(timeline).await
    }

    /// Creates a writer for the caller's own event loop.
    pub fn create_batch_writer(&self) -> GatewayWriter {
        GatewayWriter::new(self.connections.clone())
    }

    /// Yields the committed bytes from `start_lsn` to `end_lsn` as consecutive chunks, each with its
    /// LSN. The defaults are the start and the end of the log. The stream ends after its first error.
    pub fn stream_range(
        &self,
        timeline: TimelineId,
        start_lsn: Option<Lsn>,
        end_lsn: Option<Lsn>,
    ) -> BoxStream<'static, Result<(Lsn, Bytes), ClientError>> {
        let request = ReadRequest {
            timeline: timeline.to_string(),
            start_lsn: start_lsn.map(|lsn| lsn.0),
            end_lsn: end_lsn.map(|lsn| lsn.0),
        };
        let responses = self.connections.resume_stream(
            timeline,
            self.timeout,
            request,
            |mut stub, request| async move { stub.read(request).await },
            |request, chunk| request.start_lsn = Some(chunk.lsn + chunk.data.len() as u64),
        );
        responses
            .map_ok(|chunk| (Lsn(chunk.lsn), chunk.data))
            .map_err(move |failure| ClientError::from_failure(timeline, failure))
            .boxed()
    }

    /// Like [`Self::stream_range`], but yields bytes as they commit, until the timeline is sealed. The
    /// default of `start_lsn` is the end of the log.
    pub fn follow_timeline(
        &self,
        timeline: TimelineId,
        start_lsn: Option<Lsn>,
    ) -> BoxStream<'static, Result<(Lsn, Bytes), ClientError>> {
        let request = SubscribeRequest {
            repair_epoch: None,
            timeline: timeline.to_string(),
            start_lsn: start_lsn.map(|lsn| lsn.0),
        };
        let responses = self.connections.resume_stream(
            timeline,
            self.timeout,
            request,
            |mut stub, request| async move { stub.subscribe(request).await },
            |request, chunk| {
                request.start_lsn = Some(chunk.lsn + chunk.data.len() as u64);
                request.repair_epoch = chunk.repair_epoch;
            },
        );
        responses
            .try_filter(|chunk| future::ready(!chunk.data.is_empty()))
            .map_ok(|chunk| (Lsn(chunk.lsn), chunk.data))
            .map_err(move |failure| ClientError::from_failure(timeline, failure))
            .boxed()
    }

    /// Closes every writer of this client and its clones.
    pub async fn close(self) {
        self.writer.close().await;
    }
}
