//! A set of keys in the order of their due times.

use std::collections::{BTreeMap, BTreeSet};

use walbroker_core::Instant;

#[derive(Debug)]
pub(crate) struct DueQueue<K> {
    due_times: BTreeMap<K, Instant>,
    order: BTreeSet<(Instant, K)>,
}

impl<K> Default for DueQueue<K> {
    fn default() -> Self {
        Self {
            due_times: BTreeMap::new(),
            order: BTreeSet::new(),
        }
    }
}

impl<K: Copy + Ord> DueQueue<K> {
    pub(crate) fn get_count(&self) -> usize {
        self.due_times.len()
    }

    pub(crate) fn contains_key(&self, key: K) -> bool {
        self.due_times.contains_key(&key)
    }

    /// Makes `key` due at `time`, unless it is due earlier.
    pub(crate) fn schedule_key(&mut self, key: K, time: Instant) {
        let due_time = self.due_times.entry(key).or_insert(time);
        self.order.remove(&(*due_time, key));
        *due_time = time.min(*due_time);
        self.order.insert((*due_time, key));
    }

    pub(crate) fn remove_key(&mut self, key: K) {
        if let Some(time) = self.due_times.remove(&key) {
            self.order.remove(&(time, key));
        }
    }

    /// Removes and returns the key that has been due the longest.
    pub(crate) fn take_due_key(&mut self, now: Instant) -> Option<K> {
        let &(_, key) = self.order.first().filter(|(time, _)| *time <= now)?;
        self.remove_key(key);
        Some(key)
    }
}
