//! A request that arrives after a later change of its entry has no effect.

use walbroker_core::{CatalogVersion, Lsn, NodeId, ShardId, TenantId, TimelineId};

use crate::testing::{PAGE_SERVER, build_catalog, create_timelines};
use crate::{
    Batch, Catalog, Change, ConsumerSpec, DatabaseServer, DatabaseSpec, Decision, HoldChange,
    LimitScope, NodeState, Proposal, RetentionPolicy, RetentionScope, TenantLimit, TimelineRequest,
};

struct Chain {
    catalog: Catalog,
    history: Vec<Batch>,
}

fn get_timeline() -> TimelineId {
    let (high, low) = (7_000_000_000_000_000_000, 1);
    TimelineId { high, low }.with_postgres_timeline(1)
}

impl Chain {
    fn new() -> Self {
        let mut catalog = build_catalog(3, 3, 3, 0);
        let request = TimelineRequest {
            start_lsn: Lsn(16 << 20),
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(get_timeline())
        };
        create_timelines(&mut catalog, &[request]).unwrap();
        let history = Vec::new();
        Self { catalog, history }
    }

    /// Commits each of `changes` as a request with a new id, in one batch that passes through the stored format.
    fn commit_group(&mut self, base_version: CatalogVersion, changes: &[Change]) -> Vec<Decision> {
        let first_id = u128::from(self.catalog.get_version().0) << 8;
        let proposals = Vec::from_iter((first_id..).zip(changes).map(|(id, change)| Proposal {
            id,
            base_version,
            changes: vec![change.clone()],
            ..Proposal::default()
        }));
        let (batch, decisions) = self
            .catalog
            .plan_group(&Vec::from_iter(&proposals), &self.history);
        let mut content = Vec::new();
        batch.encode_content(batch.format_level, &mut content);
        let batch = Batch::decode_content(batch.format_level, &content).unwrap();
        self.catalog
            .apply_batches(std::slice::from_ref(&batch))
            .unwrap();
        self.history.push(batch);
        decisions
    }

    fn commit_change(&mut self, base_version: CatalogVersion, change: &Change) -> Decision {
        self.commit_group(base_version, std::slice::from_ref(change))
            .remove(0)
    }

    fn has_values(&self, changes: Vec<Change>) -> bool {
        self.catalog.plan_batch(changes).unwrap().tables == Default::default()
    }

    /// Commits `change` from the current version, and returns the next.
    fn commit_current(&mut self, change: &Change) -> CatalogVersion {
        let decision = self.commit_change(self.catalog.get_version(), change);
        assert!(
            matches!(decision, Decision::Applied(_) | Decision::Unchanged),
            "{decision:?}"
        );
        self.catalog.get_version()
    }
}

/// Returns two different assignments of each kind of entry.
fn list_assignments() -> Vec<[Change; 2]> {
    let (timeline, tenant) = (get_timeline(), TenantId(7));
    let scopes = [
        RetentionScope::Cluster,
        RetentionScope::Tenant(tenant),
        RetentionScope::Timeline(timeline),
    ];
    let mut assignments = Vec::from_iter(scopes.map(|scope| {
        [
            Some(RetentionPolicy {
                max_age_seconds: Some(1),
            }),
            None,
        ]
        .map(|policy| Change::SetRetentionPolicy { scope, policy })
    }));
    assignments.extend(
        [LimitScope::Default, LimitScope::Tenant(tenant)].map(|scope| {
            [Some(TenantLimit::default()), None]
                .map(|limit| Change::SetTenantLimit { scope, limit })
        }),
    );
    let server = DatabaseServer {
        pool: "default".to_owned(),
        host: "primary".to_owned(),
        port: 5432,
        user: "postgres".to_owned(),
        application_name: "walbroker".to_owned(),
        has_tls: false,
        allows_plaintext: false,
        allows_missing_module: false,
    };
    let (node, shard) = (NodeId(0), ShardId(0));
    assignments.extend([
        [None, Some(server)].map(|server| {
            Change::PutDatabase(DatabaseSpec {
                name: "shop".to_owned(),
                timeline,
                server,
            })
        }),
        [None, Some(NodeId(5000))].map(|node| Change::SetConsumer { timeline, node }),
        [NodeState::Draining, NodeState::Active].map(|state| Change::SetNodeState { node, state }),
        [1, 2].map(|offset| Change::AssignShard {
            shard,
            owner: NodeId(PAGE_SERVER.0 + offset),
        }),
    ]);
    assignments
}

#[test]
fn late_request_conflicts_with_a_later_assignment_even_if_that_has_no_effect() {
    for [late, later] in list_assignments() {
        for initial in [&late, &later] {
            let mut chain = Chain::new();
            let base_version = chain.commit_current(initial);
            chain.commit_current(&later);
            assert_eq!(
                chain.commit_change(base_version, &late),
                Decision::Conflict,
                "{late:?} after {initial:?}"
            );
            assert!(chain.has_values(vec![later.clone()]));
        }
    }
}

#[test]
fn repetition_succeeds_and_makes_no_later_request_conflict() {
    for [first, second] in list_assignments() {
        let mut chain = Chain::new();
        let base_version = chain.commit_current(&second);
        let version = chain.commit_current(&first);
        assert_ne!(
            chain.commit_change(base_version, &first),
            Decision::Conflict
        );
        assert!(
            matches!(chain.commit_change(version, &second), Decision::Applied(_)),
            "{second:?}"
        );
    }
}

#[test]
fn assignments_of_different_entries_share_a_commit() {
    let mut chain = Chain::new();
    let changes = Vec::from_iter(list_assignments().into_iter().map(|[change, _]| change));
    let decisions = chain.commit_group(chain.catalog.get_version(), &changes);
    assert!(!decisions.contains(&Decision::Conflict), "{decisions:?}");
    assert!(chain.has_values(changes));
}

#[test]
fn late_creation_revives_no_hold_and_advances_share_a_commit() {
    let (mut chain, timeline, lsn) = (Chain::new(), get_timeline(), Lsn(16 << 20));
    let build_change = |change| Change::ChangeHold { timeline, change };
    let creations = ["audit", "backup"].map(|name| {
        build_change(HoldChange::Create {
            name: name.to_owned(),
            lsn,
        })
    });
    let versions = creations
        .each_ref()
        .map(|creation| chain.commit_current(creation));
    let [audit, backup] = chain.catalog.list_holds(timeline).try_into().unwrap();
    let changes = [
        HoldChange::Advance {
            name: audit.name,
            id: audit.id,
            lsn: Lsn(32 << 20),
        },
        HoldChange::Release {
            name: backup.name,
            id: backup.id,
        },
    ];
    let decisions = chain.commit_group(versions[0], &changes.map(build_change));
    assert_eq!(decisions, vec![Decision::Applied(versions[1].next()); 2]);
    for base_version in versions {
        assert_eq!(
            chain.commit_change(base_version, &creations[1]),
            Decision::Conflict
        );
    }
    assert_eq!(chain.catalog.get_held_lsn(timeline), Some(Lsn(32 << 20)));
}

#[test]
fn only_a_hold_with_the_same_name_stops_a_creation_and_only_a_new_one_a_deletion() {
    let (mut chain, timeline, lsn) = (Chain::new(), get_timeline(), Lsn(16 << 20));
    let build_change = |change| Change::ChangeHold { timeline, change };
    let build_creation = |name: &str| {
        build_change(HoldChange::Create {
            name: name.to_owned(),
            lsn,
        })
    };
    let advance_consumer = |chain: &mut Chain| {
        let hold = chain.catalog.require_hold(timeline, "consumer").unwrap();
        let (name, id, lsn) = (hold.name, hold.id, hold.lsn + 1);
        chain.commit_current(&build_change(HoldChange::Advance { name, id, lsn }))
    };
    let base_version = chain.commit_current(&build_creation("consumer"));
    advance_consumer(&mut chain);
    let decisions = chain.commit_group(base_version, &["audit", "backup"].map(build_creation));
    let creation_version = chain.catalog.get_version();
    assert_eq!(decisions, vec![Decision::Applied(creation_version); 2]);

    let (name, id) = ("backup".to_owned(), creation_version.0);
    chain.commit_current(&build_change(HoldChange::Release { name, id }));
    advance_consumer(&mut chain);
    // A committer may have only the batches after the base version, none of which names the hold.
    for first_version in [base_version, creation_version.next()] {
        chain.history.retain(|batch| batch.version >= first_version);
        let decision = chain.commit_change(creation_version, &build_creation("backup"));
        assert_eq!(decision, Decision::Conflict);
    }

    let deletion = Change::DeleteTimeline(timeline);
    let unaware_version = chain.catalog.get_version();
    let aware_version = chain.commit_current(&build_creation("replica"));
    advance_consumer(&mut chain);
    assert_eq!(
        chain.commit_change(unaware_version, &deletion),
        Decision::Conflict
    );
    assert!(matches!(
        chain.commit_change(aware_version, &deletion),
        Decision::Applied(_)
    ));
}
