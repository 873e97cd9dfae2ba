//! Detecting that a faulty writer has sent the replicas different bytes for one term and LSN.
//!
//! The checksums cover only what this process has appended, in its last two terms with bytes. Older
//! bytes are compared when their segment is stored.

use crc_fast::{CrcAlgorithm, Digest};

use super::Replica;
use crate::log_node::context::Context;
use crate::protocol::{Alarm, ReplicaState, TermChecksum};
use crate::{Lsn, Term, TermHistory};

#[derive(Debug, Default)]
pub(super) struct TermChecksums {
    current: TermChecksum,
    /// A peer's state may be from before the election that ended this term.
    previous: TermChecksum,
    /// The end of the last bytes that a peer has with another content.
    pub(super) diverged_lsn: Lsn,
}

impl TermChecksums {
    /// Adds `data`, which the log of `history` has at `lsn`.
    pub(super) fn record_bytes(&mut self, history: &TermHistory, mut lsn: Lsn, mut data: &[u8]) {
        while !data.is_empty() {
            let entries = history.as_slice();
            let index = entries.partition_point(|entry| entry.lsn <= lsn);
            let term_bytes = entries.get(index).map_or(u64::MAX, |next| next.lsn - lsn);
            let (part, rest) = data.split_at(term_bytes.min(data.len() as u64) as usize);
            let end_lsn = lsn + part.len() as u64;
            if let Some(entry) = entries[..index].last() {
                if entry.lsn == lsn && entry.term > self.current.term {
                    self.previous = std::mem::take(&mut self.current);
                    (self.current.term, self.current.end_lsn) = (entry.term, lsn);
                }
                if (self.current.term, self.current.end_lsn) == (entry.term, lsn) {
                    let state = self.current.checksum.into();
                    let mut digest = Digest::new_with_init_state(CrcAlgorithm::Crc32Iscsi, state);
                    digest.update(part);
                    (self.current.end_lsn, self.current.checksum) =
                        (end_lsn, digest.get_state() as u32);
                }
            }
            (lsn, data) = (end_lsn, rest);
        }
    }

    pub(super) fn iter_checksums(&self) -> impl Iterator<Item = TermChecksum> + use<> {
        let checksums = [self.previous, self.current];
        checksums
            .into_iter()
            .filter(|checksum| checksum.term > Term(0))
    }
}

impl Replica {
    pub(super) fn compare_checksums(&mut self, context: &mut Context, peer: &ReplicaState) {
        for own in self.checksums.iter_checksums() {
            let is_different = |other: &TermChecksum| {
                (other.term, other.end_lsn) == (own.term, own.end_lsn) && *other != own
            };
            if own.end_lsn > self.get_trimmed_lsn() && peer.checksums.iter().any(is_different) {
                self.checksums.diverged_lsn = own.end_lsn;
                if self.alarm.is_none() {
                    self.raise_alarm(context, Alarm::SegmentMismatch);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_checksums(start_lsn: usize, log: &[u8], chunk_bytes: usize) -> Vec<TermChecksum> {
        let history =
            (TermHistory::default().start_term(Term(1), Lsn(0))).start_term(Term(2), Lsn(4));
        let mut checksums = TermChecksums::default();
        let lsns = (start_lsn as u64..).step_by(chunk_bytes);
        for (chunk, lsn) in log[start_lsn..].chunks(chunk_bytes).zip(lsns) {
            checksums.record_bytes(&history, Lsn(lsn), chunk);
        }
        checksums.iter_checksums().collect()
    }

    #[test]
    fn checksum_depends_on_the_content_of_a_term_but_not_on_its_chunks() {
        let expected = compute_checksums(0, b"abcdefghij", 10);
        assert_eq!(compute_checksums(0, b"abcdefghij", 3), expected);
        assert_eq!(compute_checksums(2, b"abcdefghij", 3), expected[1..]);
        let changed = compute_checksums(0, b"abcdXfghij", 3);
        assert_eq!(changed[0], expected[0]);
        assert_ne!(changed[1], expected[1]);
    }
}
