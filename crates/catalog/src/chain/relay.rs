//! The links to other processes. A process announces what it has on all of them, and requests each
//! batch on one, so it receives the batch once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use walbroker_core::{BatchId, CatalogVersion, Instant, NodeId};

use super::log::ChainLog;
use super::verification::verify_batches;
use super::{ChainAction, StoredBatch};

/// How long a peer may take to answer a request, before another source is asked.
const FETCH_TIMEOUT: Duration = Duration::from_millis(200);
/// What each byte that a peer may send adds to that.
const FETCH_TIMEOUT_PER_BYTE: Duration = Duration::from_nanos(200);
/// After this many late answers in a row, the process reads the store beside its requests. Under
/// continuous changes some peer always has a new status, even if no request reaches it.
const MAX_LATE_FETCH_COUNT: u32 = 2;
/// A peer reads its store once per announcement, and that read may fail.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);

/// Identifies a link within one process.
pub type LinkId = u64;

/// The other end of a link.
#[derive(Clone, Copy, Debug)]
pub struct LinkPeer {
    /// False for a client, which may share a machine, and so a wrong store, with a node.
    pub is_node: bool,
    /// `None` unless the peer has named itself.
    pub node: Option<NodeId>,
    /// A fleet on a copy of the store lists the same nodes, and verifies its own batches. Only the
    /// name of its store differs.
    pub has_same_store_name: bool,
}

/// What a process has of the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainStatus {
    /// Its last batch, which is verified or is in its own store.
    pub version: CatalogVersion,
    pub batch_id: Option<BatchId>,
    pub verified_version: CatalogVersion,
    /// It sends the batches from this version to `verified_version` on request.
    pub first_relayed_version: CatalogVersion,
    /// At least the size of those batches.
    pub relayed_byte_count: u32,
    pub is_isolated: bool,
    /// Its last read of the chain has failed, so a batch that it lacks may still be in its store.
    pub is_store_failing: bool,
    /// The last version for which some committer has lost repeated races. Every process passes it on.
    pub contended_version: CatalogVersion,
}

/// What the two ends of a link send each other.
#[derive(Clone, Debug)]
pub enum LinkMessage {
    Status(ChainStatus),
    /// Asks for the batches of these versions.
    Request(Range<u64>),
    /// A verified batch.
    Batch(StoredBatch),
}

#[derive(Debug)]
struct Link {
    peer: LinkPeer,
    is_verifier: bool,
    is_source: bool,
    status: Option<ChainStatus>,
    has_own_status: bool,
}

impl Link {
    fn get_version(&self) -> CatalogVersion {
        self.status
            .as_ref()
            .map(|status| status.version)
            .unwrap_or_default()
    }
}

#[derive(Debug)]
struct Fetch {
    link: LinkId,
    last_version: CatalogVersion,
    deadline: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Relay {
    links: BTreeMap<LinkId, Link>,
    /// The last own status, and when it was sent.
    announcement: Option<(ChainStatus, Instant)>,
    fetch: Option<Fetch>,
    /// The requests that have timed out since one was answered in time.
    late_fetch_count: u32,
}

impl Relay {
    pub(super) fn add_link(&mut self, id: LinkId, peer: LinkPeer, own_node: Option<NodeId>) {
        // A node that has taken over the address of another one links to itself.
        let is_verifier = peer.is_node && (peer.node.is_none() || peer.node != own_node);
        let link = Link {
            peer,
            is_verifier,
            is_source: is_verifier && peer.has_same_store_name,
            status: None,
            has_own_status: false,
        };
        self.links.insert(id, link);
    }

    pub(super) fn remove_link(&mut self, id: LinkId) {
        self.links.remove(&id);
        self.fetch.take_if(|fetch| fetch.link == id);
    }

    fn iter_sources(&self) -> impl Iterator<Item = (LinkId, &ChainStatus)> {
        let sources = self.links.iter().filter(|(_, link)| link.is_source);
        sources.filter_map(|(&id, link)| Some((id, link.status.as_ref()?)))
    }

    pub(super) fn has_verifier(&self) -> bool {
        self.links.values().any(|link| link.is_verifier)
    }

    pub(super) fn has_source(&self) -> bool {
        self.iter_sources().any(|(_, status)| !status.is_isolated)
    }

    pub(super) fn has_source_with_store(&self) -> bool {
        (self.iter_sources()).any(|(_, status)| !(status.is_isolated || status.is_store_failing))
    }

    /// Returns the latest verified version of any source.
    pub(super) fn get_verified_version(&self) -> CatalogVersion {
        let versions = self
            .iter_sources()
            .map(|(_, status)| status.verified_version);
        versions.max().unwrap_or_default()
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    pub(super) fn handle_message(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        id: LinkId,
        message: LinkMessage,
    ) {
        let Some(link) = self.links.get_mut(&id) else {
            return;
        };
        match message {
            LinkMessage::Status(status) => {
                // A value of another history must not hide later ones.
                let version = status.contended_version.min(log.get_last_version());
                log.contended_version = log.contended_version.max(version);
                link.status = Some(status);
            }
            LinkMessage::Request(versions) => {
                let relayed = log.get_recent_versions().start..=log.get_verified_version().0;
                for version in relayed.filter(|version| versions.contains(version)) {
                    let batch = log
                        .find_batch(version)
                        .expect("the head is not below the verified version");
                    log.actions
                        .push(ChainAction::Send(id, LinkMessage::Batch(batch.clone())));
                }
            }
            LinkMessage::Batch(batch) => {
                let is_awaited =
                    |fetch: &Fetch| fetch.link == id && fetch.last_version == batch.batch.version;
                if self.fetch.as_ref().is_some_and(is_awaited) {
                    self.late_fetch_count = 0;
                }
                if link.is_source
                    && let Err(error) = log.accept_verified_batch(now, batch)
                {
                    self.remove_link(id);
                    log.actions.push(ChainAction::CloseLink(id, error));
                }
            }
        }
    }

    pub(super) fn verify_batches(&self, now: Instant, log: &mut ChainLog) {
        let verifiers = self.links.values().filter(|link| link.is_verifier);
        verify_batches(
            now,
            log,
            verifiers.map(|link| (link.peer, link.status.as_ref())),
        );
    }

    pub(super) fn send_status(
        &mut self,
        now: Instant,
        log: &mut ChainLog,
        is_isolated: bool,
        is_store_failing: bool,
    ) {
        let version = log.get_last_version();
        let status = ChainStatus {
            version,
            batch_id: log.find_batch_id(version),
            verified_version: log.get_verified_version(),
            first_relayed_version: CatalogVersion(log.get_recent_versions().start),
            relayed_byte_count: log.get_recent_byte_count() as u32,
            is_isolated,
            is_store_failing,
            contended_version: log.contended_version,
        };
        let is_due = self.announcement.as_ref().is_none_or(|(sent, time)| {
            *sent != status || (log.needs_verifier(now) && now - *time >= ANNOUNCEMENT_INTERVAL)
        });
        // The node that has announced a batch collects its verifiers. If they announced it in turn,
        // their peers would read it from the store too.
        let is_verifying = log.get_pending_time().is_some()
            && !log.needs_verifier(now)
            && (self.links.values()).any(|link| link.is_verifier && link.get_version() >= version);
        for (&id, link) in &mut self.links {
            link.has_own_status &= !is_due;
            let is_withheld = is_verifying && link.get_version() < version;
            if !link.has_own_status && !is_withheld {
                link.has_own_status = true;
                log.actions
                    .push(ChainAction::Send(id, LinkMessage::Status(status.clone())));
            }
        }
        if is_due {
            self.announcement = Some((status, now));
        }
    }

    /// Returns whether a peer is expected to send the next batch.
    pub(super) fn fetch_batches(&mut self, now: Instant, log: &mut ChainLog) -> bool {
        let next = log.get_head().get_version().next();
        self.fetch.take_if(|fetch| fetch.last_version < next);
        if let Some(fetch) = self.fetch.take_if(|fetch| now >= fetch.deadline)
            && let Some(link) = self.links.get_mut(&fetch.link)
        {
            // It is asked again only after a sign of life.
            link.status = None;
            self.late_fetch_count = self.late_fetch_count.saturating_add(1);
        }
        let is_answer_expected = self.late_fetch_count < MAX_LATE_FETCH_COUNT;
        if self.fetch.is_some() {
            return is_answer_expected;
        }
        // If no source has the pending batches any more, their successor verifies them.
        let source = [next, log.get_last_version().next()]
            .into_iter()
            .find_map(|next| {
                let source = self.iter_sources().find(|(_, status)| {
                    (status.first_relayed_version..=status.verified_version).contains(&next)
                });
                Some((next, source?))
            });
        self.fetch = source.map(|(next, (link, status))| {
            let versions = next.0..status.verified_version.0.saturating_add(1);
            log.actions
                .push(ChainAction::Send(link, LinkMessage::Request(versions)));
            Fetch {
                link,
                last_version: status.verified_version,
                deadline: now + FETCH_TIMEOUT + FETCH_TIMEOUT_PER_BYTE * status.relayed_byte_count,
            }
        });
        self.fetch.is_some() && is_answer_expected
    }
}
