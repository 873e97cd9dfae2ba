//! Each rule of expiry fails when the evidence breaks it.

use std::time::Duration;

use walbroker_core::{Lsn, SegmentIndex};

use super::{expect_violations, get_time_at};
use crate::checker::ViolationKind::{self, *};
use crate::checker::evidence::{Evidence, TimelineEvidence};
use crate::history::{Read, ReadResult, RetentionStep};
use crate::scenario::Retention;

const SEGMENT_BYTES: u64 = 4 << 10;

/// Deletes all but the last segment of each timeline, 10 s after the load and its only checkpoint.
fn expire_logs(evidence: &mut Evidence, max_age_seconds: u64) {
    evidence.plan.scenario.retention = Some(Retention {
        max_age: Duration::from_secs(max_age_seconds),
        operated_timelines: 0,
    });
    for timeline in &mut evidence.timelines {
        timeline.final_segments.sort();
        let (time, count) = (get_time_at(70), timeline.final_segments.len() - 1);
        let segments = timeline.final_segments.drain(..count);
        timeline.segment_deletions = segments.map(|(index, _)| (index, time)).collect();
        let step = RetentionStep::FinalStart(Lsn(count as u64 * SEGMENT_BYTES));
        timeline.retention_steps.push((time, step));
    }
}

#[track_caller]
fn expect_expiry_violations(
    expected: &[ViolationKind],
    modify: impl FnOnce(&mut TimelineEvidence),
) {
    expect_violations(expected, |evidence| {
        expire_logs(evidence, 5);
        modify(&mut evidence.timelines[0]);
    });
}

fn add_refusal(timeline: &mut TimelineEvidence, seconds: u64, lsn: u64) {
    let (lsn, start_lsn) = (Lsn(lsn), Lsn(SEGMENT_BYTES));
    let read = Read {
        latency: 0,
        is_final: false,
        result: ReadResult::Expired { lsn, start_lsn },
    };
    timeline.reads.push((get_time_at(seconds), read));
}

#[test]
fn deletion_or_refusal_of_needed_log_is_detected() {
    expect_expiry_violations(&[], |timeline| add_refusal(timeline, 65, 0));
    expect_expiry_violations(&[EarlyExpiry], |timeline| add_refusal(timeline, 30, 0));
    expect_expiry_violations(&[Unreadable], |timeline| {
        add_refusal(timeline, 65, SEGMENT_BYTES)
    });
    expect_expiry_violations(&[EarlyExpiry], |timeline| {
        timeline.segment_deletions[0].1 = get_time_at(30)
    });
    for (seconds, expected) in [(69, &[][..]), (71, &[EarlyExpiry])] {
        expect_expiry_violations(expected, |timeline| {
            let step = RetentionStep::HoldEnded(Lsn(SEGMENT_BYTES));
            timeline.retention_steps.push((get_time_at(seconds), step));
        });
    }
    expect_expiry_violations(&[EarlyExpiry], |timeline| {
        let (index, _) = timeline.final_segments[0];
        timeline.segment_deletions.push((index, get_time_at(80)));
    });
    expect_violations(&[EarlyExpiry], |evidence| {
        let deletion = (SegmentIndex(0), get_time_at(70));
        evidence.timelines[0].segment_deletions.push(deletion);
    });
}

#[test]
fn young_log_expires_only_on_request() {
    expect_violations(&[EarlyExpiry], |evidence| expire_logs(evidence, 60));
    expect_violations(&[], |evidence| {
        expire_logs(evidence, 60);
        for timeline in &mut evidence.timelines {
            let step = RetentionStep::ExpiryRequested(Lsn(u64::MAX));
            timeline.retention_steps.push((get_time_at(69), step));
        }
    });
}

#[test]
fn old_log_that_stays_is_detected() {
    expect_violations(&[ExpiryIncomplete], |evidence| {
        let segments = evidence.timelines[0].final_segments.clone();
        expire_logs(evidence, 5);
        evidence.timelines[0].final_segments = segments;
    });
}
