//! Finds the record that the module has written at a data directory's last start as a primary.

use std::time::Duration;

use walbroker_catalog::CatalogError;
use walbroker_client::{Client, ClientError};
use walbroker_core::{Lsn, TimelineId};

use crate::PostgresError;
use crate::lineage::{Entry, look_up_timeline};
use crate::records::compare_record_data;
use crate::server::Server;

const SETTING_NAME: &str = "walbroker.start_record";

/// A confirmed record is usually in the store, whose outage must not stop a failover.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// The content of the module's file.
struct StartRecord {
    postgres_timeline: u32,
    lsn: Lsn,
    nonce: u64,
    /// Whether ingestion has confirmed the record to the server that has written it.
    is_confirmed: bool,
}

/// Fails if the lineage of `timeline` has other WAL in the place of the start record of `server`, which then
/// has diverged there. If the log does not supply that WAL within `timeout`, the record must be confirmed.
pub(crate) async fn verify_start_record(
    client: &Client,
    server: &mut Server,
    timeline: TimelineId,
    timeout: Duration,
) -> Result<(), PostgresError> {
    let text = match server.connection.show_setting(SETTING_NAME).await {
        Err(error) if error.is_undefined_object() => return Ok(()),
        result => result?,
    };
    if text.is_empty() {
        return Ok(());
    }
    let record = parse_start_record(&text)
        .ok_or_else(|| PostgresError::Protocol(format!("{SETTING_NAME} = {text:.100}")))?;
    let (lsn, is_confirmed) = (record.lsn, record.is_confirmed);
    let timeout = if is_confirmed { READ_TIMEOUT } else { timeout };
    let comparison = has_other_record(client, timeline, &record);
    let cause = match tokio::time::timeout(timeout, comparison).await {
        Ok(Ok(true)) => return Err(PostgresError::Diverged(lsn)),
        Ok(Ok(false)) => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no answer within {timeout:?}"),
    };
    is_confirmed
        .then_some(())
        .ok_or(PostgresError::UnverifiedStart { lsn, cause })
}

/// Returns false also for a `record` before the lineage, or beyond the end of its timeline.
async fn has_other_record(
    client: &Client,
    timeline: TimelineId,
    record: &StartRecord,
) -> Result<bool, PostgresError> {
    let timeline = timeline.with_postgres_timeline(record.postgres_timeline);
    let spec = match look_up_timeline(client, timeline).await? {
        Entry::Live(spec) if spec.start_lsn <= record.lsn => spec,
        Entry::Live(_) | Entry::Unknown => return Ok(false),
        Entry::Deleted => {
            return Err(ClientError::from(CatalogError::DeletedTimeline(timeline)).into());
        }
    };
    let end_lsn = client.get_reader().get_commit_lsn(timeline).await?;
    let bytes = record.nonce.to_le_bytes().into_iter().enumerate().collect();
    let is_equal = compare_record_data(client, &spec, record.lsn..end_lsn, bytes).await?;
    Ok(is_equal == Some(false))
}

fn parse_start_record(text: &str) -> Option<StartRecord> {
    let mut fields = text.split(' ');
    Some(StartRecord {
        postgres_timeline: fields.next()?.parse().ok()?,
        lsn: Lsn(fields.next()?.parse().ok()?),
        nonce: fields.next()?.parse().ok()?,
        is_confirmed: fields.next() == Some("confirmed"),
    })
}
