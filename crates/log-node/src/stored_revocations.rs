//! Keeps the revoked keys in the object store too, so that they outlast the loss of every disk.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;
use walbroker_proto::{Identity, KeyHash, Transport};
use walbroker_remote_store::{RemoteStore, StoreError, retry_transient};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_PARALLEL_REQUESTS: usize = 8;

/// Waits until the node refuses the store's keys. An empty disk calls it before it serves.
pub(crate) async fn load_revocations(
    transport: &Transport,
    store: &RemoteStore,
) -> anyhow::Result<()> {
    if transport.get_own_identity() != Identity::Unrestricted {
        let keys = retry_transient(|| list_stored_keys(store)).await?;
        (transport.revoke_and_save_keys(&Vec::from_iter(keys))).await?;
    }
    Ok(())
}

/// Merges the node's keys with the store's, at once and after each change. It returns only without TLS.
pub(crate) async fn synchronize_revocations(transport: Transport, store: RemoteStore) {
    if transport.get_own_identity() == Identity::Unrestricted {
        return;
    }
    loop {
        match merge_keys(&transport, &store).await {
            Ok(key_count) => {
                while transport.get_revoked_key_count() == key_count {
                    sleep(POLL_INTERVAL).await;
                }
            }
            Err(error) => {
                tracing::warn!(%error, "cannot compare the revoked keys with the object store");
                sleep(RETRY_DELAY).await;
            }
        }
    }
}

/// Returns the number of keys that both have afterwards.
async fn merge_keys(transport: &Transport, store: &RemoteStore) -> anyhow::Result<usize> {
    let stored_keys = list_stored_keys(store).await?;
    let new_keys = Vec::from_iter(stored_keys.iter().copied());
    transport.revoke_and_save_keys(&new_keys).await?;
    let mut keys = transport.list_revoked_keys();
    let key_count = keys.len();
    keys.retain(|key| !stored_keys.contains(key));
    let writes = stream::iter(keys).map(|key| store.store_revocation(key.to_string()));
    (writes.buffer_unordered(MAX_PARALLEL_REQUESTS))
        .try_collect::<()>()
        .await?;
    Ok(key_count)
}

async fn list_stored_keys(store: &RemoteStore) -> Result<BTreeSet<KeyHash>, StoreError> {
    let hashes = store.list_revocations().await?;
    Ok((hashes.iter().filter_map(|hash| KeyHash::parse_hex(hash))).collect())
}
