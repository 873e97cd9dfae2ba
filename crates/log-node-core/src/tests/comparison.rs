//! Comparisons that complete after the log has changed.

use walbroker_catalog::ConsumerSpec;
use walbroker_core::partial_segments::ArchiveOutcome;
use walbroker_core::protocol::*;
use walbroker_core::storage::StoredTimeline;
use walbroker_core::{Lsn, NodeId, SegmentIndex, Term, TermHistory};

use super::fixture::{DISK_USAGE, NODES, TIMELINE};
use super::tail_conversion::{build_empty_metadata, start_node};
use crate::*;

const SEGMENT_BYTES: u64 = 16 << 20;

/// Completes all writes, and returns the segments whose comparisons have started.
fn take_comparisons(node: &mut LogNode, now: Instant) -> Vec<u64> {
    let mut segments = Vec::new();
    loop {
        match node.poll_action() {
            Some(Action::CompareSegment { segment, .. }) => segments.push(segment.0),
            Some(_) => {}
            None if node.poll_write_batch().is_some() => node.handle_write_synced(now, DISK_USAGE),
            None => return segments,
        }
    }
}

/// Returns a node that is comparing its two segments, and their history.
fn start_comparisons() -> (LogNode, TermHistory) {
    let end_lsn = Lsn(2 * SEGMENT_BYTES);
    let mut metadata = build_empty_metadata();
    metadata.acceptor.history = TermHistory::default().start_term(Term(1), Lsn(0));
    metadata.acceptor.commit_lsn = end_lsn;
    let mut node = start_node(vec![StoredTimeline {
        timeline: TIMELINE,
        start_lsn: Lsn(0),
        end_lsn,
        metadata: encode_metadata(&metadata),
    }]);
    node.update_replica(TIMELINE, |replica, context| {
        replica.learn_uploaded(context, end_lsn)
    });
    assert_eq!(take_comparisons(&mut node, Instant::ZERO), [0, 1]);
    (node, metadata.acceptor.history)
}

#[test]
fn comparison_that_began_before_a_suspension_is_repeated() {
    let (mut node, _) = start_comparisons();
    node.set_store_suspended(true);
    node.set_store_suspended(false);
    let completion = Completion::CompareSegment {
        timeline: TIMELINE,
        segment: SegmentIndex(0),
        outcome: UploadOutcome::Stored,
    };
    node.handle_completion(Instant::ZERO, completion);
    assert_eq!(collect_comparisons(&mut node), [0]);
}

#[test]
fn moved_replica_repeats_all_failed_comparisons_at_once_but_only_the_first_time() {
    let (mut node, _) = start_comparisons();
    for expected in [&[0, 1][..], &[0]] {
        for index in 0..2 {
            let completion = Completion::CompareSegment {
                timeline: TIMELINE,
                segment: SegmentIndex(index),
                outcome: UploadOutcome::Failed,
            };
            node.handle_completion(Instant::ZERO, completion);
        }
        node.update_replica(TIMELINE, |replica, context| {
            assert!(!replica.prepare_removal(context))
        });
        assert_eq!(collect_comparisons(&mut node), expected);
    }
}

/// Returns the segments whose comparisons start within 2 s.
fn collect_comparisons(node: &mut LogNode) -> Vec<u64> {
    let (mut now, mut segments) = (Instant::ZERO, Vec::new());
    for _ in 0..40 {
        now = now + TICK_INTERVAL;
        node.handle_tick(now, DISK_USAGE);
        segments.extend(take_comparisons(node, now));
    }
    segments
}

#[test]
fn segment_that_is_truncated_during_its_comparison_is_compared_again() {
    let now = Instant::ZERO;
    let (shared_lsn, end_lsn) = (Lsn(2 * SEGMENT_BYTES - 100), Lsn(2 * SEGMENT_BYTES));
    let (mut node, history) = start_comparisons();
    let timeline = TIMELINE;
    let receive_bytes = |node: &mut LogNode, byte_count: u64| {
        let mut state = ReplicaState {
            history: history.start_term(Term(2), shared_lsn),
            ..ReplicaState::default()
        };
        let progress = &mut state.progress;
        (progress.term, progress.is_verified) = (Term(2), true);
        (progress.flush_lsn, progress.commit_lsn) = (end_lsn, shared_lsn + byte_count);
        let (lsn, data) = (shared_lsn, vec![0; byte_count as usize].into());
        node.update_replica(timeline, |replica, context| {
            replica.handle_fetched(
                context,
                NODES[1],
                Fetched {
                    state,
                    lsn,
                    data,
                    pause_micros: 0,
                },
            )
        });
    };
    // Only a repair lets a replica give up committed bytes.
    receive_bytes(&mut node, 0);
    node.update_replica(timeline, |replica, context| {
        replica.reset_observed_commit(context, shared_lsn)
    });
    receive_bytes(&mut node, 0);
    assert!(take_comparisons(&mut node, now).is_empty());
    let build_match = |index| Completion::CompareSegment {
        timeline,
        segment: SegmentIndex(index),
        outcome: UploadOutcome::Stored,
    };
    node.handle_completion(now, build_match(1));
    receive_bytes(&mut node, 100);
    node.handle_completion(now, build_match(0));
    assert_eq!(collect_comparisons(&mut node), [1]);
}

#[test]
fn checkpointed_prefix_of_an_uploaded_segment_leaves_a_full_disk() {
    let durable_lsn = Lsn(SEGMENT_BYTES - 200);
    let used_bytes = DISK_USAGE.budget_bytes / 4 * 3;
    let usage = DiskUsage {
        used_bytes,
        live_bytes: used_bytes,
        ..DISK_USAGE
    };
    // A replica that is still copying the segment cannot compare it.
    for (end_lsn, expected_offload_count) in [(Lsn(SEGMENT_BYTES), 0), (durable_lsn + 100, 1)] {
        let mut metadata = build_empty_metadata();
        (metadata.acceptor.commit_lsn, metadata.page_durable_lsn) = (end_lsn, durable_lsn);
        metadata.uploaded_lsn = Lsn(SEGMENT_BYTES);
        let (timeline, metadata) = (TIMELINE, encode_metadata(&metadata));
        let mut node = start_node(vec![StoredTimeline {
            timeline,
            start_lsn: Lsn(0),
            end_lsn,
            metadata,
        }]);
        let (mut operations, mut offload_count) = (Vec::new(), 0);
        for now in (0..100).map(|tick_count| Instant::ZERO + TICK_INTERVAL * tick_count) {
            node.handle_tick(now, usage);
            while let Some(action) = node.poll_action() {
                let completion = match action {
                    Action::CompareSegment { segment, .. } => Completion::CompareSegment {
                        timeline,
                        segment,
                        outcome: UploadOutcome::Stored,
                    },
                    Action::Archive { task, plan, .. } => {
                        offload_count += 1;
                        let outcome = Some(ArchiveOutcome::Stored {
                            end_lsn: plan.range.end,
                            is_created: true,
                            needs_sweep: false,
                        });
                        Completion::Archive { task, outcome }
                    }
                    _ => continue,
                };
                node.handle_completion(now, completion);
            }
            if let Some(batch) = node.poll_write_batch() {
                operations.extend(batch);
                node.handle_write_synced(now, usage);
            }
        }
        assert!(operations.contains(&WriteOperation::Trim {
            timeline,
            lsn: durable_lsn
        }));
        assert_eq!(offload_count, expected_offload_count);
    }
}

/// As after a change of the consumer, the relayed LSN does not count as durable.
#[test]
fn relayed_trim_frees_only_matched_segments_without_a_durable_lsn() {
    let (mut node, _) = start_comparisons();
    let end_lsn = Lsn(2 * SEGMENT_BYTES);
    node.context.catalog_version.0 += 1;
    node.update_replica(TIMELINE, |replica, context| {
        replica.spec.consumer = ConsumerSpec::External(NodeId(100));
        replica.learn_relayed_trim(context, end_lsn)
    });
    for index in 0..=2 {
        let progress = node.find_progress(TIMELINE).unwrap();
        assert_eq!(progress.start_lsn, Lsn(index * SEGMENT_BYTES));
        assert_eq!(progress.page_durable_lsn, Lsn(0));
        let completion = Completion::CompareSegment {
            timeline: TIMELINE,
            segment: SegmentIndex(index),
            outcome: UploadOutcome::Stored,
        };
        node.handle_completion(Instant::ZERO, completion);
    }
}
