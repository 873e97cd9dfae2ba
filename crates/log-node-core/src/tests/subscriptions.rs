//! Read-only streams beside those of page servers.

use walbroker_catalog::TimelineRequest;
use walbroker_catalog::testing::create_timelines;
use walbroker_core::protocol::{Refusal, ReplyBody, RequestBody, SessionRole, Subscribe};
use walbroker_core::{FormatLevel, NodeId, StreamEpoch, TenantId};

use super::fixture::*;
use crate::SessionId;

const NODE: NodeId = NODES[0];

fn subscribe(
    cluster: &mut Cluster,
    role: SessionRole,
    claim: u64,
    is_read_only: bool,
) -> SessionId {
    let session = cluster.open_session(NODE, role);
    let subscribe = Subscribe {
        epoch: StreamEpoch { claim, counter: 1 },
        is_read_only,
        ..Subscribe::default()
    };
    cluster.send_request(session, RequestBody::Subscribe(subscribe));
    session
}

fn take_refusal(cluster: &mut Cluster, session: SessionId) -> Option<Refusal> {
    let replies = cluster.take_replies(session);
    replies.into_iter().find_map(|reply| match reply {
        ReplyBody::Refused(refused) => Some(refused.refusal),
        _ => None,
    })
}

fn build_client_role(tenant: u32) -> SessionRole {
    let tenant = Some(TenantId(tenant));
    SessionRole::Client { tenant }
}

#[test]
fn subscriptions_of_a_tenant_displace_only_each_other() {
    let mut cluster = Cluster::start();
    let spec = cluster.catalog.get_timeline(TIMELINE).unwrap();
    let node = cluster.catalog.get_consumer_node(spec.consumer).unwrap();
    let page_server = SessionRole::Consumer { node, tenant: None };
    let protected_sessions = [
        subscribe(&mut cluster, page_server, 5, false),
        subscribe(&mut cluster, page_server, 0, false),
        subscribe(&mut cluster, SessionRole::Client { tenant: None }, 0, true),
    ];
    let role = build_client_role(spec.tenant.0);
    let sessions = Vec::from_iter((0..100).map(|_| subscribe(&mut cluster, role, 9, true)));

    for session in protected_sessions {
        assert_eq!(take_refusal(&mut cluster, session), None);
    }
    for (index, &session) in sessions.iter().enumerate() {
        let is_displaced = take_refusal(&mut cluster, session).is_some();
        assert_eq!(is_displaced, index < 92, "session {index}");
    }
    assert_eq!(cluster.fetch_state(NODE, TIMELINE).stream_epoch.claim, 5);
    assert_eq!(cluster.nodes[0].get_statistics().load.stream_count, 2);
}

#[test]
fn closed_session_frees_its_slot() {
    let mut cluster = Cluster::start();
    let role = build_client_role(0);
    let oldest_session = subscribe(&mut cluster, role, 0, true);
    for _ in 0..20 {
        let session = subscribe(&mut cluster, role, 0, true);
        cluster.nodes[0].close_session(session);
    }
    assert_eq!(take_refusal(&mut cluster, oldest_session), None);
}

#[test]
fn client_gets_no_lease_and_no_stream_of_another_tenant() {
    let mut cluster = Cluster::start();
    for (tenant, is_read_only, expected) in [
        (0, false, Refusal::PermissionDenied),
        (1, true, Refusal::UnknownTimeline),
    ] {
        let session = subscribe(&mut cluster, build_client_role(tenant), 0, is_read_only);
        assert_eq!(take_refusal(&mut cluster, session), Some(expected));
    }
}

#[test]
fn subscription_before_the_creation_is_served_by_a_replica_that_starts_hibernating() {
    let mut cluster = Cluster::start_with_timelines(0);
    let upgrade = cluster.catalog.plan_format_upgrade(FormatLevel::TAGGED);
    cluster.catalog.apply_changes([upgrade]).unwrap();
    cluster.deliver_catalog(&NODES);
    let session = subscribe(&mut cluster, SessionRole::Client { tenant: None }, 0, true);
    create_timelines(&mut cluster.catalog, &[TimelineRequest::new(TIMELINE)]).unwrap();
    cluster.deliver_catalog(&NODES);
    assert!(
        cluster.nodes[1]
            .find_hibernating_progress(TIMELINE)
            .is_some()
    );
    assert!(
        cluster.nodes[0]
            .find_hibernating_progress(TIMELINE)
            .is_none()
    );
    cluster.run_millis(1000);
    assert_eq!(take_refusal(&mut cluster, session), None);
}
