//! `walbroker retention`: the policies that expire log by age.

use std::time::Duration;

use anyhow::anyhow;
use bytesize::ByteSize;
use serde_json::json;
use walbroker_client::{ClientSettings, PolicyPreview, RetentionPolicy, RetentionScope};
use walbroker_service::ambiguity::parse_long_duration;

use crate::gateways::{GatewayAddresses, Route};
use crate::output::{OutputArguments, format_count};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Set how long log stays; what expires is deleted irreversibly
    Set(SetArguments),
    /// Remove a policy, so that the tenant's or the cluster's applies
    Clear(ChangeArguments),
    /// Show the policy that applies, and where it is set
    Show(ScopeArguments),
}

#[derive(clap::Args)]
pub(crate) struct ScopeArguments {
    /// `cluster`, `tenant:ID`, or the id of a timeline. The narrowest policy decides
    #[arg(value_parser = parse_scope)]
    scope: RetentionScope,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    gateways: GatewayAddresses,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(clap::Args)]
pub(crate) struct ChangeArguments {
    #[command(flatten)]
    target: ScopeArguments,
    /// Print what would expire at once, and change nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(clap::Args)]
pub(crate) struct SetArguments {
    /// Age from which segments expire, such as 7d, or `unlimited`
    #[arg(long, value_name = "DURATION", value_parser = parse_policy)]
    max_age: RetentionPolicy,
    #[command(flatten)]
    change: ChangeArguments,
}

fn parse_scope(text: &str) -> Result<RetentionScope, &'static str> {
    let scope = match text.strip_prefix("tenant:") {
        Some(tenant) => tenant.parse().ok().map(RetentionScope::Tenant),
        None if text == "cluster" => Some(RetentionScope::Cluster),
        None => text.trim().parse().ok().map(RetentionScope::Timeline),
    };
    scope.ok_or("expected `cluster`, `tenant:ID` or 32 hexadecimal digits. `walbroker postgres list --json` has a database's timeline")
}

fn parse_max_age(text: &str) -> anyhow::Result<Duration> {
    parse_long_duration(text)
        .map_err(|error| anyhow!("expected a duration such as 7d, or `unlimited`: {error}"))
}

/// Uses only units that [`parse_max_age`] accepts, and none of a varying length.
fn format_age(age: Duration) -> String {
    let seconds = age.as_secs();
    let units = [("d", 86_400), ("h", 3600), ("min", 60), ("s", 1)];
    let is_exact = |&(_, unit_seconds): &(_, u64)| seconds.is_multiple_of(unit_seconds);
    let (unit, unit_seconds) = units.into_iter().find(is_exact).expect("1 divides it");
    format!("{}{unit}", seconds / unit_seconds)
}

fn parse_policy(text: &str) -> anyhow::Result<RetentionPolicy> {
    let max_age = (text != "unlimited").then(|| parse_max_age(text));
    let to_seconds = |age: Duration| {
        age.as_secs()
            .saturating_add((age.subsec_nanos() > 0).into())
    };
    let max_age_seconds = max_age.transpose()?.map(to_seconds);
    Ok(RetentionPolicy { max_age_seconds })
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    let (arguments, policy) = match command {
        Command::Set(arguments) => (arguments.change, Some(arguments.max_age)),
        Command::Clear(arguments) => (arguments, None),
        Command::Show(target) => {
            return print_policy(&target.connect_route().await?, &target).await;
        }
    };
    let (target, scope) = (&arguments.target, arguments.target.scope);
    let route = target.connect_route().await?;
    if arguments.dry_run {
        let preview = match route {
            Route::Gateway(client) => client.preview_retention_policy(scope, policy).await?,
            Route::Direct(client) => client.preview_retention_policy(scope, policy).await?,
        };
        return target.output.print_value(&preview, format_preview);
    }
    match &route {
        Route::Gateway(client) => client.set_retention_policy(scope, policy).await?,
        Route::Direct(client) => client.set_retention_policy(scope, policy).await?,
    }
    print_policy(&route, target).await
}

impl ScopeArguments {
    async fn connect_route(&self) -> anyhow::Result<Route> {
        self.gateways.connect_route(&self.client).await
    }
}

fn format_preview(preview: &PolicyPreview) -> String {
    let timelines = format_count(preview.timeline_count, "timeline");
    let summary = format!(
        "would expire {} of {timelines}",
        ByteSize(preview.byte_count)
    );
    match preview.unchecked_timeline_count {
        0 => summary,
        count => format!(
            "{summary}, and could not check {}, because the store or a page server did not answer, or a replica is unverified",
            format_count(count, "timeline")
        ),
    }
}

async fn print_policy(route: &Route, target: &ScopeArguments) -> anyhow::Result<()> {
    let scope = target.scope;
    let policy = match route {
        Route::Gateway(client) => client.get_retention_policy(scope).await?,
        Route::Direct(client) => client.get_retention_policy(scope).await?,
    };
    let (source, policy) = policy.unzip();
    let policy = policy.unwrap_or_default();
    let limit = match policy.get_max_age() {
        Some(age) => format!("its log for {}", format_age(age)),
        None => "all its log".to_owned(),
    };
    let cause = source.map_or("default".to_owned(), |source| {
        format!("the policy of {source}")
    });
    let value =
        json!({"scope": scope, "max_age_seconds": policy.max_age_seconds, "source": source});
    target
        .output
        .print_value(&value, |_| format!("{scope} keeps {limit}, by {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ambiguous_max_age_is_refused() {
        for text in ["6m", "6M", "1y 6m", "1 30d"] {
            assert!(parse_policy(text).is_err(), "{text}");
        }
        for (text, seconds) in [("6min", 360), ("1month", 2_630_016), ("1500ms", 2)] {
            assert_eq!(parse_policy(text).unwrap().max_age_seconds, Some(seconds));
        }
    }

    #[test]
    fn printed_age_is_valid_input() {
        for text in ["35d", "25h", "6min", "61s"] {
            assert_eq!(format_age(parse_max_age(text).unwrap()), text);
        }
    }
}
