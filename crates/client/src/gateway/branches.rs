//! The gateway's call that creates a branch.

use walbroker_catalog::ConsumerSpec;
use walbroker_core::Lsn;
use walbroker_proto::v1::CreateBranchRequest;
use walbroker_proto::v1::create_branch_request::{Consumer, Fork};

use super::GatewayClient;
use crate::retention::to_unix_millis;
use crate::{BranchRequest, ClientError, CreatedBranch, ForkPoint};

impl GatewayClient {
    /// Like [`crate::Client::create_branch`]. It needs an administrator or a provisioner.
    pub async fn create_branch(
        &self,
        request: BranchRequest,
    ) -> Result<CreatedBranch, ClientError> {
        let message = CreateBranchRequest {
            timeline: request.timeline.to_string(),
            parent: request.parent.to_string(),
            fork: match request.point {
                ForkPoint::End => None,
                ForkPoint::Lsn(lsn) => Some(Fork::Lsn(lsn.0)),
                ForkPoint::Time(time) => Some(Fork::UnixMillis(to_unix_millis(time))),
            },
            consumer: match request.consumer {
                Some(ConsumerSpec::NONE) => None,
                Some(ConsumerSpec::External(node)) => Some(Consumer::ExternalConsumer(node.0)),
                Some(ConsumerSpec::Shard(_)) | None => Some(Consumer::HasPageServer(true)),
            },
        };
        let call = self
            .connections
            .repeat_call(None, self.timeout, |mut stub| {
                let message = message.clone();
                async move { stub.create_branch(message).await }
            });
        let convert_failure = |failure| ClientError::from_failure(request.parent, failure);
        let (_, response) = call.await.map_err(convert_failure)?;
        Ok(CreatedBranch {
            fork_lsn: Lsn(response.fork_lsn),
            is_exact: response.is_exact,
        })
    }
}
