//! Stores the write-ahead log of PostgreSQL in a timeline, at the same LSNs.
//!
//! [`create_timeline`] prepares a primary, [`ingest_wal`] acts as its synchronous standby,
//! [`read_wal_file`] serves its `restore_command`, [`fail_over`] promotes a real standby, and
//! [`report_restart_point`] publishes what that standby has checkpointed.

mod ancestor_segments;
mod ancestry;
mod archiving;
mod certificates;
mod connection;
mod digests;
mod error;
mod failover;
mod history;
mod history_digests;
mod ingest;
mod initial_history;
mod lineage;
mod link_owner;
mod names;
mod prefetch;
mod promotion;
mod records;
mod recovery_target;
mod replication;
mod reports;
mod requirements;
mod restore;
mod server;
mod server_settings;
mod setup;
mod slots;
mod socket;
mod standby;
mod unconfirmed_denial;

pub use error::PostgresError;
pub use failover::fail_over;
pub use ingest::{ingest_shared_wal, ingest_wal};
pub use names::{WalFileName, WalSource, format_lsn};
pub use prefetch::PrefetchDirectory;
pub use records::{ends_in_switch_padding, has_complete_record};
pub use reports::{IngestionHandle, IngestionReporter};
pub use restore::{WalFile, read_wal_file};
pub use server_settings::require_no_streaming;
pub use setup::{TimelineSettings, create_timeline};
pub use socket::PrimarySettings;
pub use standby::report_restart_point;
