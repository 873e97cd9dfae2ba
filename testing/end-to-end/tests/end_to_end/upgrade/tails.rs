//! Nodes are upgraded, rolled back and upgraded again while their disks are full of incomplete segments.

use walbroker_client::{Client, TimelineWriter};
use walbroker_core::Lsn;

use super::*;

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const TIMELINE_COUNT: usize = 20;
/// Each round adds 20 MiB to disks of 32 MiB.
const ROUND_BYTES: usize = 1 << 20;
const CHUNK_BYTES: usize = 128 << 10;

struct Log {
    timeline: TimelineId,
    writer: TimelineWriter,
    content: Vec<u8>,
}

/// Fails if an append is refused.
async fn append_round(logs: &mut [Log]) {
    let appends = logs.iter_mut().map(async |log| {
        for _ in 0..ROUND_BYTES / CHUNK_BYTES {
            let mut data = vec![0; CHUNK_BYTES];
            rand::fill(&mut data[..]);
            log.content.extend(&data);
            log.writer.append(data).await.unwrap();
        }
    });
    futures::future::join_all(appends).await;
}

async fn verify_replica(client: &Client, node: NodeId, logs: &[Log]) {
    for log in logs {
        let mut offset = 0;
        wait_until("the replica serves its whole log", async || {
            let reader = client.get_reader();
            while let Ok(reply) = reader
                .read_replica(node, log.timeline, Lsn(offset as u64), u64::MAX)
                .await
                && !reply.data.is_empty()
            {
                assert!(log.content[offset..].starts_with(&reply.data));
                offset += reply.data.len();
            }
            offset == log.content.len()
        })
        .await;
    }
}

/// Omits the staging files of killed nodes, which are no objects and are removed much later.
fn count_bytes(directory: &Path) -> u64 {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries
        .filter(|entry| !entry.file_name().to_string_lossy().contains('#'))
        .filter_map(|entry| entry.metadata().ok())
        .filter(|metadata| metadata.is_file());
    files.map(|metadata| metadata.len()).sum()
}

#[tokio::test]
#[ignore = "needs the previous release"]
async fn tail_objects_become_partial_segments_in_an_upgrade_under_disk_pressure() {
    let _permit = acquire_cluster_permit().await;
    let mut fixture = Fixture::start().await;
    for name in NODES.map(NodeName::LogNode) {
        let node = fixture.cluster.get_node_mut(name);
        node.arguments.push("--disk-budget=32MiB".into());
        fixture.restart_node(name, get_previous_binary()).await;
    }
    let (client, mut logs) = (fixture.cluster.connect_client().await, Vec::new());
    for _ in 0..TIMELINE_COUNT {
        let output = fixture
            .run_previous_client(&["timeline", "create", "--no-consumer"])
            .await;
        let timeline = output.trim().parse().unwrap();
        logs.push(Log {
            timeline,
            writer: client.open_writer(timeline).await.unwrap(),
            content: Vec::new(),
        });
    }
    let store = PathBuf::from(fixture.cluster.get_store_settings().store.unwrap());
    append_round(&mut logs).await;
    append_round(&mut logs).await;
    assert!(count_bytes(&store.join("tails")) > 3 * (8 << 20));

    // The first node relies on partial segments when it returns to the previous release.
    let (first, previous_binary) = (NODES[0], get_previous_binary());
    let steps = [(first, Path::new(BINARY)), (first, &previous_binary)];
    for (node, binary) in steps
        .into_iter()
        .chain(NODES.map(|node| (node, Path::new(BINARY))))
    {
        fixture.restart_node(NodeName::LogNode(node), binary).await;
        append_round(&mut logs).await;
        verify_replica(&client, node, &logs).await;
    }
    fixture.cluster.run_command(&["store", "verify"]).await;

    for name in NODES.map(NodeName::LogNode) {
        let node = fixture.cluster.get_node_mut(name);
        node.arguments.push("--archive-after=2s".into());
    }
    fixture.restart_nodes(BINARY).await;
    fixture.cluster.run_command(&["cluster", "upgrade"]).await;
    append_round(&mut logs).await;
    wait_until("the tail objects are deleted", async || {
        count_bytes(&store.join("tails")) == 0
    })
    .await;
    fixture.restart_nodes(BINARY).await;
    for node in NODES {
        verify_replica(&client, node, &logs).await;
    }
    fixture.cluster.run_command(&["store", "verify"]).await;
    let log_bytes = (TIMELINE_COUNT * logs[0].content.len()) as u64;
    let stored_bytes = count_bytes(&store.join("segments"));
    println!("{stored_bytes} bytes of partial segments for {log_bytes} bytes of logs");
    assert!(
        (log_bytes..2 * log_bytes).contains(&stored_bytes),
        "{stored_bytes}"
    );
}
