//! Fetches the segments that recovery will ask for next.
//!
//! PostgreSQL runs one `restore_command` per segment, and each would wait for the catalog and the
//! object store in turn. So one of them starts a process that stays ahead of replay. It fetches only
//! complete segments, which never change. A file gets its name once it is complete, so neither a
//! failure of that process nor a second one can cost more than time.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use walbroker_catalog::TimelineSpec;
use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};
use xxhash_rust::xxh3::xxh3_128;

use crate::WalFileName;
use crate::names::parse_timeline_number;

/// Limits the files that wait for recovery.
const PREFETCH_BYTES: u64 = 256 << 20;

/// Limits the memory of the store requests in flight.
const MAX_PENDING_BYTES: u64 = 128 << 20;
const MAX_PENDING_COUNT: u64 = 64;

/// A restore that has waited this long for the prefetching process fetches the segment itself.
const PENDING_TIMEOUT: Duration = Duration::from_secs(5);
/// The process exits after this long without completing a segment, as when recovery has ended.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Prefetching must not be what fills the server's disk.
const MIN_FREE_BYTES: u64 = 4 * PREFETCH_BYTES;

const PREFIX_FILE_NAME: &str = "committed-prefix-v1";

/// The prefetched segments of one lineage. They count as the server's temporary files, which it
/// removes when it starts and omits from base backups.
pub struct PrefetchDirectory(PathBuf);

impl PrefetchDirectory {
    /// Returns `None` unless `data_directory` belongs to a PostgreSQL server.
    pub fn find(data_directory: &Path, timeline: TimelineId) -> Option<Self> {
        // The files are not synced, so none may be used after a reboot.
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let name = format!(
            "base/pgsql_tmp/pgsql_tmp_walbroker_{timeline}_{}",
            boot_id.trim()
        );
        let is_server = data_directory.join("global/pg_control").exists();
        is_server.then(|| Self(data_directory.join(name)))
    }

    /// Moves the segment `name` to `output_path`, and returns false if it must be fetched instead.
    pub fn take_file(&self, name: &str, output_path: &Path) -> bool {
        let path = self.0.join(name);
        let is_pending = || {
            File::open(get_marker_path(&path)).is_ok_and(|marker| marker.try_lock_shared().is_err())
        };
        let start_time = Instant::now();
        while is_pending() && start_time.elapsed() < PENDING_TIMEOUT {
            std::thread::sleep(POLL_INTERVAL);
        }
        // `pg_wal` can be another file system.
        let copy_file = || fs::copy(&path, output_path).and_then(|_| fs::remove_file(&path));
        parse_timeline_number(name).is_ok()
            && (fs::rename(&path, output_path).is_ok() || copy_file().is_ok())
    }

    /// Returns the prefix of the segment `local` that [`Self::record_committed_prefix`] has described.
    pub(crate) fn find_committed_prefix<'a>(
        &self,
        timeline: TimelineId,
        start_lsn: Lsn,
        local: &'a [u8],
    ) -> Option<&'a [u8]> {
        let description = fs::read_to_string(self.0.join(PREFIX_FILE_NAME)).ok()?;
        let prefix = local.get(..description.split_once(' ')?.0.parse().ok()?)?;
        (description == describe_prefix(timeline, start_lsn, prefix)).then_some(prefix)
    }

    /// Lets a standby, which polls the incomplete segment, fetch only what follows `prefix`.
    pub(crate) fn record_committed_prefix(
        &self,
        timeline: TimelineId,
        start_lsn: Lsn,
        prefix: &[u8],
    ) {
        _ = fs::create_dir_all(&self.0);
        _ = fs::write(
            self.0.join(PREFIX_FILE_NAME),
            describe_prefix(timeline, start_lsn, prefix),
        );
    }

    /// Discards the files, which ends an earlier process, and starts `command` in the background. It
    /// must call [`Self::fetch_segments`] for the segment that precedes `next_name`.
    pub fn start_process(&self, next_name: &str, mut command: Command) -> io::Result<()> {
        _ = fs::remove_dir_all(&self.0);
        fs::create_dir_all(&self.0)?;
        // The process inherits the lock. A postmaster with process id 1 would take its death by one of
        // the server's own signals for a crash.
        command
            .stdin(self.create_marker(&self.0.join(next_name))?)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0);
        command.spawn().map(drop)
    }

    /// Fetches the segments that follow the file `name` of the lineage of `timeline`, as recovery
    /// takes them.
    pub async fn fetch_segments(
        &self,
        client: &Client,
        timeline: TimelineId,
        name: &str,
    ) -> Result<(), BoxError> {
        let postgres_timeline = parse_timeline_number(name)?;
        let spec = client
            .find_timeline(timeline.with_postgres_timeline(postgres_timeline))
            .await?;
        let (segment_size, segment_bytes) = (spec.segment_size, spec.segment_size.to_bytes());
        let get_path = |lsn| {
            let file = WalFileName {
                postgres_timeline,
                segment: segment_size.get_index(lsn),
            };
            self.0.join(file.format_name(segment_size))
        };
        let mut lsn = segment_size
            .get_range(WalFileName::parse(name, segment_size)?.segment)
            .end;
        let mut chunks = stream_segments(client, spec, lsn).await?;
        let (mut data, mut waiting_paths, mut marker) = (Bytes::new(), VecDeque::new(), None);
        loop {
            let mut file = tempfile::NamedTempFile::new_in(&self.0)?;
            let is_full = waiting_paths.len() as u64 * segment_bytes >= PREFETCH_BYTES;
            let oldest_path: Option<PathBuf> = waiting_paths.pop_front_if(|_| is_full);
            let write_segment = async {
                while oldest_path.as_deref().is_some_and(Path::exists) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                let mut missing_bytes = segment_bytes as usize;
                while missing_bytes > 0 {
                    if data.is_empty() {
                        data = chunks
                            .try_next()
                            .await?
                            .ok_or("no further segment is complete")?;
                    }
                    let part = data.split_to(data.len().min(missing_bytes));
                    file.write_all(&part)?;
                    missing_bytes -= part.len();
                }
                Ok::<_, BoxError>(())
            };
            tokio::time::timeout(IDLE_TIMEOUT, write_segment).await??;
            let path = get_path(lsn);
            lsn = lsn + segment_bytes;
            // Recovery asks for the next segment as soon as it has this one.
            let _previous_marker = marker.replace(self.create_marker(&get_path(lsn))?);
            file.persist(&path)?;
            fs::remove_file(get_marker_path(&path))?;
            waiting_paths.push_back(path);
        }
    }

    /// Makes [`Self::take_file`] wait for the segment at `path` while the result is open.
    fn create_marker(&self, path: &Path) -> io::Result<File> {
        let file_system = rustix::fs::statvfs(&self.0)?;
        if file_system.f_bavail.saturating_mul(file_system.f_frsize) < MIN_FREE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let marker = File::create_new(get_marker_path(path))?;
        marker.lock()?;
        Ok(marker)
    }
}

type BoxError = Box<dyn std::error::Error + Send + Sync>;

fn get_marker_path(path: &Path) -> PathBuf {
    path.with_extension("pending")
}

/// Yields the log from the segment boundary `start_lsn` to the end of a complete segment.
async fn stream_segments(
    client: &Client,
    spec: TimelineSpec,
    start_lsn: Lsn,
) -> Result<BoxStream<'static, Result<Bytes, BoxError>>, BoxError> {
    let (segment_size, segment_bytes) = (spec.segment_size, spec.segment_size.to_bytes());
    let Some(store) = client.get_catalog_client().find_store().cloned() else {
        let reader = client.get_reader();
        let end_lsn = segment_size.round_down(reader.get_commit_lsn(spec.id).await?);
        return Ok(reader
            .stream_range(spec.id, start_lsn..end_lsn)
            .err_into()
            .boxed());
    };
    let reads = (start_lsn.0..)
        .step_by(segment_bytes as usize)
        .map(move |start| {
            let (store, range) = (store.clone(), Lsn(start)..Lsn(start + segment_bytes));
            // As a task, the request continues while the caller waits for recovery.
            let task = tokio::spawn(async move {
                store.read_segment_range(spec.id, segment_size, range).await
            });
            async { Ok(task.await??) }
        });
    let request_count = (MAX_PENDING_BYTES / segment_bytes).min(MAX_PENDING_COUNT);
    Ok(stream::iter(reads).buffered(request_count as usize).boxed())
}

fn describe_prefix(timeline: TimelineId, start_lsn: Lsn, prefix: &[u8]) -> String {
    format!(
        "{} {timeline} {start_lsn} {:x}",
        prefix.len(),
        xxh3_128(prefix)
    )
}
