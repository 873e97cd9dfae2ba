mod full_nodes;
mod large_fleets;
mod member_failures;
mod replacement;

use std::collections::{BTreeMap, BTreeSet};

use walbroker_core::progress::Progress;
use walbroker_core::{Instant, Lsn, MembershipVersion, TimelineId};

use super::*;
use crate::testing::{PAGE_SERVER, build_catalog, register_log_node};

const RETAINED_BYTES: u64 = 1 << 20;
const DRAINED: NodeId = NodeId(0);
/// The only other node in the rack of [`DRAINED`].
const JOINING: NodeId = NodeId(3);

/// Six log nodes in three racks that answer probes from the catalog.
struct Fleet {
    now: Instant,
    catalog: Catalog,
    dead_nodes: BTreeSet<NodeId>,
    unverified_nodes: BTreeSet<NodeId>,
    /// Nodes that answer as verified at membership version 1.
    stale_nodes: BTreeSet<NodeId>,
    /// Replicas that stay unverified.
    stalled_copies: BTreeSet<Probe>,
    /// The flush and page-durable LSNs of timelines that do not retain [`RETAINED_BYTES`].
    log_sizes: BTreeMap<TimelineId, (Lsn, Lsn)>,
}

impl Fleet {
    fn new() -> Self {
        Self {
            now: Instant::ZERO,
            catalog: build_catalog(6, 3, 1, 200),
            dead_nodes: BTreeSet::new(),
            unverified_nodes: BTreeSet::new(),
            stale_nodes: BTreeSet::new(),
            stalled_copies: BTreeSet::new(),
            log_sizes: BTreeMap::new(),
        }
    }

    fn set_log_size(&mut self, timeline: TimelineId, byte_count: u64, checkpointed_bytes: u64) {
        (self.log_sizes).insert(timeline, (Lsn(byte_count), Lsn(checkpointed_bytes)));
    }

    fn start_drain(&mut self, limits: MoveLimits) -> Coordinator {
        let changes = plan_drain_start(&self.catalog, &[DRAINED]).unwrap();
        self.catalog.apply_changes(changes).unwrap();
        Coordinator::new(self.now, FleetGoal::Drain(vec![DRAINED]), limits)
    }

    fn answer_probe(&self, (node, timeline): Probe) -> ProbeAnswer {
        let Some(spec) = self
            .catalog
            .get_timeline(timeline)
            .filter(|spec| spec.membership.contains(node))
        else {
            return ProbeAnswer::Refused;
        };
        let version = if self.stale_nodes.contains(&node) {
            MembershipVersion(1)
        } else {
            spec.membership.version
        };
        let is_verified = !self.unverified_nodes.contains(&node)
            && !self.stalled_copies.contains(&(node, timeline));
        let (flush_lsn, page_durable_lsn) =
            (self.log_sizes.get(&timeline).copied()).unwrap_or((Lsn(RETAINED_BYTES), Lsn(0)));
        ProbeAnswer::State(
            version,
            Progress {
                flush_lsn,
                page_durable_lsn,
                is_verified,
                ..Progress::default()
            },
        )
    }

    fn run_rounds(
        &mut self,
        coordinator: &mut Coordinator,
        max_round_count: usize,
    ) -> FleetProgress {
        for _ in 0..max_round_count {
            let mut probes = coordinator.begin_round(self.now, &self.catalog);
            probes.retain(|(node, _)| !self.dead_nodes.contains(node));
            let answers = probes
                .into_iter()
                .map(|probe| (probe, self.answer_probe(probe)));
            let changes = coordinator
                .finish_round(self.now, &self.catalog, answers)
                .unwrap();
            self.catalog
                .apply_changes(self.catalog.select_valid_changes(&changes))
                .unwrap();
            self.now = self.now + ROUND_INTERVAL;
            if coordinator.get_progress().status != FleetStatus::Running {
                break;
            }
        }
        coordinator.get_progress().clone()
    }

    fn count_active_moves(&self) -> usize {
        self.catalog
            .iter_timelines()
            .filter(|spec| spec.membership.replacement.is_some())
            .count()
    }
}

fn limit_concurrency(move_count: usize) -> MoveLimits {
    MoveLimits {
        max_concurrent_moves: move_count.try_into().unwrap(),
        ..MoveLimits::default()
    }
}

#[test]
fn drain_of_a_dead_node_resumes_after_a_crash_in_any_round() {
    for round_count in 0..12 {
        let mut fleet = Fleet::new();
        fleet.dead_nodes.insert(DRAINED);
        let mut crashed = fleet.start_drain(limit_concurrency(20));
        fleet.run_rounds(&mut crashed, round_count);
        assert!(fleet.count_active_moves() <= 20);
        let mut successor = fleet.start_drain(limit_concurrency(20));
        assert_eq!(
            fleet.run_rounds(&mut successor, 100).status,
            FleetStatus::Complete
        );
        assert_eq!(
            (
                fleet.catalog.get_replica_count(DRAINED),
                fleet.count_active_moves()
            ),
            (0, 0)
        );
    }
}

#[test]
fn byte_rate_paces_moves_without_counting_as_a_stall() {
    let mut fleet = Fleet::new();
    let mut coordinator = fleet.start_drain(MoveLimits {
        max_bytes_per_second: (RETAINED_BYTES / 4).try_into().unwrap(),
        stall_timeout: Duration::from_secs(2),
        ..MoveLimits::default()
    });
    let progress = fleet.run_rounds(&mut coordinator, 10_000);
    assert_eq!(
        (progress.status, progress.moved_bytes),
        (FleetStatus::Complete, 100 * RETAINED_BYTES)
    );
    assert!((395..405).contains(&(fleet.now - Instant::ZERO).as_secs()));
}

#[test]
fn move_aborts_unless_the_joining_node_is_verified_at_its_version() {
    let selectors: [fn(&mut Fleet) -> &mut BTreeSet<NodeId>; 3] = [
        |fleet| &mut fleet.dead_nodes,
        |fleet| &mut fleet.unverified_nodes,
        |fleet| &mut fleet.stale_nodes,
    ];
    for select_nodes in selectors {
        let mut fleet = Fleet::new();
        let mut coordinator = fleet.start_drain(MoveLimits::default());
        fleet.run_rounds(&mut coordinator, 2);
        assert!(fleet.count_active_moves() > 0);
        select_nodes(&mut fleet).insert(JOINING);
        let progress = fleet.run_rounds(&mut coordinator, 10_000);
        assert_eq!(
            (
                progress.status,
                progress.finished_move_count,
                progress.waiting_move_count
            ),
            (FleetStatus::Stalled, 0, 100)
        );
        assert_eq!(fleet.count_active_moves(), 0);
    }
}

#[test]
fn no_move_begins_beside_an_unverified_member() {
    let mut fleet = Fleet::new();
    fleet.unverified_nodes.insert(NodeId(1));
    let mut coordinator = fleet.start_drain(MoveLimits::default());
    assert_eq!(
        fleet.run_rounds(&mut coordinator, 50).status,
        FleetStatus::Running
    );
    for spec in fleet
        .catalog
        .iter_timelines()
        .filter(|spec| spec.membership.contains(NodeId(1)))
    {
        assert_eq!(spec.membership.version, MembershipVersion(1));
    }
    fleet.unverified_nodes.clear();
    assert_eq!(
        fleet.run_rounds(&mut coordinator, 50).status,
        FleetStatus::Complete
    );
}

#[test]
fn rebalance_waits_for_an_unreachable_new_node() {
    let mut fleet = Fleet::new();
    fleet
        .catalog
        .apply_changes([register_log_node(6, 0)])
        .unwrap();
    fleet.dead_nodes.insert(NodeId(6));
    let mut coordinator = Coordinator::new(fleet.now, FleetGoal::Rebalance, MoveLimits::default());
    let progress = fleet.run_rounds(&mut coordinator, 50);
    assert_eq!(
        (progress.status, progress.unreachable_nodes),
        (FleetStatus::Running, vec![NodeId(6)])
    );
    fleet.dead_nodes.clear();
    assert_eq!(
        fleet.run_rounds(&mut coordinator, 50).status,
        FleetStatus::Complete
    );
    assert_eq!(fleet.catalog.get_replica_count(NodeId(6)), 66);
}

#[test]
fn drain_without_a_successor_is_refused() {
    let catalog = Fleet::new().catalog;
    assert_eq!(
        plan_drain_start(&catalog, &[DRAINED, JOINING]),
        Err(CatalogError::TooFewRacks { rack_count: 2 })
    );
    assert_eq!(
        plan_drain_start(&catalog, &[PAGE_SERVER]),
        Err(CatalogError::NoPageServer)
    );
    assert_eq!(
        plan_drain_start(&catalog, &[NodeId(77)]),
        Err(CatalogError::UnknownNode(NodeId(77)))
    );
}

#[test]
fn drain_of_a_node_without_replicas_must_leave_three_racks() {
    assert_eq!(
        plan_drain_start(&build_catalog(3, 3, 1, 0), &[NodeId(0)]),
        Err(CatalogError::TooFewRacks { rack_count: 2 })
    );
    assert!(plan_drain_start(&build_catalog(4, 3, 1, 0), &[NodeId(0)]).is_ok());
}

#[test]
fn unfinished_change_names_the_goal_that_completes_it() {
    let mut fleet = Fleet::new();
    assert_eq!(find_unfinished_change(&fleet.catalog), None);
    let mut interrupted = fleet.start_drain(MoveLimits {
        max_concurrent_moves: NonZeroUsize::new(5).unwrap(),
        ..MoveLimits::default()
    });
    let mut expected = UnfinishedChange {
        goal: FleetGoal::Drain(vec![DRAINED]),
        active_move_count: 0,
    };
    assert_eq!(find_unfinished_change(&fleet.catalog).unwrap(), expected);
    fleet.run_rounds(&mut interrupted, 2);
    expected.active_move_count = 5;
    assert_eq!(find_unfinished_change(&fleet.catalog).unwrap(), expected);

    let (node, state) = (DRAINED, NodeState::Active);
    let activation = vec![Change::SetNodeState { node, state }];
    fleet.catalog.apply_changes(activation).unwrap();
    expected.goal = FleetGoal::Rebalance;
    assert_eq!(find_unfinished_change(&fleet.catalog).unwrap(), expected);
    let mut resumed = Coordinator::new(fleet.now, expected.goal, MoveLimits::default());
    fleet.run_rounds(&mut resumed, 100);
    assert_eq!(find_unfinished_change(&fleet.catalog), None);
}
