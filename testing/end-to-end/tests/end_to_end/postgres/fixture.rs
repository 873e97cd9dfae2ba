//! A cluster, a primary and the ingest process between them.

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::progress::Progress;
use walbroker_core::{Lsn, NodeId, SegmentIndex, WriterKind};
use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_local_cluster::{ChildProcess, ClusterSettings, NodeName, Signal};
use walbroker_postgres::format_lsn;
use walbroker_remote_store::keys::format_segment_key;

use crate::support::{BINARY, TIMEOUT, TestCluster, wait_until};

pub(super) const SEGMENT_BYTES: u64 = 1 << 20;

/// The kind of a test's writer that stands in for `ingest`.
pub(super) const WAL_WRITER: WriterKind = WriterKind::Postgres { has_module: false };

pub(super) const MISSING_MODULE_VARIABLE: &str = "WALBROKER_PG_ALLOW_MISSING_MODULE";

/// A primary whose synchronous standby is `postgres ingest`.
pub(super) struct Fixture {
    pub(super) ingest: ChildProcess,
    pub(super) primary: LocalPostgres,
    pub(super) spec: TimelineSpec,
    pub(super) client: Client,
    pub(super) cluster: TestCluster,
}

pub(super) fn build_primary_command(
    cluster: &TestCluster,
    primary: &LocalPostgres,
    arguments: &[&str],
) -> Command {
    let mut command = cluster.build_command(&["postgres"]);
    command
        .args(arguments)
        .arg(format!("--pg-port={}", primary.port))
        .env("PGPASSWORD", PASSWORD);
    if !primary.has_module {
        command.env(MISSING_MODULE_VARIABLE, "1");
    }
    command
}

pub(super) fn spawn_ingest(
    cluster: &TestCluster,
    primary: &LocalPostgres,
    timeline: &str,
) -> ChildProcess {
    let command = build_primary_command(cluster, primary, &["ingest", timeline]);
    ChildProcess::spawn(command, &cluster.get_directory().join("ingest.log")).unwrap()
}

pub(super) async fn create_primary(cluster: &mut TestCluster, name: &str) -> LocalPostgres {
    let port = cluster.allocate_address().unwrap().port();
    let directory = cluster.get_directory().join(name);
    LocalPostgres::create(&directory, port, 1).await.unwrap()
}

pub(super) async fn start_primary(
    cluster: &mut TestCluster,
    name: &str,
    has_module: bool,
) -> LocalPostgres {
    let mut primary = create_primary(cluster, name).await;
    if has_module {
        primary.load_module().unwrap();
    }
    primary
        .append_settings("synchronous_standby_names = 'walbroker'")
        .unwrap();
    primary.start_server().await.unwrap();
    primary
}

/// Asserts that `process` fails with `expected_message` in its log.
pub(super) async fn expect_exit(process: &mut ChildProcess, expected_message: &str) {
    let status = tokio::time::timeout(TIMEOUT, process.wait_for_exit()).await;
    let log = process.read_log_tail().unwrap();
    assert!(
        matches!(status, Ok(Ok(status)) if !status.success()) && log.contains(expected_message),
        "{status:?}\n{log}"
    );
}

pub(super) async fn complete_recovery(server: &mut LocalPostgres) {
    server.spawn_server().unwrap();
    server
        .wait_for_condition("NOT pg_is_in_recovery()")
        .await
        .unwrap();
}

/// Makes the commits of the running `server` wait for `ingest`.
pub(super) async fn enable_synchronous_ingest(server: &mut LocalPostgres) {
    server
        .append_settings("synchronous_standby_names = 'walbroker'")
        .unwrap();
    server.run_query("SELECT pg_reload_conf()").await.unwrap();
    let condition = "current_setting('synchronous_standby_names') = 'walbroker'";
    server.wait_for_condition(condition).await.unwrap();
}

pub(super) fn get_log_node(id: u32) -> NodeName {
    NodeName::LogNode(NodeId(id))
}

pub(super) fn format_file_name(segment_index: u64) -> String {
    format!(
        "00000001{:08X}{:08X}",
        segment_index / 4096,
        segment_index % 4096
    )
}

impl Fixture {
    pub(super) async fn start() -> Self {
        Self::start_with(&["init", "--consumer=5000"], &[]).await
    }

    /// For tests that write WAL beyond the quorum with `synchronous_commit = local`. Standbys may stream.
    pub(super) async fn start_without_module() -> Self {
        Self::start_with_cluster(&["init", "--consumer=5000"], false, |_| {}).await
    }

    pub(super) async fn start_with(init_arguments: &[&str], log_node_arguments: &[&str]) -> Self {
        Self::start_with_cluster(init_arguments, true, |settings| {
            (settings.log_node_arguments).extend(log_node_arguments.iter().map(|&it| it.into()));
        })
        .await
    }

    pub(super) async fn start_with_cluster(
        init_arguments: &[&str],
        has_module: bool,
        configure_cluster: impl FnOnce(&mut ClusterSettings),
    ) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.page_server_count, settings.store) = (0, None);
            configure_cluster(settings);
        })
        .await;
        // The server's user runs the binary and reads the store.
        cluster.share_store();
        cluster.start_nodes().await.unwrap();
        fs::set_permissions(cluster.get_directory(), Permissions::from_mode(0o755)).unwrap();
        let binary_path = cluster.get_directory().join("walbroker");
        read_output(Command::new("cp").arg(BINARY).arg(binary_path))
            .await
            .unwrap();
        let primary = start_primary(&mut cluster, "postgres", has_module).await;
        let timeline = read_output(&mut build_primary_command(
            &cluster,
            &primary,
            init_arguments,
        ))
        .await
        .unwrap();
        let client = cluster.connect_client().await;
        let spec = client
            .find_timeline(timeline.parse().unwrap())
            .await
            .unwrap();
        let ingest = spawn_ingest(&cluster, &primary, &timeline);
        primary
            .run_query("CREATE TABLE transfers (client int, number int, delta int)")
            .await
            .unwrap();
        Self {
            ingest,
            primary,
            spec,
            client,
            cluster,
        }
    }

    pub(super) fn build_ingest_command(&self, primary: &LocalPostgres) -> Command {
        build_primary_command(
            &self.cluster,
            primary,
            &["ingest", &self.spec.id.to_string()],
        )
    }

    pub(super) fn format_shell_command(&self, subcommand: &str, arguments: &str) -> String {
        let (directory, profile) = (
            self.cluster.get_directory().display(),
            self.cluster.get_profile_path(),
        );
        format!(
            "'{directory}/walbroker postgres {subcommand} {} {arguments} --profile {}'",
            self.spec.id,
            profile.display()
        )
    }

    pub(super) fn build_failover_command(&self, standby: &LocalPostgres) -> Command {
        let timeline = self.spec.id.to_string();
        let arguments = [
            "failover",
            &timeline,
            "--timeout=90s",
            &self.format_nodes_flag(),
        ];
        build_primary_command(&self.cluster, standby, &arguments)
    }

    pub(super) fn format_nodes_flag(&self) -> String {
        format!(
            "--nodes={}",
            self.cluster.get_log_node_addresses().join(",")
        )
    }

    /// Makes the promoted `server` the primary, whose commits wait for `timeline`.
    pub(super) async fn attach_primary(&mut self, mut server: LocalPostgres, timeline: &str) {
        self.ingest = spawn_ingest(&self.cluster, &server, timeline);
        self.spec = self
            .client
            .find_timeline(timeline.parse().unwrap())
            .await
            .unwrap();
        enable_synchronous_ingest(&mut server).await;
        let condition = "count(*) = 1 FROM pg_stat_replication WHERE sync_state = 'sync'";
        server.wait_for_condition(condition).await.unwrap();
        self.primary = server;
    }

    pub(super) async fn start_standby(&mut self, name: &str, settings: &str) -> LocalPostgres {
        let mut standby = self.create_named_backup(name, "standby.signal").await;
        standby
            .append_settings(&format!(
                "wal_retrieve_retry_interval = '200ms'\nsynchronous_standby_names = 'walbroker'\n{settings}"
            ))
            .unwrap();
        standby.start_server().await.unwrap();
        standby
    }

    pub(super) async fn create_backup(&mut self, signal_file: &str) -> LocalPostgres {
        self.create_named_backup("backup", signal_file).await
    }

    /// Returns a stopped base backup that has no WAL of its own.
    pub(super) async fn create_named_backup(
        &mut self,
        name: &str,
        signal_file: &str,
    ) -> LocalPostgres {
        let port = self.cluster.allocate_address().unwrap().port();
        let backup = self
            .primary
            .create_backup(name, port, "none")
            .await
            .unwrap();
        let flag = if backup.has_module {
            ""
        } else {
            "--allow-streaming"
        };
        let arguments = format!("%f %p --timeout 90s {flag}");
        let restore_command = self.format_shell_command("restore-wal", &arguments);
        backup
            .append_settings(&format!(
                "synchronous_standby_names = ''\nrestore_command = {restore_command}"
            ))
            .unwrap();
        backup
            .write_file(&format!("{name}/{signal_file}"), b"")
            .unwrap();
        backup
    }

    pub(super) async fn insert_rows(&self, row_count: u32) {
        let sql = format!("INSERT INTO transfers SELECT 0, generate_series(1, {row_count}), 0");
        self.primary.run_query(&sql).await.unwrap();
    }

    pub(super) async fn wait_for_transactions(&mut self) {
        let row_count = self
            .primary
            .run_query("SELECT count(*) FROM transfers")
            .await
            .unwrap();
        self.primary
            .wait_for_condition(&format!("count(*) > {row_count} + 2000 FROM transfers"))
            .await
            .unwrap();
    }

    pub(super) fn kill_nodes(&mut self, names: &[NodeName]) {
        for &name in names {
            self.cluster.get_node_mut(name).kill_process().unwrap();
        }
    }

    pub(super) async fn destroy_primary(&mut self) {
        self.ingest.kill_process().unwrap();
        self.primary.stop_server(Signal::QUIT).await.unwrap();
        fs::remove_dir_all(&self.primary.data_directory).unwrap();
    }

    pub(super) async fn get_progress(&self, node: NodeId) -> Progress {
        let state = self
            .client
            .get_reader()
            .get_replica_state(node, self.spec.id)
            .await;
        state.map(|state| state.progress).unwrap_or_default()
    }

    /// Asserts that pgbench has logged more than `min_count` transactions, and that `server` has each.
    pub(super) async fn expect_acknowledged_transactions(
        &self,
        server: &LocalPostgres,
        min_count: usize,
    ) {
        let counts = self.count_acknowledged_transactions();
        assert!(counts.values().sum::<usize>() > min_count, "{counts:?}");
        for (client, count) in counts {
            let sql = format!(
                "SELECT count(DISTINCT number) FROM transfers WHERE client = {client} AND number <= {count}"
            );
            assert_eq!(
                server.run_query(&sql).await.unwrap(),
                count.to_string(),
                "client {client}"
            );
        }
    }

    /// Returns the number of transactions that pgbench logged as complete, for each client.
    fn count_acknowledged_transactions(&self) -> BTreeMap<String, usize> {
        let mut paths = fs::read_dir(&self.primary.directory)
            .unwrap()
            .map(|entry| entry.unwrap().path());
        let log_path = paths
            .find(|path| path.file_stem().unwrap() == "pgbench_log")
            .unwrap();
        let mut counts = BTreeMap::new();
        for line in fs::read_to_string(log_path).unwrap().lines() {
            *counts
                .entry(line.split(' ').next().unwrap().to_owned())
                .or_default() += 1;
        }
        counts
    }

    /// Runs `pg_waldump` from the first uploaded segment through the last.
    pub(super) async fn check_uploaded_segments(&self) {
        let end_lsn = self
            .client
            .get_reader()
            .get_commit_lsn(self.spec.id)
            .await
            .unwrap();
        let indexes = self.spec.start_lsn.0 / SEGMENT_BYTES..end_lsn.0 / SEGMENT_BYTES;
        assert!(indexes.end - indexes.start > 10);
        let store_directory = self.cluster.get_settings().directory.join("store");
        for index in indexes.clone() {
            let path = store_directory.join(format_segment_key(self.spec.id, SegmentIndex(index)));
            wait_until("the segment is uploaded", async || path.exists()).await;
            let mut content = fs::read(path).unwrap();
            if (content.len() as u64) < SEGMENT_BYTES {
                content = zstd::decode_all(&content[..]).unwrap();
            }
            (self.primary.write_file(&format_file_name(index), &content)).unwrap();
        }
        // The last record of the last uploaded segment continues in the incomplete one.
        let name = format_file_name(indexes.end);
        let mut command = self.cluster.build_command(&[
            "postgres",
            "restore-wal",
            &self.spec.id.to_string(),
            &name,
        ]);
        if end_lsn.0 % SEGMENT_BYTES > 0 {
            let path = self.cluster.get_directory().join(&name);
            read_output(command.arg(&path)).await.unwrap();
            self.primary
                .write_file(&name, &fs::read(path).unwrap())
                .unwrap();
        }
        // It verifies each record's checksum and back link, and stops at the first invalid one.
        let mut command = self.primary.build_command("pg_waldump");
        let output = command
            .args(["--path=.", "--start", &format_lsn(self.spec.start_lsn)])
            .output()
            .unwrap();
        let records = String::from_utf8(output.stdout).unwrap();
        let last_lsn = records
            .rsplit_once("lsn: 0/")
            .map(|(_, rest)| Lsn(u64::from_str_radix(&rest[..8], 16).unwrap()));
        let max_record_bytes = 32 << 10;
        assert!(
            end_lsn - last_lsn.unwrap_or_default() < max_record_bytes,
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
}
