//! Stores the write-ahead log of PostgreSQL in a timeline, at the same LSNs.
//!
//! [`initialize_database`] prepares a primary, [`ingest_shared_wal`] acts as its synchronous standby,
//! [`WalSender`] streams to real standbys, [`read_wal_file`] serves a `restore_command`, and
//! [`fail_over`] promotes a standby.

mod ancestor_segments;
mod ancestry;
mod archiving;
mod backups;
mod certificates;
mod connection;
mod conninfo;
mod databases;
mod deletion;
mod digests;
mod error;
mod failover;
mod history;
mod history_digests;
mod ingest;
mod initial_history;
mod lineage;
mod link_owner;
mod listing;
mod named_setup;
mod names;
mod own_segments;
mod ownership;
mod prefetch;
mod promotion;
mod records;
mod recovery_target;
mod replication;
mod reports;
mod requirements;
mod restore;
mod scram;
mod sender;
mod server;
mod server_settings;
mod setup;
mod slots;
mod socket;
mod standby;
mod start_record;
mod unconfirmed_denial;

pub use backups::{is_backup_hold, record_backup, release_backup};
pub use databases::{DEFAULT_POOL, DatabaseReference, detach_database, find_pool};
pub use deletion::{require_predecessor, require_unused};
pub use error::PostgresError;
pub use failover::fail_over;
pub use ingest::{ingest_shared_wal, ingest_wal};
pub use listing::{DatabaseStatus, list_databases};
pub use named_setup::initialize_database;
pub use names::{WalFileName, WalSource, format_lsn};
pub use prefetch::PrefetchDirectory;
pub use records::{ends_in_switch_padding, has_complete_record};
pub use reports::IngestionReporter;
pub use restore::{WalFile, read_wal_file};
pub use sender::WalSender;
pub use server_settings::require_no_streaming;
pub use setup::{TimelineSettings, create_timeline};
pub use socket::{APPLICATION_NAME, PrimarySettings};
pub use standby::report_restart_point;
pub use unconfirmed_denial::require_confirmed_denial;
