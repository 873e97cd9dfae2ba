use std::time::Duration;

use tonic::Code;
use walbroker_client::{PageReadError, PageReader};
use walbroker_core::page::Record;
use walbroker_core::{Lsn, NodeId, TenantId};
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::{Identity, Transport, v1};

use super::fixture::{FIRST_SERVER_ID, Fixture, encode_record};
use crate::support::TIMEOUT;

#[tokio::test]
async fn read_waits_for_min_lsn_and_times_out_beyond_the_log() {
    let mut fixture = Fixture::start(|_| ()).await;
    fixture.verify_pages().await;
    let record = fixture.timelines[0].update_page(1, 10, b"awaited");
    let (timeline, end_lsn) = (&fixture.timelines[0], Lsn(record.len() as u64));
    let read_page = |timeout| {
        fixture
            .reader
            .get_page(timeline.spec.id, 1, end_lsn, timeout)
    };
    let (page, ()) = tokio::join!(read_page(TIMEOUT), async {
        let result = read_page(Duration::from_millis(300)).await;
        assert!(
            matches!(result, Err(PageReadError::Timeout { .. })),
            "{result:?}"
        );
        timeline.writer.append(record).await.unwrap();
    });
    assert!(page.unwrap().data == timeline.pages[1]);
}

#[tokio::test]
async fn record_split_by_a_checkpoint_and_a_crash_is_applied_and_a_torn_one_is_skipped() {
    let mut fixture = Fixture::start(|_| ()).await;
    let split_record = fixture.timelines[0].update_page(0, 0, &[1; 5000]);
    let torn_record = encode_record(Record::Update {
        page_number: 0,
        offset: 0,
        data: &[2; 5000],
    });
    for (timeline, record) in fixture.timelines.iter().zip([&split_record, &torn_record]) {
        // The foreign bytes put the record's start in a segment that is trimmed.
        timeline
            .writer
            .append([&[b'x'; 16_000], &record[..1000]].concat())
            .await
            .unwrap();
    }
    fixture.wait_until_trimmed().await;
    fixture.crash_first_server().await;

    fixture.timelines[0]
        .writer
        .append(split_record[1000..].to_vec())
        .await
        .unwrap();
    let timeline = &mut fixture.timelines[1];
    timeline.writer = fixture
        .cluster
        .connect_client()
        .await
        .open_writer(timeline.spec.id)
        .await
        .unwrap();
    let short_record = timeline.update_page(0, 7, b"new writer");
    timeline.writer.append(short_record).await.unwrap();
    fixture.verify_pages().await;
}

#[tokio::test]
async fn certificate_limits_reads_to_its_tenant_and_peer_requests_to_page_servers() {
    let mut fixture = Fixture::start(|settings| settings.use_tls = true).await;
    let (spec, address) = (
        fixture.timelines[0].spec,
        fixture.get_first_server().address.to_string(),
    );
    for (identity, may_read, is_peer) in [
        (Identity::Admin, true, true),
        (Identity::Writer(spec.tenant), true, false),
        (Identity::Writer(TenantId(spec.tenant.0 + 1)), false, false),
        (Identity::PageServer(NodeId(2000)), false, true),
        (Identity::LogNode(NodeId(500)), false, false),
    ] {
        let transport =
            Transport::new(&fixture.cluster.create_transport_settings(identity).unwrap()).unwrap();
        let reader = PageReader::new(
            transport.clone(),
            fixture.client.get_catalog_client().subscribe(),
        );
        let read_code = reader
            .get_page(spec.id, 0, Lsn(0), TIMEOUT)
            .await
            .err()
            .map(|error| match error {
                PageReadError::Refused { status, .. } => status.code(),
                error => panic!("{identity}: {error}"),
            });
        assert_eq!(
            read_code,
            (!may_read).then_some(Code::PermissionDenied),
            "{identity}"
        );

        let mut client = PagesClient::new(
            transport
                .connect_channel(&address, Identity::PageServer(FIRST_SERVER_ID))
                .await
                .unwrap(),
        );
        let errors = [
            client
                .probe_server(v1::ProbeServerRequest::default())
                .await
                .err(),
            client
                .checkpoint_shard(v1::CheckpointShardRequest::default())
                .await
                .err(),
        ];
        let codes = errors.map(|error| error.map(|status| status.code()));
        assert_eq!(
            codes,
            [(!is_peer).then_some(Code::PermissionDenied); 2],
            "{identity}"
        );
    }
}

#[tokio::test]
async fn timeline_of_another_tenant_is_indistinguishable_from_an_unknown_one() {
    let mut fixture = Fixture::start(|settings| settings.use_tls = true).await;
    fixture.verify_pages().await;
    let spec = fixture.timelines[0].spec;
    let identity = Identity::Writer(TenantId(spec.tenant.0 + 1));
    let settings = fixture.cluster.create_transport_settings(identity).unwrap();
    let address = fixture.get_first_server().address.to_string();
    let channel = Transport::new(&settings)
        .unwrap()
        .create_lazy_channel(&address, Identity::PageServer(FIRST_SERVER_ID));
    let mut client = PagesClient::new(channel.unwrap());
    for timeline in [spec.id.to_string(), "f".repeat(32)] {
        let expected_message = format!("timeline {timeline} is not in the catalog");
        let request = v1::GetPageRequest {
            timeline,
            ..Default::default()
        };
        let status = client.get_page(request).await.unwrap_err();
        assert_eq!(
            (status.code(), status.message()),
            (Code::NotFound, &*expected_message)
        );
    }
}
