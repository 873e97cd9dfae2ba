//! `timeline append` and `timeline read`.

use std::ffi::OsString;
use std::io::Cursor;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use serde_json::json;
use tokio::io::{AsyncRead, AsyncReadExt};
use walbroker_client::{Client, ClientError, GatewayClient, ReplicaError, TimelineWriter};
use walbroker_core::Lsn;

use super::TimelineArguments;
use super::diagnosis::inspect_timeline;
use crate::brokers::BrokerAddresses;
use crate::gateways::GatewayAddresses;
use crate::health::format_findings;
use crate::output::{format_count, write_output};

const INPUT_BUFFER_BYTES: usize = 1 << 20;
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_millis(700);

/// Consecutive parts of a log, each with its LSN.
type Chunks = BoxStream<'static, Result<(Lsn, Bytes), ClientError>>;

#[derive(clap::Args)]
pub(crate) struct AppendArguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// The bytes to append. Without it, or with -, standard input is committed as it arrives
    data: Option<OsString>,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

#[derive(clap::Args)]
pub(crate) struct ReadArguments {
    #[command(flatten)]
    target: TimelineArguments,
    /// LSN of the first byte [default: the first that has not expired]
    #[arg(long, value_name = "LSN")]
    start_lsn: Option<Lsn>,
    /// LSN after the last byte, which has until --timeout to commit [default: the end of the committed log]
    #[arg(long, value_name = "LSN")]
    end_lsn: Option<Lsn>,
    /// Keep printing bytes as they commit, until the timeline is sealed
    #[arg(long, conflicts_with = "end_lsn")]
    follow: bool,
    #[command(flatten)]
    gateways: GatewayAddresses,
}

/// Returns a reader of `data`, or of standard input if it is absent or `-`.
pub(in crate::commands) fn open_input(data: Option<OsString>) -> Box<dyn AsyncRead + Unpin> {
    match data.filter(|data| data != "-") {
        Some(data) => Box::new(Cursor::new(data.into_encoded_bytes())),
        None => Box::new(tokio::io::stdin()),
    }
}

pub(super) async fn append_data(arguments: AppendArguments) -> anyhow::Result<()> {
    append_input(
        arguments.target,
        &arguments.gateways,
        open_input(arguments.data),
    )
    .await
}

/// Appends all of `input`, and prints the committed range.
pub(in crate::commands) async fn append_input(
    target: TimelineArguments,
    gateways: &GatewayAddresses,
    input: impl AsyncRead + Unpin,
) -> anyhow::Result<()> {
    if let Some(client) = gateways.create_client(&target.client)? {
        let opening = client.open_writer(target.timeline);
        return append_to_timeline(opening, client.clone().close(), &target, input).await;
    }
    let client = Client::connect_to_timeline(&target.client, target.timeline).await?;
    ensure!(
        !client.find_timeline(target.timeline).await?.is_postgres(),
        "timeline {} holds PostgreSQL's WAL, which only `walbroker postgres ingest` may write",
        target.timeline
    );
    let opening = client.open_writer(target.timeline);
    let result = append_to_timeline(opening, client.clone().close(), &target, input).await;
    let cause = (result.as_ref().err()).and_then(|error| error.downcast_ref());
    if cause.is_some_and(ClientError::is_transient)
        && let Ok(spec) = client.find_timeline(target.timeline).await
    {
        let brokers = BrokerAddresses {
            brokers: Vec::new(),
        };
        let diagnosis = inspect_timeline(&client, &spec, &brokers, DIAGNOSIS_TIMEOUT).await;
        for line in format_findings(&diagnosis.health.diagnosis.findings) {
            eprintln!("{line}");
        }
    }
    result
}

async fn append_to_timeline(
    opening: impl Future<Output = Result<TimelineWriter, ClientError>>,
    closing: impl Future<Output = ()>,
    target: &TimelineArguments,
    input: impl AsyncRead + Unpin,
) -> anyhow::Result<()> {
    let writer = opening.await?;
    let start_lsn = writer.get_commit_lsn();
    let result = copy_input(input, &writer).await;
    let (term, end_lsn) = (writer.get_term(), writer.get_commit_lsn());
    closing.await;
    let summary = format!(
        "{} at LSN {start_lsn}..{end_lsn}",
        format_count(end_lsn - start_lsn, "byte")
    );
    result.with_context(|| format!("the append failed after committing {summary}"))?;
    let value = json!({"timeline": target.timeline, "term": term, "start_lsn": start_lsn, "end_lsn": end_lsn});
    target
        .output
        .print_value(&value, |_| format!("committed {summary} in term {term}"))
}

async fn copy_input(
    mut input: impl AsyncRead + Unpin,
    writer: &TimelineWriter,
) -> anyhow::Result<()> {
    let (mut buffer, mut end_lsn) = (BytesMut::new(), writer.get_commit_lsn());
    loop {
        if buffer.capacity() == 0 {
            buffer.reserve(INPUT_BUFFER_BYTES);
        }
        if input
            .read_buf(&mut buffer)
            .await
            .context("cannot read the input")?
            == 0
        {
            writer.wait_for_commit(end_lsn).await?;
            return Ok(());
        }
        end_lsn = writer.submit_data(buffer.split()).await?;
    }
}

pub(super) async fn read_data(arguments: ReadArguments) -> anyhow::Result<()> {
    let mut chunks = match arguments.gateways.create_client(&arguments.target.client)? {
        Some(client) => start_gateway_read(&client, &arguments).await?,
        None => start_direct_read(&arguments).await?,
    };
    let explain_error = |error| explain_uncommitted_end(error, arguments.end_lsn);
    while let Some((lsn, mut chunk)) = chunks.try_next().await.map_err(explain_error)? {
        if arguments.target.output.json {
            let value = json!({"lsn": lsn, "data_base64": BASE64_STANDARD.encode(&chunk)});
            chunk = format!("{value}\n").into();
        }
        // A slow reader of standard output must not stall the sessions with the log nodes.
        tokio::task::spawn_blocking(move || write_output(&chunk)).await??;
    }
    Ok(())
}

/// Says so if a read has timed out only because the log has not reached `end_lsn`.
fn explain_uncommitted_end(error: ClientError, end_lsn: Option<Lsn>) -> anyhow::Error {
    let (
        ClientError::Unreadable {
            timeout, causes, ..
        },
        Some(end_lsn),
    ) = (&error, end_lsn)
    else {
        return error.into();
    };
    let commit_lsns = Vec::from_iter(causes.0.values().filter_map(|cause| match cause {
        ReplicaError::Uncommitted { commit_lsn } => Some(commit_lsn),
        _ => None,
    }));
    match commit_lsns.iter().max() {
        Some(commit_lsn) if commit_lsns.len() >= 2 => anyhow!(
            "end_lsn {end_lsn} is above the end of the committed log, which is still {commit_lsn} after {timeout:?}"
        ),
        _ => error.into(),
    }
}

async fn start_gateway_read(
    client: &GatewayClient,
    arguments: &ReadArguments,
) -> anyhow::Result<Chunks> {
    let timeline = arguments.target.timeline;
    if !arguments.follow {
        return Ok(client.stream_range(timeline, arguments.start_lsn, arguments.end_lsn));
    }
    let start_lsn = match arguments.start_lsn {
        Some(lsn) => lsn,
        None => Lsn(client.describe_timeline(timeline).await?.archive_start_lsn),
    };
    Ok(client.follow_timeline(timeline, Some(start_lsn)))
}

async fn start_direct_read(arguments: &ReadArguments) -> anyhow::Result<Chunks> {
    let timeline = arguments.target.timeline;
    let client = Client::connect_to_timeline(&arguments.target.client, timeline).await?;
    let reader = client.get_reader();
    let mut lsn = arguments
        .start_lsn
        .unwrap_or(client.get_archive_start_lsn(timeline).await?);
    let chunks = if arguments.follow {
        reader.follow_timeline(timeline, lsn)
    } else {
        let (end_lsn, explanation) = match arguments.end_lsn {
            Some(end_lsn) => (end_lsn, ""),
            None => (
                reader.get_commit_lsn(timeline).await?,
                ", the end of the committed log",
            ),
        };
        ensure!(
            lsn <= end_lsn,
            "start_lsn {lsn} is above end_lsn {end_lsn}{explanation}"
        );
        reader.stream_range(timeline, lsn..end_lsn)
    };
    let add_lsn = move |chunk: Bytes| {
        let end_lsn = lsn + chunk.len() as u64;
        (std::mem::replace(&mut lsn, end_lsn), chunk)
    };
    Ok(chunks.map_ok(add_lsn).boxed())
}
