//! The history file format.
//!
//! ```text
//! file:  magic and version (8) | frame...
//! frame: payload length (4) | checksum of the length (4) | checksum of the payload (4) | entry...
//! ```
//!
//! Entries use postcard's variable-length integers, so an acknowledgement takes about 10 bytes.

use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use super::{Entry, Micros, Observation, compute_checksum};
use crate::load::TimelineIndex;

const MAGIC: &[u8; 8] = b"WBHIST\x00\x01";
const FRAME_HEADER_BYTES: usize = 12;

/// Appends entries to a new history file.
#[derive(Debug)]
pub struct HistoryWriter {
    file: File,
    frame: Vec<u8>,
    time: Micros,
}

impl HistoryWriter {
    /// Creates the file at `path`, which must not exist.
    pub fn create(path: &Path) -> Result<Self> {
        let mut file =
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
        file.write_all(MAGIC)?;
        Ok(Self {
            file,
            frame: vec![0; FRAME_HEADER_BYTES],
            time: 0,
        })
    }

    /// Buffers `entry`.
    pub fn record_entry(&mut self, entry: &Entry) {
        postcard::to_io(entry, &mut self.frame).expect("writing to memory succeeds");
    }

    /// Buffers an observation made at `time`.
    pub fn record_observation(
        &mut self,
        time: Micros,
        timeline: TimelineIndex,
        observation: Observation,
    ) {
        if std::mem::replace(&mut self.time, time) != time {
            self.record_entry(&Entry::Time(time));
        }
        self.record_entry(&Entry::Timeline(timeline, observation));
    }

    /// Writes the buffered entries, which then survive a kill of the process.
    pub fn flush_entries(&mut self) -> Result<()> {
        let (header, payload) = self.frame.split_at_mut(FRAME_HEADER_BYTES);
        if payload.is_empty() {
            return Ok(());
        }
        let length = u32::try_from(payload.len())?;
        let fields = [
            length,
            compute_checksum(&length.to_le_bytes()),
            compute_checksum(payload),
        ];
        header.copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        self.file
            .write_all(&self.frame)
            .context("cannot write the history")?;
        self.frame.truncate(FRAME_HEADER_BYTES);
        Ok(())
    }
}

/// Calls `handle_entry` with each entry of `input`. It ignores an incomplete last frame, which a
/// killed process leaves.
pub fn read_history(
    input: impl Read,
    mut handle_entry: impl FnMut(Entry) -> Result<()>,
) -> Result<()> {
    let mut input = BufReader::with_capacity(1 << 20, input);
    let mut buffer = Vec::new();
    let mut fill_buffer = |buffer: &mut Vec<u8>, byte_count: usize| {
        buffer.clear();
        (&mut input)
            .take(byte_count as u64)
            .read_to_end(buffer)
            .map(|count| count == byte_count)
    };
    fill_buffer(&mut buffer, MAGIC.len())?;
    ensure!(
        MAGIC.starts_with(&buffer),
        "the file is not a version 1 history"
    );
    while fill_buffer(&mut buffer, FRAME_HEADER_BYTES)? {
        let [length, length_checksum, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(buffer.as_chunks().0[index]));
        ensure!(
            compute_checksum(&length.to_le_bytes()) == length_checksum,
            "a frame header is corrupt"
        );
        if !fill_buffer(&mut buffer, length as usize)? {
            break;
        }
        ensure!(compute_checksum(&buffer) == checksum, "a frame is corrupt");
        let mut payload = buffer.as_slice();
        while !payload.is_empty() {
            let (entry, rest) = postcard::take_from_bytes(payload)?;
            handle_entry(entry)?;
            payload = rest;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};
    use walbroker_core::Lsn;

    use super::*;

    fn decode_entries(bytes: &[u8]) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        read_history(bytes, |entry| {
            entries.push(entry);
            Ok(())
        })?;
        Ok(entries)
    }

    #[test]
    fn truncation_yields_a_prefix_and_corruption_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.history");
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut writer = HistoryWriter::create(&path).unwrap();
        let mut entries = Vec::new();
        for index in 0..40 {
            let observation = Observation::Acknowledged {
                end_lsn: Lsn(random.random()),
                latency: random.random_range(0..9999),
            };
            entries.push(Entry::Timeline(random.random(), observation));
            writer.record_entry(&entries[index]);
            if index % 4 == 3 {
                writer.flush_entries().unwrap();
            }
        }
        let bytes = std::fs::read(path).unwrap();
        assert_eq!(decode_entries(&bytes).unwrap(), entries);
        for index in 0..bytes.len() {
            assert!(entries.starts_with(&decode_entries(&bytes[..index]).unwrap()));
            let mut corrupt = bytes.clone();
            corrupt[index] ^= random.random_range(1..=255);
            assert!(decode_entries(&corrupt).is_err(), "byte {index}");
        }
    }
}
