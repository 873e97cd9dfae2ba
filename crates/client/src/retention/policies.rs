//! Sets and previews retention policies, with a certificate that may change the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use tokio::time::timeout;
use tonic::Status;
use walbroker_catalog::{Catalog, Change, NodeState, RetentionPolicy, RetentionScope};
use walbroker_core::progress::NodeRole;
use walbroker_core::{CatalogVersion, NodeId};
use walbroker_proto::v1::{BranchExpiry, PreviewPolicyRequest, PreviewPolicyResponse};

use super::describe_failure;
use crate::{Client, ClientError};

/// A healthy node begins to answer after one read of the catalog.
const START_TIMEOUT: Duration = Duration::from_secs(5);
/// Each part of an answer takes some thousand small reads of the store.
const PART_TIMEOUT: Duration = Duration::from_secs(60);
/// Keeps a request below gRPC's 4 MiB.
const MAX_BRANCH_EXPIRY_COUNT: usize = 65_536;

/// What would expire at once under a policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct PolicyPreview {
    pub timeline_count: u64,
    pub byte_count: u64,
    /// The timelines that are not counted because the store or their page server gave no answer, or
    /// their replica is unverified.
    pub unchecked_timeline_count: u64,
}

impl PolicyPreview {
    fn add_response(mut self, response: &PreviewPolicyResponse) -> Self {
        self.timeline_count += response.timeline_count;
        self.byte_count += response.byte_count;
        self.unchecked_timeline_count += response.unchecked_timeline_count;
        self
    }
}

impl Client {
    /// Returns the policy that decides for `scope`, and where it is set. `None` keeps everything.
    pub async fn get_retention_policy(
        &self,
        scope: RetentionScope,
    ) -> Result<Option<(RetentionScope, RetentionPolicy)>, ClientError> {
        Ok(self
            .look_up_scope(scope)
            .await?
            .find_effective_policy(scope))
    }

    /// Sets the policy of `scope`, or removes it. What it expires cannot be restored. It fails if
    /// another request sets a different policy for `scope` during the call.
    pub async fn set_retention_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<(), ClientError> {
        self.set_policy_from_version(scope, policy, None).await
    }

    /// Like [`Self::set_retention_policy`], for an author that has read `base_version` before the call.
    pub async fn set_policy_from_version(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
        base_version: Option<CatalogVersion>,
    ) -> Result<(), ClientError> {
        let version = self.check_policy(scope, policy).await?.get_version();
        let changes = vec![Change::SetRetentionPolicy { scope, policy }];
        let catalog = self.get_catalog_client();
        Ok((catalog.commit_from_version(changes, base_version.or(Some(version)))).await?)
    }

    /// Returns what would expire in `scope` at once after [`Self::set_retention_policy`], and changes
    /// nothing. It needs a running log node of every timeline.
    pub async fn preview_retention_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<PolicyPreview, ClientError> {
        let catalog = self.check_policy(scope, policy).await?;
        let log_nodes = catalog
            .iter_nodes()
            .filter(|node| node.role == NodeRole::LogNode && node.state != NodeState::Removed);
        let mut nodes = Vec::from_iter(log_nodes.map(|node| node.id));
        let (mut absent_nodes, mut causes) = (Vec::<NodeId>::new(), Vec::new());
        let mut branch_expiries = BTreeMap::<String, u64>::new();
        // Replicas are in three racks, so each timeline has a member outside any two.
        while count_racks(&catalog, &absent_nodes) <= 2 {
            let request = PreviewPolicyRequest {
                scope: Some(scope.into()),
                policy: policy.map(Into::into),
                absent_nodes: absent_nodes.iter().map(|node| node.0).collect(),
                branch_expiries: (branch_expiries.clone().into_iter())
                    .map(|(timeline, lsn)| BranchExpiry { timeline, lsn })
                    .collect(),
            };
            let preview = |&node| self.preview_on_node(&catalog, node, request.clone());
            let (results, mut total) = (join_all(nodes.iter().map(preview)).await, Vec::new());
            for (node, result) in std::mem::take(&mut nodes).into_iter().zip(results) {
                match result {
                    Ok(responses) => {
                        nodes.push(node);
                        total.extend(responses);
                    }
                    Err(status) => {
                        absent_nodes.push(node);
                        causes.push(describe_failure(node, status));
                    }
                }
            }
            let mut preview =
                (total.iter()).fold(PolicyPreview::default(), PolicyPreview::add_response);
            // A branch's expiry releases log of its ancestors, which the next pass counts.
            let mut is_complete = absent_nodes.len() == request.absent_nodes.len();
            for expiry in total
                .into_iter()
                .flat_map(|response| response.branch_expiries)
            {
                match branch_expiries.get(&expiry.timeline) {
                    Some(&lsn) if lsn >= expiry.lsn => {}
                    None if branch_expiries.len() == MAX_BRANCH_EXPIRY_COUNT => {
                        preview.unchecked_timeline_count += 1;
                    }
                    _ => {
                        branch_expiries.insert(expiry.timeline, expiry.lsn);
                        is_complete = false;
                    }
                }
            }
            if is_complete {
                return Ok(preview);
            }
        }
        Err(ClientError::NoAnswer(causes.join("; ")))
    }

    async fn preview_on_node(
        &self,
        catalog: &Catalog,
        node: NodeId,
        request: PreviewPolicyRequest,
    ) -> Result<Vec<PreviewPolicyResponse>, Status> {
        let to_status = |_| Status::unavailable("no answer in time");
        let mut client = self.connect_retention(catalog, node)?;
        let call = timeout(START_TIMEOUT, client.preview_policy(request));
        let (mut parts, mut responses) = (call.await.map_err(to_status)??.into_inner(), Vec::new());
        while let Some(part) = timeout(PART_TIMEOUT, parts.message())
            .await
            .map_err(to_status)??
        {
            responses.push(part);
        }
        Ok(responses)
    }

    /// Returns the current catalog, or the error that a commit of the policy would have.
    async fn check_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<Arc<Catalog>, ClientError> {
        let catalog = self.look_up_scope(scope).await?;
        catalog.plan_batch([Change::SetRetentionPolicy { scope, policy }])?;
        Ok(catalog)
    }

    async fn look_up_scope(&self, scope: RetentionScope) -> Result<Arc<Catalog>, ClientError> {
        if let RetentionScope::Timeline(timeline) = scope {
            self.find_timeline(timeline).await?;
        }
        Ok(self.get_catalog_client().refresh_catalog().await?)
    }
}

fn count_racks(catalog: &Catalog, nodes: &[NodeId]) -> usize {
    let specs = nodes.iter().filter_map(|&node| catalog.get_node(node));
    std::collections::BTreeSet::from_iter(specs.map(|spec| &spec.rack)).len()
}
