//! What a [`super::CatalogClient`] needs from the nodes. The `walbroker-client` crate implements it.

use futures::future::BoxFuture;
use walbroker_catalog::chain::CommitOutcome;
use walbroker_catalog::{Catalog, CatalogPosition, Listing, Proposal};
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use crate::StoreError;

/// The nodes that commit on behalf of another node.
pub trait CatalogCommitters: Send + Sync {
    /// Asks each committer of `catalog` at most once. After `None`, the caller commits by itself,
    /// which also yields the exact error of an invalid proposal.
    fn forward_proposal<'a>(
        &'a self,
        catalog: &'a Catalog,
        proposal: &'a Proposal,
    ) -> BoxFuture<'a, Option<CommitOutcome>>;
}

/// The nodes, for an offline client. A store that denies a batch in GETs and listings
/// alike cannot be told from one without it, but a node may have that batch.
pub trait CatalogVersionSource: Send + Sync {
    /// Returns the position of some node of `catalog`, or `None` if none answers.
    fn find_position<'a>(&'a self, catalog: &'a Catalog) -> BoxFuture<'a, Option<CatalogPosition>>;
}

/// What a client without the store waits for.
#[derive(Clone, Debug, Default)]
pub struct CatalogQuery {
    /// Timelines to follow from now on.
    pub timelines: Vec<TimelineId>,
    /// Further timelines to follow.
    pub listing: Option<Listing>,
    /// An external consumer whose present and future timelines to follow.
    pub consumer: Option<NodeId>,
    /// Whether those timelines may come from a node that knows that it lacks a version.
    pub accepts_outdated_listing: bool,
    /// Whether they may come from the store of a node that has no peer to verify it.
    pub accepts_unverified_listing: bool,
    /// Databases whose current timeline to follow.
    pub database_names: Vec<String>,
    /// The pool whose present and future databases to follow. The empty name matches all databases.
    pub database_pool: Option<String>,
    pub min_version: CatalogVersion,
    /// Whether the catalog must include every change committed before the query.
    pub needs_latest: bool,
}

/// The nodes, for a client without the store.
pub trait CatalogNodes: Send + Sync {
    /// Queues `query` at once, and completes when the published catalog answers it. A timeline that
    /// the catalog then lacks did not exist at the call.
    fn send_query(&self, query: CatalogQuery) -> BoxFuture<'static, Result<(), StoreError>>;

    /// Returns false if the node that answered the last listing could not read the store.
    fn is_listing_confirmed(&self) -> bool;

    /// Returns whether the catalog follows every timeline that the client may see.
    fn has_all_timelines(&self) -> bool;

    /// Returns the first id of the page after the last one that a node has listed.
    fn get_next_page_id(&self) -> Option<TimelineId>;

    /// Returns the store in which the client has found the nodes.
    #[cfg(feature = "store")]
    fn find_store(&self) -> Option<&crate::RemoteStore>;

    /// Tries the nodes until one returns an outcome.
    fn submit_proposal<'a>(
        &'a self,
        proposal: &'a Proposal,
    ) -> BoxFuture<'a, Result<CommitOutcome, StoreError>>;
}
