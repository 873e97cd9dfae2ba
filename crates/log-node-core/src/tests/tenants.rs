//! What a tenant's session may do and learn.

use std::num::NonZeroU64;

use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::*;
use walbroker_core::{Lsn, MembershipVersion, TenantId, Term};

use super::fixture::*;
use super::postgres_writers::create_postgres_timeline;
use crate::{TenantLimits, TrustedTenants};

const TENANT: Option<TenantId> = Some(TenantId(0));

#[test]
fn false_gap_does_not_exempt_a_writer_from_its_rate_limit() {
    const RATE: u64 = 100_000;
    let mut cluster = Cluster::start();
    cluster.nodes[0].set_tenant_limits(TenantLimits {
        default_rate: NonZeroU64::new(RATE),
        ..TenantLimits::default()
    });
    let session = cluster.open_writer()[0];
    let appends = (0..100).map(|index| (index * RATE / 2, index * RATE / 2, RATE / 2));
    for (lsn, commit_lsn, byte_count) in [(1 << 60, 1 << 60, 0)].into_iter().chain(appends) {
        let mut body = build_append();
        if let RequestBody::Append(append) = &mut body {
            (append.lsn, append.commit_lsn) = (Lsn(lsn), Lsn(commit_lsn));
            append.data = vec![0; byte_count as usize].into();
        }
        cluster.send_request(session, body);
    }
    let flush_lsn = cluster.fetch_state(NODES[0], TIMELINE).progress.flush_lsn;
    assert!(flush_lsn <= Lsn(3 * RATE), "{flush_lsn}");
}

#[test]
fn heartbeats_give_no_load_to_a_tenant() {
    let mut cluster = Cluster::start();
    for tenant in [None, TENANT] {
        let node = walbroker_core::NodeId(5000);
        for role in [
            SessionRole::Client { tenant },
            SessionRole::Consumer { node, tenant },
        ] {
            let session = cluster.open_session(NODES[0], role);
            cluster.run_millis(1500);
            let Some(Response::Heartbeat(heartbeat)) = cluster.take_responses(session).pop() else {
                panic!("{role:?} has received no heartbeat");
            };
            assert_eq!(heartbeat.load == NodeLoad::default(), tenant.is_some());
        }
    }
}

#[test]
fn only_an_administrator_seals_a_postgres_timeline() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].set_trusted_tenants(TrustedTenants::All);
    let timeline = create_postgres_timeline(&mut cluster);
    for tenant in [TENANT, None] {
        let session = cluster.open_session(NODES[0], SessionRole::Client { tenant });
        cluster.send_timeline_request(session, timeline, build_seal_vote());
        let is_granted = matches!(cluster.take_replies(session)[..], [ReplyBody::Voted(_)]);
        assert_eq!(is_granted, tenant.is_none());
    }
}

#[test]
fn session_limit_applies_to_the_consumers_of_tenants() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].context.settings.max_session_count = 1;
    let are_accepted = [TENANT, None].map(|tenant| {
        let hello = Hello {
            cluster: cluster.catalog.get_cluster_id(),
            target: NODES[0],
            role: SessionRole::Consumer {
                node: walbroker_core::NodeId(5000),
                tenant,
            },
            heartbeat_interval: std::time::Duration::from_secs(1),
            permits_idling: false,
        };
        let node = &mut cluster.nodes[0];
        node.open_session(node.context.now, crate::SessionId(1000), &hello)
            .is_ok()
    });
    assert_eq!(are_accepted, [false, true]);
}

#[test]
fn only_a_trusted_tenant_votes_announces_reserves_or_appends() {
    let tenant = TENANT.unwrap();
    let reserve = RequestBody::Reserve(Reserve {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn: Lsn(0),
        first_end_lsn: Lsn(100),
        end_lsn: Lsn(100),
    });
    for (trusted_tenants, is_trusted) in [
        (TrustedTenants::default(), false),
        (
            TrustedTenants::Listed([TenantId(tenant.0 + 1)].into()),
            false,
        ),
        (TrustedTenants::Listed([tenant].into()), true),
        (TrustedTenants::All, true),
    ] {
        let mut cluster = Cluster::start();
        cluster.nodes[0].set_trusted_tenants(trusted_tenants);
        let initial_state = cluster.fetch_state(NODES[0], TIMELINE);
        let session = cluster.open_session(NODES[0], SessionRole::Client { tenant: TENANT });
        for body in [
            build_vote(1),
            build_announcement(1, 0),
            reserve.clone(),
            build_append(),
        ] {
            cluster.send_request(session, body);
            let refusal = match cluster.take_replies(session).remove(0) {
                ReplyBody::Refused(refused) => Some(refused.refusal),
                _ => None,
            };
            assert_eq!(
                refusal,
                (!is_trusted).then_some(Refusal::UntrustedTenant(tenant))
            );
        }
        assert_eq!(
            cluster.fetch_state(NODES[0], TIMELINE) != initial_state,
            is_trusted
        );
    }
}

#[test]
fn seal_of_a_trusted_tenant_is_denied_whatever_is_known_of_the_peers() {
    let mut cluster = Cluster::start();
    cluster.nodes[0].set_trusted_tenants(TrustedTenants::All);
    cluster.open_writer();
    cluster.isolate_nodes(&NODES[2..]);
    let session = cluster.open_session(NODES[0], SessionRole::Client { tenant: TENANT });
    cluster.send_request(session, build_seal_vote());
    let replies = cluster.take_replies(session);
    assert!(
        matches!(&replies[..], [ReplyBody::Refused(refused)] if refused.refusal == Refusal::PermissionDenied),
        "{replies:?}"
    );
}

fn build_seal_vote() -> RequestBody {
    let mut body = build_vote(1 << 62);
    if let RequestBody::Vote(vote) = &mut body {
        vote.candidacy = Candidacy::TailRecovery;
    }
    body
}
