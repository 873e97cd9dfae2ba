//! Withdrawing the promise to an opening that has failed, so that the open writer can use this replica.

use walbroker_core::protocol::{Candidacy, ReplicaState, RequestBody, Vote};
use walbroker_core::{NodeId, WriterId};

use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// During a move, an opening of the next membership version needs no vote of one member.
    pub(super) fn evaluate_writer_promise(&mut self, context: &mut Context, state: &ReplicaState) {
        let membership = &self.spec.membership;
        if membership.replacement.is_none() && state.membership_version == membership.version {
            self.update_acceptor(context, |acceptor| acceptor.withdraw_writer_promise(state));
        }
    }

    /// Asks `partner` for a state that permits the withdrawal. With a lost disk, it would otherwise
    /// have to copy the promise. Its own state transfer promises the same term, so this interrupts nobody.
    pub(super) fn request_withdrawal_evidence(&self, context: &mut Context, partner: NodeId) {
        if self.acceptor.has_unannounced_opening() {
            let vote = Vote {
                membership_version: self.spec.membership.version,
                term: self.acceptor.writer_promise.term,
                writer: WriterId(context.allocate_id()),
                candidacy: Candidacy::TailRecovery,
            };
            for body in [RequestBody::Vote(vote), RequestBody::GetState] {
                context
                    .writer
                    .links_mut()
                    .send_request(partner, self.spec.id, body);
            }
        }
    }
}
