//! Reads ranges of the committed log as pipelined chunks.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use walbroker_client_core::reader::{Operation, Outcome};
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_core::{Lsn, TimelineId};

use super::LogReader;
use crate::ClientError;

/// The chunks of one range that are read concurrently.
const PIPELINE_DEPTH: usize = 8;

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

    async fn read_chunk(
        &self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Result<Bytes, ClientError> {
        let (lsn, timeout) = (range.start, self.0.timeout);
        let build_error = |causes| ClientError::Unreadable {
            timeline,
            lsn,
            timeout,
            causes,
        };
        match self
            .run_on_members(timeline, Operation::ReadRange(range), build_error)
            .await?
        {
            Outcome::Data(data) => Ok(data),
            outcome => unreachable!("a range read yields {outcome:?}"),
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
