//! Which bytes of a read in flight are still those of the log.
//!
//! A log grows only at its end, so a byte is replaced only after a truncation at or below it. The
//! bytes below every truncation since a read was planned equal those that a new read would return.

use walbroker_core::Lsn;

/// Further truncations are merged, which only invalidates more bytes of the oldest reads.
const MAX_TRUNCATION_COUNT: usize = 64;

#[derive(Clone, Copy, Debug)]
struct Truncation {
    /// The first version without the bytes from `lsn`.
    version: u64,
    lsn: Lsn,
}

/// The caller passes increasing versions, also across the logs of one timeline.
#[derive(Debug)]
pub(super) struct LogVersions {
    current: u64,
    /// No byte of an earlier version is valid.
    min_valid: u64,
    /// Both fields increase, because a truncation supersedes the earlier ones at or above its LSN.
    truncations: Vec<Truncation>,
}

impl LogVersions {
    /// Accepts no byte of a version before `version`.
    pub(super) fn new(version: u64) -> Self {
        Self {
            current: version,
            min_valid: version,
            truncations: Vec::new(),
        }
    }

    pub(super) fn get_current(&self) -> u64 {
        self.current
    }

    /// Starts a `version` that has every byte of the current one.
    pub(super) fn advance_version(&mut self, version: u64) {
        self.current = version;
    }

    /// Starts a `version` that has the bytes of the current one below `lsn`.
    pub(super) fn record_truncation(&mut self, version: u64, lsn: Lsn) {
        let truncations = &mut self.truncations;
        truncations.truncate(truncations.partition_point(|truncation| truncation.lsn < lsn));
        if truncations.len() == MAX_TRUNCATION_COUNT {
            let oldest = truncations.remove(0);
            truncations[0].lsn = oldest.lsn;
        }
        truncations.push(Truncation { version, lsn });
        self.current = version;
    }

    /// Returns the LSN below which the bytes of `version` are those of the current version.
    pub(super) fn find_unchanged_lsn(&self, version: u64) -> Lsn {
        if version < self.min_valid {
            return Lsn(0);
        }
        let first = self
            .truncations
            .iter()
            .find(|truncation| truncation.version > version);
        first.map_or(Lsn(u64::MAX), |truncation| truncation.lsn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unchanged_lsn_never_exceeds_a_later_truncation() {
        let (mut versions, mut lsns) = (LogVersions::new(1), Vec::new());
        for version in 2..500 {
            // Most truncations are above the previous one, so that the list overflows.
            let lsn = Lsn(1000 + version * 10 - version * version % 23);
            versions.record_truncation(version, lsn);
            lsns.push(lsn);
            for (index, read_version) in (1..version).enumerate() {
                let expected = *lsns[index..].iter().min().unwrap();
                let actual = versions.find_unchanged_lsn(read_version);
                if lsns.len() - index < MAX_TRUNCATION_COUNT {
                    assert_eq!(actual, expected)
                } else {
                    assert!(actual <= expected)
                }
            }
            assert_eq!(versions.find_unchanged_lsn(version), Lsn(u64::MAX));
            assert_eq!(versions.find_unchanged_lsn(0), Lsn(0));
        }
        assert_eq!(versions.truncations.len(), MAX_TRUNCATION_COUNT);
    }
}
