use walbroker_core::Lsn;
use walbroker_simulation::*;

use crate::scenario::*;

#[test]
fn known_issue_node_that_alone_reaches_the_store_frees_nothing() {
    let mut simulation = start_scenario(0);
    for &node in &LOG_NODES[1..] {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    let end_lsn = simulation.commit_bytes(SEGMENT_BYTES);
    simulation.run_seconds(30);
    assert_eq!(simulation.get_stored_lsn(TIMELINE), end_lsn);
    let progress = simulation.get_progress(MEMBERS[0], TIMELINE).unwrap();
    assert_eq!(progress.uploaded_lsn, Lsn(0));

    simulation.remove_fault(Fault::Store(SPARE_NODE, StoreFault::Refusal));
    simulation.wait_until(5, |simulation| simulation.get_trimmed_lsn() == end_lsn);
}

#[test]
fn checkpoint_counts_only_after_a_log_node_has_found_its_manifest() {
    let mut simulation = start_scenario(0);
    for node in LOG_NODES {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    let end_lsn = simulation.commit_bytes(100);
    simulation.run_seconds(30);
    assert_eq!(simulation.get_checkpoint_lsn(TIMELINE), end_lsn);
    let get_durable_lsn = |simulation: &Simulation| {
        let progress = simulation.get_progress(MEMBERS[0], TIMELINE).unwrap();
        progress.page_durable_lsn
    };
    assert_eq!(get_durable_lsn(&simulation), Lsn(0));

    simulation.remove_fault(Fault::Store(SPARE_NODE, StoreFault::Refusal));
    simulation.wait_until(5, |simulation| get_durable_lsn(simulation) == end_lsn);
}

#[test]
fn two_members_on_a_copy_lose_the_lease_to_the_third() {
    let mut simulation = start_scenario(0);
    simulation.relocate_store(MEMBERS[0]);
    simulation.relocate_store(MEMBERS[1]);
    let end_lsn = simulation.commit_bytes(SEGMENT_BYTES);
    simulation.wait_until(60, |simulation| simulation.get_trimmed_lsn() == end_lsn);
    assert!(simulation.get_count("copy.Denied") > 0);
    assert_eq!(simulation.get_count("copy.Verified"), 0);
}

#[test]
fn two_running_members_whose_store_becomes_a_copy_cause_no_early_trim() {
    for seed in 0..16 {
        let mut simulation = start_scenario(seed);
        simulation.redirect_store(MEMBERS[0]);
        simulation.redirect_store(MEMBERS[1]);
        let end_lsn = simulation.commit_bytes(4 * SEGMENT_BYTES);
        simulation.wait_until(60, |simulation| simulation.get_trimmed_lsn() == end_lsn);
        assert!(simulation.get_count("copy.Denied") > 0);
        assert_eq!(simulation.get_count("copy.Verified"), 0);
    }
}

#[test]
fn holder_without_a_verifier_neither_repeats_its_backlog_nor_stops_the_writer() {
    let mut simulation = start_scenario(0);
    for &node in &LOG_NODES[1..] {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    let latency = StoreFault::Latency(std::time::Duration::from_secs(1));
    simulation.add_fault(Fault::Store(MEMBERS[0], latency));
    for _ in 0..100 {
        simulation.commit_bytes(SEGMENT_BYTES);
        simulation.run_for(std::time::Duration::from_millis(500));
    }
    let duplicate_count = simulation.get_count("store.duplicate_upload");
    assert!(duplicate_count < 50, "{duplicate_count}");
    simulation.check_recovery();
}
