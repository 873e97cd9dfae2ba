//! Confirms the objects of replicas that reach the store, but no other log node.
//!
//! Each such node lists its requests in its own object. It reads the lists of the others, looks for their
//! objects in its store, and adds a receipt for each match. A receipt thus says what a reply would. A copy of
//! the store has only the receipts of objects that the original had, or that a node on that copy has found.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::future::pending;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use walbroker_core::NodeId;
use walbroker_remote_store::keys::{parse_partial_key, parse_segment_key};
use walbroker_remote_store::{ObjectReference, ReceiptList, StoreError};

use super::ObjectVerifier;

/// The pause between two exchanges.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// A request outlasts its call, because on a slow store only a repeated call gets the receipt.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);
const MAX_PARALLEL_LIST_READS: usize = 4;
const MAX_PARALLEL_LOOKUPS: usize = 32;

#[derive(Default)]
pub(super) struct Receipts {
    /// By receipt, each with the time at which a call last waited for it.
    requests: Mutex<BTreeMap<u64, (ObjectReference, Instant)>>,
    /// The receipts of each node in the last exchange.
    peer_receipts: watch::Sender<BTreeMap<NodeId, BTreeSet<u64>>>,
    is_isolated: AtomicBool,
}

impl ObjectVerifier {
    /// While `is_isolated`, this node looks for the requests of other nodes even if it has none itself.
    pub fn set_isolated(&self, is_isolated: bool) {
        self.receipts.is_isolated.store(is_isolated, Relaxed);
    }

    fn lacks_link(&self) -> bool {
        self.receipts.is_isolated.load(Relaxed) || self.is_silent()
    }

    /// Returns once no log node answers and another member has found `object`. It never returns unless
    /// `object` is a segment or a partial segment of one of this node's replicas.
    pub(super) async fn wait_for_receipt(&self, object: &ObjectReference) {
        sleep(EXCHANGE_INTERVAL).await;
        let timeline = (parse_segment_key(&object.key).map(|(timeline, _)| timeline))
            .or_else(|| Some(parse_partial_key(&object.key)?.0));
        let spec = timeline.and_then(|id| self.catalog.get_catalog().get_timeline(id));
        let Some(spec) = spec.filter(|spec| spec.membership.contains(self.node)) else {
            return pending().await;
        };
        let (receipt, state) = (object.compute_receipt(), &self.receipts);
        let mut peer_receipts = state.peer_receipts.subscribe();
        loop {
            if self.lacks_link() && self.is_trusted() {
                let is_found = (peer_receipts.borrow().iter())
                    .any(|(&peer, list)| spec.membership.contains(peer) && list.contains(&receipt));
                // A round that is still running may yet find a miss.
                if is_found && self.is_silent() {
                    state.requests.lock().remove(&receipt);
                    return;
                }
                (state.requests.lock()).insert(receipt, (object.clone(), Instant::now()));
            }
            _ = tokio::time::timeout(EXCHANGE_INTERVAL, peer_receipts.changed()).await;
        }
    }

    /// Exchanges this log node's requests and receipts. It sends nothing while the node has a link.
    pub async fn run_receipt_exchanges(&self) -> Infallible {
        let (state, mut stored_list) = (&self.receipts, ReceiptList::default());
        loop {
            sleep(EXCHANGE_INTERVAL).await;
            let lacks_link = self.lacks_link();
            (state.requests.lock()).retain(|_, it| lacks_link && it.1.elapsed() < REQUEST_LIFETIME);
            let is_needed = state.is_isolated.load(Relaxed)
                || !state.requests.lock().is_empty()
                || !stored_list.requests.is_empty();
            if is_needed
                && self.is_trusted()
                && !self.catalog.get_store().get_suspension().is_active()
                && let Err(error) = self.exchange_receipts(&mut stored_list).await
            {
                tracing::debug!(%error, "cannot exchange receipts");
            }
        }
    }

    /// Answers the requests of other nodes, and replaces `stored_list` if this node's list has changed.
    async fn exchange_receipts(&self, stored_list: &mut ReceiptList) -> Result<(), StoreError> {
        let (store, lists) = (self.catalog.get_store(), self.read_peer_lists().await?);
        let (mut requests, mut peer_receipts) = (BTreeMap::new(), BTreeMap::new());
        for (node, list) in lists {
            requests.extend(list.requests);
            peer_receipts.insert(node, list.receipts);
        }
        self.receipts.peer_receipts.send_replace(peer_receipts);
        let known_receipts = &stored_list.receipts;
        let find_match = |object: ObjectReference| async move {
            let receipt = object.compute_receipt();
            let is_found = known_receipts.contains(&receipt)
                || matches!(store.has_matching_object(&object, 0).await, Ok(true));
            is_found.then_some(receipt)
        };
        let lookups = stream::iter(requests.into_values()).map(find_match);
        let matches: Vec<_> = (lookups.buffer_unordered(MAX_PARALLEL_LOOKUPS).collect()).await;
        let list = ReceiptList {
            requests: (self.receipts.requests.lock().iter())
                .map(|(&receipt, (object, _))| (receipt, object.clone()))
                .collect(),
            receipts: matches.into_iter().flatten().collect(),
        };
        if list != *stored_list {
            store.write_receipts(self.node, &list).await?;
            *stored_list = list;
        }
        Ok(())
    }

    /// Stops at the first failed request, so that an outage of the store causes few.
    async fn read_peer_lists(&self) -> Result<Vec<(NodeId, ReceiptList)>, StoreError> {
        let (store, catalog) = (self.catalog.get_store(), self.catalog.get_catalog());
        let verifiers = catalog.iter_nodes().filter(|spec| self.is_verifier(spec));
        let nodes = Vec::from_iter(verifiers.map(|spec| spec.id));
        drop(catalog);
        let read_list = |node| async move {
            match store.read_receipts(node).await {
                Err(error) if error.is_transient() => Err(error),
                // An unreadable list must not hide the others.
                result => Ok((node, result.unwrap_or_default())),
            }
        };
        let reads = stream::iter(nodes).map(read_list);
        (reads
            .buffer_unordered(MAX_PARALLEL_LIST_READS)
            .try_collect())
        .await
    }
}
