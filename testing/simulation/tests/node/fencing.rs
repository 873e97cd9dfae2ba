//! How long a consumer's epoch fences lower ones.

use std::time::Duration;

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_core::protocol::*;
use walbroker_core::{Instant, Lsn, NodeId, StreamEpoch, Term, TimelineId};
use walbroker_log_node_core::{LogNode, SessionId};

use crate::fixture::*;

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const EXTERNAL_CONSUMER: NodeId = NodeId(9);

/// Returns a replica of the timeline, and the consumer that the catalog names.
fn start_replica(consumer: Option<ConsumerSpec>) -> (LogNode, NodeId) {
    let catalog = build_catalog(&[TimelineRequest {
        consumer,
        ..TimelineRequest::new(TIMELINE)
    }]);
    let consumer = catalog.get_consumer_node(catalog.get_timeline(TIMELINE).unwrap().consumer);
    (start_node(LOG_NODES[0], &catalog), consumer.unwrap())
}

/// Opens a session after `seconds`, subscribes on it and closes it.
fn subscribe_once(
    log_node: &mut LogNode,
    seconds: u64,
    node: NodeId,
    (claim, counter): (u64, u64),
) -> Result<(), Refusal> {
    let now = Instant::ZERO + Duration::from_secs(seconds);
    let session = SessionId(seconds);
    let hello = build_hello(LOG_NODES[0], SessionRole::Consumer { node, tenant: None });
    log_node.open_session(now, session, &hello).unwrap();
    let body = RequestBody::Subscribe(Subscribe {
        epoch: StreamEpoch { claim, counter },
        lsn: Lsn(0),
        term: Term(0),
        ..Subscribe::default()
    });
    let timeline = TIMELINE;
    log_node.handle_requests(now, session, vec![Request { timeline, body }]);
    if log_node.poll_write_batch().is_some() {
        log_node.handle_write_synced(now, get_disk_usage());
    }
    let (_, mut responses) = log_node.poll_responses().unwrap();
    log_node.close_session(session);
    while log_node.poll_action().is_some() {}
    match responses.pop().unwrap() {
        Response::Reply {
            body: ReplyBody::Data(_),
            ..
        } => Ok(()),
        Response::Reply {
            body: ReplyBody::Refused(refused),
            ..
        } => Err(refused.refusal),
        response => panic!("unexpected response {response:?}"),
    }
}

fn build_refusal(claim: u64, counter: u64) -> Result<(), Refusal> {
    Err(Refusal::StaleEpoch(StreamEpoch { claim, counter }))
}

#[test]
fn replaced_external_consumer_stays_fenced_while_its_successor_is_absent() {
    let (mut node, consumer) = start_replica(Some(ConsumerSpec::External(EXTERNAL_CONSUMER)));
    assert_eq!(subscribe_once(&mut node, 1, consumer, (2, 5)), Ok(()));
    for seconds in [2, 40, 100_000] {
        let result = subscribe_once(&mut node, seconds, consumer, (1, 900));
        assert_eq!(result, build_refusal(2, 5), "after {seconds} s");
    }
}

#[test]
fn highest_epoch_does_not_exclude_an_external_consumer_permanently() {
    let (mut node, consumer) = start_replica(Some(ConsumerSpec::External(EXTERNAL_CONSUMER)));
    let highest = u64::MAX;
    assert_eq!(
        subscribe_once(&mut node, 1, consumer, (highest, highest)),
        Ok(())
    );
    let result = subscribe_once(&mut node, 2, consumer, (highest, 1));
    assert_eq!(result, build_refusal(highest, highest));
    assert_eq!(
        subscribe_once(&mut node, 40, consumer, (highest, 1)),
        Ok(())
    );
}

#[test]
fn only_the_owner_in_the_catalog_may_lower_the_claim_of_a_shard() {
    let (mut node, owner) = start_replica(None);
    let other = PAGE_SERVERS.into_iter().find(|&id| id != owner).unwrap();
    assert_eq!(subscribe_once(&mut node, 1, owner, (7, 1)), Ok(()));
    assert_eq!(
        subscribe_once(&mut node, 2, owner, (3, 1)),
        build_refusal(7, 1)
    );
    assert!(subscribe_once(&mut node, 40, other, (3, 1)).is_err());
    assert_eq!(subscribe_once(&mut node, 41, owner, (3, 1)), Ok(()));
}
