//! The catalog: the only authority for nodes, timelines, replica sets and page shards.
//!
//! A [`Change`] is validated against one version and becomes part of a [`Batch`], which holds only
//! the resulting entries. A follower applies batches without validation, so it needs no entry
//! outside its [`CatalogScope`].
//!
//! ```
//! use walbroker_catalog::{Catalog, Change, NodeRegistration, TimelineRequest};
//! use walbroker_core::{NodeId, progress::NodeRole};
//!
//! let mut catalog = Catalog::new(1.into());
//! catalog.apply_changes((1..=4).map(|id| {
//!     Change::RegisterNode(NodeRegistration {
//!         id: NodeId(id),
//!         role: if id < 4 { NodeRole::LogNode } else { NodeRole::PageServer },
//!         rack: format!("rack-{id}"),
//!         address: format!("node-{id}:7000"),
//!     })
//! }))?;
//! let specs = catalog.place_timelines(&[TimelineRequest::new(7.into())])?;
//! catalog.apply_changes(specs.iter().copied().map(Change::CreateTimeline))?;
//! assert_eq!(catalog.get_consumer_node(specs[0].consumer), Some(NodeId(4)));
//! # Ok::<(), walbroker_catalog::CatalogError>(())
//! ```

mod admission;
mod archive;
mod batch;
mod branches;
pub mod chain;
mod change;
mod change_order;
mod creations;
mod databases;
mod deleted_usage;
mod error;
pub mod fleet;
mod follower_ranking;
mod followers;
mod format;
mod holds;
mod later_commits;
mod links;
mod listing;
mod moves;
mod placement;
mod proposal;
mod recovery;
pub mod registration;
mod relay;
mod retention;
mod ring;
mod snapshot;
mod specs;
mod state;
mod tables;
mod tenant_limits;
#[doc(hidden)]
pub mod testing;
#[cfg(test)]
mod tests;
mod timeline_table;
mod upgrade;
mod view;

pub use admission::{Admission, AdmissionChange};
pub use archive::{ARCHIVE_BLOCK_ID_COUNT, Archival, MAX_TOMBSTONE_COUNT, TombstoneArchive};
pub use batch::{Batch, BatchError};
pub use branches::{Branch, Fork, RetainedLog};
pub use change::{Change, SHARDS_PER_PAGE_SERVER};
pub use change_order::CatalogEntry;
pub use databases::{DatabaseServer, DatabaseSpec, check_database_name};
pub use deleted_usage::{DeletedEnd, UnsettledDeletion};
pub use error::CatalogError;
pub use followers::{FollowerChange, FollowerTable, ShardServers};
pub use format::{FormatError, LegacyTimeline};
pub use holds::{Hold, HoldChange, HoldSet, MAX_HOLD_COUNT};
pub use later_commits::LaterCommits;
pub use links::TimelineLink;
pub use listing::{CatalogCounts, Listing, MAX_PAGE_TIMELINE_COUNT, TimelinePage};
pub use moves::PlannedMove;
pub use placement::TimelineRequest;
pub use proposal::{Decision, MAX_CHANGES_PER_COMMIT, MAX_PROPOSAL_AGE, Proposal};
pub use relay::RELAY_RING_COUNT;
pub use retention::{Expiry, ExpiryLimit, RetentionPolicy, RetentionScope};
pub use snapshot::{MAX_PART_TIMELINE_COUNT, SnapshotIndex, SnapshotObject, SnapshotPart};
pub use specs::*;
pub use state::{Catalog, CatalogPosition, CatalogScope};
pub use tables::{MapChanges, TableChanges};
pub use tenant_limits::{LimitScope, TenantLimit};
pub use view::CatalogView;
pub use walbroker_core::{ConsumerSpec, MAX_POSTGRES_TIMELINE};
