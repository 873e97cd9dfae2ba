//! `walbroker cluster`: initializes a store, or runs a whole cluster on this machine.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use walbroker_local_cluster::{
    ClusterSettings, LocalCluster, NodeName, compute_shared_memory_sizes, require_replaced_store,
};
use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};
use walbroker_service::{DEFAULT_CLUSTER_DIRECTORY, listen_for_shutdown};

use crate::output::{OutputArguments, format_optional, format_table};

const LAYOUT_FILE_NAME: &str = "cluster.toml";
const RESTART_INTERVAL: Duration = Duration::from_secs(5);
const CATALOG_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a cluster's catalog in an object store, unless it has one
    Init {
        #[command(flatten)]
        store: StoreSettings,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Start or resume a cluster on this machine, and keep it running until Ctrl-C
    Up(UpArguments),
    /// Switch to this release's stored formats, once every node runs it. Older releases then refuse the cluster
    Upgrade(super::cluster_upgrade::Arguments),
}

#[derive(clap::Args)]
pub(crate) struct UpArguments {
    /// Directory of the cluster's data, logs and client profile
    #[arg(long, default_value = DEFAULT_CLUSTER_DIRECTORY)]
    directory: PathBuf,
    #[command(flatten)]
    layout: Layout,
    /// Further flag for every broker; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    broker_flag: Vec<String>,
    /// Further flag for every log node, such as --disk-budget=1GiB; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    log_node_flag: Vec<String>,
    /// Further flag for every page server, such as --checkpoint-interval=5s; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    page_server_flag: Vec<String>,
    /// Further flag for every gateway; repeatable
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    gateway_flag: Vec<String>,
    #[command(flatten)]
    output: OutputArguments,
}

// The flags that a resumed cluster remembers.
#[derive(Default, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Layout {
    /// Number of log nodes; it may grow on resume [default: 3]
    #[arg(long, value_name = "COUNT")]
    log_nodes: Option<u32>,
    /// Number of page servers; it may grow on resume [default: 1]
    #[arg(long, value_name = "COUNT")]
    page_servers: Option<u32>,
    /// Number of brokers [default: 1]
    #[arg(long, value_name = "COUNT")]
    brokers: Option<u32>,
    /// Number of gateways [default: 1]
    #[arg(long, value_name = "COUNT")]
    gateways: Option<u32>,
    /// Number of racks [default: 3]
    #[arg(long, value_name = "COUNT")]
    racks: Option<u32>,
    /// Use mutual TLS, with generated certificates
    #[arg(long)]
    tls: bool,
    /// The object store: a directory or s3://BUCKET/PREFIX [default: DIRECTORY/store]
    // Under the id "store", it would be filled in from the default directory's client profile.
    #[arg(id = "store_location", long = "store", value_name = "LOCATION", value_parser = parse_store_location)]
    store: Option<String>,
    /// The URL of an S3-compatible service other than AWS
    #[arg(long, value_name = "URL", requires = "store_location")]
    store_endpoint: Option<String>,
}

/// Makes a directory absolute, so that the profile works from any working directory.
fn parse_store_location(location: &str) -> std::io::Result<String> {
    if location.contains("://") {
        return Ok(location.to_owned());
    }
    Ok(std::path::absolute(location)?.display().to_string())
}

impl Layout {
    fn read_file(path: &Path) -> anyhow::Result<Self> {
        match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            text => Ok(toml::from_str(&text?)?),
        }
    }

    fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let temporary_path = path.with_extension("new");
        std::fs::write(&temporary_path, toml::to_string(self)?)?;
        std::fs::File::open(&temporary_path)?.sync_all()?;
        Ok(std::fs::rename(temporary_path, path)?)
    }

    /// Completes the flags from `saved` and then from `settings`, and copies them to `settings`.
    /// Refuses a change that would leave existing data without its node.
    fn resolve_flags(
        &mut self,
        saved: &Self,
        settings: &mut ClusterSettings,
    ) -> anyhow::Result<()> {
        for (flag, saved_count, count) in [
            (
                &mut self.log_nodes,
                saved.log_nodes,
                &mut settings.log_node_count,
            ),
            (
                &mut self.page_servers,
                saved.page_servers,
                &mut settings.page_server_count,
            ),
            (&mut self.brokers, saved.brokers, &mut settings.broker_count),
            (
                &mut self.gateways,
                saved.gateways,
                &mut settings.gateway_count,
            ),
            (&mut self.racks, saved.racks, &mut settings.rack_count),
        ] {
            *count = *flag.get_or_insert(saved_count.unwrap_or(*count));
        }
        self.tls |= saved.tls;
        self.store = self.store.take().or(saved.store.clone());
        if self.store == saved.store {
            self.store_endpoint = self.store_endpoint.take().or(saved.store_endpoint.clone());
        }
        if let (Some(log_nodes), Some(page_servers), Some(racks)) =
            (saved.log_nodes, saved.page_servers, saved.racks)
        {
            ensure!(
                settings.log_node_count >= log_nodes,
                "--log-nodes is below the cluster's {log_nodes}"
            );
            ensure!(
                settings.page_server_count >= page_servers,
                "--page-servers is below the cluster's {page_servers}"
            );
            ensure!(
                settings.rack_count == racks,
                "--racks differs from the cluster's {racks}"
            );
        }
        settings.use_tls = self.tls;
        settings.store = self.to_store_settings();
        Ok(())
    }

    /// Returns `None` for the default store.
    fn to_store_settings(&self) -> Option<StoreSettings> {
        self.store.is_some().then(|| StoreSettings {
            store: self.store.clone(),
            store_endpoint: self.store_endpoint.clone(),
            ..StoreSettings::default()
        })
    }
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Init { store, output } => {
            let store = RemoteStore::open(&store)?;
            let (cluster, location) = (initialize_cluster(&store).await?, store.get_location());
            output.print_value(&json!({"cluster": cluster, "store": location}), |_| {
                format!("cluster {cluster} is initialized in {location}")
            })
        }
        Command::Up(arguments) => run_local_cluster(arguments).await,
        Command::Upgrade(arguments) => super::cluster_upgrade::run_command(arguments).await,
    }
}

async fn run_local_cluster(mut arguments: UpArguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let layout_path = arguments.directory.join(LAYOUT_FILE_NAME);
    let saved_layout = Layout::read_file(&layout_path)
        .with_context(|| format!("cannot read {}", layout_path.display()))?;
    let mut settings = ClusterSettings {
        broker_arguments: arguments.broker_flag,
        log_node_arguments: arguments.log_node_flag,
        page_server_arguments: arguments.page_server_flag,
        gateway_count: 1,
        gateway_arguments: arguments.gateway_flag,
        ..ClusterSettings::new(std::env::current_exe()?, arguments.directory)
    };
    arguments
        .layout
        .resolve_flags(&saved_layout, &mut settings)?;
    if saved_layout.log_nodes.is_some() && arguments.layout.store != saved_layout.store {
        let previous = ClusterSettings {
            store: saved_layout.to_store_settings(),
            ..settings.clone()
        };
        let [previous, store] = [&previous, &settings].map(ClusterSettings::get_store_settings);
        (require_replaced_store(&settings.directory, &previous, &store).await)
            .context("--store differs from the cluster's store")?;
    }
    share_default_memory(&mut settings);
    let Some(cluster) = shutdown
        .run_until_cancelled(LocalCluster::create(settings))
        .await
    else {
        return Ok(());
    };
    let mut cluster = cluster?;
    if cluster.permits_rollback() {
        arguments.layout.gateways = None;
    }
    arguments.layout.write_file(&layout_path)?;
    shutdown
        .run_until_cancelled(supervise_nodes(&mut cluster, arguments.output))
        .await
        .transpose()?;
    // A node that awaits its restart must not prevent the others from draining.
    for exit in cluster.poll_unplanned_exits() {
        eprintln!("{} had already exited ({})", exit.name, exit.status);
    }
    let second_signal = listen_for_shutdown()?;
    eprintln!("Stopping the nodes. Ctrl-C again kills them, which loses no acknowledged data.");
    second_signal
        .run_until_cancelled(cluster.stop_nodes())
        .await
        .unwrap_or(Ok(()))
}

/// Divides one machine's default memory among the page servers, except for a size that the user may have set.
fn share_default_memory(settings: &mut ClusterSettings) {
    let flags = &mut settings.page_server_arguments;
    for (name, byte_count) in compute_shared_memory_sizes(settings.page_server_count) {
        let flag = format!("--{}", name.replace('_', "-"));
        let is_set = std::env::var_os(format!("WALBROKER_{}", name.to_uppercase())).is_some()
            || (flags.iter())
                .any(|other| other.starts_with(&flag) || other.starts_with("--config"));
        if settings.page_server_count > 1 && !is_set {
            flags.push(format!("{flag}={byte_count}B"));
        }
    }
}

async fn supervise_nodes(
    cluster: &mut LocalCluster,
    output: OutputArguments,
) -> anyhow::Result<()> {
    cluster.discard_removed_nodes().await?;
    cluster.start_nodes().await?;
    print_cluster(cluster, output)?;
    loop {
        tokio::time::sleep(RESTART_INTERVAL).await;
        let exits = cluster.poll_unplanned_exits();
        if !exits.is_empty() {
            // A warm restart must not wait for a store that is down.
            _ = tokio::time::timeout(CATALOG_TIMEOUT, cluster.discard_removed_nodes()).await;
        }
        for exit in exits {
            let Some(node) = cluster.iter_nodes_mut().find(|node| node.name == exit.name) else {
                continue;
            };
            eprintln!(
                "Restarting {}, which exited ({}); see {}",
                exit.name,
                exit.status,
                node.log_path.display()
            );
            node.start_process()?;
        }
    }
}

fn print_cluster(cluster: &LocalCluster, output: OutputArguments) -> anyhow::Result<()> {
    let nodes: Vec<_> = (cluster.iter_nodes())
        .map(|node| {
            json!({
                "name": node.name.to_string(),
                "pid": node.get_pid(),
                "address": node.address,
                "metrics_address": node.metrics_address,
            })
        })
        .collect();
    let profile = cluster.get_profile_path().display().to_string();
    let log_nodes = cluster.get_log_node_addresses().join(",");
    let live_page = format!(
        "http://{}/",
        cluster.get_node(NodeName::Broker(1)).metrics_address
    );
    output.print_value(&json!({"profile": profile, "log_nodes": log_nodes, "gateways": cluster.get_gateway_addresses().join(","), "live_page": live_page, "nodes": nodes}), |_| {
        let rows = cluster.iter_nodes().map(|node| {
            let pid = format_optional(node.get_pid());
            format!("{}\t{pid}\t{}\t{}", node.name, node.address, node.metrics_address)
        });
        let table = format_table("NODE\tPID\tADDRESS\tMETRICS", rows);
        format!("{table}\n\nLive page: {live_page}\nClient profile: {profile}\nWithout the store: --nodes {log_nodes}\nThe cluster is ready. Ctrl-C stops it.")
    })
}
