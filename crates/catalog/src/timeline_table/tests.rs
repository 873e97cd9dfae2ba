use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use walbroker_core::{
    ConsumerSpec, Lsn, Membership, MembershipVersion, NodeId, Replacement, ShardId, TenantId,
};

use super::*;

/// Mostly small values, so that a wide one changes the layout of its leaf.
fn generate_number() -> impl Strategy<Value = u32> {
    prop_oneof![30 => 0..4u32, 1 => any::<u32>(), 1 => Just(u32::MAX)]
}

prop_compose! {
    fn generate_spec()(
        id in 0..600u64,
        numbers in prop::array::uniform9(generate_number()),
        shift in 10..=26u32,
        start_lsn in prop_oneof![20 => Just(0), 1 => any::<u64>()],
        is_external: bool,
        is_moving in prop::bool::weighted(0.05),
    ) -> TimelineSpec {
        let [tenant, version, consumer, nodes @ ..] = numbers;
        let [first, second, third, first_uploader, leaving, joining] = nodes.map(NodeId);
        TimelineSpec {
            id: TimelineId { high: (id / 3) << 56, low: (id % 3) << 62 },
            tenant: TenantId(tenant),
            segment_size: (1u64 << shift).try_into().unwrap(),
            start_lsn: Lsn(start_lsn),
            membership: Membership {
                version: MembershipVersion(version),
                members: [first, second, third],
                replacement: is_moving.then_some(Replacement { leaving, joining }),
            },
            first_uploader,
            consumer: if is_external {
                ConsumerSpec::External(NodeId(consumer))
            } else {
                ConsumerSpec::Shard(ShardId(consumer))
            },
        }
    }
}

type Model = BTreeMap<TimelineId, TimelineSpec>;

fn check_table(table: &TimelineTable, model: &Model, first: TimelineId) {
    let specs = || model.values().copied();
    assert!(table.iter_selected(0.into(), |_| true).eq(specs()));
    assert!(specs().all(|spec| table.get_timeline(spec.id) == Some(spec)));
    let moves = specs().filter(|spec| spec.membership.replacement.is_some());
    assert!(table.iter_moves().eq(moves));
    assert_eq!(table.get_counts().total, model.len());
    for node in [0, 1, u32::MAX].map(NodeId) {
        let expected = specs().filter(|spec| spec.id >= first && spec.membership.contains(node));
        let selected = table.iter_selected(first, |row| row.has_replica(node));
        assert!(selected.eq(expected));
        let replicas = specs().flat_map(|spec| spec.membership.iter_nodes());
        let count = table.get_counts().by_replica.get(&node).unwrap_or(&0);
        assert_eq!(*count, replicas.filter(|&replica| replica == node).count());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(48) })]

    #[test]
    fn table_and_its_differences_equal_those_of_a_map(
        initial_specs in prop::collection::vec(generate_spec(), 0..200),
        versions in prop::collection::vec((prop::collection::vec(generate_spec(), 1..400), 0..=4u32), 1..8),
    ) {
        let mut model = Model::from_iter(initial_specs.iter().map(|spec| (spec.id, *spec)));
        let mut table = TimelineTable::default();
        for specs in Vec::from_iter(model.values().copied()).chunks(70) {
            prop_assert!(table.append_table(TimelineTable::from_specs(specs)));
            prop_assert!(!table.append_table(TimelineTable::from_specs(&specs[specs.len() - 1..])));
        }
        for (specs, removal_threshold) in versions {
            let (old_table, old_model) = (table.clone(), model.clone());
            for spec in &specs {
                if spec.tenant.0 < removal_threshold {
                    model.remove(&spec.id);
                } else {
                    model.insert(spec.id, *spec);
                }
                table.set_timeline(spec.id, model.get(&spec.id));
                prop_assert_eq!(table.get_timeline(spec.id), model.get(&spec.id).copied());
            }
            check_table(&table, &model, specs[0].id);
            let updates = Model::from_iter(specs.iter().map(|spec| (spec.id, *spec)));
            let (ids, mut merged_table) = (Vec::from_iter(updates.keys().copied()), old_table.clone());
            let existing_ids = ids.iter().copied().filter(|id| old_model.contains_key(id));
            prop_assert!(existing_ids.eq(old_table.select_existing_ids(&ids)));
            merged_table.set_timelines(&Vec::from_iter(updates.values().copied()));
            let merged_model = Model::from_iter(old_model.clone().into_iter().chain(updates));
            check_table(&merged_table, &merged_model, specs[0].id);
            check_table(&old_table, &old_model, specs[0].id);
            let expected = old_model.values().copied()
                .merge_join_by(model.values().copied(), |old, new| old.id.cmp(&new.id))
                .filter(|specs| specs.as_ref().left() != specs.as_ref().right());
            prop_assert!(table.iter_changes(&old_table).eq(expected));
        }
        for id in model.into_keys() {
            table.set_timeline(id, None);
        }
        prop_assert!(table.leaves.is_empty());
        check_table(&table, &Model::new(), 0.into());
    }
}
