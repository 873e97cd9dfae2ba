//! Replaces the live bytes of corrupt blocks with copies that the caller obtains elsewhere.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{Lsn, TimelineId};

use crate::block::{FileId, FileKey, PAYLOAD_SIZE, get_block_range};
use crate::directory::{ReadRequest, ReadWindow};
use crate::merger::Merger;
use crate::shared::Shared;
use crate::timeline::Copier;
use crate::{Corruption, OpenMode, StoreError};

/// Bytes of a timeline that cannot be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamagedRange {
    pub timeline: TimelineId,
    pub range: Range<Lsn>,
}

/// The result of [`LogRepairer::find_damage`].
#[derive(Debug)]
pub struct Damage {
    pub ranges: Vec<DamagedRange>,
    files: FxHashSet<FileId>,
    parts: Vec<DamagedPart>,
    /// The indexes of the ranges whose contents must restore the checksums of their blocks.
    checked_indexes: FxHashSet<usize>,
}

/// The bytes of one damaged range in one block.
#[derive(Debug, PartialEq, Eq)]
struct DamagedPart {
    range_index: usize,
    lsn: Lsn,
    key: FileKey,
    offsets: Range<usize>,
}

impl Damage {
    /// Makes [`LogRepairer::replace_ranges`] accept only the original content of `ranges[index]`.
    pub fn require_checksum(&mut self, index: usize) {
        self.checked_indexes.insert(index);
    }
}

/// While one exists, a corrupt block fails only the reads that need it, and pauses reclamation and
/// merging. Its owner must end that state with [`Self::replace_ranges`] or [`Self::abandon_repair`].
/// The owner also polls [`Self::take_missing_metadata`].
#[derive(Clone)]
pub struct LogRepairer {
    pub(crate) shared: Arc<Shared>,
    pub(crate) merger: Arc<Mutex<Merger>>,
}

impl LogRepairer {
    /// Returns a corruption that awaits repair, without I/O.
    pub fn get_corruption(&self) -> Option<Corruption> {
        let state = self.shared.state.lock();
        state.damaged_files.as_ref()?.values().next().cloned()
    }

    /// Verifies the live blocks of the files in which corruption was found.
    pub fn find_damage(&self) -> Result<Damage, StoreError> {
        let _merger = self.lock_merger()?;
        self.scan_files()
    }

    /// The caller holds the merger.
    fn scan_files(&self) -> Result<Damage, StoreError> {
        let mut state = self.shared.state.lock();
        let files: FxHashSet<_> = (state.damaged_files.iter().flatten())
            .map(|(id, _)| *id)
            .collect();
        let _pins = state.pin_files(files.iter().copied());
        drop(state);
        let extents = self.shared.list_file_extents(&files);

        let (mut window, mut payload) = (ReadWindow::default(), Vec::new());
        let mut is_readable = |key, range| {
            let request = ReadRequest {
                key,
                range,
                mode: OpenMode::ReadDirect,
                readahead_block_count: 0,
            };
            payload.clear();
            match window.read_payload(&self.shared.directory, &request, &mut payload) {
                Err(StoreError::Corrupt(_)) => Ok(false),
                result => result.map(|()| true),
            }
        };
        let (mut ranges, mut parts) = (Vec::<DamagedRange>::new(), Vec::new());
        for (timeline, extent, key) in extents {
            let offsets = extent.get_offsets();
            if is_readable(key, offsets.clone())? {
                continue;
            }
            for block_index in get_block_range(&offsets) {
                let start = offsets.start.max(block_index * PAYLOAD_SIZE);
                let end = offsets.end.min((block_index + 1) * PAYLOAD_SIZE);
                if is_readable(key, start..end)? {
                    continue;
                }
                let part_offsets = start..end;
                let [start, end] =
                    [start, end].map(|offset| extent.lsn + (offset - offsets.start) as u64);
                match ranges.last_mut() {
                    Some(last) if (last.timeline, last.range.end) == (timeline, start) => {
                        last.range.end = end
                    }
                    _ => ranges.push(DamagedRange {
                        timeline,
                        range: start..end,
                    }),
                }
                parts.push(DamagedPart {
                    range_index: ranges.len() - 1,
                    lsn: start,
                    key,
                    offsets: part_offsets,
                });
            }
        }
        Ok(Damage {
            ranges,
            files,
            parts,
            checked_indexes: FxHashSet::default(),
        })
    }

    /// Returns whether `contents` make each block of a checked range valid, and no batch has replaced
    /// damaged bytes since `damage` was found.
    fn verify_contents(&self, damage: &Damage, contents: &[Bytes]) -> Result<bool, StoreError> {
        let _pins = (self.shared.state.lock()).pin_files(damage.files.iter().copied());
        let current = self.scan_files()?;
        if (&current.ranges, &current.parts) != (&damage.ranges, &damage.parts) {
            return Ok(false);
        }
        let mut blocks = FxHashMap::<_, Vec<_>>::default();
        for part in &damage.parts {
            let address = (part.key.id, part.offsets.start / PAYLOAD_SIZE);
            blocks.entry(address).or_default().push(part);
        }
        let is_checked = |part: &&DamagedPart| damage.checked_indexes.contains(&part.range_index);
        blocks.retain(|_, parts| parts.iter().any(is_checked));
        let mut window = ReadWindow::default();
        for ((_, block_index), parts) in blocks {
            let request = ReadRequest {
                key: parts[0].key,
                range: parts[0].offsets.clone(),
                mode: OpenMode::ReadDirect,
                readahead_block_count: 0,
            };
            let mut block = match window.read_blocks(&self.shared.directory, &request) {
                Err(StoreError::Corrupt(_)) => return Ok(false),
                result => result?.to_vec(),
            };
            for part in parts {
                let offset = (part.lsn - damage.ranges[part.range_index].range.start) as usize;
                let data = &contents[part.range_index][offset..][..part.offsets.len()];
                block[part.offsets.start % PAYLOAD_SIZE..][..data.len()].copy_from_slice(data);
            }
            if !request.key.is_block_valid(block_index, &block) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Stores `contents`, one for each range of `damage`, and moves all other live bytes out of the
    /// damaged files. No batch may have replaced bytes of those ranges, so each must be committed or
    /// have [`Damage::require_checksum`]. Returns false, and changes nothing, if that check fails.
    ///
    /// # Panics
    ///
    /// If a content does not have the length of its range.
    pub fn replace_ranges(&self, damage: Damage, contents: Vec<Bytes>) -> Result<bool, StoreError> {
        let get_length = |damaged: &DamagedRange| damaged.range.end - damaged.range.start;
        let lengths = contents.iter().map(|data| data.len() as u64);
        assert!(lengths.eq(damage.ranges.iter().map(get_length)));
        let mut merger = self.lock_merger()?;
        // The relocation skips the bytes that a batch replaces after the check.
        self.shared
            .state
            .lock()
            .index
            .begin_relocation(Copier::Merge);
        if !damage.checked_indexes.is_empty() && !self.verify_contents(&damage, &contents)? {
            return Ok(false);
        }
        merger.store_replacements(damage.ranges.into_iter().zip(contents))?;
        merger.reclaim_files(&damage.files, false)?;
        if let Some(files) = &mut self.shared.state.lock().damaged_files {
            files.retain(|id, _| !damage.files.contains(id));
        }
        Ok(true)
    }

    /// Fails the store with `corruption`, so that it is reopened as unverified.
    pub fn abandon_repair(&self, corruption: Corruption) {
        self.shared.state.lock().damaged_files = None;
        self.shared.record_failure(&corruption.into());
    }

    /// The store waits for this lock when it closes, so the files are still its own.
    fn lock_merger(&self) -> Result<MutexGuard<'_, Merger>, StoreError> {
        let merger = self.merger.lock();
        if self.shared.is_closing.load(Relaxed) {
            let cause = std::io::Error::other("the log store is closed");
            return Err(StoreError::from_fatal(
                "repair",
                &self.shared.directory.path,
                cause,
            ));
        }
        self.shared.state.lock().check_failure()?;
        Ok(merger)
    }
}
