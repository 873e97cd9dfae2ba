//! The format gate: no batch has a field that some registered node would drop or misread.
//!
//! The level rises only by a change that lists every node. A node that returns to an older release
//! after it was checked refuses the raising batch. It then has a stale catalog, which every protocol
//! tolerates, and cannot extend the chain, because the version after its head exists.

use walbroker_core::{FormatLevel, Generation, NodeId};

use super::{Catalog, CatalogError, Change, NodeState};

impl Change {
    /// Returns the lowest level that stores the whole effect of the change.
    pub fn get_min_format_level(&self) -> FormatLevel {
        match self {
            Self::RegisterNode(_)
            | Self::RequireNode { .. }
            | Self::AdvanceGeneration(_)
            | Self::SetNodeState { .. }
            | Self::ChangeAdmission { .. }
            | Self::AssignShard { .. }
            | Self::ChangeFollowers(_)
            | Self::CreateTimeline(_)
            | Self::DeleteTimeline(_)
            | Self::DeletePredecessor(_)
            | Self::LinkTimeline { .. }
            | Self::SetConsumer { .. }
            | Self::BeginMove { .. }
            | Self::FinishMove { .. }
            | Self::AbortMove { .. }
            | Self::RaiseFormatLevel { .. } => FormatLevel::POSITIONAL,
            Self::ChangeHold { .. }
            | Self::PutDatabase(_)
            | Self::ForkTimeline(_)
            | Self::ExpireLog(_)
            | Self::SetTenantLimit { .. }
            | Self::ReportDeletedEnds { .. }
            | Self::SetRetentionPolicy { .. } => FormatLevel::TAGGED,
        }
    }
}

impl Catalog {
    /// Returns the level at which the nodes write this catalog and their metadata.
    pub fn get_format_level(&self) -> FormatLevel {
        self.format_level
    }

    /// Fails, with the remedy, if the cluster is below `required`.
    pub fn require_format_level(&self, required: FormatLevel) -> Result<(), CatalogError> {
        let actual = self.format_level;
        (actual >= required)
            .then_some(())
            .ok_or(CatalogError::FormatLevelTooLow { required, actual })
    }

    /// Returns the change that raises the cluster to `level`. Commit it only once every node of
    /// this catalog that is not removed has confirmed that it supports `level`.
    pub fn plan_format_upgrade(&self, level: FormatLevel) -> Change {
        let nodes = self.iter_current_generations().collect();
        Change::RaiseFormatLevel { level, nodes }
    }

    pub(super) fn raise_format_level(
        &mut self,
        level: FormatLevel,
        checked_nodes: &[(NodeId, Generation)],
    ) -> Result<(), CatalogError> {
        if level <= self.format_level {
            return Ok(());
        }
        if !level.is_supported() {
            return Err(CatalogError::UnsupportedFormatLevel(level));
        }
        let is_unchecked = |entry: &(NodeId, Generation)| !checked_nodes.contains(entry);
        if let Some((node, _)) = self.iter_current_generations().find(is_unchecked) {
            return Err(CatalogError::UncheckedNode(node));
        }
        self.format_level = level;
        Ok(())
    }

    fn iter_current_generations(&self) -> impl Iterator<Item = (NodeId, Generation)> {
        self.iter_nodes()
            .filter(|spec| spec.state != NodeState::Removed)
            .map(|spec| (spec.id, spec.generation))
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::TenantId;

    use super::*;
    use crate::testing::register_log_node;
    use crate::{CatalogView, Decision, Proposal};

    fn build_positional_catalog() -> Catalog {
        let mut catalog = Catalog::new(1.into());
        let registrations = (0..3).map(|id| register_log_node(id, id));
        catalog.apply_changes(registrations).unwrap();
        catalog
    }

    fn build_upgraded_catalog() -> Catalog {
        let mut catalog = build_positional_catalog();
        let upgrade = catalog.plan_format_upgrade(FormatLevel::TAGGED);
        catalog.apply_changes([upgrade]).unwrap();
        catalog
    }

    #[test]
    fn node_that_has_registered_or_taken_a_generation_since_the_check_blocks_the_upgrade() {
        let (node, state) = (NodeId(1), NodeState::Removed);
        for (change, expected) in [
            (register_log_node(7, 0), Some(NodeId(7))),
            (Change::AdvanceGeneration(node), Some(node)),
            (Change::SetNodeState { node, state }, None),
        ] {
            let mut catalog = build_positional_catalog();
            let upgrade = catalog.plan_format_upgrade(FormatLevel::TAGGED);
            catalog.apply_changes([change]).unwrap();
            let error = catalog.apply_changes([upgrade]).err();
            assert_eq!(error, expected.map(CatalogError::UncheckedNode));
        }
    }

    #[test]
    fn upgrade_takes_effect_once_and_its_batch_has_the_new_level() {
        let mut catalog = build_positional_catalog();
        for (id, is_first) in [(1, true), (2, false)] {
            let proposal = Proposal {
                id,
                base_version: catalog.get_version(),
                changes: vec![catalog.plan_format_upgrade(FormatLevel::TAGGED)],
                ..Proposal::default()
            };
            let (batch, decisions) = catalog.plan_group(&[&proposal], &[]);
            assert_eq!(decisions == [Decision::Applied(batch.version)], is_first);
            assert_eq!(batch.format_level, FormatLevel::TAGGED);
            catalog.apply_batches(&[batch]).unwrap();
            assert_eq!(catalog.get_format_level(), FormatLevel::TAGGED);
        }
    }

    #[test]
    fn level_never_falls_and_never_exceeds_the_latest() {
        let mut catalog = build_upgraded_catalog();
        let downgrade = catalog.plan_format_upgrade(FormatLevel::POSITIONAL);
        let mut batch = catalog.plan_batch([downgrade]).unwrap();
        assert!(batch.is_empty());
        batch.format_level = FormatLevel::POSITIONAL;
        catalog.apply_batches(&[batch]).unwrap();
        assert_eq!(catalog.get_format_level(), FormatLevel::TAGGED);

        let level = FormatLevel(FormatLevel::LATEST.0 + 1);
        let error = catalog.plan_batch([catalog.plan_format_upgrade(level)]);
        assert_eq!(error, Err(CatalogError::UnsupportedFormatLevel(level)));
    }

    #[test]
    fn recovery_of_a_backup_from_before_the_upgrade_restores_the_level() {
        let (backup, upgraded) = (build_positional_catalog(), build_upgraded_catalog());
        for catalogs in [[&backup, &upgraded], [&upgraded, &backup]] {
            let mut recovered = backup.clone();
            for known in catalogs {
                let batch = recovered.plan_recovery(known);
                assert_eq!(batch.is_empty(), known.format_level == backup.format_level);
                recovered.apply_batches(&[batch]).unwrap();
            }
            assert_eq!(recovered.get_format_level(), FormatLevel::TAGGED);
        }
    }

    #[test]
    fn view_reports_the_upgrade() {
        let mut view = CatalogView::new(&build_positional_catalog(), Some(TenantId(1)));
        let mut visible = Catalog::new(1.into());
        visible
            .apply_batches(&[view.take_batch(true).unwrap()])
            .unwrap();
        let error = visible
            .require_format_level(FormatLevel::TAGGED)
            .unwrap_err();
        assert!(error.to_string().contains("walbroker cluster upgrade"));

        view.advance_source(&build_upgraded_catalog());
        visible
            .apply_batches(&[view.take_batch(false).unwrap()])
            .unwrap();
        assert_eq!(visible.require_format_level(FormatLevel::TAGGED), Ok(()));
    }
}
