//! Replicas that do not fit on a joining node.

use super::*;

pub(super) const LARGE_BYTES: u64 = 1 << 30;

/// Makes the first move of `coordinator` too large for its joining node, and returns that pair.
fn enlarge_first_move(fleet: &mut Fleet, coordinator: &mut Coordinator) -> Probe {
    fleet.run_rounds(coordinator, 2);
    let (node, timeline) = (fleet.catalog.iter_timelines())
        .find_map(|spec| Some((spec.membership.replacement?.joining, spec.id)))
        .unwrap();
    fleet.set_log_size(timeline, LARGE_BYTES, 0);
    fleet.stalled_copies.insert((node, timeline));
    (node, timeline)
}

fn add_log_node(fleet: &mut Fleet) -> NodeId {
    let changes = [register_log_node(6, 0)];
    fleet.catalog.apply_changes(changes).unwrap();
    NodeId(6)
}

fn stall_all_copies(fleet: &mut Fleet, node: NodeId) {
    let specs = (fleet.catalog.iter_timelines()).filter(|spec| !spec.membership.contains(node));
    (fleet.stalled_copies).extend(specs.map(|spec| (node, spec.id)));
}

#[test]
fn drain_repeats_a_stalled_copy_on_another_node() {
    let mut fleet = Fleet::new();
    add_log_node(&mut fleet);
    let mut coordinator = fleet.start_drain(MoveLimits::default());
    enlarge_first_move(&mut fleet, &mut coordinator);
    let progress = fleet.run_rounds(&mut coordinator, 2000);
    assert_eq!(
        (progress.status, progress.aborted_move_count),
        (FleetStatus::Complete, 1)
    );
}

#[test]
fn drain_avoids_a_node_that_stores_no_copy() {
    let mut fleet = Fleet::new();
    let full_node = add_log_node(&mut fleet);
    stall_all_copies(&mut fleet, full_node);
    let mut coordinator = fleet.start_drain(limit_concurrency(5));
    let progress = fleet.run_rounds(&mut coordinator, 2000);
    assert_eq!(
        (progress.status, progress.aborted_move_count),
        (FleetStatus::Complete, 5)
    );
}

#[test]
fn drain_moves_the_other_replicas_and_fails_if_one_fits_nowhere() {
    for byte_count in [LARGE_BYTES, 100 * LARGE_BYTES] {
        let mut fleet = Fleet::new();
        let mut coordinator = fleet.start_drain(limit_concurrency(1));
        let (_, timeline) = enlarge_first_move(&mut fleet, &mut coordinator);
        fleet.set_log_size(timeline, byte_count, 0);
        let progress = fleet.run_rounds(&mut coordinator, 10_000);
        assert_eq!(
            (progress.status, progress.waiting_move_count),
            (FleetStatus::Stalled, 1)
        );
    }
}

#[test]
fn drain_retries_each_node_after_copies_to_all_have_stalled() {
    for recovered_node in [JOINING, NodeId(6)] {
        let mut fleet = Fleet::new();
        add_log_node(&mut fleet);
        let mut coordinator = fleet.start_drain(MoveLimits::default());
        let (_, timeline) = enlarge_first_move(&mut fleet, &mut coordinator);
        fleet.stalled_copies.insert((JOINING, timeline));
        while fleet.run_rounds(&mut coordinator, 1).aborted_move_count < 2 {
            assert_eq!(coordinator.get_progress().status, FleetStatus::Running);
        }
        fleet.stalled_copies.remove(&(recovered_node, timeline));
        let progress = fleet.run_rounds(&mut coordinator, 2000);
        assert_eq!(progress.status, FleetStatus::Complete);
    }
}

#[test]
fn rebalance_moves_another_timeline_after_a_stalled_copy() {
    let mut fleet = Fleet::new();
    let node = add_log_node(&mut fleet);
    let mut coordinator = Coordinator::new(fleet.now, FleetGoal::Rebalance, limit_concurrency(1));
    enlarge_first_move(&mut fleet, &mut coordinator);
    let progress = fleet.run_rounds(&mut coordinator, 2000);
    assert_eq!(
        (progress.status, progress.aborted_move_count),
        (FleetStatus::Complete, 1)
    );
    assert_eq!(fleet.catalog.get_replica_count(node), 66);
}

#[test]
fn rebalance_fails_beside_a_node_that_stores_no_copy() {
    let mut fleet = Fleet::new();
    let full_node = add_log_node(&mut fleet);
    stall_all_copies(&mut fleet, full_node);
    let mut coordinator = Coordinator::new(fleet.now, FleetGoal::Rebalance, MoveLimits::default());
    enlarge_first_move(&mut fleet, &mut coordinator);
    let progress = fleet.run_rounds(&mut coordinator, 1000);
    assert_eq!(progress.status, FleetStatus::Stalled);
}
