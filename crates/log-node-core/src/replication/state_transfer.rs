//! Taking over a partner's promises and log while the third member is excluded, and using either
//! replica's state transfer after a reboot.

use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::protocol::ReplicaState;
use walbroker_core::rules::{Exclusion, PeerStateTransfer, Reconciliation};
use walbroker_core::timeouts::MAX_STATE_TRANSFER_DELAY;
use walbroker_core::{Membership, NodeId};

use crate::context::Context;
use crate::replica::Replica;

/// Each replica of the node extends the period over which state transfers start by this much.
const DELAY_PER_REPLICA: Duration = Duration::from_micros(300);

impl Replica {
    pub(crate) fn get_completed_state_transfer(&self) -> Option<Exclusion> {
        self.state_transfer.as_ref()?.completed
    }

    /// Returns the completed state transfer, which the excluded node's restarts leave valid.
    pub(super) fn get_extended_state_transfer(&self, context: &Context) -> Option<Exclusion> {
        let state_transfer = self.get_completed_state_transfer()?;
        Some(context.exclusion.extend_state_transfer(state_transfer))
    }

    /// Returns the exclusion for which the replica has yet to take over.
    pub(crate) fn find_due_state_transfer(&self, context: &Context) -> Option<Exclusion> {
        context
            .find_exclusion(&self.spec.membership)
            .filter(|&exclusion| {
                self.is_verified() && self.get_extended_state_transfer(context) != Some(exclusion)
            })
    }

    /// Returns whether the due state transfer starts later. A dead rack causes 200,000, so they are spread
    /// over time. A window would slow them with the round trip, and a reboot before they end stops
    /// the timeline. Those with one partner start together, and share messages.
    pub(super) fn is_state_transfer_postponed(&self, context: &Context) -> bool {
        self.find_due_state_transfer(context)
            .is_some_and(|exclusion| {
                let period =
                    MAX_STATE_TRANSFER_DELAY.min(DELAY_PER_REPLICA * context.replica_count as u32);
                let seed = context.node.0.into();
                let hash =
                    xxhash_rust::xxh3::xxh3_64_with_seed(&exclusion.partner.0.to_le_bytes(), seed);
                let delay = period.mul_f64(hash as f64 / u64::MAX as f64);
                context.now < context.exclusion.get_exclusion_time(exclusion.node) + delay
            })
    }

    /// See [`Context::may_inherit`].
    pub(crate) fn inherit_exclusion(&mut self, context: &mut Context) {
        if let Some(exclusion) = self.find_due_state_transfer(context)
            && context.may_inherit(&self.spec, exclusion)
        {
            self.state_transfer = Some(Box::new(PeerStateTransfer::new(Some(exclusion))));
            self.log.save_metadata(context);
        }
    }

    /// Returns whether the disk lacks this replica although a member is excluded. The next start
    /// would then let it inherit an exclusion that may be later than its creation.
    pub(crate) fn is_unstored_during_exclusion(&self, context: &Context) -> bool {
        let mut nodes = self.spec.membership.iter_nodes();
        !self.log.is_stored() && nodes.any(|node| context.exclusion.is_excluded_in_catalog(node))
    }

    pub(crate) fn store_replica(&mut self, context: &mut Context) {
        self.log.save_metadata(context);
    }

    /// Advances the state transfer with the answer of `peer`, whose bytes the log has just received.
    pub(super) fn advance_state_transfer(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        state: &ReplicaState,
    ) {
        let Some(exclusion) = self.find_due_state_transfer(context) else {
            return;
        };
        let state_transfer = self.state_transfer.get_or_insert_default();
        if !state_transfer.record_answer(context.node, exclusion, peer, state) {
            return;
        }
        if state_transfer.try_complete(&self.acceptor) {
            self.log.save_metadata(context);
        }
        self.update_acceptor(context, |acceptor| acceptor.copy_promises(state));
        self.request_withdrawal_evidence(context, peer);
        self.update_uploader(|uploader, view| {
            uploader.merge_promise(context, view, state.progress.lease)
        });
    }
}

impl Context {
    /// Returns whether the new replica of `spec` starts with the state transfer for `exclusion`. A timeline
    /// that was created during it has formed no quorum with the excluded node, so there is nothing to
    /// take over. That helps while the partner is down too.
    pub(crate) fn may_inherit(&self, spec: &TimelineSpec, exclusion: Exclusion) -> bool {
        spec.membership.version.0 == 1 && self.exclusion.is_in_applied_catalog(exclusion)
    }
}

/// Lets an unverified replica do without a member that a state transfer covers or that is declared lost.
pub(crate) fn skip_absent_member(
    reconciliation: &mut Reconciliation,
    context: &Context,
    membership: Membership,
    own_state_transfer: Option<Exclusion>,
    peer: NodeId,
    state: &ReplicaState,
) {
    if let Some(exclusion) = context.find_exclusion(&membership) {
        reconciliation.record_state_transfer(exclusion, peer, state);
        reconciliation.record_own_state_transfer(exclusion, own_state_transfer, peer, state);
    }
    reconciliation.record_own_exclusion(context.incarnation.generation, peer, state);
    if let Some(lost) = membership
        .iter_peers(context.node)
        .find(|&peer| context.is_peer_lost(peer))
    {
        reconciliation.skip_lost_member(lost);
    }
}
