//! The log node's Prometheus metrics.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use walbroker_log_node_core::{Event, NodeStatistics, UploadOutcome};
use walbroker_log_store::Usage;
use walbroker_service::add_metric;

use crate::health::HealthMetrics;
use crate::replacement::ReplacementMetrics;

type Gauge = prometheus_client::metrics::gauge::Gauge<f64, AtomicU64>;
type GaugeDefinition = (&'static str, &'static str, fn(&NodeStatistics) -> f64);

const UNVERIFIED_GAUGE: &str = "unverified_replicas";
const LAGGING_GAUGE: &str = "lagging_replicas";
const EXCLUDED_GAUGE: &str = "excluded";
const GAUGES: [GaugeDefinition; 13] = [
    ("replicas", "Replicas on the node", |statistics| {
        statistics.load.timeline_count.into()
    }),
    (
        "awake_replicas",
        "Replicas that do not hibernate",
        |statistics| (statistics.load.timeline_count - statistics.hibernating_count).into(),
    ),
    (
        "hibernating_replicas",
        "Idle replicas, which have no stream or report",
        |statistics| statistics.hibernating_count.into(),
    ),
    (
        "streams",
        "Timelines that the node streams to a page server",
        |statistics| statistics.load.stream_count.into(),
    ),
    (
        UNVERIFIED_GAUGE,
        "Replicas that have not reconciled with their peers, or 1 while the node starts",
        |statistics| statistics.load.unverified_count.into(),
    ),
    (
        LAGGING_GAUGE,
        "Verified replicas that are catching up",
        |statistics| statistics.lagging_count.into(),
    ),
    (
        EXCLUDED_GAUGE,
        "1 while the node is excluded from quorums, or awaits its readmission",
        |statistics| statistics.is_excluded.into(),
    ),
    (
        "alarms",
        "Replicas with a segment mismatch or a lost log",
        |statistics| statistics.load.alarm_count.into(),
    ),
    ("disk_used_bytes", "Size of the log's files", |statistics| {
        statistics.load.disk_used_bytes as f64
    }),
    (
        "disk_budget_bytes",
        "Limit on the size of the log's files",
        |statistics| statistics.load.disk_budget_bytes as f64,
    ),
    (
        "retained_bytes",
        "Untrimmed log bytes on the disk",
        |statistics| statistics.retained_bytes as f64,
    ),
    (
        "overdue_archivals",
        "Idle replicas whose last bytes are late for the store",
        |statistics| statistics.overdue_archival_count as f64,
    ),
    (
        "max_upload_wait_seconds",
        "Age of the oldest complete, committed segment that is not stored",
        |statistics| statistics.max_upload_wait.as_secs_f64(),
    ),
];

pub(crate) struct Metrics {
    corruptions: Counter,
    /// The counter shows no increase if the start raises it before the first scrape.
    last_corruption_time: Gauge,
    pub(crate) repairs: Counter,
    pub(crate) replacement: ReplacementMetrics,
    pub(crate) health: HealthMetrics,
    pub(crate) syncs: Counter,
    gauges: [Gauge; GAUGES.len()],
    appended_bytes: Counter,
    written_bytes: Counter,
    uploads: Counter,
    upload_failures: Counter,
    trims: Counter,
    offloads: Counter,
    tail_recoveries: Counter,
}

impl Metrics {
    pub(crate) fn record_corruption(&self) {
        let unix_time = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.last_corruption_time.set(unix_time.as_secs() as _);
        self.corruptions.inc();
    }

    pub(crate) fn new(registry: &mut Registry) -> Self {
        let registry = registry.sub_registry_with_prefix("log_node");
        Self {
            gauges: GAUGES.map(|(name, help, _)| add_metric(registry, name, help)),
            corruptions: add_metric(
                registry,
                "corruptions",
                "Times that the disk was corrupt at a start, or was reopened because it was corrupt",
            ),
            last_corruption_time: add_metric(
                registry,
                "last_corruption_timestamp_seconds",
                "The Unix time of the last such corruption, or 0",
            ),
            repairs: add_metric(
                registry,
                "block_repairs",
                "Times that corrupt blocks were repaired from peers",
            ),
            replacement: ReplacementMetrics::new(registry),
            health: HealthMetrics::new(registry),
            syncs: add_metric(registry, "syncs", "Group commits"),
            appended_bytes: add_metric(registry, "appended_bytes", "Log bytes appended"),
            written_bytes: add_metric(
                registry,
                "written_bytes",
                "Bytes written to the disk, including compaction",
            ),
            uploads: add_metric(registry, "uploads", "Segments stored or confirmed"),
            upload_failures: add_metric(registry, "upload_failures", "Failed segment uploads"),
            trims: add_metric(registry, "trims", "Times that a replica trimmed its log"),
            offloads: add_metric(
                registry,
                "offloads",
                "Times that a replica freed bytes of a segment before it could be trimmed",
            ),
            tail_recoveries: add_metric(
                registry,
                "tail_recoveries",
                "Elections won for a silent writer",
            ),
        }
    }

    /// Operators wait for 0 before they touch another rack, and a start has not yet counted.
    pub(crate) fn record_start(&self) {
        for (gauge, (name, ..)) in self.gauges.iter().zip(GAUGES) {
            if name == UNVERIFIED_GAUGE {
                gauge.set(1.0);
            }
        }
    }

    /// Names the replicas that count toward no quorum yet.
    pub(crate) fn find_backlog(&self) -> Option<String> {
        let mut gauges = self.gauges.iter().zip(GAUGES);
        gauges.find_map(|(gauge, (name, ..))| {
            let is_backlog = [UNVERIFIED_GAUGE, LAGGING_GAUGE, EXCLUDED_GAUGE].contains(&name)
                && gauge.get() > 0.0;
            is_backlog.then(|| format!("{name} is {}", gauge.get()))
        })
    }

    pub(crate) fn record_statistics(&self, statistics: &NodeStatistics, usage: &Usage) {
        for (gauge, (_, _, get_value)) in self.gauges.iter().zip(GAUGES) {
            gauge.set(get_value(statistics));
        }
        for (counter, value) in [
            (&self.appended_bytes, usage.appended_bytes),
            (&self.written_bytes, usage.written_bytes),
        ] {
            counter
                .inner()
                .store(value, std::sync::atomic::Ordering::Relaxed);
        }
    }

    pub(crate) fn count_event(&self, event: &Event) {
        match event {
            Event::UploadFinished {
                outcome: UploadOutcome::Stored,
                ..
            } => &self.uploads,
            Event::UploadFinished { .. } => &self.upload_failures,
            Event::Trimmed { .. } => &self.trims,
            Event::Offloaded { .. } => &self.offloads,
            Event::TailRecovered { .. } => &self.tail_recoveries,
            _ => return,
        }
        .inc();
    }
}
