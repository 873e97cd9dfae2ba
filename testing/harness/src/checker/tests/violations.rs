//! Each rule fails when the evidence breaks it.

use walbroker_core::{LeaseEpoch, Lsn, NodeId, SegmentIndex, ShardId, StreamEpoch, Term};

use super::fixture::SECOND;
use super::{add_fault, expect_violations, get_time_at, stall_delivery};
use crate::checker::ViolationKind::{self, *};
use crate::checker::evidence::{Chunk, LeaseUse, ManifestCommit, SegmentPut, TimelineEvidence};
use crate::history::{AppendFailure, FailureCause, Read, ReadResult, ResourceSample, RunEvent};
use crate::load::describe_range;
use crate::scenario::{Bounds, FaultKind, ProcessId, Role};

const LOG_NODE: ProcessId = ProcessId {
    role: Role::LogNode,
    index: 0,
};

#[track_caller]
fn expect_timeline_violations(
    expected: &[ViolationKind],
    modify: impl FnOnce(&mut TimelineEvidence),
) {
    expect_violations(expected, |evidence| modify(&mut evidence.timelines[0]));
}

fn add_read(timeline: &mut TimelineEvidence, result: ReadResult) {
    timeline.reads.push((
        get_time_at(20),
        Read {
            latency: 0,
            is_final: false,
            result,
        },
    ));
}

#[test]
fn acknowledgement_by_a_fenced_writer_is_a_lost_record() {
    expect_timeline_violations(&[RecordLost], |timeline| {
        let records = &mut timeline.openings[0].acknowledgements;
        let mut record = records[records.len() - 1];
        record.end_lsn = record.end_lsn + 200;
        records.push(record);
    });
}

#[test]
fn short_final_log_is_a_lost_record() {
    expect_timeline_violations(&[RecordLost, LateDelivery], |timeline| {
        let records = &mut timeline.openings[1].acknowledgements;
        let mut record = records[records.len() - 1];
        record.end_lsn = record.end_lsn + 200;
        records.push(record);
    });
}

#[test]
fn writer_conflicts_are_detected() {
    expect_timeline_violations(&[WriterConflict], |timeline| {
        timeline.openings[1].term = Term(1)
    });
    expect_timeline_violations(&[WriterConflict], |timeline| {
        timeline.openings[0].acknowledgements[3].end_lsn.0 += 1
    });
}

#[test]
fn wrong_bytes_are_detected_on_every_path() {
    expect_timeline_violations(&[WrongBytes], |timeline| {
        add_read(
            timeline,
            ReadResult::Log {
                lsn: Lsn(7),
                byte_count: 9,
                checksum: 1,
            },
        )
    });
    expect_timeline_violations(&[WrongBytes], |timeline| {
        timeline.streams[0].chunks[5].checksum ^= 1
    });
    expect_timeline_violations(&[WrongBytes], |timeline| {
        timeline.final_segments[2].1 = Some(1)
    });
    for (kind, checksum) in [(WrongBytes, Some(1)), (Unreadable, None)] {
        expect_timeline_violations(&[kind], |timeline| {
            timeline.final_segments.push((SegmentIndex(29), checksum))
        });
    }
    // The log has the bytes of another writer at the same LSNs.
    expect_timeline_violations(&[WrongBytes, WrongPage], |timeline| {
        timeline.openings[1].content_seed ^= 1
    });
}

#[test]
fn streaming_uncommitted_bytes_is_detected() {
    expect_timeline_violations(&[WrongBytes], |timeline| {
        timeline.streams[1].chunks.push(Chunk {
            time: get_time_at(60),
            byte_count: 200,
            checksum: 1,
        })
    });
}

#[test]
fn wrong_and_stale_pages_are_detected() {
    let checksum = crate::history::compute_checksum(&[0; 8192]);
    for (expected, min_lsn, lsn) in [
        (&[][..], 0, 0),
        (&[WrongPage], 0, 50_000),
        (&[WrongPage], 50_000, 0),
    ] {
        expect_timeline_violations(expected, |timeline| {
            add_read(
                timeline,
                ReadResult::Page {
                    page_number: 1,
                    min_lsn: Lsn(min_lsn),
                    lsn: Lsn(lsn),
                    checksum,
                },
            )
        });
    }
}

#[test]
fn short_read_without_an_error_is_detected() {
    // No bytes are a correct prefix of every range.
    expect_timeline_violations(&[WrongBytes], |timeline| {
        add_read(timeline, describe_range(Lsn(0)..Lsn(200), &[]))
    });
}

#[test]
fn incomplete_read_back_is_detected() {
    expect_timeline_violations(&[Unreadable], |timeline| timeline.reads.clear());
}

#[test]
fn unexplained_append_failures_are_detected() {
    for cause in [
        FailureCause::Refused,
        FailureCause::Overflow,
        FailureCause::Fenced,
        FailureCause::Error("lost".into()),
    ] {
        expect_timeline_violations(&[AppendFailed], |timeline| {
            timeline.append_failures.push((
                get_time_at(5),
                AppendFailure {
                    record_count: 1,
                    cause,
                },
            ))
        });
    }
}

#[test]
fn early_trims_are_detected() {
    expect_timeline_violations(&[EarlyTrim], |timeline| timeline.trims[0].time -= 151);
    expect_timeline_violations(&[EarlyTrim], |timeline| timeline.trims[0].lsn.0 += 1);
    expect_timeline_violations(&[EarlyTrim], |timeline| {
        timeline.checkpoints[0].lsn = Lsn(timeline.trims[0].lsn.0 - 1)
    });
    expect_timeline_violations(&[EarlyTrim], |timeline| {
        timeline.puts[27].creation_time = Some(get_time_at(61))
    });
    // The log node took a 409 for a stored segment.
    expect_timeline_violations(&[EarlyTrim, SegmentMissing], |timeline| {
        timeline.puts[3].creation_time = None;
        timeline.final_segments.remove(3);
    });
}

#[test]
fn external_store_is_checked_by_the_events_of_the_nodes() {
    expect_violations(&[], |evidence| evidence.store = None);
    expect_violations(&[EarlyTrim], |evidence| {
        evidence.store = None;
        evidence.timelines[0].upload_completions.remove(3);
    });
}

#[test]
fn false_checkpoints_are_detected() {
    expect_timeline_violations(&[FalseCheckpoint], |timeline| {
        timeline.checkpoints[0].lsn.0 += 1
    });
    expect_timeline_violations(&[FalseCheckpoint], |timeline| {
        let mut checkpoint = timeline.checkpoints[0];
        (checkpoint.lsn, checkpoint.commit.manifest) = (Lsn(200), 3);
        timeline.checkpoints.push(checkpoint);
    });
    expect_violations(&[EarlyTrim, FalseCheckpoint], |evidence| {
        evidence
            .store
            .as_mut()
            .unwrap()
            .manifest_creation_times
            .clear()
    });
}

#[test]
fn segment_conflicts_are_detected() {
    expect_timeline_violations(&[SegmentConflict], |timeline| {
        timeline.puts.push(timeline.puts[0])
    });
    expect_timeline_violations(&[SegmentConflict], |timeline| {
        timeline.puts.push(SegmentPut {
            body_hash: Some(1),
            creation_time: None,
            ..timeline.puts[0]
        })
    });
}

#[test]
fn late_upload_is_allowed_only_without_the_broker_or_a_quorum() {
    for (expected, kind, target) in [
        (&[LateUpload][..], FaultKind::StoreRefusal {}, "log-node:0"),
        (&[LateUpload], FaultKind::Kill {}, "page-server:0"),
        (&[], FaultKind::StoreRefusal {}, "log-node:*"),
        (&[], FaultKind::Kill {}, "broker:0"),
    ] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, kind, target, 10..20);
            *evidence.timelines[0].puts[0]
                .creation_time
                .as_mut()
                .unwrap() += 31 * SECOND;
        });
    }
}

#[test]
fn late_delivery_is_allowed_only_without_the_page_server_or_a_quorum() {
    for (expected, kind, target, seconds) in [
        (&[LateDelivery][..], FaultKind::Pause {}, "rack:0", 10..25),
        (&[LateDelivery], FaultKind::Kill {}, "broker:0", 10..25),
        (
            &[LateDelivery],
            FaultKind::StoreRefusal {},
            "page-server:0",
            10..25,
        ),
        (&[LateDelivery], FaultKind::Pause {}, "log-node:*", 10..14),
        (&[], FaultKind::Pause {}, "log-node:*", 10..16),
        (&[], FaultKind::Kill {}, "page-server:0", 10..16),
    ] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, kind, target, seconds);
            stall_delivery(evidence, 10..25);
        });
    }
}

#[test]
fn late_commit_is_allowed_only_without_the_writer_or_a_quorum() {
    for (expected, kind, target, seconds) in [
        (&[LateCommit][..], FaultKind::Pause {}, "rack:0", 10..25),
        (&[LateCommit], FaultKind::Kill {}, "broker:0", 10..25),
        (&[LateCommit], FaultKind::Kill {}, "page-server:0", 10..25),
        (
            &[LateCommit],
            FaultKind::StoreRefusal {},
            "log-node:*",
            10..25,
        ),
        (&[LateCommit], FaultKind::Pause {}, "log-node:*", 10..14),
        (&[], FaultKind::Pause {}, "log-node:*", 10..16),
        (&[], FaultKind::Pause {}, "writer:0", 10..16),
    ] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, kind, target, seconds);
            // This record is acknowledged after 25 s.
            evidence.timelines[0].openings[0].acknowledgements[250].due_time = get_time_at(10);
        });
    }
}

#[test]
fn wait_without_an_acknowledgement_is_a_late_commit_while_the_timeline_exists() {
    for (expected, creation_seconds) in [(&[LateCommit][..], 0), (&[], 20)] {
        expect_timeline_violations(expected, |timeline| {
            timeline.creation_time = Some(get_time_at(creation_seconds));
            timeline.commit_waits.push(get_time_at(10)..get_time_at(25));
        });
    }
}

#[test]
fn lease_violations_are_detected() {
    let create_lease = |epoch, seconds| LeaseUse {
        time: get_time_at(seconds),
        node: NodeId(2),
        epoch: LeaseEpoch(epoch),
    };
    expect_timeline_violations(&[LeaseConflict], |timeline| {
        timeline.leases.push(create_lease(1, 30))
    });
    expect_timeline_violations(&[LeaseConflict], |timeline| {
        timeline
            .upload_starts
            .push((SegmentIndex(0), create_lease(1, 30)))
    });
    expect_timeline_violations(&[StaleEpoch], |timeline| {
        timeline.leases.push(create_lease(2, 30))
    });
    expect_timeline_violations(&[], |timeline| timeline.leases.push(create_lease(2, 60)));
}

#[test]
fn pause_allows_only_an_upload_that_could_have_been_decided_before_it() {
    for (expected, segment, upload_seconds) in [
        (&[][..], 23, 56),
        (&[StaleEpoch], 25, 56),
        (&[StaleEpoch], 23, 62),
    ] {
        expect_violations(expected, |evidence| {
            add_fault(evidence, FaultKind::Pause {}, "log-node:0", 50..56);
            let create_use = |seconds, id| LeaseUse {
                time: get_time_at(seconds),
                node: NodeId(id),
                epoch: LeaseEpoch(id.into()),
            };
            evidence.timelines[0].leases.push(create_use(54, 2));
            evidence.timelines[0].upload_starts =
                vec![(SegmentIndex(segment), create_use(upload_seconds, 1))];
        });
    }
}

#[test]
fn checkpoint_of_a_fenced_page_server_is_detected() {
    expect_violations(&[StaleEpoch], |evidence| {
        evidence.store = None;
        evidence
            .manifest_commits
            .extend([(3, 3), (4, 1)].map(|(manifest, claim)| ManifestCommit {
                shard: ShardId(0),
                manifest,
                claim,
            }));
    });
}

#[test]
fn stream_violations_are_detected() {
    expect_timeline_violations(&[StaleEpoch], |timeline| {
        timeline.streams[1].epoch.counter = 0
    });
    expect_timeline_violations(&[StaleEpoch], |timeline| {
        timeline.streams[1].source = NodeId(2)
    });
    expect_timeline_violations(&[StaleSource], |timeline| {
        timeline.streams[1].term = Term(1)
    });
    expect_timeline_violations(&[StaleSource], |timeline| {
        timeline.streams[0].term = Term(3)
    });
    expect_timeline_violations(&[StaleSource], |timeline| timeline.replicas[0] = NodeId(9));
    // The second copy has an older lease of its own, shares an epoch, or comes from a stranger.
    for (expected, source, counter) in [
        (&[][..], 2, 0),
        (&[StaleEpoch], 2, 1),
        (&[StaleSource], 9, 2),
    ] {
        expect_timeline_violations(expected, |timeline| {
            let epoch = StreamEpoch { claim: 1, counter };
            timeline.streams[1].other_lease = Some((NodeId(source), epoch));
        });
    }
    // A standby in the old term delivers the bytes of the new one.
    expect_timeline_violations(&[StaleSource], |timeline| {
        let stream = &mut timeline.streams[1];
        (stream.source, stream.epoch.counter, stream.term) = (NodeId(2), 2, Term(1));
    });
    expect_timeline_violations(&[StreamOrder], |timeline| {
        timeline.streams.insert(0, timeline.streams[0].clone())
    });
    // A successor starts beyond the checkpoint that it restored.
    expect_timeline_violations(&[FalseCheckpoint, StreamOrder], |timeline| {
        (
            timeline.streams[1].page_server,
            timeline.streams[1].epoch.claim,
        ) = (NodeId(1002), 3)
    });
}

#[test]
fn follower_violations_are_detected() {
    let add_follower = |timeline: &mut TimelineEvidence| {
        for mut stream in timeline.streams.clone() {
            (stream.page_server, stream.epoch.claim) = (NodeId(1002), 0);
            timeline.streams.push(stream);
        }
    };
    expect_timeline_violations(&[], add_follower);
    // A promoted follower continues beyond the checkpoint.
    expect_timeline_violations(&[], |timeline| timeline.streams[0].epoch.claim = 0);
    expect_timeline_violations(&[StreamOrder], |timeline| {
        add_follower(timeline);
        timeline.streams.remove(2);
    });
    expect_timeline_violations(&[WrongBytes], |timeline| {
        add_follower(timeline);
        timeline.streams[2].chunks[5].checksum ^= 1
    });
    expect_timeline_violations(&[StaleSource], |timeline| {
        add_follower(timeline);
        timeline.streams[3].term = Term(1)
    });
    // The owner checkpoints what only the follower has applied.
    expect_timeline_violations(&[FalseCheckpoint], |timeline| {
        add_follower(timeline);
        timeline.streams.remove(1);
    });
}

#[test]
fn remains_of_a_deleted_timeline_are_detected() {
    for (expected, replica_count, segment_count) in [
        (&[][..], 0, 0),
        (&[DeletionIncomplete], 1, 0),
        (&[DeletionIncomplete], 0, 1),
    ] {
        expect_timeline_violations(expected, |timeline| {
            timeline.deletion_time = Some(get_time_at(61));
            timeline.final_replicas.truncate(replica_count);
            timeline.final_segments.truncate(segment_count);
        });
    }
}

#[test]
fn lack_of_convergence_is_detected() {
    // A commit that no replica has learned yet is not a lost record.
    expect_timeline_violations(&[NotConverged], |timeline| {
        for (_, progress) in &mut timeline.final_replicas {
            progress.as_mut().unwrap().commit_lsn = Lsn(200);
        }
    });
    expect_timeline_violations(&[NotConverged], |timeline| {
        timeline.final_replicas.truncate(2)
    });
    expect_timeline_violations(&[NotConverged], |timeline| {
        timeline.final_replicas[1].1.as_mut().unwrap().start_lsn = Lsn(4096)
    });
    expect_timeline_violations(&[Alarm], |timeline| {
        timeline.alarms.push((NodeId(1), "mismatch".into()))
    });
}

#[test]
fn failures_of_processes_are_detected() {
    let sample = ResourceSample {
        process: LOG_NODE,
        pid: 1,
        cpu_seconds: 0.0,
        rss_bytes: 0,
        peak_rss_bytes: 0,
        written_bytes: 0,
        read_bytes: 0,
        disk_bytes: (32 << 20) + 1,
    };
    for (expected, event) in [
        (DiskBudgetExceeded, RunEvent::Resources(vec![sample])),
        (
            UnplannedExit,
            RunEvent::UnplannedExit {
                process: LOG_NODE,
                status: "panic".into(),
            },
        ),
        (
            NotConverged,
            RunEvent::TimedOut {
                description: "recovery".into(),
            },
        ),
    ] {
        expect_violations(&[expected], |evidence| {
            evidence.run_events.push((get_time_at(1), event))
        });
    }
}

#[test]
fn fault_with_no_waiting_upload_fails_the_scenario() {
    expect_violations(&[IneffectiveFaults], |evidence| {
        add_fault(evidence, FaultKind::Kill {}, "broker:0", 3..4)
    });
}

#[test]
fn expectation_fails_on_a_value_out_of_bounds_or_unmeasured() {
    for (expected, key, max) in [
        (&[][..], "records_acked", 1800.0),
        (&[UnmetExpectation], "records_acked", 1799.0),
        (&[UnmetExpectation], "view_rebuild_ms", 1000.0),
    ] {
        expect_violations(expected, |evidence| {
            evidence.plan.scenario.expect.insert(
                key.into(),
                Bounds {
                    min: None,
                    max: Some(max),
                },
            );
        });
    }
}
