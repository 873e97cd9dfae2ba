mod lost_objects;
mod manifest_retention;
mod merge_waits;
mod page_lists;
mod positions;

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;
use walbroker_catalog::Catalog;
use walbroker_catalog::testing::build_catalog;
use walbroker_core::{CatalogVersion, Generation, Lsn, NodeId, ShardId};
use walbroker_page_core::{
    Checkpoint, PAGE_SIZE, PageChanges, PageDelta, ReplayPosition, TimelineCheckpoint, apply_delta,
};
use xxhash_rust::xxh3::xxh3_64;

use super::block::{BLOCK_ENVELOPE, Block};
use super::manifest::{MANIFEST_ENVELOPE, Manifest, format_manifest_key};
use super::part::PartBuilder;
use super::run::{COMPLETE_INDEX_ENVELOPE, PageLists, RunId, RunReference, decode_run};
use super::run_writer::build_index;
use super::*;
use crate::{ObjectReference, RemoteStore, StoreError, StoreSettings};

const SHARD: ShardId = ShardId(3);
const VERSION: CatalogVersion = CatalogVersion(1);
const CLAIMANT: Claimant = Claimant {
    node: NodeId(1),
    generation: Generation(1),
    catalog_version: VERSION,
};

#[derive(Clone)]
struct CachedPages(Arc<Mutex<HashMap<PageKey, PageContent>>>, Arc<Catalog>);

impl Default for CachedPages {
    fn default() -> Self {
        Self(Arc::default(), Arc::new(build_catalog(3, 3, 1, 0)))
    }
}

impl WriteContext for CachedPages {
    fn report_retry(&self, error: &StoreError) {
        panic!("{error}")
    }

    fn verify_object<'a>(
        &'a self,
        _: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        Box::pin(async { Ok(()) })
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        self.1.clone()
    }

    fn find_cached_page(&self, page: PageKey) -> Option<PageContent> {
        self.0.lock().get(&page).cloned()
    }
}

struct Fixture {
    cached_pages: CachedPages,
    directory: TempDir,
    store: RemoteStore,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        Self {
            cached_pages: CachedPages::default(),
            directory,
            store,
        }
    }

    async fn find_latest(&self) -> ShardView {
        (self.store.load_view(&ShardView::new(SHARD), 0).await).unwrap()
    }

    async fn claim_after(
        &self,
        latest: ShardView,
    ) -> Result<(ShardWriter, ShardView), CheckpointError> {
        let (budget, context) = (
            TransferBudget::new(32 << 20),
            Box::new(self.cached_pages.clone()),
        );
        ShardWriter::claim_shard(self.store.clone(), latest, CLAIMANT, &budget, context).await
    }

    async fn claim_shard(&self) -> (ShardWriter, ShardView) {
        self.claim_after(self.find_latest().await).await.unwrap()
    }

    async fn read_page(
        &self,
        view: &ShardView,
        timeline: u128,
        page_number: u32,
    ) -> Result<[u8; PAGE_SIZE], StoreError> {
        let mut batch = PageBatch::new(view.clone());
        batch.add_page(create_key(timeline, page_number), PageContent::default());
        batch.fetch_blocks(&self.store).await?;
        let mut page = [0; PAGE_SIZE];
        for delta in batch.iter_pages().flat_map(|(_, _, deltas)| deltas) {
            apply_delta(delta, &mut page);
        }
        Ok(page)
    }

    async fn list_run_sizes(&self) -> Vec<u64> {
        let objects = self
            .store
            .list_objects(&RunId::format_prefix(SHARD))
            .await
            .unwrap();
        objects.iter().map(|object| object.byte_count).collect()
    }
}

fn create_key(timeline: u128, page_number: u32) -> PageKey {
    PageKey {
        timeline: timeline.into(),
        page_number,
    }
}

fn create_content(lsn: u64, page: &[u8]) -> PageContent {
    let mut delta = PageDelta::default();
    delta.push_patch(0, page);
    PageContent::new(Lsn(lsn), delta.as_bytes(), delta.as_bytes().len())
}

/// Fills `pages` of each of `timelines` with `value`, which is also their LSN.
fn create_checkpoint(timelines: Range<u128>, pages: Range<u32>, value: u8) -> Checkpoint {
    let mut changes = PageChanges::default();
    for page_number in pages {
        changes.push_patch(page_number, 0, &[value; PAGE_SIZE], Lsn(0));
    }
    let timelines = timelines.map(|timeline| TimelineCheckpoint {
        position: ReplayPosition {
            timeline: timeline.into(),
            lsn: Lsn(value.into()),
            ..ReplayPosition::default()
        },
        pages: changes.clone(),
    });
    Checkpoint {
        timelines: timelines.collect(),
        ..Checkpoint::default()
    }
}

#[tokio::test]
async fn pages_match_a_model_through_concurrent_compactions_and_claims() {
    let fixture = Fixture::new();
    let mut model = BTreeMap::new();
    let mut numbers = (0u64..).map(|index| xxh3_64(&index.to_le_bytes()) as usize);
    let mut draw_number = |limit| numbers.next().unwrap() % limit;
    let (mut writer, _) = fixture.claim_shard().await;
    for round in 1..=60 {
        let mut checkpoint = create_checkpoint(0..3, 0..0, round);
        for _ in 0..1 << draw_number(8) {
            let (timeline, page_number, offset) =
                (draw_number(3), draw_number(8) as u32, draw_number(7000));
            let data = vec![draw_number(256) as u8; draw_number(1192)];
            model
                .entry((timeline as u128, page_number))
                .or_insert([0; PAGE_SIZE])[offset..][..data.len()]
                .copy_from_slice(&data);
            checkpoint.timelines[timeline].pages.push_patch(
                page_number,
                offset as u16,
                &data,
                Lsn(0),
            );
        }
        // Cached pages are absent, outdated, current or ahead of the last commit.
        for (&(timeline, page_number), page) in &model {
            let (key, mut cache) = (
                create_key(timeline, page_number),
                fixture.cached_pages.0.lock(),
            );
            match draw_number(4) {
                0 => _ = cache.remove(&key),
                1 => _ = cache.insert(key, create_content(round.into(), page)),
                _ => {}
            }
        }
        tokio::try_join!(
            writer.compact_runs(false),
            writer.compact_runs(false),
            writer.write_checkpoint(&checkpoint, VERSION),
            writer.delete_unused_objects()
        )
        .unwrap();
        if round % 6 == 0 {
            let view;
            (writer, view) = fixture.claim_shard().await;
            for (&(timeline, page_number), expected) in &model {
                assert!(
                    fixture
                        .read_page(&view, timeline, page_number)
                        .await
                        .unwrap()
                        == *expected
                );
            }
        }
    }
    writer.compact_runs(false).await.unwrap();
    writer.delete_unused_objects().await.unwrap();
    let stored_bytes: u64 = fixture.list_run_sizes().await.iter().sum();
    assert!(stored_bytes as f64 <= 2.1 * (model.len() * PAGE_SIZE) as f64);
}

#[tokio::test]
async fn fenced_owner_commits_nothing_and_deletes_nothing_that_its_successor_needs() {
    let fixture = Fixture::new();
    let (predecessor, _) = fixture.claim_shard().await;
    let stale_view = predecessor
        .write_checkpoint(&create_checkpoint(0..1, 0..2, 1), VERSION)
        .await
        .unwrap();
    let stale_latest = fixture.find_latest().await;
    // Only the first cleanup of a claim notices a successor.
    predecessor.delete_unused_objects().await.unwrap();

    let (successor, _) = fixture.claim_shard().await;
    for _ in 0..3 {
        successor
            .write_checkpoint(&create_checkpoint(0..1, 1..2, 2), VERSION)
            .await
            .unwrap();
    }
    predecessor.delete_unused_objects().await.unwrap();
    let result = predecessor
        .write_checkpoint(&create_checkpoint(0..1, 0..2, 9), VERSION)
        .await;
    assert!(matches!(result, Err(CheckpointError::Fenced)));
    let result = fixture.claim_after(stale_latest).await;
    assert!(matches!(result, Err(CheckpointError::Fenced)));

    let view = successor.compact_runs(false).await.unwrap().unwrap().view;
    successor.delete_unused_objects().await.unwrap();
    assert_eq!(fixture.list_run_sizes().await.len(), 1);
    assert!(fixture.read_page(&view, 0, 0).await.unwrap() == [1; PAGE_SIZE]);
    assert!(fixture.read_page(&view, 0, 1).await.unwrap() == [2; PAGE_SIZE]);
    assert!(matches!(
        fixture.read_page(&stale_view, 0, 0).await,
        Err(StoreError::NotFound { .. })
    ));
}

#[tokio::test]
async fn compaction_of_a_run_with_several_parts_drops_a_deleted_timeline() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    writer
        .write_checkpoint(&create_checkpoint(0..2, 0..1100, 1), VERSION)
        .await
        .unwrap();
    let deletion = Checkpoint {
        deleted_timelines: vec![0.into()],
        ..Checkpoint::default()
    };
    writer.write_checkpoint(&deletion, VERSION).await.unwrap();
    writer.compact_runs(false).await.unwrap().unwrap();
    writer.delete_unused_objects().await.unwrap();
    let sizes = fixture.list_run_sizes().await;
    assert!(sizes.len() == 2 && sizes.iter().sum::<u64>() < 1110 * PAGE_SIZE as u64);
    let (_, view) = fixture.claim_shard().await;
    for page_number in 0..1100 {
        assert!(fixture.read_page(&view, 1, page_number).await.unwrap() == [1; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn read_requests_only_the_versions_after_its_base_and_the_last_image() {
    let fixture = Fixture::new();
    let (writer, mut view) = fixture.claim_shard().await;
    for value in 1..=5 {
        let mut checkpoint = create_checkpoint(0..1, 0..u32::from(value <= 3), value);
        for page_number in [0, 2] {
            checkpoint.timelines[0]
                .pages
                .push_patch(page_number, 0, &[value], Lsn(0));
        }
        view = writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    }
    for (page_number, base_lsn, expected) in [(0, 0, 3), (0, 4, 1), (0, 5, 0), (1, 0, 0), (2, 0, 5)]
    {
        let mut batch = PageBatch::new(view.clone());
        batch.add_page(create_key(0, page_number), create_content(base_lsn, &[]));
        assert_eq!(batch.get_request_count(), expected);
    }
}

#[tokio::test]
async fn compaction_uses_cached_pages_unless_they_are_ahead_of_the_last_commit() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    for value in 1..=3 {
        writer
            .write_checkpoint(&create_checkpoint(0..1, 0..3, value), VERSION)
            .await
            .unwrap();
    }
    for page_number in 0..3 {
        let content = create_content(2 + u64::from(page_number), &[9; PAGE_SIZE]);
        fixture
            .cached_pages
            .0
            .lock()
            .insert(create_key(0, page_number), content);
    }
    let compaction = writer.compact_runs(false).await.unwrap().unwrap();
    writer.delete_inputs(compaction).await.unwrap();
    assert_eq!(fixture.list_run_sizes().await.len(), 1);
    let view = fixture.find_latest().await;
    for (page_number, expected) in [(0, 3), (1, 9), (2, 3)] {
        assert!(fixture.read_page(&view, 0, page_number).await.unwrap() == [expected; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn newer_runs_are_merged_and_cleaned_during_a_long_merge() {
    let fixture = Fixture::new();
    let (budget, context) = (
        TransferBudget::new(1 << 30),
        Box::new(CachedPages::default()),
    );
    let claim = ShardWriter::claim_shard(
        fixture.store.clone(),
        ShardView::new(SHARD),
        CLAIMANT,
        &budget,
        context,
    );
    let (writer, _) = claim.await.unwrap();
    for value in 1..=3 {
        writer
            .write_checkpoint(&create_checkpoint(0..1, 0..1100, value), VERSION)
            .await
            .unwrap();
    }
    let object_count = fixture.list_run_sizes().await.len();
    let mut long_merge = std::pin::pin!(writer.compact_runs(false));
    while fixture.list_run_sizes().await.len() == object_count {
        assert!(futures::poll!(&mut long_merge).is_pending());
    }
    for value in 4..=12 {
        writer
            .write_checkpoint(&create_checkpoint(0..1, 0..1, value), VERSION)
            .await
            .unwrap();
    }
    assert_eq!(
        writer
            .compact_runs(false)
            .await
            .unwrap()
            .unwrap()
            .view
            .get_run_count(),
        4
    );
    writer.delete_unused_objects().await.unwrap();
    let view = long_merge.await.unwrap().unwrap().view;
    assert_eq!(view.get_run_count(), 2);
    for (page_number, expected) in [(0, 12), (1, 3), (1099, 3)] {
        assert!(fixture.read_page(&view, 0, page_number).await.unwrap() == [expected; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn merge_omits_only_the_pages_of_which_a_later_run_has_an_image() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    for value in 1..=3 {
        let checkpoint = create_checkpoint(0..1, 0..2000, value);
        writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    }
    // It yields while it plans its first part, which has fewer than 1,100 pages.
    let mut merge = std::pin::pin!(writer.compact_runs(false));
    assert!(futures::poll!(&mut merge).is_pending());
    let mut checkpoint = create_checkpoint(0..1, 1100..1900, 4);
    (checkpoint.timelines[0].pages).push_patch(1900, 0, &[4], Lsn(0));
    writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();

    let compaction = merge.await.unwrap().unwrap();
    let view = compaction.view.clone();
    writer.delete_inputs(compaction).await.unwrap();
    assert_eq!(view.runs[0].iter_listed_pages().count(), 1200);
    for (page_number, expected) in [
        (1099, [3, 3]),
        (1100, [4, 4]),
        (1900, [4, 3]),
        (1901, [3, 3]),
    ] {
        let page = fixture.read_page(&view, 0, page_number).await.unwrap();
        assert_eq!([page[0], page[PAGE_SIZE - 1]], expected);
    }
}

#[tokio::test]
async fn runs_without_page_lists_are_read_and_merged() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    for value in 1..=3 {
        let pages = u32::from(value)..10 + u32::from(value);
        writer
            .write_checkpoint(&create_checkpoint(0..2, pages, value), VERSION)
            .await
            .unwrap();
    }
    let mut view = fixture.find_latest().await;
    for run in &mut view.runs[1..] {
        Arc::get_mut(run).unwrap().page_lists = None;
    }
    let (writer, view) = fixture.claim_after(view).await.unwrap();
    for view in [
        view,
        writer.compact_runs(false).await.unwrap().unwrap().view,
    ] {
        for (page_number, expected) in [(0, 0), (1, 1), (2, 2), (12, 3), (13, 0)] {
            assert!(
                fixture.read_page(&view, 1, page_number).await.unwrap() == [expected; PAGE_SIZE]
            );
        }
    }
}

#[tokio::test]
async fn finds_the_end_of_a_chain_of_any_length() {
    let fixture = Fixture::new();
    fixture.claim_shard().await;
    let get_path = |number| {
        fixture
            .directory
            .path()
            .join(format_manifest_key(SHARD, number))
    };
    for number in 2..=5000 {
        std::fs::hard_link(get_path(1), get_path(number)).unwrap();
        if number < 80 || number % 512 < 3 {
            for hint in [0, 1, number, number + 1, u64::MAX] {
                let view = fixture.store.load_view(&ShardView::new(SHARD), hint).await;
                assert_eq!(view.unwrap().manifest_number, number);
            }
        }
    }
}

#[tokio::test]
async fn missing_manifests_neither_shorten_the_chain_nor_admit_a_claim() {
    for gap in [1..2, 2..3, 3..12, 1..12] {
        let fixture = Fixture::new();
        let (writer, view) = fixture.claim_shard().await;
        let mut views = vec![ShardView::new(SHARD), view];
        for value in 2..=12 {
            let checkpoint = create_checkpoint(0..1, 0..1, value);
            views.push(writer.write_checkpoint(&checkpoint, VERSION).await.unwrap());
        }
        for number in gap.clone() {
            let key = format_manifest_key(SHARD, number);
            std::fs::remove_file(fixture.directory.path().join(key)).unwrap();
        }
        assert_eq!(fixture.find_latest().await.manifest_number, 12, "{gap:?}");
        let result = fixture.claim_after(views[gap.start as usize - 1].clone());
        assert!(matches!(result.await, Err(CheckpointError::Fenced)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn decoders_reject_damage_and_survive_a_valid_checksum_over_it(
        data in proptest::collection::vec(any::<u8>(), 0..40),
        index: Index,
        mask in 1..=u8::MAX,
    ) {
        let mut delta = PageDelta::default();
        delta.push_patch(5, &data);
        let mut builder = PartBuilder::new(0, Vec::new());
        let page = create_key(0, 1);
        builder.add_page(page, Lsn(1), [delta.as_bytes()].into_iter());
        let (run_index, lists) = build_index(vec![builder.finish_part().0], vec![ReplayPosition::default()]);
        let reference = RunReference { id: RunId::default(), last_part: 0, index_range: 50..90 };
        let manifest = Manifest { nonce: [0; 8], claimant: CLAIMANT, runs: vec![reference.clone()] };
        let is_decodable = |encoded: &[u8]| {
            Block::from_encoded("", &Bytes::copy_from_slice(encoded)).is_ok()
                || COMPLETE_INDEX_ENVELOPE.verify_body("", encoded, 1).is_ok_and(|(_, mut body)| {
                    let run = decode_run(reference.clone(), true, &mut body);
                    run.inspect(|run| _ = PageLists::decode_lists(body, run.timelines.ids.len())).is_ok()
                })
                || MANIFEST_ENVELOPE.decode_value::<Manifest>("", encoded).is_ok()
        };
        for encoded in [
            BLOCK_ENVELOPE.encode_value(&vec![(page, delta.as_bytes())]),
            COMPLETE_INDEX_ENVELOPE.encode_value(&(run_index, PageLists::Version2(lists))),
            MANIFEST_ENVELOPE.encode_value(&manifest),
        ] {
            prop_assert!(is_decodable(&encoded));
            prop_assert!(!is_decodable(&encoded[..index.index(encoded.len())]));
            let mut damaged = encoded.to_vec();
            *index.get_mut(&mut damaged) ^= mask;
            prop_assert!(!is_decodable(&damaged));
            let (content, checksum) = damaged.split_last_chunk_mut().unwrap();
            *checksum = xxh3_64(content).to_le_bytes();
            is_decodable(&damaged);
        }
    }
}
