//! Temporary failures during ingestion and failover.

use std::fs;
use std::time::Duration;

use walbroker_catalog::NodeState;
use walbroker_core::NodeId;
use walbroker_harness::postgres::read_output;

use super::fixture::*;
use crate::support::{expect_failure, wait_until};

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn running_ingest_outlasts_refused_connections() {
    let fixture = Fixture::start().await;
    let (primary, reload) = (&fixture.primary, "SELECT pg_reload_conf()");
    let path = primary.data_directory.join("pg_hba.conf");
    let rules = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("host replication all all reject\n{rules}")).unwrap();
    primary.run_query(reload).await.unwrap();
    wait_until("ingest is refused", async || {
        let sql = "SELECT pg_terminate_backend(pid) FROM pg_stat_replication";
        primary.run_query(sql).await.unwrap();
        fixture
            .ingest
            .read_log_tail()
            .unwrap()
            .contains("rejects replication")
    })
    .await;
    fs::write(&path, rules).unwrap();
    primary.run_query(reload).await.unwrap();
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_that_cannot_complete_seals_nothing() {
    let mut fixture = Fixture::start().await;
    let standby = fixture
        .start_standby("standby", "max_replication_slots = 2")
        .await;
    let sql = "SELECT pg_create_physical_replication_slot('other')";
    standby.run_query(sql).await.unwrap();
    expect_failure(
        fixture.build_failover_command(&standby),
        "max_replication_slots",
    )
    .await;
    standby
        .run_query("SELECT pg_drop_replication_slot('other')")
        .await
        .unwrap();

    // Two racks cannot hold the successor.
    let catalog = fixture.client.get_catalog_client();
    catalog
        .set_node_states(&[NodeId(3)], NodeState::Draining)
        .await
        .unwrap();
    expect_failure(
        fixture.build_failover_command(&standby),
        "the failover has changed nothing",
    )
    .await;
    catalog
        .set_node_states(&[NodeId(3)], NodeState::Active)
        .await
        .unwrap();
    fixture.insert_rows(1).await;
    read_output(&mut fixture.build_failover_command(&standby))
        .await
        .unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_waits_for_a_segment_that_the_standby_replaces() {
    let mut fixture = Fixture::start().await;
    let pause_path = fixture.primary.directory.join("pause");
    // Like PostgreSQL before it syncs a restored segment, but for as long as `pause_path` exists.
    let arguments = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let settings = format!(
        "restore_command = '{} && while test -e {}; do rm -f pg_wal/%f; touch is_paused; sleep 0.1; done'",
        arguments.trim_matches('\''),
        pause_path.display()
    );
    let mut standby = fixture.start_standby("standby", &settings).await;
    fixture.insert_rows(1).await;
    standby
        .wait_for_condition("count(*) = 1 FROM transfers")
        .await
        .unwrap();
    let sql = "SELECT pg_walfile_name(pg_current_wal_flush_lsn())";
    let name = fixture.primary.run_query(sql).await.unwrap();
    let path = standby.data_directory.join("pg_wal").join(name);
    fs::write(&pause_path, "").unwrap();
    // Before the command pauses, the segment is also absent while PostgreSQL itself replaces it.
    let marker_path = standby.data_directory.join("is_paused");
    wait_until("the segment stays absent", async || {
        marker_path.exists() && !path.exists()
    })
    .await;

    let arguments = ["failover", &fixture.spec.id.to_string(), "--timeout=5s"];
    let command = build_primary_command(&fixture.cluster, &standby, &arguments);
    expect_failure(command, "the standby lacks the WAL file").await;
    let mut command = fixture.build_failover_command(&standby);
    let (result, ()) = tokio::join!(read_output(&mut command), async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        fs::remove_file(&pause_path).unwrap();
    });
    result.unwrap();
}
