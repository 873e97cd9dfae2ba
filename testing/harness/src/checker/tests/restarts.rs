//! The epochs of a follower may decrease across a restart, and never within one process.

use walbroker_client_core::consumer::Chunk;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term};
use walbroker_page_core::{AppliedLogEncoder, PAGE_SIZE};

use super::fixture::write_evidence;
use super::{SCENARIO_TEXT, ViolationKind, check_evidence, get_time_at, load_evidence};
use crate::load::{RecordGenerator, mix_seed};

const FOLLOWER: NodeId = NodeId(1002);

/// Adds a follower that applies one record for each `(source, counter)` after the first, whose
/// chunk is empty. With `has_restart` those records belong to a second process, which therefore
/// starts where the first one ended.
fn check_follower(leases: &[(u32, u64)], has_restart: bool) -> Vec<ViolationKind> {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(directory.path(), SCENARIO_TEXT);
    let evidence = load_evidence(directory.path(), &[]).unwrap();
    let (plan, timeline, term) = (&evidence.plan, &evidence.plan.timelines[0], Term(1));
    let generator = RecordGenerator::new(plan, timeline, mix_seed(term.0, timeline.index.into()));

    let (mut encoder, mut output, mut lsn) = (AppliedLogEncoder::new(FOLLOWER), Vec::new(), Lsn(0));
    for (index, &(source, counter)) in (0..).zip(leases) {
        let mut data = Vec::new();
        if index > 0 {
            let frames = generator.iter_frames(lsn..generator.get_record_end(lsn).unwrap());
            frames.for_each(|frame| frame.encode_into(&mut [0; PAGE_SIZE], &mut data));
        }
        let chunk = Chunk {
            timeline: timeline.id,
            lsn,
            term,
            source: NodeId(source),
            epoch: StreamEpoch {
                claim: StreamEpoch::FOLLOWER_CLAIM,
                counter,
            },
            data: data.into(),
        };
        lsn = lsn + chunk.data.len() as u64;
        encoder.record_chunks(get_time_at(10 + index) * 1000, &[chunk]);
        output.extend(encoder.take_output());
        if has_restart && index == 0 {
            encoder = AppliedLogEncoder::new(FOLLOWER);
        }
    }
    std::fs::write(directory.path().join("0/page-server-1002.applied"), output).unwrap();
    let verdict = check_evidence(load_evidence(directory.path(), &[]).unwrap()).unwrap();
    verdict.violations.iter_kinds().collect()
}

#[test]
fn follower_epoch_may_decrease_only_across_a_restart() {
    let leases = [(1, 900), (2, 5), (1, 6)];
    assert_eq!(check_follower(&leases, true), []);
    assert_eq!(check_follower(&leases, false), [ViolationKind::StaleEpoch]);
}

#[test]
fn stale_epoch_of_a_restarted_follower_is_detected() {
    let leases = [(1, 900), (1, 6), (1, 5)];
    assert_eq!(check_follower(&leases, true), [ViolationKind::StaleEpoch]);
}
