//! Usage, rankings, limits and the deletion of a tenant, on clusters with TLS.

use std::cell::Cell;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use walbroker_client::Client;
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_local_cluster::{ClusterSettings, NodeName};
use walbroker_proto::Identity;

use crate::support::*;

const LOG_NODES: [NodeName; 3] = [
    NodeName::LogNode(NodeId(1)),
    NodeName::LogNode(NodeId(2)),
    NodeName::LogNode(NodeId(3)),
];
const SEGMENT_BYTES: u64 = 64 << 10;
const TIMEOUT_FLAG: &str = "--timeout=90s";

struct Fixture {
    cluster: TestCluster,
    client: Client,
}

impl Fixture {
    async fn start(adjust: impl FnOnce(&mut ClusterSettings)) -> Self {
        let cluster = TestCluster::start(|settings| {
            settings.use_tls = true;
            adjust(settings);
        })
        .await;
        let client = cluster.connect_client().await;
        Self { cluster, client }
    }

    async fn run_command(&self, arguments: &[&str]) -> Value {
        (self.cluster)
            .run_json_command(&[arguments, &[TIMEOUT_FLAG]].concat())
            .await
    }

    fn build_command_as(&self, identity: Identity, arguments: &[&str]) -> Command {
        let settings = self.cluster.create_transport_settings(identity).unwrap();
        let mut command = self.cluster.build_command(arguments);
        command.args([TIMEOUT_FLAG, "--json", "--tls-directory"]);
        command.args(&settings.tls_directory);
        command
    }

    async fn run_command_as(&self, identity: Identity, arguments: &[&str]) -> Value {
        let output = expect_success(self.build_command_as(identity, arguments), b"").await;
        serde_json::from_slice(&output).unwrap()
    }

    /// Its log starts above 0, which is no usage.
    async fn create_timeline(&self, tenant: u32, byte_count: usize) -> TimelineId {
        let flags = [
            format!("--tenant={tenant}"),
            format!("--segment-size={SEGMENT_BYTES}B"),
            format!("--start-lsn={SEGMENT_BYTES}"),
        ];
        let arguments = [
            "timeline",
            "create",
            "--no-consumer",
            &flags[0],
            &flags[1],
            &flags[2],
        ];
        let specs = self.run_command(&arguments).await;
        let timeline = specs[0]["id"].as_str().unwrap().parse().unwrap();
        if byte_count > 0 {
            let writer = self.client.open_writer(timeline).await.unwrap();
            writer.append(vec![1; byte_count]).await.unwrap();
        }
        timeline
    }

    /// Returns each tenant with its appended bytes.
    async fn fetch_appended_bytes(&self) -> Vec<(u64, u64)> {
        let usage = self.run_command(&["usage", "--by=tenant"]).await;
        let get_field = |row: &Value, name: &str| row[name].as_u64().unwrap();
        let rows = usage["tenants"].as_array().unwrap().iter();
        rows.map(|row| (get_field(row, "tenant"), get_field(row, "appended_bytes")))
            .collect()
    }

    async fn sum_metric(&self, name: &str) -> f64 {
        let (name, mut sum) = (format!("walbroker_log_node_{name}"), 0.0);
        for node in LOG_NODES {
            sum += self
                .cluster
                .get_node(node)
                .fetch_metric(&name)
                .await
                .unwrap();
        }
        sum
    }
}

#[tokio::test]
async fn usage_of_idle_timelines_wakes_none_and_a_tenant_sees_only_its_own() {
    let fixture = Fixture::start(|settings| {
        settings
            .log_node_arguments
            .push("--hibernation-delay=2s".into());
    })
    .await;
    let large_bytes = 3 * SEGMENT_BYTES + 100;
    let large = fixture.create_timeline(7, large_bytes as usize).await;
    fixture.create_timeline(7, 20).await;
    fixture.create_timeline(8, 5).await;
    fixture
        .run_command(&["timeline", "create", "--tenant=9", "--count=40000"])
        .await;
    let build_row = |tenant, count, appended, retained, stored| json!({"tenant": tenant, "timeline_count": count, "appended_bytes": appended, "retained_bytes": retained, "stored_bytes": stored});
    let rows = [
        build_row(7, 2, large_bytes + 20, 120, 3 * SEGMENT_BYTES),
        build_row(8, 1, 5, 5, 0),
        build_row(9, 40_000, 0, 0, 0),
    ];
    wait_until("every replica hibernates", async || {
        fixture.sum_metric("hibernating_replicas").await == 3.0 * 40_003.0
    })
    .await;
    let expected = json!({"tenants": rows, "unknown_tenants": []});
    assert_eq!(fixture.run_command(&["usage"]).await, expected);
    // A wake-up of all would last for seconds. A late comparison of digests may wake the written ones.
    assert!(fixture.sum_metric("awake_replicas").await <= 9.0);

    for identity in [Identity::Writer(TenantId(8)), Identity::Reader(TenantId(8))] {
        assert_eq!(
            fixture.run_command_as(identity, &["usage"]).await["tenants"],
            json!([rows[1]])
        );
        let command = fixture.build_command_as(identity, &["usage", "--tenant=7"]);
        expect_failure(command, "may not read the usage of tenant 7").await;
    }
    let usage = fixture.run_command(&["usage", "--tenant=5"]).await;
    assert_eq!(usage["tenants"], json!([build_row(5, 0, 0, 0, 0)]));

    let before_lsn = format!("--before-lsn={}", 2 * SEGMENT_BYTES);
    fixture
        .run_command(&["timeline", "expire", &large.to_string(), &before_lsn])
        .await;
    let usage = fixture.run_command(&["usage", "--tenant=7"]).await;
    assert_eq!(
        usage["tenants"],
        json!([build_row(7, 2, large_bytes + 20, 120, 2 * SEGMENT_BYTES)])
    );
}

#[tokio::test]
async fn appended_bytes_survive_deletions_crashes_and_moves_or_are_unknown() {
    let mut fixture = Fixture::start(|_| {}).await;
    let mut timelines = Vec::new();
    for byte_count in [1000, 200, 30] {
        timelines.push(fixture.create_timeline(7, byte_count).await.to_string());
    }
    let expected = [(7, 1230)];
    assert_eq!(fixture.fetch_appended_bytes().await, expected);

    // The nodes die as soon as they can have read the first deletion, and never see the second.
    fixture
        .run_command(&["timeline", "delete", &timelines[0]])
        .await;
    for node in fixture.cluster.iter_nodes_mut() {
        node.kill_process().unwrap();
    }
    let store = fixture.cluster.get_store_settings();
    let mut command =
        fixture
            .cluster
            .build_command(&["timeline", "delete", &timelines[1], "--offline"]);
    command.arg("--store").args(&store.store);
    command.args(
        store
            .store_endpoint
            .map(|it| format!("--store-endpoint={it}")),
    );
    expect_success(command, b"").await;
    fixture.cluster.start_nodes().await.unwrap();
    assert_eq!(fixture.fetch_appended_bytes().await, expected);

    fixture
        .cluster
        .get_node_mut(LOG_NODES[0])
        .pause_process()
        .unwrap();
    assert_eq!(fixture.fetch_appended_bytes().await, expected);
    fixture
        .cluster
        .get_node_mut(LOG_NODES[1])
        .kill_process()
        .unwrap();
    let message = format!("have not confirmed the end of timeline {}", timelines[2]);
    wait_until(
        "the command names the timeline without a quorum",
        async || {
            let command = fixture
                .cluster
                .build_command(&["usage", "--json", "--timeout=5s"]);
            let output = collect_output(command, b"").await;
            assert_eq!(output.status.code(), Some(1));
            assert!(!String::from_utf8_lossy(&output.stdout).contains("appended_bytes"));
            String::from_utf8_lossy(&output.stderr).contains(&message)
        },
    )
    .await;
    fixture
        .cluster
        .get_node_mut(LOG_NODES[0])
        .resume_process()
        .unwrap();
    fixture.cluster.start_node(LOG_NODES[1]).await.unwrap();

    let spare = NodeName::LogNode(NodeId(4));
    fixture.cluster.add_node(spare, "rack-1").unwrap();
    fixture.cluster.start_node(spare).await.unwrap();
    fixture
        .cluster
        .run_command(&["node", "drain", "1", TIMEOUT_FLAG])
        .await;
    assert_eq!(fixture.fetch_appended_bytes().await, expected);
    fixture
        .run_command(&["timeline", "delete", &timelines[2]])
        .await;
    assert_eq!(fixture.fetch_appended_bytes().await, expected);
}

#[tokio::test]
async fn branch_counts_none_of_its_parents_bytes() {
    let fixture = Fixture::start(|_| {}).await;
    let parent_bytes = 2 * SEGMENT_BYTES + 100;
    let parent = fixture
        .create_timeline(7, parent_bytes as usize)
        .await
        .to_string();
    let branch = fixture.run_command(&["timeline", "branch", &parent]).await;
    assert_eq!(fixture.fetch_appended_bytes().await, [(7, parent_bytes)]);
    let branch = branch["id"].as_str().unwrap().parse().unwrap();
    let writer = fixture.client.open_writer(branch).await.unwrap();
    writer
        .append(vec![2; SEGMENT_BYTES as usize])
        .await
        .unwrap();
    let appended_bytes = parent_bytes + SEGMENT_BYTES;
    // The creation of the branch has stored the parent's incomplete segment.
    wait_until("only the branch's last segment is not stored", async || {
        let row = &fixture.run_command(&["usage"]).await["tenants"][0];
        assert_eq!(row["appended_bytes"], appended_bytes);
        row["retained_bytes"] == 200 && row["stored_bytes"] == appended_bytes - 100
    })
    .await;
    let deletion = fixture
        .run_command(&["timeline", "delete", "--tenant=7", "--yes"])
        .await;
    assert_eq!(deletion["deleted"].as_array().unwrap().len(), 2);
    assert_eq!(fixture.fetch_appended_bytes().await, [(7, appended_bytes)]);
}

#[tokio::test]
async fn usage_covers_each_acknowledged_byte_while_busy_timelines_are_deleted() {
    const RECORD_BYTES: u64 = 100;
    let fixture = Fixture::start(|_| {}).await;
    let (sent_bytes, acknowledged_bytes, is_done) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let write_and_delete = async {
        for _ in 0..5 {
            let timeline = fixture.create_timeline(7, 0).await;
            let writer = fixture.client.open_writer(timeline).await.unwrap();
            let append_record = async || {
                sent_bytes.set(sent_bytes.get() + RECORD_BYTES);
                writer.append(vec![1; RECORD_BYTES as usize]).await?;
                acknowledged_bytes.set(acknowledged_bytes.get() + RECORD_BYTES);
                anyhow::Ok(())
            };
            append_record().await.unwrap();
            let (id, append_records) = (timeline.to_string(), async {
                while append_record().await.is_ok() {}
            });
            let deletion = ["timeline", "delete", &id];
            tokio::join!(append_records, fixture.run_command(&deletion));
        }
        is_done.set(true);
    };
    let check_usage = async {
        let (mut last_bytes, mut is_last) = (0, false);
        while !is_last {
            is_last = is_done.get();
            let min_bytes = acknowledged_bytes.get().max(last_bytes);
            last_bytes = fixture
                .fetch_appended_bytes()
                .await
                .first()
                .map_or(0, |row| row.1);
            assert!(
                (min_bytes..=sent_bytes.get()).contains(&last_bytes),
                "{last_bytes} {min_bytes} {sent_bytes:?}"
            );
        }
    };
    tokio::join!(write_and_delete, check_usage);
}

#[tokio::test]
async fn top_ranks_the_busy_timeline_and_its_tenant_first() {
    let fixture = Fixture::start(|settings| {
        // Only active timelines are ranked.
        settings
            .log_node_arguments
            .push("--hibernation-delay=24h".into());
    })
    .await;
    fixture.create_timeline(8, 30_000).await;
    fixture.create_timeline(8, 30_000).await;
    let busy = fixture.create_timeline(7, 0).await;
    let writer = fixture.client.open_writer(busy).await.unwrap();
    let append_records = async {
        loop {
            writer.append(vec![1]).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let check_rankings = wait_until("each ranking has the expected leader", async || {
        let by_size = fixture
            .run_command(&["timeline", "top", "--group=tenant"])
            .await;
        let by_rate = fixture
            .run_command(&["timeline", "top", "--by=write-rate", "--group=tenant"])
            .await;
        let (largest, busiest) = (&by_size["tenants"][0], &by_rate["tenants"][0]);
        (largest["tenant"] == 8
            && largest["retained_bytes"] == 60_000
            && largest["timeline_count"] == 2)
            && (busiest["tenant"] == 7 && busiest["write_bytes_per_second"].as_u64() > Some(0))
            && by_rate["timelines"][0]["timeline"] == busy.to_string()
            && by_rate["tenants"][1]["write_bytes_per_second"] == 0
    });
    tokio::select! {
        () = check_rankings => {}
        () = append_records => {}
    }
}

#[tokio::test]
async fn limit_of_the_catalog_applies_and_ends_without_a_restart() {
    let mut fixture = Fixture::start(|settings| {
        settings
            .log_node_arguments
            .push("--tenant-rate-limit=7=1GiB".into());
    })
    .await;
    let timeline = fixture.create_timeline(7, 0).await;
    for (scope, rate) in [
        ("default", "2KiB"),
        ("tenant:7", "4KiB"),
        ("tenant:8", "unlimited"),
    ] {
        fixture
            .run_command(&["limit", "set", scope, "--write-rate", rate])
            .await;
    }
    let tenant = Identity::Writer(TenantId(7));
    let expected = json!([
        {"scope": "default", "write_bytes_per_second": 2048},
        {"scope": {"tenant": 7}, "write_bytes_per_second": 4096},
    ]);
    assert_eq!(
        fixture.run_command_as(tenant, &["limit", "list"]).await,
        expected
    );
    expect_failure(
        fixture.build_command_as(tenant, &["limit", "clear", "tenant:7"]),
        "permission denied",
    )
    .await;
    for (rate, message) in [
        ("0B", "expected above 0"),
        ("99999999999999GiB", "expected below 16 EiB"),
        ("10Mb", "could mean bits"),
        ("10", "needs a unit"),
    ] {
        let arguments = ["limit", "set", "default", "--write-rate", rate];
        expect_failure(fixture.cluster.build_command(&arguments), message).await;
    }
    // One node takes the limits from its start, and the others from a change.
    fixture.cluster.stop_node(LOG_NODES[0]).await.unwrap();
    fixture.cluster.start_node(LOG_NODES[0]).await.unwrap();
    fixture.create_timeline(8, 4 << 20).await;

    let writer = fixture.client.open_writer(timeline).await.unwrap();
    // At the limit it would take 17 minutes.
    let mut append = std::pin::pin!(writer.append(vec![0; 4 << 20]));
    let id = timeline.to_string();
    let check_status = wait_until("timeline status names the limit", async || {
        let status = fixture.run_command(&["timeline", "status", &id]).await;
        (status.to_string()).contains("tenant 7 exceeds its tenant_rate_limit of 4096 bytes")
    });
    tokio::select! {
        () = check_status => {}
        result = &mut append => panic!("the append has ended: {result:?}"),
    }
    // The tenant's setting outranks the catalog's default.
    fixture.run_command(&["limit", "clear", "tenant:7"]).await;
    append.await.unwrap();
}

#[tokio::test]
async fn settings_of_a_tenant_without_timelines_are_deleted_only_when_confirmed() {
    let fixture = Fixture::start(|_| {}).await;
    let policy = ["retention", "set", "tenant:7", "--max-age=unlimited"];
    fixture.run_command(&policy).await;
    let deletion = ["timeline", "delete", "--tenant=7"];
    let command = fixture.build_command_as(Identity::Admin, &deletion);
    expect_failure(command, "and its retention policy cannot be undone").await;
    let policy = fixture
        .run_command(&["retention", "show", "tenant:7"])
        .await;
    assert_ne!(policy["source"], Value::Null);
}

#[tokio::test]
async fn held_timeline_is_deleted_only_after_the_release() {
    let fixture = Fixture::start(|_| {}).await;
    let timeline = fixture.create_timeline(7, 100).await.to_string();
    let creation = [
        "timeline",
        "hold",
        "create",
        &timeline,
        "audit",
        "--lsn=65536",
    ];
    fixture.cluster.run_command(&creation).await;
    let deletion = ["timeline", "delete", &timeline];
    expect_failure(fixture.cluster.build_command(&deletion), "hold audit").await;
    let release = ["timeline", "hold", "release", &timeline, "audit"];
    fixture.cluster.run_command(&release).await;
    fixture.cluster.run_command(&deletion).await;
}

#[tokio::test]
async fn tenant_is_deleted_only_when_confirmed_and_the_command_can_be_repeated() {
    let fixture = Fixture::start(|_| {}).await;
    let mut timelines = [
        fixture.create_timeline(7, 100).await,
        fixture.create_timeline(7, 0).await,
    ];
    timelines.sort_unstable();
    let other = fixture.create_timeline(8, 5).await;
    fixture
        .run_command(&["limit", "set", "tenant:7", "--write-rate=1MiB"])
        .await;
    fixture
        .run_command(&["retention", "set", "tenant:7", "--max-age=7d"])
        .await;

    let deletion = ["timeline", "delete", "--tenant=7"];
    let command = fixture.build_command_as(Identity::Admin, &deletion);
    expect_failure(
        command,
        "deleting 2 timelines of tenant 7 and its retention policy and its limit cannot be undone",
    )
    .await;
    let confirmed = [&deletion[..], &["--yes"]].concat();
    let command = fixture.build_command_as(Identity::Writer(TenantId(7)), &confirmed);
    expect_failure(command, "permission denied").await;
    let command =
        fixture
            .cluster
            .build_command(&["timeline", "delete", &other.to_string(), "--dry-run"]);
    expect_failure(command, "cannot be used with").await;
    let preview = fixture
        .run_command(&[&deletion[..], &["--dry-run"]].concat())
        .await;
    assert_eq!(preview["would_delete"], json!(timelines));

    assert_eq!(
        fixture.run_command(&confirmed).await["deleted"],
        json!(timelines)
    );
    assert_eq!(fixture.run_command(&confirmed).await["deleted"], json!([]));
    let listing = fixture.run_command(&["timeline", "list"]).await;
    assert_eq!(
        (listing.as_array().unwrap().len(), &listing[0]["id"]),
        (1, &json!(other))
    );
    assert_eq!(fixture.run_command(&["limit", "list"]).await, json!([]));
    assert_eq!(
        fixture
            .run_command(&["retention", "show", "tenant:7"])
            .await["source"],
        Value::Null
    );
    assert_eq!(fixture.fetch_appended_bytes().await, [(7, 100), (8, 5)]);
}

#[tokio::test]
async fn stored_bytes_include_partial_segments_and_those_of_a_deleted_parent() {
    let fixture = Fixture::start(|settings| {
        settings.store = None;
        (settings.log_node_arguments).push("--archive-after=1s".into());
    })
    .await;
    let byte_count = 2 * SEGMENT_BYTES + 100;
    let parent = fixture.create_timeline(7, byte_count as usize).await;
    let fetch_stored_bytes =
        async || fixture.run_command(&["usage"]).await["tenants"][0]["stored_bytes"].take();
    wait_until("the partial segment counts", async || {
        !list_partials(&fixture.cluster, parent).is_empty()
            && fetch_stored_bytes().await == byte_count
    })
    .await;
    let parent = parent.to_string();
    let branch = fixture.run_command(&["timeline", "branch", &parent]).await;
    fixture.run_command(&["timeline", "delete", &parent]).await;
    assert_eq!(fetch_stored_bytes().await, byte_count);
    let arguments = ["timeline", "read", branch["id"].as_str().unwrap()];
    let log = expect_success(fixture.cluster.build_command(&arguments), b"").await;
    assert_eq!(log.len() as u64, byte_count);
    let deletion = ["timeline", "delete", branch["id"].as_str().unwrap()];
    fixture.run_command(&deletion).await;
    assert_eq!(fetch_stored_bytes().await, 0);
}

#[tokio::test]
async fn ranking_counts_only_the_own_bytes_of_a_branch() {
    let fixture = Fixture::start(|settings| {
        (settings.log_node_arguments).push("--hibernation-delay=1h".into());
    })
    .await;
    let parent = fixture.create_timeline(7, 1000).await.to_string();
    let branch = fixture.run_command(&["timeline", "branch", &parent]).await;
    let timeline = branch["id"].as_str().unwrap();
    let writer = (fixture.client.open_writer(timeline.parse().unwrap())).await;
    writer.unwrap().append(vec![2]).await.unwrap();
    wait_until("one own byte is a lag of 1", async || {
        let ranking = fixture.run_command(&["timeline", "top"]).await;
        (ranking["timelines"].as_array().unwrap().iter()).any(|row| {
            row["timeline"] == timeline
                && row["upload_lag_bytes"] == 1
                && row["retained_bytes"] == 1
        })
    })
    .await;
}
