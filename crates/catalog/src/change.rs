//! Changes to the catalog, and the invariants that they must keep.

use serde::{Deserialize, Serialize};
use walbroker_core::progress::NodeRole;
use walbroker_core::{
    FormatLevel, Generation, MAX_LSN, Membership, MembershipVersion, NodeId, RackKey, Replacement,
    ShardId, TimelineId,
};

use super::{
    AdmissionChange, Batch, Catalog, CatalogError, CatalogScope, ConsumerSpec, Expiry,
    FollowerChange, Fork, HoldChange, NodeRegistration, NodeSpec, NodeState, RetentionPolicy,
    RetentionScope, ShardSpec, TimelineLink, TimelineSpec,
};

/// The mean number of shards per page server: enough to spread a failed server's timelines over
/// many survivors, and few enough that each checkpoint object packs hundreds of timelines.
pub const SHARDS_PER_PAGE_SERVER: usize = 16;

/// The limit on a rack name or an address. It admits the longest DNS name with a port.
pub(super) const MAX_NAME_BYTES: usize = 260;

/// A request to change the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Change {
    /// Adds a node or updates its address. A new page server receives new, empty shards while the
    /// fleet has fewer than [`SHARDS_PER_PAGE_SERVER`] for each.
    RegisterNode(NodeRegistration),
    /// Fails unless the node's entry equals `expected`, so that of two processes that start with
    /// one id only one registers.
    RequireNode {
        node: NodeId,
        expected: Option<NodeSpec>,
    },
    /// Issues the node's next generation.
    AdvanceGeneration(NodeId),
    /// Only a node without replicas and shards can be removed.
    SetNodeState { node: NodeId, state: NodeState },
    /// Excludes a log node from quorums, admits it, or declares its disk lost.
    ChangeAdmission {
        node: NodeId,
        change: AdmissionChange,
    },
    /// Gives a shard to an active page server.
    AssignShard { shard: ShardId, owner: NodeId },
    /// Changes which page servers replay a shard beside its owner.
    ChangeFollowers(FollowerChange),
    /// Adds a timeline, usually one from [`Catalog::place_timelines`].
    CreateTimeline(TimelineSpec),
    /// Makes a timeline a branch, in the version that creates it. See [`Catalog::plan_branch`].
    ForkTimeline(Fork),
    /// Replaces a timeline that has no successor with a tombstone. Repeating it changes nothing.
    DeleteTimeline(TimelineId),
    /// Like [`Self::DeleteTimeline`], even if the timeline has a successor.
    DeletePredecessor(TimelineId),
    /// Records, once, which timeline a PostgreSQL timeline continues.
    LinkTimeline {
        timeline: TimelineId,
        link: TimelineLink,
    },
    /// Replaces an external consumer, or none, with the external consumer `node` or none. Trimmed log
    /// stays readable, so the new one may start at any LSN that has not expired.
    SetConsumer {
        timeline: TimelineId,
        node: Option<NodeId>,
    },
    /// Creates, advances or releases a hold.
    ChangeHold {
        timeline: TimelineId,
        change: HoldChange,
    },
    /// Raises a timeline's `archive_start_lsn` as far as the catalog permits.
    ExpireLog(Expiry),
    /// Sets the policy of `scope`, or removes it.
    SetRetentionPolicy {
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    },
    /// Names a lineage, moves its name to a later timeline, or changes its server.
    PutDatabase(super::DatabaseSpec),
    /// Sets the limit of `scope`, or removes it.
    SetTenantLimit {
        scope: super::LimitScope,
        limit: Option<super::TenantLimit>,
    },
    /// Records where the replicas of `node` stopped when their timelines were deleted.
    ReportDeletedEnds {
        node: NodeId,
        ends: Vec<super::DeletedEnd>,
    },
    /// Makes the timeline's quorums joint.
    BeginMove {
        timeline: TimelineId,
        replacement: Replacement,
    },
    /// Substitutes the joining node, which the caller has seen verified at `version`.
    FinishMove {
        timeline: TimelineId,
        version: MembershipVersion,
    },
    /// Ends the move of membership `version` and keeps the members.
    AbortMove {
        timeline: TimelineId,
        version: MembershipVersion,
    },
    /// See [`Catalog::plan_format_upgrade`]. It is refused unless `nodes` has every node that is not
    /// removed, with its generation.
    RaiseFormatLevel {
        level: FormatLevel,
        nodes: Vec<(NodeId, Generation)>,
    },
}

impl Change {
    /// Builds the changes that exclude each of `nodes`, if it still has the given generation.
    pub fn build_exclusions(nodes: Vec<(NodeId, Generation)>, unix_seconds: u64) -> Vec<Self> {
        let build_exclusion = |(node, generation)| Self::ChangeAdmission {
            node,
            change: AdmissionChange::Exclude {
                generation,
                unix_seconds,
            },
        };
        nodes.into_iter().map(build_exclusion).collect()
    }

    /// Returns whether this is a node's own admission, which needs no conflict with other changes:
    /// it depends only on that node's generation, and the committer validates that. The admissions
    /// of a returning rack can then share a commit.
    pub fn is_admission(&self) -> bool {
        matches!(
            self,
            Self::ChangeAdmission {
                change: AdmissionChange::Admit { .. },
                ..
            }
        )
    }
}

impl Catalog {
    /// Validates `changes` in order, and returns their effect as the batch of the next version.
    pub fn plan_batch(
        &self,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<Batch, CatalogError> {
        Ok(self.build_next_version(changes)?.compute_batch(self))
    }

    /// Validates `changes` in order and applies them as one version, in memory only. It needs
    /// [`CatalogScope::All`]. After an error the catalog is unchanged.
    pub fn apply_changes(
        &mut self,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<(), CatalogError> {
        self.require_full_scope()?;
        *self = self.build_next_version(changes)?;
        Ok(())
    }

    /// Returns those of `changes` that are valid in order, for a caller whose changes are
    /// independent of each other and were planned on an earlier version.
    pub fn select_valid_changes(&self, changes: &[Change]) -> Vec<Change> {
        let mut next = self.clone();
        let is_valid = |change: &&Change| next.apply_change((*change).clone()).is_ok();
        changes.iter().filter(is_valid).cloned().collect()
    }

    pub(super) fn build_next_version(
        &self,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<Self, CatalogError> {
        let mut next = self.clone();
        next.version = self.version.next();
        changes.into_iter().try_for_each(|change| match change {
            Change::ForkTimeline(fork) if self.get_timeline(fork.timeline).is_some() => {
                Err(CatalogError::DuplicateTimeline(fork.timeline))
            }
            change => next.apply_change(change),
        })?;
        Ok(next)
    }

    fn apply_change(&mut self, change: Change) -> Result<(), CatalogError> {
        self.require_format_level(change.get_min_format_level())?;
        match change {
            Change::RegisterNode(registration) => self.register_node(registration),
            Change::RequireNode { node, expected } => (self.get_node(node) == expected.as_ref())
                .then_some(())
                .ok_or(CatalogError::NodeChanged(node)),
            Change::AdvanceGeneration(node) => self.advance_generation(node),
            Change::SetNodeState { node, state } => self.set_node_state(node, state),
            Change::ChangeAdmission { node, change } => self.change_admission(node, change),
            Change::AssignShard { shard, owner } => self.assign_shard(shard, owner),
            Change::ChangeFollowers(change) => self.change_followers(change),
            Change::CreateTimeline(spec) => self.create_timeline(spec),
            Change::ForkTimeline(fork) => self.fork_timeline(fork),
            Change::LinkTimeline { timeline, link } => self.link_timeline(timeline, link),
            Change::SetConsumer { timeline, node } => self.set_consumer(timeline, node),
            Change::ChangeHold { timeline, change } => self.change_hold(timeline, change),
            Change::ExpireLog(expiry) => {
                self.expire_log(expiry);
                Ok(())
            }
            Change::SetRetentionPolicy { scope, policy } => {
                self.set_retention_policy(scope, policy)
            }
            Change::PutDatabase(database) => self.put_database(database),
            Change::SetTenantLimit { scope, limit } => self.set_tenant_limit(scope, limit),
            Change::ReportDeletedEnds { node, ends } => {
                self.record_deleted_ends(node, ends);
                Ok(())
            }
            Change::DeleteTimeline(timeline) => {
                self.require_no_successor(timeline)?;
                self.apply_change(Change::DeletePredecessor(timeline))
            }
            Change::DeletePredecessor(timeline) => {
                if !self.is_deleted(timeline) {
                    let spec = self.require_timeline(timeline)?;
                    let start_lsn = self.get_archive_start_lsn(&spec);
                    self.begin_settlement(&spec);
                    self.put_tombstone(timeline, None);
                    self.release_pins(&spec, start_lsn);
                    if spec.is_postgres() {
                        self.update_lineage_gaps(timeline);
                    }
                }
                Ok(())
            }
            Change::BeginMove {
                timeline,
                replacement,
            } => self.begin_move(timeline, replacement),
            Change::FinishMove { timeline, version } => {
                self.end_move(timeline, version, Membership::get_target_members)
            }
            Change::AbortMove { timeline, version } => {
                self.end_move(timeline, version, |membership| membership.members)
            }
            Change::RaiseFormatLevel { level, nodes } => self.raise_format_level(level, &nodes),
        }
    }

    fn register_node(&mut self, registration: NodeRegistration) -> Result<(), CatalogError> {
        let NodeRegistration {
            id,
            role,
            rack,
            address,
        } = registration;
        check_name("rack", &rack)?;
        check_name("address", &address)?;
        if role == NodeRole::PageServer && self.get_node(id).is_none_or(|spec| spec.rack != rack) {
            self.pin_followers();
        }
        if !self.nodes.contains_key(&id) {
            let consumer = ConsumerSpec::External(id);
            if consumer == ConsumerSpec::NONE
                || self.iter_consumer_timelines(consumer).next().is_some()
            {
                return Err(CatalogError::NodeIdReserved(id));
            }
            let (generation, state) = (Generation(0), NodeState::Active);
            self.nodes.insert(
                id,
                NodeSpec {
                    id,
                    role,
                    rack,
                    address,
                    generation,
                    state,
                },
            );
            if role == NodeRole::PageServer {
                self.create_shards(id);
            }
            return Ok(());
        }
        let registered = self.require_role(id, role)?;
        // Another rack could put two replicas of a timeline in one failure domain.
        if role == NodeRole::LogNode && RackKey::new(&registered.rack) != RackKey::new(&rack) {
            return Err(CatalogError::RackChanged {
                node: id,
                registered: registered.rack.clone(),
                requested: rack,
            });
        }
        self.nodes.insert(
            id,
            NodeSpec {
                rack,
                address,
                ..*registered
            },
        );
        Ok(())
    }

    fn create_shards(&mut self, owner: NodeId) {
        let first_index = self.shards.len();
        let fleet_limit =
            self.iter_active_nodes(NodeRole::PageServer).count() * SHARDS_PER_PAGE_SERVER;
        for index in first_index..fleet_limit.min(first_index + SHARDS_PER_PAGE_SERVER) {
            let id = ShardId(index as u32);
            self.shards.insert(
                id,
                ShardSpec {
                    id,
                    owner,
                    first_owner: owner,
                },
            );
        }
    }

    fn set_node_state(&mut self, node: NodeId, state: NodeState) -> Result<(), CatalogError> {
        if self.get_node(node).is_some_and(|spec| spec.state == state) {
            return Ok(());
        }
        if self.require_node(node)?.role == NodeRole::PageServer {
            self.pin_followers();
        }
        if state == NodeState::Removed {
            self.require_full_scope()?;
            let replica_count = self.get_replica_count(node);
            let shard_count = self.iter_owned_shards(node).count();
            if replica_count + shard_count > 0 {
                return Err(CatalogError::NodeInUse {
                    node,
                    replica_count,
                    shard_count,
                });
            }
        }
        self.nodes[&node].state = state;
        self.tables.lost_disks.remove(&node);
        self.settle_without_node(node, state);
        self.tables.node_versions.insert(node, self.version);
        Ok(())
    }

    fn create_timeline(&mut self, spec: TimelineSpec) -> Result<(), CatalogError> {
        self.require_full_scope()?;
        if self.get_timeline(spec.id).is_some() {
            return Err(CatalogError::DuplicateTimeline(spec.id));
        }
        self.check_new_timeline(&spec, true)?;
        self.put_timeline(spec);
        Ok(())
    }

    /// Validates a timeline that the catalog lacks. A placement's own members need no `checks_members`.
    pub(super) fn check_new_timeline(
        &self,
        spec: &TimelineSpec,
        checks_members: bool,
    ) -> Result<(), CatalogError> {
        if self.is_deleted(spec.id) {
            return Err(CatalogError::DeletedTimeline(spec.id));
        }
        if spec.segment_size.round_down(spec.start_lsn) != spec.start_lsn
            || spec.start_lsn >= MAX_LSN
        {
            return Err(CatalogError::InvalidStartLsn {
                start_lsn: spec.start_lsn,
                segment_size: spec.segment_size.to_bytes(),
            });
        }
        let members = spec.membership.members;
        if spec.membership != Membership::new(members) || !members.contains(&spec.first_uploader) {
            return Err(CatalogError::InvalidMembership(spec.id));
        }
        if checks_members {
            for member in members {
                self.require_active_node(member, NodeRole::LogNode)?;
            }
            for (index, &member) in members.iter().enumerate() {
                self.require_distinct_rack(member, members[..index].iter().copied())?;
            }
        }
        match spec.consumer {
            ConsumerSpec::Shard(shard) if self.get_shard(shard).is_none() => {
                Err(CatalogError::UnknownShard(shard))
            }
            ConsumerSpec::External(node) if self.get_node(node).is_some() => {
                Err(CatalogError::ConsumerIdInUse(node))
            }
            _ => Ok(()),
        }
    }

    fn set_consumer(
        &mut self,
        timeline: TimelineId,
        node: Option<NodeId>,
    ) -> Result<(), CatalogError> {
        let spec = self.require_timeline(timeline)?;
        if matches!(spec.consumer, ConsumerSpec::Shard(_)) {
            return Err(CatalogError::ShardConsumer(timeline));
        }
        if let Some(node) = node.filter(|&node| self.get_node(node).is_some()) {
            return Err(CatalogError::ConsumerIdInUse(node));
        }
        let consumer = node.map_or(ConsumerSpec::NONE, ConsumerSpec::External);
        if consumer != spec.consumer {
            self.tables.consumer_versions.insert(timeline, self.version);
        }
        self.put_timeline(TimelineSpec { consumer, ..spec });
        Ok(())
    }

    fn begin_move(
        &mut self,
        timeline: TimelineId,
        replacement: Replacement,
    ) -> Result<(), CatalogError> {
        let mut spec = self.require_timeline(timeline)?;
        let Replacement { leaving, joining } = replacement;
        if spec.membership.replacement.is_some() {
            return Err(CatalogError::MoveInProgress(timeline));
        }
        // An excluded node must not rejoin: takeovers from its earlier membership would still count.
        if !spec.membership.contains(leaving)
            || spec.membership.contains(joining)
            || self.get_quorum_generation(joining).is_excluded()
        {
            return Err(CatalogError::InvalidMove {
                timeline,
                leaving,
                joining,
            });
        }
        self.require_active_node(joining, NodeRole::LogNode)?;
        spec.membership.version = spec.membership.version.next();
        spec.membership.replacement = Some(replacement);
        // Version 0.2.0 may have placed the staying members in two spellings of one rack.
        let members = spec.membership.members.into_iter();
        self.require_distinct_rack(joining, members.filter(|&member| member != leaving))?;
        self.put_timeline(spec);
        Ok(())
    }

    fn end_move(
        &mut self,
        timeline: TimelineId,
        version: MembershipVersion,
        get_members: fn(&Membership) -> [NodeId; 3],
    ) -> Result<(), CatalogError> {
        let mut spec = self.require_timeline(timeline)?;
        if spec.membership.version != version || spec.membership.replacement.is_none() {
            return Err(CatalogError::StaleMove { timeline, version });
        }
        spec.membership = Membership {
            version: version.next(),
            members: get_members(&spec.membership),
            replacement: None,
        };
        self.put_timeline(spec);
        Ok(())
    }

    pub(super) fn require_full_scope(&self) -> Result<(), CatalogError> {
        match self.scope {
            CatalogScope::All => Ok(()),
            CatalogScope::Node(_) | CatalogScope::Fleet | CatalogScope::Timeline(_) => {
                Err(CatalogError::PartialScope)
            }
        }
    }

    /// Returns a timeline, or an error that distinguishes a deleted timeline from an unknown one.
    pub fn require_timeline(&self, timeline: TimelineId) -> Result<TimelineSpec, CatalogError> {
        if !self.scope.includes_id(timeline) {
            self.require_full_scope()?;
        }
        match self.get_timeline(timeline) {
            Some(spec) => Ok(spec),
            None if self.is_deleted(timeline) || self.is_lineage_gap(timeline) => {
                Err(CatalogError::DeletedTimeline(timeline))
            }
            None => Err(CatalogError::UnknownTimeline(timeline)),
        }
    }

    /// Returns a node that is registered and not removed.
    pub fn require_node(&self, node: NodeId) -> Result<&NodeSpec, CatalogError> {
        match self.get_node(node) {
            None => Err(CatalogError::UnknownNode(node)),
            Some(spec) if spec.state == NodeState::Removed => Err(CatalogError::RemovedNode(node)),
            Some(spec) => Ok(spec),
        }
    }

    pub(super) fn require_role(
        &self,
        node: NodeId,
        expected: NodeRole,
    ) -> Result<&NodeSpec, CatalogError> {
        let spec = self.require_node(node)?;
        if spec.role != expected {
            return Err(CatalogError::WrongRole {
                node,
                expected,
                actual: spec.role,
            });
        }
        Ok(spec)
    }

    pub(super) fn require_active_node(
        &self,
        node: NodeId,
        role: NodeRole,
    ) -> Result<(), CatalogError> {
        match self.require_role(node, role)?.state {
            NodeState::Active => Ok(()),
            state => Err(CatalogError::InactiveNode { node, state }),
        }
    }

    fn require_distinct_rack(
        &self,
        node: NodeId,
        others: impl Iterator<Item = NodeId>,
    ) -> Result<(), CatalogError> {
        let rack = &self.require_node(node)?.rack;
        let key = RackKey::new(rack);
        for other in others {
            if key == RackKey::new(&self.require_node(other)?.rack) {
                return Err(CatalogError::SharedRack {
                    nodes: [other, node],
                    rack: rack.clone(),
                });
            }
        }
        Ok(())
    }
}

pub(super) fn check_name(field: &'static str, value: &str) -> Result<(), CatalogError> {
    if value.is_empty() || value.len() > MAX_NAME_BYTES || value.contains(char::is_control) {
        return Err(CatalogError::InvalidName {
            field,
            value: value.to_owned(),
        });
    }
    Ok(())
}
