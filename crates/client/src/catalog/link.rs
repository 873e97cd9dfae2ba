//! One end of `CatalogRelay.RelayChain`. Both ends behave alike, so a node's own links carry its
//! commits even if no other node has linked to it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, stream};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tonic::{Status, Streaming};
use walbroker_catalog::chain::{ChainStatus, LinkMessage, LinkPeer, StoredBatch};
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_proto::v1::ChainUpdate;
use walbroker_remote_store::CatalogFollower;

use super::calls::decode_node_batch;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Ends a link. Until then the other links deliver, so nothing waits for it.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Holds all batches that a peer can request. A peer that falls further behind loses its link.
const MAX_QUEUED_MESSAGES: usize = 2048;

/// A link whose peer has not yet introduced itself.
pub struct ChainLink {
    follower: Arc<CatalogFollower>,
    store: String,
    messages: mpsc::Sender<LinkMessage>,
    /// Whether the peer has version 0.3.0, which pushes unverified batches and names no batch id.
    is_peer_pushing: oneshot::Sender<bool>,
}

impl ChainLink {
    /// Also returns the messages to send. They end when the link does.
    pub fn new(
        follower: Arc<CatalogFollower>,
        store: String,
    ) -> (Self, impl Stream<Item = ChainUpdate> + Send + use<>) {
        let position = follower.get_head().get_position();
        let status = ChainStatus {
            version: position.version,
            batch_id: position.batch_id,
            ..ChainStatus::default()
        };
        let hello = ChainUpdate {
            cluster: position.cluster.to_string(),
            store: store.clone(),
            node: follower.get_node().map(|node| node.0),
            ..encode_status(&status)
        };
        let (messages, receiver) = mpsc::channel(MAX_QUEUED_MESSAGES);
        let (is_peer_pushing, introduction) = oneshot::channel();
        let updates =
            introduction.map(|result| encode_messages(receiver, status, result == Ok(true)));
        let link = Self {
            follower,
            store,
            messages,
            is_peer_pushing,
        };
        (link, stream::iter([hello]).chain(updates.flatten_stream()))
    }

    /// Handles the `updates` that follow `hello`. `may_be_node` is false for an administrator.
    pub async fn handle_updates(
        self,
        hello: ChainUpdate,
        updates: Streaming<ChainUpdate>,
        may_be_node: bool,
    ) -> Result<Infallible, Status> {
        let is_pushing = hello.batch_id.is_empty();
        _ = self.is_peer_pushing.send(is_pushing);
        let peer = LinkPeer {
            is_node: may_be_node && (hello.node.is_some() || is_pushing),
            node: hello.node.map(NodeId),
            has_same_store_name: hello.store == self.store,
        };
        let messages = stream::try_unfold(updates, move |mut updates| async move {
            let message = decode_update(receive_update(&mut updates).await?).await?;
            Ok(Some((message, updates)))
        });
        self.follower.run_link(peer, messages, self.messages).await
    }
}

/// Fails if the link ends or is silent.
pub async fn receive_update(updates: &mut Streaming<ChainUpdate>) -> Result<ChainUpdate, Status> {
    let result = timeout(SILENCE_TIMEOUT, updates.message()).await;
    let update = result.map_err(|_| Status::unavailable("the link is silent"))??;
    update.ok_or_else(|| Status::unavailable("the link has ended"))
}

fn encode_messages(
    receiver: mpsc::Receiver<LinkMessage>,
    status: ChainStatus,
    is_peer_pushing: bool,
) -> impl Stream<Item = ChainUpdate> {
    let encode_next = move |(mut receiver, mut status): (mpsc::Receiver<_>, ChainStatus)| async move {
        let result = timeout(HEARTBEAT_INTERVAL, receiver.recv()).await;
        let mut updates = vec![ChainUpdate::default()];
        match result.unwrap_or_else(|_| Some(LinkMessage::Status(status.clone())))? {
            LinkMessage::Request(versions) => {
                (updates[0].request_start, updates[0].request_end) = (versions.start, versions.end)
            }
            LinkMessage::Batch(StoredBatch { batch, encoded }) => {
                (updates[0].version, updates[0].verified_version) =
                    (batch.version.0, batch.version.0);
                updates[0].batch = encoded;
            }
            LinkMessage::Status(latest) => {
                (updates[0], status) = (encode_status(&latest), latest);
                // Such a peer shows which batch it has only by sending it to a process that lacks it.
                if is_peer_pushing && status.verified_version < status.version {
                    let version = status.version.0 - 1;
                    updates.push(ChainUpdate {
                        version,
                        ..encode_status(&status)
                    });
                }
            }
        }
        Some((stream::iter(updates), (receiver, status)))
    };
    stream::unfold((receiver, status), encode_next).flatten()
}

fn encode_status(status: &ChainStatus) -> ChainUpdate {
    ChainUpdate {
        version: status.version.0,
        batch_id: status.batch_id.map(|id| id.to_string()).unwrap_or_default(),
        verified_version: status.verified_version.0,
        first_relayed_version: status.first_relayed_version.0,
        relayed_byte_count: status.relayed_byte_count,
        is_isolated: status.is_isolated,
        is_store_failing: Some(status.is_store_failing),
        ..ChainUpdate::default()
    }
}

async fn decode_update(update: ChainUpdate) -> Result<LinkMessage, Status> {
    if update.request_end > 0 {
        return Ok(LinkMessage::Request(
            update.request_start..update.request_end,
        ));
    }
    let mut batch_id = update.batch_id.parse().ok();
    if !update.batch.is_empty() {
        let (batch, encoded) = (decode_node_batch(update.batch.clone()).await?, update.batch);
        if batch.version.0 <= update.verified_version {
            let batch = Arc::new(batch);
            return Ok(LinkMessage::Batch(StoredBatch { batch, encoded }));
        }
        batch_id = batch.id;
    }
    Ok(LinkMessage::Status(ChainStatus {
        version: CatalogVersion(update.version),
        batch_id,
        verified_version: CatalogVersion(update.verified_version),
        first_relayed_version: CatalogVersion(update.first_relayed_version),
        relayed_byte_count: update.relayed_byte_count,
        is_isolated: update.is_isolated,
        // A node of version 0.4.0 does not report a failing store, so it must not block a batch.
        is_store_failing: update.is_store_failing.unwrap_or(true),
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_node_that_reports_a_working_store_can_block_a_batch() {
        let current = encode_status(&ChainStatus::default());
        for (update, expected) in [(current, false), (ChainUpdate::default(), true)] {
            let Ok(LinkMessage::Status(status)) = decode_update(update).await else {
                panic!("the update is a status");
            };
            assert_eq!(status.is_store_failing, expected);
        }
    }
}
