//! Runs the commands of one authenticated connection.

use std::pin::pin;

use bytes::{BufMut, Bytes};
use pgwire::messages::PgWireFrontendMessage;
use pgwire::messages::copy::{CopyBothResponse, CopyData, CopyDone};
use pgwire::messages::response::{CommandComplete, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::{Authentication, ParameterStatus};
use tokio::sync::Notify;
use walbroker_catalog::CatalogError;
use walbroker_client::{Client, ClientError};
use walbroker_core::{Lsn, MAX_LSN};
use walbroker_proto::Identity;

use super::commands::Command;
use super::wal_stream::{StreamItem, TimelineSwitch, WalStream, refresh_lineage};
use super::wire::{CLIENT_TIMEOUT, Receiver, Sender, Wire, build_error};
use crate::lineage::Lineage;
use crate::ownership::RecordedTimelines;
use crate::replication::get_postgres_time;
use crate::{DatabaseReference, PostgresError, format_lsn};

/// `pg_receivewal` refuses a later server than itself, so this is the oldest supported version.
const PARAMETERS: [(&str, &str); 3] = [
    ("server_version", "15.0 (walbroker)"),
    ("integer_datetimes", "on"),
    ("client_encoding", "SQL_ASCII"),
];

/// The type, three LSNs, the clock, and whether the client requests a reply.
const STATUS_UPDATE_BYTES: usize = 34;

pub(super) struct Session<'a> {
    client: &'a Client,
    wire: &'a mut Wire,
    lineage: Lineage,
}

impl<'a> Session<'a> {
    pub(super) fn new(client: &'a Client, wire: &'a mut Wire, lineage: Lineage) -> Self {
        Self {
            client,
            wire,
            lineage,
        }
    }

    /// Fails for another tenant's database exactly as for an unknown one.
    pub(super) async fn select_database(
        &mut self,
        identity: Identity,
        database: &DatabaseReference,
        recorded: &RecordedTimelines,
    ) -> Result<(), PostgresError> {
        let lookup = async {
            let timeline = database.find_timeline(self.client).await?;
            self.lineage.load_member(self.client, timeline).await?;
            // A deleted timeline still names its lineage.
            let catalog = self.client.get_catalog_client().get_catalog();
            if catalog.is_deleted(timeline) {
                self.lineage.load_later(self.client, timeline).await?;
            }
            Ok(self.lineage.iter_specs().next().copied())
        };
        match lookup.await {
            Ok(Some(spec)) if spec.is_postgres() && identity.can_see_tenant(spec.tenant) => {
                recorded.check_lineage(spec.id)?
            }
            Ok(_) | Err(ClientError::Catalog(CatalogError::UnknownDatabase(_))) => {
                return Err(build_error(
                    "3D000",
                    format!("database \"{database}\" does not exist"),
                ));
            }
            Err(error) => return Err(error.into()),
        }
        tracing::info!(%identity, %database, "a replication client has connected");
        refresh_lineage(self.client, &mut self.lineage).await?;
        // libpq tries its next host only after an error in the login.
        let newest = self.lineage.get_newest().id;
        self.client.get_reader().get_commit_lsn(newest).await?;
        Ok(())
    }

    pub(super) async fn run_commands(&mut self) -> Result<(), PostgresError> {
        self.wire.sender.queue_message(Authentication::Ok);
        for (name, value) in PARAMETERS {
            self.wire
                .sender
                .queue_message(ParameterStatus::new(name.into(), value.into()));
        }
        loop {
            self.wire
                .sender
                .queue_message(ReadyForQuery::new(TransactionStatus::Idle));
            self.wire.sender.flush_messages().await?;
            let text = match self.wire.receiver.read_message().await? {
                PgWireFrontendMessage::Query(query) => query.query,
                PgWireFrontendMessage::Terminate(_) => return Ok(()),
                _ => return Err(build_error("08P01", "expected a simple query")),
            };
            match Command::parse(&text) {
                Some(Command::IdentifySystem) => self.identify_system().await?,
                Some(Command::Show(name)) => self.show_setting(&name)?,
                Some(Command::TimelineHistory(number)) => self.send_history(number).await?,
                Some(Command::StartReplication(lsn, number)) => {
                    self.start_replication(lsn, number).await?
                }
                None => {
                    let message = format!(
                        "a gateway streams physical WAL, and has neither slots nor base backups, so it does not support \"{text:.100}\""
                    );
                    return Err(build_error("0A000", message));
                }
            }
        }
    }

    async fn identify_system(&mut self) -> Result<(), PostgresError> {
        refresh_lineage(self.client, &mut self.lineage).await?;
        let newest = self.lineage.get_newest().id;
        let commit_lsn = self.client.get_reader().get_commit_lsn(newest).await?;
        let lsn = commit_lsn.max(self.lineage.find_switch_lsn(newest).unwrap_or_default());
        self.wire.sender.queue_row(
            "IDENTIFY_SYSTEM",
            &[
                ("systemid", Some(&newest.high.to_string())),
                (
                    "timeline",
                    Some(&newest.get_postgres_timeline().to_string()),
                ),
                ("xlogpos", Some(&format_lsn(lsn))),
                ("dbname", None),
            ],
        );
        Ok(())
    }

    fn show_setting(&mut self, name: &str) -> Result<(), PostgresError> {
        let value = match name {
            "wal_segment_size" => format!(
                "{}MB",
                self.lineage.get_newest().segment_size.to_bytes() >> 20
            ),
            "data_directory_mode" => "0700".to_owned(),
            _ => {
                return Err(build_error(
                    "42704",
                    format!("a gateway has no setting \"{name:.100}\""),
                ));
            }
        };
        self.wire.sender.queue_row("SHOW", &[(name, Some(&value))]);
        Ok(())
    }

    /// A standby asks for every number up to the newest, so one without ancestors gets an empty history.
    async fn send_history(&mut self, number: u32) -> Result<(), PostgresError> {
        if number > self.lineage.get_newest().id.get_postgres_timeline() {
            refresh_lineage(self.client, &mut self.lineage).await?;
        }
        let newest = self.lineage.get_newest().id;
        let name = format!("{number:08X}.history");
        if number > newest.get_postgres_timeline() {
            return Err(build_error(
                "58P01",
                format!("the database has no file {name}"),
            ));
        }
        let content = self
            .lineage
            .build_history(newest.with_postgres_timeline(number))
            .to_string();
        let columns = [("filename", Some(&*name)), ("content", Some(&*content))];
        self.wire.sender.queue_row("TIMELINE_HISTORY", &columns);
        Ok(())
    }

    async fn start_replication(
        &mut self,
        lsn: Lsn,
        number: Option<u32>,
    ) -> Result<(), PostgresError> {
        let Wire { receiver, sender } = &mut self.wire;
        if lsn >= MAX_LSN {
            return Err(build_error(
                "22003",
                format!(
                    "requested starting point {} is out of range",
                    format_lsn(lsn)
                ),
            ));
        }
        let stream = WalStream::new(self.client, &mut self.lineage, number, lsn)?;
        // `pg_receivewal` requires the copy mode even at the end of its timeline.
        let switch = run_copy(receiver, sender, stream).await?;
        let tag = "START_STREAMING";
        match switch {
            Some(TimelineSwitch { next_number, lsn }) => sender.queue_row(
                tag,
                &[
                    ("next_tli", Some(&next_number.to_string())),
                    ("next_tli_startpos", Some(&format_lsn(lsn))),
                ],
            ),
            None => sender.queue_message(CommandComplete::new(tag.to_owned())),
        }
        sender.queue_message(CommandComplete::new("START_REPLICATION".to_owned()));
        Ok(())
    }
}

/// Streams until both sides have sent `CopyDone`. Returns `None` if the client was first.
async fn run_copy(
    receiver: &mut Receiver,
    sender: &mut Sender,
    stream: WalStream<'_>,
) -> Result<Option<TimelineSwitch>, PostgresError> {
    sender.queue_message(CopyBothResponse::new(0, 0, Vec::new()));
    sender.flush_messages().await?;
    let reply_request = Notify::new();
    let mut feedback = pin!(receive_feedback(receiver, &reply_request));
    let switch = tokio::select! {
        result = &mut feedback => result.map(|()| None)?,
        result = send_wal(sender, stream, &reply_request) => Some(result?),
    };
    sender.queue_message(CopyDone::new());
    sender.flush_messages().await?;
    if switch.is_some() {
        feedback.await?;
    }
    Ok(switch)
}

/// Returns at the client's `CopyDone`. Its positions and its `hot_standby_feedback` have no effect.
async fn receive_feedback(
    receiver: &mut Receiver,
    reply_request: &Notify,
) -> Result<(), PostgresError> {
    loop {
        match receiver.read_message().await? {
            PgWireFrontendMessage::CopyData(message) => {
                if let [b'r', .., 1] = message.data[..]
                    && message.data.len() == STATUS_UPDATE_BYTES
                {
                    reply_request.notify_one();
                }
            }
            PgWireFrontendMessage::CopyDone(_) => return Ok(()),
            _ => return Err(std::io::Error::from(std::io::ErrorKind::ConnectionAborted).into()),
        }
    }
}

async fn send_wal(
    sender: &mut Sender,
    mut stream: WalStream<'_>,
    reply_request: &Notify,
) -> Result<TimelineSwitch, PostgresError> {
    // A client with no status interval sends nothing unless it is asked.
    let mut interval = tokio::time::interval(CLIENT_TIMEOUT / 3);
    interval.reset();
    loop {
        let lsn = stream.get_sent_lsn();
        let mut next_item = pin!(stream.next_item());
        let item = loop {
            let needs_reply = tokio::select! {
                biased;
                () = reply_request.notified() => false,
                _ = interval.tick() => true,
                item = &mut next_item => break item?,
            };
            send_copy_data(sender, b'k', &[lsn], &[needs_reply.into()]).await?;
        };
        match item {
            StreamItem::Data(data) => {
                send_copy_data(sender, b'w', &[lsn, lsn + data.len() as u64], &data).await?
            }
            StreamItem::End(switch) => return Ok(switch),
        }
    }
}

/// A keepalive and a message with WAL both have their LSNs, the clock, and then `payload`.
async fn send_copy_data(
    sender: &mut Sender,
    tag: u8,
    lsns: &[Lsn],
    payload: &[u8],
) -> std::io::Result<()> {
    let mut body = vec![tag];
    for lsn in lsns {
        body.put_u64(lsn.0);
    }
    body.put_u64(get_postgres_time());
    body.extend_from_slice(payload);
    sender.queue_message(CopyData::new(Bytes::from(body)));
    sender.flush_messages().await
}
