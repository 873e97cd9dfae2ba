//! One client with a tenant's certificate sends false requests on both paths, under default settings.

use walbroker_client::{Client, ClientError};
use walbroker_core::protocol::{
    Append, Candidacy, Elected, Hello, Refusal, ReplicaState, ReplyBody, Request, RequestBody,
    Response, SessionRole, Vote,
};
use walbroker_core::{Lsn, Term, WriterId};
use walbroker_proto::log::open_session;

use super::*;
use crate::support::wait_until;

const LOG_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Returns an election that drops every byte, and appends and commits of a content for `node` alone.
fn build_false_requests(state: &ReplicaState, node: NodeId) -> Vec<RequestBody> {
    let (membership_version, term) = (state.membership_version, state.promise.term.next());
    let (writer, candidacy, end_lsn) = (WriterId(1), Candidacy::Open, state.progress.flush_lsn);
    let build_election = |lsn| {
        let history = state.history.start_term(term, lsn);
        RequestBody::Elected(Box::new(Elected {
            membership_version,
            writer,
            candidacy,
            history,
        }))
    };
    let build_commit = |term, lsn: Lsn| {
        let data = vec![node.0 as u8; 8].into();
        RequestBody::Append(Append {
            membership_version,
            term,
            lsn,
            commit_lsn: lsn + 8,
            data,
        })
    };
    vec![
        build_commit(state.progress.term, end_lsn),
        RequestBody::Vote(Vote {
            membership_version,
            term,
            writer,
            candidacy,
        }),
        build_election(end_lsn),
        build_commit(term, end_lsn),
        build_commit(term, end_lsn + 500),
        build_election(Lsn(0)),
        build_commit(term, Lsn(0)),
    ]
}

/// Returns the refusal of each of `bodies`, and fails on any other reply.
async fn collect_refusals(
    client: &Client,
    cluster: &TestCluster,
    node: NodeId,
    timeline: TimelineId,
    bodies: Vec<RequestBody>,
) -> Vec<Refusal> {
    let address = cluster
        .get_node(NodeName::LogNode(node))
        .address
        .to_string();
    let channel = client
        .get_transport()
        .create_lazy_channel(&address, Identity::LogNode(node));
    let hello = Hello {
        cluster: client.get_catalog_client().get_catalog().get_cluster_id(),
        target: node,
        // The certificate restricts the session, whatever it claims.
        role: SessionRole::Client { tenant: None },
        heartbeat_interval: TIMEOUT,
        permits_idling: false,
    };
    let (requests, mut responses) = open_session(channel.unwrap(), hello).await.unwrap();
    let (request_count, mut refusals) = (bodies.len(), Vec::new());
    requests
        .send_batch(
            bodies
                .into_iter()
                .map(|body| Request { timeline, body })
                .collect(),
        )
        .unwrap();
    while refusals.len() < request_count {
        for response in responses.next_batch().await.unwrap() {
            match response {
                Response::Reply {
                    body: ReplyBody::Refused(refused),
                    ..
                } => refusals.push(refused.refusal),
                Response::Reply { body, .. } => panic!("log node {node} has answered {body:?}"),
                _ => {}
            }
        }
    }
    refusals
}

async fn wait_for_replica(client: &Client, node: NodeId, timeline: TimelineId, expected: &[u8]) {
    wait_until("the replica serves the whole log", async || {
        let reply = client
            .get_reader()
            .read_replica(node, timeline, Lsn(0), 1000)
            .await;
        reply.is_ok_and(|reply| {
            assert!(
                expected.starts_with(&reply.data),
                "log node {node} serves {:?}",
                reply.data
            );
            reply.data == expected
        })
    })
    .await;
}

#[tokio::test]
async fn tenant_changes_no_acknowledged_byte_through_log_nodes_or_gateways() {
    let mut cluster = start_cluster().await;
    let id = create_timeline(&cluster).await;
    let (timeline, admin) = (id.parse().unwrap(), cluster.connect_client().await);
    let transport = Transport::new(&cluster.create_transport_settings(WRITER).unwrap()).unwrap();
    let tenant = Client::new(transport, admin.get_catalog_client().clone(), TIMEOUT);
    let mut stubs = [1, 2].map(|gateway_id| connect_stub(&cluster, gateway_id, WRITER));
    let term = open_timeline(&mut stubs[0], &id).await;
    let mut expected = b"acknowledged".to_vec();
    stubs[0]
        .append(build_append(&id, term, 0, expected.clone()))
        .await
        .unwrap();

    let error = tenant.open_writer(timeline).await.map(drop).unwrap_err();
    assert!(matches!(error, ClientError::Refused { .. }), "{error:?}");
    assert!(
        error
            .to_string()
            .contains("through a gateway, or add the tenant to trusted_tenants")
    );

    // Each round ends with the loss of one disk, which would expose a second content.
    for lost_node in LOG_NODES {
        for node in LOG_NODES {
            wait_for_replica(&tenant, node, timeline, &expected).await;
            let state = admin
                .get_reader()
                .get_replica_state(node, timeline)
                .await
                .unwrap();
            let mut bodies = build_false_requests(&state, node);
            let mut refusals = vec![Refusal::UntrustedTenant(TenantId(TENANT)); bodies.len()];
            bodies.extend([
                RequestBody::ResetObservedCommit(Lsn(0)),
                RequestBody::ReportLoss(Lsn(999)),
                RequestBody::Archive(Lsn(1)),
                RequestBody::ResumeFromStore(walbroker_core::TermStart {
                    term: state.promise.term.next(),
                    lsn: Lsn(1 << 30),
                }),
                RequestBody::AcceptDamage,
                RequestBody::Uploaded(Lsn(1 << 30)),
            ]);
            refusals.resize(bodies.len(), Refusal::PermissionDenied);
            assert_eq!(
                collect_refusals(&tenant, &cluster, node, timeline, bodies).await,
                refusals
            );
        }

        let end_lsn = expected.len() as u64;
        for stub in &mut stubs {
            let replacement = stub.append(build_append(&id, term, 0, vec![7; 100])).await;
            expect_reason(replacement, Reason::ContentMismatch);
            let false_commit = stub
                .append(build_append(&id, term, end_lsn + 500, ""))
                .await;
            expect_reason(false_commit, Reason::AfterEnd);
            let false_term = Term::FIRST_SEALED.0 - 1;
            assert!(
                stub.append(build_append(&id, false_term, end_lsn, "x"))
                    .await
                    .is_err()
            );
        }
        let [first_stub, second_stub] = &mut stubs;
        // The two gateways can interrupt each other's elections, which leaves the outcome unknown.
        let append_until_decided = async |stub: &mut Stub, data: &'static str| {
            let mut result = Err(tonic::Status::unavailable("the append was not sent"));
            wait_until("the append is acknowledged or refused", async || {
                result = stub.append(build_append(&id, term, end_lsn, data)).await;
                !matches!(&result, Err(status) if status.code() == tonic::Code::Unavailable)
            })
            .await;
            result
        };
        let results = tokio::join!(
            append_until_decided(first_stub, "77777777"),
            append_until_decided(second_stub, "88888888"),
        );
        expected.extend(match results {
            (Ok(_), Err(_)) => b"77777777",
            (Err(_), Ok(_)) => b"88888888",
            results => panic!("expected one success for two contents: {results:?}"),
        });

        let name = NodeName::LogNode(lost_node);
        cluster.get_node_mut(name).kill_process().unwrap();
        cluster.get_node_mut(name).wipe_disk().unwrap();
        cluster.start_node(name).await.unwrap();
    }
    for node in LOG_NODES {
        wait_for_replica(&tenant, node, timeline, &expected).await;
        let state = admin
            .get_reader()
            .get_replica_state(node, timeline)
            .await
            .unwrap();
        assert_eq!(
            (state.progress.flush_lsn.0, state.alarm),
            (expected.len() as u64, None)
        );
    }
    assert_eq!(read_log(&mut stubs[1], &id).await, expected);
}
