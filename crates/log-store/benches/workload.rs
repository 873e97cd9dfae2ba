//! Appends to one or more stores, restarts one, and reads and verifies its most recent appends.
//!
//! `cargo bench -p walbroker-log-store --bench workload -- --help` lists the parameters.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use bytesize::ByteSize;
use clap::Parser;
use hdrhistogram::Histogram;
use procfs::process::Process;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use walbroker_core::storage::WriteOperation;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_log_store::{
    FileSystem, LogReader, LogStore, LogStoreSettings, OsFileSystem, Verification,
};

/// A prime, so that the content of an append depends on its timeline and LSN.
const PATTERN_PERIOD: u64 = 1_000_003;
const MIB: f64 = 1_048_576.0;

#[derive(Parser)]
struct Arguments {
    /// The parent of the temporary data directories.
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    /// The number of stores, each with its own writer thread.
    #[arg(long, default_value_t = 1)]
    stores: u32,
    #[arg(long, default_value_t = 6667)]
    timelines: usize,
    /// The fraction of appends that follows a Zipf distribution instead of a uniform one.
    #[arg(long, default_value_t = 0.33)]
    skewed_fraction: f64,
    /// The number of appends to each store.
    #[arg(long, default_value_t = 3_000_000)]
    appends: u64,
    #[arg(long, default_value = "200B")]
    append_size: ByteSize,
    /// The minimum number of appends in a batch.
    #[arg(long, default_value_t = 1024)]
    batch_size: u64,
    /// Open-loop appends a second to each store. Without it, batches follow each other at once.
    #[arg(long)]
    rate: Option<f64>,
    /// A timeline that completes a segment is trimmed to the start of that segment.
    #[arg(long, default_value = "16MiB")]
    segment_size: ByteSize,
    /// The number of most recent appends to read back.
    #[arg(long, default_value_t = 600_000)]
    reads: u64,
    #[arg(long, default_value = "64GiB")]
    disk_budget: ByteSize,

    /// Passed by cargo.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Default)]
struct Timeline {
    id: TimelineId,
    start_lsn: Lsn,
    read_lsn: Lsn,
    end_lsn: Lsn,
}

struct Workload<'a> {
    arguments: &'a Arguments,
    pattern: Bytes,
    random: SmallRng,
    timelines: Vec<Timeline>,
    /// In microseconds, from when a batch was due.
    latencies: Histogram<u64>,
}

impl<'a> Workload<'a> {
    fn new(arguments: &'a Arguments, node: NodeId) -> Result<Self> {
        let mut random = SmallRng::seed_from_u64(node.0.into());
        let mut pattern = vec![0; (PATTERN_PERIOD + arguments.append_size.0) as usize];
        random.fill(&mut pattern[..]);
        let timelines = (0..arguments.timelines)
            .map(|_| Timeline {
                id: random.random::<u128>().into(),
                ..Timeline::default()
            })
            .collect();
        Ok(Self {
            arguments,
            pattern: pattern.into(),
            random,
            timelines,
            latencies: Histogram::new(2)?,
        })
    }

    fn get_data(&self, timeline: TimelineId, lsn: Lsn) -> Bytes {
        let offset = (timeline.low.wrapping_add(lsn.0) % PATTERN_PERIOD) as usize;
        self.pattern
            .slice(offset..offset + self.arguments.append_size.0 as usize)
    }

    fn generate_append(&mut self, append_index: u64, batch: &mut Vec<WriteOperation>) {
        let Arguments {
            timelines,
            append_size,
            segment_size,
            ..
        } = *self.arguments;
        let index = match self.random.random_bool(self.arguments.skewed_fraction) {
            true => (timelines as f64).powf(self.random.random()) as usize - 1,
            false => self.random.random_range(0..timelines),
        };
        let Timeline {
            id: timeline,
            end_lsn: lsn,
            ..
        } = self.timelines[index];
        batch.push(WriteOperation::Append {
            timeline,
            lsn,
            data: self.get_data(timeline, lsn),
        });
        let state = &mut self.timelines[index];
        state.end_lsn = lsn + append_size.0;
        if state.end_lsn - state.start_lsn >= 2 * segment_size.0 {
            state.start_lsn = state.start_lsn + segment_size.0.next_multiple_of(append_size.0);
            batch.push(WriteOperation::Trim {
                timeline,
                lsn: state.start_lsn,
            });
        }
        if append_index + self.arguments.reads < self.arguments.appends {
            state.read_lsn = state.end_lsn;
        }
    }

    fn write_appends(&mut self, store: &mut LogStore) -> Result<()> {
        let resets = self.timelines.iter().map(|timeline| WriteOperation::Reset {
            timeline: timeline.id,
            lsn: Lsn(0),
        });
        store.write_batch(Vec::from_iter(resets))?;
        let start_time = Instant::now();
        let mut append_count = 0;
        while append_count < self.arguments.appends {
            let mut end_count = append_count + self.arguments.batch_size;
            let due_time = self.arguments.rate.map(|rate| {
                let due_time = start_time + Duration::from_secs_f64(end_count as f64 / rate);
                std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
                end_count = end_count.max((start_time.elapsed().as_secs_f64() * rate) as u64);
                due_time
            });
            let mut batch = Vec::with_capacity((end_count - append_count) as usize);
            (append_count..end_count).for_each(|index| self.generate_append(index, &mut batch));
            let due_time = due_time.unwrap_or_else(Instant::now);
            store.write_batch(batch)?;
            self.latencies.record_n(
                due_time.elapsed().as_micros() as u64,
                end_count - append_count,
            )?;
            append_count = end_count;
        }
        Ok(())
    }

    fn verify_reads(&self, reader: &LogReader) -> Result<u64> {
        let mut byte_count = 0;
        for timeline in &self.timelines {
            let mut lsn = timeline.read_lsn.max(timeline.start_lsn);
            let data = reader.read_range(timeline.id, lsn..timeline.end_lsn)?;
            for append in data.chunks(self.arguments.append_size.0 as usize) {
                ensure!(
                    append == self.get_data(timeline.id, lsn),
                    "wrong bytes at lsn {lsn}"
                );
                lsn = lsn + append.len() as u64;
            }
            ensure!(lsn == timeline.end_lsn, "the read ended at lsn {lsn}");
            byte_count += data.len() as u64;
        }
        Ok(byte_count)
    }
}

fn open_store(arguments: &Arguments, directory: &Path, node: NodeId) -> Result<LogStore> {
    let (mut store, recovery) = LogStore::open(LogStoreSettings {
        data_directory: directory.join(node.to_string()),
        runtime_directory: directory.join("runtime"),
        cluster: 1.into(),
        node,
        disk_budget_bytes: arguments.disk_budget.0,
        records_log_end: false,
        file_system: Arc::new(OsFileSystem),
    })?;
    if recovery.verification != Verification::Verified {
        store.begin_generation(store.get_incarnation().generation.next(), Vec::new())?;
    }
    Ok(store)
}

fn print_write_results(workloads: &[Workload], seconds: f64) -> Result<()> {
    let latencies: Histogram<u64> = workloads
        .iter()
        .map(|workload| workload.latencies.clone())
        .sum();
    let byte_count = (latencies.len() * workloads[0].arguments.append_size.0) as f64;
    let process = Process::myself()?;
    let (stat, peak_rss_kib) = (process.stat()?, process.status()?.vmhwm.unwrap_or(0));
    let cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    println!("appends_per_s {:.0}", latencies.len() as f64 / seconds);
    println!("mib_per_s {:.0}", byte_count / MIB / seconds);
    for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("max", 1.0)] {
        println!(
            "commit_{name}_ms {:.2}",
            latencies.value_at_quantile(quantile) as f64 / 1e3
        );
    }
    println!("cores {:.3}", cpu_seconds / seconds);
    println!(
        "peak_rss_mib_per_store {}",
        peak_rss_kib / 1024 / workloads.len() as u64
    );
    println!(
        "write_amplification {:.2}",
        process.io()?.wchar as f64 / byte_count
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = &Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let directory = directory.path();
    let run_workload = move |node| -> Result<Workload> {
        let mut workload = Workload::new(arguments, node)?;
        workload.write_appends(&mut open_store(arguments, directory, node)?)?;
        Ok(workload)
    };
    let start_time = Instant::now();
    let workloads = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..arguments.stores)
            .map(|node| scope.spawn(move || run_workload(NodeId(node))))
            .collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a writer panicked"))
            .collect::<Result<Vec<_>>>()
    })?;
    print_write_results(&workloads, start_time.elapsed().as_secs_f64())?;

    let files = OsFileSystem.list_files(&directory.join("0"))?;
    let live_bytes = workloads[0]
        .timelines
        .iter()
        .map(|timeline| timeline.end_lsn - timeline.start_lsn);
    println!(
        "used_mib {}",
        files.iter().map(|(_, size)| size).sum::<u64>() >> 20
    );
    println!("live_mib {}", live_bytes.sum::<u64>() >> 20);

    let start_time = Instant::now();
    let store = open_store(arguments, directory, NodeId(0))?;
    println!("restart_ms {}", start_time.elapsed().as_millis());
    let start_time = Instant::now();
    println!(
        "read_mib {}",
        workloads[0].verify_reads(&store.create_reader())? >> 20
    );
    println!("read_ms {}", start_time.elapsed().as_millis());

    drop(store);
    std::fs::remove_dir_all(directory.join("runtime"))?;
    let start_time = Instant::now();
    let _store = open_store(arguments, directory, NodeId(0))?;
    println!("reboot_ms {}", start_time.elapsed().as_millis());
    Ok(())
}
