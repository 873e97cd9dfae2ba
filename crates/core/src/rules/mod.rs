//! The safety rules of a replica, as small values that a model checker or another log node
//! implementation can use without `walbroker-log-node-core`.

mod acceptor;
mod commit;
mod disk_budget;
mod exclusion;
mod group;
mod lease;
mod readmission;
mod reconciliation;
mod repair;
mod retention;
mod seal;

pub use acceptor::{Acceptor, StaleTerm};
pub use commit::{find_acknowledged_lsn, find_proven_commit};
pub use disk_budget::{
    compute_min_offload_bytes, compute_quiet_allowance, compute_reconciliation_allowance,
    compute_retention_allowance, compute_uncommitted_allowance, is_within_fair_share,
};
pub use exclusion::{Exclusion, PeerStateTransfer};
pub use group::{Digest, GroupStatus, ReplicaGroup};
pub use lease::{HolderStatus, LeaseGrantor};
pub use readmission::{Confirmations, Readmission};
pub use reconciliation::{Reconciliation, UnverifiedCause};
pub use retention::compute_trim_lsn;
pub use seal::check_term;
