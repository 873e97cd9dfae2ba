//! Objects that went to a copy of the store, or that a restored backup lacks.

use std::time::Duration;

use walbroker_catalog::{Change, ConsumerSpec, Expiry, TimelineRequest};
use walbroker_page_core::CheckpointView;

use super::*;
use crate::initialize_cluster;

/// Cross-checks objects in its store, and denies the keys that contain its text.
struct Verifier(RemoteStore, &'static str);

impl WriteContext for Verifier {
    fn report_retry(&self, _: &StoreError) {}

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        Box::pin(async {
            let key = object.key.clone();
            match !key.contains(self.1) && self.0.has_matching_object(object, 0).await? {
                true => Ok(()),
                false => Err(StoreError::Unverified { key }),
            }
        })
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        CachedPages::default().1
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        None
    }
}

impl Fixture {
    async fn with_cluster() -> Self {
        let fixture = Self::new();
        initialize_cluster(&fixture.store).await.unwrap();
        fixture
    }

    async fn claim_with_verifier(
        &self,
        latest: ShardView,
        denied_text: &'static str,
    ) -> Result<ShardWriter, CheckpointError> {
        let (store, budget) = (self.store.clone(), TransferBudget::new(32 << 20));
        let context = Box::new(Verifier(store.clone(), denied_text));
        let claim = ShardWriter::claim_shard(store, latest, CLAIMANT, &budget, context);
        Ok(claim.await?.0)
    }

    async fn load_usable_view(&self) -> ShardView {
        let (empty, catalog) = (ShardView::new(SHARD), &self.cached_pages.1);
        (self.store.load_usable_view(&empty, 0, catalog).await).unwrap()
    }

    async fn claim_usable_view(&self) -> ShardWriter {
        let view = self.load_usable_view().await;
        self.claim_with_verifier(view, "nothing").await.unwrap()
    }

    fn remove_object(&self, key: &str) {
        std::fs::remove_file(self.directory.path().join(key)).unwrap();
    }

    fn remove_first_part_of_last_run(&self, view: &ShardView) {
        self.remove_object(
            &view
                .runs
                .last()
                .unwrap()
                .reference
                .id
                .format_part_key(SHARD, 0),
        );
    }

    /// Lets every requested check of the store pass.
    fn pass_store_checks(&self) {
        let store = self.store.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(10)).await;
                if store.get_suspension().take_check_request() {
                    store.get_suspension().set_cause(None);
                }
            }
        });
    }
}

async fn write_pages(writer: &ShardWriter, page_count: u32, value: u8) -> ShardView {
    let checkpoint = create_checkpoint(0..1, 0..page_count, value);
    writer.write_checkpoint(&checkpoint, VERSION).await.unwrap()
}

#[tokio::test]
async fn checkpoint_with_a_lost_part_does_not_count_and_the_previous_one_is_committed_again() {
    for (page_count, has_successor) in [(1, false), (1100, false), (1100, true)] {
        let fixture = Fixture::with_cluster().await;
        let mut writer = fixture.claim_usable_view().await;
        write_pages(&writer, 1, 1).await;
        writer.verify_last_commit().await.unwrap();
        fixture.remove_first_part_of_last_run(&write_pages(&writer, page_count, 2).await);
        write_pages(&writer, 1, 3).await;
        if has_successor {
            writer = fixture.claim_usable_view().await;
        }
        let result = writer.verify_last_commit().await;
        assert!(matches!(result, Err(CheckpointError::Fenced)));
        let checkpoint = create_checkpoint(0..1, 0..1, 4);
        let result = writer.write_checkpoint(&checkpoint, VERSION).await;
        assert!(matches!(result, Err(CheckpointError::Fenced)));
        let view = fixture.find_latest().await;
        assert_eq!(view.find_position(0.into()).unwrap().lsn, Lsn(1));
        assert!(fixture.read_page(&view, 0, 0).await.unwrap() == [1; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn run_that_only_its_writer_finds_does_not_count() {
    let fixture = Fixture::with_cluster().await;
    let claim = fixture.claim_with_verifier(ShardView::new(SHARD), "/runs/");
    let writer = claim.await.unwrap();
    writer.verify_last_commit().await.unwrap();
    write_pages(&writer, 1, 1).await;
    assert!(matches!(
        writer.verify_last_commit().await,
        Err(CheckpointError::Store(StoreError::Unverified { .. }))
    ));
}

#[tokio::test]
async fn inputs_of_a_lost_merge_are_not_deleted() {
    for is_cleanup in [false, true] {
        let fixture = Fixture::with_cluster().await;
        let writer = fixture.claim_usable_view().await;
        for value in 1..=3 {
            write_pages(&writer, 2, value).await;
        }
        let compaction = writer.compact_runs(false).await.unwrap().unwrap();
        fixture.remove_first_part_of_last_run(&compaction.view);
        let result = match is_cleanup {
            true => writer.delete_unused_objects().await,
            false => writer.delete_inputs(compaction).await,
        };
        assert!(matches!(result, Err(CheckpointError::Fenced)));
        let view = fixture.find_latest().await;
        assert!(fixture.read_page(&view, 0, 1).await.unwrap() == [3; PAGE_SIZE]);
    }
}

#[tokio::test]
async fn shard_with_an_incomplete_manifest_loads_an_older_one_or_none() {
    for (removed_index, expected_lsn) in [(2, Some(Lsn(2))), (1, Some(Lsn(1))), (0, None)] {
        let fixture = Fixture::with_cluster().await;
        let (writer, mut views) = (fixture.claim_usable_view().await, Vec::new());
        for value in 1..=3 {
            views.push(write_pages(&writer, 1, value).await);
        }
        fixture.remove_first_part_of_last_run(&views[removed_index]);
        let result = fixture.store.load_view(&ShardView::new(SHARD), 0).await;
        assert!(matches!(result, Err(StoreError::NotFound { .. })));
        let successor = fixture.claim_usable_view().await;
        let view = successor.verify_last_commit().await.unwrap();
        let lsn = view.find_position(0.into()).map(|position| position.lsn);
        assert_eq!((view.manifest_number, lsn), (5, expected_lsn));
    }
}

#[tokio::test]
async fn claim_waits_for_its_predecessor_and_fails_once_the_store_has_passed_a_check() {
    let fixture = Fixture::with_cluster().await;
    let writer = fixture.claim_usable_view().await;
    write_pages(&writer, 1, 1).await;
    let view = write_pages(&writer, 1, 2).await;
    fixture.remove_object(&format_manifest_key(SHARD, view.manifest_number));
    let mut claim = std::pin::pin!(fixture.claim_with_verifier(view, "nothing"));
    let wait = tokio::time::timeout(Duration::from_secs(2), &mut claim);
    assert!(wait.await.is_err());
    fixture.pass_store_checks();
    assert!(matches!(claim.await, Err(CheckpointError::Diverged { .. })));
    assert_eq!(fixture.find_latest().await.manifest_number, 2);
}

#[tokio::test]
async fn writer_ends_its_claim_if_its_manifest_is_lost_or_differs() {
    for is_replaced in [false, true] {
        let fixture = Fixture::with_cluster().await;
        fixture.pass_store_checks();
        let writer = fixture.claim_usable_view().await;
        let view = write_pages(&writer, 1, 1).await;
        fixture.remove_object(&format_manifest_key(SHARD, view.manifest_number));
        if is_replaced {
            fixture.claim_usable_view().await;
        }
        let checkpoint = create_checkpoint(0..1, 0..1, 2);
        let results = futures::future::join(
            writer.verify_last_commit(),
            writer.write_checkpoint(&checkpoint, VERSION),
        );
        assert!(matches!(
            tokio::time::timeout(Duration::from_secs(60), results).await,
            Ok((
                Err(CheckpointError::Diverged { .. }),
                Err(CheckpointError::Diverged { .. })
            ))
        ));
    }
}

#[tokio::test]
async fn view_reads_no_page_from_a_clone_or_while_suspended() {
    let (fixture, clone) = (Fixture::with_cluster().await, Fixture::with_cluster().await);
    let view = write_pages(&fixture.claim_usable_view().await, 1, 1).await;
    write_pages(&clone.claim_usable_view().await, 1, 2).await;
    assert!(clone.read_page(&view, 0, 0).await.is_err());
    assert!(fixture.read_page(&view, 0, 0).await.is_ok());
    let suspension = fixture.store.get_suspension();
    suspension.set_cause(Some("wrong store".to_owned()));
    assert!(fixture.read_page(&view, 0, 0).await.is_err());
    assert!(fixture.store.poll_view(&view, 0).await.is_err());
}

#[tokio::test]
async fn corrupt_first_block_fails_the_verification_of_runs() {
    let fixture = Fixture::with_cluster().await;
    let view = write_pages(&fixture.claim_usable_view().await, 100, 1).await;
    fixture.store.verify_runs(&view).await.unwrap();
    let key = view.runs[0].reference.id.format_part_key(SHARD, 0);
    let path = fixture.directory.path().join(key);
    let mut content = std::fs::read(&path).unwrap();
    content[view.runs[0].blocks[0].range.end as usize - 1] ^= 1;
    std::fs::write(path, content).unwrap();
    let result = fixture.store.verify_runs(&view).await;
    assert!(matches!(result, Err(StoreError::Corrupt { .. })));
}

/// Calls its first function for each retry, and verifies the keys that its second one accepts.
struct CallbackContext<R, V>(R, V);

impl<R: Fn() + Send + Sync, V: Fn(&str) -> bool + Send + Sync> WriteContext
    for CallbackContext<R, V>
{
    fn report_retry(&self, _: &StoreError) {
        self.0()
    }

    fn verify_object<'a>(
        &'a self,
        object: &'a ObjectReference,
    ) -> BoxFuture<'a, Result<(), StoreError>> {
        let key = object.key.clone();
        Box::pin(async {
            self.1(&key)
                .then_some(())
                .ok_or(StoreError::Unverified { key })
        })
    }

    fn get_catalog(&self) -> Arc<Catalog> {
        CachedPages::default().1
    }

    fn find_cached_page(&self, _: PageKey) -> Option<PageContent> {
        None
    }
}

impl Fixture {
    async fn claim_with_context(
        &self,
        view: ShardView,
        context: impl WriteContext + 'static,
    ) -> ShardWriter {
        let budget = TransferBudget::new(32 << 20);
        let claim = ShardWriter::claim_shard(
            self.store.clone(),
            view,
            CLAIMANT,
            &budget,
            Box::new(context),
        );
        claim.await.unwrap().0
    }
}

#[tokio::test]
async fn cross_check_repeats_a_failed_read_of_a_part() {
    let fixture = Fixture::with_cluster().await;
    let view = write_pages(&fixture.claim_usable_view().await, 1, 1).await;
    let path = fixture
        .directory
        .path()
        .join(&view.list_parts(|_| true)[0].0);
    let saved_path = fixture.directory.path().join("saved");
    std::fs::rename(&path, &saved_path).unwrap();
    // Reads fail with ELOOP until the first retry.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let restore_part = move || std::fs::rename(&saved_path, &path).unwrap();
    let context = CallbackContext(restore_part, |_: &str| true);
    let writer = fixture.claim_with_context(view, context).await;
    writer.verify_last_commit().await.unwrap();
}

#[tokio::test]
async fn cross_check_resumes_after_the_parts_that_have_passed() {
    let fixture = Fixture::with_cluster().await;
    let predecessor = fixture.claim_usable_view().await;
    for value in 1..=3 {
        write_pages(&predecessor, 1, value).await;
    }
    let has_permit = Arc::new(Mutex::new(false));
    let shared_permit = has_permit.clone();
    let is_verified =
        move |key: &str| !key.contains("/runs/") || std::mem::take(&mut *shared_permit.lock());
    let writer = fixture
        .claim_with_context(
            fixture.load_usable_view().await,
            CallbackContext(|| {}, is_verified),
        )
        .await;
    for expected in [false, false, true] {
        *has_permit.lock() = true;
        assert_eq!(writer.verify_last_commit().await.is_ok(), expected);
    }
}

#[tokio::test]
async fn trust_extends_to_checkpoints_of_the_same_claim_but_not_through_another_claim() {
    let (fixture, empty) = (Fixture::with_cluster().await, ShardView::new(SHARD));
    let writer = fixture.claim_usable_view().await;
    let unconfirmed = fixture.find_latest().await.inherit_trust(&empty).unwrap();
    let confirmed = write_pages(&writer, 1, 1).await;
    assert!(confirmed.clone().inherit_trust(&unconfirmed).is_none());
    write_pages(&writer, 1, 2).await;
    let trusted = fixture.find_latest().await.inherit_trust(&confirmed);
    let clone_writer = fixture.claim_usable_view().await;
    let trusted = fixture.find_latest().await.inherit_trust(&trusted.unwrap());
    let diverged = write_pages(&clone_writer, 1, 3).await;
    assert!(diverged.inherit_trust(&trusted.unwrap()).is_none());
}

#[tokio::test]
async fn manifests_of_a_fallback_stay_marked_until_a_claim_removes_the_mark() {
    let fixture = Fixture::with_cluster().await;
    let (store, empty) = (&fixture.store, ShardView::new(SHARD));
    let writer = fixture.claim_usable_view().await;
    assert!(!write_pages(&writer, 1, 1).await.is_fallback());
    fixture.remove_first_part_of_last_run(&write_pages(&writer, 1, 2).await);
    for _ in 0..2 {
        let writer = fixture.claim_usable_view().await;
        assert!(store.load_view(&empty, 0).await.unwrap().is_fallback());
        assert!(write_pages(&writer, 1, 3).await.is_fallback());
    }
    let mut view = store.load_view(&empty, 0).await.unwrap();
    view.set_fallback(false);
    fixture.claim_with_verifier(view, "nothing").await.unwrap();
    assert!(!store.load_view(&empty, 0).await.unwrap().is_fallback());
}

#[tokio::test]
async fn lost_run_is_no_reason_to_drop_the_only_copy_of_expired_log() {
    let fixture = Fixture::with_cluster().await;
    let (mut catalog, consumer) = (build_catalog(3, 3, 1, 0), ConsumerSpec::Shard(SHARD));
    let request = TimelineRequest {
        consumer: Some(consumer),
        ..TimelineRequest::new(1.into())
    };
    let spec = catalog.place_timelines(&[request]).unwrap()[0];
    let lsn = Lsn(spec.segment_size.to_bytes());
    let expiry = Expiry {
        timeline: spec.id,
        lsn,
        consumer,
        consumer_version: None,
        age_seconds: None,
    };
    (catalog.apply_changes([Change::CreateTimeline(spec), Change::ExpireLog(expiry)])).unwrap();
    let writer = fixture.claim_usable_view().await;
    let mut checkpoint = create_checkpoint(1..2, 0..1, 1);
    checkpoint.timelines[0].position.lsn = lsn;
    let first = writer.write_checkpoint(&checkpoint, VERSION).await.unwrap();
    let (store, empty) = (&fixture.store, ShardView::new(SHARD));

    fixture.remove_first_part_of_last_run(&write_pages(&writer, 1, 2).await);
    let view = store.load_usable_view(&empty, 0, &catalog).await.unwrap();
    assert!(view.is_fallback() && view.has_same_positions(&first));

    fixture.remove_first_part_of_last_run(&first);
    let error = store
        .load_usable_view(&empty, 0, &catalog)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("the expired log of timeline"),
        "{error}"
    );
}

#[tokio::test]
async fn verification_follows_a_merge_but_fails_for_a_run_that_is_still_named() {
    let fixture = Fixture::with_cluster().await;
    let writer = fixture.claim_usable_view().await;
    let mut outdated = write_pages(&writer, 1, 0).await;
    let compaction = loop {
        match writer.compact_runs(false).await.unwrap() {
            Some(compaction) => break compaction,
            None => outdated = write_pages(&writer, 1, outdated.runs.len() as u8).await,
        }
    };
    let expected_number = compaction.view.manifest_number;
    writer.delete_inputs(compaction).await.unwrap();
    let view = fixture.store.verify_latest_runs(outdated).await.unwrap();
    assert_eq!(view.manifest_number, expected_number);

    fixture.remove_first_part_of_last_run(&view);
    let result = fixture.store.verify_latest_runs(view).await;
    assert!(matches!(result, Err(StoreError::NotFound { .. })));
}
