//! Start-time fair queueing.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Bound;

use rustc_hash::FxHashMap;

use crate::TenantId;

/// The virtual time at which a flow's next work starts, and the flow.
pub type QueuePosition<Key> = (u64, Key);

#[derive(Clone, Copy, Debug)]
struct Flow<Group> {
    tag: u64,
    /// Present while the flow waits.
    group: Option<Group>,
}

impl<Group> Flow<Group> {
    const NEW: Self = Self {
        tag: 0,
        group: None,
    };
}

/// Orders waiting flows so that their groups get equal shares, which a group's flows divide
/// equally. A flow that has used less than its share comes first.
#[derive(Clone, Debug)]
pub struct FairQueue<Key, Value = (), Group = TenantId> {
    /// The flows that wait, or were charged since the queue was last empty.
    flows: FxHashMap<Key, Flow<Group>>,
    waiting: BTreeMap<QueuePosition<Key>, Value>,
    waiting_counts: FxHashMap<Group, u64>,
    virtual_time: u64,
}

impl<Key, Value, Group> Default for FairQueue<Key, Value, Group> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            waiting: BTreeMap::new(),
            waiting_counts: FxHashMap::default(),
            virtual_time: 0,
        }
    }
}

impl<Key: Copy + Ord + Hash, Value, Group: Copy + Eq + Hash> FairQueue<Key, Value, Group> {
    /// Returns whether no flow waits.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns the number of waiting groups, and at least 1.
    pub fn get_group_count(&self) -> u64 {
        self.waiting_counts.len().max(1) as u64
    }

    /// Returns the number of waiting flows of `group`, and at least 1.
    pub fn get_flow_count(&self, group: Group) -> u64 {
        self.waiting_counts.get(&group).copied().unwrap_or(1)
    }

    /// Returns the part of `total` that one flow of `group` gets.
    pub fn compute_share(&self, group: Group, total: u64) -> u64 {
        total / (self.get_group_count() * self.get_flow_count(group))
    }

    /// Returns the virtual time by which `key` is ahead of its share.
    pub fn get_lead(&self, key: Key) -> u64 {
        let tag = self.flows.get(&key).map_or(0, |flow| flow.tag);
        tag.saturating_sub(self.virtual_time)
    }

    /// Returns the waiting flow that is served next.
    pub fn get_first(&self) -> Option<QueuePosition<Key>> {
        self.waiting.keys().next().copied()
    }

    /// Iterates in service order over the waiting flows after `position`, or over all of them.
    pub fn iter_after(
        &self,
        position: Option<QueuePosition<Key>>,
    ) -> impl Iterator<Item = (QueuePosition<Key>, &Value)> {
        let start = position.map_or(Bound::Unbounded, Bound::Excluded);
        let entries = self.waiting.range((start, Bound::Unbounded));
        entries.map(|(&position, value)| (position, value))
    }

    /// Returns the value of `key`, if it waits.
    pub fn get_value_mut(&mut self, key: Key) -> Option<&mut Value> {
        self.waiting.get_mut(&(self.flows.get(&key)?.tag, key))
    }

    /// Makes `key` wait, or replaces its group and value.
    pub fn enqueue_flow(&mut self, key: Key, group: Group, value: Value) {
        self.dequeue_flow(key);
        let flow = self.flows.entry(key).or_insert(Flow::NEW);
        (flow.tag, flow.group) = (flow.tag.max(self.virtual_time), Some(group));
        // New flows are served in order of arrival, and their insertions share a cached node.
        self.virtual_time += u64::from(flow.tag == self.virtual_time);
        self.waiting.insert((flow.tag, key), value);
        *self.waiting_counts.entry(group).or_default() += 1;
    }

    /// Ends the wait of `key`, which keeps its lead.
    pub fn dequeue_flow(&mut self, key: Key) -> Option<Value> {
        let flow = self.flows.get_mut(&key)?;
        let group = flow.group.take()?;
        match self.waiting_counts.get_mut(&group) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.waiting_counts.remove(&group),
        }
        self.waiting.remove(&(flow.tag, key))
    }

    /// Forgets `key`, which has ended.
    pub fn remove_flow(&mut self, key: Key) {
        self.dequeue_flow(key);
        self.flows.remove(&key);
    }

    /// Records that `key` was served `cost`.
    pub fn charge_flow(&mut self, key: Key, group: Group, cost: u64) {
        let duration = cost.saturating_mul(self.get_flow_count(group));
        let flow = self.flows.entry(key).or_insert(Flow::NEW);
        let value = flow
            .group
            .and_then(|_| self.waiting.remove(&(flow.tag, key)));
        flow.tag = flow.tag.max(self.virtual_time).saturating_add(duration);
        self.waiting
            .extend(value.map(|value| ((flow.tag, key), value)));
    }

    /// Advances the virtual time to `position`, which is served next. With `None` no flow waits, and
    /// all leads are forgotten.
    pub fn advance_time(&mut self, position: Option<QueuePosition<Key>>) {
        match position {
            Some((tag, _)) => self.virtual_time = self.virtual_time.max(tag),
            None if self.is_empty() => {
                self.flows.clear();
                self.virtual_time = 0;
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_get_equal_cost_and_a_new_flow_comes_first() {
        let flows = [(1, 100), (1, 700), (1, 100), (2, 300)];
        let (mut queue, mut costs) = (FairQueue::<usize>::default(), [0_u64; 4]);
        for (key, (tenant, _)) in flows.into_iter().enumerate() {
            queue.enqueue_flow(key, TenantId(tenant), ());
        }
        while costs.iter().sum::<u64>() < 600_000 {
            let (position @ (_, key), _) = queue.iter_after(None).next().unwrap();
            queue.advance_time(Some(position));
            queue.charge_flow(key, TenantId(flows[key].0), flows[key].1);
            costs[key] += flows[key].1;
        }
        assert_eq!(costs.map(|cost| (cost + 5000) / 10_000), [10, 10, 10, 30]);
        queue.enqueue_flow(9, TenantId(1), ());
        assert_eq!(queue.get_lead(9), 0);
        assert_eq!(queue.compute_share(TenantId(1), 800), 100);
        queue.enqueue_flow(8, TenantId(1), ());
        let keys = queue.iter_after(None).map(|((_, key), _)| key);
        assert!(keys.filter(|&key| key >= 8).eq([9, 8]));
    }
}
