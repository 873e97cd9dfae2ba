//! What the sessions use of the quotas.

use walbroker_core::TenantId;
use walbroker_core::flow::TenantUsage;

use super::SessionError;
use crate::Participant;

/// Each class of tenants' sessions gets this fraction of a quota, so that tenants cannot lock the
/// fleet's nodes out.
const TENANT_QUOTA_DIVISOR: usize = 10;

/// Sessions that share a part of each quota.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SessionClass {
    Fleet,
    Writer(TenantId),
    /// Separate from [`Self::Writer`], because a consumer that cannot report stops trimming.
    Consumer(TenantId),
}

impl SessionClass {
    pub(super) fn new(participant: &Participant, tenant: Option<TenantId>) -> Self {
        match (tenant, &participant.reporter) {
            (None, _) => Self::Fleet,
            (Some(tenant), None) => Self::Writer(tenant),
            (Some(tenant), Some(_)) => Self::Consumer(tenant),
        }
    }

    /// Returns the index of the class, and the session's tenant.
    fn into_parts(self) -> (usize, Option<TenantId>) {
        match self {
            Self::Fleet => (0, None),
            Self::Writer(tenant) => (1, Some(tenant)),
            Self::Consumer(tenant) => (2, Some(tenant)),
        }
    }
}

/// A limit on a count over all sessions.
#[derive(Clone, Debug)]
pub(super) struct Quota {
    name: &'static str,
    limit: usize,
    /// Indexed by [`SessionClass`].
    used_counts: [usize; 3],
    tenant_usages: [TenantUsage; 3],
}

impl Quota {
    pub(super) fn new(name: &'static str, limit: usize) -> Self {
        Self {
            name,
            limit,
            used_counts: [0; _],
            tenant_usages: Default::default(),
        }
    }

    pub(super) fn acquire_units(
        &mut self,
        class: SessionClass,
        count: usize,
    ) -> Result<(), SessionError> {
        let (quota, limit) = (self.name, self.limit);
        if self.used_counts.iter().sum::<usize>() + count > limit {
            return Err(SessionError::QuotaExceeded { quota, limit });
        }
        let (index, tenant) = class.into_parts();
        if let Some(tenant) = tenant {
            let usage = &mut self.tenant_usages[index];
            let limit = limit.div_ceil(TENANT_QUOTA_DIVISOR);
            if count as u64 > usage.get_available_units(tenant, limit as u64) {
                return Err(SessionError::TenantQuotaExceeded { quota, limit });
            }
            usage.add_units(tenant, count as u64);
        }
        self.used_counts[index] += count;
        Ok(())
    }

    pub(super) fn release_units(&mut self, class: SessionClass, count: usize) {
        let (index, tenant) = class.into_parts();
        self.used_counts[index] -= count;
        if let Some(tenant) = tenant {
            self.tenant_usages[index].release_units(tenant, count as u64);
        }
    }
}
