//! `timeline top`.

use bytesize::ByteSize;
use serde::Serialize;
use walbroker_client::{Client, ClientSettings};
use walbroker_proto::v1::{ListWorstTimelinesRequest, TimelineProgress};

use crate::brokers::{BrokerAddresses, REBUILDING_WARNING};
use crate::output::{OutputArguments, format_count, format_table};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Metric {
    /// Untrimmed bytes on the replica that has the most
    Retained,
    /// Committed bytes that are not uploaded, including the incomplete segment
    UploadLag,
    /// Committed bytes that the page server has not reported as applied
    DeliveryLag,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Metric by which timelines are ranked
    #[arg(long, value_name = "METRIC", default_value = "retained")]
    by: Metric,
    /// Number of timelines to list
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
    };
    let scan = (arguments.brokers)
        .query_brokers(
            client.get_transport(),
            async |mut broker| broker.list_worst_timelines(request.clone()).await,
            |scan| !scan.is_rebuilding,
        )
        .await?;
    let worst = match arguments.by {
        Metric::Retained => scan.retained,
        Metric::UploadLag => scan.upload_lag,
        Metric::DeliveryLag => scan.delivery_lag,
    }
    .unwrap_or_default();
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
    };
    arguments.output.print_value(&ranking, format_ranking)
}

fn format_ranking(ranking: &Ranking) -> String {
    let Ranking {
        timeline_count,
        incomplete_count,
        stale_count,
        ..
    } = ranking;
    let rows = ranking.timelines.iter().map(format_row);
    let mut lines = vec![
        format_table("TIMELINE\tRETAINED\tUPLOAD LAG\tDELIVERY LAG\tVIEW", rows),
        format!(
            "\ntotal: {} in {}",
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

fn format_row(timeline: &TimelineProgress) -> String {
    let view = match (timeline.is_incomplete, timeline.is_stale) {
        (true, true) => "incomplete, stale",
        (true, false) => "incomplete",
        (false, true) => "stale",
        (false, false) => "current",
    };
    let [retained, upload_lag, delivery_lag] = [
        timeline.retained_bytes,
        timeline.upload_lag_bytes,
        timeline.delivery_lag_bytes,
    ]
    .map(ByteSize);
    format!(
        "{}\t{retained}\t{upload_lag}\t{delivery_lag}\t{view}",
        timeline.timeline
    )
}
