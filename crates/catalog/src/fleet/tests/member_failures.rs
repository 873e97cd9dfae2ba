//! Failures of a staying member during a move.

use super::*;

const STAYING: NodeId = NodeId(1);

fn count_affected_moves(fleet: &Fleet) -> usize {
    (fleet.catalog.iter_timelines())
        .filter(|spec| spec.membership.replacement.is_some() && spec.membership.contains(STAYING))
        .count()
}

/// Returns a drain whose 100 moves have all begun, and the number of those that keep [`STAYING`].
fn begin_moves() -> (Fleet, Coordinator, usize) {
    let mut fleet = Fleet::new();
    fleet.unverified_nodes.insert(JOINING);
    let mut coordinator = fleet.start_drain(MoveLimits::default());
    fleet.run_rounds(&mut coordinator, 10);
    let affected_count = count_affected_moves(&fleet);
    assert_eq!(fleet.count_active_moves(), 100);
    assert!((1..100).contains(&affected_count));
    (fleet, coordinator, affected_count)
}

#[test]
fn copy_aborts_if_that_restores_the_quorum_of_a_failed_staying_member() {
    for (is_dead, is_leaving_dead) in [(true, false), (false, false), (true, true)] {
        let (mut fleet, mut coordinator, affected_count) = begin_moves();
        fleet.unverified_nodes.insert(STAYING);
        fleet.dead_nodes.extend(is_dead.then_some(STAYING));
        fleet.dead_nodes.extend(is_leaving_dead.then_some(DRAINED));
        assert_eq!(fleet.run_rounds(&mut coordinator, 10).aborted_move_count, 0);
        let expected_count = if is_leaving_dead { 0 } else { affected_count };
        let progress = fleet.run_rounds(&mut coordinator, 10);
        assert_eq!(progress.aborted_move_count, expected_count);
        assert_eq!(
            count_affected_moves(&fleet),
            affected_count - expected_count
        );
        (fleet.dead_nodes, fleet.unverified_nodes) = Default::default();
        let progress = fleet.run_rounds(&mut coordinator, 100);
        assert_eq!(progress.status, FleetStatus::Complete);
    }
}

#[test]
fn move_finishes_beside_an_excluded_staying_member_only_if_the_leaving_one_is_dead() {
    for is_leaving_dead in [false, true] {
        let (mut fleet, mut coordinator, affected_count) = begin_moves();
        let generation = fleet.catalog.get_quorum_generation(STAYING);
        let changes = Change::build_exclusions(vec![(STAYING, generation)], 1);
        fleet.catalog.apply_changes(changes).unwrap();
        fleet.unverified_nodes.clear();
        fleet.dead_nodes.extend(is_leaving_dead.then_some(DRAINED));
        let progress = fleet.run_rounds(&mut coordinator, 2);
        let aborted_count = if is_leaving_dead { 0 } else { affected_count };
        assert_eq!(
            (progress.aborted_move_count, progress.finished_move_count),
            (aborted_count, 100 - aborted_count)
        );
    }
}
