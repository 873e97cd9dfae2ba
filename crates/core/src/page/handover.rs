//! How a shard passes from one page server to the next.

use std::time::Duration;

use crate::catalog::Catalog;
use crate::timeouts::{HANDOVER_TIMEOUT, PAGE_SERVER_DRAIN_TIMEOUT};
use crate::{CatalogVersion, Generation, NodeId, ShardId};

/// How long a server serves a shard that it neither owns nor follows any more. The
/// successor waits up to a second for a log node that is down, and the others
/// must read the new assignment.
pub(super) const HANDOVER_OVERLAP_DURATION: Duration = Duration::from_secs(2);

// A draining server outlasts the slowest handover.
const _: () = assert!(
    HANDOVER_TIMEOUT.as_secs() + HANDOVER_OVERLAP_DURATION.as_secs()
        < PAGE_SERVER_DRAIN_TIMEOUT.as_secs()
);

/// The progress of a page server that has received the shutdown signal.
#[derive(Clone, Copy, Debug)]
pub struct DrainState {
    pub duration: Duration,
    /// Whether the server has assigned away every shard that a peer accepts.
    pub is_handover_committed: bool,
    /// Whether it still serves a shard that has a new owner or follower.
    pub has_moving_shard: bool,
    pub are_checkpoints_committed: bool,
}

impl DrainState {
    /// Returns whether an exit interrupts no stream that a peer could continue.
    pub fn is_complete(&self) -> bool {
        self.is_handover_committed && !self.has_moving_shard && self.are_checkpoints_committed
    }

    /// Returns whether the server exits. An incomplete drain costs only replay time.
    pub fn may_exit(&self) -> bool {
        self.is_complete() || self.duration >= PAGE_SERVER_DRAIN_TIMEOUT
    }
}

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
