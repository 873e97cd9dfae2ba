//! A server, a standby and a base backup are accepted only for the database whose history they have.

use std::fs;

use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_local_cluster::{ChildProcess, Signal};

use super::fixture::*;
use super::host::*;
use super::operations::*;
use super::promotions::count_rows;
use crate::support::{expect_failure, wait_until};

const OTHER_DATABASE: &str = "belongs to another database";

pub(super) async fn start_copy(
    host: &mut Host,
    stopped: &LocalPostgres,
    name: &str,
) -> LocalPostgres {
    let port = host.allocate_port();
    let mut copy = stopped.create_copy(name, port).await.unwrap();
    copy.start_server().await.unwrap();
    copy
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn primary_gets_no_second_timeline_with_any_role_or_without_a_stream() {
    for mut fixture in [
        Fixture::start().await,
        Fixture::start_without_module().await,
    ] {
        let sql = format!("CREATE ROLE replicator LOGIN REPLICATION PASSWORD '{PASSWORD}'");
        fixture.primary.run_query(&sql).await.unwrap();
        let expected_slots = list_slots(&fixture.primary).await;
        fixture.ingest.kill_process().unwrap();
        let rules =
            b"host replication all 127.0.0.1/32 trust\nhost all postgres 127.0.0.1/32 trust\n";
        let primary = &mut fixture.primary;
        primary.write_file("primary/pg_hba.conf", rules).unwrap();
        crash_and_restart(primary).await;
        for flags in [
            &["--independent"][..],
            &["--independent", "--name=blog"],
            &["--independent", "--name=blog", "--pg-user=replicator"],
        ] {
            let command = fixture.build_init_command(&fixture.primary, flags);
            expect_failure(command, &format!("belongs to timeline {}", fixture.spec.id)).await;
        }
        assert_eq!(list_slots(&fixture.primary).await, expected_slots);
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn gateways_refuse_a_server_with_the_slots_of_two_databases() {
    let mut host = Host::start().await;
    let mut shop = host.create_database("shop").await;
    let blog = host.create_database("blog").await;
    let slot = list_slots(&blog).await;
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    shop.run_query(&sql).await.unwrap();
    crash_and_restart(&mut shop).await;
    wait_for_error(&host, "shop", "belongs to the database blog").await;
    drop_slot(&shop, &slot).await;
    insert_rows(&shop, 1).await;
}

async fn wait_for_error(host: &Host, database: &str, expected_message: &str) {
    wait_until(expected_message, async || {
        let entry = host.wait_for_state(database, "absent").await;
        entry["error"].to_string().contains(expected_message)
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_clone_that_has_become_another_database() {
    let mut host = Host::start().await;
    let mut shop = host.create_database("shop").await;
    shop.stop_server(Signal::INT).await.unwrap();
    host.wait_for_state("shop", "stopped").await;
    let mut blog = start_copy(&mut host, &shop, "blog").await;
    drop_slot(&blog, &list_slots(&blog).await).await;
    host.run_init(&blog, "blog").await;
    insert_rows(&blog, 1).await;
    let command = host.build_server_command(&blog, &["init", "--name=shop"]);
    expect_failure(command, "belongs to the database blog").await;

    blog.stop_server(Signal::INT).await.unwrap();
    let copy = start_copy(&mut host, &blog, "copy").await;
    drop_slot(&copy, &list_slots(&copy).await).await;
    let command = host.build_server_command(&copy, &["init", "--name=shop"]);
    expect_failure(command, OTHER_DATABASE).await;

    shop.start_server().await.unwrap();
    insert_rows(&shop, 2).await;
    assert_eq!(count_rows(&shop).await, "2");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn backup_of_another_copy_of_the_template_is_refused_everywhere() {
    let mut host = Host::start().await;
    let shop = host.create_database("shop").await;
    let blog = host.create_database("blog").await;
    let _own_backup = host.create_backup(&shop, "own").await;
    let port = host.allocate_port();
    let mut backup = blog.create_backup("other", port, "stream").await.unwrap();

    let directory = backup.data_directory.to_str().unwrap();
    let arguments = ["postgres", "record-backup", "shop", "monday", directory];
    expect_failure(host.cluster.build_command(&arguments), OTHER_DATABASE).await;
    let arguments = ["postgres", "restore-wal", "shop", &format_file_name(8), "x"];
    let mut command = host.cluster.build_command(&arguments);
    command
        .arg("--profile")
        .arg(host.cluster.get_profile_path());
    let error = read_output(command.current_dir(directory))
        .await
        .unwrap_err();
    assert!(error.to_string().contains(OTHER_DATABASE), "{error}");
    host.start_standby(&mut backup, "shop").await;
    wait_for_log_message(&backup, OTHER_DATABASE).await;
    let arguments = ["failover", "shop", "--timeout=90s"];
    let command = host.build_server_command(&backup, &arguments);
    expect_failure(command, OTHER_DATABASE).await;
    // Nothing is sealed.
    insert_rows(&shop, 1).await;
}

/// Returns a copy of the stopped primary of `shop`, without a slot. Its WAL differs only before the log's
/// last segment.
async fn start_diverged_copy(host: &mut Host) -> LocalPostgres {
    let setting = "wal_keep_size = '64MB'";
    host.template.append_settings(setting).unwrap();
    let mut primary = host.create_database("shop").await;
    primary.stop_server(Signal::INT).await.unwrap();
    let copy = start_copy(host, &primary, "copy").await;
    drop_slot(&copy, &list_slots(&copy).await).await;
    // No transaction ends in these segments, so they have no timestamp.
    let format_writes = |first_id: u32| {
        let format_write =
            |id| format!("INSERT INTO transfers VALUES ({id}); SELECT pg_switch_wal();");
        [first_id, 0, 0].map(format_write).concat()
    };
    let sql = format!("BEGIN; {0} {0} ROLLBACK", format_writes(1));
    copy.run_query(&sql).await.unwrap();

    primary.start_server().await.unwrap();
    let mut command = primary.build_command("psql");
    command.arg(format!(
        "--command={} SELECT pg_sleep(600)",
        format_writes(2)
    ));
    let log_path = host.cluster.get_directory().join("psql.log");
    let _client = ChildProcess::spawn(command, &log_path).unwrap();
    let condition = "flush_lsn = pg_current_wal_flush_lsn() FROM pg_stat_replication \
        WHERE EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')";
    primary.wait_for_condition(condition).await.unwrap();
    primary.stop_server(Signal::QUIT).await.unwrap();
    copy
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_refuses_a_diverged_server_whose_last_segment_is_equal() {
    let mut host = Host::start().await;
    let copy = start_diverged_copy(&mut host).await;
    let command = host.build_server_command(&copy, &["init", "--name=shop"]);
    expect_failure(command, "has diverged").await;
    assert_eq!(list_slots(&copy).await, "");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn gateways_refuse_a_diverged_server_whose_slot_proves_nothing() {
    let mut host = Host::start().await;
    let mut copy = start_diverged_copy(&mut host).await;
    // Like an invalidated slot, this one has no `restart_lsn`.
    let entry = host.wait_for_state("shop", "absent").await;
    let timeline = entry["timeline"].as_str().unwrap();
    let sql = format!("SELECT pg_create_physical_replication_slot('walbroker_{timeline}')");
    copy.run_query(&sql).await.unwrap();
    copy.stop_server(Signal::INT).await.unwrap();
    copy.port = entry["server"]["port"].as_u64().unwrap() as u16;
    copy.start_server().await.unwrap();
    wait_for_error(&host, "shop", "has diverged").await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn crashed_primary_that_restarts_as_a_standby_is_absent_and_shows_no_rows() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    insert_rows(&primary, 1).await;
    primary.write_file("shop/standby.signal", b"").unwrap();
    restart_with_settings(&mut primary, "walbroker.first_stream_timeout = 1").await;
    wait_for_error(&host, "shop", "still in recovery").await;
    let error = primary.run_query("TABLE transfers").await.unwrap_err();
    assert!(error.to_string().contains("cannot read"), "{error}");
    primary.stop_server(Signal::INT).await.unwrap();
    wait_for_error(&host, "shop", "Connection refused").await;

    fs::remove_file(primary.data_directory.join("standby.signal")).unwrap();
    let setting = "walbroker.first_stream_timeout = '1h'";
    primary.append_settings(setting).unwrap();
    primary.start_server().await.unwrap();
    assert_eq!(count_rows(&primary).await, "1");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_calls_no_function_of_the_database_owner() {
    let mut fixture = Fixture::start().await;
    let sql = "CREATE FUNCTION public.pg_is_in_recovery() RETURNS bool LANGUAGE plpgsql
            AS $$ BEGIN RAISE 'the function of the owner runs as %', current_user; END $$;
        ALTER DATABASE postgres SET search_path = public, pg_catalog";
    fixture.primary.run_query(sql).await.unwrap();
    let standby = fixture.start_standby("standby", "").await;
    fixture.run_failover(&standby).await;
}

/// Returns a backup of `blog` that does not name its database, and the primaries of `shop` and `blog`.
async fn create_unmarked_backup(host: &mut Host) -> (LocalPostgres, [LocalPostgres; 2]) {
    let shop = host.create_database("shop").await;
    let blog = host.create_database("blog").await;
    let backup = host.create_backup(&blog, "backup").await;
    // A server without the module, or with that of version 0.6.0, writes no such file.
    fs::remove_file(backup.data_directory.join("walbroker_timelines")).unwrap();
    // The log of `shop` must extend beyond the backup's end.
    insert_rows(&shop, 100_000).await;
    (backup, [shop, blog])
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn unmarked_backup_is_recorded_only_for_its_own_database() {
    let mut host = Host::start().await;
    let (backup, _primaries) = create_unmarked_backup(&mut host).await;
    let directory = backup.data_directory.to_str().unwrap();
    let arguments = ["postgres", "record-backup", "shop", "monday", directory];
    let command = host.cluster.build_command(&arguments);
    expect_failure(command, "lacks the backup's checkpoint").await;
    let arguments = ["postgres", "record-backup", "blog", "monday", directory];
    let mut command = host.cluster.build_command(&arguments);
    read_output(&mut command).await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn backup_label_is_recorded_only_beside_the_timelines_of_its_database() {
    let mut host = Host::start().await;
    let (backup, [_shop, blog]) = create_unmarked_backup(&mut host).await;
    fs::remove_file(backup.data_directory.join("global/pg_control")).unwrap();
    let directory = backup.data_directory.to_str().unwrap();
    let arguments = ["postgres", "record-backup", "shop", "monday", directory];
    let command = host.cluster.build_command(&arguments);
    expect_failure(command, "neither walbroker_timelines nor global/pg_control").await;

    let [source, copy] = [&blog, &backup].map(|it| it.data_directory.join("walbroker_timelines"));
    fs::copy(source, copy).unwrap();
    expect_failure(host.cluster.build_command(&arguments), OTHER_DATABASE).await;
    let arguments = ["postgres", "record-backup", "blog", "monday", directory];
    host.cluster.run_command(&arguments).await;
}
