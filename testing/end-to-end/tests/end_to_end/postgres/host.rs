//! A cluster with TLS and two gateways, and small servers that are copied from a template.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::Value;
use walbroker_core::NodeId;
use walbroker_harness::postgres::{LocalPostgres, read_output};
use walbroker_harness::postgres_host::PostgresHost;
use walbroker_local_cluster::{ClusterSettings, NodeName};

use super::fixture::create_primary;
use crate::support::{TestCluster, wait_until};

pub(super) struct Host {
    /// It never runs.
    pub(super) template: LocalPostgres,
    pub(super) gateways: PostgresHost,
    pub(super) cluster: TestCluster,
}

impl Host {
    pub(super) async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub(super) async fn start_with(configure_cluster: impl FnOnce(&mut ClusterSettings)) -> Self {
        let mut cluster = TestCluster::create(|settings| {
            (settings.page_server_count, settings.store) = (0, None);
            (settings.gateway_count, settings.use_tls) = (2, true);
            configure_cluster(settings);
        })
        .await;
        let gateways = PostgresHost::configure_gateways(&mut cluster).unwrap();
        cluster.start_nodes().await.unwrap();
        fs::set_permissions(cluster.get_directory(), Permissions::from_mode(0o755)).unwrap();
        let mut template = create_primary(&mut cluster, "postgres").await;
        PostgresHost::prepare_template(&mut template).unwrap();
        Self {
            template,
            gateways,
            cluster,
        }
    }

    pub(super) fn allocate_port(&mut self) -> u16 {
        self.cluster.allocate_address().unwrap().port()
    }

    /// Starts a copy of the template that belongs to no database.
    pub(super) async fn start_server(&mut self, name: &str) -> LocalPostgres {
        let port = self.allocate_port();
        let mut server = self.template.create_copy(name, port).await.unwrap();
        server.start_server().await.unwrap();
        server
    }

    pub(super) async fn run_init(&self, server: &LocalPostgres, name: &str) -> String {
        self.gateways
            .add_database(&self.cluster, server, name)
            .await
            .unwrap()
    }

    /// Returns the primary of a new database with the table `transfers`.
    pub(super) async fn create_database(&mut self, name: &str) -> LocalPostgres {
        let primary = self.start_server(name).await;
        self.run_init(&primary, name).await;
        create_table(&primary).await;
        primary
    }

    /// Returns a stopped base backup of `primary`, which has no WAL of its own.
    pub(super) async fn create_backup(
        &mut self,
        primary: &LocalPostgres,
        name: &str,
    ) -> LocalPostgres {
        primary
            .create_backup(name, self.allocate_port(), "none")
            .await
            .unwrap()
    }

    pub(super) async fn start_standby(&self, backup: &mut LocalPostgres, database: &str) {
        self.gateways
            .configure_standby(&self.cluster, backup, database)
            .unwrap();
        backup.start_server().await.unwrap();
    }

    pub(super) fn build_server_command(
        &self,
        server: &LocalPostgres,
        arguments: &[&str],
    ) -> Command {
        PostgresHost::build_server_command(&self.cluster, server, arguments)
    }

    pub(super) async fn run_failover(&self, standby: &LocalPostgres, database: &str) -> String {
        let mut command =
            self.build_server_command(standby, &["failover", database, "--timeout=90s"]);
        read_output(&mut command).await.unwrap()
    }

    /// Waits until `postgres list` shows `database` in `state`, and returns its entry.
    pub(super) async fn wait_for_state(&self, database: &str, state: &str) -> Value {
        let mut entry = Value::Null;
        wait_until(&format!("{database} is {state}"), async || {
            entry = self
                .cluster
                .run_json_command(&["postgres", "list", database])
                .await[0]
                .take();
            entry["state"] == state
        })
        .await;
        entry
    }

    pub(super) async fn find_writer(&self, database: &str) -> NodeName {
        let id = self.wait_for_state(database, "streaming").await["gateway"].as_u64();
        NodeName::Gateway(NodeId(id.unwrap() as u32))
    }
}

pub(super) async fn create_table(primary: &LocalPostgres) {
    let sql = "CREATE TABLE transfers (id bigserial)";
    primary.run_query(sql).await.unwrap();
}

pub(super) async fn insert_rows(primary: &LocalPostgres, row_count: u32) {
    let sql = format!("INSERT INTO transfers SELECT FROM generate_series(1, {row_count})");
    primary.run_query(&sql).await.unwrap();
}
