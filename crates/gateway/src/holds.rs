//! The calls that create, advance and release holds.

use walbroker_catalog::{CatalogError, Hold, TimelineSpec};
use walbroker_client::ClientError;
use walbroker_core::{CatalogVersion, Lsn, TimelineId};
use walbroker_postgres::is_backup_hold;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{self, HoldRequest};

use crate::access::{Access, Caller};
use crate::failures::convert_error;
use crate::reads::check_lsn;
use crate::service::Service;

impl Service {
    pub(crate) async fn create_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<v1::Hold, Failure> {
        let base_version = request.base_version.map(CatalogVersion);
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        let check_unexpired = async || {
            let first_lsn = self.get_archive_start_lsn(&spec);
            // For a deleted branch, `first_lsn` is its fork.
            self.require_timeline(spec.id).await?;
            check_lsn("hold.lsn", hold.lsn, first_lsn, Lsn(u64::MAX))
        };
        check_unexpired().await?;
        let result = self
            .client
            .create_hold_from_version(spec.id, &hold.name, hold.lsn, base_version)
            .await;
        let result = self.convert_hold_result(spec.id, result).await;
        if result.is_err() {
            check_unexpired().await?;
        }
        Ok(result?.into())
    }

    pub(crate) async fn advance_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<v1::Hold, Failure> {
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        let result = self.client.advance_hold(spec.id, &hold, hold.lsn).await;
        Ok(self.convert_hold_result(spec.id, result).await?.into())
    }

    pub(crate) async fn release_named_hold(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<(), Failure> {
        let (spec, hold) = self.admit_hold_change(caller, request).await?;
        if hold.id == 0 {
            let message = "hold.id is 0, but must be the id that CreateHold has returned";
            return Err(Failure::new(Reason::InvalidArgument, message));
        }
        let result = self.client.release_hold(spec.id, &hold).await;
        self.convert_hold_result(spec.id, result).await
    }

    /// The committer's refusal is only text, so the current catalog must name its reason.
    async fn convert_hold_result<T>(
        &self,
        timeline: TimelineId,
        result: Result<T, ClientError>,
    ) -> Result<T, Failure> {
        if result.as_ref().is_err_and(|error| !error.is_transient()) {
            _ = self.client.get_catalog_client().refresh_catalog().await;
            self.require_timeline(timeline).await?;
        }
        result.map_err(convert_hold_error)
    }

    async fn require_timeline(&self, timeline: TimelineId) -> Result<(), Failure> {
        let lookup = self.client.find_timeline(timeline);
        lookup.await.map(drop).map_err(convert_error)
    }

    async fn admit_hold_change(
        &self,
        caller: &Caller,
        request: HoldRequest,
    ) -> Result<(TimelineSpec, Hold), Failure> {
        let spec = self.find_timeline(caller, &request.timeline).await?;
        let hold = Hold::from(request.hold.unwrap_or_default());
        if spec.is_postgres() && is_backup_hold(&hold.name) {
            Access::RecordBackup.authorize_identity(caller.identity)?;
        }
        // A call that only learns the version commits nothing, so it does not count.
        if let Some(version) = request.base_version.map(CatalogVersion) {
            let check = self.client.get_catalog_client().check_base_version(version);
            check.await.map_err(|error| convert_error(error.into()))?;
        }
        self.hold_rates.admit_call(caller)?;
        Ok((spec, hold))
    }
}

fn convert_hold_error(error: ClientError) -> Failure {
    match error {
        ClientError::Catalog(error @ CatalogError::InvalidHoldName(_)) => {
            Failure::new(Reason::InvalidArgument, error)
        }
        error => convert_error(error),
    }
}
