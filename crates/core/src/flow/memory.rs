//! The memory that a process spends on the requests and responses of others.

use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;

use crate::TenantId;
use crate::protocol::SessionRole;

/// The default size of the part that clients share.
const SHARED_BYTES: u64 = 64 << 20;

/// On whose behalf memory is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemoryOwner {
    LogNodes,
    PageServers,
    /// An administrator, or any client of a fleet without TLS.
    Operator,
    Tenant(TenantId),
}

impl From<SessionRole> for MemoryOwner {
    fn from(role: SessionRole) -> Self {
        match role {
            SessionRole::Client { tenant } => tenant.map_or(Self::Operator, Self::Tenant),
            SessionRole::Consumer { tenant, .. } => tenant.map_or(Self::PageServers, Self::Tenant),
            SessionRole::Peer { .. } => Self::LogNodes,
        }
    }
}

/// An owner has several accounts, so that its unread responses do not stop its appends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Account {
    Requests(MemoryOwner),
    Responses(MemoryOwner),
    /// The catalog service, whose watches hold memory for as long as they are open.
    Catalog(MemoryOwner),
    /// gRPC input that no handler has read, and the calls that no service counts.
    Connections(MemoryOwner),
    /// Stored bytes that sequential readers have yet to ask for.
    ReadAhead,
    /// Second copies of such bytes. They use what clients leave free, because `ReadAhead` is full while a block is late.
    Hedges,
}

impl Account {
    /// Returns whether the account belongs to the fleet's own nodes, and so is outside the shared part.
    pub fn is_reserved(self) -> bool {
        self.get_client().is_none()
    }

    fn get_client(self) -> Option<MemoryOwner> {
        let (Self::Requests(owner)
        | Self::Responses(owner)
        | Self::Catalog(owner)
        | Self::Connections(owner)) = self
        else {
            return (self == Self::Hedges).then_some(MemoryOwner::LogNodes);
        };
        matches!(owner, MemoryOwner::Operator | MemoryOwner::Tenant(_)).then_some(owner)
    }
}

#[derive(Debug)]
struct Ledger {
    shared_bytes: u64,
    /// Without the clients' [excess](Self::get_excess_bytes).
    used_shared_bytes: u64,
    client_bytes: FxHashMap<MemoryOwner, u64>,
    used_bytes: FxHashMap<Account, u64>,
}

impl Ledger {
    fn get_used_bytes(&self, account: Account) -> u64 {
        self.used_bytes.get(&account).copied().unwrap_or(0)
    }

    fn get_limit(&self, account: Account) -> u64 {
        match account.get_client() {
            None if account == Account::ReadAhead => self.shared_bytes,
            None => self.shared_bytes / 2,
            Some(client) => (self.shared_bytes)
                .saturating_sub(self.used_shared_bytes + self.get_excess_bytes(client)),
        }
    }

    /// Returns what all accounts of `client` use beyond 3/4 of the shared part. That counts only
    /// against itself, so that one client cannot stop the others.
    fn get_excess_bytes(&self, client: MemoryOwner) -> u64 {
        let used_bytes = self.client_bytes.get(&client).copied().unwrap_or(0);
        used_bytes.saturating_sub(self.shared_bytes / 4 * 3)
    }

    fn has_capacity(&self, account: Account) -> bool {
        self.get_used_bytes(account) < self.get_limit(account)
    }

    fn replace_bytes(&mut self, account: Account, old_bytes: u64, new_bytes: u64) {
        replace_entry_bytes(&mut self.used_bytes, account, old_bytes, new_bytes);
        if let Some(client) = account.get_client() {
            self.used_shared_bytes += self.get_excess_bytes(client) + new_bytes;
            replace_entry_bytes(&mut self.client_bytes, client, old_bytes, new_bytes);
            self.used_shared_bytes -= self.get_excess_bytes(client) + old_bytes;
        }
    }
}

fn replace_entry_bytes<K: Eq + Hash>(
    entries: &mut FxHashMap<K, u64>,
    key: K,
    old_bytes: u64,
    new_bytes: u64,
) {
    let total_bytes = entries.remove(&key).unwrap_or(0) - old_bytes + new_bytes;
    if total_bytes > 0 {
        entries.insert(key, total_bytes);
    }
}

/// One budget for all threads of a process. Clones share it.
///
/// A client's account may start more work while it uses less than is free. So one account gets half
/// of the shared part, `n` busy ones get `1 / (n + 1)` each, and the rest remains for a new one. The
/// accounts of the fleet's own nodes have that half to themselves.
#[derive(Clone, Debug)]
pub struct MemoryBudget(Arc<Mutex<Ledger>>);

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(SHARED_BYTES)
    }
}

impl MemoryBudget {
    /// Creates a budget of which clients share `shared_bytes`.
    pub fn new(shared_bytes: u64) -> Self {
        Self(Arc::new(Mutex::new(Ledger {
            shared_bytes,
            used_shared_bytes: 0,
            client_bytes: FxHashMap::default(),
            used_bytes: FxHashMap::default(),
        })))
    }

    /// Returns whether `account` may start more work.
    pub fn has_capacity(&self, account: Account) -> bool {
        self.lock_ledger().has_capacity(account)
    }

    /// Returns the usage at which `account` may start no more work.
    pub fn get_limit(&self, account: Account) -> u64 {
        self.lock_ledger().get_limit(account)
    }

    /// Returns the sum of the reservations of `account`.
    pub fn get_used_bytes(&self, account: Account) -> u64 {
        self.lock_ledger().get_used_bytes(account)
    }

    /// Returns an empty reservation.
    pub fn create_reservation(&self, account: Account) -> Reservation {
        Reservation {
            budget: self.clone(),
            account,
            byte_count: 0,
        }
    }

    /// Reserves `byte_count` if `account` has any capacity. The caller limits `byte_count` to a small
    /// part of the budget, because the account can exceed its share by that much.
    pub fn try_reserve(&self, account: Account, byte_count: u64) -> Option<Reservation> {
        self.reserve_if(account, byte_count, |ledger| ledger.has_capacity(account))
    }

    /// Like [`Self::try_reserve`], but an account may always hold 1/256 of the shared part, so that
    /// other clients cannot stop its small requests.
    pub fn try_reserve_with_minimum(
        &self,
        account: Account,
        byte_count: u64,
    ) -> Option<Reservation> {
        self.reserve_if(account, byte_count, |ledger| {
            ledger.has_capacity(account)
                || ledger.get_used_bytes(account) + byte_count <= ledger.shared_bytes / 256
        })
    }

    /// Reserves `byte_count` for a client's work that cannot wait. Its *burst limit* is three times
    /// what then remains free, and at least 1/64 of the shared part.
    pub fn try_reserve_burst(&self, account: Account, byte_count: u64) -> Option<Reservation> {
        self.reserve_if(account, byte_count, |ledger| {
            let free_bytes = ledger.get_limit(account).saturating_sub(byte_count);
            let limit = (3 * free_bytes).max(ledger.shared_bytes / 64);
            ledger.get_used_bytes(account) + byte_count <= limit
        })
    }

    fn reserve_if(
        &self,
        account: Account,
        byte_count: u64,
        is_admitted: impl FnOnce(&Ledger) -> bool,
    ) -> Option<Reservation> {
        let mut ledger = self.lock_ledger();
        is_admitted(&ledger).then(|| {
            ledger.replace_bytes(account, 0, byte_count);
            Reservation {
                budget: self.clone(),
                account,
                byte_count,
            }
        })
    }

    fn lock_ledger(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("no holder of the ledger panics")
    }
}

/// Bytes that count toward an account until this value is dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: MemoryBudget,
    account: Account,
    byte_count: u64,
}

impl Reservation {
    /// Returns the reserved bytes.
    pub fn get_size(&self) -> u64 {
        self.byte_count
    }

    /// Never fails: it records memory that is already in use, or that the caller has admitted.
    pub fn set_size(&mut self, byte_count: u64) {
        let old_bytes = std::mem::replace(&mut self.byte_count, byte_count);
        if old_bytes != byte_count {
            let mut ledger = self.budget.lock_ledger();
            ledger.replace_bytes(self.account, old_bytes, byte_count);
        }
    }

    /// Returns whether the reservation's account may start more work.
    pub fn has_capacity(&self) -> bool {
        self.budget.has_capacity(self.account)
    }

    /// Returns whether a client's account is so far above its share that its work must be aborted.
    pub fn is_above_hard_limit(&self) -> bool {
        let ledger = self.budget.lock_ledger();
        !self.account.is_reserved()
            && ledger.get_used_bytes(self.account) > ledger.shared_bytes / 4 * 3
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_size(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_account(budget: &MemoryBudget, owner: MemoryOwner) -> Vec<Reservation> {
        std::iter::from_fn(|| budget.try_reserve(Account::Responses(owner), 1)).collect()
    }

    #[test]
    fn each_tenant_leaves_memory_for_the_next_and_returns_its_own() {
        let budget = MemoryBudget::new(800);
        let fill_tenant = |id| fill_account(&budget, MemoryOwner::Tenant(TenantId(id)));
        let reservations = [1, 2, 3].map(fill_tenant);
        assert_eq!(reservations.each_ref().map(Vec::len), [400, 200, 100]);
        drop(reservations);
        assert_eq!(fill_tenant(3).len(), 400);
    }

    #[test]
    fn all_accounts_of_one_tenant_leave_memory_for_another() {
        let (budget, owner) = (MemoryBudget::new(800), MemoryOwner::Tenant(TenantId(1)));
        assert!(
            budget
                .try_reserve_burst(Account::Connections(owner), 601)
                .is_none()
        );
        let _reservations = [
            budget
                .try_reserve_burst(Account::Connections(owner), 600)
                .unwrap(),
            budget.try_reserve(Account::Requests(owner), 200).unwrap(),
        ];
        assert!(fill_account(&budget, owner).is_empty());
        assert!(
            budget
                .try_reserve_with_minimum(Account::Responses(owner), 3)
                .is_some()
        );
        assert_eq!(fill_account(&budget, MemoryOwner::Operator).len(), 100);
    }

    #[test]
    fn peers_keep_their_part_of_an_exhausted_budget() {
        let budget = MemoryBudget::new(800);
        let _reservation = budget.try_reserve(Account::Requests(MemoryOwner::Operator), 5000);
        assert!(fill_account(&budget, MemoryOwner::Operator).is_empty());
        assert_eq!(fill_account(&budget, MemoryOwner::LogNodes).len(), 400);
    }
}
