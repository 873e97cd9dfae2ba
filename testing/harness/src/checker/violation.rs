//! The ways in which a run can fail.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// Violations beyond this number of one kind are only counted.
const MAX_EXAMPLES_PER_KIND: usize = 10;

/// A rule that a run can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ViolationKind {
    /// An acknowledged record is not in the final log.
    RecordLost,
    /// Two writers won one term, or an acknowledgement does not end a record.
    WriterConflict,
    /// A log read, stream or stored segment differs from the committed log.
    WrongBytes,
    /// A page differs from the model, or is older than the requested LSN.
    WrongPage,
    /// Part of the log, or a page, could not be read while its nodes worked.
    Unreadable,
    /// An append failed for a reason that the scenario does not allow.
    AppendFailed,
    /// A record was not acknowledged within 10 s while its writer and a quorum worked.
    LateCommit,
    /// A replica trimmed bytes that were not both stored and checkpointed.
    EarlyTrim,
    /// A checkpoint covers bytes that were not applied, or its manifest is not in the store.
    FalseCheckpoint,
    /// The store received two contents for one segment, or created it twice.
    SegmentConflict,
    SegmentMissing,
    /// A segment was not stored within 30 s.
    LateUpload,
    /// Two nodes held one lease epoch.
    LeaseConflict,
    /// A superseded upload lease, streaming lease or shard claim had an effect.
    StaleEpoch,
    /// A stream came from a superseded term, or from a node that is no replica.
    StaleSource,
    /// A page server skipped or repeated bytes.
    StreamOrder,
    /// A record was not applied within 10 s.
    LateDelivery,
    /// A deleted timeline still has a replica or a segment.
    DeletionIncomplete,
    /// Log was deleted or refused while its consumer, a hold or the policy needed it.
    EarlyExpiry,
    /// Log that the policy has given up is still stored.
    ExpiryIncomplete,
    DiskBudgetExceeded,
    Alarm,
    UnplannedExit,
    /// The fleet did not recover from a fault, or did not converge after the run.
    NotConverged,
    /// Nothing was waiting to be uploaded, trimmed or streamed during the faults.
    IneffectiveFaults,
    /// A report value is outside the scenario's `expect` bounds.
    UnmetExpectation,
    /// A log node's event log lacks a trim, so the rules on its later events could not fail.
    IncompleteEventLog,
}

/// The count and the first few descriptions of each kind of violation.
#[derive(Clone, Debug, Default)]
pub struct Violations {
    by_kind: BTreeMap<ViolationKind, (u64, Vec<String>)>,
}

impl Violations {
    pub(crate) fn add_violation(&mut self, kind: ViolationKind, description: impl fmt::Display) {
        let (count, examples) = self.by_kind.entry(kind).or_default();
        *count += 1;
        if examples.len() < MAX_EXAMPLES_PER_KIND {
            examples.push(description.to_string());
        }
    }

    pub(super) fn merge_from(&mut self, other: Self) {
        for (kind, (other_count, other_examples)) in other.by_kind {
            let (count, examples) = self.by_kind.entry(kind).or_default();
            *count += other_count;
            examples.extend(other_examples);
            examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
    }

    /// Returns the number of violations.
    pub fn get_count(&self) -> u64 {
        self.by_kind.values().map(|(count, _)| count).sum()
    }

    /// Iterates over the kinds that occurred.
    pub fn iter_kinds(&self) -> impl Iterator<Item = ViolationKind> {
        self.by_kind.keys().copied()
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, (count, examples)) in &self.by_kind {
            writeln!(formatter, "{kind}: {count}")?;
            examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "  {example}"))?;
        }
        Ok(())
    }
}
