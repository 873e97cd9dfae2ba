//! Waits for memory of a full account, in order of arrival.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use walbroker_core::flow::{Account, MemoryBudget, Reservation};
#[cfg(feature = "server")]
use {futures::FutureExt, tonic::Extensions, walbroker_core::flow::MemoryOwner};

use super::Transport;
#[cfg(feature = "server")]
use super::call_memory::find_connection;

/// The budget notifies nobody of free memory, so the first waiter of each account polls it.
pub(super) const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A budget and its waiters. Clones share them.
#[derive(Clone, Default)]
pub struct MemoryQueue {
    budget: MemoryBudget,
    /// A fair lock for each account that has waiters.
    queues: Arc<Mutex<FxHashMap<Account, Weak<tokio::sync::Mutex<()>>>>>,
}

impl Transport {
    /// Waits until the call of `owner` with `extensions` may return a small response. Cancel-safe.
    #[cfg(feature = "server")]
    pub async fn admit_response(&self, owner: MemoryOwner, extensions: &Extensions) {
        let reserve_memory = || self.reserve_memory(Account::Responses(owner), 0);
        if reserve_memory().now_or_never().is_none() {
            match find_connection(extensions) {
                Some(connection) => Box::pin(connection.admit_response(reserve_memory())).await,
                None => drop(reserve_memory().await),
            }
        }
    }

    /// Waits until `account` may reserve `byte_count`. Cancel-safe.
    pub async fn reserve_memory(&self, account: Account, byte_count: u64) -> Reservation {
        self.memory.reserve_memory(account, byte_count).await
    }
}

impl MemoryQueue {
    /// Creates a queue for a new budget, of which clients share `shared_bytes`.
    pub fn new(shared_bytes: u64) -> Self {
        Self {
            budget: MemoryBudget::new(shared_bytes),
            queues: Arc::default(),
        }
    }

    /// Returns the budget.
    pub fn get_budget(&self) -> &MemoryBudget {
        &self.budget
    }

    /// Waits until `account` may reserve `byte_count`. Cancel-safe.
    pub async fn reserve_memory(&self, account: Account, byte_count: u64) -> Reservation {
        let try_reserve = || self.budget.try_reserve_with_minimum(account, byte_count);
        let queue = {
            let mut queues = self.queues.lock();
            if let Some(queue) = queues.get(&account).and_then(Weak::upgrade) {
                queue
            } else if let Some(reservation) = try_reserve() {
                return reservation;
            } else {
                let queue = Arc::default();
                queues.retain(|_, queue| queue.strong_count() > 0);
                queues.insert(account, Arc::downgrade(&queue));
                queue
            }
        };
        let _guard = queue.lock().await;
        loop {
            match try_reserve() {
                Some(reservation) => return reservation,
                None => tokio::time::sleep(MEMORY_POLL_INTERVAL).await,
            }
        }
    }
}
