//! Sessions to other log nodes for the work that runs beside the event loop.

use std::ops::Range;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use walbroker_catalog::Catalog;
use walbroker_client::LogReader;
use walbroker_core::protocol::SessionRole;
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};
use walbroker_log_node_core::NodeIdentity;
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
    let read_chunk = |peer, lsn, max_bytes| async move {
        Ok((reader.read_replica(peer, timeline, lsn, max_bytes).await?).data)
    };
    read_first_peer(catalog, node, timeline, range, read_chunk).await
}

/// Like [`read_from_peers`], but the bytes may be uncommitted or of another term, so the caller must
/// verify them. Concurrent calls for one timeline can fail.
pub(crate) async fn fetch_unverified_bytes(
    reader: &LogReader,
    catalog: &Catalog,
    node: NodeId,
    timeline: TimelineId,
    range: Range<Lsn>,
) -> anyhow::Result<Bytes> {
    let read_chunk = |peer, lsn, max_bytes| async move {
        let fetched = reader.fetch_replica(peer, timeline, lsn, max_bytes).await?;
        let is_requested = fetched.lsn == lsn && fetched.data.len() as u64 <= max_bytes;
        Ok(if is_requested {
            fetched.data
        } else {
            Bytes::new()
        })
    };
    read_first_peer(catalog, node, timeline, range, read_chunk).await
}

async fn read_first_peer<Chunk: Future<Output = anyhow::Result<Bytes>>>(
    catalog: &Catalog,
    node: NodeId,
    timeline: TimelineId,
    range: Range<Lsn>,
    read_chunk: impl Fn(NodeId, Lsn, u64) -> Chunk + Copy,
) -> anyhow::Result<Bytes> {
    let peers = catalog
        .require_timeline(timeline)?
        .membership
        .iter_peers(node);
    let reads = peers.map(|peer| Box::pin(read_peer(peer, timeline, range.clone(), read_chunk)));
    Ok(futures::future::select_ok(reads).await?.0)
}

async fn read_peer<Chunk: Future<Output = anyhow::Result<Bytes>>>(
    peer: NodeId,
    timeline: TimelineId,
    range: Range<Lsn>,
    read_chunk: impl Fn(NodeId, Lsn, u64) -> Chunk,
) -> anyhow::Result<Bytes> {
    let (mut lsn, mut content) = (range.start, Vec::new());
    while lsn < range.end {
        let data = read_chunk(peer, lsn, range.end - lsn).await?;
        ensure!(
            !data.is_empty(),
            "log node {peer} has supplied no byte of timeline {timeline} at LSN {lsn}"
        );
        lsn = lsn + data.len() as u64;
        content.extend(data);
    }
    Ok(content.into())
}
