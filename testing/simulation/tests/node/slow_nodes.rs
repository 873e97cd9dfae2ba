//! Two slow nodes among nine, which some timelines have both of.

use walbroker_core::{NodeId, TimelineId};

use crate::fleet::{DISK_BYTES, Fleet, Timeline};

const TIMELINE_COUNT: usize = 180;
const RECORD_BYTES: usize = 10 << 10;
/// Each node is offered 60% of what a healthy disk writes.
const RECORD_PERIOD_STEPS: usize = 10;
const SLOW_NODES: [NodeId; 2] = [NodeId(11), NodeId(12)];

fn start_fleet() -> Fleet {
    let build_timeline = |index| Timeline {
        writer: index % 2,
        ..Timeline::default()
    };
    let log_nodes = Vec::from_iter((11..20).map(NodeId));
    let timelines = (0..TIMELINE_COUNT).map(build_timeline);
    let mut fleet = Fleet::start_on(&log_nodes, timelines.collect());
    for node in &mut fleet.nodes[..SLOW_NODES.len()] {
        node.disk_bytes_per_step = DISK_BYTES * 3 / 10;
    }
    fleet
}

/// Offers a constant load, and returns the most milliseconds of appends that each timeline had uncommitted.
fn measure_backlog_millis(fleet: &mut Fleet, step_count: usize) -> Vec<u64> {
    let mut backlogs = vec![0; TIMELINE_COUNT];
    for step in 0..step_count {
        for index in (step % RECORD_PERIOD_STEPS..TIMELINE_COUNT).step_by(RECORD_PERIOD_STEPS) {
            let timeline = fleet.timelines[index];
            let record_count =
                (timeline.appended_bytes - timeline.committed_bytes) / RECORD_BYTES as u64;
            backlogs[index] = backlogs[index].max(record_count * RECORD_PERIOD_STEPS as u64);
            fleet.append_record(index, RECORD_BYTES);
        }
        fleet.run_steps(1, 0..0);
    }
    backlogs
}

fn count_slow_members(fleet: &Fleet, index: usize) -> usize {
    let spec = fleet.catalog.get_timeline(TimelineId::from(index as u128));
    let members = spec.unwrap().membership.members;
    members
        .iter()
        .filter(|node| SLOW_NODES.contains(node))
        .count()
}

#[test]
fn timeline_with_two_slow_replicas_gets_their_capacity() {
    let mut fleet = start_fleet();
    assert!((0..TIMELINE_COUNT).any(|index| count_slow_members(&fleet, index) == 2));
    measure_backlog_millis(&mut fleet, 10_000);
    let backlogs = measure_backlog_millis(&mut fleet, 3000);
    assert!(backlogs.iter().all(|&millis| millis <= 500), "{backlogs:?}");
}

#[test]
fn omitted_replica_takes_over_from_one_that_stalls() {
    let mut fleet = start_fleet();
    measure_backlog_millis(&mut fleet, 10_000);
    fleet.nodes[8].disk_bytes_per_step = 1;
    measure_backlog_millis(&mut fleet, 100);
    fleet.run_steps(20_000, 0..0);
    assert!(fleet.is_committed(0..TIMELINE_COUNT));
}

#[test]
fn recovered_nodes_get_every_timeline_again() {
    let mut fleet = start_fleet();
    measure_backlog_millis(&mut fleet, 10_000);
    for node in &mut fleet.nodes {
        node.disk_bytes_per_step = DISK_BYTES;
    }
    fleet.run_steps(65_000, 0..0);
    for index in 0..TIMELINE_COUNT {
        let id = TimelineId::from(index as u128);
        let members = fleet.catalog.get_timeline(id).unwrap().membership.members;
        for node in members {
            let progress = fleet.nodes[node.0 as usize - 11].state.find_progress(id);
            assert_eq!(
                progress.unwrap().flush_lsn.0,
                fleet.timelines[index].appended_bytes
            );
        }
    }
}
