//! Commits the first readable LSNs that a recovery has chosen for timelines with pages.

use walbroker_catalog::Catalog;
use walbroker_core::{Lsn, TimelineId};

use super::chain::apply_batches;
use super::format::encode_batch;
use crate::{RemoteStore, StoreError};

impl RemoteStore {
    /// Appends [`Catalog::plan_start_recovery`] to `catalog`, unless the chain has another batch there.
    /// Returns the catalog after either.
    pub(crate) async fn commit_recovered_starts(
        &self,
        catalog: Catalog,
        starts: &[(TimelineId, Lsn)],
    ) -> Result<Catalog, StoreError> {
        let mut batch = catalog.plan_start_recovery(starts)?;
        batch.id = Some(rand::random::<u128>().into());
        self.append_batch(batch.version, encode_batch(&batch))
            .await?;
        let batches = self.read_batches_after(catalog.get_version()).await?;
        Ok(apply_batches(catalog, batches).await?)
    }
}
