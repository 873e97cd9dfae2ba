//! A process's view of the catalog, from the store or from the nodes.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;
use walbroker_catalog::chain::CommitOutcome;
use walbroker_catalog::{
    Batch, Catalog, CatalogError, Change, Listing, MAX_PROPOSAL_AGE, Proposal, TimelinePage,
    TimelineSpec,
};
use walbroker_core::{CatalogVersion, NodeId, TimelineId};

use super::merging::RequestGroup;
use super::remote::{CatalogNodes, CatalogQuery};
use crate::StoreError;

/// How long a conditional commit is planned again after conflicts.
const CONFLICT_TIMEOUT: Duration = Duration::from_secs(120);

/// A process's view of the catalog. Its version never decreases, also across restarts with the
/// same cache directory. The background tasks end when all clones and subscribers are dropped.
#[derive(Clone)]
pub struct CatalogClient {
    pub(super) source: Source,
    pub(super) receiver: watch::Receiver<Arc<Catalog>>,
    pub(super) creations: Arc<Mutex<RequestGroup>>,
    pub(super) deletions: Arc<Mutex<RequestGroup>>,
}

#[derive(Clone)]
pub(super) enum Source {
    #[cfg(feature = "store")]
    Store(Arc<super::CatalogFollower>),
    Nodes(Arc<dyn CatalogNodes>),
}

impl std::fmt::Debug for CatalogClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("CatalogClient")
            .field(&self.get_catalog().get_position())
            .finish()
    }
}

impl CatalogClient {
    /// Creates a client of the nodes. Its catalog holds only the timelines that were asked for.
    pub fn from_nodes(
        nodes: Arc<dyn CatalogNodes>,
        receiver: watch::Receiver<Arc<Catalog>>,
    ) -> Self {
        Self::from_source(Source::Nodes(nodes), receiver)
    }

    pub(super) fn from_source(source: Source, receiver: watch::Receiver<Arc<Catalog>>) -> Self {
        Self {
            source,
            receiver,
            creations: Arc::default(),
            deletions: Arc::default(),
        }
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

    /// Asks for a read of the store now, because the catalog seems to be stale. It does not block,
    /// and any number of calls cause at most 40 reads a second.
    pub fn request_refresh(&self) {
        match &self.source {
            #[cfg(feature = "store")]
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
        if matches!(self.source, Source::Nodes(_)) {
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
        self.look_up_listing(Listing::All).await
    }

    /// Returns the latest catalog with at least the timelines of `listing`, and follows those from now
    /// on. A client follows at most 250,000 by id, so a long series of pages needs a client for each.
    pub async fn look_up_listing(&self, listing: Listing) -> Result<Arc<Catalog>, StoreError> {
        self.run_query(CatalogQuery {
            listing: Some(listing),
            needs_latest: true,
            ..CatalogQuery::default()
        })
        .await
    }

    /// Returns whether the catalog follows every timeline in scope that this process may see.
    pub fn has_all_timelines(&self) -> bool {
        match &self.source {
            #[cfg(feature = "store")]
            Source::Store(_) => true,
            Source::Nodes(nodes) => nodes.has_all_timelines(),
        }
    }

    /// Returns the timelines of `page`, which is the last listing that this client has looked up, and
    /// the first id of the next page if there is one. Only that id shows the end, because a page
    /// shrinks when its timelines are deleted.
    pub fn list_page(&self, page: TimelinePage) -> (Vec<TimelineSpec>, Option<TimelineId>) {
        let (mut specs, mut next_id) = self.get_catalog().list_page(page);
        match &self.source {
            Source::Nodes(nodes) if !nodes.has_all_timelines() => {
                next_id = next_id.into_iter().chain(nodes.get_next_page_id()).min();
                specs.retain(|spec| next_id.is_none_or(|id| spec.id < id));
            }
            _ => {}
        }
        (specs, next_id)
    }

    /// Makes a later catalog hold the present and future timelines of the external `consumer`.
    pub fn follow_consumer(&self, consumer: NodeId) {
        match &self.source {
            #[cfg(feature = "store")]
            Source::Store(_) => {}
            Source::Nodes(nodes) => drop(nodes.send_query(CatalogQuery {
                consumer: Some(consumer),
                ..CatalogQuery::default()
            })),
        }
    }

    /// Returns a catalog that holds the database `name` and its timeline, if it exists at the call.
    /// Only its absence is confirmed in the store, so the entry may be a moment old.
    pub async fn look_up_database(&self, name: &str) -> Result<Arc<Catalog>, StoreError> {
        self.run_query(CatalogQuery {
            database_names: vec![name.to_owned()],
            ..CatalogQuery::default()
        })
        .await
    }

    /// Returns the latest catalog with every database that this process may see, and follows all of
    /// them and their timelines from now on.
    pub async fn look_up_all_databases(&self) -> Result<Arc<Catalog>, StoreError> {
        self.run_query(CatalogQuery {
            database_pool: Some(String::new()),
            needs_latest: true,
            ..CatalogQuery::default()
        })
        .await
    }

    /// Returns false if the last listing is from a node that could not read the store. That node and all
    /// others that the client reaches may be cut off from later versions.
    pub fn is_listing_confirmed(&self) -> bool {
        match &self.source {
            #[cfg(feature = "store")]
            Source::Store(_) => true,
            Source::Nodes(nodes) => nodes.is_listing_confirmed(),
        }
    }

    async fn run_query(&self, query: CatalogQuery) -> Result<Arc<Catalog>, StoreError> {
        match &self.source {
            #[cfg(feature = "store")]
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
        catalog: Arc<Catalog>,
        mut plan_changes: impl FnMut(&Catalog) -> Result<Vec<Change>, CatalogError>,
    ) -> Result<Arc<Catalog>, StoreError> {
        self.commit_plans(catalog, |catalog| {
            let changes = plan_changes(catalog)?;
            let has_effect = !catalog.plan_batch(changes.clone())?.is_empty();
            Ok(if has_effect { changes } else { Vec::new() })
        })
        .await
    }

    /// Like [`Self::commit_changes_from`] with [`Catalog::select_valid_changes`], for a client that
    /// has every timeline and for `changes` that each have an effect. It validates them only once.
    pub async fn commit_valid_changes(&self, changes: &[Change]) -> Result<(), StoreError> {
        let select_changes = |catalog: &Catalog| Ok(catalog.select_valid_changes(changes));
        (self.commit_plans(self.get_catalog(), select_changes).await).map(drop)
    }

    async fn commit_plans(
        &self,
        mut catalog: Arc<Catalog>,
        mut plan_changes: impl FnMut(&Catalog) -> Result<Vec<Change>, CatalogError>,
    ) -> Result<Arc<Catalog>, StoreError> {
        let deadline = Instant::now() + CONFLICT_TIMEOUT;
        for attempt_count in 1.. {
            let (changes, version) = (plan_changes(&catalog)?, catalog.get_version());
            if changes.is_empty() {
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

    /// Atomically commits `changes` on whatever is the latest version, and returns at least the nodes of the batch that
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

    /// Atomically commits `changes` for an author that has read `base_version`. It fails with
    /// [`StoreError::EntryChanged`] if an entry that they change was set after that version. Only the
    /// author may then choose a later one. `None` is [`Self::commit_unconditionally`].
    pub async fn commit_from_version(
        &self,
        changes: Vec<Change>,
        base_version: Option<CatalogVersion>,
    ) -> Result<(), StoreError> {
        let Some(base_version) = base_version else {
            return self.commit_unconditionally(changes).await.map(drop);
        };
        self.check_base_version(base_version).await?;
        let proposal = Proposal {
            id: rand::random(),
            base_version,
            changes,
            ..Proposal::default()
        };
        match self.submit_proposal(proposal).await? {
            CommitOutcome::Conflict(version) => Err(StoreError::EntryChanged(version)),
            CommitOutcome::Applied(_) | CommitOutcome::Unchanged(_) => Ok(()),
        }
    }

    /// Fails with [`StoreError::EntryChanged`] and the latest version if `base_version` is 0, does not
    /// exist, or is too old for a commit to find the changes after it.
    pub async fn check_base_version(&self, base_version: CatalogVersion) -> Result<(), StoreError> {
        let is_valid = |CatalogVersion(version)| {
            (version.saturating_sub(MAX_PROPOSAL_AGE).max(1)..=version).contains(&base_version.0)
        };
        if is_valid(self.get_catalog().get_version()) {
            return Ok(());
        }
        let version = self.refresh_catalog().await?.get_version();
        (is_valid(version).then_some(())).ok_or(StoreError::EntryChanged(version))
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
        match &self.source {
            #[cfg(feature = "store")]
            Source::Store(follower) => {
                if !follower.get_health().is_current {
                    follower.confirm_head().await?;
                }
                Ok(follower.get_head().get_version())
            }
            Source::Nodes(_) => Ok(self.get_catalog().get_version()),
        }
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
            #[cfg(feature = "store")]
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
