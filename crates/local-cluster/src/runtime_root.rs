//! The tmpfs directory that holds a local cluster's runtime directories.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const TMPFS_DIRECTORY: &str = "/dev/shm";
const EXTENSION: &str = "walbroker-local-cluster";

/// A locked directory that is removed on drop, or by the next cluster if its owner was killed.
#[derive(Debug)]
pub(super) struct RuntimeRoot {
    path: PathBuf,
    _lock: File,
}

impl RuntimeRoot {
    pub(super) fn create() -> io::Result<Self> {
        Self::create_in(Path::new(TMPFS_DIRECTORY))
    }

    fn create_in(parent: &Path) -> io::Result<Self> {
        remove_abandoned_roots(parent)?;
        // The directory gets its extension only once it is locked.
        let unlocked_path = tempfile::Builder::new()
            .prefix("")
            .tempdir_in(parent)?
            .keep();
        let lock = File::open(&unlocked_path)?;
        lock.lock()?;
        let path = unlocked_path.with_extension(EXTENSION);
        fs::rename(unlocked_path, &path)?;
        Ok(Self { path, _lock: lock })
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.path
    }
}

impl Drop for RuntimeRoot {
    fn drop(&mut self) {
        // After a failure, the next cluster removes the directory.
        let _ = fs::remove_dir_all(&self.path);
    }
}

fn remove_abandoned_roots(parent: &Path) -> io::Result<()> {
    for entry in fs::read_dir(parent)? {
        let path = entry?.path();
        if path
            .extension()
            .is_some_and(|extension| extension == EXTENSION)
            && let Ok(lock) = File::open(&path)
            && lock.try_lock().is_ok()
        {
            drop(RuntimeRoot { path, _lock: lock });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_abandoned_roots_are_removed() {
        let parent = tempfile::tempdir().unwrap();
        let live_root = RuntimeRoot::create_in(parent.path()).unwrap();
        let unrelated_path = parent.path().join("other");
        let abandoned_path = unrelated_path.with_extension(EXTENSION);
        fs::create_dir(&unrelated_path).unwrap();
        fs::create_dir(&abandoned_path).unwrap();
        let _next_root = RuntimeRoot::create_in(parent.path()).unwrap();
        assert!(live_root.get_path().exists() && unrelated_path.exists());
        assert!(!abandoned_path.exists());
    }
}
