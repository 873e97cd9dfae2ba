//! The records of one group, by key, with the digest of any range of keys.

use walbroker_core::TimelineId;
use walbroker_core::protocol::{KeyRange, MAX_LISTED_DIGEST_COUNT, RangeDifference};
use walbroker_core::rules::Digest;

const CHILD_COUNT: usize = 1 << KeyRange::SPLIT_BIT_COUNT;

/// The index of a record in a [`RecordSource`].
pub(super) type Slot = u32;

/// Holds the records, so that a tree needs only four bytes for each.
pub(super) trait RecordSource {
    fn get_timeline(&self, slot: Slot) -> TimelineId;
    fn compute_digest(&self, slot: Slot) -> Digest;

    fn compute_key(&self, slot: Slot) -> u64 {
        KeyRange::compute_key(self.get_timeline(slot))
    }
}

/// Each subtree is one [`KeyRange`]. No operation reads more records than one leaf has.
#[derive(Debug, Default)]
pub(super) struct DigestTree {
    digest: Digest,
    count: usize,
    content: Content,
}

#[derive(Debug)]
enum Content {
    Leaf(Vec<Slot>),
    Branch(Box<[DigestTree; CHILD_COUNT]>),
}

impl Default for Content {
    fn default() -> Self {
        Self::Leaf(Vec::new())
    }
}

/// Returns which child of a range of `bit_count` bits contains `key`.
fn get_child_index(key: u64, bit_count: u32) -> usize {
    (key << bit_count >> (u64::BITS - KeyRange::SPLIT_BIT_COUNT)) as usize
}

/// A record with its key and its digest.
pub(super) type Entry = (u64, Slot, Digest);

impl DigestTree {
    /// Unlike single insertions, it reads no record and rarely misses the processor's caches.
    pub(super) fn from_entries(mut entries: Vec<Entry>) -> Self {
        entries.sort_unstable_by_key(|&(key, slot, _)| (key, slot));
        Self::from_sorted_entries(&entries, 0)
    }

    fn from_sorted_entries(entries: &[Entry], bit_count: u32) -> Self {
        let content = if entries.len() <= MAX_LISTED_DIGEST_COUNT || bit_count == u64::BITS {
            Content::Leaf(entries.iter().map(|entry| entry.1).collect())
        } else {
            let find_start = |index| {
                entries.partition_point(|entry| get_child_index(entry.0, bit_count) < index)
            };
            Content::Branch(Box::new(std::array::from_fn(|index| {
                let part = &entries[find_start(index)..find_start(index + 1)];
                Self::from_sorted_entries(part, bit_count + KeyRange::SPLIT_BIT_COUNT)
            })))
        };
        Self {
            digest: entries.iter().map(|entry| entry.2).sum(),
            count: entries.len(),
            content,
        }
    }

    pub(super) fn get_count(&self) -> usize {
        self.count
    }

    /// Returns one of the records.
    pub(super) fn find_sample(&self) -> Option<Slot> {
        match &self.content {
            Content::Leaf(slots) => slots.first().copied(),
            Content::Branch(children) => children.iter().find_map(Self::find_sample),
        }
    }

    /// Adds `slot`, which `source` already has with `digest`.
    pub(super) fn insert_slot(&mut self, source: &impl RecordSource, slot: Slot, digest: Digest) {
        self.insert_below(source, 0, slot, digest);
    }

    fn insert_below(
        &mut self,
        source: &impl RecordSource,
        bit_count: u32,
        slot: Slot,
        digest: Digest,
    ) {
        let (key, mut tree, mut bit_count) = (source.compute_key(slot), self, bit_count);
        loop {
            tree.split_full_leaf(source, bit_count);
            tree.digest += digest;
            tree.count += 1;
            match &mut tree.content {
                Content::Leaf(slots) => return slots.push(slot),
                Content::Branch(children) => tree = &mut children[get_child_index(key, bit_count)],
            }
            bit_count += KeyRange::SPLIT_BIT_COUNT;
        }
    }

    fn split_full_leaf(&mut self, source: &impl RecordSource, bit_count: u32) {
        if let Content::Leaf(slots) = &mut self.content
            && slots.len() >= MAX_LISTED_DIGEST_COUNT
            && bit_count < u64::BITS
        {
            let slots = std::mem::take(slots);
            *self = Self {
                content: Content::Branch(Box::default()),
                ..Self::default()
            };
            for slot in slots {
                self.insert_below(source, bit_count, slot, source.compute_digest(slot));
            }
        }
    }

    /// Removes `slot`, which `source` still has with `digest`.
    pub(super) fn remove_slot(&mut self, source: &impl RecordSource, slot: Slot, digest: Digest) {
        let (key, mut tree, mut bit_count) = (source.compute_key(slot), self, 0);
        loop {
            if tree.count == 1 {
                return *tree = Self::default();
            }
            tree.digest -= digest;
            tree.count -= 1;
            match &mut tree.content {
                Content::Leaf(slots) => return slots.retain(|&other| other != slot),
                Content::Branch(children) => tree = &mut children[get_child_index(key, bit_count)],
            }
            bit_count += KeyRange::SPLIT_BIT_COUNT;
        }
    }

    pub(super) fn compute_digest(&self, source: &impl RecordSource, range: KeyRange) -> Digest {
        if let (tree, true) = self.find_subtree(range) {
            return tree.digest;
        }
        let slots = self.list_slots(source, range).into_iter();
        slots.map(|slot| source.compute_digest(slot)).sum()
    }

    /// Answers a peer whose `range` has `digest`.
    pub(super) fn find_difference(
        &self,
        source: &impl RecordSource,
        range: KeyRange,
        digest: Digest,
    ) -> RangeDifference {
        if digest == self.compute_digest(source, range) {
            RangeDifference::Equal
        } else if self.is_large(range) {
            RangeDifference::Large
        } else {
            let slots = self.list_slots(source, range).into_iter();
            let digests = slots.map(|slot| source.compute_digest(slot));
            RangeDifference::Digests(digests.take(MAX_LISTED_DIGEST_COUNT).collect())
        }
    }

    /// Applies a peer's answer for `range`. Returns the parts that need their own comparison, and the
    /// timelines that the peer has not matched.
    ///
    /// A large range is split even if the peer has listed it, which bounds the wake-ups per answer.
    pub(super) fn resolve_difference(
        &self,
        source: &impl RecordSource,
        range: KeyRange,
        difference: &RangeDifference,
    ) -> (Vec<KeyRange>, Vec<TimelineId>) {
        let peer_digests = match (difference, range.split()) {
            (RangeDifference::Equal, _) => return Default::default(),
            (RangeDifference::Digests(digests), _) if !self.is_large(range) => &digests[..],
            (_, Some(parts)) => {
                let has_record = |&part: &KeyRange| {
                    self.is_large(part) || !self.list_slots(source, part).is_empty()
                };
                return (parts.filter(has_record).collect(), Vec::new());
            }
            (_, None) => &[],
        };
        let slots = self.list_slots(source, range).into_iter();
        let unmatched = slots.filter(|&slot| !peer_digests.contains(&source.compute_digest(slot)));
        let timelines = unmatched.map(|slot| source.get_timeline(slot));
        (Vec::new(), timelines.collect())
    }

    fn is_large(&self, range: KeyRange) -> bool {
        range.split().is_some() && self.find_subtree(range).0.count > MAX_LISTED_DIGEST_COUNT
    }

    /// Returns the smallest subtree that contains `range`, and whether it contains nothing else.
    fn find_subtree(&self, range: KeyRange) -> (&Self, bool) {
        let (key, mut tree, mut bit_count) = (*range.get_keys().start(), self, 0);
        while bit_count < range.get_bit_count()
            && let Content::Branch(children) = &tree.content
        {
            tree = &children[get_child_index(key, bit_count)];
            bit_count += KeyRange::SPLIT_BIT_COUNT;
        }
        (tree, bit_count == range.get_bit_count())
    }

    fn list_slots(&self, source: &impl RecordSource, range: KeyRange) -> Vec<Slot> {
        let (tree, is_exact) = self.find_subtree(range);
        let mut slots = Vec::with_capacity(tree.count);
        tree.collect_slots(&mut slots);
        slots.retain(|&slot| is_exact || range.get_keys().contains(&source.compute_key(slot)));
        slots
    }

    fn collect_slots(&self, output: &mut Vec<Slot>) {
        match &self.content {
            Content::Leaf(slots) => output.extend(slots),
            Content::Branch(children) => {
                for child in children.iter() {
                    child.collect_slots(output);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use proptest::prelude::*;
    use walbroker_core::Lsn;
    use walbroker_core::protocol::ReplicaState;

    use super::*;

    /// The end LSN of each timeline, whose id is its slot.
    type EndLsns = BTreeMap<Slot, u64>;

    impl RecordSource for EndLsns {
        fn get_timeline(&self, slot: Slot) -> TimelineId {
            u128::from(slot).into()
        }

        fn compute_digest(&self, slot: Slot) -> Digest {
            let mut state = ReplicaState::default();
            state.progress.flush_lsn = Lsn(self[&slot]);
            Digest::compute(self.get_timeline(slot), &state)
        }
    }

    #[derive(Default)]
    struct Node {
        records: EndLsns,
        tree: DigestTree,
    }

    impl Node {
        fn new(count: Slot) -> Self {
            let mut node = Self::default();
            (0..count).for_each(|slot| node.set_end_lsn(slot, Some(0)));
            node
        }

        fn rebuild_tree(&mut self) {
            let records = &self.records;
            let build_entry = |&slot| {
                (
                    records.compute_key(slot),
                    slot,
                    records.compute_digest(slot),
                )
            };
            self.tree = DigestTree::from_entries(records.keys().map(build_entry).collect());
        }

        fn set_end_lsn(&mut self, slot: Slot, end_lsn: Option<u64>) {
            let Self { records, tree } = self;
            if records.contains_key(&slot) {
                tree.remove_slot(records, slot, records.compute_digest(slot));
                records.remove(&slot);
            }
            if let Some(end_lsn) = end_lsn {
                records.insert(slot, end_lsn);
                tree.insert_slot(records, slot, records.compute_digest(slot));
            }
        }

        /// Returns the timelines that `peer` does not match, and the number of requests.
        fn compare_with(&self, peer: &Self) -> (BTreeSet<TimelineId>, usize) {
            let (mut unmatched, mut request_count) = (BTreeSet::new(), 0);
            let mut ranges = vec![KeyRange::default()];
            while let Some(range) = ranges.pop() {
                request_count += 1;
                let digest = self.tree.compute_digest(&self.records, range);
                let difference = peer.tree.find_difference(&peer.records, range, digest);
                let (parts, timelines) =
                    self.tree
                        .resolve_difference(&self.records, range, &difference);
                assert!(timelines.len() <= MAX_LISTED_DIGEST_COUNT);
                ranges.extend(parts);
                unmatched.extend(timelines);
            }
            (unmatched, request_count)
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn comparison_finds_exactly_the_unmatched_replicas(
            counts in prop::array::uniform2(prop_oneof![0..3u32, 60..70u32, 0..3000u32, Just(2000)]),
            rebuilt_index in 0..2usize,
            changes in prop::collection::vec(
                (0..2usize, prop_oneof![0..70u32, 0..2100u32], prop::option::of(0..2u64)),
                0..40,
            ),
        ) {
            let mut nodes = counts.map(Node::new);
            nodes[rebuilt_index].rebuild_tree();
            for (index, slot, end_lsn) in changes {
                nodes[index].set_end_lsn(slot, end_lsn);
            }
            let [own, peer] = &nodes;
            let expected = own.records.iter()
                .filter(|(slot, end_lsn)| peer.records.get(slot) != Some(end_lsn))
                .map(|(&slot, _)| own.records.get_timeline(slot));
            prop_assert_eq!(own.compare_with(peer).0, expected.collect());
            prop_assert_eq!(own.tree.get_count(), own.records.len());
        }
    }

    #[test]
    fn request_count_follows_the_differences_and_not_the_replicas() {
        let (own, mut peer) = (Node::new(100_000), Node::new(100_000));
        assert_eq!(own.compare_with(&peer).1, 1);
        peer.set_end_lsn(7, Some(1));
        let expected = (BTreeSet::from([TimelineId::from(7)]), 1 + 3 * 16);
        assert_eq!(own.compare_with(&peer), expected);
    }
}
