//! Messages to a log node.

use std::time::Duration;

use bytes::Bytes;

use crate::progress::Incarnation;
use crate::{
    ClusterId, Generation, LeaseEpoch, Lsn, MembershipVersion, NodeId, StreamEpoch, TenantId, Term,
    TermHistory, TimelineId, WriterId,
};

/// Who opens a session. The transport authenticates it, and the log node authorizes each request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SessionRole {
    /// Writes and reads the timelines of `tenant`, or all timelines if it is `None`.
    Client { tenant: Option<TenantId> },
    /// Streams and reads the timelines of which it is the consumer.
    Consumer {
        node: NodeId,
        /// Restricts it to this tenant's timelines. It comes from the certificate, and is not sent.
        tenant: Option<TenantId>,
    },
    /// A log node, which accesses the timelines of which it is a member.
    Peer {
        node: NodeId,
        generation: Generation,
    },
}

/// The first message of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Hello {
    pub cluster: ClusterId,
    /// The log node that the client expects at this address.
    pub target: NodeId,
    pub role: SessionRole,
    /// The log node sends a heartbeat when the session has had no response for this long.
    pub heartbeat_interval: Duration,
    /// The client understands [`super::Heartbeat::is_idle`].
    pub permits_idling: bool,
}

/// A message to one replica.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    pub timeline: TimelineId,
    pub body: RequestBody,
}

/// Any request can also be answered by [`super::ReplyBody::Refused`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RequestBody {
    Vote(Vote),
    Elected(Box<Elected>),
    Append(Append),
    Reserve(super::Reserve),
    Subscribe(Subscribe),
    /// Ends the stream with this epoch. It has no reply.
    Unsubscribe(StreamEpoch),
    /// Returns this many bytes of stream data to the session's window of [`STREAM_WINDOW_BYTES`].
    /// A consumer returns every byte that it receives, discarded ones included. The request's
    /// `timeline` is only a flag, and it has no reply. Zero says that the consumer is behind its input:
    /// see [`BACKLOG_SIGNAL_INTERVAL`]. From a client, it asks for [`super::AppendCredit`].
    Credit(u64),
    /// Asks the replica to reach at least this elected term, by catch-up or else by tail recovery.
    /// It has no reply.
    Recover(Term),
    /// Answered by [`super::ReplyBody::State`], by unverified replicas too.
    GetState,
    Read(Read),
    Fetch(Box<Fetch>),
    /// Bytes of the writer's log that it has fetched for [`super::ReplyBody::FetchNeeded`]. They fill
    /// only what the replica knows to be missing. Answered like `Append`.
    Backfill(Append),
    Lease(LeaseRequest),
    /// Tells a peer that every segment below this LSN is stored. It has no reply.
    Uploaded(Lsn),
    /// A writer relays another member's [`super::ReplyBody::Trimmed`]. It has no reply.
    Trimmed(Lsn),
    /// A consumer answers [`super::ReplyBody::Trimmed`] with its `page_durable_lsn`. It has no reply.
    Durable(Lsn),
    /// Ignored. A client of version 0.5.0 relays it from a replica of that version during an upgrade.
    Forwarded(Bytes),
    /// An administrator declares that nothing above this LSN was committed. Answered like `GetState`.
    ResetObservedCommit(Lsn),
    /// Like `ResetObservedCommit`. The store holds the whole log below this LSN, so an unverified
    /// replica with a shorter or empty log resumes there. The term is above every one that the lost disks had.
    ResumeFromStore(crate::TermStart),
    /// A removed node has committed bytes up to this LSN that the log lacks. Answered like `GetState`.
    ReportLoss(Lsn),
    /// An administrator lets a damaged replica do without a member whose disk is declared lost.
    /// Answered like `GetState`.
    AcceptDamage,
    /// Asks the replica to store its committed log below this LSN now, for a branch. Answered like
    /// `GetState` at once, so the sender repeats it until `stored_lsn` covers the LSN.
    Archive(Lsn),
    /// Answered by [`super::ReplyBody::RangeCompared`]. The request's `timeline` is ignored.
    CompareRange(Box<super::CompareRange>),
    /// A page server asks for [`super::ReplyBody::Active`] about this shard's timelines, and lets their
    /// replicas end its streams with [`super::Refusal::Hibernating`]. The request's `timeline` is ignored.
    WatchShard(crate::ShardId),
    /// It has no reply.
    ReportIngestion(Box<super::IngestionReport>),
    /// Answered by [`super::ReplyBody::Ingestion`] if the node has the replica, and never refused.
    GetIngestion,
}

/// The stream data that a log node sends on one session before it waits for [`RequestBody::Credit`].
pub const STREAM_WINDOW_BYTES: u64 = 16 << 20;

/// While a consumer is behind its input, it sends every log node a [`RequestBody::Credit`] of zero
/// this often, and they slow its heaviest writers.
pub const BACKLOG_SIGNAL_INTERVAL: Duration = Duration::from_millis(50);

/// The timeline of such a request if slower writers would end the backlog, however slow they are already. Any
/// other may be due to a wait for the processor.
pub const LASTING_BACKLOG_TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

/// Why a candidate stands for election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Candidacy {
    /// A new writer, which fences every earlier one.
    Open,
    /// A writer that opened or last won at this term, and continues unless another has stood since.
    Reopen(Term),
    /// A replica that commits the tail of a silent writer and appends nothing.
    TailRecovery,
}

/// Asks for a promise of `term`. Answered by [`super::ReplyBody::Voted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Vote {
    pub membership_version: MembershipVersion,
    pub term: Term,
    pub writer: WriterId,
    pub candidacy: Candidacy,
}

/// Announces the winner of the last term of `history`, before its first append on each session.
/// Answered by [`super::ReplyBody::Flushed`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Elected {
    pub membership_version: MembershipVersion,
    pub writer: WriterId,
    pub candidacy: Candidacy,
    pub history: TermHistory,
}

/// Adds `data` at `lsn`, answered by [`super::ReplyBody::Flushed`]. With empty `data` it only
/// announces `commit_lsn` and has no reply.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Append {
    pub membership_version: MembershipVersion,
    pub term: Term,
    pub lsn: Lsn,
    pub commit_lsn: Lsn,
    pub data: Bytes,
}

/// Grants the streaming lease at `epoch`. The replica confirms at once with
/// [`super::ReplyBody::Data`], which is empty if no byte is ready.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Subscribe {
    pub epoch: StreamEpoch,
    /// The consumer's position.
    pub lsn: Lsn,
    /// The highest elected term that the consumer has seen.
    pub term: Term,
    /// Makes the replica a standby, which sends bytes only from memory and while the timeline commits
    /// at most this many per second. Otherwise it skips them and sends a notice: an empty message
    /// at its `commit_lsn`.
    pub max_copy_rate: Option<u32>,
    /// Takes no lease, and needs only the right to read. The stream sends a notice instead of any
    /// bytes that are not in memory or exceed the credit, and an empty message when a seal starts.
    pub is_read_only: bool,
    /// The catalog version that has assigned the timeline to the sender, or zero for its creation.
    /// A node that lacks it refuses: its claim is another consumer's, and the change would fence the stream.
    pub consumer_version: u64,
}

/// Reads committed bytes without a lease. Answered by [`super::ReplyBody::Read`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub request_id: u64,
    pub lsn: Lsn,
    pub max_bytes: u32,
}

/// Asks a peer for its state and for the bytes that follow the sender's log. Answered by
/// [`super::ReplyBody::Fetched`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fetch {
    pub history: TermHistory,
    pub commit_lsn: Lsn,
    pub end_lsn: Lsn,
    /// Zero asks for the state alone.
    pub max_bytes: u32,
}

/// Asks for the upload lease at `epoch`. Answered by [`super::ReplyBody::Lease`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LeaseRequest {
    pub request_id: u64,
    pub membership_version: MembershipVersion,
    pub epoch: LeaseEpoch,
    /// Asks whether the request would be granted, without a promise.
    pub is_probe: bool,
    /// A quorum has granted `epoch` to the candidate before.
    pub is_renewal: bool,
    /// The candidate's process.
    pub incarnation: Incarnation,
}

/// Identifies the request that a refusal answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RequestTag {
    /// A `Vote`, `Elected`, `Append` or `Reserve` of this term.
    Write(Term),
    /// A `Subscribe` with this epoch, or the stream that it started.
    Stream(StreamEpoch),
    /// A `Read` with this `request_id`.
    Read(u64),
    GetState,
    Fetch,
    Other,
}

impl RequestBody {
    /// Returns the tag that a refusal of this request carries.
    pub fn get_tag(&self) -> RequestTag {
        match self {
            Self::Vote(vote) => RequestTag::Write(vote.term),
            Self::Elected(elected) => RequestTag::Write(elected.history.get_term()),
            Self::Append(append) | Self::Backfill(append) => RequestTag::Write(append.term),
            Self::Reserve(reserve) => RequestTag::Write(reserve.term),
            Self::Subscribe(subscribe) => RequestTag::Stream(subscribe.epoch),
            Self::Read(read) => RequestTag::Read(read.request_id),
            Self::GetState
            | Self::ResetObservedCommit(_)
            | Self::ResumeFromStore(_)
            | Self::ReportLoss(_)
            | Self::Archive(_)
            | Self::AcceptDamage => RequestTag::GetState,
            Self::Fetch(_) => RequestTag::Fetch,
            Self::Unsubscribe(_)
            | Self::Credit(_)
            | Self::Recover(_)
            | Self::Lease(_)
            | Self::Forwarded(_)
            | Self::CompareRange(_)
            | Self::WatchShard(_)
            | Self::ReportIngestion(_)
            | Self::GetIngestion
            | Self::Trimmed(_)
            | Self::Durable(_)
            | Self::Uploaded(_) => RequestTag::Other,
        }
    }
}
