//! The encoding of a framed session, which "Framed sessions" in `docs/protocol.md` specifies.
//!
//! The three frequent messages have a fixed layout. Every other one is a frame that holds its
//! `log.proto` message, so a new message needs no change here.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use prost::Message;
use tonic::Status;
use walbroker_core::protocol::{
    Append, Flushed, Hello, ReplyBody, Request, RequestBody, Response, StreamData,
};
use walbroker_core::{Lsn, MembershipVersion, StreamEpoch, Term, TimelineId};

use super::batch::TARGET_BATCH_BYTES;
use super::{Convert, MAX_MESSAGE_BYTES};
use crate::v1;

/// The size of the field that starts a frame, and counts the bytes after it.
pub(super) const LENGTH_BYTES: usize = 4;

/// From this size, log bytes go to the socket from their own buffer instead of being copied.
const MIN_SHARED_BYTES: usize = 8 << 10;

const MESSAGE_KIND: u8 = 0;
const STATUS_KIND: u8 = 1;
const APPEND_KIND: u8 = 2;
const FLUSHED_KIND: u8 = 3;
const DATA_KIND: u8 = 4;

/// Encoded frames that the socket has not accepted yet.
#[derive(Debug, Default)]
pub struct FrameWriter {
    pub(super) chunks: VecDeque<Bytes>,
    buffer: BytesMut,
}

impl FrameWriter {
    /// Adds the frames of `items`, whose size is at most `byte_count`, to `chunks`. It reuses the
    /// buffer of the previous call if those chunks were dropped.
    pub(super) fn write_items<T: FrameItem>(
        &mut self,
        items: impl Iterator<Item = T>,
        byte_count: usize,
    ) {
        self.buffer.reserve(byte_count.min(TARGET_BATCH_BYTES));
        items.for_each(|item| item.encode_frame(self));
        self.split_chunk();
    }

    pub(super) fn release_buffer(&mut self) {
        self.buffer = BytesMut::new();
    }

    pub(super) fn write_status(&mut self, status: &Status) {
        self.start_frame(STATUS_KIND, 1 + status.message().len());
        self.buffer.put_u8(status.code() as u8);
        self.buffer.put_slice(status.message().as_bytes());
        self.split_chunk();
    }

    fn split_chunk(&mut self) {
        if !self.buffer.is_empty() {
            self.chunks.push_back(self.buffer.split().freeze());
        }
    }

    fn start_frame(&mut self, kind: u8, body_bytes: usize) {
        self.buffer.put_u32_le(1 + body_bytes as u32);
        self.buffer.put_u8(kind);
    }

    fn write_message(&mut self, message: &impl Message) {
        self.start_frame(MESSAGE_KIND, message.encoded_len());
        (message.encode(&mut self.buffer)).expect("the buffer grows on demand");
    }

    #[inline]
    fn write_fields<const COUNT: usize>(
        &mut self,
        kind: u8,
        timeline: TimelineId,
        fields: [u64; COUNT],
        data: Bytes,
    ) {
        self.start_frame(kind, 8 * (2 + COUNT) + data.len());
        let id = [timeline.high, timeline.low].map(u64::to_le_bytes);
        self.buffer.extend_from_slice(id.as_flattened());
        (self.buffer).extend_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        if data.len() < MIN_SHARED_BYTES {
            self.buffer.extend_from_slice(&data);
        } else {
            self.split_chunk();
            self.chunks.push_back(data);
        }
    }
}

/// The unread part of one frame.
pub struct FrameReader<'a> {
    kind: u8,
    body: &'a [u8],
    /// Contains `body`.
    buffer: &'a Bytes,
}

impl FrameReader<'_> {
    #[inline]
    fn read_fields<const COUNT: usize>(&mut self) -> Result<(TimelineId, [u64; COUNT]), Status> {
        let mut read_field = || self.body.try_get_u64_le().map_err(convert_truncation);
        let (high, low, mut fields) = (read_field()?, read_field()?, [0; COUNT]);
        for field in &mut fields {
            *field = read_field()?;
        }
        Ok((TimelineId { high, low }, fields))
    }

    #[inline]
    fn into_data(self) -> Bytes {
        self.buffer.slice_ref(self.body)
    }

    /// Decodes a frame without a fixed layout. A status frame yields its status as the error.
    fn into_message<Wire: Message + Default, T: Convert<Wire>>(mut self) -> Result<T, Status> {
        match self.kind {
            MESSAGE_KIND => Ok(T::from_wire(
                Wire::decode(self.into_data()).map_err(build_frame_error)?,
            )?),
            STATUS_KIND => {
                let code = self.body.try_get_u8().map_err(convert_truncation)?;
                let message = String::from_utf8_lossy(self.body);
                Err(Status::new(i32::from(code).into(), message))
            }
            kind => Err(build_frame_error(format_args!("unknown kind {kind}"))),
        }
    }
}

#[cold]
fn build_frame_error(cause: impl std::fmt::Display) -> Status {
    Status::invalid_argument(format!("malformed frame: {cause}"))
}

fn convert_truncation(_: TryGetError) -> Status {
    build_frame_error("it ends within a field")
}

fn convert_version(field: u64) -> Result<MembershipVersion, Status> {
    (field.try_into().map(MembershipVersion))
        .map_err(|_| build_frame_error("membership_version exceeds 32 bits"))
}

/// A message that travels as one frame.
pub trait FrameItem: Sized {
    /// Appends the frame of this message to `writer`.
    fn encode_frame(self, writer: &mut FrameWriter);

    /// Validates `frame` and returns its message. Log bytes share the receive buffer.
    fn decode_frame(frame: FrameReader<'_>) -> Result<Self, Status>;
}

impl FrameItem for Hello {
    fn encode_frame(self, writer: &mut FrameWriter) {
        writer.write_message(&Convert::<v1::LogHello>::into_wire(self));
    }

    fn decode_frame(frame: FrameReader<'_>) -> Result<Self, Status> {
        frame.into_message::<v1::LogHello, _>()
    }
}

impl FrameItem for Request {
    #[inline]
    fn encode_frame(self, writer: &mut FrameWriter) {
        match self.body {
            RequestBody::Append(Append {
                membership_version,
                term,
                lsn,
                commit_lsn,
                data,
            }) => {
                let fields = [membership_version.0.into(), term.0, lsn.0, commit_lsn.0];
                writer.write_fields(APPEND_KIND, self.timeline, fields, data)
            }
            _ => writer.write_message(&Convert::<v1::LogRequest>::into_wire(self)),
        }
    }

    #[inline]
    fn decode_frame(mut frame: FrameReader<'_>) -> Result<Self, Status> {
        if frame.kind != APPEND_KIND {
            return frame.into_message::<v1::LogRequest, _>();
        }
        let (timeline, [version, term, lsn, commit_lsn]) = frame.read_fields()?;
        let body = RequestBody::Append(Append {
            membership_version: convert_version(version)?,
            term: Term(term),
            lsn: Lsn(lsn),
            commit_lsn: Lsn(commit_lsn),
            data: frame.into_data(),
        });
        Ok(Self { timeline, body })
    }
}

impl FrameItem for Response {
    #[inline]
    fn encode_frame(self, writer: &mut FrameWriter) {
        match self {
            Self::Reply {
                timeline,
                body:
                    ReplyBody::Flushed(Flushed {
                        membership_version,
                        term,
                        flush_lsn,
                    }),
            } => {
                let fields = [membership_version.0.into(), term.0, flush_lsn.0];
                writer.write_fields(FLUSHED_KIND, timeline, fields, Bytes::new())
            }
            Self::Reply {
                timeline,
                body:
                    ReplyBody::Data(StreamData {
                        epoch: StreamEpoch { claim, counter },
                        term,
                        lsn,
                        commit_lsn,
                        data,
                    }),
            } => {
                let fields = [claim, counter, term.0, lsn.0, commit_lsn.0];
                writer.write_fields(DATA_KIND, timeline, fields, data)
            }
            _ => writer.write_message(&Convert::<v1::LogResponse>::into_wire(self)),
        }
    }

    #[inline]
    fn decode_frame(mut frame: FrameReader<'_>) -> Result<Self, Status> {
        let (timeline, body) = match frame.kind {
            FLUSHED_KIND => {
                let (timeline, [version, term, flush_lsn]) = frame.read_fields()?;
                let flushed = Flushed {
                    membership_version: convert_version(version)?,
                    term: Term(term),
                    flush_lsn: Lsn(flush_lsn),
                };
                (timeline, ReplyBody::Flushed(flushed))
            }
            DATA_KIND => {
                let (timeline, [claim, counter, term, lsn, commit_lsn]) = frame.read_fields()?;
                let chunk = StreamData {
                    epoch: StreamEpoch { claim, counter },
                    term: Term(term),
                    lsn: Lsn(lsn),
                    commit_lsn: Lsn(commit_lsn),
                    data: frame.into_data(),
                };
                (timeline, ReplyBody::Data(chunk))
            }
            _ => return frame.into_message::<v1::LogResponse, _>(),
        };
        Ok(Self::Reply { timeline, body })
    }
}

/// Returns the frames of `items` as one buffer.
pub fn encode_frames<T: FrameItem>(items: impl IntoIterator<Item = T>) -> Vec<u8> {
    let mut writer = FrameWriter::default();
    writer.write_items(items.into_iter(), 0);
    writer.chunks.make_contiguous().concat()
}

/// Returns the size of the frame that starts `input`, if `input` has its length field.
#[inline]
pub(super) fn read_frame_size(input: &[u8]) -> Result<Option<usize>, Status> {
    match (input.first_chunk()).map(|length| u32::from_le_bytes(*length) as usize) {
        None => Ok(None),
        Some(length @ 1..=MAX_MESSAGE_BYTES) => Ok(Some(LENGTH_BYTES + length)),
        Some(length) => Err(Status::out_of_range(format!(
            "a frame has {length} bytes, expected 1 to {MAX_MESSAGE_BYTES}"
        ))),
    }
}

/// Moves the complete frames of `input` to `items`, up to the first invalid frame or status frame.
pub fn decode_frames<T: FrameItem>(input: &mut Vec<u8>, items: &mut Vec<T>) -> Result<(), Status> {
    let (mut end, mut frame_count) = (0, 0);
    let result = loop {
        match read_frame_size(&input[end..]) {
            Ok(Some(size)) if end + size <= input.len() => end += size,
            result => break result.map(drop),
        }
        frame_count += 1;
    };
    if frame_count == 0 {
        return result;
    }
    let remainder = input[end..].to_vec();
    let buffer = Bytes::from(std::mem::replace(input, remainder));
    let mut frames = &buffer[..end];
    items.reserve(frame_count);
    while let Some(size) = read_frame_size(frames)? {
        items.push(T::decode_frame(FrameReader {
            kind: frames[LENGTH_BYTES],
            body: &frames[LENGTH_BYTES + 1..size],
            buffer: &buffer,
        })?);
        frames = &frames[size..];
    }
    result
}
