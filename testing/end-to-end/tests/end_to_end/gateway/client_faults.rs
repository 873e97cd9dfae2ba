//! One table of faults, through which the Rust, Python and Node clients must write and read.

use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use walbroker_core::Lsn;
use walbroker_harness::faults::{LinkConditions, Network};

use super::language_clients::{get_repository_path, get_tls_directory};
use super::proxy::Proxy;
use super::*;
use crate::support::{expect_success, wait_until};

const FIRST_GATEWAY: NodeName = NodeName::Gateway(NodeId(1));
const SECOND_GATEWAY: NodeName = NodeName::Gateway(NodeId(2));
/// A message of 1 MiB then takes longer than any client's first ping timeout.
const SLOW_LINK_DELAY: Duration = Duration::from_millis(6);

/// Each script appends its standard input at once, and prints the log.
const PYTHON_SCRIPT: &str = "
import sys, walbroker
gateways, timeline, tls_directory = sys.argv[1:]
with walbroker.Client(gateways.split(','), tls_directory, timeout=90) as client:
    client.open_writer(timeline).append(sys.stdin.buffer.read())
    sys.stdout.buffer.writelines(chunk.data for chunk in client.read(timeline))
";
const NODE_SCRIPT: &str = "
import { buffer } from 'node:stream/consumers';
import { Client } from './client.js';
const [gateways, timeline, tlsDirectory] = process.argv.slice(1);
const client = new Client(gateways.split(','), { tlsDirectory, timeoutMs: 90_000 });
const writer = await client.openWriter(timeline);
await writer.append(await buffer(process.stdin));
let lsn = 0;
for await (const data of client.subscribe(timeline, 0n)) {
  process.stdout.write(data);
  if ((lsn += data.length) >= writer.endLsn) break;
}
client.close();
";

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ClientKind {
    Rust,
    Python,
    Node,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// The first of two addresses has a gateway that reaches one log node.
    NoQuorum,
    /// Behind one address, the first connection gets a gateway that reaches no log node.
    UnreadyGateway,
    SlowLink,
}

/// Restarts gateway 1 behind a network, and returns a function that cuts it off from log nodes.
async fn prepare_partition(cluster: &mut TestCluster) -> impl FnMut(&[u32]) + use<> {
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let addresses = cluster.get_log_node_addresses().into_iter();
    let add_node = |address: String| network.add_endpoint(&[address.parse().unwrap()]).unwrap();
    let nodes = Vec::from_iter(addresses.map(add_node));
    let gateway = network.add_endpoint(&[]).unwrap();
    let node = cluster.get_node_mut(FIRST_GATEWAY);
    node.kill_process().unwrap();
    node.environment.extend(network.get_environment(gateway));
    cluster.start_node(FIRST_GATEWAY).await.unwrap();
    move |node_ids| {
        let nodes = Vec::from_iter(node_ids.iter().map(|&id| nodes[id as usize - 1]));
        let cut = LinkConditions {
            is_cut: true,
            ..LinkConditions::default()
        };
        network.set_conditions(&[gateway], &nodes, cut).unwrap();
        network.set_conditions(&nodes, &[gateway], cut).unwrap();
    }
}

/// Appends 1 MiB to `timeline` through `addresses`, and reads it back.
async fn check_round_trip(
    kind: ClientKind,
    cluster: &TestCluster,
    timeline: &str,
    addresses: &[String],
) {
    let data = "abcdefg\n".repeat(1 << 17);
    let (interpreter, arguments): (_, &[_]) = match kind {
        ClientKind::Python => ("python", &["-c", PYTHON_SCRIPT]),
        ClientKind::Node => ("node", &["--input-type=module", "-e", NODE_SCRIPT]),
        ClientKind::Rust => {
            let transport = cluster.create_transport_settings(WRITER).unwrap();
            let client = GatewayClient::new(addresses, &transport, TIMEOUT).unwrap();
            let timeline = timeline.parse().unwrap();
            let writer = client.open_writer(timeline).await.unwrap();
            writer.append(data.clone()).await.unwrap();
            let chunks = client.stream_range(timeline, None, None);
            let log = chunks.map_ok(|(_, data)| data.to_vec()).try_concat().await;
            return assert!(log.unwrap() == data.as_bytes());
        }
    };
    let mut command = Command::new(interpreter);
    command
        .current_dir(get_repository_path("examples/node"))
        .args(arguments)
        .args([&addresses.join(","), timeline])
        .arg(get_tls_directory(cluster, WRITER));
    assert!(expect_success(command, data.as_bytes()).await == data.as_bytes());
}

pub(super) async fn check_faults(kind: ClientKind) {
    for fault in [Fault::NoQuorum, Fault::UnreadyGateway, Fault::SlowLink] {
        check_fault(kind, fault).await;
    }
}

async fn check_fault(kind: ClientKind, fault: Fault) {
    eprintln!("{kind:?} with {fault:?}");
    let mut cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let mut cut_links = prepare_partition(&mut cluster).await;
    match fault {
        Fault::NoQuorum => {
            cut_links(&[2, 3]);
            check_round_trip(kind, &cluster, &timeline, &cluster.get_gateway_addresses()).await;
        }
        Fault::UnreadyGateway => {
            cut_links(&[1, 2, 3]);
            let proxy = Proxy::start(&cluster, Duration::ZERO).await;
            let addresses = [proxy.address.to_string()];
            let switch_gateway = async {
                let is_connected = async || proxy.connection_count.load(Relaxed) > 0;
                wait_until("the client has connected", is_connected).await;
                *proxy.target_address.lock().unwrap() = cluster.get_node(SECOND_GATEWAY).address;
            };
            let round_trip = check_round_trip(kind, &cluster, &timeline, &addresses);
            tokio::join!(round_trip, switch_gateway);
        }
        Fault::SlowLink => {
            let proxy = Proxy::start(&cluster, SLOW_LINK_DELAY).await;
            check_round_trip(kind, &cluster, &timeline, &[proxy.address.to_string()]).await;
        }
    }
}

#[tokio::test]
async fn rust_client_passes_the_fault_table() {
    check_faults(ClientKind::Rust).await;
}

/// The message takes longer than the longest ping timeout and the search for another gateway together.
#[tokio::test]
async fn rust_client_counts_the_bytes_of_a_slow_message_as_answers() {
    let cluster = start_cluster().await;
    let timeline = create_timeline(&cluster).await;
    let proxy = Proxy::start(&cluster, 2 * SLOW_LINK_DELAY).await;
    let addresses = [proxy.address.to_string()];
    check_round_trip(ClientKind::Rust, &cluster, &timeline, &addresses).await;
}

/// Only the client's comparison can move it, because the gateway never reports a failure.
#[tokio::test]
async fn rust_client_leaves_a_gateway_without_a_quorum_before_its_timeout() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.page_server_count, settings.gateway_count) = (0, 2);
        settings.gateway_arguments.push("--timeout=1h".to_owned());
    })
    .await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let mut cut_links = prepare_partition(&mut cluster).await;
    let [writing_client, reading_client, opening_client] =
        [(); 3].map(|()| create_client(&cluster, WRITER));
    let writer = writing_client.open_writer(timeline).await.unwrap();
    writer.append("a").await.unwrap();
    cut_links(&[2, 3]);
    assert_eq!(writer.append("b").await.unwrap(), Lsn(2));
    let mut chunks = reading_client.stream_range(timeline, None, None);
    let chunk = tokio::time::timeout(TIMEOUT, chunks.next()).await.unwrap();
    assert_eq!(chunk.unwrap().unwrap(), (Lsn(0), "ab".into()));
    let writer = opening_client.open_writer(timeline).await.unwrap();
    assert_eq!(writer.get_commit_lsn(), Lsn(2));
}

/// Gateway 1 reaches a log node that is no replica, so it does not count as isolated.
#[tokio::test]
async fn rust_subscription_leaves_a_gateway_without_a_quorum() {
    let mut cluster = TestCluster::start(|settings| {
        (settings.page_server_count, settings.gateway_count) = (0, 2);
        settings.log_node_count = 4;
    })
    .await;
    let timeline = create_timeline(&cluster).await.parse().unwrap();
    let mut cut_links = prepare_partition(&mut cluster).await;
    let client = cluster.connect_client().await;
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append("a").await.unwrap();
    let mut chunks = create_client(&cluster, WRITER).follow_timeline(timeline, Some(Lsn(0)));
    assert_eq!(chunks.next().await.unwrap().unwrap().1, "a");
    let spec = client.find_timeline(timeline).await.unwrap();
    cut_links(&spec.membership.members.map(|node| node.0));
    writer.append("b").await.unwrap();
    let chunk = tokio::time::timeout(TIMEOUT, chunks.next()).await.unwrap();
    assert_eq!(chunk.unwrap().unwrap(), (Lsn(1), "b".into()));
}
