//! Decides whether a recovery uploads a segment that its node has compared with no peer's.
//!
//! Such bytes can be the only copy of acknowledged log, or a faulty writer's second content.

use tokio::sync::OnceCell;
use walbroker_catalog::Catalog;
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;
use walbroker_remote_store::{
    DigestMatch, DigestSet, ObjectReference, RemoteStore, StoreError, retry_transient,
};

/// The digests that log nodes have published in their recoveries. Most recoveries need none.
pub(super) struct PublishedDigests {
    nodes: Vec<NodeId>,
    digests: OnceCell<DigestSet>,
}

impl PublishedDigests {
    pub(super) fn new(catalog: &Catalog) -> Self {
        // A former member of a timeline has its digests too.
        let nodes = (catalog.iter_nodes()).filter(|node| node.role == NodeRole::LogNode);
        Self {
            nodes: nodes.map(|node| node.id).collect(),
            digests: OnceCell::new(),
        }
    }

    pub(super) async fn match_segment(
        &self,
        store: &RemoteStore,
        object: &ObjectReference,
    ) -> Result<DigestMatch, StoreError> {
        let digests = self.digests.get_or_try_init(|| async {
            let mut digests = DigestSet::default();
            for &node in &self.nodes {
                digests.add_entries(retry_transient(|| store.read_recovery_digests(node)).await?);
            }
            Ok::<_, StoreError>(digests)
        });
        Ok(digests.await?.match_segment(object))
    }
}
