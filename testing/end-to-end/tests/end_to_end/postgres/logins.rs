//! Logins that libpq and PostgreSQL allow also work with walbroker.

use std::process::Stdio;
use std::time::Duration;

use tokio::net::TcpStream;
use walbroker_core::{NodeId, TenantId};
use walbroker_harness::faults::ProcessFaults;
use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::{ChildProcess, NodeName};
use walbroker_proto::{CertificateAuthority, Identity};

use super::fixture::*;
use super::host::*;
use crate::support::wait_until;

const READER: Identity = Identity::Reader(TenantId(0));

/// The verifier of the harness's password, with 200,000 iterations.
const SCRAM_VERIFIER: &str = "SCRAM-SHA-256$200000:c2FsdA==$SP9TczF0/opBmvcRoZ51VJ+VHV+kt6l1R/L73Zi3yeQ=:3Rx4HmQLFzpJzN7vic/sDlS5VuxmqUCEkIjdZ8S7OOk=";

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn password_with_200_000_scram_iterations_is_accepted() {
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
    assert!(log.contains("streaming WAL"), "{log}");
}

/// libpq has `sslnegotiation` only from version 17 on, so OpenSSL sends the same handshake.
#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn gateway_accepts_a_direct_tls_handshake() {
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
    let output = run_handshake(["-alpn", "postgresql"]).await.unwrap();
    assert!(output.contains("ALPN protocol: postgresql"), "{output}");
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn receivewal_skips_a_gateway_whose_certificate_has_expired() {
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
    let address = host.gateways.replication_addresses[0];
    wait_until("the gateway refuses connections", async || {
        TcpStream::connect(address).await.is_err()
    })
    .await;

    let conninfo = (host.gateways).format_conninfo(&host.cluster, &primary, "shop", READER);
    let conninfo = conninfo.unwrap() + " connect_timeout=0";
    for name in ["first", "second"] {
        (primary.create_directory(&primary.directory.join(name))).unwrap();
    }
    let run_receiver = async |name: &str| {
        let mut command = primary.build_command("pg_receivewal");
        command.args(["--no-loop", "--endpos=0/1", "--directory", name]);
        read_output(command.args(["--dbname", &conninfo])).await
    };
    run_receiver("first").await.unwrap();

    faults.set_clock_offset_ms(0);
    (authority.issue_certificate(gateway.to_identity(), Duration::from_hours(24))).unwrap();
    let other = NodeName::Gateway(NodeId(2));
    host.cluster.get_node_mut(other).kill_process().unwrap();
    wait_until("the renewed gateway streams", async || {
        run_receiver("second").await.is_ok()
    })
    .await;
}
