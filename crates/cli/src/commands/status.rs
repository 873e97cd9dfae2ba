//! `walbroker status`: the catalog's nodes, with what the broker knows about each.

use bytesize::ByteSize;
use serde::Serialize;
use walbroker_client::{Client, ClientSettings};
use walbroker_core::catalog::{Catalog, NodeSpec, NodeState};
use walbroker_core::fleet::{
    FleetGoal, Outage, UnfinishedChange, find_outage, find_unfinished_change,
};
use walbroker_core::progress::{NodeLoad, NodeRole};
use walbroker_core::{CatalogVersion, ClusterId};
use walbroker_proto::v1::{GetFleetRequest, GetFleetResponse};

use crate::brokers::BrokerAddresses;
use crate::output::{OutputArguments, format_count, format_optional, format_table};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct FleetStatus<'a> {
    cluster: ClusterId,
    catalog_version: CatalogVersion,
    timeline_count: usize,
    /// Why the nodes' health may be out of date or missing.
    warning: Option<String>,
    unfinished_change: Option<ChangeStatus>,
    outage: Option<Outage>,
    nodes: Vec<NodeStatus<'a>>,
}

#[derive(Serialize)]
struct ChangeStatus {
    active_move_count: usize,
    resume_command: String,
}

impl From<UnfinishedChange> for ChangeStatus {
    fn from(change: UnfinishedChange) -> Self {
        let resume_command = match change.goal {
            FleetGoal::Rebalance => "walbroker rebalance".to_owned(),
            // A removal looks the same in the catalog, but cannot be undone.
            FleetGoal::Drain(nodes) | FleetGoal::Replace(nodes) => {
                let ids: Vec<_> = nodes.iter().map(ToString::to_string).collect();
                format!("walbroker node drain {}", ids.join(" "))
            }
        };
        Self {
            active_move_count: change.active_move_count,
            resume_command,
        }
    }
}

#[derive(Serialize)]
struct NodeStatus<'a> {
    #[serde(flatten)]
    spec: &'a NodeSpec,
    health: &'static str,
    /// According to the catalog.
    timeline_count: usize,
    load: Option<NodeLoad>,
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = Client::connect_to_fleet(&arguments.client).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let request = GetFleetRequest {
        cluster: catalog.get_cluster_id().to_string(),
    };
    let fleet = (arguments.brokers)
        .query_brokers(
            client.get_transport(),
            async |mut broker| broker.get_fleet(request.clone()).await,
            |fleet| !fleet.is_rebuilding,
        )
        .await;
    let mut status = FleetStatus {
        cluster: catalog.get_cluster_id(),
        catalog_version: catalog.get_version(),
        timeline_count: catalog.get_timeline_count(),
        warning: match &fleet {
            Ok(fleet) => fleet
                .is_rebuilding
                .then(|| crate::brokers::REBUILDING_WARNING.to_owned()),
            Err(error) => Some(format!("the nodes' health is unknown: {error}")),
        },
        unfinished_change: find_unfinished_change(&catalog).map(ChangeStatus::from),
        outage: None,
        nodes: (catalog.iter_nodes())
            .filter(|spec| spec.state != NodeState::Removed)
            .map(|spec| get_node_status(spec, &catalog, fleet.as_ref().ok()))
            .collect(),
    };
    let loads = (status.nodes.iter())
        .filter(|node| !["stale", "excluded"].contains(&node.health))
        .filter_map(|node| Some((node.spec.id, node.load?)));
    status.outage = find_outage(&catalog, status.warning.is_none().then(|| loads.collect()));
    arguments.output.print_value(&status, format_fleet)
}

fn get_node_status<'a>(
    spec: &'a NodeSpec,
    catalog: &Catalog,
    fleet: Option<&GetFleetResponse>,
) -> NodeStatus<'a> {
    let view = (fleet.iter().flat_map(|fleet| &fleet.nodes)).find(|view| {
        view.reporter
            .as_ref()
            .is_some_and(|reporter| reporter.node == spec.id.0)
    });
    let load = view.and_then(|view| view.load).map(NodeLoad::from);
    let health = match (view, load) {
        _ if catalog.get_exclusion_unix_seconds(spec.id).is_some() => "excluded",
        (None, _) if fleet.is_some_and(|fleet| !fleet.is_rebuilding) => "disconnected",
        (Some(view), _) if view.is_stale => "stale",
        (_, None) => "unknown",
        (_, Some(load)) if load.alarm_count > 0 => "alarm",
        (_, Some(load)) if load.unverified_count > 0 => "recovering",
        (_, Some(_)) => "ok",
    };
    NodeStatus {
        spec,
        health,
        timeline_count: catalog.get_node_timeline_count(spec.id),
        load,
    }
}

fn format_fleet(status: &FleetStatus) -> String {
    let FleetStatus {
        cluster,
        timeline_count,
        nodes,
        ..
    } = status;
    let healthy_count = nodes.iter().filter(|node| node.health == "ok").count();
    let mut lines = vec![
        format!(
            "cluster {cluster}: {}, {healthy_count} of {} nodes ok\n",
            format_count(*timeline_count as u64, "timeline"),
            nodes.len()
        ),
        format_table(
            "NODE\tROLE\tRACK\tADDRESS\tSTATE\tHEALTH\tTIMELINES\tSTREAMS\tDISK",
            nodes.iter().map(format_node),
        ),
    ];
    lines.extend(
        status
            .warning
            .iter()
            .map(|warning| format!("warning: {warning}")),
    );
    lines.extend(status.unfinished_change.iter().map(|change| {
        format!(
            "warning: a fleet change is unfinished, with {} replica moves in progress; \
             if its command is not running, run `{}`",
            change.active_move_count, change.resume_command
        )
    }));
    lines.extend(
        status
            .outage
            .iter()
            .map(|outage| format!("warning: {outage}")),
    );
    lines.join("\n")
}

fn format_node(status: &NodeStatus) -> String {
    let NodeStatus {
        spec,
        health,
        timeline_count,
        load,
    } = status;
    let NodeSpec {
        id, address, state, ..
    } = spec;
    let (role, rack) = (
        crate::output::format_role(spec.role),
        spec.rack.escape_debug(),
    );
    let streams = format_optional(load.map(|load| load.stream_count));
    let disk = format_optional(load.filter(|_| spec.role == NodeRole::LogNode).map(|load| {
        format!(
            "{} of {}",
            ByteSize(load.disk_used_bytes),
            ByteSize(load.disk_budget_bytes)
        )
    }));
    format!(
        "{id}\t{role}\t{rack}\t{address}\t{state}\t{health}\t{timeline_count}\t{streams}\t{disk}"
    )
}
