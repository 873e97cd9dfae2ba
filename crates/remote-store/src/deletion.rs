//! Deleting objects, so that one that cannot be deleted blocks no other.

use futures::{StreamExt, stream};

use crate::{RemoteStore, StoreError};

const MAX_PARALLEL_DELETES: usize = 16;

impl RemoteStore {
    /// Deletes every object below `prefix`, and returns their number.
    pub(crate) async fn delete_prefix(&self, prefix: &str) -> Result<usize, StoreError> {
        let objects = self.list_objects(prefix).await?;
        let object_count = objects.len();
        self.delete_objects(objects.into_iter().map(|object| object.key).collect())
            .await?;
        self.remove_directory(prefix).await?;
        Ok(object_count)
    }

    /// Removes what a directory store keeps of `prefix` once its objects are deleted.
    pub(crate) async fn remove_directory(&self, prefix: &str) -> Result<(), StoreError> {
        if let Some(path) = self.get_directory().map(|directory| directory.join(prefix))
            && let Err(cause) = tokio::fs::remove_dir_all(&path).await
            && cause.kind() != std::io::ErrorKind::NotFound
        {
            return Err(StoreError::Io { path, cause });
        }
        Ok(())
    }

    /// Deletes those of `keys` that exist. A transient error ends the call, and any other error is
    /// returned after the remaining keys are deleted.
    pub(crate) async fn delete_objects(&self, keys: Vec<String>) -> Result<(), StoreError> {
        if keys.is_empty() {
            return Ok(());
        }
        self.confirm_identity().await?;
        let mut deletions = stream::iter(keys)
            .map(|key| async move { self.send_delete(&key).await })
            .buffer_unordered(MAX_PARALLEL_DELETES);
        let mut result = Ok(());
        while let Some(deletion) = deletions.next().await {
            if deletion.as_ref().is_err_and(StoreError::is_transient) {
                return deletion;
            }
            result = result.and(deletion);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mock_store::start_mock_store;

    const UNKNOWN_KEY_REPLY: &str = "<DeleteResult><Error><Key>unknown</Key>\
        <Code>InternalError</Code><Message>error</Message></Error></DeleteResult>";

    fn deny_locked_key(request: &str) -> (u16, &'static str) {
        let status = if request.contains("locked") { 403 } else { 200 };
        (status, UNKNOWN_KEY_REPLY)
    }

    #[tokio::test]
    async fn reply_that_names_an_unknown_key_causes_no_panic() {
        let (store, mut requests) = start_mock_store(deny_locked_key).await;
        store.delete_objects(vec!["key".to_owned()]).await.unwrap();
        let request = requests.recv().await.unwrap();
        assert!(request.starts_with("DELETE /bucket/key "), "{request}");
    }

    #[tokio::test]
    async fn denied_key_blocks_no_later_key() {
        let (store, requests) = start_mock_store(deny_locked_key).await;
        let mut keys: Vec<_> = (0..100).map(|index| index.to_string()).collect();
        keys[0] = "locked".to_owned();
        let result = store.delete_objects(keys).await;
        assert!(
            matches!(&result, Err(StoreError::PermissionDenied { key, .. }) if key == "locked"),
            "{result:?}"
        );
        assert_eq!(requests.len(), 100);
    }
}
