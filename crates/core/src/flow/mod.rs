//! The types with which every component limits and shares a resource. See `docs/overload.md`.

mod fair_queue;
mod memory;
mod slack;
mod tenant_usage;
mod token_bucket;

pub use self::fair_queue::{FairQueue, QueuePosition};
pub use self::memory::{Account, MemoryBudget, MemoryOwner, Reservation};
pub use self::slack::SlackLimiter;
pub use self::tenant_usage::TenantUsage;
pub use self::token_bucket::TokenBucket;

/// How far the nice value of a thread for background work exceeds that of its process. The thread gets a
/// third of an event loop's share of a busy core, which suffices also beside other programs. See
/// `journal/thread-priority.md`.
pub const BACKGROUND_NICE_INCREMENT: i32 = 5;
