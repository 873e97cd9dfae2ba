//! Divides a resource equally among tenants, and a tenant's share equally among its sessions.

use rustc_hash::FxHashMap;

use crate::TenantId;
use crate::log_node::SessionId;

/// A session that leads the others by less than this is read even when the budget is spent, so one
/// that stays within its share never waits for a heavier one.
const FREE_LEAD: u64 = 128 << 10;

#[derive(Clone, Copy, Debug)]
struct Usage {
    tenant: TenantId,
    /// The weighted cost by which the session is ahead of the least served waiting one.
    lead: u64,
    /// The waiting sessions of its tenant, if it is one of them.
    weight: u64,
    is_waiting: bool,
}

/// Start-time fair queueing for input that can be charged only after it is read.
#[derive(Debug, Default)]
pub(super) struct FairShare {
    /// Only sessions that lead or wait.
    sessions: FxHashMap<SessionId, Usage>,
    budget: i64,
    /// The lead that a session may reach from `budget`.
    max_lead: u64,
}

impl FairShare {
    /// Returns the unspent budget. One read may overdraw it.
    pub(super) fn get_budget(&self) -> i64 {
        self.budget
    }

    /// Replaces the budget. Without one, no session gains on the others.
    pub(super) fn start_round(&mut self, budget: i64) {
        self.budget = budget;
        if budget <= 0 {
            return;
        }
        let mut waiting_counts = FxHashMap::<TenantId, u64>::default();
        let mut min_lead = u64::MAX;
        for usage in self.sessions.values().filter(|usage| usage.is_waiting) {
            *waiting_counts.entry(usage.tenant).or_default() += 1;
            min_lead = min_lead.min(usage.lead);
        }
        self.max_lead = budget as u64 / waiting_counts.len().max(1) as u64;
        self.sessions.retain(|_, usage| {
            let was_waiting = std::mem::take(&mut usage.is_waiting);
            usage.lead = usage.lead.saturating_sub(min_lead);
            usage.weight = waiting_counts.get(&usage.tenant).copied().unwrap_or(1);
            was_waiting || usage.lead > 0
        });
    }

    /// Returns whether `session` may be read once more. Otherwise it counts as waiting.
    pub(super) fn request_read(&mut self, session: SessionId) -> bool {
        let Some(usage) = self.sessions.get_mut(&session) else {
            return true;
        };
        let may_read = usage.lead < FREE_LEAD || (self.budget > 0 && usage.lead < self.max_lead);
        usage.is_waiting |= !may_read;
        may_read
    }

    pub(super) fn charge_session(&mut self, session: SessionId, tenant: TenantId, cost: u64) {
        let usage = self.sessions.entry(session).or_insert(Usage {
            tenant,
            lead: 0,
            weight: 1,
            is_waiting: false,
        });
        usage.tenant = tenant;
        usage.lead += cost * usage.weight;
        self.budget -= cost as i64;
    }
}
