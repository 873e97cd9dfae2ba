//! The measurements that checking accumulates over timelines.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use walbroker_core::NodeId;

use super::Violations;
use super::windows::MAX_DISK_SAMPLES;
use crate::history::Micros;

/// A counted quantity.
#[derive(Clone, Copy, Debug, enum_map::Enum)]
pub(super) enum Count {
    AcknowledgedRecords,
    AcknowledgedBytes,
    AcknowledgedBytesInTraffic,
    RefusedRecords,
    FailedRecords,
    LogReads,
    PageReads,
    FailedReads,
    StoredSegments,
    StoredObjectBytes,
    PutBytes,
    TrimmedBytes,
    ExpiredBytes,
    Branches,
    InheritedBytesRead,
    BranchPageReads,
    SourceChanges,
    SourceChangesOutsideFaults,
    SourceRebalances,
    LeaseChanges,
    LeaseChangesWithoutSegment,
    LeaseChangesAfterReturn,
    StreamedDuringFaults,
    UploadedDuringFaults,
    TrimmedDuringFaults,
    MissingCalmPeriods,
}

/// A measured delay.
#[derive(Clone, Copy, Debug, enum_map::Enum)]
pub(super) enum Delay {
    Commit,
    CommitInFaults,
    Delivery,
    DeliveryInFaults,
    IdleFirstRecord,
    IdleFirstRecordInFaults,
    Creation,
    CreationInFaults,
    BranchCreation,
    BranchRead,
    FailoverStall,
    CalmStall,
    ReadStall,
    CalmReadStall,
    SourceRepair,
    UploadLag,
    TrimLag,
    LogRead,
    PageRead,
}

/// A distribution of delays with a precision of 1%.
#[derive(Clone, Debug)]
pub(super) struct Distribution(Histogram<u64>);

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are valid"))
    }
}

impl Distribution {
    pub(super) fn add_sample(&mut self, delay: Micros) {
        self.add_samples(delay, 1);
    }

    pub(super) fn add_samples(&mut self, delay: Micros, sample_count: u64) {
        self.0
            .record_n(delay.min(1 << 60), sample_count)
            .expect("the histogram resizes itself");
    }

    fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub(super) fn get_sample_count(&self) -> u64 {
        self.0.len()
    }

    /// Returns a quantile in milliseconds, rounded up, or `None` if there is no sample.
    pub(super) fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1000.0)
    }
}

/// The measurements of one class in one phase of the load.
#[derive(Clone, Debug, Default)]
pub(super) struct ClassTally {
    pub(super) record_count: u64,
    pub(super) byte_count: u64,
    pub(super) rejected_count: u64,
    pub(super) commit_latencies: Distribution,
    pub(super) delivery_delays: Distribution,
}

impl ClassTally {
    fn merge_from(&mut self, other: &Self) {
        self.record_count += other.record_count;
        self.byte_count += other.byte_count;
        self.rejected_count += other.rejected_count;
        self.commit_latencies.merge_from(&other.commit_latencies);
        self.delivery_delays.merge_from(&other.delivery_delays);
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Tally {
    pub(super) violations: Violations,
    pub(super) counts: enum_map::EnumMap<Count, u64>,
    pub(super) delays: enum_map::EnumMap<Delay, Distribution>,
    /// By the indexes of the class and of the phase.
    pub(super) classes: BTreeMap<(usize, usize), ClassTally>,
    /// Delivery delays and commit latencies by the interval of the load in which the record was acknowledged.
    pub(super) delivery_series: BTreeMap<u64, [Distribution; 2]>,
    /// The streams of each log node just before the fault with an index is healed, or as the load ends.
    pub(super) stream_counts: BTreeMap<(Option<usize>, NodeId), u64>,
    /// The untrimmed bytes of each log node at each of the windows' `disk_sample_times`.
    pub(super) live_bytes: BTreeMap<NodeId, [u64; MAX_DISK_SAMPLES]>,
}

impl Tally {
    pub(super) fn merge_with(mut self, other: Self) -> Self {
        self.violations.merge_from(other.violations);
        for (key, count) in other.counts {
            self.counts[key] += count;
        }
        for (key, distribution) in &other.delays {
            self.delays[key].merge_from(distribution);
        }
        for (&interval, [deliveries, commits]) in &other.delivery_series {
            let totals = self.delivery_series.entry(interval).or_default();
            totals[0].merge_from(deliveries);
            totals[1].merge_from(commits);
        }
        for (&key, class) in &other.classes {
            self.classes.entry(key).or_default().merge_from(class);
        }
        for (key, count) in other.stream_counts {
            *self.stream_counts.entry(key).or_default() += count;
        }
        for (node, other_bytes) in other.live_bytes {
            let sums = self.live_bytes.entry(node).or_default();
            sums.iter_mut()
                .zip(other_bytes)
                .for_each(|(sum, byte_count)| *sum += byte_count);
        }
        self
    }
}
