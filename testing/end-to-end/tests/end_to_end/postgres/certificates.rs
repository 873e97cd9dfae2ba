//! TLS with the certificates of "Creating Certificates" in PostgreSQL's manual.

use walbroker_harness::postgres::read_output;
use walbroker_local_cluster::{ChildProcess, Signal};

use super::fixture::*;
use crate::support::expect_failure;

/// The manual's options for a self-signed certificate, for one that a root signs, and for one below an
/// intermediate authority. The last three use ECDSA with SHA-512. None has a subject alternative name.
const OPENSSL_COMMANDS: [&str; 12] = [
    "req -new -x509 -days 365 -nodes -text -out self.crt -keyout self.key -subj /CN=localhost",
    "req -new -nodes -text -out root.csr -keyout root.key -subj /CN=root.invalid",
    "x509 -req -in root.csr -text -days 3650 -extfile /etc/ssl/openssl.cnf -extensions v3_ca -signkey root.key -out root.crt",
    "req -new -nodes -text -out signed.csr -keyout signed.key -subj /CN=localhost",
    "x509 -req -in signed.csr -text -days 365 -CA root.crt -CAkey root.key -CAcreateserial -out signed.crt",
    "req -new -nodes -text -out middle.csr -keyout middle.key -subj /CN=middle.invalid",
    "x509 -req -in middle.csr -text -days 1825 -extfile /etc/ssl/openssl.cnf -extensions v3_ca -CA root.crt -CAkey root.key -CAcreateserial -out middle.crt",
    "req -new -nodes -text -out chain.csr -keyout chain.key -subj /CN=localhost",
    "x509 -req -in chain.csr -text -days 365 -CA middle.crt -CAkey middle.key -CAcreateserial -out chain.crt",
    "req -new -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-384 -nodes -out ecdsa.crt -keyout ecdsa.key -subj /CN=ecdsa.invalid",
    "req -new -nodes -out sha512.csr -keyout sha512.key -subj /CN=localhost",
    "x509 -req -in sha512.csr -sha512 -CA ecdsa.crt -CAkey ecdsa.key -CAcreateserial -out sha512.crt",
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
    let get_path = |name| fixture.primary.directory.join(name);
    let chain = ["chain.crt", "middle.crt"].map(|name| std::fs::read(get_path(name)).unwrap());
    std::fs::write(get_path("chain.crt"), chain.concat()).unwrap();
    for (name, trusted, untrusted, version) in [
        ("self", "self.crt", "root.crt", "TLSv1.3"),
        ("signed", "root.crt", "self.crt", "TLSv1.3"),
        ("chain", "root.crt", "self.crt", "TLSv1.2"),
        ("sha512", "ecdsa.crt", "root.crt", "TLSv1.3"),
    ] {
        fixture.ingest.kill_process().unwrap();
        let settings = format!(
            "ssl = on\nssl_cert_file = '../{name}.crt'\nssl_key_file = '../{name}.key'\nssl_max_protocol_version = '{version}'"
        );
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
        expect_failure(build_command("127.0.0.1", trusted), "not valid for name").await;
        let log_path = fixture.cluster.get_directory().join("ingest.log");
        fixture.ingest =
            ChildProcess::spawn(build_command("localhost", trusted), &log_path).unwrap();
        fixture.insert_rows(10).await;
        let sql = "SELECT ssl FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)";
        assert_eq!(fixture.primary.run_query(sql).await.unwrap(), "t");
    }
}
