//! Empty logs after the loss of several disks.

use walbroker_catalog::Change;
use walbroker_catalog::testing::register_log_node;
use walbroker_core::protocol::{Alarm, Fetched, ReplicaState, RequestBody};
use walbroker_core::{Lsn, MembershipVersion, NodeId, Replacement, Term, TermStart, TimelineId};

use super::fixture::*;
use crate::Event;

const TIMELINE_COUNT: u128 = 50;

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
            pause_micros: 0,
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
fn lost_disk_is_verified_without_an_alarm_once_its_peers_are() {
    let mut cluster = start_with_outdated_answers(TIMELINE_COUNT);
    assert_eq!(count_verified_replicas(&mut cluster), 0);
    assert_eq!(cluster.fetch_state(NODES[0], TIMELINE).alarm, None);
    cluster.isolate_nodes(&[]);
    cluster.run_millis(3000);
    assert_eq!(count_verified_replicas(&mut cluster), TIMELINE_COUNT);
}

#[test]
fn loss_of_every_disk_stops_each_timeline_until_its_own_repair() {
    let mut cluster = start_with_lost_disks(TIMELINE_COUNT);
    cluster.run_millis(3000);
    for (node, id) in NODES
        .into_iter()
        .flat_map(|node| (1..=TIMELINE_COUNT).map(move |id| (node, id)))
    {
        let state = cluster.fetch_state(node, id.into());
        assert_eq!(
            (state.progress.is_verified, state.alarm),
            (false, Some(Alarm::LogLost))
        );
    }
    // A repair that is interrupted after one replica suffices.
    let session = cluster.open_client(NODES[1]);
    cluster.send_request(session, RequestBody::ResetObservedCommit(Lsn(0)));
    cluster.run_millis(3000);
    assert_eq!(count_verified_replicas(&mut cluster), 1);
    for node in NODES {
        let state = cluster.fetch_state(node, TIMELINE);
        assert_eq!((state.progress.is_verified, state.alarm), (true, None));
    }
}

#[test]
fn resumption_of_an_empty_log_raises_the_term_of_every_replica() {
    let mut cluster = start_with_lost_disks(1);
    let start = TermStart {
        term: Term::from_repair_epoch(1),
        lsn: Lsn(0),
    };
    let session = cluster.open_client(NODES[1]);
    cluster.send_request(session, RequestBody::ResumeFromStore(start));
    cluster.run_millis(3000);
    for node in NODES {
        let state = cluster.fetch_state(node, TIMELINE);
        assert_eq!((state.progress.is_verified, state.alarm), (true, None));
        assert_eq!(state.writer_promise.term, start.term);
    }
}

#[test]
fn interrupted_repair_verifies_no_replica_below_the_archived_end() {
    let segment_bytes = walbroker_catalog::TimelineRequest::new(TIMELINE)
        .segment_size
        .to_bytes();
    for lsn in [Lsn(100_000), Lsn(2 * segment_bytes + 100_000)] {
        let mut cluster = start_with_lost_disks(1);
        cluster.run_millis(3000);
        let start = TermStart {
            term: Term::from_repair_epoch(1),
            lsn,
        };
        let session = cluster.open_client(NODES[1]);
        cluster.send_request(session, RequestBody::ResumeFromStore(start));
        cluster.run_millis(5000);
        let verified_lsns = cluster.events.iter().filter_map(|(_, event)| match event {
            Event::Verified { lsn, .. } => Some(*lsn),
            _ => None,
        });
        assert_eq!(Vec::from_iter(verified_lsns), [lsn; 3]);
    }
}

#[test]
fn two_lost_disks_raise_no_alarm_while_the_third_is_silent() {
    let mut cluster = Cluster::start();
    cluster.isolate_nodes(&NODES);
    for &node in &NODES[..2] {
        cluster.replace_disk(node);
    }
    cluster.deliver_catalog(&NODES);
    for (isolated_nodes, is_verified) in [(&NODES[2..], false), (&[], true)] {
        cluster.isolate_nodes(isolated_nodes);
        cluster.run_millis(5000);
        let state = cluster.fetch_state(NODES[0], TIMELINE);
        assert_eq!(
            (state.progress.is_verified, state.alarm),
            (is_verified, None)
        );
    }
}

#[test]
fn joining_replica_accepts_no_empty_log_while_no_member_is_verified() {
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
    for _ in 0..2 {
        deliver_unverified_answers(&mut cluster, timeline);
    }
    assert!(!cluster.fetch_state(NODES[0], timeline).progress.is_verified);
}

#[test]
fn resumption_with_the_term_of_version_0_6_0_changes_nothing() {
    let mut cluster = start_with_lost_disks(1);
    let (term, lsn) = (Term(1_800_000_000), Lsn(0));
    let session = cluster.open_client(NODES[1]);
    cluster.send_request(
        session,
        RequestBody::ResumeFromStore(TermStart { term, lsn }),
    );
    cluster.run_millis(3000);
    for node in NODES {
        assert!(!cluster.fetch_state(node, TIMELINE).progress.is_verified);
    }
}
