//! The messages by which a log node limits a writer. See `docs/overload.md`.

use crate::{ConsumerSpec, Lsn, MembershipVersion, Term};

/// Returns the work that `message_count` requests with `byte_count` log bytes cause. A request takes
/// as much processor time as 1 KiB of log.
pub fn compute_cost(message_count: usize, byte_count: usize) -> u64 {
    ((message_count as u64) << 10) + byte_count as u64
}

/// How much a session may append. Each message replaces the previous one, and may lower its limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AppendCredit {
    /// The limit on the cost of all appends with data since the client asked for credit. The append
    /// that reaches it may exceed it.
    pub limit_cost: u64,
    /// For this long, the node asks busy timelines to wait for it although a quorum has credit.
    pub wait_millis: u32,
    /// The consumers that are behind their input.
    pub slow_consumers: Vec<ConsumerSpec>,
    /// Their timelines may append this many more bytes, or what an earlier message has left them.
    pub consumer_bytes: u64,
    /// Unless it is zero, it replaces `consumer_bytes` for a writer that cuts its appends to fit.
    pub exact_consumer_bytes: u64,
    /// The node's uploads are behind, so every consumer counts as one of `slow_consumers`.
    pub is_store_slow: bool,
}

/// After a refusal, asks which of the bytes from `lsn` to `end_lsn` the replica would accept.
/// Answered by [`super::ReplyBody::Reserved`]. Only nodes that send [`AppendCredit`] know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reserve {
    pub membership_version: MembershipVersion,
    pub term: Term,
    pub lsn: Lsn,
    /// The end of the first append. Only a low rate limit grants a part of it.
    pub first_end_lsn: Lsn,
    pub end_lsn: Lsn,
}

/// The writer of `term` may send the bytes below `end_lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reserved {
    pub term: Term,
    pub end_lsn: Lsn,
    /// Whether later bytes need a reservation too.
    pub is_limited: bool,
}
