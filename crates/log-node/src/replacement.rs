//! The driver of [`Replacer`].

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, timeout};
use walbroker_catalog::Catalog;
use walbroker_catalog::fleet::{
    Probe, ROUND_INTERVAL, ReplacementBlocker, ReplacementSettings, ReplacementStatus, Replacer,
};
use walbroker_client::fleet::send_probe;
use walbroker_client::internal::Clock;
use walbroker_health::Cause;
use walbroker_service::{ProcessHealth, add_metric};

use crate::peer_reader::PeerReader;

/// A round waits no longer for an excluded node, which is usually dead.
const EXCLUDED_PROBE_TIMEOUT: Duration = Duration::from_millis(200);

const BLOCKER_LABELS: [(ReplacementBlocker, &str); 3] = [
    (ReplacementBlocker::TooManyMissing, "too_many_missing"),
    (ReplacementBlocker::NoSpace, "no_space"),
    (ReplacementBlocker::NoProgress, "no_progress"),
];

#[derive(Clone)]
pub(crate) struct ReplacementMetrics {
    dead_replicas: Gauge,
    blocked: Family<[(&'static str, &'static str); 1], Gauge>,
}

impl ReplacementMetrics {
    pub(crate) fn new(registry: &mut Registry) -> Self {
        let metrics = Self {
            dead_replicas: add_metric(
                registry,
                "dead_replicas",
                "Replicas of dead nodes that this node is replacing",
            ),
            blocked: add_metric(
                registry,
                "replacement_blocked",
                "1 while this node cannot replace the replicas of dead nodes, by cause",
            ),
        };
        // A family is exported only once it has a series.
        metrics.record_blocker(None);
        metrics
    }

    fn record_status(&self, status: &ReplacementStatus, catalog: &Catalog) {
        let counts = (status.dead_nodes.iter()).map(|&node| catalog.get_replica_count(node));
        self.dead_replicas.set(counts.sum::<usize>() as i64);
        self.record_blocker(status.blocker);
    }

    fn record_blocker(&self, current: Option<ReplacementBlocker>) {
        for (blocker, label) in BLOCKER_LABELS {
            let gauge = self.blocked.get_or_create(&[("cause", label)]);
            gauge.set((current == Some(blocker)).into());
        }
    }
}

/// Runs until it is dropped. A round can have 100,000 probes, so it has threads of its own.
pub(crate) async fn replace_dead_nodes(
    settings: ReplacementSettings,
    peers: PeerReader,
    metrics: ReplacementMetrics,
    health: ProcessHealth,
) -> anyhow::Result<()> {
    let (_owner, cancellation) = oneshot::channel::<()>();
    let run_thread = move || {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(1).thread_name("replacement");
        builder.enable_all().build()?.block_on(async {
            tokio::select! {
                () = run_rounds(settings, peers, metrics, health) => {}
                _ = cancellation => {}
            }
        });
        Ok(())
    };
    tokio::task::spawn_blocking(run_thread).await?
}

async fn run_rounds(
    settings: ReplacementSettings,
    mut peers: PeerReader,
    metrics: ReplacementMetrics,
    health: ProcessHealth,
) {
    let (clock, mut replacer) = (Clock::start(), Replacer::new(peers.identity.node, settings));
    let (mut logged_status, mut has_sessions) = (ReplacementStatus::default(), false);
    let mut rounds = interval(ROUND_INTERVAL);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let catalog = peers.catalog.get_catalog();
        let status = replacer.get_status();
        metrics.record_status(status, &catalog);
        health.set_condition(Cause::ReplacementBlocked, status.describe_blocker());
        if *status != logged_status {
            logged_status = status.clone();
            log_status(status);
        }
        rounds.tick().await;

        let catalog = peers.catalog.get_catalog();
        let probes = replacer.begin_round(clock.now(), &catalog);
        let reader = (!probes.is_empty()).then(|| peers.get_reader()).flatten();
        let Some(reader) = reader else {
            peers.close_sessions();
            has_sessions = false;
            continue;
        };
        let ask_node = async |probe: Probe| {
            let answer = async { Some((probe, send_probe(&reader, probe).await.1.ok()?)) };
            if catalog.get_quorum_generation(probe.0).is_excluded() {
                return timeout(EXCLUDED_PROBE_TIMEOUT, answer).await.ok()?;
            }
            answer.await
        };
        let results = FuturesUnordered::from_iter(probes.into_iter().map(ask_node));
        let answers: Vec<_> = results.filter_map(ready).collect().await;
        // A new session has answers before it has the load.
        if !std::mem::replace(&mut has_sessions, true) {
            continue;
        }
        let mut loads = BTreeMap::new();
        for &((node, _), _) in &answers {
            (loads.entry(node)).or_insert_with(|| reader.get_node_load(node).unwrap_or_default());
        }
        let changes = replacer.finish_round(clock.now(), &catalog, answers, &loads);
        if let Err(error) = peers.catalog.commit_valid_changes(&changes).await {
            tracing::warn!(%error, "cannot commit replica moves");
        }
    }
}

fn log_status(status: &ReplacementStatus) {
    let dead_nodes = &status.dead_nodes;
    match status.describe_blocker() {
        Some(blocker) => tracing::error!(?dead_nodes, %blocker, "replacement is blocked"),
        None if dead_nodes.is_empty() => tracing::info!("no longer replacing replicas"),
        None => tracing::warn!(?dead_nodes, "replacing the replicas of dead nodes"),
    }
}
