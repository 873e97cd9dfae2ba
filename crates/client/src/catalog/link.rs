//! One end of a connection over which two processes pass each other the batches of the chain.

use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::sync::watch;
use tokio::time::{Instant, interval_at, timeout};
use tonic::{Status, Streaming};
use walbroker_core::CatalogVersion;
use walbroker_proto::v1::ChainUpdate;
use walbroker_remote_store::CatalogFollower;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);

/// One end of `CatalogRelay.RelayChain`. Both ends behave alike, so a node's own links carry its
/// commits even if no other node has linked to it.
pub(super) struct ChainLink {
    follower: Arc<CatalogFollower>,
    /// What the other end has, or has been sent. `None` until its first message.
    peer_version: watch::Sender<Option<CatalogVersion>>,
}

impl ChainLink {
    /// Ends a link. Until then the other links deliver, so nothing waits for it.
    pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

    /// Creates a link that has exchanged no message.
    pub(super) fn new(follower: Arc<CatalogFollower>) -> Arc<Self> {
        Arc::new(Self {
            follower,
            peer_version: watch::Sender::new(None),
        })
    }

    /// Returns the messages to send. Without `has_batches`, they only announce new versions.
    pub(super) fn create_updates(
        self: &Arc<Self>,
        store: String,
        has_batches: bool,
    ) -> impl Stream<Item = ChainUpdate> + Send + use<> {
        let hello = ChainUpdate {
            cluster: self.follower.get_head().get_cluster_id().to_string(),
            store,
            ..self.create_heartbeat()
        };
        let mut heartbeats = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let inputs = (
            self.follower.subscribe_to_head(),
            self.peer_version.subscribe(),
        );
        let state = (self.clone(), inputs, heartbeats);
        let updates = stream::unfold(
            state,
            move |(link, mut inputs, mut heartbeats)| async move {
                let update = loop {
                    if let Some(update) = link.take_next_update(has_batches) {
                        break update;
                    }
                    tokio::select! {
                        _ = inputs.0.changed() => {}
                        _ = inputs.1.changed() => {}
                        _ = heartbeats.tick() => {
                            break (link.take_next_update(has_batches)).unwrap_or_else(|| link.create_heartbeat());
                        }
                    }
                };
                Some((update, (link, inputs, heartbeats)))
            },
        );
        stream::iter([hello]).chain(updates)
    }

    fn create_heartbeat(&self) -> ChainUpdate {
        ChainUpdate {
            version: self.follower.get_head().get_version().0,
            is_isolated: self.follower.is_isolated(),
            ..ChainUpdate::default()
        }
    }

    fn take_next_update(&self, has_batches: bool) -> Option<ChainUpdate> {
        let mut update = self.create_heartbeat();
        let peer_version = (*self.peer_version.borrow())?;
        if peer_version.0 >= update.version {
            return None;
        }
        let next = peer_version.next();
        if has_batches && let Some(batch) = self.follower.find_recent_batch(next) {
            (update.version, update.batch) = (next.0, batch);
        }
        self.raise_peer_version(CatalogVersion(update.version));
        Some(update)
    }

    fn raise_peer_version(&self, version: CatalogVersion) {
        self.peer_version
            .send_modify(|known| *known = Some(version).max(*known));
    }

    /// Returns the next message of `updates`, which has no effect until [`Self::handle_update`].
    pub(super) async fn receive_update(
        updates: &mut Streaming<ChainUpdate>,
    ) -> Result<ChainUpdate, Status> {
        let result = timeout(Self::SILENCE_TIMEOUT, updates.message()).await;
        (result.map_err(|_| Status::unavailable("the link is silent"))??)
            .ok_or_else(|| Status::unavailable("the link has ended"))
    }

    /// Applies a message. Only a batch from a node is trusted to be in the store.
    pub(super) async fn handle_update(
        &self,
        update: ChainUpdate,
        is_node: bool,
    ) -> Result<(), Status> {
        let version = CatalogVersion(update.version);
        let is_hello = self.peer_version.borrow().is_none();
        if update.batch.is_empty() {
            // It may be lower than what was sent, if the other end could not apply a batch.
            self.peer_version.send_replace(Some(version));
        } else if is_node {
            self.raise_peer_version(version);
            if let Err(error) = self.follower.accept_batch(version, update.batch).await {
                tracing::warn!(%error, %version, "refusing a catalog batch from another node");
                return Err(Status::aborted(error.to_string()));
            }
        }
        if !is_hello && version > self.follower.get_head().get_version() {
            self.follower.request_refresh();
        }
        Ok(())
    }
}
