//! External consumers, which choose their own ids and incarnations.

use walbroker_core::TenantId;
use walbroker_core::progress::NodeRole;

use super::fixture::*;
use crate::{Participant, Reporter};

#[test]
fn only_a_replica_receives_a_consumer_that_returns_with_a_lower_incarnation() {
    let mut network = Network::with_nodes(1, &[1, 2]);
    network.clients[0].state.accept_any_consumer_incarnation();
    network.publish_lsn(0, TIMELINE, 0);
    network.publish_lsn(1, TIMELINE, 0);
    for (boot_count, lsn) in [(10, 100), (1, 200)] {
        let consumer = network.add_client(create_participant(5000, boot_count), None);
        network.publish_lsn(consumer, TIMELINE, lsn);
        network.run_millis(200);
        let session = network.get_stream(consumer, 0).session;
        network.routers[0].close_session(session);
        network.clients.pop();
    }
    let lsns = [0, 1].map(|client| network.get_lsn(client, TIMELINE, 5000));
    assert_eq!(lsns, [Some(200), Some(100)]);
}

#[test]
fn tenant_with_the_id_of_a_node_neither_replaces_nor_hides_it() {
    let mut network = Network::with_nodes(1, &[2]);
    network.publish_lsn(0, TIMELINE, 0);
    let tenant = Some(TenantId(7));
    network.clients[0].state.register_timeline(TIMELINE, tenant);
    let participant = Participant {
        cluster: CLUSTER,
        reporter: Some(Reporter {
            role: NodeRole::PageServer,
            ..create_reporter(1, u64::MAX)
        }),
    };
    let consumer = network.add_client(participant.clone(), tenant);
    network.publish_lsn(consumer, TIMELINE, 100);
    network.run_millis(200);
    assert_eq!(network.get_lsn(0, TIMELINE, 1), Some(100));
    network.clients.pop();

    let node = network.add_client(create_participant(1, 1), None);
    assert!(
        network.routers[0]
            .open_session(network.now, participant, tenant)
            .is_err()
    );
    network.publish_lsn(node, TIMELINE, 200);
    network.run_millis(200);
    assert_eq!(network.get_lsn(0, TIMELINE, 1), Some(200));
}

#[test]
fn consumers_of_another_tenant_take_no_slot_and_appear_only_in_their_own_views() {
    for replica_index in [0, 16] {
        let mut network = Network::with_nodes(1, &[]);
        let [other, owner] = [7, 8].map(|id| Some(TenantId(id)));
        let mut sessions = Vec::from_iter((1000..1016).map(|node| (node, other)));
        sessions.insert(replica_index, (1, None));
        for (node, tenant) in sessions.into_iter().chain([(5000, owner)]) {
            let client = network.add_client(create_participant(node, 0), tenant);
            let state = &mut network.clients[client].state;
            state.register_timeline(TIMELINE, owner);
            state.publish_progress(TIMELINE, create_progress(10));
            network.run_millis(100);
        }
        let observer = network.add_client(
            Participant {
                cluster: CLUSTER,
                reporter: None,
            },
            None,
        );
        network.clients[observer].state.subscribe_timeline(TIMELINE);
        network.run_millis(100);
        network.clients[8]
            .state
            .publish_progress(TIMELINE, create_progress(1 << 40));
        network.run_millis(100);
        let observed = network.clients[observer]
            .view
            .keys()
            .map(|(_, node)| node.0);
        assert_eq!(Vec::from_iter(observed), [1, 5000]);
        let count_reports = |tenant| {
            network.routers[0]
                .get_timeline(network.now, CLUSTER, TIMELINE, tenant)
                .reports
                .len()
        };
        assert_eq!([None, other].map(count_reports), [2, 14]);
    }
}
