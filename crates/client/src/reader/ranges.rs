//! Reads ranges of the committed log from whichever replica serves them.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, future};
use tokio::time::Instant;
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::{LogReader, get_poll_delay};
use crate::{ClientError, ReplicaError, ReplicaErrors};

/// The chunks of one range that are read concurrently.
const PIPELINE_DEPTH: usize = 8;

/// A read that a responsive replica leaves unanswered for this long is also sent to the next one.
const SLOW_READ_TIMEOUT: Duration = Duration::from_millis(500);

/// The answer to a probe follows the data that was requested before it, at this rate or faster.
const MIN_BYTES_PER_SECOND: f64 = 5e6;

impl LogReader {
    /// Returns exactly the bytes of `range`, trimmed ones included. It waits up to the timeout for
    /// bytes that no reachable replica knows to be committed.
    pub async fn read_range(
        &self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Result<Bytes, ClientError> {
        Ok(concatenate_parts(
            self.stream_range(timeline, range).try_collect().await?,
        ))
    }

    /// Like [`Self::read_range`], but yields consecutive chunks of at most 1 MiB. The stream ends
    /// after its first error.
    pub fn stream_range(
        &self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> BoxStream<'static, Result<Bytes, ClientError>> {
        let reader = self.clone();
        let reads =
            stream::iter((range.start.0..range.end.0).step_by(MAX_CHUNK_BYTES)).map(move |start| {
                let (reader, start_lsn) = (reader.clone(), Lsn(start));
                let end_lsn = range.end.min(start_lsn + MAX_CHUNK_BYTES as u64);
                async move { reader.read_chunk(timeline, start_lsn..end_lsn).await }
            });
        end_after_error(reads.buffered(PIPELINE_DEPTH).boxed())
    }

    /// Yields the committed log from `start_lsn` on, and ends only after an error. It polls, at
    /// most 100 ms apart, and takes no streaming lease.
    pub fn follow_timeline(
        &self,
        timeline: TimelineId,
        start_lsn: Lsn,
    ) -> BoxStream<'static, Result<Bytes, ClientError>> {
        let ranges =
            stream::try_unfold((self.clone(), start_lsn), move |(reader, lsn)| async move {
                let start_time = Instant::now();
                loop {
                    let commit_lsn = reader.get_commit_lsn(timeline).await?;
                    if commit_lsn > lsn {
                        let chunks = reader.stream_range(timeline, lsn..commit_lsn);
                        return Ok::<_, ClientError>(Some((chunks, (reader, commit_lsn))));
                    }
                    tokio::time::sleep(get_poll_delay(start_time.elapsed())).await;
                }
            });
        end_after_error(ranges.try_flatten().boxed())
    }

    async fn read_chunk(
        &self,
        timeline: TimelineId,
        mut range: Range<Lsn>,
    ) -> Result<Bytes, ClientError> {
        let (timeout, mut progress_time) = (self.0.timeout, Instant::now());
        let mut parts = Vec::new();
        while !range.is_empty() {
            match self.read_any_replica(timeline, &range).await? {
                Ok(data) => {
                    range.start = range.start + data.len() as u64;
                    parts.push(data);
                    progress_time = Instant::now();
                }
                Err(causes) if progress_time.elapsed() >= timeout => {
                    return Err(ClientError::Unreadable {
                        timeline,
                        lsn: range.start,
                        timeout,
                        causes,
                    });
                }
                Err(_) => tokio::time::sleep(get_poll_delay(progress_time.elapsed())).await,
            }
        }
        Ok(concatenate_parts(parts))
    }

    /// Tries each replica once for a non-empty prefix of `range`. The inner error is retryable.
    async fn read_any_replica(
        &self,
        timeline: TimelineId,
        range: &Range<Lsn>,
    ) -> Result<Result<Bytes, ReplicaErrors>, ClientError> {
        let mut nodes: Vec<NodeId> = self
            .find_timeline(timeline)
            .await?
            .membership
            .iter_nodes()
            .collect();
        let start_time = self.0.clock.now();
        nodes.sort_by_key(|&node| {
            let is_silent = self.0.hedging.lock().is_silent(start_time, node);
            (!is_silent, timeline.hash_with_node(node))
        });
        let (first, byte_count) = (nodes[nodes.len() - 1], range.end - range.start);
        let (mut reads, mut causes) = (FuturesUnordered::new(), ReplicaErrors::default());
        loop {
            let asked = nodes.pop();
            reads.extend(asked.map(|node| {
                let read = self.read_replica(node, timeline, range.start, byte_count);
                future::join(future::ready(node), read)
            }));
            let hedge = (asked.filter(|_| !nodes.is_empty()))
                .map(|node| self.wait_for_hedge(node, timeline, byte_count));
            let answer = tokio::select! {
                biased;
                answer = reads.next() => answer,
                Some(()) = OptionFuture::from(hedge) => continue,
            };
            let (node, error) = match answer {
                None => return Ok(Err(causes)),
                Some((node, Ok(reply))) if !reply.data.is_empty() => {
                    let now = self.0.clock.now();
                    (self.0.hedging.lock()).record_answer(now, start_time, first, node);
                    return Ok(Ok(reply.data));
                }
                Some((node, Ok(reply))) => (
                    node,
                    ReplicaError::Uncommitted {
                        commit_lsn: reply.commit_lsn,
                    },
                ),
                Some((node, Err(error))) => (node, error),
            };
            self.check_retryable(timeline, &error)?;
            causes.0.insert(node, error);
        }
    }

    /// Returns when a read of `byte_count` bytes from `node` should also go to another replica. A
    /// probe tells a silent node from a read that waits for the object store, which a second
    /// replica would only repeat.
    async fn wait_for_hedge(&self, node: NodeId, timeline: TimelineId, byte_count: u64) {
        let delay = self.0.hedging.lock().get_hedge_delay();
        tokio::time::sleep(delay).await;
        let transfer_duration = Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND);
        let probe = self.sample_state(node, timeline);
        if let Ok(Ok(_)) = tokio::time::timeout(2 * delay + transfer_duration, probe).await {
            tokio::time::sleep(SLOW_READ_TIMEOUT).await;
        }
    }
}

fn concatenate_parts(parts: Vec<Bytes>) -> Bytes {
    match <[Bytes; 1]>::try_from(parts) {
        Ok([data]) => data,
        Err(parts) => parts.concat().into(),
    }
}

/// A chunk after a failed one would leave a gap that the caller could overlook.
fn end_after_error(
    chunks: BoxStream<'static, Result<Bytes, ClientError>>,
) -> BoxStream<'static, Result<Bytes, ClientError>> {
    stream::try_unfold(chunks, |mut chunks| async {
        Ok(chunks.try_next().await?.map(|data| (data, chunks)))
    })
    .boxed()
}
