//! Messages from a log node.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Alarm, Refusal, RequestTag};
use crate::progress::{Incarnation, LeasePromise, NodeLoad, Progress};
use crate::rules::Exclusion;
use crate::{
    Generation, LogPosition, Lsn, MembershipVersion, NodeId, SegmentIndex, StreamEpoch, Term,
    TermHistory, TimelineId, WriterId,
};

/// A message from a log node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Response {
    /// Disk generations that the node knows: all of them, its own included, at the start of a
    /// session, and then each increase. It precedes every later vote, grant and acknowledgement.
    Generations(Vec<(NodeId, Generation)>),
    /// Sent on an idle session and at least once a second, while the disk accepts writes.
    Heartbeat(Heartbeat),
    /// Sent to other log nodes about once a second.
    PeerStatus(Box<PeerStatus>),
    /// Sent only to a client that has asked for it.
    Credit(super::AppendCredit),
    Reply {
        timeline: TimelineId,
        body: ReplyBody,
    },
}

impl Response {
    /// Returns the timeline of a reply.
    pub fn get_timeline(&self) -> Option<TimelineId> {
        match self {
            Self::Reply { timeline, .. } => Some(*timeline),
            _ => None,
        }
    }
}

/// The liveness signal of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Heartbeat {
    pub load: NodeLoad,
    /// The node is about to exit: consumers move their streams, and peers may take its leases.
    pub is_draining: bool,
    /// The sender's process.
    pub incarnation: Incarnation,
    /// The node has restarted and may lack recent appends, so other sources are preferable.
    pub is_recovering: bool,
    /// Until the next reply, heartbeats come only every [`crate::timeouts::MAX_HEARTBEAT_INTERVAL`].
    pub is_idle: bool,
    /// Sent to peers, while the node's uploads succeed but segments wait for their turn.
    pub upload_limit: Option<UploadLimit>,
}

/// What a log node tells a peer, so that they agree on whom to exclude and to admit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PeerStatus {
    /// The receiver's generation on the sender's disk.
    pub stored_generation: Generation,
    pub responsive_nodes: Vec<NodeId>,
    pub silent_nodes: Vec<NodeId>,
    /// Disconnected or overdue, but not yet silent.
    pub suspect_nodes: Vec<NodeId>,
}

/// How much backlog a lease holder can store in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UploadLimit {
    /// Replicas slow a timeline of this holder whose waiting segments exceed it.
    pub backlog_bytes: u64,
    /// The mean duration of the holder's recent uploads.
    pub upload_millis: u32,
}

/// A message from one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum ReplyBody {
    /// The vote for the state's `promise` is durable.
    Voted(Box<ReplicaState>),
    Flushed(Flushed),
    Reserved(super::Reserved),
    Data(StreamData),
    State(Box<ReplicaState>),
    Read(ReadReply),
    Fetched(Box<Fetched>),
    Lease(LeaseReply),
    Refused(Box<Refused>),
    RangeCompared(Box<super::RangeCompared>),
    /// The timeline of a watched shard has a new writer, or bytes that no checkpoint covers.
    Active,
    Ingestion(Box<super::IngestionStatus>),
    /// The replica has trimmed its log below this LSN, and a peer is silent. A writer relays it, and a
    /// consumer answers if its durable LSN is higher.
    Trimmed(Lsn),
    /// The replica lacks bytes of its writer's log, and reaches no peer. The writer may send this to
    /// another member, and return the bytes as [`super::RequestBody::Backfill`].
    FetchNeeded(Box<super::Fetch>),
}

impl ReplyBody {
    /// Hides the ids of other writers, because an id permits appending in its term.
    pub fn hide_writer_ids(&mut self) {
        let hide_id = |promise: &mut TermPromise| {
            promise.writer = promise.writer.map(WriterId::hide_random_bits)
        };
        let hide_ids = |state: &mut ReplicaState| {
            hide_id(&mut state.promise);
            hide_id(&mut state.writer_promise);
        };
        match self {
            Self::State(state) => hide_ids(state),
            Self::Fetched(fetched) => hide_ids(&mut fetched.state),
            Self::Voted(state) if state.writer_promise.writer != state.promise.writer => {
                hide_id(&mut state.writer_promise)
            }
            Self::Refused(refused) => {
                if let Refusal::StaleTerm { writer_promise, .. } = &mut refused.refusal {
                    hide_id(writer_promise);
                }
            }
            _ => {}
        }
    }

    /// Returns whether this answers a `Vote`, `Elected`, `Append` or `Reserve`.
    pub fn answers_writer(&self) -> bool {
        match self {
            Self::Voted(_) | Self::Flushed(_) | Self::Reserved(_) => true,
            Self::Refused(refused) => matches!(refused.tag, RequestTag::Write(_)),
            _ => false,
        }
    }
}

/// A term and the one candidate to which a replica may grant it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TermPromise {
    pub term: Term,
    /// `None` if the candidate is unknown, so that the replica grants only higher terms.
    pub writer: Option<WriterId>,
}

/// The durable state of a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize)]
pub struct ReplicaState {
    pub progress: Progress,
    pub membership_version: MembershipVersion,
    pub history: TermHistory,
    /// The highest promise to any candidate.
    pub promise: TermPromise,
    /// The highest promise to a [`super::Candidacy::Open`] candidate.
    pub writer_promise: TermPromise,
    /// See [`crate::rules::Acceptor::opened_term`].
    #[serde(skip)]
    pub opened_term: Term,
    /// The highest LSN known to be committed, applied, uploaded or checkpointed anywhere. It may
    /// exceed the replica's log. A log that ends below it has lost data.
    pub witnessed_lsn: Lsn,
    /// The highest streaming lease that the replica has seen.
    pub stream_epoch: StreamEpoch,
    /// The external consumer to which `stream_epoch` applies. `None` for a shard, or if unknown.
    pub external_consumer: Option<NodeId>,
    /// Whether the replica is streaming under `stream_epoch`.
    pub is_streaming: bool,
    /// Whether a candidate or writer has used the replica within the tail recovery timeout.
    pub is_writer_active: bool,
    /// Whether the session of the current term's writer is open, however idle. `None` if unknown.
    #[serde(skip)]
    pub has_writer: Option<bool>,
    pub alarm: Option<Alarm>,
    /// The unverified replica has a damaged or new disk without any byte, and no verified peer has answered it.
    #[serde(skip)]
    pub is_empty_after_loss: bool,
    /// The replica reads the bytes from here to `partial_end_lsn` from partial segments. If the two
    /// are equal, it reads the earlier bytes of their segment from that uploaded segment.
    #[serde(skip)]
    pub partial_start_lsn: Lsn,
    #[serde(skip)]
    pub partial_end_lsn: Lsn,
    /// A branch may fork at or below this LSN. Only the answer to [`super::RequestBody::Archive`] sets it.
    #[serde(skip)]
    pub stored_lsn: Lsn,
    /// The replica has found the own bytes of this LSN's segment in the store, and does not archive them again.
    #[serde(skip)]
    pub archived_lsn: Lsn,
    /// When every upload lease that the replica has granted will have expired. `None` if unknown.
    pub grant_remaining_millis: Option<u32>,
    /// The member with which the replica forms no more quorums.
    pub exclusion: Option<Exclusion>,
    /// The last exclusion for which the replica has taken over its partner's promises and log.
    pub takeover: Option<Exclusion>,
    /// The catalog version that an external consumer's claim reflects.
    #[serde(skip)]
    pub catalog_version: Option<u64>,
}

impl ReplicaState {
    /// Returns the untrimmed bytes that the replica has left to objects which every member can read.
    pub fn get_freed_range(&self) -> std::ops::Range<Lsn> {
        match self.partial_start_lsn < self.partial_end_lsn {
            true => self.partial_start_lsn..self.partial_end_lsn,
            false => self.progress.start_lsn..self.partial_end_lsn,
        }
    }

    /// Returns the rank of the replica's log.
    pub fn get_position(&self) -> LogPosition {
        self.history.get_position(self.progress.flush_lsn)
    }
}

/// The replica durably holds the log of `term` up to `flush_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flushed {
    /// The replica's version, which may be one below the writer's.
    pub membership_version: MembershipVersion,
    pub term: Term,
    pub flush_lsn: Lsn,
}

/// Committed bytes at `lsn`, contiguous with the previous message of the same `epoch`, except
/// for a standby's notice: see [`super::Subscribe::max_copy_rate`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct StreamData {
    pub epoch: StreamEpoch,
    /// The elected term whose log the source follows.
    pub term: Term,
    pub lsn: Lsn,
    /// The end of the source's committed prefix.
    pub commit_lsn: Lsn,
    pub data: Bytes,
}

/// Committed bytes at the requested LSN. `data` may be shorter than requested, and is empty only
/// if that LSN is at or above `commit_lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReadReply {
    pub request_id: u64,
    /// The end of this replica's committed prefix. Another replica may be further ahead.
    pub commit_lsn: Lsn,
    pub data: Bytes,
}

/// A donor's state, and its bytes at `lsn`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fetched {
    pub state: ReplicaState,
    pub lsn: Lsn,
    pub data: Bytes,
    /// For how long the donor has no slack for fetches that nothing waits for.
    pub pause_micros: u32,
}

/// The answer to a [`super::LeaseRequest`]. With `request_id` 0, it only announces a stored segment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct LeaseReply {
    pub request_id: u64,
    pub is_granted: bool,
    pub promise: LeasePromise,
    pub uploaded_lsn: Lsn,
    /// Segments above `uploaded_lsn` that are stored.
    pub stored_segments: Vec<SegmentIndex>,
}

/// A request had no effect on the log, or a stream has ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Refused {
    pub tag: RequestTag,
    pub refusal: Refusal,
}
