//! The encoding of a framed session, which "Framed sessions" in `docs/protocol.md` specifies.
//!
//! The three frequent messages have a fixed layout. Every other one is a frame that holds its
//! `log.proto` message, so a new message needs no change here. Between ends that support it, small
//! messages of the three kinds share a packed frame, in which their fields are varints.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut, TryGetError};
use prost::Message;
use prost::encoding::{decode_varint, encode_varint};
use tonic::Status;
use walbroker_core::protocol::{
    Append, Flushed, Hello, ReplyBody, Request, RequestBody, Response, StreamData,
};
use walbroker_core::{Lsn, MembershipVersion, StreamEpoch, Term, TimelineId};

use super::batch::TARGET_BATCH_BYTES;
use super::compression::{compress_body, decompress_body};
use super::session_memory::UNCHARGED_BYTES;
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
const PACKED_KIND: u8 = 5;
const COMPRESSED_KIND: u8 = 6;

/// A packed frame ends after this size. Unless it is for compression, it then stays within the input that a
/// session may buffer without a reservation.
const PACKED_FRAME_BYTES: usize = 4 << 10;
const _: () = assert!(PACKED_FRAME_BYTES + MIN_SHARED_BYTES + MAX_HEADER_BYTES < UNCHARGED_BYTES);

/// Sizes the vector for the messages of one read.
const TYPICAL_MESSAGE_BYTES: usize = 256;

/// The kind, the timeline and six varints.
const MAX_HEADER_BYTES: usize = 1 + 16 + 6 * 10;

/// How a sender encodes the three frequent messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum FrameEncoding {
    /// A frame for each, which every receiver accepts.
    #[default]
    Fixed,
    /// Small ones share packed frames.
    Packed,
    /// All go into packed frames, each of which is compressed if that makes it smaller.
    Compressed,
}

/// Encoded frames that the socket has not accepted yet.
#[derive(Debug, Default)]
pub struct FrameWriter {
    pub(super) chunks: VecDeque<Bytes>,
    buffer: BytesMut,
    encoding: FrameEncoding,
    /// The offset in `buffer` of the packed frame whose length is not yet written.
    packed_offset: Option<usize>,
}

impl FrameWriter {
    /// Adds the frames of `items`, whose size is at most `byte_count`, to `chunks`. It reuses the
    /// buffer of the previous call if those chunks were dropped.
    pub(super) fn write_items<T: FrameItem>(
        &mut self,
        items: impl Iterator<Item = T>,
        byte_count: usize,
        encoding: FrameEncoding,
    ) {
        self.encoding = encoding;
        self.buffer.reserve(byte_count.min(TARGET_BATCH_BYTES));
        items.for_each(|item| item.encode_frame(self));
        self.split_chunk();
    }

    pub(super) fn swap_buffer(&mut self, buffer: &mut BytesMut) {
        std::mem::swap(&mut self.buffer, buffer);
    }

    pub(super) fn write_status(&mut self, status: &Status) {
        self.start_frame(STATUS_KIND, 1 + status.message().len());
        self.buffer.put_u8(status.code() as u8);
        self.buffer.put_slice(status.message().as_bytes());
        self.split_chunk();
    }

    fn end_packed_frame(&mut self) {
        if let Some(offset) = self.packed_offset.take() {
            let body_offset = offset + LENGTH_BYTES + 1;
            if self.encoding == FrameEncoding::Compressed
                && let Some(compressed) = compress_body(&self.buffer[body_offset..])
            {
                self.buffer.truncate(body_offset - 1);
                self.buffer.put_u8(COMPRESSED_KIND);
                self.buffer.extend_from_slice(&compressed);
            }
            let length = (self.buffer.len() - offset - LENGTH_BYTES) as u32;
            self.buffer[offset..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        }
    }

    fn split_chunk(&mut self) {
        self.end_packed_frame();
        if !self.buffer.is_empty() {
            self.chunks.push_back(self.buffer.split().freeze());
        }
    }

    fn start_frame(&mut self, kind: u8, body_bytes: usize) {
        self.end_packed_frame();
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
        let id = [timeline.high, timeline.low].map(u64::to_le_bytes);
        let is_packed = match self.encoding {
            FrameEncoding::Fixed => false,
            FrameEncoding::Packed => data.len() < MIN_SHARED_BYTES,
            FrameEncoding::Compressed => true,
        };
        if is_packed {
            return self.write_packed(kind, id.as_flattened(), fields, &data);
        }
        self.start_frame(kind, 8 * (2 + COUNT) + data.len());
        self.buffer.extend_from_slice(id.as_flattened());
        (self.buffer).extend_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        if data.len() < MIN_SHARED_BYTES {
            self.buffer.extend_from_slice(&data);
        } else {
            self.split_chunk();
            self.chunks.push_back(data);
        }
    }

    #[inline]
    fn write_packed<const COUNT: usize>(
        &mut self,
        kind: u8,
        id: &[u8],
        mut fields: [u64; COUNT],
        data: &[u8],
    ) {
        let offset = self.buffer.len();
        if self
            .packed_offset
            .is_none_or(|start| offset - start >= PACKED_FRAME_BYTES)
        {
            self.start_frame(PACKED_KIND, 0);
            self.packed_offset = Some(self.buffer.len() - LENGTH_BYTES - 1);
        }
        let mut header = [0; MAX_HEADER_BYTES];
        let mut remainder = &mut header[..];
        remainder.put_u8(kind);
        remainder.put_slice(id);
        if kind != FLUSHED_KIND {
            let difference = fields[COUNT - 1].wrapping_sub(fields[COUNT - 2]) as i64;
            fields[COUNT - 1] = ((difference << 1) ^ (difference >> 63)) as u64;
        }
        for field in fields {
            encode_varint(field, &mut remainder);
        }
        if kind != FLUSHED_KIND {
            encode_varint(data.len() as u64, &mut remainder);
        }
        let header_bytes = MAX_HEADER_BYTES - remainder.len();
        self.buffer.extend_from_slice(&header[..header_bytes]);
        self.buffer.extend_from_slice(data);
    }
}

/// The unread part of one frame.
pub struct FrameReader<'a> {
    /// Of the next message.
    kind: u8,
    is_packed: bool,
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
            *field = if self.is_packed {
                decode_varint(&mut self.body).map_err(build_frame_error)?
            } else {
                self.body.try_get_u64_le().map_err(convert_truncation)?
            };
        }
        if self.is_packed && self.kind != FLUSHED_KIND {
            let zigzag = fields[COUNT - 1];
            let difference = (zigzag >> 1) ^ (zigzag & 1).wrapping_neg();
            fields[COUNT - 1] = fields[COUNT - 2].wrapping_add(difference);
        }
        Ok((TimelineId { high, low }, fields))
    }

    #[inline]
    fn read_data(&mut self) -> Result<Bytes, Status> {
        let byte_count = if self.is_packed {
            decode_varint(&mut self.body).map_err(build_frame_error)?
        } else {
            self.body.len() as u64
        };
        let data = usize::try_from(byte_count)
            .ok()
            .and_then(|count| self.body.split_off(..count));
        let data = data.ok_or_else(|| build_frame_error("it ends within data"))?;
        Ok(self.buffer.slice_ref(data))
    }

    /// Decodes a frame without a fixed layout. A status frame yields its status as the error.
    fn read_message<Wire: Message + Default>(&mut self) -> Result<Wire, Status> {
        match self.kind {
            kind if self.is_packed => Err(build_frame_error(format_args!(
                "kind {kind} cannot be packed"
            ))),
            MESSAGE_KIND => Wire::decode(self.read_data()?).map_err(build_frame_error),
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

    /// Returns the log bytes that a frame of a fixed layout would copy.
    fn get_data(&self) -> &[u8] {
        &[]
    }

    /// Validates `frame` and returns its message. Log bytes share the receive buffer.
    fn decode_frame(frame: &mut FrameReader<'_>) -> Result<Self, Status>;
}

impl FrameItem for Hello {
    fn encode_frame(self, writer: &mut FrameWriter) {
        Convert::<v1::LogHello>::into_wire(self).encode_frame(writer);
    }

    fn decode_frame(frame: &mut FrameReader<'_>) -> Result<Self, Status> {
        Ok(Self::from_wire(v1::LogHello::decode_frame(frame)?)?)
    }
}

impl FrameItem for v1::LogHello {
    fn encode_frame(self, writer: &mut FrameWriter) {
        writer.write_message(&self);
    }

    fn decode_frame(frame: &mut FrameReader<'_>) -> Result<Self, Status> {
        frame.read_message()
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
    fn decode_frame(frame: &mut FrameReader<'_>) -> Result<Self, Status> {
        if frame.kind != APPEND_KIND {
            return Ok(Self::from_wire(frame.read_message::<v1::LogRequest>()?)?);
        }
        let (timeline, [version, term, lsn, commit_lsn]) = frame.read_fields()?;
        let body = RequestBody::Append(Append {
            membership_version: convert_version(version)?,
            term: Term(term),
            lsn: Lsn(lsn),
            commit_lsn: Lsn(commit_lsn),
            data: frame.read_data()?,
        });
        Ok(Self { timeline, body })
    }
}

impl FrameItem for Response {
    #[inline]
    fn get_data(&self) -> &[u8] {
        match self {
            Self::Reply {
                body: ReplyBody::Data(chunk),
                ..
            } => &chunk.data,
            _ => &[],
        }
    }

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
    fn decode_frame(frame: &mut FrameReader<'_>) -> Result<Self, Status> {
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
                    data: frame.read_data()?,
                };
                (timeline, ReplyBody::Data(chunk))
            }
            _ => return Ok(Self::from_wire(frame.read_message::<v1::LogResponse>()?)?),
        };
        Ok(Self::Reply { timeline, body })
    }
}

/// Returns the frames of `items` as one buffer.
pub fn encode_frames<T: FrameItem>(items: impl IntoIterator<Item = T>) -> Vec<u8> {
    encode_frames_as(items, FrameEncoding::Fixed)
}

/// Like [`encode_frames`], in any `encoding`.
pub fn encode_frames_as<T: FrameItem>(
    items: impl IntoIterator<Item = T>,
    encoding: FrameEncoding,
) -> Vec<u8> {
    let mut writer = FrameWriter::default();
    writer.write_items(items.into_iter(), 0, encoding);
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
    decode_input(input, items, &mut InputSummary::default())
}

/// What [`decode_input`] has seen beside the messages.
#[derive(Default)]
pub(super) struct InputSummary {
    pub(super) has_packed_frame: bool,
    /// The bytes that decompression has added.
    pub(super) expansion_bytes: usize,
}

/// Like [`decode_frames`], and adds to `summary`.
pub(super) fn decode_input<T: FrameItem>(
    input: &mut Vec<u8>,
    items: &mut Vec<T>,
    summary: &mut InputSummary,
) -> Result<(), Status> {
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
    items.reserve(frame_count.max(end / TYPICAL_MESSAGE_BYTES));
    while let Some(size) = read_frame_size(frames)? {
        let mut frame = FrameReader {
            kind: frames[LENGTH_BYTES],
            is_packed: frames[LENGTH_BYTES] == PACKED_KIND,
            body: &frames[LENGTH_BYTES + 1..size],
            buffer: &buffer,
        };
        let body;
        if frame.kind == COMPRESSED_KIND {
            body = decompress_body(frame.body).map_err(build_frame_error)?;
            (frame.is_packed, frame.body, frame.buffer) = (true, &body, &body);
            summary.expansion_bytes += body.len().saturating_sub(size);
        }
        if frame.is_packed {
            summary.has_packed_frame = true;
            while let Ok(kind) = frame.body.try_get_u8() {
                frame.kind = kind;
                items.push(T::decode_frame(&mut frame)?);
            }
        } else {
            items.push(T::decode_frame(&mut frame)?);
        }
        frames = &frames[size..];
    }
    result
}
