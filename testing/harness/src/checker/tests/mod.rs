//! Shows that the checker accepts a valid run and detects each way of breaking it.

mod branches;
mod expiry;
mod fixture;
mod incomplete_views;
mod metrics;
mod outages;
mod restarts;
mod stream_starts;
mod violations;

use std::ops::Range;

use self::fixture::{SECOND, START_TIME, write_evidence};
use super::evidence::Evidence;
use super::loader::load_evidence;
use super::{ViolationKind, check_evidence};
use crate::history::{Micros, RunEvent};
use crate::scenario::{Direction, FaultKind, Target};

const SCENARIO_TEXT: &str = r#"
    duration = "60s"
    fleet = { log_nodes = 3, page_servers = 1, segment_size = "4KiB", disk_budget = "32MiB" }
    classes.all.count = 3"#;

fn create_evidence() -> Evidence {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(directory.path(), SCENARIO_TEXT);
    load_evidence(directory.path(), &[]).unwrap()
}

#[track_caller]
fn expect_violations(expected: &[ViolationKind], modify: impl FnOnce(&mut Evidence)) {
    let mut evidence = create_evidence();
    modify(&mut evidence);
    let violations = check_evidence(evidence).unwrap().violations;
    assert_eq!(
        violations.iter_kinds().collect::<Vec<_>>(),
        expected,
        "{violations}"
    );
}

/// Returns the time `seconds` after the start of the load.
fn get_time_at(seconds: u64) -> Micros {
    START_TIME + seconds * SECOND
}

fn add_fault(evidence: &mut Evidence, kind: FaultKind, target: &str, seconds: Range<u64>) {
    let id = evidence.run_events.len() as u64;
    let processes = evidence
        .plan
        .scenario
        .resolve_targets(&[Target::try_from(target.to_owned()).unwrap()]);
    evidence.run_events.extend([
        (
            get_time_at(seconds.start),
            RunEvent::FaultStarted {
                id,
                kind,
                processes,
            },
        ),
        (get_time_at(seconds.end), RunEvent::FaultHealed { id }),
    ]);
}

fn create_cut(peers: &str) -> FaultKind {
    FaultKind::Cut {
        direction: Direction::Both,
        peers: vec![peers.to_owned().try_into().unwrap()],
    }
}

/// Makes the first timeline's page server apply nothing during `seconds`.
fn stall_delivery(evidence: &mut Evidence, seconds: Range<u64>) {
    let chunks = evidence.timelines[0]
        .streams
        .iter_mut()
        .flat_map(|stream| &mut stream.chunks);
    for chunk in chunks.filter(|chunk| get_time_at(seconds.start) <= chunk.time) {
        chunk.time = chunk.time.max(get_time_at(seconds.end));
    }
}

#[test]
fn evidence_without_a_log_node_event_log_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(directory.path(), SCENARIO_TEXT);
    std::fs::remove_file(directory.path().join("0/log-node-2.jsonl")).unwrap();
    let error = load_evidence(directory.path(), &[]).err().unwrap();
    assert!(error.to_string().contains("log-node-2.jsonl"), "{error}");
}
