//! Admission of comparisons, so that none starves commits or exhausts memory.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// The operations in flight with their sizes, and the ones that wait for admission.
#[derive(Debug)]
pub(crate) struct TransferQueue<Key, Waiting, Active = ()> {
    pub(crate) waiting: VecDeque<Waiting>,
    active: FxHashMap<Key, (u64, Active)>,
    active_bytes: u64,
    max_count: usize,
    max_bytes: u64,
}

impl<Key: Hash + Eq, Waiting, Active> TransferQueue<Key, Waiting, Active> {
    pub(crate) fn new(max_count: usize, max_bytes: u64) -> Self {
        Self {
            waiting: VecDeque::new(),
            active: FxHashMap::default(),
            active_bytes: 0,
            max_count,
            max_bytes,
        }
    }

    /// The last admitted operation may exceed `max_bytes`, so that any size can proceed.
    pub(crate) fn has_capacity(&self) -> bool {
        self.active.len() < self.max_count && self.active_bytes <= self.max_bytes
    }

    pub(super) fn is_active(&self, key: &Key) -> bool {
        self.active.contains_key(key)
    }

    pub(crate) fn pop_admissible(&mut self) -> Option<Waiting> {
        if self.has_capacity() {
            self.waiting.pop_front()
        } else {
            None
        }
    }

    pub(crate) fn start_transfer(&mut self, key: Key, byte_count: u64, value: Active) {
        self.finish_transfer(&key);
        self.active_bytes += byte_count;
        self.active.insert(key, (byte_count, value));
    }

    pub(crate) fn finish_transfer(&mut self, key: &Key) -> Option<Active> {
        let (byte_count, value) = self.active.remove(key)?;
        self.active_bytes -= byte_count;
        Some(value)
    }
}
