//! Log nodes with full disks, damaged files and objects, and few descriptors.

mod archival;
mod manifest;
mod removal;
mod subscriptions;
mod unreadable_bytes;

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use walbroker_catalog::{ConsumerSpec, TimelineRequest};
use walbroker_client::Client;
use walbroker_core::protocol::Alarm;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_harness::store_service::{
    FaultRule, RequestMethod, StoreFault, StoreService, StoreServiceSettings,
};
use walbroker_local_cluster::NodeName;
use walbroker_remote_store::keys::{SEGMENTS_PREFIX, parse_segment_key};

use crate::support::{TIMEOUT, TestCluster, list_partials, wait_until};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const ABSENT_CONSUMER: ConsumerSpec = ConsumerSpec::External(NodeId(5000));
/// Over half of the disk budget, in about 70 files.
const FILLER_BYTES: usize = 18 << 20;

async fn create_cluster() -> TestCluster {
    TestCluster::create(|settings| {
        (settings.store, settings.page_server_count) = (None, 0);
        settings.log_node_arguments = vec!["--disk-budget=32MiB".into()];
    })
    .await
}

/// Creates a timeline, and waits until every replica has committed `byte_count` bytes of value 1.
async fn create_log(
    client: &Client,
    consumer: ConsumerSpec,
    segment_bytes: u64,
    byte_count: usize,
) -> TimelineId {
    let request = TimelineRequest {
        segment_size: segment_bytes.try_into().unwrap(),
        consumer: Some(consumer),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let timeline = client
        .get_catalog_client()
        .create_timelines(&[request])
        .await
        .unwrap()[0]
        .id;
    let writer = client.open_writer(timeline).await.unwrap();
    for data in vec![1; byte_count].chunks(1 << 20) {
        writer.append(data.to_vec()).await.unwrap();
    }
    for node in NODES {
        wait_until("the replica has committed the log", async || {
            let state = client.get_reader().get_replica_state(node, timeline).await;
            state.is_ok_and(|state| state.progress.commit_lsn == Lsn(byte_count as u64))
        })
        .await;
    }
    timeline
}

/// Reads the log of [`create_log`] from `node` alone, and repeats each failed read at once.
async fn read_log(client: &Client, node: NodeId, timeline: TimelineId, byte_count: usize) {
    // Until then, the node serves the log from memory.
    tokio::time::sleep(2 * walbroker_core::timeouts::CACHE_DURATION).await;
    let (mut lsn, mut progress_time) = (Lsn(0), std::time::Instant::now());
    while lsn < Lsn(byte_count as u64) {
        assert!(
            progress_time.elapsed() < TIMEOUT,
            "node {node} does not serve LSN {lsn}"
        );
        if let Ok(reply) = client
            .get_reader()
            .read_replica(node, timeline, lsn, 64 << 10)
            .await
        {
            assert!(!reply.data.is_empty() && reply.data.iter().all(|&byte| byte == 1));
            (lsn, progress_time) = (lsn + reply.data.len() as u64, std::time::Instant::now());
        }
        tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    }
}

async fn fetch_metric(cluster: &TestCluster, node: NodeId, name: &str) -> f64 {
    let name = format!("walbroker_log_node_{name}");
    cluster
        .get_node(NodeName::LogNode(node))
        .fetch_metric(&name)
        .await
        .unwrap()
}

fn list_paths(directory: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
}

/// Ignores a file that the node has removed meanwhile.
fn corrupt_byte(path: &Path, offset: u64) {
    if let Ok(file) = std::fs::File::options().write(true).open(path)
        && file.metadata().unwrap().len() > offset
    {
        file.write_all_at(&[2], offset).unwrap();
        file.sync_all().unwrap();
    }
}

/// Restarts the cluster on empty disks, as the manual describes.
pub(crate) async fn replace_all_disks(cluster: &mut TestCluster) {
    // A broker would remember the commit.
    for node in cluster.iter_nodes_mut() {
        node.kill_process().unwrap();
    }
    for name in NODES.map(NodeName::LogNode) {
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    let first_node = cluster.get_node_mut(NodeName::LogNode(NODES[0]));
    let is_repeated = (first_node.arguments)
        .pop_if(|it| it == "--replace-generation=1")
        .is_some();
    let generation = if is_repeated { 2 } else { 1 };
    first_node
        .arguments
        .push(format!("--replace-generation={generation}").into());
    cluster.start_nodes().await.unwrap();
}

#[tokio::test]
async fn loss_of_every_disk_stops_every_timeline_and_a_bulk_repair_keeps_the_stored_bytes() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let stored = create_log(&client, ConsumerSpec::NONE, 16 << 10, 32 << 10).await;
    let short = create_log(&client, ConsumerSpec::NONE, 16 << 10, 100).await;
    let empty = create_log(&client, ConsumerSpec::NONE, 16 << 10, 0).await;
    let consumed = create_log(&client, ABSENT_CONSUMER, 16 << 10, 100).await;
    wait_until("the segments are uploaded", async || {
        let state = client
            .get_reader()
            .get_replica_state(NODES[0], stored)
            .await;
        state.is_ok_and(|state| state.progress.uploaded_lsn == Lsn(32 << 10))
    })
    .await;
    replace_all_disks(&mut cluster).await;
    for (flags, resumed_timelines) in [
        (&[][..], &[][..]),
        (&["--accept-loss"], &[stored, short, empty]),
    ] {
        wait_for_lost_logs(&client, &[stored, short, empty, consumed]).await;
        let command = cluster
            .build_command(&[&["timeline", "repair", "--all-empty", "--json"], flags].concat());
        let output = tokio::process::Command::from(command)
            .output()
            .await
            .unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let entries: Vec<serde_json::Value> = serde_json::from_slice(&output.stdout).unwrap();
        for (timeline, expected_error) in [
            (stored, None),
            (consumed, Some("--consumer-lsn")),
            (short, None),
            (empty, None),
        ] {
            let entry = entries
                .iter()
                .find(|entry| entry["timeline"] == timeline.to_string())
                .unwrap();
            assert_eq!(entry["is_resumed"], resumed_timelines.contains(&timeline));
            match expected_error {
                Some(text) => assert!(entry["error"].as_str().unwrap().contains(text), "{entry}"),
                None => assert!(entry["error"].is_null(), "{entry}"),
            }
        }
    }
    read_log(&client, NODES[0], stored, 32 << 10).await;
    for (timeline, lsn) in [(stored, Lsn(32 << 10)), (short, Lsn(0)), (empty, Lsn(0))] {
        let writer = client.open_writer(timeline).await.unwrap();
        assert_eq!(writer.append("record").await.unwrap(), lsn + 6);
    }
    wait_for_lost_logs(&client, &[consumed]).await;
}

#[tokio::test]
async fn repair_of_a_timeline_without_stored_bytes_fences_its_earlier_writer() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 16 << 10, 0).await;
    let earlier_client = cluster.connect_client().await;
    let earlier_writer = earlier_client.open_writer(timeline).await.unwrap();
    replace_all_disks(&mut cluster).await;
    wait_for_lost_logs(&client, &[timeline]).await;
    cluster
        .run_command(&["timeline", "repair", "--all-empty", "--accept-loss"])
        .await;

    let writer = client.open_writer(timeline).await.unwrap();
    assert!(writer.get_term() > earlier_writer.get_term());
    let result = earlier_writer.append("earlier").await;
    assert!(
        matches!(result, Err(walbroker_client::ClientError::Fenced { .. })),
        "{result:?}"
    );
    assert_eq!(writer.append("later").await.unwrap(), Lsn(5));
}

#[tokio::test]
async fn repair_of_a_timeline_without_stored_bytes_repeats_no_term() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 16 << 10, 0).await;
    // A writer that stayed connected would announce its term again. A paused one does not.
    let earlier_term = client.open_writer(timeline).await.unwrap().get_term();
    drop(client);
    replace_all_disks(&mut cluster).await;
    let client = cluster.connect_client().await;
    wait_for_lost_logs(&client, &[timeline]).await;
    cluster
        .run_command(&["timeline", "repair", "--all-empty", "--accept-loss"])
        .await;

    let writer = client.open_writer(timeline).await.unwrap();
    let term = writer.get_term();
    assert!(term > earlier_term, "term {term} follows {earlier_term}");
    assert_eq!(writer.append("record").await.unwrap(), Lsn(6));
}

#[tokio::test]
async fn second_repair_repeats_no_term_although_openings_have_outrun_the_clock() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let timeline = create_log(
        &cluster.connect_client().await,
        ConsumerSpec::NONE,
        16 << 10,
        0,
    )
    .await;
    let mut earlier_term = walbroker_core::Term(0);
    for opening_count in [300, 1] {
        replace_all_disks(&mut cluster).await;
        let client = cluster.connect_client().await;
        wait_for_lost_logs(&client, &[timeline]).await;
        let repair = ["timeline", "repair", "--all-empty", "--accept-loss"];
        cluster.run_command(&repair).await;
        for _ in 0..opening_count {
            let term = client.open_writer(timeline).await.unwrap().get_term();
            assert!(term > earlier_term, "term {term} follows {earlier_term}");
            earlier_term = term;
        }
    }
}

/// Fails if a replica of `timelines` is verified before each has raised the alarm.
async fn wait_for_lost_logs(client: &Client, timelines: &[TimelineId]) {
    for &timeline in timelines {
        for node in NODES {
            wait_until("the replica reports the lost log", async || {
                let state = client.get_reader().get_replica_state(node, timeline).await;
                state.is_ok_and(|state| {
                    assert!(!state.progress.is_verified, "{state:?}");
                    state.alarm == Some(Alarm::LogLost)
                })
            })
            .await;
        }
    }
}

#[tokio::test]
async fn loss_of_every_disk_stops_a_timeline_with_an_offloaded_tail() {
    expect_stop_with_offloaded_tail(&NODES).await;
}

#[tokio::test]
async fn loss_of_every_disk_stops_a_timeline_that_one_replica_has_offloaded() {
    expect_stop_with_offloaded_tail(&NODES[..1]).await;
}

async fn expect_stop_with_offloaded_tail(offloading_nodes: &[NodeId]) {
    let mut cluster = create_cluster().await;
    for &node in NODES.iter().filter(|it| !offloading_nodes.contains(it)) {
        let arguments = &mut cluster.get_node_mut(NodeName::LogNode(node)).arguments;
        *arguments.last_mut().unwrap() = "--disk-budget=256MiB".into();
    }
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let offloaded = create_log(&client, ConsumerSpec::NONE, 1 << 20, 10_000).await;
    create_log(&client, ABSENT_CONSUMER, 32 << 20, FILLER_BYTES).await;
    for &node in offloading_nodes {
        wait_until("the tail is offloaded", async || {
            fetch_metric(&cluster, node, "offloads_total").await > 0.0
        })
        .await;
    }
    replace_all_disks(&mut cluster).await;
    wait_for_lost_logs(&client, &[offloaded]).await;
    let arguments = [
        "timeline",
        "repair",
        &offloaded.to_string(),
        "--end-lsn=10000",
    ];
    cluster.run_command(&arguments).await;
    read_log(&client, NODES[2], offloaded, 10_000).await;
    let writer = client.open_writer(offloaded).await.unwrap();
    assert_eq!(writer.append("record").await.unwrap(), Lsn(10_006));
}

#[tokio::test]
async fn peak_above_the_disk_budget_is_recorded() {
    let mut cluster = TestCluster::create(|settings| {
        (settings.record_events, settings.page_server_count) = (true, 0);
        settings.log_node_arguments = vec!["--disk-budget=256MiB".into()];
    })
    .await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    create_log(&client, ABSENT_CONSUMER, 1 << 20, 40 << 20).await;
    cluster.stop_nodes().await.unwrap();
    let node = cluster.get_node_mut(NodeName::LogNode(NODES[0]));
    let path = node.event_log_path.clone().unwrap();
    let has_excess = async || {
        std::fs::read_to_string(&path)
            .unwrap()
            .contains("disk_budget_exceeded")
    };
    assert!(!has_excess().await);
    *node.arguments.last_mut().unwrap() = "--disk-budget=32MiB".into();
    cluster.start_nodes().await.unwrap();
    wait_until("the node records its peak", has_excess).await;
}

#[tokio::test]
async fn truncated_and_corrupt_partial_segments_are_copied_from_a_peer() {
    let mut cluster = create_cluster().await;
    let holder = cluster.get_node_mut(NodeName::LogNode(NODES[2]));
    *holder.arguments.last_mut().unwrap() = "--disk-budget=256MiB".into();
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 1 << 20, 10_000).await;
    create_log(&client, ABSENT_CONSUMER, 32 << 20, FILLER_BYTES).await;
    let damages: [fn(&Path); 2] = [
        |path| std::fs::write(path, "").unwrap(),
        |path| corrupt_byte(path, 100),
    ];
    for (node, damage) in NODES.into_iter().zip(damages) {
        wait_until("the tail is offloaded", async || {
            fetch_metric(&cluster, node, "offloads_total").await > 0.0
        })
        .await;
        list_partials(&cluster, timeline)
            .iter()
            .for_each(|(path, _)| damage(path));
        read_log(&client, node, timeline, 10_000).await;
        cluster.run_command(&["store", "verify"]).await;
    }
}

/// One repair starts every 200 ms, so those of all files outlast the timeout of 10 s.
#[tokio::test]
async fn successive_block_repairs_do_not_reopen_the_disk() {
    let mut cluster = create_cluster().await;
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ABSENT_CONSUMER, 32 << 20, FILLER_BYTES).await;
    list_paths(&cluster.get_node(NodeName::LogNode(NODES[0])).data_directory)
        .filter(|path| {
            path.extension()
                .is_some_and(|it| it == "log" || it == "run")
        })
        .for_each(|path| corrupt_byte(&path, 100_000));
    read_log(&client, NODES[0], timeline, FILLER_BYTES).await;
    assert_eq!(
        fetch_metric(&cluster, NODES[0], "corruptions_total").await,
        0.0
    );
    assert!(fetch_metric(&cluster, NODES[0], "block_repairs_total").await > 0.0);
}

#[tokio::test]
async fn node_with_the_least_descriptor_limit_keeps_few_log_files_open() {
    let (mut cluster, name) = (create_cluster().await, NodeName::LogNode(NODES[0]));
    let wrapper = ["sh", "-c", "ulimit -n 128 && exec \"$@\"", "sh"].map(Into::into);
    cluster.get_node_mut(name).launcher.splice(..0, wrapper);
    cluster.start_nodes().await.unwrap();
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ABSENT_CONSUMER, 32 << 20, FILLER_BYTES).await;
    read_log(&client, NODES[0], timeline, FILLER_BYTES).await;
    let node = cluster.get_node(name);
    let file_count = list_paths(format!("/proc/{}/fd", node.get_pid().unwrap()))
        .filter(|path| {
            path.read_link()
                .is_ok_and(|it| it.starts_with(&node.data_directory))
        })
        .count();
    assert!((1..=16).contains(&file_count), "{file_count} open files");
}

#[tokio::test]
async fn outage_of_the_segment_prefix_does_not_flap_the_lease() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    store.add_fault(FaultRule {
        key_prefix: SEGMENTS_PREFIX.to_owned(),
        methods: vec![RequestMethod::Put],
        ..FaultRule::new(StoreFault::Refusal)
    });
    let cluster =
        TestCluster::start(|settings| settings.store = Some(store.get_store_settings("cluster")))
            .await;
    let client = cluster.connect_client().await;
    let timeline = create_log(&client, ConsumerSpec::NONE, 16 << 10, 20_000).await;
    let mut probe_count = 0;
    wait_until(
        "the candidates' probes have failed for a while",
        async || {
            let state = client
                .get_reader()
                .get_replica_state(NODES[0], timeline)
                .await;
            // On a starved machine, the holder may fall silent once.
            assert!(state.unwrap().progress.lease.epoch.0 <= 2);
            probe_count += (store.take_records().iter())
                .filter(|record| {
                    record.key.starts_with(SEGMENTS_PREFIX)
                        && parse_segment_key(&record.key).is_none()
                })
                .count();
            probe_count >= 60
        },
    )
    .await;
}
