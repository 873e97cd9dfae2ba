//! Records base backups as holds, so that no expiry removes the WAL that they need.

use std::io;
use std::path::Path;
use std::time::Duration;

use serde::Deserialize;
use tokio::time::Instant;
use walbroker_catalog::{Catalog, Hold, TimelineSpec};
use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};

use crate::PostgresError;
use crate::lineage::Lineage;
use crate::names::{parse_lsn, parse_timeline_number};
use crate::ownership::RecordedTimelines;
use crate::promotion::has_seal_promise;
use crate::records::{ControlCheckpoint, find_backup_end, parse_recovery_point};
use crate::restore::{check_data_directory, read_optional_file};
use crate::socket::read_text;

/// Precedes a backup's label in the name of its hold.
pub(crate) const BACKUP_HOLD_PREFIX: &str = "backup-";

/// A standby writes no record at the end of its backup, so a second hold has that LSN.
const END_HOLD_PREFIX: &str = "end-of-";

const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The end of the WAL without which a backup is inconsistent.
#[derive(Clone, Copy)]
enum BackupEnd {
    Lsn(Lsn),
    /// The record that ends the backup which has started at this LSN.
    Record(Lsn),
}

#[derive(Deserialize)]
struct BackupManifest {
    #[serde(rename = "WAL-Ranges")]
    wal_ranges: Vec<WalRange>,
}

#[derive(Deserialize)]
struct WalRange {
    #[serde(rename = "Timeline")]
    number: u32,
    #[serde(rename = "End-LSN")]
    end_lsn: String,
}

/// Returns whether a hold of a PostgreSQL timeline with this `name` belongs to a recorded backup.
pub fn is_backup_hold(name: &str) -> bool {
    name.starts_with(BACKUP_HOLD_PREFIX) || name.starts_with(END_HOLD_PREFIX)
}

/// Returns the recorded backups that start on `timeline`, each named by its label.
pub(crate) fn list_backups(catalog: &Catalog, timeline: TimelineId) -> Vec<Hold> {
    let remove_prefix = |hold: Hold| {
        let name = hold.name.strip_prefix(BACKUP_HOLD_PREFIX)?.to_owned();
        Some(Hold { name, ..hold })
    };
    let holds = catalog.list_holds(timeline).into_iter();
    holds.filter_map(remove_prefix).collect()
}

/// Keeps the WAL of the lineage of `timeline` from the first segment of the base backup in `directory`.
/// It waits up to `timeout` for the backup's end to commit.
pub async fn record_backup(
    client: &Client,
    timeline: TimelineId,
    label: &str,
    directory: &Path,
    timeout: Duration,
) -> Result<Hold, PostgresError> {
    if !directory.is_dir() {
        return Err(PostgresError::NoBackupDirectory(directory.to_owned()));
    }
    check_data_directory(directory, timeline)?;
    let path = directory.join("backup_label");
    let content = read_text(&path)?;
    let start = parse_backup_start(&content);
    let (number, start_lsn) = start.ok_or(PostgresError::InvalidBackupLabel(path))?;
    let spec = client
        .find_timeline(timeline.with_postgres_timeline(number))
        .await?;
    let lsn = spec.segment_size.round_down(start_lsn);
    let require_same_start = |timeline, hold: &Hold| {
        let is_same = (timeline, hold.lsn) == (spec.id, lsn);
        is_same.then_some(()).ok_or(PostgresError::BackupExists {
            label: label.to_owned(),
            timeline,
            lsn: hold.lsn,
        })
    };
    let mut lineage = Lineage::default();
    lineage.load_relatives(client, spec.id).await?;
    let name = format!("{BACKUP_HOLD_PREFIX}{label}");
    let catalog = client.get_catalog_client().get_catalog();
    for relative in lineage.iter_specs() {
        if let Ok(hold) = catalog.require_hold(relative.id, &name) {
            require_same_start(relative.id, &hold)?;
        }
    }
    find_shared_end(&lineage, spec.id, start_lsn)?;
    let is_from_primary = content.lines().any(|line| line == "BACKUP FROM: primary");
    let path = directory.join("global/pg_control");
    let control_file = read_optional_file(&path)?;
    let end = match read_manifest_end(directory)? {
        None if is_from_primary => Some((number, BackupEnd::Record(start_lsn))),
        None => (control_file.as_deref().and_then(parse_recovery_point))
            .map(|(number, lsn)| (number, BackupEnd::Lsn(lsn))),
        end => end,
    };
    let end = end.map(|(number, end)| (timeline.with_postgres_timeline(number), end));
    if let Some((end_timeline, end)) = end {
        wait_for_backup_end(client, &lineage, end_timeline, end, timeout).await?;
    }
    if let Some(content) = control_file {
        let cause = io::ErrorKind::UnexpectedEof.into();
        let checkpoint =
            ControlCheckpoint::parse(&content).ok_or(PostgresError::ReadFile { path, cause })?;
        verify_checkpoint(client, timeline, &checkpoint, is_from_primary, timeout).await?;
    } else if RecordedTimelines::read_from(directory)?.is_empty() {
        return Err(PostgresError::UnidentifiedBackup(directory.to_owned()));
    }
    // The end comes first, so that no backup is listed without it.
    let mut holds = Vec::new();
    if let Some((end_timeline, BackupEnd::Lsn(end_lsn))) = end.filter(|_| !is_from_primary) {
        let name = format!("{END_HOLD_PREFIX}{label}");
        holds.push((
            end_timeline,
            client.create_hold(end_timeline, &name, end_lsn).await?,
        ));
    }
    let error = match client.create_hold(spec.id, &name, lsn).await {
        Ok(hold) => {
            require_same_start(spec.id, &hold)?;
            // The hold stops every later expiry, so none can follow this check.
            let Some(successor) = find_expired_successor(client, spec.id).await? else {
                return Ok(hold);
            };
            holds.insert(0, (spec.id, hold));
            PostgresError::ExpiredSuccessor(successor)
        }
        // The hold may still be created, or is from an earlier call.
        Err(error) if error.is_transient() || catalog.require_hold(spec.id, &name).is_ok() => {
            return Err(error.into());
        }
        Err(error) => error.into(),
    };
    for (timeline, hold) in holds {
        client.release_hold(timeline, &hold).await?;
    }
    Err(error)
}

/// Fails unless the lineage of `timeline` has the last `checkpoint` of a backup. Its LSN, transaction ids
/// and time tell apart the copies of a template, and those of a primary's disk.
async fn verify_checkpoint(
    client: &Client,
    timeline: TimelineId,
    checkpoint: &ControlCheckpoint,
    is_from_primary: bool,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let timeline = timeline.with_postgres_timeline(checkpoint.postgres_timeline);
    let (spec, lsn) = (client.find_timeline(timeline).await?, checkpoint.lsn);
    // The hold fails with a more precise error.
    if lsn < (client.get_catalog_client().get_catalog()).get_archive_start_lsn(&spec) {
        return Ok(());
    }
    let deadline = Instant::now() + timeout;
    loop {
        let commit_lsn = client.get_reader().get_commit_lsn(timeline).await?;
        match checkpoint
            .compare_with_log(client, &spec, commit_lsn, is_from_primary)
            .await?
        {
            Some(true) => return Ok(()),
            None if Instant::now() < deadline => tokio::time::sleep(COMMIT_POLL_INTERVAL).await,
            _ => return Err(PostgresError::UnknownCheckpoint { timeline, lsn }),
        }
    }
}

/// Returns the PostgreSQL timeline and the LSN of the backup's end, if it has a manifest.
fn read_manifest_end(directory: &Path) -> Result<Option<(u32, BackupEnd)>, PostgresError> {
    let path = directory.join("backup_manifest");
    if !path.exists() {
        return Ok(None);
    }
    let manifest = serde_json::from_str::<BackupManifest>(&read_text(&path)?).ok();
    let ranges = manifest
        .into_iter()
        .flat_map(|manifest| manifest.wal_ranges);
    let end = (ranges.max_by_key(|range| range.number))
        .and_then(|range| Some((range.number, BackupEnd::Lsn(parse_lsn(&range.end_lsn)?))));
    end.map(Some)
        .ok_or(PostgresError::InvalidBackupManifest(path))
}

/// Returns `timeline` and the LSN at which the history of the lineage's newest timeline leaves it.
/// It fails unless that history has the WAL of `timeline` below `lsn`.
fn find_shared_end(
    lineage: &Lineage,
    timeline: TimelineId,
    lsn: Lsn,
) -> Result<(TimelineSpec, Lsn), PostgresError> {
    let newest = lineage.iter_specs().next_back();
    let newest = newest.ok_or(PostgresError::AbandonedBackup(timeline))?.id;
    (lineage.iter_shared_ends(newest))
        .find(|&(spec, end_lsn)| spec.id == timeline && lsn <= end_lsn)
        .ok_or(PostgresError::AbandonedBackup(newest))
}

/// Fails unless every later primary has the end of the backup, which lies on `timeline`.
async fn wait_for_backup_end(
    client: &Client,
    lineage: &Lineage,
    timeline: TimelineId,
    end: BackupEnd,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let (BackupEnd::Lsn(mut search_lsn) | BackupEnd::Record(mut search_lsn)) = end;
    let (spec, shared_lsn) = find_shared_end(lineage, timeline, search_lsn)?;
    let newest = lineage.get_newest().id;
    let deadline = Instant::now() + timeout;
    loop {
        let is_final = has_seal_promise(client, &spec).await;
        let commit_lsn = client.get_reader().get_commit_lsn(timeline).await?;
        let is_found = match end {
            // A successor has all WAL below its switch LSN.
            BackupEnd::Lsn(lsn) => timeline != newest || lsn <= commit_lsn,
            BackupEnd::Record(lsn) => {
                let range = search_lsn..commit_lsn.min(shared_lsn);
                let end_lsn = find_backup_end(client, &spec, lsn..lsn + 1, range).await?;
                end_lsn.is_some()
            }
        };
        if is_found {
            return Ok(());
        } else if is_final {
            return Err(PostgresError::AbandonedBackup(newest));
        } else if Instant::now() >= deadline {
            return Err(PostgresError::UncommittedBackup {
                timeline,
                commit_lsn,
            });
        }
        // The last record of the previous segment may have been incomplete.
        let previous_lsn = commit_lsn.0.saturating_sub(spec.segment_size.to_bytes());
        search_lsn = search_lsn.max(Lsn(previous_lsn));
        tokio::time::sleep(COMMIT_POLL_INTERVAL).await;
    }
}

/// Fails if a recorded backup starts below `switch_lsn` in the history of `timeline`, and ends above it.
/// Its first hold does not show the end, so a listing would take it for recoverable.
pub(crate) async fn require_no_interrupted_backup(
    client: &Client,
    timeline: TimelineId,
    switch_lsn: Lsn,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, timeline).await?;
    let catalog = client.get_catalog_client().get_catalog();
    for (spec, shared_lsn) in lineage.iter_shared_ends(timeline) {
        let is_cut = switch_lsn < shared_lsn;
        for backup in list_backups(&catalog, spec.id) {
            let name = format!("{END_HOLD_PREFIX}{}", backup.name);
            let end_hold = (catalog.iter_lineage(spec.id))
                .find_map(|relative| catalog.require_hold(relative.id, &name).ok());
            if let Some(end_hold) = end_hold {
                if backup.lsn < switch_lsn.min(shared_lsn) && end_hold.lsn > switch_lsn {
                    return Err(PostgresError::InterruptedBackup(backup.name));
                }
            } else if is_cut && backup.lsn < switch_lsn {
                let commit_lsn = client.get_reader().get_commit_lsn(spec.id).await?;
                let start_range = backup.lsn..backup.lsn + spec.segment_size.to_bytes();
                let end = find_backup_end(client, &spec, start_range, backup.lsn..commit_lsn);
                if end.await? > Some(switch_lsn) {
                    return Err(PostgresError::InterruptedBackup(backup.name));
                }
            }
        }
    }
    Ok(())
}

/// Returns a timeline with expired WAL that continues `timeline` in the history of its lineage's newest.
async fn find_expired_successor(
    client: &Client,
    timeline: TimelineId,
) -> Result<Option<TimelineId>, PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_ancestors(client, timeline).await?;
    lineage.load_later(client, timeline).await?;
    let Some(newest) = lineage.iter_specs().next_back() else {
        return Ok(None);
    };
    let catalog = client.get_catalog_client().get_catalog();
    let history = lineage.iter_shared_ends(newest.id).map(|(spec, _)| spec);
    let mut successors = history.skip_while(|spec| spec.id != timeline).skip(1);
    let expired = successors.find(|spec| catalog.get_archive_start_lsn(spec) > spec.start_lsn);
    Ok(expired.map(|spec| spec.id))
}

/// Ends the holds of the backup `label` on `timeline` and its ancestors. It fails if there is none.
pub async fn release_backup(
    client: &Client,
    timeline: TimelineId,
    label: &str,
) -> Result<(), PostgresError> {
    let mut lineage = Lineage::default();
    lineage.load_relatives(client, timeline).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let mut holds = Vec::new();
    // In this order, an interruption leaves no listed backup without its end.
    for prefix in [BACKUP_HOLD_PREFIX, END_HOLD_PREFIX] {
        let name = format!("{prefix}{label}");
        let find_hold = |id| Some((id, catalog.require_hold(id, &name).ok()?));
        holds.extend(lineage.iter_specs().filter_map(|spec| find_hold(spec.id)));
    }
    if holds.is_empty() {
        return Err(PostgresError::UnknownBackup {
            timeline,
            label: label.to_owned(),
        });
    }
    for (timeline, hold) in holds {
        client.release_hold(timeline, &hold).await?;
    }
    Ok(())
}

/// Parses the line `START WAL LOCATION: LSN (file NAME)`, and returns its PostgreSQL timeline and LSN.
fn parse_backup_start(content: &str) -> Option<(u32, Lsn)> {
    let line = content
        .lines()
        .find_map(|line| line.strip_prefix("START WAL LOCATION: "))?;
    let (lsn, file_name) = line.split_once(" (file ")?;
    Some((parse_timeline_number(file_name).ok()?, parse_lsn(lsn)?))
}
