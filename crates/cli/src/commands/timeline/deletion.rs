//! `timeline delete`.

use std::io::{IsTerminal, stdin};

use anyhow::ensure;
use serde_json::json;
use walbroker_catalog::{Change, LimitScope, Listing, RetentionScope, TimelinePage};
use walbroker_client::ClientSettings;
use walbroker_core::{TenantId, TimelineId};
use walbroker_remote_store::CatalogClient;

use super::catalog::PAGE_TIMELINE_COUNT;
use crate::catalog::{connect_as_administrator, read_listing};
use crate::output::{OutputArguments, format_count};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Ids of the timelines, which are deleted atomically
    #[arg(required_unless_present = "tenant")]
    timelines: Vec<TimelineId>,
    /// Delete a PostgreSQL timeline that has a successor; base backups taken on it become useless
    #[arg(long)]
    discard_predecessor: bool,
    /// Delete every timeline of this tenant, its retention policy and its limit. Repeat it to resume
    #[arg(long, conflicts_with_all = ["timelines", "discard_predecessor"])]
    tenant: Option<TenantId>,
    /// List the tenant's timelines, and delete nothing
    #[arg(long, conflicts_with_all = ["timelines", "yes"])]
    dry_run: bool,
    /// Delete the tenant's timelines without a confirmation
    #[arg(long, conflicts_with = "timelines")]
    yes: bool,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    output: OutputArguments,
}

pub(super) async fn delete_timelines(mut arguments: Arguments) -> anyhow::Result<()> {
    let client = connect_as_administrator(&arguments.client).await?;
    let catalog = client.get_catalog_client();
    if let Some(tenant) = arguments.tenant {
        return delete_tenant(&arguments, catalog, tenant).await;
    }
    arguments.timelines.sort_unstable();
    arguments.timelines.dedup();
    if arguments.discard_predecessor {
        for &timeline in &arguments.timelines {
            walbroker_postgres::require_predecessor(&client, timeline).await?;
        }
    }
    let timeout = arguments.client.timeout;
    walbroker_postgres::require_unused(&client, &arguments.timelines, timeout).await?;
    let build_change = if arguments.discard_predecessor {
        Change::DeletePredecessor
    } else {
        Change::DeleteTimeline
    };
    // A successor has a higher id than its predecessor, and must be deleted first.
    let timelines = arguments.timelines.iter().rev().copied();
    catalog
        .commit_unconditionally(timelines.map(build_change).collect())
        .await?;
    arguments
        .output
        .print_value(&json!({"deleted": arguments.timelines}), |_| {
            Vec::from_iter(arguments.timelines.iter().map(|id| format!("deleted {id}"))).join("\n")
        })
}

/// Deletes only what it has listed, and so what the user has confirmed.
async fn delete_tenant(
    arguments: &Arguments,
    catalog: &CatalogClient,
    tenant: TenantId,
) -> anyhow::Result<()> {
    let timelines = list_tenant_timelines(&arguments.client, tenant).await?;
    let (policy_scope, limit_scope) = (RetentionScope::Tenant(tenant), LimitScope::Tenant(tenant));
    let current = catalog.get_catalog();
    let limits = current.list_tenant_limits();
    // The next owner of the id would inherit them.
    let (mut setting_changes, mut setting_names) = (Vec::new(), Vec::new());
    if current.get_retention_policy(policy_scope).is_some() {
        let (scope, policy) = (policy_scope, None);
        setting_changes.push(Change::SetRetentionPolicy { scope, policy });
        setting_names.push("its retention policy");
    }
    if limits.iter().any(|&(scope, _)| scope == limit_scope) {
        let (scope, limit) = (limit_scope, None);
        setting_changes.push(Change::SetTenantLimit { scope, limit });
        setting_names.push("its limit");
    }
    let timeline_count = format_count(timelines.len() as u64, "timeline");
    let subject = format!("{timeline_count} of tenant {tenant}");
    let subject = [&[subject.as_str()], &setting_names[..]]
        .concat()
        .join(" and ");
    if arguments.dry_run {
        return arguments.output.print_value(
            &json!({"tenant": tenant, "would_delete": timelines}),
            |_| {
                let lines = String::from_iter(timelines.iter().map(|id| format!("{id}\n")));
                format!("{lines}would delete {subject}")
            },
        );
    }
    if !(arguments.yes || timelines.is_empty() && setting_changes.is_empty()) {
        confirm_deletion(&subject, tenant)?;
    }
    // In this order, an interruption leaves no PostgreSQL timeline without its predecessor.
    for chunk in timelines.rchunks(PAGE_TIMELINE_COUNT) {
        let changes = chunk.iter().rev().copied().map(Change::DeleteTimeline);
        catalog.commit_unconditionally(changes.collect()).await?;
    }
    let new_count = list_tenant_timelines(&arguments.client, tenant)
        .await?
        .len();
    ensure!(
        new_count == 0,
        "deleted {timeline_count} of tenant {tenant}, but {} created meanwhile: stop the tenant's programs, and repeat the command",
        format_count(new_count as u64, "timeline")
    );
    if !setting_changes.is_empty() {
        catalog.commit_unconditionally(setting_changes).await?;
    }
    arguments
        .output
        .print_value(&json!({"tenant": tenant, "deleted": timelines}), |_| {
            format!(
                "deleted {subject}. Any certificate of the tenant is valid until `certs revoke`"
            )
        })
}

fn confirm_deletion(subject: &str, tenant: TenantId) -> anyhow::Result<()> {
    ensure!(
        stdin().is_terminal(),
        "deleting {subject} cannot be undone: pass --yes, or --dry-run for a list"
    );
    eprint!("Deleting {subject} cannot be undone. Enter the tenant's id to confirm: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == tenant.to_string(), "nothing was deleted");
    Ok(())
}

async fn list_tenant_timelines(
    settings: &ClientSettings,
    tenant: TenantId,
) -> anyhow::Result<Vec<TimelineId>> {
    let (mut timelines, mut next_id) = (Vec::new(), Some(TimelineId::default()));
    while let Some(first_id) = next_id {
        let page = TimelinePage {
            tenant: Some(tenant),
            node: None,
            first_id,
            max_count: PAGE_TIMELINE_COUNT,
        };
        let specs;
        (specs, next_id) = read_listing(settings, Listing::Page(page))
            .await?
            .list_page(page);
        timelines.extend(specs.iter().map(|spec| spec.id));
    }
    Ok(timelines)
}
