//! The `CreateBranch` call.

use std::time::{Duration, SystemTime};

use walbroker_catalog::{CatalogError, ConsumerSpec};
use walbroker_client::{BranchRequest, ClientError, ForkPoint};
use walbroker_core::{Lsn, NodeId};
use walbroker_proto::Identity;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::create_branch_request::{Consumer, Fork};
use walbroker_proto::v1::{CreateBranchRequest, CreateBranchResponse};

use crate::access::{Caller, parse_timeline};
use crate::failures::convert_error;
use crate::service::Service;

impl Service {
    pub(crate) async fn create_or_find_branch(
        &self,
        caller: &Caller,
        message: CreateBranchRequest,
    ) -> Result<CreateBranchResponse, Failure> {
        let request = parse_request(caller, &message)?;
        // The lookup pins the parent. A repeated call may find it deleted, and the branch present.
        if let Err(failure) = self.find_timeline(caller, &message.parent).await
            && failure.reason != Reason::UnknownTimeline
        {
            return Err(failure);
        }
        let result = self.client.create_branch(request).await;
        let branch = result.map_err(convert_branch_error)?;
        Ok(CreateBranchResponse {
            timeline: request.timeline.to_string(),
            fork_lsn: branch.fork_lsn.0,
            is_exact: branch.is_exact,
        })
    }
}

fn parse_request(caller: &Caller, message: &CreateBranchRequest) -> Result<BranchRequest, Failure> {
    let consumer = match message.consumer {
        None | Some(Consumer::HasPageServer(false)) => Some(ConsumerSpec::NONE),
        Some(Consumer::HasPageServer(true)) => None,
        // A provisioner may read no log, and could otherwise give any tenant's to a consumer.
        Some(Consumer::ExternalConsumer(_)) if caller.identity == Identity::Provisioner => {
            let cause = "only an administrator may set the external_consumer of a branch";
            return Err(Failure::new(Reason::PermissionDenied, cause));
        }
        Some(Consumer::ExternalConsumer(id)) => Some(ConsumerSpec::External(NodeId(id))),
    };
    Ok(BranchRequest {
        timeline: parse_timeline(&message.timeline)?,
        parent: parse_timeline(&message.parent)?,
        point: match message.fork {
            None => ForkPoint::End,
            Some(Fork::Lsn(lsn)) => ForkPoint::Lsn(Lsn(lsn)),
            Some(Fork::UnixMillis(millis)) => {
                ForkPoint::Time(SystemTime::UNIX_EPOCH + Duration::from_millis(millis))
            }
        },
        consumer,
    })
}

fn convert_branch_error(error: ClientError) -> Failure {
    match error {
        ClientError::Catalog(CatalogError::DuplicateTimeline(timeline)) => Failure::new(
            Reason::TimelineExists,
            format_args!("timeline {timeline} already exists, with other parameters"),
        ),
        ClientError::Catalog(error @ CatalogError::ForkBeforeStart { start_lsn, .. }) => {
            Failure::new(Reason::BeforeStart, error).with_lsn(start_lsn)
        }
        ClientError::Catalog(error @ CatalogError::PostgresBranch(_)) => {
            Failure::new(Reason::PostgresTimeline, error)
        }
        error => convert_error(error),
    }
}
