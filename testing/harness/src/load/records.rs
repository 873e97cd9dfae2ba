//! Generates records, which are incompressible unless their class says otherwise.
//!
//! A record is a function of its LSN and of a seed that differs for each opening of a timeline. The
//! history therefore needs no payload, and the bytes of two writers at one LSN never agree.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use walbroker_core::Lsn;
use walbroker_page_core::{self as page, PAGE_SIZE, RECORD_OVERHEAD_BYTES};

use super::plan::mix_seed;
use super::{Plan, TimelinePlan};
use crate::scenario::TimelineClass;

/// The smallest record, framing included.
pub const MIN_RECORD_BYTES: u64 = RECORD_OVERHEAD_BYTES as u64 + 8;

/// The largest record. It exceeds the chunk size of the protocol, so that records can be torn.
pub const MAX_RECORD_BYTES: u64 = 4 << 20;

const PREFILL_RECORD_BYTES: u64 = 256 << 10;

/// The records of one opening of a timeline.
#[derive(Clone, Copy)]
pub(crate) struct RecordGenerator<'a> {
    pub(super) class: &'a TimelineClass,
    prefill_lsn: Lsn,
    pub(super) content_seed: u64,
}

impl<'a> RecordGenerator<'a> {
    pub(crate) fn new(plan: &'a Plan, timeline: &TimelinePlan, content_seed: u64) -> Self {
        Self {
            class: plan.get_class(timeline),
            prefill_lsn: timeline.prefill_lsn,
            content_seed,
        }
    }

    /// Returns the end of the record at `lsn`, or `None` if the log has reached its `log_size`.
    pub(crate) fn get_record_end(&self, lsn: Lsn) -> Option<Lsn> {
        let byte_count = match self.prefill_lsn - lsn {
            0 => self.draw_size(lsn),
            missing_bytes => missing_bytes.clamp(MIN_RECORD_BYTES, PREFILL_RECORD_BYTES),
        };
        let limit = Lsn(self.class.log_size.map_or(u64::MAX, |size| size.0));
        if lsn + byte_count + MIN_RECORD_BYTES <= limit {
            Some(lsn + byte_count)
        } else {
            (lsn + MIN_RECORD_BYTES <= limit).then_some(limit)
        }
    }

    fn draw_size(&self, lsn: Lsn) -> u64 {
        let sizes = &self.class.record_sizes;
        let total_weight: u64 = sizes.iter().map(|entry| u64::from(entry.weight)).sum();
        let point = mix_seed(!self.content_seed, lsn.0) % total_weight;
        let mut cumulative_weight = 0;
        let entry = sizes.iter().find(|entry| {
            cumulative_weight += u64::from(entry.weight);
            point < cumulative_weight
        });
        entry.expect("point is below total_weight").size.0
    }

    /// Splits the record in `range` into frames of nearly equal size.
    pub(crate) fn iter_frames(&self, range: Range<Lsn>) -> impl Iterator<Item = Frame> + use<> {
        let byte_count = range.end - range.start;
        let frame_count = byte_count.div_ceil(page::MAX_RECORD_BYTES as u64);
        let page_count = if range.start < self.prefill_lsn {
            0
        } else {
            self.class.pages
        };
        let (content_seed, is_compressible) = (self.content_seed, self.class.compressible);
        (0..frame_count).map(move |index| {
            let lsn = range.start + byte_count * index / frame_count;
            let end_lsn = range.start + byte_count * (index + 1) / frame_count;
            Frame {
                lsn,
                end_lsn,
                seed: mix_seed(content_seed, lsn.0),
                page_count,
                is_compressible,
            }
        })
    }
}

/// One page update or filler inside a record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Frame {
    pub(crate) lsn: Lsn,
    pub(crate) end_lsn: Lsn,
    seed: u64,
    page_count: u32,
    is_compressible: bool,
}

impl Frame {
    /// Returns the page that the frame updates, or `None` for a filler.
    pub(crate) fn get_page_number(&self) -> Option<u32> {
        (self.seed as u32).checked_rem(self.page_count)
    }

    /// Writes the frame's data at its offset in `page`, and returns the range written.
    pub(crate) fn write_data(&self, page: &mut [u8; PAGE_SIZE]) -> Range<usize> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        let byte_count = (self.end_lsn - self.lsn) as usize - RECORD_OVERHEAD_BYTES;
        let offset = random.random_range(0..=PAGE_SIZE - byte_count);
        let data = &mut page[offset..offset + byte_count];
        random.fill_bytes(data);
        if self.is_compressible {
            data.iter_mut().for_each(|byte| *byte &= 3);
        }
        offset..offset + byte_count
    }

    /// Appends the frame to `output`. It overwrites part of `scratch`.
    pub(crate) fn encode_into(&self, scratch: &mut [u8; PAGE_SIZE], output: &mut Vec<u8>) {
        let range = self.write_data(scratch);
        let (offset, data) = (range.start as u16, &scratch[range]);
        let record = match self.get_page_number() {
            Some(page_number) => page::Record::Update {
                page_number,
                offset,
                data,
            },
            None => page::Record::Filler { data },
        };
        record
            .encode_into(output)
            .expect("the data lies inside a page");
    }
}

/// Returns what the branch `number` appends in `range`. No two branches agree on it. With a `page_count`,
/// it is a part of a sequence of updates, which forks and appends split at any byte.
pub(crate) fn generate_branch_bytes(number: u32, page_count: u32, range: Range<Lsn>) -> Vec<u8> {
    const RECORD_BYTES: u64 = 100;
    let generate_bytes =
        |lsns: Range<u64>| Vec::from_iter(lsns.map(|lsn| mix_seed(number.into(), lsn) as u8));
    if page_count == 0 {
        return generate_bytes(range.start.0..range.end.0);
    }
    let (first_index, mut log) = (range.start.0 / RECORD_BYTES, Vec::new());
    for index in first_index..range.end.0.div_ceil(RECORD_BYTES) {
        let (lsn, seed) = (index * RECORD_BYTES, mix_seed((!number).into(), index));
        let record = page::Record::Update {
            page_number: seed as u32 % page_count,
            offset: ((seed >> 32) % (PAGE_SIZE as u64 - RECORD_BYTES)) as u16,
            data: &generate_bytes(lsn + RECORD_OVERHEAD_BYTES as u64..lsn + RECORD_BYTES),
        };
        (record.encode_into(&mut log)).expect("the data lies inside a page");
    }
    log[(range.start.0 % RECORD_BYTES) as usize..][..(range.end - range.start) as usize].to_vec()
}
