//! One module per command.

#[cfg(feature = "harness")]
mod bench;
mod certs;
mod certs_revocation;
#[cfg(feature = "harness")]
mod check;
mod cluster;
mod cluster_upgrade;
#[cfg(feature = "harness")]
mod demo;
mod fleet;
mod limits;
#[cfg(feature = "harness")]
mod load;
mod page;
mod postgres;
mod postgres_databases;
mod retention;
#[cfg(feature = "harness")]
mod scenario;
#[cfg(feature = "harness")]
mod share;
mod status;
mod store;
mod store_adoption;
mod store_dependencies;
mod store_recovery;
mod timeline;
mod usage;

use walbroker_broker::{BrokerSettings, run_broker};
use walbroker_gateway::{GatewaySettings, run_gateway};
use walbroker_log_node::{LogNodeSettings, run_log_node};
use walbroker_page_server::{PageServerSettings, run_page_server};
use walbroker_proto::Identity;

pub(crate) use self::postgres::{find_restore_exit_code, is_restore_answer};
use crate::allocator::limit_resident_size;
use crate::runtime::{run_client, run_node};

/// Three quarters of the least memory with which a log node starts.
const LOG_NODE_RESIDENT_BYTES: u64 = 192 << 20;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a small cluster under load, kill a log node and the broker, and check the promises
    #[cfg(feature = "harness")]
    Demo(crate::output::OutputArguments),
    /// Initialize or upgrade a cluster, or run one on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Show the fleet's nodes and their health
    Status(status::Arguments),
    /// Manage, write, read and inspect timelines
    #[command(subcommand)]
    Timeline(timeline::Command),
    /// Set or show how long log stays
    #[command(subcommand)]
    Retention(retention::Command),
    /// Show each tenant's appended, retained and stored bytes
    Usage(usage::Arguments),
    /// Set or list the limits on what tenants append
    #[command(subcommand)]
    Limit(limits::Command),
    /// Read and write pages
    #[command(subcommand)]
    Page(page::Command),
    /// Store and restore the WAL of a PostgreSQL server
    #[command(subcommand)]
    Postgres(Box<postgres::Command>),
    /// Create or revoke certificates for mutual TLS
    #[command(subcommand)]
    Certs(certs::Command),
    /// List, drain and remove log nodes and page servers
    #[command(subcommand)]
    Node(fleet::NodeCommand),
    /// Even out the replicas over the active log nodes. Repeat it to resume
    Rebalance(fleet::MoveArguments),
    /// Check or adopt an object store
    #[command(subcommand)]
    Store(store::Command),
    /// Measure one component
    #[command(subcommand)]
    #[cfg(feature = "harness")]
    Bench(bench::Command),
    /// Run fault scenarios and check the promises
    #[command(subcommand)]
    #[cfg(feature = "harness")]
    Scenario(scenario::Command),
    /// Offer a scenario's load to a running cluster, and record its history
    #[cfg(feature = "harness")]
    Load(load::Arguments),
    /// Check the recorded history of a run against the promises
    #[cfg(feature = "harness")]
    Check(check::Arguments),
    /// Run a broker
    Broker(Box<BrokerSettings>),
    /// Run a gateway
    Gateway(Box<GatewaySettings>),
    /// Run a log node
    LogNode(Box<LogNodeSettings>),
    /// Run a page server
    PageServer(Box<PageServerSettings>),
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        #[cfg(feature = "harness")]
        Command::Demo(output) => run_client(demo::run_command(output)),
        Command::Cluster(command) => run_client(cluster::run_command(command)),
        Command::Status(arguments) => run_client(status::run_command(arguments)),
        Command::Timeline(command) => run_client(timeline::run_command(command)),
        Command::Retention(command) => run_client(retention::run_command(command)),
        Command::Usage(arguments) => run_client(usage::run_command(arguments)),
        Command::Limit(command) => run_client(limits::run_command(command)),
        Command::Page(command) => run_client(page::run_command(command)),
        Command::Postgres(command) => postgres::run_command(*command),
        Command::Certs(command) => run_client(certs::run_command(command)),
        Command::Node(command) => run_client(fleet::run_node_command(command)),
        Command::Store(command) => run_client(store::run_command(command)),
        Command::Rebalance(arguments) => run_client(fleet::run_rebalance(arguments)),
        #[cfg(feature = "harness")]
        Command::Bench(command @ bench::Command::Sessions(_)) => {
            crate::runtime::run_parallel(bench::run_command(command))
        }
        #[cfg(feature = "harness")]
        Command::Bench(command) => run_client(bench::run_command(command)),
        #[cfg(feature = "harness")]
        Command::Scenario(command) => scenario::run_command(command),
        #[cfg(feature = "harness")]
        Command::Load(arguments) => load::run_command(arguments),
        #[cfg(feature = "harness")]
        Command::Check(arguments) => check::run_command(arguments),
        Command::Broker(settings) => run_node(settings.node.clone(), Identity::Broker, |context| {
            run_broker(*settings, context)
        }),
        Command::Gateway(settings) => run_node(
            settings.node.clone(),
            Identity::Gateway(settings.id),
            |context| run_gateway(*settings, context),
        ),
        Command::LogNode(settings) if settings.recover_store => {
            run_client(store_recovery::run_command(*settings))
        }
        Command::LogNode(settings) => {
            limit_resident_size(LOG_NODE_RESIDENT_BYTES)?;
            run_node(
                settings.node.clone(),
                Identity::LogNode(settings.fleet.id),
                |context| run_log_node(*settings, context),
            )
        }
        Command::PageServer(settings) => {
            limit_resident_size(settings.resolve_data_bytes()?)?;
            run_node(
                settings.node.clone(),
                Identity::PageServer(settings.fleet.id),
                |context| run_page_server(*settings, context),
            )
        }
    }
}
