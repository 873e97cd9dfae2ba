use std::time::Duration;

use walbroker_core::{Lsn, TimelineId};
use walbroker_log_node_core::LogNodeSettings;
use walbroker_simulation::*;

use crate::scenario::*;

const STEP: Duration = Duration::from_millis(50);
const STEPS_PER_SECOND: usize = 20;

/// What one timeline achieved under [`offer_load`].
#[derive(Debug, Default)]
struct Outcome {
    /// The end of the complete, committed segments after each step.
    complete_lsns: Vec<Lsn>,
    max_upload_wait: Duration,
    committed_bytes: u64,
}

/// Scales the memory for uploads to the simulation's segments: 64 of them.
fn start_small_fleet() -> Simulation {
    start_scenario_with(SimulationSettings {
        log_node: LogNodeSettings {
            transfer_bytes: 64 * SEGMENT_BYTES,
            ..LogNodeSettings::default()
        },
        ..SimulationSettings::default()
    })
}

fn add_timelines(simulation: &mut Simulation, timeline_count: usize) -> Vec<TimelineId> {
    let timelines =
        Vec::from_iter((0..timeline_count).map(|_| simulation.create_timeline(MEMBERS, Lsn(0))));
    for &timeline in &timelines {
        simulation.open_timeline(WRITER, timeline);
    }
    simulation.run_seconds(5);
    timelines
}

fn slow_down_store(simulation: &mut Simulation, latency_ms: u64, segments_per_second: u64) {
    simulation.add_fault(Fault::SlowStore {
        latency: Duration::from_millis(latency_ms),
        bytes_per_second: segments_per_second * SEGMENT_BYTES,
    });
}

/// Offers each timeline of `loads` its bytes per [`STEP`].
fn offer_load(
    simulation: &mut Simulation,
    seconds: usize,
    loads: &[(TimelineId, u64)],
) -> Vec<Outcome> {
    let mut outcomes = Vec::from_iter(loads.iter().map(|_| Outcome::default()));
    for _ in 0..seconds * STEPS_PER_SECOND {
        let start_lsns = Vec::from_iter(loads.iter().map(|&(timeline, byte_count)| {
            let lsn = simulation.get_committed_lsn(timeline);
            simulation.append_bytes(WRITER, timeline, byte_count);
            lsn
        }));
        simulation.run_for(STEP);
        for ((outcome, &(timeline, _)), start_lsn) in outcomes.iter_mut().zip(loads).zip(start_lsns)
        {
            let lsn = simulation.get_committed_lsn(timeline);
            outcome.committed_bytes += lsn - start_lsn;
            (outcome.complete_lsns).push(Lsn(lsn.0 / SEGMENT_BYTES * SEGMENT_BYTES));
            let stored_lsn = simulation.get_stored_lsn(timeline);
            let waiting_lsns = outcome.complete_lsns.iter().rev();
            let step_count = waiting_lsns.take_while(|&&lsn| lsn > stored_lsn).count();
            outcome.max_upload_wait = outcome.max_upload_wait.max(STEP * step_count as u32);
        }
    }
    outcomes
}

#[test]
fn concurrency_covers_the_latency_without_slowing_the_writer() {
    let mut simulation = start_scenario(0);
    slow_down_store(&mut simulation, 1000, 1000);
    let outcome = &offer_load(&mut simulation, 40, &[(TIMELINE, 4 * SEGMENT_BYTES)])[0];
    assert_eq!(outcome.committed_bytes, 40 * 80 * SEGMENT_BYTES);
    assert!(outcome.max_upload_wait < Duration::from_secs(2));
}

#[test]
fn only_the_writers_that_exceed_the_store_are_slowed() {
    for (busy_count, latency_ms, segments_per_second) in
        [(1, 20, 20), (4, 200, 40), (2, 2000, 1000)]
    {
        let mut simulation = start_small_fleet();
        let timelines = add_timelines(&mut simulation, busy_count + 8);
        let (busy, quiet) = timelines.split_at(busy_count);
        let busy_loads = busy.iter().map(|&timeline| (timeline, 3 * SEGMENT_BYTES));
        let loads = Vec::from_iter(busy_loads.chain(quiet.iter().map(|&timeline| (timeline, 20))));
        slow_down_store(&mut simulation, latency_ms, segments_per_second);
        let outcomes = offer_load(&mut simulation, 90, &loads);
        for outcome in &outcomes[..busy_count] {
            let segment_rate = outcome.committed_bytes / SEGMENT_BYTES / 90;
            let wait = outcome.max_upload_wait;
            assert!(
                (7..30).contains(&segment_rate) && wait < Duration::from_secs(15),
                "{busy_count} busy timelines: {segment_rate} segments/s wait {wait:?}"
            );
        }
        for outcome in &outcomes[busy_count..] {
            assert_eq!(outcome.committed_bytes, 90 * 20 * 20);
        }
        assert_eq!(simulation.get_count("lease.takeover"), 0);
        simulation.check_recovery();
    }
}

/// The window has the default size in segments, so that one hanging upload can take all of it.
#[test]
fn slow_keys_make_no_segment_of_another_timeline_late() {
    for seed in 0..8 {
        let mut simulation = start_scenario_with(SimulationSettings {
            seed,
            log_node: LogNodeSettings {
                transfer_bytes: 2 * SEGMENT_BYTES,
                ..LogNodeSettings::default()
            },
            ..SimulationSettings::default()
        });
        let timelines = add_timelines(&mut simulation, 9);
        let (slow, healthy) = timelines.split_at(3);
        for &timeline in slow {
            simulation.add_fault(Fault::SlowKeys(timeline));
            simulation.append_bytes(WRITER, timeline, 3 * SEGMENT_BYTES);
        }
        let loads = Vec::from_iter(healthy.iter().map(|&timeline| (timeline, 3)));
        for outcome in offer_load(&mut simulation, 150, &loads) {
            assert_eq!(outcome.committed_bytes, 150 * 20 * 3, "seed {seed}");
            let wait = outcome.max_upload_wait;
            assert!(wait < Duration::from_secs(30), "seed {seed}: {wait:?}");
        }
        simulation.check_recovery();
    }
}

#[test]
fn fleet_recovers_from_an_overload_of_a_link_that_segments_and_checkpoints_share() {
    let mut simulation = start_small_fleet();
    let timelines = add_timelines(&mut simulation, 4);
    let link = Fault::SharedStoreLink {
        bytes_per_second: 40 * SEGMENT_BYTES,
    };
    simulation.add_fault(link);
    let create_loads = |byte_count| Vec::from_iter(timelines.iter().map(|&it| (it, byte_count)));
    // Each byte crosses the link twice, so this is twice its capacity.
    for outcome in offer_load(&mut simulation, 60, &create_loads(SEGMENT_BYTES / 2)) {
        let (wait, byte_count) = (outcome.max_upload_wait, outcome.committed_bytes);
        assert!(wait < Duration::from_secs(30), "{wait:?}");
        assert!(byte_count < 60 * 8 * SEGMENT_BYTES, "{byte_count}");
    }
    // The writers' buffers drain.
    offer_load(&mut simulation, 120, &create_loads(20));
    for outcome in offer_load(&mut simulation, 20, &create_loads(20)) {
        assert!(outcome.committed_bytes.abs_diff(20 * 20 * 20) <= 20);
        assert!(outcome.max_upload_wait < Duration::from_secs(2));
    }
    simulation.check_recovery();
}

#[test]
fn outage_slows_no_writer_and_its_backlog_stops_none() {
    let mut simulation = start_small_fleet();
    slow_down_store(&mut simulation, 200, 30);
    simulation.impair_member_uploads(StoreFault::Refusal);
    let load = [(TIMELINE, SEGMENT_BYTES)];
    let outcome = &offer_load(&mut simulation, 60, &load)[0];
    assert_eq!(outcome.committed_bytes, 60 * 20 * SEGMENT_BYTES);
    for node in MEMBERS {
        simulation.remove_fault(Fault::Store(node, StoreFault::Refusal));
    }
    for _ in 0..8 {
        let outcome = &offer_load(&mut simulation, 5, &load)[0];
        assert!(outcome.committed_bytes >= 20 * SEGMENT_BYTES);
    }
    simulation.check_recovery();
}

#[test]
fn upload_wait_is_the_age_of_the_oldest_segment_while_uploads_advance() {
    let mut simulation = start_small_fleet();
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.commit_bytes(100 * SEGMENT_BYTES);
    simulation.run_seconds(20);
    simulation.commit_bytes(100 * SEGMENT_BYTES);
    // The peers cannot assist the holder.
    simulation.remove_fault(Fault::Store(MEMBERS[0], StoreFault::Refusal));
    slow_down_store(&mut simulation, 200, 5);
    // The store takes 20 s for each of the two commits.
    for (seconds, expected_seconds) in [(15, 34..36), (15, 29..31), (15, 0..1)] {
        simulation.run_seconds(seconds);
        for node in MEMBERS {
            let wait = simulation.get_upload_wait(node).unwrap();
            assert!(expected_seconds.contains(&wait.as_secs()), "{wait:?}");
        }
    }
    assert_eq!(simulation.get_count("lease.takeover"), 0);
}

#[test]
fn working_peers_leave_the_lease_to_a_holder_whose_old_backlog_shrinks() {
    let mut simulation = start_small_fleet();
    simulation.impair_member_uploads(StoreFault::Refusal);
    simulation.commit_bytes(300 * SEGMENT_BYTES);
    simulation.run_seconds(20);
    let end_lsn = simulation.commit_bytes(300 * SEGMENT_BYTES);
    simulation.heal_fleet();
    // All three nodes together need 40 s.
    slow_down_store(&mut simulation, 200, 5);
    simulation.run_seconds(15);
    assert!(simulation.get_upload_wait(MEMBERS[1]).unwrap() > Duration::from_secs(30));
    simulation.wait_until(105, |simulation| {
        simulation.get_stored_lsn(TIMELINE) == end_lsn
    });
    assert_eq!(simulation.get_count("lease.takeover"), 0);
}

#[test]
fn backlog_limit_of_a_dead_holder_ends_with_its_lease() {
    for shutdown in [Shutdown::Crash, Shutdown::PowerLoss] {
        let mut simulation = start_small_fleet();
        slow_down_store(&mut simulation, 20, 20);
        let load = [(TIMELINE, 3 * SEGMENT_BYTES)];
        offer_load(&mut simulation, 20, &load);
        simulation.stop_node(MEMBERS[0], shutdown);
        let outcome = &offer_load(&mut simulation, 40, &load)[0];
        let stalls = outcome.complete_lsns.chunk_by(PartialEq::eq);
        let max_stall = STEP * stalls.map(<[Lsn]>::len).max().unwrap() as u32;
        assert!(max_stall < Duration::from_secs(10), "{max_stall:?}");
        assert!(outcome.max_upload_wait < Duration::from_secs(30));
        assert_eq!(simulation.get_count("lease.takeover"), 1);
    }
}
