//! Servers that leave a lineage before its newest timeline, or before that timeline has a record.

use walbroker_harness::cluster::Signal;
use walbroker_postgres::format_lsn;

use super::fixture::*;
use super::operations::*;
use super::promotions::recover_rows;
use crate::support::expect_failure;

/// Recovers to a point that precedes `row_count` rows and a failover whose timeline stays empty.
async fn branch_before_promotion(row_count: u32) {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let later = fixture
        .create_named_backup("later", "recovery.signal")
        .await;
    let standby = fixture.start_standby("standby", "").await;
    fixture.insert_rows(100).await;
    let sql = "SELECT pg_create_restore_point('early')";
    fixture.primary.run_query(sql).await.unwrap();
    fixture.insert_rows(row_count).await;
    fixture.destroy_primary().await;
    fixture.run_failover(&standby).await;
    fixture.fence_timeline().await;

    let settings = "recovery_target_name = 'early'\nrecovery_target_action = promote";
    backup.append_settings(settings).unwrap();
    complete_recovery(&mut backup).await;
    let command = fixture.build_init_command(&backup, &[]);
    expect_failure(command, "has confirmed WAL up to").await;
    let timeline = fixture.run_init(&backup, &["--branch"]).await;
    fixture.attach_primary(backup, &timeline).await;
    fixture.insert_rows(5).await;
    assert_eq!(recover_rows(later, "").await, "105");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn empty_timeline_hides_no_commit_of_its_predecessor() {
    branch_before_promotion(50).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn branch_can_start_segments_before_an_earlier_promotion() {
    branch_before_promotion(50_000).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn empty_branch_at_a_segment_boundary_hides_the_abandoned_commits() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let later = fixture
        .create_named_backup("later", "recovery.signal")
        .await;
    fixture.insert_rows(100).await;
    let lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    fixture.fence_timeline().await;

    let settings = format!(
        "recovery_target_lsn = '{}'\nrecovery_target_inclusive = off\nrecovery_target_action = promote",
        format_lsn(lsn)
    );
    backup.append_settings(&settings).unwrap();
    complete_recovery(&mut backup).await;
    fixture.run_init(&backup, &["--branch"]).await;
    assert_eq!(recover_rows(later, "").await, "100");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_from_an_empty_timeline_promotes_a_standby_of_its_predecessor() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    let mut first = fixture.start_streaming_standby("first").await;
    let mut second = fixture.start_streaming_standby("second").await;
    let mut third = fixture.start_standby("third", "").await;
    fixture.insert_rows(100).await;
    // The second standby is segments beyond the sealed end, and segments before the first one.
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 40_000).await;
    wait_for_rows(&mut second, 40_100).await;
    second.stop_server(Signal::INT).await.unwrap();
    insert_local_rows(&fixture.primary, 40_000).await;
    wait_for_rows(&mut first, 80_100).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    fixture.run_failover(&first).await;
    first.stop_server(Signal::QUIT).await.unwrap();

    second.start_server().await.unwrap();
    wait_for_rows(&mut second, 40_100).await;
    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut third, 40_101).await;
    assert_eq!(recover_rows(backup, "").await, "40101");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn segment_of_a_deleted_timeline_is_not_the_end_of_the_log() {
    let mut fixture = Fixture::start().await;
    let standby = fixture.start_standby("standby", "").await;
    let predecessor = fixture.spec.id.to_string();
    let timeline = fixture.run_failover(&standby).await;
    let cluster = &fixture.cluster;
    let deletion = ["timeline", "delete", &predecessor, "--discard-predecessor"];
    cluster.run_command(&deletion).await;

    let switch_index = query_lsn(&standby, "pg_last_wal_replay_lsn()").await.0 / SEGMENT_BYTES;
    // Only a server that recovers into the successor asks for this file after a miss on that one.
    for (directory, index, expected_code) in [
        (cluster.get_directory(), switch_index + 1, 200),
        (&standby.data_directory, switch_index, 200),
        (&standby.data_directory, switch_index + 1, 1),
    ] {
        let name = format_file_name(index);
        let arguments = [
            "postgres",
            "restore-wal",
            "--timeout=90s",
            &timeline,
            &name,
            "output",
        ];
        let mut command = tokio::process::Command::from(cluster.build_command(&arguments));
        let output = command.current_dir(directory).output().await.unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}
