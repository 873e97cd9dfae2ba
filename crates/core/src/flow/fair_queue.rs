//! Start-time fair queueing.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::Bound;

use rustc_hash::FxHashMap;

use crate::TenantId;

/// The virtual time at which a flow's next work starts, and the flow.
pub type QueuePosition<Key> = (u64, Key);

#[derive(Clone, Copy, Debug, Default)]
struct Flow {
    tag: u64,
    /// Present while the flow waits.
    tenant: Option<TenantId>,
}

/// Orders waiting flows so that their tenants get equal shares, which a tenant's flows divide
/// equally. A flow that has used less than its share comes first.
#[derive(Clone, Debug)]
pub struct FairQueue<Key, Value = ()> {
    /// The flows that wait, or were charged since the queue was last empty.
    flows: FxHashMap<Key, Flow>,
    waiting: BTreeMap<QueuePosition<Key>, Value>,
    waiting_counts: FxHashMap<TenantId, u64>,
    virtual_time: u64,
}

impl<Key, Value> Default for FairQueue<Key, Value> {
    fn default() -> Self {
        Self {
            flows: FxHashMap::default(),
            waiting: BTreeMap::new(),
            waiting_counts: FxHashMap::default(),
            virtual_time: 0,
        }
    }
}

impl<Key: Copy + Ord + Hash, Value> FairQueue<Key, Value> {
    /// Returns whether no flow waits.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Returns the number of waiting tenants, and at least 1.
    pub fn get_tenant_count(&self) -> u64 {
        self.waiting_counts.len().max(1) as u64
    }

    /// Returns the number of waiting flows of `tenant`, and at least 1.
    pub fn get_flow_count(&self, tenant: TenantId) -> u64 {
        self.waiting_counts.get(&tenant).copied().unwrap_or(1)
    }

    /// Returns the part of `total` that one flow of `tenant` gets.
    pub fn compute_share(&self, tenant: TenantId, total: u64) -> u64 {
        total / (self.get_tenant_count() * self.get_flow_count(tenant))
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

    /// Makes `key` wait, or replaces its tenant and value.
    pub fn enqueue_flow(&mut self, key: Key, tenant: TenantId, value: Value) {
        self.dequeue_flow(key);
        let flow = self.flows.entry(key).or_default();
        (flow.tag, flow.tenant) = (flow.tag.max(self.virtual_time), Some(tenant));
        // New flows are served in order of arrival, and their insertions share a cached node.
        self.virtual_time += u64::from(flow.tag == self.virtual_time);
        self.waiting.insert((flow.tag, key), value);
        *self.waiting_counts.entry(tenant).or_default() += 1;
    }

    /// Ends the wait of `key`, which keeps its lead.
    pub fn dequeue_flow(&mut self, key: Key) -> Option<Value> {
        let flow = self.flows.get_mut(&key)?;
        let tenant = flow.tenant.take()?;
        match self.waiting_counts.get_mut(&tenant) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.waiting_counts.remove(&tenant),
        }
        self.waiting.remove(&(flow.tag, key))
    }

    /// Forgets `key`, which has ended.
    pub fn remove_flow(&mut self, key: Key) {
        self.dequeue_flow(key);
        self.flows.remove(&key);
    }

    /// Records that `key` was served `cost`.
    pub fn charge_flow(&mut self, key: Key, tenant: TenantId, cost: u64) {
        let duration = cost.saturating_mul(self.get_flow_count(tenant));
        let flow = self.flows.entry(key).or_default();
        let value = flow
            .tenant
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
