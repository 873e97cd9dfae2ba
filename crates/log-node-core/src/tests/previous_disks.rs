//! Replica metadata that only version 0.5.0 writes.

use std::time::Duration;

use walbroker_core::protocol::*;
use walbroker_core::storage::StoredTimeline;
use walbroker_core::{FormatLevel, Instant, Lsn, SegmentIndex, Term, TermHistory};

use super::fixture::{DISK_USAGE, NODES, TIMELINE};
use super::tail_conversion::{build_empty_metadata, start_node};
use crate::lifecycle::metadata::{ReplicaMetadata, decode_metadata, encode_metadata};
use crate::{Action, Completion, LogNode, SessionId, UploadOutcome};

const SEGMENT_BYTES: u64 = 16 << 20;
const END_LSN: Lsn = Lsn(SEGMENT_BYTES + 100);
const SESSION: SessionId = SessionId(0);

fn start_with_metadata(mut metadata: ReplicaMetadata) -> LogNode {
    metadata.acceptor.history = TermHistory::default().start_term(Term(1), Lsn(0));
    let mut node = start_node(vec![StoredTimeline {
        timeline: TIMELINE,
        start_lsn: Lsn(0),
        end_lsn: END_LSN,
        metadata: encode_metadata(&metadata),
    }]);
    let hello = Hello {
        cluster: node.identity.cluster,
        target: NODES[0],
        role: SessionRole::Client { tenant: None },
        heartbeat_interval: Duration::from_secs(1),
        permits_idling: false,
    };
    node.open_session(Instant::ZERO, SESSION, &hello).unwrap();
    node
}

/// Restarts `node` with the metadata that it stores before an exit.
fn restart_node(mut node: LogNode) -> LogNode {
    node.start_draining(Instant::ZERO);
    let operations = node.poll_write_batch().unwrap().into_iter();
    let metadata = operations.rev().find_map(|operation| match operation {
        walbroker_core::storage::WriteOperation::SetMetadata { metadata, .. } => Some(metadata),
        _ => None,
    });
    start_with_metadata(decode_metadata(&metadata.unwrap()).unwrap())
}

/// Returns the end of the range that the node reads for a request at `lsn`, unless it refuses.
fn start_read(node: &mut LogNode, lsn: Lsn) -> Option<Lsn> {
    let body = RequestBody::Read(Read {
        request_id: lsn.0,
        lsn,
        max_bytes: 50,
    });
    node.handle_requests(
        Instant::ZERO,
        SESSION,
        vec![Request {
            timeline: TIMELINE,
            body,
        }],
    );
    std::iter::from_fn(|| node.poll_action()).find_map(|action| match action {
        Action::Read { plan, .. } => Some(plan.range.end),
        _ => None,
    })
}

#[test]
fn withheld_range_is_served_only_after_it_has_matched_the_store() {
    for (outcome, expected) in [
        (UploadOutcome::Mismatch, None),
        (UploadOutcome::Stored, Some(Lsn(150))),
    ] {
        let mut metadata = build_empty_metadata();
        (metadata.acceptor.commit_lsn, metadata.uploaded_lsn) = (END_LSN, Lsn(SEGMENT_BYTES));
        metadata.withheld_range = Some(Lsn(100)..Lsn(SEGMENT_BYTES));
        let mut node = restart_node(start_with_metadata(metadata));
        assert_eq!(start_read(&mut node, Lsn(90)), Some(Lsn(100)));
        assert_eq!(start_read(&mut node, Lsn(100)), None);
        assert_eq!(
            start_read(&mut node, Lsn(SEGMENT_BYTES)),
            Some(Lsn(SEGMENT_BYTES + 50))
        );
        let completion = Completion::Upload {
            timeline: TIMELINE,
            segment: SegmentIndex(0),
            outcome,
        };
        node.handle_completion(Instant::ZERO, completion);
        assert_eq!(start_read(&mut node, Lsn(100)), expected);
    }
}

/// A false claim would otherwise stop every election that drops those bytes.
#[test]
fn unproven_claim_within_the_log_is_forgotten_but_evidence_of_a_loss_is_kept() {
    for (stored_lsn, expected_lsn) in [(END_LSN, Lsn(100)), (END_LSN + 1, END_LSN + 1)] {
        let mut metadata = build_empty_metadata();
        (metadata.acceptor.commit_lsn, metadata.witnessed_lsn) = (Lsn(100), stored_lsn);
        (metadata.format_level, metadata.may_have_writer_claim) = (FormatLevel::POSITIONAL, true);
        let mut node = start_with_metadata(metadata);
        let request = Request {
            timeline: TIMELINE,
            body: RequestBody::GetState,
        };
        node.handle_requests(Instant::ZERO, SESSION, vec![request]);
        if node.poll_write_batch().is_some() {
            node.handle_write_synced(Instant::ZERO, DISK_USAGE);
        }
        let (_, mut responses) = node.poll_responses().unwrap();
        let Some(Response::Reply {
            body: ReplyBody::State(state),
            ..
        }) = responses.pop()
        else {
            panic!("expected a state as the last of the responses");
        };
        assert_eq!(state.witnessed_lsn, expected_lsn);
    }
}
