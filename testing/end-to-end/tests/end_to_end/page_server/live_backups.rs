//! Pages of a timeline with expired log, after a backup of a running cluster or the loss of a checkpoint.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tonic::Code;
use walbroker_catalog::TimelineRequest;
use walbroker_client::{Client, PageReadError};
use walbroker_core::{Lsn, NodeId, SegmentIndex};
use walbroker_harness::faults::disk::{restore_directory, snapshot_directory};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::PageHistory;
use walbroker_remote_store::keys::format_segment_key;

use super::fixture::FIRST_SERVER;
use super::history::{Log, SEGMENT_BYTES, delete_timeline};
use crate::support::{TIMEOUT, TestCluster, expect_success, wait_for_status_text, wait_until};

const LOG_NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn to_lsn(segment_count: u64) -> Lsn {
    Lsn(segment_count * SEGMENT_BYTES)
}

async fn start_cluster(checkpoint_interval: &str) -> (TestCluster, Client, PathBuf) {
    let cluster = TestCluster::start(|settings| {
        settings.store = None;
        settings.page_server_arguments = vec![
            format!("--checkpoint-interval={checkpoint_interval}"),
            "--cache-size=0".to_owned(),
        ];
    })
    .await;
    let client = cluster.connect_client().await;
    let store = cluster.get_store_settings().store.unwrap().into();
    (cluster, client, store)
}

/// Waits until the store has all complete segments of `log` and a checkpoint at its end.
async fn wait_for_checkpoint(client: &Client, log: &Log) {
    for node in LOG_NODES {
        wait_until("the log is checkpointed and trimmed", async || {
            let state = client.get_reader().get_replica_state(node, log.id).await;
            state.is_ok_and(|state| {
                state.progress.page_durable_lsn == log.get_end_lsn()
                    && state.progress.start_lsn == to_lsn(log.get_end_lsn().0 / SEGMENT_BYTES)
            })
        })
        .await;
    }
}

async fn expire_and_sweep(client: &Client, store: &Path, log: &Log, segment_count: u64) {
    log.expire_log(client, to_lsn(segment_count)).await;
    let paths =
        (0..segment_count).map(|index| store.join(format_segment_key(log.id, SegmentIndex(index))));
    for path in paths {
        wait_until("the segment is deleted", async || !path.exists()).await;
    }
}

/// Returns the output of the last run.
pub(super) async fn recover_twice(cluster: &TestCluster) -> String {
    let mut output = Vec::new();
    for node in [LOG_NODES; 2].concat() {
        let mut command = cluster.get_node(NodeName::LogNode(node)).build_command();
        command.arg("--recover-store");
        output = expect_success(command, b"").await;
    }
    String::from_utf8(output).unwrap()
}

/// Copies `store` while its page server, which merges and deletes runs, is stopped.
async fn copy_store(cluster: &mut TestCluster, store: &Path, name: &str) -> PathBuf {
    cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
    let copy = cluster.get_directory().join(name);
    wait_until("a copy succeeds", async || {
        snapshot_directory(store, &copy).is_ok()
    })
    .await;
    cluster.start_node(FIRST_SERVER).await.unwrap();
    copy
}

/// A stopped cluster, with copies of its store from before and after it has expired log and branched.
struct Backups {
    cluster: TestCluster,
    store: PathBuf,
    before: PathBuf,
    after: PathBuf,
    parent: Log,
    /// Forked at the end of the parent.
    late_branch: Log,
    /// Forked below every checkpoint that the copies have.
    early_branch: Log,
}

impl Backups {
    async fn create() -> Self {
        let (mut cluster, client, store) = start_cluster("200ms").await;
        let mut parent = Log::create(&client, SEGMENT_BYTES).await;
        parent.append_updates(&client, 58).await;
        wait_for_checkpoint(&client, &parent).await;
        expire_and_sweep(&client, &store, &parent, 1).await;
        let before = copy_store(&mut cluster, &store, "before").await;
        // These stay in the incomplete segment, which the disks keep.
        parent.append_updates(&client, 2).await;
        wait_for_checkpoint(&client, &parent).await;
        // The second one deletes the snapshot of the first copy.
        for segment_count in [2, 4] {
            expire_and_sweep(&client, &store, &parent, segment_count).await;
        }
        let late_branch = parent.create_branch(&client, parent.get_end_lsn()).await;
        let early_branch = parent.create_branch(&client, to_lsn(5) + 100).await;
        let after = copy_store(&mut cluster, &store, "after").await;
        cluster.stop_nodes().await.unwrap();
        Self {
            cluster,
            store,
            before,
            after,
            parent,
            late_branch,
            early_branch,
        }
    }

    /// Restores a backup that has copied `late_prefixes` after the changes, and the others before.
    fn restore_prefixes(&self, late_prefixes: &[&str]) {
        restore_directory(&self.before, &self.store).unwrap();
        for prefix in late_prefixes {
            restore_directory(&self.after.join(prefix), &self.store.join(prefix)).unwrap();
        }
    }

    /// Takes each file below `prefix` from a random copy, which may lack it. Checksums follow their segment.
    fn shuffle_files(&self, prefix: &str, random: &mut SmallRng) {
        let entries = [&self.before, &self.after].map(|copy| copy.join(prefix).read_dir().unwrap());
        let files = entries.into_iter().flatten().map(Result::unwrap);
        let names = files
            .filter(|file| file.path().is_file())
            .map(|file| file.file_name());
        let mut copy = &self.before;
        for name in BTreeSet::from_iter(names) {
            let key = Path::new(prefix).join(name);
            if key.extension().is_none() {
                copy = [&self.before, &self.after][random.random_range(0..2)];
            }
            _ = std::fs::remove_file(self.store.join(&key));
            if copy.join(&key).exists() {
                std::fs::copy(copy.join(&key), self.store.join(&key)).unwrap();
            }
        }
    }

    /// Recovers the store, and checks every page. Returns whether the recovery has reported lost past pages.
    async fn recover_and_verify(mut self) -> bool {
        let report = recover_twice(&self.cluster).await;
        assert!(report.contains("no committed byte"), "{report}");
        let has_lost_pages = report.contains("past pages that are lost");
        self.cluster.start_nodes().await.unwrap();
        let (client, parent) = (&self.cluster.connect_client().await, &mut self.parent);
        parent.verify_pages(client).await;
        self.late_branch.verify_pages(client).await;
        parent.verify_past_pages(client, parent.get_end_lsn()).await;
        for log in [&*parent, &self.early_branch] {
            verify_early_pages(client, log, to_lsn(5) + 100, has_lost_pages).await;
        }
        self.cluster.run_command(&["store", "verify"]).await;

        // An expiry below the lost pages passes their loss on, and one above them ends it.
        delete_timeline(client, &self.early_branch).await;
        delete_timeline(client, &self.late_branch).await;
        parent.expire_log(client, to_lsn(5)).await;
        verify_early_pages(client, parent, to_lsn(6), has_lost_pages).await;
        parent.append_updates(client, 30).await;
        parent.expire_log(client, to_lsn(9)).await;
        parent.verify_past_pages(client, to_lsn(9) + 1).await;
        wait_for_status_text(&self.cluster, "health: ok", true).await;
        has_lost_pages
    }
}

/// With `has_lost_pages`, a page that has changed since `lsn` must be refused.
async fn verify_early_pages(client: &Client, log: &Log, lsn: Lsn, has_lost_pages: bool) {
    let (reader, mut is_refused) = (client.create_page_reader(), false);
    for (expected, number) in log.build_pages(lsn).iter().zip(0..) {
        match reader.get_past_page(log.id, number, lsn, TIMEOUT).await {
            Ok(page) => assert!(page.data == expected, "page {number} at {lsn}"),
            Err(PageReadError::Refused { status, .. }) if status.code() == Code::OutOfRange => {
                assert!(status.message().contains("restored backup"), "{status}");
                is_refused = true;
            }
            Err(error) => panic!("page {number} at {lsn}: {error}"),
        }
    }
    assert_eq!(is_refused, has_lost_pages);
}

async fn recover_backup(late_prefixes: &[&str]) -> bool {
    let backups = Backups::create().await;
    backups.restore_prefixes(late_prefixes);
    backups.recover_and_verify().await
}

#[tokio::test]
async fn backup_in_reverse_key_order_keeps_every_page() {
    assert!(!recover_backup(&["catalog"]).await);
    assert!(!recover_backup(&["checkpoints", "catalog"]).await);
}

#[tokio::test]
async fn backup_in_key_order_loses_only_the_past_pages_below_its_checkpoint() {
    assert!(recover_backup(&["segments"]).await);
    assert!(!recover_backup(&["checkpoints", "segments"]).await);
}

#[tokio::test]
async fn backup_with_checkpoints_first_or_last_is_recovered() {
    assert!(recover_backup(&["segments", "catalog"]).await);
    assert!(!recover_backup(&["checkpoints"]).await);
}

#[tokio::test]
async fn backup_in_shuffled_order_gives_no_wrong_page() {
    for (seed, late_prefixes) in [(1, &["catalog"][..]), (2, &["checkpoints"]), (3, &[])] {
        let (backups, mut random) = (Backups::create().await, SmallRng::seed_from_u64(seed));
        backups.restore_prefixes(late_prefixes);
        let mut shards = backups.store.join("checkpoints").read_dir().unwrap();
        let history = shards.find_map(|entry| {
            let path = entry
                .unwrap()
                .path()
                .join(format!("history/{}", backups.parent.id));
            path.exists().then_some(path)
        });
        let history = history.unwrap();
        let history_prefix = history
            .strip_prefix(&backups.store)
            .unwrap()
            .to_str()
            .unwrap();
        backups.shuffle_files(history_prefix, &mut random);
        backups.shuffle_files(&format!("segments/{}", backups.parent.id), &mut random);
        backups.recover_and_verify().await;
    }
}

/// The server learns of the loss at a read while it runs, and at the load after a restart.
#[tokio::test]
async fn lost_runs_are_rebuilt_from_the_snapshot_and_the_retained_log() {
    for is_restarted in [false, true] {
        let (mut cluster, client, store) = start_cluster("200ms").await;
        let client = &client;
        let mut log = Log::create(client, SEGMENT_BYTES).await;
        let mut neighbour = log.clone();
        neighbour.id = rand::random::<u128>().into();
        let request = TimelineRequest {
            consumer: Some(client.find_timeline(log.id).await.unwrap().consumer),
            ..TimelineRequest::new(neighbour.id)
        };
        client
            .get_catalog_client()
            .create_timelines(&[request])
            .await
            .unwrap();
        neighbour.append_updates(client, 5).await;
        log.append_updates(client, 36).await;
        log.expire_log(client, to_lsn(2)).await;
        wait_for_checkpoint(client, &log).await;
        wait_for_checkpoint(client, &neighbour).await;
        let history = store.join(log.get_history_prefix(client).await);
        let runs = history.parent().unwrap().with_file_name("runs");
        if is_restarted {
            cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
        }
        std::fs::rename(&runs, cluster.get_directory().join("runs")).unwrap();
        if is_restarted {
            cluster.start_node(FIRST_SERVER).await.unwrap();
        }
        neighbour.verify_pages(client).await;
        log.verify_pages(client).await;

        // The new checkpoint has the expired pages itself.
        log.append_updates(client, 1).await;
        wait_for_checkpoint(client, &log).await;
        cluster.get_node_mut(FIRST_SERVER).kill_process().unwrap();
        std::fs::remove_dir_all(history).unwrap();
        cluster.start_node(FIRST_SERVER).await.unwrap();
        log.verify_pages(client).await;
    }
}

#[tokio::test]
async fn past_page_is_read_while_an_upload_has_yet_to_store_its_checksums() {
    let (_cluster, client, store) = start_cluster("24h").await;
    let mut log = Log::create(&client, SEGMENT_BYTES).await;
    log.append_updates(&client, 12).await;
    let key = format_segment_key(log.id, SegmentIndex(0)) + ".checksums-v1";
    wait_until("the checksums are removed", async || {
        std::fs::remove_file(store.join(&key)).is_ok()
    })
    .await;
    log.verify_past_pages(&client, to_lsn(1)).await;
}

#[tokio::test]
async fn repair_is_refused_below_a_stored_layer_of_past_pages() {
    let (mut cluster, client, store) = start_cluster("24h").await;
    let mut log = Log::create(&client, 2 * PageHistory::LAYER_BYTES).await;
    log.append_updates(&client, 8300).await;
    let past_lsn = log.get_end_lsn();
    log.append_updates(&client, 20).await;
    log.verify_pages(&client).await;
    log.verify_past_pages(&client, past_lsn).await;
    let history = store.join(log.get_history_prefix(&client).await);
    let layer_path = history.join(format!("0-{}", PageHistory::LAYER_BYTES));
    wait_until("the layer is stored", async || layer_path.exists()).await;
    for node in cluster.iter_nodes_mut() {
        node.kill_process().unwrap();
    }
    // On a slow machine, the nodes may have archived the log meanwhile.
    _ = std::fs::remove_dir_all(store.join("segments"));
    _ = std::fs::remove_dir_all(store.join("tails"));
    for node in LOG_NODES {
        let node = cluster.get_node_mut(NodeName::LogNode(node));
        node.wipe_disk().unwrap();
        node.arguments.push("--replace-generation=1".into());
    }
    cluster.start_nodes().await.unwrap();
    let arguments = ["timeline", "repair", &log.id.to_string(), "--end-lsn=0"];
    wait_until("the repair is refused for the layer", async || {
        let mut command = tokio::process::Command::from(cluster.build_command(&arguments));
        let output = command.output().await.unwrap();
        assert!(!output.status.success(), "the repair is accepted");
        String::from_utf8_lossy(&output.stderr).contains("were uploaded or applied")
    })
    .await;
}

/// Expires `logs` up to `segment_count` segments after a backup has copied all but `segments/`, and recovers it.
async fn recover_expiry_in_key_order(
    cluster: &mut TestCluster,
    store: &Path,
    logs: &[&Log],
    segment_count: u64,
) -> String {
    let client = cluster.connect_client().await;
    let backup = copy_store(cluster, store, "backup").await;
    for log in logs {
        expire_and_sweep(&client, store, log, segment_count).await;
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&store.join("segments"), &backup.join("segments")).unwrap();
    restore_directory(&backup, store).unwrap();
    recover_twice(cluster).await
}

/// The inherited pages come from the parent's partial segment, from the log of two ancestors above a
/// snapshot, or from the branch's own earlier snapshot.
#[tokio::test]
async fn backup_in_key_order_keeps_the_pages_of_a_branch_that_expires_during_it() {
    for (is_nested, has_own_snapshot) in [(false, false), (true, false), (false, true)] {
        let (mut cluster, client, store) = start_cluster("200ms").await;
        let mut parent = Log::create(&client, SEGMENT_BYTES).await;
        parent.append_updates(&client, 4).await;
        if is_nested {
            parent.append_updates(&client, 14).await;
            wait_for_checkpoint(&client, &parent).await;
            expire_and_sweep(&client, &store, &parent, 1).await;
            parent = parent.create_branch(&client, parent.get_end_lsn()).await;
            parent.append_updates(&client, 8).await;
        }
        let mut branch = parent.create_branch(&client, parent.get_end_lsn()).await;
        branch.append_updates(&client, 50).await;
        wait_for_checkpoint(&client, &branch).await;
        if has_own_snapshot {
            expire_and_sweep(&client, &store, &branch, 2).await;
        }
        let report = recover_expiry_in_key_order(&mut cluster, &store, &[&branch], 5).await;
        assert!(report.contains("no committed byte"), "{report}");
        assert!(report.contains("past pages that are lost"), "{report}");

        cluster.start_nodes().await.unwrap();
        let client = &cluster.connect_client().await;
        let checkpoint_lsn = branch.get_end_lsn();
        parent.verify_pages(client).await;
        branch.verify_pages(client).await;
        for lsn in [to_lsn(5), to_lsn(5) + 100] {
            verify_early_pages(client, &branch, lsn, true).await;
        }
        branch.append_updates(client, 30).await;
        branch.verify_pages(client).await;
        branch.verify_past_pages(client, checkpoint_lsn).await;
        let child = branch.create_branch(client, checkpoint_lsn).await;
        child.verify_pages(client).await;
        delete_timeline(client, &child).await;
        cluster.run_command(&["store", "verify"]).await;
        let lsn = to_lsn(checkpoint_lsn.0 / SEGMENT_BYTES + 1);
        branch.expire_log(client, lsn).await;
        branch.verify_past_pages(client, lsn).await;
        branch.verify_pages(client).await;
    }
}

#[tokio::test]
async fn recovery_lists_the_gap_and_keeps_the_inherited_pages_of_a_branch_without_its_first_segment()
 {
    let (mut cluster, client, store) = start_cluster("200ms").await;
    let mut parent = Log::create(&client, SEGMENT_BYTES).await;
    parent.append_updates(&client, 20).await;
    wait_for_checkpoint(&client, &parent).await;
    let mut branch = parent.create_branch(&client, parent.get_end_lsn()).await;
    delete_timeline(&client, &parent).await;
    let backup = copy_store(&mut cluster, &store, "backup").await;
    branch.append_updates(&client, 30).await;
    wait_for_checkpoint(&client, &branch).await;
    expire_and_sweep(&client, &store, &branch, 5).await;
    cluster.stop_nodes().await.unwrap();
    // The documented order copies the catalog last.
    restore_directory(&store.join("catalog"), &backup.join("catalog")).unwrap();
    restore_directory(&backup, &store).unwrap();
    let report = recover_twice(&cluster).await;
    assert!(report.contains(&branch.id.to_string()), "{report}");

    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    assert_eq!(
        client.get_archive_start_lsn(branch.id).await.unwrap(),
        Lsn(0)
    );
    branch
        .verify_past_pages(&client, parent.get_end_lsn())
        .await;
}

#[tokio::test]
async fn known_issue_backup_in_key_order_loses_the_pages_of_a_branch_that_expires_with_its_parent()
{
    let (mut cluster, client, store) = start_cluster("200ms").await;
    let mut parent = Log::create(&client, SEGMENT_BYTES).await;
    parent.append_updates(&client, 4).await;
    let mut branch = parent.create_branch(&client, parent.get_end_lsn()).await;
    for log in [&mut branch, &mut parent] {
        log.append_updates(&client, 30).await;
        wait_for_checkpoint(&client, log).await;
    }
    // A backup in key order copies the partial segment at the fork after its deletion too.
    _ = std::fs::remove_dir_all(store.join("tails"));
    let report = recover_expiry_in_key_order(&mut cluster, &store, &[&branch, &parent], 2).await;
    assert!(
        report.contains(&branch.id.to_string()) && !report.contains("no committed byte"),
        "known issue no longer shows: remove it from docs/known-issues.md and invert this test"
    );
}
