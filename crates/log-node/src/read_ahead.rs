//! Makes the store requests that [`ReadAhead`] decides on.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio_util::task::AbortOnDropHandle;
use walbroker_core::Instant;
use walbroker_core::log_node::{Block, ReadAhead, ReadPart, ReadPlan};
use walbroker_remote_store::RemoteStore;

/// Yields `None` after a failure. The read that needs the bytes then makes its own request.
pub(crate) type BlockRequest = Shared<BoxFuture<'static, Option<Bytes>>>;

/// The blocks that overlap one read.
#[derive(Default)]
pub(crate) struct PrefetchedBlocks(Vec<Arc<Block<BlockRequest>>>);

impl PrefetchedBlocks {
    /// Takes the blocks of `plan`, and requests those that follow it.
    pub(crate) fn take(
        read_ahead: &mut ReadAhead<BlockRequest>,
        store: &RemoteStore,
        now: Instant,
        plan: &ReadPlan,
    ) -> Self {
        Self(read_ahead.handle_read(now, plan, |range| {
            let (store, timeline, segment_size) = (store.clone(), plan.timeline, plan.segment_size);
            let read = async move {
                store
                    .read_segment_range(timeline, segment_size, range)
                    .await
            };
            let task = AbortOnDropHandle::new(tokio::spawn(read));
            task.map(|result| result.ok()?.ok()).boxed().shared()
        }))
    }

    /// Returns the bytes of `part` if the blocks have them all.
    pub(crate) async fn read_part(&self, part: &ReadPart) -> Option<Bytes> {
        let ReadPart::Segment(range) = part else {
            return None;
        };
        if range.start < self.0.first()?.range.start || range.end > self.0.last()?.range.end {
            return None;
        }
        // A slice would keep its whole block in memory for as long as a client is stalled.
        let mut output = BytesMut::with_capacity((range.end - range.start) as usize);
        for block in &self.0 {
            let [start, end] = [range.start, range.end].map(|lsn| {
                (lsn.clamp(block.range.start, block.range.end) - block.range.start) as usize
            });
            if start < end {
                output.extend_from_slice(&block.request.clone().await?[start..end]);
            }
        }
        Some(output.freeze())
    }
}
