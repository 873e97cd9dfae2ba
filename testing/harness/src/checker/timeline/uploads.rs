//! Upload: each complete segment is stored in time, with one content.

use std::ops::Range;

use walbroker_core::{Lsn, SegmentIndex};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::tally::{Count, Delay};
use crate::checker::windows::iter_uncovered;
use crate::history::Micros;

/// The promised time from a segment's last commit until it is stored.
const MAX_UPLOAD_LAG: Micros = 30_000_000;

impl TimelineCheck<'_> {
    /// Returns the time at which each complete segment was stored.
    pub(super) fn check_uploads(&mut self) -> Vec<Option<Micros>> {
        let segment_count = self.model.end_lsn.0 / self.plan.segment_size.to_bytes();
        let mut store_times = vec![None; segment_count as usize];
        // The store's own record is preferred to what log nodes say about it.
        let creations = match self.run.store {
            Some(_) => self
                .evidence
                .puts
                .iter()
                .filter_map(|put| Some((put.index, put.creation_time?)))
                .collect(),
            None => self.evidence.upload_completions.clone(),
        };
        for (index, time) in creations {
            if let Some(store_time) = store_times.get_mut(index.0 as usize) {
                *store_time = Some(store_time.map_or(time, |earlier: Micros| earlier.min(time)));
            }
        }
        self.check_puts();
        self.check_final_segments(segment_count);
        for (index, store_time) in store_times.iter().enumerate() {
            self.check_upload_lag(index, *store_time);
        }
        store_times
    }

    pub(super) fn get_segment_end(&self, index: usize) -> Lsn {
        Lsn((index as u64 + 1) * self.plan.segment_size.to_bytes())
    }

    fn check_puts(&mut self) {
        for puts in self
            .evidence
            .puts
            .chunk_by(|left, right| left.index == right.index)
        {
            let index = puts[0].index;
            let hashes = puts.iter().filter_map(|put| put.body_hash);
            if hashes.clone().min() != hashes.max() {
                self.add_violation(
                    SegmentConflict,
                    format_args!("the store received two contents for segment {index}"),
                );
            }
            let creation_times = puts.iter().filter_map(|put| put.creation_time);
            if creation_times
                .filter(|&time| {
                    self.evidence
                        .deletion_time
                        .is_none_or(|deletion_time| time < deletion_time)
                        && !self.was_deleted(index, time)
                })
                .count()
                > 1
            {
                self.add_violation(
                    SegmentConflict,
                    format_args!("segment {index} was created twice"),
                );
            }
            let creation = puts.iter().find(|put| put.creation_time.is_some());
            self.tally.counts[Count::StoredObjectBytes] += creation.map_or(0, |put| put.byte_count);
            self.tally.counts[Count::PutBytes] +=
                puts.iter().map(|put| put.byte_count).sum::<u64>();
        }
    }

    fn check_final_segments(&mut self, segment_count: u64) {
        if self.evidence.deletion_time.is_some() {
            return;
        }
        let segments = &self.evidence.final_segments;
        for &(index, checksum) in segments {
            let range = self.plan.segment_size.get_range(index);
            let (kind, defect) = match checksum {
                None => (Unreadable, "cannot be read"),
                _ if checksum == self.model.compute_checksum(range) => continue,
                _ => (WrongBytes, "differs from the log"),
            };
            self.add_violation(kind, format_args!("the stored segment {index} {defect}"));
        }
        let first_index = self.plan.segment_size.get_index(self.get_final_start_lsn());
        for index in (first_index.0..segment_count).map(SegmentIndex) {
            if segments
                .binary_search_by_key(&index, |segment| segment.0)
                .is_err()
            {
                self.add_violation(
                    SegmentMissing,
                    format_args!("segment {index} is not in the store"),
                );
            }
        }
    }

    fn measure_upload(&mut self, period: &Range<Micros>) {
        self.tally.delays[Delay::UploadLag].add_sample(period.end.saturating_sub(period.start));
        self.tally.counts[Count::UploadedDuringFaults] +=
            u64::from(self.windows.overlaps_active_fault(period));
    }

    /// A segment waits until it is stored or its timeline is deleted.
    fn check_upload_lag(&mut self, index: usize, store_time: Option<Micros>) {
        self.tally.counts[Count::StoredSegments] += u64::from(store_time.is_some());
        let commit_time = self.model.get_commit_time(self.get_segment_end(index));
        let end_time = store_time.or(self.evidence.deletion_time);
        let (Some(commit_time), Some(end_time)) = (commit_time, end_time) else {
            return;
        };
        let period = commit_time..end_time;
        if store_time.is_some() {
            self.measure_upload(&period);
        }
        if commit_time + MAX_UPLOAD_LAG < end_time
            && iter_uncovered(period, self.find_upload_outages()).any(|wait| wait > MAX_UPLOAD_LAG)
        {
            let [start, end] = [commit_time, end_time].map(|time| self.windows.format_time(time));
            self.add_violation(
                LateUpload,
                format_args!("segment {index} waited from {start} until {end}"),
            );
        }
    }
}
