//! Connects a process that has the store to the nodes, which relay batches and share commits.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use walbroker_core::NodeId;
use walbroker_core::catalog::{Catalog, NodeState, Proposal, RELAY_RING_COUNT};
use walbroker_proto::Transport;
use walbroker_proto::catalog::MAX_BULK_BYTES;
use walbroker_proto::v1::catalog_relay_client::CatalogRelayClient;
use walbroker_remote_store::{
    CatalogClient, CatalogCommitters, CatalogFollower, CommitOutcome, StoreSettings,
};

use super::calls::{NodeCaller, Target};
use super::link::ChainLink;

/// The mean interval at which some node of the fleet looks for a batch that no node has relayed.
const FLEET_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// How long a committer that has accepted a proposal may take, before the next one is asked.
const RESULT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often a link looks for a change of its ring.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// How long a link stays with a substitute for the ring's successor.
const SUBSTITUTE_DURATION: Duration = Duration::from_secs(60);
const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A client's second link covers the time in which its first node is frozen.
const CLIENT_RING_COUNT: usize = 2;

/// Returns a name that differs between a store and its copies, whose catalogs list the same nodes.
pub(super) fn identify_store(settings: &StoreSettings) -> String {
    let location = settings.store.as_deref().unwrap_or_default();
    let directory = std::fs::canonicalize(location).map(|path| path.display().to_string());
    let location = directory.as_deref().unwrap_or(location);
    let endpoint = (settings.store_endpoint.iter()).map(|url| url.trim_end_matches('/'));
    let parts: Vec<_> = [location.trim_end_matches('/')]
        .into_iter()
        .chain(endpoint)
        .collect();
    parts.join(" at ")
}

/// Makes `catalog`, which was opened on `store`, follow and commit through the nodes. The store
/// remains its fallback. `node` is `None` for an administrator.
pub(crate) fn connect_catalog_relay(
    catalog: &CatalogClient,
    transport: &Transport,
    store: &StoreSettings,
    node: Option<NodeId>,
) {
    let Some(follower) = catalog.find_follower().cloned() else {
        return;
    };
    let committers = Committers {
        caller: NodeCaller::new(transport.clone()),
        store: identify_store(store),
    };
    follower.set_committers(Box::new(committers), node.is_some());
    let relay = Relay {
        follower,
        transport: transport.clone(),
        store: identify_store(store),
        node: node.unwrap_or_else(|| NodeId(rand::random())),
        is_node: node.is_some(),
        live_rings: Mutex::default(),
    };
    let ring_count = node.map_or(CLIENT_RING_COUNT, |_| RELAY_RING_COUNT);
    tokio::spawn(async move {
        tokio::select! {
            () = relay.follower.wait_until_unused() => {}
            _ = join_all((0..ring_count).map(|ring| relay.run_ring(ring))) => {}
        }
    });
}

struct Committers {
    caller: NodeCaller,
    store: String,
}

impl CatalogCommitters for Committers {
    fn forward_proposal<'a>(
        &'a self,
        catalog: &'a Catalog,
        proposal: &'a Proposal,
    ) -> BoxFuture<'a, Option<CommitOutcome>> {
        Box::pin(async move {
            let targets: Vec<_> = catalog
                .list_committers()
                .into_iter()
                .map(Into::into)
                .collect();
            let destination = (catalog.get_cluster_id(), self.store.as_str());
            (self.caller)
                .send_proposal(&targets, destination, proposal, RESULT_TIMEOUT)
                .await
                .inspect_err(|status| {
                    tracing::debug!(cause = status.message(), "committing directly")
                })
                .ok()
        })
    }
}

struct Relay {
    follower: Arc<CatalogFollower>,
    transport: Transport,
    store: String,
    node: NodeId,
    is_node: bool,
    /// Whether each ring has a link to a node that follows the chain.
    live_rings: Mutex<[bool; RELAY_RING_COUNT]>,
}

impl Relay {
    fn list_peers(&self, ring: usize) -> Vec<Target> {
        let head = self.follower.get_head();
        let peers = head.list_relay_peers(self.node, ring);
        peers.into_iter().map(Into::into).collect()
    }

    async fn run_ring(&self, ring: usize) {
        let (mut failure_count, mut delay) = (0, MIN_RECONNECT_DELAY);
        let mut has_warned = false;
        loop {
            let (peers, start_time) = (self.list_peers(ring), Instant::now());
            let index = failure_count % peers.len().max(1);
            let link = async {
                match peers.get(index) {
                    Some(peer) => self.run_link(ring, peer).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                Err(status) = link => {
                    self.set_ring_liveness(ring, false);
                    let (address, cause) = (&peers[index].address, status.message());
                    if status.code() == tonic::Code::NotFound && !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(address, cause, "a node refuses to relay the catalog");
                    }
                    if start_time.elapsed() > ChainLink::SILENCE_TIMEOUT {
                        delay = MIN_RECONNECT_DELAY;
                    }
                    sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
                    (failure_count, delay) = (index + 1, MAX_RECONNECT_DELAY.min(2 * delay));
                }
                () = self.wait_for_ring_change(ring, &peers, index) => failure_count = 0,
                () = sleep(SUBSTITUTE_DURATION), if index > 0 => failure_count = 0,
            }
        }
    }

    /// Completes when the first `index + 1` peers of the ring are no longer those of `peers`.
    async fn wait_for_ring_change(&self, ring: usize, peers: &[Target], index: usize) {
        let mut heads = self.follower.subscribe_to_head();
        loop {
            let node_count = heads.borrow().iter_nodes().count();
            if self.list_peers(ring).get(..=index) != peers.get(..=index) {
                return;
            }
            let has_new_node = heads.wait_for(|head| head.iter_nodes().count() != node_count);
            drop(timeout(REVIEW_INTERVAL, has_new_node).await);
        }
    }

    async fn run_link(&self, ring: usize, peer: &Target) -> Result<Infallible, Status> {
        let channel = (peer.create_channel(&self.transport))
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let mut client = CatalogRelayClient::new(channel).max_decoding_message_size(MAX_BULK_BYTES);
        let link = ChainLink::new(self.follower.clone());
        // The request stream must end with this future, or the connection would outlive it.
        let (_stop, stopped) = tokio::sync::oneshot::channel::<()>();
        let updates = link.create_updates(self.store.clone(), self.is_node);
        let call = client.relay_chain(futures::StreamExt::take_until(updates, stopped));
        let mut updates = timeout(ChainLink::SILENCE_TIMEOUT, call)
            .await
            .map_err(|_| Status::unavailable("the node is silent"))??
            .into_inner();
        loop {
            let update = ChainLink::receive_update(&mut updates).await?;
            self.set_ring_liveness(ring, !update.is_isolated);
            link.handle_update(update, true).await?;
        }
    }

    fn set_ring_liveness(&self, ring: usize, is_live: bool) {
        let mut live_rings = self.live_rings.lock();
        live_rings[ring] = is_live;
        let interval = live_rings.contains(&true).then(|| {
            let head = self.follower.get_head();
            let nodes = head
                .iter_nodes()
                .filter(|spec| spec.state != NodeState::Removed);
            match self.is_node {
                true => FLEET_POLL_INTERVAL * nodes.count() as u32,
                false => Duration::MAX,
            }
        });
        self.follower.set_fallback_interval(interval);
    }
}
