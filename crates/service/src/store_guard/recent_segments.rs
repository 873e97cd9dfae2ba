//! A sample of the segments that this node has uploaded since its last write counter. A rollback of the
//! store to that period keeps the counter and the identity, so only a missing segment reveals it.

use std::collections::BTreeMap;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;
use walbroker_catalog::Catalog;
use walbroker_core::{Lsn, SegmentIndex, TimelineId};
use walbroker_remote_store::StoreError;
use walbroker_remote_store::keys::{format_segment_key, parse_segment_key};

use super::StoreGuard;

/// Covers two check intervals.
const MAX_SAMPLE_COUNT: usize = 128;

pub(super) type SegmentId = (TimelineId, SegmentIndex);

pub(super) struct RecentSegments {
    start_time: Instant,
    /// The last segment of each second since `start_time`.
    samples: Mutex<BTreeMap<u64, SegmentId>>,
}

impl RecentSegments {
    pub(super) fn new() -> Self {
        Self {
            start_time: Instant::now(),
            samples: Mutex::default(),
        }
    }

    /// Records that this process has uploaded `key`, if it is a segment.
    pub(super) fn record_object(&self, key: &str) {
        if let Some(segment) = parse_segment_key(key) {
            let mut samples = self.samples.lock();
            samples.insert(self.start_time.elapsed().as_secs(), segment);
            if samples.len() > MAX_SAMPLE_COUNT {
                samples.pop_first();
            }
        }
    }
}

/// Returns where the segment starts, unless it is deleted or expired.
fn find_live_lsn(catalog: &Catalog, (timeline, index): SegmentId) -> Option<Lsn> {
    let spec = catalog.get_timeline(timeline)?;
    let lsn = spec.segment_size.get_range(index).start;
    (lsn >= catalog.get_archive_start_lsn(&spec)).then_some(lsn)
}

impl StoreGuard {
    /// Fails if the store has lost a sampled segment. It follows the write of a counter, which
    /// covers the segments from then on. A sample whose read fails stays for the next check, because
    /// a store that fails a few requests would never answer for all at once.
    pub(super) async fn check_recent_segments(&mut self) -> Result<(), StoreError> {
        let (verifier, store) = (self.verifier.clone(), self.store.clone());
        let samples = verifier.recent_segments.samples.lock().clone();
        let catalog = verifier.catalog.get_catalog();
        let segments: Vec<_> = (self
            .expected_segment
            .into_iter()
            .chain(samples.values().copied()))
        .filter_map(|segment| {
            let lsn = find_live_lsn(&catalog, segment)?;
            Some(((segment, lsn), format_segment_key(segment.0, segment.1)))
        })
        .collect();
        let results = join_all(segments.iter().map(|(_, key)| store.has_object(key))).await;
        let (expected_segment, mut unanswered_segments) = (self.expected_segment, Vec::new());
        for (((segment, lsn), key), result) in segments.into_iter().zip(results) {
            match result {
                Ok(true) => continue,
                Ok(false) => {}
                // The store may have denied this one before.
                Err(error) if expected_segment == Some(segment) => return Err(error),
                Err(_) => {
                    unanswered_segments.push(segment);
                    continue;
                }
            }
            // Before the confirmation, for which a stopping node has no time.
            self.save_expected_segment(Some(segment)).await;
            // A refresh would wait for peers, which cannot link to a node at an unregistered address.
            if store.confirm_absence(&key).await?
                && !store
                    .has_deletion_after(catalog.get_version(), segment.0, lsn)
                    .await?
                && find_live_lsn(&verifier.catalog.get_catalog(), segment).is_some()
            {
                let (store, node) = (store.get_location().to_owned(), verifier.node);
                return Err(StoreError::LostWrites { store, node });
            }
        }
        self.save_expected_segment(None).await;
        (verifier.recent_segments.samples.lock()).retain(|second, segment| {
            samples.get(second) != Some(segment) || unanswered_segments.contains(segment)
        });
        Ok(())
    }

    /// Records the newest sample on the disk, so that a start after a crash checks it. After a failed
    /// check, the disk keeps the segment that may have caused it.
    pub(super) async fn save_newest_segment(&mut self) {
        let newest = self
            .verifier
            .recent_segments
            .samples
            .lock()
            .values()
            .next_back()
            .copied();
        if newest.is_some() && (self.checked_position.is_some() || self.expected_segment.is_none())
        {
            self.save_expected_segment(newest).await;
        }
    }

    async fn save_expected_segment(&mut self, segment: Option<SegmentId>) {
        self.expected_segment = segment;
        if let Some(file) = &mut self.file
            && let Err(error) = file.save_expected_segment(segment).await
        {
            tracing::warn!(%error, "cannot record the store's last segment");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use walbroker_catalog::{
        CatalogScope, Change, ConsumerSpec, Expiry, NodeRegistration, TimelineRequest,
    };
    use walbroker_core::NodeId;
    use walbroker_core::progress::NodeRole;
    use walbroker_remote_store::{CatalogClient, RemoteStore, StoreSettings, initialize_cluster};

    use super::*;

    const TIMELINE: TimelineId = TimelineId { high: 0, low: 1 };

    #[tokio::test]
    async fn first_node_of_a_cluster_writes_a_new_counter_with_each_check() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let catalog = CatalogClient::open(store, CatalogScope::All, None).await;
        let mut guard = StoreGuard::new(NodeId(1), Default::default(), catalog.unwrap(), None);
        let first_counter = guard.advance_counter().await.unwrap();
        guard.check_store(Default::default()).await.unwrap();
        assert_ne!(
            guard.advance_counter().await.unwrap().key,
            first_counter.key
        );
    }

    /// Returns a catalog with `TIMELINE`.
    async fn create_catalog(directory: &Path) -> CatalogClient {
        let store = RemoteStore::open(&StoreSettings::from_directory(directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let catalog = CatalogClient::open(store, CatalogScope::All, None)
            .await
            .unwrap();
        for id in 1..=3 {
            let registration = NodeRegistration {
                id: NodeId(id),
                role: NodeRole::LogNode,
                rack: format!("rack-{id}"),
                address: format!("127.0.0.1:{id}"),
            };
            catalog.register_node(registration).await.unwrap();
        }
        let request = TimelineRequest {
            consumer: Some(ConsumerSpec::NONE),
            ..TimelineRequest::new(TIMELINE)
        };
        catalog.create_timelines(&[request]).await.unwrap();
        catalog
    }

    #[tokio::test]
    async fn missing_sample_is_a_lost_write_unless_it_has_expired() {
        let directory = tempfile::tempdir().unwrap();
        let catalog = create_catalog(directory.path()).await;
        let spec = catalog.get_catalog().get_timeline(TIMELINE).unwrap();
        let change = Change::ExpireLog(Expiry {
            timeline: TIMELINE,
            lsn: spec.segment_size.get_range(SegmentIndex(1)).start,
            consumer: spec.consumer,
            consumer_version: None,
            age_seconds: None,
        });
        catalog.commit_unconditionally(vec![change]).await.unwrap();
        let mut guard = StoreGuard::new(NodeId(1), Default::default(), catalog, None);
        let mut check_segment = async |index| {
            let key = format_segment_key(TIMELINE, SegmentIndex(index));
            guard.verifier.recent_segments.record_object(&key);
            guard.check_recent_segments().await
        };
        check_segment(0).await.unwrap();
        let result = check_segment(1).await;
        assert!(
            matches!(result, Err(StoreError::LostWrites { .. })),
            "{result:?}"
        );
    }

    #[tokio::test]
    async fn unreadable_sample_fails_no_check_and_is_read_again() {
        let directory = tempfile::tempdir().unwrap();
        let catalog = create_catalog(directory.path()).await;
        let mut guard = StoreGuard::new(NodeId(1), Default::default(), catalog, None);
        let key = format_segment_key(TIMELINE, SegmentIndex(0));
        guard.verifier.recent_segments.record_object(&key);
        let path = directory.path().join(key);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        // Reads of a link to itself fail with ELOOP.
        std::os::unix::fs::symlink(&path, &path).unwrap();
        guard.check_recent_segments().await.unwrap();
        std::fs::remove_file(path).unwrap();
        let result = guard.check_recent_segments().await;
        assert!(
            matches!(result, Err(StoreError::LostWrites { .. })),
            "{result:?}"
        );
    }
}
