//! Branches beside deleted and expired ancestors, lost disks, moves, and moved or restored stores.

use walbroker_catalog::{ConsumerSpec, RetentionPolicy, RetentionScope};
use walbroker_client::{BranchRequest, ClientError, ForkPoint};
use walbroker_core::protocol::Alarm;
use walbroker_harness::store_service::RequestMethod;
use walbroker_remote_store::keys::SEGMENTS_PREFIX;

use super::recovery::*;
use super::retention::*;
use super::*;
use crate::support::{collect_output, list_partials};

impl Log {
    pub(super) async fn create_branch(&self, client: &Client, byte_count: usize) -> Self {
        let point = ForkPoint::Lsn(Lsn(byte_count as u64));
        let request = BranchRequest::new(rand::random::<u128>().into(), self.timeline, point);
        client.create_branch(request).await.unwrap();
        Self {
            timeline: request.timeline,
            content: self.content[..byte_count].to_vec(),
        }
    }

    pub(super) async fn branch_at_end(&self, client: &Client) -> Self {
        self.create_branch(client, self.content.len()).await
    }

    pub(super) async fn append_random(&mut self, client: &Client, byte_count: usize) {
        let data = Vec::from_iter((0..byte_count).map(|_| rand::random::<u8>()));
        self.content.extend(&data);
        let writer = client.open_writer(self.timeline).await.unwrap();
        writer.append(data).await.unwrap();
    }

    pub(super) async fn delete_timeline(&self, client: &Client) {
        let catalog = client.get_catalog_client();
        catalog.delete_timelines(&[self.timeline]).await.unwrap();
    }
}

/// Returns a log with `segment_count` complete segments, and 1,000 more bytes.
pub(super) async fn create_parent(client: &Client, segment_count: u64) -> Log {
    let mut log = create_log(client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let byte_count = to_lsn(segment_count).0 as usize + 1000;
    log.append_random(client, byte_count).await;
    log
}

async fn wait_for_segments(cluster: &TestCluster, log: &Log, expected: &[u64]) {
    let store = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    wait_until("exactly the needed segments remain", async || {
        list_segments(&store, log.timeline).await == expected
    })
    .await;
}

#[tokio::test]
async fn deleted_ancestors_keep_what_their_branches_read_until_those_go() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut root = create_parent(&client, 2).await;
    let mut child = root.branch_at_end(&client).await;
    let early = root.create_branch(&client, 100).await;
    root.extend_to(&client, 5).await;
    child.extend_to(&client, 4).await;
    let mut grandchild = child.branch_at_end(&client).await;
    root.wait_for_segments(&client, true).await;
    root.delete_timeline(&client).await;
    child.delete_timeline(&client).await;
    wait_for_segments(&cluster, &root, &[0, 1, 2]).await;
    // A restart repeats the sweeps, and empties every cache.
    cluster.stop_nodes().await.unwrap();
    cluster.start_nodes().await.unwrap();
    grandchild.verify_content(&client, 0).await;
    let report = cluster.run_command(&["store", "verify"]).await;
    assert!(report.contains("holds all 4 segments"), "{report}");
    wait_for_status_text(&cluster, "health: ok", true).await;

    grandchild.extend_to(&client, 6).await;
    expire_segments(&client, &grandchild, 3).await;
    wait_for_segments(&cluster, &root, &[0]).await;
    wait_for_segments(&cluster, &child, &[3]).await;
    expect_first_segment(&client, &grandchild, 3).await;
    early.verify_content(&client, 0).await;
    early.delete_timeline(&client).await;
    expire_segments(&client, &grandchild, 5).await;
    for log in [root, child] {
        let directory = store.join(format_segment_prefix(log.timeline));
        wait_until("the last object is deleted", async || !directory.exists()).await;
    }
    expect_first_segment(&client, &grandchild, 5).await;
}

#[tokio::test]
async fn policy_expires_a_parent_only_as_far_as_its_branch() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let mut parent = create_parent(&client, 3).await;
    let mut child = parent.branch_at_end(&client).await;
    parent.extend_to(&client, 8).await;
    parent.wait_for_segments(&client, true).await;
    let result = client.expire_log(parent.timeline, to_lsn(7)).await.unwrap();
    assert_eq!(result.archive_start_lsn, Lsn(0));
    assert!(result.limit.unwrap().contains(&child.timeline.to_string()));
    let max_age_seconds = Some(1);
    let policy = Some(RetentionPolicy { max_age_seconds });
    let change = client.set_retention_policy(RetentionScope::Cluster, policy);
    change.await.unwrap();
    // The branch keeps its last stored segment.
    wait_for_sweep(&cluster.get_store_settings(), &parent, 2).await;
    expect_first_segment(&client, &child, 2).await;
    child.extend_to(&client, 5).await;
    wait_for_sweep(&cluster.get_store_settings(), &parent, 7).await;
    expect_first_segment(&client, &child, 4).await;
}

#[tokio::test]
async fn branch_waits_for_the_store_and_copies_no_stored_byte() {
    let (cluster, client, service) = start_on_service(3).await;
    let parent = create_parent(&client, 2).await;
    parent.wait_for_segments(&client, true).await;
    let fault = build_segment_fault(StoreFault::Refusal, vec![RequestMethod::Put]);
    service.add_fault(fault);
    let short_client = cluster.connect_administrator(Duration::from_secs(3)).await;
    let request = BranchRequest::new(7.into(), parent.timeline, ForkPoint::End);
    let result = short_client.unwrap().create_branch(request).await;
    assert!(
        result.as_ref().is_err_and(ClientError::is_transient),
        "{result:?}"
    );
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    assert_eq!(catalog.get_timeline(request.timeline), None);
    let in_stored_segment = parent.create_branch(&client, 20_000).await;
    in_stored_segment.verify_content(&client, 0).await;

    service.clear_faults();
    let branches = (0..20).map(|_| parent.branch_at_end(&client));
    for branch in futures::future::join_all(branches).await {
        branch.verify_content(&client, 0).await;
    }
    let objects = service.list_objects(SEGMENTS_PREFIX).into_iter();
    let keys = Vec::from_iter(
        objects
            .map(|it| it.key)
            .filter(|key| !key.contains("probes")),
    );
    assert_eq!(keys.len(), 3, "{keys:?}");
}

#[tokio::test]
async fn chain_in_one_segment_is_read_from_few_objects() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let mut logs = vec![create_parent(&client, 1).await];
    for depth in 0..30 {
        let mut child = logs[depth].branch_at_end(&client).await;
        child.append_random(&client, 20).await;
        logs.push(child);
    }
    let (last, catalog) = (&logs[30], client.get_catalog_client().get_catalog());
    let range = to_lsn(1)..Lsn(last.content.len() as u64 - 20);
    let parts = catalog.list_partial_owners(last.timeline, range);
    assert!(parts.len() <= 5, "{parts:?}");
    for (owner, range) in parts {
        let objects = list_partials(&cluster, owner);
        assert!(
            objects
                .iter()
                .any(|(_, object)| object.contains(&range.start))
        );
    }
    last.verify_content(&client, 0).await;
    cluster.run_command(&["store", "verify"]).await;
}

#[tokio::test]
async fn branches_survive_the_loss_of_every_disk() {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let mut parent = create_parent(&client, 1).await;
    let unwritten = parent.branch_at_end(&client).await;
    let mut written = parent.create_branch(&client, 17_000).await;
    written.append_random(&client, 300).await;
    let grandchild = written.branch_at_end(&client).await;
    parent.append_random(&client, 50).await;
    parent.content.truncate(unwritten.content.len());
    // A broker would remember the last commit.
    for node in cluster.iter_nodes_mut() {
        node.kill_process().unwrap();
    }
    for name in LOG_NODES {
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    let first_node = cluster.get_node_mut(LOG_NODES[0]);
    first_node.arguments.push("--replace-generation=1".into());
    cluster.start_nodes().await.unwrap();
    let mut logs = [parent, unwritten, written, grandchild];
    wait_until("every timeline is repaired", async || {
        let repair = cluster.build_command(&["timeline", "repair", "--all-empty", "--accept-loss"]);
        collect_output(repair, b"").await;
        let (reader, mut is_verified) = (client.get_reader(), true);
        for log in &logs {
            let state = reader.get_replica_state(NodeId(1), log.timeline).await;
            is_verified &= state.is_ok_and(|state| state.progress.is_verified);
        }
        is_verified
    })
    .await;
    for log in &mut logs {
        log.verify_content(&client, 0).await;
        log.extend_to(&client, 2).await;
        log.wait_for_segments(&client, true).await;
        log.verify_content(&client, 0).await;
    }
}

#[tokio::test]
async fn parent_that_has_lost_a_commit_below_a_fork_stops_until_it_resumes_from_the_store() {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let mut parent = create_parent(&client, 0).await;
    wait_for_commit(&client, &parent, &LOG_NODES).await;
    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    parent.append_random(&client, 1000).await;
    let branch = parent.branch_at_end(&client).await;
    // A broker would remember the last commit.
    for node in cluster
        .iter_nodes_mut()
        .filter(|node| node.get_pid().is_some())
    {
        node.kill_process().unwrap();
    }
    for name in &LOG_NODES[..2] {
        cluster.get_node_mut(*name).wipe_disk().unwrap();
    }
    cluster.start_node(LOG_NODES[2]).await.unwrap();
    cluster.start_nodes().await.unwrap();
    let get_state = async |node| {
        let state = client
            .get_reader()
            .get_replica_state(NodeId(node), parent.timeline);
        state.await.ok()
    };
    for node in [1, 2] {
        wait_until("the empty disk reports the loss", async || {
            get_state(node).await.is_some_and(|state| {
                assert!(!state.progress.is_verified, "{state:?}");
                state.alarm == Some(Alarm::LogLost)
            })
        })
        .await;
    }
    let id = parent.timeline.to_string();
    let build_repair =
        |cluster: &TestCluster, flag| cluster.build_command(&["timeline", "repair", &id, flag]);
    expect_failure(build_repair(&cluster, "--end-lsn=1000"), "up to LSN 2000").await;

    cluster.stop_node(LOG_NODES[2]).await.unwrap();
    cluster.get_node_mut(LOG_NODES[2]).wipe_disk().unwrap();
    cluster.start_node(LOG_NODES[2]).await.unwrap();
    wait_until("the parent resumes at the fork", async || {
        let output = collect_output(build_repair(&cluster, "--end-lsn=2000"), b"");
        output.await.status.success()
    })
    .await;
    parent.append_random(&client, 1000).await;
    for log in [&parent, &branch, &parent.branch_at_end(&client).await] {
        log.verify_content(&client, 0).await;
    }
}

#[tokio::test]
async fn successor_of_a_dead_member_serves_inherited_and_own_bytes() {
    let (mut cluster, client, _service) = start_on_service(6).await;
    let parent = create_parent(&client, 1).await;
    let mut child = parent.branch_at_end(&client).await;
    child.append_random(&client, 300).await;
    parent.delete_timeline(&client).await;
    let spec = client.find_timeline(child.timeline).await.unwrap();
    let members = spec.membership.members;
    let dead_node = cluster.get_node_mut(NodeName::LogNode(members[0]));
    dead_node.kill_process().unwrap();
    let removal = ["node", "remove", &members[0].to_string()];
    cluster.run_command(&removal).await;
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    let new_members = catalog.get_timeline(spec.id).unwrap().membership.members;
    let successor = new_members.into_iter().find(|node| !members.contains(node));
    let read = (client.get_reader()).read_replica(successor.unwrap(), spec.id, Lsn(0), 1 << 20);
    assert!(read.await.unwrap().data == child.content);
}

#[tokio::test]
async fn store_check_and_adoption_cover_the_objects_of_a_deleted_parent() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let parent = create_parent(&client, 2).await;
    let child = parent.branch_at_end(&client).await;
    parent.delete_timeline(&client).await;
    cluster.stop_nodes().await.unwrap();
    let copy = move_store(&mut cluster, &store).await;
    cluster.start_nodes().await.unwrap();
    child
        .verify_content(&connect_to_store(&copy).await, 0)
        .await;

    let key = format_segment_key(parent.timeline, SegmentIndex(1));
    std::fs::remove_file(copy.join(&key)).unwrap();
    let partials = walbroker_remote_store::keys::format_partial_prefix(parent.timeline);
    std::fs::remove_dir_all(copy.join(partials)).unwrap();
    let mut command = cluster.build_command(&["store", "verify", "--store"]);
    command.arg(&copy);
    let output = collect_output(command, b"").await;
    let report = String::from_utf8(output.stdout).unwrap();
    let gap = "no intact object has LSN 32768 to 33768";
    assert!(report.contains(&key) && report.contains(gap), "{report}");
}

#[tokio::test]
async fn recovery_stores_the_bytes_below_a_fork_that_the_backup_lacks() {
    let (mut cluster, client, store) = start_log_nodes(&[]).await;
    let mut logs = vec![create_parent(&client, 1).await];
    logs[0].wait_for_segments(&client, true).await;
    let backup = copy_store(&cluster, &store, "backup").await;
    // The later ones rely on merged copies, which the recovery does not store again.
    for depth in 0..8 {
        let mut child = logs[depth].branch_at_end(&client).await;
        child.append_random(&client, 20).await;
        logs.push(child);
    }
    for log in &logs {
        wait_for_commit(&client, log, &LOG_NODES).await;
    }
    cluster.stop_nodes().await.unwrap();
    restore_directory(&backup, &store).unwrap();
    for report in recover_twice(&cluster, &LOG_NODES).await {
        for log in &logs {
            assert_eq!(parse_missing_ranges(&report, log.timeline), [], "{report}");
        }
    }
    cluster.start_nodes().await.unwrap();
    let (client, mut last) = (cluster.connect_client().await, logs.pop().unwrap());
    for log in logs {
        log.delete_timeline(&client).await;
    }
    last.verify_content(&client, 0).await;
    cluster.run_command(&["store", "verify"]).await;
    last.extend_to(&client, 2).await;
    last.wait_for_segments(&client, true).await;
    last.verify_content(&client, 0).await;
}
