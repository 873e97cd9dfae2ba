//! A timeout limits a wait without progress, and its error names the cause.

use walbroker_client::LogWriter;
use walbroker_harness::faults::{LinkConditions, Network};

use super::*;
use crate::support::expect_success;

async fn start_limited_cluster(argument: &str) -> (TestCluster, Client, TimelineId) {
    let cluster =
        TestCluster::start(|settings| settings.log_node_arguments.push(argument.into())).await;
    let client = cluster.connect_client().await;
    let timeline = create_timelines(&client, 1, SEGMENT_BYTES).await[0].id;
    (cluster, client, timeline)
}

/// Repeats the election, which may exceed a short timeout on a busy machine.
async fn open_with_retries(
    writer: &LogWriter,
    timeline: TimelineId,
) -> walbroker_client::TimelineWriter {
    let mut handle = None;
    wait_until("the timeline opens", async || {
        handle = writer.open_timeline(timeline).await.ok();
        handle.is_some()
    })
    .await;
    handle.unwrap()
}

#[tokio::test]
async fn frame_that_outlasts_the_session_timeout_is_read() {
    let (mut cluster, client, timeline) = start_cluster().await;
    let (writer, data) = (client.open_writer(timeline).await, generate_data(600_000));
    writer.unwrap().append(data.clone()).await.unwrap();
    let mut network = Network::start(&cluster.get_directory().join("network")).unwrap();
    let nodes: Vec<_> = (cluster.iter_nodes_mut())
        .map(|node| network.add_endpoint(&[node.address]).unwrap())
        .collect();
    let reader = network.add_endpoint(&[]).unwrap();
    let conditions = LinkConditions {
        bytes_per_second: Some(100_000),
        ..LinkConditions::default()
    };
    network
        .set_conditions(&nodes, &[reader], conditions)
        .unwrap();
    let mut command = cluster.build_command(&["timeline", "read", &timeline.to_string()]);
    command.envs(network.get_environment(reader));
    assert!(expect_success(command, b"").await == data);
}

#[tokio::test]
async fn appends_outlast_the_timeout_while_their_timeline_commits() {
    let (_cluster, client, timeline) =
        start_limited_cluster("--tenant-rate-limit=default=1MiB").await;
    let batch_writer = client.create_batch_writer(WriterOptions::default());
    let writer = LogWriter::start(batch_writer, Duration::from_secs(15));
    let handle = open_with_retries(&writer, timeline).await;
    let data = generate_data(28 << 20);
    handle.submit_data(data).await.unwrap();
    // Each waits for about 20 MiB.
    let waits = (
        handle.wait_for_commit(Lsn(20 << 20)),
        handle.submit_data("record"),
    );
    tokio::try_join!(waits.0, waits.1).unwrap();
}

#[tokio::test]
async fn blocked_timelines_make_calls_wait_and_name_the_cause() {
    let (mut cluster, client, blocked) = start_limited_cluster("--timeline-retention=1MiB").await;
    let other = create_timelines(&client, 1, SEGMENT_BYTES).await[0].id;
    let page_server = cluster.iter_nodes_mut().last().unwrap();
    page_server.kill_process().unwrap();
    let timeout = Duration::from_secs(2);
    let writer = LogWriter::start(
        client.create_batch_writer(WriterOptions::default()),
        timeout,
    );
    let blocked = open_with_retries(&writer, blocked).await;
    let other = open_with_retries(&writer, other).await;
    let data = Bytes::from(vec![0; MAX_APPEND_BYTES]);
    blocked.submit_data(data.slice(..7 << 20)).await.unwrap();
    let end_lsn = blocked.submit_data(data.clone()).await.unwrap();
    let is_refused = async || {
        matches!(blocked.wait_for_commit(end_lsn).await,
            Err(ClientError::CommitPending { cause, .. }) if matches!(*cause, ClientError::Refused { .. }))
    };
    wait_until("the retention limit blocks the timeline", is_refused).await;
    let start_time = Instant::now();
    blocked.wait_for_commit(end_lsn).await.unwrap_err();
    assert!(start_time.elapsed() >= timeout, "a retry loop would spin");

    let result = other.submit_data(data.clone()).await;
    assert!(
        matches!(result, Err(ClientError::BufferFull(_))),
        "{result:?}"
    );
    other.submit_data(data.slice(..1 << 20)).await.unwrap();
}

#[tokio::test]
async fn page_read_times_out_during_its_lookup() {
    let (mut cluster, _client, timeline) = start_cluster().await;
    let address = get_log_node(&mut cluster, 1).address.to_string();
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::from_nodes([&address])
    };
    let client = Client::connect(&settings).await.unwrap();
    for node in cluster.iter_nodes_mut() {
        node.pause_process().unwrap();
    }
    let (reader, unknown) = (
        client.create_page_reader(),
        TimelineId {
            low: !timeline.low,
            ..timeline
        },
    );
    let read = reader.get_page(unknown, 0, Lsn(0), Duration::from_millis(100));
    let message = read.await.unwrap_err().to_string();
    assert!(message.contains("timeout of 100ms"), "{message}");
}
