//! `timeline expire`.

use bytesize::ByteSize;
use walbroker_client::ExpiryResult;
use walbroker_core::Lsn;

use super::TimelineArguments;
use crate::gateways::{GatewayAddresses, Route};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Expire the whole segments below this LSN, as far as the consumer, holds and branches permit
    #[arg(long, value_name = "LSN")]
    before_lsn: Lsn,
    /// Print what would expire, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

pub(super) async fn expire_log(arguments: Arguments) -> anyhow::Result<()> {
    let (timeline, lsn) = (arguments.target.timeline, arguments.before_lsn);
    let route = arguments.gateways.connect_route(&arguments.target.client);
    let result = match route.await? {
        Route::Gateway(client) if arguments.dry_run => client.preview_expiry(timeline, lsn).await,
        Route::Gateway(client) => client.expire_log(timeline, lsn).await,
        Route::Direct(client) if arguments.dry_run => client.preview_expiry(timeline, lsn).await,
        Route::Direct(client) => client.expire_log(timeline, lsn).await,
    };
    let format_result = |result: &ExpiryResult| {
        let size = ByteSize(result.archive_start_lsn - result.previous_lsn);
        let start_lsn = result.archive_start_lsn;
        let summary = if arguments.dry_run {
            format!("would expire {size}, and the first readable LSN would be {start_lsn}")
        } else {
            format!("expired {size}, and the first readable LSN is {start_lsn}")
        };
        match &result.limit {
            Some(limit) => format!("{summary}: {limit}"),
            None => summary,
        }
    };
    arguments.target.output.print_value(&result?, format_result)
}
