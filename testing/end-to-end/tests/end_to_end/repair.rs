//! Repair of corrupt blocks, of dead nodes, and of a timeline whose log is lost.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::protocol::{
    Alarm, Append, Candidacy, Elected, Hello, ReplyBody, Request, RequestBody, Response,
    SessionRole,
};
use walbroker_core::{Lsn, NodeId, TimelineId, WriterId};
use walbroker_harness::store_service::{RequestMethod, StoreService, StoreServiceSettings};
use walbroker_local_cluster::NodeName;
use walbroker_proto::Identity;
use walbroker_proto::log::open_session;
use walbroker_remote_store::keys::SEGMENTS_PREFIX;

use crate::support::{TIMEOUT, TestCluster, create_timelines, expect_failure, wait_until};

const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };
const NODE: NodeId = NodeId(1);

/// Commits `content` to [`TIMELINE`] on all three nodes. No consumer lets them trim it.
async fn start_with_content(content: &[u8]) -> (TestCluster, Client) {
    let cluster = TestCluster::start(|settings| settings.use_tls = true).await;
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(NodeId(5000))),
        ..TimelineRequest::new(TIMELINE)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let writer = client.open_writer(TIMELINE).await.unwrap();
    let end_lsn = writer.append(content.to_vec()).await.unwrap();
    for node in [1, 2, 3].map(NodeId) {
        wait_until("the replica has the commit", async || {
            let state = client.get_reader().get_replica_state(node, TIMELINE).await;
            state.is_ok_and(|state| state.progress.commit_lsn == end_lsn)
        })
        .await;
    }
    (cluster, client)
}

async fn fetch_metric(cluster: &TestCluster, node: NodeId, name: &str) -> f64 {
    let name = format!("walbroker_log_node_{name}");
    let node = cluster.get_node(NodeName::LogNode(node));
    node.fetch_metric(&name).await.unwrap()
}

fn corrupt_block(cluster: &TestCluster, content: &[u8]) {
    corrupt_bytes(cluster, content, 1);
}

/// Inverts `byte_count` bytes near offset 200,000 of `content` on the disk of [`NODE`].
fn corrupt_bytes(cluster: &TestCluster, content: &[u8], byte_count: usize) {
    // A running node can move the bytes to a new file during a scan, which then misses them.
    assert!((0..3).any(|_| corrupt_listed_files(cluster, content, byte_count) > 0));
}

/// Returns the number of files that had the bytes.
fn corrupt_listed_files(cluster: &TestCluster, content: &[u8], byte_count: usize) -> usize {
    let name = NodeName::LogNode(NODE);
    let mut damaged_count = 0;
    for entry in std::fs::read_dir(&cluster.get_node(name).data_directory).unwrap() {
        let path = entry.unwrap().path();
        let data = std::fs::read(&path).unwrap_or_default();
        let is_match = |window: &[u8]| {
            [200_000, 200_016]
                .iter()
                .any(|&it| content[it..].starts_with(window))
        };
        if let Some(offset) = data.windows(16).position(is_match) {
            let file = std::fs::File::options().write(true).open(&path).unwrap();
            let inverted = Vec::from_iter(data[offset..].iter().take(byte_count).map(|it| !it));
            file.write_all_at(&inverted, offset as u64).unwrap();
            file.sync_all().unwrap();
            damaged_count += 1;
        }
    }
    damaged_count
}

async fn wait_for_content(client: &Client, content: &[u8]) {
    wait_until("the replica serves its whole log", async || {
        let reader = client.get_reader();
        let reply = reader.read_replica(NODE, TIMELINE, Lsn(0), u64::MAX).await;
        reply.is_ok_and(|reply| {
            assert!(
                content.starts_with(&reply.data),
                "the replica served a wrong byte"
            );
            reply.data.len() == content.len()
        })
    })
    .await;
}

#[tokio::test]
async fn start_counts_corruption_but_no_reboot_or_empty_disk() {
    let content: Vec<u8> = (0..500_000).map(|_| rand::random()).collect();
    let (mut cluster, _client) = start_with_content(&content).await;
    let name = NodeName::LogNode(NODE);
    let check_start = async |cluster: &mut TestCluster, expected_count: f64| {
        cluster.start_node(name).await.unwrap();
        assert_eq!(
            fetch_metric(cluster, NODE, "corruptions_total").await,
            expected_count
        );
        let timestamp = fetch_metric(cluster, NODE, "last_corruption_timestamp_seconds").await;
        assert_eq!(timestamp > 0.0, expected_count > 0.0);
    };
    cluster.get_node_mut(name).kill_process().unwrap();
    corrupt_block(&cluster, &content);
    check_start(&mut cluster, 1.0).await;
    crate::recovery::cut_power(&mut cluster, NODE);
    check_start(&mut cluster, 0.0).await;
    cluster.get_node_mut(name).kill_process().unwrap();
    cluster.get_node_mut(name).wipe_disk().unwrap();
    check_start(&mut cluster, 0.0).await;
}

#[tokio::test]
async fn corrupt_block_is_repaired_from_a_peer_without_a_new_generation() {
    let content: Vec<u8> = (0..500_000).map(|_| rand::random()).collect();
    let (mut cluster, client) = start_with_content(&content).await;
    // The restart empties the node's cache.
    let name = NodeName::LogNode(NODE);
    cluster.stop_node(name).await.unwrap();
    cluster.start_node(name).await.unwrap();
    // The node may be copying the block to a run, which then replaces the damaged copy.
    wait_until("a repair is counted", async || {
        corrupt_block(&cluster, &content);
        wait_until("the replica serves its log again", async || {
            let reader = client.get_reader();
            let reply = reader.read_replica(NODE, TIMELINE, Lsn(0), u64::MAX).await;
            reply.is_ok_and(|reply| {
                assert!(reply.data == content, "the replica served a wrong byte");
                true
            })
        })
        .await;
        let count = wait_until("the repair is counted", async || {
            fetch_metric(&cluster, NODE, "block_repairs_total").await > 0.0
        });
        let timeout = std::time::Duration::from_secs(10);
        tokio::time::timeout(timeout, count).await.is_ok()
    })
    .await;
    assert_eq!(fetch_metric(&cluster, NODE, "corruptions_total").await, 0.0);
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    assert_eq!(catalog.get_node(NODE).unwrap().generation.0, 1);
}

#[tokio::test]
async fn corruption_that_a_start_finds_is_counted() {
    let (mut cluster, _client) = start_with_content(&[7; 100]).await;
    let name = NodeName::LogNode(NODE);
    assert_eq!(fetch_metric(&cluster, NODE, "corruptions_total").await, 0.0);
    cluster.stop_node(name).await.unwrap();
    let path = cluster.get_node(name).data_directory.join("manifest");
    let mut content = std::fs::read(&path).unwrap();
    *content.last_mut().unwrap() ^= 1;
    std::fs::write(path, content).unwrap();
    cluster.start_node(name).await.unwrap();
    assert_eq!(fetch_metric(&cluster, NODE, "corruptions_total").await, 1.0);
}

#[tokio::test]
async fn corrupt_block_that_a_peer_has_committed_is_repaired_before_its_comparison() {
    let content: Vec<u8> = (0..500_000).map(|_| rand::random()).collect();
    let (mut cluster, client) = start_with_content(&content[..100]).await;
    let (name, peers) = (NodeName::LogNode(NODE), [2, 3].map(NodeId));
    let (reader, end_lsn) = (client.get_reader(), Lsn(content.len() as u64));
    let writer = client.open_writer(TIMELINE).await.unwrap();
    // With one peer down, this commit proves that `NODE` follows the writer.
    cluster
        .stop_node(NodeName::LogNode(peers[0]))
        .await
        .unwrap();
    writer.append(content[100..200].to_vec()).await.unwrap();
    cluster
        .get_node_mut(NodeName::LogNode(peers[1]))
        .kill_process()
        .unwrap();
    // `NODE` stores the append without a peer's checksum, and is paused while its peers commit it.
    let (result, ()) = tokio::join!(writer.append(content[200..].to_vec()), async {
        wait_until("the replica has flushed the append", async || {
            let state = reader.get_replica_state(NODE, TIMELINE).await;
            state.is_ok_and(|state| state.progress.flush_lsn == end_lsn)
        })
        .await;
        // Until then, the node would serve the bytes from its cache.
        tokio::time::sleep(3 * walbroker_core::timeouts::CACHE_DURATION).await;
        cluster.get_node_mut(name).pause_process().unwrap();
        cluster.start_nodes().await.unwrap();
    });
    assert_eq!(result.unwrap(), end_lsn);
    for peer in peers {
        wait_until("the peer has the commit", async || {
            let state = reader.get_replica_state(peer, TIMELINE).await;
            state.is_ok_and(|state| state.progress.commit_lsn == end_lsn)
        })
        .await;
    }
    corrupt_block(&cluster, &content);
    cluster.get_node_mut(name).resume_process().unwrap();

    wait_for_content(&client, &content).await;
    wait_until("the repair is counted", async || {
        assert_eq!(fetch_metric(&cluster, NODE, "corruptions_total").await, 0.0);
        fetch_metric(&cluster, NODE, "block_repairs_total").await > 0.0
    })
    .await;
}

/// Corrupts `byte_count` bytes that only the writer knows to be committed, beside a dead node.
/// Returns whether [`NODE`] repairs and serves them, instead of reopening its disk.
async fn repair_unreported_block(byte_count: usize) -> bool {
    let content: Vec<u8> = (0..500_000).map(|_| rand::random()).collect();
    let (mut cluster, client) = start_with_content(&content[..100]).await;
    let [name, peer, dead] = [NODE, NodeId(2), NodeId(3)].map(NodeName::LogNode);
    let (reader, end_lsn) = (client.get_reader(), Lsn(content.len() as u64));
    let writer = client.open_writer(TIMELINE).await.unwrap();
    cluster.stop_node(dead).await.unwrap();
    writer.append(content[100..200].to_vec()).await.unwrap();
    // Each of the two stores the append while the other is paused, so neither learns of the other's copy.
    cluster.get_node_mut(peer).pause_process().unwrap();
    let (result, ()) = tokio::join!(writer.append(content[200..].to_vec()), async {
        wait_until("the replica has flushed the append", async || {
            let state = reader.get_replica_state(NODE, TIMELINE).await;
            state.is_ok_and(|state| state.progress.flush_lsn == end_lsn)
        })
        .await;
        tokio::time::sleep(3 * walbroker_core::timeouts::CACHE_DURATION).await;
        cluster.get_node_mut(name).pause_process().unwrap();
        // The restart drops what waits in its socket.
        cluster.get_node_mut(peer).kill_process().unwrap();
        cluster.start_node(peer).await.unwrap();
    });
    assert_eq!(result.unwrap(), end_lsn);
    corrupt_bytes(&cluster, &content, byte_count);
    cluster.get_node_mut(name).resume_process().unwrap();

    let has_reopened = async || fetch_metric(&cluster, NODE, "corruptions_total").await > 0.0;
    wait_until("the repair has ended", async || {
        has_reopened().await || fetch_metric(&cluster, NODE, "block_repairs_total").await > 0.0
    })
    .await;
    if has_reopened().await {
        return false;
    }
    wait_for_content(&client, &content).await;
    true
}

#[tokio::test]
async fn unreported_block_is_repaired_by_its_checksum_beside_a_dead_node() {
    assert!(repair_unreported_block(1).await);
}

#[tokio::test]
async fn unreported_block_without_its_checksum_is_repaired_beside_a_dead_node() {
    assert!(repair_unreported_block(4096).await);
}

#[tokio::test]
async fn dead_node_is_replaced_once_a_node_can_take_its_replicas() {
    let mut cluster = TestCluster::start(|settings| {
        settings.use_tls = true;
        settings.log_node_arguments = vec!["--replacement-timeout=1s".to_owned()];
    })
    .await;
    let client = cluster.connect_client().await;
    let specs = create_timelines(&client, 5, 1 << 20).await;
    for spec in &specs {
        let writer = client.open_writer(spec.id).await.unwrap();
        writer.append(spec.id.to_string()).await.unwrap();
    }
    let (dead, spare) = (NodeId(3), NodeId(4));
    let dead_node = cluster.get_node_mut(NodeName::LogNode(dead));
    dead_node.kill_process().unwrap();
    wait_until("the alert's metric is set", async || {
        fetch_metric(&cluster, NODE, "replacement_blocked").await == 1.0
    })
    .await;
    wait_until("status names the cause", async || {
        let status = cluster.run_command(&["status"]).await;
        status.contains("silent log nodes (3) have 5 replicas, which cannot be replaced")
    })
    .await;

    cluster
        .add_node(NodeName::LogNode(spare), "rack-3")
        .unwrap();
    cluster.start_node(NodeName::LogNode(spare)).await.unwrap();
    wait_until("the dead node has no replica", async || {
        let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
        catalog.get_replica_count(dead) == 0
    })
    .await;
    for spec in &specs {
        wait_until("the new replica has the log", async || {
            let reply = client
                .get_reader()
                .read_replica(spare, spec.id, Lsn(0), 99)
                .await;
            reply.is_ok_and(|reply| reply.data == spec.id.to_string())
        })
        .await;
    }
}

/// To the survivor, this is a real loss of two disks that held a commit which it had only heard of.
#[tokio::test]
async fn known_issue_loss_of_an_announced_commit_stops_the_timeline_until_it_is_repaired() {
    let (mut cluster, client) = start_with_content(b"record").await;
    let reader = client.get_reader();
    let state = reader.get_replica_state(NODE, TIMELINE).await.unwrap();
    let address = cluster
        .get_node(NodeName::LogNode(NODE))
        .address
        .to_string();
    let channel = (client.get_transport()).create_lazy_channel(&address, Identity::LogNode(NODE));
    let hello = Hello {
        cluster: client.get_catalog_client().get_catalog().get_cluster_id(),
        target: NODE,
        role: SessionRole::Client { tenant: None },
        heartbeat_interval: TIMEOUT,
        permits_idling: false,
    };
    let (requests, mut responses) = open_session(channel.unwrap(), hello).await.unwrap();
    let mut exchange_requests = async |bodies: Vec<_>, is_expected: fn(&ReplyBody) -> bool| {
        let timeline = TIMELINE;
        let batch = bodies.into_iter().map(|body| Request { timeline, body });
        requests.send_batch(batch.collect()).unwrap();
        let is_reply =
            |it: &Response| matches!(it, Response::Reply { body, .. } if is_expected(body));
        while !responses.next_batch().await.unwrap().iter().any(is_reply) {}
    };
    let (membership_version, term) = (state.membership_version, state.promise.term.next());
    let elected = RequestBody::Elected(Box::new(Elected {
        membership_version,
        writer: WriterId(1),
        candidacy: Candidacy::Open,
        history: state.history.start_term(term, state.progress.flush_lsn),
    }));
    exchange_requests(vec![elected], |body| match body {
        ReplyBody::Flushed(_) => true,
        _ => panic!("the election has failed: {body:?}"),
    })
    .await;
    let lost_nodes = [2, 3].map(|id| NodeName::LogNode(NodeId(id)));
    for name in lost_nodes {
        cluster.get_node_mut(name).kill_process().unwrap();
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    let announcement = RequestBody::Append(Append {
        membership_version,
        term,
        lsn: Lsn(100),
        commit_lsn: Lsn(100),
        data: Default::default(),
    });
    let bodies = vec![announcement, RequestBody::GetState];
    exchange_requests(bodies, |body| matches!(body, ReplyBody::State(_))).await;
    for name in lost_nodes {
        cluster.start_node(name).await.unwrap();
    }
    wait_until("a rebuilt replica raises the alarm", async || {
        let state = reader.get_replica_state(NodeId(2), TIMELINE).await;
        state.is_ok_and(|it| it.alarm == Some(Alarm::LogLost) && !it.progress.is_verified)
    })
    .await;

    let id = TIMELINE.to_string();
    let repair = ["timeline", "repair", &id];
    for (flags, expected) in [
        (&["--end-lsn=6"][..], "external consumer 5000"),
        (&["--end-lsn=6", "--consumer-lsn=7"], "up to LSN 7"),
        (&["--end-lsn=5", "--consumer-lsn=6"], "add --end-lsn 6"),
    ] {
        expect_failure(cluster.build_command(&[&repair, flags].concat()), expected).await;
    }
    let flags = ["--end-lsn=6", "--consumer-lsn=6"];
    cluster.run_command(&[&repair[..], &flags].concat()).await;
    let writer = client.open_writer(TIMELINE).await.unwrap();
    let end_lsn = writer.append("s").await.unwrap();
    let data = reader.read_range(TIMELINE, Lsn(0)..end_lsn).await.unwrap();
    assert_eq!(data, "records");
}

/// Returns the bytes that the process or thread in `directory` has read, except with `recv`.
fn read_input_counter(directory: &Path) -> u64 {
    let text = std::fs::read_to_string(directory.join("io")).unwrap();
    text.split_whitespace().nth(1).unwrap().parse().unwrap()
}

/// Returns the bytes that `node` has read from files, and the part of its merge thread. That depends on
/// whether reclamation or trimming comes first.
fn count_read_bytes(cluster: &TestCluster, node: NodeId) -> [u64; 2] {
    let pid = cluster.get_node(NodeName::LogNode(node)).get_pid().unwrap();
    let process = PathBuf::from(format!("/proc/{pid}"));
    let threads = std::fs::read_dir(process.join("task")).unwrap();
    let merge_thread = threads.map(|entry| entry.unwrap().path()).find(|thread| {
        std::fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == "log-merge")
    });
    let background_bytes = read_input_counter(&merge_thread.unwrap());
    [read_input_counter(&process), background_bytes]
}

#[tokio::test]
async fn only_the_uploader_reads_a_segment_from_its_disk() {
    const LOG_BYTES: u64 = 48 << 20;
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let cluster = TestCluster::start(|settings| {
        (settings.store, settings.page_server_count) = (Some(store.get_store_settings("log")), 0);
        // The bodies of the PUTs must count the bytes that were read for them.
        (settings.log_node_arguments).push("--skip-segment-compression".into());
    })
    .await;
    let client = cluster.connect_client().await;
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(TIMELINE)
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let nodes = [1, 2, 3].map(NodeId);
    let writer = client.open_writer(TIMELINE).await.unwrap();
    let count_foreground_bytes = || -> u64 {
        let counts = nodes.map(|node| count_read_bytes(&cluster, node));
        counts
            .iter()
            .map(|[all, background]| all - background)
            .sum()
    };
    let initial_bytes = count_foreground_bytes();
    for lsn in (1..=LOG_BYTES >> 16).map(|count| Lsn(count << 16)) {
        writer.append(vec![7; 1 << 16]).await.unwrap();
        // A replica that fell behind would make a peer read its disk.
        for node in nodes.into_iter().filter(|_| lsn.0 % (4 << 20) == 0) {
            wait_until("the replica has the bytes", async || {
                let state = client.get_reader().get_replica_state(node, TIMELINE).await;
                state.is_ok_and(|state| state.progress.flush_lsn == lsn)
            })
            .await;
        }
    }
    for node in nodes {
        wait_until("the replica has trimmed the log", async || {
            let state = client.get_reader().get_replica_state(node, TIMELINE).await;
            state.is_ok_and(|state| state.progress.start_lsn == Lsn(LOG_BYTES))
        })
        .await;
    }
    let read_bytes = count_foreground_bytes() - initial_bytes;
    // If the lease moves, another node can upload a segment again.
    let mut uploads = store.take_records();
    uploads.retain(|record| {
        record.method == RequestMethod::Put && record.key.contains(SEGMENTS_PREFIX)
    });
    let uploaded_bytes: u64 = uploads.iter().map(|record| record.byte_count).sum();
    assert!(
        (LOG_BYTES..uploaded_bytes + LOG_BYTES / 2).contains(&read_bytes),
        "the nodes have read {read_bytes} bytes, and uploaded {uploaded_bytes}"
    );
}
