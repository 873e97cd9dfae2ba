//! The start of a framed session, which runs in a task so that no event loop waits for it.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tonic::Status;
use walbroker_core::protocol::{Hello, Response};

use super::frame::{FrameItem, FrameWriter, LENGTH_BYTES, read_frame_size};
use super::{Convert, decode_frames, encode_frames};
use crate::transport::{Handshake, finish_handshake};
use crate::v1::LogHello;
use crate::{Identity, Socket, Transport};

pub(super) const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a refused client may delay the write of its status.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a framed session did not open.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The server needs [`super::open_session`].
    #[error("the server accepts no framed session")]
    Unsupported,
    #[error(transparent)]
    Connection(io::Error),
    /// The connection failed after the server had accepted the preface.
    #[error(transparent)]
    Handshake(#[from] io::Error),
    #[error(transparent)]
    Refused(#[from] Status),
}

/// Opens a session with the log node at `address`, and returns it with its first response.
pub async fn open_framed_session(
    transport: &Transport,
    address: &str,
    hello: Hello,
) -> Result<(Socket, Response), OpenError> {
    let connecting = transport.connect_framed(address, Identity::LogNode(hello.target));
    let stream = connecting.await.map_err(OpenError::Connection)?;
    let mut stream = stream.ok_or(OpenError::Unsupported)?;
    let hello = LogHello {
        accepts_packed_frames: true,
        ..hello.into_wire()
    };
    stream.write_all(&encode_frames([hello])).await?;
    stream.flush().await?;
    let response = read_item(&mut stream).await?;
    Ok((finish_handshake(stream)?, response))
}

pub(super) fn create_hello_timeout_status() -> Status {
    Status::deadline_exceeded(format!("no hello within {HELLO_TIMEOUT:?}"))
}

/// Returns the session of an accepted connection, with its role authorized.
pub(super) async fn accept_framed_session(
    transport: &Transport,
    stream: TcpStream,
) -> Result<(Socket, Hello), OpenError> {
    let deadline = Instant::now() + HELLO_TIMEOUT;
    let descriptor = stream.as_raw_fd();
    let accepted = timeout_at(deadline, transport.accept_framed(stream)).await;
    let (mut stream, identity) = accepted.map_err(io::Error::from)??;
    let hello = (timeout_at(deadline, read_item(&mut stream)).await)
        .unwrap_or_else(|_| Err(create_hello_timeout_status().into()));
    let hello = hello.and_then(|hello: LogHello| {
        let accepts_packed_frames = hello.accepts_packed_frames;
        let hello = Hello::from_wire(hello).map_err(Status::from)?;
        let identity = identity?;
        let role = transport.authorize_session(identity, hello.role)?;
        let permit =
            (transport.tenant_connections).admit_connection(identity.into(), descriptor)?;
        Ok((Hello { role, ..hello }, permit, accepts_packed_frames))
    });
    if let Err(OpenError::Refused(status)) = &hello {
        let mut writer = FrameWriter::default();
        writer.write_status(status);
        let writing = timeout(REFUSAL_TIMEOUT, async {
            stream.write_all(&writer.chunks[0]).await?;
            stream.flush().await
        });
        writing.await.map_err(io::Error::from)??;
    }
    let (hello, permit, accepts_packed_frames) = hello?;
    let mut socket = finish_handshake(stream)?;
    socket.permit = Some(permit);
    socket.accepts_packed_frames = accepts_packed_frames;
    Ok((socket, hello))
}

/// Reads one frame and no byte beyond it.
async fn read_item<T: FrameItem>(stream: &mut Handshake) -> Result<T, OpenError> {
    let mut input = vec![0; LENGTH_BYTES];
    stream.read_exact(&mut input).await?;
    let size = read_frame_size(&input)?.expect("the length field is complete");
    let mut body = stream.take((size - LENGTH_BYTES) as u64);
    body.read_to_end(&mut input).await?;
    let mut items = Vec::new();
    decode_frames(&mut input, &mut items)?;
    Ok((items.pop()).ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?)
}
