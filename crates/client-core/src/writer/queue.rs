//! The order in which timelines that wait for credit send: first by tenant, and then by timeline.
//!
//! In one queue for all, a tenant with a thousand waiting timelines would get a thousand turns
//! before another tenant's next one.

use rustc_hash::FxHashMap;
use walbroker_core::flow::{FairQueue, QueuePosition};
use walbroker_core::{TenantId, TimelineId};

use super::flow::Route;

#[derive(Clone, Debug, Default)]
pub(super) struct SendQueue {
    /// A tenant waits while any of its timelines does.
    tenants: FairQueue<TenantId, (), ()>,
    timelines: FxHashMap<TenantId, FairQueue<TimelineId, Route, ()>>,
}

/// How far one scan has found nothing to send. Sending only lowers the credit, so it never looks back.
#[derive(Default)]
pub(super) struct ScanPosition {
    tenant: Option<QueuePosition<TenantId>>,
    timelines: FxHashMap<TenantId, QueuePosition<TimelineId>>,
}

impl SendQueue {
    pub(super) fn is_empty(&self) -> bool {
        self.tenants.is_empty()
    }

    /// Returns the number of waiting timelines of `tenant`, and at least 1.
    pub(super) fn get_timeline_count(&self, tenant: TenantId) -> u64 {
        let queue = self.timelines.get(&tenant);
        queue.map_or(1, |queue| queue.get_flow_count(()))
    }

    /// Returns the part of `total` that one timeline of `tenant` gets.
    pub(super) fn compute_share(&self, tenant: TenantId, total: u64) -> u64 {
        total / (self.tenants.get_flow_count(()) * self.get_timeline_count(tenant))
    }

    /// Returns the virtual time by which `timeline` is ahead of its share of its tenant's.
    pub(super) fn get_lead(&self, tenant: TenantId, timeline: TimelineId) -> u64 {
        let queue = self.timelines.get(&tenant);
        queue.map_or(0, |queue| queue.get_lead(timeline))
    }

    /// Returns the route of `timeline`, if it waits.
    pub(super) fn get_route_mut(
        &mut self,
        tenant: TenantId,
        timeline: TimelineId,
    ) -> Option<&mut Route> {
        self.timelines.get_mut(&tenant)?.get_value_mut(timeline)
    }

    pub(super) fn enqueue_timeline(&mut self, timeline: TimelineId, route: Route) {
        let queue = self.timelines.entry(route.tenant).or_default();
        if queue.is_empty() {
            self.tenants.enqueue_flow(route.tenant, (), ());
        }
        queue.enqueue_flow(timeline, (), route);
    }

    /// Ends the wait of `timeline`, which keeps its lead.
    pub(super) fn dequeue_timeline(&mut self, tenant: TenantId, timeline: TimelineId) {
        if let Some(queue) = self.timelines.get_mut(&tenant)
            && queue.dequeue_flow(timeline).is_some()
            && queue.is_empty()
        {
            self.tenants.dequeue_flow(tenant);
        }
    }

    pub(super) fn remove_timeline(&mut self, tenant: TenantId, timeline: TimelineId) {
        self.dequeue_timeline(tenant, timeline);
        if let Some(queue) = self.timelines.get_mut(&tenant) {
            queue.remove_flow(timeline);
        }
    }

    /// Records a turn of `timeline` that costs its tenant `cost`, and counts as `timeline_cost` within it.
    pub(super) fn charge_turn(
        &mut self,
        tenant: TenantId,
        timeline: TimelineId,
        cost: u64,
        timeline_cost: u64,
    ) {
        self.tenants.charge_flow(tenant, (), cost);
        let queue = self.timelines.entry(tenant).or_default();
        queue.charge_flow(timeline, (), timeline_cost);
    }

    /// Returns the next timeline that `may_send` accepts.
    pub(super) fn find_next(
        &self,
        scan: &mut ScanPosition,
        may_send: impl Fn(TimelineId, &Route) -> bool,
    ) -> Option<(QueuePosition<TenantId>, QueuePosition<TimelineId>)> {
        for (tenant_position @ (_, tenant), ()) in self.tenants.iter_after(scan.tenant) {
            let mut waiting =
                self.timelines[&tenant].iter_after(scan.timelines.get(&tenant).copied());
            if let Some((position, _)) =
                waiting.find(|&((_, timeline), route)| may_send(timeline, route))
            {
                scan.timelines.insert(tenant, position);
                return Some((tenant_position, position));
            }
            scan.tenant = Some(tenant_position);
        }
        None
    }

    /// Advances both virtual times to a result of [`Self::find_next`].
    pub(super) fn start_turn(
        &mut self,
        tenant: QueuePosition<TenantId>,
        timeline: QueuePosition<TimelineId>,
    ) {
        self.tenants.advance_time(Some(tenant));
        let queue = self.timelines.entry(tenant.1).or_default();
        queue.advance_time(Some(timeline));
    }

    /// Forgets all leads if no timeline waits.
    pub(super) fn reset_leads(&mut self) {
        if self.is_empty() {
            self.tenants.advance_time(None);
            self.timelines.clear();
        }
    }
}
