//! Reads committed bytes and replica states without a lease.

mod commit;
mod ranges;
mod task;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc, oneshot};
use walbroker_core::catalog::{CatalogError, TimelineSpec};
use walbroker_core::commit_bound::StateSample;
use walbroker_core::links::Hedging;
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::{
    MAX_CHUNK_BYTES, Read, ReadReply, Refusal, ReplicaState, ReplyBody, Request, RequestBody,
    SessionRole,
};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::CatalogClient;

use self::task::{Answer, Call, NodeLoads, ReaderTask};
use crate::{ClientError, Clock, LinkError, ReplicaError, SessionOptions, SessionPool};

/// The limit on the replies outstanding from one log node, well below that of its send queue.
const MAX_OUTSTANDING_BYTES: usize = 16 << 20;

/// What a small reply counts toward [`MAX_OUTSTANDING_BYTES`], which allows 1,024 of them.
const MIN_REPLY_BYTES: u32 = 16 << 10;

/// The timelines that [`LogReader::get_replica_states`] queries concurrently.
const STATE_CONCURRENCY: usize = 4096;

/// The answer of each replica of one timeline.
pub type ReplicaStates = Vec<(NodeId, Result<ReplicaState, ReplicaError>)>;

/// Reads any number of timelines concurrently over one session per log node. Clones share them.
///
/// ```no_run
/// use futures::TryStreamExt;
///
/// # async fn run_example(client: walbroker_client::Client, timeline: walbroker_core::TimelineId) -> Result<(), walbroker_client::ClientError> {
/// let reader = client.get_reader();
/// let start_lsn = client.find_timeline(timeline).await?.start_lsn;
/// let end_lsn = reader.get_commit_lsn(timeline).await?;
/// let mut chunks = reader.stream_range(timeline, start_lsn..end_lsn);
/// while let Some(chunk) = chunks.try_next().await? {
///     println!("{} bytes", chunk.len());
/// }
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct LogReader(Arc<Shared>);

struct Shared {
    catalog: CatalogClient,
    identity: Identity,
    loads: NodeLoads,
    timeout: Duration,
    /// Bounded by `windows`.
    calls: mpsc::UnboundedSender<Call>,
    windows: Mutex<FxHashMap<NodeId, Arc<Semaphore>>>,
    next_request_id: AtomicU64,
    clock: Clock,
    hedging: Mutex<Hedging>,
}

impl LogReader {
    /// Spawns the reader's task, which ends with the last clone. An operation fails after `timeout`
    /// without progress.
    pub fn start(transport: Transport, catalog: CatalogClient, timeout: Duration) -> Self {
        let role = match transport.get_own_identity() {
            Identity::PageServer(node) | Identity::Consumer(node, _) => {
                SessionRole::Consumer { node, tenant: None }
            }
            _ => SessionRole::Client { tenant: None },
        };
        Self::start_with_role(transport, catalog, timeout, role)
    }

    /// Like [`Self::start`], for a caller such as a log node whose identity does not imply `role`.
    pub fn start_with_role(
        transport: Transport,
        catalog: CatalogClient,
        timeout: Duration,
        role: SessionRole,
    ) -> Self {
        let (identity, loads) = (transport.get_own_identity(), NodeLoads::default());
        let pool = SessionPool::new(
            transport,
            catalog.subscribe(),
            SessionOptions::for_client(role),
        );
        let (calls, receiver) = mpsc::unbounded_channel();
        tokio::spawn(ReaderTask::new(pool, loads.clone()).run_calls(receiver));
        Self(Arc::new(Shared {
            catalog,
            identity,
            loads,
            timeout,
            calls,
            windows: Mutex::default(),
            next_request_id: AtomicU64::new(0),
            clock: Clock::start(),
            hedging: Mutex::default(),
        }))
    }

    /// Returns the load in the last heartbeat of a log node that this reader has used.
    pub fn get_node_load(&self, node: NodeId) -> Option<NodeLoad> {
        self.0.loads.lock().get(&node).copied()
    }

    /// Asks one replica for its state, without retrying.
    pub async fn get_replica_state(
        &self,
        node: NodeId,
        timeline: TimelineId,
    ) -> Result<ReplicaState, ReplicaError> {
        Ok(self.sample_state(node, timeline).await?.state)
    }

    /// Makes one replica forget that anything above `end_lsn` was called committed. It needs an
    /// administrator's certificate, and every member's log must end at or below `end_lsn`.
    pub async fn reset_witness(
        &self,
        node: NodeId,
        timeline: TimelineId,
        end_lsn: Lsn,
    ) -> Result<ReplicaState, ReplicaError> {
        let body = RequestBody::ResetWitness(end_lsn);
        Ok(self
            .call_for_state(node, Request { timeline, body })
            .await?
            .state)
    }

    /// Asks every replica of each of `specs` for its state, and yields the timelines in order.
    pub fn get_replica_states(
        &self,
        specs: impl IntoIterator<Item = TimelineSpec>,
    ) -> impl Stream<Item = (TimelineSpec, ReplicaStates)> + Unpin {
        let queries = stream::iter(specs).map(move |spec| async move {
            let query_node =
                |node| async move { (node, self.get_replica_state(node, spec.id).await) };
            (
                spec,
                join_all(spec.membership.iter_nodes().map(query_node)).await,
            )
        });
        queries.buffered(STATE_CONCURRENCY)
    }

    /// Reads up to `max_bytes`, and at most 1 MiB, from one replica, without retrying.
    pub async fn read_replica(
        &self,
        node: NodeId,
        timeline: TimelineId,
        lsn: Lsn,
        max_bytes: u64,
    ) -> Result<ReadReply, ReplicaError> {
        let request_id = self.0.next_request_id.fetch_add(1, Ordering::Relaxed);
        let max_bytes = max_bytes.min(MAX_CHUNK_BYTES as u64) as u32;
        let body = RequestBody::Read(Read {
            request_id,
            lsn,
            max_bytes,
        });
        match self
            .send_call(node, Request { timeline, body }, max_bytes)
            .await?
            .body
        {
            ReplyBody::Read(mut reply) => {
                reply.data.truncate(max_bytes as usize);
                Ok(reply)
            }
            _ => unreachable!("replies are matched by request tag"),
        }
    }

    pub(crate) async fn find_timeline(
        &self,
        timeline: TimelineId,
    ) -> Result<TimelineSpec, ClientError> {
        match self.0.catalog.get_catalog().require_timeline(timeline) {
            Err(CatalogError::UnknownTimeline(_)) => {}
            result => return ClientError::check_tenant(self.0.identity, result?),
        }
        let catalog = Box::pin(self.0.catalog.look_up_timelines(&[timeline])).await?;
        ClientError::check_tenant(self.0.identity, catalog.require_timeline(timeline)?)
    }

    /// Like [`Self::get_replica_state`], with the generations that the replica's node knows.
    pub async fn sample_state(
        &self,
        node: NodeId,
        timeline: TimelineId,
    ) -> Result<StateSample, ReplicaError> {
        let request = Request {
            timeline,
            body: RequestBody::GetState,
        };
        self.call_for_state(node, request).await
    }

    async fn call_for_state(
        &self,
        node: NodeId,
        request: Request,
    ) -> Result<StateSample, ReplicaError> {
        let Answer { body, generations } = self.send_call(node, request, 0).await?;
        match body {
            ReplyBody::State(state) => Ok(StateSample {
                node,
                state: *state,
                generations,
            }),
            _ => unreachable!("replies are matched by request tag"),
        }
    }

    async fn send_call(
        &self,
        node: NodeId,
        request: Request,
        reply_bytes: u32,
    ) -> Result<Answer, ReplicaError> {
        let create_window = || Arc::new(Semaphore::new(MAX_OUTSTANDING_BYTES));
        let window = self
            .0
            .windows
            .lock()
            .entry(node)
            .or_insert_with(create_window)
            .clone();
        let _permit = window.acquire_many(reply_bytes.max(MIN_REPLY_BYTES)).await;
        let (answer, receiver) = oneshot::channel();
        _ = self.0.calls.send(Call {
            node,
            request,
            answer,
        });
        match tokio::time::timeout(self.0.timeout, receiver).await {
            Ok(Ok(result)) => result,
            Ok(Err(_)) | Err(_) => Err(LinkError::Timeout(self.0.timeout).into()),
        }
    }

    /// Fails if no other replica or later attempt can succeed after `error`.
    fn check_retryable(
        &self,
        timeline: TimelineId,
        error: &ReplicaError,
    ) -> Result<(), ClientError> {
        match error {
            ReplicaError::Refused(
                refusal @ (Refusal::PermissionDenied | Refusal::BeforeStart { .. }),
            ) => Err(ClientError::from_refusal(
                timeline,
                self.0.identity,
                refusal.clone(),
            )),
            ReplicaError::Link(LinkError::Ended {
                code: tonic::Code::PermissionDenied,
                ..
            }) => Err(ClientError::PermissionDenied {
                timeline,
                identity: self.0.identity,
            }),
            ReplicaError::Refused(Refusal::UnknownTimeline) => {
                self.0.catalog.request_refresh();
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

/// Returns the delay before the next poll of an operation that has waited for `elapsed`.
fn get_poll_delay(elapsed: Duration) -> Duration {
    (elapsed / 4).clamp(Duration::from_millis(1), Duration::from_millis(100))
}
