//! Bounds the page cache that run files take, so that new ones reuse its pages. A virtual machine pays
//! much for the first use of a page. See `journal/cached-runs.md`.

use std::collections::VecDeque;

use crate::OpenMode;
use crate::block::FileId;
use crate::shared::Shared;

/// The most recently written files and their sizes, oldest first. Some may have been removed.
#[derive(Default)]
pub(crate) struct CachedFiles {
    files: VecDeque<(FileId, u64)>,
    byte_count: u64,
}

impl CachedFiles {
    fn pop_excess_file(&mut self, max_bytes: u64) -> Option<FileId> {
        let (id, size) = self.files.pop_front_if(|_| self.byte_count > max_bytes)?;
        self.byte_count -= size;
        Some(id)
    }
}

impl Shared {
    /// Records a synced file, and evicts the oldest ones beyond the limit.
    pub(crate) fn add_cached_file(&self, id: FileId, size: u64) {
        let mut cached = self.cached_files.lock();
        cached.files.push_back((id, size));
        cached.byte_count += size;
        let ids = Vec::from_iter(std::iter::from_fn(|| {
            cached.pop_excess_file(self.limits.cached_bytes)
        }));
        drop(cached);
        for id in ids {
            let path = self.directory.get_path(id);
            // The file may be gone, and otherwise a failure only leaves its pages to the kernel.
            _ = (self
                .directory
                .file_system
                .open_file(&path, OpenMode::ReadBuffered))
            .and_then(|file| file.evict_pages());
        }
    }
}
