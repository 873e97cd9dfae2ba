//! Acknowledgements that a consumer or writer forwards between two replicas without a link.
//!
//! They are signed like votes, so a client can only drop, delay or repeat them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use walbroker_core::progress::Progress;
use walbroker_core::protocol::{Forward, PeerFlushed, RangeChecksum, ReplyBody};
use walbroker_core::{Generation, Lsn, NodeId, TimelineId};

use super::Replica;
use super::signed_votes::{sign_message, verify_message};
use crate::SessionId;
use crate::context::Context;
use crate::disk_queue::Output;
use crate::read_queue::{PendingRead, ReadPurpose};

/// No such message verifies as a vote.
const KEY_SUFFIX: &[u8] = b"forward";

#[derive(Serialize, Deserialize)]
struct ForwardedMessage {
    timeline: TimelineId,
    node: NodeId,
    generation: Generation,
    body: ForwardedBody,
}

#[derive(Serialize, Deserialize)]
enum ForwardedBody {
    /// Asks for the acknowledgement of a prefix of this range.
    Request(Range<Lsn>),
    Flushed(PeerFlushed),
    /// Asks for the report that a broker would otherwise carry.
    ProgressRequest,
    Progress(Progress),
}

impl Replica {
    /// Asks the peers through the clients if a commit waits, and no peer is reachable or a link is cut.
    pub(super) fn request_forwarded_acknowledgements(&self, context: &mut Context) {
        let peers = || self.spec.membership.iter_peers(context.node);
        // A writer may have stopped before its announcement, and a restart forgets one.
        let target_lsn = match self.get_writer_absence(context) {
            Some(_) => self.acceptor.end_lsn,
            None => self.quorum.get_target_lsn(),
        };
        if self.acceptor.commit_lsn >= target_lsn || self.has_diverged_peer() {
            return;
        }
        // A reachable peer may be slow. A dead or briefly overloaded node must cause no requests.
        let is_isolated = !peers().any(|peer| context.is_peer_alive(peer));
        let is_needed = |&peer: &_| is_isolated || context.is_link_cut(peer);
        let has_key = |&peer: &_| accepts_forwarded(context, peer);
        let sessions = [self.streams.find_leased_session(), self.writer_session];
        for peer in Vec::from_iter(peers().filter(is_needed).filter(has_key)) {
            for session in sessions.into_iter().flatten() {
                let range = self.get_peer_matched_lsn(peer)..self.acceptor.end_lsn;
                self.send_forward(context, session, peer, ForwardedBody::Request(range));
            }
        }
    }

    /// Ignores a `message` that is not from the current disk of a peer.
    pub(crate) fn handle_forwarded(
        &mut self,
        context: &mut Context,
        session: SessionId,
        message: &[u8],
    ) {
        let message = verify_message(context, KEY_SUFFIX, message, |it: &ForwardedMessage| {
            it.node
        });
        let Some(ForwardedMessage {
            node,
            generation,
            body,
            ..
        }) = message.filter(|it| {
            it.timeline == self.spec.id && self.is_current_peer(context, it.node, it.generation)
        })
        else {
            return;
        };
        match body {
            ForwardedBody::Request(range) => {
                let end_lsn = range.end.min(self.log.get_flush_lsn());
                let range = self.limit_range(range.start.min(end_lsn)..end_lsn, u64::MAX);
                let needs_store = self.needs_store(context, range.start);
                if range.start >= self.get_trimmed_lsn()
                    && context.reads.has_capacity(session, needs_store)
                {
                    let log_version = self.log.get_version();
                    let purpose = ReadPurpose::Forward {
                        log_version,
                        peer: node,
                    };
                    self.start_read(context, session, range, purpose);
                }
            }
            ForwardedBody::ProgressRequest => {
                let body = ForwardedBody::Progress(self.build_progress());
                self.send_forward(context, session, node, body);
            }
            ForwardedBody::Progress(progress) => {
                self.learn_peer_progress(context, node, &progress);
                self.trim_log(context);
            }
            ForwardedBody::Flushed(flushed) => {
                let commit_lsn = self.acceptor.commit_lsn;
                self.handle_peer_flushed(context, (node, generation), flushed);
                self.learn_forwarded_commit(context, node, flushed);
                if self.acceptor.commit_lsn > commit_lsn {
                    self.request_forwarded_acknowledgements(context);
                }
            }
        }
    }

    /// Acknowledges the `data` of `read` to `peer`.
    pub(super) fn forward_acknowledgement(
        &self,
        context: &mut Context,
        read: &PendingRead,
        peer: NodeId,
        data: &Bytes,
    ) {
        let mut checksum = RangeChecksum::new(read.range.start, 0);
        checksum.add_bytes(data);
        if let Some(own) = self.build_acknowledgement(context) {
            let flushed = own.to_peer_flushed(checksum);
            self.send_forward(context, read.session, peer, ForwardedBody::Flushed(flushed));
        }
    }

    /// Asks the peers through the clients for their positions, if a complete segment cannot be
    /// trimmed and no peer is reachable. The replica may reach no broker either.
    pub(super) fn request_forwarded_progress(&self, context: &mut Context) {
        let peers = || self.spec.membership.iter_peers(context.node);
        if self.get_trimmable_lsn() >= self.spec.segment_size.round_down(self.acceptor.end_lsn)
            || peers().any(|peer| context.is_peer_alive(peer))
        {
            return;
        }
        let sessions = [self.streams.find_leased_session(), self.writer_session];
        for peer in Vec::from_iter(peers().filter(|&peer| accepts_forwarded(context, peer))) {
            for session in sessions.into_iter().flatten() {
                self.send_forward(context, session, peer, ForwardedBody::ProgressRequest);
            }
        }
    }

    fn send_forward(
        &self,
        context: &mut Context,
        session: SessionId,
        peer: NodeId,
        body: ForwardedBody,
    ) {
        let message = ForwardedMessage {
            timeline: self.spec.id,
            node: context.node,
            generation: context.get_generation(context.node),
            body,
        };
        if let Some(message) = sign_message(context, KEY_SUFFIX, &message) {
            let body = ReplyBody::Forward(Forward { peer, message });
            (self.log).emit_when_durable(context, Output::Reply(session, self.spec.id, body));
        }
    }
}

/// Version 0.4.0 has no key, and would end the session that forwards a message.
fn accepts_forwarded(context: &Context, peer: NodeId) -> bool {
    (context.peer_vote_keys.get(&peer)).is_some_and(|key| !key.is_empty())
}
