//! Reports the commits that only the disk of a removed node has, when that node starts again.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use walbroker_catalog::{Catalog, NodeState, TimelineSpec};
use walbroker_client::LogReader;
use walbroker_core::NodeId;
use walbroker_core::protocol::SessionRole;
use walbroker_core::storage::{StoredState, StoredTimeline};
use walbroker_log_node_core::find_lost_lsn;
use walbroker_proto::Transport;
use walbroker_remote_store::CatalogClient;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PARALLEL_TIMELINE_COUNT: usize = 512;

/// Ends an incarnation before it deletes replicas that may hold the only copy of a commit.
#[derive(Debug, thiserror::Error)]
#[error("node {0} was removed while it held replicas")]
pub(crate) struct NodeRemoved(pub(crate) NodeId);

pub(crate) fn is_node_removed(catalog: &Catalog, node: NodeId) -> bool {
    (catalog.get_node(node)).is_some_and(|spec| spec.state == NodeState::Removed)
}

/// If `node` was removed, compares `stored` with the current replicas. Fails if it has lost commits,
/// or cannot be compared.
pub(crate) async fn report_lost_commits(
    transport: &Transport,
    client: &CatalogClient,
    node: NodeId,
    stored: &StoredState,
) -> anyhow::Result<()> {
    let catalog = client.get_catalog();
    if !is_node_removed(&catalog, node) {
        return Ok(());
    }
    let generation = catalog.get_quorum_generation(node);
    let role = SessionRole::Peer { node, generation };
    let reader =
        &LogReader::start_with_role(transport.clone(), client.clone(), REQUEST_TIMEOUT, role);
    let comparisons = Vec::from_iter(stored.timelines.iter().filter_map(|stored| {
        let spec = catalog.get_timeline(stored.timeline)?;
        Some(async move { (spec.id, report_lost_commit(reader, &spec, stored).await) })
    }));
    let mut results = stream::iter(comparisons).buffered(MAX_PARALLEL_TIMELINE_COUNT);
    let (mut ids, mut unchecked_count) = (Vec::new(), 0);
    while let Some((timeline, result)) = results.next().await {
        match result {
            Some(true) => ids.push(timeline.to_string()),
            Some(false) => {}
            None => unchecked_count += 1,
        }
    }
    let mut messages = Vec::new();
    if !ids.is_empty() {
        messages.push(format!(
            "keep data_directory, which has the only copy of committed bytes. Timelines with lost bytes ({}): {}",
            ids.len(),
            ids.join(" ")
        ));
    }
    if unchecked_count > 0 {
        messages.push(format!(
            "{unchecked_count} timelines in data_directory could not be compared with a verified quorum"
        ));
    }
    anyhow::ensure!(
        messages.is_empty(),
        "node {node} was removed: {}",
        messages.join("; ")
    );
    Ok(())
}

/// Returns whether the log has lost bytes of `stored`, or `None` if they cannot be compared.
async fn report_lost_commit(
    reader: &LogReader,
    spec: &TimelineSpec,
    stored: &StoredTimeline,
) -> Option<bool> {
    let (timeline, nodes) = (spec.id, spec.membership.iter_nodes());
    let results = join_all(
        nodes
            .clone()
            .map(|node| reader.sample_state(node, timeline)),
    )
    .await;
    let samples = Vec::from_iter(results.into_iter().flatten());
    let counted = (samples.iter())
        .filter(|it| it.state.progress.is_verified && it.is_current(&spec.membership, &samples));
    if !(spec.membership).has_quorum(|node| counted.clone().any(|sample| sample.node == node)) {
        return None;
    }
    let states = Vec::from_iter(counted.map(|sample| &sample.state));
    let Some(lsn) = find_lost_lsn(stored, &states).ok()? else {
        return Some(false);
    };
    for node in nodes {
        if let Err(error) = reader.report_loss(node, timeline, lsn).await {
            tracing::warn!(%node, %timeline, %error, "cannot raise the alarm on a replica");
        }
    }
    Some(true)
}
