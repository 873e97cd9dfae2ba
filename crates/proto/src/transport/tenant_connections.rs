//! Keeps one tenant's connections from taking all descriptors that a process has for connections.

use std::os::fd::RawFd;
use std::sync::Arc;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tonic::Status;
use walbroker_core::flow::MemoryOwner;

use super::accept::get_first_reserved_descriptor;

/// A tenant may have this many connections per free descriptor, which is 7/8 of what others leave.
const CONNECTIONS_PER_FREE_DESCRIPTOR: u64 = 7;

/// Returns whether `descriptor` is among those that a lone tenant must leave to others.
#[cfg(feature = "server")]
pub(super) fn is_descriptor_scarce(descriptor: RawFd) -> bool {
    is_share_full(descriptor as u64, descriptor)
}

fn is_share_full(connection_count: u64, descriptor: RawFd) -> bool {
    let free_count = get_first_reserved_descriptor().saturating_sub(descriptor as u64);
    connection_count / CONNECTIONS_PER_FREE_DESCRIPTOR >= free_count
}

/// Counts as one connection of its tenant until it is dropped.
#[derive(Debug)]
pub(crate) struct ConnectionPermit {
    _counter: Option<Arc<()>>,
}

/// The reference count of each entry is one above the tenant's connections.
#[derive(Default)]
pub(crate) struct TenantConnections(Mutex<FxHashMap<MemoryOwner, Arc<()>>>);

impl TenantConnections {
    /// `descriptor` was the lowest unused one when the connection was accepted.
    pub(crate) fn admit_connection(
        &self,
        owner: MemoryOwner,
        descriptor: RawFd,
    ) -> Result<ConnectionPermit, Status> {
        let MemoryOwner::Tenant(tenant) = owner else {
            return Ok(ConnectionPermit { _counter: None });
        };
        let mut counters = self.0.lock();
        let counter = counters.entry(owner).or_default();
        let connection_count = Arc::strong_count(counter) as u64 - 1;
        if is_share_full(connection_count, descriptor) {
            return Err(Status::resource_exhausted(format!(
                "tenant {tenant} has {connection_count} connections, which is its share of the node's RLIMIT_NOFILE"
            )));
        }
        Ok(ConnectionPermit {
            _counter: Some(counter.clone()),
        })
    }
}

#[cfg(test)]
mod tests {
    use walbroker_core::TenantId;

    use super::*;

    #[test]
    fn each_tenant_leaves_descriptors_for_the_next_and_returns_its_own() {
        let connections = TenantConnections::default();
        let end = RawFd::try_from(get_first_reserved_descriptor()).unwrap();
        for _ in 0..2 {
            let mut permits = Vec::new();
            let total_counts =
                [1, 2].map(|id| {
                    let owner = MemoryOwner::Tenant(TenantId(id));
                    let descriptors = (end - 640..end).skip(permits.len());
                    permits.extend(descriptors.map_while(|descriptor| {
                        connections.admit_connection(owner, descriptor).ok()
                    }));
                    permits.len()
                });
            assert_eq!(total_counts, [560, 630]);
            assert!(
                connections
                    .admit_connection(MemoryOwner::LogNodes, end - 1)
                    .is_ok()
            );
        }
    }
}
