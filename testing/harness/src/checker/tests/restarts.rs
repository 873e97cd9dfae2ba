//! The epochs of a follower may decrease across a restart, and never within one process.

use std::ops::Range;

use walbroker_client_core::consumer::Chunk;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term};
use walbroker_page_core::{AppliedLogEncoder, PAGE_SIZE};

use super::fixture::write_evidence;
use super::{Evidence, SCENARIO_TEXT, ViolationKind, check_evidence, get_time_at, load_evidence};
use crate::load::{RecordGenerator, mix_seed};

pub(super) const FOLLOWER: NodeId = NodeId(1002);

/// A range that [`FOLLOWER`] applies.
pub(super) struct AppliedRecords {
    /// The indexes of the records of the first timeline.
    pub(super) indexes: Range<usize>,
    pub(super) source: u32,
    pub(super) epoch: StreamEpoch,
}

/// Returns the valid run with a second page server. With `has_restart`, a second process applies
/// all ranges but the first.
pub(super) fn load_with_second_server(ranges: &[AppliedRecords], has_restart: bool) -> Evidence {
    let directory = tempfile::tempdir().unwrap();
    write_evidence(directory.path(), SCENARIO_TEXT);
    let evidence = load_evidence(directory.path(), &[]).unwrap();
    let (plan, timeline, term) = (&evidence.plan, &evidence.plan.timelines[0], Term(1));
    let generator = RecordGenerator::new(plan, timeline, mix_seed(term.0, timeline.index.into()));

    let lsns = std::iter::successors(Some(Lsn(0)), |&lsn| generator.get_record_end(lsn));
    let lsns = Vec::from_iter(lsns.take(10));
    let (mut encoder, mut output) = (AppliedLogEncoder::new(FOLLOWER), Vec::new());
    for (index, range) in (0..).zip(ranges) {
        let (lsn, mut data) = (lsns[range.indexes.start], Vec::new());
        for record_index in range.indexes.clone() {
            let frames = generator.iter_frames(lsns[record_index]..lsns[record_index + 1]);
            frames.for_each(|frame| frame.encode_into(&mut [0; PAGE_SIZE], &mut data));
        }
        let chunk = Chunk {
            timeline: timeline.id,
            lsn,
            term,
            source: NodeId(range.source),
            epoch: range.epoch,
            data: data.into(),
        };
        encoder.record_chunks(get_time_at(10 + index) * 1000, &[chunk]);
        output.extend(encoder.take_output());
        if has_restart && index == 0 {
            encoder = AppliedLogEncoder::new(FOLLOWER);
        }
    }
    std::fs::write(directory.path().join("0/page-server-1002.applied"), output).unwrap();
    load_evidence(directory.path(), &[]).unwrap()
}

/// Adds a follower that applies one record for each `(source, counter)` after the first, whose
/// chunk is empty. With `has_restart` those records belong to a second process, which therefore
/// starts where the first one ended.
fn check_follower(leases: &[(u32, u64)], has_restart: bool) -> Vec<ViolationKind> {
    let ranges = leases
        .iter()
        .enumerate()
        .map(|(index, &(source, counter))| AppliedRecords {
            indexes: index.saturating_sub(1)..index,
            source,
            epoch: StreamEpoch {
                claim: StreamEpoch::FOLLOWER_CLAIM,
                counter,
            },
        });
    let evidence = load_with_second_server(&Vec::from_iter(ranges), has_restart);
    let verdict = check_evidence(evidence).unwrap();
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
