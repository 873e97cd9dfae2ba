//! The errors of this crate.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use walbroker_catalog::MAX_POSTGRES_TIMELINE;
use walbroker_client::ClientError;
use walbroker_core::{Lsn, NodeId, SegmentSizeError, TenantId, TimelineId};

use crate::names::SlotName;
use crate::{WalSource, format_lsn};

/// Why an exchange with PostgreSQL or with the cluster failed.
#[derive(Debug, thiserror::Error)]
pub enum PostgresError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("the connection to PostgreSQL failed: {0}")]
    Connection(io::Error),
    #[error("PostgreSQL reports: {message} (SQLSTATE {code})")]
    Server { code: String, message: String },
    #[error("the primary ended replication")]
    StreamEnded,
    #[error("the primary has shut down")]
    PrimaryStopped,
    #[error("fenced: another ingest writes timeline {0}")]
    Replaced(TimelineId),
    #[error("no WAL was committed for {0:?}")]
    Stalled(Duration),
    #[error("unexpected response from PostgreSQL: {0}")]
    Protocol(String),
    #[error("cannot authenticate to PostgreSQL: {0}")]
    Authentication(String),
    #[error("cannot set up TLS with PostgreSQL: {0}")]
    Tls(String),
    #[error(
        "refusing a plaintext connection to the non-loopback host {0}: set --pg-root-certificate or --pg-allow-plaintext"
    )]
    InsecureConnection(String),
    #[error("cannot read {}: {cause}", path.display())]
    ReadFile { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    WriteFile { path: PathBuf, cause: io::Error },
    #[error("unsupported wal_segment_size: {0}")]
    SegmentSize(SegmentSizeError),
    #[error("timeline {timeline} holds the WAL of {}, not of {actual}; `walbroker postgres init` creates a timeline for a primary", WalSource::from(*timeline))]
    WrongSource {
        timeline: TimelineId,
        actual: WalSource,
    },
    #[error("the server's WAL has diverged from the timeline at or before LSN {}", format_lsn(*.0))]
    Diverged(Lsn),
    #[error("the server has removed its WAL at LSN {}, which the timeline needs; run `walbroker postgres init --independent` on the primary, and take a new base backup", format_lsn(*.0))]
    WalRemoved(Lsn),
    #[error(
        "the server has no replication slot walbroker_{0}, so it is not the primary of that timeline"
    )]
    MissingSlot(TimelineId),
    #[error("WAL file {name} belongs to timeline {timeline}, which is deleted or was never linked")]
    MissingTimeline { name: String, timeline: TimelineId },
    #[error("PostgreSQL timeline {0} is above the limit of {MAX_POSTGRES_TIMELINE}")]
    TimelineNumber(u32),
    #[error(
        "the server may have been promoted from any of {candidate_count} timelines, such as {example} of tenant {tenant}: set --predecessor and --tenant, or --independent for a clone"
    )]
    AmbiguousPredecessor {
        candidate_count: usize,
        example: TimelineId,
        tenant: TenantId,
    },
    #[error("the server was not promoted from timeline {0}")]
    NotDescendant(TimelineId),
    #[error(
        "timeline {0} is not sealed, so its primary can still confirm commits: run `walbroker postgres fence {0}` if this server replaces it, or set --independent for a clone"
    )]
    NotSealed(TimelineId),
    #[error(
        "timeline {timeline} was succeeded by timeline {newest}: fail over from that one; `walbroker postgres init --branch` abandons its commits"
    )]
    Superseded {
        timeline: TimelineId,
        newest: TimelineId,
    },
    #[error(
        "the server's PostgreSQL timeline number belongs to timeline {0}, which is deleted, superseded or from another promoted server: recover this server again, or run `walbroker postgres init --independent`"
    )]
    NumberInUse(TimelineId),
    #[error("the server was promoted at LSN {}, but timeline {timeline} has confirmed WAL up to LSN {}: recover a server to the end, or abandon that WAL with `walbroker postgres init --branch`", format_lsn(*switch_lsn), format_lsn(*end_lsn))]
    EarlyPromotion {
        timeline: TimelineId,
        switch_lsn: Lsn,
        end_lsn: Lsn,
    },
    #[error("the server has removed the WAL segment at LSN {}, and nothing shows that it replayed the timeline's: recover a base backup with this version's `walbroker postgres restore-wal`, or with a wal_keep_size that retains that segment", format_lsn(*.0))]
    UnverifiedSegment(Lsn),
    #[error("the standby may have diverged: its data directory has started as a primary at LSN {}, which walbroker had not confirmed, and the log there cannot be read; repeat the failover once it can, or use another standby or a new base backup: {cause}", format_lsn(*lsn))]
    UnverifiedStart { lsn: Lsn, cause: String },
    #[error("cannot fail over to this standby: {0}")]
    UnfitStandby(&'static str),
    #[error("the timeline is sealed at LSN {}, but the standby's replay stands at LSN {}, so it was not promoted: check its log and restore_command, which it does not run while it streams from primary_conninfo, and repeat the failover", format_lsn(*end_lsn), format_lsn(*replay_lsn))]
    ReplayStalled { replay_lsn: Lsn, end_lsn: Lsn },
    #[error("the standby is still in recovery {0:?} after pg_promote: repeat the failover")]
    PromotionPending(Duration),
    #[error("the standby lacks the WAL file at LSN {}, so it cannot be compared with the timeline: check its log and restore_command, and repeat the failover; if a restart point has removed that file, run `postgres fence` and recover a base backup", format_lsn(*.0))]
    StandbyLacksWal(Lsn),
    #[error(
        "the failover has changed nothing, because the catalog does not accept a new timeline: {0}"
    )]
    CatalogUnwritable(ClientError),
    #[error(
        "timeline {timeline} may not be linked yet, and the server's slot walbroker_{timeline} retains its WAL until you repeat the command: {cause}"
    )]
    LinkPending {
        timeline: TimelineId,
        cause: Box<PostgresError>,
    },
    #[error(
        "{cause}; timeline {timeline} may be sealed, and the server's slot {} retains its WAL until you repeat the command: if you do not, drop that slot", SlotName::Failover(*timeline)
    )]
    FailoverPending {
        timeline: TimelineId,
        cause: Box<PostgresError>,
    },
    #[error(
        "timeline {timeline} may exist without its slot: run `walbroker timeline delete {timeline}`, and repeat the command: {cause}"
    )]
    CreationPending {
        timeline: TimelineId,
        cause: Box<PostgresError>,
    },
    #[error(
        "the server is still in recovery: repeat the command once pg_is_in_recovery() is false, or promote a standby with `walbroker postgres failover`"
    )]
    InRecovery,
    #[error(
        "the server was the primary of timeline {0}, which is sealed, so another server may have replaced it: rebuild it as a standby, or set --independent to start a separate database"
    )]
    FencedPrimary(TimelineId),
    #[error(
        "the server, or the one that it was copied from, already has timeline {0}: run `walbroker postgres ingest {0}` on the original; for a copy, or if ingest cannot continue, as without its slot, drop the slot walbroker_{0} if it exists, set --independent, and take a new base backup"
    )]
    AlreadyInitialized(TimelineId),
    #[error(
        "no quorum of verified replicas reports whether timeline {0} is sealed: repeat the command"
    )]
    SealUnknown(TimelineId),
    #[error(
        "the server has not loaded the walbroker module, so it can confirm commits that no log node has: install walbroker.so as docs/postgresql.md describes, add walbroker to shared_preload_libraries, and restart the server; if it cannot load modules, set --pg-allow-missing-module"
    )]
    MissingModule,
    #[error(
        "synchronous_standby_names = '{setting}', but ingest must be the only synchronous standby: set it to '{name}' and reload the server, or set --pg-application-name to the one name that it lists, which is walbroker with the module"
    )]
    WrongStandbyNames { setting: String, name: String },
    #[error(
        "synchronous_commit = {0}, with which commits do not wait for walbroker: set it to on, and reload the server"
    )]
    AsynchronousCommit(String),
    #[error(
        "standbys have the application_name {0:?} by default, so they could confirm commits that no log node has: change --pg-application-name or the server's cluster_name"
    )]
    SharedStandbyName(String),
    #[error(
        "timeline {timeline} is created, but the server's commits may not wait for it: correct the cause, and run `walbroker postgres ingest {timeline}`: {cause}"
    )]
    StandbyNamePending {
        timeline: TimelineId,
        cause: Box<PostgresError>,
    },
    #[error("the standby's replay stands at LSN {}, before the confirmed LSN {}, so this command has sealed nothing: check its log and restore_command, which it does not run while it streams from primary_conninfo, and repeat the failover", format_lsn(*replay_lsn), format_lsn(*end_lsn))]
    StandbyBehind { replay_lsn: Lsn, end_lsn: Lsn },
    #[error(
        "the log nodes have timeline {0}, which the catalog in --store lacks: if that bucket is a copy or was restored, use --nodes"
    )]
    OutdatedStore(TimelineId),
    #[error(
        "--store denied timeline {0} at the start of this recovery, while no node answered, but that timeline exists: start the server again, so that it follows the promotion"
    )]
    FalseDenial(TimelineId),
    #[error(
        "--store has no timeline {0}, but no node confirms that, so this recovery could miss a promotion: start a node, or add --offline to restore_command if the store is current"
    )]
    UnconfirmedDenial(TimelineId),
    #[error(
        "the standby has replayed WAL that timeline {0} abandons: start it again, which discards that WAL unless its pages are on disk; if PostgreSQL then refuses to start, use pg_rewind or a new base backup"
    )]
    RejectedTimeline(TimelineId),
    #[error(
        "this standby has primary_conninfo, so it would replay WAL that no quorum has, and that a failover can abandon: stream from a gateway with user=NAME@walbroker or remove that setting, and start it again, or add --allow-streaming to restore_command"
    )]
    StreamingStandby,
    #[error(
        "`postgres -C {0}` fails in the data directory: correct the server's configuration files, or add --allow-streaming to restore_command"
    )]
    UnreadableSetting(&'static str),
    #[error(
        "the name or the server belongs to the database {name} of tenant {tenant}, with timeline {timeline}: check --name, --tenant and the server, and give a copy a new name and --independent"
    )]
    OtherDatabase {
        name: String,
        timeline: TimelineId,
        tenant: TenantId,
    },
    #[error("{name} is a database of tenant {tenant}: pass --tenant {tenant}")]
    OtherTenant { name: String, tenant: TenantId },
    #[error(
        "the server belongs to {owner}, whose slot {slot} it has: check its address; if it is a copy, or a fenced primary that becomes a separate database, drop that slot first"
    )]
    OtherSlot { owner: String, slot: String },
    #[error(
        "the data directory belongs to another database, with timeline {actual}, and not to that of timeline {timeline}: check the server's address, or the base backup that it is from"
    )]
    OtherLineage {
        timeline: TimelineId,
        actual: TimelineId,
    },
    #[error("the data directory's file walbroker_timelines must list timeline ids, but has {0:?}")]
    InvalidTimelineList(String),
    #[error("{0:?} is not a directory: expected that of the backup, which has its backup_label")]
    NoBackupDirectory(PathBuf),
    #[error("{} has no valid line START WAL LOCATION", .0.display())]
    InvalidBackupLabel(PathBuf),
    #[error(
        "{0:?} has neither walbroker_timelines nor global/pg_control, so nothing shows which database the backup belongs to: extract both from the backup beside its backup_label"
    )]
    UnidentifiedBackup(PathBuf),
    #[error("{} is no backup manifest with a range of WAL", .0.display())]
    InvalidBackupManifest(PathBuf),
    #[error("backup {label} already starts at LSN {} of timeline {timeline}: choose another label, or release it first", format_lsn(*lsn))]
    BackupExists {
        label: String,
        timeline: TimelineId,
        lsn: Lsn,
    },
    #[error(
        "the backup cannot be recovered, because it needs WAL that the history of timeline {0} lacks, as after a failover during the backup: take a new base backup"
    )]
    AbandonedBackup(TimelineId),
    #[error("timeline {timeline} lacks the backup's checkpoint at LSN {}: check that the backup belongs to this database, and that its server is ingested", format_lsn(*lsn))]
    UnknownCheckpoint { timeline: TimelineId, lsn: Lsn },
    #[error("the end of the backup is not in the committed WAL of timeline {timeline}, which ends at LSN {}: check that the backup is complete, and that its server is ingested", format_lsn(*commit_lsn))]
    UncommittedBackup {
        timeline: TimelineId,
        commit_lsn: Lsn,
    },
    #[error(
        "backup {0} was in progress at the target of this server's recovery, so it cannot recover to the new timeline: run `walbroker postgres release-backup` first"
    )]
    InterruptedBackup(String),
    #[error(
        "timeline {timeline} is the current one of the database {name}, which gateways ingest: run `walbroker postgres remove {name}` first"
    )]
    IngestedDatabase { timeline: TimelineId, name: String },
    #[error(
        "timeline {0} is receiving WAL: stop its ingestion, or run `walbroker postgres fence` first"
    )]
    StreamingTimeline(TimelineId),
    #[error("timeline {0} is no predecessor, because no timeline continues it")]
    NoSuccessor(TimelineId),
    #[error(
        "recorded backup {label} needs timeline {timeline}: run `walbroker postgres release-backup {timeline} {label}` first"
    )]
    NeededByBackup { timeline: TimelineId, label: String },
    #[error(
        "hold {name} of timeline {holder} keeps the log of timeline {timeline}: run `walbroker timeline hold release {holder} {name}` first"
    )]
    HeldTimeline {
        timeline: TimelineId,
        holder: TimelineId,
        name: String,
    },
    #[error("timeline {timeline} and its ancestors have no recorded backup {label:?}")]
    UnknownBackup { timeline: TimelineId, label: String },
    #[error("invalid WAL file name {0:?}")]
    InvalidFileName(String),
    #[error("WAL file {name} precedes the timeline's start at LSN {}: take the base backup after `walbroker postgres init`", format_lsn(*start_lsn))]
    BeforeStart { name: String, start_lsn: Lsn },
    #[error(
        "the backup cannot be recovered, because later WAL in timeline {0} has expired: take a new base backup"
    )]
    ExpiredSuccessor(TimelineId),
    #[error(
        "timeline {0} has no external consumer: only one that was created with --consumer takes restart points"
    )]
    NotExternal(TimelineId),
    #[error(
        "timeline {timeline} has no consumer {node}: use the certificate of its consumer, of its tenant's writer or of admin"
    )]
    WrongConsumer { timeline: TimelineId, node: NodeId },
    #[error("no quorum of replicas confirmed the restart point within {timeout:?}: {brokers}")]
    Unconfirmed { timeout: Duration, brokers: String },
}

impl PostgresError {
    /// Returns whether the server lacks a WAL segment or history file.
    pub(crate) fn is_missing_file(&self) -> bool {
        matches!(self, Self::Server { code, .. } if code == "58P01")
    }

    /// Returns whether the server has no such setting or slot.
    pub(crate) fn is_undefined_object(&self) -> bool {
        matches!(self, Self::Server { code, .. } if code == "42704")
    }

    /// Returns whether a slot is invalidated, or the WAL sender is stopping.
    pub(crate) fn is_invalid_state(&self) -> bool {
        matches!(self, Self::Server { code, .. } if code == "55000")
    }

    /// Returns whether the server's machine has answered that no server accepts connections there.
    pub(crate) fn is_server_down(&self) -> bool {
        match self {
            // A stopped server removes its Unix socket.
            Self::Connection(error) => matches!(
                error.kind(),
                io::ErrorKind::ConnectionRefused | io::ErrorKind::NotFound
            ),
            Self::PrimaryStopped => true,
            // It is starting or stopping.
            Self::Server { code, .. } => code.starts_with("57P"),
            _ => false,
        }
    }

    /// Returns whether another command has created, dropped or acquired a slot meanwhile.
    pub(crate) fn is_slot_conflict(&self) -> bool {
        matches!(self, Self::Server { code, .. } if ["42710", "42704", "55006"].contains(&&**code))
    }

    /// Returns whether the server's WAL can never continue the timeline through this process.
    pub(crate) fn is_final(&self) -> bool {
        match self {
            Self::WrongSource { .. }
            | Self::Replaced(_)
            | Self::Diverged(_)
            | Self::WalRemoved(_)
            | Self::MissingSlot(_) => true,
            Self::Server { .. } => self.is_missing_file(),
            Self::Client(ClientError::Store(_)) => false,
            // A writer never recovers from such an error.
            Self::Client(error) => !error.is_transient(),
            _ => false,
        }
    }

    /// Returns whether a later attempt may succeed without an operator's action.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Connection(_) | Self::StreamEnded | Self::PrimaryStopped | Self::Stalled(_) => {
                true
            }
            // The timeline may have been created between the two lookups.
            Self::OutdatedStore(_) => true,
            Self::SealUnknown(_) | Self::UnconfirmedDenial(_) => true,
            // The operator may be editing a configuration file.
            Self::UnreadableSetting(_) => true,
            // Connection exception, insufficient resources, operator intervention, stopping WAL
            // sender, slot in use, I/O error, internal error.
            Self::Server { code, .. } => ["08", "53", "57", "55000", "55006", "58030", "XX000"]
                .iter()
                .any(|prefix| code.starts_with(prefix)),
            Self::Client(error) => error.is_transient(),
            _ => false,
        }
    }
}

impl From<io::Error> for PostgresError {
    fn from(error: io::Error) -> Self {
        Self::Connection(error)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stopping_wal_sender_is_transient() {
        let error = PostgresError::Server {
            code: "55000".into(),
            message: "the WAL sender is stopping".into(),
        };
        assert!(error.is_transient() && !error.is_final());
    }
}
