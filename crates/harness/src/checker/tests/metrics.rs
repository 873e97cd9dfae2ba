//! The report of runs whose delays are known.

use walbroker_core::NodeId;

use super::fixture::write_evidence;
use super::{add_fault, create_evidence, stall_delivery};
use crate::checker::evidence::SegmentPut;
use crate::checker::{check_evidence, check_run};
use crate::history::RunEvent;
use crate::scenario::FaultKind;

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
    assert_eq!(streams.source_load_ratio, Some(1.3333));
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
            .contains("\n27.9,3,0.1,0.1,0.1,0\n28,3,0.1,2007.039,2007.039,1\n")
    );
    assert!(verdict.series.format_svg().unwrap().contains("<polyline"));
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
