//! `walbroker cluster upgrade`: raises the format level once every node supports the latest.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::timeout;
use walbroker_catalog::{Catalog, NodeSpec, NodeState};
use walbroker_client::ClientSettings;
use walbroker_core::FormatLevel;
use walbroker_proto::v1::gateway_registry_client::GatewayRegistryClient;
use walbroker_proto::v1::node_client::NodeClient;
use walbroker_proto::v1::{IdentifyProcessRequest, ListGatewaysRequest};
use walbroker_proto::{Identity, Transport, format_error_chain};

use crate::catalog::open_catalog_as_administrator;
use crate::output::OutputArguments;

const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// Stays below the usual limit of 1,024 open files.
const MAX_PARALLEL_PROBES: usize = 256;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Only check the nodes
    #[arg(long)]
    dry_run: bool,
    /// Address of a broker whose release is checked too; repeat it for a standby
    #[arg(long = "broker", value_name = "HOST:PORT", value_delimiter = ',', value_parser = walbroker_service::parse_address)]
    brokers: Vec<String>,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let client = open_catalog_as_administrator(&arguments.client).await?;
    let transport = Transport::new(&arguments.client.transport)?;
    let catalog = client.refresh_catalog().await?;
    let (previous, latest) = (catalog.get_format_level(), FormatLevel::LATEST);
    let mut summary = format!("the cluster already has format level {previous}");
    if previous < latest {
        let check = check_nodes(&transport, &catalog, &arguments.brokers).await;
        check.with_context(|| format!("the cluster stays at format level {previous}"))?;
        summary = format!("every node supports format level {latest}; nothing was changed");
    }
    if previous < latest && !arguments.dry_run {
        let change = catalog.plan_format_upgrade(latest);
        client.commit_unconditionally(vec![change]).await?;
        // A warm restart with an older release does not change the catalog, so the commit misses it.
        let check = check_nodes(&transport, &client.get_catalog(), &arguments.brokers).await;
        check.with_context(|| format!("the cluster now has format level {latest}"))?;
        summary = format!("raised the format level from {previous} to {latest}");
    }
    let level = client.get_catalog().get_format_level();
    let result = json!({"previous_format_level": previous, "format_level": level});
    arguments.output.print_value(&result, |_| summary)
}

/// Fails with a line for each node that has not confirmed the latest level, and each older broker.
async fn check_nodes(
    transport: &Transport,
    catalog: &Catalog,
    brokers: &[String],
) -> anyhow::Result<()> {
    let nodes = catalog.iter_nodes();
    let problems: Vec<_> = stream::iter(nodes.filter(|spec| spec.state != NodeState::Removed))
        .map(|spec| describe_problem(transport, catalog, spec))
        .buffered(MAX_PARALLEL_PROBES)
        .chain(
            stream::iter(brokers).then(|address| describe_old_broker(transport, catalog, address)),
        )
        .filter_map(std::future::ready)
        .collect()
        .await;
    ensure!(
        problems.is_empty(),
        "not every node has confirmed that it supports format level {}:\n{}",
        FormatLevel::LATEST,
        problems.join("\n")
    );
    Ok(())
}

async fn describe_problem(
    transport: &Transport,
    catalog: &Catalog,
    spec: &NodeSpec,
) -> Option<String> {
    let (id, address, release) = (spec.id, &spec.address, env!("CARGO_PKG_VERSION"));
    match fetch_max_format_level(transport, catalog, spec).await {
        Ok(level) if level >= FormatLevel::LATEST => None,
        Ok(level) => Some(format!(
            "node {id} at {address} supports only level {level}: restart it with release {release}"
        )),
        Err(error) => Some(format!(
            "node {id} at {address} does not answer ({error}): start it with release {release}, or run `walbroker node remove {id}`"
        )),
    }
}

/// A broker of format level 1 ignores hibernating timelines, and lacks the registry of gateways. One
/// that does not answer has no state to protect, and the nodes report it if it returns.
async fn describe_old_broker(
    transport: &Transport,
    catalog: &Catalog,
    address: &str,
) -> Option<String> {
    let channel = transport
        .create_lazy_channel(address, Identity::Broker)
        .ok()?;
    let cluster = catalog.get_cluster_id().to_string();
    let mut client = GatewayRegistryClient::new(channel);
    let call = client.list_gateways(ListGatewaysRequest { cluster });
    let status = timeout(PROBE_TIMEOUT, call).await.ok()?.err()?;
    let release = env!("CARGO_PKG_VERSION");
    (status.code() == tonic::Code::Unimplemented).then(|| {
        format!("the broker at {address} supports only level 1: restart it with release {release}")
    })
}

async fn fetch_max_format_level(
    transport: &Transport,
    catalog: &Catalog,
    spec: &NodeSpec,
) -> anyhow::Result<FormatLevel> {
    let identity = Identity::from_node(spec.role, spec.id);
    let mut client = NodeClient::new(transport.create_lazy_channel(&spec.address, identity)?);
    let call = client.identify_process(IdentifyProcessRequest {});
    let response = timeout(PROBE_TIMEOUT, call)
        .await
        .with_context(|| format!("timeout of {PROBE_TIMEOUT:?}"))?
        .map_err(|status| match std::error::Error::source(&status) {
            Some(source) => anyhow::Error::msg(format_error_chain(source)),
            None => anyhow::Error::msg(status.message().to_owned()),
        })?
        .into_inner();
    ensure!(
        (response.cluster, response.node) == (Some(catalog.get_cluster_id().into()), spec.id.0),
        "another node has its address"
    );
    Ok(FormatLevel::from_message(response.max_format_level))
}
