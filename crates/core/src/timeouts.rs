//! The timeouts on which two components must agree, and the relations between them.
//!
//! The compiler checks each relation. A delay that only one file relies on is defined in that file.
//! Timeouts that an operator can set appear here with their defaults, and their settings check the
//! same relations at start-up.

use std::time::Duration;

use crate::peer_table::PeerTimeouts;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

// Promises

/// A segment is stored within this time of its last byte committing.
pub const UPLOAD_PROMISE: Duration = millis(30_000);
/// A page server resumes within this time after its source fails.
pub const STREAMING_PROMISE: Duration = millis(10_000);
/// After a log node has been absent for this long, its peers can reboot without it.
pub const TAKEOVER_PROMISE: Duration = millis(10_000);
/// Replaces [`TAKEOVER_PROMISE`] while the object store is down.
pub const LOCAL_TAKEOVER_PROMISE: Duration = millis(20_000);

/// How often a log node's driver calls `LogNode::handle_tick`.
pub const TICK_INTERVAL: Duration = millis(50);

// Defaults of a log node's settings

pub const DEFAULT_REPORT_INTERVAL: Duration = millis(1000);
pub const DEFAULT_LEASE_DURATION: Duration = millis(3000);
pub const DEFAULT_UPLOAD_STALL_TIMEOUT: Duration = millis(10_000);
pub const DEFAULT_TAIL_RECOVERY_TIMEOUT: Duration = millis(1000);
pub const DEFAULT_DISK_STALL_TIMEOUT: Duration = millis(1000);

// Sessions with log nodes

/// Even a busy session gets a heartbeat this often, for the load that it carries.
pub const MAX_HEARTBEAT_INTERVAL: Duration = millis(1000);
/// After this long without a reply, a session that permits it gets only those heartbeats.
pub const IDLE_SESSION_DELAY: Duration = millis(5000);
/// The heartbeat interval that writers and readers request.
pub const CLIENT_HEARTBEAT_INTERVAL: Duration = millis(500);
/// A writer or reader closes a session that is silent for this long.
pub const CLIENT_SESSION_TIMEOUT: Duration = millis(3000);
/// A longer interval between two ticks of a log node means that its process was paused.
pub const MAX_TICK_GAP: Duration = millis(500);
/// How long a log node keeps an append in memory.
pub const CACHE_DURATION: Duration = millis(2000);

// Elections

/// The default limit on a writer's delay before it repeats a refused request.
pub const MAX_WRITER_RETRY_DELAY: Duration = millis(640);
/// By default, a writer stands again if the log that it adopted is not committed in this time.
pub const ADOPTION_TIMEOUT: Duration = millis(2000);
/// A replica abandons its own election after this long.
pub const RECOVERY_ELECTION_TIMEOUT: Duration = millis(3000);

// Exclusions

/// How often a log node tells its peers which nodes are alive and dead.
pub const PEER_STATUS_INTERVAL: Duration = millis(1000);
/// A log node considers a peer dead, and reports that, after this much silence.
pub const PEER_SILENCE_TIMEOUT: Duration = millis(3000);
/// A peer that has missed a heartbeat is suspect.
pub const LOG_NODE_PEER_TIMEOUTS: PeerTimeouts = PeerTimeouts {
    suspect: MAX_HEARTBEAT_INTERVAL.saturating_mul(2),
    dead: PEER_SILENCE_TIMEOUT,
    max_tick_gap: MAX_TICK_GAP,
};
/// A log node proposes to exclude a peer that is silent for this long.
pub const EXCLUSION_TIMEOUT: Duration = millis(4000);
/// After this long, it excludes the peer without the catalog. That return would need the store or all
/// peers, so a restart or a short pause during a store outage must not cause one.
pub const LOCAL_EXCLUSION_TIMEOUT: Duration = millis(15_000);
/// Each reporter waits this long for every one with a lower id, so that usually one commits.
pub const EXCLUSION_STAGGER: Duration = millis(500);
/// How often a log node reviews the silence of all its peers.
pub const EXCLUSION_REVIEW_INTERVAL: Duration = millis(250);
/// A log node starts all its takeovers within this time after it learns of an exclusion.
pub const MAX_STATE_TRANSFER_DELAY: Duration = millis(2000);
/// How long a removal must be blocked before the node's disk is declared lost.
pub const LOST_DISK_DELAY: Duration = millis(10_000);

// Shard handovers

/// How long a server that starts to replay a shard waits for the checkpoint that it has requested.
pub const HANDOVER_CHECKPOINT_TIMEOUT: Duration = millis(2000);
/// The limit on a graceful shutdown, within the 30 s that Kubernetes allows by default.
pub const PAGE_SERVER_DRAIN_TIMEOUT: Duration = millis(25_000);

// PostgreSQL

/// How often an ingesting process tells the replicas of its condition.
pub const INGESTION_REPORT_INTERVAL: Duration = millis(1000);
/// After this long without such a report, another gateway asks the primary for the slot.
pub const INGESTION_REPORT_LIFETIME: Duration = millis(3000);
/// Both sides close an ingestion's stream after this much silence, which releases the slot.
pub const INGESTION_STREAM_TIMEOUT: Duration = millis(4000);
/// After this long without a stream, a primary that has not shut down is a health finding.
pub const INGESTION_ABSENCE_TIMEOUT: Duration = millis(5000);

// Sessions with brokers

/// Each end sends a message at least this often.
pub const BROKER_HEARTBEAT_INTERVAL: Duration = millis(500);
/// A client ends a session whose broker sends nothing for this long.
pub const BROKER_SILENCE_TIMEOUT: Duration = millis(3000);
/// A node that is silent for this long may have newer values than the broker.
pub const REPORT_STALE_TIMEOUT: Duration = millis(3000);
/// A client ends a session whose broker sends heartbeats but acknowledges nothing for this long. It
/// exceeds the queueing delay of an overloaded broker, which reconnections would overload further.
pub const BROKER_ACKNOWLEDGEMENT_TIMEOUT: Duration = millis(20_000);
/// A broker ends a session whose client sends nothing for this long. It is long, so that an
/// operator can still see the last positions of a node that stopped.
pub const CLIENT_SILENCE_TIMEOUT: Duration = millis(30_000);

/// Each row states that the sum on the left is at most the timeout on the right.
macro_rules! assert_relations {
    ($($first:ident $(* $factor:literal)? $(+ $term:ident $(* $term_factor:literal)?)* <= $limit:ident: $reason:literal;)*) => {$(
        const _: () = assert!(
            $first.as_millis() $(* $factor)? $(+ $term.as_millis() $(* $term_factor)?)* <= $limit.as_millis(),
            $reason
        );
    )*};
}

assert_relations! {
    DEFAULT_UPLOAD_STALL_TIMEOUT + DEFAULT_LEASE_DURATION * 3 <= UPLOAD_PROMISE:
        "after a stall, a lease duration each goes to the stagger, the expiry and the upload";
    DEFAULT_DISK_STALL_TIMEOUT + DEFAULT_TAIL_RECOVERY_TIMEOUT + RECOVERY_ELECTION_TIMEOUT * 2
        <= STREAMING_PROMISE: "a stream resumes after a stalled disk and a second election";
    MAX_HEARTBEAT_INTERVAL * 3 <= DEFAULT_LEASE_DURATION: "a lease holder may miss two heartbeats";
    MAX_HEARTBEAT_INTERVAL * 3 <= PEER_SILENCE_TIMEOUT: "a peer may miss two heartbeats";
    CLIENT_HEARTBEAT_INTERVAL * 2 <= CLIENT_SESSION_TIMEOUT: "a session may miss a heartbeat";
    MAX_TICK_GAP + MAX_HEARTBEAT_INTERVAL * 2 <= PEER_SILENCE_TIMEOUT:
        "a pause that is too short to be noticed makes no peer look silent";
    DEFAULT_DISK_STALL_TIMEOUT + MAX_TICK_GAP <= CACHE_DURATION:
        "a stream that leaves a stalled node resumes from another node's memory";
    MAX_WRITER_RETRY_DELAY <= DEFAULT_TAIL_RECOVERY_TIMEOUT: "a refused writer counts as active";
    ADOPTION_TIMEOUT <= RECOVERY_ELECTION_TIMEOUT: "a replica's election outlasts its adoption";
    PEER_SILENCE_TIMEOUT + PEER_STATUS_INTERVAL <= EXCLUSION_TIMEOUT:
        "every peer reports a silence before the exclusion";
    EXCLUSION_TIMEOUT + EXCLUSION_STAGGER * 3 + MAX_STATE_TRANSFER_DELAY * 2 <= TAKEOVER_PROMISE:
        "the last takeover has as long to complete as it has waited";
    LOCAL_EXCLUSION_TIMEOUT + MAX_STATE_TRANSFER_DELAY * 2 <= LOCAL_TAKEOVER_PROMISE:
        "likewise without the store";
    EXCLUSION_REVIEW_INTERVAL * 2 <= EXCLUSION_STAGGER: "two reporters propose in separate reviews";
    EXCLUSION_TIMEOUT + EXCLUSION_STAGGER * 3 + RECOVERY_ELECTION_TIMEOUT <= LOST_DISK_DELAY:
        "an exclusion is tried before a disk is declared lost";
    INGESTION_REPORT_INTERVAL * 3 <= INGESTION_REPORT_LIFETIME: "a process may miss two reports";
    INGESTION_REPORT_LIFETIME <= INGESTION_STREAM_TIMEOUT: "another gateway awaits the slot's release";
    INGESTION_STREAM_TIMEOUT + INGESTION_REPORT_INTERVAL <= INGESTION_ABSENCE_TIMEOUT:
        "a takeover from a frozen gateway is no finding";
    BROKER_HEARTBEAT_INTERVAL * 6 <= BROKER_SILENCE_TIMEOUT: "a broker may miss five heartbeats";
    BROKER_HEARTBEAT_INTERVAL * 6 <= REPORT_STALE_TIMEOUT: "a node may miss five heartbeats";
    BROKER_ACKNOWLEDGEMENT_TIMEOUT <= CLIENT_SILENCE_TIMEOUT: "the client ends a stuck session";
}
