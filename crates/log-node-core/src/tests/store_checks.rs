//! The search for stored segments that precedes the verification of an empty log.

use walbroker_catalog::Change;
use walbroker_catalog::testing::register_log_node;
use walbroker_core::protocol::{Alarm, Fetched, ReplicaState};
use walbroker_core::{Lsn, MembershipVersion, NodeId, Replacement, TimelineId};

use super::fixture::*;
use crate::Completion;
use crate::replica::MAX_STORE_CHECK_COUNT;

const TIMELINE_COUNT: u128 = 50;
const STORED_LSN: Lsn = Lsn(1 << 24);

/// Completes the checks in flight and those that follow them, and returns their number.
fn complete_store_checks(cluster: &mut Cluster, end_lsn: Lsn) -> usize {
    let mut check_count = 0;
    while let Some((node, timeline)) = cluster.store_checks.pop() {
        let end_lsn = Some(end_lsn);
        let completion = Completion::FindSegmentsEnd { timeline, end_lsn };
        cluster.nodes[node.0 as usize].handle_completion(cluster.now, completion);
        cluster.deliver_messages();
        check_count += 1;
    }
    check_count
}

fn start_with_lost_disks(timeline_count: u128) -> Cluster {
    let mut cluster = Cluster::start_with_timelines(timeline_count);
    cluster.isolate_nodes(&NODES);
    for node in NODES {
        cluster.replace_disk(node);
    }
    cluster.deliver_catalog(&NODES);
    cluster.isolate_nodes(&[]);
    cluster.run_millis(3000);
    cluster
}

/// Gives node 0 the answer of an empty, unverified replica from each peer.
fn deliver_unverified_answers(cluster: &mut Cluster, timeline: TimelineId) {
    let membership = cluster.catalog.get_timeline(timeline).unwrap().membership;
    for peer in membership.iter_peers(NODES[0]) {
        let fetched = Fetched {
            state: ReplicaState {
                membership_version: membership.version,
                ..ReplicaState::default()
            },
            lsn: Lsn(0),
            data: Default::default(),
        };
        cluster.nodes[0].update_replica(timeline, |replica, context| {
            replica.handle_fetched(context, peer, fetched)
        });
    }
    cluster.deliver_messages();
}

/// Node 0 is isolated on a new disk, and has only unverified answers of its now verified peers.
fn start_with_outdated_answers(timeline_count: u128) -> Cluster {
    let mut cluster = Cluster::start_with_timelines(timeline_count);
    cluster.isolate_nodes(&NODES[..1]);
    cluster.replace_disk(NODES[0]);
    cluster.deliver_catalog(&NODES);
    for id in 1..=timeline_count {
        deliver_unverified_answers(&mut cluster, id.into());
    }
    cluster
}

fn count_verified_replicas(cluster: &mut Cluster) -> u128 {
    let states = (1..=TIMELINE_COUNT).map(|id| cluster.fetch_state(NODES[0], id.into()));
    states.filter(|state| state.progress.is_verified).count() as u128
}

#[test]
fn verified_replica_starts_no_queued_store_check() {
    let mut cluster = start_with_outdated_answers(TIMELINE_COUNT);
    cluster.isolate_nodes(&[]);
    cluster.run_millis(3000);
    assert_eq!(count_verified_replicas(&mut cluster), TIMELINE_COUNT);
    let check_count = complete_store_checks(&mut cluster, Lsn(0));
    assert_eq!(check_count, MAX_STORE_CHECK_COUNT);
}

#[test]
fn stored_segment_raises_no_alarm_before_the_peers_answer_again() {
    let mut cluster = start_with_lost_disks(1);
    cluster.isolate_nodes(&NODES);
    assert_eq!(complete_store_checks(&mut cluster, STORED_LSN), 3);
    cluster.run_millis(3000);
    let state = cluster.fetch_state(NODES[0], TIMELINE);
    assert_eq!((state.progress.is_verified, state.alarm), (false, None));
    cluster.isolate_nodes(&[]);
    cluster.run_millis(20_000);
    let state = cluster.fetch_state(NODES[0], TIMELINE);
    assert_eq!(state.alarm, Some(Alarm::LogLost));
}

#[test]
fn joining_replica_checks_the_store_if_no_member_is_verified() {
    for (end_lsn, is_verified) in [(Lsn(0), true), (STORED_LSN, false)] {
        let mut cluster = Cluster::start();
        cluster.isolate_nodes(&NODES);
        let (timeline, version) = (TIMELINE, MembershipVersion(2));
        let build_move = |leaving, joining| Change::BeginMove {
            timeline,
            replacement: Replacement { leaving, joining },
        };
        for change in [
            register_log_node(3, 0),
            build_move(NODES[0], NodeId(3)),
            Change::FinishMove { timeline, version },
            build_move(NodeId(3), NODES[0]),
        ] {
            cluster.catalog.apply_changes([change]).unwrap();
            cluster.deliver_catalog(&NODES);
            cluster.run_millis(100);
        }
        deliver_unverified_answers(&mut cluster, timeline);
        assert_eq!(complete_store_checks(&mut cluster, end_lsn), 1);
        deliver_unverified_answers(&mut cluster, timeline);
        let state = cluster.fetch_state(NODES[0], timeline);
        assert_eq!(state.progress.is_verified, is_verified);
    }
}

#[test]
fn known_issue_empty_timelines_wait_for_store_checks_after_the_loss_of_every_disk() {
    let mut cluster = start_with_lost_disks(TIMELINE_COUNT);
    let shows = count_verified_replicas(&mut cluster) == 0
        && cluster.store_checks.len() == NODES.len() * MAX_STORE_CHECK_COUNT;
    complete_store_checks(&mut cluster, Lsn(0));
    cluster.run_millis(10_000);
    assert_eq!(count_verified_replicas(&mut cluster), TIMELINE_COUNT);
    assert!(
        shows,
        "known issue no longer shows: empty replicas do not queue for store checks; remove it from docs/known-issues.md and invert this test"
    );
}
