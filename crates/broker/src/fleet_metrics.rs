//! Exports the fleet's diagnosis and lag. With several clusters, each metric covers all of them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use walbroker_health::{AbsenceKind, Cause, Diagnosis, HealthState};
use walbroker_proto::v1::{ListWorstTimelinesRequest, ReporterRole};
use walbroker_service::{ServiceContext, add_metric};

use crate::health::HealthService;

const UPDATE_INTERVAL: Duration = Duration::from_secs(2);
const STATES: [HealthState; 4] = [
    HealthState::Ok,
    HealthState::Unknown,
    HealthState::Degraded,
    HealthState::Critical,
];

/// Notes each scrape, so that a broker which nobody monitors scans nothing.
#[derive(Clone, Debug, Default)]
struct ScrapeFlag(Arc<AtomicBool>);

impl Collector for ScrapeFlag {
    fn encode(&self, _: DescriptorEncoder) -> std::fmt::Result {
        self.0.store(true, Relaxed);
        Ok(())
    }
}

pub(crate) struct FleetMetrics {
    scrape_flag: ScrapeFlag,
    state: Gauge,
    nodes: Family<[(&'static str, String); 1], Gauge>,
    disconnected_nodes: Family<[(&'static str, String); 1], Gauge>,
    timelines_without_quorum: Gauge<f64, AtomicU64>,
    absent_ingest: Family<[(&'static str, String); 2], Gauge>,
    /// Empty until the first scan, because the values are unknown.
    lag_bytes: Family<[(&'static str, &'static str); 1], Gauge>,
    max_lag_bytes: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl FleetMetrics {
    pub(crate) fn new(context: &ServiceContext) -> Self {
        let (mut registry, scrape_flag) = (context.metrics.lock(), ScrapeFlag::default());
        let registry = registry.sub_registry_with_prefix("fleet");
        registry.register_collector(Box::new(scrape_flag.clone()));
        #[rustfmt::skip]
        let metrics = Self {
            scrape_flag,
            state: add_metric(registry, "state", "0 ok, 1 unknown, 2 degraded, 3 critical"),
            nodes: add_metric(registry, "nodes", "Nodes by health state"),
            disconnected_nodes: add_metric(registry, "disconnected_nodes", "Nodes without a live session with this broker"),
            timelines_without_quorum: add_metric(registry, "timelines_without_quorum", "Timelines that cannot commit, or NaN while the broker reaches no node"),
            lag_bytes: add_metric(registry, "lag_bytes", "Log bytes that await delivery, upload or trimming, over all active timelines"),
            absent_ingest: add_metric(registry, "absent_ingest", "1 for each of a sample of the PostgreSQL timelines that nothing ingests"),
            max_lag_bytes: add_metric(registry, "max_lag_bytes", "The same for the worst timeline"),
        };
        metrics.state.set(HealthState::Unknown as i64);
        // An empty family is not exported, which would look like a broker without this metric.
        let empty_labels = ["timeline", "database"].map(|name| (name, String::new()));
        metrics.absent_ingest.get_or_create(&empty_labels).set(0);
        metrics
    }

    pub(crate) async fn run_updates(self, service: HealthService, context: ServiceContext) {
        let (mut cluster_labels, mut absent_labels) = (None, BTreeSet::new());
        loop {
            tokio::time::sleep(UPDATE_INTERVAL).await;
            let mut clusters = service.list_clusters();
            if clusters.is_empty() {
                clusters.push(Default::default());
            }
            let mut results = Vec::new();
            for &cluster in &clusters {
                results.push(service.get_recent_health(cluster).await);
            }
            let diagnosis: Diagnosis = (results.iter())
                .flat_map(|health| health.diagnosis.findings.clone())
                .collect();
            self.state.set(diagnosis.state as i64);
            context.health.set_findings(diagnosis.findings);
            // Without contact, the broker cannot tell dead nodes from its own isolation.
            let counts =
                results.iter().map(
                    |health| match health.diagnosis.find_cause(Cause::NoContact) {
                        Some(_) => f64::NAN,
                        None => health.no_quorum_count as f64,
                    },
                );
            self.timelines_without_quorum.set(counts.sum());
            let absences = results.iter().flat_map(|health| &health.absent_ingestions);
            let absences = absences.filter(|(_, absence)| absence.kind == AbsenceKind::Absent);
            let labels = absences.map(|(timeline, absence)| {
                [
                    ("timeline", timeline.to_string()),
                    ("database", absence.database.clone().unwrap_or_default()),
                ]
            });
            let previous_labels = std::mem::replace(&mut absent_labels, labels.collect());
            for labels in &absent_labels {
                self.absent_ingest.get_or_create(labels).set(1);
            }
            for labels in previous_labels.difference(&absent_labels) {
                self.absent_ingest.remove(labels);
            }
            // The alert rules compare only brokers that serve the same clusters.
            let names = Vec::from_iter(clusters.iter().map(ToString::to_string));
            let labels = [("clusters", names.join(","))];
            let count: usize = results.iter().map(|it| it.count_disconnected_nodes()).sum();
            (self.disconnected_nodes.get_or_create(&labels)).set(count as i64);
            if let Some(previous) = cluster_labels.replace(labels.clone())
                && previous != labels
            {
                self.disconnected_nodes.remove(&previous);
            }
            for state in STATES {
                let nodes = results.iter().flat_map(|health| &health.nodes);
                let count = nodes.filter(|node| node.diagnosis.state == state).count();
                let labels = [("state", state.to_string())];
                self.nodes.get_or_create(&labels).set(count as i64);
            }
            if self.scrape_flag.0.swap(false, Relaxed) {
                // A refused scan leaves the previous values.
                _ = self.update_lag(&service, names).await;
            }
        }
    }

    async fn update_lag(
        &self,
        service: &HealthService,
        clusters: Vec<String>,
    ) -> tonic::Result<()> {
        let mut values = [("delivery", 0, 0), ("upload", 0, 0), ("trim", 0, 0)];
        let mut is_known = false;
        for cluster in clusters {
            let request = ListWorstTimelinesRequest {
                cluster,
                limit: 1,
                ..Default::default()
            };
            let scan = service.list_worst_timelines(&request).await?;
            is_known |= scan.has_all_log_nodes;
            let rankings = [scan.delivery_lag, scan.upload_lag, scan.retained];
            for (index, ranking) in rankings.into_iter().flatten().enumerate() {
                let (_, total, maximum) = &mut values[index];
                *total = ranking.total_bytes.saturating_add(*total);
                for it in ranking.timelines {
                    let lags = [
                        it.delivery_lag_bytes,
                        it.upload_lag_bytes,
                        it.retained_bytes,
                    ];
                    *maximum = lags[index].max(*maximum);
                    is_known |= (it.reports.iter())
                        .any(|it| it.role() == ReporterRole::LogNode && !it.is_stale);
                }
            }
        }
        for (stage, total, maximum) in values {
            for (family, value) in [(&self.lag_bytes, total), (&self.max_lag_bytes, maximum)] {
                let labels = [("stage", stage)];
                family.get_or_create(&labels).set(value as i64);
                if !is_known {
                    family.remove(&labels);
                }
            }
        }
        Ok(())
    }
}
