//! Copies of the store, a store that is restored from a backup, and the procedures for both.

mod adoption;
mod branches;
mod changed_copies;
mod commit_times;
mod comparison;
mod compression;
mod conflicting_changes;
mod detached_files;
mod fleet_starts;
mod late_clone;
mod late_deletions;
mod lost_objects;
mod mock_verifier;
mod outdated_clients;
mod pruning;
mod random_recovery;
mod recovery;
mod restarts;
mod retention;
mod shared_copy;
mod unproven_segments;
mod verification;

use std::path::{Path, PathBuf};
use std::time::Duration;

use walbroker_catalog::{CatalogError, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::{CatalogVersion, Lsn, NodeId, SegmentIndex, TimelineId};
use walbroker_harness::faults::disk::{restore_directory, snapshot_directory};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{FIRST_PAGE_SERVER_ID, NodeName};
use walbroker_page_core::Record;
use walbroker_remote_store::keys::{format_batch_key, format_segment_key, format_segment_prefix};
use walbroker_remote_store::{CatalogClient, CatalogScope, RemoteStore, StoreSettings};

use crate::support::{
    TestCluster, create_timelines, expect_failure, expect_success, wait_for_status_text, wait_until,
};

const SEGMENT_BYTES: u64 = 16 << 10;
const LOG_NODES: [NodeName; 3] = [
    NodeName::LogNode(NodeId(1)),
    NodeName::LogNode(NodeId(2)),
    NodeName::LogNode(NodeId(3)),
];
const PAGE_SERVER: NodeName = NodeName::PageServer(NodeId(FIRST_PAGE_SERVER_ID));
const SEPARATE_STORE_MESSAGE: &str = "Move to another bucket";
const RESTORED_STORE_MESSAGE: &str = "Recover from a restored bucket";

struct Log {
    timeline: TimelineId,
    content: Vec<u8>,
}

impl Log {
    async fn create(client: &Client) -> Self {
        let timeline = create_timelines(client, 1, SEGMENT_BYTES).await[0].id;
        Self {
            timeline,
            content: Vec::new(),
        }
    }

    /// Appends records until the log has more than `segment_count` complete segments' bytes.
    async fn extend_to(&mut self, client: &Client, segment_count: u64) {
        let start = self.content.len();
        while self.content.len() as u64 <= segment_count * SEGMENT_BYTES {
            let data = &rand::random::<[u8; 32]>();
            Record::Filler { data }
                .encode_into(&mut self.content)
                .unwrap();
        }
        let writer = client.open_writer(self.timeline).await.unwrap();
        writer.append(self.content[start..].to_vec()).await.unwrap();
    }

    /// Waits until every replica has trimmed, or else uploaded, all complete segments.
    async fn wait_for_segments(&self, client: &Client, is_trimmed: bool) {
        let lsn = Lsn(self.content.len() as u64 / SEGMENT_BYTES * SEGMENT_BYTES);
        for node in LOG_NODES.map(|name| name.get_node_id().unwrap()) {
            wait_until("the segments are stored", async || {
                let state = client
                    .get_reader()
                    .get_replica_state(node, self.timeline)
                    .await;
                state.is_ok_and(|state| {
                    lsn == if is_trimmed {
                        state.progress.start_lsn
                    } else {
                        state.progress.uploaded_lsn
                    }
                })
            })
            .await;
        }
    }

    async fn verify_content(&self, client: &Client, start: u64) {
        let reader = client.get_reader();
        let end_lsn = reader.get_commit_lsn(self.timeline).await.unwrap();
        let content = reader.read_range(self.timeline, Lsn(start)..end_lsn).await;
        assert!(content.unwrap() == self.content[start as usize..]);
    }
}

async fn start_cluster() -> (TestCluster, Client, PathBuf) {
    let cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings
            .page_server_arguments
            .push("--checkpoint-interval=200ms".into());
    })
    .await;
    let client = cluster.connect_client().await;
    let store = cluster.get_store_settings().store.unwrap().into();
    (cluster, client, store)
}

/// Copies a directory that nodes may be changing.
async fn copy_store(cluster: &TestCluster, store: &Path, name: &str) -> PathBuf {
    let copy = cluster.get_directory().join(name);
    wait_until("a copy succeeds", async || {
        _ = std::fs::remove_dir_all(&copy);
        snapshot_directory(store, &copy).is_ok()
    })
    .await;
    copy
}

/// Like [`copy_store`], but the identity does not tell this copy or a later one from `store`, as with a
/// block-level snapshot. Only the write counters, the chain and the cross-checks can.
async fn create_exact_copy(cluster: &TestCluster, store: &Path, name: &str) -> PathBuf {
    let (identity, shared) = (
        store.join("catalog/identity"),
        cluster.get_directory().join("identity"),
    );
    if !identity.is_symlink() {
        std::os::unix::fs::symlink(&shared, &shared).unwrap();
        exchange_directories(&identity, &shared);
    }
    copy_store(cluster, store, name).await
}

fn exchange_directories(first: &Path, second: &Path) {
    let (cwd, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(cwd, first, cwd, second, flags).unwrap();
}

fn build_adoption(cluster: &TestCluster, store: &Path, previous: &Path) -> std::process::Command {
    let mut command = cluster.build_command(&["store", "adopt"]);
    command
        .arg("--store")
        .arg(store)
        .arg("--from")
        .arg(previous);
    command
}

/// Copies the store of a stopped cluster, adopts the copy, and gives it to all nodes.
async fn move_store(cluster: &mut TestCluster, store: &Path) -> PathBuf {
    let copy = copy_store(cluster, store, "moved").await;
    let identity = copy.join("catalog/identity");
    if identity.is_symlink() {
        let shared = std::fs::read_link(&identity).unwrap();
        std::fs::remove_file(&identity).unwrap();
        snapshot_directory(&shared, &identity).unwrap();
    }
    expect_success(build_adoption(cluster, &copy, store), b"").await;
    for node in cluster.iter_nodes_mut() {
        node.store = StoreSettings::from_directory(&copy);
    }
    copy
}

/// Starts the nodes unless they run, and expects each to exit with `message`.
async fn expect_exits(cluster: &mut TestCluster, names: &[NodeName], message: &str) {
    for &name in names {
        let node = cluster.get_node_mut(name);
        if node.get_pid().is_none() {
            node.start_process().unwrap();
        }
    }
    for &name in names {
        let mut log_tail = None;
        wait_until("the node exits", async || {
            log_tail = cluster
                .get_node_mut(name)
                .check_process()
                .err()
                .map(|exit| exit.log_tail);
            log_tail.is_some()
        })
        .await;
        let log_tail = log_tail.unwrap();
        assert!(
            log_tail.lines().last().unwrap().contains(message),
            "{log_tail}"
        );
    }
}

fn set_store(cluster: &mut TestCluster, names: &[NodeName], store: &Path) {
    for &name in names {
        cluster.get_node_mut(name).store = StoreSettings::from_directory(store);
    }
}

/// Makes the store at `links` lead to `target`. A store resolves symbolic links when it opens, so
/// `links` is a real directory with a link to each prefix.
fn link_prefixes(links: &Path, target: &Path) {
    std::fs::create_dir_all(links).unwrap();
    for prefix in ["catalog", "probes", "segments"] {
        link_prefix(links, target, prefix);
    }
}

fn link_prefix(links: &Path, target: &Path, prefix: &str) {
    std::fs::create_dir_all(target.join(prefix)).unwrap();
    std::os::unix::fs::symlink(target.join(prefix), links.join("next")).unwrap();
    std::fs::rename(links.join("next"), links.join(prefix)).unwrap();
}

async fn recover_store(cluster: &TestCluster, name: NodeName) -> String {
    let mut command = cluster.get_node(name).build_command();
    command.arg("--recover-store");
    String::from_utf8(expect_success(command, b"").await).unwrap()
}

#[tokio::test]
async fn nodes_on_a_copy_exit_and_the_original_keeps_every_byte() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    // Two of three log nodes, of which one has rebooted, and the page server.
    let names = [LOG_NODES[0], LOG_NODES[1], PAGE_SERVER];
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    for name in names {
        cluster.stop_node(name).await.unwrap();
    }
    std::fs::remove_dir_all(&cluster.get_node(names[1]).runtime_directory).unwrap();
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    set_store(&mut cluster, &names, &copy);
    expect_exits(&mut cluster, &names, SEPARATE_STORE_MESSAGE).await;

    set_store(&mut cluster, &names, &store);
    for name in names {
        cluster.start_node(name).await.unwrap();
    }
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn node_whose_store_is_swapped_for_a_copy_is_suspended_until_the_original_returns() {
    let (mut cluster, client, store) = start_cluster().await;
    let links = cluster.get_directory().join("links");
    link_prefixes(&links, &store);
    let mut log = Log::create(&client).await;
    let uploader = NodeName::LogNode(
        client
            .find_timeline(log.timeline)
            .await
            .unwrap()
            .first_uploader,
    );
    cluster.stop_node(uploader).await.unwrap();
    set_store(&mut cluster, &[uploader], &links);
    cluster.start_node(uploader).await.unwrap();
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;

    cluster.get_node_mut(uploader).pause_process().unwrap();
    link_prefixes(&links, &create_exact_copy(&cluster, &store, "copy").await);
    cluster.get_node_mut(uploader).resume_process().unwrap();
    log.extend_to(&client, 3).await;
    wait_for_suspension(&cluster, uploader, true).await;
    log.wait_for_segments(&client, false).await;
    let last_segment = format_segment_key(log.timeline, SegmentIndex(2));
    assert!(store.join(last_segment).exists());

    link_prefixes(&links, &store);
    wait_for_suspension(&cluster, uploader, false).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}

#[tokio::test]
async fn stopped_cluster_moves_to_a_complete_copy_only() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    // No catalog change follows this copy.
    let outdated = create_exact_copy(&cluster, &store, "outdated").await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    cluster.stop_nodes().await.unwrap();
    set_store(&mut cluster, &LOG_NODES, &outdated);
    expect_exits(&mut cluster, &LOG_NODES, RESTORED_STORE_MESSAGE).await;

    let copy = move_store(&mut cluster, &store).await;
    std::fs::remove_dir_all(&store).unwrap();
    cluster.start_nodes().await.unwrap();
    let settings = walbroker_client::ClientSettings {
        timeout: crate::support::TIMEOUT,
        ..walbroker_client::ClientSettings::new(StoreSettings::from_directory(&copy))
    };
    let client = Client::connect(&settings).await.unwrap();
    log.extend_to(&client, 4).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;

    let arguments = [
        "store",
        "verify",
        "--store",
        copy.to_str().unwrap(),
        "--add-checksums",
    ];
    let build_verification = || cluster.build_command(&arguments[..4]);
    let output = expect_success(build_verification(), b"").await;
    assert!(output.starts_with(b"the store holds all 4 segments of 1 timeline"));
    let segment = copy.join(format_segment_key(log.timeline, SegmentIndex(1)));
    std::fs::remove_file(segment.with_extension("checksums-v1")).unwrap();
    expect_failure(build_verification(), "found 1 problem").await;
    expect_success(cluster.build_command(&arguments), b"").await;
    log.verify_content(&client, 0).await;
    std::fs::remove_file(segment).unwrap();
    std::fs::rename(copy.join("checkpoints"), copy.join("lost")).unwrap();
    expect_failure(build_verification(), "found 2 problems").await;
}

async fn wait_for_suspension(cluster: &TestCluster, name: NodeName, is_expected: bool) {
    wait_until("the finding wrong_store changes", async || {
        let output = cluster.build_command(&["status", "--json"]).output();
        let status: serde_json::Value =
            serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default();
        status["findings"].as_array().is_some_and(|findings| {
            is_expected
                == findings.iter().any(|finding| {
                    finding["cause"] == "wrong_store"
                        && finding["node"] == name.get_node_id().unwrap().0
                })
        })
    })
    .await;
}

#[tokio::test]
async fn nodes_that_start_during_false_404s_serve_or_wait() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let mut cluster = TestCluster::start(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        (settings.page_server_arguments).push("--checkpoint-interval=200ms".into());
    })
    .await;
    let client = cluster.connect_client().await;
    let mut log = Log::create(&client).await;
    for (probability, segment_count) in [(1.0, 1), (0.7, 2)] {
        log.wait_for_segments(&client, true).await;
        cluster.stop_nodes().await.unwrap();
        // One log node reboots, and the others restart with their markers.
        std::fs::remove_dir_all(&cluster.get_node(LOG_NODES[2]).runtime_directory).unwrap();
        store.add_fault(FaultRule {
            probability,
            callers: vec!["node".to_owned()],
            ..FaultRule::new(StoreFault::FalseAbsence)
        });
        for node in cluster.iter_nodes_mut() {
            node.store = store.get_store_settings("node");
            node.start_process().unwrap();
        }
        log.extend_to(&client, segment_count).await;
        if probability == 1.0 {
            wait_for_suspension(&cluster, LOG_NODES[0], true).await;
        }
        // A refusal takes about 2 s.
        tokio::time::sleep(Duration::from_secs(5)).await;
        for node in cluster.iter_nodes_mut() {
            node.check_process().unwrap();
        }
        store.clear_faults();
    }
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;

    for name in [LOG_NODES[0], PAGE_SERVER] {
        cluster.stop_node(name).await.unwrap();
        let location = cluster.get_node_mut(name).store.store.as_mut().unwrap();
        location.push_str("/mistyped");
        expect_failure(cluster.get_node(name).build_command(), "heck --store").await;
    }
}

#[tokio::test]
async fn false_404s_never_shorten_a_loaded_catalog() {
    let directory = tempfile::tempdir().unwrap();
    let service = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let open_store = |caller| RemoteStore::open(&service.get_store_settings(caller)).unwrap();
    let open_catalog = |caller| CatalogClient::open(open_store(caller), CatalogScope::All, None);
    let cluster = TestCluster::start(|settings| {
        settings.store = Some(service.get_store_settings("cluster"));
    })
    .await;
    let client = cluster.connect_client().await;
    for _ in 0..20 {
        Log::create(&client).await;
    }
    for probability in [0.1, 0.5] {
        service.add_fault(FaultRule {
            probability,
            callers: vec!["reader".to_owned()],
            ..FaultRule::new(StoreFault::FalseAbsence)
        });
        let mut success_count = 0;
        for _ in 0..20 {
            match open_catalog("reader").await {
                Ok(reader) => {
                    assert_eq!(reader.get_catalog().get_timeline_count(), 20);
                    success_count += 1;
                }
                Err(error) => assert!(error.is_transient(), "{error}"),
            }
        }
        assert!(success_count >= 10 || probability == 0.5, "{success_count}");
        service.clear_faults();
    }
}

#[tokio::test]
async fn restored_store_suspends_the_nodes_and_is_recovered_from_their_disks() {
    restore_and_recover_store(false).await;
}

#[tokio::test]
async fn restored_store_that_receives_the_last_batch_late_suspends_every_node() {
    restore_and_recover_store(true).await;
}

#[tokio::test]
async fn store_with_a_gap_below_its_last_batches_is_refused_until_it_is_recovered() {
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    let missing_version = client.get_catalog_client().get_catalog().get_version();
    for _ in 0..2 {
        Log::create(&client).await;
    }
    let version = client.get_catalog_client().get_catalog().get_version();
    drop(client);
    for name in LOG_NODES {
        let settings =
            walbroker_client::ClientSettings::from_nodes([cluster.get_node(name).address]);
        wait_until("the node has applied the last batches", async || {
            let client = Client::connect(&settings).await;
            client.is_ok_and(|it| it.get_catalog_client().get_catalog().get_version() >= version)
        })
        .await;
    }
    cluster.stop_nodes().await.unwrap();
    std::fs::remove_file(store.join(format_batch_key(missing_version))).unwrap();
    expect_exits(&mut cluster, &LOG_NODES, RESTORED_STORE_MESSAGE).await;

    for name in LOG_NODES {
        recover_store(&cluster, name).await;
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
}

/// With `has_late_batch`, the PUT of the catalog's last batch takes effect in the restored store.
async fn restore_and_recover_store(has_late_batch: bool) {
    let (mut cluster, client, store) = start_cluster().await;
    let (mut trimmed, deleted) = (Log::create(&client).await, Log::create(&client).await);
    trimmed.extend_to(&client, 1).await;
    trimmed.wait_for_segments(&client, true).await;
    let backup = create_exact_copy(&cluster, &store, "backup").await;

    trimmed.extend_to(&client, 3).await;
    trimmed.wait_for_segments(&client, true).await;
    // A new claim, which the restored manifest chain does not reach.
    cluster.stop_node(PAGE_SERVER).await.unwrap();
    cluster.start_node(PAGE_SERVER).await.unwrap();
    trimmed.extend_to(&client, 4).await;
    trimmed.wait_for_segments(&client, true).await;
    cluster.stop_node(PAGE_SERVER).await.unwrap();
    let administrator = client.get_catalog_client();
    administrator
        .delete_timelines(&[deleted.timeline])
        .await
        .unwrap();
    // Without a checkpoint, the disks keep these uploaded segments.
    let mut retained = Log::create(&client).await;
    retained.extend_to(&client, 2).await;
    retained.wait_for_segments(&client, false).await;

    if has_late_batch {
        // A report of the deletion that is in flight would be a second late batch.
        wait_until("the deletion is settled", async || {
            let catalog = administrator.refresh_catalog().await.unwrap();
            catalog.iter_unsettled_deletions().next().is_none()
        })
        .await;
        let catalog = administrator.refresh_catalog().await.unwrap();
        let key = format_batch_key(catalog.get_version());
        std::fs::copy(store.join(&key), backup.join(&key)).unwrap();
    }
    std::fs::rename(&store, cluster.get_directory().join("lost")).unwrap();
    std::fs::rename(&backup, &store).unwrap();
    // A read of a lost segment causes a check before the periodic one, unless it is cached.
    for name in LOG_NODES {
        let (node, reader) = (name.get_node_id().unwrap(), client.get_reader());
        let read = reader.read_replica(node, trimmed.timeline, Lsn(SEGMENT_BYTES), 1);
        _ = read.await;
    }
    for name in LOG_NODES {
        wait_for_suspension(&cluster, name, true).await;
    }
    retained.extend_to(&client, 3).await;
    drop(client);
    cluster.stop_nodes().await.unwrap();
    // A comparison may have stored the earlier segments again before the suspension.
    let last_key = format_segment_key(retained.timeline, SegmentIndex(2));
    assert!(!store.join(last_key).exists());
    expect_exits(&mut cluster, &LOG_NODES, RESTORED_STORE_MESSAGE).await;

    // A fork that is as long as the lost history is refused too, even without the cache.
    let fork = copy_store(&cluster, &store, "fork").await;
    // No commit can precede a late batch, which any run can have.
    let paths = (1..100).map(|version| fork.join(format_batch_key(CatalogVersion(version))));
    for path in paths.skip_while(|path| path.exists()) {
        _ = std::fs::remove_file(path);
    }
    for _ in 0..20 {
        let arguments = [
            "timeline",
            "create",
            "--offline",
            "--store",
            fork.to_str().unwrap(),
        ];
        cluster.run_command(&arguments).await;
    }
    let data_directory = cluster.get_node(LOG_NODES[0]).data_directory.clone();
    let saved_cache = copy_store(&cluster, &data_directory.join("catalog"), "cache").await;
    std::fs::remove_dir_all(data_directory.join("catalog")).unwrap();
    set_store(&mut cluster, &LOG_NODES[..1], &fork);
    expect_failure(
        cluster.get_node(LOG_NODES[0]).build_command(),
        "as this node has applied it",
    )
    .await;
    set_store(&mut cluster, &LOG_NODES[..1], &store);
    std::fs::create_dir_all(data_directory.join("catalog")).unwrap();
    restore_directory(&saved_cache, &data_directory.join("catalog")).unwrap();

    for name in LOG_NODES {
        let report = recover_store(&cluster, name).await;
        let rows: Vec<_> = (report.lines().skip(3))
            .map(|line| Vec::from_iter(line.split_whitespace()).join(" "))
            .collect();
        assert_eq!(
            rows,
            [format!(
                "{} {SEGMENT_BYTES} {}",
                trimmed.timeline,
                4 * SEGMENT_BYTES
            )],
            "{report}"
        );
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    retained.extend_to(&client, 4).await;
    retained.wait_for_segments(&client, true).await;
    retained.verify_content(&client, 0).await;
    trimmed.verify_content(&client, 4 * SEGMENT_BYTES).await;
    let timeline = trimmed.timeline.to_string();
    let read = cluster.build_command(&["timeline", "read", &timeline, "--timeout", "1s"]);
    expect_failure(read, "does not exist").await;
    let recreation = (client
        .get_catalog_client()
        .create_timelines(&[TimelineRequest::new(deleted.timeline)]))
    .await;
    let expected = CatalogError::DeletedTimeline(deleted.timeline).to_string();
    assert_eq!(recreation.unwrap_err().to_string(), expected);
}

#[tokio::test]
async fn bytes_after_a_lost_partial_segment_survive_the_recovery_and_a_reboot() {
    const OFFLOADED_BYTES: u64 = 20 << 20;
    let mut cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings
            .log_node_arguments
            .push("--disk-budget=32MiB".into());
        settings
            .page_server_arguments
            .push("--checkpoint-interval=200ms".into());
    })
    .await;
    let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
    let client = cluster.connect_client().await;
    let specs = create_timelines(&client, 20, 16 << 20).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    let mut content = Vec::new();
    while (content.len() as u64) < OFFLOADED_BYTES / specs.len() as u64 {
        Record::Filler { data: &[7; 4096] }
            .encode_into(&mut content)
            .unwrap();
    }
    for spec in &specs {
        client
            .open_writer(spec.id)
            .await
            .unwrap()
            .append(content.clone())
            .await
            .unwrap();
    }
    wait_until("every node offloads", async || {
        for name in LOG_NODES {
            let count = cluster
                .get_node(name)
                .fetch_metric("walbroker_log_node_offloads_total");
            if count.await.unwrap() == 0.0 {
                return false;
            }
        }
        true
    })
    .await;
    cluster.stop_node(PAGE_SERVER).await.unwrap();
    for spec in &specs {
        client
            .open_writer(spec.id)
            .await
            .unwrap()
            .append(b"suffix".to_vec())
            .await
            .unwrap();
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();

    let mut reports = Vec::new();
    for name in LOG_NODES {
        let report = recover_store(&cluster, name).await;
        let repeated_report = recover_store(&cluster, name).await;
        // The first line has the catalog version, which each run raises.
        assert!(repeated_report.lines().skip(1).eq(report.lines().skip(1)));
        reports.push(report);
        std::fs::remove_dir_all(&cluster.get_node(name).runtime_directory).unwrap();
    }
    cluster.start_nodes().await.unwrap();
    let (client, suffix_lsn) = (cluster.connect_client().await, Lsn(content.len() as u64));
    let (reader, mut lost_count) = (client.get_reader(), 0);
    for spec in &specs {
        let end_lsn = reader.get_commit_lsn(spec.id).await.unwrap();
        assert_eq!(
            reader
                .read_range(spec.id, suffix_lsn..end_lsn)
                .await
                .unwrap(),
            b"suffix"[..]
        );
        // A replica copies what it lacks from any peer that has it.
        let is_lost = reports
            .iter()
            .all(|report| report.contains(&spec.id.to_string()));
        lost_count += usize::from(is_lost);
        for name in LOG_NODES {
            wait_until("the report predicts the read", async || {
                let read = reader
                    .read_replica(name.get_node_id().unwrap(), spec.id, Lsn(0), 100)
                    .await;
                read.is_ok_and(|reply| reply.data == content[..100]) != is_lost
            })
            .await;
        }
    }
    assert!(lost_count > 0, "{reports:?}");
}

/// The clone's catalog lists the original's addresses, and its operator follows the advice to pass
/// `--replace-generation`. A registered clone would displace the original node.
#[tokio::test]
async fn staging_clone_that_reaches_the_original_exits_and_displaces_no_node() {
    const CLONE: NodeName = NodeName::LogNode(NodeId(9));
    let (mut cluster, client, store) = start_cluster().await;
    let mut log = Log::create(&client).await;
    log.extend_to(&client, 1).await;
    log.wait_for_segments(&client, true).await;
    let original = cluster.get_node(LOG_NODES[0]);
    let disk = copy_store(&cluster, &original.data_directory, "disk").await;
    let copy = create_exact_copy(&cluster, &store, "copy").await;
    let clone = cluster.add_node(CLONE, "unused").unwrap();
    (clone.store, clone.data_directory) = (StoreSettings::from_directory(copy), disk);
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();

    // The second delay is that of a clone in another region, or of a busy original.
    for (name, delay_ms) in [(LOG_NODES[0], 0), (LOG_NODES[0], 1000), (PAGE_SERVER, 1000)] {
        let spec = catalog.get_node(name.get_node_id().unwrap()).unwrap();
        let clone = cluster.get_node_mut(CLONE);
        (clone.name, clone.rack) = (name, spec.rack.clone());
        clone.arguments = vec![format!("--replace-generation={}", spec.generation).into()];
        let command = clone.build_command();
        clone.name = CLONE;
        let answer_late = async {
            for name in LOG_NODES {
                cluster.get_node_mut(name).pause_process().unwrap();
            }
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            for name in LOG_NODES {
                cluster.get_node_mut(name).resume_process().unwrap();
            }
        };
        tokio::join!(answer_late, expect_failure(command, SEPARATE_STORE_MESSAGE));
        let settings = walbroker_client::ClientSettings::new(cluster.get_node(CLONE).store.clone());
        let staging = Client::connect(&settings).await.unwrap();
        let registered = staging.get_catalog_client().get_catalog();
        assert_eq!(registered.get_node(spec.id), Some(spec));
    }
    log.extend_to(&client, 3).await;
    log.wait_for_segments(&client, true).await;
    log.verify_content(&client, 0).await;
}
