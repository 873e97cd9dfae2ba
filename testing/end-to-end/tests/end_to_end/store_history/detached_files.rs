//! The files in `detached/` of a disk that version 0.5.0 has used.

use walbroker_catalog::ConsumerSpec;

use super::recovery::*;
use super::*;

/// That release has detached the first segment of timeline 1 there, at catalog version 9.
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/detached-0.5.0");
const FIXTURE_VERSION: u64 = 9;

/// Returns a stopped cluster whose first node has the files, their directory, the log, and the path
/// of its trimmed segment.
async fn create_cluster_with_files() -> (TestCluster, PathBuf, Log, PathBuf) {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    while catalog.get_catalog().get_version().0 < FIXTURE_VERSION {
        create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    }
    let log = Log {
        timeline: request.id,
        content: Vec::from_iter((0..=SEGMENT_BYTES).map(|index| (index % 251) as u8)),
    };
    let writer = client.open_writer(log.timeline).await.unwrap();
    writer.append(log.content.clone()).await.unwrap();
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    let directory = cluster
        .get_node(LOG_NODES[0])
        .data_directory
        .join("detached");
    snapshot_directory(FIXTURE_DIRECTORY.as_ref(), &directory).unwrap();
    let segment_path = store.join(format_segment_key(log.timeline, SegmentIndex(0)));
    (cluster, directory, log, segment_path)
}

#[tokio::test]
async fn files_stay_beside_a_different_object_and_then_replace_it() {
    let (mut cluster, directory, log, segment_path) = create_cluster_with_files().await;
    std::fs::remove_file(&segment_path).unwrap();
    let store = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    let data = vec![0; SEGMENT_BYTES as usize].into();
    store
        .upload_segment(log.timeline, SegmentIndex(0), data)
        .await
        .unwrap();
    cluster.start_nodes().await.unwrap();
    wait_for_status_text(&cluster, "differs from the committed log", true).await;
    let count_files = || std::fs::read_dir(&directory).unwrap().count();
    assert_eq!(count_files(), 2);
    std::fs::remove_file(&segment_path).unwrap();
    wait_until("the files are removed", async || count_files() == 0).await;
    log.verify_content(&cluster.connect_client().await, 0).await;
    wait_for_status_text(&cluster, "differs from the committed log", false).await;
}

#[tokio::test]
async fn recovery_uploads_the_segment_of_a_file() {
    let (cluster, _, log, segment_path) = create_cluster_with_files().await;
    std::fs::remove_file(&segment_path).unwrap();
    let report = recover_store(&cluster, LOG_NODES[0]).await;
    assert!(report.contains("no committed byte"), "{report}");
    assert!(std::fs::read(segment_path).unwrap() == log.content[..SEGMENT_BYTES as usize]);
}
