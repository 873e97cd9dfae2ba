//! The store's copy of the revoked keys. Each is one object, so writers need no order.

use bytes::Bytes;

use crate::keys::REVOCATIONS_PREFIX;
use crate::{RemoteStore, StoreError};

impl RemoteStore {
    /// Returns the hashes that [`Self::store_revocation`] has stored.
    pub async fn list_revocations(&self) -> Result<Vec<String>, StoreError> {
        let objects = self.list_objects(REVOCATIONS_PREFIX).await?;
        let hashes = (objects.iter()).filter_map(|it| it.key.strip_prefix(REVOCATIONS_PREFIX));
        Ok(hashes.map(str::to_owned).collect())
    }

    /// Records that the key with `hash` is revoked. It may be repeated.
    pub async fn store_revocation(&self, hash: String) -> Result<(), StoreError> {
        let key = format!("{REVOCATIONS_PREFIX}{hash}");
        let creation = self.create_object(&key, Bytes::from_static(b"revoked"));
        creation.await.map(drop)
    }
}
