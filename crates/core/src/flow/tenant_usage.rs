//! A limited resource that no tenant may take entirely.

use std::collections::BTreeMap;

use crate::TenantId;

/// A tenant leaves this fraction of what the other tenants do not use.
const REMAINDER_DIVISOR: u64 = 8;

/// What each tenant holds of one resource.
#[derive(Clone, Debug, Default)]
pub struct TenantUsage {
    total_count: u64,
    counts: BTreeMap<TenantId, u64>,
}

impl TenantUsage {
    /// Returns the size of a resource of which a lone tenant may take `share`.
    pub fn compute_total(share: u64) -> u64 {
        share + share / (REMAINDER_DIVISOR - 1)
    }

    /// Returns what all tenants hold.
    pub fn get_used_units(&self) -> u64 {
        self.total_count
    }

    /// Returns how much more `tenant` may take of a resource of size `limit`.
    pub fn get_available_units(&self, tenant: TenantId, limit: u64) -> u64 {
        let own_count = self.counts.get(&tenant).copied().unwrap_or(0);
        let limit = limit.saturating_sub(self.total_count - own_count);
        (limit - limit / REMAINDER_DIVISOR).saturating_sub(own_count)
    }

    pub fn add_units(&mut self, tenant: TenantId, count: u64) {
        self.replace_units(tenant, 0, count);
    }

    pub fn release_units(&mut self, tenant: TenantId, count: u64) {
        self.replace_units(tenant, count, 0);
    }

    fn replace_units(&mut self, tenant: TenantId, old_count: u64, new_count: u64) {
        self.total_count = self.total_count - old_count + new_count;
        let own_count = self.counts.remove(&tenant).unwrap_or(0) - old_count + new_count;
        self.counts
            .extend((own_count > 0).then_some((tenant, own_count)));
    }
}
