use futures::{StreamExt, TryStreamExt, stream};
use tonic::Code;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;
use tonic_reflection::pb::v1::server_reflection_response::MessageResponse;
use walbroker_client::progress::Participant;
use walbroker_core::TimelineId;
use walbroker_proto::v1::*;
use walbroker_proto::{Identity, Transport};

use crate::support::*;

#[tokio::test]
async fn plain_calls_and_sessions_share_reports() {
    let broker = TestBroker::start_plaintext();
    let (mut stub, node) = (
        broker.create_stub(&Transport::default()),
        broker.start_node(1),
    );
    let load = Some(NodeLoad {
        stream_count: 5,
        ..NodeLoad::default()
    });
    let mut known_session_id = None;
    for (timeline, lsn, is_new_session) in [(TIMELINE, 10, true), (7.into(), 500, false)] {
        let request = PublishRequest {
            load,
            known_session_id,
            ..create_publish_request(2, timeline, lsn)
        };
        let response = stub.publish(request).await.unwrap().into_inner();
        assert_eq!(response.is_new_session, is_new_session);
        known_session_id = Some(response.session_id);
    }
    expect_report(&node, 2, 10).await;

    // The watched timeline is the last of the largest request, which needs several windows.
    let timelines = (100..10_099).map(TimelineId::from).chain([TIMELINE]);
    let request = WatchRequest {
        cluster: String::new(),
        timelines: timelines.map(|id| id.to_string()).collect(),
    };
    let responses = stub.watch(request).await.unwrap().into_inner();
    let mut reports = responses
        .flat_map(|response| stream::iter(response.unwrap().reports))
        .map(|report| (report.node, report.progress.unwrap().flush_lsn));
    assert_eq!(run_with_timeout(reports.next()).await, Some((2, 10)));
    node.publish_progress(TIMELINE, create_progress(20));
    assert_eq!(run_with_timeout(reports.next()).await, Some((1, 20)));

    let fleet = stub
        .get_fleet(GetFleetRequest::default())
        .await
        .unwrap()
        .into_inner();
    assert_eq!(
        Vec::from_iter(fleet.nodes.iter().map(|node| node.load)),
        [None, load]
    );
    let request = ListWorstTimelinesRequest {
        cluster: fleet.cluster,
        limit: 2,
        ..Default::default()
    };
    let worst = stub
        .list_worst_timelines(request)
        .await
        .unwrap()
        .into_inner();
    let sizes = worst
        .retained
        .unwrap()
        .timelines
        .into_iter()
        .map(|view| view.retained_bytes);
    assert_eq!(Vec::from_iter(sizes), [500, 20]);

    drop(reports);
    broker.wait_for_metric("timelines", 2).await;
}

#[tokio::test]
async fn invalid_requests_are_refused_by_name() {
    let broker = TestBroker::start_plaintext();
    let mut stub = broker.create_stub(&Transport::default());
    let valid = create_publish_request(1, TIMELINE, 10);
    let long_rack = Reporter {
        rack: "r".repeat(256),
        ..valid.reporter.clone().unwrap()
    };
    for (request, expected) in [
        (
            PublishRequest {
                cluster: "x".repeat(100_000),
                ..valid.clone()
            },
            "invalid cluster",
        ),
        (
            PublishRequest {
                reporter: None,
                ..valid.clone()
            },
            "missing field reporter",
        ),
        (
            PublishRequest {
                reporter: Some(Reporter::default()),
                ..valid.clone()
            },
            "missing field role",
        ),
        (
            PublishRequest {
                reporter: Some(long_rack),
                ..valid.clone()
            },
            "rack has 256 bytes",
        ),
        (
            PublishRequest {
                withdrawn_timelines: vec![String::new(); 10_001],
                ..valid.clone()
            },
            "10001 entries",
        ),
    ] {
        assert_refused(stub.publish(request).await, Code::InvalidArgument, expected);
    }
    let oversized = PublishRequest {
        cluster: "x".repeat(3 << 20),
        ..valid.clone()
    };
    assert_refused(stub.publish(oversized).await, Code::OutOfRange, "2097152");
    assert_refused(
        stub.watch(WatchRequest::default()).await,
        Code::InvalidArgument,
        "timelines",
    );
    broker.wait_for_metric("sessions", 0).await;

    for cluster in ["a", "b"].map(|digit| digit.repeat(32)) {
        stub.publish(PublishRequest {
            cluster,
            ..valid.clone()
        })
        .await
        .unwrap();
    }
    assert_refused(
        stub.get_fleet(GetFleetRequest::default()).await,
        Code::FailedPrecondition,
        "2 clusters",
    );
}

#[tokio::test]
async fn malformed_or_oversized_batch_ends_the_session_with_its_cause() {
    let broker = TestBroker::start_plaintext();
    let mut stub = broker.create_stub(&Transport::default());
    for (byte_count, code, expected) in [
        (3, Code::InvalidArgument, "malformed rows"),
        (3 << 20, Code::OutOfRange, "2097152"),
    ] {
        let hello = Participant {
            cluster: CLUSTER,
            reporter: None,
        };
        let batch = BrokerSessionRequest {
            row_keys: vec![0; byte_count].into(),
            ..BrokerSessionRequest::default()
        };
        let requests = stream::iter([hello.into(), batch]).chain(stream::pending());
        let responses = stub.session(requests).await.unwrap().into_inner();
        let result = run_with_timeout(responses.try_collect::<Vec<_>>()).await;
        assert_refused(result, code, expected);
        broker.wait_for_metric("sessions", 0).await;
    }
}

#[tokio::test]
async fn reflection_lists_only_the_served_services() {
    let broker = TestBroker::start_plaintext();
    let channel = Transport::default().create_lazy_channel(&broker.address, Identity::Broker);
    let requests = stream::iter([ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    }]);
    let mut stub = ServerReflectionClient::new(channel.unwrap());
    let responses = stub.server_reflection_info(requests).await.unwrap();
    let response = responses.into_inner().message().await.unwrap().unwrap();
    let Some(MessageResponse::ListServicesResponse(list)) = response.message_response else {
        panic!("unexpected response {response:?}");
    };
    assert_eq!(
        Vec::from_iter(list.service.iter().map(|service| &service.name)),
        [
            "walbroker.v1.Broker",
            "walbroker.v1.FleetHealth",
            "walbroker.v1.GatewayRegistry",
            "grpc.health.v1.Health",
            "grpc.reflection.v1.ServerReflection",
            "grpc.reflection.v1alpha.ServerReflection",
        ]
    );
}

#[tokio::test]
async fn session_id_shows_a_restart_after_the_first_reply_was_lost() {
    let mut broker = TestBroker::start_plaintext();
    let mut ids = Vec::new();
    for _ in 0..2 {
        let mut stub = broker.create_stub(&Transport::default());
        for lsn in 1..=2 {
            let response = stub.publish(create_publish_request(1, TIMELINE, lsn)).await;
            ids.push(response.unwrap().into_inner().session_id);
        }
        broker.restart_service();
    }
    assert!(
        ids[0] == ids[1] && ids[1] != ids[2] && ids[2] == ids[3],
        "{ids:?}"
    );
}

#[tokio::test]
async fn watch_outlasts_a_reader_that_is_slower_than_the_session_timeout() {
    let broker = TestBroker::start_plaintext();
    let timelines = Vec::from_iter((0..10_000).map(TimelineId::from));
    let request = WatchRequest {
        cluster: CLUSTER.to_string(),
        timelines: timelines.iter().map(ToString::to_string).collect(),
    };
    let mut stub = broker.create_stub(&Transport::default());
    let mut responses = stub.watch(request).await.unwrap().into_inner();
    let (node, last_lsn) = (broker.start_node(1), 400);
    for lsn in 1..=last_lsn {
        for &timeline in &timelines {
            node.register_timeline(timeline, None);
            node.publish_progress(timeline, create_progress(lsn));
        }
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
    let mut latest_count = 0;
    while latest_count < timelines.len() {
        let response = run_with_timeout(responses.message())
            .await
            .unwrap()
            .unwrap();
        let lsns = response
            .reports
            .iter()
            .map(|report| report.progress.unwrap().flush_lsn);
        latest_count += lsns.filter(|&lsn| lsn == last_lsn).count();
    }
}

#[tokio::test]
async fn watched_timeline_counts_as_five_registrations_until_its_watch_ends() {
    let settings = walbroker_broker::RouterSettings {
        max_registrations: 9,
        ..Default::default()
    };
    let broker = TestBroker::start(Transport::default(), settings);
    let open_watch = async || {
        let (cluster, timelines) = (CLUSTER.to_string(), vec![TIMELINE.to_string()]);
        let mut stub = broker.create_stub(&Transport::default());
        let response = stub.watch(WatchRequest { cluster, timelines }).await;
        response.unwrap().into_inner()
    };
    for _ in 0..2 {
        broker.wait_for_metric("registrations", 0).await;
        let _first_watch = open_watch().await;
        broker.wait_for_metric("registrations", 1).await;
        let responses = open_watch().await.take(10).try_collect::<Vec<_>>();
        assert_refused(
            responses.await,
            Code::ResourceExhausted,
            "max_registrations",
        );
    }
}

/// Returns the reply's `is_new_session`.
async fn send_publication(broker: &TestBroker, request: PublishRequest) -> tonic::Result<bool> {
    let mut stub = broker.create_stub(&Transport::default());
    Ok(stub.publish(request).await?.get_ref().is_new_session)
}

#[tokio::test]
async fn is_new_session_outlasts_a_quota_error() {
    let settings = walbroker_broker::RouterSettings {
        max_registrations: 1,
        ..Default::default()
    };
    let broker = TestBroker::start(Transport::default(), settings);
    let mut request = create_publish_request(1, TIMELINE, 1);
    (request.reports).extend(create_publish_request(1, 7.into(), 1).reports);
    let result = send_publication(&broker, request.clone()).await;
    assert_refused(result, Code::ResourceExhausted, "max_registrations");
    request.reports.clear();
    assert!(send_publication(&broker, request).await.unwrap());
}

#[tokio::test]
async fn is_new_session_outlasts_any_number_of_lost_replies() {
    let mut broker = TestBroker::start_plaintext();
    let mut known_session_id = None;
    for _ in 0..2 {
        let mut stub = broker.create_stub(&Transport::default());
        // The publisher repeats each call, and receives only the reply to the twentieth.
        for index in 0..25 {
            let request = PublishRequest {
                known_session_id,
                ..create_publish_request(1, TIMELINE, 1 + index / 10)
            };
            let response = stub.publish(request).await.unwrap().into_inner();
            assert_eq!(response.is_new_session, index < 20, "call {index}");
            if index == 19 {
                known_session_id = Some(response.session_id);
            }
        }
        broker.restart_service();
    }
}
