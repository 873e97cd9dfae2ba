//! `walbroker status`: the catalog's nodes, with what the broker knows about each.

use bytesize::ByteSize;
use serde::Serialize;
use walbroker_catalog::fleet::{
    FleetGoal, Outage, UnfinishedChange, find_outage, find_unfinished_change,
};
use walbroker_catalog::{Catalog, NodeSpec, NodeState};
use walbroker_client::{Client, ClientError, ClientSettings};
use walbroker_core::progress::{NodeLoad, NodeRole};
use walbroker_core::{CatalogVersion, ClusterId, TimelineId};
use walbroker_health::{Finding, FleetHealth, HealthState, NodeHealth};
use walbroker_proto::v1::GetFleetHealthRequest;
use walbroker_proto::{Transport, format_error_chain};

use crate::brokers::BrokerAddresses;
use crate::gateways::GatewayStatus;
use crate::health::{
    CheckArguments, diagnose_broker_certificates, diagnose_own_certificate, format_findings,
    format_state, is_broker_certificate, query_best_broker, query_fleet_health,
};
use crate::output::{OutputArguments, format_count, format_optional, format_table};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    check: CheckArguments,
}

#[derive(Serialize)]
struct FleetStatus<'a> {
    cluster: ClusterId,
    catalog_version: CatalogVersion,
    timeline_count: usize,
    health: HealthState,
    findings: &'a [Finding],
    /// A sample.
    problem_timelines: &'a [TimelineId],
    /// Why the nodes' health is missing.
    warning: Option<String>,
    /// Why `catalog_version` may not be the latest.
    #[serde(skip_serializing_if = "Option::is_none")]
    catalog_warning: Option<String>,
    unfinished_change: Option<ChangeStatus>,
    outage: Option<Outage>,
    nodes: Vec<NodeStatus<'a>>,
    gateways: Vec<GatewayStatus>,
}

/// The fields of [`FleetStatus`] that need no catalog.
#[derive(Serialize)]
struct BrokerStatus<'a> {
    health: HealthState,
    findings: &'a [Finding],
    problem_timelines: &'a [TimelineId],
    warning: String,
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
    health: HealthState,
    /// Of the node's worst finding.
    cause: Option<&'a str>,
    /// According to the catalog.
    timeline_count: usize,
    load: Option<NodeLoad>,
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (client, catalog_error) = match Client::connect_for_diagnosis(&arguments.client).await {
        Err(ClientError::Store(error)) if error.is_transient() => {
            return print_status_without_catalog(&arguments, ClientError::Store(error)).await;
        }
        result => result?,
    };
    let catalog = client.get_catalog_client().get_catalog();
    let (answer, certificate_findings, gateways) = tokio::join!(
        query_fleet_health(&client, &arguments.brokers),
        diagnose_broker_certificates(&client, &arguments.brokers),
        GatewayStatus::list_gateways(&client, &arguments.brokers),
    );
    let warning = (answer.as_ref().err()).map(|it| format!("the nodes' health is unknown: {it}"));
    let mut fleet = answer.unwrap_or_else(FleetHealth::from_broker_error);
    if !certificate_findings.is_empty() {
        (fleet.diagnosis.findings).retain(|finding| !is_broker_certificate(finding));
        fleet.add_findings(certificate_findings);
    }
    fleet.add_findings(diagnose_own_certificate(&client));
    let is_known = |node: &NodeHealth| node.diagnosis.state != HealthState::Unknown;
    let loads = (warning.is_none() && fleet.nodes.iter().all(is_known))
        .then(|| (fleet.nodes.iter().filter_map(|it| Some((it.id, it.load?)))).collect());
    let status = FleetStatus {
        cluster: catalog.get_cluster_id(),
        catalog_version: catalog.get_version(),
        timeline_count: catalog.get_timeline_count(),
        health: fleet.diagnosis.state,
        findings: &fleet.diagnosis.findings,
        problem_timelines: &fleet.problem_timelines,
        warning,
        catalog_warning: catalog_error.map(|error| format!("the catalog may be outdated: {error}")),
        unfinished_change: find_unfinished_change(&catalog).map(ChangeStatus::from),
        outage: find_outage(&catalog, loads),
        nodes: (catalog.iter_nodes())
            .filter(|spec| spec.state != NodeState::Removed)
            .map(|spec| get_node_status(spec, &catalog, fleet.get_node(spec.id)))
            .collect(),
        gateways,
    };
    let output_result = arguments.output.print_value(&status, format_fleet);
    arguments.check.check_state(status.health, output_result)
}

/// The brokers' diagnosis needs no catalog. It fails with `catalog_error` unless they report a
/// problem, because the client's own settings are then the likely cause.
async fn print_status_without_catalog(
    arguments: &Arguments,
    catalog_error: ClientError,
) -> anyhow::Result<()> {
    let transport = Transport::new(&arguments.client.transport)?;
    let request = GetFleetHealthRequest::default();
    let fleet = match query_best_broker(&transport, &arguments.brokers, request).await {
        // A broker that hears no node may be cut off.
        Ok(fleet)
            if fleet.diagnosis.state > HealthState::Unknown
                && fleet.count_disconnected_nodes() < fleet.nodes.len() =>
        {
            fleet
        }
        _ => return Err(catalog_error.into()),
    };
    let status = BrokerStatus {
        health: fleet.diagnosis.state,
        findings: &fleet.diagnosis.findings,
        problem_timelines: &fleet.problem_timelines,
        warning: format!(
            "this is only the broker's diagnosis of its cluster, because the catalog is unavailable: {}",
            format_error_chain(&catalog_error)
        ),
    };
    let output_result = arguments.output.print_value(&status, |status| {
        let findings = format_findings(status.findings).join("\n");
        format!(
            "health: {}\n{findings}\nwarning: {}",
            status.health, status.warning
        )
    });
    arguments.check.check_state(status.health, output_result)
}

fn get_node_status<'a>(
    spec: &'a NodeSpec,
    catalog: &Catalog,
    node: Option<&'a NodeHealth>,
) -> NodeStatus<'a> {
    NodeStatus {
        spec,
        health: node.map_or(HealthState::Unknown, |node| node.diagnosis.state),
        cause: node.and_then(|node| Some(&*node.diagnosis.findings.first()?.cause)),
        timeline_count: catalog.get_node_timeline_count(spec.id),
        load: node.and_then(|node| node.load),
    }
}

fn format_fleet(status: &FleetStatus) -> String {
    let FleetStatus {
        cluster,
        timeline_count,
        nodes,
        ..
    } = status;
    let healthy_count = nodes
        .iter()
        .filter(|node| node.health == HealthState::Ok)
        .count();
    let mut lines = vec![
        format!(
            "cluster {cluster}: {}, {healthy_count} of {} nodes ok\nhealth: {}\n",
            format_count(*timeline_count as u64, "timeline"),
            nodes.len(),
            status.health
        ),
        format_table(
            "NODE\tROLE\tRACK\tADDRESS\tSTATE\tHEALTH\tTIMELINES\tSTREAMS\tDISK",
            nodes.iter().map(format_node),
        ),
    ];
    lines.extend(GatewayStatus::format_gateways(&status.gateways));
    lines.extend(format_findings(status.findings));
    let timelines = status.problem_timelines.iter();
    lines.extend(timelines.map(|timeline| format!("see: walbroker timeline status {timeline}")));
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
    lines.extend((status.catalog_warning.iter()).map(|warning| format!("warning: {warning}")));
    lines.join("\n")
}

fn format_node(status: &NodeStatus) -> String {
    let NodeStatus {
        spec,
        health,
        cause,
        timeline_count,
        load,
    } = status;
    let health = format_state(*health, *cause);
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
