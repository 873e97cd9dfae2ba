//! Which stored objects and which log give the pages of a timeline at a past LSN.
//!
//! A page at an LSN is the [snapshot](Layer::is_snapshot) at the first readable LSN, or zeros if no log has
//! expired, overwritten by the records since. **A page server's timeline expires only up to a stored
//! snapshot,** so that holds for every retained LSN. All other layers are caches of the log. A branch is in
//! its parent's shard, and shares the layers below its fork. See `journal/past-pages.md`.

#[cfg(test)]
mod tests;

use std::ops::Range;

use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};

use crate::{DeltaMerger, MAX_RECORD_BYTES, PageChanges, Record, RecordDecoder};

/// A layer above the smallest size merges this many. A read thus needs at most 14 layers of each size.
const LAYER_FANOUT: u64 = 8;

/// The page changes of the records that end in `start_lsn + 1..=end_lsn`. These fields fix its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Layer {
    /// The timeline that has written the last byte: see [`Catalog::find_author`].
    pub timeline: TimelineId,
    /// `None` includes all earlier records.
    pub start_lsn: Option<Lsn>,
    pub end_lsn: Lsn,
}

impl Layer {
    /// Returns whether it has every page at `end_lsn`, which expired log cannot rebuild.
    pub fn is_snapshot(&self) -> bool {
        self.start_lsn.is_none()
    }

    /// Returns whether no timeline of `catalog`, or of a later one, reads it. `catalog` knows whether
    /// [`Self::timeline`] is deleted.
    pub fn is_unused(&self, catalog: &Catalog) -> bool {
        let first_lsn = self.start_lsn.unwrap_or(self.end_lsn);
        if let Some(spec) = catalog.get_timeline(self.timeline) {
            return first_lsn < catalog.get_archive_start_lsn(&spec);
        }
        match catalog.get_retained_log(self.timeline) {
            Some(log) => first_lsn < log.range.start || self.end_lsn > log.range.end,
            None => catalog.is_deleted(self.timeline),
        }
    }
}

/// What a [`Layer`] is built from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LayerSource {
    Log(Range<Lsn>),
    /// Oldest first.
    Layers(Vec<Layer>),
}

/// The content of the pages at one LSN: zeros, overwritten by `layers` and then by the records of `tail`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadPlan {
    /// Oldest first.
    pub layers: Vec<Layer>,
    /// Shorter than the smallest aligned layer.
    pub tail: Range<Lsn>,
}

/// The pages below the changes that a branch's own replay holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InheritedPages {
    pub lsn: Lsn,
    /// If the fork lies inside a record, the replay skips that record, and it ends in this range. The range's
    /// other records are harmless, because the branch's own changes repeat them.
    pub split_record_range: Range<Lsn>,
}

/// An LSN whose log has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("LSN {lsn} has expired: the first LSN with readable pages is {first_lsn}")]
pub struct ExpiredLsn {
    pub lsn: Lsn,
    pub first_lsn: Lsn,
}

/// The retained history of one timeline.
#[derive(Clone, Copy)]
pub struct PageHistory<'a> {
    pub catalog: &'a Catalog,
    pub spec: &'a TimelineSpec,
    /// The log of the smallest aligned layer, which is [`Self::LAYER_BYTES`] outside tests.
    pub layer_bytes: u64,
}

impl<'a> PageHistory<'a> {
    /// It bounds the memory of one replay, and the log that a read replays beyond its layers.
    pub const LAYER_BYTES: u64 = 16 << 20;

    /// `spec` is in `catalog`.
    pub fn new(catalog: &'a Catalog, spec: &'a TimelineSpec) -> Self {
        Self {
            catalog,
            spec,
            layer_bytes: Self::LAYER_BYTES,
        }
    }

    /// Returns the first LSN with readable pages.
    pub fn get_first_lsn(self) -> Lsn {
        self.catalog.get_archive_start_lsn(self.spec)
    }

    /// Fails unless the pages at `lsn` are retained.
    pub fn require_retained(self, lsn: Lsn) -> Result<(), ExpiredLsn> {
        let first_lsn = self.get_first_lsn();
        (lsn >= first_lsn)
            .then_some(())
            .ok_or(ExpiredLsn { lsn, first_lsn })
    }

    /// Returns the layer of the records that end above `start_lsn`, up to `end_lsn`.
    pub fn locate_layer(self, start_lsn: Option<Lsn>, end_lsn: Lsn) -> Layer {
        Layer {
            timeline: self.catalog.find_author(self.spec.id, end_lsn),
            start_lsn,
            end_lsn,
        }
    }

    /// Returns the snapshot that replaces the expired log, if there is any.
    pub fn find_snapshot(self) -> Option<Layer> {
        (self.catalog.has_expired_log(self.spec))
            .then(|| self.locate_layer(None, self.get_first_lsn()))
    }

    /// Returns whether this timeline's log continues that of `snapshot` up to `lsn`. Only then does it repeat
    /// the later records that an inexact snapshot has.
    pub fn shares_log(self, snapshot: Layer, lsn: Lsn) -> bool {
        self.catalog.find_author(self.spec.id, lsn) == snapshot.timeline
    }

    /// Returns what lies below the timeline's own changes up to `lsn`, or `None` if that is zeros.
    pub fn find_inherited_pages(self, lsn: Lsn) -> Option<InheritedPages> {
        let fork_lsn = self.catalog.get_branch(self.spec.id)?.fork_lsn;
        // Once the fork has expired, the own changes repeat a part of the snapshot.
        let base_lsn = fork_lsn.max(self.get_first_lsn());
        let end_lsn = lsn.min(fork_lsn + MAX_RECORD_BYTES as u64);
        Some(InheritedPages {
            lsn: base_lsn,
            split_record_range: base_lsn..end_lsn.max(base_lsn),
        })
    }

    /// Covers the log up to the retained `lsn` with the fewest aligned layers.
    pub fn plan_read(self, lsn: Lsn) -> ReadPlan {
        let tail_lsn = Lsn(lsn.0 - lsn.0 % self.layer_bytes).max(self.get_first_lsn());
        let mut layers = Vec::from_iter(self.find_snapshot());
        let mut start_lsn = self.get_first_lsn();
        while start_lsn < tail_lsn {
            let is_aligned =
                |bytes: &u64| start_lsn.0.is_multiple_of(*bytes) && *bytes <= tail_lsn - start_lsn;
            let get_next = |bytes: &u64| bytes.checked_mul(LAYER_FANOUT);
            let sizes = std::iter::successors(Some(self.layer_bytes), get_next);
            let byte_count = sizes.take_while(is_aligned).last();
            let end_lsn =
                start_lsn + byte_count.unwrap_or(self.layer_bytes - start_lsn.0 % self.layer_bytes);
            layers.push(self.locate_layer(Some(start_lsn), end_lsn));
            start_lsn = end_lsn;
        }
        ReadPlan {
            layers,
            tail: tail_lsn..lsn,
        }
    }

    /// Returns `None` for the snapshot of the expired log.
    pub fn plan_layer(self, layer: Layer) -> Option<LayerSource> {
        let Some(start_lsn) = layer.start_lsn else {
            return (layer.end_lsn > self.get_first_lsn()).then(|| {
                let ReadPlan { mut layers, tail } = self.plan_read(layer.end_lsn);
                let tail_layer = self.locate_layer(Some(tail.start), tail.end);
                layers.extend((!tail.is_empty()).then_some(tail_layer));
                LayerSource::Layers(layers)
            });
        };
        let byte_count = layer.end_lsn - start_lsn;
        if byte_count <= self.layer_bytes {
            return Some(LayerSource::Log(start_lsn..layer.end_lsn));
        }
        let get_boundary = |index| start_lsn + index * (byte_count / LAYER_FANOUT);
        let locate_input =
            |index| self.locate_layer(Some(get_boundary(index)), get_boundary(index + 1));
        let inputs = (0..LAYER_FANOUT).map(locate_input);
        Some(LayerSource::Layers(inputs.collect()))
    }

    /// Returns where to start decoding, so as to find every record that ends above `lsn`. A decoder needs
    /// no earlier state, except at [`Self::find_snapshot`], which holds it.
    pub fn find_decoder_start(self, lsn: Lsn) -> Lsn {
        Lsn(lsn.0.saturating_sub(MAX_RECORD_BYTES as u64)).max(self.get_first_lsn())
    }
}

/// Collects the changes of the records that end in one range of a log.
#[derive(Debug)]
pub struct RangeReplay {
    pub decoder: RecordDecoder,
    pub pages: PageChanges,
    lsn: Lsn,
    start_lsn: Lsn,
    only_page: Option<u32>,
}

impl RangeReplay {
    /// `decoder` continues at `lsn`, from [`PageHistory::find_decoder_start`] of `start_lsn`. With `only_page`,
    /// other pages are ignored.
    pub fn new(decoder: RecordDecoder, lsn: Lsn, start_lsn: Lsn, only_page: Option<u32>) -> Self {
        Self {
            decoder,
            pages: PageChanges::default(),
            lsn,
            start_lsn,
            only_page,
        }
    }

    /// Applies the next bytes.
    pub fn apply_chunk(&mut self, chunk: &[u8]) {
        self.decoder.decode_chunk(chunk, |record, end_offset| {
            let end_lsn = self.lsn + end_offset as u64;
            if let Record::Update {
                page_number,
                offset,
                data,
            } = record
                && end_lsn > self.start_lsn
                && self.only_page.is_none_or(|page| page == page_number)
            {
                self.pages.push_patch(page_number, offset, data, end_lsn);
            }
        });
        self.lsn = self.lsn + chunk.len() as u64;
    }

    /// Returns the encoded changes of one page, without overwritten bytes.
    pub fn build_delta(&self, page_number: u32) -> Vec<u8> {
        let mut delta = Vec::new();
        self.pages.copy_delta(page_number, &mut delta);
        compact_delta(&delta)
    }
}

/// Returns `delta` without overwritten bytes.
pub fn compact_delta(delta: &[u8]) -> Vec<u8> {
    let mut merged = Vec::new();
    DeltaMerger::default().merge_deltas([delta].into_iter(), &mut merged);
    merged
}
