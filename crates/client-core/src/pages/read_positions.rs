//! Makes the reads of one reader monotonic, whichever servers answer them.

use rustc_hash::FxHashMap;
use walbroker_catalog::Catalog;
use walbroker_core::{CatalogVersion, Lsn, TimelineId};

/// The highest LSN at which a reader has returned a page of each timeline.
#[derive(Clone, Debug, Default)]
pub struct ReadPositions {
    /// Each LSN, with the latest catalog version that is known to have its timeline.
    positions: FxHashMap<TimelineId, (Lsn, CatalogVersion)>,
}

impl ReadPositions {
    /// Returns the lowest LSN at which the next page of `timeline` may be returned.
    pub fn get_lsn(&self, timeline: TimelineId) -> Lsn {
        self.positions
            .get(&timeline)
            .map_or(Lsn(0), |(lsn, _)| *lsn)
    }

    /// Records a read that was routed by `catalog`. Deleted timelines are dropped once they are the
    /// majority.
    pub fn record_lsn(&mut self, catalog: &Catalog, timeline: TimelineId, lsn: Lsn) {
        let version = catalog.get_version();
        let position = self.positions.entry(timeline).or_default();
        *position = (position.0.max(lsn), position.1.max(version));
        if self.positions.len() > 2 * catalog.get_timeline_count() {
            self.positions.retain(|&timeline, &mut (_, known_version)| {
                known_version >= version || catalog.get_timeline(timeline).is_some()
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::Change;
    use walbroker_catalog::testing::build_catalog;

    use super::*;

    #[test]
    fn position_never_decreases_and_is_dropped_after_a_deletion() {
        let (mut positions, mut catalog) = (ReadPositions::default(), build_catalog(3, 3, 1, 3));
        let timelines = Vec::from_iter(catalog.iter_timelines().map(|spec| spec.id));
        for &timeline in &timelines {
            positions.record_lsn(&catalog, timeline, Lsn(9));
        }
        let deletions = timelines[1..].iter().copied().map(Change::DeleteTimeline);
        catalog.apply_changes(deletions).unwrap();
        positions.record_lsn(&catalog, timelines[0], Lsn(5));
        let lsns = timelines
            .iter()
            .map(|&timeline| positions.get_lsn(timeline));
        assert_eq!(Vec::from_iter(lsns), [Lsn(9), Lsn(0), Lsn(0)]);
    }
}
