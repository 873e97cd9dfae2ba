//! Space that the store holds back while the file system is nearly full, and releases when it is
//! full. A start and every reclamation must write before they can free anything.

use std::sync::atomic::Ordering::Relaxed;

use crate::shared::Shared;
use crate::{OpenMode, StoreError};

const RESERVE_NAME: &str = "reserve";
/// The reserve in multiples of the file size: a run, a manifest and a new log file.
const RESERVE_FILE_COUNT: u64 = 5;
/// More than another program writes between two refreshes of the free space.
const LOW_SPACE_BYTES: u64 = 2 << 30;

impl Shared {
    /// Allocates the reserve when free space becomes low, and releases it once space is ample.
    pub(crate) fn update_reserve(&self) -> Result<(), StoreError> {
        let size = RESERVE_FILE_COUNT * self.limits.file_size;
        let (available_bytes, has_reserve) =
            (self.available_bytes.load(Relaxed), *self.has_reserve.lock());
        if available_bytes > 2 * LOW_SPACE_BYTES && has_reserve != Some(false) {
            self.release_reserve();
        } else if (3 * size..LOW_SPACE_BYTES).contains(&available_bytes)
            && has_reserve != Some(true)
        {
            *self.has_reserve.lock() = Some(true);
            let path = self.directory.path.join(RESERVE_NAME);
            (self.directory.file_system)
                .open_file(&path, OpenMode::WriteDirect)
                .and_then(|file| file.allocate_space(size))
                .map_err(|error| StoreError::from_io("allocate", &path, error))?;
        }
        Ok(())
    }

    /// Removes the reserve if there is one.
    pub(crate) fn release_reserve(&self) {
        let path = self.directory.path.join(RESERVE_NAME);
        if self.directory.file_system.remove_file(&path).is_ok() {
            tracing::info!(path = %path.display(), "released the reserved space");
        }
        *self.has_reserve.lock() = Some(false);
    }
}
