//! The event loop's part in health reports, and the metrics of what writers experience.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc;
use walbroker_client::internal::Clock;
use walbroker_core::{Instant, TimelineId};
use walbroker_health::{Cause, LogNodeFacts, ProcessFacts};
use walbroker_log_node_core::{LogNode, RefusalCounts};
use walbroker_remote_store::DetachedFiles;
use walbroker_service::{Inspection, add_metric};

use crate::LogNodeSettings;

#[derive(Clone)]
pub(crate) struct HealthMetrics {
    commit_latency: Histogram,
    refused_appends: Counter,
    delayed_appends: Counter,
}

impl HealthMetrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let commit_latency = Histogram::new(exponential_buckets(1e-4, 2.0, 17));
        registry.register(
            "commit_latency_seconds",
            "Time from the first change of a group commit until the node acknowledges it",
            commit_latency.clone(),
        );
        Self {
            commit_latency,
            refused_appends: add_metric(
                registry,
                "refused_appends",
                "Appends refused because the log cannot be trimmed",
            ),
            delayed_appends: add_metric(
                registry,
                "delayed_appends",
                "Appends that writers must resend because of backpressure",
            ),
        }
    }
}

/// What the tasks beside the event loop have found, by cause and timeline.
#[derive(Clone, Default)]
pub(crate) struct TaskProblems(Arc<Mutex<BTreeMap<Cause, BTreeMap<TimelineId, String>>>>);

impl TaskProblems {
    pub(crate) fn set_problems(&self, cause: Cause, details: BTreeMap<TimelineId, String>) {
        self.0.lock().insert(cause, details);
    }
}

pub(crate) struct HealthHooks {
    pub(crate) problems: TaskProblems,
    pub(crate) inspections: mpsc::Receiver<Inspection>,
    metrics: HealthMetrics,
    configured_budget_bytes: u64,
    exported_refusals: RefusalCounts,
    /// When the next group commit, and the one being written, got its first change.
    open_batch_time: Option<Instant>,
    written_batch_time: Option<Instant>,
}

impl HealthHooks {
    pub(crate) fn new(
        settings: &LogNodeSettings,
        metrics: HealthMetrics,
        inspections: mpsc::Receiver<Inspection>,
    ) -> Self {
        Self {
            problems: TaskProblems::default(),
            inspections,
            metrics,
            configured_budget_bytes: settings.measure_max_log_bytes(),
            exported_refusals: RefusalCounts::default(),
            open_batch_time: None,
            written_batch_time: None,
        }
    }

    /// Called in each turn, before the node's write batch is polled.
    pub(crate) fn track_changes(&mut self, clock: &Clock, node: &LogNode) {
        if self.open_batch_time.is_none() && node.has_unwritten_changes() {
            self.open_batch_time = Some(clock.now());
        }
    }

    pub(crate) fn start_write(&mut self) {
        self.written_batch_time = self.open_batch_time.take();
    }

    pub(crate) fn finish_write(&mut self, now: Instant) {
        if let Some(time) = self.written_batch_time.take() {
            let latency = (now - time).as_secs_f64();
            self.metrics.commit_latency.observe(latency);
        }
    }

    pub(crate) fn answer_inspection(
        &mut self,
        now: Instant,
        node: &mut LogNode,
        detached: &DetachedFiles,
        query: Inspection,
    ) {
        node.handle_findings(&query.findings);
        node.update_observations(now);
        let (metrics, counts) = (&self.metrics, node.get_refusal_counts());
        let exported = std::mem::replace(&mut self.exported_refusals, counts);
        (metrics.refused_appends).inc_by(counts.retention_count - exported.retention_count);
        (metrics.delayed_appends).inc_by(counts.backpressure_count - exported.backpressure_count);
        let mut facts = LogNodeFacts {
            configured_budget_bytes: self.configured_budget_bytes,
            tails: query.needs_tails.then(|| node.list_tail_references()),
            ..node.inspect_health(now, &query.timelines)
        };
        if query.needs_tails {
            facts.uncompared_timelines = node.list_uncompared_timelines();
            let mut files = detached.list_files();
            files.retain(|file| file.segments.range.start < file.segments.get_proven_lsn());
            (facts.uncompared_timelines).extend(files.iter().map(|file| file.segments.timeline));
        }
        for (&cause, details) in self.problems.0.lock().iter() {
            let problems = details
                .iter()
                .map(|(&timeline, detail)| (timeline, cause, detail.clone()));
            facts.replica_problems.extend(problems);
        }
        _ = query.reply.send(ProcessFacts {
            log_node: Some(facts),
            ..ProcessFacts::default()
        });
    }
}
