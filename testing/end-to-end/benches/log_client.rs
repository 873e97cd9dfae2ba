//! The cost of the log codec, the writers and the reader, against three log node processes.
//!
//! `cargo bench -p walbroker-end-to-end --bench log_client -- [--tls]`

mod log_cluster;

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use clap::Parser;
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use rustix::time::{ClockId, clock_gettime};
use walbroker_catalog::{ConsumerSpec, TimelineRequest, TimelineSpec};
use walbroker_client::{Client, ClientSettings, WriterOptions};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::protocol::{Append, Request, RequestBody};
use walbroker_core::{Lsn, MembershipVersion, NodeId, Term, TimelineId};
use walbroker_proto::log::BatchItem;

use crate::log_cluster::start_log_cluster;

const TIMELINE_COUNT: usize = 10_000;
const RECORD_BYTES: usize = 100;

#[derive(Parser)]
struct Arguments {
    /// Use mutual TLS
    #[arg(long)]
    tls: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return Ok(());
    }
    let directory = tempfile::tempdir()?;
    let cluster = start_log_cluster(directory.path(), arguments.tls, &[]).await?;
    let client = cluster
        .connect_administrator(ClientSettings::DEFAULT_TIMEOUT)
        .await?;
    let create_request = |_| TimelineRequest {
        consumer: Some(ConsumerSpec::External(NodeId(5000))),
        ..TimelineRequest::new(rand::random::<u128>().into())
    };
    let requests: Vec<_> = (0..=TIMELINE_COUNT).map(create_request).collect();
    let specs = client
        .get_catalog_client()
        .create_timelines(&requests)
        .await?;

    println!("operation\tper second\tclient CPU µs each");
    measure_codec(&specs[..100]).await?;
    measure_one_timeline(&client, specs[0].id).await?;
    measure_many_timelines(&client, &specs[1..]).await
}

async fn measure_operations(
    name: &str,
    count: usize,
    operations: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time()?);
    operations.await?;
    let rate = count as f64 / start_time.elapsed().as_secs_f64();
    let cpu_micros = (get_cpu_time()? - start_cpu_time).as_secs_f64() * 1e6 / count as f64;
    println!("{name}\t{rate:.0}\t{cpu_micros:.2}");
    Ok(())
}

fn generate_data(byte_count: usize) -> Bytes {
    rand::random_iter().take(byte_count).collect()
}

async fn measure_codec(specs: &[TimelineSpec]) -> anyhow::Result<()> {
    let (lsn, data) = (Lsn(1 << 30), generate_data(RECORD_BYTES));
    let body = RequestBody::Append(Append {
        membership_version: MembershipVersion(1),
        term: Term(1),
        lsn,
        commit_lsn: lsn,
        data,
    });
    let batch_count = 20_000;
    measure_operations(
        "append encoded and decoded",
        batch_count * specs.len(),
        async {
            for _ in 0..batch_count {
                let requests = specs.iter().map(|spec| Request {
                    timeline: spec.id,
                    body: body.clone(),
                });
                let encoded = Bytes::from(Request::encode_batch(requests).encode_to_vec());
                black_box(Request::decode_batch(Message::decode(encoded)?)?);
            }
            Ok(())
        },
    )
    .await
}

async fn measure_one_timeline(client: &Client, timeline: TimelineId) -> anyhow::Result<()> {
    let writer = client.open_writer(timeline).await?;
    let (record, record_count) = (generate_data(RECORD_BYTES), 2000);
    measure_operations("sequential append", record_count, async {
        for _ in 0..record_count {
            writer.append(record.clone()).await?;
        }
        Ok(())
    })
    .await?;

    let (chunk, chunk_count) = (generate_data(1 << 20), 256);
    let range = writer.get_commit_lsn()..writer.get_commit_lsn() + (chunk_count << 20) as u64;
    measure_operations("MiB written", chunk_count, async {
        for _ in 0..chunk_count {
            writer.submit_data(chunk.clone()).await?;
        }
        writer.wait_for_commit(range.end).await?;
        Ok(())
    })
    .await?;
    measure_operations("MiB read", chunk_count, async {
        let chunks = client.get_reader().stream_range(timeline, range);
        ensure!(
            chunks
                .try_all(|data| std::future::ready(data == chunk))
                .await?
        );
        Ok(())
    })
    .await
}

async fn measure_many_timelines(client: &Client, specs: &[TimelineSpec]) -> anyhow::Result<()> {
    let mut writer = client.create_batch_writer(WriterOptions::default());
    specs
        .iter()
        .try_for_each(|spec| writer.open_timeline(spec.id))?;
    let (record, round_count) = (generate_data(RECORD_BYTES), 50);
    let end_lsn = Lsn((round_count * RECORD_BYTES) as u64);
    // Each timeline has one append in flight, which also carries the previous commit LSN.
    measure_operations("batched append", round_count * specs.len(), async {
        let mut finished_count = 0;
        while finished_count < specs.len() {
            for (timeline, event) in writer.next_events().await {
                match event {
                    WriterEvent::Committed { commit_lsn, .. } if commit_lsn == end_lsn => {
                        finished_count += 1
                    }
                    WriterEvent::Opened { .. } | WriterEvent::Committed { .. } => {
                        _ = writer.append_data(timeline, record.clone())?
                    }
                    event => bail!("timeline {timeline}: {event:?}"),
                }
            }
        }
        Ok(())
    })
    .await?;
    writer.close().await;

    measure_operations("replica state", 3 * specs.len(), async {
        let mut answers = client.get_reader().get_replica_states(specs.to_vec());
        while let Some((_, states)) = answers.next().await {
            states
                .into_iter()
                .try_for_each(|(_, state)| state.map(drop))?;
        }
        Ok(())
    })
    .await
}
