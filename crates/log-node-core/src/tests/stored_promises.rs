use walbroker_catalog::testing::create_timelines;
use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::protocol::{
    ReplicaState, Request, RequestBody, SessionRole, Subscribe, TermPromise,
};
use walbroker_core::storage::{StoredTimeline, WriteOperation};
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TermHistory, WriterId};

use super::fixture::*;
use super::tail_conversion::build_empty_metadata;
use crate::find_lost_lsn;
use crate::lifecycle::metadata::{ReplicaMetadata, decode_metadata, encode_metadata};

#[test]
fn tail_of_a_removed_node_is_lost_only_if_its_peers_have_forgotten_its_writer() {
    let build_promise = |term, writer| TermPromise {
        term: Term(term),
        writer: Some(WriterId(writer)),
    };
    let mut metadata = build_empty_metadata();
    let acceptor = &mut metadata.acceptor;
    [acceptor.promise, acceptor.writer_promise] = [build_promise(3, 7); 2];
    acceptor.history = TermHistory::default().start_term(Term(3), Lsn(0));
    let stored = StoredTimeline {
        timeline: TIMELINE,
        start_lsn: Lsn(0),
        end_lsn: Lsn(100),
        metadata: encode_metadata(&metadata),
    };
    for (promised_term, writer, expected_lsn) in
        [(3, 7, None), (3, 8, Some(100)), (2, 7, Some(100))]
    {
        let state = ReplicaState {
            promise: build_promise(promised_term, writer),
            writer_promise: build_promise(1, writer),
            opened_term: Term(1),
            ..ReplicaState::default()
        };
        assert_eq!(
            find_lost_lsn(&stored, &[&state; 2]),
            Ok(expected_lsn.map(Lsn))
        );
    }
}

#[test]
fn claim_of_an_external_consumer_is_stored_before_the_first_writer() {
    let (mut cluster, timeline, node) = (Cluster::start(), 99.into(), NodeId(5000));
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(node)),
        ..TimelineRequest::new(timeline)
    };
    create_timelines(&mut cluster.catalog, &[request]).unwrap();
    cluster.deliver_catalog(&NODES);
    let session = cluster.open_session(NODES[0], SessionRole::Consumer { node, tenant: None });
    let body = RequestBody::Subscribe(Subscribe {
        epoch: StreamEpoch {
            claim: 5,
            counter: 1,
        },
        lsn: Lsn(0),
        term: Term(0),
        ..Subscribe::default()
    });
    cluster.nodes[0].handle_requests(cluster.now, session, vec![Request { timeline, body }]);
    let operation = cluster.nodes[0]
        .poll_write_batch()
        .unwrap_or_default()
        .pop();
    let Some(WriteOperation::SetMetadata { metadata, .. }) = operation else {
        panic!("expected a metadata write, but found {operation:?}");
    };
    assert_eq!(
        decode_metadata::<ReplicaMetadata>(&metadata)
            .unwrap()
            .stream_claim,
        5
    );
}
