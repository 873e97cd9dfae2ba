//! Sessions to other log nodes for the work that runs beside the event loop.

use std::time::Duration;

use walbroker_client::LogReader;
use walbroker_core::Generation;
use walbroker_core::log_node::NodeIdentity;
use walbroker_core::protocol::SessionRole;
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
