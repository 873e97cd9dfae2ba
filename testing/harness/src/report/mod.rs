//! The measurements of a run.

mod classes;
mod saturation;
mod series;
mod share;

use std::collections::BTreeMap;

pub use classes::ClassReport;
pub(crate) use classes::{build_class_values, list_phases};
pub use saturation::SaturationReport;
use serde::Serialize;
pub use series::{DeliverySeries, SeriesPoint};
pub use share::{Histogram, Measure, ShareReport};

/// A flat JSON object. A metric that the run did not measure is `null`.
///
/// Delays are rounded up by at most 1%. Unless its name says otherwise, a latency or delivery
/// delay covers the load after the warmup and outside faults.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    pub timelines: u64,
    pub log_nodes: u64,
    pub page_servers: u64,
    pub violation_count: u64,
    pub faults_injected: u64,
    /// The bound on the error of a delay between two machines.
    pub clock_error_ms: f64,
    #[serde(flatten)]
    pub clients: ClientReport,
    #[serde(flatten)]
    pub streams: StreamReport,
    #[serde(flatten)]
    pub segments: SegmentReport,
    #[serde(flatten)]
    pub recovery: RecoveryReport,
    #[serde(flatten)]
    pub resources: ResourceReport,
    #[serde(flatten)]
    pub traffic: TrafficReport,
    #[serde(flatten)]
    pub saturation: SaturationReport,
    /// The fields of a [`ClassReport`] for each class and phase of the load.
    #[serde(flatten)]
    pub classes: BTreeMap<String, serde_json::Value>,
}

/// What writers and readers observed.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ClientReport {
    pub records_offered: u64,
    pub records_acked: u64,
    /// Refused at a retention limit.
    pub records_refused: u64,
    /// Failed otherwise. Records in flight at a killed or abandoned writer do not count.
    pub records_failed: u64,
    pub bytes_acked: u64,
    /// From when a record was due until it was acknowledged.
    pub commit_p50_ms: Option<f64>,
    pub commit_p99_ms: Option<f64>,
    pub commit_in_faults_p50_ms: Option<f64>,
    pub commit_in_faults_p99_ms: Option<f64>,
    pub commit_in_faults_max_ms: Option<f64>,
    /// `commit_in_faults_p99_ms` over `commit_p99_ms`.
    pub commit_in_faults_p99_ratio: Option<f64>,
    /// From when a record of an idle timeline was due until it was applied, the election included.
    pub idle_first_record_p99_ms: Option<f64>,
    pub idle_first_record_in_faults_p99_ms: Option<f64>,
    /// From when a timeline's creation was due until its first record was acknowledged.
    pub creation_to_commit_p99_ms: Option<f64>,
    pub creation_to_commit_in_faults_p99_ms: Option<f64>,
    pub branches_created: u64,
    /// From when a branch was due until its creation returned, outside faults.
    pub branch_creation_p50_ms: Option<f64>,
    pub branch_creation_p99_ms: Option<f64>,
    pub branch_read_p50_ms: Option<f64>,
    pub branch_read_p99_ms: Option<f64>,
    pub inherited_bytes_read: u64,
    pub branch_page_reads: u64,
    pub log_reads: u64,
    pub page_reads: u64,
    pub reads_failed: u64,
    pub log_read_p99_ms: Option<f64>,
    pub page_read_p99_ms: Option<f64>,
}

/// How records reached the page servers.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StreamReport {
    pub delivery_p50_ms: Option<f64>,
    pub delivery_p99_ms: Option<f64>,
    pub delivery_in_faults_p99_ms: Option<f64>,
    /// The worst delivery delay, inside or outside faults.
    pub worst_stall_ms: Option<f64>,
    /// Over the timelines whose source or page server had a fault, each with its worst delivery delay.
    pub failover_stall_p99_ms: Option<f64>,
    pub failover_stall_max_ms: Option<f64>,
    pub failover_timelines: u64,
    /// The same statistic over the same timelines, in an equally long period before any fault.
    pub calm_stall_p99_ms: Option<f64>,
    pub failover_to_calm_stall_ratio: Option<f64>,
    /// Over the probed ones of these timelines, each with its slowest `get_page` at an LSN that had
    /// just been acknowledged.
    pub read_stall_p99_ms: Option<f64>,
    pub read_stall_max_ms: Option<f64>,
    pub read_stall_timelines: u64,
    pub calm_read_stall_p99_ms: Option<f64>,
    pub read_to_failover_stall_ratio: Option<f64>,
    /// Streams on the busiest surviving log node over the survivors' mean, at the worst fault.
    pub source_load_ratio: Option<f64>,
    /// The same ratio over all log nodes, as the load ends.
    pub final_source_load_ratio: Option<f64>,
    /// From the start of a fault until the last of its nodes' streams was replaced.
    pub source_repair_max_ms: Option<f64>,
    /// Moves for balance, which `source_changes` leaves out.
    pub source_rebalances: u64,
    pub source_changes: u64,
    pub source_changes_outside_faults: u64,
    /// Source changes outside faults, as a percentage of the timelines.
    pub source_change_percent_per_minute: Option<f64>,
}

/// Uploads, leases and trimming.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct SegmentReport {
    pub segments_uploaded: u64,
    pub bytes_expired: u64,
    pub upload_lag_p99_ms: Option<f64>,
    pub upload_lag_max_ms: Option<f64>,
    pub put_amplification: Option<f64>,
    pub upload_lease_changes: u64,
    pub lease_changes_without_segment: u64,
    /// Lease changes after every faulted replica of the timeline served again.
    pub lease_changes_after_return: u64,
    /// Over all replicas.
    pub bytes_trimmed: u64,
    pub trim_lag_p99_ms: Option<f64>,
    pub partial_bytes_stored: Option<u64>,
    pub partial_bytes_final: u64,
    pub checkpoint_bytes_final: u64,
    /// The bytes written to or read from checkpoints, over the acknowledged bytes.
    pub checkpoint_traffic_ratio: Option<f64>,
}

/// The worst time that each fleet operation took.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct RecoveryReport {
    pub timeline_creation_ms: Option<f64>,
    /// From starting log nodes until all of them are ready.
    pub restart_to_serving_ms: Option<f64>,
    /// From healing a fault until its replicas are verified and have what was committed meanwhile.
    pub catch_up_ms: Option<f64>,
    pub view_rebuild_ms: Option<f64>,
}

/// Cores are totals over a role during the load. Memory and disk are those of its largest process.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ResourceReport {
    pub peak_disk_mib: Option<f64>,
    pub final_disk_mib: Option<f64>,
    /// The most by which a log node's disk use exceeded twice its untrimmed bytes.
    pub disk_excess_mib: Option<f64>,
    /// Bytes that log nodes wrote to their disks, over three times the acknowledged bytes.
    pub write_amplification: Option<f64>,
    /// The same for the bytes that they read, including the read-back after the load.
    pub read_amplification: Option<f64>,
    pub log_node_cores: Option<f64>,
    pub log_node_peak_rss_mib: Option<f64>,
    pub log_node_final_rss_mib: Option<f64>,
    /// Mean memory in the last quarter of the load, over that in the second quarter.
    pub log_node_rss_growth: Option<f64>,
    pub page_server_cores: Option<f64>,
    pub page_server_peak_rss_mib: Option<f64>,
    pub page_server_final_rss_mib: Option<f64>,
    pub page_server_rss_growth: Option<f64>,
    pub broker_cores: Option<f64>,
    pub broker_peak_rss_mib: Option<f64>,
    pub broker_final_rss_mib: Option<f64>,
    pub broker_rss_growth: Option<f64>,
    pub gateway_cores: Option<f64>,
    pub gateway_peak_rss_mib: Option<f64>,
    pub writer_cores: Option<f64>,
    pub writer_peak_rss_mib: Option<f64>,
}

/// The use of the network, and of the recording store after the warmup.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TrafficReport {
    /// Bytes between the processes, except page reads, over the bytes acknowledged meanwhile.
    pub network_amplification: Option<f64>,
    /// The same between processes of different racks.
    pub cross_rack_amplification: Option<f64>,
    pub store_puts_per_second: Option<f64>,
    pub store_gets_per_second: Option<f64>,
    pub store_listings_per_second: Option<f64>,
    /// Keys, of which one request can delete many.
    pub store_deletions_per_second: Option<f64>,
}

impl Report {
    /// Returns each key with its value.
    pub fn to_values(&self) -> serde_json::Map<String, serde_json::Value> {
        convert_to_values(self)
    }
}

fn convert_to_values(report: &impl Serialize) -> serde_json::Map<String, serde_json::Value> {
    match serde_json::to_value(report) {
        Ok(serde_json::Value::Object(values)) => values,
        _ => unreachable!("a report serializes to a JSON object"),
    }
}
