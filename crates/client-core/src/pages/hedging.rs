//! Decides which page server a reader asks first, and when it asks the others too.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use walbroker_catalog::{Catalog, ShardServers};
use walbroker_core::links::{HedgePolicy, HedgeSettings};
use walbroker_core::{Instant, NodeId, ShardId};

/// The page servers of each shard, and one reader's experience with them.
#[derive(Clone, Debug)]
pub struct ReadHedging {
    /// The nodes and shards of the last catalog.
    fleet: Catalog,
    shards: BTreeMap<ShardId, ShardServers>,
    /// For requests that a server answers from its memory.
    pub lookups: HedgePolicy,
    /// For requests that need the object store.
    pub fetches: HedgePolicy,
}

impl Default for ReadHedging {
    fn default() -> Self {
        let create_policy = |min_millis, max_millis| {
            HedgePolicy::new(HedgeSettings {
                min_delay: Duration::from_millis(min_millis),
                max_delay: Duration::from_millis(max_millis),
                ..HedgeSettings::default()
            })
        };
        Self {
            fleet: Catalog::default(),
            shards: BTreeMap::new(),
            lookups: create_policy(1, 10),
            // From the median latency of an object store to above its p99.
            fetches: create_policy(25, 250).start_at_max_delay(),
        }
    }
}

impl ReadHedging {
    /// Returns the servers that may answer for `shard`, in order of preference. The first is asked at
    /// once, and the others after the delay of [`Self::lookups`].
    pub fn list_servers(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        shard: ShardId,
    ) -> SmallVec<[NodeId; 3]> {
        if catalog.get_version() != self.fleet.get_version() {
            if !catalog.has_same_fleet(&self.fleet) {
                self.shards = catalog.compute_shard_servers();
            }
            self.fleet = catalog.clone();
        }
        let mut servers = SmallVec::from_iter(self.shards[&shard].iter_nodes());
        servers.sort_by_key(|node| self.lookups.is_silent(now, node));
        servers
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::testing::{PAGE_SERVER, build_catalog};

    use super::*;

    const SHARD: ShardId = ShardId(0);
    const FOLLOWER: NodeId = NodeId(PAGE_SERVER.0 + 1);

    fn get_time(millis: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(millis)
    }

    #[test]
    fn silent_owner_is_asked_last_for_a_while_and_a_slow_page_changes_nothing() {
        let (mut hedging, catalog) = (ReadHedging::default(), build_catalog(3, 3, 2, 0));
        let list_servers = |hedging: &mut ReadHedging, millis| {
            hedging
                .list_servers(get_time(millis), &catalog, SHARD)
                .to_vec()
        };
        hedging
            .lookups
            .record_answer(get_time(5), get_time(4), PAGE_SERVER, PAGE_SERVER);
        hedging
            .lookups
            .record_answer(get_time(9), get_time(1), PAGE_SERVER, FOLLOWER);
        assert_eq!(list_servers(&mut hedging, 10), [PAGE_SERVER, FOLLOWER]);
        hedging
            .lookups
            .record_answer(get_time(20), get_time(10), PAGE_SERVER, FOLLOWER);
        assert_eq!(list_servers(&mut hedging, 1000), [FOLLOWER, PAGE_SERVER]);
        assert_eq!(list_servers(&mut hedging, 1020), [PAGE_SERVER, FOLLOWER]);
    }
}
