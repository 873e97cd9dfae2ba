//! Retention: every acknowledged record is in the log, and every read returns the log.

use std::ops::Range;

use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, SegmentSize};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::tally::{Count, Delay};
use crate::history::{Micros, ReadResult};
use crate::load::RecordGenerator;

/// Returns whether a replica has committed, uploaded, checkpointed and trimmed all that it can.
pub(crate) fn is_converged(progress: &Progress, end_lsn: Lsn, segment_size: SegmentSize) -> bool {
    let boundary = Lsn(end_lsn.0 - end_lsn.0 % segment_size.to_bytes());
    progress.is_verified
        && [
            progress.flush_lsn,
            progress.commit_lsn,
            progress.page_durable_lsn,
        ] == [end_lsn; 3]
        && [progress.uploaded_lsn, progress.start_lsn] == [boundary; 2]
}

impl TimelineCheck<'_> {
    pub(super) fn check_openings(&mut self) {
        let openings = &self.evidence.openings;
        for (index, opening) in openings.iter().enumerate() {
            let (term, next) = (opening.term, openings.get(index + 1));
            if next.is_some_and(|next| next.term == term) {
                self.add_violation(WriterConflict, format_args!("two writers won term {term}"));
            }
            let generator = RecordGenerator::new(&self.run.plan, self.plan, opening.content_seed);
            let mut lsn = opening.lsn;
            for record in &opening.acknowledgements {
                if generator.get_record_end(lsn) != Some(record.end_lsn) {
                    self.add_violation(
                        WriterConflict,
                        format_args!(
                            "the record at LSN {lsn} was acknowledged with end_lsn {}",
                            record.end_lsn
                        ),
                    );
                }
                self.measure_commit(record.due_time..record.time, lsn..record.end_lsn);
                lsn = record.end_lsn;
            }
            self.tally.counts[Count::AcknowledgedRecords] += opening.acknowledgements.len() as u64;
            self.tally.counts[Count::AcknowledgedBytes] += lsn - opening.lsn;
            let kept_lsn = next
                .map(|next| next.lsn)
                .or_else(|| self.find_longest_final_log());
            if let Some(kept_lsn) = kept_lsn.filter(|&kept_lsn| kept_lsn < lsn) {
                self.add_violation(RecordLost, format_args!("term {term} committed up to LSN {lsn}, but the log keeps it only up to {kept_lsn}"));
            }
        }
    }

    /// Returns the highest flush LSN after the run, if every replica has reported it.
    fn find_longest_final_log(&self) -> Option<Lsn> {
        let replicas = &self.evidence.final_replicas;
        let flush_lsns = replicas
            .iter()
            .map(|(_, progress)| progress.unwrap_or_default().flush_lsn);
        flush_lsns
            .max()
            .filter(|_| replicas.len() >= 3 && self.evidence.deletion_time.is_none())
    }

    fn measure_commit(&mut self, period: Range<Micros>, range: Range<Lsn>) {
        if let Some(tally) = self.get_class_tally(period.start) {
            tally.commit_latencies.add_sample(period.end - period.start);
        }
        if let Some(tally) = self.get_class_tally(period.end) {
            tally.record_count += 1;
            tally.byte_count += range.end - range.start;
        }
        if self.windows.traffic.contains(&period.end) {
            self.tally.counts[Count::AcknowledgedBytesInTraffic] += range.end - range.start;
        }
        let class = self.run.plan.get_class(self.plan);
        // The wait of an idle timeline includes an election, and that of a throttled one is intended.
        let is_throttled = class.allow_refusal || class.allow_overflow;
        let delays = if class.creation.is_some() {
            (range.start == Lsn(0)).then_some([Delay::Creation, Delay::CreationInFaults])
        } else {
            (!class.idle && !is_throttled).then_some([Delay::Commit, Delay::CommitInFaults])
        };
        if let Some(delays) = delays.filter(|_| self.windows.measured.contains(&period.start)) {
            let delay = delays[usize::from(self.windows.overlaps_fault(&period))];
            self.tally.delays[delay].add_sample(period.end - period.start);
        }
    }

    pub(super) fn check_reads(&mut self) {
        let mut pages = Vec::new();
        let reads = self.evidence.reads.iter().map(|entry| (entry, false));
        let probes = self.evidence.probes.iter().map(|entry| (entry, true));
        for ((time, read), is_probe) in reads.chain(probes) {
            let period = time.saturating_sub(read.latency)..*time;
            let (count, delay) = match read.result {
                ReadResult::Log {
                    lsn,
                    byte_count,
                    checksum,
                } => {
                    if self.model.compute_checksum(lsn..lsn + byte_count) != Some(checksum) {
                        self.add_violation(
                            WrongBytes,
                            format_args!(
                                "a read of {byte_count} bytes at LSN {lsn} differs from the log"
                            ),
                        );
                    }
                    (Count::LogReads, Delay::LogRead)
                }
                ReadResult::Page {
                    page_number,
                    min_lsn,
                    lsn,
                    checksum,
                } => {
                    if !(min_lsn..=self.model.end_lsn).contains(&lsn) {
                        self.add_violation(WrongPage, format_args!("page {page_number} with min_lsn {min_lsn} was returned at LSN {lsn}"));
                    }
                    pages.push((page_number, lsn, checksum));
                    (Count::PageReads, Delay::PageRead)
                }
                ReadResult::WrongLength {
                    lsn,
                    byte_count,
                    requested_byte_count,
                } => {
                    self.add_violation(WrongBytes, format_args!("a read of {requested_byte_count} bytes at LSN {lsn} returned {byte_count} and no error"));
                    continue;
                }
                ReadResult::Expired { lsn, start_lsn } => {
                    if start_lsn <= lsn {
                        self.add_violation(
                            Unreadable,
                            format_args!("a read at LSN {lsn} was refused as below {start_lsn}"),
                        );
                    }
                    continue;
                }
                ReadResult::Failed(ref error) | ReadResult::PageFailed(ref error) => {
                    self.check_failed_read(period, read, error);
                    continue;
                }
            };
            self.tally.counts[count] += 1;
            if !read.is_final
                && !is_probe
                && self.windows.measured.contains(&period.start)
                && !self.windows.overlaps_fault(&period)
            {
                self.tally.delays[delay].add_sample(read.latency);
            }
        }
        for (page_number, lsn) in self.model.find_wrong_pages(pages) {
            self.add_violation(
                WrongPage,
                format_args!("page {page_number} at LSN {lsn} differs from the model"),
            );
        }
    }

    pub(super) fn check_final_state(&mut self) {
        for (node, alarm) in &self.evidence.alarms {
            self.add_violation(Alarm, format_args!("node {node} raised {alarm}"));
        }
        if self.evidence.deletion_time.is_some() {
            let replica_count = self
                .evidence
                .final_replicas
                .iter()
                .filter(|(_, progress)| progress.is_some())
                .count();
            let segment_count = self.evidence.final_segments.len();
            if replica_count + segment_count > 0 {
                self.add_violation(
                    DeletionIncomplete,
                    format_args!("{replica_count} replicas and {segment_count} segments remain"),
                );
            }
            return;
        }
        self.check_read_back();
        let end_lsn = self.model.end_lsn;
        if self.evidence.final_replicas.len() < 3 {
            self.add_violation(
                NotConverged,
                format_args!("a replica did not report its final state"),
            );
        }
        for (node, progress) in &self.evidence.final_replicas {
            if !progress
                .is_some_and(|progress| is_converged(&progress, end_lsn, self.plan.segment_size))
            {
                self.add_violation(
                    NotConverged,
                    format_args!("the log ends at LSN {end_lsn}, but node {node} has {progress:?}"),
                );
            }
        }
    }

    fn check_read_back(&mut self) {
        let final_reads = self.evidence.reads.iter().filter(|(_, read)| read.is_final);
        let mut ranges: Vec<_> = final_reads
            .filter_map(|(_, read)| match read.result {
                ReadResult::Log {
                    lsn, byte_count, ..
                } => Some((lsn, lsn + byte_count)),
                _ => None,
            })
            .collect();
        let segments = self
            .evidence
            .final_segments
            .iter()
            .map(|&(index, _)| self.plan.segment_size.get_range(index));
        ranges.extend(segments.map(|range| (range.start, range.end)));
        ranges.sort_unstable();
        let read_lsn = ranges
            .iter()
            .fold(self.get_final_start_lsn(), |read_lsn, &(start, end)| {
                if start <= read_lsn {
                    read_lsn.max(end)
                } else {
                    read_lsn
                }
            });
        if read_lsn < self.model.end_lsn {
            self.add_violation(
                Unreadable,
                format_args!("the read-back lacks the bytes from LSN {read_lsn}"),
            );
        }
    }
}
