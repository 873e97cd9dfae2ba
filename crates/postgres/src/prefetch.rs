//! Fetches the segments that recovery will ask for next.
//!
//! PostgreSQL runs one `restore_command` per segment, and each would wait for the catalog and the
//! object store in turn. Only complete segments are prefetched, because they never change.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use walbroker_client::Client;
use walbroker_core::catalog::TimelineSpec;
use walbroker_core::{Lsn, TimelineId};
use xxhash_rust::xxh3::xxh3_128;

use crate::WalFileName;
use crate::names::parse_timeline_number;

const PREFETCH_BYTES: u64 = 256 << 20;

/// Limits the memory of the store requests in flight.
const MAX_PENDING_BYTES: u64 = 128 << 20;
const MAX_PENDING_COUNT: u64 = 32;

/// The most that prefetching delays a segment which is already available.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(3);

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

    /// Replaces the files with the segments of `spec` from `start_lsn` on. A failure leaves fewer.
    pub(crate) async fn fetch_segments(
        &self,
        client: &Client,
        spec: &TimelineSpec,
        start_lsn: Lsn,
    ) {
        let fetch = tokio::time::timeout(
            PREFETCH_TIMEOUT,
            self.try_fetch_segments(client, spec, start_lsn),
        );
        if let Err(error) = fetch.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::debug!(%error, "prefetching has ended early");
        }
    }

    async fn try_fetch_segments(
        &self,
        client: &Client,
        spec: &TimelineSpec,
        start_lsn: Lsn,
    ) -> io::Result<()> {
        _ = fs::remove_dir_all(&self.0);
        fs::create_dir_all(&self.0)?;
        let file_system = rustix::fs::statvfs(&self.0)?;
        if file_system.f_bavail.saturating_mul(file_system.f_frsize) < MIN_FREE_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (segment_size, end_lsn) = (spec.segment_size, start_lsn + PREFETCH_BYTES);
        if let Some(store) = client.get_catalog_client().find_store() {
            let segment_bytes = segment_size.to_bytes();
            let reads = (start_lsn.0..end_lsn.0)
                .step_by(segment_bytes as usize)
                .map(|start| {
                    store.read_segment_range(
                        spec.id,
                        segment_size,
                        Lsn(start)..Lsn(start + segment_bytes),
                    )
                });
            let request_count = (MAX_PENDING_BYTES / segment_bytes).min(MAX_PENDING_COUNT);
            let segments = stream::iter(reads).buffered(request_count as usize);
            return self
                .write_segments(spec, start_lsn, segments.map_err(io::Error::other))
                .await;
        }
        let reader = client.get_reader();
        let commit_lsn = reader
            .get_commit_lsn(spec.id)
            .await
            .map_err(io::Error::other)?;
        let chunks = reader.stream_range(
            spec.id,
            start_lsn..end_lsn.min(segment_size.round_down(commit_lsn)),
        );
        self.write_segments(spec, start_lsn, chunks.map_err(io::Error::other))
            .await
    }

    /// Writes `chunks`, which start at the segment boundary `lsn`. A file gets its name once complete.
    async fn write_segments(
        &self,
        spec: &TimelineSpec,
        mut lsn: Lsn,
        mut chunks: impl Stream<Item = io::Result<Bytes>> + Unpin,
    ) -> io::Result<()> {
        let (partial_path, mut data) = (self.0.join("partial"), Bytes::new());
        loop {
            let segment = spec.segment_size.get_index(lsn);
            let end_lsn = spec.segment_size.get_range(segment).end;
            let mut file = fs::File::create_new(&partial_path)?;
            while lsn < end_lsn {
                if data.is_empty() {
                    let Some(chunk) = chunks.try_next().await? else {
                        return Ok(());
                    };
                    data = chunk;
                }
                let part = data.split_to(data.len().min((end_lsn - lsn) as usize));
                file.write_all(&part)?;
                lsn = lsn + part.len() as u64;
            }
            let name = WalFileName {
                postgres_timeline: spec.id.get_postgres_timeline(),
                segment,
            };
            fs::rename(
                &partial_path,
                self.0.join(name.format_name(spec.segment_size)),
            )?;
        }
    }
}

fn describe_prefix(timeline: TimelineId, start_lsn: Lsn, prefix: &[u8]) -> String {
    format!(
        "{} {timeline} {start_lsn} {:x}",
        prefix.len(),
        xxh3_128(prefix)
    )
}
