//! Measures a node that already holds the benchmark's appends.

use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Serialize;
use walbroker_client::Client;
use walbroker_local_cluster::{LocalCluster, NodeName};

use super::content::Content;
use super::read_back::{EndLsns, verify_timelines, wait_for_lsns};
use super::{AppendReport, LogBenchSettings, MEASURED_NODE, convert_to_mib, measure_appends};

const NODE_NAME: NodeName = NodeName::LogNode(MEASURED_NODE);

#[derive(Debug, Serialize)]
pub(super) struct AgedReport {
    #[serde(flatten)]
    appends: AppendReport,
    retained_mib: u64,
    disk_used_mib: u64,
    /// The rate of reading whole timelines, as uploads do.
    read_mib_per_second: Option<f64>,
    /// Each is the time from the start of the process until every replica has its commit LSN.
    restart_millis: u128,
    reboot_millis: u128,
    rebuild_millis: u128,
    rebuild_peak_rss_mib: u64,
}

/// Appends open-loop for `duration`, and then restarts the node: as it is, without its runtime
/// directory, and without its disk.
pub(super) async fn measure_aged_node(
    settings: &LogBenchSettings,
    client: &Client,
    content: &Content,
    cluster: &mut LocalCluster,
    end_lsns: &mut EndLsns,
    duration: Duration,
) -> anyhow::Result<AgedReport> {
    let settings = LogBenchSettings {
        duration,
        ..settings.clone()
    };
    let (node, rate) = (cluster.get_node(NODE_NAME), Some(settings.aged_rate));
    let appends = measure_appends(&settings, client, content, node, end_lsns, rate).await?;
    let fetch_mib = async |name| anyhow::Ok(node.fetch_metric(name).await? as u64 >> 20);
    let retained_mib = fetch_mib("walbroker_log_node_retained_bytes").await?;
    let disk_used_mib = fetch_mib("walbroker_log_node_disk_used_bytes").await?;
    wait_for_lsns(client, end_lsns, |state| state.progress.commit_lsn).await?;
    let read_rate = verify_timelines(client, content, end_lsns).await?;
    let [runtime_directory, data_directory] =
        [&node.runtime_directory, &node.data_directory].map(Clone::clone);
    let mut millis = [0; 3];
    let lost_directories = [None, Some(runtime_directory), Some(data_directory)];
    for (millis, lost_directory) in millis.iter_mut().zip(lost_directories) {
        cluster.get_node_mut(NODE_NAME).kill_process()?;
        lost_directory.map(std::fs::remove_dir_all).transpose()?;
        let start_time = Instant::now();
        cluster.start_node(NODE_NAME).await?;
        wait_for_lsns(client, end_lsns, |state| state.progress.commit_lsn).await?;
        *millis = start_time.elapsed().as_millis();
    }
    let usage = cluster.get_node(NODE_NAME).read_usage();
    let [restart_millis, reboot_millis, rebuild_millis] = millis;
    Ok(AgedReport {
        appends,
        retained_mib,
        disk_used_mib,
        read_mib_per_second: read_rate.map(convert_to_mib),
        restart_millis,
        reboot_millis,
        rebuild_millis,
        rebuild_peak_rss_mib: usage
            .context("the measured node has exited")?
            .peak_rss_bytes
            >> 20,
    })
}
