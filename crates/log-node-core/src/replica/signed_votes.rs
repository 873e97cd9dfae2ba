//! Votes that a writer forwards, so that two replicas without a link can confirm its election.
//!
//! Each node authenticates its votes with a random key, which it tells only to log nodes. The key
//! lasts until the node's disk is next unverified.

use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use walbroker_core::protocol::{ReplicaState, TermPromise};
use walbroker_core::{Generation, Lsn, MembershipVersion, NodeId, TermHistory, TimelineId};

use super::Replica;
use crate::context::Context;

/// What [`walbroker_core::rules::confirm_election`] reads of a state, and whose state it is.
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
fn compute_mac(key: &[u8], key_suffix: &[u8], message: &[u8]) -> Option<Hmac<Sha256>> {
    let mac = Hmac::<Sha256>::new_from_slice(&[key, key_suffix].concat()).ok()?;
    (!key.is_empty()).then(|| mac.chain_update(message))
}

/// Returns `fields` in `postcard`, followed by their HMAC. Each type of `fields` has its own `key_suffix`.
pub(super) fn sign_message(
    context: &Context,
    key_suffix: &[u8],
    fields: &impl Serialize,
) -> Option<Bytes> {
    let mut message = postcard::to_stdvec(fields).expect("a message is serializable");
    let mac = compute_mac(&context.vote_key, key_suffix, &message)?;
    message.extend(mac.finalize().into_bytes());
    Some(message.into())
}

/// Returns the fields of `message`, if the node that they name has signed it.
pub(super) fn verify_message<T: DeserializeOwned>(
    context: &Context,
    key_suffix: &[u8],
    message: &[u8],
    get_signer: impl Fn(&T) -> NodeId,
) -> Option<T> {
    let (fields, tag) = postcard::take_from_bytes(message).ok()?;
    let key = context.peer_vote_keys.get(&get_signer(&fields))?;
    let mac = compute_mac(key, key_suffix, &message[..message.len() - tag.len()])?;
    mac.verify_slice(tag).is_ok().then_some(fields)
}

impl Context {
    /// A changed `key` is stored, and this node's own key with it.
    pub(crate) fn record_vote_key(&mut self, peer: NodeId, key: &[u8]) {
        if self.peer_vote_keys.get(&peer).is_none_or(|it| it != key) {
            // A slice would keep its whole receive buffer in memory.
            self.peer_vote_keys.insert(peer, key.to_vec().into());
            self.save_metadata();
        }
    }

    pub(crate) fn list_vote_keys(&self) -> Vec<(NodeId, Vec<u8>)> {
        let keys = self.peer_vote_keys.iter().filter(|it| *it.0 != self.node);
        (keys.chain([(&self.node, &self.vote_key)]))
            .map(|(&node, key)| (node, key.to_vec()))
            .collect()
    }

    pub(crate) fn restore_vote_keys(&mut self, keys: Vec<(NodeId, Vec<u8>)>) {
        (self.peer_vote_keys).extend(keys.into_iter().map(|(node, key)| (node, key.into())));
        self.vote_key = self.peer_vote_keys.remove(&self.node).unwrap_or_default();
    }
}

impl Replica {
    /// Signs the current promise and log.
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
        sign_message(context, &[], &fields)
    }

    pub(super) fn is_current_peer(
        &self,
        context: &Context,
        node: NodeId,
        generation: Generation,
    ) -> bool {
        node != context.node
            && self.spec.membership.contains(node)
            && generation == context.get_generation(node)
    }

    /// Returns the voter and its state, if `vote` is from the current disk of a peer of this replica.
    pub(super) fn verify_vote(
        &self,
        context: &Context,
        vote: &[u8],
    ) -> Option<(NodeId, Box<ReplicaState>)> {
        let fields = verify_message(context, &[], vote, |it: &VoteFields| it.node)?;
        let (membership, node) = (&self.spec.membership, fields.node);
        let is_valid = (fields.timeline, fields.membership_version)
            == (self.spec.id, membership.version)
            && self.is_current_peer(context, node, fields.generation);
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
