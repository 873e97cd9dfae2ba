//! `timeline top`.

use std::time::Duration;

use anyhow::Context;
use bytesize::ByteSize;
use serde::Serialize;
use walbroker_client::{Client, ClientSettings};
use walbroker_proto::v1::{ListWorstTimelinesRequest, TenantProgress, TimelineProgress};

use crate::brokers::{BrokerAddresses, REBUILDING_WARNING};
use crate::output::{OutputArguments, format_count, format_optional, format_table};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A broker has write rates 2 s after the first call, unless it restarts.
const MAX_CALL_COUNT: usize = 20;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Group {
    Timeline,
    Tenant,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Metric {
    /// Untrimmed bytes on the replica that has the most
    Retained,
    /// Committed bytes that are not uploaded, including the incomplete segment
    UploadLag,
    /// Committed bytes that the page server has not reported as applied
    DeliveryLag,
    /// Committed bytes per second, measured over at least 2 s
    WriteRate,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Metric by which timelines are ranked
    #[arg(long, value_name = "METRIC", default_value = "retained")]
    by: Metric,
    /// What to rank; a tenant has the sums over its active timelines
    #[arg(long, default_value = "timeline")]
    group: Group,
    /// Number of timelines or tenants to list
    #[arg(long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=1000))]
    limit: u32,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct Ranking {
    /// The sum of the metric over all active timelines.
    total_bytes: u64,
    timeline_count: u64,
    /// The timelines that hibernate, and so are not ranked. Zero while a log node does not report.
    idle_count: u64,
    /// Includes the timelines without any report, unless they are known to be idle.
    incomplete_count: u64,
    stale_count: u64,
    is_rebuilding: bool,
    timelines: Vec<TimelineProgress>,
    /// Empty without `--group tenant`.
    tenants: Vec<TenantProgress>,
}

pub(super) async fn print_ranking(arguments: Arguments) -> anyhow::Result<()> {
    let (client, catalog_error) = Client::connect_for_diagnosis(&arguments.client).await?;
    if let Some(error) = catalog_error {
        eprintln!("warning: the catalog may be outdated: {error}");
    }
    let catalog = client.get_catalog_client().get_catalog();
    let request = ListWorstTimelinesRequest {
        cluster: catalog.get_cluster_id().to_string(),
        limit: arguments.limit,
        include_tenants: arguments.group == Group::Tenant,
        include_write_rates: arguments.by == Metric::WriteRate,
    };
    let mut call_count = 0;
    let scan = loop {
        let scan = (arguments.brokers)
            .query_brokers(
                client.get_transport(),
                async |mut broker| broker.list_worst_timelines(request.clone()).await,
                |scan| !scan.is_rebuilding,
            )
            .await?;
        call_count += 1;
        if scan.write_rate.is_some() == request.include_write_rates || call_count == MAX_CALL_COUNT
        {
            break scan;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    let worst = match arguments.by {
        Metric::Retained => scan.retained,
        Metric::UploadLag => scan.upload_lag,
        Metric::DeliveryLag => scan.delivery_lag,
        Metric::WriteRate => scan.write_rate,
    }
    .context("the broker has not returned this ranking, which needs version 0.6.0")?;
    let timeline_count = scan.timeline_count.max(catalog.get_timeline_count() as u64);
    let unreported_count = timeline_count - scan.timeline_count;
    let idle_count = if scan.has_all_log_nodes {
        unreported_count
    } else {
        0
    };
    let ranking = Ranking {
        total_bytes: worst.total_bytes,
        timeline_count,
        idle_count,
        incomplete_count: scan.incomplete_count + unreported_count - idle_count,
        stale_count: scan.stale_count,
        is_rebuilding: scan.is_rebuilding,
        timelines: worst.timelines,
        tenants: worst.tenants,
    };
    arguments
        .output
        .print_value(&ranking, |ranking| format_ranking(ranking, &arguments))
}

fn format_ranking(ranking: &Ranking, arguments: &Arguments) -> String {
    let Ranking {
        timeline_count,
        incomplete_count,
        stale_count,
        ..
    } = ranking;
    let (rate_header, unit) = match arguments.by {
        Metric::WriteRate => ("WRITE RATE\t", "/s"),
        _ => ("", ""),
    };
    let headers = format!("{rate_header}RETAINED\tUPLOAD LAG\tDELIVERY LAG");
    let mut lines = vec![
        match arguments.group {
            Group::Timeline => format_table(
                &format!("TIMELINE\t{headers}\tVIEW\tTENANT"),
                ranking.timelines.iter().map(format_timeline),
            ),
            Group::Tenant => format_table(
                &format!("TENANT\t{headers}\tACTIVE TIMELINES"),
                ranking.tenants.iter().map(format_tenant),
            ),
        },
        format!(
            "\ntotal: {}{unit} in {}",
            ByteSize(ranking.total_bytes),
            format_count(*timeline_count, "timeline")
        ),
    ];
    if ranking.idle_count > 0 {
        lines.push(format!(
            "idle, and not in the total: {}",
            ranking.idle_count
        ));
    }
    if incomplete_count + stale_count > 0 {
        lines.push(format!("warning: the view of {incomplete_count} timelines is incomplete, and that of {stale_count} is stale"));
    }
    if ranking.is_rebuilding {
        lines.push(format!("warning: {REBUILDING_WARNING}"));
    }
    lines.join("\n")
}

fn format_timeline(timeline: &TimelineProgress) -> String {
    let view = match (timeline.is_incomplete, timeline.is_stale) {
        (true, true) => "incomplete, stale",
        (true, false) => "incomplete",
        (false, true) => "stale",
        (false, false) => "current",
    };
    let lags = [
        timeline.retained_bytes,
        timeline.upload_lag_bytes,
        timeline.delivery_lag_bytes,
    ];
    let metrics = format_metrics(timeline.write_bytes_per_second, lags);
    let tenant = format_optional(timeline.tenant);
    format!("{}\t{metrics}\t{view}\t{tenant}", timeline.timeline)
}

fn format_tenant(tenant: &TenantProgress) -> String {
    let lags = [
        tenant.retained_bytes,
        tenant.upload_lag_bytes,
        tenant.delivery_lag_bytes,
    ];
    let metrics = format_metrics(tenant.write_bytes_per_second, lags);
    format!("{}\t{metrics}\t{}", tenant.tenant, tenant.timeline_count)
}

fn format_metrics(write_rate: Option<u64>, lags: [u64; 3]) -> String {
    let rate = write_rate.map(|rate| format!("{}/s", ByteSize(rate)));
    let lags = lags.map(|byte_count| ByteSize(byte_count).to_string());
    Vec::from_iter(rate.into_iter().chain(lags)).join("\t")
}
