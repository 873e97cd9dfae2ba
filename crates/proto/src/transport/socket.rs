//! A connection that an event loop reads and writes itself, without a task or HTTP/2.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, RawFd};

use bytes::{Buf, Bytes};

use super::PeerCheck;
use super::tenant_connections::ConnectionPermit;

const MAX_WRITE_SLICE_COUNT: usize = 64;

/// A non-blocking TCP connection, with TLS if its [`super::Transport`] has it.
#[derive(Debug)]
pub struct Socket {
    stream: TcpStream,
    tls: Option<Box<rustls::Connection>>,
    check: Option<PeerCheck>,
    /// What the kernel has accepted, after encryption.
    pub(crate) written_bytes: u64,
    /// Whether the peer has said so in its hello, or has sent a packed frame itself.
    pub(crate) accepts_packed_frames: bool,
    /// Whether a client compresses its requests, once the log node has shown that it accepts that.
    pub compresses_frames: bool,
    /// Present in a server.
    pub(crate) permit: Option<ConnectionPermit>,
}

impl Socket {
    pub(super) fn new(
        stream: tokio::net::TcpStream,
        tls: Option<rustls::Connection>,
        check: Option<PeerCheck>,
    ) -> io::Result<Self> {
        let mut tls = tls.map(Box::new);
        // `write_chunks` encrypts only what it is about to send.
        (tls.iter_mut()).for_each(|connection| connection.set_buffer_limit(None));
        // Releases the connection of a vanished peer, as HTTP/2 pings do.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_user_timeout(
            &stream,
            (super::KEEPALIVE_INTERVAL + super::KEEPALIVE_TIMEOUT).as_millis() as u32,
        )?;
        let stream = stream.into_std()?;
        Ok(Self {
            stream,
            tls,
            check,
            written_bytes: 0,
            accepts_packed_frames: false,
            compresses_frames: false,
            permit: None,
        })
    }

    /// Appends to `input` what has arrived, and returns whether more may have. It reads at most
    /// `scratch.len()` bytes, or `missing_bytes` if that is more.
    pub(crate) fn read_bytes(
        &mut self,
        scratch: &mut [u8],
        input: &mut Vec<u8>,
        missing_bytes: usize,
    ) -> io::Result<bool> {
        self.require_valid_peer()?;
        let frame_bytes = input.len() + missing_bytes;
        if self.tls.is_none() && missing_bytes > 0 && frame_bytes >= scratch.len() / 4 {
            // The rest of a large frame goes straight to its final buffer.
            input.reserve_exact(missing_bytes);
            let result = rustix::io::read(&self.stream, rustix::buffer::spare_capacity(input));
            return match ignore_would_block(result.map_err(Into::into))? {
                Some(0) => Err(ErrorKind::UnexpectedEof.into()),
                _ => Ok(input.len() == input.capacity()),
            };
        }
        let byte_count = ignore_would_block(self.stream.read(scratch));
        let received = &scratch[..byte_count.as_ref().map_or(0, |count| count.unwrap_or(0))];
        match &mut self.tls {
            None => input.extend_from_slice(received),
            Some(connection) => {
                if missing_bytes > received.len() {
                    input.reserve_exact(missing_bytes);
                }
                decrypt_bytes(connection, received, input)?
            }
        }
        match byte_count? {
            Some(0) => Err(ErrorKind::UnexpectedEof.into()),
            byte_count => Ok(byte_count == Some(scratch.len())),
        }
    }

    /// Removes from `chunks` what the connection accepts. Returns false if it must be called again
    /// once the socket is writable.
    pub(crate) fn write_chunks(&mut self, chunks: &mut VecDeque<Bytes>) -> io::Result<bool> {
        self.require_valid_peer()?;
        let (stream, written_bytes) = (&mut self.stream, &mut self.written_bytes);
        let result = match &mut self.tls {
            None => write_plaintext(stream, chunks, written_bytes),
            Some(connection) => write_ciphertext(connection, stream, chunks, written_bytes),
        };
        Ok(ignore_would_block(result)?.is_some())
    }

    fn require_valid_peer(&mut self) -> io::Result<()> {
        self.check.as_mut().map_or(Ok(()), PeerCheck::require_valid)
    }
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

fn ignore_would_block<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// Also returns the plaintext that the handshake's last read has left in `connection`.
fn decrypt_bytes(
    connection: &mut rustls::Connection,
    mut ciphertext: &[u8],
    plaintext: &mut Vec<u8>,
) -> io::Result<()> {
    // An upper bound on the plaintext of the records that are not decrypted yet.
    let mut later_bytes = ciphertext.len();
    loop {
        let state = connection.process_new_packets().map_err(io::Error::other)?;
        let available_bytes = state.plaintext_bytes_to_read();
        let (end, mut reader) = (plaintext.len() + available_bytes, connection.reader());
        // The first record may have started in an earlier read, so only now is the total known. Log
        // bytes pin this buffer, which must neither be copied nor doubled.
        if end > plaintext.capacity() {
            plaintext.reserve_exact(available_bytes + later_bytes);
        }
        while plaintext.len() < end {
            let chunk = reader.fill_buf()?;
            plaintext.extend_from_slice(chunk);
            let byte_count = chunk.len();
            reader.consume(byte_count);
        }
        if ciphertext.is_empty() {
            return Ok(());
        }
        let unread_bytes = ciphertext.len();
        if connection.read_tls(&mut ciphertext)? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        later_bytes = if ciphertext.is_empty() {
            0
        } else {
            unread_bytes
        };
    }
}

fn write_plaintext(
    stream: &mut TcpStream,
    chunks: &mut VecDeque<Bytes>,
    written_bytes: &mut u64,
) -> io::Result<()> {
    while let Some(first) = chunks.front() {
        let mut byte_count = if chunks.len() == 1 {
            stream.write(first)?
        } else {
            let slices = chunks.iter().take(MAX_WRITE_SLICE_COUNT);
            stream.write_vectored(&Vec::from_iter(slices.map(|chunk| IoSlice::new(chunk))))?
        };
        *written_bytes += byte_count as u64;
        while let Some(chunk) = chunks.pop_front_if(|chunk| chunk.len() <= byte_count) {
            byte_count -= chunk.len();
        }
        if let Some(chunk) = chunks.front_mut() {
            chunk.advance(byte_count);
        }
    }
    Ok(())
}

fn write_ciphertext(
    connection: &mut rustls::Connection,
    stream: &mut TcpStream,
    chunks: &mut VecDeque<Bytes>,
    written_bytes: &mut u64,
) -> io::Result<()> {
    loop {
        while connection.wants_write() {
            *written_bytes += connection.write_tls(stream)? as u64;
        }
        if chunks.is_empty() {
            return Ok(());
        }
        for chunk in chunks.drain(..) {
            connection.writer().write_all(&chunk)?;
        }
    }
}
