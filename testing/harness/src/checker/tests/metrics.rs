//! The report of runs whose delays are known.

use std::time::Duration;

use walbroker_client_core::consumer::ChangeReason;
use walbroker_core::{Lsn, NodeId};

use super::fixture::{SECOND, write_evidence};
use super::{add_fault, create_cut, create_evidence, get_time_at, stall_delivery};
use crate::checker::evidence::{Lag, SegmentPut, SourceChange};
use crate::checker::{check_evidence, check_run};
use crate::history::{Read, ReadResult, RunEvent, compute_checksum};
use crate::scenario::{FaultKind, Surge};

#[test]
fn valid_run_has_exact_metrics_and_no_violation() {
    let verdict = check_evidence(create_evidence()).unwrap();
    assert_eq!(verdict.violations.to_string(), "");
    let report = verdict.report;
    assert_eq!(report.clients.records_acked, 1800);
    assert_eq!(report.clients.commit_p99_ms, Some(0.2));
    assert_eq!(report.streams.delivery_p99_ms, Some(0.1));
    assert_eq!(report.streams.failover_stall_max_ms, None);
    assert_eq!(report.segments.segments_uploaded, 3 * 29);
    assert_eq!(report.segments.bytes_trimmed, 3 * 3 * 29 * 4096);
    assert_eq!(report.segments.upload_lag_max_ms, Some(0.05));
    assert_eq!(report.segments.trim_lag_p99_ms, Some(0.15));
    assert_eq!(report.segments.put_amplification, Some(1.0));
}

#[test]
fn failover_is_measured_apart_from_the_steady_state() {
    let mut evidence = create_evidence();
    add_fault(&mut evidence, FaultKind::Pause {}, "rack:0", 28..35);
    stall_delivery(&mut evidence, 28..30);
    for (timeline, source) in evidence.timelines.iter_mut().zip([2, 2, 3]) {
        timeline.streams[1].source = NodeId(source);
        timeline.streams[1].epoch.counter += 1;
        let page_server = timeline.streams[1].page_server;
        let changes = [
            (0, None, 1),
            (0, None, 5 - source),
            (30, Some(NodeId(1)), source),
        ];
        timeline
            .source_changes
            .extend(changes.map(|(seconds, previous, source)| SourceChange {
                time: get_time_at(seconds),
                page_server,
                previous,
                source: NodeId(source),
                reason: ChangeReason::Silent,
            }));
        // This timeline never gets a second source besides the failed one.
        if source == 3 {
            timeline.source_changes.remove(1);
        }
    }
    let puts = &mut evidence.timelines[0].puts;
    puts.extend(puts.clone().into_iter().map(|put| SegmentPut {
        creation_time: None,
        ..put
    }));
    let verdict = check_evidence(evidence).unwrap();
    assert_eq!(verdict.violations.to_string(), "");
    let streams = &verdict.report.streams;
    assert!((1999.8..2020.0).contains(&streams.failover_stall_max_ms.unwrap()));
    assert_eq!(streams.failover_timelines, 3);
    assert_eq!(streams.delivery_p99_ms, Some(0.1));
    assert_eq!(streams.source_load_ratio, Some(1.2));
    assert_eq!(streams.final_source_load_ratio, Some(1.8));
    assert_near(streams.source_repair_max_ms, 2000.0);
    assert_eq!(
        (
            streams.source_changes,
            streams.source_changes_outside_faults
        ),
        (3, 0)
    );
    assert_eq!(verdict.report.segments.put_amplification, Some(1.3333));
    assert!(
        verdict
            .series
            .format_csv()
            .contains("\n27.9,3,0.1,0.1,0.1,0,0.2\n28,3,0.1,2007.039,2007.039,1,0.2\n")
    );
    assert!(verdict.series.format_svg().unwrap().contains("<polyline"));
}

#[track_caller]
fn assert_near(actual: Option<f64>, expected: f64) {
    assert!(
        actual.is_some_and(|actual| (actual / expected - 1.0).abs() < 0.02),
        "{actual:?}"
    );
}

#[test]
fn stalls_cover_a_failed_page_server_and_an_equally_long_calm_period() {
    let mut evidence = create_evidence();
    // With `recovery_time` the fault lasts 10 s, so the calm period starts at 30 s.
    add_fault(&mut evidence, FaultKind::Pause {}, "page-server:0", 40..47);
    for seconds in [20..29, 32..34, 40..47] {
        stall_delivery(&mut evidence, seconds);
    }
    for (end_seconds, latency_seconds) in [(29, 9), (35, 3), (47, 6), (59, 8)] {
        let result = ReadResult::Page {
            page_number: 0,
            min_lsn: Lsn(0),
            lsn: Lsn(0),
            checksum: compute_checksum(&[0; 8192]),
        };
        let read = Read {
            latency: latency_seconds * SECOND,
            is_final: false,
            result,
        };
        evidence.timelines[0]
            .probes
            .push((get_time_at(end_seconds), read));
    }
    let verdict = check_evidence(evidence).unwrap();
    assert_eq!(verdict.violations.to_string(), "");
    let streams = verdict.report.streams;
    assert_eq!(
        (streams.failover_timelines, streams.read_stall_timelines),
        (3, 1)
    );
    assert_near(streams.failover_stall_p99_ms, 7000.0);
    assert_near(streams.calm_stall_p99_ms, 2000.0);
    assert_near(streams.failover_to_calm_stall_ratio, 3.5);
    assert_near(streams.read_stall_p99_ms, 6000.0);
    assert_near(streams.calm_read_stall_p99_ms, 3000.0);
    assert_near(streams.read_to_failover_stall_ratio, 6.0 / 7.0);
    assert_near(verdict.report.clients.commit_in_faults_p99_ratio, 1.0);
    assert_eq!(verdict.report.clients.page_read_p99_ms, None);
}

#[test]
fn calm_stall_is_not_measured_in_a_shorter_period() {
    let mut evidence = create_evidence();
    add_fault(&mut evidence, FaultKind::Pause {}, "rack:0", 10..17);
    let streams = check_evidence(evidence).unwrap().report.streams;
    assert_eq!(
        (streams.failover_timelines, streams.calm_stall_p99_ms),
        (3, None)
    );
}

#[test]
fn record_is_not_delivered_to_a_page_server_that_readers_cannot_reach() {
    let mut evidence = create_evidence();
    add_fault(
        &mut evidence,
        create_cut("writer:*"),
        "page-server:0",
        10..25,
    );
    let verdict = check_evidence(evidence).unwrap();
    assert_eq!(verdict.violations.to_string(), "");
    assert_near(verdict.report.streams.failover_stall_max_ms, 15_000.0);
}

#[test]
fn second_page_server_delivers_only_while_readers_may_ask_it() {
    for (is_placed, expected_ms) in [(true, 0.1), (false, 7000.0)] {
        let mut evidence = create_evidence();
        let mut stream = evidence.timelines[0].streams[0].clone();
        (stream.page_server, stream.epoch.claim) = (NodeId(1002), 0);
        stall_delivery(&mut evidence, 10..17);
        let timeline = &mut evidence.timelines[0];
        timeline.streams.push(stream);
        timeline.placements[0]
            .page_servers
            .extend(is_placed.then_some(NodeId(1002)));
        assert_near(
            check_evidence(evidence)
                .unwrap()
                .report
                .streams
                .worst_stall_ms,
            expected_ms,
        );
    }
}

#[test]
fn worst_stall_is_the_peak_of_the_series() {
    let mut evidence = create_evidence();
    stall_delivery(&mut evidence, 5..56);
    let verdict = check_evidence(evidence).unwrap();
    let maxima = verdict.series.points.iter().map(|point| point.delays_ms[2]);
    assert_eq!(
        maxima.reduce(f64::max),
        verdict.report.streams.worst_stall_ms
    );
    assert_near(verdict.report.streams.worst_stall_ms, 51_000.0);
}

#[test]
fn class_is_reported_before_during_and_after_surges() {
    let mut evidence = create_evidence();
    let (at, duration) = (Duration::from_secs(20), Duration::from_secs(10));
    evidence.plan.scenario.surges.push(Surge {
        at,
        duration,
        factor: 1.0,
        class: None,
    });
    stall_delivery(&mut evidence, 25..32);
    let values = check_evidence(evidence).unwrap().report.to_values();
    for (key, expected) in [
        ("goodput_per_second", 30.0),
        ("in_surges_goodput_per_second", 30.0),
        ("in_surges_goodput_mib_per_second", 0.0057),
        ("in_surges_commit_p99_ms", 0.2),
        ("delivery_p99_ms", 0.1),
        ("in_surges_delivery_p99_ms", 6700.0),
        ("after_surges_delivery_p99_ms", 0.1),
    ] {
        assert_near(values[&format!("class_all_{key}")].as_f64(), expected);
    }
}

#[test]
fn unfinished_run_is_an_error() {
    let mut evidence = create_evidence();
    evidence
        .run_events
        .retain(|(_, event)| !matches!(event, RunEvent::Finished(_)));
    assert!(
        check_evidence(evidence)
            .unwrap_err()
            .to_string()
            .contains("did not finish")
    );
}

#[test]
#[ignore = "a benchmark that needs 3 GB of disk and 6 GB of memory"]
fn checker_handles_100_million_records() {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(
        directory.path(),
        "duration = '50s'\nclasses.all = { count = 200_000, segment_size = '64KiB' }",
    );
    let start_time = std::time::Instant::now();
    let report = check_run(directory.path(), &[]).unwrap().report;
    println!("checked in {:?}", start_time.elapsed());
    assert_eq!(
        (report.clients.records_acked, report.violation_count),
        (100_000_000, 0)
    );
}

#[test]
fn late_generator_or_store_is_named() {
    let mut evidence = create_evidence();
    let build_lags = |late_count| {
        [(1000, 1000), (400_000, late_count)].map(|(duration, sample_count)| Lag {
            time: get_time_at(10),
            duration,
            sample_count,
        })
    };
    let mut format_warnings = |generator_count, store_count| {
        evidence.offer_lags = build_lags(generator_count).into();
        evidence.store.as_mut().unwrap().lags = build_lags(store_count).into();
        let report = check_evidence(evidence.clone()).unwrap().report;
        report.saturation.format_warnings()
    };
    assert_eq!(format_warnings(5, 5), "");
    assert!(format_warnings(50, 5).starts_with("the load generator was saturated"));
    assert!(format_warnings(5, 50).starts_with("the store service was saturated"));
}
