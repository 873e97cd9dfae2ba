//! Clients that write through gateways.

use walbroker_core::{Lsn, NodeId};
use walbroker_simulation::*;

use crate::scenario::*;

const CLIENT: ClientId = (TIMELINE, 0);
const SUCCESSOR: ClientId = (TIMELINE, 1);

/// Returns a fleet in which `CLIENT` has committed 100 bytes through the first gateway.
fn start_gateway_scenario(seed: u64) -> Simulation {
    let mut simulation = Simulation::new(SimulationSettings {
        seed,
        ..SimulationSettings::default()
    });
    simulation.create_timeline(MEMBERS, Lsn(0));
    GATEWAYS
        .into_iter()
        .for_each(|node| simulation.start_node(node));
    simulation.call_gateway(GATEWAYS[0], CLIENT, ClientAction::Open);
    simulation.wait_until(5, |simulation| simulation.is_client_open(CLIENT));
    commit_action(
        &mut simulation,
        GATEWAYS[0],
        CLIENT,
        ClientAction::Append(100),
    );
    simulation
}

/// Repeats `action` until the client has every acknowledgement.
#[track_caller]
fn commit_action(
    simulation: &mut Simulation,
    gateway: NodeId,
    client: ClientId,
    action: ClientAction,
) {
    for action in [action].into_iter().chain([ClientAction::Repeat; 10]) {
        simulation.call_gateway(gateway, client, action);
        simulation.run_for(std::time::Duration::from_millis(100));
        assert!(simulation.is_client_open(client));
        if !simulation.is_client_waiting(client) {
            return;
        }
    }
    panic!("{client:?} is still waiting");
}

#[test]
fn paused_gateway_that_wakes_with_appends_does_not_keep_preempting_its_client() {
    for seed in 0..20 {
        let mut simulation = start_gateway_scenario(seed);
        simulation.add_fault(Fault::Pause(GATEWAYS[0]));
        simulation.call_gateway(GATEWAYS[0], CLIENT, ClientAction::Append(50));
        commit_action(&mut simulation, GATEWAYS[1], CLIENT, ClientAction::Repeat);
        simulation.remove_fault(Fault::Pause(GATEWAYS[0]));
        let resumption_counts = [5, 30].map(|append_count| {
            for _ in 0..append_count {
                commit_action(
                    &mut simulation,
                    GATEWAYS[1],
                    CLIENT,
                    ClientAction::Append(10),
                );
            }
            simulation.get_count("delegation.Resume")
        });
        assert_eq!(resumption_counts[0], resumption_counts[1], "seed {seed}");
        assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(500));
        simulation.check_recovery();
    }
}

#[test]
fn deposed_client_is_fenced_by_a_quorum_of_which_one_member_knows_the_successor() {
    for seed in 0..20 {
        let mut simulation = start_gateway_scenario(seed);
        simulation.stop_node(MEMBERS[0], Shutdown::Crash);
        simulation.call_gateway(GATEWAYS[1], SUCCESSOR, ClientAction::Open);
        simulation.wait_until(5, |simulation| simulation.is_client_open(SUCCESSOR));
        for gateway in GATEWAYS {
            simulation.restart_node(gateway, Shutdown::Crash);
        }
        simulation.add_fault(Fault::Firewall {
            client: GATEWAYS[0],
            server: MEMBERS[1],
        });
        simulation.start_node(MEMBERS[0]);
        simulation.call_gateway(GATEWAYS[0], CLIENT, ClientAction::Append(50));
        simulation.run_seconds(8);
        assert_eq!(simulation.get_committed_lsn(TIMELINE), Lsn(100));
        simulation.heal_fleet();
        simulation.call_gateway(GATEWAYS[0], CLIENT, ClientAction::Repeat);
        simulation.wait_until(5, |simulation| !simulation.is_client_open(CLIENT));
        commit_action(
            &mut simulation,
            GATEWAYS[1],
            SUCCESSOR,
            ClientAction::Append(10),
        );
        simulation.check_recovery();
    }
}

#[test]
fn gateway_seeds_pass() {
    let results = run_seeds(&Vec::from_iter(GATEWAY_SEEDS.take(300)), 2);
    assert!(results.failures.is_empty(), "{:#?}", results.failures);
    for path in [
        "delegation.Open",
        "delegation.OpenAfter",
        "delegation.Resume",
        "gateway.AfterEnd",
        "gateway.Committed",
        "gateway.Compared",
        "gateway.ContentMismatch",
        "gateway.Fenced",
        "gateway.Interrupted",
        "gateway.Sealed",
        "gateway.Timeout",
    ] {
        assert_ne!(results.coverage.get_count(path), 0, "{path}");
    }
}
