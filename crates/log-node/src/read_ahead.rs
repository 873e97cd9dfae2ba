//! Makes the store requests that [`ReadAhead`] decides on.

use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use walbroker_core::Instant;
use walbroker_core::flow::{Account, MemoryBudget};
use walbroker_core::links::{HedgePolicy, HedgeSettings};
use walbroker_log_node_core::{Block, ReadAhead, ReadPart, ReadPlan};
use walbroker_remote_store::CatalogClient;

const HEDGE_SETTINGS: HedgeSettings = HedgeSettings {
    min_delay: Duration::from_millis(40),
    max_delay: Duration::from_secs(5),
    silence_duration: Duration::ZERO,
};
/// Each hedge may hold a second copy of its block.
const MAX_HEDGE_COUNT: usize = 2;

/// Yields `None` after a failure. The read that needs the bytes then makes its own request.
type BlockRequest = Shared<BoxFuture<'static, Option<Bytes>>>;

/// Repeats the slowest requests, because bytes leave in order and so wait for the slowest block.
struct Hedger {
    policy: Mutex<HedgePolicy<()>>,
    permits: Semaphore,
    memory: MemoryBudget,
}

impl Hedger {
    fn new(memory: MemoryBudget) -> Self {
        Self {
            memory,
            policy: Mutex::new(HedgePolicy::new(HEDGE_SETTINGS)),
            permits: Semaphore::new(MAX_HEDGE_COUNT),
        }
    }

    /// Returns the result of the first request, unless a second one succeeds before it ends.
    async fn run_request<T, F: Future<Output = Option<T>>>(
        &self,
        byte_count: u64,
        send_request: impl Fn() -> F,
    ) -> Option<T> {
        let start_time = tokio::time::Instant::now();
        let delay = self.policy.lock().get_hedge_delay();
        let hedge = async {
            tokio::time::sleep(delay).await;
            let _permit = self.permits.acquire().await;
            let _reservation = self.memory.try_reserve(Account::Hedges, byte_count)?;
            send_request().await
        };
        let result = tokio::select! {
            result = send_request() => result,
            Some(value) = hedge => Some(value),
        };
        self.policy.lock().record_latency(start_time.elapsed());
        result
    }
}

pub(crate) struct Prefetcher {
    read_ahead: ReadAhead<BlockRequest>,
    hedger: Arc<Hedger>,
}

impl Prefetcher {
    pub(crate) fn new(memory: MemoryBudget) -> Self {
        Self {
            read_ahead: ReadAhead::new(memory.clone()),
            hedger: Arc::new(Hedger::new(memory)),
        }
    }

    pub(crate) fn handle_tick(&mut self, now: Instant) {
        self.read_ahead.handle_tick(now);
    }

    /// Takes the blocks of `plan`, and requests those that follow it.
    pub(crate) fn take_blocks(
        &mut self,
        catalog: &CatalogClient,
        now: Instant,
        plan: &ReadPlan,
    ) -> PrefetchedBlocks {
        PrefetchedBlocks(self.read_ahead.handle_read(now, plan, |range| {
            let (store, timeline, segment_size) = (
                catalog.get_store().clone(),
                plan.timeline,
                plan.segment_size,
            );
            let (hedger, catalog) = (self.hedger.clone(), catalog.get_catalog());
            let task = AbortOnDropHandle::new(tokio::spawn(async move {
                let log = store.get_stored_log(&catalog, timeline, segment_size);
                let read_block = || {
                    let read = log.read_segment_range(range.clone());
                    store.run_confirmed(read).map(Result::ok)
                };
                hedger
                    .run_request(range.end - range.start, read_block)
                    .await
            }));
            task.map(|result| result.ok()?).boxed().shared()
        }))
    }
}

/// The blocks that overlap one read.
#[derive(Default)]
pub(crate) struct PrefetchedBlocks(Vec<Arc<Block<BlockRequest>>>);

impl PrefetchedBlocks {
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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn hedge_reserves_its_block() {
        let (memory, is_hedge) = (MemoryBudget::new(1000), Cell::new(false));
        let send_request = || async {
            match is_hedge.replace(true) {
                true => Some(memory.get_limit(Account::Hedges)),
                false => std::future::pending().await,
            }
        };
        let hedger = Hedger::new(memory.clone());
        assert_eq!(hedger.run_request(100, send_request).await, Some(900));
    }

    #[tokio::test]
    async fn only_a_slow_request_is_repeated_and_a_failed_hedge_is_ignored() {
        // The first request ends after the hedge with `Some(true)`, and never with `None`.
        for (awaits_hedge, hedge_result, expected) in [
            (Some(false), Some("hedge"), (Some("first"), 1)),
            (None, Some("hedge"), (Some("hedge"), 2)),
            (Some(true), None, (Some("first"), 2)),
        ] {
            let (request_count, hedge_end) = (Cell::new(0), tokio::sync::Notify::new());
            let send_request = || async {
                if request_count.replace(request_count.get() + 1) > 0 {
                    hedge_end.notify_one();
                    return hedge_result;
                }
                match awaits_hedge {
                    Some(false) => {}
                    Some(true) => hedge_end.notified().await,
                    None => std::future::pending().await,
                }
                Some("first")
            };
            let result = Hedger::new(MemoryBudget::default())
                .run_request(1, send_request)
                .await;
            assert_eq!((result, request_count.get()), expected);
        }
    }
}
