//! Why the catalog refuses a change.

use thiserror::Error;
use walbroker_core::progress::NodeRole;
use walbroker_core::{FormatLevel, Lsn, MembershipVersion, NodeId, ShardId, TimelineId};

use super::NodeState;
use super::change::MAX_NAME_BYTES;
use super::holds::{MAX_HOLD_COUNT, MAX_HOLD_NAME_BYTES};

/// A change that would break an invariant of the catalog.
#[derive(Clone, Debug, PartialEq, Error)]
pub enum CatalogError {
    #[error("node {0} is not registered")]
    UnknownNode(NodeId),
    #[error("node {0} was removed, and its id cannot be used again")]
    RemovedNode(NodeId),
    #[error("node {0} was changed by another process")]
    NodeChanged(NodeId),
    #[error("node {node} is {state} and accepts no new replica or shard")]
    InactiveNode { node: NodeId, state: NodeState },
    #[error("node {node} is registered with role {actual:?}, but role {expected:?} is required")]
    WrongRole {
        node: NodeId,
        expected: NodeRole,
        actual: NodeRole,
    },
    #[error(
        "log node {node} is registered in rack {registered:?} and cannot move to rack {requested:?}: check id and rack"
    )]
    RackChanged {
        node: NodeId,
        registered: String,
        requested: String,
    },
    #[error(
        "invalid {field} {value:?}: expected 1 to {MAX_NAME_BYTES} bytes without control characters"
    )]
    InvalidName { field: &'static str, value: String },
    #[error("node {node} still has {replica_count} replicas and {shard_count} shards")]
    NodeInUse {
        node: NodeId,
        replica_count: usize,
        shard_count: usize,
    },
    #[error(
        "the generation or state of log node {0} has changed since its admission change was planned"
    )]
    StaleAdmission(NodeId),
    #[error("shard {0} does not exist")]
    UnknownShard(ShardId),
    #[error("timeline {0} does not exist")]
    UnknownTimeline(TimelineId),
    #[error("timeline {0} already exists")]
    DuplicateTimeline(TimelineId),
    #[error("timeline {0} was deleted, and its id cannot be used again")]
    DeletedTimeline(TimelineId),
    #[error(
        "invalid hold name {0:?}: expected an ASCII letter or digit, then those or '.', '_' and '-', and at most {MAX_HOLD_NAME_BYTES} in all"
    )]
    InvalidHoldName(String),
    #[error(
        "invalid {field} name {name:?}: expected up to {MAX_HOLD_NAME_BYTES} ASCII letters, digits, '.', '_' and '-', starting with a letter or a digit, and no timeline id"
    )]
    InvalidDatabaseName { field: &'static str, name: String },
    #[error("database {0:?} does not exist")]
    UnknownDatabase(String),
    #[error("the database {name} exists, and has timeline {timeline}")]
    DatabaseExists { name: String, timeline: TimelineId },
    #[error("timeline {0} was not created by `walbroker postgres init`")]
    NotPostgres(TimelineId),
    #[error("timeline {timeline} has no hold {name:?}, or it was released and created again")]
    UnknownHold { timeline: TimelineId, name: String },
    #[error("hold {name:?} already exists at the higher LSN {lsn}, and cannot move back")]
    HoldExists { name: String, lsn: Lsn },
    #[error("the hold's LSN {lsn} is below the first readable LSN, {start_lsn}")]
    HoldBeforeStart { lsn: Lsn, start_lsn: Lsn },
    #[error("timeline {0} already has {MAX_HOLD_COUNT} holds, which is the limit")]
    TooManyHolds(TimelineId),
    #[error(
        "the fork LSN {lsn} is below the lowest possible one, {start_lsn}: a branch forks at or above its parent's first readable LSN, and one with pages above the LSN to which the parent has expired"
    )]
    ForkBeforeStart { lsn: Lsn, start_lsn: Lsn },
    #[error(
        "branch {0} must be new, with its parent's tenant and segment_size, and with the start of the fork's segment as start_lsn"
    )]
    InvalidFork(TimelineId),
    #[error(
        "timeline {0} holds PostgreSQL's WAL, and cannot be branched: recover a base backup to that point, and run `walbroker postgres init` for the new server"
    )]
    PostgresBranch(TimelineId),
    #[error(
        "at this fork, the id {0} would mark the branch as a PostgreSQL timeline: choose another id"
    )]
    PostgresBranchId(TimelineId),
    #[error(
        "a branch can have a page server only in the shard of its parent, and timeline {0} has none or another"
    )]
    PageServerBranch(TimelineId),
    #[error("invalid max_age: expected at least one second")]
    ZeroMaxAge,
    #[error("write_bytes_per_second must be above 0")]
    ZeroWriteRate,
    #[error(
        "timeline {timeline} is the predecessor of timeline {successor}, and base backups from before that promotion need it; once they have expired, delete it with --discard-predecessor"
    )]
    HasSuccessor {
        timeline: TimelineId,
        successor: TimelineId,
    },
    #[error(
        "cannot link timeline {timeline} to {predecessor}: expected a first link, to an earlier timeline of the same lineage, tenant and segment_size"
    )]
    InvalidLink {
        timeline: TimelineId,
        predecessor: TimelineId,
    },
    #[error(
        "invalid start_lsn {start_lsn}: expected a multiple of segment_size {segment_size} below 2^63"
    )]
    InvalidStartLsn { start_lsn: Lsn, segment_size: u64 },
    #[error(
        "new timeline {0} needs membership version 1, no replacement and a member as first_uploader"
    )]
    InvalidMembership(TimelineId),
    #[error("external consumer id {0} belongs to a registered node")]
    ConsumerIdInUse(NodeId),
    #[error(
        "id {0} is reserved or belongs to a timeline's external consumer: give the node another id"
    )]
    NodeIdReserved(NodeId),
    #[error(
        "the fleet's page servers hold the pages of timeline {0}, so its consumer cannot change"
    )]
    ShardConsumer(TimelineId),
    #[error("nodes {} and {} are both in rack {rack:?}, but replicas need 3 different racks", .nodes[0], .nodes[1])]
    SharedRack { nodes: [NodeId; 2], rack: String },
    #[error("replicas need active log nodes in 3 racks, but only {rack_count} racks have one")]
    TooFewRacks { rack_count: usize },
    #[error("no active page server can take the timelines")]
    NoPageServer,
    #[error("invalid placement_skew {0}: expected a number from 0 to 8")]
    InvalidSkew(f64),
    #[error("timeline {0} already has a replica move in progress")]
    MoveInProgress(TimelineId),
    #[error(
        "cannot move a replica of timeline {timeline}: node {leaving} must be a member, and node {joining} neither a member nor excluded"
    )]
    InvalidMove {
        timeline: TimelineId,
        leaving: NodeId,
        joining: NodeId,
    },
    #[error("timeline {timeline} has no replica move at membership version {version}")]
    StaleMove {
        timeline: TimelineId,
        version: MembershipVersion,
    },
    #[error(
        "the request needs format level {required}, but the cluster has level {actual}: install this release on every node, and then run `walbroker cluster upgrade`"
    )]
    FormatLevelTooLow {
        required: FormatLevel,
        actual: FormatLevel,
    },
    #[error("format level {0} is unknown to the committing process, whose highest is {latest}", latest = FormatLevel::LATEST)]
    UnsupportedFormatLevel(FormatLevel),
    #[error(
        "node {0} has registered or restarted since its format level was checked: repeat `walbroker cluster upgrade`"
    )]
    UncheckedNode(NodeId),
    #[error("the change needs a catalog with every timeline in scope")]
    PartialScope,
}
