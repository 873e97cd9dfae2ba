//! A gateway receives its copy of a call after the client has completed it, and made a later change.

use walbroker_client::{RetentionPolicy, RetentionScope};
use walbroker_core::Lsn;
use walbroker_proto::v1::{Hold, HoldRequest, SetRetentionPolicyRequest};

use super::*;

#[tokio::test]
async fn delayed_call_replaces_no_later_policy() {
    let cluster = start_cluster().await;
    let (client, scope) = (
        create_client(&cluster, Identity::Admin),
        RetentionScope::Cluster,
    );
    let mut stub = connect_stub(&cluster, 2, Identity::Admin);
    let [short, unlimited] =
        [Some(2), None].map(|max_age_seconds| RetentionPolicy { max_age_seconds });
    // Only in the first round is the delayed call a copy of one that was applied.
    for is_copy in [true, false] {
        let mut request = SetRetentionPolicyRequest {
            scope: Some(scope.into()),
            policy: Some(short.into()),
            is_dry_run: false,
            base_version: Some(0),
        };
        let failure = expect_reason(
            stub.set_retention_policy(request.clone()).await,
            Reason::Conflict,
        );
        request.base_version = Some(failure.version.unwrap().0);
        if is_copy {
            for _ in 0..2 {
                stub.set_retention_policy(request.clone()).await.unwrap();
            }
        }
        client
            .set_retention_policy(scope, Some(unlimited))
            .await
            .unwrap();
        for base_version in [request.base_version, Some(0), Some(u64::MAX)] {
            request.base_version = base_version;
            expect_reason(
                stub.set_retention_policy(request.clone()).await,
                Reason::Conflict,
            );
        }
        request.base_version = None;
        let result = stub.set_retention_policy(request).await;
        let failure = expect_reason(result, Reason::InvalidArgument);
        assert!(failure.to_string().contains("base_version is required"));
        let policy = client.get_retention_policy(scope).await.unwrap();
        assert_eq!(policy, Some((scope, unlimited)));
    }
}

/// Returns a creation of the hold `backup` that names the current version.
async fn prepare_hold_creation(cluster: &TestCluster, id: String) -> HoldRequest {
    let mut stub = connect_stub(cluster, 2, WRITER);
    let mut request = HoldRequest {
        timeline: id,
        hold: Some(Hold {
            name: "backup".to_owned(),
            ..Hold::default()
        }),
        base_version: Some(0),
    };
    let failure = expect_reason(stub.create_hold(request.clone()).await, Reason::Conflict);
    request.base_version = Some(failure.version.unwrap().0);
    request
}

#[tokio::test]
async fn delayed_creation_revives_no_released_hold() {
    let cluster = start_cluster().await;
    let id = create_timeline(&cluster).await;
    let (client, timeline) = (create_client(&cluster, WRITER), id.parse().unwrap());
    let mut stub = connect_stub(&cluster, 2, WRITER);
    let request = prepare_hold_creation(&cluster, id).await;
    let names = ["backup", "audit", "replica"];
    let creations = names.map(|name| client.create_hold(timeline, name, Lsn(0)));
    for hold in futures::future::try_join_all(creations).await.unwrap() {
        client.release_hold(timeline, &hold).await.unwrap();
    }
    expect_reason(stub.create_hold(request).await, Reason::Conflict);
    let catalog = cluster.connect_client().await.get_catalog_client().clone();
    let catalog = catalog.look_up_all_timelines().await.unwrap();
    assert_eq!(catalog.list_holds(timeline), []);
}

#[tokio::test]
async fn advance_of_another_hold_stops_no_creation() {
    let cluster = start_cluster().await;
    let id = create_timeline(&cluster).await;
    let (client, timeline) = (create_client(&cluster, WRITER), id.parse().unwrap());
    let writer = client.open_writer(timeline).await.unwrap();
    writer.append("record").await.unwrap();
    let hold = client
        .create_hold(timeline, "consumer", Lsn(0))
        .await
        .unwrap();
    let mut stub = connect_stub(&cluster, 2, WRITER);
    let request = prepare_hold_creation(&cluster, id).await;
    client.advance_hold(timeline, &hold, Lsn(1)).await.unwrap();
    stub.create_hold(request).await.unwrap();
}
