//! Which bytes a quorum holds with the same content. A faulty writer can send each replica another.
//!
//! A peer's checksums come with its acknowledgements, or from a fetch of what those have skipped.

use std::ops::Range;

use bytes::Bytes;
use walbroker_core::protocol::{Alarm, RangeChecksum, ReplicaState};
use walbroker_core::rules::UnverifiedCause;
use walbroker_core::{Lsn, NodeId, Term};

use super::Replica;
use super::commit_quorum::MemberEvidence;
use crate::SessionId;
use crate::context::Context;
use crate::read_queue::{PendingRead, ReadPurpose};

/// Further checksums of one peer are merged, so a lagging replica commits in larger steps.
const MAX_PENDING_COUNT: usize = 32;
/// A checksum that starts further below `matched_lsn` costs more to compare than a fetch.
const MAX_OVERLAP_BYTES: u64 = 4 << 20;

#[derive(Clone, Copy, Debug)]
struct PendingChecksum {
    /// The term whose log the peer followed.
    term: Term,
    expected: RangeChecksum,
    /// Covers the replica's own bytes that have been read so far.
    actual: RangeChecksum,
    /// The peer had committed these bytes. It can still replace any others.
    is_committed: bool,
}

/// How one peer's bytes compare with the replica's.
#[derive(Debug, Default)]
pub(super) struct PeerContent {
    matched_lsn: Lsn,
    /// Equal bytes above a range that has yet to be compared.
    matched_range: Range<Lsn>,
    /// Equal bytes from the first that an unverified replica has copied. Its own may differ.
    matched_copy_range: Range<Lsn>,
    /// The end of the last range with another content.
    diverged_lsn: Lsn,
    /// From the peer's last answer to a fetch.
    commit_lsn: Lsn,
    /// Fetches from the peer compare nothing while the log ends below this LSN.
    resume_lsn: Lsn,
    pending: Vec<PendingChecksum>,
}

impl PeerContent {
    pub(super) fn add_checksum(&mut self, term: Term, expected: RangeChecksum) {
        self.push_pending(term, expected, false);
    }

    fn push_pending(&mut self, term: Term, expected: RangeChecksum, is_committed: bool) {
        if self.pending.len() == MAX_PENDING_COUNT {
            self.merge_smallest_pair();
        }
        self.pending.push(PendingChecksum {
            term,
            expected,
            actual: RangeChecksum::new(expected.start_lsn, expected.start_checksum),
            is_committed,
        });
    }

    /// Drops the oldest checksum instead if no two are consecutive.
    fn merge_smallest_pair(&mut self) {
        let compute_merged_bytes = |index: usize| {
            let [first, second] = [index, index + 1].map(|index| self.pending[index].expected);
            let is_consecutive = self.pending[index].term == self.pending[index + 1].term
                && (first.end_lsn, first.end_checksum) == (second.start_lsn, second.start_checksum);
            is_consecutive.then_some((second.end_lsn - first.start_lsn, index))
        };
        let pair = (0..self.pending.len() - 1).filter_map(compute_merged_bytes);
        let Some((_, index)) = pair.min() else {
            self.pending.remove(0);
            return;
        };
        self.pending[index].is_committed &= self.pending[index + 1].is_committed;
        let second = self.pending.remove(index + 1).expected;
        let first = &mut self.pending[index].expected;
        (first.end_lsn, first.end_checksum) = (second.end_lsn, second.end_checksum);
    }

    /// The bytes below `quorum_lsn` need no comparison.
    fn record_match(&mut self, quorum_lsn: Lsn, range: Range<Lsn>) {
        let known = &mut self.matched_range;
        self.matched_lsn = self.matched_lsn.max(quorum_lsn);
        if range.start <= self.matched_lsn {
            self.matched_lsn = self.matched_lsn.max(range.end);
        } else if range.start <= known.end && known.start <= range.end {
            *known = known.start.min(range.start)..known.end.max(range.end);
        } else if range.end > known.end {
            *known = range;
        }
    }

    fn get_matched_lsn(&self, quorum_lsn: Lsn) -> Lsn {
        let lsn = self.matched_lsn.max(quorum_lsn);
        match self.matched_range.contains(&lsn) {
            true => self.matched_range.end,
            false => lsn,
        }
    }

    /// Extends the equal bytes from `start_lsn` by `range`, unless a gap separates them.
    fn record_copy_match(&mut self, start_lsn: Lsn, range: &Range<Lsn>) {
        let end_lsn = self.get_copy_matched_lsn(start_lsn);
        if range.start <= end_lsn {
            self.matched_copy_range = start_lsn..end_lsn.max(range.end);
        }
    }

    /// Returns the end of the equal bytes from `start_lsn`.
    fn get_copy_matched_lsn(&self, start_lsn: Lsn) -> Lsn {
        self.get_matched_lsn(match self.matched_copy_range.contains(&start_lsn) {
            true => self.matched_copy_range.end,
            false => start_lsn,
        })
    }

    /// Returns whether a pending checksum covers `lsn` and ends at or below `max_end_lsn`.
    fn has_checksum(&self, lsn: Lsn, max_end_lsn: Lsn) -> bool {
        (self.pending.iter().map(|pending| pending.expected))
            .any(|it| (it.start_lsn..it.end_lsn).contains(&lsn) && it.end_lsn <= max_end_lsn)
    }

    /// Forgets the comparisons of the replica's bytes from `lsn`.
    pub(super) fn discard_suffix(&mut self, lsn: Lsn) {
        self.matched_lsn = self.matched_lsn.min(lsn);
        for range in [&mut self.matched_range, &mut self.matched_copy_range] {
            *range = range.start.min(lsn)..range.end.min(lsn);
        }
        self.diverged_lsn = self.diverged_lsn.min(lsn);
        for PendingChecksum { actual, .. } in &mut self.pending {
            if actual.end_lsn > lsn {
                *actual = RangeChecksum::new(actual.start_lsn, actual.start_checksum);
            }
        }
    }
}

impl Replica {
    /// Compares the pending checksums whose bytes the log has, and raises `quorum.matched_lsn`.
    pub(super) fn compare_checksums(&mut self, context: &mut Context) {
        let doubtful_lsn = self.find_doubtful_lsn();
        let (quorum, log, acceptor) = (&mut self.quorum, &self.log, &self.acceptor);
        let (quorum_lsn, mut uncached_range) = (quorum.matched_lsn, None::<Range<Lsn>>);
        let (mut committed_lsn, segment_size) = (quorum_lsn, self.spec.segment_size);
        for member in &mut quorum.members {
            let content = &mut member.content;
            let mut pending = std::mem::take(&mut content.pending);
            pending.retain_mut(|entry| {
                let range = entry.expected.start_lsn..entry.expected.end_lsn;
                // No fetch replaces a peer's checksum of its offloaded bytes while the store fails.
                let may_be_offloaded = entry.expected.start_checksum == 0
                    && range.end - segment_size.round_down(range.start) < segment_size.to_bytes();
                let own_prefix = (log.get_offloaded_checksum()).filter(|it| {
                    may_be_offloaded && it.start_lsn == range.start && it.end_lsn <= range.end
                });
                if let Some(prefix) = own_prefix.filter(|it| it.end_lsn > entry.actual.end_lsn) {
                    entry.actual = prefix;
                }
                if range.end <= quorum_lsn.max(range.start)
                    || (quorum_lsn - range.start > MAX_OVERLAP_BYTES && !may_be_offloaded)
                    || (range.start < log.get_start_lsn() && own_prefix.is_none())
                    || acceptor.history.limit_commit(entry.term, range.end) < range.end
                {
                    return false;
                }
                if entry.term > acceptor.history.get_term() || range.end > acceptor.end_lsn {
                    return true;
                }
                while let lsn = entry.actual.end_lsn
                    && lsn < range.end
                {
                    let Some(data) = log.read_cached(context, lsn..range.end) else {
                        if (uncached_range.as_ref()).is_none_or(|first| lsn < first.start) {
                            uncached_range = Some(lsn..range.end.min(log.get_flush_lsn()));
                        }
                        return true;
                    };
                    entry.actual.add_bytes(&data);
                }
                match entry.actual == entry.expected {
                    true if entry.is_committed && range.start <= quorum_lsn => {
                        committed_lsn = committed_lsn.max(range.end)
                    }
                    true => {
                        if let Some(start_lsn) = doubtful_lsn {
                            content.record_copy_match(start_lsn, &range);
                        }
                        content.record_match(quorum_lsn, range)
                    }
                    // The current term may have dropped the peer's bytes of an earlier one.
                    false if entry.term < acceptor.history.get_term() => {}
                    false => content.diverged_lsn = content.diverged_lsn.max(range.end),
                }
                false
            });
            if !pending.is_empty() {
                content.pending = pending;
            }
        }
        let lsn = self.spec.membership.get_quorum_value(|node| match node {
            // A lost disk may have formed a quorum with another content.
            _ if node == context.node && !self.is_verified() => Lsn(0),
            _ if node == context.node => self.log.get_flush_lsn(),
            _ => self.get_peer_matched_lsn(node),
        });
        self.accept_content(lsn.max(committed_lsn));
        if let Some(range) = uncached_range {
            let range = self.log.exclude_cached_suffix(context, range);
            self.request_local_read(context, range);
        }
    }

    /// Reads a prefix of `range` for [`Self::handle_checksum_read`], unless such a read is in flight.
    pub(super) fn request_local_read(&mut self, context: &mut Context, range: Range<Lsn>) {
        if !range.is_empty() && !std::mem::replace(&mut self.quorum.is_reading, true) {
            let log_version = self.log.get_version();
            context.reads.push_local_read(PendingRead {
                timeline: self.spec.id,
                session: SessionId(u64::MAX),
                range: self.limit_range(range, u64::MAX),
                purpose: ReadPurpose::Checksum { log_version },
                store_owner: None,
                reservation: None,
            });
        }
    }

    /// Continues the pending checksums with `data`, which the disk has at `lsn`.
    pub(super) fn handle_checksum_read(&mut self, context: &mut Context, lsn: Lsn, data: &[u8]) {
        self.quorum.is_reading = false;
        self.continue_reload(context, lsn, data);
        let members = self.quorum.members.iter_mut();
        for entry in members.flat_map(|member| &mut member.content.pending) {
            let start_lsn = entry.actual.end_lsn;
            let end_lsn = entry.expected.end_lsn.min(lsn + data.len() as u64);
            if (lsn..end_lsn).contains(&start_lsn) {
                let offsets = (start_lsn - lsn) as usize..(end_lsn - lsn) as usize;
                entry.actual.add_bytes(&data[offsets]);
            }
        }
        let matched_lsn = self.quorum.matched_lsn;
        self.serve_committed(context);
        if self.quorum.matched_lsn > matched_lsn && self.lacks_checksum() {
            self.request_catch_up(context);
        }
    }

    /// Lets the bytes below `lsn` commit without a further comparison.
    pub(super) fn accept_content(&mut self, lsn: Lsn) {
        let was_diverged = self.alarm.is_some() && self.has_diverged_peer();
        self.quorum.matched_lsn = self.quorum.matched_lsn.max(lsn.min(self.acceptor.end_lsn));
        if was_diverged {
            self.clear_resolved_mismatch();
        }
    }

    /// Returns whether a peer has another content for bytes that no quorum is known to share.
    pub(super) fn has_diverged_peer(&self) -> bool {
        (self.quorum.members.iter()).any(|it| it.content.diverged_lsn > self.quorum.matched_lsn)
    }

    /// Returns whether only a fetch can show that a proven commit has this replica's content.
    pub(super) fn lacks_checksum(&self) -> bool {
        let (quorum, lsn) = (&self.quorum, self.quorum.matched_lsn);
        lsn < quorum.proven_lsn.min(self.log.get_flush_lsn())
            && !(quorum.members.iter()).any(|it| it.content.has_checksum(lsn, Lsn(u64::MAX)))
    }

    /// Returns where a fetch from `donor` starts: below the log's end if a commit awaits a comparison.
    pub(super) fn find_fetch_lsn(&self, donor: NodeId) -> Lsn {
        let (quorum_lsn, end_lsn) = (self.quorum.matched_lsn, self.acceptor.end_lsn);
        let member = self.quorum.find_member(donor);
        // Unless the two form a quorum, the donor may have replaced equal bytes before its commit.
        let is_quorum = self.is_quorum_with_any_peer();
        let needs_copy = self.has_uncompared_copy(donor) || self.is_copy_disputed(donor);
        // A checksum that includes the replica's own differing bytes says nothing about the copied ones.
        let copy_lsn = (self.find_copy_matched_lsn(donor))
            .filter(|_| needs_copy && self.is_peer_diverged(donor));
        let lsn = match !is_quorum && member.is_some_and(|it| it.content.commit_lsn > quorum_lsn) {
            true => quorum_lsn,
            false => copy_lsn.unwrap_or(self.get_peer_matched_lsn(donor)),
        };
        let is_pending = member.is_some_and(|it| it.content.has_checksum(lsn, end_lsn));
        // Another content must not block a reconciliation.
        let may_compare = !self.has_diverged_peer()
            || (self.reconciliation.as_ref()).is_none_or(|it| it.is_complete(&self.acceptor));
        let is_needed = lsn < self.quorum.get_target_lsn() || needs_copy;
        let is_postponed =
            self.is_verified() && member.is_some_and(|it| end_lsn < it.content.resume_lsn);
        match is_needed && !is_pending && may_compare && !is_postponed {
            true => lsn,
            false => end_lsn,
        }
    }

    /// Postpones the comparison with `donor` until the log has grown by `lag_bytes`, or resumes a
    /// postponed one. A donor may be unable to read one of the two ranges, which must not block the other.
    pub(super) fn reschedule_comparison(&mut self, donor: NodeId, lag_bytes: u64) {
        if self.spec.membership.contains(donor) {
            let end_lsn = self.acceptor.end_lsn;
            let content = &mut (self.quorum.get_member_mut(&self.spec.membership, donor)).content;
            content.resume_lsn = match end_lsn < content.resume_lsn || lag_bytes == 0 {
                true => Lsn(0),
                false => end_lsn + lag_bytes,
            };
        }
    }

    /// Returns the LSN below which a checksum from `donor` serves as well as its bytes.
    pub(super) fn find_held_lsn(&self, donor: NodeId) -> Lsn {
        match self.is_quorum_with_any_peer() && !self.is_peer_diverged(donor) {
            true => self.acceptor.end_lsn,
            false => Lsn(0),
        }
    }

    /// Returns whether a reconciliation has bytes that `peer` holds too, and has yet to compare them.
    pub(super) fn has_uncompared_copy(&self, peer: NodeId) -> bool {
        let lsn =
            (self.reconciliation.as_ref()).and_then(|it| it.find_shared_lsn(&self.acceptor, peer));
        (self.find_copy_matched_lsn(peer)).is_some_and(|matched_lsn| lsn > Some(matched_lsn))
    }

    /// Returns whether a peer has another content for bytes that a lost disk may have held.
    pub(super) fn has_diverged_copy(&self) -> bool {
        (self.quorum.members.iter().filter_map(|it| it.node)).any(|it| self.is_copy_disputed(it))
    }

    /// A mismatch of a range that also has a rebooted replica's own bytes counts until all copied
    /// bytes have matched those of `peer`.
    fn is_copy_disputed(&self, peer: NodeId) -> bool {
        let (Some(start_lsn), Some(MemberEvidence { content, .. })) =
            (self.find_doubtful_lsn(), self.quorum.find_member(peer))
        else {
            return false;
        };
        let is_own_mismatch = start_lsn > self.quorum.matched_lsn
            && content.diverged_lsn <= content.get_copy_matched_lsn(start_lsn)
            && !self.has_uncompared_copy(peer);
        content.diverged_lsn > start_lsn && !is_own_mismatch
    }

    /// Returns the LSN up to which `peer` has the content that an unverified replica has copied.
    pub(super) fn find_copy_matched_lsn(&self, peer: NodeId) -> Option<Lsn> {
        let (start_lsn, member) = (self.find_doubtful_lsn()?, self.quorum.find_member(peer));
        Some(member.map_or(start_lsn, |it| it.content.get_copy_matched_lsn(start_lsn)))
    }

    /// Returns from where the unverified log may differ from that of a lost disk. An old copy that
    /// passes for a reboot shares its own bytes with that disk, but not those that it has fetched.
    fn find_doubtful_lsn(&self) -> Option<Lsn> {
        let lsn = match self.reconciliation.as_ref()?.cause {
            UnverifiedCause::Rebooted => self.quorum.copied_lsn?,
            _ => Lsn(0),
        };
        Some(lsn.max(self.quorum.matched_lsn))
    }

    fn is_quorum_with_any_peer(&self) -> bool {
        self.is_verified() && self.spec.membership.replacement.is_none()
    }

    fn is_peer_diverged(&self, peer: NodeId) -> bool {
        (self.quorum.find_member(peer))
            .is_some_and(|it| it.content.diverged_lsn > self.quorum.matched_lsn)
    }

    /// Compares the part of a donor's `data` at `lsn` that the log has, and appends the rest. The
    /// replica follows the log of `state`.
    pub(super) fn merge_fetched_bytes(
        &mut self,
        context: &mut Context,
        (donor, state): (NodeId, &ReplicaState),
        lsn: Lsn,
        data: Bytes,
    ) {
        let (quorum_lsn, end_lsn) = (self.quorum.matched_lsn, self.acceptor.end_lsn);
        if lsn > end_lsn {
            return;
        }
        let overlap = data.slice(..data.len().min((end_lsn - lsn) as usize));
        let checksum = RangeChecksum::from_bytes(lsn, &overlap);
        let mut is_diverged = self.is_peer_diverged(donor);
        if is_diverged {
            let commit_lsn = state.progress.commit_lsn.min(checksum.end_lsn);
            let offsets = (quorum_lsn - lsn) as usize..(commit_lsn - lsn) as usize;
            let is_replaced = (lsn..commit_lsn).contains(&quorum_lsn)
                && self.replace_bytes(context, quorum_lsn, overlap.slice(offsets));
            if !is_replaced && self.alarm.is_none() {
                self.raise_alarm(context, Alarm::SegmentMismatch);
            }
            is_diverged = !is_replaced;
        }
        // Bytes that the disk budget refuses count as a miss, and are fetched again.
        self.extend_log(context, lsn, data.clone()).ok();
        if end_lsn < self.acceptor.end_lsn && !self.is_verified() {
            let copied_lsn = self.quorum.copied_lsn.get_or_insert(end_lsn);
            *copied_lsn = end_lsn.min(*copied_lsn);
        }
        let content = &mut (self.quorum.get_member_mut(&self.spec.membership, donor)).content;
        if !overlap.is_empty() {
            // Each part of a range can have another quorum, so an equal prefix must count.
            for exponent in (0..=overlap.len().ilog2()).filter(|_| is_diverged) {
                let prefix = RangeChecksum::from_bytes(lsn, &overlap[..1 << exponent]);
                content.add_checksum(state.history.get_term(), prefix);
            }
            content.add_checksum(state.history.get_term(), checksum);
        }
        if end_lsn < self.acceptor.end_lsn {
            content.record_match(quorum_lsn, end_lsn..self.acceptor.end_lsn);
        }
        content.commit_lsn = state.progress.commit_lsn;
        let commit_lsn =
            (content.commit_lsn.min(lsn + data.len() as u64)).min(self.acceptor.end_lsn);
        if end_lsn <= quorum_lsn {
            self.accept_content(commit_lsn);
        } else if (lsn..commit_lsn).contains(&quorum_lsn) {
            let committed = RangeChecksum::from_bytes(lsn, &data[..(commit_lsn - lsn) as usize]);
            content.push_pending(state.history.get_term(), committed, true);
        }
    }

    /// Overwrites the log at `lsn` with committed `data`. The later bytes may be acknowledged, so the
    /// same write restores them. Returns false, and changes nothing, unless they are in memory.
    fn replace_bytes(&mut self, context: &mut Context, lsn: Lsn, data: Bytes) -> bool {
        let (commit_lsn, end_lsn) = (lsn + data.len() as u64, self.acceptor.end_lsn);
        let (mut next_lsn, mut chunks) = (commit_lsn, vec![data]);
        while next_lsn < end_lsn {
            let Some(chunk) = self.read_reloaded(context, next_lsn..end_lsn) else {
                self.start_reload(context, lsn);
                return false;
            };
            next_lsn = next_lsn + chunk.len() as u64;
            chunks.push(chunk);
        }
        self.log.discard_suffix(context, lsn);
        self.log.change_version(context);
        self.quorum.discard_content(lsn);
        self.acceptor.end_lsn = lsn;
        for chunk in chunks {
            self.append_bytes(context, chunk);
        }
        self.quorum.matched_lsn = commit_lsn;
        self.clear_resolved_mismatch();
        true
    }

    pub(super) fn get_peer_matched_lsn(&self, peer: NodeId) -> Lsn {
        let lsn = self.quorum.matched_lsn;
        (self.quorum.find_member(peer)).map_or(lsn, |member| member.content.get_matched_lsn(lsn))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_checksums_cover_the_same_bytes() {
        let log = Vec::from_iter((0..1000).map(|index| index as u8));
        let (mut content, mut checksum) = (PeerContent::default(), RangeChecksum::default());
        for chunk in log.chunks(7) {
            checksum = RangeChecksum::new(checksum.end_lsn, checksum.end_checksum);
            checksum.add_bytes(chunk);
            content.add_checksum(Term(1), checksum);
        }
        assert_eq!(content.pending.len(), MAX_PENDING_COUNT);
        let mut lsn = Lsn(0);
        for mut entry in content.pending {
            (entry.actual).add_bytes(&log[lsn.0 as usize..entry.expected.end_lsn.0 as usize]);
            assert_eq!(entry.actual, entry.expected);
            lsn = entry.expected.end_lsn;
        }
        assert_eq!(lsn, Lsn(1000));
    }

    #[test]
    fn concatenated_checksums_equal_that_of_all_bytes() {
        let log = Vec::from_iter((0..100_000).map(|index| (index % 251) as u8));
        for offset in [0, 1, 4097, log.len() - 1] {
            let first = RangeChecksum::from_bytes(Lsn(0), &log[..offset]);
            let second = RangeChecksum::from_bytes(first.end_lsn, &log[offset..]);
            let expected = RangeChecksum::from_bytes(Lsn(0), &log);
            assert_eq!(first.concatenate_range(second), Some(expected));
            assert_eq!(second.concatenate_range(first), None);
        }
    }

    #[test]
    fn match_counts_only_once_the_bytes_before_it_are_compared() {
        let mut content = PeerContent::default();
        for range in [20..30, 30..40, 10..19] {
            content.record_match(Lsn(10), Lsn(range.start)..Lsn(range.end));
        }
        assert_eq!(content.get_matched_lsn(Lsn(10)), Lsn(19));
        assert_eq!(content.get_matched_lsn(Lsn(20)), Lsn(40));
        content.discard_suffix(Lsn(25));
        assert_eq!(content.get_matched_lsn(Lsn(20)), Lsn(25));
    }
}
