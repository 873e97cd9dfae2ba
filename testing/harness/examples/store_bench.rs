//! Times the catalog of the reference fleet, and segment uploads, on the local S3 service.
//!
//! `cargo run --release -p walbroker-harness --example store_bench`

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use walbroker_catalog::{NodeRegistration, TimelineRequest};
use walbroker_core::progress::NodeRole;
use walbroker_core::{NodeId, SegmentIndex};
use walbroker_harness::store_service::{FaultRule, StoreFault, StoreService, StoreServiceSettings};
use walbroker_remote_store::{
    CatalogClient, CatalogScope, RemoteStore, StoreError, initialize_cluster,
};

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let service = StoreService::start(StoreServiceSettings::new(std::env::temp_dir()))?;
    let open_store = || RemoteStore::open(&service.get_store_settings("bench"));
    initialize_cluster(&open_store()?).await?;
    let administrator = CatalogClient::open(open_store()?, CatalogScope::All, None).await?;
    let mut nodes = Vec::new();
    for id in (0..140).map(NodeId) {
        nodes.push((
            id,
            CatalogClient::open(open_store()?, CatalogScope::Node(id), None).await?,
        ));
    }

    for latency in [20, 0].map(Duration::from_millis) {
        if !latency.is_zero() {
            service.add_fault(FaultRule::new(StoreFault::Latency(latency)));
        }
        let step = run_on_nodes(&nodes, |id, client| async move {
            client.register_generation(build_registration(id)).await
        });
        time_step(
            &service,
            &format!("140 generations at once, store latency {latency:?}"),
            step,
        )
        .await?;
        service.clear_faults();
    }

    let build_request = || TimelineRequest::new(rand::random::<u128>().into());
    let requests: Vec<_> = std::iter::repeat_with(build_request)
        .take(200_000)
        .collect();
    time_step(
        &service,
        "create 200,000 timelines",
        administrator.create_timelines(&requests),
    )
    .await?;
    let step = run_on_nodes(
        &nodes,
        |_, client| async move { client.refresh_catalog().await },
    );
    time_step(&service, "140 nodes read them", step).await?;
    time_step(&service, "1,000 single creations", async {
        for _ in 0..1000 {
            administrator.create_timelines(&[build_request()]).await?;
        }
        Ok(())
    })
    .await?;
    for scope in [CatalogScope::All, CatalogScope::Node(NodeId(100))] {
        time_step(
            &service,
            &format!("open with scope {scope:?}"),
            CatalogClient::open(open_store()?, scope, None),
        )
        .await?;
    }

    let step = run_on_nodes(&nodes[..50], |id, client| async move {
        for index in (0..200).map(SegmentIndex) {
            client
                .get_store()
                .upload_segment(u128::from(id.0).into(), index, vec![1; 16 << 10].into())
                .await?;
        }
        Ok(())
    });
    time_step(&service, "10,000 uploads of 16 KiB", step).await
}

fn build_registration(id: NodeId) -> NodeRegistration {
    NodeRegistration {
        id,
        role: if id.0 < 90 {
            NodeRole::LogNode
        } else {
            NodeRole::PageServer
        },
        rack: format!("rack-{}", id.0 % 6),
        address: format!("node-{id}:7000"),
    }
}

async fn run_on_nodes<
    T: Send + 'static,
    F: Future<Output = Result<T, StoreError>> + Send + 'static,
>(
    nodes: &[(NodeId, CatalogClient)],
    operation: impl Fn(NodeId, CatalogClient) -> F,
) -> Result<Vec<T>, StoreError> {
    let tasks = nodes
        .iter()
        .map(|(id, client)| tokio::spawn(operation(*id, client.clone())));
    try_join_all(tasks)
        .await
        .expect("no task panics")
        .into_iter()
        .collect()
}

async fn time_step<T>(
    service: &StoreService,
    name: &str,
    step: impl Future<Output = Result<T, StoreError>>,
) -> anyhow::Result<()> {
    service.take_records();
    let start = Instant::now();
    step.await?;
    println!(
        "{name}: {:.2?}, {} requests",
        start.elapsed(),
        service.take_records().len()
    );
    Ok(())
}
