//! The cluster of the benchmarks that need no page server.

use std::path::Path;

use walbroker_local_cluster::{ClusterSettings, LocalCluster};

pub(crate) async fn start_log_cluster(
    directory: &Path,
    use_tls: bool,
    log_node_arguments: &[String],
) -> anyhow::Result<LocalCluster> {
    LocalCluster::start(ClusterSettings {
        page_server_count: 0,
        use_tls,
        log_node_arguments: log_node_arguments.to_vec(),
        ..ClusterSettings::new(env!("CARGO_BIN_EXE_walbroker-under-test"), directory)
    })
    .await
}
