//! Catalog changes that take several ticks, or reach the nodes at different times.

use walbroker_catalog::testing::create_timelines;
use walbroker_catalog::{Change, ConsumerSpec, TimelineRequest};
use walbroker_core::protocol::{Refusal, Refused, ReplyBody, RequestBody, SessionRole, Subscribe};
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TimelineId};

use super::fixture::*;
use crate::lifecycle::catalog::MAX_CHANGES_PER_WRITE;

const NODE: NodeId = NODES[0];
const TIMELINE_COUNT: usize = 3 * MAX_CHANGES_PER_WRITE;

/// Returns the new timelines in the order in which a node applies them.
fn create_many_timelines(cluster: &mut Cluster) -> Vec<TimelineId> {
    let timelines = Vec::from_iter((2..).take(TIMELINE_COUNT).map(TimelineId::from));
    let requests = Vec::from_iter(timelines.iter().copied().map(TimelineRequest::new));
    create_timelines(&mut cluster.catalog, &requests).unwrap();
    timelines
}

#[test]
fn requests_see_a_large_change_before_its_last_part_is_applied() {
    let mut cluster = Cluster::start();
    let timelines = create_many_timelines(&mut cluster);
    let last_timeline = timelines[TIMELINE_COUNT - 1];
    cluster.held_syncs.insert(NODE);
    cluster.deliver_catalog(&[NODE]);
    cluster.run_millis(100);
    assert_eq!(cluster.get_replica_count(NODE), 1 + MAX_CHANGES_PER_WRITE);
    let session = cluster.open_client(NODE);
    cluster.send_timeline_request(session, last_timeline, RequestBody::GetState);
    assert_eq!(cluster.get_replica_count(NODE), 2 + MAX_CHANGES_PER_WRITE);
    cluster.held_syncs.clear();
    cluster.deliver_messages();
    assert!(matches!(
        cluster.take_replies(session)[..],
        [ReplyBody::State(_)]
    ));
    assert_eq!(cluster.get_replica_count(NODE), 1 + TIMELINE_COUNT);

    let deletions = timelines.into_iter().map(Change::DeleteTimeline);
    cluster.catalog.apply_changes(deletions).unwrap();
    cluster.held_syncs.insert(NODE);
    cluster.deliver_catalog(&[NODE]);
    assert_eq!(
        cluster.get_replica_count(NODE),
        1 + 2 * MAX_CHANGES_PER_WRITE
    );
    let (session, refusal) = (cluster.open_client(NODE), Refusal::UnknownTimeline);
    let tag = build_vote(1).get_tag();
    cluster.send_timeline_request(session, last_timeline, build_vote(1));
    cluster.held_syncs.clear();
    cluster.deliver_messages();
    assert_eq!(
        cluster.take_replies(session),
        [ReplyBody::Refused(Refused { tag, refusal }.into())]
    );
    assert_eq!(cluster.get_replica_count(NODE), 1);
}

#[test]
fn replica_that_is_created_late_inherits_no_exclusion_that_followed_its_timeline() {
    let mut cluster = Cluster::start();
    cluster.isolate_nodes(&[NODE]);
    let timelines = create_many_timelines(&mut cluster);
    cluster.exclude_node(NODES[2]);
    cluster.deliver_catalog(&[NODE]);
    cluster.run_millis(100);
    assert_eq!(
        cluster
            .fetch_state(NODE, timelines[TIMELINE_COUNT - 1])
            .takeover,
        None
    );

    let request = TimelineRequest::new(u128::from(u64::MAX).into());
    create_timelines(&mut cluster.catalog, &[request]).unwrap();
    cluster.deliver_catalog(&[NODE]);
    assert_ne!(cluster.fetch_state(NODE, request.id).takeover, None);
}

fn start_subscribed_cluster(timeline: TimelineId, node: NodeId, claim: u64) -> Cluster {
    let mut cluster = Cluster::start();
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(node)),
        ..TimelineRequest::new(timeline)
    };
    create_timelines(&mut cluster.catalog, &[request]).unwrap();
    cluster.deliver_catalog(&NODES);
    let session = cluster.open_session(NODES[1], SessionRole::Consumer { node, tenant: None });
    let subscribe = Subscribe {
        epoch: StreamEpoch { claim, counter: 1 },
        lsn: Lsn(0),
        term: Term(0),
        ..Subscribe::default()
    };
    cluster.send_timeline_request(session, timeline, RequestBody::Subscribe(subscribe));
    cluster
}

#[test]
fn replaced_disk_inherits_only_the_claim_of_its_own_consumer() {
    let (timeline, node, claim) = (TimelineId::from(2), NodeId(100), 7);
    for (next_consumer, expected_claim) in [(node, claim), (NodeId(101), 0)] {
        let mut cluster = start_subscribed_cluster(timeline, node, claim);
        let change = Change::SetConsumer {
            timeline,
            node: Some(next_consumer),
        };
        cluster.catalog.apply_changes([change]).unwrap();
        cluster.replace_disk(NODE);
        cluster.run_millis(1000);
        cluster.deliver_catalog(&NODES);
        let state = cluster.fetch_state(NODE, timeline);
        assert!(state.progress.is_verified);
        assert_eq!(state.stream_epoch.claim, expected_claim);
    }
}

#[test]
fn replica_that_skips_a_consumer_change_and_its_reversal_resets_the_claim_once() {
    let (timeline, node) = (TimelineId::from(2), NodeId(100));
    let mut cluster = start_subscribed_cluster(timeline, node, 7);
    for node in [None, Some(node)] {
        cluster
            .catalog
            .apply_changes([Change::SetConsumer { timeline, node }])
            .unwrap();
    }
    cluster.deliver_catalog(&NODES);
    assert_eq!(
        cluster.fetch_state(NODES[1], timeline).stream_epoch.claim,
        0
    );
    let version = cluster.catalog.get_version();
    assert_eq!(
        cluster
            .catalog
            .list_consumer_changes(&Default::default(), version),
        []
    );
}

#[test]
fn replaced_disk_inherits_no_claim_from_before_a_reversed_consumer_change() {
    let (timeline, node) = (TimelineId::from(2), NodeId(100));
    let mut cluster = start_subscribed_cluster(timeline, node, 7);
    for node in [None, Some(node)] {
        let change = Change::SetConsumer { timeline, node };
        cluster.catalog.apply_changes([change]).unwrap();
    }
    cluster.replace_disk(NODE);
    cluster.run_millis(1000);
    cluster.deliver_catalog(&NODES);
    let state = cluster.fetch_state(NODE, timeline);
    assert!(state.progress.is_verified);
    assert_eq!(state.stream_epoch.claim, 0);
}

#[test]
fn lagging_replica_never_fences_a_consumer_that_has_returned() {
    let (timeline, node) = (TimelineId::from(2), NodeId(100));
    // The claim from before the changes is 5.
    for claim in [2, 6] {
        let mut cluster = start_subscribed_cluster(timeline, node, 5);
        for node in [Some(NodeId(101)), Some(node)] {
            let change = Change::SetConsumer { timeline, node };
            cluster.catalog.apply_changes([change]).unwrap();
        }
        // The consumer starts after both changes, which the replica has not yet applied.
        let session = cluster.open_session(NODES[1], SessionRole::Consumer { node, tenant: None });
        let subscribe = RequestBody::Subscribe(Subscribe {
            epoch: StreamEpoch { claim, counter: 1 },
            consumer_version: cluster.catalog.get_consumer_version(timeline).unwrap().0,
            ..Subscribe::default()
        });
        cluster.send_timeline_request(session, timeline, subscribe.clone());
        cluster.deliver_catalog(&NODES);
        cluster.send_timeline_request(session, timeline, subscribe);
        let replies = cluster.take_replies(session);
        assert!(
            matches!(
                &replies[..],
                [ReplyBody::Refused(refused), ReplyBody::Data(_)]
                    if matches!(refused.refusal, Refusal::Unavailable(_))
            ),
            "{replies:?}"
        );
    }
}
