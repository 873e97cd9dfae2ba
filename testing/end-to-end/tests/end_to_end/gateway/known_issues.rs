//! Expected failures of gateways and their Rust client: each test passes only while its known issue shows.
//!
//! A test that waits for its symptom times out once the issue is fixed.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use walbroker_client::{RetentionPolicy, RetentionScope};
use walbroker_core::Lsn;
use walbroker_harness::faults::{LinkConditions, Network};
use walbroker_proto::v1::{DescribeTimelineRequest, SetRetentionPolicyRequest};

use super::*;
use crate::support::wait_until;

const FIRST_GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const SECOND_GATEWAY: NodeName = NodeName::Gateway(NodeId(2));
const FIXED_MESSAGE: &str =
    "known issue no longer shows; remove it from docs/known-issues.md and invert this test";
/// At most that of a gateway.
const SHORT_TIMEOUT: Duration = Duration::from_secs(3);

/// A TCP load balancer, which leaves open connections at their gateway.
struct Proxy {
    address: SocketAddr,
    target_address: Mutex<SocketAddr>,
    connection_count: AtomicUsize,
}

impl Proxy {
    /// Forwards to gateway 1, and waits for `upload_delay` after each KiB of a client.
    async fn start(cluster: &TestCluster, upload_delay: Duration) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy = Arc::new(Self {
            address: listener.local_addr().unwrap(),
            target_address: Mutex::new(cluster.get_node(FIRST_GATEWAY).address),
            connection_count: AtomicUsize::new(0),
        });
        let state = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                state.connection_count.fetch_add(1, Relaxed);
                let target_address = *state.target_address.lock().unwrap();
                tokio::spawn(forward_connection(client, target_address, upload_delay));
            }
        });
        proxy
    }

    fn create_client(&self, cluster: &TestCluster, timeout: Duration) -> GatewayClient {
        let transport = cluster.create_transport_settings(WRITER).unwrap();
        GatewayClient::new([self.address], &transport, timeout).unwrap()
    }
}

async fn forward_connection(
    mut client: TcpStream,
    target_address: SocketAddr,
    upload_delay: Duration,
) -> std::io::Result<u64> {
    let mut gateway = TcpStream::connect(target_address).await?;
    let ((mut client_input, mut client_output), (mut gateway_input, mut gateway_output)) =
        (client.split(), gateway.split());
    let upload = async {
        let mut buffer = [0; 1024];
        while let byte_count @ 1.. = client_input.read(&mut buffer).await? {
            gateway_output.write_all(&buffer[..byte_count]).await?;
            tokio::time::sleep(upload_delay).await;
        }
        Ok(0)
    };
    tokio::select! {
        result = upload => result,
        result = tokio::io::copy(&mut gateway_input, &mut client_output) => result,
    }
}

/// Returns a timeline whose log exceeds what a stalled call buffers, and its end.
async fn create_long_timeline(cluster: &TestCluster) -> (TimelineId, Lsn) {
    let timeline = create_timeline(cluster).await.parse().unwrap();
    let client = cluster.connect_client().await;
    let (writer, mut end_lsn) = (client.open_writer(timeline).await.unwrap(), Lsn(0));
    for _ in 0..32 {
        end_lsn = writer.append(vec![7; 1 << 20]).await.unwrap();
    }
    (timeline, end_lsn)
}

/// Starts a cluster with a timeline, and cuts gateway 1 off from the log nodes `node_ids`.
async fn start_partitioned_cluster(node_ids: &[u32]) -> (Network, TestCluster, TimelineId) {
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let nodes = Vec::from_iter(node_ids.iter().map(|&id| {
        let address = cluster.get_node(NodeName::LogNode(NodeId(id))).address;
        network.add_endpoint(&[address]).unwrap()
    }));
    let gateway = network.add_endpoint(&[]).unwrap();
    let node = cluster.get_node_mut(FIRST_GATEWAY);
    node.kill_process().unwrap();
    node.environment.extend(network.get_environment(gateway));
    cluster.start_node(FIRST_GATEWAY).await.unwrap();
    let cut = LinkConditions {
        is_cut: true,
        ..LinkConditions::default()
    };
    network.set_conditions(&[gateway], &nodes, cut).unwrap();
    network.set_conditions(&nodes, &[gateway], cut).unwrap();
    (network, cluster, timeline)
}

#[tokio::test]
async fn known_issue_rust_client_stays_at_a_gateway_without_a_quorum() {
    let (_network, cluster, timeline) = start_partitioned_cluster(&[2, 3]).await;
    let (addresses, transport) = (
        cluster.get_gateway_addresses(),
        cluster.create_transport_settings(WRITER).unwrap(),
    );
    let mut stub = connect_stub(&cluster, 2, WRITER);
    // A late answer to a ping moves a client by chance, so each attempt has a new one.
    wait_until(
        "a call fails at gateway 1 while gateway 2 serves it",
        async || {
            let client = GatewayClient::new(&addresses, &transport, SHORT_TIMEOUT).unwrap();
            let result = client.describe_timeline(timeline).await;
            let timeline = timeline.to_string();
            result.is_err_and(|error| error.to_string().contains(&addresses[0]))
                && stub
                    .describe_timeline(DescribeTimelineRequest { timeline })
                    .await
                    .is_ok()
        },
    )
    .await;
}

#[tokio::test]
async fn known_issue_rust_client_keeps_its_connection_to_an_unready_gateway() {
    let (_network, cluster, timeline) = start_partitioned_cluster(&[1, 2, 3]).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let select_gateway =
        |name| *proxy.target_address.lock().unwrap() = cluster.get_node(name).address;
    wait_until("only a new client reaches the ready gateway", async || {
        let [old_client, new_client] =
            [(); 2].map(|()| proxy.create_client(&cluster, SHORT_TIMEOUT));
        select_gateway(FIRST_GATEWAY);
        _ = old_client.describe_timeline(timeline).await;
        select_gateway(SECOND_GATEWAY);
        let result = old_client.describe_timeline(timeline).await;
        result.is_err_and(|error| error.to_string().contains("reaches no log node"))
            && new_client.describe_timeline(timeline).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn known_issue_rust_client_takes_a_slow_link_for_a_silent_gateway() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let proxy = Proxy::start(&cluster, Duration::from_millis(60)).await;
    let writer = proxy
        .create_client(&cluster, TIMEOUT)
        .open_writer(timeline)
        .await
        .unwrap();
    let initial_count = proxy.connection_count.load(Relaxed);
    let has_reconnected = async || proxy.connection_count.load(Relaxed) > initial_count;
    tokio::select! {
        result = writer.append(vec![7; 1 << 20]) => panic!("{FIXED_MESSAGE}: {result:?}"),
        () = wait_until("the client abandons its upload", has_reconnected) => {}
    }
}

#[tokio::test]
async fn known_issue_paused_subscriptions_stall_the_other_calls_of_their_client() {
    let cluster = start_cluster().await;
    let (timeline, _) = create_long_timeline(&cluster).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let client = proxy.create_client(&cluster, TIMEOUT);
    let mut subscriptions = Vec::new();
    client.describe_timeline(timeline).await.unwrap();
    let initial_count = proxy.connection_count.load(Relaxed);
    for _ in 0..3 {
        let mut chunks = client.follow_timeline(timeline, Some(Lsn(0)));
        chunks.next().await.unwrap().unwrap();
        subscriptions.push(chunks);
    }
    wait_until(
        "a call gets no response until the client reconnects",
        async || {
            client.describe_timeline(timeline).await.unwrap();
            proxy.connection_count.load(Relaxed) > initial_count
        },
    )
    .await;
}

#[tokio::test]
async fn known_issue_subscription_ends_without_a_quorum_beside_a_stalled_one() {
    let mut cluster = start_cluster().await;
    let (timeline, end_lsn) = create_long_timeline(&cluster).await;
    let proxy = Proxy::start(&cluster, Duration::ZERO).await;
    let [mut stalled_chunks, mut chunks] = [0, end_lsn.0 - 1].map(|lsn| {
        let client = proxy.create_client(&cluster, 3 * SHORT_TIMEOUT);
        client.follow_timeline(timeline, Some(Lsn(lsn)))
    });
    stalled_chunks.next().await.unwrap().unwrap();
    chunks.next().await.unwrap().unwrap();
    let _stalled_chunks = stalled_chunks;
    let gateway = cluster.get_node(FIRST_GATEWAY);
    wait_until("the first subscription has filled its window", async || {
        let byte_count = gateway
            .fetch_metric("walbroker_gateway_subscribed_bytes_total")
            .await;
        byte_count.unwrap() >= f64::from(4 << 20)
    })
    .await;
    for id in [1, 2] {
        let node = cluster.get_node_mut(NodeName::LogNode(NodeId(id)));
        node.kill_process().unwrap();
    }
    let result = tokio::time::timeout(TIMEOUT, chunks.next()).await;
    let error = result.expect(FIXED_MESSAGE).unwrap().unwrap_err();
    assert!(error.is_transient(), "{error}");
}

#[tokio::test]
async fn known_issue_delayed_call_without_a_base_version_replaces_a_later_policy() {
    let cluster = start_cluster().await;
    let (client, scope) = (
        create_client(&cluster, Identity::Admin),
        RetentionScope::Cluster,
    );
    let [short, unlimited] =
        [Some(2), None].map(|max_age_seconds| RetentionPolicy { max_age_seconds });
    let request = SetRetentionPolicyRequest {
        scope: Some(scope.into()),
        policy: Some(short.into()),
        is_dry_run: false,
        base_version: None,
    };
    let [mut stub, mut late_stub] = [1, 2].map(|id| connect_stub(&cluster, id, Identity::Admin));
    _ = stub.set_retention_policy(request.clone()).await;
    client
        .set_retention_policy(scope, Some(unlimited))
        .await
        .unwrap();
    // The copy that the caller had first sent to gateway 2.
    _ = late_stub.set_retention_policy(request).await;
    let policy = client.get_retention_policy(scope).await.unwrap();
    assert_eq!(policy, Some((scope, short)), "{FIXED_MESSAGE}");
}
