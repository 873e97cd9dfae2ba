//! The memory-mapped record of the last synced batch, which tells whether a disk is current.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use memmap2::MmapRaw;
use walbroker_core::Generation;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Identity, StoreError};

const MAGIC_AND_VERSION: u64 = u64::from_le_bytes(*b"WALBMRK1");
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const CHECKSUM_BIT_COUNT: u32 = 16;

#[repr(C)]
struct Fields {
    magic_and_version: AtomicU64,
    generation: AtomicU64,
    /// Covers the identity, the kernel's boot id and `generation`. Zero in an invalid marker.
    checksum: AtomicU64,
    /// The sequence number above its own checksum: one word, so that a kill cannot tear it.
    sequence: AtomicU64,
}

pub(crate) struct Marker {
    mapping: MmapRaw,
    /// Includes the kernel's boot id, so that a reboot invalidates even a marker outside tmpfs.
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
        let seed = xxh3_64((name + &boot_id).as_bytes());
        fs::create_dir_all(runtime_directory)
            .and_then(|()| Self::map_file(&path, seed))
            .map_err(|error| StoreError::from_io("open", &path, error))
    }

    fn map_file(path: &Path, seed: u64) -> io::Result<Self> {
        let file = fs::File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        file.try_lock()?;
        if file.metadata()?.len() < size_of::<Fields>() as u64 {
            // Unlike set_len, a write allocates the page, so a full tmpfs cannot cause SIGBUS.
            file.write_all_at(&[0; size_of::<Fields>()], 0)?;
        }
        Ok(Self {
            mapping: MmapRaw::map_raw(&file)?,
            seed,
            _file: file,
        })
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
