//! `timeline watch`.

use std::time::Duration;

use walbroker_client::progress::{Participant, ProgressClient};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::TimelineId;
use walbroker_core::progress::{NodeRole, Progress, Report};

use crate::brokers::BrokerAddresses;
use crate::output::{OutputArguments, format_role, list_positions};

const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Ids of the timelines
    #[arg(required = true)]
    timelines: Vec<TimelineId>,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    brokers: BrokerAddresses,
    #[command(flatten)]
    output: OutputArguments,
}

pub(super) async fn watch_timelines(arguments: Arguments) -> anyhow::Result<()> {
    let client = Client::connect_without_listing(&arguments.client).await?;
    let cluster = client.get_catalog_client().get_catalog().get_cluster_id();
    let participant = Participant {
        cluster,
        reporter: None,
    };
    let subscriber = ProgressClient::start(
        client.get_transport(),
        &arguments.brokers.brokers,
        participant,
    )?;
    for timeline in arguments.timelines {
        client.find_timeline(timeline).await?;
        subscriber.subscribe_timeline(timeline);
    }
    loop {
        match tokio::time::timeout(CONNECTION_CHECK_INTERVAL, subscriber.next_updates()).await {
            Ok(updates) => (updates.reports.iter())
                .try_for_each(|report| arguments.output.print_value(report, format_report))?,
            Err(_) => warn_if_disconnected(&subscriber),
        }
    }
}

/// Distinguishes an outage from idle timelines, which also print nothing.
fn warn_if_disconnected(subscriber: &ProgressClient) {
    let brokers = subscriber.get_broker_statuses();
    if !brokers.iter().any(|broker| broker.is_connected) {
        for broker in brokers {
            let cause = broker.last_error.as_deref().unwrap_or("connecting");
            eprintln!(
                "warning: the view is stale: broker {}: {cause}",
                broker.address
            );
        }
    }
}

fn format_report(report: &Report) -> String {
    let Progress {
        term,
        commit_lsn,
        page_durable_lsn,
        ..
    } = report.progress;
    let positions = match report.role {
        NodeRole::LogNode => list_positions(&report.progress)
            .map(|(name, lsn)| format!("{name}={lsn}"))
            .join(" "),
        NodeRole::PageServer => format!("applied={commit_lsn} page_durable={page_durable_lsn}"),
    };
    format!(
        "{} {} {}: term={term} {positions}",
        report.timeline,
        format_role(report.role),
        report.node
    )
}
