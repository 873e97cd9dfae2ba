use walbroker_core::{Lsn, MembershipVersion, Replacement, ShardId, TimelineId};

use super::*;

macro_rules! assert_refused {
    ($result:expr, $variant:ident) => {
        let result = $result;
        assert!(
            matches!(result, Err(CatalogError::$variant { .. })),
            "{result:?}"
        );
    };
}

fn set_state(id: u32, state: NodeState) -> Change {
    Change::SetNodeState {
        node: NodeId(id),
        state,
    }
}

#[test]
fn node_keeps_its_role_and_rack_and_its_id_is_not_reused() {
    let mut catalog = build_catalog(6, 3, 1, 10);
    assert_refused!(catalog.plan_batch([register_log_node(0, 1)]), RackChanged);
    assert_refused!(
        catalog.plan_batch([register_log_node(PAGE_SERVER.0, 0)]),
        WrongRole
    );
    assert_refused!(
        catalog.plan_batch([register_node(9, NodeRole::LogNode, "a\nb")]),
        InvalidName
    );
    assert_refused!(
        catalog.plan_batch([set_state(0, NodeState::Removed)]),
        NodeInUse
    );
    assert_refused!(
        catalog.plan_batch([set_state(PAGE_SERVER.0, NodeState::Removed)]),
        NodeInUse
    );
    assert_refused!(
        catalog.plan_batch([Change::AdvanceGeneration(NodeId(9))]),
        UnknownNode
    );
    assert!(
        catalog
            .plan_batch([register_log_node(0, 0)])
            .unwrap()
            .is_empty()
    );
    let partial = catalog.restrict_scope(CatalogScope::Fleet);
    assert_refused!(
        partial.plan_batch([set_state(0, NodeState::Removed)]),
        PartialScope
    );

    catalog
        .apply_changes([register_log_node(9, 0), set_state(9, NodeState::Removed)])
        .unwrap();
    for change in [
        register_log_node(9, 0),
        set_state(9, NodeState::Active),
        Change::AdvanceGeneration(NodeId(9)),
    ] {
        assert_refused!(catalog.plan_batch([change]), RemovedNode);
    }
}

#[test]
fn invalid_timeline_refuses_the_whole_batch() {
    let mut catalog = build_catalog(6, 3, 1, 2);
    catalog
        .apply_changes([
            Change::DeleteTimeline(2.into()),
            set_state(5, NodeState::Draining),
        ])
        .unwrap();
    let snapshot = catalog.to_snapshot();
    let valid = TimelineRequest::new(9.into());
    let mut create_pair =
        |request| create_timelines(&mut catalog, &[TimelineRequest::new(8.into()), request]);
    let pin_members = |ids: [u32; 3]| TimelineRequest {
        members: Some(ids.map(NodeId)),
        ..valid
    };
    let pin_consumer = |consumer| TimelineRequest {
        consumer: Some(consumer),
        ..valid
    };
    assert_refused!(
        create_pair(TimelineRequest::new(1.into())),
        DuplicateTimeline
    );
    assert_refused!(
        create_pair(TimelineRequest::new(8.into())),
        DuplicateTimeline
    );
    assert_refused!(create_pair(TimelineRequest::new(2.into())), DeletedTimeline);
    assert_refused!(
        create_pair(TimelineRequest {
            start_lsn: Lsn(1024),
            ..valid
        }),
        InvalidStartLsn
    );
    assert_refused!(
        create_pair(TimelineRequest {
            placement_skew: f64::NAN,
            ..valid
        }),
        InvalidSkew
    );
    assert_refused!(create_pair(pin_members([0, 1, 3])), SharedRack);
    assert_refused!(create_pair(pin_members([0, 1, 5])), InactiveNode);
    assert_refused!(create_pair(pin_members([0, 1, 77])), UnknownNode);
    assert_refused!(
        create_pair(pin_consumer(ConsumerSpec::Shard(ShardId(16)))),
        UnknownShard
    );
    assert_refused!(
        create_pair(pin_consumer(ConsumerSpec::External(PAGE_SERVER))),
        ConsumerIdInUse
    );
    assert_eq!(catalog.to_snapshot(), snapshot);
}

#[test]
fn late_decision_about_an_earlier_move_is_refused() {
    let mut catalog = build_catalog(6, 3, 1, 0);
    let timeline = TimelineId::from(1);
    let members = Some([0, 1, 2].map(NodeId));
    create_timelines(
        &mut catalog,
        &[TimelineRequest {
            members,
            ..TimelineRequest::new(timeline)
        }],
    )
    .unwrap();
    let begin_move = |joining| Change::BeginMove {
        timeline,
        replacement: Replacement {
            leaving: NodeId(0),
            joining: NodeId(joining),
        },
    };
    let finish_move = |version| Change::FinishMove {
        timeline,
        version: MembershipVersion(version),
    };
    assert_refused!(catalog.plan_batch([begin_move(4)]), SharedRack);
    assert_refused!(catalog.plan_batch([begin_move(1)]), InvalidMove);
    assert_refused!(catalog.plan_batch([finish_move(1)]), StaleMove);
    let abort = Change::AbortMove {
        timeline,
        version: MembershipVersion(2),
    };
    catalog
        .apply_changes([begin_move(3), abort, begin_move(3)])
        .unwrap();
    assert_refused!(catalog.plan_batch([begin_move(3)]), MoveInProgress);
    assert_refused!(catalog.plan_batch([finish_move(2)]), StaleMove);
    catalog.apply_changes([finish_move(4)]).unwrap();
    let membership = catalog.get_timeline(timeline).unwrap().membership;
    assert_eq!(
        (membership.version.0, membership.members),
        (5, [3, 1, 2].map(NodeId))
    );
}

#[test]
fn new_node_cannot_take_the_id_of_an_external_consumer() {
    let mut catalog = build_catalog(3, 3, 0, 0);
    let request = TimelineRequest {
        consumer: Some(ConsumerSpec::External(NodeId(5000))),
        ..TimelineRequest::new(1.into())
    };
    create_timelines(&mut catalog, &[request]).unwrap();
    for id in [5000, u32::MAX] {
        for role in [NodeRole::LogNode, NodeRole::PageServer] {
            assert_refused!(
                catalog.plan_batch([register_node(id, role, "rack-0")]),
                NodeIdReserved
            );
        }
    }
    let changes = [
        Change::DeleteTimeline(request.id),
        register_log_node(5000, 0),
    ];
    catalog.apply_changes(changes).unwrap();
}
