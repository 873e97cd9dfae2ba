//! Where a stream may start after a lost claim, and after a checkpoint that no event records.

use walbroker_core::{Lsn, NodeId, ShardId, StreamEpoch};

use super::restarts::{AppliedRecords, FOLLOWER, load_with_second_server};
use super::{Evidence, ViolationKind, check_evidence, expect_violations};
use crate::checker::evidence::{Adoption, ManifestCommit, StoreEvidence};

const SHARD: ShardId = ShardId(0);

#[test]
fn owner_may_return_to_its_position_as_a_follower_but_skip_no_record() {
    // The first records of its claim, and of its second period as a follower.
    for (claim_start, follower_start, expected) in [
        (1, 1, &[][..]),
        (2, 1, &[ViolationKind::StreamOrder]),
        (1, 2, &[ViolationKind::StreamOrder]),
    ] {
        let ranges = [
            (0..1, 1, 0),
            (claim_start..3, 1, 3),
            (follower_start..5, 2, 0),
        ];
        let ranges = ranges.map(|(indexes, source, claim)| AppliedRecords {
            indexes,
            source,
            epoch: StreamEpoch {
                claim,
                counter: source.into(),
            },
        });
        let mut evidence = load_with_second_server(&ranges, false);
        // The only checkpoint follows that claim.
        (
            evidence.store,
            evidence.timelines[0].checkpoints[0].commit.manifest,
        ) = (None, 4);
        let violations = check_evidence(evidence).unwrap().violations;
        assert_eq!(
            Vec::from_iter(violations.iter_kinds()),
            expected,
            "{violations}"
        );
    }
}

fn get_store(evidence: &mut Evidence) -> &mut StoreEvidence {
    evidence.store.as_mut().unwrap()
}

/// Makes the recorded checkpoint manifest 4. A follower starts in the middle of the log, at a position
/// of the unrecorded manifest 2.
fn add_adopting_follower(evidence: &mut Evidence) {
    let commits = (evidence.timelines.iter_mut())
        .map(|timeline| &mut timeline.checkpoints[0].commit)
        .chain(&mut evidence.manifest_commits);
    commits
        .filter(|commit| commit.manifest == 2)
        .for_each(|commit| commit.manifest = 4);
    let timeline = &mut evidence.timelines[0];
    let mut stream = timeline.streams[1].clone();
    (stream.page_server, stream.epoch.claim) = (FOLLOWER, 0);
    let (time, lsn) = (stream.time, stream.lsn);
    timeline.streams.push(stream);
    timeline.adoptions.push(Adoption {
        time,
        page_server: FOLLOWER,
        shard: SHARD,
        manifest: 2,
        lsn,
    });
    let store = get_store(evidence);
    let final_time = store.manifest_creation_times.insert((SHARD, 2), time);
    store
        .manifest_creation_times
        .insert((SHARD, 4), final_time.unwrap());
    store.manifest_writers.insert((SHARD, 2), NodeId(1001));
}

#[test]
fn follower_may_start_at_an_unrecorded_manifest() {
    let changes: [fn(&mut Evidence); 3] = [
        |_| (),
        |evidence| evidence.store = None,
        // It has read the position in the manifest of a merge.
        |evidence| {
            let adoption = &mut evidence.timelines[0].adoptions[0];
            adoption.manifest = 3;
            let time = adoption.time;
            get_store(evidence)
                .manifest_creation_times
                .insert((SHARD, 3), time);
        },
    ];
    for change_evidence in changes {
        expect_violations(&[], |evidence| {
            add_adopting_follower(evidence);
            change_evidence(evidence);
        });
    }
}

#[test]
fn adoption_excuses_no_start_that_the_other_evidence_contradicts() {
    let changes: [fn(&mut Evidence); 10] = [
        |evidence| evidence.timelines[0].adoptions.clear(),
        |evidence| evidence.timelines[0].adoptions[0].lsn = Lsn(1),
        |evidence| evidence.timelines[0].adoptions[0].page_server = NodeId(1003),
        |evidence| evidence.timelines[0].adoptions[0].time += 1,
        // The store has not created the manifest, or only after its adoption.
        |evidence| evidence.timelines[0].adoptions[0].manifest = 3,
        |evidence| {
            *get_store(evidence)
                .manifest_creation_times
                .get_mut(&(SHARD, 2))
                .unwrap() += 1
        },
        // Its writer had not applied that far.
        |evidence| {
            _ = get_store(evidence)
                .manifest_creation_times
                .insert((SHARD, 2), 2_000_000)
        },
        |evidence| {
            _ = get_store(evidence)
                .manifest_writers
                .insert((SHARD, 2), FOLLOWER)
        },
        // Its writer has recorded it, without that position or with another.
        |evidence| {
            evidence.manifest_commits.push(ManifestCommit {
                shard: SHARD,
                manifest: 2,
                claim: 1,
            })
        },
        |evidence| {
            evidence.store = None;
            evidence.timelines[0].adoptions[0].manifest = 4;
        },
    ];
    for change_evidence in changes {
        expect_violations(&[ViolationKind::StreamOrder], |evidence| {
            add_adopting_follower(evidence);
            change_evidence(evidence);
        });
    }
}
