//! The head, the batches that led to it, and how far they are verified.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use walbroker_core::{BatchId, CatalogVersion, Instant, NodeId};

use super::{ChainAction, StoredBatch};
use crate::relay::{get_author, hash_node};
use crate::{Batch, BatchError, Catalog, CatalogPosition};

/// A process that is further behind its peers reads the store.
const MAX_BATCH_COUNT: usize = 1024;
const MAX_BYTE_COUNT: usize = 2 << 20;
/// Replaces [`MAX_BYTE_COUNT`] for batches that may still be spreading. It holds the largest commit.
const MAX_SPREADING_BYTE_COUNT: usize = 64 << 20;
const SPREADING_DURATION: Duration = Duration::from_secs(20);
/// Beyond this many batches, or timelines in them, the oldest pending ones are folded into a catalog.
const MAX_PENDING_COUNT: usize = 256;
const MAX_PENDING_TIMELINE_COUNT: usize = 1 << 18;
/// How long the peers of a node's usual links may take to verify a batch.
pub(super) const VERIFIER_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub(super) struct ChainLog {
    /// `None` for a client.
    pub(super) node: Option<NodeId>,
    pub(super) actions: Vec<ChainAction>,
    /// See [`super::CatalogChain::set_store_confirmed`].
    pub(super) is_store_confirmed: bool,
    /// See [`super::ChainStatus::contended_version`].
    pub(super) contended_version: CatalogVersion,
    /// The log node whose earlier processes may have left an unverified batch in the store.
    restarted_node: Option<NodeId>,
    nonce: u64,
    planned_count: u64,
    head: Arc<Catalog>,
    /// Consecutive batches up to the head, each with the time at which it was applied.
    recent: VecDeque<(StoredBatch, Instant)>,
    recent_byte_count: usize,
    verified_version: CatalogVersion,
    /// A snapshot, or the head with the oldest unverified batches, which `pending` then continues. A process that is far
    /// behind must read to the chain's end before a peer verifies anything, and cannot hold all batches.
    folded: Option<Arc<Catalog>>,
    /// The unverified successors of the head, each with the time at which the store returned it.
    pending: VecDeque<(StoredBatch, Instant)>,
    /// When the store last returned a new batch.
    stored_time: Instant,
}

impl ChainLog {
    pub(super) fn new(head: Arc<Catalog>, nonce: u64, restarted_node: Option<NodeId>) -> Self {
        Self {
            restarted_node,
            node: None,
            actions: Vec::new(),
            is_store_confirmed: true,
            contended_version: CatalogVersion(0),
            nonce,
            planned_count: 0,
            head,
            recent: VecDeque::new(),
            recent_byte_count: 0,
            verified_version: CatalogVersion(0),
            folded: None,
            pending: VecDeque::new(),
            stored_time: Instant::ZERO,
        }
    }

    pub(super) fn get_head(&self) -> &Arc<Catalog> {
        &self.head
    }

    /// Returns the catalog that the first of `pending` follows.
    fn get_pending_base(&self) -> &Arc<Catalog> {
        self.folded.as_ref().unwrap_or(&self.head)
    }

    pub(super) fn build_unverified_catalog(&self) -> Arc<Catalog> {
        let mut catalog = self.get_pending_base().clone();
        for (stored, _) in &self.pending {
            (Arc::make_mut(&mut catalog).apply_batches(std::slice::from_ref(&stored.batch)))
                .expect("the pending batches follow the head");
        }
        catalog
    }

    /// Returns the version of the last pending batch, or else that of the head.
    pub(super) fn get_last_version(&self) -> CatalogVersion {
        CatalogVersion(self.get_pending_base().get_version().0 + self.pending.len() as u64)
    }

    /// Returns the position of the last pending batch.
    pub(super) fn get_pending_position(&self) -> Option<CatalogPosition> {
        let last = (self.pending.back()).map(|(stored, _)| stored.batch.get_position());
        last.or_else(|| Some(self.folded.as_ref()?.get_position()))
    }

    /// Returns the last version whose author may have acknowledged it.
    pub(super) fn get_acknowledged_version(&self) -> CatalogVersion {
        let mut batches = self.pending.iter().map(|(stored, _)| &stored.batch);
        let last = batches.rfind(|batch| !self.is_from_own_node(batch));
        last.map_or(self.get_pending_base().get_version(), |batch| batch.version)
    }

    pub(super) fn get_verified_version(&self) -> CatalogVersion {
        self.verified_version
    }

    /// Returns since when a batch is pending.
    pub(super) fn get_pending_time(&self) -> Option<Instant> {
        let time = self.pending.front().map(|(_, time)| *time);
        time.or(self.folded.as_ref().map(|_| self.stored_time))
    }

    pub(super) fn is_pending_for(&self, now: Instant, duration: Duration) -> bool {
        self.get_pending_time()
            .is_some_and(|time| now - time >= duration)
    }

    /// Returns for how long the oldest unverified batch, if there is one, has waited.
    pub(super) fn get_unverified_duration(&self, now: Instant) -> Duration {
        now - self.get_pending_time().unwrap_or(self.stored_time)
    }

    pub(super) fn estimate_pending_work(&self) -> usize {
        match self.folded {
            Some(_) => usize::MAX,
            None => self.count_pending_timelines(),
        }
    }

    fn count_pending_timelines(&self) -> usize {
        let pending = self.pending.iter();
        pending
            .map(|(stored, _)| stored.batch.estimate_work())
            .sum()
    }

    pub(super) fn needs_verifier(&self, now: Instant) -> bool {
        self.node.is_some()
            && self.verified_version < self.get_last_version()
            && self.get_unverified_duration(now) >= VERIFIER_TIMEOUT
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
        if version == self.head.get_version() {
            return self.head.get_batch_id();
        }
        let base = self.get_pending_base();
        match version.0.checked_sub(base.get_version().0) {
            Some(0) => base.get_batch_id(),
            Some(distance) => self.pending.get(distance as usize - 1)?.0.batch.id,
            None => self.find_batch(version.0)?.batch.id,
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

    /// Accepts a batch from this process's store. It ignores any but the next version.
    pub(super) fn accept_stored_batch(
        &mut self,
        now: Instant,
        stored: StoredBatch,
    ) -> Result<(), BatchError> {
        if stored.batch.version != self.get_last_version().next() {
            return Ok(());
        }
        self.stored_time = now;
        if self.is_client() {
            return self.apply_batch(now, stored);
        }
        let last = self
            .get_pending_position()
            .unwrap_or(self.head.get_position());
        last.check_continuity(&stored.batch)
            .inspect_err(|_| self.discard_pending_batches())?;
        self.pending.push_back((stored, now));
        self.fold_pending_batches()
    }

    /// It keeps the last two, so the commits of a process that is not behind are never folded.
    fn fold_pending_batches(&mut self) -> Result<(), BatchError> {
        while self.pending.len() > MAX_PENDING_COUNT
            || self.pending.len() > 2 && self.count_pending_timelines() > MAX_PENDING_TIMELINE_COUNT
        {
            let mut catalog = Catalog::clone(self.get_pending_base());
            catalog.apply_batches(std::slice::from_ref(&self.pending[0].0.batch))?;
            self.folded = Some(catalog.into());
            self.pending.pop_front();
        }
        Ok(())
    }

    /// Accepts a batch that a node has relayed, if it follows the head or a pending batch.
    pub(super) fn accept_verified_batch(
        &mut self,
        now: Instant,
        stored: StoredBatch,
    ) -> Result<(), BatchError> {
        let (version, id) = (stored.batch.version, stored.batch.id);
        if let Some(predecessor) = stored.batch.predecessor {
            self.verify_batch(stored.batch.base_version, predecessor);
        }
        if version == self.head.get_version().next() {
            self.apply_batch(now, stored)?;
            self.verified_version = version;
            // A folded batch cannot be compared with this one.
            if self.folded.is_some()
                || (self.pending.pop_front()).is_some_and(|(pending, _)| pending.batch.id != id)
            {
                self.discard_pending_batches();
            }
        } else if version == self.get_last_version().next() {
            // It names another predecessor than the last pending batch.
            self.discard_pending_batches();
        }
        Ok(())
    }

    /// Notes that the batch `id` at `version` is verified, and with it all its predecessors.
    pub(super) fn verify_batch(&mut self, version: CatalogVersion, id: BatchId) {
        if version > self.verified_version && self.find_batch_id(version) == Some(id) {
            self.apply_pending_batches(version);
            self.verified_version = version;
        }
    }

    /// Applies the pending batches up to `version`.
    pub(super) fn apply_pending_batches(&mut self, version: CatalogVersion) {
        if let Some(folded) = self
            .folded
            .take_if(|folded| folded.get_version() <= version)
        {
            self.skip_to_catalog(folded);
        }
        while self.head.get_version() < version
            && self.folded.is_none()
            && let Some((stored, time)) = self.pending.pop_front()
        {
            self.apply_batch(time, stored)
                .expect("the first pending batch follows the head");
        }
    }

    fn is_client(&self) -> bool {
        self.node.or(self.restarted_node).is_none()
    }

    pub(super) fn discard_pending_batches(&mut self) {
        self.folded = None;
        self.pending.clear();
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

    /// Accepts a snapshot from this process's store, unless the head has passed it. A node needs its
    /// verification, like that of a batch.
    pub(super) fn accept_snapshot(&mut self, now: Instant, snapshot: Arc<Catalog>) {
        if snapshot.get_version() > self.head.get_version() {
            self.discard_pending_batches();
            self.stored_time = now;
            match self.is_client() {
                true => self.skip_to_catalog(snapshot),
                false => self.folded = Some(snapshot),
            }
        }
    }

    fn skip_to_catalog(&mut self, catalog: Arc<Catalog>) {
        let previous = std::mem::replace(&mut self.head, catalog);
        self.recent.clear();
        self.recent_byte_count = 0;
        self.actions.push(ChainAction::Applied {
            batch: self.head.compute_batch(&previous).into(),
            previous,
            is_own: false,
        });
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

fn has_author(batch: &Batch, author: u64) -> bool {
    batch.id.map(get_author) == Some(author)
}
