//! Hashes of the WAL that this process knows to be in a timeline.
//!
//! A crash moves a primary's slot back to its last checkpoint, and all WAL from there on must be
//! compared. With these hashes, that reads nothing that the log nodes have trimmed.

use std::collections::VecDeque;
use std::ops::Range;

use walbroker_core::Lsn;
use xxhash_rust::xxh3::Xxh3;

/// The unit of comparison. It divides every segment size.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

/// 4 MiB of digests cover 256 GiB of WAL.
const MAX_DIGEST_COUNT: usize = 1 << 18;

/// The digests of consecutive chunks.
#[derive(Default)]
pub(crate) struct WalDigests {
    end_lsn: Lsn,
    /// The complete chunks below `end_lsn`, newest first.
    digests: VecDeque<u128>,
    /// The incomplete chunk.
    hasher: Xxh3,
}

impl WalDigests {
    /// Records that the timeline has `data` at `lsn`. A gap discards the earlier digests.
    pub(crate) fn record_data(&mut self, lsn: Lsn, data: &[u8]) {
        if lsn > self.end_lsn {
            *self = Self {
                end_lsn: Lsn(lsn.0.next_multiple_of(CHUNK_BYTES)),
                ..Self::default()
            };
        }
        let known_bytes = (self.end_lsn - lsn) as usize;
        let mut data = data.get(known_bytes..).unwrap_or_default();
        while !data.is_empty() {
            let free_bytes = (CHUNK_BYTES - self.end_lsn.0 % CHUNK_BYTES) as usize;
            let (part, remainder) = data.split_at(free_bytes.min(data.len()));
            self.hasher.update(part);
            (self.end_lsn, data) = (self.end_lsn + part.len() as u64, remainder);
            if part.len() == free_bytes {
                self.digests.truncate(MAX_DIGEST_COUNT - 1);
                self.digests.push_front(self.hasher.digest128());
                self.hasher.reset();
            }
        }
    }

    /// Returns the XXH3-128 of `range`, which must be a prefix of a chunk.
    pub(crate) fn find_digest(&self, range: Range<Lsn>) -> Option<u128> {
        if range.end - range.start < CHUNK_BYTES {
            return (range.end == self.end_lsn).then(|| self.hasher.digest128());
        }
        let index = self.end_lsn.0.checked_sub(range.end.0)? / CHUNK_BYTES;
        self.digests.get(index as usize).copied()
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_128;

    use super::*;

    #[test]
    fn digests_cover_overlapping_data_and_no_gap() {
        const CHUNK: usize = CHUNK_BYTES as usize;
        let wal = Vec::from_iter((0..6 * CHUNK).map(|index| (index % 251) as u8));
        let mut digests = WalDigests::default();
        for (recorded, queried, is_known) in [
            (CHUNK..CHUNK + 9, CHUNK..CHUNK + 9, true),
            (CHUNK..CHUNK + 5, CHUNK..CHUNK + 5, false),
            (CHUNK..3 * CHUNK + 7, CHUNK..2 * CHUNK, true),
            (0..CHUNK, 0..CHUNK, false),
            (0..0, 2 * CHUNK..3 * CHUNK, true),
            (0..0, 3 * CHUNK..4 * CHUNK, false),
            (3 * CHUNK + 8..5 * CHUNK, 3 * CHUNK..4 * CHUNK, false),
            (5 * CHUNK..6 * CHUNK, 4 * CHUNK..5 * CHUNK, true),
        ] {
            digests.record_data(Lsn(recorded.start as u64), &wal[recorded]);
            let range = Lsn(queried.start as u64)..Lsn(queried.end as u64);
            let expected = is_known.then(|| xxh3_128(&wal[queried]));
            assert_eq!(digests.find_digest(range.clone()), expected, "{range:?}");
        }
    }
}
