//! Checks a writer's `commit_lsn` against the replicas' own acknowledgements.
//!
//! A replica acknowledges each sync to its peers as well as to the writer, so this evidence usually
//! arrives before the writer's announcement and delays no delivery.

use std::time::Duration;

use walbroker_core::protocol::{Fetch, PeerFlushed, RangeChecksum, ReplicaState, RequestBody};
use walbroker_core::rules::{Acceptor, find_acknowledged_lsn};
use walbroker_core::{Generation, Lsn, Membership, MembershipVersion, NodeId, Term};

use super::Replica;
use super::checksums::PeerContent;
use super::reload::Reload;
use crate::context::Context;
use crate::disk_queue::Output;

/// An active replica writes its metadata this often, and compares that much log again after a crash.
const POSITION_SAVE_DELAY: Duration = Duration::from_secs(5);

/// A later one of the same member is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Acknowledgement {
    generation: Generation,
    term: Term,
    flush_lsn: Lsn,
    membership_version: MembershipVersion,
}

impl Acknowledgement {
    pub(super) fn to_peer_flushed(self, checksum: RangeChecksum) -> PeerFlushed {
        PeerFlushed {
            membership_version: self.membership_version,
            term: self.term,
            checksum,
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct MemberEvidence {
    pub(super) node: Option<NodeId>,
    acknowledgement: Acknowledgement,
    pub(super) content: PeerContent,
}

/// The replica's `commit_lsn` is the lower of `proven_lsn` and `matched_lsn`. No LSN here exceeds its log.
#[derive(Debug, Default)]
pub(super) struct CommitQuorum {
    /// What the writer calls committed.
    claimed_lsn: Lsn,
    /// A quorum has acknowledged this LSN, or a peer has committed it.
    pub(super) proven_lsn: Lsn,
    /// A quorum has this replica's content below this LSN.
    pub(super) matched_lsn: Lsn,
    /// The lowest byte that the unverified replica may have copied from a peer.
    pub(super) copied_lsn: Option<Lsn>,
    /// Whether the timeline is in [`Context::position_saves`].
    is_save_scheduled: bool,
    /// At most the stored `matched_lsn`.
    saved_lsn: Lsn,
    /// Whether a comparison waits for the disk.
    pub(super) is_reading: bool,
    pub(super) reload: Option<Box<Reload>>,
    /// Covers the bytes since `sealed`.
    pub(super) checksum: RangeChecksum,
    /// The replica's last acknowledgement, which counts once its batch is durable.
    sealed: Acknowledgement,
    pub(super) members: [MemberEvidence; Membership::MAX_NODE_COUNT],
}

impl CommitQuorum {
    /// Accepts the content of a stored log below `uncompared_lsn`, which version 0.4.0 does not store.
    pub(super) fn new(acceptor: &Acceptor, uncompared_lsn: Option<Lsn>) -> Self {
        let end_lsn = acceptor.end_lsn;
        Self {
            matched_lsn: uncompared_lsn
                .map_or(end_lsn, |lsn| lsn.clamp(acceptor.commit_lsn, end_lsn)),
            saved_lsn: acceptor.commit_lsn,
            checksum: RangeChecksum::new(end_lsn, 0),
            ..Self::default()
        }
    }

    /// Returns the LSN that the replica commits once it has all evidence.
    pub(super) fn get_target_lsn(&self) -> Lsn {
        self.claimed_lsn.max(self.proven_lsn)
    }

    pub(super) fn get_flush_lsn(&self, node: NodeId) -> Lsn {
        (self.find_member(node)).map_or(Lsn(0), |member| member.acknowledgement.flush_lsn)
    }

    pub(super) fn find_member(&self, node: NodeId) -> Option<&MemberEvidence> {
        self.members.iter().find(|it| it.node == Some(node))
    }

    /// `node` is in `membership`, and may take the entry of a former member.
    pub(super) fn get_member_mut(
        &mut self,
        membership: &Membership,
        node: NodeId,
    ) -> &mut MemberEvidence {
        let is_member = |it: &MemberEvidence| it.node.is_some_and(|node| membership.contains(node));
        let member = (self.members.iter_mut())
            .min_by_key(|it| (it.node != Some(node), is_member(it)))
            .expect("MAX_NODE_COUNT is not 0");
        if member.node != Some(node) {
            *member = MemberEvidence::default();
            member.node = Some(node);
        }
        member
    }

    /// Forgets everything about the bytes from `lsn`, which the log has dropped.
    pub(super) fn discard_suffix(&mut self, lsn: Lsn) {
        self.claimed_lsn = self.claimed_lsn.min(lsn);
        self.proven_lsn = self.proven_lsn.min(lsn);
        self.discard_content(lsn);
    }

    /// Forgets the comparisons of the bytes from `lsn`, where the log now ends.
    pub(super) fn discard_content(&mut self, lsn: Lsn) {
        self.matched_lsn = self.matched_lsn.min(lsn);
        self.checksum = RangeChecksum::new(lsn, 0);
        for member in &mut self.members {
            member.content.discard_suffix(lsn);
        }
    }
}

impl Replica {
    /// Adds the acknowledgements for the peers to the batch that is being sealed.
    pub(crate) fn acknowledge_to_peers(&mut self, context: &mut Context) {
        let checksum = self.quorum.checksum;
        let next_checksum = RangeChecksum::new(checksum.end_lsn, checksum.end_checksum);
        let Some(own) = self.build_acknowledgement(context) else {
            if self.acceptor.commit_lsn == checksum.end_lsn {
                self.quorum.checksum = next_checksum;
            }
            return;
        };
        let is_repeated = std::mem::replace(&mut self.quorum.sealed, own) == own;
        if is_repeated && checksum == next_checksum {
            return;
        }
        self.quorum.checksum = next_checksum;
        let flushed = own.to_peer_flushed(checksum);
        for peer in self.spec.membership.iter_peers(context.node) {
            self.send_acknowledgement(context, peer, flushed);
        }
    }

    /// Acknowledges the offloaded bytes to `peer` if its `fetch` only compares them. The answer to
    /// the fetch needs the store, which may fail or hang.
    pub(crate) fn acknowledge_offloaded_bytes(
        &self,
        context: &mut Context,
        peer: NodeId,
        fetch: &Fetch,
    ) {
        if let Some(checksum) = self.log.get_offloaded_checksum()
            && (checksum.start_lsn..self.log.get_start_lsn()).contains(&fetch.end_lsn)
            && checksum.end_lsn <= fetch.held_lsn
            && let Some(own) = self.build_acknowledgement(context)
        {
            self.send_acknowledgement(context, peer, own.to_peer_flushed(checksum));
        }
    }

    fn send_acknowledgement(&self, context: &mut Context, peer: NodeId, flushed: PeerFlushed) {
        if context.peers.get_details(peer).accepts_flushed
            && !context.get_generation(peer).is_excluded()
        {
            let output = Output::Request(peer, self.spec.id, RequestBody::Flushed(flushed));
            self.log.emit_when_durable(context, output);
        }
    }

    /// Counts the replica's own acknowledgement of the batch that has become durable.
    pub(super) fn record_own_acknowledgement(&mut self, context: &Context) {
        self.record_acknowledgement(context.node, self.quorum.sealed);
    }

    /// Handles the acknowledgement of `peer`, whose session has `generation`.
    pub(crate) fn handle_peer_flushed(
        &mut self,
        context: &mut Context,
        (peer, generation): (NodeId, Generation),
        flushed: PeerFlushed,
    ) {
        context.needs_catalog |= flushed.membership_version > self.spec.membership.version;
        let acknowledgement = Acknowledgement {
            generation,
            term: flushed.term,
            flush_lsn: flushed.checksum.end_lsn,
            membership_version: flushed.membership_version,
        };
        let needs_comparison = acknowledgement.flush_lsn > self.quorum.matched_lsn;
        let member = self.record_acknowledgement(peer, acknowledgement);
        if needs_comparison {
            member.content.add_checksum(flushed.term, flushed.checksum);
        }
        let commit_lsn = self.acceptor.commit_lsn;
        self.review_commit(context);
        if self.acceptor.commit_lsn > commit_lsn {
            self.serve_committed(context);
        }
    }

    /// Counts the `state` of `peer` in place of an acknowledgement that was lost or never sent.
    pub(super) fn record_acknowledged_state(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        if self.log.is_durable(context)
            && let Some(own) = self.build_acknowledgement(context)
        {
            self.record_acknowledgement(context.node, own);
        }
        let term = state.history.get_term();
        if context.writer.get_generations().is_link_current(peer)
            && let Some(flush_lsn) = find_acknowledged_lsn(state, term)
        {
            let acknowledgement = Acknowledgement {
                generation: context.get_generation(peer),
                term,
                flush_lsn,
                membership_version: state.membership_version,
            };
            self.record_acknowledgement(peer, acknowledgement);
        }
    }

    /// Asks `peer` to catch up if a commit waits for its acknowledgement. It may not hear the writer.
    pub(super) fn request_peer_copy(
        &self,
        context: &mut Context,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        let (term, lsn) = (
            self.acceptor.history.get_term(),
            self.quorum.get_target_lsn(),
        );
        if lsn > self.acceptor.commit_lsn
            && (state.history.get_term(), state.progress.flush_lsn) < (term, lsn)
        {
            (context.writer.links_mut()).send_request(
                peer,
                self.spec.id,
                RequestBody::Recover(term),
            );
        }
    }

    /// Notes the `commit_lsn` of the current term's writer, as far as the log reaches.
    pub(super) fn learn_claimed_commit(&mut self, commit_lsn: Lsn) {
        let lsn = commit_lsn.min(self.acceptor.end_lsn);
        self.witnessed.lsn = self.witnessed.lsn.max(lsn);
        self.quorum.claimed_lsn = self.quorum.claimed_lsn.max(lsn);
    }

    /// Stores `matched_lsn` within [`POSITION_SAVE_DELAY`], because a restart compares every byte above it.
    fn schedule_position_save(&mut self, context: &mut Context) {
        if !std::mem::replace(&mut self.quorum.is_save_scheduled, true) {
            (context.position_saves).push_back((context.now + POSITION_SAVE_DELAY, self.spec.id));
        }
    }

    pub(crate) fn save_scheduled_positions(&mut self, context: &mut Context) {
        self.quorum.is_save_scheduled = false;
        self.save_positions(context);
    }

    /// Stores `matched_lsn` as soon as it covers another segment, which a bucket's recovery may then upload.
    pub(super) fn save_compared_segments(&mut self, context: &mut Context) {
        let lsn = self.spec.segment_size.round_down(self.quorum.matched_lsn);
        if std::mem::replace(&mut self.quorum.saved_lsn, lsn) < lsn {
            self.save_positions(context);
        }
    }

    /// Commits what the evidence so far permits.
    pub(super) fn review_commit(&mut self, context: &mut Context) {
        if self.acceptor.commit_lsn == self.acceptor.end_lsn {
            return;
        }
        self.schedule_position_save(context);
        self.compare_checksums(context);
        let claimed_lsn = self.quorum.claimed_lsn;
        let lsn = match claimed_lsn > self.quorum.proven_lsn {
            true => claimed_lsn.min(self.find_quorum_lsn(context)),
            false => claimed_lsn,
        };
        self.raise_proven_lsn(lsn);
        if self.acceptor.commit_lsn >= self.quorum.get_target_lsn() {
            return;
        }
        // Version 0.4.0 acknowledges only to the writer, and may be the other member of the quorum.
        if context.has_previous_release(&self.spec.membership) == Some(true) {
            self.accept_content(self.quorum.get_target_lsn());
            self.raise_proven_lsn(claimed_lsn);
        } else if self.catch_up.is_none() && self.lacks_checksum() {
            self.request_catch_up(context);
        }
    }

    /// Learns that the log of the current history is committed up to `lsn`.
    pub(super) fn raise_proven_lsn(&mut self, lsn: Lsn) {
        let (quorum, acceptor) = (&mut self.quorum, &mut self.acceptor);
        quorum.proven_lsn = quorum.proven_lsn.max(lsn.min(acceptor.end_lsn));
        let commit_lsn = quorum.proven_lsn.min(quorum.matched_lsn);
        acceptor.advance_commit(acceptor.history.get_term(), commit_lsn);
    }

    /// Counts the acknowledgements that a correct writer at this membership version would count.
    fn find_quorum_lsn(&self, context: &Context) -> Lsn {
        let membership = &self.spec.membership;
        let lsn = membership.get_quorum_value(|node| {
            let acknowledgement = self.quorum.find_member(node)?.acknowledgement;
            let version = acknowledgement.membership_version;
            let is_current = acknowledgement.term == self.acceptor.history.get_term()
                && (version..=version.next()).contains(&membership.version)
                && acknowledgement.generation == context.get_generation(node)
                && !acknowledgement.generation.is_excluded();
            is_current.then_some(acknowledgement.flush_lsn)
        });
        lsn.unwrap_or_default()
    }

    pub(super) fn build_acknowledgement(&self, context: &Context) -> Option<Acknowledgement> {
        let (acceptor, term) = (&self.acceptor, self.acceptor.history.get_term());
        let is_acknowledged = self.is_verified()
            && acceptor.check_append(term).is_ok()
            && acceptor.end_lsn >= acceptor.history.get_adopted_lsn()
            && context.require_admission(&self.spec.membership).is_ok();
        is_acknowledged.then(|| Acknowledgement {
            generation: context.get_generation(context.node),
            term,
            flush_lsn: acceptor.end_lsn,
            membership_version: self.spec.membership.version,
        })
    }

    fn record_acknowledgement(
        &mut self,
        node: NodeId,
        acknowledgement: Acknowledgement,
    ) -> &mut MemberEvidence {
        let member = self.quorum.get_member_mut(&self.spec.membership, node);
        member.acknowledgement = member.acknowledgement.max(acknowledgement);
        member
    }
}
