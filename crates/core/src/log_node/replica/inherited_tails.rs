//! Tail objects of earlier generations.
//!
//! A restored disk can refer to an object that its successor has deleted, and that DELETE can land
//! arbitrarily late. A replica is therefore verified only after it has copied its extents to an
//! object of the current generation, which no earlier process deletes.

use super::Replica;
use crate::TermHistory;
use crate::log_node::context::Context;
use crate::log_node::metadata::TailExtent;
use crate::storage::TailId;

impl Replica {
    /// Returns the extents that must be copied before the replica is verified.
    pub(in crate::log_node) fn iter_inherited_extents(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = &TailExtent> {
        let generation = context
            .writer
            .get_generations()
            .get_generation(context.node);
        self.extents
            .iter()
            .filter(move |extent| extent.tail.generation < generation)
    }

    /// Discards the log if the sorted `stored_tails` lacks an inherited object. The replica is
    /// unverified, so it then fetches the log from its peers.
    pub(in crate::log_node) fn check_inherited_tails(
        &mut self,
        context: &mut Context,
        stored_tails: &[TailId],
    ) {
        let has_hole = self
            .iter_inherited_extents(context)
            .any(|extent| stored_tails.binary_search(&extent.tail).is_err());
        if !self.is_verified() && has_hole {
            self.acceptor.history = TermHistory::default();
            self.log_version = context.allocate_id();
            self.reset_log(context, self.spec.start_lsn);
        }
    }
}
