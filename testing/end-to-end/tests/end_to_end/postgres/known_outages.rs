//! Expected failures that stop a server or a client: each test passes only while its known issue shows.

use std::process::Stdio;
use std::time::Duration;

use walbroker_core::{Lsn, NodeId, TenantId};
use walbroker_harness::faults::ProcessFaults;
use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::{ChildProcess, NodeName, Signal};
use walbroker_proto::{CertificateAuthority, Identity};

use super::fixture::*;
use super::host::*;
use super::ingestion::hide_cluster_segment;
use super::known_issues::assert_known_issue;
use super::operations::*;
use crate::support::wait_until;

const READER: Identity = Identity::Reader(TenantId(0));

/// The verifier of the harness's password, with 200,000 iterations.
const SCRAM_VERIFIER: &str = "SCRAM-SHA-256$200000:c2FsdA==$SP9TczF0/opBmvcRoZ51VJ+VHV+kt6l1R/L73Zi3yeQ=:3Rx4HmQLFzpJzN7vic/sDlS5VuxmqUCEkIjdZ8S7OOk=";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_gateway_needs_the_store_after_a_clean_restart_of_an_archiving_primary() {
    let mut host = Host::start_with(|settings| settings.gateway_count = 1).await;
    // The shutdown then switches the segment.
    let settings = "archive_mode = on\narchive_command = 'true'";
    host.template.append_settings(settings).unwrap();
    let mut primary = host.create_database("shop").await;
    query_lsn(&primary, "pg_switch_wal()").await;
    insert_rows(&primary, 1000).await;
    primary.stop_server(Signal::INT).await.unwrap();
    let mut entry = host.wait_for_state("shop", "stopped").await;
    let client = host.cluster.connect_client().await;
    let timeline = entry["timeline"].as_str().unwrap().parse().unwrap();
    let spec = client.find_timeline(timeline).await.unwrap();
    let last_lsn = Lsn(entry["commit_lsn"].as_u64().unwrap() - SEGMENT_BYTES);
    hide_cluster_segment(&mut host.cluster, &client, &spec, last_lsn).await;

    primary.start_server().await.unwrap();
    wait_until("the gateway streams or reports the segment", async || {
        let arguments = ["postgres", "list", "shop"];
        entry = host.cluster.run_json_command(&arguments).await[0].take();
        entry["state"] == "streaming" || entry["error"].to_string().contains("segments/")
    })
    .await;
    assert_known_issue(entry["state"] != "streaming", entry);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_standby_cannot_restart_after_the_expiry_of_its_restart_point() {
    let mut fixture = Fixture::start_with(&["init"], &[]).await;
    let arguments = format!("%f %p --timeout 90s {}", fixture.format_nodes_flag());
    // Without the store, `restore-wal` cannot read a segment between its expiry and its deletion.
    let settings = format!(
        "restore_command = '{}/walbroker postgres restore-wal {} {arguments}'",
        fixture.cluster.get_directory().display(),
        fixture.spec.id
    );
    let mut standby = fixture.start_standby("standby", &settings).await;
    let restart_lsn = query_lsn(&standby, "(pg_control_checkpoint()).redo_lsn").await;
    for _ in 0..3 {
        fixture.insert_rows(1).await;
        query_lsn(&fixture.primary, "pg_switch_wal()").await;
    }
    fixture.insert_rows(1).await;
    wait_for_rows(&mut standby, 4).await;
    standby.stop_server(Signal::QUIT).await.unwrap();
    let expiry_lsn = fixture.spec.segment_size.round_down(restart_lsn) + SEGMENT_BYTES;
    for node in fixture.spec.membership.members {
        wait_until("the later segment is trimmed", async || {
            fixture.get_progress(node).await.start_lsn > expiry_lsn
        })
        .await;
    }
    let result = fixture.client.expire_log(fixture.spec.id, expiry_lsn).await;
    assert_eq!(result.unwrap().archive_start_lsn, expiry_lsn);
    // A log node also serves expired bytes from its memory.
    fixture.kill_nodes(&[1, 2, 3].map(get_log_node));
    fixture.cluster.start_nodes().await.unwrap();

    let name = format_file_name(restart_lsn.0 / SEGMENT_BYTES);
    assert!(standby.data_directory.join("pg_wal").join(name).exists());
    let result = standby.start_server().await;
    let is_refused = result.is_err() && read_server_log(&standby).contains("the LSN has expired");
    assert_known_issue(is_refused, result);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_password_with_200_000_scram_iterations_is_refused() {
    let mut fixture = Fixture::start().await;
    let sql = format!("CREATE ROLE replicator LOGIN REPLICATION PASSWORD '{SCRAM_VERIFIER}'");
    fixture.primary.run_query(&sql).await.unwrap();
    let mut command = fixture.primary.build_command("psql");
    command.args(["user=replicator dbname=postgres", "--command=SELECT"]);
    read_output(&mut command).await.unwrap();
    fixture.ingest.kill_process().unwrap();

    let mut command = fixture.build_ingest_command(&fixture.primary);
    command.arg("--pg-user=replicator");
    let log_path = fixture.cluster.get_directory().join("replicator.log");
    let mut ingest = ChildProcess::spawn(command, &log_path).unwrap();
    wait_until("ingest streams or exits", async || {
        ingest.poll_exit().unwrap().is_some()
            || ingest.read_log_tail().unwrap().contains("streaming WAL")
    })
    .await;
    let log = ingest.read_log_tail().unwrap();
    assert_known_issue(log.contains("iteration count exceeds the maximum"), log);
}

/// libpq has `sslnegotiation` only from version 17 on, so OpenSSL sends the same handshake.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_gateway_refuses_a_direct_tls_handshake() {
    let host = Host::start().await;
    let settings = host.cluster.create_transport_settings(READER).unwrap();
    let directory = settings.tls_directory.unwrap();
    let address = host.gateways.replication_addresses[0].to_string();
    let run_handshake = async |flags: [&str; 2]| {
        let mut command = std::process::Command::new("/usr/bin/openssl");
        command.args(["s_client", "-cert", "cert.pem", "-key", "key.pem"]);
        command.args(["-connect", &address]).args(flags);
        read_output(command.current_dir(&directory).stdin(Stdio::null())).await
    };
    run_handshake(["-starttls", "postgres"]).await.unwrap();
    let result = run_handshake(["-alpn", "postgresql"]).await;
    assert_known_issue(result.is_err(), result);
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_receivewal_stays_at_a_gateway_whose_certificate_has_expired() {
    let mut host = Host::start().await;
    let primary = host.create_database("shop").await;
    // A gateway loads an expired certificate only if its own has expired, so its clock moves forward.
    let gateway = NodeName::Gateway(NodeId(1));
    let faults = ProcessFaults::create(&host.cluster.get_directory().join("faults"), None).unwrap();
    let node = host.cluster.get_node_mut(gateway);
    node.environment.extend(faults.get_environment());
    node.kill_process().unwrap();
    host.cluster.start_node(gateway).await.unwrap();
    faults.set_clock_offset_ms(Duration::from_hours(400 * 24).as_millis() as i64);
    let directory = host.cluster.get_settings().directory.join("certs");
    let authority = CertificateAuthority::open(&directory).unwrap();
    let validity = Duration::from_secs(1);
    (authority.issue_certificate(gateway.to_identity(), validity)).unwrap();
    tokio::time::sleep(3 * validity).await;

    let conninfo = (host.gateways).format_conninfo(&host.cluster, &primary, "shop", READER);
    let conninfo = conninfo.unwrap() + " connect_timeout=0";
    let run_receiver = async |name: &str| {
        (primary.create_directory(&primary.directory.join(name))).unwrap();
        let mut command = primary.build_command("pg_receivewal");
        command.args(["--no-loop", "--endpos=0/1", "--directory", name]);
        read_output(command.args(["--dbname", &conninfo])).await
    };
    let result = run_receiver("first").await;
    let is_refused =
        (result.as_ref()).is_err_and(|error| error.to_string().contains("certificate verify"));
    assert_known_issue(is_refused, result);
    host.cluster.get_node_mut(gateway).kill_process().unwrap();
    run_receiver("second").await.unwrap();
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn known_issue_slot_of_a_killed_failover_stays_on_its_standby() {
    let mut fixture = Fixture::start().await;
    let mut first = fixture.start_standby("first", "").await;
    let second = fixture.start_standby("second", "").await;
    fixture.destroy_primary().await;
    // This is the state after a kill of `failover` between its seal and its promotion.
    let slot = format!("walbroker_failover_{}", fixture.spec.id);
    let sql = format!("SELECT pg_create_physical_replication_slot('{slot}', true)");
    first.run_query(&sql).await.unwrap();
    fixture.fence_timeline().await;

    let timeline = fixture.run_failover(&second).await;
    fixture.attach_primary(second, &timeline).await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut first, 1).await;
    // The module looks for old slots at each start.
    restart_with_settings(&mut first, "").await;
    fixture.insert_rows(1).await;
    wait_for_rows(&mut first, 2).await;
    let slots = list_slots(&first).await;
    assert_known_issue(slots == slot, slots);
}
