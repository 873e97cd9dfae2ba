//! Detects a standby that has rejected the newest timeline, because it has replayed beyond the switch.
//!
//! PostgreSQL only logs that, and keeps answering queries. The order of its requests shows it: once it
//! has accepted a history file, it first asks for each segment on the newest timeline that covers it.

use std::fs;
use std::path::Path;

use walbroker_client::Client;
use walbroker_core::TimelineId;

use crate::lineage::{Entry, Lineage, look_up_timeline};
use crate::restore::write_temporary_file;
use crate::{PostgresError, WalFileName};

/// Holds the number of the last history file, until the next request for a segment or a restart.
const HISTORY_NUMBER_PATH: &str = "base/pgsql_tmp/pgsql_tmp_walbroker_history_number";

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
