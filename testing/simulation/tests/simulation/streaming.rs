use std::time::Duration;

use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

/// Counts the leases after the first two, except those that only change a source's role.
fn count_source_changes(simulation: &Simulation) -> u64 {
    simulation.get_count("consumer.SourceChanged") - simulation.get_count("source.Role") - 2
}

/// The member's heartbeats keep arriving, so its session looks healthy.
#[test]
fn unanswered_subscription_is_repeated_at_another_member() {
    for member in MEMBERS {
        let mut simulation = start_scenario(0);
        for from in PAGE_SERVERS {
            simulation.add_fault(Fault::Cut { from, to: member });
        }
        let timelines = [(); 8].map(|()| simulation.create_timeline(MEMBERS, Lsn(0)));
        for timeline in timelines {
            simulation.open_timeline(WRITER, timeline);
        }
        simulation.run_seconds(2);
        for timeline in timelines {
            simulation.append_bytes(WRITER, timeline, 100);
        }
        simulation.wait_until(10, |simulation| {
            timelines
                .iter()
                .all(|&timeline| simulation.get_applied_lsn(timeline) == Some(Lsn(100)))
        });
    }
}

#[test]
fn delayed_reports_change_no_source() {
    let mut simulation = start_scenario(0);
    for millis in [0, 300, 1500] {
        let fault = Fault::Delay(BROKER, Duration::from_millis(millis));
        simulation.add_fault(fault);
        for _ in 0..1000 {
            simulation.append_bytes(WRITER, TIMELINE, 300);
            simulation.run_for(Duration::from_millis(5));
        }
        simulation.remove_fault(fault);
    }
    simulation.check_convergence();
    assert_eq!(count_source_changes(&simulation), 0);
}

#[test]
fn any_source_serves_again_after_minutes_of_outage() {
    for restored in MEMBERS {
        let mut simulation = start_scenario(0);
        for from in MEMBERS {
            simulation.add_fault(Fault::Cut {
                from,
                to: PAGE_SERVER,
            });
        }
        simulation.commit_bytes(100);
        simulation.run_seconds(300);
        simulation.remove_fault(Fault::Cut {
            from: restored,
            to: PAGE_SERVER,
        });
        simulation.wait_for_delivery();
        simulation.run_seconds(60);
        assert_eq!(simulation.get_source(TIMELINE), Some(restored));
        assert_eq!(count_source_changes(&simulation), 1);
    }
}

#[test]
fn failed_source_is_replaced_while_the_subscription_is_silent() {
    let build_faults: [fn(_) -> _; 3] = [Fault::Pause, Fault::DiskStall, |to| Fault::Cut {
        from: WRITER,
        to,
    }];
    for build_fault in build_faults {
        let mut simulation = start_scenario(0);
        let source = simulation.get_source(TIMELINE).unwrap();
        for to in [PAGE_SERVER, source] {
            simulation.add_fault(Fault::Cut { from: BROKER, to });
        }
        simulation.add_fault(build_fault(source));
        simulation.commit_bytes(100);
        simulation.wait_for_delivery();
        // A replica with a stalled disk delivers from memory until it notices the stall.
        simulation.wait_until(10, |simulation| {
            simulation.get_source(TIMELINE) != Some(source)
        });
        assert_ne!(simulation.get_source(TIMELINE), Some(source));
        simulation.commit_bytes(SEGMENT_BYTES);
        simulation.check_recovery();
    }
}

#[test]
fn silent_source_stalls_delivery_for_under_100_ms() {
    for seed in 0..16 {
        let mut simulation = start_scenario(seed);
        simulation.stop_node(BROKER, Shutdown::PowerLoss);
        let end_lsn = simulation.commit_bytes(100) + 100;
        simulation.add_fault(Fault::Isolation(simulation.get_source(TIMELINE).unwrap()));
        simulation.append_bytes(WRITER, TIMELINE, 100);
        simulation.run_for(Duration::from_millis(100));
        assert_eq!(simulation.get_applied_lsn(TIMELINE), Some(end_lsn));
    }
}

#[test]
fn idle_session_keeps_its_source_until_that_fails() {
    // A hibernating timeline has no source.
    let mut settings = SimulationSettings::default();
    settings.log_node.hibernation_delay = None;
    let mut simulation = start_scenario_with(settings);
    let end_lsn = simulation.commit_bytes(100) + 100;
    simulation.run_seconds(60);
    assert_eq!(count_source_changes(&simulation), 0);
    let source = simulation.get_source(TIMELINE).unwrap();
    simulation.add_fault(Fault::Isolation(source));
    simulation.append_bytes(WRITER, TIMELINE, 100);
    simulation.run_for(Duration::from_millis(100));
    assert_eq!(simulation.get_applied_lsn(TIMELINE), Some(end_lsn));
    simulation.run_seconds(3);
    assert_ne!(simulation.get_source(TIMELINE), Some(source));
}

#[test]
fn broker_restart_moves_no_stream_and_no_lease() {
    let mut simulation = start_scenario(0);
    for shutdown in [Shutdown::Crash, Shutdown::PowerLoss] {
        simulation.stop_node(BROKER, shutdown);
        for _ in 0..300 {
            simulation.commit_bytes(100);
        }
        simulation.check_recovery();
    }
    assert_eq!(count_source_changes(&simulation), 0);
    assert_eq!(simulation.get_count("lease.takeover"), 0);
}

#[test]
fn draining_source_hands_over_before_it_exits() {
    let mut simulation = start_scenario(0);
    let source = simulation.get_source(TIMELINE).unwrap();
    simulation.drain_node(source);
    simulation.wait_until(1, |simulation| simulation.is_drained(source));
    assert_eq!(simulation.get_count("source.Draining"), 1);
}

#[test]
fn unfinished_elections_do_not_postpone_an_unannounced_commit() {
    let mut simulation = start_scenario(0);
    simulation.add_fault(Fault::Delay(WRITER, Duration::from_millis(300)));
    simulation.add_fault(Fault::Delay(RIVAL_WRITER, Duration::from_millis(300)));
    let end_lsn = simulation.commit_bytes(100);
    simulation.add_fault(Fault::Isolation(WRITER));
    assert!(simulation.get_applied_lsn(TIMELINE) < Some(end_lsn));
    // Each opening abandons the previous election before its announcement.
    for _ in 0..20 {
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.run_for(Duration::from_millis(500));
    }
    assert_eq!(simulation.get_applied_lsn(TIMELINE), Some(end_lsn));
    simulation.check_recovery();
}

#[test]
fn standby_in_an_old_term_delivers_nothing() {
    let mut stale_count = 0;
    for delayed in MEMBERS {
        let mut simulation = start_scenario(0);
        simulation.commit_bytes(100);
        simulation.wait_for_delivery();
        if simulation.get_source(TIMELINE) == Some(delayed) {
            continue;
        }
        for from in MEMBERS.into_iter().filter(|&node| node != delayed) {
            let to = PAGE_SERVER;
            simulation.add_fault(Fault::Cut { from, to });
        }
        // Its copy of the next record arrives after the reports of the next election.
        let delay = Fault::Delay(delayed, Duration::from_secs(1));
        simulation.add_fault(delay);
        simulation.commit_bytes(100);
        simulation.run_for(Duration::from_millis(300));
        simulation.open_timeline(RIVAL_WRITER, TIMELINE);
        simulation.run_seconds(3);
        simulation.remove_fault(delay);
        simulation.wait_for_delivery();
        stale_count += simulation.get_count("source.StaleTerm");
    }
    assert!(stale_count > 0);
}
