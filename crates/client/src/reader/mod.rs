//! Reads committed bytes and replica states without a lease.

mod ranges;
mod task;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{Stream, StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use walbroker_catalog::{Catalog, CatalogError, TimelineSpec};
use walbroker_client_core::commit_bound::StateSample;
use walbroker_client_core::reader::{Answer, Operation, Outcome, Query, ReadError};
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::{Fetched, ReadReply, ReplicaState, SessionRole};
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::CatalogClient;

use self::task::{Command, NodeLoads, OperationResult, ReaderTask};
use crate::subscription::FeedRegistry;
use crate::{ClientError, LinkError, ReplicaError, ReplicaErrors, SessionOptions, SessionPool};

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
/// let start_lsn = client.get_archive_start_lsn(timeline).await?;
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
    feeds: FeedRegistry,
    identity: Identity,
    loads: NodeLoads,
    timeout: Duration,
    /// Holds one command per waiting call.
    commands: mpsc::UnboundedSender<Command>,
}

impl LogReader {
    /// Spawns the reader's task, which ends with the last clone. An operation fails after `timeout`
    /// without progress.
    pub fn start(transport: Transport, catalog: CatalogClient, timeout: Duration) -> Self {
        let role = match transport.get_own_identity() {
            Identity::PageServer(node)
            | Identity::Consumer(node, _)
            | Identity::GlobalConsumer(node) => SessionRole::Consumer { node, tenant: None },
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
        let feeds = FeedRegistry::start(transport.clone(), catalog.clone(), timeout, role);
        let pool = SessionPool::new(
            transport,
            catalog.subscribe(),
            SessionOptions::for_client(role),
        );
        let (commands, receiver) = mpsc::unbounded_channel();
        let task = ReaderTask::new(pool, catalog.clone(), loads.clone(), timeout);
        tokio::spawn(task.run_commands(receiver));
        Self(Arc::new(Shared {
            catalog,
            feeds,
            identity,
            loads,
            timeout,
            commands,
        }))
    }

    /// Returns the load in the last heartbeat of a log node that this reader has used.
    pub fn get_node_load(&self, node: NodeId) -> Option<NodeLoad> {
        self.0.loads.lock().get(&node).copied()
    }

    /// Returns a committed LSN at or above every append that was acknowledged before the call.
    ///
    /// It needs a quorum of verified replicas, so an outage is an error and never a shorter log.
    /// After a writer's crash it waits for tail recovery. It does not fence the writer.
    pub async fn get_commit_lsn(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        self.search_members(timeline, Operation::FindCommit).await
    }

    /// Returns the permanent end of a timeline whose seal has started.
    pub(crate) async fn find_sealed_end(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        self.search_members(timeline, Operation::FindSealedEnd)
            .await
    }

    /// Returns once the log below `lsn` is committed, and a branch can read it from the object store.
    #[doc(hidden)]
    pub async fn archive_log(&self, timeline: TimelineId, lsn: Lsn) -> Result<(), ClientError> {
        let build_error = |causes| ClientError::NotStored {
            timeline,
            lsn,
            timeout: self.0.timeout,
            causes,
        };
        self.run_on_members(timeline, Operation::Archive(lsn), build_error)
            .await
            .map(drop)
    }

    pub(crate) fn get_timeout(&self) -> Duration {
        self.0.timeout
    }

    pub(crate) fn get_feeds(&self) -> &FeedRegistry {
        &self.0.feeds
    }

    async fn search_members(
        &self,
        timeline: TimelineId,
        operation: Operation,
    ) -> Result<Lsn, ClientError> {
        let timeout = self.0.timeout;
        let build_error = |causes| ClientError::NoQuorum {
            timeline,
            timeout,
            causes,
        };
        match self
            .run_on_members(timeline, operation, build_error)
            .await?
        {
            Outcome::CommitLsn(commit_lsn) => Ok(commit_lsn),
            outcome => unreachable!("a search yields {outcome:?}"),
        }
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
    pub async fn reset_observed_commit(
        &self,
        node: NodeId,
        timeline: TimelineId,
        end_lsn: Lsn,
    ) -> Result<ReplicaState, ReplicaError> {
        let query = Query::ResetObservedCommit(end_lsn);
        Ok(self.query_state(node, timeline, query).await?.state)
    }

    /// Like [`Self::reset_observed_commit`]. The store must hold the whole log below `start`, where an
    /// unverified replica then resumes.
    #[doc(hidden)]
    pub async fn resume_from_store(
        &self,
        node: NodeId,
        timeline: TimelineId,
        start: walbroker_core::TermStart,
    ) -> Result<ReplicaState, ReplicaError> {
        let query = Query::ResumeFromStore(start);
        Ok(self.query_state(node, timeline, query).await?.state)
    }

    /// Tells one replica that its log lacks committed bytes up to `lsn`. It needs a log node's role.
    #[doc(hidden)]
    pub async fn report_loss(
        &self,
        node: NodeId,
        timeline: TimelineId,
        lsn: Lsn,
    ) -> Result<(), ReplicaError> {
        self.query_state(node, timeline, Query::ReportLoss(lsn))
            .await
            .map(drop)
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
        match self
            .send_query(node, timeline, Query::Read { lsn, max_bytes })
            .await?
        {
            Outcome::Answer(Answer::Read(reply)) => Ok(reply),
            outcome => unreachable!("a read yields {outcome:?}"),
        }
    }

    /// Like [`Self::read_replica`], for bytes that may be uncommitted. It needs a log node's role.
    /// Concurrent calls for one replica can receive each other's replies, which state their LSN.
    #[doc(hidden)]
    pub async fn fetch_replica(
        &self,
        node: NodeId,
        timeline: TimelineId,
        lsn: Lsn,
        max_bytes: u64,
    ) -> Result<Box<Fetched>, ReplicaError> {
        let query = Query::Fetch { lsn, max_bytes };
        match self.send_query(node, timeline, query).await? {
            Outcome::Answer(Answer::Fetched(fetched)) => Ok(fetched),
            outcome => unreachable!("a fetch yields {outcome:?}"),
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

    pub(crate) fn get_catalog(&self) -> Arc<Catalog> {
        self.0.catalog.get_catalog()
    }

    /// Like [`Self::get_replica_state`], with the generations that the replica's node knows.
    pub async fn sample_state(
        &self,
        node: NodeId,
        timeline: TimelineId,
    ) -> Result<StateSample, ReplicaError> {
        self.query_state(node, timeline, Query::GetState).await
    }

    pub(crate) async fn query_state(
        &self,
        node: NodeId,
        timeline: TimelineId,
        query: Query,
    ) -> Result<StateSample, ReplicaError> {
        match self.send_query(node, timeline, query).await? {
            Outcome::Answer(Answer::State(sample)) => Ok(*sample),
            outcome => unreachable!("{query:?} yields {outcome:?}"),
        }
    }

    async fn send_query(
        &self,
        node: NodeId,
        timeline: TimelineId,
        query: Query,
    ) -> Result<Outcome, ReplicaError> {
        let result = self
            .run_operation(timeline, Operation::Query(node, query))
            .await;
        result.map_err(|error| match error {
            ReadError::Replica(_, cause) => cause,
            _ => LinkError::Timeout(self.0.timeout).into(),
        })
    }

    /// Runs an operation that needs the timeline's membership.
    async fn run_on_members(
        &self,
        timeline: TimelineId,
        operation: Operation,
        build_timeout_error: impl FnOnce(ReplicaErrors) -> ClientError,
    ) -> Result<Outcome, ClientError> {
        self.find_timeline(timeline).await?;
        let identity = self.0.identity;
        let result = self.run_operation(timeline, operation).await;
        result.map_err(|error| match error {
            ReadError::Catalog(error) => error.into(),
            ReadError::Replica(_, ReplicaError::Refused(refusal)) => {
                ClientError::from_refusal(timeline, identity, refusal)
            }
            ReadError::Replica(..) => ClientError::PermissionDenied { timeline, identity },
            ReadError::Timeout(causes) => build_timeout_error(ReplicaErrors(causes)),
        })
    }

    async fn run_operation(&self, timeline: TimelineId, operation: Operation) -> OperationResult {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.commands.send(Command {
            timeline,
            operation,
            sender,
        });
        // The task ends early only with its runtime.
        receiver
            .await
            .unwrap_or(Err(ReadError::Timeout(Default::default())))
    }
}
