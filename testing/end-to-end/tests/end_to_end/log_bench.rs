//! `walbroker bench log`.

use crate::support::{acquire_cluster_permit, build_command, expect_success};

#[tokio::test]
async fn log_bench_reads_back_from_disk_and_segments_and_leaves_no_file() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let arguments = [
        "bench",
        "log",
        "--size=40MiB",
        "--timelines=2",
        "--writers=2",
        "--aged-duration=1s",
        "--aged-rate=10",
    ];
    let output = expect_success(build_command(directory.path(), &arguments), b"").await;
    let report: serde_json::Value = serde_json::from_slice(&output).unwrap();
    assert_eq!(report["append_count"], 160);
    assert_eq!(report["aged"]["append_count"], 10);
    for key in ["disk_read_mib_per_second", "segment_read_mib_per_second"] {
        assert!(report[key].as_f64().unwrap() > 0.0, "{key} is zero");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
