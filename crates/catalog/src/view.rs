//! The part of the catalog that one client has asked for and may see.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use walbroker_core::{CatalogVersion, NodeId, TenantId, TimelineId};

use super::{Batch, Catalog, ConsumerSpec, Listing, TimelinePage};

/// So few lookups cost less than the difference of two versions.
const MAX_POLLED_SELECTION_SIZE: usize = 32;

/// Follows the whole catalog on behalf of one client, at a cost that depends only on the changes.
#[derive(Clone, Debug)]
pub struct CatalogView {
    /// `None` permits every tenant.
    tenant: Option<TenantId>,
    /// `None` selects every timeline.
    selection: Option<FxHashSet<TimelineId>>,
    /// Also selects the timeline of each present and future database that matches it.
    pool: Option<String>,
    /// The timelines that were selected by a database's name. The view follows that name when it moves.
    named_timelines: FxHashSet<TimelineId>,
    /// Also selects their present and future timelines.
    consumers: Vec<ConsumerSpec>,
    source: Catalog,
    /// It has timelines only if it can share all of them with `source`.
    visible: Catalog,
    /// The value of `visible` at the last batch.
    sent: Catalog,
    /// The timelines whose entry or absence the next batch reports beyond `visible`.
    unsent: BTreeSet<TimelineId>,
}

impl CatalogView {
    /// Creates a view of `source` without timelines. `source` holds every timeline.
    pub fn new(source: &Catalog, tenant: Option<TenantId>) -> Self {
        let mut view = Self {
            tenant,
            selection: Some(FxHashSet::default()),
            pool: None,
            named_timelines: FxHashSet::default(),
            consumers: Vec::new(),
            source: source.clone(),
            visible: Catalog::new(source.cluster),
            sent: Catalog::default(),
            unsent: BTreeSet::new(),
        };
        view.advance_source(source);
        view
    }

    /// Returns the number of timelines that are selected by id.
    pub fn get_selection_size(&self) -> usize {
        self.selection.as_ref().map_or(0, FxHashSet::len)
    }

    /// Returns a lower bound on the timelines of the next batch.
    pub fn count_unsent_timelines(&self) -> usize {
        self.unsent.len() + estimate_changes(&self.visible, &self.sent)
    }

    /// Returns about how many timelines [`Self::advance_source`] visits.
    pub fn estimate_work(&self, source: &Catalog) -> usize {
        let selection = self
            .selection
            .as_ref()
            .filter(|_| self.consumers.is_empty());
        let selected_count = selection.map_or(usize::MAX, FxHashSet::len);
        estimate_changes(source, &self.source).min(selected_count)
    }

    /// Selects `timeline`, and returns whether the view shows it or its tombstone.
    pub fn select_timeline(&mut self, timeline: TimelineId) -> bool {
        if let Some(selection) = &mut self.selection {
            selection.insert(timeline);
        }
        self.report_timeline(timeline, false)
    }

    /// Selects the present and future timelines of the database `name`, and returns whether the view shows it.
    pub fn select_database(&mut self, name: &str) -> bool {
        let timeline = self.select_current_timeline(name);
        self.named_timelines.extend(timeline);
        timeline.is_some()
    }

    /// Returns the timeline of the database `name`, if the view shows it.
    fn select_current_timeline(&mut self, name: &str) -> Option<TimelineId> {
        let timeline = self.source.get_database(name).map(|entry| entry.timeline);
        timeline.filter(|&id| self.is_visible(&self.source, id) && self.select_timeline(id))
    }

    /// Selects every present and future database that is [in](super::DatabaseSpec::is_in_pool) `pool`.
    pub fn select_pool(&mut self, pool: &str) {
        if self.pool.replace(pool.to_owned()).as_deref() != Some(pool) {
            let source = self.source.clone();
            for database in source
                .iter_databases()
                .filter(|entry| entry.is_in_pool(pool))
            {
                self.select_current_timeline(&database.name);
            }
        }
    }

    /// Stops waiting for `timeline`, unless it has appeared.
    pub fn deselect_absent_timeline(&mut self, timeline: TimelineId) {
        if !self.is_visible(&self.source, timeline)
            && let Some(selection) = &mut self.selection
        {
            selection.remove(&timeline);
        }
    }

    /// Selects every present and future timeline of the external consumer `node`.
    pub fn select_consumer(&mut self, node: NodeId) {
        let consumer = ConsumerSpec::External(node);
        if !self.has_all_timelines() && !self.consumers.contains(&consumer) {
            self.consumers.push(consumer);
            for spec in self.source.clone().iter_consumer_timelines(consumer) {
                self.report_timeline(spec.id, false);
            }
        }
    }

    /// Returns the number of selected consumers.
    pub fn get_consumer_count(&self) -> usize {
        self.consumers.len()
    }

    /// Selects the timelines of `listing`, and returns the first id of the next page if there is one.
    pub fn select_listing(&mut self, listing: Listing) -> Option<TimelineId> {
        let (source, tenant) = (&self.source, self.tenant);
        let is_above = |max_count| {
            source.get_timeline_count() > max_count
                && tenant.is_none_or(|tenant| {
                    let table = &source.timelines;
                    let mut specs = table.iter_selected(0.into(), |row| row.get_tenant() == tenant);
                    specs.nth(max_count).is_some()
                })
        };
        let (specs, next_id) = match listing {
            Listing::UpTo(max_count) if is_above(max_count) => return None,
            Listing::Page(page) if tenant.is_some() && page.tenant.or(tenant) != tenant => {
                return None;
            }
            Listing::Page(page) => source.list_page(TimelinePage {
                tenant: page.tenant.or(tenant),
                ..page
            }),
            Listing::Summary if tenant.is_none() => (source.list_summary_timelines(), None),
            Listing::All | Listing::UpTo(_) | Listing::Summary => {
                self.select_all_timelines();
                return None;
            }
        };
        for spec in specs {
            self.select_timeline(spec.id);
        }
        next_id
    }

    /// Selects every present and future timeline.
    pub(super) fn select_all_timelines(&mut self) {
        if self.selection.take().is_none() {
            return;
        }
        let source = self.source.clone();
        match self.tenant {
            None => {
                self.unsent
                    .retain(|&timeline| source.get_timeline(timeline).is_none());
                self.visible = source;
            }
            Some(tenant) => {
                for spec in source
                    .timelines
                    .iter_selected(TimelineId::default(), |row| row.get_tenant() == tenant)
                {
                    self.report_timeline(spec.id, false);
                }
            }
        }
    }

    /// Returns a branch that the view shows, unless it shows every timeline.
    pub fn find_selected_branch(&self) -> Option<TimelineId> {
        let branch = self.visible.tables.branches.get_min();
        self.selection.as_ref().and(branch.map(|&(id, _)| id))
    }

    /// Returns whether every timeline is selected.
    pub fn has_all_timelines(&self) -> bool {
        self.selection.is_none()
    }

    /// Follows `source`, a later version of the whole catalog.
    pub fn advance_source(&mut self, source: &Catalog) {
        let previous = std::mem::replace(&mut self.source, source.clone());
        if self.selection.is_none() && self.tenant.is_none() {
            self.visible = source.clone();
            return;
        }
        let visible = &mut self.visible;
        (visible.version, visible.batch_id) = (source.version, source.batch_id);
        (visible.nodes, visible.shards) = (source.nodes.clone(), source.shards.clone());
        visible.format_level = source.format_level;
        visible.followers = source.followers.clone();
        visible.tables.copy_fleet(&source.tables, self.tenant);
        let mut changed = source.tables.list_changed_timelines(&previous.tables);
        match &self.selection {
            Some(selection)
                if self.consumers.is_empty()
                    && selection.len()
                        <= estimate_changes(source, &previous).max(MAX_POLLED_SELECTION_SIZE) =>
            {
                changed.extend(
                    selection
                        .iter()
                        .filter(|&&id| source.get_timeline(id) != previous.get_timeline(id)),
                );
            }
            _ => changed.extend(source.iter_timeline_changes(&previous).map(|(id, _)| id)),
        }
        for timeline in changed {
            let was_visible = self.is_visible(&previous, timeline);
            let [had_consumer, has_consumer] = [&previous, source].map(|catalog| {
                !self.consumers.is_empty()
                    && (catalog.get_timeline(timeline))
                        .is_some_and(|spec| self.consumers.contains(&spec.consumer))
            });
            let is_selected = match &mut self.selection {
                // The client keeps the timeline, so it needs its later changes too.
                Some(selection) if had_consumer && !has_consumer && was_visible => {
                    selection.insert(timeline);
                    true
                }
                Some(selection) => has_consumer || selection.contains(&timeline),
                None => was_visible || self.is_visible(source, timeline),
            };
            if is_selected {
                self.report_timeline(timeline, was_visible);
            }
            // Otherwise the client would take a name that has moved for an unknown one.
            if self.named_timelines.remove(&timeline)
                && let Some(database) = previous.find_database(timeline)
            {
                self.select_database(&database.name);
            }
        }
        if let Some(pool) = self.pool.clone() {
            let changes = source.list_database_changes(&previous).into_iter();
            for database in
                changes.filter_map(|(_, entry)| entry.filter(|entry| entry.is_in_pool(&pool)))
            {
                self.select_current_timeline(&database.name);
            }
        }
    }

    /// Returns whether the next batch is [`Catalog::to_snapshot`] of the source.
    pub fn is_snapshot_due(&self) -> bool {
        let is_unrestricted = self.selection.is_none() && self.tenant.is_none();
        is_unrestricted && self.unsent.is_empty() && self.sent.version == CatalogVersion(0)
    }

    /// Returns whether the view is the whole source, and the client has not received that yet.
    pub fn is_source_unsent(&self) -> bool {
        self.selection.is_none() && self.tenant.is_none() && self.sent.get_timeline_count() == 0
    }

    /// Replaces [`Self::take_batch`] for a caller that sends a snapshot of the result.
    pub fn take_source(&mut self) -> Catalog {
        assert!(self.is_source_unsent());
        self.unsent.clear();
        self.sent = self.visible.clone();
        self.sent.clone()
    }

    /// Returns the difference from the batches taken before. Without `is_required`, it returns
    /// `None` if only the version has changed.
    pub fn take_batch(&mut self, is_required: bool) -> Option<Batch> {
        let mut batch = self.visible.compute_batch(&self.sent);
        for timeline in std::mem::take(&mut self.unsent) {
            match self.source.get_timeline(timeline) {
                Some(spec) => batch.timelines.push(spec),
                None => batch.removed_timelines.push(timeline),
            }
        }
        (is_required || !batch.is_empty()).then(|| {
            self.sent = self.visible.clone();
            batch
        })
    }

    fn is_visible(&self, catalog: &Catalog, timeline: TimelineId) -> bool {
        let spec = catalog.get_timeline(timeline);
        spec.is_some_and(|spec| self.tenant.is_none_or(|tenant| tenant == spec.tenant))
    }

    /// A tombstone without a tenant is hidden from all tenants, as an archived one is.
    fn is_deletion_visible(&self, timeline: TimelineId) -> bool {
        let source = &self.source;
        let Some(tenant) = self.tenant else {
            return source.is_deleted(timeline) || source.is_lineage_gap(timeline);
        };
        source.tombstones.get(&timeline) == Some(&self.tenant)
            || source.is_lineage_gap(timeline)
                && source
                    .iter_lineage(timeline)
                    .any(|spec| spec.tenant == tenant)
    }

    /// Adds `timeline` or its tombstone to the next batch, and returns false if it has neither.
    fn report_timeline(&mut self, timeline: TimelineId, was_visible: bool) -> bool {
        let source = &self.source;
        // The tombstone of a timeline that was visible may already be archived.
        let is_known =
            self.is_visible(source, timeline) || was_visible || self.is_deletion_visible(timeline);
        if is_known {
            self.unsent.insert(timeline);
            self.visible.tables.copy_timeline(&source.tables, timeline);
            self.deselect_absent_timeline(timeline);
        }
        is_known
    }
}

/// Returns a lower bound on the timelines in which two catalogs differ.
fn estimate_changes(catalog: &Catalog, other: &Catalog) -> usize {
    catalog
        .get_timeline_count()
        .abs_diff(other.get_timeline_count())
}

#[cfg(test)]
mod tests {
    use walbroker_core::NodeId;

    use super::*;
    use crate::testing::{build_catalog, create_timelines};
    use crate::{Change, ConsumerSpec, TimelineRequest};

    fn create_timeline(catalog: &mut Catalog, id: u128, tenant: u32, consumer: u32) {
        let request = TimelineRequest {
            tenant: TenantId(tenant),
            consumer: Some(ConsumerSpec::External(NodeId(consumer))),
            ..TimelineRequest::new(id.into())
        };
        create_timelines(catalog, &[request]).unwrap();
    }

    /// Returns the ids that the next batch changes and removes.
    fn take_ids(view: &mut CatalogView) -> [Vec<u128>; 2] {
        let batch = view.take_batch(true).unwrap();
        let changed = batch.timelines.iter().map(|spec| spec.id.into());
        [
            changed.collect(),
            batch
                .removed_timelines
                .into_iter()
                .map(Into::into)
                .collect(),
        ]
    }

    #[test]
    fn view_follows_a_consumer_within_its_tenant() {
        let mut catalog = build_catalog(3, 3, 1, 0);
        for (id, tenant, consumer) in [(1, 1, 5000), (2, 1, 5001), (3, 2, 5000)] {
            create_timeline(&mut catalog, id, tenant, consumer);
        }
        let mut view = CatalogView::new(&catalog, Some(TenantId(1)));
        view.select_consumer(NodeId(5000));
        assert_eq!(take_ids(&mut view), [vec![1], vec![]]);
        for (id, tenant, consumer) in [(4, 1, 5000), (5, 1, 5001), (6, 2, 5000)] {
            create_timeline(&mut catalog, id, tenant, consumer);
        }
        let set_consumer = |id: u128, node| Change::SetConsumer {
            timeline: id.into(),
            node: Some(NodeId(node)),
        };
        catalog
            .apply_changes([set_consumer(1, 5001), set_consumer(2, 5000)])
            .unwrap();
        view.advance_source(&catalog);
        assert_eq!(take_ids(&mut view), [vec![1, 2, 4], vec![]]);
        let deletions = (1..=6).map(|id| Change::DeleteTimeline(id.into()));
        catalog.apply_changes(deletions).unwrap();
        view.advance_source(&catalog);
        assert_eq!(take_ids(&mut view), [vec![], vec![1, 2, 4]]);
    }

    #[test]
    fn listing_shows_a_tenant_nothing_of_another() {
        let mut catalog = build_catalog(3, 3, 1, 0);
        for id in 1..=6 {
            create_timeline(&mut catalog, id, id as u32 % 2, 5000);
        }
        let build_page = |tenant: Option<u32>| {
            Listing::Page(TimelinePage {
                tenant: tenant.map(TenantId),
                max_count: 2,
                ..TimelinePage::default()
            })
        };
        for (listing, expected, next_id) in [
            (build_page(None), vec![1, 3], Some(5.into())),
            (build_page(Some(0)), vec![], None),
            (Listing::UpTo(2), vec![], None),
            (Listing::UpTo(3), vec![1, 3, 5], None),
            (Listing::Summary, vec![1, 3, 5], None),
        ] {
            let mut view = CatalogView::new(&catalog, Some(TenantId(1)));
            assert_eq!(view.select_listing(listing), next_id);
            assert_eq!(view.has_all_timelines(), expected.len() == 3);
            assert_eq!(take_ids(&mut view), [expected, vec![]]);
        }
    }

    #[test]
    fn view_shows_a_consumer_change_that_leaves_the_timeline_equal() {
        let (mut catalog, timeline) = (build_catalog(3, 3, 1, 0), 1.into());
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(timeline)
        };
        create_timelines(&mut catalog, &[request]).unwrap();
        let mut view = CatalogView::new(&catalog, Some(request.tenant));
        view.select_timeline(timeline);
        let first_batch = view.take_batch(true).unwrap();
        for node in [Some(NodeId(5000)), None] {
            let change = Change::SetConsumer { timeline, node };
            catalog.apply_changes([change]).unwrap();
        }
        view.advance_source(&catalog);
        let mut visible = Catalog::new(catalog.get_cluster_id());
        let batches = [first_batch, view.take_batch(false).unwrap()];
        visible.apply_batches(&batches).unwrap();
        let expected = Some(catalog.get_version());
        assert_eq!(visible.get_consumer_version(timeline), expected);
    }
}
