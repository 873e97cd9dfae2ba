//! Confirmations of the head while other processes commit.

use std::sync::Arc;
use std::time::Duration;

use walbroker_core::Instant;

use super::*;
use crate::chain::{
    CatalogChain, ChainAction, ChainStatus, LinkMessage, LinkPeer, ReadEnd, StoredBatch,
};

/// Commits a batch to `latest` and `store`, and announces it to `chain`.
fn commit_batch(latest: &mut Catalog, store: &mut Vec<StoredBatch>, chain: &mut CatalogChain) {
    let batch = (latest.plan_batch([Change::AdvanceGeneration(NodeId(0))])).unwrap();
    latest.apply_batches(std::slice::from_ref(&batch)).unwrap();
    let status = ChainStatus {
        version: batch.version,
        ..ChainStatus::default()
    };
    store.push(StoredBatch {
        batch: Arc::new(batch),
        encoded: Default::default(),
    });
    chain.handle_message(Instant::ZERO, 0, LinkMessage::Status(status));
}

#[test]
fn confirmation_completes_although_a_batch_is_committed_during_each_read() {
    let (mut latest, mut store) = (build_catalog(3, 3, 0, 0), Vec::new());
    let mut chain = CatalogChain::new(Instant::ZERO, Arc::new(latest.clone()), 1, None);
    let peer = LinkPeer {
        is_node: true,
        node: Some(NodeId(1)),
        has_same_store_name: true,
    };
    chain.add_link(0, peer);
    commit_batch(&mut latest, &mut store, &mut chain);
    let required_version = latest.get_version();
    chain.confirm_head(7, false);

    let mut now = Instant::ZERO;
    // The first and third reads find the end. The second knows of no new batch, so it asks for one.
    for _ in 0..3 {
        now = now + Duration::from_millis(100);
        let Some(ChainAction::Read(read)) = chain.poll_actions(now).pop() else {
            panic!("the confirmation has started no read");
        };
        commit_batch(&mut latest, &mut store, &mut chain);
        let mut batches = store.clone();
        batches.retain(|stored| read.versions.contains(&stored.batch.version.0));
        let end = match read.versions.contains(&latest.get_version().next().0) {
            true => ReadEnd::Absent,
            false => ReadEnd::Complete,
        };
        chain.handle_read(now, Some((batches, end))).unwrap();
    }
    let actions = chain.poll_actions(now);
    assert!(
        (actions.iter()).any(|action| matches!(action, ChainAction::Confirmed(7, Ok(())))),
        "{actions:?}"
    );
    assert!(chain.get_head().get_version() >= required_version);
}
