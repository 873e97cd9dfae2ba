use walbroker_core::progress::NodeLoad;
use walbroker_core::timeouts::CLIENT_SILENCE_TIMEOUT;
use walbroker_core::{Instant, TenantId, TimelineId};

use super::fixture::*;
use crate::*;

#[test]
fn session_quota_refuses_by_name_and_reserves_sessions_for_nodes() {
    let mut router = Router::new(RouterSettings {
        max_sessions: 3,
        ..RouterSettings::default()
    });
    let observer = Participant {
        cluster: CLUSTER,
        reporter: None,
    };
    let mut open_session =
        |participant, tenant| router.open_session(Instant::ZERO, participant, tenant);
    open_session(observer.clone(), Some(TenantId(1))).unwrap();
    let error = open_session(observer, Some(TenantId(2))).unwrap_err();
    assert!(matches!(
        error,
        SessionError::TenantQuotaExceeded { limit: 1, .. }
    ));
    // The last one replaces a session, so it needs no further quota.
    for node in [1, 2, 2] {
        open_session(create_participant(node, 0), None).unwrap();
    }
    let error = open_session(create_participant(3, 0), None).unwrap_err();
    assert!(error.to_string().contains("max_sessions = 3"), "{error}");
}

#[test]
fn refused_registration_spares_the_session_and_is_retried() {
    let mut network = Network::new(
        1,
        RouterSettings {
            max_registrations: 4,
            ..RouterSettings::default()
        },
    );
    let [subscriber, other, publisher] =
        [100, 101, 1].map(|node| network.add_client(create_participant(node, 0), None));
    let timelines = [0, 1].map(TimelineId::from);
    network.clients[other].state.subscribe_timeline(TIMELINE);
    for lsn in [10, 20] {
        for timeline in timelines {
            network.clients[subscriber]
                .state
                .subscribe_timeline(timeline);
            network.publish_lsn(publisher, timeline, lsn);
        }
        network.run_millis(100);
    }
    let refusal = network.clients[publisher].refusal.take().unwrap();
    assert!(refusal.contains("max_registrations = 4"), "{refusal}");
    assert_eq!(
        timelines.map(|timeline| network.get_lsn(subscriber, timeline, 1)),
        [Some(20), None]
    );

    let session = network.clients[other].streams.remove(&0).unwrap().session;
    network.routers[0].close_session(session);
    network.run_millis(11_000);
    assert_eq!(
        timelines.map(|timeline| network.get_lsn(subscriber, timeline, 1)),
        [Some(20); 2]
    );
}

#[test]
fn timeline_refuses_a_publisher_beyond_the_slot_count() {
    let mut network = Network::with_nodes(1, &Vec::from_iter(0..=MAX_PUBLISHER_COUNT as u32));
    for client in 0..=MAX_PUBLISHER_COUNT {
        network.publish_lsn(client, TIMELINE, client as u64);
    }
    network.run_millis(100);
    assert_eq!(network.clients[0].view.len(), MAX_PUBLISHER_COUNT - 1);
    let refusal = network.clients[MAX_PUBLISHER_COUNT].refusal.take().unwrap();
    assert!(refusal.contains("16 publishers"), "{refusal}");
}

#[test]
fn churn_and_departed_nodes_leave_no_state() {
    let mut network = Network::new(
        1,
        RouterSettings {
            max_session_timelines: 1,
            ..RouterSettings::default()
        },
    );
    let clients = [1, 2].map(|node| network.add_client(create_participant(node, 0), None));
    for timeline in 1..100 {
        for client in clients {
            network.clients[client]
                .state
                .unregister_timeline((timeline - 1).into());
            network.publish_lsn(client, timeline.into(), 10);
        }
        network.run_millis(60);
        assert_eq!(network.get_lsn(0, timeline.into(), 2), Some(10));
        assert_eq!(network.routers[0].get_statistics().timeline_count, 1);
    }
    network.publish_lsn(0, TIMELINE, 10);
    network.clients[1].state.unregister_timeline(99.into());
    network.run_millis(60);
    assert!(
        network.clients[0]
            .refusal
            .take()
            .unwrap()
            .contains("max_session_timelines = 1")
    );
    assert_eq!(network.routers[0].get_statistics().registration_count, 1);

    let router = &mut network.routers[0];
    assert_eq!(
        router.expire_session(network.now + CLIENT_SILENCE_TIMEOUT / 2),
        None
    );
    while router
        .expire_session(network.now + CLIENT_SILENCE_TIMEOUT)
        .is_some()
    {}
    let statistics = router.get_statistics();
    assert_eq!(statistics.expired_session_count, 2);
    assert_eq!(
        [
            statistics.cluster_count,
            statistics.session_count,
            statistics.timeline_count
        ],
        [0; 3]
    );
}

#[test]
fn writers_cannot_exhaust_the_quota_of_consumers() {
    let mut router = Router::new(RouterSettings {
        max_sessions: 10,
        ..RouterSettings::default()
    });
    let results = [None, None, Some(100), Some(101)].map(|node| {
        let participant = Participant {
            cluster: CLUSTER,
            reporter: node.map(|node| create_reporter(node, 0)),
        };
        router
            .open_session(Instant::ZERO, participant, Some(TenantId(1)))
            .is_ok()
    });
    assert_eq!(results, [true, false, true, false]);
}

/// The statistics cover only some collections. The `Debug` text has a line for every element of
/// every collection. Each round needs the whole of both quotas, so a leaked unit fails the next.
#[test]
fn state_does_not_grow_with_new_clusters_nodes_and_timelines() {
    let settings = RouterSettings {
        max_sessions: 6,
        max_registrations: 60,
        ..RouterSettings::default()
    };
    let mut network = Network::new(1, settings);
    let line_counts = Vec::from_iter((0..20_u32).map(|round| {
        for node in round * 6..round * 6 + 6 {
            let participant = Participant {
                cluster: u128::from(round).into(),
                ..create_participant(node, 0)
            };
            let client = network.add_client(participant, None);
            network.clients[client]
                .state
                .publish_load(NodeLoad::default());
            for timeline in round * 10..round * 10 + 10 {
                network.publish_lsn(client, u128::from(timeline).into(), 10);
            }
        }
        network.run_millis(100);
        for client in network.clients.drain(..) {
            assert_eq!((client.view.len(), client.refusal), (50, None));
            network.routers[0].close_session(client.streams[&0].session);
        }
        format!("{:#?}", network.routers[0]).lines().count()
    }));
    assert_eq!(line_counts, [line_counts[0]; 20]);
}

#[test]
fn refused_timelines_are_registered_once_their_node_is_below_the_quota() {
    let settings = RouterSettings {
        max_session_timelines: 100,
        ..RouterSettings::default()
    };
    let mut network = Network::new(1, settings);
    let client = network.add_client(create_participant(1, 0), None);
    (0..120).for_each(|id| network.publish_lsn(client, id.into(), 10));
    network.run_millis(100);
    (0..100).for_each(|id| network.clients[client].state.unregister_timeline(id.into()));
    network.run_millis(25_000);
    assert_eq!(network.routers[0].get_statistics().registration_count, 20);
}

#[test]
fn refused_session_is_listed_until_the_refusals_stop() {
    let mut router = Router::new(RouterSettings {
        max_sessions: 1,
        ..RouterSettings::default()
    });
    let [_, result] =
        [1, 2].map(|id| router.open_session(Instant::ZERO, create_participant(id, 0), None));
    assert_eq!(
        router.list_refusals(CLUSTER),
        [(walbroker_core::NodeId(2), result.unwrap_err())]
    );
    router.expire_session(Instant::ZERO + CLIENT_SILENCE_TIMEOUT);
    assert_eq!(router.list_refusals(CLUSTER), []);
}

#[test]
fn high_handle_of_one_tenant_leaves_registrations_for_another() {
    let mut router = Router::new(RouterSettings {
        max_registrations: 800,
        ..RouterSettings::default()
    });
    let registration_counts = [1, 2].map(|id| {
        let (participant, tenant) = (create_participant(id, 0), Some(TenantId(id)));
        let session = router.open_session(Instant::ZERO, participant, tenant);
        let registrations = (0..80).rev().map(|handle| Registration {
            handle,
            timeline: u128::from(handle).into(),
            is_publisher: false,
            tenant,
            has_no_consumer: false,
            fork_lsn: Default::default(),
        });
        let message = ClientMessage {
            registrations: registrations.collect(),
            ..ClientMessage::default()
        };
        (router.handle_message(Instant::ZERO, session.unwrap(), &message)).unwrap();
        router.get_statistics().registration_count
    });
    assert_eq!(registration_counts, [70, 79]);
}
