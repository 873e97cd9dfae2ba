//! Checks what one subscriber receives against the workload, and measures its delay.

use hdrhistogram::Histogram;
use rustc_hash::FxHashMap;
use walbroker_core::progress::Report;

use super::workload::{PUBLISHER_COUNT, Replica, Workload};

/// The resolution of [`Observations::get_recovery_micros`]. Rounding overstates the result.
const BUCKET_MICROS: u64 = 10_000;

/// What nodes have published and received.
#[derive(Clone, Debug)]
pub(super) struct Observations {
    pub(super) published_count: u64,
    /// When the last update was published, which is late if the generator fell behind.
    pub(super) last_publish_micros: u64,
    pub(super) delivered_count: u64,
    /// Updates that a subscriber skipped, because it received a newer one.
    pub(super) conflated_count: u64,
    /// Reports with a value that was never published, or for another subscriber.
    pub(super) wrong_value_count: u64,
    /// Reports that repeat or precede an earlier one.
    pub(super) order_violation_count: u64,
    pub(super) missing_final_count: u64,
    pub(super) reconnect_count: u64,
    pub(super) delay_micros: Histogram<u64>,
    /// For each bucket of due times, when its last update or a newer one arrived.
    completion_micros: Vec<u64>,
}

impl Default for Observations {
    fn default() -> Self {
        Self {
            published_count: 0,
            last_publish_micros: 0,
            delivered_count: 0,
            conflated_count: 0,
            wrong_value_count: 0,
            order_violation_count: 0,
            missing_final_count: 0,
            reconnect_count: 0,
            delay_micros: Histogram::new(2).expect("2 significant digits are valid"),
            completion_micros: Vec::new(),
        }
    }
}

impl Observations {
    pub(super) fn add_observations(&mut self, other: &Self) {
        self.published_count += other.published_count;
        self.last_publish_micros = self.last_publish_micros.max(other.last_publish_micros);
        self.delivered_count += other.delivered_count;
        self.conflated_count += other.conflated_count;
        self.wrong_value_count += other.wrong_value_count;
        self.order_violation_count += other.order_violation_count;
        self.missing_final_count += other.missing_final_count;
        self.reconnect_count += other.reconnect_count;
        self.delay_micros += &other.delay_micros;
        for (bucket, micros) in other.completion_micros.iter().enumerate() {
            self.record_completion(bucket, *micros);
        }
    }

    /// Returns the time from `start_micros` until every update due by then had arrived.
    pub(super) fn get_recovery_micros(&self, start_micros: u64) -> u64 {
        let bucket_count = (start_micros / BUCKET_MICROS) as usize + 1;
        let completions = self.completion_micros.iter().take(bucket_count);
        (completions.max()).map_or(0, |micros| micros.saturating_sub(start_micros))
    }

    fn record_completion(&mut self, bucket: usize, micros: u64) {
        if bucket >= self.completion_micros.len() {
            self.completion_micros.resize(bucket + 1, 0);
        }
        self.completion_micros[bucket] = self.completion_micros[bucket].max(micros);
    }
}

pub(super) struct Verifier {
    workload: Workload,
    node: u32,
    /// Whether the nodes whose number is a multiple of 3 are frozen during the run.
    has_frozen_nodes: bool,
    /// For each subscribed timeline and publisher, the lowest round that has not arrived.
    next_rounds: FxHashMap<u32, [u32; PUBLISHER_COUNT as usize]>,
    /// The number of publishers from which no report has arrived.
    pub(super) missing_initial_count: u64,
    pub(super) observations: Observations,
}

impl Verifier {
    pub(super) fn new(
        workload: Workload,
        node: u32,
        timelines: &[u32],
        has_frozen_nodes: bool,
    ) -> Self {
        let count_peers = |timeline: &u32| {
            let is_publisher = workload.find_replica(*timeline, node).is_some();
            u64::from(PUBLISHER_COUNT) - u64::from(is_publisher)
        };
        let peer_count = timelines.iter().map(count_peers).sum();
        Self {
            workload,
            node,
            has_frozen_nodes,
            next_rounds: (timelines.iter().map(|timeline| (*timeline, [0; _]))).collect(),
            missing_initial_count: peer_count,
            observations: Observations {
                missing_final_count: peer_count,
                ..Observations::default()
            },
        }
    }

    pub(super) fn check_reports(&mut self, now_micros: u64, reports: &[Report]) {
        // A separate pass overlaps the cache misses, which would count as the client's CPU time.
        let timelines = reports.iter().map(|report| report.timeline.low as u32);
        std::hint::black_box(
            timelines
                .filter(|key| self.next_rounds.contains_key(key))
                .count(),
        );
        for report in reports {
            if self.check_report(now_micros, report).is_none() {
                self.observations.wrong_value_count += 1;
            }
        }
    }

    /// Returns `None` if `report` was never published for this subscriber.
    fn check_report(&mut self, now_micros: u64, report: &Report) -> Option<()> {
        let (timeline, publisher) = (report.timeline.low as u32, report.node.0.checked_sub(1)?);
        if report.timeline != self.workload.get_timeline_id(timeline) || publisher == self.node {
            return None;
        }
        if report.role != self.workload.get_role(publisher) {
            return None;
        }
        let next_rounds = self.next_rounds.get_mut(&timeline)?;
        let next_round = &mut next_rounds[self.workload.get_publisher_index(publisher) as usize];
        let replica = self.workload.find_replica(timeline, publisher)?;
        let (first_round, round) = (
            u64::from(*next_round),
            replica.find_round(&report.progress)?,
        );
        if round < first_round {
            self.observations.order_violation_count += 1;
            return Some(());
        }
        *next_round = round as u32 + 1;
        self.missing_initial_count -= u64::from(first_round == 0);
        let is_final = replica.get_due_micros(round + 1).is_none();
        self.observations.missing_final_count -= u64::from(is_final);
        if round > 0 {
            self.observations.delivered_count += 1;
            self.observations.conflated_count += round - first_round.max(1);
        }
        for covered_round in first_round.max(1)..=round {
            self.record_delay(now_micros, publisher, &replica, covered_round)?;
        }
        Some(())
    }

    fn record_delay(
        &mut self,
        now_micros: u64,
        publisher: u32,
        replica: &Replica,
        round: u64,
    ) -> Option<()> {
        let due_micros = replica.get_due_micros(round)?;
        let delay_micros = now_micros.checked_sub(due_micros)?;
        (self.observations).record_completion((due_micros / BUCKET_MICROS) as usize, now_micros);
        if !(self.has_frozen_nodes && [self.node, publisher].into_iter().any(is_freezable)) {
            self.observations.delay_micros += delay_micros;
        }
        Some(())
    }
}

/// Returns whether `node` belongs to the third that the frozen subscribers case stops.
pub(super) fn is_freezable(node: u32) -> bool {
    node.is_multiple_of(3)
}

#[cfg(test)]
mod tests {
    use clap::{Args, FromArgMatches};
    use walbroker_core::NodeId;
    use walbroker_core::progress::NodeRole;

    use super::*;
    use crate::broker_bench::BrokerBenchSettings;

    #[test]
    fn verifier_counts_each_kind_of_error() {
        let arguments = "bench --timelines=1 --log-nodes=3 --page-servers=1 --duration=5s";
        let command = BrokerBenchSettings::augment_args(clap::Command::new("bench"));
        let matches = command.get_matches_from(arguments.split(' '));
        let workload = Workload::new(&BrokerBenchSettings::from_arg_matches(&matches).unwrap(), 3);
        let create_report = |round| Report {
            timeline: workload.get_timeline_id(0),
            node: NodeId(1),
            role: NodeRole::LogNode,
            progress: workload.find_replica(0, 0).unwrap().get_progress(round),
        };
        let mut reports = [0, 1, 3, 2, 3, 4, 5, 6].map(create_report);
        reports[5].progress.page_durable_lsn.0 += 1;
        let mut verifier = Verifier::new(workload, 3, &[0], false);
        verifier.check_reports(6_000_000, &reports);

        let observations = verifier.observations;
        assert_eq!(observations.delivered_count, 3);
        assert_eq!(observations.conflated_count, 2);
        assert_eq!(observations.order_violation_count, 2);
        assert_eq!(observations.wrong_value_count, 2);
        assert_eq!(observations.missing_final_count, 2);
        assert_eq!(observations.delay_micros.len(), 5);
        assert_eq!(observations.get_recovery_micros(2_000_000), 4_000_000);
    }
}
