//! When a page server may take the right to checkpoint a shard.

use walbroker_catalog::Catalog;
use walbroker_core::{CatalogVersion, Generation, NodeId, ShardId};

/// Returns whether the process with `node` and `generation` may claim the manifest that follows
/// one written at `manifest_version` of the catalog.
///
/// A catalog at least that new knows every assignment and restart that the manifest's writer knew,
/// so a superseded owner cannot claim the shard back. It also has each timeline of the checkpoint
/// that is not deleted, so the claimant drops no live timeline.
pub(super) fn may_claim_shard(
    catalog: &Catalog,
    shard: ShardId,
    node: NodeId,
    generation: Generation,
    manifest_version: CatalogVersion,
) -> bool {
    catalog.get_version() >= manifest_version
        && catalog
            .get_shard(shard)
            .is_some_and(|spec| spec.owner == node)
        && catalog
            .get_node(node)
            .is_some_and(|spec| spec.generation == generation)
}
