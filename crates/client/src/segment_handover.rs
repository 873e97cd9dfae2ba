//! Waits until drained log nodes hold no segment that the store may lack.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::net::TcpStream;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout};
use walbroker_catalog::{NodeSpec, NodeState};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TimelineId};
use walbroker_health::NodeReport;
use walbroker_proto::v1::GetNodeHealthRequest;
use walbroker_proto::v1::node_health_client::NodeHealthClient;
use walbroker_proto::{Identity, Transport, format_error_chain};
use walbroker_remote_store::CatalogClient;

use crate::LogReader;
use crate::fleet::FleetError;
use crate::missing_segments::{MissingSegments, find_missing_segments};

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

/// The last step of a drain.
pub(crate) struct SegmentHandover<'a> {
    pub(crate) transport: &'a Transport,
    pub(crate) reader: &'a LogReader,
    pub(crate) catalog: &'a CatalogClient,
    pub(crate) stall_timeout: Duration,
    /// The operator has given up the disks of the nodes that do not answer.
    pub(crate) is_disk_lost: bool,
    /// The nodes are removed next, after which they upload nothing.
    pub(crate) is_removal: bool,
}

impl SegmentHandover<'_> {
    /// Returns once no running log node among `nodes` can hold a segment that the store lacks.
    pub(crate) async fn wait_for_nodes(&self, nodes: &[NodeId]) -> Result<(), FleetError> {
        let (catalog, first_scan) = (self.catalog.get_catalog(), OnceCell::new());
        let waits = (nodes.iter().filter_map(|&node| catalog.get_node(node)))
            .filter(|spec| spec.role == NodeRole::LogNode && spec.state != NodeState::Removed)
            .map(|spec| self.wait_for_comparisons(spec, &first_scan));
        try_join_all(waits).await.map(drop)
    }

    async fn wait_for_comparisons(
        &self,
        node: &NodeSpec,
        first_scan: &OnceCell<MissingSegments>,
    ) -> Result<(), FleetError> {
        let fetch_report = || fetch_dependency_report(self.transport, node, PROBE_TIMEOUT);
        let (mut timelines, mut has_answered) = match fetch_report().await {
            Ok(report) => (report.uncompared_timelines, true),
            Err(_) => (self.inspect_silent_node(node, first_scan).await?, false),
        };
        let mut advance_time = Instant::now();
        while !timelines.is_empty() {
            if advance_time.elapsed() >= self.stall_timeout {
                let reason = match has_answered {
                    true => "it has not found in the store",
                    false => "its peers have not found in the store. It does not answer",
                };
                return Err(FleetError::Stalled {
                    timeout: self.stall_timeout,
                    cause: format!(
                        "log node {} may hold the only copy of segments that {reason}. Keep its disk, resolve its findings in `walbroker status`, and repeat the command. To go on regardless, stop the node, and remove it with --declare-disk-lost. {}",
                        node.id,
                        format_timelines(&timelines)
                    ),
                });
            }
            sleep(PROBE_INTERVAL).await;
            let previous_count = timelines.len();
            match fetch_report().await {
                Ok(report) => (timelines, has_answered) = (report.uncompared_timelines, true),
                // Its own list also covers objects that exist with other bytes.
                Err(_) if has_answered => {}
                Err(_) => {
                    let scan = self.scan_timelines(|id| timelines.contains(&id)).await;
                    timelines = &scan.incomplete_timelines | &scan.unchecked_timelines;
                }
            }
            if timelines.len() < previous_count {
                advance_time = Instant::now();
            }
        }
        Ok(())
    }

    /// Returns the timelines for which `node` is awaited, although it does not answer. It may still
    /// hold segments of any timeline. A dead node's removal fails at once for a missing segment,
    /// and awaits the timelines that are unchecked.
    async fn inspect_silent_node(
        &self,
        node: &NodeSpec,
        first_scan: &OnceCell<MissingSegments>,
    ) -> Result<BTreeSet<TimelineId>, FleetError> {
        // The kernel completes the handshake for a process that is paused.
        let connection = timeout(PROBE_TIMEOUT, TcpStream::connect(&node.address));
        let is_awaited = !self.is_disk_lost && matches!(connection.await, Ok(Ok(_)));
        let scan = (first_scan.get_or_init(|| self.scan_timelines(|_| true))).await;
        if !scan.unchecked_timelines.is_empty() {
            tracing::error!(
                "log node {} does not answer, and its peers have not checked every segment. Keep its disk until `walbroker store verify` passes",
                node.id
            );
        }
        if is_awaited {
            return Ok(&scan.incomplete_timelines | &scan.unchecked_timelines);
        }
        if self.is_removal && !self.is_disk_lost {
            return match scan.incomplete_timelines.is_empty() {
                true => Ok(scan.unchecked_timelines.clone()),
                false => Err(FleetError::MissingSegments {
                    node: node.id,
                    timelines: scan.incomplete_timelines.clone(),
                }),
            };
        }
        if !scan.incomplete_timelines.is_empty() {
            tracing::error!(
                "log node {} is down, and may hold the only copy of segments that the store lacks. Keep its disk. {}",
                node.id,
                format_timelines(&scan.incomplete_timelines)
            );
        }
        Ok(BTreeSet::new())
    }

    async fn scan_timelines(&self, is_included: impl Fn(TimelineId) -> bool) -> MissingSegments {
        let catalog = self.catalog.get_catalog();
        let specs = Vec::from_iter(catalog.iter_timelines().filter(|spec| is_included(spec.id)));
        let mut scan = find_missing_segments(
            self.transport,
            self.reader,
            &catalog,
            specs,
            self.stall_timeout,
        )
        .await;
        // A deletion during the scan removes segments too.
        if !(scan.incomplete_timelines.is_empty() && scan.unchecked_timelines.is_empty())
            && let Ok(catalog) = self.catalog.refresh_catalog().await
        {
            for timelines in [
                &mut scan.incomplete_timelines,
                &mut scan.unchecked_timelines,
            ] {
                timelines.retain(|&id| catalog.get_timeline(id).is_some());
            }
        }
        scan
    }
}

pub(crate) fn format_timelines(timelines: &BTreeSet<TimelineId>) -> String {
    let ids = Vec::from_iter(timelines.iter().map(TimelineId::to_string));
    format!("Timelines at risk ({}): {}", ids.len(), ids.join(" "))
}
