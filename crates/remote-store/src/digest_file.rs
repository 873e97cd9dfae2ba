//! The segments whose digests a log node has verified, kept across restarts.
//!
//! The file is a ring buffer of hashes, in which a zero follows the newest. It is never synced and
//! has no checksum: a lost or corrupt entry matches no segment, which only costs a cross-check.

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ObjectReference;

const FILE_NAME: &str = "segment-digests";
const ENTRY_BYTES: usize = size_of::<u64>();
/// A segment has two entries: one for its key and digest, and one for its key alone.
const MAX_ENTRY_COUNT: usize = 1 << 17;
/// Set in the entry for a key and digest, and clear in the one for a key alone.
const DIGEST_BIT: u64 = 1;

/// The most recently verified segments of one data directory.
#[derive(Debug)]
pub struct DigestFile {
    path: PathBuf,
    /// The hashes, and their order from the oldest.
    entries: Mutex<(HashSet<u64>, VecDeque<u64>)>,
    next_index: Mutex<usize>,
}

fn hash_object(object: &ObjectReference) -> u64 {
    xxh3_64_with_seed(object.key.as_bytes(), object.digest.checksum) | DIGEST_BIT
}

fn hash_key(key: &str) -> u64 {
    (xxh3_64_with_seed(key.as_bytes(), 0) & !DIGEST_BIT).max(2)
}

/// The union of several nodes' entries.
#[derive(Debug, Default)]
pub struct DigestSet(HashSet<u64>);

/// How a segment's digest relates to those that nodes have verified for its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DigestMatch {
    Equal,
    Different,
    Unknown,
}

impl DigestSet {
    /// Adds the result of [`DigestFile::list_entries`].
    pub fn add_entries(&mut self, entries: Vec<u64>) {
        self.0.extend(entries);
    }

    /// One equal digest takes precedence over different ones.
    pub fn match_segment(&self, object: &ObjectReference) -> DigestMatch {
        if self.0.contains(&hash_object(object)) {
            DigestMatch::Equal
        } else if self.0.contains(&hash_key(&object.key)) {
            DigestMatch::Different
        } else {
            DigestMatch::Unknown
        }
    }
}

impl DigestFile {
    /// A missing or unreadable file counts as empty.
    pub fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let content = std::fs::read(&path).unwrap_or_default();
        let chunks = content.as_chunks().0.iter().take(MAX_ENTRY_COUNT);
        let mut hashes = VecDeque::from_iter(chunks.map(|&chunk| u64::from_le_bytes(chunk)));
        let next_index = (hashes.iter().position(|&hash| hash == 0)).unwrap_or(hashes.len());
        hashes.rotate_left(next_index);
        Self {
            path,
            entries: Mutex::new((hashes.iter().copied().collect(), hashes)),
            next_index: Mutex::new(next_index % MAX_ENTRY_COUNT),
        }
    }

    /// Returns whether `object` was added with the same digest.
    pub fn has_segment(&self, object: &ObjectReference) -> bool {
        self.entries.lock().0.contains(&hash_object(object))
    }

    /// Returns whether `key` was added with any digest.
    pub fn has_key(&self, key: &str) -> bool {
        self.entries.lock().0.contains(&hash_key(key))
    }

    /// Omits a key whose digest is evicted, because its segment would read as different.
    pub fn list_entries(&self) -> Vec<u64> {
        let entries = self.entries.lock();
        let hashes = entries.1.iter().copied().filter(|&hash| hash != 0);
        hashes.skip_while(|hash| hash & DIGEST_BIT == 0).collect()
    }

    /// Returns whether another segment would evict one.
    pub fn is_full(&self) -> bool {
        self.entries.lock().1.len() + 2 >= MAX_ENTRY_COUNT
    }

    /// Adds `object`, and evicts the oldest segment of a full file. It blocks for two writes, after
    /// whose failure only this process knows the entry.
    pub fn add_segment(&self, object: &ObjectReference) -> std::io::Result<()> {
        let result = self.add_entry(hash_object(object));
        result.and(self.add_entry(hash_key(&object.key)))
    }

    fn add_entry(&self, hash: u64) -> std::io::Result<()> {
        {
            let (hashes, order) = &mut *self.entries.lock();
            if !hashes.insert(hash) {
                return Ok(());
            }
            order.push_back(hash);
            if order.len() > MAX_ENTRY_COUNT
                && let Some(oldest) = order.pop_front()
            {
                hashes.remove(&oldest);
            }
        }
        let mut index = self.next_index.lock();
        let offset = (*index * ENTRY_BYTES) as u64;
        let mut options = File::options();
        let file = options.create(true).write(true).open(&self.path)?;
        file.write_all_at([hash, 0].map(u64::to_le_bytes).as_flattened(), offset)?;
        *index = (*index + 1) % MAX_ENTRY_COUNT;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::store_verification::ObjectDigest;

    use super::*;

    fn build_object(number: usize, checksum: u64) -> ObjectReference {
        ObjectReference {
            key: number.to_string(),
            digest: ObjectDigest {
                byte_count: 1,
                checksum,
            },
        }
    }

    #[test]
    fn oldest_segment_of_a_full_file_never_reads_as_different() {
        let directory = tempfile::tempdir().unwrap();
        let count = MAX_ENTRY_COUNT / 2 - 1;
        for (numbers, evicted_count) in [(0..count, 0), (count..count + 2, 2)] {
            let file = DigestFile::open(directory.path());
            numbers.for_each(|number| file.add_segment(&build_object(number, 1)).unwrap());
            assert!(file.is_full());
            let mut digests = DigestSet::default();
            digests.add_entries(DigestFile::open(directory.path()).list_entries());
            for number in 0..4 {
                let matches = [1, 2].map(|it| digests.match_segment(&build_object(number, it)));
                let expected = match number < evicted_count {
                    true => [DigestMatch::Unknown; 2],
                    false => [DigestMatch::Equal, DigestMatch::Different],
                };
                assert_eq!(matches, expected, "{number}");
            }
        }
    }

    #[test]
    fn full_file_evicts_its_oldest_entries_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let count = MAX_ENTRY_COUNT / 2 + 20;
        for numbers in [0..5, 5..count - 10, count - 10..count] {
            let file = DigestFile::open(directory.path());
            let last_number = numbers.end - 1;
            numbers.for_each(|number| file.add_segment(&build_object(number, 1)).unwrap());
            assert!(file.has_key(&last_number.to_string()) && !file.has_key("other"));
            assert_eq!(file.is_full(), last_number > 5);
        }
        let file = DigestFile::open(directory.path());
        let numbers = (0..count).filter(|&number| file.has_segment(&build_object(number, 1)));
        assert!(numbers.eq(21..count));
        assert!(!file.has_segment(&build_object(21, 2)));
    }
}
