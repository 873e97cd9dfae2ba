//! Confirms the uploads of replicas that reach the store, but no other log node.
//!
//! Each of them uploads the segment, and then lists it in its own object. A peer's receipt in this
//! node's store shows that the peer has found the segment too, as its reply would. A copy of the store
//! has only the receipts of segments that the original has, or that a node on that copy has written.

use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};
use walbroker_core::NodeId;
use walbroker_remote_store::keys::parse_segment_key;
use walbroker_remote_store::{ObjectReference, StoreError};

use super::ObjectVerifier;

/// A node writes its receipts, and reads those of a peer, at most this often.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the delay until a peer without the lease uploads the same segment.
const RECEIPT_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Receipts {
    /// When each segment last waited for a confirmation.
    request_times: Mutex<FxHashMap<u64, Instant>>,
    exchange: tokio::sync::Mutex<Exchange>,
}

#[derive(Default)]
struct Exchange {
    start_time: Option<Instant>,
    /// What this exchange has written for this node, and has read of its peers.
    receipts: FxHashMap<NodeId, BTreeSet<u64>>,
}

impl ObjectVerifier {
    /// Like [`Self::require_match`], for a segment that this node has just stored.
    pub async fn require_upload_match(&self, object: &ObjectReference) -> Result<(), StoreError> {
        let wait_for_receipt = async {
            loop {
                sleep(EXCHANGE_INTERVAL).await;
                if self.is_silent() && self.is_trusted() {
                    match self.exchange_receipts(object).await {
                        Ok(true) => return Ok(()),
                        Ok(false) => {}
                        Err(error) => tracing::debug!(%error, "cannot exchange upload receipts"),
                    }
                }
            }
        };
        tokio::select! {
            result = self.require_match(object) => result,
            result = wait_for_receipt => result,
        }
    }

    /// Returns whether the store has this node's receipt of `object`, and that of another member.
    async fn exchange_receipts(&self, object: &ObjectReference) -> Result<bool, StoreError> {
        let (store, receipt) = (self.catalog.get_store(), object.compute_receipt());
        let spec = parse_segment_key(&object.key)
            .and_then(|(timeline, _)| self.catalog.get_catalog().get_timeline(timeline));
        let Some(spec) = spec else {
            return Ok(false);
        };
        let request_times = &self.receipts.request_times;
        request_times.lock().insert(receipt, Instant::now());
        let mut exchange = self.receipts.exchange.lock().await;
        if (exchange.start_time).is_none_or(|time| time.elapsed() >= EXCHANGE_INTERVAL) {
            exchange.start_time = Some(Instant::now());
            (request_times.lock()).retain(|_, time| time.elapsed() < RECEIPT_LIFETIME);
            let own_receipts = BTreeSet::from_iter(request_times.lock().keys().copied());
            store.write_receipts(self.node, &own_receipts).await?;
            exchange.receipts = FxHashMap::from_iter([(self.node, own_receipts)]);
            // On a slow store, the waiting callers must still share this write.
            exchange.start_time = Some(Instant::now());
        }
        // Without this node's receipt, the peer would keep waiting.
        if !(exchange.receipts.get(&self.node)).is_some_and(|it| it.contains(&receipt)) {
            return Ok(false);
        }
        for peer in spec.membership.iter_peers(self.node) {
            if let Entry::Vacant(entry) = exchange.receipts.entry(peer) {
                // An unreadable list must not hide that of the other peer.
                entry.insert(store.read_receipts(peer).await.unwrap_or_default());
                exchange.start_time = Some(Instant::now());
            }
            if exchange.receipts[&peer].contains(&receipt) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
