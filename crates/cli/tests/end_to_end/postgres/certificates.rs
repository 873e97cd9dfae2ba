//! TLS with the certificates of "Creating Certificates" in PostgreSQL's manual.

use walbroker_harness::cluster::{ChildProcess, Signal};
use walbroker_harness::postgres::read_output;

use super::fixture::*;
use crate::support::expect_failure;

/// The manual's options for a self-signed certificate, and for one that a root signs. Neither has a
/// subject alternative name.
const OPENSSL_COMMANDS: [&str; 4] = [
    "req -new -x509 -days 365 -nodes -text -out self.crt -keyout self.key -subj /CN=localhost",
    "req -new -x509 -days 365 -nodes -text -out root.crt -keyout root.key -subj /CN=root.invalid",
    "req -new -nodes -text -out signed.csr -keyout signed.key -subj /CN=localhost",
    "x509 -req -in signed.csr -text -days 365 -CA root.crt -CAkey root.key -CAcreateserial -out signed.crt",
];

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn ingest_verifies_the_certificate_of_the_primary() {
    let mut fixture = Fixture::start().await;
    for arguments in OPENSSL_COMMANDS {
        let mut command = fixture.primary.build_command("/usr/bin/openssl");
        read_output(command.args(arguments.split(' ')))
            .await
            .unwrap();
    }
    for (name, trusted, untrusted) in [
        ("self", "self.crt", "root.crt"),
        ("signed", "root.crt", "self.crt"),
    ] {
        fixture.ingest.kill_process().unwrap();
        let settings =
            format!("ssl = on\nssl_cert_file = '../{name}.crt'\nssl_key_file = '../{name}.key'");
        fixture.primary.append_settings(&settings).unwrap();
        fixture.primary.stop_server(Signal::INT).await.unwrap();
        fixture.primary.start_server().await.unwrap();

        let build_command = |host: &str, authority: &str| {
            let mut command = fixture.build_ingest_command(&fixture.primary);
            command.args(["--pg-host", host, "--pg-root-certificate"]);
            command.arg(fixture.primary.directory.join(authority));
            command
        };
        expect_failure(
            build_command("localhost", untrusted),
            "invalid peer certificate",
        )
        .await;
        expect_failure(build_command("127.0.0.1", trusted), "mismatch").await;
        let log_path = fixture.cluster.get_directory().join("ingest.log");
        fixture.ingest =
            ChildProcess::spawn(build_command("localhost", trusted), &log_path).unwrap();
        fixture.insert_rows(10).await;
        let sql = "SELECT ssl FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)";
        assert_eq!(fixture.primary.run_query(sql).await.unwrap(), "t");
    }
}
