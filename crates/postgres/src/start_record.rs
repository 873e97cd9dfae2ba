//! Finds the record that the module has written at a data directory's last start as a primary.

use std::time::Duration;

use walbroker_client::Client;
use walbroker_core::{Lsn, TimelineId};

use crate::PostgresError;
use crate::lineage::{Entry, look_up_timeline};
use crate::records::compare_record_data;
use crate::server::Server;

const SETTING_NAME: &str = "walbroker.start_record";

/// The record is usually in the store, whose outage must not stop a failover.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails if the lineage of `timeline` has other WAL in the place of the start record of `server`, which then
/// has diverged there. A log that cannot supply that WAL is no evidence against the server.
pub(crate) async fn verify_start_record(
    client: &Client,
    server: &mut Server,
    timeline: TimelineId,
) -> Result<(), PostgresError> {
    let text = match server.connection.show_setting(SETTING_NAME).await {
        Err(error) if error.is_undefined_object() => return Ok(()),
        result => result?,
    };
    if text.is_empty() {
        return Ok(());
    }
    let (number, lsn, nonce) = parse_start_record(&text)
        .ok_or_else(|| PostgresError::Protocol(format!("{SETTING_NAME} = {text:.100}")))?;
    let compare = async {
        let timeline = timeline.with_postgres_timeline(number);
        let Entry::Live(spec) = look_up_timeline(client, timeline).await? else {
            return Ok(None);
        };
        let catalog = client.get_catalog_client().get_catalog();
        if lsn < catalog.get_archive_start_lsn(&spec) {
            return Ok(None);
        }
        let end_lsn = client.get_reader().get_commit_lsn(timeline).await?;
        let bytes = nonce.to_le_bytes().into_iter().enumerate().collect();
        compare_record_data(client, &spec, lsn..end_lsn, bytes).await
    };
    let error = match tokio::time::timeout(READ_TIMEOUT, compare).await {
        Ok(Ok(Some(false))) => return Err(PostgresError::Diverged(lsn)),
        Ok(Ok(_)) => return Ok(()),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("no answer within {READ_TIMEOUT:?}"),
    };
    tracing::warn!(error, %lsn, "cannot compare the standby's start record at lsn");
    Ok(())
}

fn parse_start_record(text: &str) -> Option<(u32, Lsn, u64)> {
    let (number, rest) = text.split_once(' ')?;
    let (lsn, nonce) = rest.split_once(' ')?;
    Some((
        number.parse().ok()?,
        Lsn(lsn.parse().ok()?),
        nonce.parse().ok()?,
    ))
}
