//! `timeline set-consumer` while a writer appends.

use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_client::progress::Reporter;
use walbroker_client::{Client, LogConsumer};
use walbroker_client_core::consumer::{ConsumerEvent, ConsumerSettings};
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::{Lsn, NodeId, Term};
use walbroker_local_cluster::NodeName;

use crate::support::{TIMEOUT, TestCluster, expect_failure, wait_until};

const SEGMENT_BYTES: u64 = 16 << 10;

/// Returns the bytes that the log has at `lsn`.
fn generate_bytes(lsn: Lsn, byte_count: usize) -> Vec<u8> {
    (lsn.0..)
        .take(byte_count)
        .map(|offset| (offset % 251) as u8)
        .collect()
}

/// A consumer that verifies every byte.
struct TestConsumer {
    consumer: LogConsumer,
    lsn: Lsn,
}

impl TestConsumer {
    fn start(
        cluster: &TestCluster,
        client: &Client,
        spec: &TimelineSpec,
        id: u32,
        claim: u64,
    ) -> Self {
        let reporter = Reporter {
            node: NodeId(id),
            role: NodeRole::PageServer,
            rack: "external".to_owned(),
            incarnation: Incarnation::default(),
        };
        let mut consumer = LogConsumer::start(
            client.get_transport().clone(),
            client.get_catalog_client().subscribe(),
            &cluster.get_broker_addresses(),
            reporter,
            ConsumerSettings::default(),
        )
        .unwrap();
        consumer.add_timeline(spec, claim, Lsn(0), Term(0));
        Self {
            consumer,
            lsn: Lsn(0),
        }
    }

    async fn receive_until(&mut self, is_complete: impl Fn(Lsn, &[ConsumerEvent]) -> bool) {
        loop {
            let batch = self.consumer.next_batch().await;
            for chunk in batch.chunks {
                assert_eq!(chunk.lsn, self.lsn);
                assert!(chunk.data == generate_bytes(self.lsn, chunk.data.len()));
                self.lsn = self.lsn + chunk.data.len() as u64;
            }
            if is_complete(self.lsn, &batch.events) {
                return;
            }
        }
    }
}

/// Waits until each replica starts at `start_lsn`, although it could trim much more.
async fn wait_until_trimmed(client: &Client, spec: &TimelineSpec, start_lsn: Lsn) {
    let reader = client.get_reader();
    let uploaded_lsn = reader.get_commit_lsn(spec.id).await.unwrap() + 4 * SEGMENT_BYTES;
    for node in spec.membership.members {
        wait_until("only the consumer holds back trimming", async || {
            reader
                .get_replica_state(node, spec.id)
                .await
                .is_ok_and(|state| {
                    assert!(state.progress.start_lsn <= start_lsn, "{state:?}");
                    state.progress.start_lsn == start_lsn
                        && state.progress.uploaded_lsn >= uploaded_lsn
                })
        })
        .await;
    }
}

async fn move_timeline(cluster: &mut TestCluster, client: &Client, spec: &TimelineSpec) {
    let (timeline, get_lsn) = (spec.id.to_string(), |index| Lsn(index * SEGMENT_BYTES));
    let mut first = TestConsumer::start(cluster, client, spec, 5000, 5);
    first.receive_until(|lsn, _| lsn >= get_lsn(4)).await;
    let restarted_node = NodeName::LogNode(spec.membership.members[0]);
    cluster.get_node_mut(restarted_node).kill_process().unwrap();
    cluster
        .run_command(&[
            "timeline",
            "set-consumer",
            &timeline,
            "--external-consumer=5001",
        ])
        .await;
    let is_fenced = |event: &_| matches!(event, ConsumerEvent::Fenced { .. });
    first
        .receive_until(|_, events| events.iter().any(is_fenced))
        .await;
    cluster.start_node(restarted_node).await.unwrap();

    // The restarted node serves its cached catalog at first.
    wait_until("no replica accepts the first id", async || {
        let mut consumer = TestConsumer::start(cluster, client, spec, 5000, 9);
        let has_ended = |event: &_| !matches!(event, ConsumerEvent::SourceChanged { .. });
        consumer
            .receive_until(|_, events| events.iter().any(has_ended))
            .await;
        consumer.lsn == Lsn(0)
    })
    .await;

    let mut second = TestConsumer::start(cluster, client, spec, 5001, 1);
    second.receive_until(|lsn, _| lsn > first.lsn).await;
    first.consumer.report_durable(spec.id, get_lsn(4));
    second.consumer.report_durable(spec.id, get_lsn(2));
    tokio::select! {
        () = wait_until_trimmed(client, spec, get_lsn(2)) => {}
        () = first.receive_until(|_, _| false) => {}
        () = second.receive_until(|_, _| false) => {}
    }

    cluster
        .run_command(&["timeline", "set-consumer", &timeline, "--no-consumer"])
        .await;
    second
        .receive_until(|_, events| events.iter().any(is_fenced))
        .await;
    for node in spec.membership.members {
        wait_until("the replica trims without a consumer", async || {
            let state = client.get_reader().get_replica_state(node, spec.id).await;
            state.is_ok_and(|state| state.progress.start_lsn > second.lsn)
        })
        .await;
    }
}

#[tokio::test]
async fn only_the_current_consumer_streams_and_releases_the_log() {
    let mut cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    let arguments = [
        "timeline",
        "create",
        "--external-consumer=5000",
        "--segment-size=16KiB",
    ];
    let timeline = cluster
        .run_command(&arguments)
        .await
        .trim()
        .parse()
        .unwrap();
    let client = cluster.connect_client().await;
    let spec = client.find_timeline(timeline).await.unwrap();
    let writer = client.open_writer(timeline).await.unwrap();
    let append_records = async {
        loop {
            writer
                .append(generate_bytes(writer.get_commit_lsn(), 500))
                .await
                .unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = move_timeline(&mut cluster, &client, &spec) => {}
        _ = tokio::time::timeout(2 * TIMEOUT, append_records) => panic!("the moves have timed out"),
    }
}

#[tokio::test]
async fn shard_timeline_and_id_of_a_node_are_refused() {
    let cluster = TestCluster::start(|_| {}).await;
    for (creation_flag, consumer_flag, expected) in [
        ("--count=1", "--no-consumer", "its consumer cannot change"),
        (
            "--no-consumer",
            "--external-consumer=1",
            "belongs to a registered node",
        ),
    ] {
        let timeline = cluster
            .run_command(&["timeline", "create", creation_flag])
            .await;
        let arguments = ["timeline", "set-consumer", timeline.trim(), consumer_flag];
        expect_failure(cluster.build_command(&arguments), expected).await;
    }
}

#[tokio::test]
async fn paused_consumer_is_fenced_by_a_consumer_change() {
    let cluster = TestCluster::start(|settings| settings.page_server_count = 0).await;
    let output = cluster
        .run_command(&["timeline", "create", "--external-consumer=5000"])
        .await;
    let (timeline, client) = (output.trim(), cluster.connect_client().await);
    let spec = client
        .find_timeline(timeline.parse().unwrap())
        .await
        .unwrap();
    let mut paused = TestConsumer::start(&cluster, &client, &spec, 5000, 5);
    paused.consumer.set_paused(spec.id, true);
    cluster
        .run_command(&[
            "timeline",
            "set-consumer",
            timeline,
            "--external-consumer=5001",
        ])
        .await;
    let is_fenced =
        |event: &_| matches!(event, ConsumerEvent::Fenced { epoch, .. } if epoch.claim == 6);
    let fence = paused.receive_until(|_, events| events.iter().any(is_fenced));
    tokio::time::timeout(TIMEOUT, fence)
        .await
        .expect("the consumer gets Fenced");
}
