//! Loads layers, and builds those that the store lacks.

use std::sync::Arc;

use futures::future::{BoxFuture, Shared as SharedFuture};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use walbroker_catalog::Catalog;
use walbroker_page_core::{Layer, LayerSource};
use walbroker_remote_store::checkpoints::{
    LayerWriter, PageContent, PageKey, StoredLayer, WriteContext,
};
use walbroker_remote_store::{ObjectReference, StoreError};

use super::{History, HistoryError, Source};
use crate::shared::Shared;

/// The inputs of one layer that are built at once.
const MAX_CONCURRENT_INPUTS: usize = 2;

/// It outlives the reads that wait for it, so a read that is repeated after a timeout loses no work.
pub(super) type LayerBuild = SharedFuture<BoxFuture<'static, Result<StoredLayer, HistoryError>>>;

impl History {
    /// Returns `None` if `layer` is not stored.
    pub(super) async fn find_layer(
        &self,
        source: &Source,
        layer: Layer,
    ) -> Result<Option<StoredLayer>, HistoryError> {
        let load = async {
            let _permit = self.fetch_queue.wait_for_turn(source.spec.tenant).await;
            let store = self.shared.catalog.get_store();
            match Box::pin(store.load_layer(source.shard, layer)).await {
                Ok(None) => Err(None),
                // A staging clone's layers hold pages that this fleet's log lacks.
                Ok(Some(stored)) => {
                    let object = stored.build_reference(source.shard, layer);
                    let check = Box::pin(self.shared.verifier.require_match(&object)).await;
                    check.map(|()| stored).map_err(|error| Some(error.into()))
                }
                Err(error) => Err(Some(self.handle_store_error(source, error).await)),
            }
        };
        match self.layers.get_or_insert_async(&layer, load).await {
            Ok(stored) => Ok(Some(stored)),
            Err(error) => error.map_or(Ok(None), Err),
        }
    }

    /// Loads the snapshot of the expired log.
    pub(super) async fn load_snapshot(
        &self,
        source: &Source,
        snapshot: Layer,
    ) -> Result<StoredLayer, HistoryError> {
        let stored = self.find_layer(source, snapshot).await?;
        stored.ok_or(HistoryError::LostSnapshot(snapshot))
    }

    /// Discards a damaged layer, so that the next attempt rebuilds it.
    pub(super) async fn handle_store_error(
        &self,
        source: &Source,
        error: StoreError,
    ) -> HistoryError {
        if let StoreError::NotFound { key } | StoreError::Corrupt { key, .. } = &error
            && let store = self.shared.catalog.get_store()
            && let Ok(Some(layer)) = Box::pin(store.discard_damaged_layer(source.shard, key)).await
        {
            tracing::warn!(%error, "a layer of past pages is damaged or has expired");
            self.layers.remove(&layer);
            if layer.is_snapshot() {
                return HistoryError::LostSnapshot(layer);
            }
        }
        error.into()
    }

    /// Starts to load or build `layer`, unless that is under way.
    pub(super) fn start_build(self: &Arc<Self>, source: &Source, layer: Layer) -> LayerBuild {
        let mut builds = self.builds.lock();
        let start_task = || {
            let (history, source) = (self.clone(), source.clone());
            let task = self.runtime.spawn(async move {
                let result = history.build_layer(&source, layer).await;
                history.builds.lock().remove(&layer);
                result
            });
            crate::shared::join_task(task).boxed().shared()
        };
        builds.entry(layer).or_insert_with(start_task).clone()
    }

    /// Returns `layers` in their order.
    pub(super) async fn build_layers(
        self: &Arc<Self>,
        source: &Source,
        layers: Vec<Layer>,
    ) -> Result<Vec<StoredLayer>, HistoryError> {
        let builds = stream::iter(layers).map(|layer| self.start_build(source, layer));
        builds.buffered(MAX_CONCURRENT_INPUTS).try_collect().await
    }

    fn build_layer<'a>(
        self: &'a Arc<Self>,
        source: &'a Source,
        layer: Layer,
    ) -> BoxFuture<'a, Result<StoredLayer, HistoryError>> {
        Box::pin(async move {
            if let Some(stored) = self.find_layer(source, layer).await? {
                return Ok(stored);
            }
            let (writer, tenant) = (self.create_writer(source), source.spec.tenant);
            let result = match source.get_history().plan_layer(layer) {
                None => return Err(HistoryError::LostSnapshot(layer)),
                Some(LayerSource::Log(range)) => {
                    let _permit = self.replay_queue.wait_for_turn(tenant).await;
                    let replay = self.replay_range(source, range, None).await?;
                    writer.write_layer(layer, replay).await
                }
                Some(LayerSource::Layers(layers)) => {
                    let inputs = self.build_layers(source, layers).await?;
                    writer.merge_layers(layer, &inputs).await
                }
            };
            match result {
                Ok(stored) => {
                    self.layers.insert(layer, stored.clone());
                    Ok(stored)
                }
                Err(error) => Err(self.handle_store_error(source, error).await),
            }
        })
    }

    pub(super) fn create_writer(&self, source: &Source) -> LayerWriter {
        LayerWriter::new(
            self.shared.catalog.get_store().clone(),
            source.shard,
            self.transfer_budget.clone(),
            Box::new(LayerContext(self.shared.clone())),
        )
    }
}

/// Unlike a checkpoint's, its failures move no shard.
struct LayerContext(Arc<Shared>);

impl WriteContext for LayerContext {
    fn report_retry(&self, error: &StoreError) {
        tracing::warn!(%error, "a request for a layer of past pages failed and will be retried");
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.0.catalog.get_catalog()
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        None
    }

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        Box::pin(self.0.verifier.wait_for_verification(object))
    }
}
