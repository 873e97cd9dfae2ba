//! Expires log by age, and finds the LSN for a time. Both run beside the event loop.

mod commit_times;
mod expirer;
mod service;

use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use walbroker_core::{NodeId, TimelineId};
use walbroker_log_node_core::{Event, LogNode};
use walbroker_proto::Transport;
use walbroker_proto::v1::retention_server::RetentionServer;
use walbroker_remote_store::CatalogClient;
use walbroker_service::ProcessHealth;

use self::commit_times::{TimeMessage, read_clocks, record_commit_times};
use self::service::RetentionService;
use crate::queries::{NodeQueries, Query};

/// What the tasks and the service share.
#[derive(Clone)]
struct Retention {
    node: NodeId,
    catalog: CatalogClient,
    transport: Transport,
    queries: NodeQueries,
    times: mpsc::UnboundedSender<TimeMessage>,
}

/// The event loop's end of the channels.
pub(crate) struct RetentionHooks {
    pub(crate) queries: NodeQueries,
    query_receiver: mpsc::Receiver<Query>,
    /// One entry per uploaded or trimmed segment. Neither happens while the store delays its reader.
    archived_timelines: mpsc::UnboundedSender<TimelineId>,
    /// One entry per tick, and its reader waits for nothing else.
    times: mpsc::UnboundedSender<TimeMessage>,
    _expirer: AbortOnDropHandle<Option<Option<()>>>,
}

impl RetentionHooks {
    /// The queries that one tick answers.
    const MAX_QUERY_COUNT: usize = 8;

    /// Also returns the service, and the task that stores the last commit times once the hooks are dropped.
    pub(crate) fn start(
        node: NodeId,
        catalog: CatalogClient,
        transport: Transport,
        shutdown: CancellationToken,
        health: ProcessHealth,
    ) -> (Self, RetentionServer<RetentionService>, JoinHandle<()>) {
        let (queries, query_receiver) = NodeQueries::create_channel(Self::MAX_QUERY_COUNT);
        let (archived_timelines, timeline_receiver) = mpsc::unbounded_channel();
        let (times, time_receiver) = mpsc::unbounded_channel();
        let store = catalog.get_store().clone();
        let recorder = tokio::spawn(record_commit_times(store, node, time_receiver));
        let retention = Retention {
            node,
            catalog,
            transport,
            queries,
            times: times.clone(),
        };
        let expirer = retention.clone().expire_by_age(timeline_receiver, health);
        let hooks = Self {
            queries: retention.queries.clone(),
            query_receiver,
            archived_timelines,
            times,
            _expirer: AbortOnDropHandle::new(tokio::spawn(
                shutdown.run_until_cancelled_owned(expirer),
            )),
        };
        let service = RetentionServer::new(RetentionService::new(retention));
        (hooks, service, recorder)
    }

    pub(crate) fn handle_tick(&mut self, node: &mut LogNode) {
        // The samples precede the answers, so that no answer has a commit without a sample.
        let samples = node.take_commit_samples();
        _ = self
            .times
            .send(TimeMessage::Samples(read_clocks(), samples));
        if node.take_repair_flag() {
            _ = self.times.send(TimeMessage::Repair);
        }
        let queries = std::iter::from_fn(|| self.query_receiver.try_recv().ok());
        for query in queries.take(Self::MAX_QUERY_COUNT) {
            query(node);
        }
    }

    pub(crate) fn handle_event(&self, event: &Event) {
        if let Some(timeline) = event.find_archived_timeline() {
            _ = self.archived_timelines.send(timeline);
        }
    }
}

impl Drop for RetentionHooks {
    fn drop(&mut self) {
        _ = self.times.send(TimeMessage::Stop);
    }
}
