use walbroker_catalog::{Change, HoldChange};
use walbroker_core::{FormatLevel, Lsn};
use walbroker_simulation::*;

use crate::scenario::*;

const NAME: &str = "backup";

fn create_hold(simulation: &mut Simulation, lsn: Lsn) {
    let upgrade = simulation
        .get_catalog()
        .plan_format_upgrade(FormatLevel::TAGGED);
    simulation.commit_change(upgrade);
    let name = NAME.to_owned();
    change_hold(simulation, HoldChange::Create { name, lsn });
}

fn change_hold(simulation: &mut Simulation, change: HoldChange) {
    let timeline = TIMELINE;
    assert!(simulation.commit_change(Change::ChangeHold { timeline, change }));
    simulation.run_seconds(2);
}

fn commit_segments(simulation: &mut Simulation, segment_count: u64) {
    for _ in 0..segment_count {
        simulation.commit_bytes(SEGMENT_BYTES);
    }
}

/// Asserts that the logs of all members start at the segment `index`, and still do 10 s later.
#[track_caller]
fn expect_first_segment(simulation: &mut Simulation, index: u64) {
    let list_start_lsns = |simulation: &Simulation| {
        let members = simulation.get_spec(TIMELINE).membership.members;
        members.map(|node| simulation.get_disk_range(node, TIMELINE).start)
    };
    let expected = [Lsn(index * SEGMENT_BYTES); 3];
    simulation.wait_until(30, |simulation| list_start_lsns(simulation) >= expected);
    simulation.run_seconds(10);
    assert_eq!(list_start_lsns(simulation), expected);
}

#[test]
fn trimming_follows_a_hold_through_restarts_and_a_move() {
    let mut simulation = start_scenario(1);
    create_hold(&mut simulation, Lsn(SEGMENT_BYTES + 1));
    commit_segments(&mut simulation, 6);
    expect_first_segment(&mut simulation, 1);
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::Crash);
    }
    simulation.begin_move(MEMBERS[0]);
    simulation.wait_until(30, |simulation| {
        !simulation
            .get_spec(TIMELINE)
            .membership
            .contains(MEMBERS[0])
    });
    expect_first_segment(&mut simulation, 1);

    let hold = simulation.get_catalog().list_holds(TIMELINE).remove(0);
    let (name, id, lsn) = (hold.name.clone(), hold.id, Lsn(3 * SEGMENT_BYTES));
    change_hold(&mut simulation, HoldChange::Advance { name, id, lsn });
    expect_first_segment(&mut simulation, 3);
    let name = hold.name;
    change_hold(&mut simulation, HoldChange::Release { name, id });
    expect_first_segment(&mut simulation, 6);
    simulation.check_convergence();
}

#[test]
fn hold_below_the_trim_point_keeps_the_rest_and_its_bytes_stay_readable() {
    let mut simulation = start_scenario(2);
    commit_segments(&mut simulation, 2);
    expect_first_segment(&mut simulation, 2);
    create_hold(&mut simulation, Lsn(0));
    commit_segments(&mut simulation, 2);
    expect_first_segment(&mut simulation, 2);
    simulation.start_node(SUBSCRIBER);
    simulation.wait_until(30, |simulation| {
        simulation.get_subscribed_lsn(TIMELINE) == Some(Lsn(4 * SEGMENT_BYTES))
    });
}

#[test]
fn forgotten_hold_keeps_a_sixteenth_of_the_disk_and_blocks_no_writer() {
    let mut simulation = start_scenario(3);
    simulation.set_disk_budget(64 * SEGMENT_BYTES);
    create_hold(&mut simulation, Lsn(0));
    for _ in 0..25 {
        commit_segments(&mut simulation, 4);
        simulation.run_seconds(5);
        let range = simulation.get_disk_range(MEMBERS[0], TIMELINE);
        assert_eq!(range.end - range.start, 4 * SEGMENT_BYTES);
    }
    expect_first_segment(&mut simulation, 96);
    assert_eq!(simulation.get_count("writer.Blocked"), 0);
}

#[test]
fn idle_replicas_trim_held_segments_above_a_quarter_of_the_disk() {
    let mut simulation = start_scenario(4);
    create_hold(&mut simulation, Lsn(0));
    commit_segments(&mut simulation, 4);
    expect_first_segment(&mut simulation, 0);
    simulation.set_disk_budget(15 * SEGMENT_BYTES);
    expect_first_segment(&mut simulation, 4);
}

#[test]
fn hold_keeps_segments_while_the_timeline_is_in_use_and_keeps_no_replica_awake() {
    let mut settings = SimulationSettings::default();
    settings.log_node.hibernation_delay = Some(std::time::Duration::from_secs(40));
    let mut simulation = start_scenario_with(settings);
    simulation.check_hibernation();
    create_hold(&mut simulation, Lsn(SEGMENT_BYTES + 1));
    commit_segments(&mut simulation, 4);
    expect_first_segment(&mut simulation, 1);
    for node in MEMBERS {
        simulation.restart_node(node, Shutdown::Crash);
    }
    expect_first_segment(&mut simulation, 1);

    simulation.check_hibernation();
    expect_first_segment(&mut simulation, 4);
    assert_eq!(simulation.get_stored_lsn(TIMELINE), Lsn(4 * SEGMENT_BYTES));
}
