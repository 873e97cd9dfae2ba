//! CPU, memory and disk use, from the coordinator's samples.

use std::collections::BTreeMap;

use super::evidence::Evidence;
use super::tally::{Count, Tally};
use super::windows::Windows;
use crate::history::{Micros, ResourceSample};
use crate::report::ResourceReport;
use crate::scenario::Role;

/// The samples of one role, in order of time.
struct RoleSamples<'a> {
    samples: Vec<(Micros, &'a ResourceSample)>,
    windows: &'a Windows,
}

impl<'a> RoleSamples<'a> {
    fn new(evidence: &'a Evidence, windows: &'a Windows, role: Role) -> Self {
        let samples = evidence
            .iter_resource_samples()
            .filter(|(_, sample)| sample.process.role == role);
        Self {
            samples: samples.collect(),
            windows,
        }
    }

    fn compute_cores(&self) -> Option<f64> {
        let measured = self
            .samples
            .iter()
            .filter(|(time, _)| self.windows.measured.contains(time));
        let (first_time, last_time) = (measured.clone().next()?.0, measured.clone().next_back()?.0);
        let mut cpu_seconds = BTreeMap::new();
        for (time, sample) in measured {
            // A process that started later has used all its CPU time in the period.
            let initial = if *time == first_time {
                sample.cpu_seconds
            } else {
                0.0
            };
            cpu_seconds.entry(sample.pid).or_insert((initial, 0.0)).1 = sample.cpu_seconds;
        }
        let total: f64 = cpu_seconds
            .values()
            .map(|(initial, last)| last - initial)
            .sum();
        compute_ratio(total * 1e6, (last_time - first_time) as f64)
    }

    fn get_peak_mib(&self, get_bytes: fn(&ResourceSample) -> u64) -> Option<f64> {
        self.samples
            .iter()
            .map(|(_, sample)| get_bytes(sample))
            .max()
            .map(to_mib)
    }

    /// Returns the largest value in the last round of samples before `end_time`.
    fn get_last_mib(&self, end_time: Micros, get_bytes: fn(&ResourceSample) -> u64) -> Option<f64> {
        let mut rounds = self.samples.chunk_by(|left, right| left.0 == right.0);
        let round = rounds.rfind(|round| round[0].0 < end_time)?;
        round
            .iter()
            .map(|(_, sample)| get_bytes(sample))
            .max()
            .map(to_mib)
    }

    fn get_peak_rss_mib(&self) -> Option<f64> {
        self.get_peak_mib(|sample| sample.peak_rss_bytes)
    }

    fn get_final_rss_mib(&self) -> Option<f64> {
        self.get_last_mib(self.windows.load.end, |sample| sample.rss_bytes)
    }

    fn compute_rss_growth(&self) -> Option<f64> {
        let load = &self.windows.load;
        let compute_mean = |quarter: u64| {
            let samples = self.samples.iter().filter(|(time, _)| {
                load.contains(time) && (time - load.start) * 4 / (load.end - load.start) == quarter
            });
            compute_ratio(
                samples
                    .clone()
                    .map(|(_, sample)| sample.rss_bytes as f64)
                    .sum(),
                samples.count() as f64,
            )
        };
        compute_ratio(compute_mean(3)?, compute_mean(1)?)
    }

    fn sum_counter(&self, get_counter: fn(&ResourceSample) -> u64) -> u64 {
        let totals: BTreeMap<_, _> = self
            .samples
            .iter()
            .map(|(_, sample)| (sample.pid, get_counter(sample)))
            .filter(|entry| entry.1 > 0)
            .collect();
        totals.values().sum()
    }
}

pub(super) fn build_resource_report(
    evidence: &Evidence,
    windows: &Windows,
    tally: &Tally,
) -> ResourceReport {
    let [brokers, log_nodes, page_servers, writers, gateways] =
        Role::ALL.map(|role| RoleSamples::new(evidence, windows, role));
    let excess_bytes = log_nodes.samples.iter().filter_map(|(time, sample)| {
        let index = windows
            .disk_sample_times
            .iter()
            .position(|sample_time| sample_time == time)?;
        let live_bytes = tally.live_bytes.get(evidence.nodes.get(&sample.process)?)?[index];
        Some(sample.disk_bytes.saturating_sub(2 * live_bytes))
    });
    // A file system in memory reports no written bytes.
    let written_bytes =
        Some(log_nodes.sum_counter(|sample| sample.written_bytes)).filter(|&bytes| bytes > 0);
    let read_bytes = written_bytes.map(|_| log_nodes.sum_counter(|sample| sample.read_bytes));
    let replicated_bytes = 3.0 * tally.counts[Count::AcknowledgedBytes] as f64;
    ResourceReport {
        peak_disk_mib: log_nodes.get_peak_mib(|sample| sample.disk_bytes),
        final_disk_mib: log_nodes.get_last_mib(Micros::MAX, |sample| sample.disk_bytes),
        disk_excess_mib: excess_bytes.max().map(to_mib),
        write_amplification: written_bytes
            .and_then(|bytes| compute_ratio(bytes as f64, replicated_bytes)),
        read_amplification: read_bytes
            .and_then(|bytes| compute_ratio(bytes as f64, replicated_bytes)),
        log_node_cores: log_nodes.compute_cores(),
        log_node_peak_rss_mib: log_nodes.get_peak_rss_mib(),
        log_node_final_rss_mib: log_nodes.get_final_rss_mib(),
        log_node_rss_growth: log_nodes.compute_rss_growth(),
        page_server_cores: page_servers.compute_cores(),
        page_server_peak_rss_mib: page_servers.get_peak_rss_mib(),
        page_server_final_rss_mib: page_servers.get_final_rss_mib(),
        page_server_rss_growth: page_servers.compute_rss_growth(),
        broker_cores: brokers.compute_cores(),
        broker_peak_rss_mib: brokers.get_peak_rss_mib(),
        broker_final_rss_mib: brokers.get_final_rss_mib(),
        broker_rss_growth: brokers.compute_rss_growth(),
        gateway_cores: gateways.compute_cores(),
        gateway_peak_rss_mib: gateways.get_peak_rss_mib(),
        writer_cores: writers.compute_cores(),
        writer_peak_rss_mib: writers.get_peak_rss_mib(),
    }
}

/// Returns the quotient to four decimals, or `None` if `denominator` is zero.
pub(super) fn compute_ratio(numerator: f64, denominator: f64) -> Option<f64> {
    (denominator > 0.0).then(|| (numerator / denominator * 1e4).round() / 1e4)
}

fn to_mib(byte_count: u64) -> f64 {
    (byte_count as f64 / f64::from(1 << 20) * 100.0).round() / 100.0
}
