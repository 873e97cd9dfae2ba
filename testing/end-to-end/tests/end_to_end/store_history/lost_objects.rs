//! The scrubber, `store verify` and forks notice each needed object that the store loses, and no other.

use futures::StreamExt;
use walbroker_catalog::{ConsumerSpec, RetentionPolicy, RetentionScope};
use walbroker_harness::store_service::RequestMethod;
use walbroker_local_cluster::fetch_text;
use walbroker_remote_store::keys::{format_batch_key, format_partial_prefix};

use super::branches::create_parent;
use super::recovery::*;
use super::retention::{start_on_service, to_lsn};
use super::verification::expect_problem;
use super::*;

const MISSING_SEGMENT_TEXT: &str = "segment is missing";
const MISSING_PARTIAL_TEXT: &str = "offloaded log bytes are missing";

async fn start_with_argument(argument: &str) -> (TestCluster, Client, PathBuf) {
    let mut cluster =
        TestCluster::create(|settings| (settings.store, settings.page_server_count) = (None, 0))
            .await;
    for name in LOG_NODES {
        cluster.get_node_mut(name).arguments.push(argument.into());
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let store = cluster.get_store_settings().store.unwrap().into();
    (cluster, client, store)
}

/// Returns a log whose only stored object is lost after every replica has found it.
async fn create_log_with_lost_archive(client: &Client, store: &Path) -> Log {
    let log = create_parent(client, 0).await;
    for node in LOG_NODES.map(|name| name.get_node_id().unwrap()) {
        wait_until("the replica has archived its log", async || {
            let state = client.get_reader().get_replica_state(node, log.timeline);
            (state.await).is_ok_and(|state| state.archived_lsn == Lsn(log.content.len() as u64))
        })
        .await;
    }
    std::fs::remove_dir_all(store.join(format_partial_prefix(log.timeline))).unwrap();
    log
}

#[tokio::test]
async fn verification_names_lost_archived_bytes_and_has_them_stored_again() {
    let (cluster, client, store) = start_with_argument("--archive-after=1s").await;
    let log = create_log_with_lost_archive(&client, &store).await;
    let expected = format!(
        "timeline {}: no intact object has LSN 0 to 1000",
        log.timeline
    );
    expect_problem(&cluster, &[], &expected).await;
    cluster.run_command(&["store", "verify"]).await;
    assert!(store.join(format_partial_prefix(log.timeline)).exists());
}

#[tokio::test]
async fn fork_stores_lost_archived_bytes_again() {
    let (_cluster, client, store) = start_with_argument("--archive-after=1s").await;
    let parent = create_log_with_lost_archive(&client, &store).await;
    let branch = parent.branch_at_end(&client).await;
    parent.delete_timeline(&client).await;
    branch.verify_content(&client, 0).await;
}

#[tokio::test]
async fn verification_passes_while_branches_are_created() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let parent = create_parent(&client, 0).await;
    for _ in 0..10 {
        let create_branches = async {
            for _ in 0..20 {
                parent.branch_at_end(&client).await;
            }
        };
        tokio::join!(create_branches, cluster.run_command(&["store", "verify"]));
    }
}

/// Expects `finding` while `path` is moved away, and not afterwards.
async fn expect_finding_for_loss(cluster: &TestCluster, path: &Path, finding: &str) {
    let backup = cluster.get_directory().join("lost");
    std::fs::rename(path, &backup).unwrap();
    wait_for_status_text(cluster, finding, true).await;
    std::fs::rename(&backup, path).unwrap();
    wait_for_status_text(cluster, finding, false).await;
}

#[tokio::test]
async fn lost_segment_of_a_deleted_parent_is_a_finding_without_a_read() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let mut parent = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    parent
        .append_random(&client, 2 * SEGMENT_BYTES as usize)
        .await;
    parent.branch_at_end(&client).await;
    parent.delete_timeline(&client).await;
    let path = store.join(format_segment_key(parent.timeline, SegmentIndex(1)));
    expect_finding_for_loss(&cluster, &path, MISSING_SEGMENT_TEXT).await;
}

#[tokio::test]
async fn lost_partial_segment_of_a_hibernating_branch_is_a_finding_without_a_read() {
    let (cluster, client, store) = start_log_nodes(&[]).await;
    let parent = create_parent(&client, 0).await;
    parent.branch_at_end(&client).await;
    parent.delete_timeline(&client).await;
    let path = store.join(format_partial_prefix(parent.timeline));
    expect_finding_for_loss(&cluster, &path, MISSING_PARTIAL_TEXT).await;
}

#[tokio::test]
async fn missing_segment_is_no_finding_while_an_unread_catalog_may_have_expired_it() {
    let (cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let fault = service.add_fault(FaultRule {
        key_prefix: format_batch_key(catalog.get_version().next()),
        ..FaultRule::new(StoreFault::Refusal)
    });
    let key = format_segment_key(log.timeline, SegmentIndex(0));
    assert!(service.remove_object(&key));
    // Of more requests than nodes, one follows a whole round of its node's scrubber.
    let (prefix, mut listing_count) = (format_segment_prefix(log.timeline), 0);
    service.take_records();
    while listing_count <= LOG_NODES.len() {
        wait_until("a scrubber lists the segments", async || {
            let records = service.take_records().into_iter();
            let count = records
                .filter(|it| it.method == RequestMethod::List && it.key == prefix)
                .count();
            listing_count += count;
            count > 0
        })
        .await;
    }
    // `status` needs the catalog too.
    let count_findings = async || {
        let mut count = 0;
        for name in LOG_NODES {
            let metrics = fetch_text(cluster.get_node(name).metrics_address, "/metrics").await;
            let is_finding =
                |line: &&str| line.contains("segment_missing") && !line.ends_with(" 0");
            count += metrics.unwrap().lines().filter(is_finding).count();
        }
        count
    };
    assert_eq!(count_findings().await, 0);
    service.remove_fault(fault);
    wait_until("the loss is a finding", async || count_findings().await > 0).await;
}

#[tokio::test]
async fn verification_adds_checksums_to_the_segment_of_a_fork_in_one_run() {
    for is_deleted in [false, true] {
        let (cluster, client, store) = start_log_nodes(&[]).await;
        let parent = create_parent(&client, 2).await;
        parent.wait_for_segments(&client, true).await;
        let branch = parent.create_branch(&client, 20_000).await;
        if is_deleted {
            parent.delete_timeline(&client).await;
        }
        let segment = store.join(format_segment_key(parent.timeline, SegmentIndex(1)));
        std::fs::remove_file(segment.with_extension("checksums-v1")).unwrap();
        cluster
            .run_command(&["store", "verify", "--add-checksums"])
            .await;
        branch.verify_content(&client, 0).await;
    }
}

/// An archive storage class refuses GET, and answers HEAD, LIST and DELETE.
#[tokio::test]
async fn segments_in_an_archive_storage_class_expire_by_age() {
    let (_cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 4).await;
    let spec = client.find_timeline(log.timeline).await.unwrap();
    wait_until("every replica has trimmed the segments", async || {
        let mut states = client.get_reader().get_replica_states([spec]);
        let (_, states) = states.next().await.unwrap();
        (states.into_iter())
            .all(|(_, state)| state.is_ok_and(|it| it.progress.start_lsn == to_lsn(4)))
    })
    .await;
    service.add_fault(FaultRule {
        key_prefix: format_segment_prefix(spec.id),
        ..FaultRule::new(StoreFault::ArchivedObject)
    });
    let policy = RetentionPolicy {
        max_age_seconds: Some(1),
    };
    let scope = RetentionScope::Timeline(spec.id);
    (client.set_retention_policy(scope, Some(policy)).await).unwrap();
    wait_until("the segments expire", async || {
        client.get_catalog_client().refresh_catalog().await.unwrap();
        client.get_archive_start_lsn(spec.id).await.unwrap() > Lsn(0)
    })
    .await;
}
