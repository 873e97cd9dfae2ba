//! The limits on a writer's uncommitted bytes.

use rustc_hash::FxHashMap;
use walbroker_core::{TenantId, TimelineId};

use super::Writer;

/// A writer accepts appends while it has fewer uncommitted bytes than this.
pub const MAX_BUFFER_BYTES: u64 = 96 << 20;

/// A timeline accepts appends while it has fewer uncommitted bytes than this.
const MAX_TIMELINE_BYTES: u64 = 8 << 20;

/// In the last third of the buffer, a timeline may hold only this fraction of what is free. Timelines
/// that cannot commit therefore leave space for the others.
const FREE_BUFFER_DIVISOR: u64 = 64;

/// A timeline with no uncommitted bytes may exceed that fraction with one append that leaves this much
/// free, or as much as its tenant then holds. No commit of its own could make space for it.
const MIN_FREE_BYTES: u64 = 8 << 20;

/// What the timelines that wait for credit share. It is small enough to commit soon after an overload.
pub(super) const MAX_BACKLOG_BYTES: u64 = 32 << 20;

/// A timeline whose waiting appends are smaller sends them in its next turn, however low the rate is.
pub(super) const MIN_BACKLOG_SHARE_BYTES: u64 = 4 << 10;

/// One timeline exceeds its share of a reduced backlog only up to this fraction of it. The rate that
/// the limit follows is that of all sessions, and its own may be far slower.
const TIMELINE_BACKLOG_DIVISOR: u64 = 16;

/// The least fraction of the free buffer that counts as free for a tenant, so that its blocked
/// timelines never stop the small appends of its others.
const TENANT_FREE_DIVISOR: u64 = 16;

/// That fraction excludes this much, which admits another tenant's first append of the largest request
/// size. Many timelines with small appends would otherwise fill the buffer.
const RESERVED_BYTES: u64 = MIN_FREE_BYTES;

#[derive(Clone, Copy, Debug, Default)]
struct TenantBuffer {
    timeline_count: usize,
    byte_count: u64,
}

/// The uncommitted bytes of a writer, and of each tenant that has a timeline in it.
#[derive(Clone, Debug, Default)]
pub(super) struct BufferUsage {
    pub(super) total_bytes: u64,
    tenants: FxHashMap<TenantId, TenantBuffer>,
}

impl BufferUsage {
    pub(super) fn add_timeline(&mut self, tenant: TenantId) {
        self.tenants.entry(tenant).or_default().timeline_count += 1;
    }

    pub(super) fn remove_timeline(&mut self, tenant: TenantId, byte_count: u64) {
        self.release_bytes(tenant, byte_count);
        match &mut self.get_tenant_mut(tenant).timeline_count {
            count @ 2.. => *count -= 1,
            _ => _ = self.tenants.remove(&tenant),
        }
    }

    pub(super) fn add_bytes(&mut self, tenant: TenantId, byte_count: u64) {
        self.total_bytes += byte_count;
        self.get_tenant_mut(tenant).byte_count += byte_count;
    }

    pub(super) fn release_bytes(&mut self, tenant: TenantId, byte_count: u64) {
        self.total_bytes -= byte_count;
        self.get_tenant_mut(tenant).byte_count -= byte_count;
    }

    fn get_tenant_mut(&mut self, tenant: TenantId) -> &mut TenantBuffer {
        (self.tenants.get_mut(&tenant)).expect("the tenant has an open timeline")
    }

    /// Returns the free space for a tenant that holds `tenant_bytes`. Beside other tenants, it leaves
    /// them half of that amount, which is a third of a full buffer. In a gateway, they may come later.
    fn compute_free_bytes(&self, tenant_bytes: u64, is_gateway: bool) -> u64 {
        let free_bytes = MAX_BUFFER_BYTES.saturating_sub(self.total_bytes);
        if self.tenants.len() == 1 && !is_gateway {
            return free_bytes;
        }
        let min_free_bytes = free_bytes.saturating_sub(RESERVED_BYTES) / TENANT_FREE_DIVISOR;
        (free_bytes.saturating_sub(tenant_bytes / 2)).max(min_free_bytes)
    }
}

impl Writer {
    /// Returns whether `timeline` has appends that wait for their commit.
    pub fn has_buffered_bytes(&self, timeline: TimelineId) -> bool {
        (self.timelines.get_timeline(timeline)).is_some_and(|state| state.get_buffered_bytes() > 0)
    }

    /// Returns whether the caller may append `byte_count` bytes to `timeline`.
    pub fn has_capacity(&self, timeline: TimelineId, byte_count: usize) -> bool {
        let buffered_bytes = self.get_buffered_bytes();
        let flow = &self.context.flow;
        if buffered_bytes < MAX_TIMELINE_BYTES && !flow.backlog.is_slow() {
            return true;
        }
        let Some(state) = self.timelines.get_timeline(timeline) else {
            return true;
        };
        let timeline_bytes = state.get_buffered_bytes();
        let limit_bytes = flow.compute_backlog_limit(&state.get_route());
        let share_bytes = flow.queue.compute_share(state.tenant, limit_bytes);
        let held_bytes = state.get_held_bytes();
        let may_exceed_share = buffered_bytes < MAX_BACKLOG_BYTES
            && flow.backlog.get_held_bytes() < limit_bytes
            && (limit_bytes == MAX_BACKLOG_BYTES
                || held_bytes <= limit_bytes / TIMELINE_BACKLOG_DIVISOR);
        let is_within_backlog =
            may_exceed_share || held_bytes <= share_bytes.max(MIN_BACKLOG_SHARE_BYTES);
        let tenant_bytes = self.context.buffer_usage.tenants[&state.tenant].byte_count;
        let free_bytes = (self.context.buffer_usage)
            .compute_free_bytes(tenant_bytes, state.delegation.is_some());
        let min_free_bytes = MIN_FREE_BYTES.min(tenant_bytes + byte_count as u64);
        is_within_backlog
            && match free_bytes > MAX_BUFFER_BYTES / 3 {
                true => timeline_bytes < MAX_TIMELINE_BYTES,
                false
                    if timeline_bytes == 0 && byte_count as u64 + min_free_bytes <= free_bytes =>
                {
                    true
                }
                false => timeline_bytes + byte_count as u64 <= free_bytes / FREE_BUFFER_DIVISOR,
            }
    }
}
