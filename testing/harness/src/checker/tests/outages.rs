//! A fault excuses a failure only if it takes away something that the promise needs.

use std::time::Duration;

use walbroker_core::NodeId;

use super::fixture::SECOND;
use super::{add_fault, create_cut, expect_violations, get_time_at, stall_delivery};
use crate::checker::ViolationKind::{self, *};
use crate::checker::evidence::{Evidence, TimelinePlacement};
use crate::history::{AppendFailure, FailureCause, Read, ReadResult, RunEvent};
use crate::scenario::FaultKind::{self, *};
use crate::scenario::TimelineClass;

/// Plants a failure once for each fault, which lasts from 10 s to 25 s.
#[track_caller]
fn expect_excuses(
    violation: ViolationKind,
    excuses: &[(FaultKind, &str)],
    other_faults: &[(FaultKind, &str)],
    plant_failure: impl Fn(&mut Evidence),
) {
    for (expected, faults) in [(&[][..], excuses), (&[violation], other_faults)] {
        for (kind, target) in faults {
            println!("{kind:?} of {target}");
            expect_violations(expected, |evidence| {
                add_fault(evidence, kind.clone(), target, 10..25);
                plant_failure(evidence);
            });
        }
    }
}

fn create_store_latency(seconds: u64) -> FaultKind {
    StoreLatency {
        delay: Duration::from_secs(seconds),
    }
}

fn create_slow_link(millis: u64) -> FaultKind {
    SlowLink {
        delay: Duration::from_millis(millis),
        bandwidth: None,
    }
}

fn add_failed_read(evidence: &mut Evidence, seconds: std::ops::Range<u64>, result: ReadResult) {
    let read = Read {
        latency: (seconds.end - seconds.start) * SECOND,
        is_final: false,
        result,
    };
    evidence.timelines[0]
        .reads
        .push((get_time_at(seconds.end), read));
}

fn add_append_failure(evidence: &mut Evidence, seconds: u64, cause: FailureCause) {
    let failure = AppendFailure {
        record_count: 1,
        cause,
    };
    evidence.timelines[0]
        .append_failures
        .push((get_time_at(seconds), failure));
}

fn update_class(evidence: &mut Evidence, update: impl Fn(&mut TimelineClass)) {
    let mut scenario = evidence.plan.scenario.clone();
    scenario.classes.values_mut().for_each(update);
    let timelines = std::mem::take(&mut evidence.plan.timelines);
    evidence.plan = crate::load::Plan::new(scenario, 0);
    evidence.plan.timelines = timelines;
}

fn delay_upload(evidence: &mut Evidence) {
    *evidence.timelines[0].puts[0]
        .creation_time
        .as_mut()
        .unwrap() += 31 * SECOND;
}

fn delay_commit(evidence: &mut Evidence) {
    evidence.timelines[0]
        .commit_waits
        .push(get_time_at(10)..get_time_at(25));
}

#[test]
fn slow_store_does_not_excuse_a_late_upload() {
    expect_excuses(
        LateUpload,
        &[
            (create_store_latency(5), "log-node:*"),
            (StoreConflict {}, "log-node:*"),
            (create_cut("broker:0"), "log-node:*"),
        ],
        &[
            (create_store_latency(4), "log-node:*"),
            (create_slow_link(80), "log-node:*"),
            (create_cut("writer:*"), "log-node:*"),
            (create_cut("page-server:*"), "broker:0"),
        ],
        delay_upload,
    );
}

#[test]
fn second_broker_keeps_the_upload_promise_in_force() {
    expect_excuses(LateUpload, &[], &[(Kill {}, "broker:0")], |evidence| {
        evidence.plan.scenario.fleet.brokers = 2;
        delay_upload(evidence);
    });
}

#[test]
fn deletion_does_not_excuse_an_upload_that_was_already_late() {
    for (expected, seconds) in [(&[][..], 30), (&[LateUpload], 40)] {
        expect_violations(expected, |evidence| {
            let timeline = &mut evidence.timelines[0];
            timeline.deletion_time = Some(get_time_at(seconds));
            timeline.puts.remove(0);
            timeline.trims.clear();
            timeline.final_replicas.clear();
            timeline.final_segments.clear();
        });
    }
}

#[test]
fn failed_log_read_needs_the_loss_of_two_replicas() {
    expect_excuses(
        Unreadable,
        &[
            (Kill {}, "log-node:*"),
            (Pause {}, "writer:0"),
            (create_cut("writer:0"), "log-node:*"),
        ],
        &[
            (Kill {}, "log-node:1"),
            (Kill {}, "broker:0"),
            (Kill {}, "page-server:0"),
            (StoreRefusal {}, "log-node:*"),
            (create_cut("page-server:0"), "log-node:*"),
            (create_cut("log-node:0"), "writer:0"),
            (ClockJump { offset_seconds: 60 }, "writer:0"),
        ],
        |evidence| add_failed_read(evidence, 19..20, ReadResult::Failed("timeout".into())),
    );
}

#[test]
fn failed_read_of_a_trimmed_log_is_excused_only_if_no_replica_can_read_the_store() {
    expect_excuses(
        Unreadable,
        &[(StoreRefusal {}, "log-node:*")],
        &[
            (StoreRefusal {}, "log-node:0"),
            (StoreConflict {}, "log-node:*"),
        ],
        |evidence| {
            let trims = &mut evidence.timelines[0].trims;
            let mut trim = trims[0];
            (trim.time, trim.lsn.0) = (get_time_at(5), 0);
            trims.push(trim);
            add_failed_read(evidence, 19..20, ReadResult::Failed("timeout".into()));
        },
    );
}

#[test]
fn failed_page_read_needs_the_loss_of_its_page_server_or_its_stream() {
    expect_excuses(
        Unreadable,
        &[
            (Kill {}, "page-server:0"),
            (Kill {}, "log-node:*"),
            (StoreRefusal {}, "page-server:0"),
            (create_cut("writer:0"), "page-server:0"),
        ],
        &[
            (Kill {}, "log-node:1"),
            (StallCheckpoints {}, "page-server:0"),
            (create_store_latency(1), "page-server:0"),
        ],
        |evidence| add_failed_read(evidence, 19..20, ReadResult::PageFailed("timeout".into())),
    );
}

#[test]
fn outage_does_not_excuse_a_read_that_outlasts_it_by_10_seconds() {
    expect_excuses(Unreadable, &[], &[(Kill {}, "log-node:*")], |evidence| {
        add_failed_read(evidence, 20..40, ReadResult::Failed("timeout".into()))
    });
}

#[test]
fn overflow_needs_the_loss_of_the_quorum() {
    expect_excuses(
        AppendFailed,
        &[(Kill {}, "log-node:*"), (Pause {}, "writer:0")],
        &[
            (Kill {}, "log-node:1"),
            (Kill {}, "broker:0"),
            (Kill {}, "page-server:0"),
            (Pause {}, "writer:1"),
            (StoreRefusal {}, "log-node:*"),
        ],
        |evidence| add_append_failure(evidence, 20, FailureCause::Overflow),
    );
    expect_violations(&[], |evidence| {
        update_class(evidence, |class| class.allow_overflow = true);
        add_append_failure(evidence, 20, FailureCause::Overflow);
    });
}

#[test]
fn refusable_class_may_be_throttled_only_while_trimming_is_held_up() {
    let add_overflow: fn(&mut Evidence) =
        |evidence| add_append_failure(evidence, 20, FailureCause::Overflow);
    for (violation, plant_failure) in [(AppendFailed, add_overflow), (LateCommit, delay_commit)] {
        let plant_failure = |evidence: &mut Evidence| {
            update_class(evidence, |class| class.allow_refusal = true);
            plant_failure(evidence);
        };
        expect_excuses(
            violation,
            &[
                (create_store_latency(1), "log-node:*"),
                (StallCheckpoints {}, "page-server:0"),
            ],
            &[(Kill {}, "log-node:1")],
            plant_failure,
        );
        for (expected, refusal_seconds) in [(&[][..], 22), (&[violation], 50)] {
            expect_violations(expected, |evidence| {
                plant_failure(evidence);
                add_append_failure(evidence, refusal_seconds, FailureCause::Refused);
            });
        }
    }
}

#[test]
fn only_a_rival_explains_a_fenced_writer_until_the_next_opening() {
    let rival = [(RivalWriter {}, "writer:0")];
    expect_excuses(
        AppendFailed,
        &rival,
        &[(Pause {}, "writer:0"), (RivalWriter {}, "writer:1")],
        |evidence| add_append_failure(evidence, 29, FailureCause::Fenced),
    );
    // The fixture opens the timeline again at 30 s, here without the replica that knows the rival.
    expect_excuses(AppendFailed, &rival, &[], |evidence| {
        add_fault(evidence, Pause {}, "log-node:0", 29..39);
        add_append_failure(evidence, 40, FailureCause::Fenced)
    });
    expect_excuses(AppendFailed, &[], &rival, |evidence| {
        add_append_failure(evidence, 40, FailureCause::Fenced)
    });
}

#[test]
fn late_commit_needs_a_fault_between_the_writer_and_two_replicas() {
    expect_excuses(
        LateCommit,
        &[
            (create_cut("writer:0"), "log-node:*"),
            (create_slow_link(2000), "writer:0"),
        ],
        &[
            (create_cut("page-server:0"), "log-node:*"),
            (create_cut("writer:1"), "log-node:*"),
            (create_cut("log-node:0"), "writer:0"),
            (create_slow_link(80), "log-node:*"),
        ],
        delay_commit,
    );
}

#[test]
fn late_delivery_needs_a_fault_between_the_page_server_and_two_replicas() {
    expect_excuses(
        LateDelivery,
        &[(create_cut("page-server:0"), "log-node:*")],
        &[
            (create_cut("writer:*"), "log-node:*"),
            (create_cut("log-node:0"), "page-server:0"),
            (create_cut("broker:0"), "page-server:0"),
            (create_slow_link(80), "page-server:0"),
        ],
        |evidence| stall_delivery(evidence, 10..25),
    );
}

#[test]
fn store_outage_excuses_a_late_delivery_only_while_a_claim_is_missing() {
    for (expected, claim_seconds) in [(&[LateDelivery][..], 0), (&[], 25)] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, Pause {}, "page-server:0", 2..5);
            add_fault(evidence, StoreRefusal {}, "page-server:0", 10..25);
            stall_delivery(evidence, 10..25);
            evidence.timelines[0].streams[0].time = get_time_at(claim_seconds);
        });
    }
}

#[test]
fn fault_of_a_former_node_excuses_nothing() {
    let move_timeline = |evidence: &mut Evidence, replicas: [u32; 3], page_server| {
        evidence.timelines[0].placements.push(TimelinePlacement {
            time: get_time_at(12),
            replicas: replicas.map(NodeId).into(),
            page_servers: vec![NodeId(page_server)],
        })
    };
    expect_excuses(
        LateDelivery,
        &[],
        &[(Kill {}, "page-server:0")],
        |evidence| {
            move_timeline(evidence, [1, 2, 3], 1002);
            stall_delivery(evidence, 10..25);
        },
    );
    expect_excuses(LateCommit, &[], &[(Kill {}, "log-node:0")], |evidence| {
        add_fault(evidence, Kill {}, "log-node:1", 10..25);
        move_timeline(evidence, [2, 3, 4], 1001);
        delay_commit(evidence);
    });
}

#[test]
fn reboot_beside_a_long_absent_node_excuses_only_5_seconds() {
    for (absence_start, commit_time, expected) in
        [(1, 19, &[LateCommit][..]), (1, 17, &[]), (3, 19, &[])]
    {
        expect_violations(expected, |evidence| {
            add_fault(evidence, Kill {}, "log-node:0", absence_start..25);
            let id = evidence.run_events.len() as u64;
            add_fault(evidence, PowerLoss {}, "log-node:1", 12..13);
            (evidence.run_events).push((get_time_at(26), RunEvent::FaultRecovered { id }));
            (evidence.timelines[0].commit_waits).push(get_time_at(12)..get_time_at(commit_time));
        });
    }
}
