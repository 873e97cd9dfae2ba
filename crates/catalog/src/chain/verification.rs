//! Decides, from the statuses of other nodes, up to which version a node's batches are verified.
//!
//! The rule is that of [`walbroker_core::store_verification::VerificationRound`]: two other nodes must have
//! found the batch in their stores, so that two nodes on one copy do not verify each other. One
//! suffices if it and this node are a majority of the nodes that can read a store.

use std::collections::BTreeMap;
use std::time::Duration;

use walbroker_core::{CatalogVersion, Instant, NodeId};

use super::log::{ChainLog, VERIFIER_TIMEOUT};
use super::{ChainStatus, LinkPeer};
use crate::NodeState;

/// For how long a node without a link counts as lacking a batch. It covers the opening of further
/// links, which starts at [`VERIFIER_TIMEOUT`].
const UNLINKED_NODE_TIMEOUT: Duration = VERIFIER_TIMEOUT.saturating_mul(2);

/// What the links to one node show.
#[derive(Default)]
struct VerifierState {
    /// The node has this process's batches up to this version.
    matched_version: CatalogVersion,
    is_store_failing: bool,
}

/// `links` has the peer and the last status of each link to another node.
pub(super) fn verify_batches<'a>(
    now: Instant,
    log: &mut ChainLog,
    links: impl Iterator<Item = (LinkPeer, Option<&'a ChainStatus>)>,
) {
    if log.get_verified_version() == log.get_last_version() {
        return;
    }
    let mut version = CatalogVersion(0);
    let mut verifiers = BTreeMap::<Option<NodeId>, VerifierState>::new();
    for (peer, status) in links {
        let verifier = verifiers.entry(peer.node).or_default();
        let Some(status) = status else { continue };
        verifier.is_store_failing |= status.is_store_failing;
        if status.batch_id.is_some() && status.batch_id == log.find_batch_id(status.version) {
            verifier.matched_version = verifier.matched_version.max(status.version);
            if peer.has_same_store_name {
                version = version.max(status.verified_version.min(status.version));
            }
        }
    }
    if !log.is_store_confirmed {
        verifiers.clear();
    }
    let mut matched_versions =
        Vec::from_iter(verifiers.values().map(|verifier| verifier.matched_version));
    matched_versions.sort_unstable();
    let highest_version = matched_versions.pop().unwrap_or_default();
    version = version.max(matched_versions.pop().unwrap_or_default());
    if highest_version > version.max(log.get_verified_version()) {
        let mut missing_count = (verifiers.values())
            .filter(|verifier| {
                verifier.matched_version < highest_version && !verifier.is_store_failing
            })
            .count();
        if log.get_unverified_duration(now) < UNLINKED_NODE_TIMEOUT {
            missing_count += (log.get_head().iter_nodes())
                .filter(|spec| spec.state != NodeState::Removed && Some(spec.id) != log.node)
                .filter(|spec| !verifiers.contains_key(&Some(spec.id)))
                .count();
        }
        if missing_count <= 1 {
            version = highest_version;
        }
    }
    if let Some(id) = log.find_batch_id(version) {
        log.verify_batch(version, id);
    }
}
