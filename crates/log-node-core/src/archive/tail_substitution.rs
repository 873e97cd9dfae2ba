//! Redirects the extents of lost tail objects to older objects that a restored store has.
//!
//! A rewrite or a merge moves old bytes to a new object, so a backup can hold the bytes of an extent
//! without its object.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use walbroker_core::storage::{StoredState, TailId, TailIndex};
use walbroker_core::{Lsn, TimelineId};

use crate::MetadataError;
use crate::lifecycle::metadata::{ReplicaMetadata, TailExtent, decode_metadata, encode_metadata};

/// Which of one node's tail objects are lost, and what its stored objects hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TailSubstitution {
    lost_tails: BTreeSet<TailId>,
    sources: BTreeMap<TimelineId, Vec<TailExtent>>,
}

impl TailSubstitution {
    /// Creates a substitution without sources, which changes nothing.
    pub fn new(lost_tails: BTreeSet<TailId>) -> Self {
        let sources = BTreeMap::new();
        Self {
            lost_tails,
            sources,
        }
    }

    /// Records the extents of `stored` as sources, since objects of version 0.4.0 have no index.
    pub fn from_extents(stored: &StoredState) -> Result<Self, MetadataError> {
        let mut substitution = Self::default();
        for timeline in &stored.timelines {
            let ReplicaMetadata { extents, .. } = decode_metadata(&timeline.metadata)?;
            if !extents.is_empty() {
                substitution.sources.insert(timeline.timeline, extents);
            }
        }
        Ok(substitution)
    }

    /// Offers those sources of `other` that are in the stored objects `tails`.
    pub fn merge_sources(&mut self, other: Self, tails: &BTreeSet<TailId>) {
        for (timeline, mut extents) in other.sources {
            extents.retain(|extent| tails.contains(&extent.tail));
            self.sources.entry(timeline).or_default().extend(extents);
        }
    }

    /// Returns the payload size of each object that is a source.
    pub fn list_source_sizes(&self) -> BTreeMap<TailId, u64> {
        let extents = self.sources.values().flatten();
        extents
            .map(|extent| (extent.tail, extent.object_bytes))
            .collect()
    }

    /// Offers the bytes of the stored object `tail`.
    pub fn add_source(&mut self, tail: TailId, index: TailIndex) {
        let object_bytes = index.iter().map(|(_, range)| range.end - range.start).sum();
        let mut offset = 0;
        for (timeline, range) in index {
            let extent = TailExtent {
                tail,
                object_bytes,
                offset,
                range,
            };
            offset += extent.get_byte_count();
            if let Some(timeline) = timeline {
                self.sources.entry(timeline).or_default().push(extent);
            }
        }
    }

    /// Returns the parts of sources that make up `range` of `timeline`, unless they lack a byte.
    pub fn locate_range(
        &self,
        timeline: TimelineId,
        mut range: Range<Lsn>,
    ) -> Option<Vec<(TailId, Range<u64>)>> {
        let (sources, mut parts) = (self.sources.get(&timeline)?, Vec::new());
        while !range.is_empty() {
            let source = find_source(sources, range.start)?;
            let end_lsn = source.range.end.min(range.end);
            let get_offset = |lsn: Lsn| source.offset + (lsn - source.range.start);
            parts.push((source.tail, get_offset(range.start)..get_offset(end_lsn)));
            range.start = end_lsn;
        }
        Some(parts)
    }

    /// Replaces each part of a lost extent that a source holds. The other parts stay lost.
    pub fn replace_extents(&self, stored: &mut StoredState) -> Result<(), MetadataError> {
        for timeline in &mut stored.timelines {
            let Some(sources) = self.sources.get(&timeline.timeline) else {
                continue;
            };
            let mut metadata: ReplicaMetadata = decode_metadata(&timeline.metadata)?;
            for extent in std::mem::take(&mut metadata.extents) {
                if self.lost_tails.contains(&extent.tail) {
                    metadata.extents.extend(split_extent(&extent, sources))
                } else {
                    metadata.extents.push(extent)
                }
            }
            timeline.metadata = encode_metadata(&metadata);
        }
        Ok(())
    }
}

/// Returns the source that holds the most bytes from `lsn`.
fn find_source(sources: &[TailExtent], lsn: Lsn) -> Option<&TailExtent> {
    let candidates = sources.iter().filter(|source| source.range.contains(&lsn));
    candidates.max_by_key(|source| source.range.end)
}

/// Covers the range of `lost` with parts of `sources`, and with its own parts where they have none.
fn split_extent(lost: &TailExtent, sources: &[TailExtent]) -> Vec<TailExtent> {
    let (mut lsn, mut parts) = (lost.range.start, Vec::new());
    while lsn < lost.range.end {
        let (origin, end_lsn) = match find_source(sources, lsn) {
            Some(source) => (source, source.range.end.min(lost.range.end)),
            None => {
                let start_lsns = sources.iter().map(|source| source.range.start);
                (
                    lost,
                    start_lsns
                        .filter(|&start| start > lsn)
                        .fold(lost.range.end, Lsn::min),
                )
            }
        };
        parts.push(TailExtent {
            offset: origin.offset + (lsn - origin.range.start),
            range: lsn..end_lsn,
            ..*origin
        });
        lsn = end_lsn;
    }
    parts
}

#[cfg(test)]
mod tests {
    use walbroker_core::Generation;

    use super::*;

    #[test]
    fn lost_extent_keeps_only_the_parts_that_no_source_holds() {
        let build_id = |sequence| TailId {
            generation: Generation(1),
            boot_count: 0,
            sequence,
        };
        let (timeline, mut substitution) = (TimelineId::from(1), TailSubstitution::default());
        substitution.add_source(
            build_id(1),
            vec![(None, Lsn(0)..Lsn(7)), (Some(timeline), Lsn(5)..Lsn(20))],
        );
        substitution.add_source(build_id(2), vec![(Some(timeline), Lsn(15)..Lsn(30))]);
        substitution.add_source(build_id(3), vec![(Some(timeline), Lsn(40)..Lsn(60))]);
        let lost = TailExtent {
            tail: build_id(9),
            object_bytes: 500,
            offset: 100,
            range: Lsn(10)..Lsn(50),
        };
        let parts = split_extent(&lost, &substitution.sources[&timeline]);
        let describe_part = |part: &TailExtent| {
            (
                part.tail.sequence,
                part.object_bytes,
                part.offset,
                part.range.end.0,
            )
        };
        assert_eq!(
            Vec::from_iter(parts.iter().map(describe_part)),
            [
                (1, 22, 12, 20),
                (2, 15, 5, 30),
                (9, 500, 120, 40),
                (3, 20, 0, 50)
            ]
        );
    }
}
