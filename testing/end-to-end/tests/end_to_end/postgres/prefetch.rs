//! What `restore-wal` keeps between its runs. These tests need no PostgreSQL.

use std::fs;
use std::os::unix::fs::MetadataExt;

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::{Client, TimelineWriter};
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::fixture::WAL_WRITER;
use super::fixture::{SEGMENT_BYTES, format_file_name};
use crate::support::{TestCluster, wait_until};

const TIMELINE: TimelineId = TimelineId {
    high: 77,
    low: 1 << 32,
};
const SEGMENT_LENGTH: usize = SEGMENT_BYTES as usize;

/// Starts a cluster whose directory passes for a data directory, and commits `log`.
async fn start_cluster(log: &[u8]) -> (TestCluster, Client, TimelineWriter) {
    let cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    let (client, directory) = (cluster.connect_client().await, cluster.get_directory());
    for name in ["global", "pg_wal"] {
        fs::create_dir(directory.join(name)).unwrap();
    }
    fs::write(
        directory.join("global/pg_control"),
        TIMELINE.high.to_ne_bytes(),
    )
    .unwrap();
    let request = TimelineRequest {
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(TIMELINE)
    };
    client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap();
    let writer = client.open_writer_as(TIMELINE, WAL_WRITER).await.unwrap();
    for chunk in log.chunks(SEGMENT_LENGTH) {
        writer.append(chunk.to_vec()).await.unwrap();
    }
    (cluster, client, writer)
}

/// Restores a segment as PostgreSQL does, and returns its content and inode.
async fn restore_segment(cluster: &TestCluster, index: usize, flag: &str) -> (Vec<u8>, u64) {
    let (timeline, name) = (TIMELINE.to_string(), format_file_name(index as u64));
    let (directory, output) = (cluster.get_directory(), "pg_wal/RECOVERYXLOG");
    cluster
        .run_command(&["postgres", "restore-wal", &timeline, &name, output, flag])
        .await;
    let path = directory.join("pg_wal").join(name);
    _ = fs::remove_file(&path);
    fs::rename(directory.join(output), &path).unwrap();
    (fs::read(&path).unwrap(), fs::metadata(path).unwrap().ino())
}

fn generate_log(byte_count: usize) -> Vec<u8> {
    let mut log = vec![0; byte_count];
    rand::fill(&mut log[..]);
    log
}

#[tokio::test]
async fn complete_segments_are_prefetched_from_the_store_and_from_trimmed_replicas() {
    let log = generate_log(12 * SEGMENT_LENGTH + 1000);
    for uses_nodes in [false, true] {
        let (cluster, client, _writer) = start_cluster(&log).await;
        for node in [1, 2, 3].map(NodeId) {
            wait_until("the replica is trimmed", async || {
                let state = client.get_reader().get_replica_state(node, TIMELINE).await;
                state.is_ok_and(|state| state.progress.start_lsn == Lsn(12 * SEGMENT_BYTES))
            })
            .await;
        }
        let flag = match uses_nodes {
            true => format!("--nodes={}", cluster.get_log_node_addresses().join(",")),
            false => "--timeout=60s".to_owned(),
        };
        let find_inode = |index: usize| {
            let mut entries = fs::read_dir(cluster.get_directory().join("base/pgsql_tmp")).ok()?;
            let path = entries
                .next()?
                .ok()?
                .path()
                .join(format_file_name(index as u64));
            Some(fs::metadata(path).ok()?.ino())
        };
        let mut expected_inode = None;
        for (index, expected) in log.chunks(SEGMENT_LENGTH).enumerate() {
            let (content, inode) = restore_segment(&cluster, index, &flag).await;
            assert!(content.starts_with(expected), "segment {index}");
            assert!(expected_inode.is_none_or(|expected| inode == expected));
            if index < 11 {
                wait_until("the next segment is prefetched", async || {
                    find_inode(index + 1).is_some()
                })
                .await;
            }
            expected_inode = find_inode(index + 1);
            assert_eq!(find_inode(12), None);
        }
    }
}

#[tokio::test]
async fn incomplete_segment_is_rewritten_only_if_it_has_changed() {
    let log = generate_log(SEGMENT_LENGTH);
    let (cluster, _client, writer) = start_cluster(&log[..1000]).await;
    let expect_prefix = async |byte_count: usize| {
        let (content, inode) = restore_segment(&cluster, 0, "--timeout=60s").await;
        let mut expected = log[..byte_count].to_vec();
        expected.resize(SEGMENT_LENGTH, 0);
        assert!(content == expected, "byte_count {byte_count}");
        inode
    };
    assert_eq!(expect_prefix(1000).await, expect_prefix(1000).await);
    writer.append(log[1000..2000].to_vec()).await.unwrap();
    expect_prefix(2000).await;
    let local_path = cluster
        .get_directory()
        .join("pg_wal")
        .join(format_file_name(0));
    fs::write(local_path, generate_log(SEGMENT_LENGTH)).unwrap();
    expect_prefix(2000).await;
    writer.append(log[2000..].to_vec()).await.unwrap();
    expect_prefix(SEGMENT_LENGTH).await;
}
