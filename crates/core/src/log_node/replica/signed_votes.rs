//! Votes that a writer forwards, so that two replicas without a link can confirm its election.
//!
//! Each process authenticates its votes with a random key, which it tells only to log nodes.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use super::Replica;
use crate::log_node::context::Context;
use crate::protocol::{ReplicaState, TermPromise};
use crate::{Generation, Lsn, MembershipVersion, NodeId, TermHistory, TimelineId};

/// What [`crate::rules::confirm_election`] reads of a state, and whose state it is.
#[derive(Serialize, Deserialize)]
struct VoteFields {
    timeline: TimelineId,
    node: NodeId,
    generation: Generation,
    membership_version: MembershipVersion,
    promise: TermPromise,
    history: TermHistory,
    flush_lsn: Lsn,
    commit_lsn: Lsn,
}

/// Returns `None` for an empty `key`.
fn compute_mac(key: &[u8], message: &[u8]) -> Option<Hmac<Sha256>> {
    let mac = Hmac::<Sha256>::new_from_slice(key).ok()?;
    (!key.is_empty()).then(|| mac.chain_update(message))
}

impl Replica {
    /// Returns the current promise and log in `postcard`, followed by their HMAC.
    pub(super) fn sign_vote(&self, context: &Context) -> Option<Bytes> {
        let fields = VoteFields {
            timeline: self.spec.id,
            node: context.node,
            generation: context.get_generation(context.node),
            membership_version: self.spec.membership.version,
            promise: self.acceptor.promise,
            history: self.acceptor.history.clone(),
            flush_lsn: self.acceptor.end_lsn,
            commit_lsn: self.acceptor.commit_lsn,
        };
        let mut message = postcard::to_stdvec(&fields).expect("a vote is serializable");
        message.extend(
            compute_mac(&context.vote_key, &message)?
                .finalize()
                .into_bytes(),
        );
        Some(message.into())
    }

    /// Returns the voter and its state, if `vote` is from the current disk of a peer of this replica.
    pub(super) fn verify_vote(
        &self,
        context: &Context,
        vote: &[u8],
    ) -> Option<(NodeId, Box<ReplicaState>)> {
        let (fields, tag) = postcard::take_from_bytes::<VoteFields>(vote).ok()?;
        let (membership, node) = (&self.spec.membership, fields.node);
        let mac = compute_mac(
            context.peer_vote_keys.get(&node)?,
            &vote[..vote.len() - tag.len()],
        )?;
        let is_valid = mac.verify_slice(tag).is_ok()
            && (fields.timeline, fields.membership_version) == (self.spec.id, membership.version)
            && membership.iter_peers(context.node).any(|peer| peer == node)
            && fields.generation == context.get_generation(node);
        let mut state = Box::new(ReplicaState {
            membership_version: fields.membership_version,
            promise: fields.promise,
            history: fields.history,
            ..ReplicaState::default()
        });
        let progress = &mut state.progress;
        (progress.flush_lsn, progress.commit_lsn) = (fields.flush_lsn, fields.commit_lsn);
        progress.is_verified = true;
        is_valid.then_some((node, state))
    }
}
