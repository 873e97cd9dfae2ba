//! Stores the write-ahead log of an unmodified PostgreSQL in a timeline, at the same LSNs.
//!
//! [`create_timeline`] prepares a primary, [`ingest_wal`] acts as its synchronous standby,
//! [`read_wal_file`] serves its `restore_command`, and [`report_restart_point`] lets the log nodes
//! trim what a real standby has checkpointed.

mod connection;
mod error;
mod ingest;
mod names;
mod replication;
mod restore;
mod setup;
mod socket;
mod standby;

pub use error::PostgresError;
pub use ingest::ingest_wal;
pub use names::{WalFileName, WalSource, format_lsn};
pub use restore::{check_data_directory, read_wal_file};
pub use setup::create_timeline;
pub use socket::PrimarySettings;
pub use standby::report_restart_point;
