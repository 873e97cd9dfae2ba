//! Each rule of branches fails when the evidence breaks it.

use walbroker_core::Lsn;

use super::{expect_violations, get_time_at};
use crate::checker::ViolationKind::{self, *};
use crate::checker::model::LogModel;
use crate::history::{BranchStep, Micros, Read, ReadResult, compute_checksum};
use crate::load::generate_branch_bytes;

type Steps = Vec<(Micros, BranchStep)>;

fn build_read(result: ReadResult) -> BranchStep {
    BranchStep::Read(Read {
        latency: 0,
        is_final: true,
        result,
    })
}

fn build_creation(parent: Option<u32>, fork_lsn: u64, requested_lsn: Option<u64>) -> BranchStep {
    BranchStep::Created {
        parent,
        fork_lsn: Lsn(fork_lsn),
        requested_lsn: requested_lsn.map(Lsn),
        latency: 0,
    }
}

/// Branch 0 forks at LSN 100, and branch 1 forks from it at 150. `modify` gets the steps of branch 1.
#[track_caller]
fn expect_branch_violations(expected: &[ViolationKind], modify: impl FnOnce(&mut Steps)) {
    expect_violations(expected, |evidence| {
        let (plan, timeline) = (&evidence.plan, &mut evidence.timelines[0]);
        let mut model = LogModel::new(plan, &plan.timelines[0], &timeline.openings, Lsn(100));
        let mut log = model.generate_bytes(Lsn(0)..Lsn(100)).unwrap().to_vec();
        for (number, parent) in [(0, None), (1, Some(0))] {
            let fork_lsn = log.len() as u64;
            log.extend(generate_branch_bytes(
                number,
                0,
                Lsn(fork_lsn)..Lsn(fork_lsn + 50),
            ));
            let result = ReadResult::Log {
                lsn: Lsn(0),
                byte_count: fork_lsn + 50,
                checksum: compute_checksum(&log),
            };
            let steps = [
                build_creation(parent, fork_lsn, Some(fork_lsn)),
                BranchStep::Acknowledged(Lsn(fork_lsn + 50)),
                build_read(result),
            ];
            let time = get_time_at(30 + u64::from(number));
            timeline
                .branches
                .insert(number, steps.map(|step| (time, step)).into());
        }
        modify(timeline.branches.get_mut(&1).unwrap());
    });
}

#[test]
fn wrong_lost_or_unreadable_bytes_of_a_branch_are_detected() {
    let (lsn, start_lsn) = (Lsn(0), Lsn(4096));
    expect_branch_violations(&[], |_| {});
    expect_branch_violations(&[], |steps| steps[0].1 = build_creation(Some(0), 150, None));
    for (expected, index, step) in [
        (&[WrongBytes][..], 0, build_creation(None, 150, Some(150))),
        (&[RecordLost], 0, build_creation(Some(0), 150, Some(160))),
        (
            &[RecordLost, WrongBytes],
            0,
            build_creation(Some(0), 140, None),
        ),
        (&[RecordLost], 1, BranchStep::Acknowledged(Lsn(201))),
        (
            &[EarlyExpiry],
            1,
            build_read(ReadResult::Expired { lsn, start_lsn }),
        ),
        (
            &[Unreadable],
            2,
            build_read(ReadResult::Failed("timeout".into())),
        ),
    ] {
        expect_branch_violations(expected, |steps| steps[index].1 = step);
    }
}
