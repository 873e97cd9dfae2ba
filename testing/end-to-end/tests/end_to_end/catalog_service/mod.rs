//! The catalog through the nodes.

mod committers;
pub mod fixture;
mod isolation;
mod large_listings;
mod lookups;
mod removals;
mod store_faults;

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tonic::{Code, Status};
use walbroker_catalog::{CatalogError, TimelineRequest};
use walbroker_client::{Client, ClientError, ClientSettings, WriterOptions};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::{NodeId, TenantId, TimelineId};
use walbroker_harness::store_service::{FaultRule, RequestMethod, StoreFault};
use walbroker_local_cluster::NodeName;
use walbroker_proto::v1::catalog_client::CatalogClient;
use walbroker_proto::v1::{
    ChangeCatalogRequest, ChangeCatalogResponse, TimelineCreation, WatchCatalogRequest,
};
use walbroker_proto::{Identity, Transport};
use walbroker_remote_store::{CatalogScope, RemoteStore, StoreError, StoreSettings};

use self::committers::move_commits_to_first_node;
use self::fixture::{Fixture, write_page};
use crate::support::{
    TestCluster, build_command, create_timelines, expect_failure, expect_success, wait_until,
};

const TENANT: Identity = Identity::Writer(TenantId(7));

fn create_grpc_client(
    fixture: &Fixture,
    identity: Identity,
    address: &str,
) -> CatalogClient<tonic::transport::Channel> {
    let settings = fixture.cluster.create_transport_settings(identity).unwrap();
    let transport = Transport::new(&settings).unwrap();
    CatalogClient::new(transport.create_node_channel(address).unwrap())
}

async fn send_change(
    mut client: CatalogClient<tonic::transport::Channel>,
    request: ChangeCatalogRequest,
) -> Result<ChangeCatalogResponse, Status> {
    let mut responses = client.change_catalog(request).await?.into_inner();
    Ok(responses.message().await?.unwrap())
}

#[tokio::test]
async fn commands_need_only_node_addresses_and_show_a_tenant_only_its_timelines() {
    let fixture = Fixture::start(|settings| {
        (settings.use_tls, settings.log_node_count) = (true, 4);
        settings
            .log_node_arguments
            .push("--trusted-tenants=7".to_owned());
    })
    .await;
    let (cluster, addresses) = (&fixture.cluster, fixture.cluster.get_log_node_addresses());
    let build = |identity, arguments: &[&str]| {
        let mut command = build_command(cluster.get_directory(), arguments);
        let transport = cluster.create_transport_settings(identity).unwrap();
        command.args(["--nodes", &addresses.join(","), "--tls-directory"]);
        command.arg(transport.tls_directory.unwrap());
        command
    };
    let run = async |identity, arguments: &[&str]| {
        let output = expect_success(build(identity, arguments), b"a record").await;
        String::from_utf8(output).unwrap().trim().to_owned()
    };
    let own = run(Identity::Admin, &["timeline", "create", "--tenant", "7"]).await;
    let foreign = run(Identity::Admin, &["timeline", "create", "--tenant", "8"]).await;
    run(TENANT, &["timeline", "append", &own]).await;
    run(Identity::Admin, &["node", "remove", "1"]).await;
    assert_eq!(run(TENANT, &["timeline", "read", &own]).await, "a record");
    let listing = run(TENANT, &["timeline", "list"]).await;
    assert!(listing.contains(&own) && !listing.contains(&foreign));
    assert!(
        run(Identity::Admin, &["timeline", "list"])
            .await
            .contains(&foreign)
    );
    expect_failure(
        build(TENANT, &["timeline", "read", &foreign]),
        "does not exist",
    )
    .await;
    let duplicate = build(Identity::Admin, &["timeline", "create", "--id", &own]);
    expect_failure(duplicate, "already exists").await;

    // The node enforces what the command line only checks.
    let client = fixture.connect_to_nodes(TENANT, &addresses[1..]).await;
    let timelines = [own.parse().unwrap()];
    let result = client
        .get_catalog_client()
        .delete_timelines(&timelines)
        .await;
    assert!(matches!(result, Err(StoreError::CatalogRefusal(text)) if text.contains("denied")));
    let mut grpc = create_grpc_client(&fixture, TENANT, &addresses[1]);
    let status = send_change(grpc.clone(), ChangeCatalogRequest::default()).await;
    assert_eq!(status.unwrap_err().code(), Code::PermissionDenied);
    let request = WatchCatalogRequest {
        sequence: 1,
        all_timelines: true,
        ..Default::default()
    };
    let mut updates = grpc
        .watch_catalog(stream::iter([request]))
        .await
        .unwrap()
        .into_inner();
    let update = updates.next().await.unwrap().unwrap();
    assert_eq!((update.timelines.len(), &update.timelines[0].id), (1, &own));
    assert_eq!((update.nodes.len(), update.answered_sequence), (5, 1));
    run(Identity::Admin, &["timeline", "delete", &own, &foreign]).await;
    let mut deletions = updates.filter_map(|update| {
        let deleted = update.unwrap().deleted_timelines;
        std::future::ready((!deleted.is_empty()).then_some(deleted))
    });
    assert_eq!(deletions.next().await.unwrap(), [own]);
}

#[tokio::test]
async fn client_holds_only_its_timelines_and_follows_them_after_its_node_freezes() {
    let mut fixture = Fixture::start(|settings| settings.log_node_count = 4).await;
    let administrator = fixture.cluster.connect_client().await;
    let specs = create_timelines(&administrator, 50, 1 << 20).await;
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture
        .connect_to_nodes(Identity::Admin, &addresses[..1])
        .await;
    let (catalog, pages) = (client.get_catalog_client(), client.create_page_reader());
    write_page(&client, &pages, specs[0].id).await;
    assert_eq!(catalog.get_catalog().get_timeline_count(), 1);

    // Node 1 is also the fleet's committer.
    move_commits_to_first_node(&fixture).await;
    let frozen = NodeName::LogNode(NodeId(1));
    fixture
        .cluster
        .get_node_mut(frozen)
        .pause_process()
        .unwrap();
    let deleted = [specs[0].id];
    (administrator
        .get_catalog_client()
        .delete_timelines(&deleted)
        .await)
        .unwrap();
    wait_until("the deletion", async || {
        catalog.get_catalog().is_deleted(deleted[0])
    })
    .await;
    let created = create_timelines(&client, 1, 1 << 20).await;
    write_page(&client, &pages, created[0].id).await;
    let unknown = TimelineId::from(1);
    assert!(matches!(
        client.find_timeline(unknown).await,
        Err(ClientError::Catalog(CatalogError::UnknownTimeline(_)))
    ));
    let mut writer = client.create_batch_writer(WriterOptions::default());
    writer.open_timeline(unknown).unwrap();
    assert!(matches!(
        writer.next_events().await[..],
        [(_, WriterEvent::Failed(_))]
    ));
    writer.open_timeline(specs[1].id).unwrap();
    assert!(matches!(
        writer.next_events().await[..],
        [(_, WriterEvent::Opened { .. })]
    ));
}

#[tokio::test]
async fn concurrent_changes_share_commits_and_apply_once_although_replies_are_lost() {
    let mut fixture = Fixture::start(|settings| settings.log_node_count = 4).await;
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture.connect_to_nodes(Identity::Admin, &addresses).await;
    let catalog = client.get_catalog_client();
    move_commits_to_first_node(&fixture).await;
    let base_version = catalog.refresh_catalog().await.unwrap().get_version().0;
    fixture.set_store_latency(Duration::from_millis(50));
    for fault in [
        StoreFault::LostReply,
        StoreFault::LatePut(Duration::from_millis(200)),
    ] {
        fixture.store.add_fault(FaultRule {
            key_prefix: "catalog/".to_owned(),
            methods: vec![RequestMethod::Put],
            probability: 0.3,
            ..FaultRule::new(fault)
        });
    }
    // A second application of a creation would be refused as a duplicate.
    let creations = join_all((1..=300).map(async |index: u64| {
        tokio::time::sleep(Duration::from_millis(5 * index)).await;
        let requests = [TimelineRequest::new(u128::from(index).into())];
        catalog.create_timelines(&requests).await.unwrap()[0]
    }));
    let committer = fixture.cluster.get_node_mut(NodeName::LogNode(NodeId(1)));
    let (specs, ()) = tokio::join!(creations, async {
        tokio::time::sleep(Duration::from_millis(700)).await;
        committer.kill_process().unwrap();
    });
    let latest = catalog.look_up_all_timelines().await.unwrap();
    assert!(latest.iter_timelines().eq(specs.iter().copied()));
    assert!(latest.get_version().0 - base_version < 100);

    fixture.store.clear_faults();
    let request = ChangeCatalogRequest {
        request_id: format!("{:032x}", 1),
        base_version,
        creations: vec![TimelineCreation {
            id: format!("{:032x}", 1000),
            ..Default::default()
        }],
        ..Default::default()
    };
    let responses = join_all(addresses[1..].iter().map(async |address| {
        let grpc = create_grpc_client(&fixture, Identity::Admin, address);
        send_change(grpc, request.clone()).await.unwrap()
    }))
    .await;
    assert_eq!(responses[0].timelines.len(), 1);
    assert!(responses.iter().all(|response| *response == responses[0]));
}

#[tokio::test]
async fn rebooted_fleet_shares_commits_without_its_first_committer_and_then_rarely_polls() {
    let mut fixture = Fixture::start(|settings| settings.log_node_count = 12).await;
    let client = fixture.cluster.connect_client().await;
    let catalog = client.get_catalog_client();
    let before = catalog.refresh_catalog().await.unwrap();
    fixture.power_off_fleet();
    fixture.set_store_latency(Duration::from_millis(200));
    let absent = NodeName::LogNode(NodeId(1));
    let nodes = fixture.cluster.iter_nodes_mut();
    for node in nodes.filter(|node| node.get_pid().is_none() && node.name != absent) {
        node.start_process().unwrap();
    }
    wait_until("a new generation of every started node", async || {
        let latest = catalog.get_catalog();
        let nodes = latest.iter_nodes().zip(before.iter_nodes()).skip(1);
        nodes
            .into_iter()
            .all(|(new, old)| new.generation == old.generation.next())
    })
    .await;
    let commit_count = catalog.get_catalog().get_version().0 - before.get_version().0;
    assert!(commit_count < 12, "{commit_count} commits");
    fixture.power_on_fleet().await;

    fixture.store.clear_faults();
    wait_until(
        "3 s with fewer polls than one per node and 2 s",
        async || {
            fixture.store.take_records();
            tokio::time::sleep(Duration::from_secs(3)).await;
            let records = fixture.store.take_records();
            let polls = records
                .iter()
                .filter(|record| record.key.starts_with("catalog/"))
                .filter(|record| !record.key.starts_with("catalog/identity/"));
            polls.count() < 19 && records.iter().all(|record| record.caller != "client")
        },
    )
    .await;
}

#[tokio::test]
async fn change_to_a_copy_of_the_store_does_not_reach_the_running_cluster() {
    let cluster = TestCluster::start(|settings| settings.store = None).await;
    let copy = cluster.get_directory().join("copy");
    let mut command = std::process::Command::new("cp");
    command.args([
        "-r",
        &format!("{}/catalog", cluster.get_store_settings().store.unwrap()),
    ]);
    std::fs::create_dir(&copy).unwrap();
    command.arg(&copy);
    expect_success(command, b"").await;
    let settings = ClientSettings::new(StoreSettings::from_directory(copy));
    let request = TimelineRequest::new(1.into());
    let error = Client::connect(&settings).await.err().unwrap();
    assert!(error.to_string().contains("copy"), "{error}");
    // An adopted copy still lists the addresses of the original's nodes.
    let store = RemoteStore::open(&settings.store).unwrap();
    let source = walbroker_remote_store::AdoptionSource::Backup(None);
    store.adopt_store(source).await.unwrap();
    let client = Client::connect(&settings).await.unwrap();
    let result = client
        .get_catalog_client()
        .create_timelines(&[request])
        .await;
    assert!(result.unwrap_err().to_string().contains("copy"));
    let result = cluster
        .connect_client()
        .await
        .find_timeline(request.id)
        .await;
    assert!(matches!(
        result,
        Err(ClientError::Catalog(CatalogError::UnknownTimeline(_)))
    ));
}

#[tokio::test]
async fn new_client_lists_a_commit_that_no_node_has_received() {
    let fixture = Fixture::start(|_| ()).await;
    let store = RemoteStore::open(&fixture.store.get_store_settings("client")).unwrap();
    // It has no link to a node, so they learn of its commits only from the store.
    let author = walbroker_remote_store::CatalogClient::open(store, CatalogScope::All, None);
    let author = author.await.unwrap();
    let settings = ClientSettings::from_nodes(fixture.cluster.get_log_node_addresses());
    let count_timelines = async || {
        let client = Client::connect(&settings).await.unwrap();
        client
            .get_catalog_client()
            .get_catalog()
            .get_timeline_count()
    };
    // The last batch is too large for a poll.
    for ids in [0..1, 1..2, 2..20_000] {
        let requests: Vec<_> = ids
            .clone()
            .map(|id| TimelineRequest::new(id.into()))
            .collect();
        author.create_timelines(&requests).await.unwrap();
        assert_eq!(count_timelines().await as u128, ids.end);
    }
    fixture.store.add_fault(FaultRule::new(StoreFault::Stall));
    assert_eq!(count_timelines().await, 20_000);
}

#[tokio::test]
async fn commit_counts_only_once_a_second_node_has_read_it() {
    let fixture = Fixture::start(|_| ()).await;
    let addresses = fixture.cluster.get_log_node_addresses();
    let client = fixture
        .connect_to_nodes(Identity::Admin, &addresses[..1])
        .await;
    let committer = NodeName::LogNode(NodeId(1));
    let others = fixture
        .cluster
        .iter_nodes()
        .filter(|node| node.name != committer);
    create_timelines(&client, 1, 1 << 20).await;
    let catalog = client.get_catalog_client();
    catalog.look_up_all_timelines().await.unwrap();
    fixture.store.add_fault(FaultRule {
        callers: others.map(|node| node.name.to_string()).collect(),
        key_prefix: "catalog/".to_owned(),
        ..FaultRule::new(StoreFault::Stall)
    });
    let count_batches = || fixture.store.list_objects("catalog/batches/").len() as u64;
    let mut creation = std::pin::pin!(create_timelines(&client, 1, 1 << 20));
    let observation = async {
        let has_new_batch = async || count_batches() > catalog.get_catalog().get_version().0;
        wait_until("the batch is stored", has_new_batch).await;
        tokio::time::sleep(Duration::from_millis(500)).await;
    };
    tokio::select! {
        _ = &mut creation => panic!("an unverified commit was acknowledged"),
        () = observation => assert_eq!(catalog.get_catalog().get_timeline_count(), 1),
    }
    fixture.store.clear_faults();
    creation.await;
    assert_eq!(catalog.get_catalog().get_timeline_count(), 2);
}

#[tokio::test]
async fn client_whose_format_has_no_branches_is_refused_one() {
    let fixture = Fixture::start(|_| {}).await;
    let address = &fixture.cluster.get_log_node_addresses()[0];
    let parent = fixture
        .cluster
        .run_command(&["timeline", "create", "--no-consumer"])
        .await;
    let branch = fixture
        .cluster
        .run_command(&["timeline", "branch", parent.trim()])
        .await;
    for (timeline, max_format_level, is_refused) in
        [(&parent, 0, false), (&branch, 0, true), (&branch, 2, false)]
    {
        let request = WatchCatalogRequest {
            sequence: 1,
            timelines: vec![timeline.trim().to_owned()],
            use_stored_format: true,
            max_format_level,
            ..Default::default()
        };
        let mut client = create_grpc_client(&fixture, Identity::Admin, address);
        let watch = async {
            let mut updates = client
                .watch_catalog(stream::iter([request]))
                .await?
                .into_inner();
            while updates.message().await?.unwrap().answered_sequence == 0 {}
            Ok::<_, Status>(())
        };
        let expected = is_refused.then_some(Code::FailedPrecondition);
        assert_eq!(watch.await.err().map(|status| status.code()), expected);
    }
}

#[tokio::test]
async fn tenant_cannot_make_a_node_decode_or_hold_much() {
    let fixture = Fixture::start(|settings| settings.use_tls = true).await;
    let address = &fixture.cluster.get_log_node_addresses()[0];
    let open_watch = async |identity, timelines: Vec<String>| {
        let request = WatchCatalogRequest {
            sequence: 1,
            timelines,
            ..Default::default()
        };
        let requests = stream::iter([request]).chain(stream::pending());
        let mut client = create_grpc_client(&fixture, identity, address);
        let mut updates = client.watch_catalog(requests).await?.into_inner();
        updates.message().await.map(|_| updates)
    };
    // Reading this body would fail with another code.
    let oversized = ChangeCatalogRequest {
        cluster: "0".repeat(11 << 20),
        ..Default::default()
    };
    let status = send_change(create_grpc_client(&fixture, TENANT, address), oversized).await;
    assert_eq!(status.unwrap_err().code(), Code::PermissionDenied);
    let status = open_watch(TENANT, vec![String::new(); 1000])
        .await
        .unwrap_err();
    assert!(status.message().contains("cannot be valid"), "{status}");

    let timelines = vec![TimelineId::from(1).to_string(); 200_000];
    let mut watches = Vec::new();
    let status = loop {
        match open_watch(TENANT, timelines.clone()).await {
            Ok(watch) => watches.push(watch),
            Err(status) => break status,
        }
        assert!(watches.len() < 8);
    };
    assert!(
        status.code() == Code::ResourceExhausted && !watches.is_empty(),
        "{status}"
    );
    open_watch(TENANT, timelines[..1].to_vec()).await.unwrap();
    open_watch(Identity::Writer(TenantId(8)), timelines)
        .await
        .unwrap();
}

#[tokio::test]
async fn client_with_the_default_size_limit_receives_a_large_creation_and_listing() {
    const TIMELINE_COUNT: u128 = 100_000;
    let fixture = Fixture::start(|settings| settings.page_server_count = 0).await;
    let address = &fixture.cluster.get_log_node_addresses()[0];
    let catalog = fixture
        .cluster
        .connect_client()
        .await
        .get_catalog_client()
        .get_catalog();
    let mut grpc = create_grpc_client(&fixture, Identity::Admin, address);
    let expected = Vec::from_iter((1..=TIMELINE_COUNT).map(|id| TimelineId::from(id).to_string()));
    let create_timeline = |id: &String| TimelineCreation {
        id: id.clone(),
        external_consumer: Some(u32::MAX),
        ..Default::default()
    };
    let request = ChangeCatalogRequest {
        request_id: "1".repeat(32),
        base_version: catalog.get_version().0,
        creations: expected.iter().map(create_timeline).collect(),
        ..Default::default()
    };
    let responses = grpc.change_catalog(request).await.unwrap().into_inner();
    let timelines = responses.flat_map(|response| stream::iter(response.unwrap().timelines));
    assert!(
        timelines
            .map(|timeline| timeline.id)
            .collect::<Vec<_>>()
            .await
            == expected
    );

    let request = WatchCatalogRequest {
        sequence: 1,
        all_timelines: true,
        ..Default::default()
    };
    let mut updates = grpc
        .watch_catalog(stream::iter([request]))
        .await
        .unwrap()
        .into_inner();
    let (mut ids, mut node_count) = (Vec::new(), 0);
    loop {
        let update = updates.message().await.unwrap().unwrap();
        ids.extend(update.timelines.into_iter().map(|timeline| timeline.id));
        node_count += update.nodes.len();
        assert_eq!(update.is_incomplete, update.answered_sequence == 0);
        if !update.is_incomplete {
            break;
        }
    }
    ids.sort();
    assert!(ids == expected && node_count == catalog.iter_nodes().count());
}

#[tokio::test]
async fn large_listing_arrives_in_small_messages_and_each_client_then_follows_changes() {
    const TIMELINE_COUNT: usize = 5000;
    let fixture = Fixture::start(|_| {}).await;
    let addresses = &fixture.cluster.get_log_node_addresses()[..1];
    let administrator = fixture.connect_to_nodes(Identity::Admin, addresses).await;
    let mut expected = create_timelines(&administrator, TIMELINE_COUNT, 1 << 20).await;

    let request = WatchCatalogRequest {
        sequence: 1,
        all_timelines: true,
        use_stored_format: true,
        accepts_batch_prefixes: true,
        ..Default::default()
    };
    let mut grpc = create_grpc_client(&fixture, Identity::Admin, &addresses[0]);
    let response = grpc.watch_catalog(stream::iter([request])).await;
    let update = response.unwrap().into_inner().message().await;
    let update = update.unwrap().unwrap();
    assert!(update.is_batch_prefix && update.batch.len() <= 32 << 10);

    let settings = ClientSettings::from_nodes(addresses);
    let clients = join_all((0..8).map(async |_| Client::connect(&settings).await.unwrap())).await;
    for client in &clients {
        let catalog = client.get_catalog_client().get_catalog();
        assert_eq!(catalog.get_timeline_count(), TIMELINE_COUNT);
    }
    expected.extend(create_timelines(&administrator, TIMELINE_COUNT, 1 << 20).await);
    expected.sort_by_key(|spec| spec.id);
    for client in &clients {
        let catalog = client.get_catalog_client().refresh_catalog().await;
        assert!(
            catalog
                .unwrap()
                .iter_timelines()
                .eq(expected.iter().copied())
        );
    }
}
