//! Listing and deleting tail objects, in the order that
//! [`walbroker_core::rules::select_usable_tails`] requires.

use std::collections::BTreeMap;

use bytes::Bytes;
use walbroker_core::NodeId;
use walbroker_core::storage::{DeletionIntent, TailListing};

use crate::keys::{
    format_intent_key, format_intent_prefix, format_tail_key, format_tail_prefix, parse_intent_key,
    parse_tail_key,
};
use crate::tails::compute_payload_bytes;
use crate::{CatalogClient, RemoteStore, StoreError};

impl RemoteStore {
    /// Lists the objects of every incarnation of `node`. `tails` is in id order.
    pub async fn list_tails(&self, node: NodeId) -> Result<TailListing, StoreError> {
        let intents = (self.list_objects(&format_intent_prefix(node)).await?.iter())
            .filter_map(|object| parse_intent_key(node, &object.key))
            .collect();
        let payload_sizes: BTreeMap<_, _> =
            (self.list_objects(&format_tail_prefix(node)).await?.iter())
                .filter_map(|object| {
                    Some((
                        parse_tail_key(&object.key)?.1,
                        compute_payload_bytes(object.byte_count),
                    ))
                })
                .collect();
        let tails = payload_sizes.keys().copied().collect();
        Ok(TailListing {
            intents,
            tails,
            payload_sizes,
        })
    }

    /// Like [`Self::list_tails`], and deletes the intents whose object no longer exists.
    pub async fn delete_fulfilled_intents(&self, node: NodeId) -> Result<TailListing, StoreError> {
        let listing = self.list_tails(node).await?;
        let mut keys = Vec::new();
        for &intent in &listing.intents {
            if listing.tails.binary_search(&intent.tail).is_err()
                && self
                    .confirm_absence(&format_tail_key(node, intent.tail))
                    .await?
            {
                keys.push(format_intent_key(node, intent));
            }
        }
        self.delete_objects(keys).await?;
        Ok(listing)
    }
}

impl CatalogClient {
    /// Deletes `intent.tail` if it exists, unless `node` has a generation after `intent.generation`.
    /// Fails if the store lacks this client's catalog version, as a backup from before a move does.
    pub async fn delete_tail(
        &self,
        node: NodeId,
        intent: DeletionIntent,
    ) -> Result<(), StoreError> {
        let (store, intent_key) = (self.get_store(), format_intent_key(node, intent));
        let position = self.get_catalog().get_position();
        tokio::try_join!(
            store.check_catalog_position(position),
            store.confirm_identity()
        )?;
        store
            .create_object(&intent_key, Bytes::from_static(b"delete"))
            .await?;
        let catalog = self.refresh_catalog().await?;
        if catalog.require_node(node)?.generation <= intent.generation {
            store
                .send_delete(&format_tail_key(node, intent.tail))
                .await?;
            store.send_delete(&intent_key).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use walbroker_catalog::{CatalogScope, Change, NodeRegistration};
    use walbroker_core::Generation;
    use walbroker_core::progress::NodeRole;
    use walbroker_core::storage::TailId;

    use super::*;
    use crate::keys::format_batch_key;
    use crate::{StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn tail_object_is_not_deleted_from_a_store_that_has_lost_a_catalog_change() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let client = CatalogClient::open(store.clone(), CatalogScope::All, None).await;
        let (client, node, generation) = (client.unwrap(), NodeId(1), Generation(1));
        let registration = Change::RegisterNode(NodeRegistration {
            id: node,
            role: NodeRole::LogNode,
            rack: "rack".to_owned(),
            address: "node:1".to_owned(),
        });
        for change in [registration, Change::AdvanceGeneration(node)] {
            client.commit_unconditionally(vec![change]).await.unwrap();
        }
        let tail = TailId {
            generation,
            boot_count: 0,
            sequence: 1,
        };
        (store.put_tail(node, tail, "data".into(), Vec::new()).await).unwrap();
        let key = format_batch_key(client.get_catalog().get_version());
        std::fs::remove_file(directory.path().join(key)).unwrap();
        let result = (client.delete_tail(node, DeletionIntent { tail, generation })).await;
        let listing = store.list_tails(node).await.unwrap();
        assert!(listing.tails == [tail] && listing.intents.is_empty());
        assert!(matches!(result, Err(StoreError::WrongStore { .. })));
    }
}
