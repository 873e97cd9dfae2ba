//! The records of one group, ordered by key, with the digest of any range of keys.

use std::collections::BTreeMap;

use walbroker_core::TimelineId;
use walbroker_core::protocol::{KeyRange, MAX_LISTED_DIGEST_COUNT, RangeDifference};
use walbroker_core::rules::Digest;

const MAX_TIMELINE: TimelineId = TimelineId {
    high: u64::MAX,
    low: u64::MAX,
};

/// Each insertion or removal updates one bucket, so the digest of a large range reads no record.
#[derive(Debug)]
pub(super) struct DigestMap<T> {
    entries: BTreeMap<(u64, TimelineId), (Digest, T)>,
    /// The digest of each range that has as many bits as the length's logarithm.
    buckets: Vec<Digest>,
}

impl<T> Default for DigestMap<T> {
    fn default() -> Self {
        Self {
            entries: BTreeMap::new(),
            buckets: vec![Digest::default()],
        }
    }
}

impl<T> DigestMap<T> {
    pub(super) fn get_count(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn get_record(&self, timeline: TimelineId) -> Option<&T> {
        let key = KeyRange::compute_key(timeline);
        Some(&self.entries.get(&(key, timeline))?.1)
    }

    /// Adds the record of a `timeline` that has none.
    pub(super) fn insert_record(&mut self, timeline: TimelineId, digest: Digest, record: T) {
        let key = KeyRange::compute_key(timeline);
        let previous = self.entries.insert((key, timeline), (digest, record));
        assert!(previous.is_none(), "timeline {timeline} hibernates twice");
        let index = self.get_bucket_index(key);
        self.buckets[index] += digest;
        if self.entries.len() > self.buckets.len() * MAX_LISTED_DIGEST_COUNT {
            self.split_buckets();
        }
    }

    pub(super) fn remove_record(&mut self, timeline: TimelineId) -> Option<T> {
        let key = KeyRange::compute_key(timeline);
        let (digest, record) = self.entries.remove(&(key, timeline))?;
        let index = self.get_bucket_index(key);
        self.buckets[index] -= digest;
        Some(record)
    }

    pub(super) fn iter_range(
        &self,
        range: KeyRange,
    ) -> impl Iterator<Item = (TimelineId, Digest, &T)> {
        let (first_key, last_key) = range.get_keys().into_inner();
        self.entries
            .range((first_key, TimelineId::default())..=(last_key, MAX_TIMELINE))
            .map(|(&(_, timeline), (digest, record))| (timeline, *digest, record))
    }

    pub(super) fn compute_digest(&self, range: KeyRange) -> Digest {
        if range.get_bit_count() > self.buckets.len().ilog2() {
            return self.iter_range(range).map(|(_, digest, _)| digest).sum();
        }
        let (first_key, last_key) = range.get_keys().into_inner();
        let indexes = self.get_bucket_index(first_key)..=self.get_bucket_index(last_key);
        self.buckets[indexes].iter().copied().sum()
    }

    /// Answers a peer whose `range` has `digest`.
    pub(super) fn find_difference(&self, range: KeyRange, digest: Digest) -> RangeDifference {
        if digest == self.compute_digest(range) {
            RangeDifference::Equal
        } else if self.is_large(range) {
            RangeDifference::Large
        } else {
            let digests = self.iter_range(range).map(|(_, digest, _)| digest);
            RangeDifference::Digests(digests.take(MAX_LISTED_DIGEST_COUNT).collect())
        }
    }

    /// Applies a peer's answer for `range`. Adds the parts that need their own comparison to
    /// `pending_ranges`, and returns the timelines that the peer has not matched.
    ///
    /// A large range is split even if the peer has listed it, which bounds the wake-ups per answer.
    pub(super) fn resolve_difference(
        &self,
        range: KeyRange,
        difference: &RangeDifference,
        pending_ranges: &mut Vec<KeyRange>,
    ) -> Vec<TimelineId> {
        let peer_digests = match (difference, range.split()) {
            (RangeDifference::Equal, _) => return Vec::new(),
            (RangeDifference::Digests(digests), _) if !self.is_large(range) => &digests[..],
            (_, Some(parts)) => {
                pending_ranges.extend(parts.filter(|&part| self.iter_range(part).next().is_some()));
                return Vec::new();
            }
            (_, None) => &[],
        };
        self.iter_range(range)
            .filter(|(_, digest, _)| !peer_digests.contains(digest))
            .map(|(timeline, ..)| timeline)
            .collect()
    }

    fn is_large(&self, range: KeyRange) -> bool {
        range.split().is_some()
            && self
                .iter_range(range)
                .nth(MAX_LISTED_DIGEST_COUNT)
                .is_some()
    }

    fn get_bucket_index(&self, key: u64) -> usize {
        key.unbounded_shr(u64::BITS - self.buckets.len().ilog2()) as usize
    }

    fn split_buckets(&mut self) {
        self.buckets = vec![Digest::default(); self.buckets.len() << KeyRange::SPLIT_BIT_COUNT];
        for (&(key, _), &(digest, _)) in &self.entries {
            let index = self.get_bucket_index(key);
            self.buckets[index] += digest;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use walbroker_core::Lsn;
    use walbroker_core::protocol::ReplicaState;

    use super::*;

    fn set_end_lsn(map: &mut DigestMap<()>, number: u128, end_lsn: Option<u64>) {
        let timeline = TimelineId::from(number);
        map.remove_record(timeline);
        if let Some(end_lsn) = end_lsn {
            let mut state = ReplicaState::default();
            state.progress.flush_lsn = Lsn(end_lsn);
            map.insert_record(timeline, Digest::compute(timeline, &state), ());
        }
    }

    fn build_map(count: u128) -> DigestMap<()> {
        let mut map = DigestMap::default();
        (0..count).for_each(|number| set_end_lsn(&mut map, number, Some(0)));
        map
    }

    /// Returns the timelines of `own` that `peer` does not match, and the number of requests.
    fn compare_maps(own: &DigestMap<()>, peer: &DigestMap<()>) -> (BTreeSet<TimelineId>, usize) {
        let (mut unmatched, mut request_count) = (BTreeSet::new(), 0);
        let mut ranges = vec![KeyRange::default()];
        while let Some(range) = ranges.pop() {
            request_count += 1;
            let difference = peer.find_difference(range, own.compute_digest(range));
            let timelines = own.resolve_difference(range, &difference, &mut ranges);
            assert!(timelines.len() <= MAX_LISTED_DIGEST_COUNT);
            unmatched.extend(timelines);
        }
        (unmatched, request_count)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn comparison_finds_exactly_the_unmatched_replicas(
            counts in prop::array::uniform2(prop_oneof![0..3u128, 0..3000u128, Just(2000)]),
            changes in prop::collection::vec((0..2usize, 0..2100u128, prop::option::of(0..2u64)), 0..40),
        ) {
            let mut maps = counts.map(build_map);
            for (index, number, end_lsn) in changes {
                set_end_lsn(&mut maps[index], number, end_lsn);
            }
            let [own, peer] = &maps;
            let expected = own.entries.iter()
                .filter(|(key, entry)| peer.entries.get(key) != Some(entry))
                .map(|(key, _)| key.1);
            prop_assert_eq!(compare_maps(own, peer).0, expected.collect());
        }
    }

    #[test]
    fn request_count_follows_the_differences_and_not_the_replicas() {
        let (own, mut peer) = (build_map(100_000), build_map(100_000));
        assert_eq!(compare_maps(&own, &peer).1, 1);
        set_end_lsn(&mut peer, 7, Some(1));
        let expected = (BTreeSet::from([TimelineId::from(7)]), 1 + 3 * 16);
        assert_eq!(compare_maps(&own, &peer), expected);
    }
}
