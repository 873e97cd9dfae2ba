//! A replica that holds intact bytes comes to supply them, whatever its peers cannot read.

use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::disk_pressure::start_small_disks;
use crate::scenario::*;
use crate::tenants::read_bytes;

/// The only member whose disk is large enough to keep its bytes.
const HOLDER: NodeId = MEMBERS[1];
const PEERS: [NodeId; 2] = [MEMBERS[0], MEMBERS[2]];
const HELD_BYTES: u64 = 900;

/// [`HOLDER`] stops directly after a commit, and misses `missed_bytes`. Its peers offload everything.
fn offload_beside_stopped_holder(shutdown: Shutdown, missed_bytes: u64) -> Simulation {
    let mut simulation = start_small_disks(1500);
    simulation.set_node_disk_budget(HOLDER, 64 * SEGMENT_BYTES);
    let held_lsn = simulation.commit_bytes(HELD_BYTES);
    simulation.wait_until(1, |simulation| {
        simulation.get_disk_range(HOLDER, TIMELINE).end == held_lsn
    });
    simulation.stop_node(HOLDER, shutdown);
    let end_lsn = simulation.commit_bytes(missed_bytes);
    simulation.wait_until(60, |simulation| {
        PEERS
            .iter()
            .all(|&node| simulation.get_disk_range(node, TIMELINE).start == end_lsn)
    });
    // The bytes leave the record caches.
    simulation.run_seconds(10);
    simulation
}

fn is_verified(simulation: &Simulation, node: NodeId) -> bool {
    simulation
        .get_progress(node, TIMELINE)
        .is_some_and(|progress| progress.is_verified)
}

#[test]
fn rebooted_holder_is_verified_and_supplies_peers_whose_partial_segments_are_lost() {
    for shutdown in [Shutdown::Crash, Shutdown::PowerLoss] {
        for is_restarted in [false, true] {
            let mut simulation = offload_beside_stopped_holder(shutdown, 0);
            for node in PEERS {
                simulation.stop_node(node, Shutdown::PowerLoss);
            }
            simulation.lose_partials(TIMELINE);
            simulation.start_node(HOLDER);
            simulation.run_seconds(2);
            if is_restarted {
                simulation.restart_node(HOLDER, Shutdown::Crash);
            }
            PEERS
                .into_iter()
                .for_each(|node| simulation.start_node(node));
            simulation.wait_until(10, |simulation| is_verified(simulation, HOLDER));
            simulation.run_seconds(2);
            assert_eq!(
                read_bytes(&mut simulation, HOLDER, 0..HELD_BYTES).len() as u64,
                HELD_BYTES
            );
            simulation.commit_bytes(SEGMENT_BYTES);
            simulation.check_recovery();
        }
    }
}

#[test]
fn bytes_of_a_lagging_holder_are_served_although_the_remainder_is_gone() {
    let mut simulation = offload_beside_stopped_holder(Shutdown::PowerLoss, 20);
    simulation.lose_partials(TIMELINE);
    simulation.start_node(HOLDER);
    simulation.run_seconds(5);
    // A failed read makes a node look for its objects.
    for node in PEERS {
        read_bytes(&mut simulation, node, 0..HELD_BYTES);
    }
    simulation.run_seconds(40);
    for node in PEERS {
        assert_eq!(
            read_bytes(&mut simulation, node, 0..HELD_BYTES).len() as u64,
            HELD_BYTES
        );
        assert_eq!(
            read_bytes(&mut simulation, node, HELD_BYTES..HELD_BYTES + 20),
            []
        );
    }
    // The holder has stored its bytes, and has passed the remainder like its peers.
    assert!(is_verified(&simulation, HOLDER));
    assert_eq!(simulation.get_archived_lsn(TIMELINE), Lsn(HELD_BYTES));
    assert_eq!(
        read_bytes(&mut simulation, HOLDER, 0..HELD_BYTES).len() as u64,
        HELD_BYTES
    );
    assert_eq!(
        read_bytes(&mut simulation, HOLDER, HELD_BYTES..HELD_BYTES + 20),
        []
    );
}

#[test]
fn lagging_holder_that_cannot_offload_supplies_its_peers_but_no_client() {
    let mut simulation = offload_beside_stopped_holder(Shutdown::PowerLoss, 20);
    simulation.lose_partials(TIMELINE);
    // It passes the remainder only after it has stored its own bytes.
    simulation.add_fault(Fault::Store(HOLDER, StoreFault::Refusal));
    simulation.start_node(HOLDER);
    simulation.run_seconds(5);
    for node in PEERS {
        read_bytes(&mut simulation, node, 0..HELD_BYTES);
    }
    simulation.run_seconds(40);
    for node in PEERS {
        let data = read_bytes(&mut simulation, node, 0..HELD_BYTES);
        assert_eq!(data.len() as u64, HELD_BYTES);
        let remainder = read_bytes(&mut simulation, node, HELD_BYTES..HELD_BYTES + 20);
        assert_eq!(remainder, []);
    }
    assert!(!is_verified(&simulation, HOLDER));
    assert_eq!(read_bytes(&mut simulation, HOLDER, 0..HELD_BYTES), []);
}

/// A donor's refusal would otherwise hide its state.
#[test]
fn rebooted_replica_learns_a_later_term_from_peers_that_cannot_read_its_missing_bytes() {
    let mut simulation = offload_beside_stopped_holder(Shutdown::PowerLoss, 20);
    simulation.open_timeline(RIVAL_WRITER, TIMELINE);
    simulation.run_seconds(5);
    let term = simulation.get_progress(PEERS[0], TIMELINE).unwrap().term;
    assert!(term.0 > 1);
    for node in PEERS {
        simulation.add_fault(Fault::Store(node, StoreFault::Refusal));
    }
    simulation.start_node(HOLDER);
    simulation.wait_until(20, |simulation| {
        simulation
            .get_progress(HOLDER, TIMELINE)
            .is_some_and(|progress| (progress.term, progress.commit_lsn) == (term, Lsn(HELD_BYTES)))
    });
}

/// The holder needs a term in common with its peers, or else a stored `commit_lsn`.
#[test]
fn holder_keeps_its_bytes_although_it_has_missed_later_writers() {
    for (idle_seconds, writer_count) in [(0, 1), (0, 15), (6, 20)] {
        let mut simulation = start_scenario(0);
        let held_lsn = simulation.commit_bytes(HELD_BYTES);
        simulation.wait_until(1, |simulation| {
            simulation.get_disk_range(HOLDER, TIMELINE).end == held_lsn
        });
        simulation.run_seconds(idle_seconds);
        simulation.stop_node(HOLDER, Shutdown::PowerLoss);
        for _ in 0..writer_count {
            simulation.open_timeline(WRITER, TIMELINE);
            simulation.run_seconds(2);
            simulation.commit_bytes(1);
        }
        simulation.start_node(HOLDER);
        simulation.check_convergence();
        assert_eq!(
            simulation.get_count("disk.truncate"),
            0,
            "writer_count {writer_count}"
        );
    }
}
