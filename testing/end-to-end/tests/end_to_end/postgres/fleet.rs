//! A hundred databases commit through faults, and lose no acknowledged row.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use futures::{StreamExt, stream};
use walbroker_core::NodeId;
use walbroker_harness::postgres::LocalPostgres;
use walbroker_harness::postgres_host::PostgresHost;
use walbroker_local_cluster::{ChildProcess, NodeName, Signal};

use super::fixture::get_log_node;
use super::health::wait_for_health;
use super::host::*;
use crate::support::wait_until;

const DATABASE_COUNT: usize = 100;
const CONCURRENT_COUNT: usize = 8;

/// Names the `pg_config` of a second installation, which then runs half of the databases.
const OTHER_INSTALLATION_VARIABLE: &str = "WALBROKER_TEST_OTHER_PG_CONFIG";

/// `psql` prints each id once its commit has succeeded. The padding completes a segment every few seconds.
const CLIENT_SCRIPT: &str = "INSERT INTO transfers SELECT FROM pg_logical_emit_message(true, '', repeat('x', 4000)) RETURNING id \\watch 0.1\n";

struct Database {
    name: String,
    primary: LocalPostgres,
    /// Stopped until a failover or the final check.
    backup: LocalPostgres,
    client: Option<ChildProcess>,
    /// The output of all clients.
    log_path: PathBuf,
}

impl Database {
    async fn create(host: &Host, template: &LocalPostgres, index: usize, ports: [u16; 2]) -> Self {
        let name = format!("db{index}");
        let mut primary = template.create_copy(&name, ports[0]).await.unwrap();
        primary.start_server().await.unwrap();
        host.run_init(&primary, &name).await;
        create_table(&primary).await;
        let backup = primary
            .create_backup(&format!("{name}-backup"), ports[1], "none")
            .await
            .unwrap();
        let log_path = host
            .cluster
            .get_directory()
            .join(format!("{name}-client.log"));
        Self {
            name,
            primary,
            backup,
            client: None,
            log_path,
        }
    }

    fn start_client(&mut self) {
        let mut command = self.primary.build_command("psql");
        command.args(["-XAtq", "--set=ON_ERROR_STOP=1", "--file=client.sql"]);
        self.client = Some(ChildProcess::spawn(command, &self.log_path).unwrap());
    }

    /// Lets the client print its last result.
    async fn stop_primary(&mut self, signal: Signal) {
        self.primary.stop_server(signal).await.unwrap();
        self.client.take().unwrap().wait_for_exit().await.unwrap();
    }

    /// An id that a later primary has acknowledged again was lost, so each must occur once.
    fn read_acknowledged_ids(&self) -> BTreeSet<u64> {
        let log = fs::read_to_string(&self.log_path).unwrap();
        let lines = log[..log.rfind('\n').unwrap_or(0)].lines();
        let ids = Vec::from_iter(lines.filter_map(|line| line.parse().ok()));
        let unique_ids = BTreeSet::from_iter(ids.iter().copied());
        assert_eq!(unique_ids.len(), ids.len(), "{}: {ids:?}", self.name);
        unique_ids
    }

    async fn restart_primary(&mut self, signal: Signal) {
        self.stop_primary(signal).await;
        self.primary.start_server().await.unwrap();
        self.start_client();
    }

    /// Promotes a new standby while the old primary still runs.
    async fn fail_over(&mut self, host: &Host, port: u16) {
        let mut standby = self
            .backup
            .create_copy(&format!("{}-standby", self.name), port)
            .await
            .unwrap();
        host.start_standby(&mut standby, &self.name).await;
        host.run_failover(&standby, &self.name).await;
        self.stop_primary(Signal::QUIT).await;
        self.primary = standby;
        self.start_client();
    }

    /// Replays the whole log on the backup, and returns the number of acknowledged rows.
    async fn verify_rows(mut self, host: &Host) -> usize {
        let expected = self.read_acknowledged_ids();
        host.start_standby(&mut self.backup, &self.name).await;
        let condition = format!("max(id) >= {} FROM transfers", expected.last().unwrap());
        self.backup.wait_for_condition(&condition).await.unwrap();
        let rows = self
            .backup
            .run_query("SELECT id FROM transfers")
            .await
            .unwrap();
        let actual = BTreeSet::from_iter(rows.lines().map(|line| line.parse().unwrap()));
        assert_eq!(
            &expected - &actual,
            BTreeSet::new(),
            "{} has lost rows",
            self.name
        );
        expected.len()
    }
}

/// Waits until each database has acknowledged 10 more rows.
async fn wait_for_commits(databases: &[Database]) {
    let counts = Vec::from_iter(
        databases
            .iter()
            .map(|database| database.read_acknowledged_ids().len()),
    );
    for (database, count) in databases.iter().zip(counts) {
        let description = format!("{} commits", database.name);
        wait_until(&description, async || {
            database.read_acknowledged_ids().len() >= count + 10
        })
        .await;
    }
}

#[tokio::test]
#[ignore = "needs PostgreSQL"]
async fn hundred_databases_keep_every_acknowledged_row_through_faults() {
    let mut host = Host::start().await;
    let pg_config = std::env::var_os(OTHER_INSTALLATION_VARIABLE).unwrap_or("pg_config".into());
    let directory = host.cluster.get_directory().join("other-postgres");
    let mut other_template =
        LocalPostgres::create_with(pg_config.as_ref(), &directory, host.allocate_port(), 1)
            .await
            .unwrap();
    PostgresHost::prepare_template(&mut other_template).unwrap();
    let ports = [(); DATABASE_COUNT].map(|()| [host.allocate_port(), host.allocate_port()]);
    let failover_ports = [(); 6].map(|()| host.allocate_port());
    let templates = [&host.template, &other_template];
    for template in templates {
        template
            .write_file("client.sql", CLIENT_SCRIPT.as_bytes())
            .unwrap();
    }
    let creations = (0..DATABASE_COUNT)
        .map(|index| Database::create(&host, templates[index % 2], index, ports[index]));
    let mut databases: Vec<_> = stream::iter(creations)
        .buffered(CONCURRENT_COUNT)
        .collect()
        .await;
    databases.iter_mut().for_each(Database::start_client);
    wait_for_commits(&databases).await;

    let gateways = [1, 2].map(|id| NodeName::Gateway(NodeId(id)));
    for (gateway, node) in gateways
        .into_iter()
        .zip([get_log_node(1), NodeName::Broker(1)])
    {
        for name in [gateway, node] {
            host.cluster.get_node_mut(name).kill_process().unwrap();
        }
        wait_for_commits(&databases).await;
        host.cluster.start_nodes().await.unwrap();
    }
    wait_for_health(&host.cluster).await;

    // The first gateway has every database. It resumes with WAL and terms that are outdated.
    for name in [gateways[0], get_log_node(2)] {
        host.cluster.get_node_mut(name).pause_process().unwrap();
    }
    let restarts = databases[..10]
        .iter_mut()
        .map(|database| database.restart_primary(Signal::QUIT));
    futures::future::join_all(restarts).await;
    wait_for_commits(&databases).await;
    for name in [gateways[0], get_log_node(2)] {
        host.cluster.get_node_mut(name).resume_process().unwrap();
    }

    let (restarted, promoted) = databases[10..].split_at_mut(10);
    let restarts = restarted
        .iter_mut()
        .map(|database| database.restart_primary(Signal::INT));
    let failovers = promoted
        .iter_mut()
        .zip(failover_ports)
        .map(|(database, port)| database.fail_over(&host, port));
    tokio::join!(
        futures::future::join_all(restarts),
        futures::future::join_all(failovers)
    );
    wait_for_commits(&databases).await;

    for id in [1, 2, 3] {
        host.cluster
            .get_node_mut(get_log_node(id))
            .kill_process()
            .unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    host.cluster.start_nodes().await.unwrap();
    wait_for_commits(&databases).await;
    wait_for_health(&host.cluster).await;

    // Every primary is lost at once, with both gateways and one log node.
    for name in [gateways[0], gateways[1], get_log_node(3)] {
        host.cluster.get_node_mut(name).kill_process().unwrap();
    }
    futures::future::join_all(
        databases
            .iter_mut()
            .map(|database| database.stop_primary(Signal::QUIT)),
    )
    .await;
    for database in &databases {
        fs::remove_dir_all(&database.primary.data_directory).unwrap();
    }
    host.cluster.start_node(gateways[1]).await.unwrap();
    let checks = databases
        .into_iter()
        .map(|database| database.verify_rows(&host));
    let counts: Vec<_> = stream::iter(checks)
        .buffer_unordered(CONCURRENT_COUNT)
        .collect()
        .await;
    println!("{} acknowledged rows", counts.iter().sum::<usize>());
}
