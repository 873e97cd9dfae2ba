//! Serves PostgreSQL's `restore_command`.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use walbroker_catalog::{CatalogError, ConsumerSpec, TimelineSpec};
use walbroker_client::{Client, ClientError};
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, TimelineId};
use walbroker_remote_store::StoreError;

use crate::ancestor_segments::write_ancestor_segments;
use crate::history::History;
use crate::history_digests::format_segment_digests;
use crate::initial_history::format_initial_history_name;
use crate::lineage::{Entry, Lineage, find_confirmed_entry, look_up_timeline};
use crate::names::{parse_history_name, parse_timeline_number};
use crate::own_segments::find_passed_segment;
use crate::ownership::RecordedTimelines;
use crate::promotion::{has_seal_promise, poll_seal_promise};
use crate::records::{
    build_segment_header, find_divergence, has_page_address, has_switch_record, has_valid_record,
};
use crate::recovery_target::{
    check_segment_request, record_history_request, rename_abandoned_history,
};
use crate::unconfirmed_denial::{check_unconfirmed_denial, record_unconfirmed_denial};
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
    let file = read_lineage_file(client, timeline, name, data_directory, timeout).await?;
    // Checked last, because the nodes may return during the read.
    check_unconfirmed_denial(client, data_directory).await?;
    Ok(file)
}

async fn read_lineage_file(
    client: &Client,
    timeline: TimelineId,
    name: &str,
    data_directory: &Path,
    timeout: Duration,
) -> Result<Option<WalFile>, PostgresError> {
    // A deleted timeline still names its lineage.
    if let Entry::Unknown = look_up_timeline(client, timeline).await? {
        return Err(ClientError::from(CatalogError::UnknownTimeline(timeline)).into());
    }
    if let Some(number) = parse_history_name(name) {
        let owner = timeline.with_postgres_timeline(number);
        let content = read_history_file(client, owner, data_directory).await?;
        match content {
            Some(_) => record_history_request(data_directory, number),
            None => rename_abandoned_history(data_directory, name)?,
        }
        return Ok(content.map(WalFile::Content));
    }
    check_segment_request(client, timeline, name, data_directory).await?;
    let owner = timeline.with_postgres_timeline(parse_timeline_number(name)?);
    let start_time = Instant::now();
    let spec = loop {
        match look_up_timeline(client, owner).await? {
            Entry::Live(spec) => break spec,
            // A standby that streams from a promoted server learns of the promotion first.
            Entry::Unknown if owner > timeline && start_time.elapsed() < timeout => {
                // The link may never come, and a waiting command would block this standby's own
                // promotion. An unlinked timeline has no acknowledged WAL, and a standby retries.
                if data_directory.join("standby.signal").exists()
                    && is_link_pending(client, timeline).await?
                {
                    return Ok(None);
                }
                tokio::time::sleep(LINK_POLL_INTERVAL).await
            }
            _ => return find_superseded_file(client, timeline, owner, name, data_directory).await,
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
    match read_segment(client, &spec, range, directory, local_path, timeout).await {
        Err(
            error @ PostgresError::Client(ClientError::Refused {
                refusal: Refusal::BeforeStart { .. },
                ..
            }),
        ) => match find_passed_segment(data_directory, name) {
            Some(path) => Ok(Some(WalFile::Unchanged(path))),
            None => Err(error),
        },
        result => result,
    }
}

/// Returns whether the newest timeline in the lineage of `timeline` is sealed.
async fn is_link_pending(client: &Client, timeline: TimelineId) -> Result<bool, PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_relatives(client, timeline).await?;
    Ok(match lineage.iter_specs().next_back() {
        Some(newest) => has_seal_promise(client, newest).await,
        None => false,
    })
}

/// PostgreSQL replaces its own file at `local_path` with the result, and may have replayed more of it
/// than a quorum holds, so that file is kept if it starts with the committed bytes.
async fn read_segment(
    client: &Client,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    directory: Option<PrefetchDirectory>,
    local_path: PathBuf,
    timeout: Duration,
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
    if prefix.len() > known.len() {
        check_local_segment(client, spec, range.start, &local, &prefix).await?;
    }
    if prefix.len() == segment_bytes {
        write_ancestor_segments(client, spec, range.start, &prefix, &local_path).await?;
        return Ok(Some(WalFile::Complete(
            prefix,
            format_segment_name(spec, range.end),
        )));
    }
    if let Some(directory) = directory.filter(|_| prefix.len() > known.len()) {
        directory.record_committed_prefix(spec.id, range.start, &prefix);
    }
    let mut lineage = Lineage::default();
    let next = lineage.load_relatives(client, spec.id).await?;
    // A successor needs a seal, so an outdated store can hide one unless a quorum denies the seal.
    if client.get_catalog_client().find_store().is_some()
        && let Some(newest) = lineage.iter_specs().next_back()
        && poll_seal_promise(client, newest).await != Some(false)
        // Any node can look it up, and the replicas of `spec` have just answered.
        && client.is_known_to_replicas(spec, next, timeout).await?
    {
        return Err(PostgresError::OutdatedStore(next));
    }
    let checked_bytes = prefix.len();
    let mut prefix = extend_from_relatives(client, &lineage, spec, range.clone(), prefix).await?;
    if prefix.len() > checked_bytes {
        check_local_segment(client, spec, range.start, &local, &prefix).await?;
    }
    let switch_lsn = lineage.find_switch_lsn(spec.id);
    match switch_lsn.filter(|lsn| range.contains(lsn)) {
        // PostgreSQL assumes that this file reaches the switch LSN. After a miss it restores the
        // predecessor's, which then has the same bytes.
        Some(lsn) if range.start + (prefix.len() as u64) < lsn => {
            match read_received_prefix(client, &lineage, spec, lsn, &local_path).await? {
                Some(received) if received.starts_with(&prefix) => prefix = received,
                _ => return Ok(None),
            }
        }
        // Even an empty prefix is a file, because the predecessor's could have abandoned WAL.
        Some(_) => {}
        None if prefix.is_empty() => {
            let header = build_abandoned_header(&lineage, spec, range.start, &local_path)?;
            match header.filter(|_| !has_page_address(&local, range.start)) {
                Some(header) => prefix = header.into(),
                None => return Ok(None),
            }
        }
        None => {}
    }
    // An earlier call has written them if the server's own file reaches the switch LSN.
    if switch_lsn > Some(range.start + known.len() as u64) {
        write_ancestor_segments(client, spec, range.start, &prefix, &local_path).await?;
    }
    // The padding is then the real content, and the server asks for this segment no more.
    if prefix.len() > known.len()
        && has_switch_record(client, spec, range.start, prefix.clone()).await?
    {
        let mut segment = Vec::from(prefix);
        segment.resize(segment_bytes, 0);
        return Ok(Some(WalFile::Complete(
            segment.into(),
            format_segment_name(spec, range.end),
        )));
    }
    let mut segment = match local.starts_with(&prefix) {
        true if local.len() == segment_bytes => return Ok(Some(WalFile::Unchanged(local_path))),
        true => local,
        false => prefix.into(),
    };
    segment.resize(segment_bytes, 0);
    Ok(Some(WalFile::Content(segment.into())))
}

/// Fails if the server's own segment `local` has another primary's record instead of `committed`.
///
/// Two promoted servers can take the same timeline number. A standby that has streamed from one
/// would continue with the other's WAL wherever their record boundaries coincide.
async fn check_local_segment(
    client: &Client,
    spec: &TimelineSpec,
    header_lsn: Lsn,
    local: &[u8],
    committed: &[u8],
) -> Result<(), PostgresError> {
    let lsn = find_divergence(client, spec, header_lsn, local, committed).await?;
    lsn.map_or(Ok(()), |lsn| Err(PostgresError::Diverged(lsn)))
}

fn format_segment_name(spec: &TimelineSpec, lsn: Lsn) -> String {
    let file = WalFileName {
        postgres_timeline: spec.id.get_postgres_timeline(),
        segment: spec.segment_size.get_index(lsn),
    };
    file.format_name(spec.segment_size)
}

/// Returns the segment up to `switch_lsn`, from an ancestor's file beside `local_path` that continues
/// with abandoned WAL. After a miss, the server would replay that file beyond the switch.
async fn read_received_prefix(
    client: &Client,
    lineage: &Lineage,
    spec: &TimelineSpec,
    switch_lsn: Lsn,
    local_path: &Path,
) -> Result<Option<Bytes>, PostgresError> {
    let start_lsn = spec.segment_size.round_down(switch_lsn);
    for ancestor in lineage.iter_specs() {
        if ancestor.id < spec.id
            && lineage.find_shared_lsn(spec.id, ancestor.id) >= Some(switch_lsn)
        {
            // The first abandoned record may end in a later segment.
            let mut wal = Vec::new();
            loop {
                let lsn = start_lsn + wal.len() as u64;
                let path = local_path.with_file_name(format_segment_name(ancestor, lsn));
                let file = read_optional_file(&path)?.unwrap_or_default();
                if !has_page_address(&file, lsn) {
                    break;
                }
                wal.extend(file);
                if has_valid_record(client, ancestor, start_lsn, &wal, switch_lsn).await? {
                    wal.truncate((switch_lsn - start_lsn) as usize);
                    return Ok(Some(wal.into()));
                }
            }
        }
    }
    Ok(None)
}

/// Returns a header for the empty segment at `lsn`, if a successor has left `spec` before it and the
/// server has the preceding segment beside `local_path`.
///
/// A standby that waits here for the rest of a record ignores the successor's earlier WAL. Only a
/// valid page that does not continue the record makes it read that record's position again.
fn build_abandoned_header(
    lineage: &Lineage,
    spec: &TimelineSpec,
    lsn: Lsn,
    local_path: &Path,
) -> Result<Option<Vec<u8>>, PostgresError> {
    let is_abandoned = (lineage.iter_specs().filter(|later| later.id > spec.id))
        .filter_map(|later| lineage.find_shared_lsn(spec.id, later.id))
        .any(|shared_lsn| shared_lsn < lsn);
    if !is_abandoned {
        return Ok(None);
    }
    let previous_lsn = spec.segment_size.round_down(Lsn(lsn.0 - 1));
    let path = local_path.with_file_name(format_segment_name(spec, previous_lsn));
    let previous = read_optional_file(&path)?.unwrap_or_default();
    Ok(has_page_address(&previous, previous_lsn).then(|| build_segment_header(&previous, lsn)))
}

async fn read_history_file(
    client: &Client,
    timeline: TimelineId,
    data_directory: &Path,
) -> Result<Option<Bytes>, PostgresError> {
    let Some(entry) = find_confirmed_entry(client, timeline).await? else {
        return record_unconfirmed_denial(data_directory, timeline).map(|()| None);
    };
    let spec = match entry {
        Entry::Live(spec) => spec,
        // PostgreSQL's search for the latest timeline ends at the first missing file. With this one it
        // continues, and refuses to recover into the deleted timeline.
        Entry::Deleted => return Ok(Some(format!("# timeline {timeline} is deleted\n").into())),
        Entry::Unknown => return Ok(None),
    };
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, timeline).await?;
    let mut history = lineage.build_history(timeline);
    prepend_local_ancestors(&mut history, timeline, data_directory)?;
    let content = history.to_string() + &format_segment_digests(data_directory, spec.segment_size);
    Ok((!content.is_empty()).then(|| content.into()))
}

/// Extends the `history` of `timeline` by the ancestors that only the server's own files name:
/// those before `init`, and deleted ones. `pg_rewind` compares two histories from their first entries.
fn prepend_local_ancestors(
    history: &mut History,
    timeline: TimelineId,
    data_directory: &Path,
) -> Result<(), PostgresError> {
    let number = timeline.get_postgres_timeline();
    let oldest_entry = history.0.first().copied();
    let numbers = Vec::from_iter(history.0.iter().map(|entry| entry.0).chain([number]));
    let get_saved_name =
        |number| format_initial_history_name(timeline.with_postgres_timeline(number));
    let files = (numbers.iter())
        .map(|&number| (number, format!("pg_wal/{number:08X}.history")))
        .chain(
            numbers
                .iter()
                .map(|&number| (number, get_saved_name(number))),
        );
    for (number, path) in files {
        let content = read_optional_file(&data_directory.join(path))?;
        let local = History::parse(&String::from_utf8_lossy(&content.unwrap_or_default()));
        let mut entries = local.unwrap_or_default().0;
        // A later file without the oldest link is from an unlinked server.
        if number != numbers[0] {
            let index = entries
                .iter()
                .position(|&entry| Some(entry) == oldest_entry);
            entries.truncate(index.unwrap_or(0));
        }
        if !entries.is_empty() {
            history.0.splice(..0, entries);
            break;
        }
    }
    Ok(())
}

/// Checks that the server recovers into a later timeline that holds the segment `name` of `owner`,
/// which is not live. After a miss, PostgreSQL asks for the same segment on each ancestor timeline.
///
/// A standby may instead have its own file, if that precedes a live successor of the deleted `owner`.
async fn find_superseded_file(
    client: &Client,
    timeline: TimelineId,
    owner: TimelineId,
    name: &str,
    data_directory: &Path,
) -> Result<Option<WalFile>, PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_relatives(client, timeline).await?;
    for spec in lineage.iter_specs().filter(|spec| spec.id > owner) {
        let file = WalFileName::parse(name, spec.segment_size)?;
        let (number, lsn) = (
            spec.id.get_postgres_timeline(),
            spec.segment_size.get_range(file.segment).start,
        );
        // The oldest entry of a history is where its live part begins. The segment of that switch
        // is missed only if it needs bytes of the deleted predecessor.
        let is_superseded = match lineage.build_history(spec.id).0.first() {
            Some(&(oldest, switch_lsn)) => file.postgres_timeline <= oldest && switch_lsn < lsn,
            None => spec.start_lsn <= lsn,
        };
        // A server has the history file of its target timeline.
        let history_path = data_directory.join(format!("pg_wal/{number:08X}.history"));
        if is_superseded && read_optional_file(&history_path)?.is_some() {
            return Ok(None);
        }
        let history = lineage.build_history(spec.id);
        if history.find_switch_lsn(file.postgres_timeline).is_some()
            && lsn < spec.start_lsn
            && let Some(path) = find_passed_segment(data_directory, name)
        {
            return Ok(Some(WalFile::Unchanged(path)));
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
    lineage: &Lineage,
    spec: &TimelineSpec,
    range: Range<Lsn>,
    mut prefix: Bytes,
) -> Result<Bytes, PostgresError> {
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
    // The replicas would refuse until the timeout, in case their catalog is outdated.
    let identity = client.get_transport().get_own_identity();
    if let Some(node) = identity.get_consumer_id()
        && spec.consumer != ConsumerSpec::External(node)
    {
        let timeline = spec.id;
        return Err(PostgresError::WrongConsumer { timeline, node });
    }
    let reader = client.get_reader();
    let end_lsn = reader
        .get_commit_lsn(spec.id)
        .await?
        .clamp(range.start, range.end);
    Ok(reader.read_range(spec.id, range.start..end_lsn).await?)
}

/// Fails if `directory` is the data directory of another database than that of `timeline`.
/// PostgreSQL would take that timeline's files for the end of its own log.
pub(crate) fn check_data_directory(
    directory: &Path,
    timeline: TimelineId,
) -> Result<(), PostgresError> {
    let path = directory.join("global/pg_control");
    if let Some(content) = read_optional_file(&path)? {
        let cause = io::ErrorKind::UnexpectedEof.into();
        let first_field = content
            .first_chunk()
            .ok_or(PostgresError::ReadFile { path, cause })?;
        WalSource {
            system_id: u64::from_ne_bytes(*first_field),
            ..timeline.into()
        }
        .check_timeline(timeline)?;
    }
    RecordedTimelines::read_from(directory)?.check_lineage(timeline)
}

pub(crate) fn read_optional_file(path: &Path) -> Result<Option<Vec<u8>>, PostgresError> {
    match std::fs::read(path) {
        Ok(content) => Ok(Some(content)),
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(PostgresError::ReadFile {
            path: path.to_owned(),
            cause,
        }),
    }
}

/// Writes a file in the server's `base/pgsql_tmp`, which may not exist yet.
pub(crate) fn write_temporary_file(path: &Path, content: &str) -> io::Result<()> {
    path.parent().map_or(Ok(()), std::fs::create_dir_all)?;
    std::fs::write(path, content)
}
