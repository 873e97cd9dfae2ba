//! Runs the small scenarios. The ignored ones take several minutes, and `.ci/run` runs them.

use std::path::Path;
use std::process::Command;

use serde_json::Value;
use walbroker_core::NodeId;
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{ChildProcess, NodeName};
use walbroker_proto::Identity;
use walbroker_remote_store::{StoreCredentials, StoreSettings};

use crate::support::{
    TestCluster, acquire_cluster_permit, build_command, expect_failure, expect_success, wait_until,
};

fn get_scenario_path(name: &str) -> String {
    format!(
        "{}/../../scenarios/small/{name}.toml",
        env!("CARGO_MANIFEST_DIR")
    )
}

async fn expect_clean_report(command: Command) -> Value {
    let report: Value = serde_json::from_slice(&expect_success(command, b"").await).unwrap();
    assert_eq!(report["violation_count"], 0);
    for key in [
        "records_acked",
        "segments_uploaded",
        "bytes_trimmed",
        "faults_injected",
    ] {
        assert!(report[key].as_u64() > Some(0), "{key} in {report}");
    }
    report
}

macro_rules! define_scenario_tests {
    ($($(#[$attribute:meta])* $test_name:ident: $scenario_name:literal,)*) => {$(
        #[tokio::test]
        $(#[$attribute])*
        async fn $test_name() {
            let _permit = acquire_cluster_permit().await;
            let arguments = ["scenario", "run", &get_scenario_path($scenario_name)];
            expect_clean_report(build_command(Path::new("."), &arguments)).await;
        }
    )*};
}

define_scenario_tests! {
    broker_restarts_move_no_lease: "broker-restart",
    rack_bounces_skip_no_upload: "rack-bounce",
    streams_leave_a_silent_rack: "source-loss",
    promises_hold_under_random_faults: "mixed",
    clients_of_gateways_lose_and_repeat_no_record: "gateway-loss",
    #[ignore] compressed_segments_keep_the_promises_under_random_faults: "compressed-segments",
    #[ignore] branches_keep_their_bytes_under_random_faults: "branches",
    #[ignore] branches_keep_their_pages_under_random_faults: "branch-pages",
    #[ignore] log_expires_safely_under_random_faults: "retention",
    #[ignore] stalls_are_measured_when_a_whole_rack_fails: "rack-loss",
    #[ignore] timelines_wake_and_are_created_while_a_zone_fails: "region-slice",
    #[ignore] surge_of_one_tenant_fails_no_append_of_another: "overload",
    #[ignore] bulk_writer_fails_no_quiet_append: "bulk-neighbour",
    #[ignore] power_loss_loses_no_record: "power-loss",
    #[ignore] streams_leave_a_rack_that_is_cut_off_from_writers: "slow-source",
    #[ignore] reboots_beside_a_dead_rack_stop_commits_briefly: "reboot-beside-dead-rack",
    #[ignore] excluded_rack_returns_with_and_without_the_store: "return-without-store",
    #[ignore] removal_frees_the_timelines_of_a_node_that_never_boots: "remove-after-power-loss",
    #[ignore] old_disk_does_not_vote: "old-disk",
    #[ignore] log_nodes_without_the_store_commit_to_new_timelines: "new-timelines-without-store",
    #[ignore] page_server_with_a_wrong_clock_gets_new_timelines: "skewed-clock",
    #[ignore] rival_writer_fences_its_predecessor: "rival-writer",
    #[ignore] superseded_holder_stops_uploading: "contested-lease",
    #[ignore] stuck_node_loses_its_streams_and_leases: "stuck-node",
    #[ignore] incomplete_segments_may_exceed_the_disk_budget: "incomplete-segments",
    #[ignore] store_outage_refuses_only_the_busy_timeline: "store-outage",
    #[ignore] store_outage_resends_few_bytes: "store-retries",
    #[ignore] uploads_overlap_on_a_slow_store: "slow-store",
    #[ignore] large_segments_are_stored_in_time_on_a_slow_store: "slow-store-large-segments",
    #[ignore] limited_bandwidth_slows_only_the_busy_timeline: "store-bandwidth",
    #[ignore] many_busy_timelines_spare_the_quiet_ones: "many-busy-timelines",
    #[ignore] slow_checkpoints_slow_the_writers_and_fail_no_read: "slow-checkpoints",
    #[ignore] stalled_checkpoints_refuse_only_the_busy_timeline: "stalled-checkpoints",
    #[ignore] deleted_timelines_do_not_return: "deletion-churn",
    #[ignore] space_follows_live_data_under_churn: "soak",
    #[ignore] survivors_claim_the_shards_of_a_lost_page_server: "page-server-loss",
    #[ignore] empty_disks_are_rebuilt: "node-replacement",
    #[ignore] rolling_restart_fails_no_append: "rolling-restart",
    #[ignore] added_nodes_receive_replicas_and_shards: "fleet-growth",
    #[ignore] drained_nodes_hand_over_replicas_and_shards: "fleet-drain",
    #[ignore] dead_node_is_replaced_without_a_command: "dead-node",
    #[ignore] dead_and_live_nodes_are_removed: "fleet-shrink",
}

#[tokio::test]
async fn violation_fails_the_command_and_is_in_the_report() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let text = "duration = '2s'
        fleet = { log_nodes = 3, store = 'store', checkpoint_interval = '1s' }
        classes.all.rate = 50";
    std::fs::write(directory.path().join("test.toml"), text).unwrap();
    let arguments = "scenario run test.toml --directory=run --report=report.json --set=expect.records_acked.max=1";
    let command = build_command(directory.path(), &arguments.split(' ').collect::<Vec<_>>());
    expect_failure(command, "unmet_expectation: 1").await;
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap())
            .unwrap();
    assert_eq!(report["violation_count"], 1);
    assert_eq!(report["put_amplification"], Value::Null);
}

fn start_tool(directory: &Path, name: &str, arguments: &str) -> ChildProcess {
    let mut command = build_command(directory, &arguments.split(' ').collect::<Vec<_>>());
    command.env("AWS_SECRET_ACCESS_KEY", "secret");
    ChildProcess::spawn(command, &directory.join(format!("{name}.log"))).unwrap()
}

async fn start_store(directory: &Path) -> (ChildProcess, StoreSettings) {
    let store = start_tool(
        directory,
        "store",
        "scenario store --listen=127.0.0.1:0 --data-directory=objects --evidence-directory=evidence",
    );
    let find_endpoint = || {
        Some(
            store
                .read_log_tail()
                .ok()?
                .strip_suffix('\n')?
                .split_once("--store-endpoint ")?
                .1
                .to_owned(),
        )
    };
    wait_until("the store listens", async || find_endpoint().is_some()).await;
    let settings = StoreSettings {
        store: Some("s3://walbroker".into()),
        store_endpoint: find_endpoint(),
        credentials: Some(StoreCredentials {
            access_key_id: "node".into(),
            secret_access_key: "secret".into(),
        }),
        ..StoreSettings::default()
    };
    (store, settings)
}

/// Each node has an evidence directory and a forwarder of its own, as on separate machines.
#[tokio::test]
async fn load_and_check_work_with_forwarded_evidence() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = temporary_directory.path();
    let (_store, store_settings) = start_store(directory).await;
    let mut cluster = TestCluster::create(|settings| {
        (settings.use_tls, settings.store) = (true, Some(store_settings))
    })
    .await;
    let collector = cluster.allocate_address().unwrap();
    let certificates = cluster
        .create_transport_settings(Identity::Admin)
        .unwrap()
        .tls_directory
        .unwrap();
    let arguments = format!(
        "scenario collect --listen={collector} --evidence-directory=evidence --tls-directory={}",
        certificates.display()
    );
    let mut tools = vec![start_tool(directory, "collector", &arguments)];
    for node in cluster.iter_nodes_mut() {
        let (name, certificates) = (
            node.name.to_string(),
            node.tls_directory.as_ref().unwrap().display(),
        );
        std::fs::create_dir(directory.join(&name)).unwrap();
        let arguments = format!(
            "scenario forward --collector={collector} --evidence-directory={name} --tls-directory={certificates}"
        );
        tools.push(start_tool(directory, &name, &arguments));
        node.event_log_path = Some(directory.join(format!("{name}/{name}.jsonl")));
        if let NodeName::PageServer(_) = node.name {
            node.arguments.extend([
                "--checkpoint-interval=1s".into(),
                "--applied-log".into(),
                directory.join(format!("{name}/{name}.applied")).into(),
            ]);
        }
    }
    cluster.start_nodes().await.unwrap();

    let evidence = directory.join("evidence");
    let load = cluster.build_command(&[
        "load",
        &get_scenario_path("broker-restart"),
        "--set=duration=4s",
        "--set=faults=[]",
        "--set=expect={}",
        "--evidence-directory",
        evidence.to_str().unwrap(),
    ]);
    let restart_node = async {
        wait_until("the load starts", async || evidence.join("start").exists()).await;
        let name = NodeName::LogNode(NodeId(1));
        cluster.get_node_mut(name).kill_process().unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        cluster.start_node(name).await.unwrap();
    };
    tokio::join!(expect_success(load, b""), restart_node);

    let faults = "--set=faults=[{ kind = 'kill', targets = ['log-node:0'], at = '0s' }]";
    let report =
        expect_clean_report(build_command(directory, &["check", "evidence", faults])).await;
    assert!(report["clock_error_ms"].as_f64() > Some(0.0));
    assert!(report["put_amplification"].as_f64() >= Some(1.0));
}

#[tokio::test]
async fn load_repeats_a_catalog_change_that_timed_out() {
    let directory = tempfile::tempdir().unwrap();
    let store = StoreService::start(StoreServiceSettings::new(directory.path())).unwrap();
    let cluster = TestCluster::start(|settings| {
        settings.store = Some(store.get_store_settings("cluster"));
        settings.page_server_arguments = vec!["--checkpoint-interval=1s".into()];
    })
    .await;
    let evidence = cluster.get_directory().join("evidence");
    let load = cluster.build_command(&[
        "load",
        &get_scenario_path("broker-restart"),
        "--set=duration=8s",
        "--set=faults=[]",
        "--set=classes={ churn = { count = 40, rate = 10, lifetime = '2s' } }",
        "--evidence-directory",
        evidence.to_str().unwrap(),
    ]);
    let interrupt_store = async {
        wait_until("the load starts", async || evidence.join("start").exists()).await;
        store.add_fault(FaultRule::new(StoreFault::Refusal));
        tokio::time::sleep(std::time::Duration::from_secs(6)).await;
        store.clear_faults();
    };
    tokio::join!(expect_success(load, b""), interrupt_store);
}
