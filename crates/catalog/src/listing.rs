//! The forms in which a client can list timelines without holding all of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use walbroker_core::{NodeId, ShardId, TenantId, TimelineId};

use crate::timeline_table::TimelineCounts;
use crate::{Catalog, TimelineSpec};

/// The limit on a [`TimelinePage`].
pub const MAX_PAGE_TIMELINE_COUNT: usize = 50_000;
/// A summary has this many timelines of excluded nodes, which show what blocks their replacement.
const SAMPLED_TIMELINE_COUNT: usize = 4096;

/// Which of the timelines that a client may see are listed to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Listing {
    /// Every present and future one.
    #[default]
    All,
    /// Like `All` if there are at most this many, and otherwise none.
    UpTo(usize),
    Page(TimelinePage),
    /// The [`CatalogCounts`], the moves in progress, and some timelines of excluded nodes. A tenant
    /// gets `All` instead, because the counts include other tenants.
    Summary,
}

/// The first `max_count` timelines from `first_id` on that pass the filters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimelinePage {
    pub tenant: Option<TenantId>,
    /// A member, the joining node, or the node that acts as the consumer.
    pub node: Option<NodeId>,
    pub first_id: TimelineId,
    pub max_count: usize,
}

/// The numbers of a whole catalog's timelines.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CatalogCounts {
    pub total: usize,
    pub by_replica: BTreeMap<NodeId, usize>,
    pub by_shard: BTreeMap<ShardId, usize>,
}

impl Catalog {
    /// Returns the timelines of `page` in id order, and the first id of the next page if there is one.
    pub fn list_page(&self, page: TimelinePage) -> (Vec<TimelineSpec>, Option<TimelineId>) {
        let mut specs = self.timelines.iter_selected(page.first_id, move |row| {
            page.tenant.is_none_or(|tenant| row.get_tenant() == tenant)
                && page.node.is_none_or(|node| {
                    row.has_replica(node)
                        || self.get_consumer_node(row.get_consumer()) == Some(node)
                })
        });
        let listed = specs.by_ref().take(page.max_count).collect();
        (listed, specs.next().map(|spec| spec.id))
    }

    /// Returns the counts of the timelines in scope.
    pub fn export_counts(&self) -> CatalogCounts {
        let counts = self.timelines.get_counts();
        CatalogCounts {
            total: counts.total,
            by_replica: counts.by_replica.clone().into_iter().collect(),
            by_shard: counts.by_shard.clone().into_iter().collect(),
        }
    }

    /// Makes the catalog of a [`Listing::Summary`] report `counts` instead of those of its own timelines.
    pub fn import_counts(&mut self, counts: CatalogCounts) {
        self.imported_counts = Some(Arc::new(TimelineCounts {
            total: counts.total,
            by_replica: counts.by_replica.into_iter().collect(),
            by_shard: counts.by_shard.into_iter().collect(),
            ..TimelineCounts::default()
        }));
    }

    /// Returns the number of timelines that the catalog holds, even after [`Self::import_counts`].
    pub fn count_held_timelines(&self) -> usize {
        self.timelines.get_counts().total
    }

    /// Returns the timelines of a [`Listing::Summary`].
    pub(super) fn list_summary_timelines(&self) -> Vec<TimelineSpec> {
        let nodes = self.iter_nodes().map(|spec| spec.id);
        let excluded =
            Vec::from_iter(nodes.filter(|&node| self.get_quorum_generation(node).is_excluded()));
        let candidates = self.list_move_candidates(&excluded, TimelineId::default());
        let sample = candidates.specs.into_iter().take(SAMPLED_TIMELINE_COUNT);
        sample.chain(self.iter_moving_timelines()).collect()
    }
}
