//! Clients and commands beside a catalog that is too large to list at each connection.

use serde_json::Value;
use tempfile::TempDir;
use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
use walbroker_client::{Client, ClientSettings};
use walbroker_core::progress::NodeRole;
use walbroker_core::{ConsumerSpec, NodeId, TenantId, TimelineId};
use walbroker_proto::catalog::MAX_WATCHED_TIMELINES;
use walbroker_proto::{Routes, Transport};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreSettings, initialize_cluster,
};
use walbroker_service::add_catalog_services;

use crate::support::{TIMEOUT, build_command, expect_success, wait_until};

const TIMELINE_COUNT: usize = MAX_WATCHED_TIMELINES + 1;
const CONSUMER: NodeId = NodeId(5000);

/// Serves only the catalog, so that the timelines need no replicas.
struct CatalogNode {
    directory: TempDir,
    address: String,
    catalog: Catalog,
}

impl CatalogNode {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let settings = StoreSettings::from_directory(directory.path().join("store"));
        let store = RemoteStore::open(&settings).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = CatalogClient::open(store, CatalogScope::All, None)
            .await
            .unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let register_node = |id| {
            Change::RegisterNode(NodeRegistration {
                id: NodeId(id),
                role: if id < 5 {
                    NodeRole::LogNode
                } else {
                    NodeRole::PageServer
                },
                rack: format!("rack-{id}"),
                address: address.clone(),
            })
        };
        client
            .commit_unconditionally((1..=5).map(register_node).collect())
            .await
            .unwrap();
        let requests = Vec::from_iter((0..TIMELINE_COUNT as u32).map(|index| TimelineRequest {
            tenant: TenantId(index % 4),
            consumer: (index % 100_000 == 7).then_some(ConsumerSpec::External(CONSUMER)),
            ..TimelineRequest::new(u128::from(index).into())
        }));
        client.create_timelines(&requests).await.unwrap();
        let transport = Transport::default();
        let routes =
            add_catalog_services(Routes::default(), &client, &transport, &settings, NodeId(1));
        let catalog = Catalog::clone(&client.get_catalog());
        tokio::spawn(async move {
            let _client = client;
            transport
                .serve_routes(listener, routes, std::future::pending())
                .await
        });
        Self {
            directory,
            address,
            catalog,
        }
    }

    async fn run_command(&self, arguments: &[&str]) -> String {
        let arguments = [arguments, &["--nodes", &self.address, "--timeout", "60s"]].concat();
        let command = build_command(self.directory.path(), &arguments);
        String::from_utf8(expect_success(command, b"").await).unwrap()
    }

    async fn list_ids(&self, filters: &[&str]) -> Vec<TimelineId> {
        let output = self
            .run_command(&[&["timeline", "list"], filters].concat())
            .await;
        let rows = output.lines().skip(1);
        rows.map(|row| row[..32].parse().unwrap()).collect()
    }
}

#[tokio::test]
async fn client_holds_only_what_it_asks_for() {
    let node = CatalogNode::start().await;
    let settings = ClientSettings {
        timeout: TIMEOUT,
        ..ClientSettings::from_nodes([&node.address])
    };
    let client = Client::connect(&settings).await.unwrap();
    let catalog = client.get_catalog_client();
    assert!(!catalog.has_all_timelines() && catalog.get_catalog().get_timeline_count() == 0);
    client.find_timeline(1.into()).await.unwrap();

    let _consumer = client.create_consumer(&[], CONSUMER, 1).unwrap();
    let expected = [1, 7, 100_007, 200_007].map(TimelineId::from);
    wait_until("the consumer's timelines arrive", async || {
        catalog
            .get_catalog()
            .iter_timelines()
            .map(|spec| spec.id)
            .eq(expected)
    })
    .await;

    let whole = catalog.look_up_all_timelines().await.unwrap();
    assert!(catalog.has_all_timelines() && whole.to_snapshot() == node.catalog.to_snapshot());
    catalog.refresh_catalog().await.unwrap();

    let (client, _) = Client::connect_for_diagnosis(&settings).await.unwrap();
    let summary = client.get_catalog_client().get_catalog();
    assert_eq!(
        (summary.get_timeline_count(), summary.count_held_timelines()),
        (TIMELINE_COUNT, 0)
    );
}

#[tokio::test]
async fn commands_page_filter_and_count() {
    let node = CatalogNode::start().await;
    let ids = Vec::from_iter(node.catalog.iter_timelines().map(|spec| spec.id));
    assert!(node.list_ids(&[]).await == ids);
    let after = ids[9].to_string();
    assert!(
        node.list_ids(&["--after", &after, "--limit", "50001"])
            .await
            == ids[10..50_011]
    );
    assert_eq!(node.list_ids(&["--after", &"f".repeat(32)]).await, []);
    let replicas = node.catalog.iter_node_timelines(NodeId(2));
    let expected = replicas
        .filter(|spec| spec.tenant == TenantId(3))
        .map(|spec| spec.id);
    assert!(expected.eq(node.list_ids(&["--node", "2", "--tenant", "3"]).await));

    for (tenant, count) in [("1", 62_500), ("9", 0)] {
        let output = node
            .run_command(&["timeline", "list", "--json", "--tenant", tenant])
            .await;
        assert_eq!(
            serde_json::from_str::<Vec<Value>>(&output).unwrap().len(),
            count
        );
    }
    let output = node.run_command(&["node", "list", "--json"]).await;
    let rows: Vec<Value> = serde_json::from_str(&output).unwrap();
    let counts = (1..=5).map(|id| Some(node.catalog.get_node_timeline_count(NodeId(id)) as u64));
    assert!(counts.eq(rows.iter().map(|row| row["timeline_count"].as_u64())));
}
