use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use walbroker_core::{Replacement, ShardId, TimelineId};

use super::*;

/// Derives a change, often an invalid one, from three random numbers.
fn derive_change(catalog: &Catalog, (kind, id, choice): (u8, u32, u32)) -> Change {
    let timeline = TimelineId::from(u128::from(id));
    let Some(membership) = catalog.get_timeline(timeline).map(|spec| spec.membership) else {
        return Change::CreateTimeline(
            catalog
                .place_timelines(&[TimelineRequest::new(timeline)])
                .unwrap()[0],
        );
    };
    let replacement = Replacement {
        leaving: membership.members[choice as usize % 3],
        joining: NodeId(choice % 8),
    };
    match kind {
        0 => Change::DeleteTimeline(timeline),
        1 => Change::AssignShard {
            shard: ShardId(id % 48),
            owner: NodeId(PAGE_SERVER.0 + choice % 3),
        },
        _ if membership.replacement.is_none() => Change::BeginMove {
            timeline,
            replacement,
        },
        2 => Change::AbortMove {
            timeline,
            version: membership.version,
        },
        _ => Change::FinishMove {
            timeline,
            version: membership.version,
        },
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn follower_holds_exactly_its_scope(
        commits in prop::collection::vec((prop::collection::vec((0..5u8, 0..400u32, 0..24u32), 0..60), any::<bool>()), 1..30),
        node in prop::sample::select(vec![None, Some(NodeId(2)), Some(PAGE_SERVER)]),
    ) {
        let scope = node.map_or(CatalogScope::All, CatalogScope::Node);
        let mut catalog = build_catalog(8, 4, 3, 300);
        let mut chain = vec![catalog.to_snapshot()];
        let mut follower = catalog.restrict_scope(scope);
        let mut applied_count = 1;
        for (inputs, is_followed) in commits {
            let changes: Vec<_> = inputs.into_iter().map(|input| derive_change(&catalog, input)).collect();
            let changes = catalog.select_valid_changes(&changes);
            chain.push(catalog.plan_batch(changes.clone())?);
            catalog.apply_changes(changes)?;
            if !is_followed {
                continue;
            }
            if let Err(error) = follower.apply_batches(&chain[applied_count..]) {
                prop_assert!(matches!(error, BatchError::ShardGained(_)));
                follower = Catalog::with_scope(catalog.get_cluster_id(), scope);
                follower.apply_batches(&chain)?;
            }
            applied_count = chain.len();
            let expected = catalog.iter_timelines().filter(|spec| {
                node.is_none_or(|node| {
                    spec.membership.contains(node) || catalog.get_consumer_node(spec.consumer) == Some(node)
                })
            });
            prop_assert!(follower.iter_timelines().eq(expected));
            let replicas = follower.iter_timelines().filter(|spec| spec.membership.contains(NodeId(2)));
            prop_assert_eq!(follower.get_replica_count(NodeId(2)), replicas.count());
            prop_assert!(node.is_some() || follower.tombstones.iter().eq(&catalog.tombstones));
        }
    }
}

#[test]
fn batch_of_another_version_or_cluster_is_refused() {
    let mut catalog = build_catalog(3, 3, 1, 1);
    let snapshot = [catalog.to_snapshot()];
    assert!(matches!(
        catalog.apply_batches(&snapshot),
        Err(BatchError::VersionGap { .. })
    ));
    assert!(matches!(
        Catalog::new(2.into()).apply_batches(&snapshot),
        Err(BatchError::WrongCluster { .. })
    ));
}
