//! A damaged disk or a joining replica accepts an empty log only from a verified peer.
//!
//! If every member has lost its disk, none can tell whether the timeline was ever written. They raise
//! [`walbroker_core::protocol::Alarm::LogLost`], and wait for `timeline repair`.

use walbroker_core::rules::UnverifiedCause;

use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    /// A peer with an intact disk becomes verified by itself, which ends this state.
    pub(super) fn is_empty_after_loss(&self) -> bool {
        self.acceptor.end_lsn == self.spec.start_lsn
            && self.reconciliation.as_ref().is_some_and(|reconciliation| {
                matches!(
                    reconciliation.cause,
                    UnverifiedCause::DiskUnverified | UnverifiedCause::Joining
                ) && !reconciliation.has_verified_answer()
            })
    }

    /// Lets an empty log on a damaged disk count as intact, because the operator has accepted the loss.
    pub(crate) fn accept_empty_log(&mut self, context: &mut Context) {
        let cause = self
            .reconciliation
            .as_ref()
            .map(|reconciliation| reconciliation.cause);
        if self.is_empty_after_loss() && cause == Some(UnverifiedCause::DiskUnverified) {
            self.start_reconciliation(context, UnverifiedCause::Rebooted);
        }
    }
}
