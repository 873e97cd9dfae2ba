//! `timeline lsn`.

use std::time::SystemTime;

use anyhow::Context;

use super::TimelineArguments;
use crate::gateways::{GatewayAddresses, Route};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// A time with its offset, such as 2027-01-31T09:30:00Z, or a duration and `ago`, such as '5min ago'
    #[arg(long, value_parser = parse_time)]
    time: SystemTime,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

/// A time without an offset is refused, because a wrong guess of its zone would be hours off.
fn parse_time(text: &str) -> anyhow::Result<SystemTime> {
    let Some(duration) = text.strip_suffix("ago") else {
        return Ok(chrono::DateTime::parse_from_rfc3339(text)
            .context("expected RFC 3339 with an offset, or a duration and `ago`")?
            .into());
    };
    let time = SystemTime::now().checked_sub(humantime::parse_duration(duration)?);
    Ok(time.unwrap_or(SystemTime::UNIX_EPOCH))
}

pub(super) async fn print_lsn(arguments: Arguments) -> anyhow::Result<()> {
    let (target, time) = (&arguments.target, arguments.time);
    let answer = match arguments.gateways.connect_route(&target.client).await? {
        Route::Gateway(client) => client.find_lsn(target.timeline, time).await?,
        Route::Direct(client) => client.find_lsn(target.timeline, time).await?,
    };
    if !answer.is_exact {
        eprintln!(
            "warning: the replicas lack the commit times of that moment: this LSN was committed by then, but later ones may have been too"
        );
    }
    target
        .output
        .print_value(&answer, |answer| answer.lsn.to_string())
}
