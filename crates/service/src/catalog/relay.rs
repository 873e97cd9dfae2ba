//! Connects a node to the other nodes, which relay batches and share commits.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, join, join_all};
use tokio::time::{Instant, sleep, timeout};
use tonic::Status;
use walbroker_catalog::{Catalog, NodeSpec, Proposal, RELAY_RING_COUNT};
use walbroker_client::internal::{NodeCaller, Target};
use walbroker_core::{Backoff, NodeId};
use walbroker_proto::Transport;
use walbroker_proto::catalog::MAX_BULK_BYTES;
use walbroker_proto::v1::catalog_relay_client::CatalogRelayClient;
use walbroker_remote_store::{
    CatalogClient, CatalogCommitters, CatalogFollower, CommitOutcome, StoreSettings,
};

use super::link::{ChainLink, SILENCE_TIMEOUT, receive_update};

/// How long a committer that has accepted a proposal may take, before the next one is asked.
const RESULT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How often a link looks for a change of its ring.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// How long a link stays with a substitute for the ring's successor.
const SUBSTITUTE_DURATION: Duration = Duration::from_secs(60);
const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(1);
const RECONNECT_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), MAX_RECONNECT_DELAY);

/// Makes `catalog`, which was opened on `store`, follow and commit through the nodes. The store
/// remains its fallback.
pub(super) fn connect_catalog_relay(
    catalog: &CatalogClient,
    transport: &Transport,
    store: &StoreSettings,
    node: NodeId,
) {
    let Some(follower) = catalog.find_follower().cloned() else {
        return;
    };
    follower.set_committers(Box::new(Committers::new(transport, store)), node);
    let relay = Relay {
        follower,
        transport: transport.clone(),
        store: store.format_name(),
        node,
        has_warned: AtomicBool::new(false),
    };
    tokio::spawn(async move {
        tokio::select! {
            () = relay.follower.wait_until_unused() => {}
            () = relay.link_to_verifiers() => {}
            _ = join_all((0..RELAY_RING_COUNT).map(|ring| relay.run_ring(ring))) => {}
        }
    });
}

pub(super) struct Committers {
    caller: NodeCaller,
    store: String,
}

impl Committers {
    pub(super) fn new(transport: &Transport, store: &StoreSettings) -> Self {
        Self {
            caller: NodeCaller::new(transport.clone()),
            store: store.format_name(),
        }
    }

    /// Returns `None` unless one of `nodes` has an outcome.
    pub(super) async fn send_proposal(
        &self,
        catalog: &Catalog,
        nodes: Vec<&NodeSpec>,
        proposal: &Proposal,
    ) -> Option<CommitOutcome> {
        let targets = Vec::from_iter(nodes.into_iter().map(Target::from));
        let destination = (catalog.get_cluster_id(), self.store.as_str());
        let call = self
            .caller
            .send_proposal(&targets, destination, proposal, RESULT_TIMEOUT);
        call.await
            .inspect_err(|status| tracing::debug!(cause = status.message(), "committing directly"))
            .ok()
    }
}

impl CatalogCommitters for Committers {
    fn forward_proposal<'a>(
        &'a self,
        catalog: &'a Catalog,
        proposal: &'a Proposal,
    ) -> BoxFuture<'a, Option<CommitOutcome>> {
        Box::pin(self.send_proposal(catalog, catalog.list_committers(), proposal))
    }
}

struct Relay {
    follower: Arc<CatalogFollower>,
    transport: Transport,
    store: String,
    node: NodeId,
    has_warned: AtomicBool,
}

impl Relay {
    fn list_peers(&self, ring: usize) -> Vec<Target> {
        let head = self.follower.get_head();
        let peers = head.list_relay_peers(self.node, ring);
        peers.into_iter().map(Into::into).collect()
    }

    async fn run_ring(&self, ring: usize) {
        let (mut failure_count, mut backoff) = (0, RECONNECT_BACKOFF);
        loop {
            let (peers, start_time) = (self.list_peers(ring), Instant::now());
            let index = failure_count % peers.len().max(1);
            let link = async {
                match peers.get(index) {
                    Some(peer) => self.run_link(peer).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                Err(status) = link => {
                    if status.code() == tonic::Code::NotFound {
                        self.warn_once(&peers[index], status.message());
                    }
                    if start_time.elapsed() > SILENCE_TIMEOUT {
                        backoff.reset_delay();
                    }
                    sleep(backoff.next_delay().mul_f64(rand::random_range(0.5..1.0))).await;
                    failure_count = index + 1;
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

    /// Keeps links to further nodes while the peers of the rings, which may all be frozen or
    /// without the store, do not verify this node's last batch.
    async fn link_to_verifiers(&self) {
        let mut health = self.follower.subscribe_to_health();
        for ring in RELAY_RING_COUNT.. {
            drop(health.wait_for(|health| health.needs_verifier).await);
            let peers = self.list_peers(ring);
            let links = join_all(peers.iter().map(|peer| self.run_link(peer)));
            // They outlast the verification, because the next batch is likely to need them too.
            _ = join(
                timeout(2 * SILENCE_TIMEOUT, links),
                sleep(MAX_RECONNECT_DELAY),
            )
            .await;
        }
    }

    async fn run_link(&self, peer: &Target) -> Result<Infallible, Status> {
        let channel = peer
            .create_channel(&self.transport)
            .map_err(|error| Status::unavailable(error.to_string()))?;
        let mut client = CatalogRelayClient::new(channel).max_decoding_message_size(MAX_BULK_BYTES);
        let (link, outgoing) = ChainLink::new(self.follower.clone(), self.store.clone());
        let mut updates = timeout(SILENCE_TIMEOUT, client.relay_chain(outgoing))
            .await
            .map_err(|_| Status::unavailable("the node is silent"))??
            .into_inner();
        let hello = receive_update(&mut updates).await?;
        if hello.store != self.store {
            self.warn_once(
                peer,
                &format!(
                    "the node's store is {}, but this one's is {}",
                    hello.store, self.store
                ),
            );
        }
        link.handle_updates(hello, updates, true).await
    }

    fn warn_once(&self, peer: &Target, cause: &str) {
        if !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(
                address = peer.address,
                cause,
                "a node refuses to relay the catalog"
            );
        }
    }
}
