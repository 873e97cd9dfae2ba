//! `timeline lsn`.

use std::time::SystemTime;

use anyhow::Context;
use chrono::{DateTime, FixedOffset};
use walbroker_core::Lsn;
use walbroker_service::ambiguity::parse_duration;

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
pub(super) fn parse_time(text: &str) -> anyhow::Result<SystemTime> {
    let Some(duration) = text.strip_suffix("ago") else {
        // The second format is PostgreSQL's, whose offset has no minutes.
        return Ok(text
            .parse::<DateTime<FixedOffset>>()
            .or_else(|_| DateTime::parse_from_str(text, "%F %T%.f%#z"))
            .context("expected RFC 3339 with an offset, or a duration and `ago`")?
            .into());
    };
    let time = SystemTime::now().checked_sub(parse_duration(duration)?);
    Ok(time.unwrap_or(SystemTime::UNIX_EPOCH))
}

pub(super) fn warn_of_inexact_lsn(lsn: Lsn) {
    eprintln!(
        "warning: the replicas lack the commit times of that moment: LSN {lsn} was committed by then, but later ones may have been too"
    );
}

pub(super) async fn print_lsn(arguments: Arguments) -> anyhow::Result<()> {
    let (target, time) = (&arguments.target, arguments.time);
    let answer = match arguments.gateways.connect_route(&target.client).await? {
        Route::Gateway(client) => client.find_lsn(target.timeline, time).await?,
        Route::Direct(client) => client.find_lsn(target.timeline, time).await?,
    };
    if !answer.is_exact {
        warn_of_inexact_lsn(answer.lsn);
    }
    target
        .output
        .print_value(&answer, |answer| answer.lsn.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_read_as_psql_and_date_print_it() {
        let expected = parse_time("2027-01-31T09:30:00.5Z").unwrap();
        for text in [
            "2027-01-31 09:30:00.5+00",
            "2027-01-31 04:30:00.5-05",
            "2027-01-31T15:00:00.5+0530",
            "2027-01-31 09:30:00.5 UTC",
        ] {
            assert_eq!(parse_time(text).unwrap(), expected, "{text}");
        }
        for text in ["2027-01-31 09:30:00", "5M ago", "1 30s ago"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
