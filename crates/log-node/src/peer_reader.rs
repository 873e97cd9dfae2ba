//! Sessions to other log nodes for the work that runs beside the event loop.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use walbroker_client::LogReader;
use walbroker_core::catalog::Catalog;
use walbroker_core::log_node::NodeIdentity;
use walbroker_core::protocol::SessionRole;
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_proto::Transport;
use walbroker_remote_store::CatalogClient;

/// Bounds how long a frozen node delays the caller.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Has no session until it is used.
#[derive(Clone)]
pub(crate) struct PeerReader {
    pub(crate) identity: NodeIdentity,
    pub(crate) catalog: CatalogClient,
    transport: Transport,
    reader: Option<(Generation, LogReader)>,
}

impl PeerReader {
    pub(crate) fn new(
        identity: NodeIdentity,
        catalog: CatalogClient,
        transport: Transport,
    ) -> Self {
        Self {
            identity,
            catalog,
            transport,
            reader: None,
        }
    }

    /// Returns `None` while this process is excluded or superseded. Its sessions state only a
    /// generation that the catalog already has, so they change nothing on a peer.
    pub(crate) fn get_reader(&mut self) -> Option<LogReader> {
        let node = self.identity.node;
        let generation = self.catalog.get_catalog().get_quorum_generation(node);
        self.reader.take_if(|(used, _)| *used != generation);
        if generation.is_excluded()
            || generation.get_disk_generation() != self.identity.incarnation.generation
        {
            return None;
        }
        let (_, reader) = self.reader.get_or_insert_with(|| {
            let (transport, catalog) = (self.transport.clone(), self.catalog.clone());
            let role = SessionRole::Peer { node, generation };
            let reader = LogReader::start_with_role(transport, catalog, REQUEST_TIMEOUT, role);
            (generation, reader)
        });
        Some(reader.clone())
    }

    pub(crate) fn close_sessions(&mut self) {
        self.reader = None;
    }
}

/// Returns the committed bytes of `range` from the first peer of `node` that has all of them.
pub(crate) async fn read_from_peers(
    reader: &LogReader,
    catalog: &Catalog,
    node: NodeId,
    timeline: TimelineId,
    range: Range<Lsn>,
) -> anyhow::Result<Bytes> {
    let peers = catalog
        .require_timeline(timeline)?
        .membership
        .iter_peers(node);
    let reads = peers.map(|peer| Box::pin(read_peer(reader, peer, timeline, range.clone())));
    Ok(futures::future::select_ok(reads).await?.0)
}

async fn read_peer(
    reader: &LogReader,
    peer: NodeId,
    timeline: TimelineId,
    range: Range<Lsn>,
) -> anyhow::Result<Bytes> {
    let (mut lsn, mut content) = (range.start, Vec::new());
    while lsn < range.end {
        let reply = (reader.read_replica(peer, timeline, lsn, range.end - lsn)).await?;
        ensure!(
            !reply.data.is_empty(),
            "log node {peer} has no committed byte of timeline {timeline} at LSN {lsn}"
        );
        lsn = lsn + reply.data.len() as u64;
        content.extend(reply.data);
    }
    Ok(content.into())
}
