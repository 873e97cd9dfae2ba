//! Probes the other page servers, and commits the shard moves that [`PeerMonitor`] plans.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;
use walbroker_catalog::{Catalog, Change, NodeSpec};
use walbroker_core::{Generation, NodeId, ShardId};
use walbroker_page_core::{
    PROBE_INTERVAL, PeerMonitor, ProbeReply, ProbeRound, StoreProbe, WriteOutcome,
};
use walbroker_proto::Identity;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::v1::{HotPage, ProbeServerRequest};

use crate::server::Command;
use crate::shared::Shared;

/// After this long, the probes behind a plan are too old to act on.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);

/// A refresh only avoids conflicts, and outlasts [`COMMIT_TIMEOUT`] while the store's listings hang.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// A standby starts to follow within the sum of these two, which leaves half a second to replay.
const OWNER_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const OWNER_PROBE_TIMEOUT: Duration = Duration::from_millis(200);

/// A connection is kept only while it answers, so a probe never waits for TCP's backoff.
type Channels = HashMap<NodeId, Channel>;

struct Prober {
    shared: Arc<Shared>,
    commands: mpsc::Sender<Command>,
    monitor: PeerMonitor,
    peer_channels: Channels,
    log_node_channels: Channels,
    /// It may span several rounds, so that a slow store does not count as a failed one.
    store_probe: Option<AbortOnDropHandle<StoreProbe>>,
}

/// Moves shards. After the shutdown signal it asks for the permission to exit too, and returns if it
/// cannot wait for that any longer.
pub(crate) async fn monitor_peers(shared: Arc<Shared>, commands: mpsc::Sender<Command>) {
    let (shutdown, interrupt) = (
        shared.context.shutdown.clone(),
        shared.context.interrupt.clone(),
    );
    let mut prober = Prober {
        monitor: PeerMonitor::new(shared.node),
        shared,
        commands,
        peer_channels: Channels::new(),
        log_node_channels: Channels::new(),
        store_probe: None,
    };
    let mut ticker = tokio::time::interval(PROBE_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let monitoring = async {
        loop {
            ticker.tick().await;
            prober.run_round().await;
            prober.commit_moves(PeerMonitor::plan_moves).await;
        }
    };
    shutdown.run_until_cancelled(monitoring).await;
    ticker.reset();
    let expiry = sleep(prober.shared.get_exit_timeout().unwrap_or_default());
    let exiting = async {
        loop {
            prober.run_round().await;
            prober.commit_moves(PeerMonitor::plan_exit).await;
            if !prober.monitor.has_live_peer() {
                return;
            }
            prober.commit_moves(PeerMonitor::plan_moves).await;
            ticker.tick().await;
        }
    };
    tokio::select! {
        () = interrupt.cancelled() => {}
        () = exiting => {}
        () = expiry => tracing::warn!("exiting although a shard may have no other server that has caught up"),
    }
}

/// Tells a standby's event loop at once when one of `owners` misses a probe.
pub(crate) async fn watch_owners(
    shared: Arc<Shared>,
    owners: watch::Receiver<BTreeSet<NodeId>>,
    commands: mpsc::Sender<Command>,
) {
    let mut channels = Channels::new();
    let mut ticker = tokio::time::interval(OWNER_PROBE_INTERVAL);
    ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticker.tick().await;
        let (catalog, owners) = (shared.catalog.get_catalog(), owners.borrow().clone());
        probe_peers(
            &shared,
            &catalog,
            &mut channels,
            owners,
            OWNER_PROBE_TIMEOUT,
            &commands,
        )
        .await;
    }
}

impl Prober {
    async fn run_round(&mut self) {
        let shared = &self.shared;
        let catalog = shared.catalog.get_catalog();
        let peers = self.monitor.list_peers(&catalog);
        let log_nodes = self.monitor.list_log_nodes(&catalog);
        let (replies, log_node_replies) = tokio::join!(
            probe_peers(
                shared,
                &catalog,
                &mut self.peer_channels,
                peers,
                PROBE_INTERVAL,
                &self.commands
            ),
            probe_nodes(
                shared,
                &mut self.log_node_channels,
                log_nodes,
                PROBE_INTERVAL,
                |_, channel| probe_log_node(channel)
            ),
        );
        shared
            .reachable_peers
            .send_replace(replies.keys().copied().collect());
        let store_probe = match self.store_probe.take_if(|task| task.is_finished()) {
            Some(task) => task.await.ok(),
            None => None,
        };
        let (reply, lags) = oneshot::channel();
        let _ = self.commands.send(Command::MeasureLags(reply)).await;
        let (reply, urgent_shards) = oneshot::channel();
        let _ = self.commands.send(Command::ListUrgentShards(reply)).await;
        let (Ok(Ok(lags)), Ok(urgent_shards)) = (lags.await, urgent_shards.await) else {
            return;
        };
        let round = ProbeRound {
            replies,
            urgent_shards,
            reachable_log_node_count: log_node_replies.len(),
            own_reply: ProbeReply {
                generation: shared.generation,
                lags,
                accepts_shards: shared.accepts_shards(),
                exit_timeout: shared.get_exit_timeout(),
                ..ProbeReply::default()
            },
            lacks_sources: shared.lacks_sources.load(Ordering::Relaxed),
            has_store_error: shared.has_store_error.swap(false, Ordering::Relaxed),
            writes: *shared.write_status.lock(),
            store_probe,
        };
        self.monitor.handle_round(&catalog, round);
        shared
            .is_isolated
            .store(self.monitor.is_isolated(), Ordering::Relaxed);
        shared
            .has_store_failure
            .store(self.monitor.has_store_failure(), Ordering::Relaxed);
        (shared.has_stalled_probe).store(self.monitor.has_stalled_probe(), Ordering::Relaxed);
        (shared.has_slow_peer).store(self.monitor.has_slow_peer(), Ordering::Relaxed);
        if self.store_probe.is_none()
            && let Some(peers) = self.monitor.plan_store_probe()
        {
            let probe = probe_store(shared.clone(), peers, self.monitor.plan_run_probe());
            self.store_probe = Some(shared.spawn_task(probe));
        }
    }

    async fn commit_moves(&self, plan_changes: fn(&PeerMonitor, &Catalog) -> Vec<Change>) {
        let client = &self.shared.catalog;
        let changes = plan_changes(&self.monitor, &client.get_catalog());
        if changes.is_empty() {
            return;
        }
        tracing::info!(change_count = changes.len(), "moving shards");
        let commit = async {
            let refresh = timeout(REFRESH_TIMEOUT, client.look_up_all_timelines()).await;
            let catalog = refresh.unwrap_or_else(|_| Ok(client.get_catalog()))?;
            let plan_changes = |catalog: &Catalog| Ok(plan_changes(&self.monitor, catalog));
            client.commit_changes_from(catalog, plan_changes).await
        };
        match timeout(COMMIT_TIMEOUT, commit).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot move shards"),
            Err(error) => tracing::warn!(%error, "cannot move shards"),
        }
    }
}

/// Returns the replies of `peers`, and tells the event loop their manifests and who was silent.
async fn probe_peers(
    shared: &Shared,
    catalog: &Catalog,
    channels: &mut Channels,
    peers: BTreeSet<NodeId>,
    probe_timeout: Duration,
    commands: &mpsc::Sender<Command>,
) -> BTreeMap<NodeId, ProbeReply> {
    let specs = peers
        .iter()
        .filter_map(|&peer| catalog.get_node(peer))
        .collect();
    let needs_hot_pages = !shared.page_cache.has_free_space();
    let send_probe = |node, channel| probe_peer(shared, catalog, node, channel, needs_hot_pages);
    let (mut replies, mut manifests) = (BTreeMap::new(), Vec::new());
    let mut hot_pages = Vec::new();
    for (peer, (reply, peer_manifests, peer_pages)) in
        probe_nodes(shared, channels, specs, probe_timeout, send_probe).await
    {
        replies.insert(peer, reply);
        manifests.extend(peer_manifests);
        hot_pages.extend(peer_pages);
    }
    let silent_peers = peers
        .into_iter()
        .filter(|peer| !replies.get(peer).is_some_and(|reply| reply.accepts_shards));
    for command in std::iter::once(Command::ReportManifests(manifests))
        .chain(needs_hot_pages.then_some(Command::ReportHotPages(hot_pages)))
        .chain(silent_peers.map(Command::ReportSilentPeer))
    {
        // The event loop aborts its tasks when it ends.
        let _ = commands.send(command).await;
    }
    replies
}

/// Probes `nodes` in parallel, and returns the replies that arrive within `probe_timeout`.
async fn probe_nodes<T, F: Future<Output = Option<T>>>(
    shared: &Shared,
    channels: &mut Channels,
    nodes: Vec<&NodeSpec>,
    probe_timeout: Duration,
    send_probe: impl Fn(NodeId, Channel) -> F,
) -> Vec<(NodeId, T)> {
    let mut probes = Vec::new();
    for &NodeSpec {
        id,
        role,
        ref address,
        ..
    } in nodes
    {
        let identity = Identity::from_node(role, id);
        let create_channel = || {
            shared
                .context
                .transport
                .create_lazy_channel(address, identity)
                .ok()
        };
        if let Some(channel) = channels.remove(&id).or_else(create_channel) {
            let probe = timeout(probe_timeout, send_probe(id, channel.clone()));
            probes.push(async move { Some(((id, channel), (id, probe.await.ok()??))) });
        }
    }
    let replies;
    (*channels, replies) = join_all(probes).await.into_iter().flatten().unzip();
    replies
}

async fn probe_peer(
    shared: &Shared,
    catalog: &Catalog,
    node: NodeId,
    channel: Channel,
    needs_hot_pages: bool,
) -> Option<(ProbeReply, Vec<(ShardId, u64)>, Vec<HotPage>)> {
    let request = ProbeServerRequest {
        needs_hot_pages,
        catalog_version: catalog.get_version().0,
    };
    let response = PagesClient::new(channel)
        .probe_server(request)
        .await
        .ok()?
        .into_inner();
    // Another process may have taken over the address of a dead peer.
    let is_expected_node =
        response.node == node.0 && response.cluster.parse() == Ok(catalog.get_cluster_id());
    if is_expected_node {
        let mut nonces = shared.peer_claim_nonces.lock();
        for (&shard, nonce) in response.shards.iter().zip(response.claim_nonces) {
            nonces
                .entry(ShardId(shard))
                .or_default()
                .insert(node, nonce);
        }
    }
    let manifests = (response.shards.into_iter().map(ShardId)).zip(response.manifest_numbers);
    let lags = response.shard_lags.into_iter();
    let reply = ProbeReply {
        generation: Generation(response.generation?),
        lags: lags.map(|(shard, lag)| (ShardId(shard), lag)).collect(),
        accepts_shards: response.accepts_shards,
        has_store_failure: response.has_store_failure,
        has_stalled_probe: response.has_stalled_probe,
        has_slow_checkpoint: response.has_slow_checkpoint,
        exit_timeout: (response.exit_timeout_ms).map(|millis| Duration::from_millis(millis.into())),
        reachable_peers: response.reachable_peers.into_iter().map(NodeId).collect(),
    };
    is_expected_node.then(|| (reply, manifests.collect(), response.hot_pages))
}

async fn probe_log_node(channel: Channel) -> Option<()> {
    HealthClient::new(channel)
        .check(HealthCheckRequest::default())
        .await
        .ok()
        .map(drop)
}

async fn probe_store(
    shared: Arc<Shared>,
    peers: Vec<NodeId>,
    run_shard: Option<ShardId>,
) -> StoreProbe {
    let store = shared.catalog.get_store();
    let reads = (peers.into_iter())
        .map(async |peer| Some((peer, store.read_probe_nonce(peer).await.ok()??)));
    let (write, nonces) = tokio::join!(store.probe_checkpoints(shared.node), join_all(reads));
    let has_written_run = match run_shard {
        Some(shard) if write.is_ok() => {
            let budget = &shared.transfer_budget;
            budget.probe_runs(store, shard, shared.node).await.is_ok()
        }
        _ => false,
    };
    if has_written_run {
        (shared.write_outcomes.lock()).push((None, WriteOutcome::RunProbeSuccess));
    }
    StoreProbe {
        is_writable: write.is_ok(),
        has_written_run,
        peer_nonces: nonces.into_iter().flatten().collect(),
    }
}
