//! A connection to PostgreSQL: framing, authentication and simple queries.
//!
//! `tokio-postgres` has neither the `replication` startup parameter nor the copy-both mode, so this
//! module uses the message code beneath it.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use fallible_iterator::FallibleIterator;
use postgres_protocol::authentication::sasl::SCRAM_SHA_256;
use postgres_protocol::message::backend::{ERROR_RESPONSE_TAG, ErrorResponseBody, Header, Message};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::Notify;
use walbroker_core::Lsn;
use walbroker_core::timeouts::INGESTION_STREAM_TIMEOUT;

use crate::scram::ScramClient;
use crate::socket::Socket;
use crate::{PostgresError, PrimarySettings};

/// How long a connection or a command may take to answer.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// The module lets only clients with this parameter confirm commits. Any server accepts it.
const CLIENT_PARAMETER: (&str, &str) = ("walbroker.client_version", env!("CARGO_PKG_VERSION"));

/// PostgreSQL sends at most 16 WAL pages in a message, which is 1 MiB at the largest page size.
const MAX_MESSAGE_BYTES: usize = 2 << 20;

/// What an idle connection keeps. A larger message gets a buffer of its own size.
const READ_BUFFER_BYTES: usize = 16 << 10;
const HEADER_BYTES: usize = 5;
const COPY_BOTH_RESPONSE_TAG: u8 = b'W';

enum Frame {
    Message(Message),
    /// `postgres-protocol` does not parse this message.
    CopyBothResponse,
}

pub(crate) struct MessageReader {
    socket: ReadHalf<Box<dyn Socket>>,
    buffer: BytesMut,
    /// The LSN from which the current stream of an ancestor timeline is not the server's WAL.
    pub(crate) stream_end_lsn: Option<Lsn>,
    /// The end of the server's WAL, as of the last message with WAL.
    pub(crate) server_lsn: Lsn,
    /// Notified when the server asks for a status update.
    pub(crate) status_request: Arc<Notify>,
    pub(crate) silence_timeout: Duration,
}

impl MessageReader {
    /// Skips notices, and converts an error response to an error.
    pub(crate) async fn read_message(&mut self) -> Result<Message, PostgresError> {
        match self.read_frame().await? {
            Frame::Message(message) => Ok(message),
            Frame::CopyBothResponse => Err(build_protocol_error("no CopyBothResponse")),
        }
    }

    async fn read_frame(&mut self) -> Result<Frame, PostgresError> {
        loop {
            match self.parse_frame()? {
                Some(Frame::Message(Message::ErrorResponse(body))) => {
                    return Err(parse_error(&body)?);
                }
                Some(Frame::Message(Message::NoticeResponse(_) | Message::ParameterStatus(_))) => {}
                Some(frame) => return Ok(frame),
                None => self.fill_buffer().await?,
            }
        }
    }

    fn parse_frame(&mut self) -> Result<Option<Frame>, PostgresError> {
        let Some(header) = Header::parse(&self.buffer)? else {
            return Ok(None);
        };
        let byte_count = header.len() as usize + 1;
        if byte_count > MAX_MESSAGE_BYTES && header.tag() == ERROR_RESPONSE_TAG {
            // A postmaster that cannot fork sends text in place of the length, as protocol 2 did.
            let message = String::from_utf8_lossy(&self.buffer[1..]);
            return Err(io::Error::other(message.trim_end_matches(['\0', '\n'])).into());
        }
        if byte_count > MAX_MESSAGE_BYTES {
            return Err(build_protocol_error("a message of at most 2 MiB"));
        }
        if self.buffer.len() < byte_count {
            return Ok(None);
        }
        if header.tag() == COPY_BOTH_RESPONSE_TAG {
            self.buffer.advance(byte_count);
            return Ok(Some(Frame::CopyBothResponse));
        }
        Ok(Message::parse(&mut self.buffer)?.map(Frame::Message))
    }

    async fn fill_buffer(&mut self) -> io::Result<()> {
        let message_bytes =
            Header::parse(&self.buffer)?.map_or(0, |header| header.len() as usize + 1);
        if self.buffer.capacity() < message_bytes.max(HEADER_BYTES) {
            // `reserve` would reuse the largest allocation that the buffer has ever had.
            let mut buffer = BytesMut::with_capacity(message_bytes.max(READ_BUFFER_BYTES));
            buffer.extend_from_slice(&self.buffer);
            self.buffer = buffer;
        }
        let timeout = self.silence_timeout;
        match tokio::time::timeout(timeout, self.socket.read_buf(&mut self.buffer)).await {
            Ok(Ok(0)) => Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(result) => result.map(drop),
            Err(_) => Err(io::Error::new(
                io::ErrorKind::TimedOut,
                format!("the server has sent nothing for {timeout:?}"),
            )),
        }
    }
}

pub(crate) struct MessageWriter {
    socket: WriteHalf<Box<dyn Socket>>,
    buffer: BytesMut,
}

impl MessageWriter {
    pub(crate) async fn send_message(
        &mut self,
        encode: impl FnOnce(&mut BytesMut) -> io::Result<()>,
    ) -> io::Result<()> {
        encode(&mut self.buffer)?;
        self.socket.write_all_buf(&mut self.buffer).await?;
        self.socket.flush().await
    }
}

pub(crate) struct Connection {
    pub(crate) reader: MessageReader,
    pub(crate) writer: MessageWriter,
}

impl Connection {
    /// Opens a connection for the commands of physical replication.
    pub(crate) async fn open_replication(
        settings: &PrimarySettings,
    ) -> Result<Self, PostgresError> {
        Self::open(settings, &[("replication", "true"), CLIENT_PARAMETER]).await
    }

    /// Like [`Self::open_replication`], but the server ends a stream after [`INGESTION_STREAM_TIMEOUT`].
    pub(crate) async fn open_ingestion(settings: &PrimarySettings) -> Result<Self, PostgresError> {
        let timeout = format!("{}ms", INGESTION_STREAM_TIMEOUT.as_millis());
        let mode = [
            ("replication", "true"),
            CLIENT_PARAMETER,
            ("wal_sender_timeout", &timeout),
        ];
        Self::open(settings, &mode).await
    }

    /// Opens a connection for SQL. The owner of `database` can set its `search_path`, and would otherwise
    /// get this role to run their functions and operators.
    pub(crate) async fn open_session(
        settings: &PrimarySettings,
        database: &str,
    ) -> Result<Self, PostgresError> {
        let search_path = ("search_path", "pg_catalog, pg_temp");
        Self::open(settings, &[("database", database), search_path]).await
    }

    async fn open(
        settings: &PrimarySettings,
        mode: &[(&str, &str)],
    ) -> Result<Self, PostgresError> {
        let socket = tokio::time::timeout(SILENCE_TIMEOUT, settings.open_socket()).await;
        let (read_half, write_half) = tokio::io::split(socket.map_err(io::Error::from)??);
        let mut connection = Self {
            reader: MessageReader {
                socket: read_half,
                buffer: BytesMut::new(),
                stream_end_lsn: None,
                server_lsn: Lsn(0),
                status_request: Arc::default(),
                silence_timeout: SILENCE_TIMEOUT,
            },
            writer: MessageWriter {
                socket: write_half,
                buffer: BytesMut::new(),
            },
        };
        let parameters = [
            ("user", settings.pg_user.as_str()),
            ("application_name", &settings.pg_application_name),
        ];
        let parameters = parameters.iter().chain(mode).copied();
        connection
            .writer
            .send_message(|buffer| frontend::startup_message(parameters, buffer))
            .await?;
        loop {
            match connection.reader.read_message().await? {
                Message::AuthenticationOk | Message::BackendKeyData(_) => {}
                Message::AuthenticationSasl(_) => {
                    connection.exchange_scram(settings.read_password()?).await?
                }
                Message::ReadyForQuery(_) => return Ok(connection),
                _ => {
                    let cause = "the method in pg_hba.conf must be scram-sha-256, peer or trust";
                    return Err(PostgresError::Authentication(cause.into()));
                }
            }
        }
    }

    /// Runs a command that returns at most one row, and returns its columns. Null becomes empty.
    pub(crate) async fn query_row(&mut self, command: &str) -> Result<Vec<String>, PostgresError> {
        self.writer
            .send_message(|buffer| frontend::query(command, buffer))
            .await?;
        let mut columns = Vec::new();
        loop {
            let Frame::Message(message) = self.read_response().await? else {
                return Err(build_protocol_error("a query result"));
            };
            match message {
                Message::DataRow(row) => {
                    let get_text =
                        |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
                    columns = row
                        .ranges()
                        .map(|range| Ok(get_text(range.unwrap_or_default())))
                        .collect()?;
                }
                Message::RowDescription(_) | Message::CommandComplete(_) => {}
                Message::ReadyForQuery(_) => return Ok(columns),
                _ => return Err(build_protocol_error("a query result")),
            }
        }
    }

    pub(crate) async fn show_setting(&mut self, name: &str) -> Result<String, PostgresError> {
        Ok(self.query_row(&format!("SHOW {name}")).await?.concat())
    }

    /// Runs `command` until its first result begins, through about `timeout` of silence. The
    /// connection accepts no further command.
    pub(crate) async fn wait_for_first_result(
        &mut self,
        command: &str,
        timeout: Duration,
    ) -> Result<(), PostgresError> {
        self.writer
            .send_message(|buffer| frontend::query(command, buffer))
            .await?;
        let start_time = Instant::now();
        loop {
            match self.reader.read_message().await {
                Err(PostgresError::Connection(error))
                    if error.kind() == io::ErrorKind::TimedOut
                        && start_time.elapsed() < timeout => {}
                result => return result.map(drop),
            }
        }
    }

    /// Runs a command that switches the connection to copy-both mode.
    pub(crate) async fn start_copy(&mut self, command: &str) -> Result<(), PostgresError> {
        self.writer
            .send_message(|buffer| frontend::query(command, buffer))
            .await?;
        match self.read_response().await? {
            Frame::CopyBothResponse => Ok(()),
            Frame::Message(_) => Err(build_protocol_error("CopyBothResponse")),
        }
    }

    /// Reads a frame of a command's response. After an error that does not end the connection, it is
    /// ready for another command.
    async fn read_response(&mut self) -> Result<Frame, PostgresError> {
        let result = self.reader.read_frame().await;
        if let Err(PostgresError::Server { .. }) = result {
            // ReadyForQuery follows, or the end of the connection.
            _ = self.reader.read_frame().await;
        }
        result
    }

    /// Leaves copy-both mode, also after the server has ended it or reported an error.
    pub(crate) async fn end_copy(&mut self) -> Result<(), PostgresError> {
        self.writer
            .send_message(|buffer| {
                frontend::copy_done(buffer);
                Ok(())
            })
            .await?;
        loop {
            match self.reader.read_message().await {
                Ok(Message::ReadyForQuery(_)) => return Ok(()),
                // A file that the server lacks beyond what the caller has read is irrelevant.
                Err(error) if !error.is_missing_file() => return Err(error),
                _ => {}
            }
        }
    }

    async fn exchange_scram(&mut self, password: String) -> Result<(), PostgresError> {
        let scram = ScramClient::new();
        let message = scram.format_first_message();
        self.writer
            .send_message(|buffer| {
                frontend::sasl_initial_response(SCRAM_SHA_256, message.as_bytes(), buffer)
            })
            .await?;
        let Message::AuthenticationSaslContinue(challenge) = self.reader.read_message().await?
        else {
            return Err(build_protocol_error("AuthenticationSASLContinue"));
        };
        let challenge = String::from_utf8_lossy(challenge.data()).into_owned();
        // This thread also ingests other databases.
        let task = tokio::task::spawn_blocking(move || scram.compute_proof(&password, &challenge));
        let proof = task.await.map_err(io::Error::other)??;
        self.writer
            .send_message(|buffer| frontend::sasl_response(proof.client_message.as_bytes(), buffer))
            .await?;
        let Message::AuthenticationSaslFinal(signature) = self.reader.read_message().await? else {
            return Err(build_protocol_error("AuthenticationSASLFinal"));
        };
        if signature.data() != proof.expected_server_message.as_bytes() {
            let cause = "the server's SCRAM signature is wrong";
            return Err(PostgresError::Authentication(cause.into()));
        }
        Ok(())
    }
}

pub(crate) fn build_protocol_error(expected: &str) -> PostgresError {
    PostgresError::Protocol(format!("expected {expected}"))
}

fn parse_error(body: &ErrorResponseBody) -> io::Result<PostgresError> {
    let find_field = |tag| {
        let field = body.fields().find(|field| Ok(field.type_() == tag))?;
        io::Result::Ok(
            field
                .map(|field| String::from_utf8_lossy(field.value_bytes()).into_owned())
                .unwrap_or_default(),
        )
    };
    Ok(PostgresError::Server {
        code: find_field(b'C')?,
        message: find_field(b'M')?,
    })
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn fork_failure_is_transient_with_and_without_tls() {
        for (pg_root_certificate, expected) in [
            (None, "could not fork"),
            (Some("/dev/null".into()), "cannot start a process"),
        ] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let settings = PrimarySettings {
                pg_host: "127.0.0.1".into(),
                pg_port: listener.local_addr().unwrap().port(),
                pg_user: "postgres".into(),
                pg_password_file: None,
                pg_root_certificate,
                pg_allow_plaintext: false,
                pg_application_name: "walbroker".into(),
                pg_allow_missing_module: false,
            };
            let (result, _socket) = tokio::join!(Connection::open_replication(&settings), async {
                let (mut socket, _) = listener.accept().await.unwrap();
                socket.write_all(b"Ecould not fork\n\0").await.unwrap();
                socket
            });
            let error = result.err().unwrap();
            assert!(
                error.is_transient() && error.to_string().contains(expected),
                "{error}"
            );
        }
    }
}
