//! Subscribers of idle timelines, on which nodes publish only when asked.

use std::collections::BTreeSet;

use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::{Lsn, Membership, NodeId, TenantId};

use super::fixture::*;
use crate::Participant;

fn answer_queries(network: &mut Network, client: usize) -> usize {
    let spec = TimelineSpec {
        id: TIMELINE,
        tenant: TenantId(0),
        segment_size: (1 << 20).try_into().unwrap(),
        start_lsn: Lsn(0),
        membership: Membership::new([1, 2, 3].map(NodeId)),
        first_uploader: NodeId(1),
        consumer: ConsumerSpec::NONE,
    };
    let state = &mut network.clients[client].state;
    let queries = state.take_queries();
    if queries.contains(&TIMELINE) {
        state.answer_query(network.now, &spec, create_progress(7));
    }
    network.run_millis(200);
    queries.len()
}

fn add_observer(network: &mut Network) -> usize {
    let participant = Participant {
        cluster: CLUSTER,
        reporter: None,
    };
    let observer = network.add_client(participant, None);
    network.clients[observer].state.subscribe_timeline(TIMELINE);
    network.run_millis(200);
    observer
}

#[test]
fn subscriber_gets_the_report_of_an_idle_timeline_which_then_expires() {
    let mut network = Network::with_nodes(1, &[1]);
    let observer = add_observer(&mut network);
    assert_eq!(answer_queries(&mut network, 0), 1);
    assert_eq!(network.get_lsn(observer, TIMELINE, 1), Some(7));
    network.run_millis(12_000);
    assert_eq!(answer_queries(&mut network, 0), 0);
    assert_eq!(network.routers[0].get_statistics().registration_count, 1);
}

#[test]
fn node_that_connects_later_gets_only_the_open_queries() {
    let mut network = Network::with_nodes(1, &[]);
    let observer = add_observer(&mut network);
    let state = &mut network.clients[observer].state;
    state.subscribe_timeline(1.into());
    network.run_millis(200);
    network.clients[observer]
        .state
        .unregister_timeline(1.into());
    network.run_millis(200);
    let node = network.add_client(create_participant(1, 0), None);
    let tenant_consumer = network.add_client(create_participant(5000, 0), Some(TenantId(1)));
    network.run_millis(200);
    assert_eq!(answer_queries(&mut network, node), 1);
    assert_eq!(answer_queries(&mut network, tenant_consumer), 0);
    assert_eq!(network.get_lsn(observer, TIMELINE, 1), Some(7));

    let session = network.get_stream(observer, 0).session;
    network.routers[0].close_session(session);
    network.clients[observer].streams.clear();
    let node = network.add_client(create_participant(2, 0), None);
    network.run_millis(200);
    assert_eq!(answer_queries(&mut network, node), 0);
}

#[test]
fn timeline_that_wakes_during_an_answer_stays_registered() {
    let mut network = Network::with_nodes(1, &[1]);
    let observer = add_observer(&mut network);
    answer_queries(&mut network, 0);
    network.publish_lsn(0, TIMELINE, 8);
    network.run_millis(12_000);
    network.clients[0]
        .state
        .publish_progress(TIMELINE, create_progress(9));
    network.run_millis(200);
    assert_eq!(network.get_lsn(observer, TIMELINE, 1), Some(9));
}

/// Subscribes to `subscription_count` timelines, and returns the queries that a node takes after `delay_millis`.
fn count_received_queries(subscription_count: u128, delay_millis: u64) -> usize {
    let mut network = Network::with_nodes(1, &[1]);
    let observer = add_observer(&mut network);
    answer_queries(&mut network, 0);
    for id in 0..subscription_count {
        let timeline = ((1 << 64) + id).into();
        network.clients[observer].state.subscribe_timeline(timeline);
    }
    network.run_millis(delay_millis);
    BTreeSet::from_iter(network.clients[0].state.take_queries()).len()
}

#[test]
fn every_query_of_a_burst_reaches_a_node_that_takes_them_late() {
    assert_eq!(count_received_queries(60_000, 5000), 60_000);
}

#[test]
fn queries_expire_at_a_client_that_takes_none() {
    assert_eq!(count_received_queries(10, 55_000), 10);
    assert_eq!(count_received_queries(10, 65_000), 0);
}
