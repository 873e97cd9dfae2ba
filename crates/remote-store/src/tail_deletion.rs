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
    pub async fn delete_tail(
        &self,
        node: NodeId,
        intent: DeletionIntent,
    ) -> Result<(), StoreError> {
        let (store, intent_key) = (self.get_store(), format_intent_key(node, intent));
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
