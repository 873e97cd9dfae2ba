//! The head, the batches that led to it, and how far they are verified.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::{ChainAction, StoredBatch};
use crate::catalog::{Batch, BatchError, Catalog};
use crate::{BatchId, CatalogVersion, Instant, NodeId};

/// A process that is further behind its peers reads the store.
const MAX_BATCH_COUNT: usize = 1024;
const MAX_BYTE_COUNT: usize = 2 << 20;
/// Replaces [`MAX_BYTE_COUNT`] for batches that may still be spreading. It holds the largest commit.
const MAX_SPREADING_BYTE_COUNT: usize = 64 << 20;
const SPREADING_DURATION: Duration = Duration::from_secs(20);
/// How long the peers of a node's usual links may take to verify a batch.
const VERIFIER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct ChainLog {
    /// `None` for a client.
    pub(super) node: Option<NodeId>,
    pub(super) actions: Vec<ChainAction>,
    /// The log node whose earlier processes may have left an unverified batch in the store.
    restarted_node: Option<NodeId>,
    nonce: u64,
    planned_count: u64,
    head: Arc<Catalog>,
    /// Consecutive batches up to the head, each with the time at which it was applied.
    recent: VecDeque<(StoredBatch, Instant)>,
    recent_byte_count: usize,
    verified_version: CatalogVersion,
    /// The successor of the head, if this node has written it and it is not verified.
    pending: Option<StoredBatch>,
    /// When the store last returned a new batch.
    stored_time: Instant,
}

impl ChainLog {
    pub(super) fn new(head: Arc<Catalog>, nonce: u64, restarted_node: Option<NodeId>) -> Self {
        Self {
            restarted_node,
            node: None,
            actions: Vec::new(),
            nonce,
            planned_count: 0,
            head,
            recent: VecDeque::new(),
            recent_byte_count: 0,
            verified_version: CatalogVersion(0),
            pending: None,
            stored_time: Instant::ZERO,
        }
    }

    pub(super) fn get_head(&self) -> &Arc<Catalog> {
        &self.head
    }

    /// Returns the version of the pending batch, or else that of the head.
    pub(super) fn get_last_version(&self) -> CatalogVersion {
        CatalogVersion(self.head.get_version().0 + u64::from(self.pending.is_some()))
    }

    pub(super) fn get_verified_version(&self) -> CatalogVersion {
        self.verified_version
    }

    /// Returns since when a batch is pending.
    pub(super) fn get_pending_time(&self) -> Option<Instant> {
        self.pending.as_ref().map(|_| self.stored_time)
    }

    pub(super) fn estimate_pending_work(&self) -> usize {
        let pending = self.pending.as_ref();
        pending.map_or(0, |pending| pending.batch.estimate_work())
    }

    pub(super) fn needs_verifier(&self, now: Instant) -> bool {
        self.node.is_some()
            && self.verified_version < self.get_last_version()
            && now - self.stored_time >= VERIFIER_TIMEOUT
    }

    /// Returns the versions that [`Self::find_batch`] has.
    pub(super) fn get_recent_versions(&self) -> Range<u64> {
        let end = self.head.get_version().0 + 1;
        end - self.recent.len() as u64..end
    }

    pub(super) fn get_recent_byte_count(&self) -> usize {
        self.recent_byte_count
    }

    pub(super) fn find_batch(&self, version: u64) -> Option<&StoredBatch> {
        let index = version.checked_sub(self.get_recent_versions().start)?;
        self.recent.get(index as usize).map(|(stored, _)| stored)
    }

    pub(super) fn find_batch_id(&self, version: CatalogVersion) -> Option<BatchId> {
        match &self.pending {
            Some(pending) if pending.batch.version == version => pending.batch.id,
            _ if version == self.head.get_version() => self.head.get_batch_id(),
            _ => self.find_batch(version.0)?.batch.id,
        }
    }

    /// The upper half of an id identifies its author, who then recognizes the batch after a restart
    /// or a PUT that has landed late.
    pub(super) fn generate_batch_id(&mut self) -> BatchId {
        self.planned_count += 1;
        let author = self.node.map_or(self.nonce, hash_node);
        BatchId::from(
            u128::from(author) << 64 | u128::from(self.nonce.wrapping_add(self.planned_count)),
        )
    }

    fn is_from_own_node(&self, batch: &Batch) -> bool {
        self.node
            .or(self.restarted_node)
            .is_some_and(|node| has_author(batch, hash_node(node)))
    }

    /// Accepts a batch from this process's store. It ignores a version that it already has.
    pub(super) fn accept_stored_batch(
        &mut self,
        now: Instant,
        stored: StoredBatch,
    ) -> Result<(), BatchError> {
        if stored.batch.version <= self.get_last_version() {
            return Ok(());
        }
        let predecessor = stored.batch.extension.predecessor;
        if let Some(pending) = self
            .pending
            .take_if(|pending| predecessor.is_some() && predecessor != pending.batch.id)
        {
            return Err(BatchError::Fork(pending.batch.version));
        }
        // The author of a successor has accepted the pending batch.
        self.apply_pending_batch();
        self.stored_time = now;
        if !self.is_from_own_node(&stored.batch) {
            return self.apply_batch(now, stored);
        }
        self.head.check_continuity(&stored.batch)?;
        self.pending = Some(stored);
        Ok(())
    }

    /// Accepts a batch that a node has relayed. It ignores any but the successor of the head.
    pub(super) fn accept_verified_batch(
        &mut self,
        now: Instant,
        stored: StoredBatch,
    ) -> Result<(), BatchError> {
        if stored.batch.version == self.head.get_version().next() {
            self.apply_batch(now, stored)?;
            (self.pending, self.verified_version) = (None, self.head.get_version());
        }
        Ok(())
    }

    /// Notes that another node has the batch `id` at `version`, and with it all its predecessors.
    pub(super) fn verify_batch(&mut self, version: CatalogVersion, id: BatchId) {
        if version > self.verified_version && self.find_batch_id(version) == Some(id) {
            if version > self.head.get_version() {
                self.apply_pending_batch();
            }
            self.verified_version = version;
        }
    }

    pub(super) fn apply_pending_batch(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.apply_batch(self.stored_time, pending)
                .expect("the pending batch follows the head");
        }
    }

    fn apply_batch(&mut self, now: Instant, stored: StoredBatch) -> Result<(), BatchError> {
        let mut head = Catalog::clone(&self.head);
        head.apply_batches(std::slice::from_ref(&stored.batch))?;
        let previous = std::mem::replace(&mut self.head, Arc::new(head));
        self.actions.push(ChainAction::Applied {
            previous,
            batch: stored.batch.clone(),
            is_own: self.is_from_own_node(&stored.batch) || has_author(&stored.batch, self.nonce),
        });
        self.recent_byte_count += stored.encoded.len();
        self.recent.push_back((stored, now));
        Ok(())
    }

    pub(super) fn evict_batches(&mut self, now: Instant) {
        while let Some((oldest, time)) = self.recent.front() {
            let max_byte_count = match self.node.is_some() && now - *time < SPREADING_DURATION {
                true => MAX_SPREADING_BYTE_COUNT,
                false => MAX_BYTE_COUNT,
            };
            if self.recent.len() <= MAX_BATCH_COUNT && self.recent_byte_count <= max_byte_count {
                return;
            }
            self.recent_byte_count -= oldest.encoded.len();
            self.recent.pop_front();
        }
    }
}

fn hash_node(node: NodeId) -> u64 {
    xxh3_64(&node.0.to_le_bytes())
}

fn has_author(batch: &Batch, author: u64) -> bool {
    batch
        .id
        .is_some_and(|id| u128::from(id) >> 64 == u128::from(author))
}
