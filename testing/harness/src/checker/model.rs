//! The log and the pages that a timeline must have, regenerated from its writers' seeds.

use std::ops::Range;

use walbroker_core::{Lsn, Term};
use walbroker_page_core::PAGE_SIZE;

use super::evidence::Opening;
use crate::history::{Micros, compute_checksum};
use crate::load::{Frame, Plan, RecordGenerator, TimelinePlan};

/// A timeline's committed log.
///
/// A writer reports its opening only once the log before it is committed. Each writer's records
/// therefore fill the log from its own opening up to the next one, where the last may be torn.
pub(super) struct LogModel<'a> {
    pub(super) end_lsn: Lsn,
    /// In order of term.
    openings: &'a [Opening],
    /// Each frame ends at the start of the next one at the latest.
    frames: Vec<Frame>,
    scratch: Box<[u8; PAGE_SIZE]>,
    buffer: Vec<u8>,
}

impl<'a> LogModel<'a> {
    pub(super) fn new(
        plan: &Plan,
        timeline: &TimelinePlan,
        openings: &'a [Opening],
        final_lsn: Lsn,
    ) -> Self {
        let mut frames = Vec::new();
        let mut end_lsn = Lsn(0);
        for (index, opening) in openings.iter().enumerate() {
            if opening.lsn != end_lsn {
                break;
            }
            let limit = openings.get(index + 1).map_or(final_lsn, |next| next.lsn);
            let generator = RecordGenerator::new(plan, timeline, opening.content_seed);
            while end_lsn < limit
                && let Some(record_end) = generator.get_record_end(end_lsn)
            {
                frames.extend(
                    generator
                        .iter_frames(end_lsn..record_end)
                        .filter(|frame| frame.lsn < limit),
                );
                end_lsn = record_end.min(limit);
            }
        }
        Self {
            end_lsn,
            openings,
            frames,
            scratch: Box::new([0; PAGE_SIZE]),
            buffer: Vec::new(),
        }
    }

    /// Returns the checksum of the bytes in `range`, or `None` if it extends beyond the log.
    pub(super) fn compute_checksum(&mut self, range: Range<Lsn>) -> Option<u32> {
        self.generate_bytes(range).map(compute_checksum)
    }

    /// Returns the bytes in `range`, or `None` if it extends beyond the log.
    pub(super) fn generate_bytes(&mut self, range: Range<Lsn>) -> Option<&[u8]> {
        if range.is_empty() {
            return (range.end <= self.end_lsn).then_some(&[]);
        } else if range.end > self.end_lsn {
            return None;
        }
        let first_index = self
            .frames
            .partition_point(|frame| frame.lsn <= range.start)
            .saturating_sub(1);
        let frames = &self.frames[first_index..];
        let base_lsn = frames.first().map_or(range.start, |frame| frame.lsn);
        for frame in frames.iter().take_while(|frame| frame.lsn < range.end) {
            self.buffer.truncate((frame.lsn - base_lsn) as usize);
            frame.encode_into(&mut self.scratch, &mut self.buffer);
        }
        Some(&self.buffer[(range.start - base_lsn) as usize..(range.end - base_lsn) as usize])
    }

    /// Returns the number and LSN of each of `pages` whose checksum differs from the model's.
    pub(super) fn find_wrong_pages(&self, mut pages: Vec<(u32, Lsn, u32)>) -> Vec<(u32, Lsn)> {
        pages.sort_unstable();
        let groups = pages.chunk_by(|left, right| left.0 == right.0);
        let checksums = groups.flat_map(|reads| {
            self.compute_page_checksums(reads[0].0, reads.iter().map(|read| read.1))
        });
        (pages.iter().zip(checksums))
            .filter(|(page, expected)| page.2 != *expected)
            .map(|(page, _)| (page.0, page.1))
            .collect()
    }

    /// Returns the checksum of page `page_number` at each of `lsns`, which must be ascending.
    fn compute_page_checksums(
        &self,
        page_number: u32,
        lsns: impl Iterator<Item = Lsn>,
    ) -> Vec<u32> {
        let limits = self
            .frames
            .iter()
            .skip(1)
            .map(|next| next.lsn)
            .chain([self.end_lsn]);
        let mut updates = (self.frames.iter().zip(limits))
            .filter(|(frame, limit)| {
                frame.end_lsn <= *limit && frame.get_page_number() == Some(page_number)
            })
            .peekable();
        let mut page = [0; PAGE_SIZE];
        lsns.map(|lsn| {
            while let Some((frame, _)) = updates.next_if(|(frame, _)| frame.end_lsn <= lsn) {
                frame.write_data(&mut page);
            }
            compute_checksum(&page)
        })
        .collect()
    }

    /// Returns the index of the opening that wrote the byte before `end_lsn`.
    fn find_opening(&self, end_lsn: Lsn) -> Option<usize> {
        self.openings
            .partition_point(|opening| opening.lsn < end_lsn)
            .checked_sub(1)
    }

    /// Returns the first term of the writer of the byte before `end_lsn`.
    pub(super) fn get_term(&self, end_lsn: Lsn) -> Term {
        self.find_opening(end_lsn)
            .map_or(Term(0), |index| self.openings[index].term)
    }

    /// Returns when a writer first knew that the log is committed up to `end_lsn`.
    pub(super) fn get_commit_time(&self, end_lsn: Lsn) -> Option<Micros> {
        let index = self.find_opening(end_lsn)?;
        let acknowledgements = &self.openings[index].acknowledgements;
        let acknowledgement = acknowledgements
            .get(acknowledgements.partition_point(|record| record.end_lsn < end_lsn));
        acknowledgement
            .map(|record| record.time)
            .or(self.openings.get(index + 1).map(|next| next.time))
    }
}
