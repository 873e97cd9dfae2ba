use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tempfile::TempDir;
use walbroker_core::page::{
    Checkpoint, PAGE_SIZE, PageChanges, PageDelta, ReplayPosition, TimelineCheckpoint, apply_delta,
};
use walbroker_core::{CatalogVersion, Generation, Lsn, NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use super::block::BLOCK_ENVELOPE;
use super::manifest::{MANIFEST_ENVELOPE, Manifest, format_manifest_key};
use super::run::{INDEX_ENVELOPE, RunBuilder, RunId, RunIndex};
use super::*;
use crate::{RemoteStore, StoreError, StoreSettings};

const SHARD: ShardId = ShardId(3);
const VERSION: CatalogVersion = CatalogVersion(1);
const CLAIMANT: Claimant = Claimant {
    node: NodeId(1),
    generation: Generation(1),
    catalog_version: VERSION,
};

#[derive(Clone, Default)]
struct WrittenBlocks(Arc<Mutex<HashMap<BlockAddress, Block>>>);

impl WriteObserver for WrittenBlocks {
    fn report_retry(&self, error: &StoreError) {
        panic!("{error}")
    }

    fn handle_block(&self, address: BlockAddress, block: Block, _: u64) {
        self.0.lock().insert(address, block);
    }
}

struct Fixture {
    written_blocks: WrittenBlocks,
    directory: TempDir,
    store: RemoteStore,
}

impl Fixture {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(directory.path())).unwrap();
        Self {
            written_blocks: WrittenBlocks::default(),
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
        let observer = Box::new(self.written_blocks.clone());
        ShardWriter::claim_shard(self.store.clone(), latest, CLAIMANT, observer).await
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
        let key = PageKey {
            timeline: timeline.into(),
            page_number,
        };
        let mut page = [0; PAGE_SIZE];
        for address in view.find_blocks(key) {
            apply_delta(
                self.store
                    .read_block(&address)
                    .await?
                    .find_delta(key)
                    .unwrap_or_default(),
                &mut page,
            );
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

/// Fills `pages` of each of `timelines` with `value`.
fn create_checkpoint(timelines: Range<u128>, pages: Range<u32>, value: u8) -> Checkpoint {
    let mut changes = PageChanges::default();
    for page_number in pages {
        changes.push_patch(page_number, 0, &[value; PAGE_SIZE], Lsn(0));
    }
    let timelines = timelines.map(|timeline| TimelineCheckpoint {
        position: ReplayPosition {
            timeline: timeline.into(),
            ..ReplayPosition::default()
        },
        pages: changes.clone(),
    });
    Checkpoint {
        timelines: timelines.collect(),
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
        let mut checkpoint = create_checkpoint(0..3, 0..0, 0);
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
        tokio::try_join!(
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

    let view = successor.compact_runs(false).await.unwrap().unwrap();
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
    writer
        .write_checkpoint(&create_checkpoint(1..2, 0..0, 0), VERSION)
        .await
        .unwrap();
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
async fn follower_reads_the_new_blocks_that_the_writer_published_up_to_a_limit() {
    let fixture = Fixture::new();
    let (writer, _) = fixture.claim_shard().await;
    let checkpoint = create_checkpoint(0..2, 0..10, 1);
    let known = writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    fixture.written_blocks.0.lock().clear();
    writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    let view = fixture.store.load_view(&known, 0).await.unwrap();
    let read_blocks = |max_bytes| fixture.store.read_new_blocks(&view, &known, max_bytes);
    let blocks = HashMap::from_iter(read_blocks(u64::MAX).await.unwrap());
    assert!(blocks.len() == 5 && blocks == *fixture.written_blocks.0.lock());
    assert!((view.iter_blocks_outside(&known)).all(|address| blocks.contains_key(&address)));
    assert_eq!(read_blocks(70_000).await.unwrap().len(), 2);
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
        let mut builder = RunBuilder::new(SHARD, RunId::default(), false, [ReplayPosition::default()].iter());
        let page = PageKey { timeline: 0.into(), page_number: 1 };
        let delta = Bytes::copy_from_slice(delta.as_bytes());
        builder.add_page(page, &[&delta]);
        let (run, _) = builder.finish_run();
        let manifest = Manifest { nonce: [0; 8], claimant: CLAIMANT, runs: vec![run.reference] };
        let is_decodable = |encoded: &[u8]| {
            Block::from_encoded("", encoded).is_ok()
                || INDEX_ENVELOPE.decode_value::<RunIndex>("", encoded).is_ok()
                || MANIFEST_ENVELOPE.decode_value::<Manifest>("", encoded).is_ok()
        };
        for encoded in [
            BLOCK_ENVELOPE.encode_value(&vec![(page, delta)]),
            INDEX_ENVELOPE.encode_value(&run.index),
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
