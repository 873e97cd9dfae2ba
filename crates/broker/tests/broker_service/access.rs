use std::time::Duration;

use futures::{StreamExt, stream};
use tonic::Code::{NotFound, PermissionDenied};
use walbroker_broker::RouterSettings;
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_proto::v1::{
    GetFleetRequest, GetTimelineRequest, ListWorstTimelinesRequest, WatchRequest,
};
use walbroker_proto::{CertificateAuthority, Identity, Transport, TransportSettings};

use crate::support::*;

/// Returns a broker with TLS, and a function that creates the transport of any identity.
fn start_tls_broker() -> (TestBroker, impl Fn(Identity) -> Transport) {
    let directory = tempfile::tempdir().unwrap();
    let create_transport = move |identity| {
        let authority = CertificateAuthority::open(directory.path()).unwrap();
        let tls_directory = Some(
            authority
                .issue_certificate(identity, Duration::from_hours(1))
                .unwrap(),
        );
        Transport::new(&TransportSettings {
            tls_directory,
            ..TransportSettings::default()
        })
        .unwrap()
    };
    (
        TestBroker::start(
            create_transport(Identity::Broker),
            RouterSettings::default(),
        ),
        create_transport,
    )
}

#[tokio::test]
async fn only_its_own_certificate_reports_as_a_node() {
    let (broker, create_transport) = start_tls_broker();
    let addresses = [broker.address.clone()];
    for name in [
        "log-node-2",
        "page-server-1",
        "admin",
        "writer-1",
        "consumer-1-tenant-1",
    ] {
        let transport = create_transport(name.parse().unwrap());
        let expected = format!("{name} does not permit reporting as log-node-1");
        let request = create_publish_request(1, TIMELINE, 10);
        assert_refused(
            broker.create_stub(&transport).publish(request).await,
            PermissionDenied,
            &expected,
        );
        wait_for_error(&start_node(&transport, &addresses, 1), &expected).await;
    }
    broker.wait_for_metric("opened_sessions_total", 0).await;
}

#[tokio::test]
async fn known_issue_consumer_with_the_id_of_a_page_server_reports_as_it_before_the_roster() {
    let (broker, create_transport) = start_tls_broker();
    let mut request = create_publish_request(1001, TIMELINE, 10);
    let reporter = Reporter {
        role: NodeRole::PageServer,
        ..create_reporter(1001)
    };
    request.reporter = Some(reporter.into());
    for name in ["page-server-1001", "consumer-1001"] {
        let mut stub = broker.create_stub(&create_transport(name.parse().unwrap()));
        stub.publish(request.clone()).await.unwrap();
    }
}

#[tokio::test]
async fn writer_reads_only_the_timelines_of_its_tenant() {
    check_restriction_to_tenant_2("writer-2").await;
}

#[tokio::test]
async fn consumer_reads_only_the_timelines_of_its_tenant() {
    check_restriction_to_tenant_2("consumer-5000-tenant-2").await;
}

#[tokio::test]
async fn consumer_session_exchanges_reports_only_within_its_tenant() {
    let (broker, create_transport) = start_tls_broker();
    let create_transport = |name: &str| create_transport(name.parse().unwrap());
    let addresses = [broker.address.clone()];
    let node = start_node(&create_transport("log-node-1"), &addresses, 1);
    let participant = Participant {
        cluster: CLUSTER,
        reporter: Some(Reporter {
            role: NodeRole::PageServer,
            ..create_reporter(5000)
        }),
    };
    let transport = create_transport("consumer-5000-tenant-2");
    let consumer = ProgressClient::start(&transport, &addresses, participant).unwrap();
    // Reports keep their order, so the foreign one would arrive first.
    let [foreign, own] = [1, 2].map(|tenant| {
        let timeline = TimelineId::from(u128::from(tenant));
        for client in [&node, &consumer] {
            client.register_timeline(timeline, Some(TenantId(tenant)));
            client.publish_progress(timeline, create_progress(10));
        }
        timeline
    });
    let reports = run_with_timeout(consumer.next_updates()).await.reports;
    assert_eq!(
        Vec::from_iter(reports.iter().map(|report| report.timeline)),
        [own]
    );

    broker.wait_for_metric("updates_total", 4).await;
    for (name, timeline, expected) in [
        ("writer-1", foreign, &[1][..]),
        ("writer-2", own, &[1, 5000]),
    ] {
        let request = GetTimelineRequest {
            cluster: String::new(),
            timeline: timeline.to_string(),
        };
        let mut stub = broker.create_stub(&create_transport(name));
        let reports = stub
            .get_timeline(request)
            .await
            .unwrap()
            .into_inner()
            .reports;
        assert_eq!(
            Vec::from_iter(reports.iter().map(|report| report.node)),
            expected
        );
    }
}

async fn check_restriction_to_tenant_2(name: &str) {
    let (broker, create_transport) = start_tls_broker();
    let addresses = [broker.address.clone()];
    let node = start_node(
        &create_transport(Identity::LogNode(NodeId(1))),
        &addresses,
        1,
    );
    let [foreign, own] = [1, 2].map(|tenant| {
        let timeline = TimelineId::from(u128::from(tenant));
        node.register_timeline(timeline, Some(TenantId(tenant)));
        node.publish_progress(timeline, create_progress(10));
        timeline.to_string()
    });
    broker.wait_for_metric("registrations", 3).await;

    let mut stub = broker.create_stub(&create_transport(name.parse().unwrap()));
    let create_request = |timeline: &str| GetTimelineRequest {
        cluster: String::new(),
        timeline: timeline.to_owned(),
    };
    assert_eq!(
        stub.get_timeline(create_request(&own))
            .await
            .unwrap()
            .get_ref()
            .reports
            .len(),
        1
    );
    assert_refused(
        stub.get_timeline(create_request(&foreign)).await,
        NotFound,
        "no report",
    );
    assert_refused(
        stub.get_fleet(GetFleetRequest::default()).await,
        PermissionDenied,
        name,
    );
    let result = stub
        .list_worst_timelines(ListWorstTimelinesRequest::default())
        .await;
    assert_refused(result, PermissionDenied, name);

    // Snapshots follow the order of the request, so a foreign report would come first.
    let request = WatchRequest {
        cluster: String::new(),
        timelines: vec![foreign, own.clone()],
    };
    let responses = stub.watch(request).await.unwrap().into_inner();
    let mut reports = responses.flat_map(|response| stream::iter(response.unwrap().reports));
    assert_eq!(
        run_with_timeout(reports.next()).await.unwrap().timeline,
        own
    );
}
