//! The slots that retain a promoted server's WAL through crashes and overlapping commands.

use std::fs;

use walbroker_catalog::NodeState;
use walbroker_core::NodeId;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_local_cluster::Signal;

use super::fixture::*;
use super::operations::*;
use crate::support::{expect_failure, wait_until};

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_that_is_killed_during_the_promotion_can_be_repeated() {
    let mut fixture = Fixture::start_without_module().await;
    let mut standby = fixture.start_standby("standby", PAUSED_PROMOTION).await;
    fixture.insert_rows(1).await;
    fixture.interrupt_failover(&mut standby).await;
    insert_local_rows(&standby, 50_000).await;
    crash_and_restart(&mut standby).await;

    let timeline = fixture.run_failover(&standby).await;
    assert_eq!(list_slots(&standby).await, format!("walbroker_{timeline}"));
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
}

/// Returns a standby that has a restart point segments beyond the end of the timeline, and retains
/// the WAL between them only by `wal_keep_size`.
async fn start_advanced_standby(fixture: &mut Fixture) -> LocalPostgres {
    let settings = "wal_keep_size = '64MB'";
    fixture.primary.append_settings(settings).unwrap();
    let mut standby = fixture.start_streaming_standby("standby").await;
    fixture.insert_rows(1).await;
    fixture.ingest.kill_process().unwrap();
    insert_local_rows(&fixture.primary, 50_000).await;
    fixture.primary.run_query("CHECKPOINT").await.unwrap();
    insert_local_rows(&fixture.primary, 1).await;
    wait_for_rows(&mut standby, 50_002).await;
    fixture.primary.stop_server(Signal::QUIT).await.unwrap();
    standby.run_query("CHECKPOINT").await.unwrap();
    standby
}

async fn commit_after_crash(mut fixture: Fixture, mut server: LocalPostgres, timeline: &str) {
    server.append_settings("wal_keep_size = 0").unwrap();
    crash_and_restart(&mut server).await;
    let spec = fixture
        .client
        .find_timeline(timeline.parse().unwrap())
        .await;
    let restart_lsn = query_lsn(&server, "(SELECT restart_lsn FROM pg_replication_slots)").await;
    assert!(restart_lsn < spec.unwrap().start_lsn + SEGMENT_BYTES);
    fixture.attach_primary(server, timeline).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn slot_of_failover_keeps_its_position_in_a_crash() {
    let mut fixture = Fixture::start_without_module().await;
    let standby = start_advanced_standby(&mut fixture).await;
    let timeline = fixture.run_failover(&standby).await;
    commit_after_crash(fixture, standby, &timeline).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn slot_of_init_keeps_its_position_in_a_crash() {
    let mut fixture = Fixture::start_without_module().await;
    let standby = start_advanced_standby(&mut fixture).await;
    fixture.fence_timeline().await;
    standby.run_query("SELECT pg_promote()").await.unwrap();
    let timeline = fixture.run_init(&standby, &[]).await;
    commit_after_crash(fixture, standby, &timeline).await;
}

/// Returns a promoted server and its timeline, for which a role without SQL access has rewound the slot.
async fn run_init_as_replicator(fixture: &mut Fixture) -> (LocalPostgres, String) {
    let sql = format!(
        "CREATE ROLE replicator REPLICATION LOGIN PASSWORD '{}'; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC",
        walbroker_harness::postgres::PASSWORD
    );
    fixture.primary.run_query(&sql).await.unwrap();
    let standby = start_advanced_standby(fixture).await;
    fixture.fence_timeline().await;
    standby.run_query("SELECT pg_promote()").await.unwrap();
    // Otherwise the promotion's own checkpoint could save the slot.
    standby.run_query("CHECKPOINT").await.unwrap();
    let timeline = fixture.run_init(&standby, &["--pg-user=replicator"]).await;
    (standby, timeline)
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn init_rewinds_the_slot_for_a_role_that_may_only_replicate() {
    let mut fixture = Fixture::start_without_module().await;
    let (standby, timeline) = run_init_as_replicator(&mut fixture).await;
    commit_after_crash(fixture, standby, &timeline).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn overlapping_failovers_return_one_timeline_with_its_slot() {
    let mut fixture = Fixture::start().await;
    // The promotion waits until every command has started.
    let settings = "recovery_end_command = 'until test -e resume; do sleep 0.1; done'\n\
                    max_replication_slots = 20\nmax_wal_senders = 20";
    let mut standby = fixture.start_standby("standby", settings).await;
    fixture.insert_rows(1).await;
    fixture.destroy_primary().await;
    let commands = [(); 4].map(|()| fixture.build_failover_command(&standby));
    let failovers = commands.map(async |mut command| read_output(&mut command).await.unwrap());
    let (timelines, ()) = tokio::join!(futures::future::join_all(failovers), async {
        let condition = "count(*) >= 4 FROM pg_stat_activity WHERE application_name = 'walbroker' AND datname = 'postgres'";
        standby.wait_for_condition(condition).await.unwrap();
        fs::write(standby.data_directory.join("resume"), "").unwrap();
    });

    let timeline = fixture.spec.id.with_postgres_timeline(2).to_string();
    assert_eq!(timelines, [timeline.as_str(); 4]);
    assert_eq!(list_slots(&standby).await, format!("walbroker_{timeline}"));
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_to_a_promoted_server_seals_nothing_without_catalog_writes() {
    let mut fixture = Fixture::start().await;
    let mut backup = fixture.create_backup("recovery.signal").await;
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    complete_recovery(&mut backup).await;
    // Two racks cannot hold the successor.
    let catalog = fixture.client.get_catalog_client();
    let change = catalog.set_node_states(&[NodeId(3)], NodeState::Draining);
    change.await.unwrap();
    let command = fixture.build_failover_command(&backup);
    expect_failure(command, "the failover has changed nothing").await;
    assert_eq!(list_slots(&backup).await, "");
    fixture.primary.start_server().await.unwrap();
    fixture.insert_rows(1).await;
}

/// Only PostgreSQL 18 and later invalidate an idle slot. Earlier versions reuse it.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_retains_wal_despite_the_idle_slot_of_an_earlier_attempt() {
    let mut fixture = Fixture::start().await;
    let mut standby = fixture.start_standby("standby", PAUSED_PROMOTION).await;
    let slot = format!("walbroker_failover_{}", fixture.spec.id);
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    standby.run_query(&sql).await.unwrap();
    let status_query = "SELECT wal_status FROM pg_replication_slots";
    let sql = "SELECT current_setting('server_version_num')::int >= 180000";
    if standby.run_query(sql).await.unwrap() == "t" {
        let set_timeout = async |seconds: u32| {
            let settings = format!("idle_replication_slot_timeout = '{seconds}s'");
            standby.append_settings(&settings).unwrap();
            standby.run_query("SELECT pg_reload_conf()").await.unwrap();
        };
        set_timeout(1).await;
        wait_until("a restart point invalidates the slot", async || {
            for server in [&fixture.primary, &standby] {
                server.run_query("CHECKPOINT").await.unwrap();
            }
            standby.run_query(status_query).await.unwrap() == "lost"
        })
        .await;
        set_timeout(0).await;
    }
    fixture.interrupt_failover(&mut standby).await;
    assert_eq!(standby.run_query(status_query).await.unwrap(), "reserved");
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
}

/// Replaces the stopped primary, and returns it as a standby of its successor.
pub(super) async fn demote_primary(fixture: &mut Fixture) -> LocalPostgres {
    let mut server = fixture.start_standby("standby", "").await;
    let command = fixture.format_shell_command("restore-wal", "%f %p --timeout 90s");
    fixture.primary.stop_server(Signal::INT).await.unwrap();
    fixture.run_failover(&server).await;
    std::mem::swap(&mut fixture.primary, &mut server);
    fixture.restart_ingest();
    fixture.insert_rows(1).await;

    let settings = format!("restore_command = {command}\nwal_retrieve_retry_interval = '200ms'");
    server.append_settings(&settings).unwrap();
    server.write_file("primary/standby.signal", b"").unwrap();
    server.start_server().await.unwrap();
    server
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn failover_to_a_former_primary_drops_its_old_slot() {
    // The module would drop it earlier.
    let mut fixture = Fixture::start_without_module().await;
    let server = demote_primary(&mut fixture).await;
    let timeline = fixture.run_failover(&server).await;
    assert_eq!(list_slots(&server).await, format!("walbroker_{timeline}"));
    fixture.attach_primary(server, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut fixture.primary, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn former_primary_drops_its_slot_as_a_standby() {
    let mut fixture = Fixture::start().await;
    let mut standby = demote_primary(&mut fixture).await;
    wait_for_rows(&mut standby, 1).await;
    let condition = "count(*) = 0 FROM pg_replication_slots";
    standby.wait_for_condition(condition).await.unwrap();
    let timeline = fixture.run_failover(&standby).await;
    fixture.attach_primary(standby, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut fixture.primary, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn primary_keeps_its_slot_as_a_standby_of_its_own_timeline() {
    let mut fixture = Fixture::start().await;
    let primary = &mut fixture.primary;
    primary.stop_server(Signal::INT).await.unwrap();
    let path = primary.write_file("primary/standby.signal", b"").unwrap();
    primary
        .append_settings("log_min_messages = debug1")
        .unwrap();
    primary.start_server().await.unwrap();
    wait_for_log_message(primary, "starting background worker process \"walbroker").await;
    // The worker handles the shutdown only after it has examined the slot.
    primary.stop_server(Signal::INT).await.unwrap();
    fs::remove_file(path).unwrap();
    primary.start_server().await.unwrap();
    let expected = format!("walbroker_{}", fixture.spec.id);
    assert_eq!(list_slots(&fixture.primary).await, expected);
    fixture.insert_rows(1).await;
}

/// Only PostgreSQL 18 and later refuse to acquire an invalidated slot.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn invalidated_slot_is_replaced_beside_an_invalidated_replacement() {
    let mut fixture = Fixture::start().await;
    let timeline = fixture.spec.id;
    let slot = format!("walbroker_replacement_{timeline}");
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    fixture.primary.run_query(&sql).await.unwrap();
    reload_settings(&mut fixture.primary, "max_slot_wal_keep_size = '4MB'").await;
    wait_until("a checkpoint invalidates the replacement", async || {
        fixture.insert_rows(10_000).await;
        fixture.primary.run_query("CHECKPOINT").await.unwrap();
        let sql =
            format!("SELECT restart_lsn FROM pg_replication_slots WHERE slot_name = '{slot}'");
        fixture.primary.run_query(&sql).await.unwrap().is_empty()
    })
    .await;
    fixture.ingest.kill_process().unwrap();
    let primary = &mut fixture.primary;
    let sql = "SELECT current_setting('server_version_num')::int >= 180000";
    if primary.run_query(sql).await.unwrap() == "t" {
        let settings = "wal_keep_size = '64MB'\nidle_replication_slot_timeout = '1s'";
        reload_settings(primary, settings).await;
        wait_until("a checkpoint invalidates both slots", async || {
            primary.run_query("CHECKPOINT").await.unwrap();
            let sql = "SELECT bool_and(wal_status = 'lost') FROM pg_replication_slots";
            primary.run_query(sql).await.unwrap() == "t"
        })
        .await;
        reload_settings(primary, "idle_replication_slot_timeout = 0").await;
    }
    fixture.restart_ingest();
    fixture.insert_rows(1).await;
    let expected = format!("walbroker_{timeline}");
    assert_eq!(list_slots(&fixture.primary).await, expected);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_drops_the_slot_of_a_killed_failover_once_it_follows_a_successor() {
    let mut fixture = Fixture::start().await;
    let mut first = fixture.start_standby("first", "").await;
    let second = fixture.start_standby("second", "").await;
    fixture.destroy_primary().await;
    // This is the state after a kill of `failover` between its seal and its promotion.
    let slot = format!("walbroker_failover_{}", fixture.spec.id);
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    first.run_query(&sql).await.unwrap();
    fixture.fence_timeline().await;

    assert_eq!(list_slots(&first).await, slot);
    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut first, 1).await;
    let condition = "count(*) = 0 FROM pg_replication_slots";
    first.wait_for_condition(condition).await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_keeps_the_slot_of_a_failover_after_its_own_unlinked_promotion() {
    let mut fixture = Fixture::start().await;
    let mut server = fixture.start_standby("standby", PAUSED_PROMOTION).await;
    fixture.interrupt_failover(&mut server).await;
    let slots = list_slots(&server).await;
    assert!(slots.contains("walbroker_failover_"), "{slots}");
    server.stop_server(Signal::INT).await.unwrap();
    server.write_file("standby/standby.signal", b"").unwrap();
    server.start_server().await.unwrap();
    // The worker examines the slots at its start, and then every second.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!(list_slots(&server).await, slots);
}
