//! The common commits.

use walbroker_catalog::{
    Change, NodeRegistration, NodeState, Proposal, TimelineRequest, TimelineSpec,
};
use walbroker_core::{Generation, NodeId, ShardId, TimelineId};

use super::CatalogClient;
use crate::StoreError;

impl CatalogClient {
    /// Adds a node or updates its address. It sends no request if this process's catalog already
    /// has the registration, so that a node restarts while the store is down.
    pub async fn register_node(&self, registration: NodeRegistration) -> Result<(), StoreError> {
        let changes = vec![Change::RegisterNode(registration)];
        if self.get_catalog().plan_batch(changes.clone())?.is_empty() {
            return Ok(());
        }
        self.commit_unconditionally(changes).await.map(drop)
    }

    /// Returns a generation of `node` that is above all earlier ones and that no other call returns.
    pub async fn advance_generation(&self, node: NodeId) -> Result<Generation, StoreError> {
        self.commit_generation(node, None).await
    }

    /// Does [`Self::register_node`] and [`Self::advance_generation`] in one commit.
    pub async fn register_generation(
        &self,
        registration: NodeRegistration,
    ) -> Result<Generation, StoreError> {
        self.commit_generation(registration.id, Some(Change::RegisterNode(registration)))
            .await
    }

    async fn commit_generation(
        &self,
        node: NodeId,
        registration: Option<Change>,
    ) -> Result<Generation, StoreError> {
        let changes = registration
            .into_iter()
            .chain([Change::AdvanceGeneration(node)]);
        let batch = self.commit_unconditionally(changes.collect()).await?;
        let mut specs = batch.iter().flat_map(|batch| &batch.nodes);
        let spec = specs.find(|spec| spec.id == node);
        Ok(spec.expect("the batch changes the node").generation)
    }

    /// Sets the state of all of `nodes` or none.
    pub async fn set_node_states(
        &self,
        nodes: &[NodeId],
        state: NodeState,
    ) -> Result<(), StoreError> {
        let changes: Vec<_> = nodes
            .iter()
            .map(|&node| Change::SetNodeState { node, state })
            .collect();
        self.commit_unconditionally(changes).await.map(drop)
    }

    /// Places and creates all of `requests` or none, and returns their specs in the same order.
    pub async fn create_timelines(
        &self,
        requests: &[TimelineRequest],
    ) -> Result<Vec<TimelineSpec>, StoreError> {
        self.create_timelines_with(requests, Vec::new()).await
    }

    /// Like [`Self::create_timelines`], and applies `changes` after them in the same commit.
    pub async fn create_timelines_with(
        &self,
        requests: &[TimelineRequest],
        changes: Vec<Change>,
    ) -> Result<Vec<TimelineSpec>, StoreError> {
        let proposal = Proposal {
            creations: requests.to_vec(),
            changes,
            ..Proposal::default()
        };
        let batch = self.commit_in_group(&self.creations, &proposal).await?;
        Ok(proposal.find_created_timelines(&batch.unwrap_or_default()))
    }

    /// Deletes all of `timelines` or none. The nodes then free their disk space and objects.
    pub async fn delete_timelines(&self, timelines: &[TimelineId]) -> Result<(), StoreError> {
        let changes = timelines.iter().copied().map(Change::DeleteTimeline);
        let proposal = Proposal {
            changes: changes.collect(),
            ..Proposal::default()
        };
        self.commit_in_group(&self.deletions, &proposal)
            .await
            .map(drop)
    }

    /// Gives each shard to the page server beside it, whoever owns it now.
    pub async fn assign_shards(&self, assignments: &[(ShardId, NodeId)]) -> Result<(), StoreError> {
        let changes: Vec<_> = assignments
            .iter()
            .map(|&(shard, owner)| Change::AssignShard { shard, owner })
            .collect();
        self.commit_unconditionally(changes).await.map(drop)
    }
}
