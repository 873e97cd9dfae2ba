//! A hibernating timeline has no report at the broker, and every view is still right.

use walbroker_client::progress::{Participant, ProgressClient};
use walbroker_core::Lsn;
use walbroker_core::progress::NodeRole;
use walbroker_page_core::Record;

use super::*;

const AWAKE_METRIC: &str = "walbroker_log_node_awake_replicas";

impl Fixture {
    /// Returns the end of the log too, once the timeline has hibernated.
    async fn start_idle() -> (Self, Lsn) {
        let fixture = Self::start_with_settings(|settings| {
            settings.log_node_arguments = vec!["--hibernation-delay=500ms".to_owned()];
            settings.page_server_arguments = vec!["--checkpoint-interval=500ms".to_owned()];
        })
        .await;
        let mut record = Vec::new();
        let (page_number, offset, data) = (0, 0, &[7; 32]);
        let update = Record::Update {
            page_number,
            offset,
            data,
        };
        update.encode_into(&mut record).unwrap();
        let command = fixture
            .cluster
            .build_command(&["timeline", "append", &fixture.timeline]);
        expect_success(command, &record).await;
        fixture.wait_for_hibernation().await;
        (fixture, Lsn(record.len() as u64))
    }

    async fn wait_for_hibernation(&self) {
        wait_until("no replica is awake", async || {
            self.count_awake_replicas().await == 0
        })
        .await;
        self.wait_for_metric("walbroker_broker_registrations 0")
            .await;
    }

    async fn count_awake_replicas(&self) -> u64 {
        let mut count = 0;
        for name in LOG_NODES {
            let node = self.cluster.get_node(name);
            count += node.fetch_metric(AWAKE_METRIC).await.unwrap() as u64;
        }
        count
    }
}

#[tokio::test]
async fn idle_timeline_is_healthy_and_reports_on_request_without_waking() {
    let (fixture, end_lsn) = Fixture::start_idle().await;
    wait_until("the ranking counts the timeline as idle", async || {
        let ranking = fixture.cluster.run_json_command(&["timeline", "top"]).await;
        ranking["idle_count"] == 1 && ranking["incomplete_count"] == 0
    })
    .await;
    fixture.wait_for_metric("walbroker_fleet_state 0").await;
    fixture
        .wait_for_metric("walbroker_fleet_lag_bytes{stage=\"delivery\"} 0")
        .await;

    let client = fixture.cluster.connect_client().await;
    let participant = Participant {
        cluster: client.get_catalog_client().get_catalog().get_cluster_id(),
        reporter: None,
    };
    let brokers = [fixture.cluster.get_node(BROKER).address.to_string()];
    let subscriber = ProgressClient::start(client.get_transport(), &brokers, participant).unwrap();
    subscriber.subscribe_timeline(fixture.timeline.parse().unwrap());
    let mut roles = Vec::new();
    wait_until("the replicas and the page server report", async || {
        for report in subscriber.try_next_updates().unwrap_or_default().reports {
            let progress = report.progress;
            assert_eq!(
                (progress.commit_lsn, progress.page_durable_lsn),
                (end_lsn, end_lsn)
            );
            roles.push(report.role);
        }
        assert_eq!(fixture.count_awake_replicas().await, 0);
        roles.len() == 4
    })
    .await;
    assert_eq!(
        roles
            .iter()
            .filter(|&&role| role == NodeRole::LogNode)
            .count(),
        3
    );
    drop(subscriber);
    fixture.wait_for_hibernation().await;

    let path = format!("/api/timeline?timeline={}", fixture.timeline);
    wait_until("the live page shows the timeline as healthy", async || {
        let text = fixture.fetch_broker_text(&path).await;
        let view: Value = serde_json::from_str(&text).unwrap_or_default();
        view["health"]["state"] == "ok" && view["is_incomplete"] == false
    })
    .await;
    assert_eq!(fixture.count_awake_replicas().await, 0);
}

#[tokio::test]
async fn idle_timeline_without_a_quorum_or_without_disks_is_critical() {
    let (mut fixture, _) = Fixture::start_idle().await;
    fixture.wait_for_metric("walbroker_fleet_state 0").await;
    for name in &LOG_NODES[..2] {
        fixture.cluster.get_node_mut(*name).kill_process().unwrap();
    }
    // `timeline status` would wake the last replica.
    fixture
        .wait_for_metric("walbroker_fleet_timelines_without_quorum 1.0")
        .await;
    let status = fixture.run_check(&["status"]).await;
    assert_eq!(status["findings"][0]["cause"], "no_quorum", "{status}");
    assert_eq!(status["problem_timelines"][0], fixture.timeline);
    fixture.wait_for_finding(Cause::NoQuorum, None).await;

    fixture
        .cluster
        .get_node_mut(LOG_NODES[2])
        .kill_process()
        .unwrap();
    let first_node = fixture.cluster.get_node_mut(LOG_NODES[0]);
    first_node.arguments.push("--replace-generation=1".into());
    for name in LOG_NODES {
        fixture.cluster.get_node_mut(name).wipe_disk().unwrap();
        fixture.cluster.start_node(name).await.unwrap();
    }
    wait_until("the loss is reported without a request", async || {
        let text = fixture.fetch_broker_text("/metrics").await;
        text.contains("cause=\"log_lost\"")
    })
    .await;
    fixture.wait_for_finding(Cause::LogLost, None).await;
}
