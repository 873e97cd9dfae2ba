//! Extends a shard's manifest chain from the test process, as another fleet's page server would.

use std::sync::Arc;

use futures::future::BoxFuture;
use walbroker_catalog::Catalog;
use walbroker_core::{Generation, ShardId};
use walbroker_page_core::{Checkpoint, CheckpointView, TimelineCheckpoint};
use walbroker_remote_store::checkpoints::{
    CheckpointError, Claimant, PageContent, PageKey, ShardView, ShardWriter, TransferBudget,
    WriteContext,
};
use walbroker_remote_store::{ObjectReference, RemoteStore, StoreError};

use super::fixture::{FIRST_SERVER_ID, Fixture};
use crate::support::wait_until;

struct UncheckedContext;

impl WriteContext for UncheckedContext {
    fn report_retry(&self, _: &StoreError) {}

    fn get_catalog(&self) -> Arc<Catalog> {
        Arc::default()
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        None
    }

    fn verify_object(&self, _: &ObjectReference) -> BoxFuture<'_, Result<(), StoreError>> {
        Box::pin(async { Ok(()) })
    }
}

pub(super) async fn claim_after(
    fixture: &Fixture,
    view: ShardView,
) -> Result<ShardWriter, CheckpointError> {
    let store = RemoteStore::open(&fixture.cluster.get_store_settings()).unwrap();
    let claimant = Claimant {
        node: FIRST_SERVER_ID,
        generation: Generation::default(),
        catalog_version: view.get_catalog_version(),
    };
    let (budget, context) = (TransferBudget::new(1 << 20), Box::new(UncheckedContext));
    let claim = ShardWriter::claim_shard(store, view, claimant, &budget, context);
    Ok(claim.await?.0)
}

/// A request of a killed owner may still take effect, so it retries.
pub(super) async fn claim_shard(fixture: &Fixture, shard: ShardId) -> ShardWriter {
    let store = RemoteStore::open(&fixture.cluster.get_store_settings()).unwrap();
    let mut writer = None;
    wait_until("the shard is claimed", async || {
        if let Ok(view) = store.load_view(&ShardView::new(shard), 0).await {
            writer = claim_after(fixture, view).await.ok();
        }
        writer.is_some()
    })
    .await;
    writer.unwrap()
}

/// Commits an update of page 0 of the first timeline that its log lacks.
pub(super) async fn write_update(fixture: &Fixture, writer: &ShardWriter) -> ShardView {
    let view = writer.subscribe_to_commits().borrow().clone();
    let (id, mut timeline) = (fixture.timelines[0].spec.id, TimelineCheckpoint::default());
    let previous_lsn = view.find_position(id).map(|position| position.lsn);
    let lsn = previous_lsn.unwrap_or_default() + 100;
    (timeline.position.timeline, timeline.position.lsn) = (id, lsn);
    timeline.pages.push_patch(0, 0, b"diverged", lsn);
    let checkpoint = Checkpoint {
        timelines: vec![timeline],
        ..Checkpoint::default()
    };
    let commit = writer.write_checkpoint(&checkpoint, view.get_catalog_version());
    commit.await.unwrap()
}
