//! Unmodified standbys and `pg_receivewal` stream from a gateway.

use std::fs;

use rustix::process::{Pid, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use walbroker_core::{Lsn, NodeId, TenantId, WriterKind};
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_local_cluster::{ChildProcess, NodeName, Signal};
use walbroker_proto::Identity;

use super::fixture::{SEGMENT_BYTES, format_file_name, get_log_node};
use super::host::*;
use super::operations::{query_lsn, read_server_log, wait_for_log_message, wait_for_rows};
use crate::support::{expect_failure, wait_until};

const READER: Identity = Identity::Reader(TenantId(0));

fn start_receiver(host: &Host, server: &LocalPostgres) -> ChildProcess {
    let directory = server.directory.join("received");
    if !directory.exists() {
        server.create_directory(&directory).unwrap();
    }
    let conninfo = host
        .gateways
        .format_conninfo(&host.cluster, server, "shop", READER)
        .unwrap();
    let mut command = server.build_command("pg_receivewal");
    command.args([
        "--synchronous",
        "--verbose",
        "--directory=received",
        "--dbname",
        &conninfo,
    ]);
    ChildProcess::spawn(command, &host.cluster.get_directory().join("receiver.log")).unwrap()
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_and_receivewal_follow_two_failovers_and_lost_nodes() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut candidates = Vec::new();
    for name in ["first", "second", "follower", "late"] {
        candidates.push(host.create_backup(&primary, name).await);
    }
    let (mut late, mut follower) = (candidates.pop().unwrap(), candidates.pop().unwrap());
    host.start_standby(&mut follower, "shop").await;
    let receiver = start_receiver(&host, &follower);
    wait_until("pg_receivewal streams", async || {
        receiver
            .read_log_tail()
            .unwrap()
            .contains("starting log streaming")
    })
    .await;
    let mut row_count = 0;
    for (mut standby, lost_node) in candidates
        .into_iter()
        .zip([get_log_node(1), NodeName::Gateway(NodeId(1))])
    {
        host.start_standby(&mut standby, "shop").await;
        host.cluster.get_node_mut(lost_node).kill_process().unwrap();
        insert_rows(&primary, 20_000).await;
        row_count += 20_000;
        primary.stop_server(Signal::QUIT).await.unwrap();
        let timeline = host.run_failover(&standby, "shop").await;
        assert_eq!(host.run_failover(&standby, "shop").await, timeline);
        primary = standby;
        insert_rows(&primary, 1).await;
        row_count += 1;
        wait_for_rows(&mut follower, row_count).await;
        host.cluster.start_nodes().await.unwrap();
    }
    host.start_standby(&mut late, "shop").await;
    wait_for_rows(&mut late, row_count).await;

    let name = primary
        .run_query("SELECT pg_walfile_name(pg_switch_wal() - 1)")
        .await
        .unwrap();
    assert!(name.starts_with("00000003"), "{name}");
    let received = follower.directory.join("received");
    wait_until("pg_receivewal has the segment", async || {
        received.join(&name).exists()
    })
    .await;
    let expected = fs::read(primary.data_directory.join("pg_wal").join(&name)).unwrap();
    assert!(fs::read(received.join(&name)).unwrap() == expected);
    assert_eq!(
        fs::read_to_string(received.join("00000003.history"))
            .unwrap()
            .lines()
            .count(),
        2
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_leaves_a_frozen_first_gateway() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
    // On a loaded machine, a slow login may already have moved the standby to the second one.
    let sql = "SELECT pid, sender_port FROM pg_stat_wal_receiver";
    let row = standby.run_query(sql).await.unwrap();
    let (pid, port) = row.split_once('|').unwrap();
    let is_second = port == host.gateways.replication_addresses[1].port().to_string();
    let first_gateway = NodeName::Gateway(NodeId(1 + u32::from(is_second)));
    host.cluster
        .get_node_mut(first_gateway)
        .pause_process()
        .unwrap();
    // The same reconnection follows a `wal_receiver_timeout`.
    kill_process(Pid::from_raw(pid.parse().unwrap()).unwrap(), Signal::TERM).unwrap();
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn idle_standby_notices_that_its_gateway_has_frozen() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    standby
        .append_settings("wal_receiver_timeout = '5s'")
        .unwrap();
    host.start_standby(&mut standby, "shop").await;
    // The module's own wait on version 15 has the name of the receiver's.
    let condition = "wait_event = 'WalReceiverMain' AND now() - last_msg_receipt_time > '300ms' \
                     FROM pg_stat_activity JOIN pg_stat_wal_receiver USING (pid)";
    standby.wait_for_condition(condition).await.unwrap();
    let gateways = [1, 2].map(|id| NodeName::Gateway(NodeId(id)));
    for name in gateways {
        host.cluster.get_node_mut(name).pause_process().unwrap();
    }
    wait_for_log_message(&standby, "starts with the next host").await;
    host.cluster
        .get_node_mut(gateways[1])
        .resume_process()
        .unwrap();
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
}

/// Ends the timeline of "shop" at `find_end_lsn` of the start and end of the WAL that `expression` writes,
/// as a crash of `primary` does when that much is committed. Returns that start.
async fn crash_inside(
    host: &Host,
    primary: &mut LocalPostgres,
    expression: &str,
    find_end_lsn: impl FnOnce(Lsn, Lsn) -> Lsn,
) -> Lsn {
    host.cluster
        .run_command(&["postgres", "remove", "shop"])
        .await;
    primary
        .wait_for_condition("count(*) = 0 FROM pg_stat_replication")
        .await
        .unwrap();
    let start_lsn = query_lsn(primary, "pg_current_wal_insert_lsn()").await;
    let end_lsn = find_end_lsn(start_lsn, query_lsn(primary, expression).await);
    primary.stop_server(Signal::INT).await.unwrap();
    let timeline = host.wait_for_state("shop", "absent").await["timeline"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let client = host.cluster.connect_client().await;
    let writer = client
        .open_writer_as(timeline, WriterKind::Postgres { has_module: true })
        .await
        .unwrap();
    while let lsn = writer.get_commit_lsn()
        && lsn < end_lsn
    {
        let path = primary
            .data_directory
            .join("pg_wal")
            .join(format_file_name(lsn.0 / SEGMENT_BYTES));
        let mut data = fs::read(path)
            .unwrap()
            .split_off((lsn.0 % SEGMENT_BYTES) as usize);
        data.truncate((end_lsn - lsn) as usize);
        writer.append(data).await.unwrap();
    }
    client.close().await;
    start_lsn
}

/// Fails over after [`crash_inside`], and expects the first commit on an idle standby and a later one.
async fn fail_over_after_crash(expression: &str, find_end_lsn: impl FnOnce(Lsn, Lsn) -> Lsn) {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    let mut follower = host.create_backup(&primary, "follower").await;
    let mut late = host.create_backup(&primary, "late").await;
    host.start_standby(&mut standby, "shop").await;
    host.start_standby(&mut follower, "shop").await;
    // This record is larger than what a gateway keeps in memory.
    query_lsn(
        &primary,
        "pg_logical_emit_message(false, '', repeat('x', 1500000))",
    )
    .await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut follower, 1).await;
    crash_inside(&host, &mut primary, expression, find_end_lsn).await;
    host.run_failover(&standby, "shop").await;
    host.run_init(&standby, "shop").await;
    insert_rows(&standby, 1).await;
    wait_for_rows(&mut follower, 2).await;
    host.start_standby(&mut late, "shop").await;
    wait_for_rows(&mut late, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_follows_a_failover_that_abandons_a_record_across_segments() {
    let expression = "pg_logical_emit_message(false, '', repeat('x', 3000000))";
    fail_over_after_crash(expression, |_, end_lsn| {
        Lsn(end_lsn.0 / SEGMENT_BYTES * SEGMENT_BYTES)
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_follows_a_failover_inside_the_padding_of_a_wal_switch() {
    fail_over_after_crash("pg_switch_wal()", |_, end_lsn| {
        Lsn(end_lsn.0.next_multiple_of(8192))
    })
    .await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_needs_no_store_and_gets_no_wal_without_a_quorum() {
    let store = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let mut host =
        Host::start_with(|settings| settings.store = Some(store.get_store_settings("test"))).await;
    let mut primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;

    store.add_fault(FaultRule::new(StoreFault::Stall));
    for id in [1, 2] {
        host.cluster
            .get_node_mut(NodeName::Gateway(NodeId(id)))
            .kill_process()
            .unwrap();
    }
    host.cluster
        .start_node(NodeName::Gateway(NodeId(2)))
        .await
        .unwrap();
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 2).await;

    for id in [1, 2] {
        host.cluster
            .get_node_mut(get_log_node(id))
            .pause_process()
            .unwrap();
    }
    let mut command = primary.build_command("psql");
    command.args([
        "--no-psqlrc",
        "--command=INSERT INTO transfers DEFAULT VALUES",
    ]);
    let _insertion =
        ChildProcess::spawn(command, &host.cluster.get_directory().join("psql.log")).unwrap();
    // The gateway disconnects after it has held the commit's WAL for several seconds.
    let condition = "count(*) = 1 AND NOT EXISTS (TABLE pg_stat_replication) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    primary.wait_for_condition(condition).await.unwrap();
    assert_eq!(
        standby
            .run_query("SELECT count(*) FROM transfers")
            .await
            .unwrap(),
        "2"
    );
    host.cluster
        .get_node_mut(get_log_node(3))
        .pause_process()
        .unwrap();
    wait_for_log_message(&standby, "the gateway reaches no log node").await;
    for id in [1, 3] {
        host.cluster
            .get_node_mut(get_log_node(id))
            .resume_process()
            .unwrap();
    }
    wait_for_rows(&mut standby, 3).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_with_a_restore_command_streams_and_decodes_changes() {
    let mut host = Host::start_with(|settings| settings.use_tls = false).await;
    host.template
        .append_settings("wal_level = logical")
        .unwrap();
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    let binary_path = host.cluster.get_directory().join("walbroker");
    fs::copy(crate::support::BINARY, &binary_path).unwrap();
    let (binary, nodes) = (
        binary_path.display(),
        host.cluster.get_log_node_addresses().join(","),
    );
    standby
        .append_settings(&format!(
            "restore_command = '{binary} postgres restore-wal shop %f %p --nodes {nodes}'"
        ))
        .unwrap();
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
    standby
        .wait_for_condition("status = 'streaming' FROM pg_stat_wal_receiver")
        .await
        .unwrap();
    assert!(read_server_log(&standby).contains("restored log file"));
    // Earlier versions cannot decode on a standby.
    if primary
        .run_query("SELECT current_setting('server_version_num')::int < 160000")
        .await
        .unwrap()
        == "t"
    {
        return;
    }

    let creation =
        standby.run_query("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')");
    let log_snapshots = async {
        loop {
            primary
                .run_query("SELECT pg_log_standby_snapshot()")
                .await
                .unwrap();
        }
    };
    tokio::select! {
        result = creation => drop(result.unwrap()),
        () = log_snapshots => {}
    }
    let mut command = standby.build_command("pg_recvlogical");
    command.args([
        "--dbname=postgres",
        "--slot=changes",
        "--start",
        "--no-loop",
        "--file=changes",
    ]);
    let mut decoder =
        ChildProcess::spawn(command, &host.cluster.get_directory().join("decoder.log")).unwrap();
    for row_count in 1..=10 {
        insert_rows(&primary, 1).await;
        wait_until("the change is decoded", async || {
            assert_eq!(decoder.poll_exit().unwrap(), None);
            let changes = fs::read_to_string(standby.directory.join("changes")).unwrap_or_default();
            changes.matches("INSERT").count() == row_count
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn gateway_refuses_other_tenants_and_malformed_requests() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let timeline = host.run_init(&primary, "shop").await;
    let build_command = |name: &str, identity, options: &str, query: &str| {
        let conninfo = host
            .gateways
            .format_conninfo(&host.cluster, &primary, name, identity)
            .unwrap();
        let mut command = primary.build_command("psql");
        command.args([
            "-XAt",
            &format!("{conninfo} replication=true {options}"),
            "--command",
            query,
        ]);
        command
    };
    let other_tenant = Identity::Reader(TenantId(1));
    for (name, identity, options, query, expected) in [
        (
            "shop",
            other_tenant,
            "",
            "IDENTIFY_SYSTEM",
            "database \"shop\" does not exist",
        ),
        (
            &*timeline,
            other_tenant,
            "",
            "IDENTIFY_SYSTEM",
            "does not exist",
        ),
        (
            "blog",
            READER,
            "",
            "IDENTIFY_SYSTEM",
            "database \"blog\" does not exist",
        ),
        (
            "shop",
            Identity::Broker,
            "",
            "IDENTIFY_SYSTEM",
            "may not stream WAL",
        ),
        (
            "shop",
            READER,
            "sslmode=disable",
            "IDENTIFY_SYSTEM",
            "requires TLS",
        ),
        (
            "shop",
            READER,
            "user=postgres",
            "IDENTIFY_SYSTEM",
            "user must be NAME@walbroker",
        ),
        (
            "shop",
            READER,
            "replication=database",
            "IDENTIFY_SYSTEM",
            "only physical replication",
        ),
        ("shop", READER, "", "BASE_BACKUP", "does not support"),
        (
            "shop",
            READER,
            "",
            "TIMELINE_HISTORY 2",
            "has no file 00000002.history",
        ),
        (
            "shop",
            READER,
            "",
            "START_REPLICATION 0/100000 TIMELINE 9",
            "not in this database's history",
        ),
        (
            "shop",
            READER,
            "",
            "START_REPLICATION FFFFFFFF/FFFFFFFF",
            "out of range",
        ),
        (
            "shop",
            READER,
            "",
            &"x".repeat(100_000),
            "exceeds 16384 bytes",
        ),
    ] {
        expect_failure(build_command(name, identity, options, query), expected).await;
    }
    for bytes in [&[0xFF; 64][..], &[0; 64], b"GET / HTTP/1.1\r\n\r\n"] {
        let mut stream = TcpStream::connect(host.gateways.replication_addresses[0])
            .await
            .unwrap();
        stream.write_all(bytes).await.unwrap();
        _ = stream.read_to_end(&mut Vec::new()).await;
    }
    let system_id = primary
        .run_query("SELECT system_identifier FROM pg_control_system()")
        .await
        .unwrap();
    for name in ["shop", &timeline] {
        let row = read_output(&mut build_command(name, READER, "", "IDENTIFY_SYSTEM"))
            .await
            .unwrap();
        assert!(row.starts_with(&format!("{system_id}|1|0/")), "{row}");
    }
    host.cluster.check_processes().unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn gateway_without_a_quorum_sends_its_clients_to_the_next() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
    for id in [1, 2] {
        let node = host.cluster.get_node_mut(get_log_node(id));
        node.kill_process().unwrap();
    }

    let conninfo = (host.gateways).format_conninfo(&host.cluster, &primary, "shop", READER);
    let mut command = primary.build_command("psql");
    command.arg(conninfo.unwrap() + " replication=true connect_timeout=0");
    let error = read_output(&mut command).await.unwrap_err().to_string();
    assert_eq!(
        error.matches("no quorum for timeline").count(),
        2,
        "{error}"
    );
    wait_for_log_message(&standby, "no quorum for timeline").await;

    host.cluster.start_nodes().await.unwrap();
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn discarded_timeline_still_names_its_database() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    let timeline = host.run_init(&primary, "shop").await;
    let mut promoted = host.create_backup(&primary, "promoted").await;
    host.start_standby(&mut promoted, "shop").await;
    host.run_failover(&promoted, "shop").await;
    insert_rows(&promoted, 1).await;
    let deletion = ["timeline", "delete", &timeline, "--discard-predecessor"];
    host.cluster.run_command(&deletion).await;
    let mut standby = host.create_backup(&promoted, "standby").await;
    host.start_standby(&mut standby, &timeline).await;
    insert_rows(&promoted, 1).await;
    wait_for_rows(&mut standby, 2).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn standby_leaves_a_first_host_that_refuses_its_login() {
    let mut host = Host::start_with(|settings| settings.use_tls = false).await;
    let primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    // The primary has no such role.
    host.gateways.replication_addresses[0].set_port(primary.port);
    host.start_standby(&mut standby, "shop").await;
    insert_rows(&primary, 1).await;
    wait_for_rows(&mut standby, 1).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn receivewal_resumes_at_a_failover_on_a_segment_boundary() {
    let mut host = Host::start().await;
    let mut primary = host.create_database("shop").await;
    let mut standby = host.create_backup(&primary, "standby").await;
    host.start_standby(&mut standby, "shop").await;
    let receiver = start_receiver(&host, &primary);
    wait_until("pg_receivewal streams", async || {
        let log = receiver.read_log_tail().unwrap();
        log.contains("starting log streaming")
    })
    .await;
    let receive_segment = async |server: &LocalPostgres| {
        insert_rows(server, 1).await;
        let sql = "SELECT pg_walfile_name(pg_switch_wal() - 1)";
        let name = server.run_query(sql).await.unwrap();
        let path = server.directory.join("received").join(name);
        wait_until("pg_receivewal has the segment", async || path.exists()).await;
    };
    receive_segment(&primary).await;
    primary.stop_server(Signal::QUIT).await.unwrap();
    drop(receiver);
    host.run_failover(&standby, "shop").await;
    let _receiver = start_receiver(&host, &primary);
    receive_segment(&standby).await;
}
