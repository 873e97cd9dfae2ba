//! Stops a recovery whose target timeline rests on a false denial by the store.
//!
//! Unlike a standby, a server with `recovery.signal` looks for the latest timeline only at its start.
//! The end of the log needs a quorum, so a denial from that time can be checked before recovery ends.

use std::path::Path;

use walbroker_client::Client;
use walbroker_core::TimelineId;

use crate::PostgresError;
use crate::lineage::{Entry, find_confirmed_entry, look_up_timeline};
use crate::restore::{read_optional_file, write_temporary_file};

/// Holds the id of the denied timeline. A restart removes this file, and repeats the search.
const DENIAL_PATH: &str = "base/pgsql_tmp/pgsql_tmp_walbroker_unconfirmed_denial";

/// Records that the server in `data_directory` gets no history file of `timeline`, although no node
/// has confirmed its absence.
pub(crate) fn record_unconfirmed_denial(
    data_directory: &Path,
    timeline: TimelineId,
) -> Result<(), PostgresError> {
    let has_file = |name| data_directory.join(name).exists();
    if has_file("recovery.signal") && !has_file("standby.signal") && !has_file(DENIAL_PATH) {
        let path = data_directory.join(DENIAL_PATH);
        write_temporary_file(&path, &timeline.to_string())
            .map_err(|cause| PostgresError::WriteFile { path, cause })?;
    }
    Ok(())
}

/// Fails if the timeline of [`record_unconfirmed_denial`] exists.
pub(crate) async fn check_unconfirmed_denial(
    client: &Client,
    data_directory: &Path,
) -> Result<(), PostgresError> {
    if let Some(timeline) = read_denied_timeline(data_directory)?
        && !matches!(look_up_timeline(client, timeline).await?, Entry::Unknown)
    {
        return Err(PostgresError::FalseDenial(timeline));
    }
    Ok(())
}

/// Fails while no node confirms that the store shows the recovery in `data_directory` its latest
/// timeline. A recovery with a target may end before any later check.
pub async fn require_confirmed_denial(
    client: &Client,
    data_directory: &Path,
) -> Result<(), PostgresError> {
    if let Some(timeline) = read_denied_timeline(data_directory)?
        && find_confirmed_entry(client, timeline).await?.is_none()
    {
        return Err(PostgresError::UnconfirmedDenial(timeline));
    }
    check_unconfirmed_denial(client, data_directory).await
}

fn read_denied_timeline(data_directory: &Path) -> Result<Option<TimelineId>, PostgresError> {
    let content = read_optional_file(&data_directory.join(DENIAL_PATH))?;
    Ok(content.and_then(|content| String::from_utf8_lossy(&content).parse().ok()))
}
