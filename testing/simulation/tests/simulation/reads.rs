//! The log reader, whose every result the simulation checks.

use std::time::Duration;

use walbroker_simulation::*;

use crate::scenario::*;

#[test]
fn replaced_machine_and_excluded_node_form_no_read_quorum() {
    let [replaced, excluded, survivor] = MEMBERS;
    for seed in 0..4 {
        let mut simulation = start_scenario(seed);
        simulation.commit_bytes(100);
        simulation.run_seconds(2);
        simulation.stop_node(excluded, Shutdown::Crash);
        simulation.run_seconds(15);
        let machine = simulation.replace_machine(replaced).unwrap();
        let end_lsn = simulation.commit_bytes(100);

        for node in [survivor, BROKER, WRITER] {
            simulation.stop_node(node, Shutdown::Crash);
        }
        for node in [replaced, excluded] {
            simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
        }
        simulation.start_node(excluded);
        let timeout_count = simulation.get_count("reader.Timeout");
        simulation.run_replaced_machine(machine, Duration::from_secs(10));
        assert_eq!(simulation.get_count("superseded_start.exit"), 0);
        assert!(simulation.get_count("reader.Timeout") > timeout_count);
        simulation.check_recovery();
        assert_eq!(simulation.get_read_lsn(TIMELINE), Some(end_lsn));
    }
}

/// Returns a fleet that has trimmed two segments, and whose store has given `answer` for a second.
fn start_denial_scenario(mut settings: SimulationSettings, answer: WrongAnswer) -> Simulation {
    settings.log_node.cache_bytes = 0;
    let mut simulation = start_scenario_with(settings);
    let end_lsn = simulation.commit_bytes(2 * SEGMENT_BYTES);
    simulation.wait_until(30, |simulation| {
        MEMBERS
            .iter()
            .all(|&node| simulation.get_disk_range(node, TIMELINE).start == end_lsn)
    });
    simulation.add_fault(Fault::WrongAnswer(answer));
    simulation.run_seconds(1);
    simulation
}

#[test]
fn trimmed_log_is_read_whole_or_not_at_all_while_the_store_denies_its_segments() {
    for (answer, is_readable) in [
        (WrongAnswer::NotFound, false),
        (WrongAnswer::IntermittentNotFound, true),
    ] {
        let mut settings = SimulationSettings::default();
        // Beside hibernation, the reader draws whether to read an unchanged timeline at all.
        settings.log_node.hibernation_delay = None;
        let mut simulation = start_denial_scenario(settings, answer);
        let read_count = simulation.get_count("reader.Data");
        simulation.run_seconds(10);
        assert_eq!(
            simulation.get_count("reader.Data") > read_count,
            is_readable
        );
        assert_eq!(simulation.get_count("reader.Timeout") == 0, is_readable);
        simulation.check_recovery();
    }
}

/// Beside hibernation, the reader reads an unchanged timeline only now and then, so the test counts results.
#[test]
fn trimmed_log_is_read_whole_or_not_at_all_beside_hibernation() {
    for (answer, [expected_path, unexpected_path]) in [
        (WrongAnswer::NotFound, ["reader.Timeout", "reader.Data"]),
        (
            WrongAnswer::IntermittentNotFound,
            ["reader.Data", "reader.Timeout"],
        ),
    ] {
        let mut simulation = start_denial_scenario(SimulationSettings::default(), answer);
        let [expected_count, unexpected_count] =
            [expected_path, unexpected_path].map(|path| simulation.get_count(path));
        simulation.wait_until(300, |simulation| {
            simulation.get_count(expected_path) >= expected_count + 10
        });
        assert_eq!(simulation.get_count(unexpected_path), unexpected_count);
        simulation.check_recovery();
    }
}
