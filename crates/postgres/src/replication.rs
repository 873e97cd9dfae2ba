//! The commands and messages of PostgreSQL's streaming replication protocol.

use std::io;
use std::time::{Duration, UNIX_EPOCH};

use bytes::{Buf, BufMut, Bytes};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend::CopyData;
use walbroker_core::{Lsn, SegmentSize};

use crate::connection::{Connection, MessageReader, MessageWriter, build_protocol_error};
use crate::history::History;
use crate::names::{SlotName, parse_lsn};
use crate::{PostgresError, WalSource, format_lsn};

/// PostgreSQL's timestamps count from 2000-01-01.
const POSTGRES_EPOCH: Duration = Duration::from_secs(946_684_800);

/// The server sends nothing during a checkpoint.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(600);

/// The start LSN, the server's end LSN and its clock.
const WAL_HEADER_BYTES: usize = 24;

/// Whether a stream uses a timeline's slot, which admits one stream at a time.
#[derive(Clone, Copy)]
pub(crate) enum SlotUse {
    Acquire(SlotName),
    Skip,
}

/// What a timeline's slot retains.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SlotState {
    Missing,
    /// As after exceeding `max_slot_wal_keep_size`.
    Unreserved,
    /// The slot's `restart_lsn`.
    Reserved(Lsn),
}

impl Connection {
    /// Returns the primary's identity and the end of its flushed WAL.
    pub(crate) async fn identify_system(&mut self) -> Result<(WalSource, Lsn), PostgresError> {
        let row = self.query_row("IDENTIFY_SYSTEM").await?;
        let parse_row = || {
            let [system_id, postgres_timeline, flush_lsn] = row.first_chunk()?;
            let source = WalSource {
                system_id: system_id.parse().ok()?,
                postgres_timeline: postgres_timeline.parse().ok()?,
            };
            Some((source, parse_lsn(flush_lsn)?))
        };
        parse_row()
            .ok_or_else(|| PostgresError::Protocol(format!("IDENTIFY_SYSTEM returned {row:?}")))
    }

    pub(crate) async fn get_segment_size(&mut self) -> Result<SegmentSize, PostgresError> {
        let text = self.show_setting("wal_segment_size").await?;
        let parse_unit = |unit, shift: u32| {
            Some(u64::from(text.strip_suffix(unit)?.parse::<u16>().ok()?) << shift)
        };
        let byte_count = parse_unit("MB", 20)
            .or(parse_unit("GB", 30))
            .ok_or_else(|| PostgresError::Protocol(format!("wal_segment_size is {text:?}")))?;
        byte_count.try_into().map_err(PostgresError::SegmentSize)
    }

    /// Returns the ancestors of the server's timeline `number`.
    pub(crate) async fn read_history(&mut self, number: u32) -> Result<History, PostgresError> {
        let content = self.read_history_content(number).await?;
        History::parse(&content).ok_or_else(|| {
            PostgresError::Protocol(format!("TIMELINE_HISTORY returned {content:?}"))
        })
    }

    /// Returns the history file of timeline `number`, or an empty string if the server has none.
    pub(crate) async fn read_history_content(
        &mut self,
        number: u32,
    ) -> Result<String, PostgresError> {
        if number == 1 {
            return Ok(String::new());
        }
        let row = match self.query_row(&format!("TIMELINE_HISTORY {number}")).await {
            // A base backup without WAL omits the file.
            Err(error) if error.is_missing_file() => return Ok(String::new()),
            result => result?,
        };
        let content = row.get(1).cloned();
        content.ok_or_else(|| PostgresError::Protocol(format!("TIMELINE_HISTORY returned {row:?}")))
    }

    pub(crate) async fn is_in_recovery(&mut self) -> Result<bool, PostgresError> {
        Ok(self.show_setting("in_hot_standby").await? == "on")
    }

    pub(crate) async fn require_primary(&mut self) -> Result<(), PostgresError> {
        if self.is_in_recovery().await? {
            return Err(PostgresError::InRecovery);
        }
        Ok(())
    }

    pub(crate) async fn read_slot(&mut self, slot: SlotName) -> Result<SlotState, PostgresError> {
        let command = format!("READ_REPLICATION_SLOT {slot}");
        match &self.query_row(&command).await?[..] {
            [slot_type, restart_lsn, ..] if !slot_type.is_empty() => {
                Ok(parse_lsn(restart_lsn).map_or(SlotState::Unreserved, SlotState::Reserved))
            }
            _ => Ok(SlotState::Missing),
        }
    }

    /// Makes the server keep its WAL from its last checkpoint on, while this connection lasts.
    pub(crate) async fn create_temporary_slot(&mut self) -> Result<SlotName, PostgresError> {
        let slot = SlotName::Temporary(rand::random());
        let command = format!("CREATE_REPLICATION_SLOT {slot} TEMPORARY PHYSICAL RESERVE_WAL");
        self.query_row(&command).await.map(|_| slot)
    }

    /// Makes the server keep its WAL from its last checkpoint on, until `slot` advances.
    pub(crate) async fn create_slot(&mut self, slot: SlotName) -> Result<(), PostgresError> {
        let command = format!("CREATE_REPLICATION_SLOT {slot} PHYSICAL RESERVE_WAL");
        self.query_row(&command).await.map(drop)
    }

    /// Drops `slot` if it exists, and fails if a stream uses it.
    pub(crate) async fn drop_slot(&mut self, slot: SlotName) -> Result<(), PostgresError> {
        // The server would log an error for a missing slot.
        if self.read_slot(slot).await? == SlotState::Missing {
            return Ok(());
        }
        let command = format!("DROP_REPLICATION_SLOT {slot}");
        self.query_row(&command).await.map(drop)
    }

    /// Waits for an immediate checkpoint, which saves every slot. A replication connection can request
    /// one only as the start of a base backup, which the end of this connection aborts.
    pub(crate) async fn request_checkpoint(mut self) -> Result<(), PostgresError> {
        let command = "BASE_BACKUP (LABEL 'walbroker checkpoint', CHECKPOINT 'fast', WAIT false)";
        self.wait_for_first_result(command, CHECKPOINT_TIMEOUT)
            .await
    }

    pub(crate) async fn start_replication(
        &mut self,
        number: u32,
        lsn: Lsn,
        slot_use: SlotUse,
    ) -> Result<(), PostgresError> {
        let slot_clause = match slot_use {
            SlotUse::Acquire(slot) => format!("SLOT {slot}"),
            SlotUse::Skip => String::new(),
        };
        let lsn = format_lsn(lsn);
        self.start_copy(&format!(
            "START_REPLICATION {slot_clause} PHYSICAL {lsn} TIMELINE {number}"
        ))
        .await
    }
}

impl MessageReader {
    /// Returns the next WAL bytes, which must start at `expected_lsn`.
    pub(crate) async fn read_wal(&mut self, expected_lsn: Lsn) -> Result<Bytes, PostgresError> {
        let end_lsn = self.stream_end_lsn.unwrap_or(Lsn(u64::MAX));
        if expected_lsn >= end_lsn {
            return Err(PostgresError::StreamEnded);
        }
        loop {
            let body = match self.read_message().await? {
                Message::CopyData(body) => body,
                // Only a shutdown omits CopyDone, once this client has confirmed its checkpoint.
                Message::CommandComplete(_) => return Err(PostgresError::PrimaryStopped),
                _ => return Err(PostgresError::StreamEnded),
            };
            if let [b'k', .., 1] = body.data() {
                self.status_request.notify_one();
            }
            if let Some((mut data, lsn)) = parse_wal_message(body.into_bytes(), expected_lsn)? {
                self.server_lsn = lsn;
                data.truncate((end_lsn - expected_lsn) as usize);
                return Ok(data);
            }
        }
    }
}

/// Returns the data and the server's end LSN, or `None` for a keepalive.
fn parse_wal_message(
    mut message: Bytes,
    expected_lsn: Lsn,
) -> Result<Option<(Bytes, Lsn)>, PostgresError> {
    match message.try_get_u8() {
        Ok(b'k') => Ok(None),
        Ok(b'w') if message.len() >= WAL_HEADER_BYTES => {
            let mut header = message.split_to(WAL_HEADER_BYTES);
            match Lsn(header.get_u64()) {
                lsn if lsn == expected_lsn => Ok(Some((message, Lsn(header.get_u64())))),
                lsn => Err(PostgresError::Protocol(format!(
                    "WAL at LSN {} instead of {}",
                    format_lsn(lsn),
                    format_lsn(expected_lsn)
                ))),
            }
        }
        _ => Err(build_protocol_error("XLogData or a keepalive")),
    }
}

/// Returns the clock of the protocol's messages, in microseconds.
pub(crate) fn get_postgres_time() -> u64 {
    let time = (UNIX_EPOCH + POSTGRES_EPOCH).elapsed().unwrap_or_default();
    time.as_micros() as u64
}

impl MessageWriter {
    /// Reports `commit_lsn` as written, flushed and applied, so that every level of
    /// `synchronous_commit` waits for a quorum. Each later read of the timeline returns that WAL.
    pub(crate) async fn send_status(
        &mut self,
        commit_lsn: Lsn,
        needs_reply: bool,
    ) -> io::Result<()> {
        let mut body = vec![b'r'];
        for value in [
            commit_lsn.0,
            commit_lsn.0,
            commit_lsn.0,
            get_postgres_time(),
        ] {
            body.put_u64(value);
        }
        body.put_u8(needs_reply.into());
        self.send_message(|buffer| CopyData::new(&body[..]).map(|message| message.write(buffer)))
            .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncated_or_misplaced_wal_message_is_refused() {
        let message = Bytes::from([&b"w"[..], &7u64.to_be_bytes(), &[0; 16], b"data"].concat());
        assert_eq!(
            parse_wal_message(message.clone(), Lsn(7))
                .unwrap()
                .unwrap()
                .0,
            "data"
        );
        assert!(parse_wal_message(message.clone(), Lsn(8)).is_err());
        for byte_count in 0..=WAL_HEADER_BYTES {
            assert!(parse_wal_message(message.slice(..byte_count), Lsn(7)).is_err());
        }
    }
}
