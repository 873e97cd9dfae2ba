//! A client's connection: TLS, the startup, and the messages in both directions.

use std::io;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
use pgwire::messages::data::{DataRow, FieldDescription, RowDescription};
use pgwire::messages::response::{CommandComplete, ErrorResponse};
use pgwire::messages::startup::NegotiateProtocolVersion;
use pgwire::messages::{
    DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion, SslNegotiationMetaMessage,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use walbroker_proto::{Handshake, Identity, Transport};

use crate::PostgresError;
use crate::connection::build_protocol_error;

/// PostgreSQL's default `wal_sender_timeout`. It also limits a write that the client does not read.
pub(super) const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// No supported message is nearly as long.
const MAX_MESSAGE_BYTES: usize = 16 << 10;
const READ_BYTES: usize = 1 << 10;

const TEXT_TYPE: u32 = 25;

/// The first byte of a TLS handshake. A startup message that began with it would have 352 MiB.
const TLS_HANDSHAKE_TYPE: u8 = 0x16;

/// Creates an error that the client gets with the SQLSTATE `code`.
pub(super) fn build_error(code: &str, message: impl ToString) -> PostgresError {
    let (code, message) = (code.to_owned(), message.to_string());
    PostgresError::Server { code, message }
}

pub(super) struct Receiver<S = ReadHalf<Handshake>> {
    socket: S,
    buffer: BytesMut,
    context: DecodeContext,
}

impl<S: AsyncRead + Unpin> Receiver<S> {
    /// Cancel-safe.
    pub(super) async fn read_message(&mut self) -> Result<PgWireFrontendMessage, PostgresError> {
        loop {
            let result = PgWireFrontendMessage::decode(&mut self.buffer, &self.context);
            if let Some(message) = result.map_err(|error| build_error("08P01", error))? {
                return Ok(message);
            }
            if self.buffer.len() > MAX_MESSAGE_BYTES {
                let message = format!("a message exceeds {MAX_MESSAGE_BYTES} bytes");
                return Err(build_error("08P01", message));
            }
            self.buffer.reserve(READ_BYTES);
            let read = timeout(CLIENT_TIMEOUT, self.socket.read_buf(&mut self.buffer));
            if read.await.map_err(io::Error::from)?? == 0 {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
            }
        }
    }
}

pub(super) struct Sender {
    socket: WriteHalf<Handshake>,
    buffer: BytesMut,
}

impl Sender {
    pub(super) fn queue_message(&mut self, message: impl Message) {
        let result = message.encode(&mut self.buffer);
        result.expect("a gateway's messages are within the protocol's limits");
    }

    /// Queues a result with one row of text, and the tag of its command.
    pub(super) fn queue_row(&mut self, tag: &str, columns: &[(&str, Option<&str>)]) {
        let describe_column = |&(name, _): &(&str, _)| {
            FieldDescription::new(name.to_owned(), 0, 0, TEXT_TYPE, -1, -1, 0)
        };
        self.queue_message(RowDescription::new(
            columns.iter().map(describe_column).collect(),
        ));
        let mut values = BytesMut::new();
        for (_, value) in columns {
            values.put_i32(value.map_or(-1, |text| text.len() as i32));
            values.put_slice(value.unwrap_or_default().as_bytes());
        }
        self.queue_message(DataRow::new(values, columns.len() as i16));
        self.queue_message(CommandComplete::new(tag.to_owned()));
    }

    /// Cancel-safe: the next call sends the remainder.
    pub(super) async fn flush_messages(&mut self) -> io::Result<()> {
        let write = async {
            self.socket.write_all_buf(&mut self.buffer).await?;
            self.socket.flush().await
        };
        timeout(CLIENT_TIMEOUT, write).await??;
        // An idle connection keeps no buffer.
        self.buffer = BytesMut::new();
        Ok(())
    }

    pub(super) async fn send_fatal_error(&mut self, error: &PostgresError) {
        let (code, message) = match error {
            PostgresError::Connection(_) => return,
            PostgresError::Server { code, message } => (code.as_str(), message.clone()),
            error if error.is_transient() => ("57P03", error.to_string()),
            error => ("XX000", error.to_string()),
        };
        let fields = [
            (b'S', "FATAL"),
            (b'V', "FATAL"),
            (b'C', code),
            (b'M', &message),
        ];
        let fields = fields.map(|(tag, text)| (tag, text.to_owned()));
        self.queue_message(ErrorResponse::new(fields.into()));
        _ = self.flush_messages().await;
        _ = timeout(CLIENT_TIMEOUT, self.socket.shutdown()).await;
    }
}

/// The values of a startup message. An absent one is empty.
pub(super) struct Parameters {
    pub(super) user: String,
    pub(super) options: String,
}

pub(super) struct Wire {
    pub(super) receiver: Receiver,
    pub(super) sender: Sender,
}

impl Wire {
    /// Reads up to the startup message, and returns the client's identity and its parameters.
    pub(super) async fn accept_connection(
        stream: TcpStream,
        transport: &Transport,
    ) -> Result<(Self, Identity, Parameters), PostgresError> {
        stream.set_nodelay(true)?;
        let has_credentials = transport.get_own_identity() != Identity::Unrestricted;
        let mut plaintext = Receiver {
            socket: stream,
            buffer: BytesMut::new(),
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
        };
        let is_encrypted = negotiate_tls(&mut plaintext, has_credentials).await?;
        let Receiver {
            socket,
            mut buffer,
            mut context,
        } = plaintext;
        let (socket, identity) = if is_encrypted == has_credentials {
            let (socket, identity) = transport.accept_stream(socket).await?;
            (
                socket,
                identity.map_err(|status| build_error("28000", status.message())),
            )
        } else {
            let message = "the gateway requires TLS: set sslmode=verify-full, sslrootcert, sslcert and sslkey";
            (
                Handshake::from_plaintext(socket),
                Err(build_error("28000", message)),
            )
        };
        // Bytes that preceded the handshake are not authenticated.
        if is_encrypted {
            buffer.clear();
        }
        context.awaiting_frontend_ssl = false;
        let (read_half, write_half) = tokio::io::split(socket);
        let mut wire = Self {
            receiver: Receiver {
                socket: read_half,
                buffer,
                context,
            },
            sender: Sender {
                socket: write_half,
                buffer: BytesMut::new(),
            },
        };
        let parameters = wire.read_startup().await;
        match identity.and_then(|identity| Ok((identity, parameters?))) {
            Ok((identity, parameters)) => Ok((wire, identity, parameters)),
            Err(error) => {
                wire.sender.send_fatal_error(&error).await;
                Err(error)
            }
        }
    }

    async fn read_startup(&mut self) -> Result<Parameters, PostgresError> {
        let PgWireFrontendMessage::Startup(mut startup) = self.receiver.read_message().await?
        else {
            return Err(build_protocol_error("a startup message"));
        };
        self.receiver.context.awaiting_frontend_startup = false;
        let names = startup.parameters.keys();
        let options = Vec::from_iter(names.filter(|name| name.starts_with("_pq_.")).cloned());
        if startup.protocol_number_minor > 0 || !options.is_empty() {
            let version = ProtocolVersion::PROTOCOL3_0.into();
            self.sender
                .queue_message(NegotiateProtocolVersion::new(version, options));
        }
        let mode = startup.parameters.get("replication");
        if !mode.is_some_and(|mode| ["true", "on", "yes", "1"].contains(&&**mode)) {
            let message = "a gateway accepts only physical replication connections";
            return Err(build_error("0A000", message));
        }
        let mut take_value = |name| startup.parameters.remove(name).unwrap_or_default();
        Ok(Parameters {
            user: take_value("user"),
            options: take_value("options"),
        })
    }
}

/// Answers the client's requests for encryption, and returns whether a TLS handshake follows.
async fn negotiate_tls(
    receiver: &mut Receiver<TcpStream>,
    has_credentials: bool,
) -> Result<bool, PostgresError> {
    let mut first_byte = [0];
    receiver.socket.peek(&mut first_byte).await?;
    if first_byte == [TLS_HANDSHAKE_TYPE] {
        let message = "the client has sslnegotiation=direct, but the gateway has no tls_directory";
        return (has_credentials.then_some(true)).ok_or_else(|| build_error("08P01", message));
    }
    loop {
        match receiver.read_message().await? {
            PgWireFrontendMessage::SslNegotiation(SslNegotiationMetaMessage::None) => {
                return Ok(false);
            }
            PgWireFrontendMessage::SslNegotiation(SslNegotiationMetaMessage::PostgresSsl(_))
                if has_credentials =>
            {
                receiver.socket.write_u8(b'S').await?;
                return Ok(true);
            }
            _ => receiver.socket.write_u8(b'N').await?,
        }
    }
}
