//! What a merge holds and includes while it waits.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::*;

const BUDGET_BYTES: usize = 32 << 20;

#[derive(Clone)]
struct GatedContext {
    pages: CachedPages,
    turns: Arc<Semaphore>,
    lookup_count: Arc<AtomicUsize>,
}

impl WriteContext for GatedContext {
    fn report_retry(&self, error: &StoreError) {
        self.pages.report_retry(error)
    }

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        self.pages.verify_object(object)
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.pages.get_catalog()
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        self.lookup_count.fetch_add(1, Relaxed);
        None
    }

    fn wait_for_merge_turn(&self, _: usize, _: Instant) -> BoxFuture<'_, MergePermit> {
        Box::pin(async { Box::new(self.turns.clone().acquire_owned().await) as MergePermit })
    }
}

/// Returns a writer with three runs of the same pages, whose merge is due.
async fn create_writer(fixture: &Fixture, budget: &TransferBudget) -> (ShardWriter, GatedContext) {
    let context = GatedContext {
        pages: CachedPages::default(),
        turns: Arc::new(Semaphore::new(0)),
        lookup_count: Arc::default(),
    };
    let (store, view) = (fixture.store.clone(), ShardView::new(SHARD));
    let claim = ShardWriter::claim_shard(store, view, CLAIMANT, budget, Box::new(context.clone()));
    let (writer, _) = claim.await.unwrap();
    for value in 1..=3 {
        let checkpoint = create_checkpoint(0..1, 0..3, value);
        writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    }
    (writer, context)
}

#[tokio::test]
async fn merge_includes_the_runs_that_arrive_before_its_turn() {
    let fixture = Fixture::new();
    let (writer, context) = create_writer(&fixture, &TransferBudget::new(BUDGET_BYTES)).await;
    let mut merge = std::pin::pin!(writer.compact_runs(false));
    assert!(futures::poll!(&mut merge).is_pending());
    let checkpoint = create_checkpoint(0..1, 0..1, 4);
    writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    context.turns.add_permits(1);
    let view = merge.await.unwrap().unwrap().view;
    assert_eq!(view.get_run_count(), 1);
    for (page_number, expected) in [(0, 4), (2, 3)] {
        assert!(fixture.read_page(&view, 0, page_number).await.unwrap() == [expected; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn merge_takes_no_cached_page_while_it_waits_for_memory() {
    let (fixture, budget) = (Fixture::new(), TransferBudget::new(BUDGET_BYTES));
    let (writer, context) = create_writer(&fixture, &budget).await;
    context.turns.add_permits(1);
    let reservation = budget.reserve_bytes(BUDGET_BYTES).await;
    let mut merge = std::pin::pin!(writer.compact_runs(false));
    assert!(futures::poll!(&mut merge).is_pending());
    assert_eq!(context.lookup_count.load(Relaxed), 0);
    drop(reservation);
    merge.await.unwrap().unwrap();
    assert_eq!(context.lookup_count.load(Relaxed), 3);
}
