//! `walbroker page`: reads and writes pages.

use std::ffi::OsString;

use anyhow::bail;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::json;
use tokio::io::AsyncReadExt;
use walbroker_client::Client;
use walbroker_core::Lsn;
use walbroker_page_core::{PAGE_SIZE, Record};
use walbroker_proto::Identity;

use super::timeline::{TimelineArguments, append_input, open_input};
use crate::gateways::GatewayAddresses;
use crate::output::write_output;

const BYTES_PER_ROW: usize = 16;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Print an 8 KiB page from the timeline's page server
    Get(GetArguments),
    /// Append a record that overwrites part of a page; this fences the timeline's current writer
    Write(WriteArguments),
}

#[derive(clap::Args)]
pub(crate) struct GetArguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Number of the page
    page: u32,
    /// Wait until the page server has applied this LSN [default: the end of the committed log]
    #[arg(long, value_name = "LSN")]
    min_lsn: Option<Lsn>,
    /// Print the page as it was at this LSN
    #[arg(long, value_name = "LSN", conflicts_with = "min_lsn")]
    lsn: Option<Lsn>,
    /// Print the page's bytes instead of a hexadecimal dump
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

#[derive(clap::Args)]
pub(crate) struct WriteArguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// Number of the page
    page: u32,
    /// The bytes to write. Without it, or with -, they come from standard input
    data: Option<OsString>,
    /// Offset of the first byte in the page
    #[arg(long, default_value_t = 0)]
    offset: u16,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Get(arguments) => print_page(arguments).await,
        Command::Write(arguments) => write_page(arguments).await,
    }
}

async fn print_page(arguments: GetArguments) -> anyhow::Result<()> {
    let TimelineArguments {
        timeline,
        client: settings,
        output,
    } = arguments.target;
    let client = Client::connect_to_timeline(&settings, timeline).await?;
    let identity = client.get_transport().get_own_identity();
    let min_lsn = match arguments.lsn.or(arguments.min_lsn) {
        Some(lsn) => lsn,
        None if matches!(identity, Identity::Reader(_)) => bail!(
            "the certificate of {identity} may not ask the log nodes for the end of the log: pass --min-lsn"
        ),
        None => client.get_reader().get_commit_lsn(timeline).await?,
    };
    let reader = client.create_page_reader();
    let page = match arguments.lsn {
        Some(lsn) => {
            (reader.get_past_page(timeline, arguments.page, lsn, settings.timeout)).await?
        }
        None => (reader.get_page(timeline, arguments.page, min_lsn, settings.timeout)).await?,
    };
    if arguments.raw {
        return write_output(&page.data);
    }
    let value = json!({
        "timeline": timeline,
        "page": arguments.page,
        "lsn": page.lsn,
        "page_durable_lsn": page.page_durable_lsn,
        "data_base64": BASE64_STANDARD.encode(&page.data),
    });
    output.print_value(&value, |_| {
        let heading = format!("page {} at LSN {}", arguments.page, page.lsn);
        match format_rows(&page.data).as_str() {
            "" => format!("{heading} has only zeros"),
            rows => format!("{heading}, without rows of zeros:{rows}"),
        }
    })
}

fn format_rows(data: &[u8]) -> String {
    let format_row = |(index, row): (usize, &[u8])| {
        let digits: String = row.iter().map(|byte| format!("{byte:02x} ")).collect();
        let text: String = row
            .iter()
            .map(|&byte| {
                if matches!(byte, b' '..=b'~') {
                    byte.into()
                } else {
                    '.'
                }
            })
            .collect();
        format!("\n{:04x}  {digits} {text}", index * BYTES_PER_ROW)
    };
    let rows = data.chunks(BYTES_PER_ROW).enumerate();
    rows.filter(|(_, row)| row.iter().any(|&byte| byte != 0))
        .map(format_row)
        .collect()
}

async fn write_page(arguments: WriteArguments) -> anyhow::Result<()> {
    let (mut data, mut record) = (Vec::new(), Vec::new());
    open_input(arguments.data)
        .take(PAGE_SIZE as u64 + 1)
        .read_to_end(&mut data)
        .await?;
    anyhow::ensure!(
        data.len() <= PAGE_SIZE,
        "the data exceeds the page size of {PAGE_SIZE}"
    );
    Record::Update {
        page_number: arguments.page,
        offset: arguments.offset,
        data: &data,
    }
    .encode_into(&mut record)?;
    append_input(arguments.target, &arguments.gateways, record.as_slice()).await
}
