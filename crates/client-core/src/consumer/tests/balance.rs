use super::*;

pub(super) const RACK_SIZE: u32 = 3;
const RACK_COUNT: u32 = 6;
const TIMELINE_COUNT: u32 = 2400;

/// Creates 10 consumers with two sources for each timeline.
pub(super) fn create_fleet() -> Fixture {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 10);
    add_timelines(&mut fixture, 0..TIMELINE_COUNT);
    fixture.run_millis(2000);
    fixture
}

/// The first node of each rack has 1.5 times the replicas of another.
fn add_timelines(fixture: &mut Fixture, indexes: std::ops::Range<u32>) {
    for index in indexes {
        let timeline = TimelineId::from(u128::from(index));
        let get_hash = |rack: u32| timeline.hash_with_node(NodeId(100 + rack));
        let mut racks = Vec::from_iter(0..RACK_COUNT);
        racks.sort_by_key(|&rack| get_hash(rack));
        let members = [0, 1, 2].map(|index| {
            racks[index] * RACK_SIZE + (get_hash(racks[index]) % 7) as u32 % RACK_SIZE
        });
        fixture.add_timeline(timeline, members);
    }
}

/// Also checks that the nodes that are not silent hold both copies of every timeline.
pub(super) fn compute_load_ratio(fixture: &Fixture) -> f64 {
    let survivors = fixture.nodes.values().filter(|node| !node.is_silent);
    let stream_counts: Vec<_> = survivors.map(|node| node.streams.len() as u32).collect();
    let total_count: u32 = stream_counts.iter().sum();
    // A move for balance briefly has a third stream.
    assert!((2 * TIMELINE_COUNT..2 * TIMELINE_COUNT + 100).contains(&total_count));
    f64::from(stream_counts.iter().max().unwrap() * stream_counts.len() as u32)
        / f64::from(total_count)
}

fn set_rack_silent(fixture: &mut Fixture, is_silent: bool) {
    for node in 0..RACK_SIZE {
        fixture.get_node(NodeId(node)).is_silent = is_silent;
    }
}

#[test]
fn streams_spread_evenly_after_a_rack_fails_and_after_it_returns() {
    let mut fixture = create_fleet();
    set_rack_silent(&mut fixture, true);
    fixture.commit_bytes(1);
    fixture.run_millis(300);
    assert!(fixture.applied_lsns.values().all(|&lsn| lsn == Lsn(1)));
    fixture.run_millis(2700);
    let load_ratio = compute_load_ratio(&fixture);
    assert!(load_ratio <= 1.25, "load_ratio {load_ratio:.3}");
    set_rack_silent(&mut fixture, false);
    fixture.run_millis(15_000);
    let load_ratio = compute_load_ratio(&fixture);
    assert!(load_ratio <= 1.1, "load_ratio {load_ratio:.3}");
    let event_count = fixture.events.len();
    fixture.run_millis(5000);
    assert_eq!(fixture.events.len(), event_count, "the moves must end");
}

#[test]
fn replacements_are_spread_over_time() {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 1);
    for index in 0..3000 {
        fixture.add_timeline(TimelineId::from(index), [0, 1, 2]);
    }
    fixture.run_millis(5000);
    fixture.get_node(NodeId(0)).is_silent = true;
    fixture.consumers[0].handle_link_event(NodeId(0), LinkEvent::Closed);
    for _ in 0..80 {
        fixture.events.clear();
        fixture.run_millis(50);
        assert!(fixture.events.len() <= 100);
    }
    for node in [1, 2] {
        assert_eq!(fixture.get_node(NodeId(node)).streams.len(), 3000);
    }
}

#[test]
fn first_node_to_create_the_timelines_does_not_keep_all_their_streams() {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 10);
    add_timelines(&mut fixture, 0..TIMELINE_COUNT);
    for (refusal, millis) in [(Some(Refusal::UnknownTimeline), 1000), (None, 5000)] {
        for node in 1..RACK_COUNT * RACK_SIZE {
            fixture.get_node(NodeId(node)).refusal = refusal.clone();
        }
        fixture.run_millis(millis);
    }
    let load_ratio = compute_load_ratio(&fixture);
    assert!(load_ratio <= 1.25, "load_ratio {load_ratio:.3}");
}

#[test]
fn last_node_to_create_the_timelines_does_not_attract_their_streams() {
    let mut fixture = Fixture::new(ConsumerSettings::default(), 10);
    let batch_size = TIMELINE_COUNT / 10;
    for start_index in (0..TIMELINE_COUNT).step_by(batch_size as usize) {
        add_timelines(&mut fixture, start_index..start_index + batch_size);
        fixture.get_node(NodeId(0)).refusal = Some(Refusal::UnknownTimeline);
        fixture.run_millis(200);
    }
    fixture.get_node(NodeId(0)).refusal = None;
    fixture.run_millis(1000);
    let load_ratio = compute_load_ratio(&fixture);
    assert!(load_ratio <= 1.25, "load_ratio {load_ratio:.3}");
}
