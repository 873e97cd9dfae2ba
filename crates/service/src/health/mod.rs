//! A node's health monitor: it diagnoses the node, probes others, and reports to the brokers.

mod metrics;
mod monitor;
mod probes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{oneshot, watch};
use walbroker_core::TimelineId;
use walbroker_health::{Cause, Finding, ProcessFacts};

use self::metrics::ProblemCollector;
pub use self::monitor::HealthMonitor;
pub use self::probes::find_answering_nodes;

/// A request to the node's event loop, about once a second for each broker.
pub struct Inspection {
    /// The timelines whose replicas the answer must describe.
    pub timelines: Vec<TimelineId>,
    /// Whether the answer of a log node must list its tail objects.
    pub needs_tails: bool,
    /// The result of the previous inspection.
    pub findings: Vec<Finding>,
    /// Takes the facts of the node's role. The monitor adds those that all nodes have.
    pub reply: oneshot::Sender<ProcessFacts>,
}

/// The current findings of a process, which its metrics and log show.
#[derive(Clone, Debug, Default)]
pub struct ProcessHealth {
    conditions: watch::Sender<BTreeMap<Cause, String>>,
    findings: Arc<Mutex<Vec<Finding>>>,
}

impl ProcessHealth {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let health = Self::default();
        registry.register_collector(Box::new(ProblemCollector(health.clone())));
        health
    }

    /// Adds `cause` to the node's findings, or removes it if `detail` is `None`. The brokers hear
    /// of it at once, so a draining node can still say why it exits.
    pub fn set_condition(&self, cause: Cause, detail: Option<String>) {
        self.conditions.send_if_modified(|conditions| match detail {
            Some(detail) => conditions.insert(cause, detail).is_none(),
            None => conditions.remove(&cause).is_some(),
        });
    }

    /// Exports `findings`, and logs each that has appeared or ended.
    pub fn set_findings(&self, findings: Vec<Finding>) {
        let previous = std::mem::replace(&mut *self.findings.lock(), findings.clone());
        let get_key = |finding: &Finding| (finding.node, finding.cause.clone());
        let mut ended: BTreeSet<_> = previous.iter().map(get_key).collect();
        for finding in findings.iter().filter(|it| !ended.remove(&get_key(it))) {
            tracing::warn!(cause = finding.cause, remedy = finding.remedy, "{finding}");
        }
        for (node, cause) in ended {
            tracing::info!(cause, node = node.map(|it| it.0), "the problem has ended");
        }
    }

    fn get_findings(&self) -> Vec<Finding> {
        self.findings.lock().clone()
    }
}
