//! Creates, advances and releases holds through a gateway.

use tokio::time::Instant;
use tonic::{Response, Status};
use walbroker_catalog::Hold;
use walbroker_core::{CatalogVersion, Lsn, TimelineId};
use walbroker_proto::gateway::Failure;
use walbroker_proto::v1::HoldRequest;

use super::GatewayClient;
use super::connections::Stub;
use crate::ClientError;
use crate::clock::compute_deadline;

impl GatewayClient {
    /// See [`crate::Client::create_hold`].
    pub async fn create_hold(
        &self,
        timeline: TimelineId,
        name: &str,
        lsn: Lsn,
    ) -> Result<Hold, ClientError> {
        let name = name.to_owned();
        let hold = Hold { name, id: 0, lsn };
        let start_call = |mut stub: Stub, request| async move { stub.create_hold(request).await };
        // Each attempt names a version, so a delayed one cannot revive the hold after its release.
        let (mut base_version, deadline) = (CatalogVersion(0), compute_deadline(self.timeout));
        loop {
            match self
                .change_hold(timeline, hold.clone(), Some(base_version), start_call)
                .await
            {
                Err(ClientError::Gateway(Failure {
                    version: Some(version),
                    ..
                })) if base_version == CatalogVersion(0) || Instant::now() < deadline => {
                    base_version = version
                }
                result => return result.map(Into::into),
            }
        }
    }

    /// See [`crate::Client::advance_hold`].
    pub async fn advance_hold(
        &self,
        timeline: TimelineId,
        hold: &Hold,
        lsn: Lsn,
    ) -> Result<Hold, ClientError> {
        let hold = Hold {
            lsn,
            ..hold.clone()
        };
        let start_call = |mut stub: Stub, request| async move { stub.advance_hold(request).await };
        Ok(self
            .change_hold(timeline, hold, None, start_call)
            .await?
            .into())
    }

    /// See [`crate::Client::release_hold`].
    pub async fn release_hold(&self, timeline: TimelineId, hold: &Hold) -> Result<(), ClientError> {
        let start_call = |mut stub: Stub, request| async move { stub.release_hold(request).await };
        self.change_hold(timeline, hold.clone(), None, start_call)
            .await?;
        Ok(())
    }

    async fn change_hold<T, F: Future<Output = Result<Response<T>, Status>>>(
        &self,
        timeline: TimelineId,
        hold: Hold,
        base_version: Option<CatalogVersion>,
        start_call: impl Fn(Stub, HoldRequest) -> F,
    ) -> Result<T, ClientError> {
        let request = HoldRequest {
            timeline: timeline.to_string(),
            hold: Some(hold.into()),
            base_version: base_version.map(|version| version.0),
        };
        let call = self
            .connections
            .repeat_call(Some(timeline), self.timeout, |stub| {
                start_call(stub, request.clone())
            });
        let result = call.await;
        let (_, response) =
            result.map_err(|failure| ClientError::from_failure(timeline, failure))?;
        Ok(response)
    }
}
