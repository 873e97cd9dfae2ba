//! Combines independent requests into one batch, and applies each request at most once.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use super::creations::CreationPlanner;
use super::holds::HoldHistory;
use super::tables::EntryVersions;
use super::{
    Batch, Catalog, CatalogError, Change, HoldChange, LimitScope, RetentionScope, TimelineRequest,
    TimelineSpec,
};

/// The limit on the changes of one commit. Every node holds a whole batch in memory to apply it.
pub const MAX_CHANGES_PER_COMMIT: usize = 1_000_000;

/// How many versions `base_version` may lag. It bounds the batches that a commit searches.
pub const MAX_PROPOSAL_AGE: u64 = 4096;

/// An atomic request to change the catalog. Any process may commit it, and several may try.
///
/// The chain records its outcome before its author gets an answer, so a late copy, as from a node
/// that was frozen, has no effect. It conflicts if an entry that it changes was set after
/// `base_version`, even to the value that it had. The timelines of a PostgreSQL lineage are one entry.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Proposal {
    /// The batch that applies or rejects the proposal lists it.
    pub id: u128,
    /// A version from before the first attempt, so that only later batches can list `id`.
    pub base_version: CatalogVersion,
    /// Whether it also conflicts with every other change after `base_version`, except those to
    /// other timelines, which are too frequent to wait for a pause in them.
    pub is_conditional: bool,
    /// [`Catalog::compute_roles_digest`] at `base_version`. While it still matches, `is_conditional`
    /// causes no conflict, so that the plans of unrelated page servers share a commit.
    pub roles_digest: Option<u64>,
    /// Placed by the committer, and applied before `changes`.
    pub creations: Vec<TimelineRequest>,
    pub changes: Vec<Change>,
}

impl Proposal {
    /// Returns what counts toward [`MAX_CHANGES_PER_COMMIT`].
    pub fn get_change_count(&self) -> usize {
        self.creations.len() + self.changes.len()
    }

    /// Iterates over the timeline and the name of each hold that it creates.
    pub(crate) fn iter_hold_creations(&self) -> impl Iterator<Item = (TimelineId, &str)> {
        self.changes.iter().filter_map(|change| match change {
            Change::ChangeHold {
                timeline,
                change: HoldChange::Create { name, .. },
            } => Some((*timeline, name.as_str())),
            _ => None,
        })
    }

    /// Returns the result of `creations`, in order, from the batch that applies the proposal.
    pub fn find_created_timelines(&self, batch: &Batch) -> Vec<TimelineSpec> {
        let specs = &batch.timelines;
        (self.creations.iter())
            .filter_map(|request| specs.binary_search_by_key(&request.id, |spec| spec.id).ok())
            .map(|index| specs[index])
            .collect()
    }

    /// Returns what the author needs of `batch`, which applies the proposal: its position, its nodes
    /// and the result of `creations`. The whole batch for each author would cost the square of their number.
    pub fn extract_result(&self, batch: &Batch) -> Batch {
        let mut timelines = self.find_created_timelines(batch);
        timelines.sort_unstable_by_key(|spec| spec.id);
        Batch {
            format_level: batch.format_level,
            cluster: batch.cluster,
            base_version: batch.base_version,
            version: batch.version,
            id: batch.id,
            predecessor: batch.predecessor,
            nodes: batch.nodes.clone(),
            timelines,
            ..Batch::default()
        }
    }
}

/// The outcome of a proposal. If the planned batch [has outcomes](Batch::has_outcomes), it holds
/// only once that batch is stored.
#[derive(Clone, Debug, PartialEq)]
pub enum Decision {
    /// The batch of this version applies it: the planned batch or an earlier one. No other proposal
    /// of that batch changes the same node or timeline.
    Applied(CatalogVersion),
    /// It has no effect.
    Unchanged,
    Conflict,
    Refused(CatalogError),
    /// It needs a later batch.
    Deferred,
}

/// The last version at which some batches have changed each entry, or have listed each request.
#[derive(Default)]
struct Footprint {
    nodes: FxHashMap<NodeId, CatalogVersion>,
    timelines: FxHashMap<TimelineId, CatalogVersion>,
    entries: EntryVersions,
    holds: HoldHistory,
    fleet_version: CatalogVersion,
    applied_ids: FxHashMap<u128, CatalogVersion>,
    rejected_ids: FxHashMap<u128, CatalogVersion>,
}

impl Footprint {
    /// Without `needs_timelines`, it adds only PostgreSQL lineages, with which a creation can conflict.
    fn add_batch(&mut self, batch: &Batch, needs_timelines: bool) {
        let version = batch.version;
        self.nodes
            .extend(batch.nodes.iter().map(|node| (node.id, version)));
        let ids = iter_ids(batch).filter(|id| needs_timelines || id.has_postgres_format());
        (self.timelines).extend(ids.map(|id| (to_conflict_key(id), version)));
        self.entries.add_changes(&batch.tables, version);
        self.holds.add_batch(batch);
        self.applied_ids
            .extend(batch.request_ids.iter().map(|&id| (id, version)));
        self.rejected_ids
            .extend(batch.rejected_request_ids.iter().map(|&id| (id, version)));
        if batch.raises_format_level
            || !(batch.nodes.is_empty()
                && batch.shards.is_empty()
                && batch.followers.is_none()
                && !batch.tables.has_fleet_change())
        {
            self.fleet_version = version;
        }
    }

    /// Returns whether an entry of `batch` has changed after `base_version`.
    fn overlaps_batch(&self, batch: &Batch, base_version: CatalogVersion) -> bool {
        let nodes = batch.nodes.iter().map(|node| self.nodes.get(&node.id));
        let timelines = iter_ids(batch).map(|id| self.timelines.get(&to_conflict_key(id)));
        nodes
            .chain(timelines)
            .any(|version| version > Some(&base_version))
            || self.entries.overlaps_changes(&batch.tables, base_version)
    }

    /// Lists the entries that `proposal` sets at `version`, even if they keep their values: its author
    /// may be overriding an earlier request that has timed out. An entry that is listed after
    /// `base_version` already stops that request.
    fn add_assignments(&mut self, proposal: &Proposal, version: CatalogVersion) {
        fn add_key<K: Ord>(
            versions: &mut BTreeMap<K, CatalogVersion>,
            key: K,
            [base_version, version]: [CatalogVersion; 2],
        ) {
            if versions.get(&key) <= Some(&base_version) {
                versions.insert(key, version);
            }
        }
        let (entries, versions) = (&mut self.entries, [proposal.base_version, version]);
        for change in &proposal.changes {
            match *change {
                Change::SetRetentionPolicy { scope, .. } => match scope {
                    RetentionScope::Cluster => add_key(&mut entries.cluster_policy, (), versions),
                    RetentionScope::Tenant(id) => {
                        add_key(&mut entries.tenant_policies, id, versions)
                    }
                    RetentionScope::Timeline(id) => {
                        add_key(&mut entries.timeline_policies, id, versions)
                    }
                },
                Change::SetTenantLimit { scope, .. } => match scope {
                    LimitScope::Default => add_key(&mut entries.default_limit, (), versions),
                    LimitScope::Tenant(id) => add_key(&mut entries.tenant_limits, id, versions),
                },
                Change::PutDatabase(ref database) => {
                    add_key(&mut entries.databases, database.timeline, versions)
                }
                Change::SetConsumer { timeline, .. } => {
                    add_key(&mut entries.consumer_versions, timeline, versions)
                }
                Change::SetNodeState { node, .. } => {
                    add_key(&mut entries.node_versions, node, versions)
                }
                Change::AssignShard { shard, .. } => {
                    add_key(&mut entries.shard_versions, shard, versions)
                }
                _ => {}
            }
        }
    }
}

fn iter_ids(batch: &Batch) -> impl Iterator<Item = TimelineId> {
    let changed = batch.timelines.iter().map(|spec| spec.id);
    changed.chain(batch.removed_timelines.iter().copied())
}

/// The timelines of a lineage constrain each other, so one id represents all of them.
fn to_conflict_key(timeline: TimelineId) -> TimelineId {
    match timeline.has_postgres_format() {
        true => timeline.with_postgres_timeline(0),
        false => timeline,
    }
}

/// The next batch, while proposals are added to it.
struct Group {
    /// Any timeline may have changed at this version, beyond those of `footprint`.
    incomplete_version: CatalogVersion,
    /// [`Footprint::fleet_version`] without the group.
    history_fleet_version: CatalogVersion,
    /// Has the version of the base until the group is complete.
    catalog: Catalog,
    /// Of the history and the group.
    footprint: Footprint,
    applied_ids: Vec<u128>,
    rejected_ids: Vec<u128>,
    change_count: usize,
}

impl Catalog {
    /// Returns the next batch and a decision for each proposal. `history` holds every batch up to
    /// this version that follows the `base_version` of some proposal.
    pub fn plan_group(&self, proposals: &[&Proposal], history: &[Batch]) -> (Batch, Vec<Decision>) {
        self.plan_group_after(proposals, history.iter(), CatalogVersion(0))
    }

    /// Like [`Self::plan_group`]. The batches up to `incomplete_version` may lack their timelines.
    pub(crate) fn plan_group_after<'a>(
        &self,
        proposals: &[&Proposal],
        history: impl Iterator<Item = &'a Batch>,
        incomplete_version: CatalogVersion,
    ) -> (Batch, Vec<Decision>) {
        let mut footprint = Footprint::default();
        let (creation_indexes, other_indexes): (Vec<_>, Vec<_>) =
            (0..proposals.len()).partition(|&index| proposals[index].has_only_creations());
        history.for_each(|batch| footprint.add_batch(batch, !other_indexes.is_empty()));
        let mut group = Group {
            incomplete_version,
            history_fleet_version: footprint.fleet_version,
            catalog: self.clone(),
            footprint,
            applied_ids: Vec::new(),
            rejected_ids: Vec::new(),
            change_count: 0,
        };
        // Preparing a placement costs far more than placing one timeline.
        let requests: Vec<_> = (other_indexes.iter())
            .flat_map(|&index| proposals[index].creations.iter().copied())
            .collect();
        let specs = self.place_requests(&requests).unwrap_or_default();
        let (mut specs, mut decisions) =
            (specs.into_iter(), vec![Decision::Deferred; proposals.len()]);
        for index in other_indexes {
            let specs = specs.by_ref().take(proposals[index].creations.len());
            decisions[index] = group.add_proposal(proposals[index], specs.collect());
        }
        let mut catalog = group.catalog.clone();
        let mut new_specs = Vec::new();
        if !creation_indexes.is_empty() {
            let requests = (creation_indexes.iter()).flat_map(|&index| &proposals[index].creations);
            let mut planner = CreationPlanner::new(&catalog, requests.map(|it| it.id).collect());
            for index in creation_indexes {
                decisions[index] = group.add_creations(proposals[index], &mut planner);
            }
            new_specs = planner.into_specs();
        }
        catalog.version = self.version.next();
        let mut batch = catalog.compute_batch(self);
        (catalog.tables).list_entries(&group.footprint.entries, self.version, &mut batch.tables);
        batch.timelines.append(&mut new_specs);
        batch.timelines.sort_unstable_by_key(|spec| spec.id);
        batch.request_ids = group.applied_ids;
        batch.rejected_request_ids = group.rejected_ids;
        (batch, decisions)
    }

    fn place_requests(
        &self,
        requests: &[TimelineRequest],
    ) -> Result<Vec<TimelineSpec>, CatalogError> {
        match requests {
            [] => Ok(Vec::new()),
            _ => self.place_timelines(requests),
        }
    }
}

impl Group {
    /// Returns the decision on a proposal that is already applied, or for which the batch is full.
    fn find_early_decision(&self, proposal: &Proposal) -> Option<Decision> {
        let version = self.footprint.applied_ids.get(&proposal.id);
        if let Some(&version) = version.filter(|&&version| version > proposal.base_version) {
            return Some(Decision::Applied(version));
        }
        let change_count = self.change_count + proposal.get_change_count();
        (self.change_count > 0 && change_count > MAX_CHANGES_PER_COMMIT)
            .then_some(Decision::Deferred)
    }

    fn is_rejected(&self, proposal: &Proposal) -> bool {
        self.footprint.rejected_ids.get(&proposal.id) > Some(&proposal.base_version)
    }

    fn record_application(&mut self, proposal: &Proposal) -> Decision {
        let version = self.catalog.version.next();
        self.footprint.applied_ids.insert(proposal.id, version);
        self.applied_ids.push(proposal.id);
        self.change_count += proposal.get_change_count();
        Decision::Applied(version)
    }

    fn record_rejection(&mut self, proposal: &Proposal) {
        if !self.is_rejected(proposal) {
            let version = self.catalog.version.next();
            self.footprint.rejected_ids.insert(proposal.id, version);
            self.rejected_ids.push(proposal.id);
        }
    }

    fn add_creations(
        &mut self,
        proposal: &Proposal,
        planner: &mut CreationPlanner<'_>,
    ) -> Decision {
        if let Some(decision) = self.find_early_decision(proposal) {
            return decision;
        }
        let ids = proposal.creations.iter().map(|request| request.id);
        let lineages = Vec::from_iter(
            ids.filter(|id| id.has_postgres_format())
                .map(to_conflict_key),
        );
        let has_changed = |lineage| {
            let version = self.footprint.timelines.get(lineage).copied();
            version.max(Some(self.incomplete_version)) > Some(proposal.base_version)
        };
        let has_conflict = self.is_rejected(proposal) || lineages.iter().any(has_changed);
        // A refusal precedes a conflict, so the copy of a refused proposal gets the refusal again.
        let rejection = match planner.add_requests(&proposal.creations, has_conflict) {
            Ok(()) if has_conflict => Decision::Conflict,
            Ok(()) => {
                let version = self.catalog.version.next();
                (self.footprint.timelines).extend(lineages.into_iter().map(|id| (id, version)));
                return self.record_application(proposal);
            }
            Err(error) => Decision::Refused(error),
        };
        self.record_rejection(proposal);
        rejection
    }

    fn add_proposal(&mut self, proposal: &Proposal, specs: Vec<TimelineSpec>) -> Decision {
        if let Some(decision) = self.find_early_decision(proposal) {
            return decision;
        }
        let base_version = proposal.base_version;
        // Every later copy has the same conflict, so it needs no record. A digest can match again.
        if proposal.is_conditional
            && self.history_fleet_version > base_version
            && proposal.roles_digest.is_none()
        {
            return Decision::Conflict;
        }
        let has_changed =
            |digest| self.catalog.compute_roles_digest(&proposal.changes) != Some(digest);
        let is_outdated = proposal.is_conditional
            && self.footprint.fleet_version > base_version
            && proposal.roles_digest.is_none_or(has_changed);
        let rejection = match self.apply_proposal(proposal, specs) {
            // The changes of this group may cancel each other, and then no later copy sees them.
            _ if is_outdated => Decision::Conflict,
            Err(error) => Decision::Refused(error),
            Ok(mut next) => {
                let effect = next.compute_batch(&self.catalog);
                if effect.is_empty() {
                    self.footprint.add_assignments(proposal, next.version);
                    Decision::Unchanged
                } else if self.is_rejected(proposal)
                    || self.has_conflict(&effect, base_version)
                    || self.has_hold_conflict(proposal, &effect)
                {
                    Decision::Conflict
                } else {
                    self.footprint.add_batch(&effect, true);
                    self.footprint.add_assignments(proposal, next.version);
                    next.version = self.catalog.version;
                    self.catalog = next;
                    return self.record_application(proposal);
                }
            }
        };
        self.record_rejection(proposal);
        rejection
    }

    fn has_conflict(&self, effect: &Batch, base_version: CatalogVersion) -> bool {
        // An id is never used again, so a timeline that is absent and can be created has no earlier change.
        let may_have_changed =
            |id: TimelineId| id.has_postgres_format() || self.catalog.get_timeline(id).is_some();
        self.footprint.overlaps_batch(effect, base_version)
            || base_version < self.incomplete_version && iter_ids(effect).any(may_have_changed)
    }

    /// Returns whether `proposal` could revive a released hold, or deletes one that its author has not seen.
    fn has_hold_conflict(&self, proposal: &Proposal, effect: &Batch) -> bool {
        let (history, base_version) = (&self.footprint.holds, proposal.base_version);
        let mut deleted_holds =
            (effect.removed_timelines.iter()).flat_map(|&id| self.catalog.list_holds(id));
        deleted_holds.any(|hold| hold.id > base_version.0)
            || (proposal.iter_hold_creations())
                .any(|(timeline, name)| history.may_have_released(timeline, name, base_version))
    }

    fn apply_proposal(
        &self,
        proposal: &Proposal,
        specs: Vec<TimelineSpec>,
    ) -> Result<Catalog, CatalogError> {
        let apply_specs = |specs: Vec<TimelineSpec>| {
            let creations = specs.into_iter().map(Change::CreateTimeline);
            self.catalog
                .build_next_version(creations.chain(proposal.changes.iter().cloned()))
        };
        // Another proposal may have made the shared placement fail, or have outdated it.
        if specs.len() == proposal.creations.len()
            && let Ok(next) = apply_specs(specs)
        {
            return Ok(next);
        }
        apply_specs(self.catalog.place_requests(&proposal.creations)?)
    }
}
