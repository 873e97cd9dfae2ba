//! Waits until drained log nodes hold no segment that the store may lack.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use walbroker_core::catalog::{Catalog, NodeSpec, NodeState};
use walbroker_core::health::NodeReport;
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
use walbroker_proto::v1::GetNodeHealthRequest;
use walbroker_proto::v1::node_health_client::NodeHealthClient;
use walbroker_proto::{Identity, Transport, format_error_chain};

use crate::fleet::FleetError;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the report of the log node `node` with `tails` and `uncompared_timelines`, or the cause
/// of the failure.
pub async fn fetch_dependency_report(
    transport: &Transport,
    node: &NodeSpec,
    timeout: Duration,
) -> Result<NodeReport, String> {
    let exchange = async {
        let connection = transport.connect_channel(&node.address, Identity::LogNode(node.id));
        let channel = (connection.await).map_err(|error| format_error_chain(&error))?;
        let mut service = NodeHealthClient::new(channel).max_decoding_message_size(usize::MAX);
        let request = GetNodeHealthRequest {
            needs_tails: true,
            ..GetNodeHealthRequest::default()
        };
        (service.get_node_health(request).await)
            .and_then(|response| response.get_ref().parse_value::<NodeReport>())
            .map_err(|status| status.message().to_owned())
    };
    let report = (tokio::time::timeout(timeout, exchange).await)
        .map_err(|_| format!("no answer within {timeout:?}"))??;
    match report.node == node.id {
        true => Ok(report),
        false => Err(format!("node {} has its address", report.node)),
    }
}

/// Returns once each log node among `nodes` has found all its segments in the store. A node that
/// does not answer the first request is not waited for.
pub(crate) async fn wait_for_segment_handover(
    transport: &Transport,
    catalog: &Catalog,
    nodes: &[NodeId],
    stall_timeout: Duration,
) -> Result<(), FleetError> {
    let waits = (nodes.iter().filter_map(|&node| catalog.get_node(node)))
        .filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed)
        .map(|spec| wait_for_comparisons(transport, spec, stall_timeout));
    try_join_all(waits).await.map(drop)
}

async fn wait_for_comparisons(
    transport: &Transport,
    node: &NodeSpec,
    stall_timeout: Duration,
) -> Result<(), FleetError> {
    let (mut timelines, mut advance_time) = (BTreeSet::new(), Instant::now());
    loop {
        if let Ok(report) = fetch_dependency_report(transport, node, PROBE_TIMEOUT).await {
            if report.uncompared_timelines.len() < timelines.len() {
                advance_time = Instant::now();
            }
            timelines = report.uncompared_timelines;
        }
        if timelines.is_empty() {
            return Ok(());
        }
        if advance_time.elapsed() >= stall_timeout {
            let ids = Vec::from_iter(timelines.iter().map(TimelineId::to_string));
            return Err(FleetError::Stalled {
                timeout: stall_timeout,
                cause: format!(
                    "log node {} may hold the only copy of segments that it has not found in the store. Keep its disk, resolve its findings in `walbroker status`, and repeat the command. To go on regardless, stop the node first. Timelines at risk ({}): {}",
                    node.id,
                    ids.len(),
                    ids.join(" ")
                ),
            });
        }
        sleep(PROBE_INTERVAL).await;
    }
}
