//! The LSN for a time and the age of a segment, after wrong clocks, moves, deletions and repairs.

use std::time::SystemTime;

use walbroker_catalog::{ConsumerSpec, Fork, RetentionPolicy, RetentionScope};
use walbroker_client::{BranchRequest, ForkPoint, TimeLsn};
use walbroker_harness::store_service::RequestMethod;

use super::recovery::*;
use super::retention::*;
use super::*;

const REPAIR_COMMAND: [&str; 4] = ["timeline", "repair", "--all-empty", "--accept-loss"];

/// Returns a time at which an exact answer covers every earlier append, and no later one.
async fn take_quiet_time() -> SystemTime {
    tokio::time::sleep(Duration::from_millis(1600)).await;
    let time = SystemTime::now();
    tokio::time::sleep(Duration::from_millis(10)).await;
    time
}

async fn append_bytes(client: &Client, timeline: TimelineId, byte_count: u64) -> Lsn {
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append(vec![1; byte_count as usize]).await.unwrap()
}

fn format_time_flag(time: SystemTime) -> String {
    format!("--time={}", humantime::format_rfc3339_millis(time))
}

/// On a busy machine, a late replica can make any answer inexact.
async fn expect_lsn(
    cluster: &TestCluster,
    timeline: TimelineId,
    time: SystemTime,
    expected_lsn: Lsn,
) {
    let arguments = [
        "timeline",
        "lsn",
        &timeline.to_string(),
        &format_time_flag(time),
        "--json",
    ];
    let answer: serde_json::Value = cluster.run_command(&arguments).await.parse().unwrap();
    let (lsn, is_exact) = (
        Lsn(answer["lsn"].as_u64().unwrap()),
        answer["is_exact"] == true,
    );
    assert!(
        lsn == expected_lsn || (lsn < expected_lsn && !is_exact),
        "expected LSN {expected_lsn}, got {lsn} with is_exact={is_exact}"
    );
}

async fn create_child(client: &Client, parent: TimelineId) -> TimelineId {
    let request = BranchRequest::new(rand::random::<u128>().into(), parent, ForkPoint::End);
    client.create_branch(request).await.unwrap();
    request.timeline
}

/// Creates a branch at the end of `parent`, as a client does whose clock shows `unix_millis`.
async fn create_child_with_clock(
    client: &Client,
    parent: TimelineId,
    unix_millis: u64,
) -> TimelineId {
    let (reader, catalog) = (client.get_reader(), client.get_catalog_client());
    let lsn = reader.get_commit_lsn(parent).await.unwrap();
    reader.archive_log(parent, lsn).await.unwrap();
    let timeline = rand::random::<u128>().into();
    let fork = Fork {
        timeline,
        parent,
        lsn,
        unix_millis,
    };
    let plan = (catalog.get_catalog()).plan_branch(fork, Some(ConsumerSpec::NONE));
    let (request, change) = plan.unwrap();
    let requests = [request];
    let creation = catalog.create_timelines_with(&requests, vec![change]);
    creation.await.unwrap();
    timeline
}

async fn get_members(client: &Client, timeline: TimelineId) -> [NodeId; 3] {
    let catalog = client.get_catalog_client().refresh_catalog().await.unwrap();
    catalog.get_timeline(timeline).unwrap().membership.members
}

async fn run_node_command(cluster: &TestCluster, verb: &str, nodes: &[NodeId]) {
    for node in nodes {
        cluster
            .run_command(&["node", verb, &node.to_string()])
            .await;
    }
}

/// Empties the disks of the common members of `timelines`, after a stop has stored the commit times.
async fn lose_disks(cluster: &mut TestCluster, client: &Client, timelines: &[TimelineId]) {
    let members = get_members(client, timelines[0]).await;
    cluster.stop_nodes().await.unwrap();
    for node in members {
        let node = cluster.get_node_mut(NodeName::LogNode(node));
        node.wipe_disk().unwrap();
        node.arguments.push("--replace-generation=1".into());
    }
    cluster.start_nodes().await.unwrap();
    for &timeline in timelines {
        for node in members {
            wait_until("the replica awaits a repair", async || {
                let state = client.get_reader().get_replica_state(node, timeline).await;
                state.is_ok_and(|state| state.alarm.is_some())
            })
            .await;
        }
    }
}

fn build_policy(max_age_seconds: u64) -> Option<RetentionPolicy> {
    let max_age_seconds = Some(max_age_seconds);
    Some(RetentionPolicy { max_age_seconds })
}

#[tokio::test]
async fn segment_that_the_store_dates_too_early_is_not_old() {
    let early_time = SystemTime::now();
    let (cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 4).await;
    log.wait_for_segments(&client, true).await;
    for index in [1, 2] {
        let key = format_segment_key(log.timeline, SegmentIndex(index));
        (service.backdate_object(&key, Duration::from_hours(48))).unwrap();
    }
    let preview = client.preview_retention_policy(RetentionScope::Cluster, build_policy(86_400));
    assert_eq!(preview.await.unwrap(), Default::default());
    expect_lsn(&cluster, log.timeline, early_time, Lsn(0)).await;
}

#[tokio::test]
async fn segments_date_the_log_while_the_store_refuses_the_clock_probe() {
    let (mut cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 2).await;
    log.wait_for_segments(&client, true).await;
    let time = take_quiet_time().await;
    for name in LOG_NODES {
        cluster.get_node_mut(name).kill_process().unwrap();
    }
    cluster.start_nodes().await.unwrap();
    log.wait_for_segments(&client, false).await;
    service.add_fault(FaultRule {
        key_prefix: "probes/clock".to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Refusal)
    });
    let answer = client.find_lsn(log.timeline, time).await.unwrap();
    assert_eq!(answer.lsn, to_lsn(2));

    // A branch there would lack the incomplete segment.
    let arguments = [
        "timeline",
        "branch",
        &log.timeline.to_string(),
        &format_time_flag(time),
    ];
    let hint = format!("--lsn {}", answer.lsn);
    expect_failure(cluster.build_command(&arguments), &hint).await;
}

#[tokio::test]
async fn returned_replicas_do_not_date_the_commits_of_their_absence() {
    let (cluster, client, _service) = start_on_service(6).await;
    let timeline = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES)
        .await
        .timeline;
    append_bytes(&client, timeline, 1000).await;
    let first_members = get_members(&client, timeline).await;
    run_node_command(&cluster, "drain", &first_members).await;
    let lsn = append_bytes(&client, timeline, 5000).await;
    let time = take_quiet_time().await;
    run_node_command(&cluster, "activate", &first_members).await;
    run_node_command(&cluster, "drain", &get_members(&client, timeline).await).await;
    expect_lsn(&cluster, timeline, time, lsn).await;
}

#[tokio::test]
async fn clock_of_a_branchs_creator_decides_no_answer() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let parent = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES)
        .await
        .timeline;
    let early_lsn = append_bytes(&client, parent, 1000).await;
    let early_time = take_quiet_time().await;
    append_bytes(&client, parent, 1000).await;
    for unix_millis in [1, u64::MAX / 2] {
        let timeline = create_child_with_clock(&client, parent, unix_millis).await;
        let late_lsn = append_bytes(&client, timeline, 5000).await;
        expect_lsn(&cluster, timeline, take_quiet_time().await, late_lsn).await;
        expect_lsn(&cluster, timeline, early_time, early_lsn).await;
    }
}

#[tokio::test]
async fn restart_before_a_branchs_creation_leaves_an_earlier_time_exact() {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    // On a busy machine, a replica can be late, or stop before it has stored its commit times.
    for _ in 0..5 {
        let lsn = append_bytes(&client, log.timeline, 1000).await;
        let time = take_quiet_time().await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.stop_nodes().await.unwrap();
        cluster.start_nodes().await.unwrap();
        let child = create_child(&client, log.timeline).await;
        append_bytes(&client, child, 500).await;
        take_quiet_time().await;
        let answer = client.find_lsn(child, time).await.unwrap();
        if answer.is_exact {
            return assert_eq!(answer.lsn, lsn);
        }
    }
    panic!("no branch has an exact LSN for a time before its creation");
}

#[tokio::test]
async fn branch_of_a_deleted_parent_dates_only_its_own_creation() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let early_time = take_quiet_time().await;
    log.extend_to(&client, 3).await;
    expire_segments(&client, &log, 2).await;
    let child = create_child(&client, log.timeline).await;
    let deletion = ["timeline", "delete", &log.timeline.to_string()];
    cluster.run_command(&deletion).await;
    client.get_catalog_client().refresh_catalog().await.unwrap();
    expect_lsn(&cluster, child, early_time, Lsn(0)).await;
    let (lsn, is_exact) = (Lsn(log.content.len() as u64), true);
    wait_until("the present is the fork", async || {
        client.find_lsn(child, SystemTime::now()).await.ok() == Some(TimeLsn { lsn, is_exact })
    })
    .await;
}

#[tokio::test]
async fn repair_invalidates_the_commit_times_and_keeps_the_expiry_by_age() {
    let (mut cluster, client, _) = start_log_nodes(&[]).await;
    let mut logs = Vec::new();
    for _ in 0..2 {
        let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
        log.extend_to(&client, 3).await;
        log.wait_for_segments(&client, true).await;
        logs.push(log);
    }
    let (written, idle) = (logs[0].timeline, logs[1].timeline);
    append_bytes(&client, written, 5000).await;
    let time = take_quiet_time().await;
    lose_disks(&mut cluster, &client, &[written, idle]).await;
    let scope = RetentionScope::Timeline(idle);
    let preview = client
        .preview_retention_policy(scope, build_policy(1))
        .await;
    assert_eq!(preview.unwrap().unchecked_timeline_count, 1);
    (client.set_retention_policy(scope, build_policy(1)).await).unwrap();
    // The first check finds an empty replica.
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.run_command(&REPAIR_COMMAND).await;
    append_bytes(&client, written, 6000).await;
    expect_lsn(&cluster, written, time, to_lsn(3)).await;
    wait_for_sweep(&cluster.get_store_settings(), &logs[1], 2).await;
}

#[tokio::test]
async fn preview_counts_the_log_that_the_expiry_of_a_branch_releases() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    let deleted = create_child(&client, log.timeline).await;
    append_bytes(&client, deleted, 100).await;
    let mut child = Log {
        timeline: create_child(&client, deleted).await,
        content: [&log.content[..], &[1; 100]].concat(),
    };
    (cluster.run_command(&["timeline", "delete", &deleted.to_string()])).await;
    log.extend_to(&client, 9).await;
    child.extend_to(&client, 4).await;
    wait_until("both logs count up to their last segment", async || {
        let preview = client.preview_retention_policy(RetentionScope::Cluster, build_policy(1));
        preview.await.unwrap().byte_count == (8 + 3) * SEGMENT_BYTES
    })
    .await;
}

#[tokio::test]
async fn former_members_use_no_commit_time_from_before_a_repair() {
    let (mut cluster, client, _service) = start_on_service(6).await;
    let timeline = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES)
        .await
        .timeline;
    let lost_lsn = append_bytes(&client, timeline, 1000).await;
    let mut time = take_quiet_time().await;
    while client.find_lsn(timeline, time).await.unwrap().lsn < lost_lsn {
        time = take_quiet_time().await;
    }
    let first_members = get_members(&client, timeline).await;
    run_node_command(&cluster, "drain", &first_members).await;
    lose_disks(&mut cluster, &client, &[timeline]).await;
    cluster.run_command(&REPAIR_COMMAND).await;
    assert_eq!(append_bytes(&client, timeline, 5000).await, Lsn(5000));
    run_node_command(&cluster, "activate", &first_members).await;
    run_node_command(&cluster, "drain", &get_members(&client, timeline).await).await;
    // No byte of the present log was committed by then.
    assert_eq!(client.find_lsn(timeline, time).await.unwrap().lsn, Lsn(0));
}

#[tokio::test]
async fn known_issue_segment_without_an_upload_time_expires_by_the_stores_clock_alone() {
    let (_cluster, client, service) = start_on_service(3).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 4).await;
    log.wait_for_segments(&client, true).await;
    let key = format_segment_key(log.timeline, SegmentIndex(1));
    // Release 0.6.0 sets no upload time.
    assert!((service.remove_metadata(&key, "walbroker-upload-time")).unwrap());
    (service.backdate_object(&key, Duration::from_hours(48))).unwrap();
    let preview = client.preview_retention_policy(RetentionScope::Cluster, build_policy(86_400));
    assert_eq!(preview.await.unwrap().byte_count, 2 * SEGMENT_BYTES);
}

#[tokio::test]
async fn preview_reports_a_timeline_whose_replica_has_missed_uploads_as_unchecked() {
    for _ in 0..10 {
        if let Some(unchecked_count) = preview_through_lagging_replica().await {
            return assert_eq!(unchecked_count, 1);
        }
    }
    panic!("the stopped node was excluded in each of 10 clusters");
}

/// Returns the unchecked timelines, or `None` if the node was excluded, and so needs its peers to be readmitted.
async fn preview_through_lagging_replica() -> Option<u64> {
    // The fourth node keeps the catalog available.
    let (mut cluster, client, _service) = start_on_service(4).await;
    let mut log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    log.extend_to(&client, 1).await;
    let members = (get_members(&client, log.timeline).await).map(NodeName::LogNode);
    wait_for_commit(&client, &log, &members).await;
    cluster.stop_node(members[0]).await.unwrap();
    log.extend_to(&client, 4).await;
    let preview_policy = async || {
        let preview = client.preview_retention_policy(RetentionScope::Cluster, build_policy(1));
        preview.await.ok()
    };
    wait_until("the running replicas count three segments", async || {
        (preview_policy().await).is_some_and(|preview| preview.byte_count == 3 * SEGMENT_BYTES)
    })
    .await;
    // Without its peers, the returning replica is verified and stays behind.
    for &name in &members[1..] {
        cluster.stop_node(name).await.unwrap();
    }
    cluster.start_node(members[0]).await.unwrap();
    let mut is_excluded = false;
    wait_until(
        "the replica is verified, or its node is excluded",
        async || {
            let metric = cluster
                .get_node(members[0])
                .fetch_metric("walbroker_log_node_excluded");
            is_excluded = metric.await.is_ok_and(|value| value > 0.0);
            let node = members[0].get_node_id().unwrap();
            let state = client.get_reader().get_replica_state(node, log.timeline);
            is_excluded || state.await.is_ok_and(|state| state.progress.is_verified)
        },
    )
    .await;
    if is_excluded {
        return None;
    }
    let mut preview = None;
    wait_until("the node answers", async || {
        preview = preview_policy().await;
        preview.is_some()
    })
    .await;
    preview.map(|preview| preview.unchecked_timeline_count)
}

#[tokio::test]
async fn subsecond_lag_of_a_creators_clock_adds_no_later_byte_to_an_answer() {
    let (cluster, client, _) = start_log_nodes(&[]).await;
    let log = create_log(&client, ConsumerSpec::NONE, SEGMENT_BYTES).await;
    let (writer, mut earlier_lsn) = (client.open_writer(log.timeline).await.unwrap(), Lsn(0));
    // Only replicas that date the append within 0.9 s seem to confirm that clock.
    for _ in 0..3 {
        let time = SystemTime::now();
        tokio::time::sleep(Duration::from_millis(10)).await;
        let lsn = writer.append(vec![1; 1000]).await.unwrap();
        let unix_millis = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap()
            .as_millis();
        let child = create_child_with_clock(&client, log.timeline, unix_millis as u64).await;
        take_quiet_time().await;
        expect_lsn(&cluster, child, time, earlier_lsn).await;
        earlier_lsn = lsn;
    }
}
