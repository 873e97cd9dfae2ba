//! `walbroker usage`.

use std::time::Duration;

use anyhow::bail;
use bytesize::ByteSize;
use futures::TryStreamExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout};
use tonic::{Code, Status};
use walbroker_catalog::{NodeSpec, NodeState};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::TenantId;
use walbroker_core::progress::NodeRole;
use walbroker_proto::v1::usage_client::UsageClient;
use walbroker_proto::v1::{GetUsageRequest, GetUsageResponse, TenantUsage};
use walbroker_proto::{Identity, format_error_chain};

use crate::output::{OutputArguments, format_count, format_table};

/// A healthy node begins to answer after one read of the catalog.
const START_TIMEOUT: Duration = Duration::from_secs(3);
/// For the first pass over all timelines, beyond `--timeout`.
const SCAN_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Grouping {
    Tenant,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// What each row sums
    #[arg(long, default_value = "tenant")]
    by: Grouping,
    /// Only this tenant [default: all that the certificate may see]
    #[arg(long)]
    tenant: Option<TenantId>,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Grouping::Tenant = arguments.by;
    let usage = fetch_usage(&arguments).await?;
    arguments.output.print_value(&usage, |usage| {
        format_table(
            "TENANT\tTIMELINES\tAPPENDED\tRETAINED\tSTORED",
            usage.tenants.iter().map(format_row),
        )
    })?;
    if let Some(first) = usage.unknown_tenants.first() {
        let tenants = format_count(usage.unknown_tenants.len() as u64, "tenant");
        bail!(
            "the usage of {tenants} is unknown, and omitted. Tenant {}: {}",
            first.tenant,
            first.cause
        );
    }
    Ok(())
}

fn format_row(usage: &TenantUsage) -> String {
    let [appended, retained, stored] = [
        usage.appended_bytes,
        usage.retained_bytes,
        usage.stored_bytes,
    ]
    .map(ByteSize);
    format!(
        "{}\t{}\t{appended}\t{retained}\t{stored}",
        usage.tenant, usage.timeline_count
    )
}

/// Asks one log node after another, until one answers or `--timeout` has passed.
async fn fetch_usage(arguments: &Arguments) -> anyhow::Result<GetUsageResponse> {
    let client = Client::connect_without_listing(&arguments.client).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let is_log_node =
        |node: &&NodeSpec| node.role == NodeRole::LogNode && node.state != NodeState::Removed;
    let mut nodes = Vec::from_iter(catalog.iter_nodes().filter(is_log_node));
    nodes.shuffle(&mut rand::rng());
    let deadline = Instant::now() + arguments.client.timeout;
    for node in nodes.iter().cycle() {
        let request = GetUsageRequest {
            tenant: arguments.tenant.map(|tenant| tenant.0),
            timeout_ms: arguments
                .client
                .timeout
                .as_millis()
                .try_into()
                .unwrap_or(u32::MAX),
        };
        let channel = client
            .get_transport()
            .create_lazy_channel(&node.address, Identity::LogNode(node.id))?;
        let status = match ask_node(UsageClient::new(channel), request).await {
            Ok(usage) => return Ok(usage),
            Err(status) => status,
        };
        let is_final = matches!(
            status.code(),
            Code::PermissionDenied | Code::FailedPrecondition
        );
        if is_final || Instant::now() >= deadline {
            let source = std::error::Error::source(&status);
            bail!(
                "log node {}: {}",
                node.id,
                source.map_or(status.message().to_owned(), format_error_chain)
            );
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    bail!("the cluster has no log node")
}

async fn ask_node(
    mut client: UsageClient<tonic::transport::Channel>,
    request: GetUsageRequest,
) -> Result<GetUsageResponse, Status> {
    let to_status = |_| Status::unavailable("no answer in time");
    let parts = timeout(START_TIMEOUT, client.get_usage(request))
        .await
        .map_err(to_status)??;
    let total =
        parts
            .into_inner()
            .try_fold(GetUsageResponse::default(), async |mut total, part| {
                total.tenants.extend(part.tenants);
                total.unknown_tenants.extend(part.unknown_tenants);
                Ok(total)
            });
    let retry_duration = Duration::from_millis(request.timeout_ms.into());
    timeout(SCAN_TIMEOUT + retry_duration, total)
        .await
        .map_err(to_status)?
}
