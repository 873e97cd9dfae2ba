//! The `Usage` service, and the reports that settle deletions. Both run beside the event loop.

mod census;
mod service;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;
use walbroker_catalog::Change;
use walbroker_core::{NodeId, TimelineId};
use walbroker_log_node_core::LogNode;
use walbroker_proto::Transport;
use walbroker_proto::v1::usage_server::UsageServer;
use walbroker_remote_store::CatalogClient;
use walbroker_service::ServiceContext;

use self::service::UsageService;
use crate::queries::NodeQueries;

/// They take the event loop about half a millisecond.
const MAX_TIMELINES_PER_QUERY: usize = 1024;
/// The deletions of this long share a change of the catalog.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// About as many as a node deletes in that time.
const MAX_ENDS_PER_REPORT: usize = 16_384;

/// What the task and the service share.
struct UsageNode {
    node: NodeId,
    catalog: CatalogClient,
    transport: Transport,
    queries: NodeQueries,
}

/// Returns the service, and the task that reports the ends of deleted replicas.
pub(crate) fn start_usage(
    node: NodeId,
    catalog: CatalogClient,
    context: &ServiceContext,
    queries: NodeQueries,
) -> (UsageServer<UsageService>, AbortOnDropHandle<Option<()>>) {
    let usage = Arc::new(UsageNode {
        node,
        catalog,
        transport: context.transport.clone(),
        queries,
    });
    let service = UsageServer::new(UsageService::new(usage.clone()));
    let task = (context.shutdown.clone()).run_until_cancelled_owned(async move {
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            if let Err(error) = usage.report_deleted_ends().await {
                tracing::warn!(
                    error = format!("{error:#}"),
                    "cannot report the ends of deleted timelines"
                );
            }
        }
    });
    (service, AbortOnDropHandle::new(tokio::spawn(task)))
}

impl UsageNode {
    /// Calls `query` for each of `timelines`, in steps between which the event loop continues.
    async fn query_timelines<T: Send + 'static>(
        &self,
        timelines: &[TimelineId],
        query: fn(&LogNode, TimelineId) -> T,
    ) -> anyhow::Result<Vec<T>> {
        let mut results = Vec::with_capacity(timelines.len());
        for chunk in timelines.chunks(MAX_TIMELINES_PER_QUERY) {
            let chunk = chunk.to_vec();
            let step =
                move |node: &LogNode| Vec::from_iter(chunk.into_iter().map(|id| query(node, id)));
            results.extend(
                self.queries
                    .query_node(step)
                    .await
                    .context("the node is stopping")?,
            );
        }
        Ok(results)
    }

    async fn report_deleted_ends(&self) -> anyhow::Result<()> {
        let (node, catalog) = (self.node, self.catalog.get_catalog());
        if catalog.iter_unsettled_deletions().next().is_none() {
            return Ok(());
        }
        let list_timelines =
            move || Vec::from_iter(catalog.iter_awaited_ends(node).take(MAX_ENDS_PER_REPORT));
        let timelines = spawn_blocking(list_timelines).await?;
        let ends = self
            .query_timelines(&timelines, LogNode::find_deleted_end)
            .await?;
        let ends = Vec::from_iter(ends.into_iter().flatten());
        if !ends.is_empty() {
            let changes = vec![Change::ReportDeletedEnds { node, ends }];
            self.catalog.commit_unconditionally(changes).await?;
        }
        Ok(())
    }
}
