//! Branches: each read returns the ancestors' bytes below the forks and the branch's own above, and
//! every branch is readable until its deletion.

use std::fmt;
use std::ops::Range;

use walbroker_core::Lsn;
use walbroker_page_core::{PAGE_SIZE, Record, RecordDecoder};

use super::TimelineCheck;
use crate::checker::ViolationKind::{self, *};
use crate::checker::evidence::TimelineEvidence;
use crate::checker::tally::{Count, Delay};
use crate::history::{BranchStep, Micros, Read, ReadResult, compute_checksum};
use crate::load::generate_branch_bytes;

type Steps = [(Micros, BranchStep)];

/// Returns the parent and the fork.
fn find_origin(steps: &Steps) -> Option<(Option<u32>, Lsn)> {
    match steps.first()?.1 {
        BranchStep::Created {
            parent, fork_lsn, ..
        } => Some((parent, fork_lsn)),
        _ => None,
    }
}

/// Iterates over the LSNs at which the planned timeline itself was branched.
pub(super) fn iter_root_forks(evidence: &TimelineEvidence) -> impl Iterator<Item = Lsn> {
    let origins = evidence
        .branches
        .values()
        .filter_map(|steps| find_origin(steps));
    origins.filter_map(|(parent, fork_lsn)| parent.is_none().then_some(fork_lsn))
}

/// Returns the end of what a branch had inherited or acknowledged before `time`.
fn find_acknowledged_lsn(steps: &Steps, time: Micros) -> Lsn {
    let lsns = steps.iter().filter_map(|(step_time, step)| match *step {
        BranchStep::Created { fork_lsn: lsn, .. } | BranchStep::Acknowledged(lsn) => {
            (*step_time < time).then_some(lsn)
        }
        _ => None,
    });
    lsns.max().unwrap_or_default()
}

/// Decodes the whole `log`, because a branch's first bytes may complete a record of its parent.
fn compute_page_checksum(log: &[u8], expected_number: u32) -> u32 {
    let mut page = [0; PAGE_SIZE];
    RecordDecoder::default().decode_chunk(log, |record, _| {
        if let Record::Update {
            page_number,
            offset,
            data,
        } = record
            && page_number == expected_number
        {
            page[offset.into()..][..data.len()].copy_from_slice(data);
        }
    });
    compute_checksum(&page)
}

impl TimelineCheck<'_> {
    pub(super) fn check_branches(&mut self) {
        for (&number, steps) in &self.evidence.branches {
            let mut held_lsn = None;
            for (time, step) in steps {
                match *step {
                    BranchStep::Created {
                        parent,
                        fork_lsn,
                        requested_lsn,
                        latency,
                    } => {
                        let period = time.saturating_sub(latency)..*time;
                        let is_correct = match requested_lsn {
                            Some(lsn) => lsn == fork_lsn,
                            None => !self.was_exceeded(parent, fork_lsn, period.start),
                        };
                        if !is_correct {
                            let cause = format_args!("forks at the wrong LSN {fork_lsn}");
                            self.add_branch_violation(RecordLost, number, cause);
                        }
                        self.tally.counts[Count::Branches] += 1;
                        if self.windows.measured.contains(&period.start)
                            && !self.windows.overlaps_fault(&period)
                        {
                            self.tally.delays[Delay::BranchCreation].add_sample(latency);
                        }
                    }
                    BranchStep::Acknowledged(_) => {}
                    BranchStep::Held(lsn) => held_lsn = Some(lsn),
                    BranchStep::Read(ref read) => self.check_branch_read(number, read, held_lsn),
                }
            }
            let expected_lsn = find_acknowledged_lsn(steps, Micros::MAX);
            match steps.last() {
                Some((
                    _,
                    BranchStep::Read(Read {
                        is_final: true,
                        result:
                            ReadResult::Log {
                                lsn, byte_count, ..
                            },
                        ..
                    }),
                )) => {
                    if *lsn + *byte_count < expected_lsn {
                        let cause = format_args!("ends below the acknowledged LSN {expected_lsn}");
                        self.add_branch_violation(RecordLost, number, cause);
                    }
                }
                last_step => {
                    let cause = format_args!("was not read back: {last_step:?}");
                    self.add_branch_violation(Unreadable, number, cause);
                }
            }
        }
    }

    /// Returns whether `parent` had acknowledged a byte above `lsn` before `time`.
    fn was_exceeded(&self, parent: Option<u32>, lsn: Lsn, time: Micros) -> bool {
        let time = time.saturating_sub(self.run.clock_error);
        match parent {
            Some(number) => find_acknowledged_lsn(&self.evidence.branches[&number], time) > lsn,
            None => {
                (self.model.get_commit_time(lsn + 1)).is_some_and(|commit_time| commit_time < time)
            }
        }
    }

    fn check_branch_read(&mut self, number: u32, read: &Read, held_lsn: Option<Lsn>) {
        match read.result {
            ReadResult::Log {
                lsn,
                byte_count,
                checksum,
            } => {
                let expected = self.generate_branch_log(number, lsn..lsn + byte_count);
                if expected.map(|data| compute_checksum(&data)) != Some(checksum) {
                    let cause =
                        format_args!("differs from its model in {byte_count} bytes at LSN {lsn}");
                    self.add_branch_violation(WrongBytes, number, cause);
                }
                let (_, fork_lsn) =
                    find_origin(&self.evidence.branches[&number]).unwrap_or_default();
                self.tally.delays[Delay::BranchRead].add_sample(read.latency);
                self.tally.counts[Count::InheritedBytesRead] += (fork_lsn - lsn).min(byte_count);
            }
            ReadResult::Page {
                page_number,
                min_lsn,
                lsn,
                checksum,
            } => {
                let log = self.generate_branch_log(number, Lsn(0)..lsn);
                let expected = log.map(|log| compute_page_checksum(&log, page_number));
                if lsn < min_lsn || expected != Some(checksum) {
                    let cause = format_args!(
                        "differs from its model in page {page_number} at LSN {lsn}, for min_lsn {min_lsn}"
                    );
                    self.add_branch_violation(WrongPage, number, cause);
                }
                self.tally.counts[Count::BranchPageReads] += 1;
            }
            ReadResult::Expired { lsn, start_lsn }
                if start_lsn <= lsn
                    || held_lsn.is_some_and(|held_lsn| held_lsn < start_lsn)
                    || self.run.plan.scenario.retention.is_none() =>
            {
                let cause = format_args!(
                    "refuses LSN {lsn} as below {start_lsn}, with the hold {held_lsn:?}"
                );
                self.add_branch_violation(EarlyExpiry, number, cause);
            }
            ReadResult::WrongLength { lsn, .. } => {
                let cause = format_args!("returns the wrong length at LSN {lsn}");
                self.add_branch_violation(WrongBytes, number, cause);
            }
            _ => {}
        }
    }

    /// Returns `range` of a branch, or `None` if its ancestors never had it.
    fn generate_branch_log(&mut self, number: u32, mut range: Range<Lsn>) -> Option<Vec<u8>> {
        let (mut parts, mut owner) = (Vec::new(), Some(number));
        let settings = self.run.plan.scenario.branches.as_ref();
        let page_count = settings.map_or(0, |settings| settings.pages);
        while let Some(number) = owner {
            let (parent, fork_lsn) = find_origin(self.evidence.branches.get(&number)?)?;
            let lsn = fork_lsn.clamp(range.start, range.end);
            parts.push(generate_branch_bytes(number, page_count, lsn..range.end));
            (owner, range.end) = (parent, lsn);
        }
        if !range.is_empty() {
            parts.push(self.model.generate_bytes(range)?.to_vec());
        }
        parts.reverse();
        Some(parts.concat())
    }

    fn add_branch_violation(
        &mut self,
        kind: ViolationKind,
        number: u32,
        cause: fmt::Arguments<'_>,
    ) {
        self.add_violation(kind, format_args!("its branch {number} {cause}"));
    }
}
