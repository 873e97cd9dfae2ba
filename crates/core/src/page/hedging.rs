//! Decides which page server a reader asks first, and when it asks the others too.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::catalog::Catalog;
use crate::links::HedgePolicy;
use crate::{Instant, NodeId, ShardId};

/// How long readers ask a previous owner. It serves until a successor has claimed the shard, which takes
/// longest if the shard moves on meanwhile, as in a fast rolling restart.
pub const PREVIOUS_OWNER_DURATION: Duration = Duration::from_secs(6);

/// The page servers of each shard, and one reader's experience with them.
#[derive(Clone, Debug, Default)]
pub struct ReadHedging {
    /// The nodes and shards of the last catalog.
    fleet: Catalog,
    followers: BTreeMap<ShardId, NodeId>,
    /// Each serves until its successor streams, so it is asked until the given time.
    previous_owners: FxHashMap<ShardId, Vec<(NodeId, Instant)>>,
    hedging: HedgePolicy,
}

impl ReadHedging {
    /// Returns the servers that may answer for `shard`, in order of preference. The first is asked at
    /// once, and the others after [`Self::get_hedge_delay`].
    pub fn list_servers(
        &mut self,
        now: Instant,
        catalog: &Catalog,
        shard: ShardId,
    ) -> SmallVec<[NodeId; 3]> {
        if catalog.get_version() > self.fleet.get_version() {
            self.update_fleet(now, catalog);
        }
        let owner = catalog.get_shard(shard).map(|spec| spec.owner);
        let previous_owners = (self.previous_owners.get(&shard).into_iter().flatten())
            .filter_map(|&(node, end_time)| (now < end_time).then_some(node));
        let mut servers = SmallVec::<[NodeId; 3]>::new();
        for node in
            (owner.into_iter().chain(self.followers.get(&shard).copied())).chain(previous_owners)
        {
            if !servers.contains(&node) {
                servers.push(node);
            }
        }
        servers.sort_by_key(|node| self.hedging.is_silent(now, node));
        servers
    }

    /// See [`HedgePolicy::get_hedge_delay`].
    pub fn get_hedge_delay(&self) -> Duration {
        self.hedging.get_hedge_delay()
    }

    /// See [`HedgePolicy::record_answer`].
    pub fn record_answer(
        &mut self,
        now: Instant,
        start_time: Instant,
        first: NodeId,
        winner: NodeId,
    ) {
        self.hedging.record_answer(now, start_time, first, winner);
    }

    fn update_fleet(&mut self, now: Instant, catalog: &Catalog) {
        if !catalog.has_same_fleet(&self.fleet) {
            self.followers = catalog.compute_followers();
            for previous in self.fleet.iter_shards() {
                if catalog.get_shard(previous.id) != Some(previous) {
                    let owners = self.previous_owners.entry(previous.id).or_default();
                    owners.retain(|&(node, end_time)| now < end_time && node != previous.owner);
                    owners.push((previous.owner, now + PREVIOUS_OWNER_DURATION));
                }
            }
        }
        self.fleet = catalog.clone();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Change;
    use crate::catalog::tests::{PAGE_SERVER, build_catalog};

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
        hedging.record_answer(get_time(5), get_time(4), PAGE_SERVER, PAGE_SERVER);
        hedging.record_answer(get_time(9), get_time(1), PAGE_SERVER, FOLLOWER);
        assert_eq!(list_servers(&mut hedging, 10), [PAGE_SERVER, FOLLOWER]);
        hedging.record_answer(get_time(20), get_time(10), PAGE_SERVER, FOLLOWER);
        assert_eq!(list_servers(&mut hedging, 1000), [FOLLOWER, PAGE_SERVER]);
        assert_eq!(list_servers(&mut hedging, 1020), [PAGE_SERVER, FOLLOWER]);
    }

    #[test]
    fn hedge_delay_follows_the_latency_within_its_limits() {
        let mut hedging = ReadHedging::default();
        for (latency, expected) in [(60_000, 10), (2, 6), (0, 2)] {
            for _ in 0..200 {
                hedging.record_answer(get_time(latency), Instant::ZERO, FOLLOWER, FOLLOWER);
            }
            assert_eq!(hedging.get_hedge_delay().as_millis(), expected);
        }
    }

    #[test]
    fn previous_owner_is_asked_during_the_overlap() {
        let (mut hedging, mut catalog) = (ReadHedging::default(), build_catalog(3, 3, 3, 0));
        hedging.list_servers(Instant::ZERO, &catalog, SHARD);
        let handover = Vec::from_iter(catalog.iter_owned_shards(PAGE_SERVER).map(|shard| {
            Change::AssignShard {
                shard,
                owner: FOLLOWER,
            }
        }));
        catalog.apply_changes(handover).unwrap();
        let mut is_asked = |millis| {
            hedging
                .list_servers(get_time(millis), &catalog, SHARD)
                .contains(&PAGE_SERVER)
        };
        assert!(is_asked(100) && is_asked(6000) && !is_asked(6100));
    }
}
