//! Replaces every file that may hold bytes of a deleted timeline.
//!
//! Timelines share files, and the index does not record where trimmed bytes were. So one slow pass
//! replaces all files that exist at its start, and serves all earlier deletions.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use walbroker_core::storage::WriteOperation;

use crate::StoreError;
use crate::block::FileId;
use crate::compactor::Compactor;
use crate::directory::Directory;
use crate::manifest::MANIFEST_NAME;
use crate::merger::Merger;
use crate::shared::Shared;

/// It exists from before a checkpoint forgets a deletion until a pass has covered that deletion.
const FLAG_NAME: &str = "erasure";
/// A directory without it may hold deletions of a release that wrote no [`FLAG_NAME`].
const TRACKING_NAME: &str = "erasure-tracking";
/// A busy log leaves its current file by itself within this time.
const START_DELAY: Duration = Duration::from_secs(30);
const FILE_INTERVAL: Duration = Duration::from_secs(10);
const PASS_INTERVAL: Duration = Duration::from_mins(10);
/// Bounds how long a commit waits for one padding frame.
const MAX_PADDING_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(crate) struct ErasurePass {
    /// The last one is replaced first. `None` between passes.
    remaining_files: Option<Vec<FileId>>,
    due_time: Option<Instant>,
}

impl Directory {
    pub(crate) fn has_erasure_flag(&self) -> Result<bool, StoreError> {
        let files = (self.file_system.list_files(&self.path))
            .map_err(|error| StoreError::from_io("list", &self.path, error))?;
        let has_file = |expected| files.iter().any(|(name, _)| name == expected);
        Ok(has_file(FLAG_NAME) || (has_file(MANIFEST_NAME) && !has_file(TRACKING_NAME)))
    }

    /// Records that no deletion awaits a pass unless [`FLAG_NAME`] or the log shows it.
    pub(crate) fn begin_erasure_tracking(&self) -> Result<(), StoreError> {
        self.replace_file(TRACKING_NAME, b"enabled")
    }
}

impl Compactor {
    /// Makes a deletion that no pass covers outlast a restart.
    pub(crate) fn save_erasure_flag(&mut self) -> Result<(), StoreError> {
        if !self.has_erasure_flag && self.shared.state.lock().index.has_deletion {
            self.shared.directory.replace_file(FLAG_NAME, b"pending")?;
            self.has_erasure_flag = true;
        }
        Ok(())
    }

    /// Returns the files of a new pass.
    fn begin_erasure(&mut self) -> Result<Vec<FileId>, StoreError> {
        self.save_erasure_flag()?;
        let shared = &self.shared;
        shared.state.lock().index.has_deletion = false;
        let end_number = (shared.log_files.retire_files())
            .inspect_err(|_| shared.state.lock().index.has_deletion = true)?;
        let mut files = shared.directory.list_files();
        files.retain(|id| !matches!(*id, FileId::Log(number) if number >= end_number));
        // Log files come last, so that they have time to be sealed.
        files.sort_unstable();
        Ok(files)
    }

    fn finish_erasure(&mut self) -> Result<(), StoreError> {
        if !self.shared.state.lock().index.has_deletion {
            let directory = &self.shared.directory;
            directory.begin_erasure_tracking()?;
            self.has_erasure_flag = false;
            directory.remove_path(&directory.path.join(FLAG_NAME))?;
        }
        Ok(())
    }
}

impl Merger {
    /// Replaces one file if that is due.
    pub(crate) fn advance_erasure(&mut self, now: Instant) -> Result<(), StoreError> {
        let (shared, pass) = (&self.shared, &mut self.erasure);
        if (pass.remaining_files.is_none() && !shared.state.lock().index.has_deletion)
            || now < *pass.due_time.get_or_insert(now + START_DELAY)
        {
            return Ok(());
        }
        pass.due_time = Some(now + FILE_INTERVAL);
        let files = match &mut pass.remaining_files {
            Some(files) => files,
            none => none.insert(self.compactor.lock().begin_erasure()?),
        };
        files.retain(|&id| shared.directory.get_file_size(id) > 0);
        let Some(&id) = files.last() else {
            (pass.remaining_files, pass.due_time) = (None, Some(now + PASS_INTERVAL));
            return self.compactor.lock().finish_erasure();
        };
        if let FileId::Manifest(_) | FileId::ManifestCopy(_) = id {
            return self.replace_parts();
        }
        let is_sealed = shared.state.lock().index.cursor.is_sealed(id);
        shared.needs_padding.store(!is_sealed, Relaxed);
        match is_sealed {
            true => self.reclaim_files(&[id].into_iter().collect(), self.is_paced),
            false => Ok(()),
        }
    }

    /// Replaces all parts of the manifest by one that has no entry of a deleted timeline.
    fn replace_parts(&self) -> Result<(), StoreError> {
        let mut compactor = self.compactor.lock();
        compactor.write_checkpoint()?;
        compactor.store_recent_entries()?;
        drop(compactor);
        self.merge_parts(0)?;
        self.compactor.lock().write_checkpoint()
    }
}

impl Shared {
    /// Returns a batch without effect, while a pass waits for the log to leave its current file.
    pub(crate) fn build_padding(&self) -> Option<[WriteOperation; 2]> {
        let index = &self.state.lock().index;
        let (cursor, payload_size) = (index.cursor, index.cursor.get_file_payload_size());
        if !self.needs_padding.load(Relaxed) || !self.log_files.is_retired(cursor.get_file_number())
        {
            return None;
        }
        let byte_count = (payload_size - cursor.position % payload_size).min(MAX_PADDING_BYTES);
        let values = [
            vec![0; byte_count as usize].into(),
            index.node_metadata.clone()?,
        ];
        Some(values.map(|metadata| WriteOperation::SetNodeMetadata { metadata }))
    }
}
