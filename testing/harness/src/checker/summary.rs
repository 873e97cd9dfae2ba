//! Turns the tally of a run into its report.

use std::ops::Range;

use super::evidence::Evidence;
use super::resources::{build_resource_report, compute_ratio};
use super::saturation::build_saturation_report;
use super::tally::{ClassTally, Count, Delay, Tally};
use super::traffic::build_traffic_report;
use super::windows::Windows;
use crate::history::{Micros, RunEvent, StoreUsage};
use crate::report::{
    ClassReport, ClientReport, DeliverySeries, RecoveryReport, Report, SegmentReport, SeriesPoint,
    StreamReport, build_class_values,
};
use crate::scenario::{FaultKind, Role};

pub(super) fn build_report(
    evidence: &Evidence,
    windows: &Windows,
    tally: &Tally,
    store_usage: StoreUsage,
) -> Report {
    Report {
        timelines: evidence.plan.timelines.len() as u64,
        log_nodes: evidence.iter_nodes(Role::LogNode).count() as u64,
        page_servers: evidence.iter_nodes(Role::PageServer).count() as u64,
        violation_count: tally.violations.get_count(),
        faults_injected: windows.faults.len() as u64,
        clock_error_ms: to_millis(evidence.clock_error),
        clients: build_client_report(evidence, tally),
        streams: build_stream_report(evidence, windows, tally),
        segments: build_segment_report(evidence, tally, store_usage),
        recovery: build_recovery_report(evidence, windows),
        resources: build_resource_report(evidence, windows, tally),
        traffic: build_traffic_report(evidence, windows, tally),
        saturation: build_saturation_report(evidence, windows),
        classes: build_class_values(&evidence.plan.scenario, |class_index, phase_index| {
            let class = tally.classes.get(&(class_index, phase_index));
            build_class_report(
                class.unwrap_or(&ClassTally::default()),
                &windows.phases[phase_index],
            )
        }),
    }
}

fn build_class_report(class: &ClassTally, phase: &Range<Micros>) -> ClassReport {
    let seconds = (phase.end - phase.start) as f64 / 1e6;
    ClassReport {
        goodput_per_second: compute_ratio(class.record_count as f64, seconds),
        goodput_mib_per_second: compute_ratio(
            class.byte_count as f64 / f64::from(1 << 20),
            seconds,
        ),
        records_rejected: class.rejected_count,
        commit_p50_ms: class.commit_latencies.get_quantile_ms(0.5),
        commit_p99_ms: class.commit_latencies.get_quantile_ms(0.99),
        delivery_p99_ms: class.delivery_delays.get_quantile_ms(0.99),
    }
}

fn compute_delay_ratio(numerator: Option<f64>, denominator: Option<f64>) -> Option<f64> {
    compute_ratio(numerator?, denominator?)
}

fn build_client_report(evidence: &Evidence, Tally { counts, delays, .. }: &Tally) -> ClientReport {
    ClientReport {
        records_offered: evidence.offered_count,
        records_acked: counts[Count::AcknowledgedRecords],
        records_refused: counts[Count::RefusedRecords],
        records_failed: counts[Count::FailedRecords],
        bytes_acked: counts[Count::AcknowledgedBytes],
        commit_p50_ms: delays[Delay::Commit].get_quantile_ms(0.5),
        commit_p99_ms: delays[Delay::Commit].get_quantile_ms(0.99),
        commit_in_faults_p50_ms: delays[Delay::CommitInFaults].get_quantile_ms(0.5),
        commit_in_faults_p99_ms: delays[Delay::CommitInFaults].get_quantile_ms(0.99),
        commit_in_faults_max_ms: delays[Delay::CommitInFaults].get_quantile_ms(1.0),
        commit_in_faults_p99_ratio: compute_delay_ratio(
            delays[Delay::CommitInFaults].get_quantile_ms(0.99),
            delays[Delay::Commit].get_quantile_ms(0.99),
        ),
        idle_first_record_p99_ms: delays[Delay::IdleFirstRecord].get_quantile_ms(0.99),
        idle_first_record_in_faults_p99_ms: delays[Delay::IdleFirstRecordInFaults]
            .get_quantile_ms(0.99),
        creation_to_commit_p99_ms: delays[Delay::Creation].get_quantile_ms(0.99),
        creation_to_commit_in_faults_p99_ms: delays[Delay::CreationInFaults].get_quantile_ms(0.99),
        branches_created: counts[Count::Branches],
        branch_creation_p50_ms: delays[Delay::BranchCreation].get_quantile_ms(0.5),
        branch_creation_p99_ms: delays[Delay::BranchCreation].get_quantile_ms(0.99),
        branch_read_p50_ms: delays[Delay::BranchRead].get_quantile_ms(0.5),
        branch_read_p99_ms: delays[Delay::BranchRead].get_quantile_ms(0.99),
        inherited_bytes_read: counts[Count::InheritedBytesRead],
        branch_page_reads: counts[Count::BranchPageReads],
        log_reads: counts[Count::LogReads],
        page_reads: counts[Count::PageReads],
        reads_failed: counts[Count::FailedReads],
        log_read_p99_ms: delays[Delay::LogRead].get_quantile_ms(0.99),
        page_read_p99_ms: delays[Delay::PageRead].get_quantile_ms(0.99),
    }
}

fn build_stream_report(evidence: &Evidence, windows: &Windows, tally: &Tally) -> StreamReport {
    let Tally { counts, delays, .. } = tally;
    let timeline_minutes =
        evidence.plan.timelines.len() as f64 * windows.get_time_outside_faults() as f64 / 60e6;
    let worst_stalls =
        [Delay::Delivery, Delay::DeliveryInFaults].map(|delay| delays[delay].get_quantile_ms(1.0));
    let compute_load_ratio = |index: Option<usize>| {
        let is_failed =
            |node| index.is_some_and(|index| windows.faults[index].nodes.contains(&node));
        let stream_counts: Vec<_> = (evidence.iter_nodes(Role::LogNode))
            .filter(|&node| !is_failed(node))
            .map(|node| {
                tally
                    .stream_counts
                    .get(&(index, node))
                    .copied()
                    .unwrap_or(0)
            })
            .collect();
        let max_count = stream_counts.iter().max()?;
        compute_ratio(
            (max_count * stream_counts.len() as u64) as f64,
            stream_counts.iter().sum::<u64>() as f64,
        )
    };
    let load_ratios = (0..windows.faults.len()).filter_map(|index| compute_load_ratio(Some(index)));
    let get_p99 = |delay: Delay| delays[delay].get_quantile_ms(0.99);
    let get_calm_p99 = |delay| get_p99(delay).filter(|_| counts[Count::MissingCalmPeriods] == 0);
    StreamReport {
        delivery_p50_ms: delays[Delay::Delivery].get_quantile_ms(0.5),
        delivery_p99_ms: delays[Delay::Delivery].get_quantile_ms(0.99),
        delivery_in_faults_p99_ms: delays[Delay::DeliveryInFaults].get_quantile_ms(0.99),
        worst_stall_ms: worst_stalls.into_iter().flatten().reduce(f64::max),
        failover_stall_p99_ms: delays[Delay::FailoverStall].get_quantile_ms(0.99),
        failover_stall_max_ms: delays[Delay::FailoverStall].get_quantile_ms(1.0),
        failover_timelines: delays[Delay::FailoverStall].get_sample_count(),
        calm_stall_p99_ms: get_calm_p99(Delay::CalmStall),
        failover_to_calm_stall_ratio: compute_delay_ratio(
            get_p99(Delay::FailoverStall),
            get_calm_p99(Delay::CalmStall),
        ),
        read_stall_p99_ms: get_p99(Delay::ReadStall),
        read_stall_max_ms: delays[Delay::ReadStall].get_quantile_ms(1.0),
        read_stall_timelines: delays[Delay::ReadStall].get_sample_count(),
        calm_read_stall_p99_ms: get_calm_p99(Delay::CalmReadStall),
        read_to_failover_stall_ratio: compute_delay_ratio(
            get_p99(Delay::ReadStall),
            get_p99(Delay::FailoverStall),
        ),
        source_load_ratio: load_ratios.reduce(f64::max),
        final_source_load_ratio: compute_load_ratio(None),
        source_repair_max_ms: delays[Delay::SourceRepair].get_quantile_ms(1.0),
        source_rebalances: counts[Count::SourceRebalances],
        source_changes: counts[Count::SourceChanges],
        source_changes_outside_faults: counts[Count::SourceChangesOutsideFaults],
        source_change_percent_per_minute: compute_ratio(
            100.0 * counts[Count::SourceChangesOutsideFaults] as f64,
            timeline_minutes,
        ),
    }
}

fn build_segment_report(
    evidence: &Evidence,
    Tally { counts, delays, .. }: &Tally,
    store_usage: StoreUsage,
) -> SegmentReport {
    SegmentReport {
        segments_uploaded: counts[Count::StoredSegments],
        bytes_expired: counts[Count::ExpiredBytes],
        upload_lag_p99_ms: delays[Delay::UploadLag].get_quantile_ms(0.99),
        upload_lag_max_ms: delays[Delay::UploadLag].get_quantile_ms(1.0),
        put_amplification: compute_ratio(
            counts[Count::PutBytes] as f64,
            counts[Count::StoredObjectBytes] as f64,
        ),
        upload_lease_changes: counts[Count::LeaseChanges],
        lease_changes_without_segment: counts[Count::LeaseChangesWithoutSegment],
        lease_changes_after_return: counts[Count::LeaseChangesAfterReturn],
        bytes_trimmed: counts[Count::TrimmedBytes],
        trim_lag_p99_ms: delays[Delay::TrimLag].get_quantile_ms(0.99),
        partial_bytes_stored: evidence.store.as_ref().map(|store| store.partial_bytes),
        partial_bytes_final: store_usage.partial_bytes,
        checkpoint_traffic_ratio: evidence.store.as_ref().and_then(|store| {
            compute_ratio(
                store.checkpoint_traffic_bytes as f64,
                counts[Count::AcknowledgedBytes] as f64,
            )
        }),
        checkpoint_bytes_final: store_usage.checkpoint_bytes,
    }
}

fn build_recovery_report(evidence: &Evidence, windows: &Windows) -> RecoveryReport {
    let (mut creation, mut view_rebuild) = (None, None);
    for (_, event) in &evidence.run_events {
        match *event {
            RunEvent::TimelinesCreated { duration } => creation = Some(duration),
            RunEvent::ViewRebuilt { duration } => view_rebuild = view_rebuild.max(Some(duration)),
            _ => {}
        }
    }
    let faults = windows
        .faults
        .iter()
        .filter(|fault| fault.is_source_loss() && !evidence.is_external);
    let restarts = faults
        .clone()
        .filter(|fault| matches!(fault.kind, FaultKind::Kill {} | FaultKind::Restart {}));
    RecoveryReport {
        timeline_creation_ms: creation.map(to_millis),
        restart_to_serving_ms: restarts
            .map(|fault| fault.serving_time - fault.heal_time)
            .max()
            .map(to_millis),
        catch_up_ms: faults
            .map(|fault| fault.recovery_time - fault.heal_time)
            .max()
            .map(to_millis),
        view_rebuild_ms: view_rebuild.map(to_millis),
    }
}

pub(super) fn build_series(windows: &Windows, tally: &Tally) -> DeliverySeries {
    let to_seconds = |time: Micros| time.saturating_sub(windows.load.start) as f64 / 1e6;
    let points = tally
        .delivery_series
        .iter()
        .map(|(interval, [delays, commits])| SeriesPoint {
            time_seconds: (interval * windows.get_series_interval()) as f64 / 1e6,
            record_count: delays.get_sample_count(),
            commit_p99_ms: commits.get_quantile_ms(0.99).unwrap_or(0.0),
            delays_ms: [0.5, 0.99, 1.0]
                .map(|quantile| delays.get_quantile_ms(quantile).unwrap_or(0.0)),
        });
    let faults = windows
        .faults
        .iter()
        .map(|fault| to_seconds(fault.start)..to_seconds(fault.heal_time));
    DeliverySeries {
        points: points.collect(),
        fault_seconds: faults.collect(),
    }
}

fn to_millis(duration: Micros) -> f64 {
    duration as f64 / 1000.0
}
