//! Moves a running client to the chain that the recovery of a restored store has written.

use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::Catalog;

use super::follower::CatalogFollower;
use crate::StoreError;

/// Bounds the reads of a client whose store has forked without a recovery.
const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

impl CatalogFollower {
    /// Never completes.
    pub(super) async fn follow_recoveries(&self) {
        loop {
            self.fork_notification.notified().await;
            if self.get_node().or(self.log_node).is_some() {
                continue;
            }
            match self.load_recovered_catalog().await {
                Ok(Some(catalog)) => {
                    self.send_input(|driver| driver.chain.replace_head(Arc::new(catalog)))
                }
                Ok(None) => {}
                Err(error) => tracing::warn!(%error, "cannot reload the catalog"),
            }
            tokio::time::sleep(RELOAD_INTERVAL).await;
        }
    }

    /// Returns the store's catalog if a recovery has given it the content of the head. On any other
    /// fork, the client would take the timelines that it lacks for deleted.
    async fn load_recovered_catalog(&self) -> Result<Option<Catalog>, StoreError> {
        let head = self.get_head();
        let batches = self.store.read_batches_after(head.get_version()).await?;
        let content_version = batches
            .iter()
            .filter_map(|batch| batch.content_version)
            .max();
        if content_version < Some(head.get_content_version()) {
            return Ok(None);
        }
        self.store.load_catalog(head.get_scope()).await.map(Some)
    }
}
