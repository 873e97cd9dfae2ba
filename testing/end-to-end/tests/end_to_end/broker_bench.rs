//! `walbroker bench broker`, whose subscribers verify every value while real brokers fail.

use crate::support::{acquire_cluster_permit, build_command, expect_success};

async fn run_bench(arguments: &str) -> serde_json::Value {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!(
        "bench broker --timelines=2000 --log-nodes=6 --page-servers=3 --report=report.json {arguments}"
    );
    let arguments = Vec::from_iter(arguments.split(' '));
    expect_success(build_command(directory.path(), &arguments), b"").await;
    let text = std::fs::read(directory.path().join("report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_slice(&text).unwrap();
    for key in ["missing_final_values", "wrong_values", "order_violations"] {
        assert_eq!(report[key], 0, "{key}");
    }
    assert!(report["deliveries_per_s"].as_f64() > Some(0.0));
    report
}

#[tokio::test]
async fn view_is_rebuilt_after_a_restart() {
    let report = run_bench("--case=restart --rate=6000 --hot-timelines=2 --duration=5s").await;
    assert!(report["view_rebuild_ms"].as_f64() > Some(0.0));
    assert!(report["reconnects"].as_u64() >= Some(9));
}

#[tokio::test]
async fn final_values_arrive_despite_a_frozen_or_killed_process() {
    for case in ["frozen-subscribers", "frozen-broker", "killed-broker"] {
        run_bench(&format!("--case={case} --rate=60000 --duration=2s")).await;
    }
}

#[tokio::test]
async fn bursts_are_delivered_during_queries() {
    let report = run_bench("--case=queries --rate=6000 --publish-interval=1s --duration=3s").await;
    assert!(report["query_max_ms"].as_f64() > Some(0.0));
}

#[tokio::test]
async fn overload_is_conflated_without_a_reconnection() {
    let report =
        run_bench("--rate=1200000 --publish-interval=1ms --duration=2s --broker-cpu-percent=10")
            .await;
    assert!(report["conflated_per_s"].as_f64() > Some(0.0));
    assert_eq!(report["is_sustained"], false);
    assert_eq!(report["reconnects"], 0);
}
