//! `cargo test -p walbroker-catalog placement -- --nocapture` prints the figures of each fleet.

use rustc_hash::{FxHashMap, FxHashSet};

use super::*;

/// Each range is the lowest and the highest count over the mean.
#[derive(Debug)]
struct Quality {
    replica_range: (f64, f64),
    uploader_range: (f64, f64),
    /// Streams after the loss of rack 0, if each goes to a random surviving member.
    stream_range: (f64, f64),
    max_peer_count: usize,
    max_source_count: usize,
}

fn compute_range(counts: impl Iterator<Item = usize>) -> (f64, f64) {
    let counts: Vec<_> = counts.collect();
    let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
    (
        *counts.iter().min().unwrap() as f64 / mean,
        *counts.iter().max().unwrap() as f64 / mean,
    )
}

fn measure_quality(name: &str, catalog: &Catalog) -> Quality {
    let mut peers: FxHashMap<NodeId, FxHashSet<NodeId>> = FxHashMap::default();
    let mut sources = peers.clone();
    let mut stream_counts: FxHashMap<NodeId, usize> = FxHashMap::default();
    let is_survivor = |node: &NodeId| catalog.get_node(*node).unwrap().rack != "rack-0";
    for spec in catalog.iter_timelines() {
        let members = spec.membership.members;
        for member in members {
            peers.entry(member).or_default().extend(members);
        }
        sources
            .entry(catalog.get_consumer_node(spec.consumer).unwrap())
            .or_default()
            .extend(members);
        let source = members
            .into_iter()
            .filter(is_survivor)
            .max_by_key(|node| spec.id.hash_with_node(*node));
        *stream_counts.entry(source.unwrap()).or_default() += 1;
    }
    let iter_nodes = || {
        catalog
            .iter_active_nodes(NodeRole::LogNode)
            .map(|node| node.id)
    };
    let quality = Quality {
        replica_range: compute_range(iter_nodes().map(|node| catalog.get_replica_count(node))),
        uploader_range: compute_range(
            iter_nodes().map(|node| catalog.get_first_uploader_count(node)),
        ),
        stream_range: compute_range(stream_counts.into_values()),
        max_peer_count: peers.values().map(FxHashSet::len).max().unwrap() - 1,
        max_source_count: sources.values().map(FxHashSet::len).max().unwrap(),
    };
    println!("{name}: {quality:.3?}");
    quality
}

#[track_caller]
fn assert_even((lowest, highest): (f64, f64), tolerance: f64) {
    assert!(
        lowest >= 1.0 - tolerance && highest <= 1.0 + tolerance,
        "{lowest} to {highest}"
    );
}

/// Executes plans until one is empty, and returns the number of moves.
fn execute_plans(
    catalog: &mut Catalog,
    plan_moves: impl Fn(&Catalog) -> Result<Vec<PlannedMove>, CatalogError>,
) -> usize {
    let moves = plan_moves(catalog).unwrap();
    if moves.is_empty() {
        return 0;
    }
    let changes: Vec<_> = moves
        .iter()
        .flat_map(
            |&PlannedMove {
                 timeline,
                 replacement,
                 ..
             }| {
                let version = catalog
                    .get_timeline(timeline)
                    .unwrap()
                    .membership
                    .version
                    .next();
                [
                    Change::BeginMove {
                        timeline,
                        replacement,
                    },
                    Change::FinishMove { timeline, version },
                ]
            },
        )
        .collect();
    catalog.apply_changes(changes).unwrap();
    moves.len() + execute_plans(catalog, plan_moves)
}

#[test]
fn reference_fleet_is_even_and_local() {
    let catalog = build_catalog(90, 6, 50, 200_000);
    let quality = measure_quality("reference fleet", &catalog);
    assert_even(quality.replica_range, 0.01);
    assert_even(quality.uploader_range, 0.01);
    assert_even(quality.stream_range, 0.1);
    assert_eq!((quality.max_peer_count, quality.max_source_count), (30, 18));
    assert_eq!(catalog.iter_shards().count(), 800);
    assert!(
        catalog
            .iter_shards()
            .all(|shard| catalog.get_shard_timeline_count(shard.id) == 250)
    );
    assert_eq!(
        catalog.plan_rebalance(|_| true, |_, _| true),
        Ok(Vec::new())
    );
}

#[test]
fn timelines_without_a_consumer_spread_over_the_fleet_and_can_move() {
    let mut catalog = build_catalog(90, 6, 0, 0);
    let build_request = |id: u128| TimelineRequest {
        consumer: Some(ConsumerSpec::NONE),
        ..TimelineRequest::new(id.into())
    };
    create_timelines(
        &mut catalog,
        &Vec::from_iter((1..=30_000).map(build_request)),
    )
    .unwrap();
    let replica_counts = (0..90).map(|id| catalog.get_replica_count(NodeId(id)));
    assert_even(compute_range(replica_counts), 0.1);

    catalog.apply_changes([register_log_node(90, 0)]).unwrap();
    execute_plans(&mut catalog, |catalog| {
        catalog.plan_rebalance(|_| true, |_, _| true)
    });
    assert!(catalog.get_replica_count(NodeId(90)) > 900);
}

#[test]
fn known_issue_timelines_of_an_external_consumer_use_only_18_nodes() {
    let count_used_nodes = |consumer| {
        let mut catalog = build_catalog(3, 3, 0, 0);
        let build_request = |id: u128| TimelineRequest {
            consumer: Some(consumer),
            ..TimelineRequest::new(id.into())
        };
        create_timelines(&mut catalog, &Vec::from_iter((1..=2400).map(build_request))).unwrap();
        let registrations = (3..24).map(|id| register_log_node(id, id % 3));
        catalog.apply_changes(registrations).unwrap();
        execute_plans(&mut catalog, |catalog| {
            catalog.plan_rebalance(|_| true, |_, _| true)
        });
        (0..24)
            .filter(|&id| catalog.get_replica_count(NodeId(id)) > 0)
            .count()
    };
    assert_eq!(count_used_nodes(ConsumerSpec::NONE), 24);
    assert_eq!(
        count_used_nodes(ConsumerSpec::External(NodeId(5000))),
        18,
        "known issue no longer shows: remove it from docs/known-issues.md and invert this test"
    );
}

#[test]
fn other_fleets_are_even_and_have_bounded_peers() {
    for (log_node_count, rack_count, page_server_count) in [
        (3, 3, 1),
        (7, 4, 2),
        (40, 40, 7),
        (90, 3, 4),
        (90, 6, 1),
        (100, 7, 13),
        (900, 6, 500),
    ] {
        let catalog = build_catalog(
            log_node_count,
            rack_count,
            page_server_count,
            300 * u128::from(log_node_count),
        );
        let quality = measure_quality(
            &format!(
                "{log_node_count} nodes, {rack_count} racks, {page_server_count} page servers"
            ),
            &catalog,
        );
        assert_even(quality.replica_range, 0.03);
        assert_even(quality.uploader_range, 0.05);
        assert!(quality.max_peer_count <= 100);
    }
}

#[test]
fn timelines_created_one_at_a_time_are_even() {
    let mut catalog = build_catalog(90, 6, 50, 0);
    for id in 0..3000 {
        create_timelines(&mut catalog, &[TimelineRequest::new(id.into())]).unwrap();
    }
    assert_even(
        measure_quality("single creations", &catalog).replica_range,
        0.03,
    );
}

#[test]
fn skew_makes_an_uneven_fleet_that_rebalancing_repairs() {
    let mut catalog = build_catalog(12, 4, 2, 0);
    let requests: Vec<_> = (0..4000)
        .map(|id| TimelineRequest {
            placement_skew: 1.0,
            ..TimelineRequest::new(id.into())
        })
        .collect();
    create_timelines(&mut catalog, &requests).unwrap();
    assert!(measure_quality("skewed", &catalog).replica_range.1 > 2.0);
    execute_plans(&mut catalog, |catalog| {
        catalog.plan_rebalance(|_| true, |_, _| true)
    });
    assert_even(
        measure_quality("skewed, rebalanced", &catalog).replica_range,
        0.02,
    );
}

#[test]
fn rebalancing_fills_new_nodes_with_few_moves() {
    let original = build_catalog(90, 6, 50, 50_000);
    for (name, racks) in [
        ("one node", vec![2]),
        ("one node per rack", vec![0, 1, 2, 3, 4, 5]),
        ("one rack", vec![6; 15]),
    ] {
        let mut catalog = original.clone();
        catalog
            .apply_changes(
                (90..)
                    .zip(&racks)
                    .map(|(id, rack)| register_log_node(id, *rack)),
            )
            .unwrap();
        let move_count = execute_plans(&mut catalog, |catalog| {
            catalog.plan_rebalance(|_| true, |_, _| true)
        });
        let minimum_count = 150_000 * racks.len() / (90 + racks.len());
        let quality = measure_quality(
            &format!("{name} added, {move_count} moves for {minimum_count}"),
            &catalog,
        );
        assert_even(quality.replica_range, 0.05);
        assert_even(quality.stream_range, 0.25);
        assert!(move_count <= 2 * minimum_count && quality.max_peer_count <= 60);
    }
}

#[test]
fn drained_rack_spreads_over_the_available_nodes() {
    let mut catalog = build_catalog(90, 6, 50, 50_000);
    let nodes: Vec<_> = (5..90).step_by(6).map(NodeId).collect();
    catalog
        .apply_changes(crate::fleet::plan_drain_start(&catalog, &nodes).unwrap())
        .unwrap();
    for planned in catalog
        .plan_drain(&nodes, |node| node != NodeId(0), |_, _| true)
        .unwrap()
    {
        assert!(planned.replacement.joining != NodeId(0) && !planned.staying.contains(&NodeId(0)));
    }
    execute_plans(&mut catalog, |catalog| {
        catalog.plan_drain(&nodes, |node| !nodes.contains(&node), |_, _| true)
    });
    assert!(
        nodes
            .iter()
            .all(|node| catalog.get_replica_count(*node) == 0)
    );
    assert_even(
        measure_quality("one rack drained", &catalog).replica_range,
        0.02,
    );
}

#[test]
fn stored_spellings_of_one_rack_are_one_failure_domain() {
    // Version 0.2.0 placed these timelines as if node 3 had a rack of its own.
    let mut snapshot = build_catalog(4, 4, 1, 40).to_snapshot();
    snapshot.nodes[3].rack = "Rack_01 ".into();
    let mut catalog = Catalog::new(snapshot.cluster);
    catalog.apply_batches(&[snapshot]).unwrap();
    let count_shared = |catalog: &Catalog| {
        let timelines = catalog.iter_timelines();
        timelines
            .filter(|spec| {
                [1, 3]
                    .iter()
                    .all(|&id| spec.membership.contains(NodeId(id)))
            })
            .count()
    };
    let shared_count = count_shared(&catalog);
    assert!(shared_count > 0);
    let requests = Vec::from_iter((100..200).map(|id| TimelineRequest::new(id.into())));
    create_timelines(&mut catalog, &requests).unwrap();
    assert_eq!(count_shared(&catalog), shared_count);

    for planned in catalog.plan_rebalance(|_| true, |_, _| true).unwrap() {
        let (timeline, replacement) = (planned.timeline, planned.replacement);
        let version = walbroker_core::MembershipVersion(2);
        let changes = [
            Change::BeginMove {
                timeline,
                replacement,
            },
            Change::FinishMove { timeline, version },
        ];
        catalog.apply_changes(changes).unwrap();
    }
    assert_eq!(count_shared(&catalog), 0);
}

#[test]
fn excluded_node_gets_a_replica_only_as_a_last_resort_and_never_uploads_first() {
    let node = NodeId(0);
    for (log_node_count, rack_count, expected_count) in [(6, 3, 0), (4, 4, 0), (3, 3, 60)] {
        let mut catalog = build_catalog(log_node_count, rack_count, 1, 0);
        let generation = catalog.get_quorum_generation(node);
        let exclusion = AdmissionChange::Exclude {
            generation,
            unix_seconds: 1,
        };
        for change in [AdmissionChange::Admit { generation }, exclusion] {
            (catalog.apply_changes([Change::ChangeAdmission { node, change }])).unwrap();
        }
        let requests = Vec::from_iter((1..=60u128).map(|id| TimelineRequest::new(id.into())));
        create_timelines(&mut catalog, &requests).unwrap();
        assert_eq!(catalog.get_replica_count(node), expected_count);
        assert_eq!(catalog.get_first_uploader_count(node), 0);
    }
}
