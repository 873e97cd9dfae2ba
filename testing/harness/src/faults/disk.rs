//! Faults that change the files of a data directory directly.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use walkdir::WalkDir;

const BLOCK_SIZE: u64 = 4096;
/// Finds a written block even if a preallocated file of 16 MiB contains only one.
const MAX_ATTEMPT_COUNT: usize = 100_000;

/// The block that [`corrupt_block`] changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CorruptedBlock {
    pub path: PathBuf,
    pub offset: u64,
}

/// Inverts one 4 KiB block, chosen by `seed` among the blocks that are not all zeros. The process
/// may be running. The block may hold only obsolete bytes.
pub fn corrupt_block(data_directory: &Path, seed: u64) -> Result<CorruptedBlock> {
    let mut random = StdRng::seed_from_u64(seed);
    let files = list_files(data_directory)?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Ok((path, metadata)) =
            files.choose_weighted(&mut random, |(_, metadata)| metadata.len())
        else {
            break;
        };
        let offset = random.random_range(0..metadata.len()) / BLOCK_SIZE * BLOCK_SIZE;
        match invert_block(path, offset) {
            Ok(true) => {
                return Ok(CorruptedBlock {
                    path: path.clone(),
                    offset,
                });
            }
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                return Err(error).with_context(|| format!("cannot corrupt {path:?}"));
            }
            _ => {}
        }
    }
    bail!("data_directory {data_directory:?} has no written block")
}

/// Returns false, and changes nothing, if the block is all zeros.
fn invert_block(path: &Path, offset: u64) -> io::Result<bool> {
    let file = File::options().read(true).write(true).open(path)?;
    // Readahead would race with the process's direct writes.
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
    let mut buffer = [0; BLOCK_SIZE as usize];
    let length = file.read_at(&mut buffer, offset)?;
    if buffer.iter().all(|byte| *byte == 0) {
        return Ok(false);
    }
    file.write_all_at(&buffer.map(|byte| !byte)[..length], offset)?;
    file.sync_data().map(|()| true)
}

/// Replaces `snapshot_directory` with a copy of `data_directory`. The process must be stopped.
pub fn snapshot_directory(data_directory: &Path, snapshot_directory: &Path) -> Result<()> {
    copy_directory(data_directory, snapshot_directory)
}

/// Replaces `data_directory` with a copy of `snapshot_directory`. The process must have exited.
pub fn restore_directory(snapshot_directory: &Path, data_directory: &Path) -> Result<()> {
    copy_directory(snapshot_directory, data_directory)
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    ensure!(source.is_dir(), "{source:?} is not a directory");
    remove_directory(destination)?;
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let copy_path = destination.join(entry.path().strip_prefix(source)?);
        let result = if entry.file_type().is_dir() {
            fs::create_dir_all(&copy_path)
        } else if entry.path_is_symlink() {
            std::os::unix::fs::symlink(fs::read_link(entry.path())?, &copy_path)
        } else {
            fs::copy(entry.path(), &copy_path).map(drop)
        };
        result.with_context(|| format!("cannot copy {:?} to {copy_path:?}", entry.path()))?;
    }
    Ok(())
}

pub(super) fn remove_directory(path: &Path) -> Result<()> {
    if path.try_exists()? {
        fs::remove_dir_all(path).with_context(|| format!("cannot remove {path:?}"))?;
    }
    Ok(())
}

/// Lists regular files recursively in name order, skipping those that are removed meanwhile.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<(PathBuf, Metadata)>> {
    let mut files = Vec::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        match entry.and_then(|entry| Ok((entry.metadata()?, entry.into_path()))) {
            Ok((metadata, path)) if metadata.is_file() => files.push((path, metadata)),
            Err(error)
                if error.io_error().map(io::Error::kind) != Some(io::ErrorKind::NotFound) =>
            {
                return Err(error.into());
            }
            _ => {}
        }
    }
    Ok(files)
}
