use walbroker_catalog::{Change, FollowerChange, NodeRegistration, NodeState, TimelineRequest};

use super::*;
use crate::handover::may_claim_shard;

const LOG_NODES: [u32; 3] = [1001, 1002, 1003];

/// Page servers `0..count`, which all read the catalog.
struct Fleet {
    catalog: Catalog,
    monitors: Vec<PeerMonitor>,
    move_count: usize,
    /// The servers whose writes to the store fail.
    unwritable_servers: Vec<usize>,
    /// The servers whose claims fail while their store probes pass.
    claim_failure_servers: Vec<usize>,
    /// Whether the store fails every server's uploads of runs.
    has_run_failure: bool,
    probe_nonces: BTreeMap<NodeId, u64>,
    urgent_shards: BTreeSet<ShardId>,
    /// The servers that have no source for a timeline of shard 0.
    unsourced_servers: Vec<NodeId>,
    /// The servers that answer probes, but can open no connection to a node.
    inbound_only_servers: Vec<usize>,
}

impl Fleet {
    fn plan_exit(&self, index: usize, exit_timeout: Duration) -> Vec<Change> {
        let mut monitor = self.monitors[index].clone();
        monitor.round.own_reply.exit_timeout = Some(exit_timeout);
        monitor.plan_exit(&self.catalog)
    }

    fn new(count: u32) -> Self {
        let mut fleet = Self {
            catalog: Catalog::new(1.into()),
            monitors: Vec::new(),
            move_count: 0,
            unwritable_servers: Vec::new(),
            claim_failure_servers: Vec::new(),
            has_run_failure: false,
            probe_nonces: BTreeMap::new(),
            urgent_shards: BTreeSet::new(),
            unsourced_servers: Vec::new(),
            inbound_only_servers: Vec::new(),
        };
        for id in (0..count).chain(LOG_NODES) {
            fleet.add_node(id);
        }
        fleet.run_rounds(3, |_, _| true);
        fleet
    }

    fn add_node(&mut self, id: u32) {
        let mut role = NodeRole::LogNode;
        if !LOG_NODES.contains(&id) {
            role = NodeRole::PageServer;
            self.monitors.push(PeerMonitor::new(NodeId(id)));
        }
        let registration = NodeRegistration {
            id: NodeId(id),
            role,
            rack: format!("rack-{id}"),
            address: format!("node-{id}:1"),
        };
        self.catalog
            .apply_changes([Change::RegisterNode(registration)])
            .unwrap();
    }

    fn create_timelines(&mut self, count: u128) {
        let requests: Vec<_> = (0..count)
            .map(|id| TimelineRequest::new(id.into()))
            .collect();
        let specs = self.catalog.place_timelines(&requests).unwrap();
        self.catalog
            .apply_changes(specs.into_iter().map(Change::CreateTimeline))
            .unwrap();
    }

    fn run_rounds(&mut self, round_count: u32, is_linked: impl Fn(u32, u32) -> bool) {
        for index in (0..self.monitors.len())
            .cycle()
            .take(round_count as usize * self.monitors.len())
        {
            let is_writable = !self.unwritable_servers.contains(&index);
            let store_probe = self.probe_store(index, is_writable);
            let is_reachable = |other| {
                other != index as u32
                    && !self.inbound_only_servers.contains(&index)
                    && is_linked(index as u32, other)
                    && is_linked(other, index as u32)
            };
            let peers = self.monitors[index].list_peers(&self.catalog);
            let shards = self.catalog.compute_shard_servers();
            // Loading takes no time here.
            let build_reply = |node| ProbeReply {
                lags: shards
                    .iter()
                    .filter(|(_, servers)| servers.contains(node))
                    .map(|(&shard, _)| {
                        let lacks_source =
                            shard == ShardId(0) && self.unsourced_servers.contains(&node);
                        (shard, MAX_TIMELINE_LAG * u32::from(lacks_source))
                    })
                    .collect(),
                accepts_shards: true,
                ..ProbeReply::default()
            };
            let replies = self
                .monitors
                .iter()
                .filter(|peer| peers.contains(&peer.node) && is_reachable(peer.node.0))
                .map(|peer| {
                    let reachable_peers = peer.round.replies.keys().copied().collect();
                    (
                        peer.node,
                        ProbeReply {
                            accepts_shards: !peer.is_isolated() && !peer.has_store_failure(),
                            has_store_failure: peer.has_store_failure(),
                            reachable_peers,
                            ..build_reply(peer.node)
                        },
                    )
                });
            let log_nodes = self.monitors[index].list_log_nodes(&self.catalog);
            let round = ProbeRound {
                replies: replies.collect(),
                reachable_log_node_count: log_nodes
                    .iter()
                    .filter(|node| is_reachable(node.id.0))
                    .count(),
                own_reply: build_reply(NodeId(index as u32)),
                lacks_sources: !LOG_NODES.into_iter().any(is_reachable)
                    && self.get_shard_counts()[index] > 0,
                has_store_error: !is_writable && self.get_shard_counts()[index] > 0,
                writes: WriteStatus {
                    is_failing: self.claim_failure_servers.contains(&index)
                        && self.get_shard_counts()[index] > 0,
                    ..WriteStatus::default()
                },
                store_probe,
                urgent_shards: self.urgent_shards.clone(),
            };
            self.monitors[index].handle_round(&self.catalog, round);
            if is_writable {
                let changes = self.monitors[index].plan_moves(&self.catalog);
                self.move_count += changes
                    .iter()
                    .filter(|change| matches!(change, Change::AssignShard { .. }))
                    .count();
                if !changes.is_empty() {
                    self.catalog.apply_changes(changes).unwrap();
                }
            }
        }
    }

    fn probe_store(&mut self, index: usize, is_writable: bool) -> Option<StoreProbe> {
        let monitor = &self.monitors[index];
        let peers = monitor.plan_store_probe()?;
        *self.probe_nonces.entry(monitor.node).or_default() += u64::from(is_writable);
        let mut peer_nonces = self.probe_nonces.clone();
        peer_nonces.retain(|peer, _| peers.contains(peer));
        Some(StoreProbe {
            is_writable,
            has_written_run: is_writable
                && monitor.plan_run_probe().is_some()
                && !self.has_run_failure,
            peer_nonces,
        })
    }

    fn get_shard_counts(&self) -> Vec<usize> {
        self.monitors
            .iter()
            .map(|monitor| self.catalog.iter_owned_shards(monitor.node).count())
            .collect()
    }
}

#[test]
fn isolated_server_loses_its_shards_to_their_followers_and_gets_the_same_ones_back() {
    let mut fleet = Fleet::new(5);
    fleet.run_rounds(FAILURE_ROUND_COUNT - 1, |node, _| node != 0);
    assert_eq!(fleet.move_count, 0);
    fleet.run_rounds(1, |node, _| node != 0);
    assert_eq!(fleet.get_shard_counts(), [0, 24, 16, 16, 24]);
    fleet.run_rounds(EVICTION_ROUND_COUNT - FAILURE_ROUND_COUNT, |node, _| {
        node != 0
    });
    assert_eq!(fleet.move_count, 16);
    fleet.run_rounds(5, |node, _| node != 0);
    assert_eq!(fleet.get_shard_counts(), [0, 20, 20, 20, 20]);
    assert_eq!(fleet.move_count, 24);
    fleet.run_rounds(3 * CONTESTED_ROUND_COUNT, |node, _| node != 0);
    fleet.run_rounds(5, |_, _| true);
    assert_eq!(fleet.move_count, 40);
    assert!(
        fleet
            .catalog
            .iter_shards()
            .all(|shard| shard.owner == shard.first_owner)
    );
}

#[test]
fn probe_count_is_independent_of_the_fleet_size_and_a_long_run_of_failures_is_covered() {
    for server_count in [50, 150] {
        let mut fleet = Fleet::new(server_count);
        fleet.create_timelines(160 * u128::from(server_count));
        for monitor in &mut fleet.monitors {
            assert_eq!(monitor.list_peers(&fleet.catalog).len(), 6);
        }
        fleet.run_rounds(2 * FAILURE_ROUND_COUNT, |node, _| node >= 20);
        assert_eq!(fleet.get_shard_counts()[..20], [0; 20]);
        fleet.run_rounds(20, |_, _| true);
        assert_eq!(fleet.get_shard_counts(), vec![16; server_count as usize]);
    }
}

#[test]
fn only_survivor_takes_over_if_it_reaches_the_log_nodes() {
    let mut fleet = Fleet::new(3);
    fleet.run_rounds(20, |_, _| false);
    assert_eq!(fleet.move_count, 0);
    fleet.run_rounds(FAILURE_ROUND_COUNT, |node, _| node >= 2);
    assert_eq!(fleet.get_shard_counts(), [0, 0, 48]);
}

#[test]
fn server_that_reaches_no_log_node_hands_over_its_shards_unless_all_servers_are_cut_off() {
    let mut fleet = Fleet::new(3);
    fleet.run_rounds(20, |_, other| !LOG_NODES.contains(&other));
    fleet.run_rounds(5, |_, _| true);
    assert_eq!(fleet.move_count, 0);
    fleet.run_rounds(30, |node, other| node != 0 || !LOG_NODES.contains(&other));
    assert_eq!(
        (fleet.get_shard_counts(), fleet.move_count),
        (vec![0, 24, 24], 16)
    );
    fleet.run_rounds(5, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [16; 3]);
}

#[test]
fn server_that_answers_but_reaches_no_node_is_replaced_in_all_shards_until_it_recovers() {
    for server_count in [2, 3, 10] {
        let mut fleet = Fleet::new(server_count);
        fleet.inbound_only_servers = vec![0];
        fleet.run_rounds(15, |_, _| true);
        let mut shards = fleet.catalog.compute_shard_servers().into_values();
        assert!(
            shards.all(|servers| servers.owner != NodeId(0) && servers.follower != Some(NodeId(0)))
        );
        let move_count = fleet.move_count;
        fleet.run_rounds(3 * CONTESTED_ROUND_COUNT, |_, _| true);
        assert_eq!(fleet.move_count, move_count);
        fleet.inbound_only_servers.clear();
        fleet.run_rounds(10, |_, _| true);
        assert_eq!(fleet.get_shard_counts(), vec![16; server_count as usize]);
    }
}

#[test]
fn server_that_reaches_no_peer_keeps_its_shards_through_an_outage_of_the_log_nodes() {
    for server_count in [2, 3] {
        let mut fleet = Fleet::new(server_count);
        fleet.inbound_only_servers = vec![0];
        fleet.run_rounds(100, |_, other| !LOG_NODES.contains(&other));
        fleet.run_rounds(3, |_, _| true);
        fleet.inbound_only_servers.clear();
        fleet.run_rounds(20, |_, _| true);
        assert_eq!(fleet.move_count, 0);
    }
}

#[test]
fn server_that_a_third_one_reaches_keeps_its_shards() {
    let mut fleet = Fleet::new(3);
    fleet.run_rounds(100, |node, other| (node, other) != (0, 1));
    assert_eq!(fleet.move_count, 0);
}

#[test]
fn servers_cut_off_only_from_each_other_do_not_retake_shards_at_once() {
    let mut fleet = Fleet::new(2);
    fleet.run_rounds(CONTESTED_ROUND_COUNT, |node, other| (node, other) != (0, 1));
    assert_eq!(fleet.move_count, 16);
}

#[test]
fn shards_stay_with_a_silent_peer_until_it_stops_writing_to_the_store() {
    for server_count in [2, 3] {
        let mut fleet = Fleet::new(server_count);
        let is_linked = |node, other| node != 1 || LOG_NODES.contains(&other);
        fleet.run_rounds(FAILURE_ROUND_COUNT + 1, is_linked);
        let shard_counts = fleet.get_shard_counts();
        assert_eq!((shard_counts[1], fleet.move_count), (0, 16));
        fleet.run_rounds(5 * CONTESTED_ROUND_COUNT, is_linked);
        assert_eq!(fleet.move_count, 16);

        fleet.unwritable_servers = vec![0, 2];
        fleet.run_rounds(CONTESTED_ROUND_COUNT + STORE_PROBE_ROUND_COUNT, is_linked);
        assert_eq!(fleet.get_shard_counts()[1], 16 * server_count as usize);
    }
}

#[test]
fn server_that_cannot_write_loses_its_shards_until_it_can() {
    let mut fleet = Fleet::new(3);
    fleet.unwritable_servers = vec![0];
    fleet.run_rounds(store_probes::TAKEOVER_WRITE_COUNT + 4, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [0, 24, 24]);
    fleet.run_rounds(100, |_, _| true);
    assert_eq!(fleet.move_count, 16);
    fleet.unwritable_servers.clear();
    fleet.run_rounds(3, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [16; 3]);
    assert!((fleet.monitors.iter()).all(|monitor| monitor.plan_store_probe().is_none()));
}

#[test]
fn failing_probe_key_is_no_store_failure_while_checkpoints_succeed() {
    for has_recent_success in [false, true] {
        let mut fleet = Fleet::new(2);
        let mut round = fleet.monitors[0].round.clone();
        round.store_probe = Some(StoreProbe::default());
        round.writes.has_recent_success = has_recent_success;
        (0..5).for_each(|_| fleet.monitors[0].handle_round(&fleet.catalog, round.clone()));
        assert_eq!(fleet.monitors[0].has_store_failure(), !has_recent_success);
    }
}

#[test]
fn server_that_cannot_claim_takes_its_shards_back_with_exponential_backoff() {
    let mut fleet = Fleet::new(3);
    fleet.claim_failure_servers = vec![0];
    fleet.run_rounds(60, |_, _| true);
    assert_eq!(fleet.move_count, 16);
    // The delays of 60, 120 and 240 s end, and each return is followed by a loss.
    fleet.run_rounds(540, |_, _| true);
    assert_eq!(fleet.move_count, 7 * 16);
    fleet.claim_failure_servers.clear();
    fleet.run_rounds(480, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [16; 3]);
}

#[test]
fn return_backoff_delays_no_failover() {
    let mut fleet = Fleet::new(2);
    fleet.claim_failure_servers = vec![0];
    fleet.run_rounds(20, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [0, 32]);
    fleet.claim_failure_servers.clear();
    fleet.run_rounds(FAILURE_ROUND_COUNT + 1, |node, _| node != 1);
    assert_eq!(fleet.get_shard_counts(), [32, 0]);
}

#[test]
fn server_that_cannot_write_keeps_its_shards_until_a_peer_has_loaded_them() {
    let mut fleet = Fleet::new(2);
    let catalog = fleet.catalog.clone();
    fleet.unwritable_servers = vec![0];
    assert!((0..100).any(|_| {
        fleet.run_rounds(1, |_, _| true);
        fleet.move_count > 0
    }));
    let monitor = &mut fleet.monitors[1];
    assert!(!monitor.plan_moves(&catalog).is_empty());
    monitor.round.own_reply.lags.clear();
    assert_eq!(monitor.plan_moves(&catalog), []);
}

#[test]
fn store_outage_moves_no_shard_although_servers_notice_its_end_at_different_times() {
    let mut fleet = Fleet::new(3);
    for (unwritable_servers, round_count) in [(vec![0, 1, 2], 100), (vec![0], 7), (vec![], 20)] {
        fleet.unwritable_servers = unwritable_servers;
        fleet.run_rounds(round_count, |_, _| true);
    }
    assert_eq!(fleet.move_count, 0);
}

#[test]
fn shared_checkpoint_failure_moves_no_shard_although_probes_pass_and_it_ends_at_different_times() {
    for server_count in [2, 3] {
        let mut fleet = Fleet::new(server_count);
        let all_servers = Vec::from_iter(0..server_count as usize);
        for (servers, round_count) in [(all_servers, 100), (vec![0], 7), (vec![], 20)] {
            fleet.claim_failure_servers = servers;
            fleet.run_rounds(round_count, |_, _| true);
        }
        assert_eq!(fleet.move_count, 0, "server_count {server_count}");
    }
}

#[test]
fn server_whose_checkpoints_keep_failing_after_a_shared_failure_loses_its_shards() {
    let mut fleet = Fleet::new(2);
    fleet.claim_failure_servers = vec![0, 1];
    fleet.run_rounds(100, |_, _| true);
    fleet.claim_failure_servers = vec![0];
    fleet.run_rounds(store_probes::TAKEOVER_WRITE_COUNT + 4, |_, _| true);
    assert_eq!(fleet.get_shard_counts(), [0, 32]);
}

/// The second server has nothing to checkpoint, so the failure does not reach it.
#[test]
fn idle_server_evicts_no_peer_while_all_run_uploads_fail() {
    for (remaining_round_count, expected_counts) in [(7, [16, 16]), (14, [0, 32])] {
        let mut fleet = Fleet::new(2);
        (fleet.claim_failure_servers, fleet.has_run_failure) = (vec![0], true);
        fleet.run_rounds(100, |_, _| true);
        assert_eq!(fleet.move_count, 0);
        // The peer's failure outlasts the shared one.
        fleet.has_run_failure = false;
        fleet.run_rounds(remaining_round_count, |_, _| true);
        assert_eq!(fleet.get_shard_counts(), expected_counts);
    }
}

#[test]
fn exit_needs_another_server_that_has_caught_up_and_may_not_exit() {
    let mut fleet = Fleet::new(4);
    let plan_exit = |fleet: &Fleet, index| fleet.plan_exit(index, EXIT_PERMIT_TIMEOUT);
    let lags = &mut fleet.monitors[0]
        .round
        .replies
        .get_mut(&NodeId(1))
        .unwrap()
        .lags;
    lags.insert(ShardId(0), 1);
    assert_eq!(plan_exit(&fleet, 0), []);
    fleet.monitors[0].round.own_reply.lags.insert(ShardId(0), 1);
    fleet.catalog.apply_changes(plan_exit(&fleet, 0)).unwrap();
    assert_eq!(fleet.get_shard_counts(), [0, 24, 16, 24]);
    assert_eq!(
        [1, 2, 3].map(|index| plan_exit(&fleet, index).is_empty()),
        [true, false, true]
    );
}

#[test]
fn exit_tolerates_lag_only_near_a_timeout_and_never_an_unloaded_shard() {
    for (own_seconds, peer_seconds, lag, is_permit_expected) in [
        (6, None, Some(1), false),
        (4, None, Some(1), true),
        (4, None, Some(4096), false),
        (1, None, Some(4096), true),
        (0, None, None, false),
        (20, Some(20), Some(1), false),
        (15, Some(15), Some(4096), true),
        // The peer would reach its timeout while this server restarts.
        (22, Some(5), Some(0), false),
        (6, Some(5), Some(0), true),
    ] {
        let mut fleet = Fleet::new(4);
        let mut round = fleet.monitors[0].round.clone();
        let reply = round.replies.get_mut(&NodeId(1)).unwrap();
        reply.exit_timeout = peer_seconds.map(Duration::from_secs);
        reply.lags.remove(&ShardId(0));
        reply.lags.extend(lag.map(|lag| (ShardId(0), lag)));
        for _ in 0..3 {
            fleet.monitors[0].handle_round(&fleet.catalog, round.clone());
        }
        let changes = fleet.plan_exit(0, Duration::from_secs(own_seconds));
        assert_eq!(
            !changes.is_empty(),
            is_permit_expected,
            "own_seconds {own_seconds}, peer_seconds {peer_seconds:?}, lag {lag:?}"
        );
    }
}

#[test]
fn follower_that_is_short_of_memory_takes_that_shard_early() {
    let mut fleet = Fleet::new(2);
    fleet.urgent_shards.insert(ShardId(0));
    let is_linked = |node, _| node != 0;
    // Without a third server, the first round does not count, because it has probed no log node.
    fleet.run_rounds(URGENT_ROUND_COUNT, is_linked);
    assert_eq!(fleet.get_shard_counts(), [16, 16]);
    fleet.run_rounds(1, is_linked);
    assert_eq!(fleet.get_shard_counts(), [15, 17]);
}

#[test]
fn shard_does_not_return_to_a_lagging_server_while_its_owner_is_paused() {
    for (lag, owner_lag, is_return_expected) in [
        (PAUSED_LAG, PAUSED_LAG, false),
        (100, PAUSED_LAG, false),
        (PAUSED_LAG, 4096, false),
        (0, PAUSED_LAG, true),
        (4096, 4096, true),
    ] {
        let (mut fleet, shard, node) = (Fleet::new(2), ShardId(16), NodeId(0));
        let succession = Change::ChangeFollowers(FollowerChange::SetSuccessor { shard, node });
        fleet.catalog.apply_changes([succession]).unwrap();
        let round = &mut fleet.monitors[0].round;
        round.own_reply.lags.insert(shard, lag);
        let owner_reply = round.replies.get_mut(&NodeId(1)).unwrap();
        owner_reply.lags.insert(shard, owner_lag);
        let changes = fleet.monitors[0].plan_moves(&fleet.catalog);
        assert_eq!(
            changes.contains(&Change::AssignShard { shard, owner: node }),
            is_return_expected,
            "lag {lag}, owner_lag {owner_lag}"
        );
    }
}

#[test]
fn claim_needs_the_assignment_the_generation_and_a_current_catalog() {
    let catalog = Fleet::new(2).catalog;
    let version = catalog.get_version();
    let may_claim = |node, generation, version| {
        may_claim_shard(
            &catalog,
            ShardId(0),
            NodeId(node),
            Generation(generation),
            version,
        )
    };
    assert!(may_claim(0, 0, version));
    assert!(!may_claim(1, 0, version));
    assert!(!may_claim(0, 1, version));
    assert!(!may_claim(0, 0, version.next()));
}

#[test]
fn draining_server_hands_over_its_shards_and_takes_none_back() {
    let mut fleet = Fleet::new(3);
    let change = Change::SetNodeState {
        node: NodeId(1),
        state: NodeState::Draining,
    };
    fleet.catalog.apply_changes([change]).unwrap();
    fleet.run_rounds(10, |_, _| true);
    assert_eq!(
        (fleet.get_shard_counts(), fleet.move_count),
        (vec![24, 0, 24], 16)
    );
}

#[test]
fn false_suspicions_make_no_server_load_a_shard() {
    let mut fleet = Fleet::new(10);
    let list_servers = |fleet: &Fleet| {
        let shards = fleet.catalog.compute_shard_servers().into_values();
        Vec::from_iter(shards.map(|servers| BTreeSet::from_iter(servers.iter_nodes())))
    };
    let expected = list_servers(&fleet);
    for stalled in (0..10).chain(0..10) {
        for round in 0..FAILURE_ROUND_COUNT + 6 {
            fleet.run_rounds(1, |node, _| {
                node != stalled || round >= FAILURE_ROUND_COUNT + 3
            });
            assert_eq!(list_servers(&fleet), expected);
        }
    }
    assert_eq!(
        (fleet.get_shard_counts(), fleet.move_count),
        (vec![16; 10], 20 * 2 * 16)
    );
}

#[test]
fn new_server_takes_its_share_of_existing_timelines_and_the_moves_end() {
    for (server_count, timeline_count) in [(1, 200), (3, 1000), (20, 20_000)] {
        let mut fleet = Fleet::new(server_count);
        fleet.create_timelines(timeline_count);
        fleet.run_rounds(3, |_, _| true);
        assert_eq!(fleet.move_count, 0);
        fleet.add_node(server_count);
        fleet.run_rounds(5, |_, _| true);
        let mean = timeline_count as f64 / f64::from(server_count + 1);
        for node in (0..=server_count).map(NodeId) {
            let share = fleet.catalog.get_owned_timeline_count(node) as f64 / mean;
            assert!(
                (0.9..1.1).contains(&share),
                "{node} has {share} of the mean"
            );
        }
        let move_count = fleet.move_count;
        fleet.run_rounds(10, |_, _| true);
        assert_eq!(fleet.move_count, move_count);
    }
}

#[test]
fn server_that_crashes_right_after_taking_its_shards_back_loses_them_in_the_usual_time() {
    let mut fleet = Fleet::new(3);
    fleet.run_rounds(FAILURE_ROUND_COUNT + 1, |node, _| node != 2);
    assert_eq!(fleet.get_shard_counts()[2], 0);
    // It acts last in a round, so no peer probes it after the move.
    while fleet.get_shard_counts()[2] == 0 {
        fleet.run_rounds(1, |_, _| true);
    }
    fleet.run_rounds(FAILURE_ROUND_COUNT + 1, |node, _| node != 2);
    assert_eq!(fleet.get_shard_counts()[2], 0);
}

#[test]
fn owner_without_a_source_loses_only_that_shard_and_only_to_a_server_with_one() {
    let mut fleet = Fleet::new(3);
    for (unsourced_servers, expected_move_count) in [(&[0, 1, 2][..], 0), (&[0], 1), (&[], 2)] {
        fleet.unsourced_servers = unsourced_servers.iter().copied().map(NodeId).collect();
        fleet.run_rounds(5 * UNSOURCED_ROUND_COUNT, |_, _| true);
        assert_eq!(fleet.move_count, expected_move_count);
    }
    assert_eq!(fleet.get_shard_counts(), [16; 3]);
}

/// The plans of such servers cannot commit while they are cut off, but would when the rack returns.
#[test]
fn servers_in_a_rack_that_is_cut_off_plan_no_move() {
    let racks: [fn(u32) -> u32; 2] = [|id| id % 3, |id| id % 45 / 15];
    for get_rack in racks {
        let mut catalog = Catalog::new(1.into());
        let registrations = (0..135).map(|id| NodeRegistration {
            id: NodeId(id),
            role: [NodeRole::PageServer, NodeRole::LogNode][usize::from(id >= 45)],
            rack: format!("rack-{}", get_rack(id)),
            address: format!("node-{id}:1"),
        });
        (catalog.apply_changes(registrations.map(Change::RegisterNode))).unwrap();
        for node in 0..45 {
            // Rack 0 is cut off from the other two.
            let is_reachable = |other: &NodeId| (get_rack(other.0) == 0) == (get_rack(node) == 0);
            let mut monitor = PeerMonitor::new(NodeId(node));
            for round_count in 1..=EVICTION_ROUND_COUNT {
                let reply = ProbeReply {
                    accepts_shards: true,
                    ..ProbeReply::default()
                };
                let peers = monitor.list_peers(&catalog).into_iter();
                let log_nodes = monitor.list_log_nodes(&catalog).into_iter();
                let round = ProbeRound {
                    replies: (peers.filter(is_reachable).map(|peer| (peer, reply.clone())))
                        .collect(),
                    reachable_log_node_count: log_nodes.filter(|it| is_reachable(&it.id)).count(),
                    own_reply: reply,
                    ..ProbeRound::default()
                };
                monitor.handle_round(&catalog, round);
                let context = format!("server {node} after {round_count} rounds");
                if get_rack(node) == 0 {
                    assert_eq!(monitor.plan_moves(&catalog), [], "{context}");
                } else if round_count > 1 {
                    assert!(monitor.connected_round_count > 0, "{context}");
                }
            }
        }
    }
}
