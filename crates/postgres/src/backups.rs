//! Records base backups as holds, so that no expiry removes the WAL that they need.

use std::path::Path;

use walbroker_catalog::Hold;
use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};

use crate::PostgresError;
use crate::lineage::Lineage;
use crate::names::{parse_lsn, parse_timeline_number};
use crate::restore::check_data_directory;
use crate::socket::read_text;

/// Precedes a backup's label in the name of its hold.
pub(crate) const BACKUP_HOLD_PREFIX: &str = "backup-";

/// Keeps the WAL of the lineage of `timeline` from the first segment of the base backup in `directory`.
pub async fn record_backup(
    client: &Client,
    timeline: TimelineId,
    label: &str,
    directory: &Path,
) -> Result<Hold, PostgresError> {
    check_data_directory(directory, timeline)?;
    let path = directory.join("backup_label");
    let start = parse_backup_start(&read_text(&path)?);
    let (number, lsn) = start.ok_or(PostgresError::InvalidBackupLabel(path))?;
    let spec = client
        .find_timeline(timeline.with_postgres_timeline(number))
        .await?;
    let name = format!("{BACKUP_HOLD_PREFIX}{label}");
    let hold = client
        .create_hold(spec.id, &name, spec.segment_size.round_down(lsn))
        .await?;
    // The hold stops every later expiry, so none can follow this check.
    if let Some(successor) = find_expired_successor(client, spec.id).await? {
        client.release_hold(spec.id, &hold).await?;
        return Err(PostgresError::ExpiredSuccessor(successor));
    }
    Ok(hold)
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
    let (mut lineage, name) = (Lineage::default(), format!("{BACKUP_HOLD_PREFIX}{label}"));
    lineage.load_relatives(client, timeline).await?;
    let catalog = client.get_catalog_client().get_catalog();
    let find_hold = |id| Some((id, catalog.require_hold(id, &name).ok()?));
    let holds = Vec::from_iter(lineage.iter_specs().filter_map(|spec| find_hold(spec.id)));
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
