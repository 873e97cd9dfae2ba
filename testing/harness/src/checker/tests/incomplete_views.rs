//! Violations that a part of the evidence alone does not show.

use walbroker_client_core::consumer::Chunk;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term};
use walbroker_page_core::AppliedLogEncoder;

use super::*;

#[test]
fn third_lease_must_not_deliver_between_the_deliveries_of_two_others() {
    for (sources, expected) in [
        ([1, 2, 1, 3, 2], &[][..]),
        ([1, 2, 3, 1, 2], &[ViolationKind::StaleEpoch]),
    ] {
        let directory = tempfile::tempdir().unwrap();
        write_evidence(directory.path(), SCENARIO_TEXT);
        let timeline = create_evidence().plan.timelines[0].id;
        let mut follower_log = AppliedLogEncoder::new(NodeId(1002));
        for id in sources {
            let chunk = Chunk {
                timeline,
                lsn: Lsn(0),
                term: Term(1),
                source: NodeId(id),
                epoch: StreamEpoch {
                    claim: 0,
                    counter: id.into(),
                },
                data: Default::default(),
            };
            follower_log.record_chunks(START_TIME * 1000, &[chunk]);
        }
        let path = directory.path().join("page-server-1002.applied");
        std::fs::write(path, follower_log.take_output()).unwrap();
        let violations = crate::checker::check_run(directory.path(), &[])
            .unwrap()
            .violations;
        assert_eq!(
            Vec::from_iter(violations.iter_kinds()),
            expected,
            "{violations}"
        );
    }
}

#[test]
fn only_a_later_crash_excuses_an_unrecorded_trim() {
    let violation = &[ViolationKind::IncompleteEventLog][..];
    for (kind, seconds, expected) in [
        (FaultKind::Kill {}, 10..11, violation),
        (FaultKind::Pause {}, 60..61, violation),
        (FaultKind::Kill {}, 60..61, &[]),
    ] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, FaultKind::Pause {}, "log-node:0", 20..25);
            add_fault(evidence, kind, "log-node:1", seconds);
            evidence.timelines[2]
                .trims
                .retain(|trim| trim.node != NodeId(2));
        });
    }
}

#[test]
fn bandwidth_cap_far_above_the_load_excuses_nothing() {
    for (cap, expected) in [(1000, &[][..]), (100 << 20, &[ViolationKind::LateDelivery])] {
        expect_violations(expected, |evidence| {
            let kind = FaultKind::SlowLink {
                delay: Default::default(),
                bandwidth: Some(bytesize::ByteSize(cap)),
            };
            add_fault(evidence, kind, "page-server:0", 10..25);
            stall_delivery(evidence, 10..25);
        });
    }
}

#[test]
fn disk_use_between_two_samples_is_a_violation() {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(directory.path(), SCENARIO_TEXT);
    let peak_bytes = (32 << 20) + 1;
    let event = walbroker_log_node_core::Event::DiskBudgetExceeded { peak_bytes };
    let line = serde_json::json!({"wall_ns": 0, "monotonic_ns": START_TIME * 1000, "event": event});
    std::fs::write(directory.path().join("log-node-1.jsonl"), line.to_string()).unwrap();
    let violations = crate::checker::check_run(directory.path(), &[])
        .unwrap()
        .violations;
    assert_eq!(
        Vec::from_iter(violations.iter_kinds()),
        [ViolationKind::DiskBudgetExceeded]
    );
}
