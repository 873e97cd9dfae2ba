//! `walbroker demo`.

use crate::support::{acquire_cluster_permit, build_command, expect_success};

#[tokio::test]
async fn demo_keeps_the_promises_and_leaves_no_file() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(directory.path(), &["demo", "--json"]);
    command.env("TMPDIR", directory.path());
    let report: serde_json::Value =
        serde_json::from_slice(&expect_success(command, b"").await).unwrap();
    assert_eq!(
        [&report["violation_count"], &report["faults_injected"]],
        [0, 2]
    );
    for key in ["records_acked", "segments_uploaded", "bytes_trimmed"] {
        assert!(report[key].as_u64().unwrap() > 0, "{key} is zero");
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}
