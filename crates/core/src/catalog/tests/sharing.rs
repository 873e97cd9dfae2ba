//! Shared commits, the relay graph and clients' views.

use rustc_hash::{FxHashMap, FxHashSet};

use super::*;
use crate::{CatalogVersion, TenantId, TimelineId};

fn create_proposal(id: u128, catalog: &Catalog, changes: Vec<Change>) -> Proposal {
    Proposal {
        id,
        base_version: catalog.get_version(),
        changes,
        ..Proposal::default()
    }
}

fn commit_group(
    catalog: &mut Catalog,
    history: &mut Vec<Batch>,
    proposals: &[&Proposal],
) -> Vec<Decision> {
    let (batch, decisions) = catalog.plan_group(proposals, history);
    if !batch.is_empty() {
        catalog.apply_batches(std::slice::from_ref(&batch)).unwrap();
        history.push(batch);
    }
    decisions
}

#[test]
fn invalid_proposal_fails_alone_and_a_repeated_one_applies_once() {
    let (mut catalog, mut history) = (build_catalog(6, 3, 2, 1), Vec::new());
    let create = |id, timelines: &[u128]| Proposal {
        creations: (timelines.iter().map(|&id| TimelineRequest::new(id.into()))).collect(),
        ..create_proposal(id, &catalog, Vec::new())
    };
    let (valid, invalid) = (create(1, &[9, 8]), create(2, &[7, 1]));
    let advance = |id| create_proposal(id, &catalog, vec![Change::AdvanceGeneration(NodeId(0))]);
    let (first, rival) = (advance(3), advance(4));
    let applied = Decision::Applied(catalog.get_version().next());
    let group = [&invalid, &valid, &first, &valid, &rival];
    assert_eq!(
        commit_group(&mut catalog, &mut history, &group),
        [
            Decision::Refused(CatalogError::DuplicateTimeline(1.into())),
            applied.clone(),
            applied.clone(),
            applied.clone(),
            Decision::Conflict
        ]
    );
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&first, &valid, &rival]),
        [applied.clone(), applied, Decision::Conflict]
    );
    assert_eq!(catalog.get_node(NodeId(0)).unwrap().generation.0, 1);
    assert_eq!(catalog.get_timeline_count(), 3);
    let created = valid.find_created_timelines(&history[0]);
    assert_eq!([created[0].id, created[1].id], [9.into(), 8.into()]);
}

#[test]
fn late_copy_of_an_answered_proposal_undoes_nothing() {
    let (mut catalog, mut history) = (build_catalog(6, 3, 2, 0), Vec::new());
    let set_state = |state| {
        vec![Change::SetNodeState {
            node: NodeId(0),
            state,
        }]
    };
    let activation = create_proposal(1, &catalog, set_state(NodeState::Active));
    let deletion = create_proposal(2, &catalog, vec![Change::DeleteTimeline(5.into())]);
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&activation, &deletion]),
        [
            Decision::Unchanged,
            Decision::Refused(CatalogError::UnknownTimeline(5.into()))
        ]
    );
    let later = Proposal {
        creations: vec![TimelineRequest::new(5.into())],
        ..create_proposal(3, &catalog, set_state(NodeState::Draining))
    };
    commit_group(&mut catalog, &mut history, &[&later]);
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&activation, &deletion]),
        [Decision::Conflict, Decision::Conflict]
    );
}

#[test]
fn conditional_proposal_conflicts_with_fleet_changes_but_not_with_other_timelines() {
    let (mut catalog, mut history) = (build_catalog(6, 3, 2, 3), Vec::new());
    let [first, second, third] = [1, 2, 3].map(|id| Proposal {
        is_conditional: true,
        ..create_proposal(id, &catalog, vec![Change::DeleteTimeline(id.into())])
    });
    let reboot = create_proposal(4, &catalog, vec![Change::AdvanceGeneration(NodeId(0))]);
    for proposal in [&first, &second, &reboot] {
        let expected = Decision::Applied(catalog.get_version().next());
        assert_eq!(
            commit_group(&mut catalog, &mut history, &[proposal]),
            [expected]
        );
    }
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&third]),
        [Decision::Conflict]
    );
}

#[test]
fn relay_graph_of_420_nodes_is_sparse_and_shallow_with_any_rack_frozen() {
    let catalog = build_catalog(420, 6, 0, 0);
    let mut links: FxHashMap<NodeId, Vec<NodeId>> = FxHashMap::default();
    for (node, ring) in (0..420).flat_map(|id| (0..RELAY_RING_COUNT).map(move |ring| (id, ring))) {
        let peer = catalog.list_relay_peers(NodeId(node), ring)[0].id;
        links.entry(NodeId(node)).or_default().push(peer);
        links.entry(peer).or_default().push(NodeId(node));
    }
    assert!(
        links
            .values()
            .all(|peers| peers.len() == 2 * RELAY_RING_COUNT)
    );
    for frozen_rack in 0..6 {
        let mut reached = FxHashSet::from_iter([NodeId((frozen_rack + 1) % 6)]);
        for _hop in 0..8 {
            let peers: Vec<_> = reached.iter().flat_map(|node| &links[node]).collect();
            reached.extend(peers.into_iter().filter(|peer| peer.0 % 6 != frozen_rack));
        }
        assert_eq!(reached.len(), 350);
    }
}

#[test]
fn view_shows_only_the_selected_timelines_of_its_tenant() {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let create = |catalog: &mut Catalog, id: u128, tenant| {
        let request = TimelineRequest {
            tenant: TenantId(tenant),
            ..TimelineRequest::new(id.into())
        };
        create_timelines(catalog, &[request]).unwrap();
    };
    for (id, tenant) in [(1, 7), (2, 7), (3, 8)] {
        create(&mut catalog, id, tenant);
    }
    let mut view = CatalogView::new(&catalog, Some(TenantId(7)));
    let mut copy = Catalog::new(catalog.get_cluster_id());
    let mut list_timelines = |view: &mut CatalogView| -> (Vec<TimelineId>, CatalogVersion) {
        let batch = view.take_batch(true).unwrap();
        assert!(!batch.removed_timelines.contains(&3.into()));
        copy.apply_batches(&[batch]).unwrap();
        (
            copy.iter_timelines().map(|spec| spec.id).collect(),
            copy.get_version(),
        )
    };
    assert!(view.select_timeline(1.into()) && !view.select_timeline(3.into()));
    view.deselect_absent_timeline(3.into());
    assert_eq!(list_timelines(&mut view).0, [1.into()]);
    create(&mut catalog, 4, 7);
    view.advance_source(&catalog);
    assert_eq!(view.take_batch(false), None);
    view.select_all_timelines();
    catalog
        .apply_changes([1, 3].map(|id| Change::DeleteTimeline(id.into())))
        .unwrap();
    create(&mut catalog, 5, 8);
    view.advance_source(&catalog);
    assert_eq!(
        list_timelines(&mut view),
        (vec![2.into(), 4.into()], catalog.get_version())
    );
}
