//! pgbench with walbroker as the synchronous standby, beside PostgreSQL's own quorum commit.
//!
//! `cargo bench -p walbroker-end-to-end --bench postgres -- --clients 1,8,32`

mod log_cluster;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::Context;
use clap::{Parser, ValueEnum};
use walbroker_core::NodeId;
use walbroker_harness::postgres::{LocalPostgres, PASSWORD, read_output};
use walbroker_harness::postgres_host::PostgresHost;
use walbroker_local_cluster::{ChildProcess, LocalCluster, NodeName, PortAllocator, Signal};

use crate::log_cluster::start_log_cluster;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Standby {
    /// The primary's own disk only.
    None,
    /// ANY 2 of three `pg_receivewal --synchronous`.
    Receivewal,
    /// `postgres ingest` and three log nodes.
    Walbroker,
    /// The same with mutual TLS inside the cluster.
    WalbrokerTls,
    /// Likewise, with a gateway instead of `postgres ingest`.
    GatewayTls,
}

#[derive(Parser)]
struct Arguments {
    #[arg(long, value_delimiter = ',', default_value = "1,8,32")]
    clients: Vec<u32>,
    #[arg(long, value_delimiter = ',', default_value = "receivewal,gateway-tls")]
    standbys: Vec<Standby>,
    /// Runs of each standby, which alternate
    #[arg(long, default_value_t = 3)]
    repeats: u32,
    /// Duration of one run
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The scale factor of pgbench
    #[arg(long, default_value_t = 32)]
    scale: u32,
    /// A further flag for every log node
    #[arg(long, allow_hyphen_values = true)]
    log_node_argument: Vec<String>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    fs::set_permissions(&directory, Permissions::from_mode(0o755))?;
    let mut ports = PortAllocator::new(rand::random());
    let mut primary = LocalPostgres::create(
        &directory.path().join("postgres"),
        ports.allocate_address()?.port(),
        16,
    )
    .await?;
    primary.append_settings("shared_buffers = '1GB'\nmax_wal_size = '4GB'")?;
    primary.start_server().await?;
    read_output(
        primary
            .build_command("pgbench")
            .args(["--initialize", &format!("--scale={}", arguments.scale)]),
    )
    .await?;

    println!("clients\tstandby\ttps");
    for &client_count in &arguments.clients {
        for standby in arguments.standbys.repeat(arguments.repeats as usize) {
            let tps = measure_tps(&mut primary, &arguments, standby, client_count).await?;
            println!("{client_count}\t{standby:?}\t{tps:.0}");
        }
    }
    primary.stop_server(Signal::QUIT).await
}

/// Runs pgbench right after a checkpoint, with a new standby and no other.
async fn measure_tps(
    primary: &mut LocalPostgres,
    arguments: &Arguments,
    standby: Standby,
    client_count: u32,
) -> anyhow::Result<f64> {
    primary
        .wait_for_condition("count(*) = 0 FROM pg_stat_replication")
        .await?;
    primary
        .run_query("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        .await?;
    primary.run_query("CHECKPOINT").await?;
    let directory = tempfile::tempdir_in(&primary.directory)?;
    fs::set_permissions(&directory, Permissions::from_mode(0o755))?;
    let names = match standby {
        Standby::None => "",
        Standby::Receivewal => "ANY 2 (*)",
        _ => "walbroker",
    };
    let sql = format!("ALTER SYSTEM SET synchronous_standby_names = '{names}'");
    primary.run_query(&sql).await?;
    primary.run_query("SELECT pg_reload_conf()").await?;
    let condition = format!("current_setting('synchronous_standby_names') = '{names}'");
    primary.wait_for_condition(&condition).await?;
    let (processes, _cluster) = match standby {
        Standby::None => (Vec::new(), None),
        Standby::Receivewal => (start_receivers(primary, directory.path())?, None),
        Standby::Walbroker | Standby::WalbrokerTls => {
            let use_tls = standby == Standby::WalbrokerTls;
            let cluster =
                start_log_cluster(directory.path(), use_tls, &arguments.log_node_argument).await?;
            (vec![start_ingest(primary, &cluster).await?], Some(cluster))
        }
        Standby::GatewayTls => {
            let mut cluster =
                start_log_cluster(directory.path(), true, &arguments.log_node_argument).await?;
            let gateway = NodeName::Gateway(NodeId(1));
            cluster
                .add_node(gateway, "rack-1")?
                .environment
                .push(("PGPASSWORD".into(), PASSWORD.into()));
            cluster.start_node(gateway).await?;
            read_output(&mut PostgresHost::build_server_command(
                &cluster,
                primary,
                &["init", "--name=bench"],
            ))
            .await?;
            (Vec::new(), Some(cluster))
        }
    };
    let condition = format!(
        "count(flush_lsn) = {} FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')",
        processes
            .len()
            .max(usize::from(standby == Standby::GatewayTls))
    );
    primary.wait_for_condition(&condition).await?;

    let mut command = primary.build_command("pgbench");
    command.args(["--no-vacuum", "--protocol=prepared", "--jobs=4"]);
    command.args([
        format!("--client={client_count}"),
        format!("--time={}", arguments.seconds),
    ]);
    let output = read_output(&mut command).await?;
    let tps = output
        .lines()
        .find_map(|line| line.strip_prefix("tps = ")?.split(' ').next());
    Ok(tps.context("pgbench printed no TPS")?.parse()?)
}

fn start_receivers(primary: &LocalPostgres, directory: &Path) -> anyhow::Result<Vec<ChildProcess>> {
    let start_receiver = |index| {
        let wal_directory = directory.join(format!("receiver-{index}"));
        primary.create_directory(&wal_directory)?;
        let mut command = primary.build_command("pg_receivewal");
        command
            .args(["--synchronous", "--directory"])
            .arg(&wal_directory);
        Ok(ChildProcess::spawn(
            command,
            &wal_directory.with_extension("log"),
        )?)
    };
    (1..=3).map(start_receiver).collect()
}

async fn start_ingest(
    primary: &LocalPostgres,
    cluster: &LocalCluster,
) -> anyhow::Result<ChildProcess> {
    // One server alternates between the standbys, so it has no module.
    let build_command =
        |arguments: [&str; 2]| PostgresHost::build_server_command(cluster, primary, &arguments);
    let timeline = read_output(&mut build_command(["init", "--consumer=5000"])).await?;
    let log_path = cluster.get_settings().directory.join("ingest.log");
    Ok(ChildProcess::spawn(
        build_command(["ingest", &timeline]),
        &log_path,
    )?)
}
