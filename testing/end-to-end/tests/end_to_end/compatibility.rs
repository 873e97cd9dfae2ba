//! Every release opens the data directories and the object store of the earlier ones.
//!
//! `tests/fixtures/VERSION.tar.gz` holds a stopped cluster's `data/` and `store/`, and each
//! timeline's log and pages in `expected/`.

mod features;
mod generator;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use walbroker_catalog::{CatalogScope, NodeRegistration};
use walbroker_client::{BranchRequest, Client, ForkPoint, PageReader};
use walbroker_core::partial_segments::PartialStore;
use walbroker_core::progress::Progress;
use walbroker_core::{CatalogVersion, FormatLevel, Lsn, NodeId, TimelineId};
use walbroker_harness::faults::disk::{restore_directory, snapshot_directory};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_remote_store::{CatalogClient, RemoteStore, StoreError, StoreSettings, TailExtents};

use crate::support::{
    TIMEOUT, TestCluster, collect_output, create_timelines, expect_success, wait_until,
};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const LOG_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const SEGMENT_BYTES: u64 = 8 << 10;

async fn create_cluster() -> (TestCluster, PathBuf) {
    let cluster = TestCluster::create(|settings| {
        settings.store = None;
        settings.log_node_arguments = vec!["--disk-budget=32MiB".into()];
        settings.page_server_arguments = vec!["--checkpoint-interval=1s".into()];
    })
    .await;
    let directory = cluster.get_settings().directory.clone();
    (cluster, directory)
}

async fn run_tar(directory: &Path, arguments: &[&str]) {
    let mut command = Command::new("tar");
    command.current_dir(directory).args(arguments);
    expect_success(command, b"").await;
}

fn list_files(directory: PathBuf) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .map(walkdir::DirEntry::into_path)
        .collect()
}

async fn wait_for_replicas(
    client: &Client,
    timeline: TimelineId,
    description: &str,
    condition: impl Fn(Progress) -> bool,
) {
    for node in LOG_NODES {
        wait_until(
            &format!("timeline {timeline} is {description} on node {node}"),
            async || {
                let state = client.get_reader().get_replica_state(node, timeline).await;
                state.is_ok_and(|state| condition(state.progress))
            },
        )
        .await;
    }
}

#[tokio::test]
async fn data_of_every_release_is_readable_before_and_after_the_format_upgrade() {
    let archives = list_files(FIXTURE_DIRECTORY.into());
    assert!(!archives.is_empty());
    for archive in archives {
        let (mut cluster, directory) = create_cluster().await;
        fs::remove_dir_all(directory.join("store")).unwrap();
        run_tar(&directory, &["-xzf", archive.to_str().unwrap()]).await;
        let catalog = open_stored_catalog(&cluster).await.get_catalog();
        let specs = (catalog.iter_timelines()).filter(|spec| spec.tenant != features::IDLE_TENANT);
        let timelines = Vec::from_iter(specs.map(|spec| spec.id));
        assert_eq!(
            2 * timelines.len(),
            list_files(directory.join("expected")).len()
        );
        verify_catalog_cache(&cluster, catalog.get_version()).await;
        register_addresses(&cluster).await;
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        for &timeline in &timelines {
            verify_timeline(&client, &directory, timeline).await;
        }

        // Only the first timeline's replicas rewrite their metadata before the restart.
        let result = cluster.run_json_command(&["cluster", "upgrade"]).await;
        assert_eq!(result["format_level"], FormatLevel::LATEST.0);
        wait_for_tail_deletion(&directory).await;
        verify_timeline(&client, &directory, timelines[0]).await;
        for node in cluster.iter_nodes_mut() {
            node.kill_process().unwrap();
        }
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        for &timeline in &timelines {
            verify_timeline(&client, &directory, timeline).await;
        }
    }
}

async fn wait_for_tail_deletion(directory: &Path) {
    wait_until("the tail objects are deleted", async || {
        list_files(directory.join("store/tails")).is_empty()
    })
    .await;
}

/// Returns the running cluster of `archive` after the conversion of its tail objects, and a backup from before.
async fn convert_tail_objects(archive: &Path) -> (TestCluster, PathBuf) {
    let (mut cluster, directory) = create_cluster().await;
    let (store, backup) = (directory.join("store"), directory.join("backup"));
    fs::remove_dir_all(&store).unwrap();
    run_tar(&directory, &["-xzf", archive.to_str().unwrap()]).await;
    register_addresses(&cluster).await;
    snapshot_directory(&store, &backup).unwrap();
    for name in LOG_NODES.map(NodeName::LogNode) {
        let arguments = &mut cluster.get_node_mut(name).arguments;
        arguments.push("--archive-after=1s".into());
    }
    cluster.start_nodes().await.unwrap();
    cluster.run_command(&["store", "verify"]).await;
    cluster.run_command(&["cluster", "upgrade"]).await;
    wait_for_tail_deletion(&directory).await;
    (cluster, backup)
}

fn list_archives_with_tails() -> Vec<PathBuf> {
    let versions = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"];
    Vec::from(versions.map(|version| format!("{FIXTURE_DIRECTORY}/{version}.tar.gz").into()))
}

async fn start_and_verify(mut cluster: TestCluster) {
    cluster.start_nodes().await.unwrap();
    cluster.run_command(&["store", "verify"]).await;
    let client = cluster.connect_client().await;
    for spec in client.get_catalog_client().get_catalog().iter_timelines() {
        verify_timeline(&client, &cluster.get_settings().directory, spec.id).await;
    }
}

#[tokio::test]
async fn tail_objects_of_every_release_become_partial_segments_that_an_older_disk_reads_too() {
    for archive in list_archives_with_tails() {
        let (mut cluster, _) = convert_tail_objects(&archive).await;
        cluster.stop_nodes().await.unwrap();
        // This disk still refers to the deleted objects.
        let node = cluster.get_node(NodeName::LogNode(LOG_NODES[0]));
        fs::remove_dir_all(&node.data_directory).unwrap();
        fs::remove_dir_all(&node.runtime_directory).unwrap();
        run_tar(
            &cluster.get_settings().directory,
            &["-xzf", archive.to_str().unwrap(), "data/log-node-1"],
        )
        .await;
        start_and_verify(cluster).await;
    }
}

#[tokio::test]
async fn verification_accepts_a_missing_tail_object_only_if_partial_segments_replace_it() {
    let archive = list_archives_with_tails().pop().unwrap();
    let (mut converted, _) = convert_tail_objects(&archive).await;
    converted.stop_nodes().await.unwrap();
    // These nodes keep their references, because nothing is converted before `cluster upgrade`.
    let (mut cluster, directory) = create_cluster().await;
    let store = directory.join("store");
    fs::remove_dir_all(&store).unwrap();
    run_tar(&directory, &["-xzf", archive.to_str().unwrap()]).await;
    register_addresses(&cluster).await;
    cluster.start_nodes().await.unwrap();
    cluster.run_command(&["store", "verify"]).await;
    fs::remove_dir_all(store.join("tails")).unwrap();
    let verification = ["store", "verify"];
    let output = collect_output(cluster.build_command(&verification), b"").await;
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(report.contains("offloaded bytes of timeline"), "{report}");
    let segments = converted.get_settings().directory.join("store/segments");
    let mut copying = Command::new("cp");
    copying.arg("-r").args([&segments, &store]);
    expect_success(copying, b"").await;
    cluster.run_command(&verification).await;
}

#[tokio::test]
async fn converted_bytes_are_recovered_from_the_tail_objects_of_an_earlier_backup() {
    for (archive, is_former_member) in [(3, false), (4, false), (4, true)] {
        let (mut cluster, backup) =
            convert_tail_objects(&list_archives_with_tails()[archive]).await;
        cluster.stop_nodes().await.unwrap();
        if is_former_member {
            // Node 1 finds its bytes only in the objects of other nodes.
            fs::remove_dir_all(backup.join("tails/1")).unwrap();
        }
        restore_directory(&backup, &cluster.get_settings().directory.join("store")).unwrap();
        let mut command = cluster
            .get_node(NodeName::LogNode(LOG_NODES[0]))
            .build_command();
        command.arg("--recover-store");
        let report = String::from_utf8(expect_success(command, b"").await).unwrap();
        assert!(report.contains("no committed byte"), "{report}");
        recover_store(&cluster).await;
        start_and_verify(cluster).await;
    }
}

#[tokio::test]
async fn branch_of_a_deleted_parent_is_recovered_from_the_tail_objects_of_an_earlier_backup() {
    let archive = list_archives_with_tails().pop().unwrap();
    let (mut cluster, backup) = convert_tail_objects(&archive).await;
    let (client, mut branches) = (cluster.connect_client().await, Vec::new());
    let catalog = client.get_catalog_client();
    for spec in catalog.get_catalog().iter_timelines() {
        let request = BranchRequest::new(rand::random::<u128>().into(), spec.id, ForkPoint::End);
        let branch = client.create_branch(request).await.unwrap();
        // The later bytes were only on the parent's disks at the time of the backup.
        let tail_lsn = find_tail_end(&backup, spec.id).await;
        branches.extend(tail_lsn.map(|lsn| (request, lsn.min(branch.fork_lsn))));
        catalog.delete_timelines(&[spec.id]).await.unwrap();
    }
    assert!(!branches.is_empty());
    cluster.stop_nodes().await.unwrap();
    let directory = cluster.get_settings().directory.clone();
    restore_directory(&backup, &directory.join("store")).unwrap();
    recover_store(&cluster).await;
    cluster.start_nodes().await.unwrap();
    wait_for_tail_deletion(&directory).await;
    let client = cluster.connect_client().await;
    for (request, end_lsn) in branches {
        let expected = fs::read(directory.join(format!("expected/{}.log", request.parent)));
        let data = (client.get_reader()).read_range(request.timeline, Lsn(0)..end_lsn);
        assert!(data.await.unwrap() == expected.unwrap()[..end_lsn.0 as usize]);
    }
}

/// Returns the end of the bytes of `timeline` in the tail objects of `backup`, which stays unchanged.
async fn find_tail_end(backup: &Path, timeline: TimelineId) -> Option<Lsn> {
    let copy = backup.with_extension("copy");
    snapshot_directory(backup, &copy).unwrap();
    let store = RemoteStore::open(&StoreSettings::from_directory(&copy)).unwrap();
    store.adopt_with_disks().await.unwrap();
    let extents = store
        .load_tail_extents(TailExtents::default())
        .await
        .unwrap();
    let size = SEGMENT_BYTES.try_into().unwrap();
    let conversion = store.convert_tail_extents(&extents, timeline, size, Lsn(0)..Lsn(u64::MAX));
    conversion.await.unwrap();
    let objects = store.get_partials(timeline, size).list_partials().await;
    objects.unwrap().iter().map(|object| object.end).max()
}

#[tokio::test]
async fn nodes_keep_the_tail_objects_of_a_store_that_is_rolled_back_in_place() {
    for archive in &list_archives_with_tails()[3..] {
        let (mut cluster, backup) = convert_tail_objects(archive).await;
        // The identity, the catalog and the write counters stay, so no node notices the rollback.
        let store = cluster.get_settings().directory.join("store");
        for prefix in ["tails", "segments"] {
            restore_directory(&backup.join(prefix), &store.join(prefix)).unwrap();
        }
        cluster.stop_nodes().await.unwrap();
        cluster.start_nodes().await.unwrap();
        for name in LOG_NODES.map(NodeName::LogNode) {
            wait_until("the node has examined its tail objects", async || {
                assert_eq!(list_files(store.join("tails")).len(), LOG_NODES.len());
                let log = fs::read_to_string(&cluster.get_node(name).log_path).unwrap();
                log.matches("keeping tail objects").count() >= 2
            })
            .await;
        }
        cluster.stop_nodes().await.unwrap();
        recover_store(&cluster).await;
        start_and_verify(cluster).await;
    }
}

#[tokio::test]
async fn restored_store_is_recovered_from_disks_that_only_the_previous_release_has_used() {
    let (mut cluster, directory) = create_cluster().await;
    fs::remove_dir_all(directory.join("store")).unwrap();
    let archive = format!("{FIXTURE_DIRECTORY}/0.4.0.tar.gz");
    run_tar(&directory, &["-xzf", &archive]).await;
    let catalog = open_stored_catalog(&cluster).await.get_catalog();
    // The backup ends at the catalog's snapshot, which precedes the second timeline.
    let snapshot = list_files(directory.join("store/catalog/snapshots-v2")).remove(0);
    for batch in list_files(directory.join("store/catalog/batches")) {
        if batch.file_name() > snapshot.file_name() {
            fs::remove_file(batch).unwrap();
        }
    }
    fs::remove_dir_all(directory.join("store/probes")).unwrap();
    let restored = open_stored_catalog(&cluster).await.get_catalog();
    assert!(restored.get_timeline(2.into()).is_none());

    recover_store(&cluster).await;
    register_addresses(&cluster).await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    for spec in catalog.iter_timelines() {
        verify_timeline(&client, &directory, spec.id).await;
    }
}

#[tokio::test]
async fn backup_from_before_the_format_upgrade_is_recovered_at_the_level_of_the_disks() {
    let (mut cluster, directory) = create_cluster().await;
    let (store, backup) = (directory.join("store"), directory.join("backup"));
    fs::remove_dir_all(&store).unwrap();
    let archive = format!("{FIXTURE_DIRECTORY}/0.5.0.tar.gz");
    run_tar(&directory, &["-xzf", &archive]).await;
    register_addresses(&cluster).await;
    snapshot_directory(&store, &backup).unwrap();
    cluster.start_nodes().await.unwrap();
    cluster.run_command(&["cluster", "upgrade"]).await;
    let client = cluster.connect_client().await;
    let created_timeline = create_timelines(&client, 1, SEGMENT_BYTES).await[0].id;
    wait_for_replicas(&client, created_timeline, "created", |_| true).await;
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    let restored = open_stored_catalog(&cluster).await.get_catalog();
    assert_eq!(restored.get_format_level(), FormatLevel::POSITIONAL);

    recover_store(&cluster).await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let catalog = client.get_catalog_client().get_catalog();
    assert_eq!(catalog.get_format_level(), FormatLevel::LATEST);
    assert!(catalog.get_timeline(created_timeline).is_some());
    for spec in restored.iter_timelines() {
        verify_timeline(&client, &directory, spec.id).await;
    }
}

async fn recover_store(cluster: &TestCluster) {
    for node in LOG_NODES.repeat(2) {
        let mut command = cluster.get_node(NodeName::LogNode(node)).build_command();
        command.arg("--recover-store");
        expect_success(command, b"").await;
    }
}

/// A node replaces an unreadable cache from the store, so this opens one beside an empty store.
/// The refusal of that store names the version that was decoded from the cache.
async fn verify_catalog_cache(cluster: &TestCluster, expected_version: CatalogVersion) {
    let store = StoreSettings::from_directory(cluster.get_directory().join("empty-store"));
    let node = cluster.get_node(NodeName::LogNode(LOG_NODES[0]));
    let directory = node.data_directory.join("catalog");
    let scope = match directory.join("all.catalog").exists() {
        true => CatalogScope::All,
        false => CatalogScope::Node(LOG_NODES[0]),
    };
    let client = CatalogClient::open(RemoteStore::open(&store).unwrap(), scope, Some(directory));
    let error = client.await.err().unwrap();
    assert!(
        matches!(error, StoreError::WrongStore { version, .. } if version == expected_version),
        "{error}"
    );
}

/// Adopts the store first, because an archive of 0.6.0 or later holds a copy of its identity.
async fn open_stored_catalog(cluster: &TestCluster) -> CatalogClient {
    let store = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    store.adopt_with_disks().await.unwrap();
    (CatalogClient::open(store, CatalogScope::All, None).await).unwrap()
}

/// Replaces the archived addresses, whose ports may now belong to other processes. Those can be nodes
/// of the same archive, so this client calls no node.
async fn register_addresses(cluster: &TestCluster) {
    let catalog = open_stored_catalog(cluster).await;
    for node in cluster.iter_nodes() {
        if let Some(id) = node.name.get_node_id() {
            let registration = NodeRegistration {
                id,
                role: catalog.get_catalog().get_node(id).unwrap().role,
                rack: node.rack.clone(),
                address: node.address.to_string(),
            };
            catalog.register_node(registration).await.unwrap();
        }
    }
}

/// Compares the log and the pages with `expected/`, and then extends both copies of the log.
async fn verify_timeline(client: &Client, directory: &Path, timeline: TimelineId) {
    let read_expected =
        |extension| fs::read(directory.join(format!("expected/{timeline}.{extension}"))).unwrap();
    let (mut log, pages) = (read_expected("log"), read_expected("pages"));
    let (reader, end_lsn) = (client.get_reader(), Lsn(log.len() as u64));
    wait_for_replicas(client, timeline, "complete", |progress| {
        progress.is_verified && progress.commit_lsn == end_lsn
    })
    .await;
    let start_lsn = features::get_archive_start_lsn(timeline);
    let data = reader.read_range(timeline, start_lsn..end_lsn).await;
    assert!(
        data.unwrap() == log[start_lsn.0 as usize..],
        "the log of timeline {timeline} differs"
    );
    let page_reader = PageReader::new(
        client.get_transport().clone(),
        client.get_catalog_client().subscribe(),
    );
    for (expected, page_number) in pages.chunks(PAGE_SIZE).zip(0..) {
        let page = page_reader.get_page(timeline, page_number, end_lsn, TIMEOUT);
        assert!(
            page.await.unwrap().data == expected,
            "page {page_number} of timeline {timeline} differs"
        );
    }

    // The next segment combines archived bytes with new ones, and is read back from the store.
    let filler = Record::Filler {
        data: &[0; SEGMENT_BYTES as usize],
    };
    filler.encode_into(&mut log).unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    writer
        .append(log[end_lsn.0 as usize..].to_vec())
        .await
        .unwrap();
    wait_for_replicas(client, timeline, "trimmed", |progress| {
        progress.start_lsn > end_lsn
    })
    .await;
    let data = reader.read_range(timeline, start_lsn..Lsn(log.len() as u64));
    assert!(
        data.await.unwrap() == log[start_lsn.0 as usize..],
        "the segments of timeline {timeline} differ"
    );
    fs::write(directory.join(format!("expected/{timeline}.log")), log).unwrap();
}
