//! Lists a prefix in pages, so that neither memory nor requests follow its size.

use crate::upload_checksums::is_directory_bucket;
use crate::{RemoteStore, StoreError};

/// The size of one page of an S3 listing.
const MAX_LISTED_KEY_COUNT: usize = 1000;

pub(crate) struct KeyPage {
    /// Sorted.
    pub(crate) keys: Vec<String>,
    pub(crate) is_last: bool,
}

impl RemoteStore {
    /// Returns the first keys below `prefix` that sort after `start_key`. A directory and a directory
    /// bucket list in no order, so they have only one page.
    pub(crate) async fn list_page(
        &self,
        prefix: &str,
        start_key: &str,
    ) -> Result<KeyPage, StoreError> {
        let path = self.get_location().strip_prefix("s3://");
        let bucket = path.and_then(|path| path.split('/').next());
        if bucket.is_some_and(|bucket| !is_directory_bucket(bucket)) {
            let listing = self.list_keys_after(prefix, start_key, MAX_LISTED_KEY_COUNT);
            let keys = listing.await?;
            let is_last = keys.len() < MAX_LISTED_KEY_COUNT;
            return Ok(KeyPage { keys, is_last });
        }
        let objects = self.list_objects(prefix).await?;
        let keys = objects.into_iter().map(|object| object.key);
        Ok(KeyPage {
            keys: keys.filter(|key| key.as_str() > start_key).collect(),
            is_last: true,
        })
    }
}
