//! Combines independent requests into one batch, and applies each request at most once.

use rustc_hash::FxHashSet;
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use super::{Batch, Catalog, CatalogError, Change, TimelineRequest, TimelineSpec};

/// The limit on the changes of one commit. Every node holds a whole batch in memory to apply it.
pub const MAX_CHANGES_PER_COMMIT: usize = 1_000_000;

/// An atomic request to change the catalog. Any process may commit it, and several may try.
///
/// The chain records its outcome before its author gets an answer, so a late copy, as from a node
/// that was frozen, has no effect. It conflicts if a node, timeline or PostgreSQL lineage that it
/// changes has changed after `base_version`.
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

    /// Returns the result of `creations`, in order, from the batch that applies the proposal.
    pub fn find_created_timelines(&self, batch: &Batch) -> Vec<TimelineSpec> {
        let specs = &batch.timelines;
        (self.creations.iter())
            .filter_map(|request| specs.binary_search_by_key(&request.id, |spec| spec.id).ok())
            .map(|index| specs[index])
            .collect()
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

/// The entries that some batches change.
#[derive(Default)]
struct Footprint {
    nodes: FxHashSet<NodeId>,
    timelines: FxHashSet<TimelineId>,
    has_fleet_change: bool,
}

impl Footprint {
    fn add_batch(&mut self, batch: &Batch) {
        self.nodes.extend(batch.nodes.iter().map(|node| node.id));
        self.timelines.extend(iter_timelines(batch));
        self.has_fleet_change |= batch.raises_format_level
            || !(batch.nodes.is_empty()
                && batch.shards.is_empty()
                && batch.followers.is_none()
                && !batch.tables.has_fleet_change());
    }

    fn overlaps_batch(&self, batch: &Batch) -> bool {
        batch.nodes.iter().any(|node| self.nodes.contains(&node.id))
            || iter_timelines(batch).any(|timeline| self.timelines.contains(&timeline))
    }
}

/// The timelines of a lineage constrain each other, so one id represents all of them.
fn iter_timelines(batch: &Batch) -> impl Iterator<Item = TimelineId> {
    let changed = batch.timelines.iter().map(|spec| spec.id);
    let timelines = changed.chain(batch.removed_timelines.iter().copied());
    timelines.map(|timeline| match timeline.has_postgres_format() {
        true => timeline.with_postgres_timeline(0),
        false => timeline,
    })
}

/// The next batch, while proposals are added to it.
struct Group<'a> {
    history: &'a [Batch],
    /// Has the version of the base until the group is complete.
    catalog: Catalog,
    footprint: Footprint,
    applied_ids: Vec<u128>,
    rejected_ids: Vec<u128>,
    change_count: usize,
}

impl Catalog {
    /// Returns the next batch and a decision for each proposal. `history` holds every batch up to
    /// this version that follows the `base_version` of some proposal.
    pub fn plan_group(&self, proposals: &[&Proposal], history: &[Batch]) -> (Batch, Vec<Decision>) {
        let mut group = Group {
            history,
            catalog: self.clone(),
            footprint: Footprint::default(),
            applied_ids: Vec::new(),
            rejected_ids: Vec::new(),
            change_count: 0,
        };
        // Preparing a placement costs far more than placing one timeline.
        let requests: Vec<_> = (proposals.iter())
            .flat_map(|proposal| proposal.creations.iter().copied())
            .collect();
        let specs = self.place_requests(&requests).unwrap_or_default();
        let mut specs = specs.into_iter();
        let decide = |proposal: &&Proposal| {
            let specs = specs.by_ref().take(proposal.creations.len()).collect();
            group.add_proposal(proposal, specs)
        };
        let decisions = proposals.iter().map(decide).collect();
        group.catalog.version = self.version.next();
        let mut batch = group.catalog.compute_batch(self);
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

impl Group<'_> {
    fn add_proposal(&mut self, proposal: &Proposal, specs: Vec<TimelineSpec>) -> Decision {
        let version = self.catalog.version;
        let later_batches =
            (self.history.iter()).filter(|batch| batch.version > proposal.base_version);
        let lists_proposal = |batch: &&Batch| batch.request_ids.contains(&proposal.id);
        if let Some(batch) = later_batches.clone().find(lists_proposal) {
            return Decision::Applied(batch.version);
        }
        if self.applied_ids.contains(&proposal.id) {
            return Decision::Applied(version.next());
        }
        let change_count = self.change_count + proposal.get_change_count();
        if self.change_count > 0 && change_count > MAX_CHANGES_PER_COMMIT {
            return Decision::Deferred;
        }
        let is_rejected = later_batches
            .clone()
            .flat_map(|batch| &batch.rejected_request_ids)
            .chain(&self.rejected_ids)
            .any(|&id| id == proposal.id);
        let mut earlier = Footprint::default();
        later_batches.for_each(|batch| earlier.add_batch(batch));
        // Every later copy has the same conflict, so it needs no record. A digest can match again.
        if proposal.is_conditional && earlier.has_fleet_change && proposal.roles_digest.is_none() {
            return Decision::Conflict;
        }
        let has_changed =
            |digest| self.catalog.compute_roles_digest(&proposal.changes) != Some(digest);
        let is_outdated = proposal.is_conditional
            && (earlier.has_fleet_change || self.footprint.has_fleet_change)
            && proposal.roles_digest.is_none_or(has_changed);
        let rejection = match self.apply_proposal(proposal, specs) {
            // The changes of this group may cancel each other, and then no later copy sees them.
            _ if is_outdated => Decision::Conflict,
            Err(error) => Decision::Refused(error),
            Ok(mut next) => {
                let effect = next.compute_batch(&self.catalog);
                if effect.is_empty() {
                    Decision::Unchanged
                } else if is_rejected
                    || earlier.overlaps_batch(&effect)
                    || self.footprint.overlaps_batch(&effect)
                {
                    Decision::Conflict
                } else {
                    self.footprint.add_batch(&effect);
                    self.applied_ids.push(proposal.id);
                    next.version = version;
                    (self.catalog, self.change_count) = (next, change_count);
                    return Decision::Applied(version.next());
                }
            }
        };
        if !is_rejected {
            self.rejected_ids.push(proposal.id);
        }
        rejection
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
