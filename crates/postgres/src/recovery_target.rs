//! Detects a standby that has replayed beyond the switch to the timeline that it would follow.
//!
//! A running one only logs that, and keeps answering queries. The order of its requests shows it: once it
//! has accepted a history file, it first asks for each segment on the newest timeline that covers it.

use std::fs;
use std::path::Path;

use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};

use crate::history::History;
use crate::lineage::{Entry, Lineage, look_up_timeline};
use crate::restore::{read_optional_file, write_temporary_file};
use crate::{PostgresError, WalFileName};

/// Holds the number of the last history file, until the next request for a segment or a restart.
const HISTORY_NUMBER_PATH: &str = "base/pgsql_tmp/pgsql_tmp_walbroker_history_number";

/// The offsets of `checkPoint` and `checkPointCopy.ThisTimeLineID` in `pg_control`.
const CHECKPOINT_LSN_OFFSET: usize = 32;
const CHECKPOINT_TIMELINE_OFFSET: usize = 48;

/// Records that the server in `data_directory` receives the history file of timeline `number`.
pub(crate) fn record_history_request(data_directory: &Path, number: u32) {
    if data_directory.join("standby.signal").exists() {
        _ = write_temporary_file(
            &data_directory.join(HISTORY_NUMBER_PATH),
            &number.to_string(),
        );
    }
}

/// Fails if the request for the segment `name` shows that the server has rejected the newest timeline
/// in the lineage of `timeline`.
pub(crate) async fn check_segment_request(
    client: &Client,
    timeline: TimelineId,
    name: &str,
    data_directory: &Path,
) -> Result<(), PostgresError> {
    let path = data_directory.join(HISTORY_NUMBER_PATH);
    if let Ok(text) = fs::read_to_string(&path)
        && fs::remove_file(&path).is_ok()
        && let Ok(number) = text.parse()
        && let target = timeline.with_postgres_timeline(number)
        && let Entry::Live(spec) = look_up_timeline(client, target).await?
    {
        let file = WalFileName::parse(name, spec.segment_size)?;
        let mut lineage = Lineage::default();
        lineage.load_ancestors(client, target).await?;
        let lsn = spec.segment_size.get_range(file.segment).start;
        let owner = lineage
            .build_history(target)
            .find_segment_owner(lsn, spec.segment_size);
        // A server also restores the history files of all numbers below its target.
        if file.postgres_timeline < owner.unwrap_or(number)
            && let Entry::Unknown =
                look_up_timeline(client, timeline.with_postgres_timeline(number + 1)).await?
        {
            return Err(PostgresError::RejectedTimeline(target));
        }
    }
    Ok(())
}

/// Renames a standby's own history file `name`, which the lineage lacks, if its checkpoint is beyond
/// the switch. A crash during a promotion leaves such a file, with which the standby cannot start.
pub(crate) fn rename_abandoned_history(
    data_directory: &Path,
    name: &str,
) -> Result<(), PostgresError> {
    let path = data_directory.join("pg_wal").join(name);
    if data_directory.join("standby.signal").exists()
        && let Some(content) = read_optional_file(&path)?
        && let Some(history) = History::parse(&String::from_utf8_lossy(&content))
        && let Some(control) = read_optional_file(&data_directory.join("global/pg_control"))?
        && let Some((number, checkpoint_lsn)) = parse_checkpoint(&control)
        && history
            .find_switch_lsn(number)
            .is_some_and(|lsn| lsn <= checkpoint_lsn)
    {
        fs::rename(&path, path.with_extension("abandoned"))
            .map_err(|cause| PostgresError::WriteFile { path, cause })?;
    }
    Ok(())
}

/// Returns the PostgreSQL timeline and the LSN of the checkpoint in the `control` file.
pub(crate) fn parse_checkpoint(control: &[u8]) -> Option<(u32, Lsn)> {
    let number = u32::from_ne_bytes(*control.get(CHECKPOINT_TIMELINE_OFFSET..)?.first_chunk()?);
    let lsn = u64::from_ne_bytes(*control.get(CHECKPOINT_LSN_OFFSET..)?.first_chunk()?);
    Some((number, Lsn(lsn)))
}
