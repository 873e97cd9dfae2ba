//! Computing and combining the checksums of log ranges.

use crc_fast::{CrcAlgorithm, Digest, checksum_combine};

use super::RangeChecksum;
use crate::Lsn;

impl RangeChecksum {
    pub fn new(lsn: Lsn, checksum: u32) -> Self {
        Self {
            start_lsn: lsn,
            end_lsn: lsn,
            start_checksum: checksum,
            end_checksum: checksum,
        }
    }

    /// Returns the checksum of `data` at `lsn`, from the state 0.
    pub fn from_bytes(lsn: Lsn, data: &[u8]) -> Self {
        let mut checksum = Self::new(lsn, 0);
        checksum.add_bytes(data);
        checksum
    }

    /// Returns `None` unless `next` starts at `end_lsn`, from the state 0.
    pub fn concatenate_range(self, next: Self) -> Option<Self> {
        let [first, second] = [self, next].map(|it| it.end_checksum.into());
        let byte_count = next.end_lsn - next.start_lsn;
        ((next.start_lsn, next.start_checksum) == (self.end_lsn, 0)).then(|| Self {
            end_lsn: next.end_lsn,
            end_checksum: checksum_combine(CrcAlgorithm::Crc32Iscsi, first, second, byte_count)
                as u32,
            ..self
        })
    }

    pub fn add_bytes(&mut self, data: &[u8]) {
        let state = self.end_checksum.into();
        let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, state);
        digest.update(data);
        self.end_lsn = self.end_lsn + data.len() as u64;
        self.end_checksum = digest.get_state() as u32;
    }
}
