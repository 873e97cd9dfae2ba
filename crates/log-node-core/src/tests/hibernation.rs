//! What wakes a replica, and how many wake at once.

use walbroker_catalog::{Change, ConsumerSpec};
use walbroker_core::coverage::take_branch_counts;
use walbroker_core::protocol::{Alarm, ReplyBody, RequestBody, SessionRole, Subscribe};
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TimelineId};

use super::fixture::*;
use crate::{DEFAULT_HIBERNATION_DELAY, Event};

/// Covers the delay, and several comparisons after it.
const IDLE_MILLIS: u64 = 2 * DEFAULT_HIBERNATION_DELAY.as_millis() as u64;

/// Returns how many replicas have woken on this thread since the last call.
fn count_wake_ups() -> u64 {
    take_branch_counts().remove("replica_woke").unwrap_or(0)
}

fn list_awake_counts(cluster: &Cluster) -> [usize; 3] {
    cluster
        .nodes
        .each_ref()
        .map(|node| node.replicas.get_count())
}

fn count_unverified(cluster: &Cluster, node: NodeId) -> u32 {
    let statistics = cluster.nodes[node.0 as usize].get_statistics();
    statistics.load.unverified_count
}

fn build_subscription(claim: u64, is_read_only: bool) -> RequestBody {
    RequestBody::Subscribe(Subscribe {
        epoch: StreamEpoch { claim, counter: 1 },
        lsn: Lsn(0),
        term: Term(0),
        max_copy_rate: None,
        is_read_only,
        consumer_version: Default::default(),
    })
}

#[test]
fn creation_and_an_empty_disk_wake_no_unused_timeline() {
    count_wake_ups();
    let mut cluster = Cluster::start_with_timelines(3000);
    assert_eq!(list_awake_counts(&cluster), [0; 3]);
    cluster.replace_disk(NODES[0]);
    assert_eq!(count_unverified(&cluster, NODES[0]), 3000);
    cluster.run_millis(1000);
    assert_eq!(count_unverified(&cluster, NODES[0]), 0);
    assert_eq!(cluster.get_replica_count(NODES[0]), 3000);
    assert_eq!(count_wake_ups(), 0);
}

#[test]
fn empty_disk_wakes_the_used_timelines_within_a_rate() {
    let timelines = (1..=3000).map(TimelineId::from);
    let mut cluster = Cluster::start_with_timelines(3000);
    for node in NODES {
        let session = cluster.open_client(node);
        for timeline in timelines.clone() {
            cluster.send_timeline_request(session, timeline, build_vote(1));
        }
    }
    cluster.run_millis(IDLE_MILLIS);
    assert_eq!(list_awake_counts(&cluster), [0; 3]);
    cluster.replace_disk(NODES[0]);
    for _ in 0..40 {
        let previous_count = list_awake_counts(&cluster)[0];
        cluster.run_millis(50);
        assert!(list_awake_counts(&cluster)[0] <= previous_count + 600);
    }
    cluster.run_millis(2000);
    assert_eq!(count_unverified(&cluster, NODES[0]), 0);
    for timeline in timelines {
        let state = cluster.fetch_state(NODES[0], timeline);
        assert!(state.progress.is_verified && state.promise.term == Term(1));
    }
}

#[test]
fn three_empty_disks_do_not_verify_each_other() {
    let mut cluster = Cluster::start();
    cluster.replace_all_disks();
    cluster.run_millis(5000);
    for node in NODES {
        let (timeline, alarm) = (TIMELINE, Alarm::LogLost);
        let event = Event::AlarmRaised { timeline, alarm };
        assert!(cluster.events.contains(&(node, event)));
        assert!(!cluster.fetch_state(node, TIMELINE).progress.is_verified);
    }
}

#[test]
fn open_stream_does_not_wake_a_replica_repeatedly() {
    let mut cluster = Cluster::start();
    let session = cluster.open_client(NODES[0]);
    cluster.send_request(session, build_subscription(0, true));
    cluster.run_millis(IDLE_MILLIS);
    count_wake_ups();
    cluster.run_millis(IDLE_MILLIS);
    assert_eq!((list_awake_counts(&cluster), count_wake_ups()), ([0; 3], 0));
}

#[test]
fn claim_of_an_external_consumer_reaches_the_other_replicas() {
    let (mut cluster, node) = (Cluster::start(), NodeId(5000));
    let mut spec = cluster.catalog.get_timeline(TIMELINE).unwrap();
    (spec.id, spec.consumer) = (2.into(), ConsumerSpec::External(node));
    let change = Change::CreateTimeline(spec);
    cluster.catalog.apply_changes([change]).unwrap();
    cluster.deliver_catalog(&NODES);
    let session = cluster.open_session(NODES[0], SessionRole::Consumer { node, tenant: None });
    cluster.send_timeline_request(session, spec.id, build_subscription(7, false));
    cluster.nodes[0].close_session(session);
    cluster.run_millis(IDLE_MILLIS);
    count_wake_ups();
    cluster.run_millis(IDLE_MILLIS);
    assert_eq!(count_wake_ups(), 0);
    assert_eq!(cluster.fetch_state(NODES[2], spec.id).stream_epoch.claim, 7);
}

#[test]
fn request_for_the_state_wakes_no_replica_and_equals_that_of_a_woken_one() {
    let mut cluster = Cluster::start();
    cluster.open_writer();
    cluster.run_millis(IDLE_MILLIS);
    count_wake_ups();
    let session = cluster.open_client(NODES[0]);
    cluster.send_request(session, RequestBody::GetState);
    assert_eq!(count_wake_ups(), 0);
    cluster.nodes[0].wake_replica(TIMELINE);
    cluster.send_request(session, RequestBody::GetState);
    let replies = cluster.take_replies(session);
    assert!(
        matches!(&replies[..], [ReplyBody::State(idle), ReplyBody::State(woken)] if idle == woken)
    );
    cluster.run_millis(2000);
    assert_eq!(list_awake_counts(&cluster), [0; 3]);
}

#[test]
fn repeated_repair_of_three_empty_disks_keeps_the_answers() {
    let mut cluster = Cluster::start();
    cluster.replace_all_disks();
    cluster.run_millis(5000);
    let session = cluster.open_client(NODES[0]);
    let repair = RequestBody::ResetObservedCommit(Lsn(0));
    cluster.isolate_nodes(&[NODES[1]]);
    cluster.send_request(session, repair.clone());
    cluster.run_millis(2000);
    cluster.isolate_nodes(&NODES);
    cluster.send_request(session, repair);
    cluster.isolate_nodes(&[NODES[2]]);
    cluster.run_millis(2000);
    assert!(cluster.fetch_state(NODES[0], TIMELINE).progress.is_verified);
}
