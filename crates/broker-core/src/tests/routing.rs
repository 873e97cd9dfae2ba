use std::collections::BTreeSet;

use walbroker_core::progress::NodeLoad;
use walbroker_core::{NodeId, TenantId, TimelineId};

use super::fixture::*;
use crate::*;

/// Client 0 is log node 1 at LSN 10, and client 1 is a page server that has received that.
fn create_pair(broker_count: usize) -> Network {
    let mut network = Network::with_nodes(broker_count, &[1, 100]);
    network.publish_lsn(0, TIMELINE, 10);
    network.run_millis(100);
    network.clients[1].state.subscribe_timeline(TIMELINE);
    network.run_millis(100);
    assert_eq!(network.get_lsn(1, TIMELINE, 1), Some(10));
    network
}

#[test]
fn report_reaches_only_the_other_subscribers_of_its_timeline() {
    for subscriber_count in 1..=6 {
        let mut network = Network::with_nodes(1, &[1, 2, 3, 4, 5, 6, 7, 8]);
        network.clients[7].state.subscribe_timeline(9.into());
        for client in &mut network.clients[1..=subscriber_count] {
            client.state.subscribe_timeline(TIMELINE);
        }
        for lsn in 1..=3 {
            network.publish_lsn(0, TIMELINE, lsn);
            network.run_millis(100);
        }
        for (index, client) in network.clients.iter().enumerate() {
            let is_subscriber = (1..=subscriber_count).contains(&index);
            assert_eq!(client.report_count, 3 * usize::from(is_subscriber));
            assert_eq!(
                network.get_lsn(index, TIMELINE, 1),
                is_subscriber.then_some(3)
            );
        }
    }
}

#[test]
fn stalled_subscriber_has_a_bounded_backlog_and_gets_the_latest_values() {
    let mut network = Network::with_nodes(1, &[1, 100, 101]);
    let timelines = (0..2000).map(TimelineId::from);
    for timeline in timelines.clone() {
        network.clients[1].state.subscribe_timeline(timeline);
        network.clients[2].state.subscribe_timeline(timeline);
    }
    network.get_stream(2, 0).blocks_responses = true;
    for lsn in 1..=200 {
        timelines
            .clone()
            .for_each(|timeline| network.publish_lsn(0, timeline, lsn));
        network.run_millis(100);
    }
    let responses = network.get_stream(2, 0).responses.iter();
    assert!(responses.map(BrokerMessage::get_cost).sum::<usize>() < 512 << 10);
    assert_eq!(network.clients[1].report_count, 400_000);

    network.get_stream(2, 0).blocks_responses = false;
    network.run_millis(200);
    let statistics = network.routers[0].get_statistics();
    assert!(statistics.conflated_count > 300_000);
    assert_eq!(
        statistics.delivery_count + statistics.conflated_count,
        800_000
    );
    for lsn in [200, 201] {
        timelines
            .clone()
            .for_each(|timeline| network.publish_lsn(0, timeline, lsn));
        network.run_millis(100);
        assert!(
            timelines
                .clone()
                .all(|timeline| network.get_lsn(2, timeline, 1) == Some(lsn))
        );
    }
}

#[test]
fn slow_subscriber_gets_small_messages_and_every_timeline() {
    let mut network = Network::with_nodes(1, &[1, 2, 3, 4, 100]);
    let timelines = (0..10_000).map(TimelineId::from);
    for timeline in timelines.clone() {
        network.clients[4].state.subscribe_timeline(timeline);
    }
    for lsn in 1..=200 {
        for (index, timeline) in timelines.clone().enumerate() {
            network.publish_lsn(index % 4, timeline, lsn);
        }
        let stream = network.get_stream(4, 0);
        stream.blocks_responses = lsn % 10 != 0;
        let largest_cost = stream.responses.iter().map(BrokerMessage::get_cost).max();
        assert!(largest_cost < Some(48 << 10), "{largest_cost:?}");
        network.run_millis(20);
    }
    assert!(network.routers[0].get_statistics().conflated_count > 1_000_000);
    for (timeline, node) in timelines.zip((1..=4).cycle()) {
        assert!(network.get_lsn(4, timeline, node) > Some(100));
    }
}

#[test]
fn overloaded_broker_gets_conflated_reports_and_starves_no_timeline() {
    let mut network = Network::with_nodes(1, &[1, 100]);
    let timelines = (0..20_000).map(TimelineId::from);
    for timeline in timelines.clone() {
        network.publish_lsn(0, timeline, 0);
        network.clients[1].state.subscribe_timeline(timeline);
    }
    network.run_millis(2000);
    for lsn in 1..=40 {
        timelines
            .clone()
            .for_each(|timeline| network.publish_lsn(0, timeline, lsn));
        network.get_stream(0, 0).blocks_requests = lsn % 4 != 0;
        network.run_millis(20);
    }
    assert!(network.routers[0].get_statistics().update_count < 200_000);
    assert!(
        timelines
            .clone()
            .all(|timeline| network.get_lsn(1, timeline, 1) > Some(20))
    );
}

#[test]
fn restarted_broker_is_rebuilt_without_a_new_publication() {
    let mut network = create_pair(1);
    network.get_stream(1, 0).blocks_responses = true;
    network.publish_lsn(0, TIMELINE, 20);
    network.run_millis(100);
    network.restart_broker(0);
    network.run_millis(100);
    assert_eq!(network.get_lsn(1, TIMELINE, 1), Some(20));
}

#[test]
fn stale_second_broker_does_not_move_the_view_backwards() {
    let mut network = create_pair(2);
    network.get_stream(1, 0).blocks_responses = true;
    network.publish_lsn(0, TIMELINE, 20);
    network.run_millis(100);
    network.get_stream(0, 0).blocks_requests = true;
    // A truncation lowers the positions, so only the report order can decide.
    network.publish_lsn(0, TIMELINE, 15);
    network.run_millis(100);
    network.get_stream(1, 0).blocks_responses = false;
    network.run_millis(100);
    assert_eq!(network.clients[1].report_count, 3);

    network.clients[1].state.replay_reports(TIMELINE);
    network.run_millis(100);
    assert_eq!(network.clients[1].report_count, 4);
    assert_eq!(network.get_lsn(1, TIMELINE, 1), Some(15));
}

#[test]
fn rows_in_flight_are_not_attributed_to_the_next_timeline_of_a_handle() {
    let mut network = create_pair(1);
    network.get_stream(1, 0).blocks_responses = true;
    for lsn in [20, 5, 30] {
        network.publish_lsn(0, TIMELINE, lsn);
        network.run_millis(100);
    }
    network.clients[1].state.unregister_timeline(TIMELINE);
    network.clients[1].state.subscribe_timeline(9.into());
    network.get_stream(1, 0).blocks_responses = false;
    network.run_millis(100);
    assert_eq!(network.clients[1].report_count, 1);
}

#[test]
fn higher_incarnation_replaces_a_session_and_a_lower_one_is_refused() {
    let mut network = create_pair(1);
    let old_session = network.clients[0].streams.remove(&0).unwrap().session;
    let successor = network.add_client(create_participant(1, 1), None);
    network.publish_lsn(successor, TIMELINE, 3);
    network.run_millis(100);
    assert_eq!(network.get_lsn(1, TIMELINE, 1), Some(3));

    let (router, now) = (&mut network.routers[0], network.now);
    let result = router.handle_message(now, old_session, &ClientMessage::default());
    assert_eq!(result, Err(SessionError::Closed));
    let result = router.open_session(now, create_participant(1, 0), None);
    assert!(matches!(result, Err(SessionError::StaleIncarnation { .. })));
    router.close_session(old_session);
    assert_eq!(router.get_statistics().session_count, 2);
}

#[test]
fn client_detects_silence_in_either_direction() {
    for (blocks_requests, detection_millis) in [(false, 3100), (true, 21_000)] {
        let mut network = create_pair(1);
        network.run_millis(60_000);
        network.get_stream(1, 0).blocks_requests = blocks_requests;
        network.get_stream(1, 0).blocks_responses = !blocks_requests;
        for expected in [false, true] {
            network.run_millis(detection_millis / 2);
            assert_eq!(
                network.clients[1].state.is_broker_silent(network.now, 0),
                expected
            );
        }
    }
}

#[test]
fn clusters_with_equal_node_and_timeline_ids_do_not_mix() {
    let mut network = create_pair(1);
    for node in [1, 100] {
        network.add_client(
            Participant {
                cluster: 2.into(),
                ..create_participant(node, 0)
            },
            None,
        );
    }
    network.publish_lsn(2, TIMELINE, 99);
    network.clients[2].state.publish_load(NodeLoad::default());
    network.clients[3].state.subscribe_timeline(TIMELINE);
    network.run_millis(1000);
    assert_eq!(
        [1, 3].map(|client| network.get_lsn(client, TIMELINE, 1)),
        [Some(10), Some(99)]
    );
    assert_eq!(
        [1, 3].map(|client| network.clients[client].loads.len()),
        [0, 1]
    );
}

#[test]
fn tenant_session_receives_only_its_own_timelines_and_no_loads() {
    let mut network = Network::with_nodes(1, &[1]);
    let tenants = [Some(TenantId(0)), Some(TenantId(1)), None];
    let observer = Participant {
        cluster: CLUSTER,
        reporter: None,
    };
    network.clients[0].state.publish_load(NodeLoad::default());
    // The writers join at different times, so that snapshots, full rows and deltas are all filtered.
    for lsn in [10, 20, 5, 30, 40, 50] {
        let writer = network.add_client(observer.clone(), tenants[0]);
        for (timeline, tenant) in (0..).map(TimelineId::from).zip(tenants) {
            network.clients[0].state.register_timeline(timeline, tenant);
            network.clients[0]
                .state
                .publish_progress(timeline, create_progress(lsn));
            network.clients[writer].state.subscribe_timeline(timeline);
        }
        network.run_millis(1000);
        for client in &network.clients[1..] {
            assert_eq!(
                client.view,
                [((TIMELINE, NodeId(1)), create_progress(lsn))].into()
            );
            assert!(client.loads.is_empty());
        }
    }
}

#[test]
fn publication_is_ordered_by_sequence_and_can_be_withdrawn() {
    let mut network = create_pair(1);
    let mut last_serial = None;
    let mut publish = |sequence, reports, withdrawn_timelines| {
        let reporter = create_reporter(2, 0);
        let publication = Publication {
            tenant: None,
            cluster: CLUSTER,
            reporter,
            sequence,
            withdrawn_timelines,
            reports,
            load: None,
        };
        let serial = network.routers[0]
            .handle_publication(network.now, &publication)
            .unwrap();
        let is_new = last_serial.replace(serial) != Some(serial);
        network.run_millis(100);
        let view = network.routers[0].get_timeline(network.now, CLUSTER, TIMELINE, None);
        let stored_lsn = view
            .reports
            .get(1)
            .map(|view| view.report.progress.flush_lsn.0);
        (is_new, stored_lsn, network.get_lsn(1, TIMELINE, 2))
    };
    let create_reports = |lsn| vec![(TIMELINE, create_progress(lsn))];
    assert_eq!(
        publish(5, create_reports(50), vec![]),
        (true, Some(50), Some(50))
    );
    assert_eq!(
        publish(4, create_reports(60), vec![]),
        (false, Some(50), Some(50))
    );
    assert_eq!(publish(6, vec![], vec![TIMELINE]), (false, None, Some(50)));
    assert_eq!(
        publish(7, create_reports(70), vec![]),
        (false, Some(70), Some(70))
    );
}

#[test]
fn large_fleet_flushes_in_groups() {
    for (node_count, group_count) in [(140, 1), (400, 3)] {
        let mut network = Network::with_nodes(1, &Vec::from_iter(0..node_count));
        for client in &mut network.clients {
            client.state.subscribe_timeline(TIMELINE);
        }
        network.run_millis(100);
        // The last client sends after all others have been polled.
        network.publish_lsn(node_count as usize - 1, TIMELINE, 10);
        network.run_millis(20);
        let subscribers = network.clients.iter().rev().skip(1);
        let deadlines = BTreeSet::from_iter(subscribers.map(|client| {
            network.routers[0]
                .get_deadline(client.streams[&0].session)
                .unwrap()
        }));
        assert_eq!(deadlines.len(), group_count);
    }
}

#[test]
fn compaction_after_a_mass_removal_loses_and_repeats_no_report() {
    let mut network = Network::with_nodes(2, &[1, 100]);
    let timelines = Vec::from_iter((0..3000).map(TimelineId::from));
    for &timeline in &timelines {
        network.clients[1].state.subscribe_timeline(timeline);
        network.publish_lsn(0, timeline, 1);
    }
    network.run_millis(500);
    // These rows arrive after their handles are freed.
    network.get_stream(1, 0).blocks_responses = true;
    for &timeline in &timelines {
        network.publish_lsn(0, timeline, 2);
    }
    network.run_millis(400);
    let (kept, removed): (Vec<_>, Vec<_>) = timelines
        .iter()
        .partition(|timeline| timeline.low % 10 == 0);
    for client in &mut network.clients {
        for &timeline in &removed {
            client.state.unregister_timeline(timeline);
        }
    }
    network.run_millis(1200);
    for client in &network.clients {
        assert_eq!(client.state.get_handle_count(), kept.len());
    }
    network.get_stream(1, 0).blocks_responses = false;
    network.run_millis(500);
    for &timeline in &kept {
        network.publish_lsn(0, timeline, 3);
    }
    network.run_millis(500);
    for &timeline in &kept {
        assert_eq!(network.get_lsn(1, timeline, 1), Some(3));
    }
    assert_eq!(
        network.clients[1].report_count,
        2 * timelines.len() + kept.len()
    );
    for router in &network.routers {
        assert_eq!(router.get_statistics().registration_count, 2 * kept.len());
    }
}
