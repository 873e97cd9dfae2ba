//! Drains of more replicas than one plan or the initial window holds.

use super::*;

fn build_fleet(timeline_count: u32) -> Fleet {
    Fleet {
        catalog: build_catalog(6, 3, 1, timeline_count.into()),
        ..Fleet::new()
    }
}

fn start_unpaced_drain(fleet: &mut Fleet) -> Coordinator {
    fleet.start_drain(MoveLimits {
        max_bytes_per_second: NonZeroU64::MAX,
        ..MoveLimits::default()
    })
}

#[test]
fn window_grows_only_while_moves_finish() {
    let mut fleet = build_fleet(40_000);
    let mut coordinator = start_unpaced_drain(&mut fleet);
    fleet.unverified_nodes.insert(JOINING);
    fleet.run_rounds(&mut coordinator, 20);
    assert_eq!(fleet.count_active_moves(), 256);

    fleet.unverified_nodes.clear();
    let progress = fleet.run_rounds(&mut coordinator, 25);
    assert_eq!(
        (progress.status, progress.finished_move_count),
        (FleetStatus::Complete, 20_000)
    );
}

#[test]
fn timelines_that_cannot_move_do_not_hide_later_ones() {
    let mut fleet = build_fleet(140_000);
    let specs = Vec::from_iter(fleet.catalog.iter_node_timelines(DRAINED));
    let (blocked_specs, movable_specs) = specs.split_at(specs.len() - 100);
    assert!(blocked_specs.len() > 1 << 16);
    for spec in blocked_specs {
        let peer = spec.membership.iter_peers(DRAINED).next().unwrap();
        fleet.stalled_copies.insert((peer, spec.id));
    }
    let mut coordinator = start_unpaced_drain(&mut fleet);
    let progress = fleet.run_rounds(&mut coordinator, 300);
    assert_eq!(progress.finished_move_count, movable_specs.len());
}
