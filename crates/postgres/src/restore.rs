//! Serves PostgreSQL's `restore_command`.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use walbroker_client::{Client, ClientError};
use walbroker_core::catalog::{CatalogError, TimelineSpec};
use walbroker_core::{Lsn, TimelineId};
use walbroker_remote_store::StoreError;

use crate::lineage::{Entry, Lineage, look_up_timeline};
use crate::names::{parse_history_name, parse_timeline_number};
use crate::{PostgresError, PrefetchDirectory, WalFileName, WalSource};

const LINK_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The result of a restore.
pub enum WalFile {
    /// A history file, or a padded segment.
    Content(Bytes),
    /// A complete segment, and the name of the next one.
    Complete(Bytes, String),
    /// The server's own file at this path already has the content.
    Unchanged(PathBuf),
}

impl WalFile {
    /// Makes `output_path` a file with the content.
    pub fn write_to(&self, output_path: &Path) -> io::Result<()> {
        match self {
            Self::Content(content) | Self::Complete(content, _) => {
                std::fs::write(output_path, content)
            }
            // PostgreSQL removes this name before it uses it again, so nothing overwrites the link.
            Self::Unchanged(path)
                if output_path.ends_with("RECOVERYXLOG")
                    && std::fs::hard_link(path, output_path).is_ok() =>
            {
                Ok(())
            }
            Self::Unchanged(path) => std::fs::write(output_path, std::fs::read(path)?),
        }
    }
}

/// Returns the segment or history file `name` from the lineage of `timeline`, for the server in
/// `data_directory`. It waits up to `timeout` for a segment's timeline to be linked.
///
/// PostgreSQL ends recovery at a missing file. So `None` is returned only if the catalog or a quorum
/// shows that none of the file was acknowledged. Any other outcome is an error.
pub async fn read_wal_file(
    client: &Client,
    timeline: TimelineId,
    name: &str,
    data_directory: &Path,
    timeout: Duration,
) -> Result<Option<WalFile>, PostgresError> {
    check_data_directory(data_directory, timeline)?;
    // A deleted timeline still names its lineage.
    if let Entry::Unknown = look_up_timeline(client, timeline).await? {
        return Err(ClientError::from(CatalogError::UnknownTimeline(timeline)).into());
    }
    if let Some(number) = parse_history_name(name) {
        let content = read_history_file(client, timeline.with_postgres_timeline(number)).await?;
        return Ok(content.map(WalFile::Content));
    }
    let owner = timeline.with_postgres_timeline(parse_timeline_number(name)?);
    let start_time = Instant::now();
    let spec = loop {
        match look_up_timeline(client, owner).await? {
            Entry::Live(spec) => break spec,
            // A standby that streams from a promoted server learns of the promotion first.
            Entry::Unknown if owner > timeline && start_time.elapsed() < timeout => {
                tokio::time::sleep(LINK_POLL_INTERVAL).await
            }
            _ => {
                return check_superseded(client, timeline, owner, name)
                    .await
                    .map(|()| None);
            }
        }
    };
    let file = WalFileName::parse(name, spec.segment_size)?;
    let range = spec.segment_size.get_range(file.segment);
    if range.start < spec.start_lsn {
        return Err(PostgresError::BeforeStart {
            name: name.to_owned(),
            start_lsn: spec.start_lsn,
        });
    }
    let directory = PrefetchDirectory::find(data_directory, timeline);
    let local_path = data_directory.join("pg_wal").join(name);
    read_segment(client, &spec, range, directory, local_path).await
}

/// PostgreSQL replaces its own file at `local_path` with the result, and may have replayed more of it
/// than a quorum holds, so that file is kept if it starts with the committed bytes.
async fn read_segment(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    directory: Option<PrefetchDirectory>,
    local_path: PathBuf,
) -> Result<Option<WalFile>, PostgresError> {
    let segment_bytes = (range.end - range.start) as usize;
    let local = read_optional_file(&local_path)?.unwrap_or_default();
    let known = directory
        .as_ref()
        .and_then(|directory| directory.find_committed_prefix(spec.id, range.start, &local))
        .unwrap_or_default();
    let mut prefix =
        read_committed(client, spec, range.start + known.len() as u64..range.end).await?;
    if !known.is_empty() {
        prefix = [known, &prefix].concat().into();
    }
    if prefix.len() == segment_bytes {
        let next = WalFileName {
            postgres_timeline: spec.id.get_postgres_timeline(),
            segment: spec.segment_size.get_index(range.end),
        };
        return Ok(Some(WalFile::Complete(
            prefix,
            next.format_name(spec.segment_size),
        )));
    }
    if let Some(directory) = directory.filter(|_| prefix.len() > known.len()) {
        directory.record_committed_prefix(spec.id, range.start, &prefix);
    }
    let prefix = extend_from_relatives(client, spec, range, prefix).await?;
    if prefix.is_empty() {
        return Ok(None);
    }
    let mut segment = match local.starts_with(&prefix) {
        true if local.len() == segment_bytes => return Ok(Some(WalFile::Unchanged(local_path))),
        true => local,
        false => prefix.into(),
    };
    segment.resize(segment_bytes, 0);
    Ok(Some(WalFile::Content(segment.into())))
}

async fn read_history_file(
    client: &Client,
    timeline: TimelineId,
) -> Result<Option<Bytes>, PostgresError> {
    // PostgreSQL's search for the latest timeline ends at the first missing file. With this one it
    // continues, and refuses to recover into the deleted timeline.
    if let Entry::Deleted = look_up_timeline(client, timeline).await? {
        return Ok(Some(format!("# timeline {timeline} is deleted\n").into()));
    }
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, timeline).await?;
    let content = lineage.build_history(timeline).to_string();
    Ok((!content.is_empty()).then(|| content.into()))
}

/// Checks that a later timeline holds the segment `name` of `owner`, which is not live. After a
/// miss, PostgreSQL asks for the same segment on each ancestor timeline.
async fn check_superseded(
    client: &Client,
    timeline: TimelineId,
    owner: TimelineId,
    name: &str,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, timeline).await?;
    lineage.load_later(client, timeline).await?;
    for spec in lineage.iter_specs().filter(|spec| spec.id > owner) {
        let file = WalFileName::parse(name, spec.segment_size)?;
        // The oldest entry of a history is where its live part begins.
        let (oldest_number, first_lsn) = (lineage.build_history(spec.id).0.first().copied())
            .unwrap_or((spec.id.get_postgres_timeline(), spec.start_lsn));
        if file.postgres_timeline <= oldest_number
            && spec.segment_size.get_index(first_lsn) <= file.segment
        {
            return Ok(());
        }
    }
    Err(PostgresError::MissingTimeline {
        name: name.to_owned(),
        timeline: owner,
    })
}

/// Returns the longest known prefix of the segment at `range`, of which `spec` has `prefix`.
///
/// A new timeline lacks the bytes before its switch LSN until they are ingested. A sealed one lacks
/// what a standby received beyond the quorum before its promotion. Their relatives supply both.
async fn extend_from_relatives(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    mut prefix: Bytes,
) -> Result<Bytes, PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, spec.id).await?;
    lineage.load_later(client, spec.id).await?;
    for relative in lineage
        .iter_specs()
        .filter(|relative| relative.start_lsn <= range.start)
    {
        let end_lsn = lineage
            .find_shared_lsn(spec.id, relative.id)
            .unwrap_or_default()
            .min(range.end);
        if end_lsn > range.start + prefix.len() as u64 {
            let data = read_committed(client, relative, range.start..end_lsn).await?;
            prefix = std::cmp::max_by_key(prefix, data, Bytes::len);
        }
    }
    Ok(prefix)
}

/// Returns the committed prefix of `range`, which lies in one segment.
async fn read_committed(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
) -> Result<Bytes, PostgresError> {
    if let Some(store) = client.get_catalog_client().find_store() {
        match store
            .read_segment_range(spec.id, spec.segment_size, range.clone())
            .await
        {
            Ok(data) => return Ok(data),
            Err(StoreError::NotFound { .. }) => {}
            Err(error) => tracing::warn!(%error, "reading the WAL file from the replicas"),
        }
    }
    let reader = client.get_reader();
    let end_lsn = reader
        .get_commit_lsn(spec.id)
        .await?
        .clamp(range.start, range.end);
    Ok(reader.read_range(spec.id, range.start..end_lsn).await?)
}

/// Fails if `directory` is the data directory of another database system than that of `timeline`.
/// PostgreSQL would take that timeline's files for the end of its own log.
fn check_data_directory(directory: &Path, timeline: TimelineId) -> Result<(), PostgresError> {
    let path = directory.join("global/pg_control");
    let Some(content) = read_optional_file(&path)? else {
        return Ok(());
    };
    let cause = io::ErrorKind::UnexpectedEof.into();
    let first_field = content
        .first_chunk()
        .ok_or(PostgresError::ReadFile { path, cause })?;
    WalSource {
        system_id: u64::from_ne_bytes(*first_field),
        ..timeline.into()
    }
    .check_timeline(timeline)
}

fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, PostgresError> {
    match std::fs::read(path) {
        Ok(content) => Ok(Some(content)),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(PostgresError::ReadFile {
            path: path.to_owned(),
            cause,
        }),
    }
}
