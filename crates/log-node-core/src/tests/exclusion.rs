use walbroker_catalog::testing::build_catalog;
use walbroker_catalog::{AdmissionChange, Change, TimelineRequest};
use walbroker_core::protocol::{LeaseRequest, ReplyBody, RequestBody, Response, SessionRole};
use walbroker_core::{Generation, LeaseEpoch, Lsn, MembershipVersion, NodeId, Term};

use super::fixture::*;
use crate::{Completion, SessionId};

const FIRST: NodeId = NODES[0];
const SECOND: NodeId = NODES[1];
const ABSENT: NodeId = NODES[2];

#[test]
fn state_transfer_includes_the_term_and_lease_promises_of_the_partner() {
    let mut cluster = Cluster::start();
    // A writer opens at term 4 without the second node. The opening of term 5 gets a single vote.
    cluster.isolate_nodes(&[SECOND]);
    let sessions = [FIRST, ABSENT].map(|node| cluster.open_client(node));
    for body in [build_vote(4), build_announcement(4, 0)] {
        for session in sessions {
            cluster.send_request(session, body.clone());
        }
    }
    cluster.isolate_nodes(&NODES);
    cluster.send_request(sessions[0], build_vote(5));
    for (grantor, node) in [(FIRST, ABSENT), (SECOND, FIRST)] {
        let generation = Generation(1);
        let session = cluster.open_session(grantor, SessionRole::Peer { node, generation });
        let request = LeaseRequest {
            request_id: 0,
            membership_version: MembershipVersion(1),
            epoch: LeaseEpoch(2),
            is_probe: false,
            is_renewal: false,
            incarnation: Default::default(),
        };
        cluster.send_request(session, RequestBody::Lease(request));
    }
    cluster.isolate_nodes(&[ABSENT]);
    cluster.exclude_node(ABSENT);
    cluster.deliver_catalog(&[FIRST, SECOND]);
    cluster.run_millis(500);
    let state = cluster.fetch_state(SECOND, TIMELINE);
    assert!(state.takeover.is_some());
    assert_eq!(
        [state.promise.term, state.writer_promise.term],
        [Term(5), Term(4)]
    );
    let lease = state.progress.lease;
    assert_eq!((lease.epoch, lease.holder), (LeaseEpoch(2), None));
}

#[test]
fn second_exclusion_is_proposed_while_the_first_is_uncommitted_and_both_are_retried() {
    // Node 3 never starts.
    let mut cluster = Cluster::start_with_catalog(build_catalog(4, 4, 1, 40));
    let list_proposals = |cluster: &mut Cluster| {
        cluster.run_millis(6000);
        let proposals = cluster.exclusions.drain(..).filter(|it| it.0 == FIRST);
        Vec::from_iter(proposals.map(|it| Vec::from_iter(it.1.iter().map(|entry| entry.0))))
    };
    assert_eq!(list_proposals(&mut cluster), [[NodeId(3)]]);
    cluster.isolate_nodes(&[ABSENT]);
    assert_eq!(list_proposals(&mut cluster), [[ABSENT]]);
    for _ in 0..2 {
        cluster.nodes[0].handle_completion(cluster.now, Completion::ChangeAdmission);
    }
    assert_eq!(list_proposals(&mut cluster)[0], [ABSENT, NodeId(3)]);
}

/// Returns the responses to a peer with a new `generation`, before and after the sync that stores it.
fn collect_responses_around_sync(generation: Generation) -> [Vec<Response>; 2] {
    let (mut cluster, node) = (Cluster::start(), ABSENT);
    cluster.isolate_nodes(&NODES);
    cluster.held_syncs.insert(FIRST);
    let session = cluster.open_session(FIRST, SessionRole::Peer { node, generation });
    cluster.send_request(session, RequestBody::GetState);
    [(); 2].map(|()| {
        cluster.run_millis(500);
        cluster.held_syncs.clear();
        cluster.take_responses(session)
    })
}

#[test]
fn reply_to_a_new_disk_waits_until_its_generation_is_durable() {
    let is_reply = |response: &Response| matches!(response, Response::Reply { .. });
    let responses = collect_responses_around_sync(Generation(2));
    assert_eq!(
        responses.map(|list| list.iter().any(is_reply)),
        [false, true]
    );
}

#[test]
fn status_confirms_a_return_only_once_its_generation_is_durable() {
    let generation = Generation(1).to_excluded().to_admitted();
    let is_confirmation = |response: &Response| match response {
        Response::PeerStatus(status) => status.stored_generation == generation,
        _ => false,
    };
    let responses = collect_responses_around_sync(generation);
    assert_eq!(
        responses.map(|list| list.iter().any(is_confirmation)),
        [false, true]
    );
}

#[test]
fn client_learns_of_an_exclusion_before_the_next_acknowledgement() {
    let mut cluster = Cluster::start();
    let [session, ..] = cluster.open_writer();
    cluster.isolate_nodes(&[ABSENT]);
    let generation = cluster.exclude_node(ABSENT);
    cluster.deliver_catalog(&[FIRST]);
    cluster.send_request(session, build_append());
    let responses = cluster.take_responses(session);
    assert_eq!(
        responses[0],
        Response::Generations(vec![(ABSENT, generation)])
    );
    assert!(responses.iter().any(|response| matches!(
        response,
        Response::Reply {
            body: ReplyBody::Flushed(_),
            ..
        }
    )));
}

#[test]
fn log_of_an_excluded_node_proves_no_commit() {
    for (is_excluded, expected_lsn) in [(false, Lsn(100)), (true, Lsn(0))] {
        let mut cluster = Cluster::start();
        let [first_session, _, absent_session] = cluster.open_writer();
        cluster.isolate_nodes(&[SECOND]);
        cluster.send_request(absent_session, build_append());
        if is_excluded {
            cluster.exclude_node(ABSENT);
            cluster.deliver_catalog(&NODES);
        }
        cluster.send_request(first_session, build_append());
        cluster.run_millis(500);
        for node in [FIRST, ABSENT] {
            let progress = cluster.fetch_state(node, TIMELINE).progress;
            assert_eq!(
                (progress.flush_lsn, progress.commit_lsn),
                (Lsn(100), expected_lsn)
            );
        }
    }
}

/// A timeline that was created first may have committed without the node that reads both changes late.
#[test]
fn only_a_timeline_created_during_an_exclusion_starts_with_its_state_transfer() {
    for is_created_first in [false, true] {
        let (mut cluster, timeline) = (Cluster::start(), 2.into());
        cluster.isolate_nodes(&NODES);
        if !is_created_first {
            cluster.exclude_node(ABSENT);
            cluster.deliver_catalog(&[FIRST]);
        }
        let specs = cluster
            .catalog
            .place_timelines(&[TimelineRequest::new(timeline)]);
        let creation = Change::CreateTimeline(specs.unwrap()[0]);
        cluster.catalog.apply_changes([creation]).unwrap();
        if is_created_first {
            cluster.exclude_node(ABSENT);
        }
        cluster.deliver_catalog(&[FIRST]);
        assert_eq!(
            cluster.fetch_state(FIRST, timeline).takeover.is_none(),
            is_created_first
        );
    }
}

#[test]
fn new_timeline_inherits_an_exclusion_across_a_start_but_not_across_a_return() {
    for has_returned in [false, true] {
        let (mut cluster, timeline) = (Cluster::start(), 2.into());
        cluster.isolate_nodes(&NODES);
        let (node, generation) = (ABSENT, cluster.exclude_node(ABSENT).to_admitted());
        cluster.deliver_catalog(&[FIRST]);
        let specs = cluster
            .catalog
            .place_timelines(&[TimelineRequest::new(timeline)]);
        let creation = Change::CreateTimeline(specs.unwrap()[0]);
        if has_returned {
            let change = AdmissionChange::Admit { generation };
            let admission = Change::ChangeAdmission { node, change };
            cluster
                .catalog
                .apply_changes([admission, creation])
                .unwrap();
            cluster.exclude_node(node);
        } else {
            let start = Change::AdvanceGeneration(node);
            cluster.catalog.apply_changes([start, creation]).unwrap();
        }
        cluster.deliver_catalog(&[FIRST]);
        let state_transfer = cluster.fetch_state(FIRST, timeline).takeover;
        assert_eq!(state_transfer.is_none(), has_returned);
    }
}

#[test]
fn returned_node_reports_its_exclusion_until_both_peers_have_admitted_it() {
    let (mut cluster, ..) = connect_to_excluded_node();
    for (isolated_nodes, expected) in [(&[SECOND][..], true), (&[], false)] {
        cluster.isolate_nodes(isolated_nodes);
        cluster.run_millis(15_000);
        let node = &cluster.nodes[ABSENT.0 as usize];
        assert!(!node.context.is_excluded());
        let facts = node.inspect_health(cluster.now, &[]);
        assert_eq!(facts.is_excluded, expected);
        assert_eq!(facts.unconfirmed_peers, isolated_nodes);
    }
}

/// Returns a client's session with [`ABSENT`], which has just learned of its exclusion.
fn connect_to_excluded_node() -> (Cluster, SessionId, Generation) {
    let mut cluster = Cluster::start();
    cluster.isolate_nodes(&[ABSENT]);
    let generation = cluster.exclude_node(ABSENT);
    cluster.deliver_catalog(&NODES);
    let session = cluster.open_client(ABSENT);
    (cluster, session, generation)
}

fn find_stated_generation(responses: &[Response]) -> Option<Generation> {
    match responses.first()? {
        Response::Generations(entries) => Some(entries[ABSENT.0 as usize].1),
        response => panic!("expected generations first, but received {response:?}"),
    }
}

#[test]
fn new_client_session_starts_with_the_admission_that_ends_a_return() {
    for is_admitted_by_catalog in [false, true] {
        let (mut cluster, session, excluded) = connect_to_excluded_node();
        cluster.isolate_nodes(&[]);
        cluster.held_syncs.insert(FIRST);
        cluster.run_millis(500);
        assert_eq!(cluster.take_responses(session), []);
        let (node, generation) = (ABSENT, excluded.to_admitted());
        if is_admitted_by_catalog {
            let change = AdmissionChange::Admit { generation };
            let admission = Change::ChangeAdmission { node, change };
            cluster.catalog.apply_changes([admission]).unwrap();
            cluster.deliver_catalog(&NODES);
        } else {
            cluster.held_syncs.clear();
            cluster.run_millis(200);
        }
        let responses = cluster.take_responses(session);
        assert_eq!(find_stated_generation(&responses), Some(generation));
        cluster.send_request(session, build_vote(1));
        assert!(matches!(
            cluster.take_replies(session)[..],
            [ReplyBody::Voted(_)]
        ));
    }
}

#[test]
fn node_that_stays_excluded_starts_a_session_at_its_first_request_or_after_two_seconds() {
    let (mut cluster, silent_session, excluded) = connect_to_excluded_node();
    let voting_session = cluster.open_client(ABSENT);
    cluster.send_request(voting_session, build_vote(1));
    assert!(matches!(
        cluster.take_replies(voting_session)[..],
        [ReplyBody::Refused(_)]
    ));
    for (millis, expected) in [(1950, None), (50, Some(excluded))] {
        cluster.run_millis(millis);
        let responses = cluster.take_responses(silent_session);
        assert_eq!(find_stated_generation(&responses), expected);
    }
}

#[test]
fn dead_peer_is_reported_in_the_next_evaluation_at_any_phase_of_the_status_interval() {
    for phase_millis in [0, 300, 600, 900] {
        let mut cluster = Cluster::start();
        cluster.isolate_nodes(&[ABSENT]);
        cluster.run_millis(phase_millis);
        let (node, generation) = (SECOND, Generation(1));
        let session = cluster.open_session(FIRST, SessionRole::Peer { node, generation });
        cluster.run_millis(3250 - phase_millis);
        assert!(cluster.take_responses(session).iter().any(
            |response| matches!(response, Response::PeerStatus(status) if status.silent_nodes == [ABSENT])
        ));
    }
}

#[test]
fn statistics_show_an_exclusion_until_the_readmission() {
    let mut cluster = Cluster::start();
    let is_excluded = |cluster: &Cluster| cluster.nodes[2].get_statistics().is_excluded;
    assert!(!is_excluded(&cluster));
    cluster.isolate_nodes(&[ABSENT]);
    cluster.exclude_node(ABSENT);
    cluster.deliver_catalog(&NODES);
    cluster.run_millis(5000);
    assert!(is_excluded(&cluster));
    cluster.isolate_nodes(&[]);
    cluster.run_millis(5000);
    assert!(!is_excluded(&cluster));
}
