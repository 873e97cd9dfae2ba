//! A log node must give up a log whose segments it cannot compare with its store.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::unix::pipe;
use walbroker_catalog::{Change, ConsumerSpec};
use walbroker_client::internal::fetch_dependency_report;
use walbroker_core::Replacement;
use walbroker_core::progress::Progress;
use walbroker_harness::store_service::RequestMethod;

use super::*;
use crate::support::TIMEOUT;

const LAGGING_NODE: NodeId = NodeId(1);
const LAGGING_NAME: NodeName = NodeName::LogNode(LAGGING_NODE);

struct Fixture {
    cluster: TestCluster,
    client: Client,
    log: Log,
    writer: walbroker_client::TimelineWriter,
    store: PathBuf,
    /// The store of `LAGGING_NODE`.
    links: PathBuf,
}

impl Fixture {
    /// Commits two segments with `LAGGING_NODE`, whose store fails.
    async fn start(log_node_count: u32) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.store, settings.page_server_count) = (None, 0);
            settings.log_node_count = log_node_count;
            settings
                .log_node_arguments
                .push("--timeline-retention=256KiB".into());
        })
        .await;
        let store = PathBuf::from(cluster.get_store_settings().store.unwrap());
        let links = cluster.get_directory().join("links");
        link_prefixes(&links, &store);
        set_store(&mut cluster, &[LAGGING_NAME], &links);
        cluster.start_nodes().await.unwrap();
        let client = cluster.connect_client().await;
        let request = TimelineRequest {
            segment_size: SEGMENT_BYTES.try_into().unwrap(),
            consumer: Some(ConsumerSpec::NONE),
            members: Some([1, 2, 3].map(NodeId)),
            ..TimelineRequest::new(1.into())
        };
        client
            .get_catalog_client()
            .create_timelines(&[request])
            .await
            .unwrap();
        // A link to itself fails every request for a segment with ELOOP.
        std::fs::remove_file(links.join("segments")).unwrap();
        std::os::unix::fs::symlink("segments", links.join("segments")).unwrap();
        let log = Log {
            timeline: request.id,
            content: Vec::from_iter((0..=2 * SEGMENT_BYTES).map(|_| rand::random::<u8>())),
        };
        cluster.stop_node(LOG_NODES[1]).await.unwrap();
        let writer = client.open_writer(log.timeline).await.unwrap();
        writer.append(log.content.clone()).await.unwrap();
        cluster.start_node(LOG_NODES[1]).await.unwrap();
        Self {
            cluster,
            client,
            log,
            writer,
            store,
            links,
        }
    }

    /// Kills `LAGGING_NODE` with two uncompared segments, and lets its peers trim four.
    async fn start_with_lagging_node(log_node_count: u32) -> Self {
        let mut fixture = Self::start(log_node_count).await;
        // A fetch in the same term confirms the commit of both segments.
        fixture.kill_lagging_node();
        let end_lsn = fixture.writer.append(vec![7]).await.unwrap();
        fixture.log.content.push(7);
        for node in [2, 3].map(NodeId) {
            fixture
                .wait_for_progress(node, |it| it.commit_lsn == end_lsn)
                .await;
        }
        fixture.cluster.start_node(LAGGING_NAME).await.unwrap();
        fixture
            .wait_for_progress(LAGGING_NODE, |it| it.flush_lsn == end_lsn)
            .await;
        fixture.kill_lagging_node();
        fixture.log.extend_to(&fixture.client, 4).await;
        for node in [2, 3].map(NodeId) {
            fixture
                .wait_for_progress(node, |it| it.start_lsn.0 == 4 * SEGMENT_BYTES)
                .await;
        }
        fixture
    }

    fn kill_lagging_node(&mut self) {
        self.cluster
            .get_node_mut(LAGGING_NAME)
            .kill_process()
            .unwrap();
    }

    async fn wait_for_progress(&self, node: NodeId, condition: impl Fn(Progress) -> bool) {
        let names = [NodeName::LogNode(node)];
        super::recovery::wait_for_progress(&self.client, &self.log, &names, condition).await;
    }

    /// Restarts the other nodes first, whose final checks end their watch over recent segments.
    async fn remove_first_segment(&mut self) {
        let node_count = self.cluster.get_settings().log_node_count;
        for node in (1..=node_count)
            .map(NodeId)
            .filter(|&node| node != LAGGING_NODE)
        {
            self.cluster
                .stop_node(NodeName::LogNode(node))
                .await
                .unwrap();
            self.cluster
                .start_node(NodeName::LogNode(node))
                .await
                .unwrap();
        }
        std::fs::remove_file(self.get_first_segment_path()).unwrap();
    }

    fn get_first_segment_path(&self) -> PathBuf {
        self.store
            .join(format_segment_key(self.log.timeline, SegmentIndex(0)))
    }

    /// Starts `LAGGING_NODE`, and expects it to keep the first segment.
    async fn start_holder(&mut self) {
        self.cluster.start_node(LAGGING_NAME).await.unwrap();
        let log_path = &self.cluster.get_node(LAGGING_NAME).log_path;
        let count_failures = || {
            std::fs::read_to_string(log_path)
                .unwrap()
                .matches("segment comparison failed")
                .count()
        };
        let first_count = count_failures();
        wait_until("a comparison fails", async || {
            count_failures() > first_count
        })
        .await;
        assert!(self.has_uncompared_segment().await);
    }

    /// Returns whether `LAGGING_NODE` holds a segment that it has not found in the store.
    async fn has_uncompared_segment(&self) -> bool {
        let catalog = self.client.get_catalog_client().get_catalog();
        let (transport, node) = (
            self.client.get_transport(),
            catalog.get_node(LAGGING_NODE).unwrap(),
        );
        let mut report = None;
        wait_until("the node answers", async || {
            report = fetch_dependency_report(transport, node, TIMEOUT).await.ok();
            report.is_some()
        })
        .await;
        (report.unwrap().uncompared_timelines).contains(&self.log.timeline)
    }

    /// Commits with `LAGGING_NODE` while one peer is down.
    async fn commit_with_lagging_node(&mut self) {
        self.cluster.stop_node(LOG_NODES[1]).await.unwrap();
        let writer = self.client.open_writer(self.log.timeline).await.unwrap();
        writer.append(vec![7]).await.unwrap();
        self.log.content.push(7);
        self.cluster.start_node(LOG_NODES[1]).await.unwrap();
    }

    async fn wait_for_restored_segment(&self) {
        link_prefix(&self.links, &self.store, "segments");
        wait_until(
            "the segment is stored, and its holder has discarded it",
            async || {
                let reader = self.client.get_reader();
                let state = reader
                    .get_replica_state(LAGGING_NODE, self.log.timeline)
                    .await;
                self.get_first_segment_path().exists()
                    && !state.is_ok_and(|state| state.progress.start_lsn == Lsn(0))
                    && !self.has_uncompared_segment().await
            },
        )
        .await;
        self.log.verify_content(&self.client, 0).await;
    }
}

#[tokio::test]
async fn lagging_replica_keeps_its_segment_across_a_crash_and_replaces_a_lost_one() {
    let mut fixture = Fixture::start_with_lagging_node(3).await;
    fixture.remove_first_segment().await;
    fixture.start_holder().await;
    fixture.kill_lagging_node();
    fixture.start_holder().await;
    fixture.wait_for_restored_segment().await;
    fixture.commit_with_lagging_node().await;
}

#[tokio::test]
async fn lagging_replica_commits_beside_the_only_copy_of_a_segment_and_stores_it_later() {
    for is_recovered in [false, true] {
        let mut fixture = Fixture::start_with_lagging_node(3).await;
        fixture.remove_first_segment().await;
        fixture.start_holder().await;
        fixture.commit_with_lagging_node().await;
        fixture.kill_lagging_node();
        fixture.start_holder().await;
        fixture.commit_with_lagging_node().await;
        if is_recovered {
            fixture.cluster.stop_nodes().await.unwrap();
            link_prefix(&fixture.links, &fixture.store, "segments");
            recover_store(&fixture.cluster, LAGGING_NAME).await;
        } else {
            fixture.wait_for_restored_segment().await;
        }
        let stored = std::fs::read(fixture.get_first_segment_path()).unwrap();
        assert!(stored == fixture.log.content[..SEGMENT_BYTES as usize]);
    }
}

#[tokio::test]
async fn lagging_replica_without_the_store_catches_up_once_a_peer_finds_its_segments() {
    let mut fixture = Fixture::start_with_lagging_node(3).await;
    fixture.cluster.start_node(LAGGING_NAME).await.unwrap();
    fixture.commit_with_lagging_node().await;
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn recovery_uploads_the_segments_of_a_lagging_or_moved_replica() {
    for has_moved in [false, true] {
        let mut fixture = if has_moved {
            start_with_moved_replica().await
        } else {
            Fixture::start_with_lagging_node(3).await
        };
        fixture.remove_first_segment().await;
        fixture.start_holder().await;
        fixture.cluster.stop_nodes().await.unwrap();
        link_prefix(&fixture.links, &fixture.store, "segments");
        recover_store(&fixture.cluster, LAGGING_NAME).await;
        let stored = std::fs::read(fixture.get_first_segment_path()).unwrap();
        assert!(stored == fixture.log.content[..SEGMENT_BYTES as usize]);
    }
}

#[tokio::test]
async fn segment_that_differs_keeps_the_alarm_until_the_object_is_removed() {
    let mut fixture = Fixture::start_with_lagging_node(3).await;
    fixture.remove_first_segment().await;
    let store = RemoteStore::open(&StoreSettings::from_directory(&fixture.store)).unwrap();
    let data = vec![0; SEGMENT_BYTES as usize].into();
    store
        .upload_segment(fixture.log.timeline, SegmentIndex(0), data)
        .await
        .unwrap();
    link_prefix(&fixture.links, &fixture.store, "segments");
    fixture.start_holder().await;
    wait_for_status_text(&fixture.cluster, "differs from the committed log", true).await;
    std::fs::remove_file(fixture.get_first_segment_path()).unwrap();
    fixture.wait_for_restored_segment().await;
    wait_for_status_text(&fixture.cluster, "differs from the committed log", false).await;
}

/// Moves the replica of `LAGGING_NODE` away while that node is down.
async fn start_with_moved_replica() -> Fixture {
    let fixture = Fixture::start_with_lagging_node(4).await;
    let (timeline, joining) = (fixture.log.timeline, NodeId(4));
    let replacement = Replacement {
        leaving: LAGGING_NODE,
        joining,
    };
    let catalog = fixture.client.get_catalog_client().clone();
    let commit = catalog.commit_changes(|_| {
        Ok(vec![Change::BeginMove {
            timeline,
            replacement,
        }])
    });
    let version = commit
        .await
        .unwrap()
        .get_timeline(timeline)
        .unwrap()
        .membership
        .version;
    fixture
        .wait_for_progress(joining, |it| it.is_verified)
        .await;
    catalog
        .commit_unconditionally(vec![Change::FinishMove { timeline, version }])
        .await
        .unwrap();
    fixture
}

#[tokio::test]
async fn replica_that_has_moved_away_keeps_its_segments_until_it_can_compare_them() {
    let mut fixture = start_with_moved_replica().await;
    fixture.remove_first_segment().await;
    fixture.start_holder().await;
    fixture.wait_for_restored_segment().await;
}

#[tokio::test]
async fn node_without_the_store_trims_only_segments_that_a_peer_finds() {
    expect_trim_only_after_restore(None).await;
}

#[tokio::test]
async fn node_without_the_store_keeps_a_segment_whose_unverified_upload_was_damaged() {
    expect_trim_only_after_restore(Some(vec![0; SEGMENT_BYTES as usize])).await;
}

/// Removes the first segment, or replaces its bytes and keeps its checksums.
async fn expect_trim_only_after_restore(replacement: Option<Vec<u8>>) {
    // The fourth node confirms the last uploads, beside a stopped node and one without a store.
    let mut fixture = Fixture::start(4).await;
    for node in [2, 3].map(NodeId) {
        fixture
            .wait_for_progress(node, |it| it.start_lsn.0 == 2 * SEGMENT_BYTES)
            .await;
    }
    let path = fixture.get_first_segment_path();
    let backup_path = fixture.cluster.get_directory().join("segment");
    std::fs::copy(&path, &backup_path).unwrap();
    fixture.remove_first_segment().await;
    if let Some(data) = replacement {
        std::fs::write(&path, data).unwrap();
    }
    fixture.log.extend_to(&fixture.client, 12).await;
    fixture
        .wait_for_progress(LAGGING_NODE, |it| it.uploaded_lsn.0 == 12 * SEGMENT_BYTES)
        .await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    fixture
        .wait_for_progress(LAGGING_NODE, |it| it.start_lsn == Lsn(0))
        .await;
    std::fs::rename(backup_path, path).unwrap();
    fixture
        .wait_for_progress(LAGGING_NODE, |it| it.start_lsn.0 >= 4 * SEGMENT_BYTES)
        .await;
    fixture.cluster.stop_node(LOG_NODES[1]).await.unwrap();
    fixture.log.extend_to(&fixture.client, 19).await;
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn removal_waits_until_the_store_has_the_segments_of_the_leaving_node() {
    let mut fixture = start_with_moved_replica().await;
    let path = fixture.get_first_segment_path();
    let backup_path = fixture.cluster.get_directory().join("segment");
    std::fs::copy(&path, &backup_path).unwrap();
    fixture.remove_first_segment().await;
    fixture.start_holder().await;
    let build_removal = |timeout| {
        (fixture.cluster).build_command(&["node", "remove", "1", "--stall-timeout", timeout])
    };
    crate::support::expect_failure(build_removal("5s"), "the only copy of segments").await;
    // The node's own store still fails, so its peers look for the segment.
    std::fs::rename(backup_path, path).unwrap();
    crate::support::expect_success(build_removal("2m"), b"").await;
    fixture.log.verify_content(&fixture.client, 0).await;
}

/// Leaves the only copy of the first segment on the running `LAGGING_NODE`, whose replica has moved away.
async fn start_with_only_copy() -> Fixture {
    let mut fixture = start_with_moved_replica().await;
    fixture.remove_first_segment().await;
    fixture.start_holder().await;
    fixture
}

#[tokio::test]
async fn removal_waits_for_a_paused_node_only_while_the_store_lacks_a_segment() {
    let mut fixture = start_with_only_copy().await;
    let arguments = ["node", "remove", "1", "--stall-timeout", "5s"];
    let [first_removal, second_removal] =
        [(); 2].map(|()| fixture.cluster.build_command(&arguments));
    crate::support::expect_failure(first_removal, "the only copy of segments").await;
    (fixture.cluster.get_node_mut(LAGGING_NAME).pause_process()).unwrap();
    let expected = format!("Timelines at risk (1): {}", fixture.log.timeline);
    crate::support::expect_failure(second_removal, &expected).await;
    (fixture.cluster.get_node_mut(LAGGING_NAME).resume_process()).unwrap();
    fixture.wait_for_restored_segment().await;
    (fixture.cluster.get_node_mut(LAGGING_NAME).pause_process()).unwrap();
    fixture.cluster.run_command(&["node", "remove", "1"]).await;
    fixture.kill_lagging_node();
    fixture.log.verify_content(&fixture.client, 0).await;
}

#[tokio::test]
async fn declared_loss_removes_a_paused_node_beside_a_missing_segment() {
    let mut fixture = start_with_only_copy().await;
    (fixture.cluster.get_node_mut(LAGGING_NAME).pause_process()).unwrap();
    (fixture
        .cluster
        .run_command(&["node", "remove", "1", "--declare-disk-lost"]))
    .await;
    fixture.kill_lagging_node();
}

#[tokio::test]
async fn removal_keeps_a_stopped_node_with_the_only_copy_of_a_segment() {
    let mut fixture = start_with_only_copy().await;
    fixture.cluster.stop_node(LAGGING_NAME).await.unwrap();
    fixture.cluster.run_command(&["node", "drain", "1"]).await;
    let removal = fixture.cluster.build_command(&["node", "remove", "1"]);
    let expected = format!(
        "--declare-disk-lost. Timelines at risk (1): {}",
        fixture.log.timeline
    );
    crate::support::expect_failure(removal, &expected).await;
    fixture.cluster.start_node(LAGGING_NAME).await.unwrap();
    fixture.wait_for_restored_segment().await;
    fixture.cluster.stop_node(LAGGING_NAME).await.unwrap();
    fixture.cluster.run_command(&["node", "remove", "1"]).await;
}

#[tokio::test]
async fn removal_keeps_a_dead_node_if_its_scan_times_out() {
    let mut fixture = start_with_only_copy().await;
    fixture.cluster.stop_node(LAGGING_NAME).await.unwrap();
    fixture.cluster.run_command(&["node", "drain", "1"]).await;
    let removal = (fixture.cluster).build_command(&["node", "remove", "1", "--stall-timeout=1ms"]);
    let expected = format!("Timelines at risk (1): {}", fixture.log.timeline);
    crate::support::expect_failure(removal, &expected).await;
}

#[tokio::test]
async fn removal_keeps_a_dead_node_while_a_listing_fails() {
    let fixture = start_with_moved_replica().await;
    fixture.cluster.run_command(&["node", "drain", "1"]).await;
    // A link to itself fails the listing of its directory.
    let link = fixture.get_first_segment_path().with_file_name("link");
    std::os::unix::fs::symlink("link", &link).unwrap();
    let removal = (fixture.cluster).build_command(&["node", "remove", "1", "--stall-timeout=2s"]);
    let expected = format!("Timelines at risk (1): {}", fixture.log.timeline);
    crate::support::expect_failure(removal, &expected).await;
    std::fs::remove_file(link).unwrap();
    fixture.cluster.run_command(&["node", "remove", "1"]).await;
}

#[tokio::test]
async fn removal_ignores_a_timeline_that_is_deleted_during_its_scan() {
    let mut fixture = start_with_moved_replica().await;
    fixture.cluster.run_command(&["node", "drain", "1"]).await;
    fixture.remove_first_segment().await;
    // The scan opens this pipe, and then needs a second to confirm the absence of the next segment.
    let path = fixture.get_first_segment_path();
    let next_key = format_segment_key(fixture.log.timeline, SegmentIndex(1));
    std::fs::remove_file(fixture.store.join(next_key)).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let command = fixture.cluster.build_command(&["node", "remove", "1"]);
    let mut removal = (tokio::process::Command::from(command)
        .kill_on_drop(true)
        .spawn())
    .unwrap();
    let pid = Pid::from_raw(removal.id().unwrap() as i32).unwrap();
    let mut pipe = None;
    wait_until("the scan opens the pipe", async || {
        pipe = pipe::OpenOptions::new().open_sender(&path).ok();
        pipe.is_some()
    })
    .await;
    kill_process(pid, Signal::STOP).unwrap();
    let timeline = fixture.log.timeline.to_string();
    (fixture
        .cluster
        .run_command(&["timeline", "delete", &timeline]))
    .await;
    kill_process(pid, Signal::CONT).unwrap();
    assert!(removal.wait().await.unwrap().success());
}

#[tokio::test]
async fn declared_loss_removes_a_dead_node_beside_a_missing_segment() {
    let mut fixture = start_with_only_copy().await;
    fixture.kill_lagging_node();
    let arguments = ["node", "remove", "1", "--declare-disk-lost"];
    fixture.cluster.run_command(&arguments).await;
}

#[tokio::test]
async fn start_makes_a_used_data_directory_private() {
    let mut fixture = Fixture::start_with_lagging_node(3).await;
    let directory = fixture
        .cluster
        .get_node(LAGGING_NAME)
        .data_directory
        .clone();
    std::fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    fixture.cluster.start_node(LAGGING_NAME).await.unwrap();
    assert_eq!(
        directory.metadata().unwrap().permissions().mode() & 0o077,
        0
    );
}

#[tokio::test]
async fn removal_asks_another_node_if_no_member_can_list_the_segments() {
    let mut fixture = crate::catalog_service::fixture::Fixture::start(|settings| {
        (settings.log_node_count, settings.page_server_count) = (5, 0);
    })
    .await;
    let client = fixture.cluster.connect_client().await;
    let request = TimelineRequest {
        segment_size: SEGMENT_BYTES.try_into().unwrap(),
        consumer: Some(ConsumerSpec::NONE),
        members: Some([1, 2, 3].map(NodeId)),
        ..TimelineRequest::new(1.into())
    };
    let catalog = client.get_catalog_client();
    catalog.create_timelines(&[request]).await.unwrap();
    let mut log = Log {
        timeline: request.id,
        content: Vec::new(),
    };
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    fixture.store.add_fault(FaultRule {
        callers: LOG_NODES.map(|name| name.to_string()).into(),
        key_prefix: format_segment_prefix(log.timeline),
        methods: vec![RequestMethod::List],
        ..FaultRule::new(StoreFault::Refusal)
    });
    let dead_node = fixture.cluster.get_node_mut(NodeName::LogNode(NodeId(5)));
    dead_node.kill_process().unwrap();
    (fixture
        .cluster
        .run_command(&["node", "remove", "5", "--stall-timeout=40s"]))
    .await;
}
