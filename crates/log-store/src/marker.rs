//! The memory-mapped record of the last synced batch, which tells whether a disk is current.
//!
//! A marker that was restored together with its disk would vouch for that old disk. Its checksums
//! therefore cover the file's inode number and change time. Every copy and every `write` changes
//! one of them, and stores through the mapping do not. Only a snapshot of a block device preserves
//! both, so a node accepts only a memory file system: see [`is_memory_file_system`].

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use memmap2::MmapRaw;
use walbroker_core::Generation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Identity, StoreError};

const MAGIC_AND_VERSION: u64 = u64::from_le_bytes(*b"WALBMRK2");
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// In an invalid marker: the next open must verify every block.
const DAMAGE_GENERATION: u64 = u64::MAX;
const CHECKSUM_BIT_COUNT: u32 = 16;

#[repr(C)]
struct Fields {
    magic_and_version: AtomicU64,
    generation: AtomicU64,
    /// Covers the seed and `generation`. Zero in an invalid marker.
    checksum: AtomicU64,
    /// The sequence number above its own checksum: one word, so that a kill cannot tear it.
    sequence: AtomicU64,
}

/// Returns whether the existing `path` is on tmpfs or ramfs, whose content a reboot discards.
pub fn is_memory_file_system(path: &Path) -> io::Result<bool> {
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    const RAMFS_MAGIC: u32 = 0x8584_58f6;
    let magic = rustix::fs::statfs(path)?.f_type as u32;
    Ok(matches!(magic, TMPFS_MAGIC | RAMFS_MAGIC))
}

/// On a disk, writeback makes the change time advance, so the file has no fingerprint.
fn compute_seed(path: &Path, boot_seed: u64) -> io::Result<u64> {
    if !is_memory_file_system(path)? {
        return Ok(boot_seed);
    }
    let metadata = fs::metadata(path)?;
    let (seconds, nanoseconds) = (metadata.ctime() as u64, metadata.ctime_nsec() as u64);
    let fingerprint = [metadata.ino(), seconds, nanoseconds].map(u64::to_le_bytes);
    Ok(xxh3_64_with_seed(fingerprint.as_flattened(), boot_seed))
}

pub(crate) struct Marker {
    mapping: MmapRaw,
    /// Covers the identity, the kernel's boot id and the file's fingerprint.
    seed: u64,
    /// Its lock excludes a second process that runs this node on a copy of the data directory.
    _file: fs::File,
}

impl Marker {
    pub(crate) fn open(runtime_directory: &Path, identity: Identity) -> Result<Self, StoreError> {
        let boot_id = fs::read_to_string(BOOT_ID_PATH)
            .map_err(|error| StoreError::from_io("read", BOOT_ID_PATH.as_ref(), error))?;
        let name = format!("{}-{}.marker", identity.cluster, identity.node);
        let path = runtime_directory.join(&name);
        let boot_seed = xxh3_64((name + &boot_id).as_bytes());
        fs::create_dir_all(runtime_directory)
            .and_then(|()| Self::map_file(&path, boot_seed))
            .map_err(|error| StoreError::from_io("open", &path, error))
    }

    fn map_file(path: &Path, boot_seed: u64) -> io::Result<Self> {
        let file = fs::File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        // A mapping keeps the lock of its file description, and can outlive the exit of a process.
        let locked_file = fs::File::open(path)?;
        locked_file.try_lock()?;
        if file.metadata()?.len() < size_of::<Fields>() as u64 {
            // Unlike set_len, a write allocates the page, so a full tmpfs cannot cause SIGBUS.
            file.write_all_at(&[0; size_of::<Fields>()], 0)?;
        }
        let mut marker = Self {
            mapping: MmapRaw::map_raw(&file)?,
            seed: compute_seed(path, boot_seed)?,
            _file: locked_file,
        };
        let position = marker.get_position();
        // A write fault may set the change time. This store causes the first one, and the lock
        // prevents later ones. Without the lock, swapping can cost a verified restart.
        _ = marker.mapping.lock();
        let magic = if position.is_some() {
            MAGIC_AND_VERSION
        } else {
            0
        };
        marker.get_fields().magic_and_version.store(magic, SeqCst);
        marker.seed = compute_seed(path, boot_seed)?;
        if let Some((generation, sequence)) = position {
            marker.set_sequence(sequence);
            marker.set_generation(generation);
        }
        Ok(marker)
    }

    /// Returns the generation and the sequence number, or `None` if the marker is invalid.
    pub(crate) fn get_position(&self) -> Option<(Generation, u64)> {
        let fields = self.get_fields();
        let generation = fields.generation.load(SeqCst);
        let word = fields.sequence.load(SeqCst);
        let sequence = word >> CHECKSUM_BIT_COUNT;
        (fields.magic_and_version.load(SeqCst) == MAGIC_AND_VERSION
            && fields.checksum.load(SeqCst) == self.compute_checksum(generation)
            && word == self.encode_sequence(sequence))
        .then_some((Generation(generation), sequence))
    }

    /// Makes the marker valid.
    pub(crate) fn set_generation(&mut self, generation: Generation) {
        let fields = self.get_fields();
        fields.magic_and_version.store(MAGIC_AND_VERSION, SeqCst);
        fields.generation.store(generation.0, SeqCst);
        fields
            .checksum
            .store(self.compute_checksum(generation.0), SeqCst);
    }

    /// Makes the marker invalid until [`Self::set_generation`].
    pub(crate) fn clear_generation(&mut self) {
        self.get_fields().checksum.store(0, SeqCst);
    }

    /// Like [`Self::clear_generation`], and makes [`Self::has_damage`] true for as long.
    pub(crate) fn record_damage(&mut self) {
        self.clear_generation();
        (self.get_fields().generation).store(DAMAGE_GENERATION, SeqCst);
    }

    pub(crate) fn has_damage(&self) -> bool {
        self.get_fields().generation.load(SeqCst) == DAMAGE_GENERATION
    }

    pub(crate) fn set_sequence(&mut self, sequence: u64) {
        self.get_fields()
            .sequence
            .store(self.encode_sequence(sequence), SeqCst);
    }

    fn encode_sequence(&self, sequence: u64) -> u64 {
        sequence << CHECKSUM_BIT_COUNT
            | self.compute_checksum(sequence) >> (u64::BITS - CHECKSUM_BIT_COUNT)
    }

    fn compute_checksum(&self, value: u64) -> u64 {
        xxh3_64_with_seed(&value.to_le_bytes(), self.seed) | 1
    }

    fn get_fields(&self) -> &Fields {
        // SAFETY: the mapping is page-aligned, at least as large as `Fields` and lives as long as
        // `self`. Every bit pattern is a valid `Fields`, and every access is atomic.
        unsafe { &*self.mapping.as_mut_ptr().cast() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_original_file_is_valid() {
        let identity = Identity {
            cluster: 1.into(),
            node: walbroker_core::NodeId(1),
        };
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let open_marker = |directory: &tempfile::TempDir| {
            // The change time has the resolution of a timer tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            Marker::open(directory.path(), identity).unwrap()
        };
        let mut marker = open_marker(&original);
        marker.set_sequence(5);
        marker.set_generation(Generation(2));
        let entry = fs::read_dir(&original).unwrap().next().unwrap().unwrap();
        let snapshot = fs::read(entry.path()).unwrap();
        for sequence in 6..9 {
            marker.set_sequence(sequence);
            drop(marker);
            marker = open_marker(&original);
            assert_eq!(marker.get_position(), Some((Generation(2), sequence)));
        }
        drop(marker);
        for directory in [&copy, &original] {
            fs::write(directory.path().join(entry.file_name()), &snapshot).unwrap();
            assert_eq!(open_marker(directory).get_position(), None);
        }
    }
}
