//! Expires log, sets retention policies and finds the LSN for a time, through a gateway.

use std::time::SystemTime;

use walbroker_catalog::{RetentionPolicy, RetentionScope};
use walbroker_core::{CatalogVersion, Lsn, TimelineId};
use walbroker_proto::gateway::Failure;
use walbroker_proto::retention::parse_scope;
use walbroker_proto::v1::{self, ExpireLogRequest, FindLsnRequest, SetRetentionPolicyRequest};

use super::GatewayClient;
use crate::retention::to_unix_millis;
use crate::{ClientError, ExpiryResult, PolicyPreview, TimeLsn};

impl GatewayClient {
    /// See [`crate::Client::expire_log`]. It needs an administrator.
    pub async fn expire_log(
        &self,
        timeline: TimelineId,
        before_lsn: Lsn,
    ) -> Result<ExpiryResult, ClientError> {
        self.run_expiry(timeline, before_lsn, false).await
    }

    /// See [`crate::Client::preview_expiry`]. It needs an administrator.
    pub async fn preview_expiry(
        &self,
        timeline: TimelineId,
        before_lsn: Lsn,
    ) -> Result<ExpiryResult, ClientError> {
        self.run_expiry(timeline, before_lsn, true).await
    }

    /// See [`crate::Client::get_retention_policy`]. A tenant may ask for its own timelines.
    pub async fn get_retention_policy(
        &self,
        scope: RetentionScope,
    ) -> Result<Option<(RetentionScope, RetentionPolicy)>, ClientError> {
        let call = self
            .connections
            .repeat_call(None, self.timeout, |mut stub| async move {
                stub.get_retention_policy(v1::RetentionScope::from(scope))
                    .await
            });
        let (_, response) = call.await.map_err(ClientError::Gateway)?;
        Ok(parse_scope(response.source)
            .ok()
            .zip(response.policy.map(Into::into)))
    }

    /// See [`crate::Client::set_retention_policy`]. It needs an administrator.
    pub async fn set_retention_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<(), ClientError> {
        // The first call changes nothing, and learns the version that all later copies name.
        let result = match self
            .send_policy(scope, policy, Some(CatalogVersion(0)))
            .await
        {
            Err(ClientError::Gateway(Failure {
                version: version @ Some(_),
                ..
            })) => self.send_policy(scope, policy, version).await,
            result => result,
        };
        result.map(drop)
    }

    /// See [`crate::Client::preview_retention_policy`]. It needs an administrator.
    pub async fn preview_retention_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
    ) -> Result<PolicyPreview, ClientError> {
        self.send_policy(scope, policy, None).await
    }

    /// See [`crate::Client::find_lsn`].
    pub async fn find_lsn(
        &self,
        timeline: TimelineId,
        time: SystemTime,
    ) -> Result<TimeLsn, ClientError> {
        let call = self
            .connections
            .repeat_call(Some(timeline), self.timeout, |mut stub| {
                let request = FindLsnRequest {
                    timeline: timeline.to_string(),
                    unix_millis: to_unix_millis(time),
                };
                async move { stub.find_lsn(request).await }
            });
        let result = call.await;
        let (_, response) =
            result.map_err(|failure| ClientError::from_failure(timeline, failure))?;
        Ok(TimeLsn {
            lsn: Lsn(response.lsn),
            is_exact: response.is_exact,
        })
    }

    /// Without `base_version`, it is a dry run.
    async fn send_policy(
        &self,
        scope: RetentionScope,
        policy: Option<RetentionPolicy>,
        base_version: Option<CatalogVersion>,
    ) -> Result<PolicyPreview, ClientError> {
        let call = self
            .connections
            .repeat_call(None, self.timeout, |mut stub| {
                let request = SetRetentionPolicyRequest {
                    scope: Some(scope.into()),
                    policy: policy.map(Into::into),
                    is_dry_run: base_version.is_none(),
                    base_version: base_version.map(|version| version.0),
                };
                async move { stub.set_retention_policy(request).await }
            });
        let (_, response) = call.await.map_err(ClientError::Gateway)?;
        Ok(PolicyPreview {
            timeline_count: response.timeline_count,
            byte_count: response.byte_count,
            unchecked_timeline_count: response.unchecked_timeline_count,
        })
    }

    async fn run_expiry(
        &self,
        timeline: TimelineId,
        before_lsn: Lsn,
        is_dry_run: bool,
    ) -> Result<ExpiryResult, ClientError> {
        let call = self
            .connections
            .repeat_call(Some(timeline), self.timeout, |mut stub| {
                let request = ExpireLogRequest {
                    timeline: timeline.to_string(),
                    before_lsn: before_lsn.0,
                    is_dry_run,
                };
                async move { stub.expire_log(request).await }
            });
        let result = call.await;
        let (_, response) =
            result.map_err(|failure| ClientError::from_failure(timeline, failure))?;
        Ok(ExpiryResult {
            previous_lsn: Lsn(response.previous_lsn),
            archive_start_lsn: Lsn(response.archive_start_lsn),
            limit: response.limit,
        })
    }
}
