//! `walbroker node` and `walbroker rebalance`.

use std::num::{NonZeroU64, NonZeroUsize};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use bytesize::ByteSize;
use serde::Serialize;
use walbroker_catalog::{Catalog, Listing, NodeSpec, NodeState};
use walbroker_client::ClientSettings;
use walbroker_client::fleet::{FleetClient, FleetProgress, FleetStatus, MoveLimits};
use walbroker_core::{NodeId, RackKey};
use walbroker_proto::Transport;
use walbroker_remote_store::CatalogClient;

use crate::catalog::{ListingArguments, open_catalog};
use crate::output::{OutputArguments, format_optional, format_role, format_table};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub(crate) enum NodeCommand {
    /// List the nodes in the catalog
    List {
        #[command(flatten)]
        listing: ListingArguments,
        #[command(flatten)]
        output: OutputArguments,
    },
    /// Move all replicas or shards away from nodes, alive or dead. Repeat it to resume
    Drain(DrainArguments),
    /// Drain nodes, then retire their ids permanently. Repeat it to resume
    Remove {
        /// Let rebooted replicas continue without a node that stays silent. This loses
        /// acknowledged bytes if one of their disks was restored from an old copy
        #[arg(long)]
        declare_disk_lost: bool,
        /// Also let replicas continue whose disk is empty, corrupt or provably old, or has a torn last write.
        /// This loses the acknowledged bytes that only such a disk and the lost one held
        #[arg(long, requires = "declare_disk_lost")]
        accept_damaged_peers: bool,
        #[command(flatten)]
        drain: DrainArguments,
    },
    /// Let draining nodes receive replicas or shards again
    Activate {
        #[command(flatten)]
        selection: NodeSelection,
        #[command(flatten)]
        catalog: CatalogArguments,
    },
}

#[derive(clap::Args)]
pub(crate) struct CatalogArguments {
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(crate) struct NodeSelection {
    /// Ids of log nodes or page servers
    #[arg(value_name = "NODE")]
    node_ids: Vec<NodeId>,
    /// Select the log nodes and page servers of this rack
    #[arg(long, value_name = "RACK")]
    all_in_rack: Option<String>,
}

#[derive(clap::Args)]
pub(crate) struct DrainArguments {
    #[command(flatten)]
    selection: NodeSelection,
    #[command(flatten)]
    moves: MoveArguments,
}

#[derive(clap::Args)]
pub(crate) struct MoveArguments {
    /// Limit on the replica moves in progress
    #[arg(long, value_name = "COUNT", default_value_t = MoveLimits::default().max_concurrent_moves)]
    max_moves: NonZeroUsize,
    /// Limit on the log bytes that all moves together copy per second
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(MoveLimits::default().max_bytes_per_second.get()))]
    max_rate: ByteSize,
    /// Fail after this long without progress
    #[arg(long, value_name = "DURATION", default_value_t = MoveLimits::default().stall_timeout.into())]
    stall_timeout: humantime::Duration,
    #[command(flatten)]
    catalog: CatalogArguments,
}

#[derive(Serialize)]
struct NodeRow<'a> {
    #[serde(flatten)]
    spec: &'a NodeSpec,
    /// Set while the node is excluded from quorums.
    excluded_since_unix_seconds: Option<u64>,
    timeline_count: usize,
    shard_count: usize,
    joining_count: usize,
    leaving_count: usize,
}

pub(crate) async fn run_node_command(command: NodeCommand) -> anyhow::Result<()> {
    match command {
        NodeCommand::List { listing, output } => {
            let client = listing.read_listing(Listing::Summary).await?;
            print_nodes(&client.get_catalog(), output)
        }
        NodeCommand::Activate { selection, catalog } => {
            Transport::new(&catalog.client.transport)?.require_administrator()?;
            let client = catalog.open_client().await?;
            let nodes = selection.resolve_nodes(&client.get_catalog())?;
            client.set_node_states(&nodes, NodeState::Active).await?;
            print_nodes(&client.get_catalog(), catalog.output)
        }
        NodeCommand::Drain(drain) => {
            let (fleet, nodes, output) = drain.open_fleet().await?;
            let progress = fleet
                .drain_nodes(&nodes, create_progress_printer(output))
                .await?;
            output.print_value(&progress, format_progress)
        }
        NodeCommand::Remove {
            declare_disk_lost,
            accept_damaged_peers,
            drain,
        } => {
            let (fleet, nodes, output) = drain.open_fleet().await?;
            let printer = create_progress_printer(output);
            let progress = if accept_damaged_peers {
                fleet
                    .remove_lost_nodes_beside_damage(&nodes, printer)
                    .await?
            } else if declare_disk_lost {
                fleet.remove_lost_nodes(&nodes, printer).await?
            } else {
                fleet.remove_nodes(&nodes, printer).await?
            };
            output.print_value(&progress, format_progress)
        }
    }
}

impl DrainArguments {
    async fn open_fleet(self) -> anyhow::Result<(FleetClient, Vec<NodeId>, OutputArguments)> {
        let Self { selection, moves } = self;
        let catalog = moves.catalog.open_client().await?;
        let nodes = selection.resolve_nodes(&catalog.get_catalog())?;
        Ok((moves.create_client(catalog)?, nodes, moves.catalog.output))
    }
}

pub(crate) async fn run_rebalance(arguments: MoveArguments) -> anyhow::Result<()> {
    let output = arguments.catalog.output;
    let fleet = arguments.create_client(arguments.catalog.open_client().await?)?;
    let progress = fleet
        .rebalance_replicas(create_progress_printer(output))
        .await?;
    output.print_value(&progress, format_progress)
}

impl CatalogArguments {
    async fn open_client(&self) -> anyhow::Result<CatalogClient> {
        open_catalog(&self.client).await
    }
}

impl MoveArguments {
    fn create_client(&self, catalog: CatalogClient) -> anyhow::Result<FleetClient> {
        let limits = MoveLimits {
            max_concurrent_moves: self.max_moves,
            max_bytes_per_second: NonZeroU64::new(self.max_rate.as_u64())
                .context("--max-rate must be above 0")?,
            stall_timeout: *self.stall_timeout,
        };
        let transport = Transport::new(&self.catalog.client.transport)?;
        transport.require_administrator()?;
        Ok(FleetClient::new(transport, catalog, limits))
    }
}

impl NodeSelection {
    fn resolve_nodes(self, catalog: &Catalog) -> anyhow::Result<Vec<NodeId>> {
        let Some(rack) = self.all_in_rack else {
            return Ok(self.node_ids);
        };
        let nodes: Vec<_> = catalog
            .iter_nodes()
            .filter(|node| RackKey::new(&node.rack) == RackKey::new(&rack))
            .collect();
        anyhow::ensure!(!nodes.is_empty(), "no node is registered in rack {rack:?}");
        let remaining = nodes.iter().filter(|node| node.state != NodeState::Removed);
        Ok(remaining.map(|node| node.id).collect())
    }
}

fn print_nodes(catalog: &Catalog, output: OutputArguments) -> anyhow::Result<()> {
    let moves: Vec<_> = catalog
        .iter_moving_timelines()
        .filter_map(|spec| spec.membership.replacement)
        .collect();
    let rows: Vec<_> = catalog
        .iter_nodes()
        .map(|spec| NodeRow {
            spec,
            excluded_since_unix_seconds: catalog.get_exclusion_unix_seconds(spec.id),
            timeline_count: catalog.get_node_timeline_count(spec.id),
            shard_count: catalog.iter_owned_shards(spec.id).count(),
            joining_count: moves
                .iter()
                .filter(|replacement| replacement.joining == spec.id)
                .count(),
            leaving_count: moves
                .iter()
                .filter(|replacement| replacement.leaving == spec.id)
                .count(),
        })
        .collect();
    output.print_value(&rows, |rows| {
        let header =
            "NODE\tROLE\tRACK\tADDRESS\tSTATE\tGENERATION\tTIMELINES\tSHARDS\tJOINING\tLEAVING\tEXCLUDED";
        format_table(header, rows.iter().map(format_row))
    })
}

fn format_row(row: &NodeRow) -> String {
    let NodeSpec {
        id,
        role,
        rack,
        address,
        generation,
        state,
    } = row.spec;
    format!(
        "{id}\t{}\t{rack}\t{address}\t{state}\t{generation}\t{}\t{}\t{}\t{}\t{}",
        format_role(*role),
        row.timeline_count,
        row.shard_count,
        row.joining_count,
        row.leaving_count,
        format_optional(row.excluded_since_unix_seconds.map(|seconds| {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds))
        }))
    )
}

fn create_progress_printer(output: OutputArguments) -> impl FnMut(&FleetProgress) {
    let mut next_print_time = Instant::now();
    move |progress| {
        if Instant::now() >= next_print_time {
            next_print_time = Instant::now() + PROGRESS_INTERVAL;
            // A closed standard output must not interrupt the change.
            output.print_value(progress, format_progress).ok();
        }
    }
}

fn format_progress(progress: &FleetProgress) -> String {
    let mut text = format!(
        "{} replicas moved ({})",
        progress.finished_move_count,
        ByteSize(progress.moved_bytes)
    );
    for (count, label) in [
        (progress.active_move_count, "in progress"),
        (progress.waiting_move_count, "waiting"),
        (progress.aborted_move_count, "aborted"),
        (progress.waiting_shard_count, "shards waiting"),
    ] {
        if count > 0 {
            text += &format!(", {count} {label}");
        }
    }
    if !progress.unreachable_nodes.is_empty() {
        let nodes: Vec<_> = progress
            .unreachable_nodes
            .iter()
            .map(NodeId::to_string)
            .collect();
        text += &format!("; unreachable log nodes: {}", nodes.join(", "));
    }
    if progress.status == FleetStatus::Complete {
        text.insert_str(0, "complete: ");
    }
    text
}
