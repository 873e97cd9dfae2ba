//! A DELETE that takes effect after a rollback of the store.

use walbroker_core::partial_segments::ArchiveMode;
use walbroker_harness::store_service::RequestMethod;
use walbroker_remote_store::keys::{format_partial_prefix, parse_partial_key};

use super::recovery::{create_offloaded_log, parse_missing_ranges, recover_twice};
use super::*;

/// The rollback removes the merged object, and the DELETE then removes an object that it superseded.
#[tokio::test]
async fn known_issue_late_deletion_removes_offloaded_bytes_from_a_rolled_back_store() {
    let service = StoreService::start(StoreServiceSettings::new(std::env::temp_dir())).unwrap();
    let mut cluster = TestCluster::create(|settings| {
        settings.store = Some(service.get_store_settings("cluster"));
        settings.page_server_count = 0;
    })
    .await;
    for name in LOG_NODES {
        let arguments = &mut cluster.get_node_mut(name).arguments;
        arguments.push("--disk-budget=32MiB".into());
    }
    cluster.start_nodes().await.unwrap();
    let log = create_offloaded_log(&cluster.connect_client().await).await;
    cluster.stop_nodes().await.unwrap();

    let prefix = format_partial_prefix(log.timeline);
    let stall = service.add_fault(FaultRule {
        key_prefix: prefix.clone(),
        methods: vec![RequestMethod::Delete],
        ..FaultRule::new(StoreFault::Stall)
    });
    let list_keys = || Vec::from_iter(service.list_objects(&prefix).into_iter().map(|it| it.key));
    let backup_keys = list_keys();
    let mut first_keys = backup_keys.clone();
    first_keys.retain(|key| parse_partial_key(key).unwrap().1.start == Lsn(0));
    let remote = RemoteStore::open(&cluster.get_store_settings()).unwrap();
    let partials = remote.get_partials(log.timeline, (64 << 20).try_into().unwrap());
    let merge = partials.archive_range(Lsn(0), log.content.clone().into(), ArchiveMode::Create);
    merge.await.unwrap();
    cluster.start_nodes().await.unwrap();
    wait_until(
        "the DELETE of each object at LSN 0 has arrived",
        async || {
            first_keys
                .iter()
                .all(|key| service.has_stalled_request(key))
        },
    )
    .await;
    for name in LOG_NODES {
        cluster.get_node_mut(name).kill_process().unwrap();
    }

    // No DELETE has taken effect, so the rollback only removes the newer objects.
    for key in list_keys().iter().filter(|key| !backup_keys.contains(key)) {
        service.remove_object(key);
    }
    let content = partials.read_range(Lsn(0)..Lsn(4096)).await.unwrap();
    assert!(content == log.content[..4096]);

    service.remove_fault(stall);
    wait_until("the objects at LSN 0 are deleted", async || {
        !list_keys().iter().any(|key| first_keys.contains(key))
    })
    .await;
    for report in recover_twice(&cluster, &LOG_NODES).await {
        let ranges = parse_missing_ranges(&report, log.timeline);
        assert!(ranges.iter().any(|range| range.start == 0), "{report}");
    }
}
