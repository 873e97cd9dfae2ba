//! `timeline branch`.

use std::time::SystemTime;

use anyhow::Context;
use serde_json::json;
use walbroker_catalog::ConsumerSpec;
use walbroker_client::{BranchRequest, ClientSettings, ForkPoint};
use walbroker_core::{Lsn, NodeId, TimelineId};

use super::catalog::generate_timeline_id;
use super::time::{parse_time, warn_of_inexact_lsn};
use crate::gateways::{GatewayAddresses, Route};
use crate::output::OutputArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Id of the timeline to branch: 32 hexadecimal digits
    parent: TimelineId,
    /// The branch inherits the log below this LSN [default: the end of the committed log]
    #[arg(long, value_name = "LSN")]
    lsn: Option<Lsn>,
    /// Fork where the log ended at this time, such as 2027-01-31T09:30:00Z or '5min ago'
    #[arg(long, value_parser = parse_time, conflicts_with = "lsn")]
    time: Option<SystemTime>,
    /// Id of the branch. With it, the command may be repeated [default: random]
    #[arg(long)]
    id: Option<TimelineId>,
    /// Node id of a program that consumes the branch's log [default: no consumer]
    #[arg(long, value_name = "ID", value_parser = ConsumerSpec::parse_external_id)]
    external_consumer: Option<NodeId>,
    /// Give the branch its parent's page server and pages
    #[arg(long, conflicts_with = "external_consumer")]
    pages: bool,
    #[command(flatten)]
    client: ClientSettings,
    #[command(flatten)]
    gateways: GatewayAddresses,
    #[command(flatten)]
    output: OutputArguments,
}

pub(super) async fn create_branch(arguments: Arguments) -> anyhow::Result<()> {
    let (timeline, parent) = (
        arguments.id.unwrap_or_else(generate_timeline_id),
        arguments.parent,
    );
    let point = arguments.lsn.map(ForkPoint::Lsn);
    let point = point.or(arguments.time.map(ForkPoint::Time));
    let consumer = arguments.external_consumer.map(ConsumerSpec::External);
    let request = BranchRequest {
        timeline,
        parent,
        point: point.unwrap_or(ForkPoint::End),
        consumer: consumer.or((!arguments.pages).then_some(ConsumerSpec::NONE)),
    };
    let result = match arguments.gateways.connect_route(&arguments.client).await? {
        Route::Gateway(client) => client.create_branch(request).await,
        Route::Direct(client) => client.create_branch(request).await,
    };
    let branch = match result {
        Err(error) if error.is_transient() => Err(error).with_context(|| {
            format!("the branch may or may not exist: repeat the command with --id {timeline}")
        })?,
        result => result?,
    };
    if !branch.is_exact {
        warn_of_inexact_lsn(branch.fork_lsn);
    }
    let summary = json!({
        "id": timeline,
        "parent": parent,
        "fork_lsn": branch.fork_lsn,
        "is_exact": branch.is_exact,
    });
    arguments
        .output
        .print_value(&summary, |_| timeline.to_string())
}
