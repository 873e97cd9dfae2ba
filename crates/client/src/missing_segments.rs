//! Has the log nodes look in their stores for the segments that their replicas have trimmed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::OnceCell;
use tokio::time::{Instant, timeout};
use tonic::transport::Channel;
use walbroker_catalog::{Catalog, NodeState, TimelineSpec};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::v1::FindMissingSegmentRequest;
use walbroker_proto::v1::node_health_client::NodeHealthClient;
use walbroker_proto::{Identity, Transport};

use crate::{LogReader, ReplicaStates};

const MAX_PARALLEL_TIMELINE_COUNT: usize = 256;
/// Covers a listing and the confirmation of an absence at the default `store_timeout`.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A silent node delays a scan this long if no node can check.
const SUBSTITUTE_TIMEOUT: Duration = Duration::from_secs(10);

/// The result of [`find_missing_segments`].
#[derive(Clone, Debug, Default)]
pub(crate) struct MissingSegments {
    /// The timelines of which a store lacks a trimmed segment.
    pub(crate) incomplete_timelines: BTreeSet<TimelineId>,
    /// The timelines that no node has checked.
    pub(crate) unchecked_timelines: BTreeSet<TimelineId>,
}

enum CheckOutcome {
    Complete,
    Incomplete,
    Failed,
}

/// Checks `specs`, until no check has succeeded for `stall_timeout`. Each costs one listing per 1,000
/// trimmed segments.
pub(crate) async fn find_missing_segments(
    transport: &Transport,
    reader: &LogReader,
    catalog: &Catalog,
    specs: Vec<TimelineSpec>,
    stall_timeout: Duration,
) -> MissingSegments {
    let mut result = MissingSegments {
        unchecked_timelines: specs.iter().map(|spec| spec.id).collect(),
        ..MissingSegments::default()
    };
    let log_nodes = (catalog.iter_nodes())
        .filter(|node| node.role == NodeRole::LogNode && node.state != NodeState::Removed);
    let channels = &BTreeMap::from_iter(log_nodes.filter_map(|node| {
        let channel = transport.create_lazy_channel(&node.address, Identity::LogNode(node.id));
        Some((node.id, channel.ok()?))
    }));
    let substitute = &OnceCell::new();
    let mut outcomes = (reader.get_replica_states(specs))
        .map(|(spec, states)| async move {
            (
                spec.id,
                check_timeline(channels, substitute, catalog, spec, states).await,
            )
        })
        .buffer_unordered(MAX_PARALLEL_TIMELINE_COUNT);
    let mut advance_time = Instant::now();
    while let Ok(Some((timeline, outcome))) = timeout(
        stall_timeout.saturating_sub(advance_time.elapsed()),
        outcomes.next(),
    )
    .await
    {
        match outcome {
            CheckOutcome::Complete => {}
            CheckOutcome::Incomplete => _ = result.incomplete_timelines.insert(timeline),
            CheckOutcome::Failed => continue,
        }
        result.unchecked_timelines.remove(&timeline);
        advance_time = Instant::now();
    }
    result
}

/// Returns the first node that answers `request`. Any node can, because it only lists the store.
async fn find_substitute(
    channels: &BTreeMap<NodeId, Channel>,
    request: &FindMissingSegmentRequest,
) -> Option<NodeHealthClient<Channel>> {
    let mut calls = FuturesUnordered::from_iter(channels.values().map(async |channel| {
        let mut node = NodeHealthClient::new(channel.clone());
        let call = node.find_missing_segment(request.clone());
        (timeout(SUBSTITUTE_TIMEOUT, call).await, node)
    }));
    while let Some((result, node)) = calls.next().await {
        if let Ok(Ok(_)) = result {
            return Some(node);
        }
    }
    None
}

async fn check_timeline(
    channels: &BTreeMap<NodeId, Channel>,
    substitute: &OnceCell<Option<NodeHealthClient<Channel>>>,
    catalog: &Catalog,
    spec: TimelineSpec,
    states: ReplicaStates,
) -> CheckOutcome {
    let (mut members, mut trimmed_lsn) = (Vec::new(), spec.start_lsn);
    for (node, state) in states {
        if let Ok(state) = state {
            members.extend(channels.get(&node).cloned().map(NodeHealthClient::new));
            trimmed_lsn = trimmed_lsn.max(state.progress.start_lsn);
        }
    }
    let mut request = FindMissingSegmentRequest {
        timeline: spec.id.to_string(),
        start_index: catalog.get_first_own_segment(&spec).0,
        end_index: spec.segment_size.get_index(trimmed_lsn).0,
    };
    let mut has_substitute = false;
    while let Some(member) = members.last_mut() {
        if request.start_index >= request.end_index {
            return CheckOutcome::Complete;
        }
        match timeout(CALL_TIMEOUT, member.find_missing_segment(request.clone())).await {
            Ok(Ok(response)) if response.get_ref().is_missing => return CheckOutcome::Incomplete,
            Ok(Ok(response)) => request.start_index = response.get_ref().next_index,
            _ => _ = members.pop(),
        }
        if members.is_empty() && !std::mem::replace(&mut has_substitute, true) {
            let search = substitute.get_or_init(|| find_substitute(channels, &request));
            members.extend(search.await.clone());
        }
    }
    CheckOutcome::Failed
}
