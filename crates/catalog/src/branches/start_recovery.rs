//! Moves the first readable LSN of a timeline with pages to a snapshot that a restored store has, within
//! what its branches pin.

use walbroker_core::{Lsn, TimelineId};

use crate::{Batch, Catalog, CatalogError, TimelineSpec};

impl Catalog {
    /// Iterates in id order over the timelines whose `archive_start_lsn` has changed since their creation.
    pub fn iter_expired_timelines(&self) -> impl Iterator<Item = TimelineSpec> {
        (self.tables.archive_starts.keys()).filter_map(|&timeline| self.get_timeline(timeline))
    }

    /// Returns the highest `archive_start_lsn` that a recovery may give `spec`: that of `known`, the lost
    /// history, as far as the branches of this catalog permit. Only an own byte can precede its snapshot.
    pub fn find_recovered_expiry(&self, spec: &TimelineSpec, known: &Self) -> Lsn {
        let (start_lsn, lsn) = (
            self.get_archive_start_lsn(spec),
            known.get_archive_start_lsn(spec),
        );
        let pin = self.find_lowest_pin(spec.id);
        let lsn = pin.map_or(lsn, |(pinned_lsn, _)| lsn.min(pinned_lsn));
        if lsn > spec.start_lsn {
            lsn.max(start_lsn)
        } else {
            start_lsn
        }
    }

    /// Returns the next batch of a recovery, which sets the `archive_start_lsn` of each of `starts`.
    pub fn plan_start_recovery(&self, starts: &[(TimelineId, Lsn)]) -> Result<Batch, CatalogError> {
        let mut next = self.build_next_version([])?;
        for &(timeline, lsn) in starts {
            let spec = self.require_timeline(timeline)?;
            next.tables.archive_starts.remove(&timeline);
            if lsn != next.get_archive_start_lsn(&spec) {
                next.tables.archive_starts.insert(timeline, lsn);
            }
        }
        next.rebuild_pins();
        Ok(Batch {
            content_version: Some(self.get_content_version()),
            ..next.compute_batch(self)
        })
    }
}
