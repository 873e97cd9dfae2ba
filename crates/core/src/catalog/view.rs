//! The part of the catalog that one client has asked for and may see.

use rustc_hash::FxHashSet;

use super::{Batch, Catalog};
use crate::{TenantId, TimelineId};

/// Follows the whole catalog on behalf of one client, at a cost that depends only on the changes.
#[derive(Clone, Debug)]
pub struct CatalogView {
    /// `None` permits every tenant.
    tenant: Option<TenantId>,
    /// `None` selects every timeline.
    selection: Option<FxHashSet<TimelineId>>,
    source: Catalog,
    visible: Catalog,
    /// What the batches taken so far add up to.
    sent: Catalog,
}

impl CatalogView {
    /// Creates a view of `source` without timelines. `source` holds every timeline.
    pub fn new(source: &Catalog, tenant: Option<TenantId>) -> Self {
        let mut view = Self {
            tenant,
            selection: Some(FxHashSet::default()),
            source: source.clone(),
            visible: Catalog::new(source.cluster),
            sent: Catalog::default(),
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
        (self.visible.get_timeline_count()).abs_diff(self.sent.get_timeline_count())
    }

    /// Selects `timeline`, and returns whether the view shows it or its tombstone.
    pub fn select_timeline(&mut self, timeline: TimelineId) -> bool {
        if let Some(selection) = &mut self.selection {
            selection.insert(timeline);
        }
        self.copy_timeline(timeline);
        self.visible.get_timeline(timeline).is_some() || self.visible.is_deleted(timeline)
    }

    /// Stops waiting for `timeline`, unless it has appeared.
    pub fn deselect_absent_timeline(&mut self, timeline: TimelineId) {
        if let Some(selection) = &mut self.selection
            && self.visible.get_timeline(timeline).is_none()
        {
            selection.remove(&timeline);
        }
    }

    /// Selects every present and future timeline.
    pub fn select_all_timelines(&mut self) {
        if self.selection.take().is_none() {
            return;
        }
        let source = self.source.clone();
        match self.tenant {
            None => self.visible = source,
            Some(tenant) => {
                for spec in source.iter_timelines().filter(|spec| spec.tenant == tenant) {
                    self.copy_timeline(spec.id);
                }
            }
        }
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
        visible.extension.copy_fleet(&source.extension);
        let changed = source.iter_timeline_changes(&previous).map(|(id, _)| id);
        for timeline in changed.chain(source.extension.list_changed_timelines(&previous.extension))
        {
            let is_selected = match &self.selection {
                Some(selection) => selection.contains(&timeline),
                // A tombstone has no tenant, so only the deletion of a visible timeline is shown.
                None => {
                    source.get_timeline(timeline).is_some()
                        || self.visible.get_timeline(timeline).is_some()
                }
            };
            if is_selected {
                self.copy_timeline(timeline);
            }
        }
    }

    /// Returns the difference from the batches taken before. Without `is_required`, it returns
    /// `None` if only the version has changed.
    pub fn take_batch(&mut self, is_required: bool) -> Option<Batch> {
        let batch = self.visible.compute_batch(&self.sent);
        (is_required || !batch.is_empty()).then(|| {
            self.sent = self.visible.clone();
            batch
        })
    }

    fn copy_timeline(&mut self, timeline: TimelineId) {
        match self.source.get_timeline(timeline) {
            Some(spec) if self.tenant.is_none_or(|tenant| tenant == spec.tenant) => {
                self.visible.put_timeline(*spec);
                (self.visible.extension).copy_timeline(&self.source.extension, timeline);
            }
            // The tombstone of a visible timeline may already be archived.
            None if self.source.is_deleted(timeline)
                || self.source.is_lineage_gap(timeline)
                || self.visible.get_timeline(timeline).is_some() =>
            {
                self.visible.put_tombstone(timeline);
                self.deselect_absent_timeline(timeline);
            }
            _ => {}
        }
    }
}
