//! Compares the chain in a client's store with that of the running nodes.

use futures::FutureExt;
use walbroker_catalog::CatalogPosition;
use walbroker_core::CatalogVersion;

use super::follower::CatalogFollower;
use super::remote::ForwardingError;
use crate::StoreError;

impl CatalogFollower {
    /// Like [`Self::confirm_head`], but also fails if a node has a batch that the store denies.
    /// Returns false if the cluster has nodes and none has answered.
    pub(super) async fn confirm_head_with_nodes(&self) -> Result<bool, StoreError> {
        // A confirmation already waits for the versions of the relay's sources.
        let Some(source) = (self.version_source.get()).filter(|_| !self.get_health().has_source)
        else {
            return self.confirm_head().await.map(|()| true);
        };
        let head = self.get_head();
        let ((), position) =
            tokio::try_join!(self.confirm_head(), source.find_position(&head).map(Ok))?;
        let Some(position) = position else {
            return Ok(head.iter_nodes().next().is_none());
        };
        self.require_node_position(position).await.map(|()| true)
    }

    /// Fails if a client must not write a proposal that the committers have refused with `cause`.
    pub(super) async fn check_store_after_refusal(
        &self,
        cause: ForwardingError,
    ) -> Result<(), StoreError> {
        // A complete copy equals its original until the next batch, so the nodes write one.
        if cause == ForwardingError::OtherStoreName
            && let Some(committers) = self.committers.get()
            && let Some(version) = committers.commit_probe(&self.get_head()).await
        {
            self.require_node_version(version).await?;
        }
        self.require_head_on_nodes().await
    }

    /// Fails if the nodes' store lacks the head, or has another history. It passes if no node can tell,
    /// because a client must be able to change the catalog of a stopped fleet.
    pub(super) async fn require_head_on_nodes(&self) -> Result<(), StoreError> {
        let (Some(source), head) = (self.version_source.get(), self.get_head()) else {
            return Ok(());
        };
        let Some(mut position) = source.find_position(&head).await else {
            return Ok(());
        };
        if position.version < head.get_version() {
            self.require_node_position(position).await?;
            position = match source.find_latest_position(&head).await {
                Some(latest) if latest.version >= head.get_version() => latest,
                Some(_) => return Err(self.create_divergence_error(head.get_version())),
                None => return Ok(()),
            };
        }
        self.require_node_position(position).await
    }

    /// Fails unless the store has the batch of `position`, which a node has applied.
    async fn require_node_position(&self, position: CatalogPosition) -> Result<(), StoreError> {
        let version = position.version;
        self.require_node_version(version).await?;
        let own_id = self.query_chain(move |chain| chain.find_batch_id(version));
        let is_diverged = match own_id.await? {
            Some(own_id) => position.batch_id.is_some_and(|id| id != own_id),
            None => self.store.find_catalog_position(position).await? == Some(false),
        };
        match is_diverged {
            true => Err(self.create_divergence_error(version)),
            false => Ok(()),
        }
    }

    async fn require_node_version(&self, version: CatalogVersion) -> Result<(), StoreError> {
        self.wait_for_version(version).await.map_err(|error| {
            StoreError::CatalogUnavailable(format!(
                "a node has catalog version {version}, which the object store {} does not return. \
                 Its answers are wrong, or it is an outdated copy or restored from a backup ({error})",
                self.store.get_location()
            ))
        })
    }

    fn create_divergence_error(&self, version: CatalogVersion) -> StoreError {
        let store = self.store.get_location().to_owned();
        StoreError::DivergedStore { store, version }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{BoxFuture, ready};
    use walbroker_catalog::{Catalog, CatalogScope, Change, NodeRegistration, Proposal};
    use walbroker_core::NodeId;
    use walbroker_core::progress::NodeRole;

    use super::*;
    use crate::{
        CatalogClient, CatalogCommitters, CatalogVersionSource, CommitOutcome, RemoteStore,
        StoreSettings, initialize_cluster,
    };

    /// Nodes that cannot write to their store, which has another name and ends at this position.
    struct MockNodes(CatalogPosition);

    impl CatalogCommitters for MockNodes {
        fn forward_proposal(
            &self,
            _: &Catalog,
            _: &Proposal,
        ) -> BoxFuture<'_, Result<CommitOutcome, ForwardingError>> {
            ready(Err(ForwardingError::OtherStoreName)).boxed()
        }

        fn commit_probe(&self, _: &Catalog) -> BoxFuture<'_, Option<CatalogVersion>> {
            ready(None).boxed()
        }
    }

    impl CatalogVersionSource for MockNodes {
        fn find_position(&self, _: &Catalog) -> BoxFuture<'_, Option<CatalogPosition>> {
            ready(Some(self.0)).boxed()
        }

        fn find_latest_position(&self, _: &Catalog) -> BoxFuture<'_, Option<CatalogPosition>> {
            ready(Some(self.0)).boxed()
        }
    }

    #[tokio::test]
    async fn change_of_a_complete_copy_and_its_repetitions_fail_without_a_probe() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = (CatalogClient::open(store, CatalogScope::All, None).await).unwrap();
        let position = client.get_catalog().get_position();
        let follower = client.find_follower().unwrap();
        follower.set_committers(Box::new(MockNodes(position)), None);
        follower.set_version_source(Box::new(MockNodes(position)));
        let changes = vec![Change::RegisterNode(NodeRegistration {
            id: NodeId(1),
            role: NodeRole::LogNode,
            rack: "rack".to_owned(),
            address: "node:1".to_owned(),
        })];
        for error in [
            client.commit_unconditionally(changes.clone()).await.err(),
            client.commit_unconditionally(changes.clone()).await.err(),
            client.commit_changes(|_| Ok(changes.clone())).await.err(),
        ] {
            assert!(
                matches!(error, Some(StoreError::DivergedStore { .. })),
                "{error:?}"
            );
        }
        assert_eq!(follower.get_head().get_version(), position.version.next());
    }
}
