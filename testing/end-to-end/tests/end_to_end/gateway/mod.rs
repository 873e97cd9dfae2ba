//! Tests of gateways, on clusters with mutual TLS.

mod appends;
mod branches;
mod client_faults;
mod commands;
mod faults;
mod faulty_tenant;
mod holds;
mod isolation;
mod language_clients;
mod late_changes;
mod limits;
mod proxy;
mod retention;
mod revocation;
mod roles;
mod subscriptions;
mod timelines;

use futures::TryStreamExt;
use tonic::transport::Channel;
use walbroker_client::GatewayClient;
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_local_cluster::NodeName;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::gateway_client::GatewayClient as GrpcClient;
use walbroker_proto::v1::{AppendRequest, CreateTimelineRequest, OpenTimelineRequest, ReadRequest};
use walbroker_proto::{Identity, Transport};

use crate::support::{TIMEOUT, TestCluster};

const TENANT: u32 = 7;
const WRITER: Identity = Identity::Writer(TenantId(TENANT));

type Stub = GrpcClient<Channel>;

/// Starts three log nodes and the gateways 1 and 2.
async fn start_cluster() -> TestCluster {
    TestCluster::start(|settings| {
        settings.use_tls = true;
        (settings.page_server_count, settings.gateway_count) = (0, 2);
    })
    .await
}

/// Returns the generated client, which repeats no call.
fn connect_stub(cluster: &TestCluster, gateway_id: u32, identity: Identity) -> Stub {
    let address = cluster
        .get_node(NodeName::Gateway(NodeId(gateway_id)))
        .address;
    let transport = Transport::new(&cluster.create_transport_settings(identity).unwrap()).unwrap();
    Stub::new(
        transport
            .create_gateway_channel(&address.to_string())
            .unwrap(),
    )
}

/// Returns a client that prefers gateway 1.
fn create_client(cluster: &TestCluster, identity: Identity) -> GatewayClient {
    let transport = cluster.create_transport_settings(identity).unwrap();
    GatewayClient::new(cluster.get_gateway_addresses(), &transport, TIMEOUT).unwrap()
}

fn build_creation() -> CreateTimelineRequest {
    CreateTimelineRequest {
        timeline: TimelineId::from(rand::random::<u128>()).to_string(),
        tenant: TENANT,
        ..CreateTimelineRequest::default()
    }
}

/// Creates a timeline of `TENANT`, and returns its id.
async fn create_timeline(cluster: &TestCluster) -> String {
    let mut stub = connect_stub(cluster, 1, Identity::Admin);
    let response = stub.create_timeline(build_creation()).await;
    response.unwrap().into_inner().timeline
}

fn build_opening(timeline: &str, previous_term: Option<u64>) -> OpenTimelineRequest {
    OpenTimelineRequest {
        timeline: timeline.to_owned(),
        previous_term,
    }
}

/// Returns the new writer's term.
async fn open_timeline(stub: &mut Stub, timeline: &str) -> u64 {
    let response = stub.open_timeline(build_opening(timeline, None)).await;
    response.unwrap().into_inner().term
}

fn build_append(
    timeline: &str,
    term: u64,
    lsn: u64,
    data: impl Into<bytes::Bytes>,
) -> AppendRequest {
    AppendRequest {
        timeline: timeline.to_owned(),
        term,
        lsn,
        data: data.into(),
        id: 0,
    }
}

async fn read_log(stub: &mut Stub, timeline: &str) -> Vec<u8> {
    let request = ReadRequest {
        timeline: timeline.to_owned(),
        ..ReadRequest::default()
    };
    let chunks = stub.read(request).await.unwrap().into_inner();
    chunks
        .map_ok(|chunk| chunk.data.to_vec())
        .try_concat()
        .await
        .unwrap()
}

#[track_caller]
fn expect_reason<T: std::fmt::Debug>(result: tonic::Result<T>, reason: Reason) -> Failure {
    let status = result.unwrap_err();
    assert_eq!(status.code(), reason.get_code(), "{status}");
    let failure = Failure::from(status);
    assert_eq!(failure.reason, reason, "{failure}");
    failure
}

#[tokio::test]
async fn gateway_does_not_start_with_a_missing_postgres_path() {
    let cluster = start_cluster().await;
    let nodes = cluster.get_log_node_addresses().join(",");
    let settings = cluster.create_transport_settings(Identity::Gateway(NodeId(3)));
    let tls_directory = settings.unwrap().tls_directory.unwrap();
    for key in ["pg_password_directory", "pg_root_certificate"] {
        let mut command = cluster.build_command(&[
            "gateway",
            "--id=3",
            "--listen=127.0.0.1:0",
            "--nodes",
            &nodes,
        ]);
        command.arg("--tls-directory").arg(&tls_directory);
        command.arg(format!("--{}=absent", key.replace('_', "-")));
        crate::support::expect_failure(command, key).await;
    }
}
