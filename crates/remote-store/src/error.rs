//! The errors of the object store and the catalog chain.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use thiserror::Error;
use walbroker_catalog::{BatchError, CatalogError};
use walbroker_core::{CatalogVersion, ClusterId, NodeId};

#[cfg(feature = "store")]
use crate::request_errors::format_cause;

const WRONG_STORE_REMEDY: &str = "It is another store, an outdated copy, or restored from a backup. \
    Check --store and --store-endpoint, or see \"Recover from a restored bucket\" in docs/operations.md";

/// Why a request to the object store failed. A write that failed with [`Self::Request`] or
/// [`Self::Timeout`] may have taken effect, or may still take effect.
#[derive(Debug, Error)]
pub enum StoreError {
    #[error("invalid store settings: {0}")]
    InvalidSettings(String),
    #[error("invalid store request: {0}")]
    InvalidRequest(String),
    #[cfg(feature = "store")]
    #[error("the object store request for {key} failed: {}", format_cause(cause))]
    Request {
        key: String,
        cause: Box<object_store::Error>,
    },
    #[error("the object store request for {key} exceeded its timeout of {timeout:.1?}")]
    Timeout { key: String, timeout: Duration },
    #[error("the request for {key} was not sent because the object store is failing: {last_error}")]
    Suspended { key: String, last_error: String },
    #[cfg(feature = "store")]
    #[error(
        "permission denied by the object store for {key}: {}",
        format_cause(cause)
    )]
    PermissionDenied {
        key: String,
        cause: Box<object_store::Error>,
    },
    /// One answer, which may be wrong. See [`crate::RemoteStore::confirm_absence`].
    #[error("object {key} does not exist")]
    NotFound { key: String },
    #[error(
        "the object store denies objects that must exist, so its answer for {key} proves nothing: check its mount or proxy, and --store-endpoint"
    )]
    UnconfirmedAbsence { key: String },
    #[cfg(feature = "store")]
    #[error("the bucket of the object store does not exist, so check --store: {cause}")]
    MissingBucket { cause: Box<object_store::Error> },
    #[cfg(feature = "store")]
    #[error(
        "the bucket of the object store is in another region, so check AWS_REGION and --store-endpoint: {}", format_cause(.cause)
    )]
    WrongRegion { cause: Box<object_store::Error> },
    #[error("the object store reported a conflict for {key} and stored nothing")]
    Conflict { key: String },
    #[error("object {key} already exists with different content")]
    Mismatch { key: String },
    #[error("object {key} is corrupt: {reason}")]
    Corrupt { key: String, reason: String },
    #[error(
        "segment {key} has no checksums, as after a copy without object metadata. See \"Move to another bucket\" in docs/operations.md"
    )]
    MissingChecksums { key: String },
    #[error(
        "object {key} has format version {version}, but this release reads version {supported}"
    )]
    UnsupportedVersion {
        key: String,
        version: u32,
        supported: u32,
    },
    #[error(
        "the object store {store} would lose data, because it {defects}. Upgrade it or use another: see \"The object store\" in docs/deployment.md"
    )]
    UnsafeStore { store: String, defects: String },
    #[error(
        "the object store {store} holds no cluster catalog: check --store, or run `walbroker cluster init`"
    )]
    NotInitialized { store: String },
    #[error(
        "the object store's catalog has no timeline {0}, but no node answers to confirm that it is current"
    )]
    UnconfirmedDenial(walbroker_core::TimelineId),
    #[error(
        "the object store {store} lacks version {version} of the catalog of cluster {cluster} as this node has applied it. {WRONG_STORE_REMEDY}"
    )]
    WrongStore {
        store: String,
        cluster: ClusterId,
        version: CatalogVersion,
    },
    #[error(
        "the running nodes and the object store {store} differ in version {version} of the catalog, so they use another copy of it. \
         Check --store and --store-endpoint"
    )]
    DivergedStore {
        store: String,
        version: CatalogVersion,
    },
    #[error(
        "the object store {store} lacks objects that node {node} has written to it. {WRONG_STORE_REMEDY}"
    )]
    LostWrites { store: String, node: NodeId },
    #[error(
        "other log nodes do not see what this node writes to the object store {store}, so they use another copy of it. \
         Give this node their --store and --store-endpoint. To change the store, see \"Move to another bucket\" in docs/operations.md"
    )]
    SeparateStore { store: String },
    #[error(
        "the object store {store} is read-only: {reason}. Check --store and --store-endpoint. \
         For `walbroker store adopt`, see \"Move to another bucket\" or \"Recover from a restored bucket\" in docs/operations.md"
    )]
    WrongIdentity { store: String, reason: String },
    #[error("cannot adopt the object store {store}: {reason}")]
    AdoptionRefused { store: String, reason: String },
    #[error("no other log node has found object {key} in its store")]
    Unverified { key: String },
    #[error("this node's writes are suspended: {0}")]
    WritesSuspended(String),
    #[error("other processes committed to the catalog first in each of {attempt_count} attempts")]
    Contention { attempt_count: u32 },
    /// Has a version that includes the other change.
    #[error(
        "nothing was changed, because the entry may have changed since the version that this request has read. Check it at catalog version {0}, and repeat the request"
    )]
    EntryChanged(CatalogVersion),
    #[error(
        "the running nodes have committed first in each of {0} attempts to add this disk's catalog. Pause catalog changes \
         or stop the nodes, and repeat the recovery"
    )]
    ContendedRecovery(usize),
    /// A change may or may not be applied.
    #[error("the catalog is unavailable: {0}")]
    CatalogUnavailable(String),
    /// The process is too far behind to follow the chain, and needs a snapshot.
    #[error(
        "the catalog's batches around version {0} are deleted, and no later snapshot has been read"
    )]
    ClosedEpoch(CatalogVersion),
    /// A node's text of a [`CatalogError`], of a limit or of a missing permission.
    #[error("{0}")]
    CatalogRefusal(String),
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// The failure of a request that several callers have shared.
    #[error(transparent)]
    Shared(Arc<Self>),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Batch(#[from] BatchError),
}

impl StoreError {
    /// The task that would have answered has ended with its runtime.
    #[cfg(feature = "store")]
    pub(crate) fn from_shutdown() -> Self {
        Self::CatalogUnavailable("the process is stopping".to_owned())
    }

    /// Returns the error for one caller of a shared request. Callers match on `UnconfirmedAbsence`.
    #[cfg(feature = "store")]
    pub(crate) fn from_shared(error: Arc<Self>) -> Self {
        Arc::try_unwrap(error).unwrap_or_else(|error| match &*error {
            Self::UnconfirmedAbsence { key } => Self::UnconfirmedAbsence { key: key.clone() },
            _ => Self::Shared(error),
        })
    }

    /// Returns whether the same request may succeed later without an operator's action.
    pub fn is_transient(&self) -> bool {
        if let Self::Shared(error) = self {
            return error.is_transient();
        }
        #[cfg(feature = "store")]
        if let Self::Request { .. } = self {
            return true;
        }
        matches!(
            self,
            Self::Timeout { .. }
                | Self::Suspended { .. }
                | Self::Conflict { .. }
                | Self::UnconfirmedAbsence { .. }
                | Self::UnconfirmedDenial(_)
                | Self::Unverified { .. }
                | Self::WritesSuspended(_)
                | Self::Contention { .. }
                | Self::CatalogUnavailable(_)
                | Self::ClosedEpoch(_)
        )
    }

    /// Returns whether the store is not the one that the process or its peers have used so far.
    pub fn is_wrong_store(&self) -> bool {
        matches!(
            self,
            Self::WrongStore { .. }
                | Self::LostWrites { .. }
                | Self::SeparateStore { .. }
                | Self::WrongIdentity { .. }
        )
    }

    pub(crate) fn from_corruption(key: &str, reason: impl ToString) -> Self {
        Self::Corrupt {
            key: key.to_owned(),
            reason: reason.to_string(),
        }
    }
}
