//! A mistaken command says what is wrong, and how to correct it.

use walbroker_core::{NodeId, TenantId};
use walbroker_proto::Identity;

use super::fixture::{SEGMENT_BYTES, format_file_name};
use super::host::Host;
use crate::support::collect_output;

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn mistaken_commands_name_their_remedy() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let entry = host.wait_for_state("shop", "streaming").await;
    let timeline = entry["timeline"].as_str().unwrap();
    let format_flag = |identity| {
        let settings = host.cluster.create_transport_settings(identity).unwrap();
        format!(
            "--tls-directory={}",
            settings.tls_directory.unwrap().display()
        )
    };
    let reader_flag = format_flag(Identity::Reader(TenantId(0)));
    let consumer_flag = format_flag(Identity::Consumer(NodeId(5000), TenantId(0)));
    let file = primary.data_directory.join("PG_VERSION");
    let name = format_file_name(entry["start_lsn"].as_u64().unwrap() / SEGMENT_BYTES);
    for (arguments, expected) in [
        (&["postgres", "list", &reader_flag][..], "permission denied"),
        (
            &[
                "postgres",
                "restore-wal",
                timeline,
                &name,
                "segment",
                &consumer_flag,
            ],
            "has no consumer 5000",
        ),
        (
            &[
                "postgres",
                "record-backup",
                "shop",
                "monday",
                file.to_str().unwrap(),
            ],
            "expected that of the backup",
        ),
    ] {
        let output = collect_output(host.cluster.build_command(arguments), b"").await;
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{output:?}"
        );
    }
    let arguments = [
        "postgres",
        "restore-wal",
        "shop",
        "00000002.history",
        "history",
    ];
    let output = collect_output(host.cluster.build_command(&arguments), b"").await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        message.lines().last(),
        Some("the log has no file 00000002.history")
    );
}
