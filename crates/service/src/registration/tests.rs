use std::sync::atomic::Ordering::Relaxed;

use tempfile::TempDir;
use tokio::net::TcpListener;
use walbroker_catalog::registration::AdmissionError;
use walbroker_catalog::{CatalogScope, NodeRegistration};
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;
use walbroker_proto::{Routes, Transport};
use walbroker_remote_store::{RemoteStore, StoreSettings, initialize_cluster};

use super::*;

async fn open_catalog(directory: &TempDir) -> CatalogClient {
    let store = RemoteStore::open(&StoreSettings::from_directory(directory)).unwrap();
    initialize_cluster(&store).await.unwrap();
    (CatalogClient::open(store, CatalogScope::All, None).await).unwrap()
}

async fn start_server(catalog: &CatalogClient, id: u32) -> NodeServer {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let registration = NodeRegistration {
        id: NodeId(id),
        role: NodeRole::LogNode,
        rack: "rack".to_owned(),
        address: listener.local_addr().unwrap().to_string(),
    };
    let (transport, routes) = (Transport::default(), Routes::default());
    NodeServer::start(transport, listener, catalog.clone(), registration, routes)
}

async fn add_generation(catalog: &CatalogClient, server: &NodeServer) {
    let registration = server.registration.clone();
    catalog.register_generation(registration).await.unwrap();
}

async fn find_refusal(
    server: &NodeServer,
    catalog: &CatalogClient,
    disk: DiskState,
) -> Option<AdmissionError> {
    let settings = FleetSettings {
        id: server.registration.id,
        rack: server.registration.rack.clone(),
        advertise: None,
        skip_advertise_check: false,
        replace_generation: None,
        brokers: Vec::new(),
        batch_interval: Duration::ZERO,
    };
    let result = server.register_node(catalog, &settings, disk, |_| Ok(()));
    result.await.err().map(|error| error.downcast().unwrap())
}

#[tokio::test]
async fn request_of_an_empty_disk_for_an_older_generation_counts_only_if_it_was_granted() {
    for is_granted in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let catalog = open_catalog(&directory).await;
        let server = start_server(&catalog, 1).await;
        let rival = start_server(&catalog, 1).await;
        rival.get_stall_flag().store(true, Relaxed);
        for winner in [&rival, if is_granted { &server } else { &rival }, &rival] {
            add_generation(&catalog, winner).await;
        }
        let mut disk = DiskState::default();
        disk.history.requests = vec![(server.registration.address.clone(), Generation(2))];
        match (is_granted, find_refusal(&server, &catalog, disk).await) {
            (false, None) | (true, Some(AdmissionError::Superseded(_))) => {}
            result => panic!("{result:?}"),
        }
    }
}

#[tokio::test]
async fn restored_backup_is_admitted_although_the_store_hides_its_last_address_change() {
    let directory = tempfile::tempdir().unwrap();
    let catalog = open_catalog(&directory).await;
    let mut registration = start_server(&catalog, 1).await.registration.clone();
    let mut silent_listeners = Vec::new();
    let mut disk = DiskState {
        generation: Generation(1),
        ..DiskState::default()
    };
    for _ in 0..2 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        registration.address = listener.local_addr().unwrap().to_string();
        (catalog.register_generation(registration.clone()).await).unwrap();
        silent_listeners.push(listener);
    }
    let first_address = silent_listeners[0].local_addr().unwrap().to_string();
    disk.history.requests = vec![(first_address, disk.generation)];
    let server = start_server(&catalog, 1).await;
    add_generation(&catalog, &server).await;

    // A dangling link is absent for reads and listings, but fails a conditional create.
    let batches = std::fs::read_dir(directory.path().join("catalog/batches")).unwrap();
    let batch_path = batches.map(|entry| entry.unwrap().path()).max().unwrap();
    let hidden_path = directory.path().join("hidden");
    std::fs::rename(&batch_path, &hidden_path).unwrap();
    std::os::unix::fs::symlink("absent", &batch_path).unwrap();
    let stale = open_catalog(&directory).await;
    assert!(stale.get_catalog().get_version() < catalog.get_catalog().get_version());
    let end_fault = async {
        tokio::time::sleep(Duration::from_secs(8)).await;
        std::fs::rename(&hidden_path, &batch_path).unwrap();
    };
    let (refusal, ()) = tokio::join!(find_refusal(&server, &stale, disk), end_fault);
    assert_eq!(refusal, None);
}

/// Two catalogs of one cluster model an address that leads the clone to itself, and the peer to the original.
async fn register_clone(reaches_peer: bool) -> Option<AdmissionError> {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let fleet_catalog = open_catalog(&directories[0]).await;
    let [source, target] = directories
        .each_ref()
        .map(|it| it.path().join("catalog/batches"));
    std::fs::create_dir_all(&target).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
    let clone_catalog = open_catalog(&directories[1]).await;
    let original = start_server(&fleet_catalog, 1).await;
    let peer = start_server(&fleet_catalog, 2).await;
    let clone = start_server(&clone_catalog, 1).await;
    add_generation(&fleet_catalog, &original).await;
    add_generation(&clone_catalog, &clone).await;
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut registration = peer.registration.clone();
    if !reaches_peer {
        registration.address = silent_listener.local_addr().unwrap().to_string();
    }
    clone_catalog.register_node(registration).await.unwrap();
    find_refusal(&clone, &clone_catalog, DiskState::default()).await
}

#[tokio::test]
async fn clone_with_the_address_of_the_original_is_refused() {
    let refusal = register_clone(true).await;
    assert!(
        matches!(refusal, Some(AdmissionError::IdInUse(_))),
        "{refusal:?}"
    );
}

/// A backup that is restored on the registered machine, and starts first, has the same inputs.
#[tokio::test]
async fn known_issue_clone_with_the_address_of_the_original_takes_its_id_if_it_reaches_no_node() {
    assert!(
        register_clone(false).await.is_none(),
        "known issue no longer shows: the clone is refused; remove it from docs/known-issues.md and invert this test"
    );
}
