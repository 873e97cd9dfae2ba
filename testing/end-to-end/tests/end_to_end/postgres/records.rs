//! Logs that end inside a record or its padding, and records that a crash has aborted.

use walbroker_core::Lsn;
use walbroker_postgres::{ends_in_switch_padding, format_lsn, has_complete_record};

use super::fixture::*;
use super::operations::*;
use super::promotions::{count_rows, recover_rows};
use crate::support::expect_failure;

const PAGE_BYTES: u64 = 8192;

/// Crashes the primary inside a record, at a multiple of `boundary_bytes` that is at least that far
/// from the record's end.
async fn abort_record(fixture: &mut Fixture, boundary_bytes: u64) {
    let end_lsn = fixture.write_unconfirmed_record(3 * boundary_bytes).await;
    let index = end_lsn.0 / boundary_bytes - 1;
    fixture.crash_primary_at(Lsn(index * boundary_bytes)).await;
}

async fn restart_and_commit(fixture: &mut Fixture) {
    fixture.primary.start_server().await.unwrap();
    fixture.restart_ingest();
    fixture.insert_rows(10).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn record_ends_agree_with_pg_walinspect_wherever_the_log_ends() {
    let mut fixture = Fixture::start_without_module().await;
    let primary = &fixture.primary;
    primary.append_settings("wal_keep_size = '64MB'").unwrap();
    let sql = "CREATE EXTENSION pg_walinspect";
    primary.run_query(sql).await.unwrap();
    let start_lsn = query_lsn(primary, "pg_current_wal_flush_lsn()").await;
    for boundary_bytes in [PAGE_BYTES, SEGMENT_BYTES, 16 * PAGE_BYTES] {
        abort_record(&mut fixture, boundary_bytes).await;
        restart_and_commit(&mut fixture).await;
        let sql = "SELECT pg_logical_emit_message(true, '', repeat('x', n * n * 13)) FROM generate_series(1, 40) n; SELECT pg_switch_wal()";
        fixture.primary.run_query(sql).await.unwrap();
    }
    let end_lsn = query_lsn(&fixture.primary, "pg_current_wal_flush_lsn()").await;
    fixture.insert_rows(1).await;

    let sql = format!(
        "SELECT start_lsn - '0/0', end_lsn - '0/0', (record_type = 'SWITCH')::int, (record_type = 'OVERWRITE_CONTRECORD')::int \
         FROM pg_get_wal_records_info('{}', '{}')",
        format_lsn(start_lsn),
        format_lsn(end_lsn)
    );
    let rows = fixture.primary.run_query(&sql).await.unwrap();
    let parse_row = |row: &str| -> [u64; 4] {
        let fields = Vec::from_iter(row.split('|').map(|field| field.parse().unwrap()));
        fields.try_into().unwrap()
    };
    let records = Vec::from_iter(rows.lines().map(parse_row));
    for column in [2, 3] {
        assert_eq!(records.iter().map(|record| record[column]).sum::<u64>(), 3);
    }
    let (client, spec) = (&fixture.client, &fixture.spec);
    for pair in records.windows(2) {
        let (previous_end, [start, end, is_switch, _]) = (pair[0][1], pair[1]);
        // The record's last byte is in this range. `end` includes the alignment or the padding, and
        // a page header can interrupt a switch record.
        let last_bytes = match is_switch {
            1 => start + 23..start + 64,
            _ => end - 8..end,
        };
        let page_lsn = previous_end.next_multiple_of(PAGE_BYTES);
        let cuts = [
            previous_end,
            page_lsn,
            start,
            last_bytes.start,
            (start + end) / 2,
        ]
        .into_iter()
        .flat_map(|lsn| [lsn, lsn + 3, lsn + 8, lsn + 28]);
        for cut in
            cuts.filter(|&cut| cut <= last_bytes.start || (last_bytes.end..=end).contains(&cut))
        {
            let actual = tokio::try_join!(
                has_complete_record(client, spec, Lsn(previous_end), Lsn(cut)),
                ends_in_switch_padding(client, spec, Lsn(cut))
            );
            let is_complete = cut >= last_bytes.end;
            let expected = (is_complete, is_complete && cut < end);
            assert_eq!(actual.unwrap(), expected, "{pair:?}, cut at {cut}");
        }
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn commits_after_an_aborted_record_are_not_lost() {
    let mut fixture = Fixture::start_without_module().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    // While this file exists, the standby's restore_command returns nothing new.
    let pause_path = fixture.primary.directory.join("pause");
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    let settings = format!(
        "restore_command = '{} && test ! -e {}'",
        command.trim_matches('\''),
        pause_path.display()
    );
    let mut standby = fixture.start_standby("standby", &settings).await;
    fixture.insert_rows(1).await;
    abort_record(&mut fixture, 32 * PAGE_BYTES).await;
    complete_recovery(&mut backup).await;
    let switch_lsn = query_lsn(&backup, "pg_last_wal_replay_lsn()").await;
    let condition = format!("pg_last_wal_replay_lsn() = '{}'", format_lsn(switch_lsn));
    standby.wait_for_condition(&condition).await.unwrap();
    std::fs::write(&pause_path, "").unwrap();
    restart_and_commit(&mut fixture).await;
    fixture.fence_timeline().await;

    let command = fixture.build_init_command(&backup, &[]);
    expect_failure(command, "has confirmed WAL up to").await;
    let arguments = ["failover", &fixture.spec.id.to_string()];
    let command = build_primary_command(&fixture.cluster, &standby, &arguments);
    expect_failure(command, "replay stands at").await;
    std::fs::remove_file(&pause_path).unwrap();
    fixture.run_failover(&standby).await;
    assert_eq!(count_rows(&standby).await, "11");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn log_that_ends_in_switch_padding_has_a_successor() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    let later = fixture
        .create_named_backup("later", "recovery.signal")
        .await;
    fixture.insert_rows(100).await;
    fixture.ingest.kill_process().unwrap();
    let switch_lsn = query_lsn(&fixture.primary, "pg_switch_wal()").await;
    fixture.crash_primary_at(switch_lsn + PAGE_BYTES).await;
    fixture.fence_timeline().await;

    complete_recovery(&mut backup).await;
    enable_synchronous_ingest(&mut backup).await;
    let timeline = fixture.run_init(&backup, &[]).await;
    fixture.attach_primary(backup, &timeline).await;
    fixture.insert_rows(1).await;
    assert_eq!(recover_rows(later, "").await, "101");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_follows_a_log_that_ends_inside_a_record_at_a_segment_boundary() {
    let mut fixture = Fixture::start_without_module().await;
    let first = fixture.start_standby("first", "").await;
    let mut second = fixture.start_standby("second", "").await;
    abort_record(&mut fixture, SEGMENT_BYTES).await;
    let end_lsn = fixture.client.seal_timeline(fixture.spec.id).await.unwrap();
    let message = format!("no file {}", format_file_name(end_lsn.0 / SEGMENT_BYTES));
    wait_for_log_message(&second, &message).await;

    let timeline = fixture.run_failover(&first).await;
    fixture.attach_primary(first, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut second, 1).await;
    // It also passes the segment in which it waited.
    fixture.insert_rows(60_000).await;
    wait_for_rows(&mut second, 60_001).await;
}
