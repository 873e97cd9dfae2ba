//! The driver of [`Replacer`].

use std::collections::BTreeMap;

use futures::future::join_all;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::task::{JoinError, spawn_blocking};
use walbroker_catalog::Catalog;
use walbroker_catalog::fleet::{
    ROUND_INTERVAL, ReplacementBlocker, ReplacementSettings, ReplacementStatus, Replacer,
};
use walbroker_client::fleet::send_probe;
use walbroker_client::internal::Clock;
use walbroker_health::Cause;
use walbroker_service::{ProcessHealth, add_metric};

use crate::peer_reader::PeerReader;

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

/// Runs until it is dropped. A round scans every timeline, so it runs off the event loop's thread.
pub(crate) async fn replace_dead_nodes(
    settings: ReplacementSettings,
    mut peers: PeerReader,
    metrics: ReplacementMetrics,
    health: ProcessHealth,
) -> Result<(), JoinError> {
    let (clock, mut replacer) = (Clock::start(), Replacer::new(peers.identity.node, settings));
    let (mut logged_status, mut has_sessions) = (ReplacementStatus::default(), false);
    loop {
        let catalog = peers.catalog.get_catalog();
        let status = replacer.get_status();
        metrics.record_status(status, &catalog);
        health.set_condition(Cause::ReplacementBlocked, status.describe_blocker());
        if *status != logged_status {
            logged_status = status.clone();
            log_status(status);
        }
        tokio::time::sleep(ROUND_INTERVAL).await;

        let (now, catalog) = (clock.now(), peers.catalog.get_catalog());
        let (snapshot, probes);
        (probes, snapshot, replacer) =
            spawn_blocking(move || (replacer.begin_round(now, &catalog), catalog, replacer))
                .await?;
        let reader = (!probes.is_empty()).then(|| peers.get_reader()).flatten();
        let Some(reader) = reader else {
            peers.close_sessions();
            has_sessions = false;
            continue;
        };
        let results = join_all(probes.into_iter().map(|probe| send_probe(&reader, probe))).await;
        // A new session has answers before it has the load.
        if !std::mem::replace(&mut has_sessions, true) {
            continue;
        }
        let answers: Vec<_> = (results.into_iter())
            .filter_map(|(probe, result)| Some((probe, result.ok()?)))
            .collect();
        let loads: BTreeMap<_, _> = (answers.iter())
            .map(|&((node, _), _)| (node, reader.get_node_load(node).unwrap_or_default()))
            .collect();
        let now = clock.now();
        let finish_round = move || {
            (
                replacer.finish_round(now, &snapshot, answers, &loads),
                replacer,
            )
        };
        let changes;
        (changes, replacer) = spawn_blocking(finish_round).await?;
        if !changes.is_empty()
            && let Err(error) = (peers.catalog)
                .commit_changes(|latest| Ok(latest.select_valid_changes(&changes)))
                .await
        {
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
