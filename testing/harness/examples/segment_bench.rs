//! Compares both forms of a segment on the local S3 service, whose requests take 25 ms.
//!
//! `cargo run --release -p walbroker-harness --example segment_bench -- SEGMENT_FILE...`

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_remote_store::keys::format_segment_prefix;
use walbroker_remote_store::{EncodedSegment, RemoteStore};

const READ_BYTES: u64 = 1 << 20;
const PARALLEL_READ_COUNT: usize = 8;

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let files = std::env::args().skip(1).map(std::fs::read);
    let segments = (files.map(|file| file.map(Bytes::from))).collect::<Result<Vec<_>, _>>()?;
    let size = SegmentSize::try_from(segments.first().map_or(0, Bytes::len) as u64)?;
    let (log, count) = (segments.concat(), segments.len() as u32);
    let service = StoreService::start(StoreServiceSettings::new(std::env::temp_dir()))?;
    service.add_fault(FaultRule::new(StoreFault::Latency(Duration::from_millis(
        25,
    ))));
    let open_store = || RemoteStore::open(&service.get_store_settings("bench"));
    for (id, is_compressed) in (0_u128..6).zip([false, true].into_iter().cycle()) {
        let (timeline, store) = (TimelineId::from(id), open_store()?);
        let (mut encoding_time, mut upload_time) = (Duration::ZERO, Duration::ZERO);
        for (index, data) in (0..).map(SegmentIndex).zip(segments.iter().cloned()) {
            let start_time = Instant::now();
            let segment = match is_compressed {
                true => EncodedSegment::compress_log(data).await?,
                false => EncodedSegment::from_log(data)?,
            };
            encoding_time += start_time.elapsed();
            (store.upload_encoded_segment(timeline, index, segment)).await?;
            upload_time += start_time.elapsed();
        }
        let objects = store.list_objects(&format_segment_prefix(timeline)).await?;
        let stored_bytes: u64 = objects.iter().map(|object| object.byte_count).sum();
        let time_reads = async |store: &RemoteStore, offsets: Vec<u64>, length: u64| {
            let (start_time, log) = (Instant::now(), &log);
            let reads = stream::iter(offsets).map(async |offset| {
                let range = Lsn(offset)..Lsn(offset + length);
                let data = store.read_segment_range(timeline, size, range).await?;
                anyhow::ensure!(log[offset as usize..].starts_with(&data), "wrong bytes");
                Ok(())
            });
            (reads.buffered(PARALLEL_READ_COUNT).try_collect::<()>()).await?;
            anyhow::Ok(start_time.elapsed())
        };
        let (store, middle) = (open_store()?, size.to_bytes() / 2);
        let first_read_time = time_reads(&store, vec![middle], 1).await?;
        let next_read_time = time_reads(&store, vec![middle / 2], 1).await?;
        let length = READ_BYTES.min(size.to_bytes());
        let offsets = (0..log.len() as u64).step_by(length as usize).collect();
        let scan_time = time_reads(&open_store()?, offsets, length).await?;
        println!(
            "compressed {is_compressed:5}: ratio {:.2}, encoding {:.1?}, upload {:.1?}, first read {first_read_time:.0?}, next read {next_read_time:.0?}, scan {:.0} MB/s",
            log.len() as f64 / stored_bytes as f64,
            encoding_time / count,
            upload_time / count,
            log.len() as f64 / 1e6 / scan_time.as_secs_f64(),
        );
    }
    Ok(())
}
