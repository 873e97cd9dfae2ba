//! Probes the nodes of a cluster that the broker does not hear, which may be dead or only unable to reach it,
//! and the nodes that their peers do not reach.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use walbroker_core::ClusterId;
use walbroker_service::find_answering_nodes;

use crate::health::HealthService;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);

impl HealthService {
    /// Runs beside the diagnosis, so that a silent cluster delays no query.
    pub(crate) async fn run_probes(self) {
        loop {
            sleep(PROBE_INTERVAL).await;
            let clusters = self.list_clusters().into_iter();
            join_all(clusters.map(|cluster| self.probe_cluster(cluster))).await;
        }
    }

    async fn probe_cluster(&self, cluster: ClusterId) {
        let now = self.broker.clock.now();
        let roster = self.access_board(cluster, |board| board.select_probe_targets(now));
        let nodes = find_answering_nodes(&self.transport, &roster).await;
        self.access_board(cluster, |board| board.set_answering_nodes(nodes));
    }
}
