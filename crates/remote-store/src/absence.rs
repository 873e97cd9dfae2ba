//! Confirms that an object does not exist, before a caller acts irreversibly on that.

use std::time::Duration;

use walbroker_core::CatalogVersion;

use crate::keys::format_batch_key;
use crate::{RemoteStore, StoreError};

/// The delays between the GETs that must all miss an object.
const ABSENCE_DELAYS: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(750)];

impl RemoteStore {
    /// Returns `true` if three GETs within a second miss `key` while the store still serves the
    /// catalog, and `false` as soon as one finds it. After an error, nothing is known.
    pub async fn confirm_absence(&self, key: &str) -> Result<bool, StoreError> {
        if self.has_object(key).await? {
            return Ok(false);
        }
        for delay in ABSENCE_DELAYS {
            tokio::time::sleep(delay).await;
            if self.has_object(key).await? {
                return Ok(false);
            }
        }
        // An unmounted directory, or a proxy without a route, misses every key without an error code.
        let first_batch = format_batch_key(CatalogVersion(1));
        if !self.has_object(&first_batch).await? {
            return Err(StoreError::UnconfirmedAbsence {
                key: key.to_owned(),
            });
        }
        Ok(true)
    }

    /// Sends a GET for `key`. `false` is one answer of the store, and may be wrong.
    pub async fn has_object(&self, key: &str) -> Result<bool, StoreError> {
        let result = match self.read_part(key, Some(0..1)).await {
            // An empty object has no valid range.
            Err(StoreError::Request { .. }) => self.read_part(key, None).await,
            result => result,
        };
        match result {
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
