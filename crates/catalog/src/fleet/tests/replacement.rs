use walbroker_core::Generation;
use walbroker_core::progress::NodeLoad;

use super::full_nodes::LARGE_BYTES;
use super::*;
use crate::AdmissionChange;

const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(8);

/// The fleet after [`DRAINED`] has died, with a replacer on each log node.
struct DegradedFleet {
    fleet: Fleet,
    replacers: Vec<Replacer>,
    load: NodeLoad,
    /// Replaces `load` for these nodes.
    node_loads: BTreeMap<NodeId, NodeLoad>,
    begun_counts: [usize; 6],
}

impl DegradedFleet {
    fn new(max_bytes_per_second: u64) -> Self {
        let mut settings = ReplacementSettings {
            timeout: REPLACEMENT_TIMEOUT,
            limits: MoveLimits::default(),
        };
        settings.limits.max_bytes_per_second = max_bytes_per_second.try_into().unwrap();
        let mut outage = Self {
            fleet: Fleet::new(),
            replacers: (0..6)
                .map(|id| Replacer::new(NodeId(id), settings))
                .collect(),
            load: NodeLoad {
                disk_budget_bytes: 1 << 40,
                ..NodeLoad::default()
            },
            node_loads: BTreeMap::new(),
            begun_counts: [0; 6],
        };
        outage.kill_node(DRAINED);
        outage
    }

    fn change_admission(&mut self, node: NodeId, build: fn(Generation) -> AdmissionChange) {
        let catalog = &mut self.fleet.catalog;
        let change = build(catalog.get_quorum_generation(node));
        (catalog.apply_changes([Change::ChangeAdmission { node, change }])).unwrap();
    }

    fn kill_node(&mut self, node: NodeId) {
        self.fleet.dead_nodes.insert(node);
        self.change_admission(node, |generation| AdmissionChange::Exclude {
            generation,
            unix_seconds: 1,
        });
    }

    fn run_seconds(&mut self, seconds: u64) {
        let fleet = &mut self.fleet;
        let end_time = fleet.now + Duration::from_secs(seconds);
        while fleet.now < end_time {
            for (index, replacer) in self.replacers.iter_mut().enumerate() {
                if fleet.dead_nodes.contains(&NodeId(index as u32)) {
                    continue;
                }
                let mut probes = replacer.begin_round(fleet.now, &fleet.catalog);
                probes.retain(|(node, _)| !fleet.dead_nodes.contains(node));
                let get_load = |node| *self.node_loads.get(node).unwrap_or(&self.load);
                let loads = probes
                    .iter()
                    .map(|(node, _)| (*node, get_load(node)))
                    .collect();
                let answers = probes.iter().map(|&it| (it, fleet.answer_probe(it)));
                let changes = replacer.finish_round(fleet.now, &fleet.catalog, answers, &loads);
                let changes = fleet.catalog.select_valid_changes(&changes);
                let is_begin = |change: &&Change| matches!(change, Change::BeginMove { .. });
                self.begun_counts[index] += changes.iter().filter(is_begin).count();
                fleet.catalog.apply_changes(changes).unwrap();
            }
            fleet.now = fleet.now + ROUND_INTERVAL;
        }
    }

    fn list_dead_replicas(&self) -> Vec<TimelineId> {
        (self.fleet.catalog.iter_timelines())
            .filter(|spec| spec.membership.contains(DRAINED))
            .map(|spec| spec.id)
            .collect()
    }

    fn get_begun_count(&self) -> usize {
        self.begun_counts.iter().sum()
    }

    fn get_blocker(&self) -> Option<ReplacementBlocker> {
        (self.replacers.iter()).find_map(|replacer| replacer.get_status().blocker)
    }

    fn assert_completion(&mut self) {
        self.run_seconds(60);
        let catalog = &self.fleet.catalog;
        assert_eq!(catalog.get_replica_count(DRAINED), 0);
        assert_eq!(catalog.get_node(DRAINED).unwrap().state, NodeState::Active);
        assert_eq!(
            (self.fleet.count_active_moves(), self.get_blocker()),
            (0, None)
        );
    }
}

#[test]
fn one_node_at_a_time_replaces_within_the_byte_rate() {
    let mut outage = DegradedFleet::new(5 * RETAINED_BYTES);
    outage.run_seconds(REPLACEMENT_TIMEOUT.as_secs());
    assert_eq!(outage.get_begun_count(), 0);
    outage.run_seconds(10);
    assert!((45..=52).contains(&outage.begun_counts[1]));
    assert_eq!(outage.get_begun_count(), outage.begun_counts[1]);
    outage.assert_completion();
}

#[test]
fn failed_starts_do_not_delay_a_replacement() {
    let mut outage = DegradedFleet::new(5 * RETAINED_BYTES);
    for _ in 0..REPLACEMENT_TIMEOUT.as_secs() + 2 {
        let start = Change::AdvanceGeneration(DRAINED);
        outage.fleet.catalog.apply_changes([start]).unwrap();
        outage.run_seconds(1);
    }
    assert!(outage.get_begun_count() > 0);
}

#[test]
fn drain_moves_no_replica_to_an_excluded_node_that_answers() {
    let (mut outage, excluded) = (DegradedFleet::new(u64::MAX), NodeId(3));
    outage.kill_node(excluded);
    outage.fleet.dead_nodes.clear();
    let replica_count = outage.fleet.catalog.get_replica_count(excluded);
    let mut coordinator = outage.fleet.start_drain(MoveLimits::default());
    outage.fleet.run_rounds(&mut coordinator, 50);
    assert_eq!(
        coordinator.get_progress().unreachable_nodes,
        [DRAINED, excluded]
    );
    assert_eq!(
        outage.fleet.catalog.get_replica_count(excluded),
        replica_count
    );
}

#[test]
fn replacement_continues_after_its_coordinator_stops() {
    let mut outage = DegradedFleet::new(5 * RETAINED_BYTES);
    outage.run_seconds(12);
    assert!(outage.fleet.count_active_moves() > 0);
    // The replacer of an unknown node never has the turn.
    outage.replacers[1] = Replacer::new(NodeId(99), ReplacementSettings::default());
    outage.assert_completion();
    assert!(outage.begun_counts[2] > 0);
}

#[test]
fn replacement_yields_to_an_operators_drain_and_finishes_it_when_interrupted() {
    let mut outage = DegradedFleet::new(5 * RETAINED_BYTES);
    outage.run_seconds(10);
    let mut coordinator = outage.fleet.start_drain(limit_concurrency(1));
    let mut begun_count = None;
    for _ in 0..20 {
        outage.fleet.run_rounds(&mut coordinator, 3);
        while outage.fleet.count_active_moves() == 0 {
            outage.fleet.run_rounds(&mut coordinator, 1);
        }
        outage.run_seconds(1);
        assert_eq!(
            outage.get_begun_count(),
            *begun_count.get_or_insert(outage.get_begun_count())
        );
    }
    outage.run_seconds(60);
    assert_eq!(outage.fleet.catalog.get_replica_count(DRAINED), 0);
}

#[test]
fn replacement_stops_with_its_cause_and_resumes() {
    type Edit = fn(&mut DegradedFleet);
    let cases: [(_, Edit, Edit); 3] = [
        (
            ReplacementBlocker::TooManyMissing,
            |outage| outage.fleet.dead_nodes.extend([4, 5].map(NodeId)),
            |outage| outage.fleet.dead_nodes = [DRAINED].into(),
        ),
        (
            ReplacementBlocker::NoSpace,
            |outage| outage.load.disk_used_bytes = outage.load.disk_budget_bytes / 4 * 3,
            |outage| outage.load.disk_used_bytes = 0,
        ),
        (
            ReplacementBlocker::NoProgress,
            |outage| outage.fleet.unverified_nodes.extend([1, 4].map(NodeId)),
            |outage| outage.fleet.unverified_nodes.clear(),
        ),
    ];
    for (blocker, add_fault, remove_fault) in cases {
        let mut outage = DegradedFleet::new(u64::MAX);
        add_fault(&mut outage);
        outage.run_seconds(140);
        assert_eq!(
            (outage.get_blocker(), outage.get_begun_count()),
            (Some(blocker), 0)
        );
        remove_fault(&mut outage);
        outage.assert_completion();
    }
}

#[test]
fn moves_in_progress_count_against_the_free_space() {
    let mut outage = DegradedFleet::new(u64::MAX);
    outage.load.disk_budget_bytes = 14 * RETAINED_BYTES;
    outage.run_seconds(REPLACEMENT_TIMEOUT.as_secs() + 2);
    assert_eq!(outage.begun_counts[1], 10);
}

#[test]
fn oversized_replicas_block_no_others_and_move_once_they_fit() {
    for has_new_node in [false, true] {
        let mut outage = DegradedFleet::new(u64::MAX);
        let small_load = NodeLoad {
            disk_budget_bytes: LARGE_BYTES,
            ..NodeLoad::default()
        };
        outage.node_loads = [(JOINING, small_load), (NodeId(6), small_load)].into();
        let large_timelines = outage.list_dead_replicas().split_off(90);
        for &timeline in &large_timelines {
            outage.fleet.set_log_size(timeline, LARGE_BYTES, 0);
        }
        outage.run_seconds(20);
        assert_eq!(outage.list_dead_replicas(), large_timelines);
        assert_eq!(outage.get_blocker(), Some(ReplacementBlocker::NoSpace));
        if has_new_node {
            // The node with the fewest replicas is the one without space.
            let changes = [register_log_node(6, 0)];
            outage.fleet.catalog.apply_changes(changes).unwrap();
            outage.node_loads.remove(&JOINING);
        } else {
            outage.fleet.log_sizes.clear();
        }
        outage.assert_completion();
    }
}

#[test]
fn checkpointed_bytes_of_an_incomplete_segment_need_no_space() {
    let mut outage = DegradedFleet::new(u64::MAX);
    outage.load.disk_budget_bytes = 1000;
    let timelines = outage.list_dead_replicas();
    for &timeline in &timelines {
        outage.fleet.set_log_size(timeline, 1, 0);
    }
    outage.fleet.set_log_size(timelines[0], 1000, 900);
    // Complete segments stay on the disk until they are uploaded.
    (outage.fleet).set_log_size(timelines[1], LARGE_BYTES, LARGE_BYTES);
    outage.run_seconds(30);
    assert_eq!(outage.list_dead_replicas(), [timelines[1]]);
}

#[test]
fn no_replica_moves_to_another_excluded_node() {
    for node in (0..6).map(NodeId).filter(|&node| node != DRAINED) {
        let mut outage = DegradedFleet::new(5 * RETAINED_BYTES);
        // It is excluded too briefly to be replaced itself when the first moves begin.
        outage.run_seconds(REPLACEMENT_TIMEOUT.as_secs() - 1);
        outage.kill_node(node);
        // It answers probes, like a node that does not reach all of its peers.
        outage.fleet.dead_nodes.remove(&node);
        for _ in 0..30 {
            outage.run_seconds(1);
            let mut moves = (outage.fleet.catalog.iter_timelines())
                .filter_map(|spec| spec.membership.replacement);
            assert!(moves.all(|replacement| replacement.joining != node));
        }
    }
}
