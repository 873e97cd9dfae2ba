//! A process's view of the catalog, from the store or from the nodes.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use walbroker_catalog::chain::CommitOutcome;
use walbroker_catalog::{Batch, Catalog, CatalogError, CatalogScope, Change, Proposal};
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use super::cache::CatalogCache;
use super::follower::CatalogFollower;
use super::remote::{CatalogNodes, CatalogQuery};
use super::sweep_queue::SweepQueue;
use crate::blocking::run_blocking;
use crate::{RemoteStore, StoreError};

/// How long a conditional commit is planned again after conflicts.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(120);

/// A process's view of the catalog. Its version never decreases, also across restarts with the
/// same cache directory. The background tasks end when all clones and subscribers are dropped.
#[derive(Clone)]
pub struct CatalogClient {
    source: Source,
    receiver: watch::Receiver<Arc<Catalog>>,
}

#[derive(Clone)]
enum Source {
    Store(Arc<CatalogFollower>),
    Nodes(Arc<dyn CatalogNodes>),
}

impl std::fmt::Debug for CatalogClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("CatalogClient")
            .field(&self.find_store())
            .finish()
    }
}

impl CatalogClient {
    /// Loads the catalog from `cache_directory` if possible, which works while the store is down,
    /// and otherwise from the store. Fails with [`StoreError::NotInitialized`] if neither has one.
    pub async fn open(
        store: RemoteStore,
        scope: CatalogScope,
        cache_directory: Option<PathBuf>,
    ) -> Result<Self, StoreError> {
        let opened = CatalogFollower::open(store, scope, None, cache_directory).await;
        opened.map(Self::from_follower)
    }

    /// Like [`Self::open`] with every timeline, but sweeps only the deleted timelines of `node`.
    pub async fn open_for_log_node(
        store: RemoteStore,
        node: NodeId,
        cache_directory: PathBuf,
    ) -> Result<Self, StoreError> {
        let (scope, directory) = (CatalogScope::All, Some(cache_directory));
        let opened = CatalogFollower::open(store, scope, Some(node), directory).await;
        opened.map(Self::from_follower)
    }

    /// Removes the catalog that [`Self::open_for_log_node`] has cached in `cache_directory`.
    pub fn remove_cache(cache_directory: PathBuf) -> Result<(), StoreError> {
        CatalogCache::new(cache_directory, CatalogScope::All, None).remove_catalog()
    }

    fn from_follower(opened: (Arc<CatalogFollower>, watch::Receiver<Arc<Catalog>>)) -> Self {
        Self {
            source: Source::Store(opened.0),
            receiver: opened.1,
        }
    }

    /// Creates a client of the nodes. Its catalog holds only the timelines that were asked for.
    pub fn from_nodes(
        nodes: Arc<dyn CatalogNodes>,
        receiver: watch::Receiver<Arc<Catalog>>,
    ) -> Self {
        let source = Source::Nodes(nodes);
        Self { source, receiver }
    }

    /// Returns what a node's catalog service needs, unless the client has only the nodes.
    pub fn find_follower(&self) -> Option<&Arc<CatalogFollower>> {
        match &self.source {
            Source::Store(follower) => Some(follower),
            Source::Nodes(_) => None,
        }
    }

    /// Returns the store that holds the catalog, unless the client has only the nodes.
    pub fn find_store(&self) -> Option<&RemoteStore> {
        match &self.source {
            Source::Store(follower) => Some(&follower.store),
            Source::Nodes(nodes) => nodes.find_store(),
        }
    }

    /// Returns the store that holds the catalog.
    ///
    /// # Panics
    /// If the client has only the nodes.
    pub fn get_store(&self) -> &RemoteStore {
        self.find_store().expect("the client has a store")
    }

    /// Returns the latest version that this process has read.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.receiver.borrow().clone()
    }

    /// Returns a receiver that has seen the current version. It may skip later versions.
    pub fn subscribe(&self) -> watch::Receiver<Arc<Catalog>> {
        let mut receiver = self.receiver.clone();
        receiver.mark_unchanged();
        receiver
    }

    /// Accesses the timelines that were deleted while in scope, unlike those that only left it.
    pub(crate) async fn access_sweeps<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut SweepQueue) -> T + Send + 'static,
    ) -> Option<T> {
        let queue = self.find_follower()?.sweeps.clone()?;
        Some(run_blocking(move || operation(&mut queue.lock())).await)
    }

    /// Asks for a read of the store now, because the catalog seems to be stale. It does not block,
    /// and any number of calls cause at most 40 reads a second.
    pub fn request_refresh(&self) {
        match &self.source {
            Source::Store(follower) => follower.request_refresh(),
            Source::Nodes(nodes) => drop(nodes.send_query(CatalogQuery {
                needs_latest: true,
                ..CatalogQuery::default()
            })),
        }
    }

    /// Returns a catalog that includes every change committed before the call.
    pub async fn refresh_catalog(&self) -> Result<Arc<Catalog>, StoreError> {
        self.run_query(CatalogQuery {
            needs_latest: true,
            ..CatalogQuery::default()
        })
        .await
    }

    /// Like [`Self::refresh_catalog`], for a node that is about to register. It does not wait for
    /// another node to verify this node's last commit.
    pub async fn refresh_for_registration(&self) -> Result<Arc<Catalog>, StoreError> {
        let follower = self.find_follower().expect("a node has the store");
        follower.start_confirmation(true).await?;
        follower.publish_head().await?;
        Ok(self.get_catalog())
    }

    /// Returns a catalog that holds, now and later, each of `timelines` that exists at the call.
    pub async fn look_up_timelines(
        &self,
        timelines: &[TimelineId],
    ) -> Result<Arc<Catalog>, StoreError> {
        let catalog = self.get_catalog();
        let mut timelines = timelines.to_vec();
        timelines.retain(|&timeline| !is_known(&catalog, timeline));
        if timelines.is_empty() {
            return Ok(catalog);
        }
        let query = CatalogQuery {
            timelines: timelines.clone(),
            ..CatalogQuery::default()
        };
        if self.find_follower().is_none() {
            return self.run_query(query).await;
        }
        let mut updates = self.receiver.clone();
        let are_known = |catalog: &Arc<Catalog>| timelines.iter().all(|&id| is_known(catalog, id));
        // A relayed batch may arrive before the store answers.
        tokio::select! {
            result = self.run_query(query) => result,
            true = async { updates.wait_for(are_known).await.is_ok() } => Ok(self.get_catalog()),
        }
    }

    /// Returns the latest catalog with every timeline in scope that this process may see, and
    /// follows all of them from now on.
    pub async fn look_up_all_timelines(&self) -> Result<Arc<Catalog>, StoreError> {
        self.run_query(CatalogQuery {
            has_all_timelines: true,
            needs_latest: true,
            ..CatalogQuery::default()
        })
        .await
    }

    /// Updates a catalog from the store, and fails if a node has a version that the store lacks. Returns
    /// false if no node has answered, so that the catalog rests on the store alone.
    pub async fn compare_with_nodes(&self) -> Result<bool, StoreError> {
        let Some(follower) = self.find_follower() else {
            return Ok(true);
        };
        let is_confirmed = follower.confirm_head_with_nodes().await?;
        follower.publish_head().await?;
        Ok(is_confirmed)
    }

    /// Returns false if the last listing is from a node that could not read the store. That node and all
    /// others that the client reaches may be cut off from later versions.
    pub fn is_listing_confirmed(&self) -> bool {
        match &self.source {
            Source::Store(_) => true,
            Source::Nodes(nodes) => nodes.is_listing_confirmed(),
        }
    }

    async fn run_query(&self, query: CatalogQuery) -> Result<Arc<Catalog>, StoreError> {
        match &self.source {
            Source::Store(_) => {
                let (is_confirmed, catalog) =
                    (self.compare_with_nodes().await?, self.get_catalog());
                let mut timelines = query.timelines.into_iter();
                if !is_confirmed
                    && let Some(timeline) = timelines.find(|&id| !is_known(&catalog, id))
                {
                    return Err(StoreError::UnconfirmedDenial(timeline));
                }
            }
            Source::Nodes(nodes) => nodes.send_query(query).await?,
        }
        Ok(self.get_catalog())
    }

    /// Atomically commits the changes that `plan_changes` returns for the latest catalog, and
    /// returns a catalog that includes them. `plan_changes` runs again if a node, a shard or a
    /// timeline that it changes has changed meanwhile, except as [`Proposal::roles_digest`] and
    /// [`Change::is_admission`] permit. Changes without effect commit nothing.
    ///
    /// After a transient error, the changes of the last run may or may not be committed.
    pub async fn commit_changes(
        &self,
        plan_changes: impl FnMut(&Catalog) -> Result<Vec<Change>, CatalogError>,
    ) -> Result<Arc<Catalog>, StoreError> {
        let catalog = self.look_up_all_timelines().await?;
        self.commit_changes_from(catalog, plan_changes).await
    }

    /// Like [`Self::commit_changes`], but the first plan is for `catalog`, which has every timeline.
    /// If that is outdated, a plan conflicts, but one without effect is not repeated.
    pub async fn commit_changes_from(
        &self,
        mut catalog: Arc<Catalog>,
        mut plan_changes: impl FnMut(&Catalog) -> Result<Vec<Change>, CatalogError>,
    ) -> Result<Arc<Catalog>, StoreError> {
        let deadline = Instant::now() + CONFLICT_TIMEOUT;
        for attempt_count in 1.. {
            let (changes, version) = (plan_changes(&catalog)?, catalog.get_version());
            if catalog.plan_batch(changes.clone())?.is_empty() {
                break;
            }
            let proposal = Proposal {
                id: rand::random(),
                base_version: version,
                is_conditional: !changes.iter().all(Change::is_admission),
                roles_digest: catalog.compute_roles_digest(&changes),
                changes: changes.clone(),
                creations: Vec::new(),
            };
            catalog = match self.submit_proposal(proposal).await {
                Ok(CommitOutcome::Conflict(_)) => self.get_catalog(),
                Ok(_) => return Ok(self.get_catalog()),
                Err(error @ (StoreError::Catalog(_) | StoreError::CatalogRefusal(_))) => {
                    let latest = self.refresh_catalog().await?;
                    // Another plan helps only if this process can see the cause.
                    let is_outdated = latest.plan_batch(changes).is_err();
                    is_outdated.then_some(latest).ok_or(error)?
                }
                Err(error) => return Err(error),
            };
            if Instant::now() > deadline {
                return Err(StoreError::Contention { attempt_count });
            }
        }
        Ok(catalog)
    }

    /// Atomically commits `changes` on whatever is the latest version, and returns the batch that
    /// applies them, unless they have no effect. It shares a commit with concurrent changes to other
    /// nodes and timelines, and needs no timeline in this client's catalog.
    pub async fn commit_unconditionally(
        &self,
        changes: Vec<Change>,
    ) -> Result<Option<Arc<Batch>>, StoreError> {
        self.commit_proposal(&Proposal {
            changes,
            ..Proposal::default()
        })
        .await
    }

    /// Submits `template` with a new id and the current version, until it has no conflict.
    pub(super) async fn commit_proposal(
        &self,
        template: &Proposal,
    ) -> Result<Option<Arc<Batch>>, StoreError> {
        let deadline = Instant::now() + CONFLICT_TIMEOUT;
        for attempt_count in 1.. {
            let proposal = Proposal {
                id: rand::random(),
                base_version: self.find_base_version().await?,
                ..template.clone()
            };
            match self.submit_proposal(proposal).await? {
                CommitOutcome::Applied(batch) => return Ok(Some(batch)),
                CommitOutcome::Unchanged(_) => break,
                CommitOutcome::Conflict(_) if Instant::now() > deadline => {
                    return Err(StoreError::Contention { attempt_count });
                }
                CommitOutcome::Conflict(_) => {}
            }
        }
        Ok(None)
    }

    /// A node's cache can be older than any `base_version` that a committer accepts.
    async fn find_base_version(&self) -> Result<CatalogVersion, StoreError> {
        let Some(follower) = self.find_follower() else {
            return Ok(self.get_catalog().get_version());
        };
        if !follower.get_health().is_current {
            follower.confirm_head().await?;
        }
        Ok(follower.get_head().get_version())
    }

    /// Returns once this client's catalog reflects the outcome.
    async fn submit_proposal(&self, proposal: Proposal) -> Result<CommitOutcome, StoreError> {
        // A node of an older release would refuse the change without naming the remedy.
        let levels = proposal.changes.iter().map(Change::get_min_format_level);
        let level = levels.max().unwrap_or_default();
        if level > self.get_catalog().get_format_level() {
            self.refresh_catalog().await?.require_format_level(level)?;
        }
        match &self.source {
            Source::Store(follower) => {
                // A process with a wrong store must not change the catalog through another node.
                if follower.get_node().is_some() {
                    follower.store.validate_store().await?;
                }
                let outcome = follower.submit_proposal(Arc::new(proposal)).await?;
                follower.publish_head().await?;
                Ok(outcome)
            }
            Source::Nodes(nodes) => {
                let outcome = nodes.submit_proposal(&proposal).await?;
                let query = CatalogQuery {
                    min_version: outcome.get_version(),
                    ..CatalogQuery::default()
                };
                nodes.send_query(query).await?;
                Ok(outcome)
            }
        }
    }
}

fn is_known(catalog: &Catalog, timeline: TimelineId) -> bool {
    catalog.get_timeline(timeline).is_some() || catalog.is_deleted(timeline)
}
