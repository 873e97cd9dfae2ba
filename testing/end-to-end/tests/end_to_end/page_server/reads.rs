use std::time::Duration;

use futures::future::join_all;
use tonic::Code;
use walbroker_client::{PageReadError, PageReader};
use walbroker_core::{Lsn, NodeId, TenantId, TimelineId};
use walbroker_harness::store_service::{FaultRule, StoreFault};
use walbroker_local_cluster::NodeName;
use walbroker_page_core::Record;
use walbroker_proto::v1::pages_client::PagesClient;
use walbroker_proto::{Identity, MAX_STREAM_COUNT, Transport, v1};

use super::fixture::{FIRST_SERVER, FIRST_SERVER_ID, Fixture, encode_record};
use crate::support::{TIMEOUT, TestCluster, collect_output, create_timelines, wait_until};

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
    // The server cannot deny an unknown timeline now, so a denial would reveal the other.
    fixture.store.add_fault(FaultRule::new(StoreFault::Refusal));
    for timeline in [spec.id.to_string(), "f".repeat(32)] {
        let request = v1::GetPageRequest {
            timeline,
            ..Default::default()
        };
        let status = client.get_page(request).await.unwrap_err();
        assert!(
            matches!(status.code(), Code::Unavailable | Code::DeadlineExceeded),
            "{status}"
        );
    }
}

#[tokio::test]
async fn waiting_reads_do_not_block_the_reads_of_another_timeline() {
    let mut fixture = Fixture::start(|_| ()).await;
    fixture.verify_pages().await;
    let record = fixture.timelines[0].update_page(0, 0, b"awaited");
    let (timeline, end_lsn) = (&fixture.timelines[0], Lsn(record.len() as u64));
    let reads = (0..MAX_STREAM_COUNT)
        .map(|_| (fixture.reader).get_page(timeline.spec.id, 0, end_lsn, 2 * TIMEOUT));
    let mut reads = Vec::from_iter(reads.map(Box::pin));
    for read in &mut reads {
        assert!(futures::poll!(tokio::task::unconstrained(read)).is_pending());
        tokio::task::yield_now().await;
    }
    let (pages, ()) = tokio::join!(join_all(reads), async {
        fixture.verify_timeline(&fixture.timelines[1]).await;
        // A waiting read that expires would free its stream.
        assert_eq!(fixture.fetch_metric("read_errors_total").await, 0.0);
        timeline.writer.append(record).await.unwrap();
    });
    assert!((pages.into_iter()).all(|page| page.unwrap().data == timeline.pages[0]));
}

#[tokio::test]
async fn first_grpc_read_finds_a_timeline_that_the_server_has_not_heard_of() {
    let mut fixture = Fixture::start(|_| ()).await;
    let address = fixture.get_first_server().address.to_string();
    let channel = (fixture.client.get_transport())
        .connect_channel(&address, Identity::PageServer(FIRST_SERVER_ID));
    let client = PagesClient::new(channel.await.unwrap());
    let read_page = |timeline: String| {
        let mut client = client.clone();
        let request = v1::GetPageRequest {
            timeline,
            timeout_ms: TIMEOUT.as_millis() as u32,
            ..Default::default()
        };
        tokio::spawn(async move { client.get_page(request).await })
    };
    for _ in 0..20 {
        fixture.get_first_server().pause_process().unwrap();
        let timeline = create_timelines(&fixture.client, 1, 1 << 20).await[0].id;
        let read = read_page(timeline.to_string());
        tokio::time::sleep(Duration::from_millis(10)).await;
        fixture.get_first_server().resume_process().unwrap();
        read.await.unwrap().unwrap();
    }
    let status = read_page("f".repeat(32)).await.unwrap().unwrap_err();
    assert_eq!(status.code(), Code::NotFound, "{status}");
}

#[tokio::test]
async fn branch_with_pages_loses_its_disks_and_is_repaired_while_its_child_serves_pages() {
    let mut cluster = TestCluster::start(|_| {}).await;
    let create_branch = async |cluster: &TestCluster, parent: &str| {
        let arguments = ["timeline", "branch", parent, "--pages"];
        cluster.run_command(&arguments).await.trim().to_owned()
    };
    let root = cluster.run_command(&["timeline", "create"]).await;
    (cluster.run_command(&["page", "write", root.trim(), "1", "inherited"])).await;
    let parent = &create_branch(&cluster, root.trim()).await;
    (cluster.run_command(&["page", "write", parent, "2", "own"])).await;
    for id in 4..=6 {
        let name = NodeName::LogNode(NodeId(id));
        cluster.add_node(name, &format!("rack-{}", id - 3)).unwrap();
        cluster.start_node(name).await.unwrap();
    }
    let (client, mut child) = (cluster.connect_client().await, String::new());
    wait_until("a branch shares no node with its parent", async || {
        child = create_branch(&cluster, parent).await;
        let id: TimelineId = child.parse().unwrap();
        let members = client.find_timeline(id).await.unwrap().membership.members;
        let is_disjoint = members.iter().all(|node| node.0 > 3);
        if !is_disjoint {
            let catalog = client.get_catalog_client();
            catalog.delete_timelines(&[id]).await.unwrap();
        }
        is_disjoint
    })
    .await;
    // The restart checkpoints the parent, and empties the caches.
    cluster.stop_node(FIRST_SERVER).await.unwrap();
    cluster.start_node(FIRST_SERVER).await.unwrap();
    let lost_nodes = [1, 2, 3].map(|id| NodeName::LogNode(NodeId(id)));
    for name in lost_nodes {
        cluster.get_node_mut(name).kill_process().unwrap();
        cluster.get_node_mut(name).wipe_disk().unwrap();
    }
    for name in lost_nodes {
        cluster.start_node(name).await.unwrap();
    }

    let read_output = async |arguments: &[&str]| {
        let command = cluster.build_command(arguments);
        collect_output(command, &[]).await.stdout
    };
    wait_until("the child serves its inherited page", async || {
        let page = read_output(&["page", "get", &child, "1", "--raw"]).await;
        page.starts_with(b"inherited")
    })
    .await;
    let log = read_output(&["timeline", "read", &child, "--timeout=60s"]).await;
    assert!(log.windows(3).any(|bytes| bytes == b"own"));
    wait_until("the parent has resumed with its log", async || {
        read_output(&["timeline", "repair", "--all-empty", "--accept-loss"]).await;
        read_output(&["timeline", "read", parent, "--timeout=3s"]).await == log
    })
    .await;
}
