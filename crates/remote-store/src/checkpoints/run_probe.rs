//! Tests whether the store accepts runs from this process.

use object_store::PutOptions;
use walbroker_core::{NodeId, ShardId};

use super::part::PART_BYTES;
use super::run::RunId;
use super::run_writer::TransferBudget;
use super::transfer_window::Transfer;
use crate::{RemoteStore, StoreError};

impl TransferBudget {
    /// Writes an object with the size of a full part among the runs of `shard`, because a store can fail
    /// requests by size or by prefix. It waits for the window, or on a slow link it would make the parts
    /// time out whose failure it tests.
    pub async fn probe_runs(
        &self,
        store: &RemoteStore,
        shard: ShardId,
        node: NodeId,
    ) -> Result<(), StoreError> {
        store.validate_store().await?;
        // Claims start at 1, so no manifest names it, and the shard's owner deletes it if it remains.
        let id = RunId {
            claim: 0,
            sequence: node.0.into(),
            layer: None,
        };
        let (store, key) = (store.clone(), id.format_part_key(shard, 0));
        let put = async {
            (store.send_put(&key, vec![0; PART_BYTES].into(), PutOptions::default())).await
        };
        let transfer = Transfer::new(PART_BYTES);
        (self.window.run_transfer(&store, &transfer, Box::pin(put))).await?;
        tokio::spawn(async move { store.send_delete(&key).await });
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::StoreSettings;

    #[tokio::test]
    async fn probe_waits_while_a_part_fills_the_window() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        let (budget, transfer) = (TransferBudget::new(PART_BYTES), Transfer::new(PART_BYTES));
        let probe_runs = || budget.probe_runs(&store, ShardId(0), NodeId(1));
        probe_runs().await.unwrap();
        let part = async {
            let result = tokio::time::timeout(Duration::from_secs(2), probe_runs()).await;
            assert!(result.is_err(), "the probe has shared the link");
            Ok(())
        };
        (budget.window.run_transfer(&store, &transfer, part).await).unwrap();
    }
}
