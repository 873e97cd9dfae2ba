//! Sessions to other log nodes for the work that runs beside the event loop.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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
    /// That of the event loop's sessions, which all clones share. During a store outage, the catalog's is older.
    session_generation: Arc<AtomicU64>,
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
            session_generation: Arc::default(),
            reader: None,
        }
    }

    /// Follows the `role` with which the event loop opens its sessions.
    pub(crate) fn set_session_role(&self, role: SessionRole) {
        if let SessionRole::Peer { generation, .. } = role {
            self.session_generation.store(generation.0, Relaxed);
        }
    }

    /// Returns `None` while this process is excluded or superseded. Its sessions state only a
    /// generation that the catalog or the event loop's sessions have, so they tell a peer nothing new.
    pub(crate) fn get_reader(&mut self) -> Option<LogReader> {
        let node = self.identity.node;
        let generation = (self.catalog.get_catalog().get_quorum_generation(node))
            .max(Generation(self.session_generation.load(Relaxed)));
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

#[cfg(test)]
mod tests {
    use walbroker_catalog::testing::register_log_node;
    use walbroker_catalog::{CatalogScope, Change};
    use walbroker_core::progress::Incarnation;
    use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

    use super::*;

    #[tokio::test]
    async fn reader_follows_an_exclusion_and_a_return_that_the_catalog_lacks() {
        let (directory, node) = (tempfile::tempdir().unwrap(), NodeId(1));
        let settings = StoreSettings {
            store: Some(directory.path().display().to_string()),
            ..StoreSettings::default()
        };
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let catalog = CatalogClient::open(store, CatalogScope::All, None).await;
        let catalog = catalog.unwrap();
        let changes = vec![register_log_node(1, 1), Change::AdvanceGeneration(node)];
        catalog.commit_unconditionally(changes).await.unwrap();
        let generation = catalog.get_catalog().get_quorum_generation(node);
        let identity = NodeIdentity {
            cluster: catalog.get_catalog().get_cluster_id(),
            node,
            incarnation: Incarnation {
                generation,
                boot_count: 1,
            },
        };
        let peers = PeerReader::new(identity, catalog, Transport::default());
        let (mut clone, excluded) = (peers.clone(), generation.to_excluded());
        for generation in [generation, excluded, excluded.to_admitted()] {
            peers.set_session_role(SessionRole::Peer { node, generation });
            assert_eq!(clone.get_reader().is_some(), generation != excluded);
            let used = clone.reader.as_ref().map(|(used, _)| *used);
            assert_eq!(used, Some(generation).filter(|&it| it != excluded));
        }
    }
}
