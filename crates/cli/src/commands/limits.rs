//! `walbroker limit`: the catalog's limits on what tenants append.

use anyhow::{anyhow, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use walbroker_catalog::{Change, LimitScope, TenantLimit};
use walbroker_client::{Client, ClientSettings};
use walbroker_service::ambiguity::check_size;

use crate::catalog::open_catalog_as_administrator;
use crate::output::{OutputArguments, format_table};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Set a limit, which the log nodes apply without a restart
    Set {
        /// Bytes per second that a tenant may append to each log node, such as 10MiB, or `unlimited`
        #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
        write_rate: TenantLimit,
        #[command(flatten)]
        target: ScopeArguments,
    },
    /// Remove a limit, so that the default applies
    Clear(ScopeArguments),
    /// List the limits of the catalog. A tenant sees the default and its own
    List(ListArguments),
}

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct ScopeArguments {
    /// `tenant:ID`, or `default` for each tenant that has no limit of its own
    #[arg(value_parser = parse_scope)]
    scope: LimitScope,
    #[command(flatten)]
    common: ListArguments,
}

#[derive(Serialize)]
struct LimitEntry {
    scope: LimitScope,
    #[serde(flatten)]
    limit: Option<TenantLimit>,
}

impl LimitEntry {
    fn format_rate(&self) -> String {
        match self.limit.map(|limit| limit.write_bytes_per_second) {
            None => "not set".to_owned(),
            Some(None) => "unlimited".to_owned(),
            Some(Some(rate)) => format!("{}/s", ByteSize(rate)),
        }
    }
}

fn parse_scope(text: &str) -> Result<LimitScope, &'static str> {
    let scope = match text.strip_prefix("tenant:") {
        Some(tenant) => tenant.parse().ok().map(LimitScope::Tenant),
        None => (text == "default").then_some(LimitScope::Default),
    };
    scope.ok_or("expected `default` or `tenant:ID`")
}

fn parse_limit(text: &str) -> anyhow::Result<TenantLimit> {
    if text == "unlimited" {
        return Ok(TenantLimit::default());
    }
    check_size(text)?;
    let ByteSize(rate) = text
        .parse()
        .map_err(|_| anyhow!("expected a size such as 10MiB, or `unlimited`"))?;
    ensure!(rate > 0, "expected above 0");
    // The parser saturates.
    ensure!(rate < u64::MAX, "expected below 16 EiB, or `unlimited`");
    Ok(TenantLimit {
        write_bytes_per_second: Some(rate),
    })
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    let (ScopeArguments { scope, common }, limit) = match command {
        Command::Set { write_rate, target } => (target, Some(write_rate)),
        Command::Clear(target) => (target, None),
        Command::List(arguments) => return list_limits(arguments).await,
    };
    let catalog = open_catalog_as_administrator(&common.client).await?;
    let base_version = catalog.refresh_catalog().await?.get_version();
    let changes = vec![Change::SetTenantLimit { scope, limit }];
    (catalog.commit_from_version(changes, Some(base_version))).await?;
    common
        .output
        .print_value(&LimitEntry { scope, limit }, |entry| {
            format!("the write rate of {scope} is {}", entry.format_rate())
        })
}

async fn list_limits(arguments: ListArguments) -> anyhow::Result<()> {
    let client = Client::connect_without_listing(&arguments.client).await?;
    let catalog = client.get_catalog_client().refresh_catalog().await?;
    let limits = catalog.list_tenant_limits().into_iter();
    let entries = Vec::from_iter(limits.map(|(scope, limit)| LimitEntry {
        scope,
        limit: Some(limit),
    }));
    arguments.output.print_value(&entries, |entries| {
        let format_row = |entry: &LimitEntry| format!("{}\t{}", entry.scope, entry.format_rate());
        format_table("SCOPE\tWRITE RATE", entries.iter().map(format_row))
    })
}
