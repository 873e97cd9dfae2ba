//! One process's part in the chain of batches: it reads them from its store, exchanges them with
//! other processes, and commits proposals.
//!
//! A batch is **verified** once enough nodes have found it, each in its own store: see
//! `verification`. A node applies, relays, acknowledges and extends only verified batches, whoever
//! has written them. Until then a batch is **pending**, and can be discarded without a trace. So a
//! node whose store is a copy acts on nothing that it reads there, and misleads no other process.

mod commit_inputs;
mod committer;
mod epochs;
mod log;
mod reader;
mod relay;
mod verification;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use thiserror::Error;
use walbroker_core::{BatchId, CatalogVersion, Instant, NodeId, TimelineId};

pub use self::commit_inputs::CommitInputs;
pub use self::committer::CommitOutcome;
use self::committer::{Committer, STALL_TIMEOUT};
pub use self::epochs::{EPOCH_VERSION_COUNT, Epoch};
use self::log::ChainLog;
use self::reader::StoreReader;
pub use self::reader::{BatchRead, ReadEnd};
use self::relay::Relay;
pub use self::relay::{ChainStatus, LinkId, LinkMessage, LinkPeer};
use super::{Archival, Batch, BatchError, Catalog, CatalogError, Proposal};

/// How long a request waits for a batch to be verified or relayed.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A batch with its stored form, which is relayed unchanged.
#[derive(Clone, Debug)]
pub struct StoredBatch {
    pub batch: Arc<Batch>,
    pub encoded: Bytes,
}

/// Identifies a request of the driver in its answer.
pub type RequestNumber = u64;

/// What the driver must do. At most one ordinary read, one urgent read and one step of a commit are in flight.
#[derive(Clone, Debug)]
pub enum ChainAction {
    Send(LinkId, LinkMessage),
    /// The peer has sent a batch of another history.
    CloseLink(LinkId, BatchError),
    /// Completes with [`CatalogChain::handle_read`], or with [`CatalogChain::handle_snapshot`] if it
    /// finds its epoch closed or [`BatchRead::min_snapshot_version`] permits.
    Read(BatchRead),
    /// Reads the batches of `versions`, and finds those of `timelines` that the archive of `catalog`
    /// holds. It fails if the store lacks the last batch of `catalog`, whose successor would break
    /// that store's chain. Completes with [`CatalogChain::handle_commit_inputs`].
    ReadCommitInputs {
        catalog: Arc<Catalog>,
        versions: Range<u64>,
        /// For [`CommitInputs::add_batch`].
        request_ids: BTreeSet<u128>,
        timelines: Vec<TimelineId>,
    },
    /// Creates the batch unless its version exists. Completes with [`CatalogChain::handle_creation`].
    /// A batch that it reads counts only if the epoch of its predecessor is open afterwards.
    Create {
        batch: Arc<Batch>,
        /// Whether only a read after the write may complete it, because no other node verifies the batch.
        needs_read_back: bool,
    },
    /// Reports that `batch` was applied to the head `previous`.
    Applied {
        previous: Arc<Catalog>,
        batch: Arc<Batch>,
        is_own: bool,
    },
    /// Answers [`CatalogChain::confirm_head`].
    Confirmed(RequestNumber, Result<(), ChainError>),
    /// Answers [`CatalogChain::add_proposal`]. After `None`, another process has committed first.
    Decided(RequestNumber, Result<Option<CommitOutcome>, ChainError>),
}

/// Why a request has failed. Only [`Self::Refused`] shows that a proposal is not applied.
#[derive(Clone, Debug, PartialEq, Error)]
pub enum ChainError {
    #[error("the object store has failed a read of the catalog")]
    ReadFailed,
    #[error("the object store has failed a commit")]
    CommitFailed,
    #[error("too few other nodes have found catalog version {0} in their object stores")]
    Unverified(CatalogVersion),
    #[error("other nodes have catalog version {0}, which this process has not received")]
    Behind(CatalogVersion),
    #[error(
        "the object store of this node has another catalog version {0} than that of the others"
    )]
    Diverged(CatalogVersion),
    #[error(
        "base_version is {base_version}, but catalog version {version} needs a value from {min_version} to {version}; an earlier attempt may have been applied"
    )]
    InvalidBase {
        base_version: CatalogVersion,
        min_version: CatalogVersion,
        version: CatalogVersion,
    },
    #[error(transparent)]
    Refused(#[from] CatalogError),
    #[error(transparent)]
    Batch(#[from] BatchError),
}

/// How well a process follows the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainHealth {
    /// A node that follows the chain relays it to this process.
    pub has_source: bool,
    /// The process gets verified batches neither from nodes nor from the store.
    pub is_isolated: bool,
    /// The last read of the chain has failed.
    pub is_store_failing: bool,
    /// The head has been compared with the store's or another node's.
    pub is_current: bool,
    /// The process can be expected to commit promptly.
    pub accepts_proposals: bool,
    /// The peers of its links are late in verifying a batch, so the driver should open more links.
    pub needs_verifier: bool,
    /// The first pending version, once it has waited for so long that requests fail.
    pub overdue_version: Option<CatalogVersion>,
}

/// The chain, as one process knows it. After any inputs, and at [`Self::get_deadline`], the driver
/// calls [`Self::poll_actions`].
#[derive(Debug)]
pub struct CatalogChain {
    log: ChainLog,
    reader: StoreReader,
    relay: Relay,
    committer: Committer,
}

impl CatalogChain {
    /// Starts at `head`, which comes from the store or a cache. `nonce` is random. A log node
    /// passes its id, so that it does not trust the batches of its earlier processes.
    pub fn new(now: Instant, head: Arc<Catalog>, nonce: u64, log_node: Option<NodeId>) -> Self {
        Self {
            log: ChainLog::new(head, nonce, log_node),
            reader: StoreReader::new(now, nonce),
            relay: Relay::default(),
            committer: Committer::default(),
        }
    }

    /// Makes the process act as `node`. Until then it is a client, which trusts its own store.
    pub fn set_node(&mut self, node: NodeId) {
        self.log.node = Some(node);
    }

    /// While `is_confirmed` is false, only a node that has verified a batch vouches for it. Any number of
    /// nodes may have been started on a copy of the store, and they would verify each other.
    pub fn set_store_confirmed(&mut self, is_confirmed: bool) {
        self.log.is_store_confirmed = is_confirmed;
    }

    /// Returns the head with the pending batches, as a client of this process's store would load it.
    pub fn build_unverified_catalog(&self) -> Arc<Catalog> {
        self.log.build_unverified_catalog()
    }

    /// Returns whether the process has read its store's chain to the end, and has no link to a node.
    pub fn has_read_store_alone(&self) -> bool {
        self.reader.has_found_end() && !self.relay.has_verifier()
    }

    /// Returns the latest version on which the process may act.
    pub fn get_head(&self) -> &Arc<Catalog> {
        self.log.get_head()
    }

    /// Returns the id of a recent batch.
    pub fn find_batch_id(&self, version: CatalogVersion) -> Option<BatchId> {
        self.log.find_batch_id(version)
    }

    /// Returns the id of the last batch, which may be pending.
    pub fn get_last_batch_id(&self) -> Option<BatchId> {
        self.log.find_batch_id(self.log.get_last_version())
    }

    /// Returns the latest version that is known to exist, which the head may still lack.
    pub fn get_known_version(&self) -> CatalogVersion {
        let version = self
            .log
            .get_acknowledged_version()
            .max(self.relay.get_verified_version());
        version.max(self.reader.get_deferred_version())
    }

    /// Returns how well the process follows the chain.
    pub fn get_health(&self, now: Instant) -> ChainHealth {
        let (has_source, has_failed) = (self.relay.has_source(), self.reader.has_failed());
        ChainHealth {
            has_source,
            is_isolated: !has_source && (has_failed || self.log.is_pending_for(now, STALL_TIMEOUT)),
            is_store_failing: has_failed,
            is_current: has_source || self.reader.has_found_end(),
            accepts_proposals: !has_failed && self.committer.is_prompt(now, &self.log),
            needs_verifier: self.log.needs_verifier(now),
            overdue_version: (self.log.is_pending_for(now, VERIFICATION_TIMEOUT))
                .then(|| self.get_head().get_version().next()),
        }
    }

    /// Returns whether the process may leave polls to its sources. A client then sends none, so it needs
    /// a source that reads the store: the others may be cut off from every later batch.
    fn has_polling_source(&self) -> bool {
        match self.log.node {
            Some(_) => self.relay.has_source(),
            None => self.relay.has_source_with_store(),
        }
    }

    /// Asks for a read of the store. Any number of calls cause at most 40 a second.
    pub fn request_refresh(&mut self) {
        self.reader.request_refresh();
    }

    /// Answers once the head includes every change that was committed before the call. With
    /// `is_registering`, the node trusts its own store, because it may have no peer yet.
    pub fn confirm_head(&mut self, request: RequestNumber, is_registering: bool) {
        self.reader
            .confirm_head(request, self.relay.get_verified_version(), is_registering);
    }

    /// Completes [`ChainAction::Read`], with `None` after a failure.
    pub fn handle_read(
        &mut self,
        now: Instant,
        result: Option<(Vec<StoredBatch>, ReadEnd)>,
    ) -> Result<(), ChainError> {
        self.reader.handle_read(now, &mut self.log, result)
    }

    /// Completes a read with [`BatchRead::is_urgent`]. After a failure or in a closed epoch, `batches` is empty.
    pub fn handle_urgent_read(&mut self, now: Instant, batches: Vec<StoredBatch>) {
        self.reader.handle_urgent_read(now, &mut self.log, batches);
    }

    /// Completes [`ChainAction::Read`] with the store's latest snapshot. The driver has compared the
    /// head with the store, so the snapshot continues it.
    pub fn handle_snapshot(&mut self, now: Instant, snapshot: Arc<Catalog>) {
        self.log.accept_snapshot(now, snapshot);
        self.reader.restart_reads();
    }

    /// Adds a link, whose messages arrive in order.
    pub fn add_link(&mut self, link: LinkId, peer: LinkPeer) {
        self.relay.add_link(link, peer, self.log.node);
    }

    /// Removes a link that has ended.
    pub fn remove_link(&mut self, link: LinkId) {
        self.relay.remove_link(link);
    }

    /// Handles a message from the other end of `link`.
    pub fn handle_message(&mut self, now: Instant, link: LinkId, message: LinkMessage) {
        if let LinkMessage::Status(status) = &message {
            self.reader
                .handle_announcement(status.version, status.batch_id);
        }
        self.relay.handle_message(now, &mut self.log, link, message);
    }

    /// Adds `proposal` to the next commit. The head must have reached its `base_version`.
    pub fn add_proposal(&mut self, request: RequestNumber, proposal: Arc<Proposal>) {
        self.committer
            .add_proposal(request, proposal, self.log.node);
    }

    /// Drops, without an answer, the proposals that wait for a commit and fail `is_needed`.
    pub fn retain_proposals(&mut self, is_needed: impl Fn(RequestNumber) -> bool) {
        self.committer.retain_proposals(is_needed);
    }

    /// Returns whether a proposal waits for the next commit.
    pub fn has_queued_proposals(&self) -> bool {
        self.committer.has_queued_proposals()
    }

    /// Adds `archival` to the next commit, unless another archive precedes it.
    pub fn set_archival(&mut self, archival: Archival) {
        self.committer.archival = Some(archival);
    }

    /// Completes [`ChainAction::ReadCommitInputs`], with `None` after a failure.
    pub fn handle_commit_inputs(&mut self, now: Instant, inputs: Option<CommitInputs>) {
        self.committer.handle_inputs(now, &mut self.log, inputs);
    }

    /// Completes [`ChainAction::Create`] with the batch that the store has at that version, or with
    /// `None` if that is unknown.
    pub fn handle_creation(&mut self, now: Instant, winner: Option<StoredBatch>) {
        self.committer.handle_creation(now, &mut self.log, winner);
    }

    /// Returns about how many timelines the next step visits, apart from those of its inputs.
    pub fn estimate_work(&self) -> usize {
        match self.committer.has_queued_proposals() {
            true => usize::MAX,
            false => self.log.estimate_pending_work(),
        }
    }

    /// Returns what the inputs and the time have caused.
    pub fn poll_actions(&mut self, now: Instant) -> Vec<ChainAction> {
        self.relay.verify_batches(now, &mut self.log);
        self.committer.advance_commits(now, &mut self.log);
        self.log.evict_batches(now);
        let health = self.get_health(now);
        self.relay.send_status(
            now,
            &mut self.log,
            health.is_isolated,
            self.reader.has_failed(),
        );
        let is_fetching = self.relay.fetch_batches(now, &mut self.log);
        self.reader.answer_confirmations(now, &mut self.log);
        if !is_fetching {
            let has_source = self.has_polling_source();
            self.reader.start_urgent_read(&mut self.log);
            self.reader.start_read(now, &mut self.log, has_source);
        }
        std::mem::take(&mut self.log.actions)
    }

    /// Returns when [`Self::poll_actions`], which was last called at `now`, is due without an input.
    pub fn get_deadline(&self, now: Instant) -> Instant {
        let is_waiting = self.relay.is_fetching()
            || self.committer.is_busy()
            || self.log.get_pending_time().is_some();
        let tick = now + Duration::from_millis(if is_waiting { 50 } else { 1000 });
        let read_time = self
            .reader
            .find_read_time(&self.log, self.has_polling_source());
        read_time
            .filter(|&time| time > now)
            .map_or(tick, |time| time.min(tick))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn announced_batch_is_read_during_a_poll_and_its_absence_leads_to_an_ordinary_read() {
        let mut chain = CatalogChain::new(Instant::ZERO, Arc::default(), 0, Some(NodeId(2)));
        let now = Instant::ZERO + Duration::from_secs(2);
        let list_urgencies = |chain: &mut CatalogChain| {
            let actions = chain.poll_actions(now).into_iter();
            Vec::from_iter(actions.filter_map(|action| match action {
                ChainAction::Read(read) => Some(read.is_urgent),
                _ => None,
            }))
        };
        assert_eq!(list_urgencies(&mut chain), [false]);
        chain.reader.handle_announcement(CatalogVersion(1), None);
        assert_eq!(list_urgencies(&mut chain), [true]);
        (chain.handle_read(now, Some((Vec::new(), ReadEnd::Absent)))).unwrap();
        assert_eq!(list_urgencies(&mut chain), []);
        chain.handle_urgent_read(now, Vec::new());
        assert_eq!(list_urgencies(&mut chain), [false]);
    }

    #[test]
    fn node_reads_the_store_while_its_peers_announce_batches_and_answer_no_request() {
        let mut chain = CatalogChain::new(Instant::ZERO, Arc::default(), 0, None);
        chain.set_node(NodeId(0));
        for link in 1..=2 {
            let peer = LinkPeer {
                is_node: true,
                node: Some(NodeId(link)),
                has_same_store_name: true,
            };
            chain.add_link(link.into(), peer);
        }
        let has_read = (1..=10).any(|version| {
            let now = Instant::ZERO + Duration::from_millis(100 * version);
            for link in 1..=2 {
                let status = ChainStatus {
                    version: CatalogVersion(version),
                    verified_version: CatalogVersion(version),
                    ..ChainStatus::default()
                };
                chain.handle_message(now, link, LinkMessage::Status(status));
            }
            (chain.poll_actions(now).iter()).any(|action| matches!(action, ChainAction::Read(_)))
        });
        assert!(has_read);
    }

    #[test]
    fn client_polls_the_store_only_while_its_source_does_not_read_it() {
        for is_store_failing in [false, true] {
            let mut chain = CatalogChain::new(Instant::ZERO, Arc::default(), 0, None);
            let peer = LinkPeer {
                is_node: true,
                node: Some(NodeId(1)),
                has_same_store_name: true,
            };
            chain.add_link(0, peer);
            let status = ChainStatus {
                is_store_failing,
                ..ChainStatus::default()
            };
            chain.handle_message(Instant::ZERO, 0, LinkMessage::Status(status));
            let actions = chain.poll_actions(Instant::ZERO + Duration::from_secs(2));
            let has_read = actions
                .iter()
                .any(|action| matches!(action, ChainAction::Read(_)));
            assert_eq!(has_read, is_store_failing);
        }
    }
}
