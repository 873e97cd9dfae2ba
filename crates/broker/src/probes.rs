//! Probes the nodes of a cluster that the broker does not hear, which may be dead or only unable to reach it.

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
        // A node that reports also reports its own probes of the others.
        let roster = self.access_board(cluster, |board| {
            let is_silent = board.iter_current_reports(now).next().is_none();
            board.get_roster().filter(|_| is_silent).cloned()
        });
        let nodes = find_answering_nodes(&self.transport, &roster.unwrap_or_default()).await;
        self.access_board(cluster, |board| board.set_answering_nodes(nodes));
    }
}
