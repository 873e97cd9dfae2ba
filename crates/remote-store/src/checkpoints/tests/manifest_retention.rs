//! The deletion of old manifests.

use super::super::manifest_retention::{is_deletable, list_next_anchors};
use super::*;

fn list_manifests(fixture: &Fixture) -> Vec<u64> {
    let path = fixture.directory.path().join(format_manifest_key(SHARD, 1));
    let entries = std::fs::read_dir(path.parent().unwrap()).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name());
    names
        .map(|name| name.to_str().unwrap().parse().unwrap())
        .collect()
}

/// Extends the chain with copies of its last manifest, and lets a new owner clean it.
async fn extend_and_clean_chain(fixture: &Fixture, last_number: u64) {
    let get_path = |number| {
        fixture
            .directory
            .path()
            .join(format_manifest_key(SHARD, number))
    };
    let number = fixture.find_latest().await.manifest_number;
    for next_number in number + 1..last_number {
        std::fs::hard_link(get_path(number), get_path(next_number)).unwrap();
    }
    let (writer, _) = fixture.claim_shard().await;
    writer.delete_unused_objects().await.unwrap();
}

#[test]
fn every_deleted_number_has_an_anchor_and_few_manifests_stay() {
    for last_number in [319, 320, 4351, 4352, 262_399, 262_400, 1_000_000] {
        let is_present = |number| number <= last_number && !is_deletable(number, last_number);
        let has_anchor = |number| list_next_anchors(number).into_iter().any(is_present);
        assert!((1..=last_number).all(|number| is_present(number) || has_anchor(number)));
        assert!(
            (1..=last_number)
                .filter(|&number| is_present(number))
                .count()
                < 450
        );
    }
}

#[tokio::test]
async fn end_of_a_cleaned_chain_is_found_without_a_listing() {
    let fixture = Fixture::new();
    fixture.claim_shard().await;
    for last_number in [319, 320, 700, 4095, 4097, 4352, 9000] {
        extend_and_clean_chain(&fixture, last_number).await;
        assert!(list_manifests(&fixture).len() < 400);
        for (known, hint) in [(0, 0), (0, 2), (3, 5), (3, last_number), (0, u64::MAX)] {
            let latest = fixture.store.find_latest_manifest(SHARD, known, hint).await;
            assert_eq!(
                latest.unwrap().unwrap().number,
                last_number,
                "{known} {hint}"
            );
        }
    }
}

#[tokio::test]
async fn no_manifest_is_deleted_before_the_format_gate() {
    let mut fixture = Fixture::new();
    fixture.cached_pages.1 = Arc::default();
    fixture.claim_shard().await;
    extend_and_clean_chain(&fixture, 1000).await;
    assert_eq!(list_manifests(&fixture).len(), 1000);
}

/// The owner has read its own manifest before its pause, so that the next one's creation succeeds.
#[tokio::test]
async fn paused_owner_that_creates_a_deleted_number_reports_and_deletes_nothing() {
    for last_number in [400, 5000] {
        let fixture = Fixture::new();
        let (paused, _) = fixture.claim_shard().await;
        paused.delete_unused_objects().await.unwrap();
        let path = fixture.directory.path().join(format_manifest_key(SHARD, 1));
        let content = std::fs::read(&path).unwrap();
        fixture.claim_shard().await;
        extend_and_clean_chain(&fixture, last_number).await;
        assert!(!path.exists());
        std::fs::write(&path, content).unwrap();

        let checkpoint = create_checkpoint(0..1, 0..1, 1);
        let view = paused.write_checkpoint(&checkpoint, VERSION).await.unwrap();
        assert_eq!(view.manifest_number, 2);
        assert!(matches!(
            paused.verify_last_commit().await,
            Err(CheckpointError::Fenced)
        ));
        assert_eq!(fixture.find_latest().await.manifest_number, last_number);
    }
}
