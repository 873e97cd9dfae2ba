//! The calls that expire log, set retention policies and find the LSN for a time.

use std::time::{Duration, SystemTime};

use walbroker_catalog::{RetentionScope, TimelineSpec};
use walbroker_core::{CatalogVersion, Lsn};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::retention::parse_scope;
use walbroker_proto::v1::{
    self, ExpireLogRequest, ExpireLogResponse, FindLsnRequest, FindLsnResponse,
    GetRetentionPolicyResponse, SetRetentionPolicyRequest, SetRetentionPolicyResponse,
};

use crate::access::{Access, Caller};
use crate::failures::convert_error;
use crate::service::Service;

impl Service {
    pub(crate) fn get_archive_start_lsn(&self, spec: &TimelineSpec) -> Lsn {
        let catalog = self.client.get_catalog_client().get_catalog();
        catalog.get_archive_start_lsn(spec)
    }

    pub(crate) async fn run_expiry(
        &self,
        caller: &Caller,
        request: ExpireLogRequest,
    ) -> Result<ExpireLogResponse, Failure> {
        let spec = self.find_timeline(caller, &request.timeline).await?;
        let before_lsn = Lsn(request.before_lsn);
        let result = if request.is_dry_run {
            self.client.preview_expiry(spec.id, before_lsn).await
        } else {
            self.client.expire_log(spec.id, before_lsn).await
        };
        let result = result.map_err(convert_error)?;
        Ok(ExpireLogResponse {
            previous_lsn: result.previous_lsn.0,
            archive_start_lsn: result.archive_start_lsn.0,
            limit: result.limit,
        })
    }

    pub(crate) async fn change_policy(
        &self,
        caller: &Caller,
        request: SetRetentionPolicyRequest,
    ) -> Result<SetRetentionPolicyResponse, Failure> {
        let scope = self.find_scope(caller, request.scope).await?;
        let policy = request.policy.map(Into::into);
        if !request.is_dry_run {
            let base_version = request.base_version.map(CatalogVersion).ok_or_else(|| {
                let message = "base_version is required, so that a delayed call cannot replace a later \
                    policy: send 0, and then the walbroker-version of that failure";
                Failure::new(Reason::InvalidArgument, message)
            })?;
            let change = self
                .client
                .set_policy_from_version(scope, policy, Some(base_version));
            return change
                .await
                .map(|()| Default::default())
                .map_err(convert_error);
        }
        let preview = self.client.preview_retention_policy(scope, policy);
        let preview = preview.await.map_err(convert_error)?;
        Ok(SetRetentionPolicyResponse {
            timeline_count: preview.timeline_count,
            byte_count: preview.byte_count,
            unchecked_timeline_count: preview.unchecked_timeline_count,
        })
    }

    pub(crate) async fn describe_policy(
        &self,
        caller: &Caller,
        scope: v1::RetentionScope,
    ) -> Result<GetRetentionPolicyResponse, Failure> {
        let scope = self.find_scope(caller, Some(scope)).await?;
        self.lookup_rates.admit_call(caller)?;
        let policy = self.client.get_retention_policy(scope).await;
        let (source, policy) = policy.map_err(convert_error)?.unzip();
        Ok(GetRetentionPolicyResponse {
            policy: policy.map(Into::into),
            source: source.map(Into::into),
        })
    }

    pub(crate) async fn look_up_time(
        &self,
        caller: &Caller,
        request: FindLsnRequest,
    ) -> Result<FindLsnResponse, Failure> {
        let spec = self.find_timeline(caller, &request.timeline).await?;
        self.lookup_rates.admit_call(caller)?;
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(request.unix_millis);
        let answer = self.client.find_lsn(spec.id, time).await;
        let answer = answer.map_err(convert_error)?;
        Ok(FindLsnResponse {
            lsn: answer.lsn.0,
            is_exact: answer.is_exact,
        })
    }

    /// Only an administrator may name more than one timeline.
    async fn find_scope(
        &self,
        caller: &Caller,
        scope: Option<v1::RetentionScope>,
    ) -> Result<RetentionScope, Failure> {
        let scope =
            parse_scope(scope).map_err(|cause| Failure::new(Reason::InvalidArgument, cause))?;
        match scope {
            RetentionScope::Timeline(timeline) => {
                self.find_timeline(caller, &timeline.to_string()).await?;
            }
            _ => Access::Expire.authorize_identity(caller.identity)?,
        }
        Ok(scope)
    }
}
