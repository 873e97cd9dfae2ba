//! A compact audit log of the ranges that a page server applies, about 8 bytes for each.
//!
//! Entries are packed into [`Record::Filler`] frames, so the next process can append after a torn
//! tail.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use walbroker_client_core::consumer::Chunk;
use walbroker_core::prefetch::prefetch_object;
use walbroker_core::{Lsn, NodeId, StreamEpoch, Term, TimelineId};
use xxhash_rust::xxh3::xxh3_64;

use super::{PAGE_SIZE, Record, RecordDecoder};

/// Version 1 lacks [`Entry::Swap`].
const FORMAT_VERSION: u8 = 2;

/// Above the size of [`Entry::Stream`] with every integer at its maximum.
const MAX_ENTRY_BYTES: usize = 128;

/// Log bytes that a page server applied. The first range of a subscription may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct AppliedRange {
    /// The page server.
    pub node: NodeId,
    /// Counts the processes that have written to the file. Each numbers its epochs anew.
    pub process_number: u32,
    pub timeline: TimelineId,
    pub start_lsn: Lsn,
    pub byte_count: u32,
    pub term: Term,
    /// The log node that sent the bytes.
    pub source: NodeId,
    pub epoch: StreamEpoch,
    /// The low 32 bits of the XXH3-64 of the bytes.
    pub checksum: u32,
    /// `CLOCK_MONOTONIC` after the bytes were applied.
    pub monotonic_nanos: u64,
}

/// What the next range of a timeline is expected to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Stream {
    handle: u64,
    timeline: TimelineId,
    source: NodeId,
    term: Term,
    epoch: StreamEpoch,
    lsn: Lsn,
}

#[derive(Serialize, Deserialize)]
enum Entry {
    Start {
        version: u8,
        node: NodeId,
    },
    Time {
        elapsed_nanos: u64,
    },
    Stream(Stream),
    Data {
        handle: u64,
        byte_count: u32,
        checksum: [u8; 4],
    },
    /// The next range comes from the stream's previous source and epoch.
    Swap {
        handle: u64,
    },
}

/// A stream and its previous source. Ranges alternate between two sources, so that change is short.
#[derive(Clone, Copy, Debug)]
struct StreamState {
    stream: Stream,
    previous: (NodeId, StreamEpoch),
}

impl StreamState {
    fn new(stream: Stream, earlier: Option<&Self>) -> Self {
        let previous = match earlier {
            Some(earlier) if earlier.stream.source == stream.source => earlier.previous,
            Some(earlier) => (earlier.stream.source, earlier.stream.epoch),
            None => (stream.source, stream.epoch),
        };
        Self { stream, previous }
    }

    fn swap_sources(&mut self) {
        let current = (self.stream.source, self.stream.epoch);
        (self.stream.source, self.stream.epoch) = std::mem::replace(&mut self.previous, current);
    }
}

/// Encodes the applied log of one process.
#[derive(Debug)]
pub struct AppliedLogEncoder {
    streams: FxHashMap<TimelineId, StreamState>,
    handle_count: u64,
    monotonic_nanos: u64,
    entries: Vec<u8>,
    frames: Vec<u8>,
}

impl AppliedLogEncoder {
    /// Starts the log of page server `node`.
    pub fn new(node: NodeId) -> Self {
        let mut encoder = Self {
            streams: FxHashMap::default(),
            handle_count: 0,
            monotonic_nanos: 0,
            entries: Vec::new(),
            frames: Vec::new(),
        };
        encoder.push_entry(&Entry::Start {
            version: FORMAT_VERSION,
            node,
        });
        encoder
    }

    /// Records that `chunks` were applied by `monotonic_nanos`.
    pub fn record_chunks(&mut self, monotonic_nanos: u64, chunks: &[Chunk]) {
        let elapsed_nanos = monotonic_nanos.wrapping_sub(self.monotonic_nanos);
        self.monotonic_nanos = monotonic_nanos;
        self.push_entry(&Entry::Time { elapsed_nanos });
        let states = chunks
            .iter()
            .filter_map(|chunk| self.streams.get(&chunk.timeline));
        states.for_each(prefetch_object);
        for chunk in chunks {
            let mut state = self.streams.get(&chunk.timeline).copied();
            if let Some(state) = &mut state
                && state.stream.source != chunk.source
                && state.previous == (chunk.source, chunk.epoch)
            {
                state.swap_sources();
                let handle = state.stream.handle;
                self.push_entry(&Entry::Swap { handle });
            }
            let expected = state.map(|state| state.stream);
            let mut stream = Stream {
                handle: expected.map_or(self.handle_count, |stream| stream.handle),
                timeline: chunk.timeline,
                source: chunk.source,
                term: chunk.term,
                epoch: chunk.epoch,
                lsn: chunk.lsn,
            };
            self.handle_count += u64::from(expected.is_none());
            if expected != Some(stream) {
                self.push_entry(&Entry::Stream(stream));
            }
            self.push_entry(&Entry::Data {
                handle: stream.handle,
                byte_count: chunk.data.len() as u32,
                checksum: (xxh3_64(&chunk.data) as u32).to_le_bytes(),
            });
            stream.lsn = stream.lsn + chunk.data.len() as u64;
            self.streams
                .insert(chunk.timeline, StreamState::new(stream, state.as_ref()));
        }
    }

    /// Frees the state of a timeline that the page server no longer streams.
    pub fn remove_timeline(&mut self, timeline: TimelineId) {
        self.streams.remove(&timeline);
    }

    /// Returns the bytes to append to the file.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.finish_frame();
        std::mem::take(&mut self.frames)
    }

    fn push_entry(&mut self, entry: &Entry) {
        if self.entries.len() + MAX_ENTRY_BYTES > PAGE_SIZE {
            self.finish_frame();
        }
        postcard::to_io(entry, &mut self.entries).expect("writing to a vector cannot fail");
    }

    fn finish_frame(&mut self) {
        if !self.entries.is_empty() {
            Record::Filler {
                data: &self.entries,
            }
            .encode_into(&mut self.frames)
            .expect("push_entry keeps the entries within PAGE_SIZE");
            self.entries.clear();
        }
    }
}

/// Why an applied log cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppliedLogError {
    #[error("the applied log has format version {0}, expected 1 to {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the applied log refers to the undefined stream handle {0}")]
    UnknownHandle(u64),
    #[error("malformed applied log entry: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Decodes an applied log, to which several processes may have appended in turn.
#[derive(Debug, Default)]
pub struct AppliedLogDecoder {
    frames: RecordDecoder,
    process: ProcessState,
}

impl AppliedLogDecoder {
    /// Calls `handle_range` with each range that `chunk`, the next bytes of the file, completes.
    pub fn decode_chunk(
        &mut self,
        chunk: &[u8],
        mut handle_range: impl FnMut(AppliedRange),
    ) -> Result<(), AppliedLogError> {
        let mut result = Ok(());
        self.frames.decode_chunk(chunk, |record, _| {
            if let (Ok(()), Record::Filler { data }) = (&result, record) {
                result = self.process.decode_entries(data, &mut handle_range);
            }
        });
        result
    }
}

#[derive(Debug, Default)]
struct ProcessState {
    number: u32,
    node: NodeId,
    monotonic_nanos: u64,
    streams: FxHashMap<u64, StreamState>,
}

impl ProcessState {
    fn decode_entries(
        &mut self,
        mut entries: &[u8],
        handle_range: &mut impl FnMut(AppliedRange),
    ) -> Result<(), AppliedLogError> {
        while !entries.is_empty() {
            let entry;
            (entry, entries) = postcard::take_from_bytes(entries)?;
            match entry {
                Entry::Start {
                    version: 1..=FORMAT_VERSION,
                    node,
                } => {
                    *self = Self {
                        number: self.number + 1,
                        node,
                        ..Self::default()
                    }
                }
                Entry::Start { version, .. } => {
                    return Err(AppliedLogError::UnsupportedVersion(version));
                }
                Entry::Time { elapsed_nanos } => {
                    self.monotonic_nanos = self.monotonic_nanos.wrapping_add(elapsed_nanos);
                }
                Entry::Stream(stream) => {
                    let state = StreamState::new(stream, self.streams.get(&stream.handle));
                    self.streams.insert(stream.handle, state);
                }
                Entry::Swap { handle } => (self.streams.get_mut(&handle))
                    .ok_or(AppliedLogError::UnknownHandle(handle))?
                    .swap_sources(),
                Entry::Data {
                    handle,
                    byte_count,
                    checksum,
                } => {
                    let StreamState { stream, .. } = (self.streams.get_mut(&handle))
                        .ok_or(AppliedLogError::UnknownHandle(handle))?;
                    handle_range(AppliedRange {
                        node: self.node,
                        process_number: self.number,
                        timeline: stream.timeline,
                        start_lsn: stream.lsn,
                        byte_count,
                        term: stream.term,
                        source: stream.source,
                        epoch: stream.epoch,
                        checksum: u32::from_le_bytes(checksum),
                        monotonic_nanos: self.monotonic_nanos,
                    });
                    stream.lsn = stream.lsn + u64::from(byte_count);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;
    use crate::create_proptest_config;

    proptest! {
        #![proptest_config(create_proptest_config())]

        #[test]
        fn decodes_a_process_that_follows_a_torn_tail(
            steps in vec((0..4usize, 0..3u32, 0..40usize), 0..900),
            cut: Index,
        ) {
            let mut encoder = AppliedLogEncoder::new(NodeId(9));
            let mut positions = [Lsn(0); 4];
            let mut expected = Vec::new();
            for (time, (index, source, byte_count)) in (1..).zip(steps) {
                let chunk = Chunk {
                    timeline: (index as u128).into(),
                    lsn: positions[index],
                    term: Term(1),
                    source: NodeId(source),
                    epoch: StreamEpoch::default(),
                    data: vec![7; byte_count].into(),
                };
                positions[index] = chunk.lsn + byte_count as u64;
                let checksum = xxh3_64(&chunk.data) as u32;
                expected.push((chunk.timeline, chunk.lsn, chunk.source, checksum, time));
                encoder.record_chunks(time, &[chunk]);
            }
            let output = encoder.take_output();
            let file = [&output[..cut.index(output.len())], &output].concat();
            let mut actual = Vec::new();
            AppliedLogDecoder::default().decode_chunk(&file, |range| {
                let AppliedRange { timeline, start_lsn, source, checksum, .. } = range;
                actual.push((timeline, start_lsn, source, checksum, range.monotonic_nanos));
            })?;
            let torn_process = actual.strip_suffix(expected.as_slice()).unwrap();
            prop_assert!(expected.starts_with(torn_process));
        }
    }
}
