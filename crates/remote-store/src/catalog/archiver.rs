//! Writes the snapshots and the archives of tombstones, in the process whose commit made them due.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use walbroker_catalog::chain::Epoch;
use walbroker_catalog::{Batch, MAX_TOMBSTONE_COUNT, Proposal};
use walbroker_core::{CatalogVersion, FormatLevel};

use super::follower::CatalogFollower;
use crate::StoreError;

/// A reader that starts from a snapshot reads at most about this many batches.
const SNAPSHOT_INTERVAL: u64 = 256;
/// It holds those batches in memory, so this many changes of timelines make a snapshot due earlier.
const MAX_UNSNAPSHOTTED_CHANGES: usize = 1 << 18;
/// The next commit starts again, so a contended process need not insist.
const MAX_ATTEMPT_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Archiver {
    is_snapshot_due: AtomicBool,
    /// Since a snapshot was last due in any process.
    change_count: AtomicUsize,
    /// That of the last snapshot of this process. It is locked while the next builds on it.
    snapshot_version: tokio::sync::Mutex<CatalogVersion>,
    /// This process has deleted the batches below it. It is locked during a deletion.
    pruned_epoch: tokio::sync::Mutex<Epoch>,
    /// The sequence number of the last archive that this process has stored. It is locked from
    /// reading the old archive until the new one is committed.
    stored_sequence: tokio::sync::Mutex<u64>,
}

impl Archiver {
    pub(super) fn record_batch(&self, batch: &Batch, is_own: bool) {
        let change_count = self.change_count.load(Relaxed) + batch.estimate_work();
        let is_due = batch.version.0.is_multiple_of(SNAPSHOT_INTERVAL)
            || change_count >= MAX_UNSNAPSHOTTED_CHANGES
                && batch.format_level > FormatLevel::POSITIONAL;
        self.change_count
            .store(if is_due { 0 } else { change_count }, Relaxed);
        self.is_snapshot_due.fetch_or(is_due && is_own, Relaxed);
    }
}

impl CatalogFollower {
    /// Writes a snapshot or an archive if one is due. Only a node does that in the background.
    pub(super) async fn compact_if_due(self: &Arc<Self>) {
        let is_snapshot_due = self.archiver.is_snapshot_due.swap(false, Relaxed);
        if !is_snapshot_due && !self.is_archive_due() {
            return;
        }
        let follower = self.clone();
        let task = tokio::spawn(async move {
            if is_snapshot_due && let Err(error) = follower.write_snapshot().await {
                tracing::warn!(%error, "cannot write a catalog snapshot");
            }
            if let Err(error) = follower.archive_tombstones().await {
                tracing::warn!(%error, "cannot archive the catalog's tombstones");
            }
        });
        if self.get_node().is_none() {
            _ = task.await;
        }
    }

    async fn write_snapshot(&self) -> Result<(), StoreError> {
        let mut version = self.archiver.snapshot_version.lock().await;
        let head = self.get_head();
        if *version >= head.get_version() {
            return Ok(());
        }
        // A snapshot above a gap would hide it from the nodes' checks.
        self.store
            .check_chain_continuity(head.get_position())
            .await?;
        self.store.write_snapshot(&head).await?;
        *version = head.get_version();
        drop(version);
        // Release 0.5.0 would take a deleted batch for the end of the chain. A client would delay its caller.
        let first_epoch = Epoch::from_version(head.get_version()).get_first_retained();
        if head.get_format_level() > FormatLevel::POSITIONAL
            && self.get_node().is_some()
            && let Ok(mut pruned_epoch) = self.archiver.pruned_epoch.try_lock()
            && *pruned_epoch < first_epoch
        {
            match self.store.prune_chain(first_epoch).await {
                Ok(()) => *pruned_epoch = first_epoch,
                Err(error) => tracing::warn!(%error, "cannot delete old catalog batches"),
            }
        }
        Ok(())
    }

    fn is_archive_due(&self) -> bool {
        self.get_head().iter_tombstones().len() >= MAX_TOMBSTONE_COUNT
    }

    async fn archive_tombstones(&self) -> Result<(), StoreError> {
        let lock = self.archiver.stored_sequence.try_lock().ok();
        let Some(mut stored_sequence) = lock.filter(|_| self.is_archive_due()) else {
            return Ok(());
        };
        let head = self.get_head();
        if *stored_sequence != head.get_next_archive_sequence() {
            let archival = self.store.write_archive(&head).await?;
            *stored_sequence = archival.archive.sequence;
            // It is part of any next commit, so it needs no pause in them.
            self.send_input(|driver| driver.chain.set_archival(archival));
        }
        for _ in 0..MAX_ATTEMPT_COUNT {
            let head = self.get_head();
            if *stored_sequence != head.get_next_archive_sequence() {
                self.write_snapshot().await?;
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
