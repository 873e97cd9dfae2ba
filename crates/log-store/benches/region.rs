//! Gives one store the load of a log node of the region, and reports its disk traffic and memory.
//!
//! `cargo bench -p walbroker-log-store --bench region -- --help` lists the parameters.

mod limited_disk;

use std::collections::VecDeque;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use hdrhistogram::Histogram;
use procfs::process::Process;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, Lsn, NodeId, TimelineId};
use walbroker_log_store::{LogStore, LogStoreSettings, OsFileSystem, Verification};

use self::limited_disk::LimitedDisk;

/// The count, the mean appends a second, the Zipf exponent and the segment size of each class.
const CLASSES: [(u32, f64, f64, u64); 3] = [
    (30_000, 0.8, 0.4, 16 << 20),
    (3_000, 18.0, 0.8, 512 << 10),
    (12, 1_800.0, 1.0, 16 << 20),
];
/// The size and the weight of each kind of record.
const RECORDS: [(u64, u32); 3] = [(160, 14), (700, 5), (4096, 1)];
const APPENDS_PER_BATCH: usize = 200;
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
const METADATA_BYTES: u64 = 110;
/// An active replica stores its metadata every 5 s.
const APPENDS_PER_METADATA: usize = 20;
/// The mean wait for a page server's checkpoint, and an upload.
const TRIM_DELAY: Duration = Duration::from_secs(20);
/// An offload takes the best of this many timelines.
const OFFLOAD_SAMPLE_COUNT: usize = 200;
/// A store that writes nothing for this long has finished its merges.
const MERGE_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A prime, so that a byte depends on its timeline and LSN.
const PATTERN_PERIOD: usize = 1_000_003;

#[derive(Parser)]
struct Arguments {
    /// The parent of the temporary data directory.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The timelines that get one record and their metadata before the load.
    #[arg(long, default_value_t = 634_000)]
    idle_timelines: u64,
    #[arg(long, default_value_t = 100)]
    seconds: u32,
    #[arg(long, default_value = "12GiB")]
    disk_budget: ByteSize,
    #[arg(long, default_value_t = FormatLevel::LATEST.0)]
    format_level: u32,
    /// Emulates a device of this many bytes a second, for a directory on tmpfs.
    #[arg(long)]
    disk_rate: Option<ByteSize>,
    /// The unused bandwidth that the emulated device saves for a burst, like a cloud volume.
    #[arg(long, default_value_t = 0)]
    disk_burst_ms: u64,

    /// Passed by cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

struct Timeline {
    id: TimelineId,
    segment_size: u64,
    start_lsn: Lsn,
    end_lsn: Lsn,
    /// When `start_lsn` takes effect.
    trim_time: Instant,
}

/// Two periods of the content of all timelines.
#[derive(Clone)]
struct Pattern(Bytes);

impl Pattern {
    /// `length` is at most the period.
    fn get_data(&self, timeline: TimelineId, lsn: Lsn, length: u64) -> Bytes {
        let offset = (timeline.low as u32 as usize + lsn.0 as usize) % PATTERN_PERIOD;
        self.0.slice(offset..offset + length as usize)
    }

    fn build_append(&self, timeline: TimelineId, lsn: Lsn, length: u64) -> WriteOperation {
        let data = self.get_data(timeline, lsn, length);
        WriteOperation::Append {
            timeline,
            lsn,
            data,
        }
    }

    fn build_metadata(&self, timeline: TimelineId) -> WriteOperation {
        let metadata = self.get_data(timeline, Lsn(0), METADATA_BYTES);
        WriteOperation::SetMetadata { timeline, metadata }
    }

    fn build_creation(&self, timeline: TimelineId, lsn: Lsn) -> [WriteOperation; 2] {
        [
            WriteOperation::Reset { timeline, lsn },
            self.build_metadata(timeline),
        ]
    }
}

fn open_store(arguments: &Arguments, directory: &Path) -> Result<LogStore> {
    let (mut store, recovery) = LogStore::open(LogStoreSettings {
        data_directory: directory.join("data"),
        runtime_directory: directory.join("runtime"),
        cluster: 1.into(),
        node: NodeId(1),
        disk_budget_bytes: arguments.disk_budget.0,
        records_log_end: false,
        file_system: match arguments.disk_rate {
            Some(rate) => Arc::new(LimitedDisk::new(
                rate.0,
                Duration::from_millis(arguments.disk_burst_ms),
            )),
            None => Arc::new(OsFileSystem),
        },
    })?;
    store.raise_format_level(FormatLevel(arguments.format_level));
    if recovery.verification != Verification::Verified {
        store.begin_generation(store.get_incarnation().generation.next(), Vec::new())?;
    }
    Ok(store)
}

fn wait_for_merges(store: &LogStore) {
    let mut previous_bytes = 0;
    while store.get_usage().written_bytes != previous_bytes {
        previous_bytes = store.get_usage().written_bytes;
        std::thread::sleep(MERGE_POLL_INTERVAL);
    }
}

fn measure_resident_bytes() -> Result<f64> {
    // SAFETY: the call only returns free memory to the kernel, as a node does every 10 s.
    unsafe { libc::malloc_trim(0) };
    Ok(1024.0 * Process::myself()?.status()?.rssanon.unwrap_or(0) as f64)
}

fn measure_cpu_seconds() -> Result<f64> {
    let stat = Process::myself()?.stat()?;
    Ok((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64)
}

/// Reads and trims a large and old incomplete segment, like a node's gradual offload.
fn offload_timeline(
    store: &mut LogStore,
    timelines: &mut [Timeline],
    random: &mut SmallRng,
) -> Result<()> {
    let now = Instant::now();
    let compute_benefit = |state: &Timeline| {
        (now - state.trim_time).as_secs() * (state.end_lsn - state.start_lsn).min(1 << 20)
    };
    let indexes = (0..OFFLOAD_SAMPLE_COUNT).map(|_| random.random_range(0..timelines.len()));
    let index = indexes.max_by_key(|&index| compute_benefit(&timelines[index]));
    let state = &mut timelines[index.expect("the sample is not empty")];
    if compute_benefit(state) > 0 {
        let (timeline, lsn) = (state.id, state.end_lsn);
        let reader = store.create_reader().without_read_ahead();
        reader.read_range(timeline, state.start_lsn..lsn)?;
        store.write_batch(vec![WriteOperation::Trim { timeline, lsn }])?;
        (state.start_lsn, state.trim_time) = (lsn, now);
    }
    Ok(())
}

/// Sends a third of the complete segments to `uploads`, and offloads above a quarter of the budget.
fn write_load(
    store: &mut LogStore,
    pattern: &Pattern,
    arguments: &Arguments,
    uploads: Sender<(TimelineId, Range<Lsn>)>,
) -> Result<()> {
    let mut random = SmallRng::seed_from_u64(1);
    let (mut timelines, mut weights) = (Vec::new(), Vec::new());
    for (count, rate, exponent, segment_size) in CLASSES {
        let shares = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
        let scale = f64::from(count) * rate / shares.clone().sum::<f64>();
        weights.extend(shares.map(|share| share * scale));
        timelines.extend((0..count).map(|_| {
            let lsn = Lsn(random.random_range(0..segment_size));
            let id = random.random::<u128>().into();
            Timeline {
                id,
                segment_size,
                start_lsn: lsn,
                end_lsn: lsn,
                trim_time: Instant::now(),
            }
        }));
    }
    let creations = timelines
        .iter()
        .flat_map(|timeline| pattern.build_creation(timeline.id, timeline.end_lsn));
    store.write_batch(Vec::from_iter(creations))?;
    let indexes = WeightedIndex::new(weights)?;
    let records = WeightedIndex::new(RECORDS.map(|(_, weight)| weight))?;
    let (mut trims, start_time) = (VecDeque::new(), Instant::now());
    let mut delays = Histogram::<u64>::new(2)?;
    let (mut due_time, duration) = (start_time, Duration::from_secs(arguments.seconds.into()));
    while due_time < start_time + duration {
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let (mut batch, mut segments, mut due_times) = (Vec::new(), Vec::new(), Vec::new());
        while due_time <= Instant::now() && batch.len() < 50 * APPENDS_PER_BATCH {
            due_times.push(due_time);
            due_time += BATCH_INTERVAL;
            for append_index in 0..APPENDS_PER_BATCH {
                let state = &mut timelines[random.sample(&indexes)];
                let (timeline, (length, _)) = (state.id, RECORDS[random.sample(&records)]);
                batch.push(pattern.build_append(timeline, state.end_lsn, length));
                state.end_lsn = state.end_lsn + length;
                let lsn = Lsn(state.end_lsn.0 - state.end_lsn.0 % state.segment_size);
                if lsn > state.start_lsn {
                    segments.push((timeline, std::mem::replace(&mut state.start_lsn, lsn)..lsn));
                    state.trim_time = due_time + TRIM_DELAY;
                    trims.push_back((state.trim_time, WriteOperation::Trim { timeline, lsn }));
                }
                if append_index % APPENDS_PER_METADATA == 0 {
                    batch.push(pattern.build_metadata(timeline));
                }
            }
        }
        while let Some((_, trim)) = trims.pop_front_if(|(time, _)| *time <= due_time) {
            batch.push(trim);
        }
        store.write_batch(batch)?;
        for time in due_times {
            delays.record(time.elapsed().as_micros() as u64)?;
        }
        for segment in segments.into_iter().filter(|_| random.random_ratio(1, 3)) {
            uploads.send(segment)?;
        }
        if store.get_usage().live_bytes > arguments.disk_budget.0 / 4 {
            offload_timeline(store, &mut timelines, &mut random)?;
        }
    }
    for (name, quantile) in [
        ("p50", 0.5),
        ("p90", 0.9),
        ("p99", 0.99),
        ("p999", 0.999),
        ("max", 1.0),
    ] {
        let delay_ms = delays.value_at_quantile(quantile) as f64 / 1e3;
        println!("commit_{name}_ms {delay_ms:.1}");
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let mut random = SmallRng::seed_from_u64(0);
    let mut period = vec![0; PATTERN_PERIOD];
    random.fill(&mut period[..]);
    let pattern = &Pattern(period.repeat(2).into());

    let mut store = open_store(arguments, directory.path())?;
    for start in (0..arguments.idle_timelines).step_by(1000) {
        let operations = (start..arguments.idle_timelines.min(start + 1000)).flat_map(|_| {
            let timeline = random.random::<u128>().into();
            let creation = pattern.build_creation(timeline, Lsn(0));
            creation
                .into_iter()
                .chain([pattern.build_append(timeline, Lsn(0), 160)])
        });
        store.write_batch(Vec::from_iter(operations))?;
    }
    drop(store);
    wait_for_merges(&open_store(arguments, directory.path())?);
    let empty_bytes = measure_resident_bytes()?;
    let mut store = open_store(arguments, directory.path())?;
    let idle_bytes = (measure_resident_bytes()? - empty_bytes) / arguments.idle_timelines as f64;
    println!("bytes_per_idle_timeline {idle_bytes:.0}");

    let (start_usage, start_io) = (store.get_usage(), Process::myself()?.io()?);
    let (start_cpu_seconds, start_time) = (measure_cpu_seconds()?, Instant::now());
    let (reader, (sender, uploads)) = (store.create_reader(), channel::<(_, Range<Lsn>)>());
    std::thread::scope(|scope| {
        let uploader = scope.spawn(move || {
            uploads.iter().try_for_each(|(timeline, range)| {
                let data = reader.read_range(timeline, range.clone())?;
                let lsns = (range.start.0..).step_by(PATTERN_PERIOD).map(Lsn);
                for (chunk, lsn) in data.chunks(PATTERN_PERIOD).zip(lsns) {
                    let expected = pattern.get_data(timeline, lsn, chunk.len() as u64);
                    ensure!(chunk == expected, "wrong bytes from lsn {lsn}");
                }
                Ok(())
            })
        });
        let result = write_load(&mut store, pattern, arguments, sender);
        uploader.join().expect("a read panicked").and(result)
    })?;
    let (usage, io) = (store.get_usage(), Process::myself()?.io()?);
    let seconds = start_time.elapsed().as_secs_f64();
    let appended_bytes = (usage.appended_bytes - start_usage.appended_bytes) as f64;
    for (name, byte_count) in [
        ("write_amplification", io.wchar - start_io.wchar),
        ("read_amplification", io.rchar - start_io.rchar),
        (
            "device_read_amplification",
            io.read_bytes - start_io.read_bytes,
        ),
    ] {
        println!("{name} {:.2}", byte_count as f64 / appended_bytes);
    }
    println!(
        "reads_per_s {:.0}",
        (io.syscr - start_io.syscr) as f64 / seconds
    );
    println!("mb_per_s {:.1}", appended_bytes / 1e6 / seconds);
    println!(
        "cores {:.3}",
        (measure_cpu_seconds()? - start_cpu_seconds) / seconds
    );
    println!("peak_disk_mib {}", usage.peak_bytes >> 20);
    println!(
        "peak_rss_mib {}",
        Process::myself()?.status()?.vmhwm.unwrap_or(0) >> 10
    );

    drop(store);
    let start_time = Instant::now();
    let _store = open_store(arguments, directory.path())?;
    println!("restart_ms {}", start_time.elapsed().as_millis());
    Ok(())
}
