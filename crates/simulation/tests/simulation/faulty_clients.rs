use walbroker_simulation::*;

use crate::scenario::*;

/// Opens the timeline as an application does, again after each error.
fn write_beside_faulty_client(simulation: &mut Simulation, step_count: u32) {
    for _ in 0..step_count {
        if !simulation.has_writer(WRITER, TIMELINE) {
            simulation.open_timeline(WRITER, TIMELINE);
        }
        simulation.append_bytes(WRITER, TIMELINE, 50);
        simulation.run_for(std::time::Duration::from_millis(70));
    }
}

fn check_timeline_is_usable(simulation: &mut Simulation) {
    let opened_count = simulation.get_count("writer.Opened");
    simulation.open_timeline(WRITER, TIMELINE);
    simulation.wait_until(10, |simulation| {
        simulation.get_count("writer.Opened") > opened_count
    });
    simulation.commit_bytes(1500);
    simulation.check_convergence();
}

/// The checkers prove that every byte acknowledged to [`WRITER`] keeps its value.
#[test]
fn no_sequence_of_writer_requests_disables_a_timeline_or_loses_a_commit() {
    let mut commit_count = 0;
    for seed in 0..600 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.start_node(FAULTY_WRITER);
        write_beside_faulty_client(&mut simulation, 1 + seed as u32 % 60 * 3);
        simulation.stop_node(FAULTY_WRITER, Shutdown::Crash);
        commit_count += simulation.get_count("writer.Committed");
        simulation.stop_node(WRITER, Shutdown::Crash);
        // Whatever a false message has left must not block a reconciliation either.
        for node in &MEMBERS[..[0, 1, 3][seed as usize % 3]] {
            simulation.restart_node(*node, Shutdown::PowerLoss);
        }
        simulation.run_seconds(seed % 2 * 5);
        simulation.start_node(WRITER);
        check_timeline_is_usable(&mut simulation);
    }
    assert!(commit_count > 1000, "only {commit_count} commits");
}

#[test]
fn no_sequence_of_consumer_requests_disables_a_timeline() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut simulation = start_scenario(seed);
        simulation.assign_timeline(TIMELINE, PAGE_SERVER);
        simulation.run_seconds(5);
        simulation.start_node(FAULTY_CONSUMER);
        write_beside_faulty_client(&mut simulation, 50);
        simulation.stop_node(FAULTY_CONSUMER, Shutdown::Crash);
        // The false epochs expire, and a supervisor restarts the consumer that they have fenced.
        simulation.run_seconds(35);
        simulation.restart_node(PAGE_SERVER, Shutdown::Crash);
        check_timeline_is_usable(&mut simulation);
    }
}
