use std::time::Duration;

use futures::{StreamExt, stream};
use tonic::Code::{NotFound, PermissionDenied, Unavailable};
use walbroker_broker::RouterSettings;
use walbroker_catalog::{Catalog, Change, NodeRegistration};
use walbroker_client::progress::{Participant, ProgressClient, Reporter};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_health::{NodeReport, Roster};
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::v1::{
    GetFleetRequest, GetTimelineRequest, HealthDocument, ListWorstTimelinesRequest, WatchRequest,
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

/// Reports as page server 1001, which is the cluster's only node.
async fn send_roster(broker: &TestBroker, transport: &Transport) {
    let (node, mut catalog) = (NodeId(1001), Catalog::default());
    let registration = Change::RegisterNode(NodeRegistration {
        id: node,
        role: NodeRole::PageServer,
        rack: "rack".to_owned(),
        address: "127.0.0.1:1".to_owned(),
    });
    catalog.apply_changes([registration]).unwrap();
    let report = NodeReport {
        cluster: CLUSTER,
        roster: Some(Roster::new(&catalog)),
        ..NodeReport::new(node, &catalog)
    };
    let channel = transport.create_lazy_channel(&broker.address, Identity::Broker);
    let mut client = FleetHealthClient::new(channel.unwrap());
    (client
        .report_health(HealthDocument::from_value(&report))
        .await)
        .unwrap();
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
async fn consumer_with_the_id_of_a_page_server_never_reports_as_it() {
    let (broker, create_transport) = start_tls_broker();
    let publish_progress = async |name: &str, node| {
        let mut request = create_publish_request(node, TIMELINE, 10);
        let reporter = Reporter {
            role: NodeRole::PageServer,
            ..create_reporter(node)
        };
        request.reporter = Some(reporter.into());
        let mut stub = broker.create_stub(&create_transport(name.parse().unwrap()));
        stub.publish(request).await
    };
    publish_progress("page-server-1001", 1001).await.unwrap();
    let result = publish_progress("consumer-1001", 1001).await;
    assert_refused(result, Unavailable, "cannot check the id of consumer-1001");

    send_roster(
        &broker,
        &create_transport(Identity::PageServer(NodeId(1001))),
    )
    .await;
    let result = publish_progress("consumer-1001", 1001).await;
    assert_refused(result, PermissionDenied, "has the id of page server 1001");
    publish_progress("consumer-5000", 5000).await.unwrap();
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
    send_roster(&broker, &create_transport("page-server-1001")).await;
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
    send_roster(
        &broker,
        &create_transport(Identity::PageServer(NodeId(1001))),
    )
    .await;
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
