//! Which log nodes count toward quorums: exclusions, admissions and declarations of a lost disk.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use walbroker_core::progress::NodeRole;
use walbroker_core::{FormatLevel, Generation, NodeId, define_message};
use xxhash_rust::xxh3::Xxh3Default;

use super::{Catalog, CatalogError, Change, NodeState};

/// A change to the admission of one log node. It is refused unless its `generation` is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum AdmissionChange {
    /// Supersedes `generation`, under which the node has been silent or its peers have excluded it, and the disk generations of
    /// its starts since. `unix_seconds` is the author's wall clock.
    Exclude {
        generation: Generation,
        unix_seconds: u64,
    },
    /// The node itself ends its exclusion and any declaration of its loss.
    Admit { generation: Generation },
    /// The operator accepts that the disk of a draining node will never answer. Peers whose own
    /// disks show no damage then become verified without it. Only `node remove` may commit this.
    DeclareDiskLost { generation: Generation },
}

/// The last exclusion or admission of a log node. A later one compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Admission {
    generation: Generation,
    /// Zero unless `generation` is excluded.
    exclusion_unix_seconds: u64,
}

define_message!(Admission { generation = 1, exclusion_unix_seconds = 2 });

impl Catalog {
    /// Returns the generation of `node` with its exclusion epoch, as sessions carry it.
    pub fn get_quorum_generation(&self, node: NodeId) -> Generation {
        let disk_generation = self.get_node(node).map(|spec| spec.generation);
        let disk_generation = disk_generation.unwrap_or_default();
        match self.tables.admissions.get(&node) {
            None => disk_generation,
            Some(Admission { generation, .. })
                if generation.get_disk_generation() == disk_generation =>
            {
                *generation
            }
            // Version 0.3.0 ends an exclusion by taking a disk generation.
            Some(Admission { generation, .. }) => generation.to_admitted().merge(disk_generation),
        }
    }

    /// Returns since when, by a peer's wall clock, `node` has been excluded without interruption.
    pub fn get_exclusion_unix_seconds(&self, node: NodeId) -> Option<u64> {
        let admission = self.tables.admissions.get(&node)?;
        (self.get_quorum_generation(node).is_excluded() && self.require_node(node).is_ok())
            .then_some(admission.exclusion_unix_seconds)
    }

    /// Returns whether the operator has declared the current disk of `node` lost.
    pub fn is_disk_declared_lost(&self, node: NodeId) -> bool {
        let declared = self.tables.lost_disks.get(&node);
        (self.get_node(node)).is_some_and(|spec| {
            spec.state == NodeState::Draining && declared == Some(&spec.generation)
        })
    }

    /// Returns a digest of the nodes that `changes` exclude, unless it has any other change. Such a
    /// proposal must not conflict with the shard moves and exclusions that the same failure causes.
    pub(super) fn compute_exclusions_digest(&self, changes: &[Change]) -> Option<u64> {
        let mut hasher = Xxh3Default::new();
        for change in changes {
            let &Change::ChangeAdmission {
                node,
                change: AdmissionChange::Exclude { .. },
            } = change
            else {
                return None;
            };
            self.get_quorum_generation(node).hash(&mut hasher);
        }
        (!changes.is_empty()).then(|| hasher.finish())
    }

    /// A start proves nothing, so the node's exclusion and a declaration of its loss continue.
    pub(super) fn advance_generation(&mut self, node: NodeId) -> Result<(), CatalogError> {
        let generation = self.require_node(node)?.generation.next();
        if self.get_quorum_generation(node).is_excluded() {
            let admission = &mut self.tables.admissions[&node];
            admission.generation = admission.generation.merge(generation);
        }
        if self.is_disk_declared_lost(node) {
            self.tables.lost_disks.insert(node, generation);
        }
        self.nodes[&node].generation = generation;
        Ok(())
    }

    pub(super) fn change_admission(
        &mut self,
        node: NodeId,
        change: AdmissionChange,
    ) -> Result<(), CatalogError> {
        let state = self.require_role(node, NodeRole::LogNode)?.state;
        let current = self.get_quorum_generation(node);
        // The node may have returned and fallen silent again without reaching the store.
        let admitted = current.to_admitted();
        // Nodes exclude a peer by themselves while the store is down, so any number of epochs may
        // have passed. Version 0.5.0 would refuse such a change.
        let skips_epochs = |generation: Generation| {
            self.get_format_level() >= FormatLevel::TAGGED
                && generation.get_exclusion_epoch() > current.get_exclusion_epoch()
                && generation.get_disk_generation() <= current.get_disk_generation()
        };
        let (generation, exclusion_unix_seconds) = match change {
            AdmissionChange::Exclude {
                generation,
                unix_seconds,
            } if generation.get_exclusion_epoch() == admitted.get_exclusion_epoch() => {
                (admitted.to_excluded(), unix_seconds)
            }
            AdmissionChange::Exclude {
                generation,
                unix_seconds,
            } if skips_epochs(generation) => {
                (generation.merge(current).to_excluded(), unix_seconds)
            }
            AdmissionChange::Admit { generation }
                if generation == admitted
                    || (skips_epochs(generation)
                        && generation == generation.merge(current).to_admitted()) =>
            {
                if self.tables.lost_disks.remove(&node).is_some() {
                    self.tables.node_versions.insert(node, self.version);
                }
                (generation, 0)
            }
            AdmissionChange::DeclareDiskLost { generation }
                if generation == current && state == NodeState::Draining =>
            {
                (self.tables.lost_disks).insert(node, current.get_disk_generation());
                self.tables.node_versions.insert(node, self.version);
                return Ok(());
            }
            _ => return Err(CatalogError::StaleAdmission(node)),
        };
        let admission = Admission {
            generation,
            exclusion_unix_seconds,
        };
        self.tables.admissions.insert(node, admission);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::build_catalog;
    use crate::{Decision, Proposal};

    const NODE: NodeId = NodeId(0);

    fn apply_change(catalog: &mut Catalog, change: AdmissionChange) -> bool {
        let change = Change::ChangeAdmission { node: NODE, change };
        catalog.apply_changes([change]).is_ok()
    }

    fn start_node(catalog: &mut Catalog) {
        catalog
            .apply_changes([Change::AdvanceGeneration(NODE)])
            .unwrap();
    }

    fn exclude_node(catalog: &mut Catalog, generation: Generation) -> bool {
        let change = AdmissionChange::Exclude {
            generation,
            unix_seconds: 7,
        };
        apply_change(catalog, change)
    }

    #[test]
    fn exclusion_outlasts_starts_and_ends_with_the_admission_of_the_last_disk() {
        let mut catalog = build_catalog(3, 3, 0, 0);
        let generation = catalog.get_quorum_generation(NODE);
        start_node(&mut catalog);
        assert!(exclude_node(&mut catalog, generation));
        assert!(!exclude_node(&mut catalog, generation));
        assert!(!apply_change(
            &mut catalog,
            AdmissionChange::Admit { generation }
        ));
        assert_eq!(catalog.get_exclusion_unix_seconds(NODE), Some(7));

        let excluded = catalog.get_quorum_generation(NODE);
        start_node(&mut catalog);
        assert_eq!(catalog.get_exclusion_unix_seconds(NODE), Some(7));
        assert_eq!(catalog.get_quorum_generation(NODE), excluded.next());
        for (generation, is_current) in [(excluded, false), (excluded.next(), true)] {
            let generation = generation.to_admitted();
            let change = AdmissionChange::Admit { generation };
            assert_eq!(apply_change(&mut catalog, change), is_current);
        }
        assert_eq!(catalog.get_exclusion_unix_seconds(NODE), None);
        assert!(!exclude_node(&mut catalog, generation));
    }

    #[test]
    fn exclusion_conflicts_only_with_a_change_of_the_excluded_node() {
        let base = build_catalog(3, 3, 0, 0);
        let build_proposal = |id, node| {
            let nodes = vec![(node, base.get_quorum_generation(node))];
            let changes = Change::build_exclusions(nodes, 7);
            Proposal {
                id,
                base_version: base.get_version(),
                is_conditional: true,
                roles_digest: base.compute_roles_digest(&changes),
                changes,
                creations: Vec::new(),
            }
        };
        let history = [base.plan_group(&[&build_proposal(1, NODE)], &[]).0];
        let mut catalog = base.clone();
        catalog.apply_batches(&history).unwrap();
        let proposals = [(2, 0), (3, 1), (4, 2), (5, 2)];
        let proposals = proposals.map(|(id, node)| build_proposal(id, NodeId(node)));
        let applied = || Decision::Applied(catalog.get_version().next());
        assert_eq!(
            catalog.plan_group(&proposals.each_ref(), &history).1,
            [Decision::Conflict, applied(), applied(), Decision::Conflict]
        );
    }

    #[test]
    fn catalog_follows_epochs_that_have_passed_without_it() {
        let mut catalog = build_catalog(3, 3, 0, 0);
        let excluded = catalog.get_quorum_generation(NODE).to_excluded();
        start_node(&mut catalog);
        let returned = excluded.to_admitted();
        for (generation, is_current) in [(returned, false), (returned.next(), true)] {
            let change = AdmissionChange::Admit { generation };
            assert_eq!(apply_change(&mut catalog, change), is_current);
        }
        assert!(!exclude_node(&mut catalog, excluded));
        let third_exclusion = returned.to_excluded().to_admitted().to_excluded();
        assert!(exclude_node(&mut catalog, third_exclusion));
        assert!(!exclude_node(&mut catalog, third_exclusion));
        assert_eq!(catalog.get_quorum_generation(NODE), third_exclusion.next());
    }

    #[test]
    fn only_an_admission_or_an_activation_ends_a_declaration() {
        let mut catalog = build_catalog(3, 3, 0, 0);
        let generation = catalog.get_quorum_generation(NODE);
        let declaration = AdmissionChange::DeclareDiskLost { generation };
        let set_state = |state| Change::SetNodeState { node: NODE, state };
        assert!(!apply_change(&mut catalog, declaration));
        catalog
            .apply_changes([set_state(NodeState::Draining)])
            .unwrap();
        assert!(apply_change(&mut catalog, declaration));
        start_node(&mut catalog);
        assert!(catalog.is_disk_declared_lost(NODE));
        let generation = generation.next();
        for changes in [
            vec![Change::ChangeAdmission {
                node: NODE,
                change: AdmissionChange::Admit { generation },
            }],
            vec![set_state(NodeState::Active), set_state(NodeState::Draining)],
        ] {
            let mut catalog = catalog.clone();
            catalog.apply_changes(changes).unwrap();
            assert!(!catalog.is_disk_declared_lost(NODE));
        }
    }
}
