//! One end of `CatalogRelay.RelayChain`. Both ends behave alike, so a node's own links carry its
//! commits even if no other node has linked to it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::{Status, Streaming};
use walbroker_catalog::chain::{ChainStatus, LinkMessage, LinkPeer, StoredBatch};
use walbroker_client::internal::decode_node_batch;
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_proto::v1::ChainUpdate;
use walbroker_remote_store::CatalogFollower;

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(2);
/// Ends a link. Until then the other links deliver, so nothing waits for it.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Holds all batches that a peer can request. A peer that falls further behind loses its link.
const MAX_QUEUED_MESSAGES: usize = 2048;

/// A link whose peer has not yet introduced itself.
pub(super) struct ChainLink {
    follower: Arc<CatalogFollower>,
    store: String,
    messages: mpsc::Sender<LinkMessage>,
}

impl ChainLink {
    /// Also returns the messages to send. They end when the link does.
    pub(super) fn new(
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
        let updates = encode_messages(receiver, status);
        let link = Self {
            follower,
            store,
            messages,
        };
        (link, stream::iter([hello]).chain(updates))
    }

    /// Handles the `updates` that follow `hello`. `may_be_node` is false for an administrator.
    pub(super) async fn handle_updates(
        self,
        hello: ChainUpdate,
        updates: Streaming<ChainUpdate>,
        may_be_node: bool,
    ) -> Result<Infallible, Status> {
        let peer = LinkPeer {
            is_node: may_be_node && hello.node.is_some(),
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
pub(super) async fn receive_update(
    updates: &mut Streaming<ChainUpdate>,
) -> Result<ChainUpdate, Status> {
    let result = timeout(SILENCE_TIMEOUT, updates.message()).await;
    let update = result.map_err(|_| Status::unavailable("the link is silent"))??;
    update.ok_or_else(|| Status::unavailable("the link has ended"))
}

fn encode_messages(
    receiver: mpsc::Receiver<LinkMessage>,
    status: ChainStatus,
) -> impl Stream<Item = ChainUpdate> {
    let encode_next = move |(mut receiver, mut status): (mpsc::Receiver<_>, ChainStatus)| async move {
        let result = timeout(HEARTBEAT_INTERVAL, receiver.recv()).await;
        let update = match result.unwrap_or_else(|_| Some(LinkMessage::Status(status.clone())))? {
            LinkMessage::Request(versions) => ChainUpdate {
                request_start: versions.start,
                request_end: versions.end,
                ..ChainUpdate::default()
            },
            LinkMessage::Batch(StoredBatch { batch, encoded }) => ChainUpdate {
                version: batch.version.0,
                verified_version: batch.version.0,
                batch: encoded,
                ..ChainUpdate::default()
            },
            LinkMessage::Status(latest) => {
                status = latest;
                encode_status(&status)
            }
        };
        Some((update, (receiver, status)))
    };
    stream::unfold((receiver, status), encode_next)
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
        contended_version: status.contended_version.0,
        ..ChainUpdate::default()
    }
}

async fn decode_update(update: ChainUpdate) -> Result<LinkMessage, Status> {
    if update.request_end > 0 {
        return Ok(LinkMessage::Request(
            update.request_start..update.request_end,
        ));
    }
    if !update.batch.is_empty() {
        let (batch, encoded) = (decode_node_batch(update.batch.clone()).await?, update.batch);
        if batch.version.0 > update.verified_version {
            return Err(Status::invalid_argument(
                "the batch exceeds verified_version",
            ));
        }
        let batch = Arc::new(batch);
        return Ok(LinkMessage::Batch(StoredBatch { batch, encoded }));
    }
    Ok(LinkMessage::Status(ChainStatus {
        version: CatalogVersion(update.version),
        batch_id: update.batch_id.parse().ok(),
        verified_version: CatalogVersion(update.verified_version),
        first_relayed_version: CatalogVersion(update.first_relayed_version),
        relayed_byte_count: update.relayed_byte_count,
        is_isolated: update.is_isolated,
        is_store_failing: update.is_store_failing(),
        contended_version: CatalogVersion(update.contended_version),
    }))
}
