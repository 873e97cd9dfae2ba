//! Expected failures: each test passes only while its known issue shows.

use std::time::{Duration, Instant};

use walbroker_harness::cluster::Signal;

use super::fixture::*;
use super::ingestion::hide_trimmed_segment;
use super::operations::*;
use super::promotions::{count_rows, recover_rows};
use crate::support::{TIMEOUT, wait_until};

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_ahead_of_the_promoted_one_does_not_follow() {
    let mut fixture = Fixture::start().await;
    let first = fixture.start_standby("first", "").await;
    let mut second = fixture.start_streaming_standby("second").await;
    fixture.insert_rows(100).await;
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut second, 101).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    let timeline = fixture.run_failover(&first).await;
    fixture.attach_primary(first, &timeline).await;
    fixture.insert_rows(50).await;

    let mut shows = false;
    wait_until("the standby follows or refuses the timeline", async || {
        shows = read_server_log(&second).contains("new timeline 2 forked off");
        shows || count_rows(&second).await == "150"
    })
    .await;
    assert!(
        shows,
        "known issue no longer shows: a standby that streamed beyond the promotion follows it; remove it from the README and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_cancelled_commit_succeeds_and_is_lost() {
    let mut fixture = Fixture::start().await;
    let backup = fixture.create_backup("recovery.signal").await;
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    let primary = &fixture.primary;
    let (result, ()) = tokio::join!(
        primary.run_query("INSERT INTO transfers VALUES (1, 1, 0)"),
        wait_until("the waiting commit is cancelled", async || {
            let sql =
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
            primary.run_query(sql).await.unwrap() == "t"
        })
    );
    let shows = result.is_ok() && recover_rows(backup, "").await == "1";
    assert!(
        shows,
        "known issue no longer shows: a cancelled commit fails or is recovered; remove it from the README and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_new_ingest_needs_the_store_after_a_crash_of_the_primary() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    hide_trimmed_segment(&mut fixture).await;
    fixture.ingest.kill_process().unwrap();
    crash_and_restart(&mut fixture.primary).await;
    std::fs::remove_file(fixture.cluster.get_directory().join("ingest.log")).unwrap();
    fixture.restart_ingest();

    let mut shows = false;
    wait_until("ingest streams or reports the segment", async || {
        let log = fixture.ingest.read_log_tail().unwrap();
        shows = log.contains("segments/");
        shows || log.contains("streaming WAL")
    })
    .await;
    assert!(
        shows,
        "known issue no longer shows: a new ingest streams without reading trimmed WAL; remove it from the README and invert this test"
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_with_archive_mode_always_archives_a_padded_segment() {
    let mut fixture = Fixture::start().await;
    let directory = fixture.primary.directory.join("archive");
    fixture.primary.create_directory(&directory).unwrap();
    let settings = "archive_mode = always\n\
                    archive_command = 'cp %p ../staged && ln ../staged ../archive/%f; rm ../staged'";
    let mut standby = fixture.start_standby("standby", settings).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 1).await;
    let lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
    let path = directory.join(format_file_name(lsn.0 / SEGMENT_BYTES));

    let start_time = Instant::now();
    while !path.exists() && start_time.elapsed() < TIMEOUT {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let shows = path.exists();
    assert!(
        shows,
        "known issue no longer shows: the standby does not archive the incomplete segment; remove it from the README and invert this test"
    );
}
