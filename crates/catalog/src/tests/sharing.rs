//! Shared commits, the relay graph and clients' views.

use rustc_hash::{FxHashMap, FxHashSet};
use walbroker_core::{CatalogVersion, Lsn, ShardId, TenantId, TimelineId};

use super::*;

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
    if batch.has_outcomes() {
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
fn proposals_that_cancel_each_other_still_need_their_batch() {
    let (mut catalog, mut history) = (build_catalog(3, 3, 2, 0), Vec::new());
    let [away, back] = [1, 0].map(|offset| {
        let (shard, owner) = (ShardId(0), NodeId(PAGE_SERVER.0 + offset));
        let changes = vec![Change::AssignShard { shard, owner }];
        create_proposal(offset.into(), &catalog, changes)
    });
    let conditional = Proposal {
        id: 2,
        is_conditional: true,
        ..away.clone()
    };
    let decisions = commit_group(&mut catalog, &mut history, &[&away, &back, &conditional]);
    let applied = Decision::Applied(catalog.get_version());
    assert_eq!(
        decisions,
        [applied.clone(), applied.clone(), Decision::Conflict]
    );
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&conditional]),
        [Decision::Conflict]
    );
    assert_eq!(
        commit_group(&mut catalog, &mut history, &[&away]),
        [applied]
    );
    assert_eq!(catalog.get_shard(ShardId(0)).unwrap().owner, PAGE_SERVER);
}

#[test]
fn refused_proposal_has_no_effect_after_its_obstacle_is_gone() {
    let (mut catalog, mut history) = (build_catalog(3, 3, 1, 1), Vec::new());
    let (node, state) = (NodeId(0), NodeState::Removed);
    let removal = create_proposal(1, &catalog, vec![Change::SetNodeState { node, state }]);
    let deletion = create_proposal(2, &catalog, vec![Change::DeleteTimeline(1.into())]);
    for _ in 0..2 {
        let decisions = commit_group(&mut catalog, &mut history, &[&removal]);
        assert!(matches!(decisions[..], [Decision::Refused(_)]));
    }
    assert_eq!(history.len(), 1);
    commit_group(&mut catalog, &mut history, &[&deletion]);
    let decisions = commit_group(&mut catalog, &mut history, &[&removal]);
    assert_eq!(decisions, [Decision::Conflict]);
}

#[test]
fn deletion_of_a_predecessor_conflicts_with_that_of_its_successor() {
    let (mut catalog, mut history) = (build_catalog(3, 3, 1, 0), Vec::new());
    let timelines = [1, 2].map(|number| TimelineId::from(1 << 127).with_postgres_timeline(number));
    create_timelines(&mut catalog, &timelines.map(TimelineRequest::new)).unwrap();
    let ([predecessor, timeline], switch_lsn) = (timelines, Lsn(1));
    let link = TimelineLink {
        predecessor,
        switch_lsn,
    };
    catalog
        .apply_changes([Change::LinkTimeline { timeline, link }])
        .unwrap();
    let [late, other] =
        timelines.map(|id| create_proposal(id.into(), &catalog, vec![Change::DeleteTimeline(id)]));
    commit_group(&mut catalog, &mut history, &[&other]);
    let decisions = commit_group(&mut catalog, &mut history, &[&late]);
    assert_eq!(decisions, [Decision::Conflict]);
}

#[test]
fn reserved_consumer_id_is_refused() {
    let parse_id = ConsumerSpec::parse_external_id;
    assert_eq!(parse_id("4294967294"), Ok(NodeId(u32::MAX - 1)));
    assert!(parse_id("4294967295").is_err());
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
fn exit_permits_conflict_only_between_servers_that_share_a_shard() {
    let (mut catalog, mut history) = (build_catalog(3, 3, 6, 384), Vec::new());
    let permits = [0, 1, 2, 3, 4].map(|index| {
        let node = NodeId(PAGE_SERVER.0 + index);
        let generation = catalog.get_node(node).unwrap().generation;
        let changes = vec![Change::ChangeFollowers(FollowerChange::PermitExit {
            node,
            generation,
        })];
        Proposal {
            is_conditional: true,
            roles_digest: catalog.compute_roles_digest(&changes),
            ..create_proposal(index.into(), &catalog, changes)
        }
    });
    let applied = Decision::Applied(catalog.get_version().next());
    assert_eq!(
        commit_group(&mut catalog, &mut history, &permits.each_ref()[..3]),
        [applied.clone(), Decision::Conflict, applied]
    );
    let applied = Decision::Applied(catalog.get_version().next());
    assert_eq!(
        commit_group(&mut catalog, &mut history, &permits.each_ref()[3..]),
        [Decision::Conflict, applied]
    );
}

#[test]
fn shard_move_conflicts_with_the_exit_permit_of_its_receiver() {
    let (mut catalog, mut history) = (build_catalog(3, 3, 6, 384), Vec::new());
    let shard = catalog.iter_owned_shards(PAGE_SERVER).next().unwrap();
    let node = NodeId(PAGE_SERVER.0 + 2);
    let generation = catalog.get_node(node).unwrap().generation;
    let permit = Change::ChangeFollowers(FollowerChange::PermitExit { node, generation });
    let assignment = Change::AssignShard { shard, owner: node };
    let proposals = [(0, vec![permit]), (1, vec![assignment])].map(|(id, changes)| Proposal {
        is_conditional: true,
        roles_digest: catalog.compute_roles_digest(&changes),
        ..create_proposal(id, &catalog, changes)
    });
    let applied = Decision::Applied(catalog.get_version().next());
    assert_eq!(
        commit_group(&mut catalog, &mut history, &proposals.each_ref()),
        [applied, Decision::Conflict]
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

#[test]
fn only_its_own_tenant_learns_that_a_named_timeline_was_deleted() {
    let mut catalog = build_catalog(3, 3, 1, 0);
    let deleted = 1.into();
    let request = TimelineRequest {
        tenant: TenantId(8),
        ..TimelineRequest::new(deleted)
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    let deletion = catalog.plan_batch([Change::DeleteTimeline(deleted)]);
    catalog.apply_batches(&[deletion.unwrap()]).unwrap();
    let from_snapshot = catalog.restrict_scope(CatalogScope::All);
    for catalog in [catalog, from_snapshot] {
        let answers = [Some(7), Some(8), None].map(|tenant| {
            let mut view = CatalogView::new(&catalog, tenant.map(TenantId));
            let is_known = view.select_timeline(deleted);
            (
                is_known,
                view.take_batch(true).unwrap().removed_timelines.len(),
            )
        });
        assert_eq!(answers, [(false, 0), (true, 1), (true, 1)]);
    }
}
