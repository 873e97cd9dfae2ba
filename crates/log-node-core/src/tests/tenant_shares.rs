//! What one tenant can take from, and learn of, another.

use walbroker_catalog::{Change, ConsumerSpec};
use walbroker_core::protocol::*;
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};

use super::fixture::*;
use crate::SessionId;

const OTHER_TIMELINE: TimelineId = TimelineId { high: 0, low: 99 };
const OTHER_TENANT: TenantId = TenantId(7);
const OTHER_CONSUMER: NodeId = NodeId(5007);

/// Returns the session of the timeline's writer with the first node.
fn open_other_timeline(cluster: &mut Cluster) -> SessionId {
    let mut spec = cluster.catalog.get_timeline(TIMELINE).unwrap();
    (spec.id, spec.tenant) = (OTHER_TIMELINE, OTHER_TENANT);
    spec.consumer = ConsumerSpec::External(OTHER_CONSUMER);
    let changes = [Change::CreateTimeline(spec)];
    cluster.catalog.apply_changes(changes).unwrap();
    cluster.deliver_catalog(&NODES);
    cluster.run_millis(100);
    for node in &mut cluster.nodes {
        node.set_trusted_tenants(crate::TrustedTenants::All);
    }
    let tenant = Some(OTHER_TENANT);
    let sessions = NODES.map(|node| cluster.open_session(node, SessionRole::Client { tenant }));
    for body in [build_vote(1), build_announcement(1, 0)] {
        for session in sessions {
            cluster.send_timeline_request(session, OTHER_TIMELINE, body.clone());
        }
    }
    sessions[0]
}

/// Appends the MiB with `index`.
fn build_large_append(index: u64) -> RequestBody {
    let mut body = build_append();
    if let RequestBody::Append(append) = &mut body {
        (append.lsn, append.data) = (Lsn(index << 20), vec![0; 1 << 20].into());
        append.commit_lsn = append.lsn;
    }
    body
}

#[test]
fn appends_behind_a_gap_leave_memory_for_those_of_another_tenant() {
    let mut cluster = Cluster::start();
    let (session, other_session) = (cluster.open_writer()[0], open_other_timeline(&mut cluster));
    for index in 1..40 {
        cluster.send_request(session, build_large_append(index));
    }
    for index in [1, 0] {
        cluster.send_timeline_request(other_session, OTHER_TIMELINE, build_large_append(index));
    }
    let state = cluster.fetch_state(NODES[0], OTHER_TIMELINE);
    assert_eq!(state.progress.flush_lsn, Lsn(2 << 20));
}

#[test]
fn credit_names_no_consumer_of_another_tenant() {
    let mut cluster = Cluster::start();
    let session = open_other_timeline(&mut cluster);
    let zero_credit = RequestBody::Credit(0);
    cluster.send_request(session, zero_credit.clone());
    for (node, tenant) in [(NodeId(5000), TenantId(0)), (OTHER_CONSUMER, OTHER_TENANT)] {
        let tenant = Some(tenant);
        let consumer = cluster.open_session(NODES[0], SessionRole::Consumer { node, tenant });
        cluster.send_request(consumer, zero_credit.clone());
    }
    for index in 0..2 {
        cluster.send_timeline_request(session, OTHER_TIMELINE, build_large_append(index));
        cluster.nodes[0].request_read(session);
    }
    let mut responses = cluster.take_responses(session).into_iter().rev();
    let consumers = responses.find_map(|response| match response {
        Response::Credit(credit) => Some(credit.slow_consumers),
        _ => None,
    });
    assert_eq!(consumers.unwrap(), [ConsumerSpec::External(OTHER_CONSUMER)]);
}
