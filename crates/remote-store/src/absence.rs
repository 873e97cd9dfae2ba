//! Confirms that an object does not exist, before a caller acts irreversibly on that.

use std::time::Duration;

use futures::future::try_join_all;
use walbroker_core::CatalogVersion;

use crate::keys::{CATALOG_PREFIX, format_batch_key};
use crate::{RemoteStore, StoreError};

/// The delays between the samples that must all miss an object.
pub(crate) const ABSENCE_DELAYS: [Duration; 2] =
    [Duration::from_millis(250), Duration::from_millis(750)];
/// At any rate of random 404s, a pair of GETs errs with a probability of at most 1/4.
const SAMPLE_PAIR_COUNT: usize = 3;

impl RemoteStore {
    /// Returns `true` if three samples within a second miss `key`, and `false` as soon as one finds
    /// it. After an error, nothing is known.
    pub async fn confirm_absence(&self, key: &str) -> Result<bool, StoreError> {
        for delay in ABSENCE_DELAYS {
            if !self.sample_absence(key).await? {
                return Ok(false);
            }
            tokio::time::sleep(delay).await;
        }
        self.sample_absence(key).await
    }

    /// Returns whether concurrent GETs all miss `key`, while as many find the catalog's first batch.
    /// An unmounted directory, or a proxy without a route, misses every key.
    pub(crate) async fn sample_absence(&self, key: &str) -> Result<bool, StoreError> {
        let first_batch = format_batch_key(CatalogVersion(1));
        let read_pair =
            |_| async { tokio::try_join!(self.has_object(key), self.has_object(&first_batch)) };
        let pairs = try_join_all((0..SAMPLE_PAIR_COUNT).map(read_pair)).await?;
        if pairs.iter().any(|&(has_key, _)| has_key) {
            Ok(false)
        } else if pairs.iter().all(|&(_, has_first_batch)| has_first_batch) {
            Ok(true)
        } else {
            Err(StoreError::UnconfirmedAbsence {
                key: key.to_owned(),
            })
        }
    }

    /// Confirms that a store which has denied the catalog's first batch holds no cluster: nothing
    /// shows that its location has held one, and a listing agrees.
    pub(crate) async fn confirm_missing_cluster(&self) -> Result<(), StoreError> {
        if self.is_location_confirmed() || !self.list_directories(CATALOG_PREFIX).await?.is_empty()
        {
            let key = format_batch_key(CatalogVersion(1));
            return Err(StoreError::UnconfirmedAbsence { key });
        }
        Ok(())
    }

    /// Sends a GET for `key`. `false` is one answer of the store, and may be wrong.
    pub async fn has_object(&self, key: &str) -> Result<bool, StoreError> {
        match self.read_object_size(key).await {
            Err(StoreError::NotFound { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use crate::mock_store::start_mock_store;
    use crate::{RemoteStore, StoreError, StoreSettings, initialize_cluster};

    const MISSING: (u16, &str) = (404, "<Error><Code>NoSuchKey</Code></Error>");
    const FOUND: (u16, &str) = (206, "a");

    #[tokio::test]
    async fn two_wrong_answers_do_not_confirm_an_absence() {
        let request_count = AtomicUsize::new(0);
        let (store, _requests) =
            start_mock_store(move |_| match request_count.fetch_add(1, Relaxed) {
                0 | 1 => MISSING,
                _ => FOUND,
            })
            .await;
        assert!(!store.confirm_absence("key").await.unwrap());
    }

    #[tokio::test]
    async fn empty_listings_beside_false_404s_must_repeat_to_show_a_missing_cluster() {
        let listing_count = AtomicUsize::new(0);
        let (store, _requests) = start_mock_store(move |line| match line.contains("list-type") {
            false => MISSING,
            // The first two listings are those of the snapshots and the batches.
            true if listing_count.fetch_add(1, Relaxed) < 3 => (200, "<ListBucketResult/>"),
            true => (200, "<ListBucketResult><CommonPrefixes><Prefix>catalog/batches/</Prefix></CommonPrefixes></ListBucketResult>"),
        })
        .await;
        let error = store
            .load_catalog(crate::CatalogScope::All)
            .await
            .unwrap_err();
        assert!(
            matches!(error, StoreError::UnconfirmedAbsence { .. }),
            "{error}"
        );
    }

    #[tokio::test]
    async fn status_404_of_a_proxy_or_for_the_bucket_is_an_error() {
        for (body, is_transient) in [
            ("<Error><Code>NoSuchBucket</Code></Error>", false),
            ("<html>404 Not Found</html>", true),
        ] {
            let (store, _requests) = start_mock_store(move |_| (404, body)).await;
            for error in [
                store.confirm_absence("key").await.unwrap_err(),
                store.read_object("key").await.unwrap_err(),
                store.send_delete("key").await.unwrap_err(),
            ] {
                assert!(error.to_string().contains("404"), "{error}");
                let is_suspended = matches!(error, StoreError::Suspended { .. });
                assert!(
                    is_suspended || error.is_transient() == is_transient,
                    "{error}"
                );
            }
        }
        let (store, _requests) = start_mock_store(|_| (404, "")).await;
        assert!(
            store
                .confirm_absence("key")
                .await
                .unwrap_err()
                .is_transient()
        );
    }

    #[tokio::test]
    async fn missing_object_is_absent_and_empty_object_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        std::fs::write(directory.path().join("empty"), "").unwrap();
        assert!(!store.confirm_absence("empty").await.unwrap());
        assert!(store.confirm_absence("missing").await.unwrap());
    }
}
