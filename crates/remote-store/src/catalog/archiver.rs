//! Moves a catalog's tombstones to the archive, in the process that has committed the last of them.

use std::sync::Arc;

use parking_lot::Mutex;
use walbroker_core::catalog::{Archival, Catalog, MAX_TOMBSTONE_COUNT, Proposal};

use super::follower::CatalogFollower;
use crate::StoreError;

/// The next commit starts again, so a contended process need not insist.
const MAX_ATTEMPT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Archiver {
    /// Held from reading the old archive until the new one is committed.
    lock: tokio::sync::Mutex<()>,
    stored: Mutex<Option<Archival>>,
}

impl Archiver {
    /// Returns what the batch after `head` includes. Riding on any commit, it needs no pause in them.
    pub(super) fn find_archival(&self, head: &Catalog) -> Option<Archival> {
        let sequence = head.get_next_archive_sequence();
        (self.stored.lock().as_ref())
            .filter(|archival| archival.archive.sequence == sequence)
            .cloned()
    }
}

impl CatalogFollower {
    /// Archives the tombstones if there are enough. Only a node does that in the background.
    pub(super) async fn archive_if_due(self: &Arc<Self>) {
        if self.get_head().iter_tombstones().len() >= MAX_TOMBSTONE_COUNT {
            let follower = self.clone();
            let task = tokio::spawn(async move {
                if let Err(error) = follower.archive_tombstones().await {
                    tracing::warn!(%error, "cannot archive the catalog's tombstones");
                }
            });
            if !self.is_node() {
                _ = task.await;
            }
        }
    }

    async fn archive_tombstones(self: &Arc<Self>) -> Result<(), StoreError> {
        let archiver = &self.commit_queue.archiver;
        let Ok(_guard) = archiver.lock.try_lock() else {
            return Ok(());
        };
        let head = self.get_head();
        if archiver.find_archival(&head).is_none() {
            let archival = self.store.write_archive(&head).await?;
            *archiver.stored.lock() = Some(archival);
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.get_head();
            if archiver.find_archival(&head).is_none() {
                *archiver.stored.lock() = None;
                self.store.write_snapshot(&head).await?;
                return self.store.delete_old_archives(&head).await;
            }
            let proposal = Proposal {
                id: rand::random(),
                base_version: head.get_version(),
                ..Proposal::default()
            };
            self.enqueue_proposal(Arc::new(proposal)).await?;
        }
        Ok(())
    }
}
