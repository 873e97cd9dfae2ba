//! The counter by which a node notices that its store has lost writes. It needs no listing and no
//! deletion, whose cost would grow on a versioned bucket.

use object_store::PutOptions;
use serde::{Deserialize, Serialize};
use walbroker_core::NodeId;
use walbroker_core::store_verification::COUNTER_SLOT_COUNT;

use crate::envelope::Envelope;
use crate::retry::retry_corrupt_read;
use crate::{ObjectReference, RemoteStore, StoreError};

pub(crate) const COUNTERS_PREFIX: &str = "probes/counters/";

/// The body is the counter and a random nonce, which tells the write from that of a cloned node.
/// An optional [`SavedCounter`] follows, which version 0.4.0 omits and ignores.
const ENVELOPE: Envelope = Envelope {
    magic: *b"WBWC",
    version: 1,
};

/// How many slots are read at once to prove that a disk is old. A process's first write has no [`SavedCounter`].
const INSPECTED_SLOT_COUNT: u64 = 4;

/// A counter that is durable in a data directory, which can thus never have a lower one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCounter {
    /// Chosen at random whenever a data directory begins to count, as after a recovery of the store.
    pub sequence_id: u64,
    pub counter: u64,
}

fn format_counter_key(node: NodeId, counter: u64) -> String {
    let slot = counter % COUNTER_SLOT_COUNT;
    format!("{COUNTERS_PREFIX}{node}-{slot}")
}

impl RemoteStore {
    /// Returns the value in the slot of `counter`, or `None` if the store reports no object there.
    pub async fn read_counter(
        &self,
        node: NodeId,
        counter: u64,
    ) -> Result<Option<u64>, StoreError> {
        Ok(self.read_slot(node, counter).await?.map(|slot| slot.0))
    }

    /// Returns whether the data directory of `node` had saved a later counter than `saved`, which it
    /// has now. It was then restored from a copy.
    pub async fn has_later_saved_counter(
        &self,
        node: NodeId,
        saved: SavedCounter,
    ) -> Result<bool, StoreError> {
        // The write of the next counter names `saved` itself.
        for offset in (2..COUNTER_SLOT_COUNT).step_by(INSPECTED_SLOT_COUNT as usize) {
            let reads = (0..INSPECTED_SLOT_COUNT).map(async |index| {
                match self.read_slot(node, saved.counter + offset + index).await {
                    Err(StoreError::Corrupt { .. }) => Ok(None),
                    result => result,
                }
            });
            let slots = futures::future::try_join_all(reads).await?;
            if (slots.iter().filter_map(|&slot| slot?.1))
                .any(|it| it.sequence_id == saved.sequence_id && it.counter > saved.counter)
            {
                return Ok(true);
            }
            if !slots.iter().flatten().any(|slot| slot.0 > saved.counter) {
                break;
            }
        }
        Ok(false)
    }

    async fn read_slot(
        &self,
        node: NodeId,
        counter: u64,
    ) -> Result<Option<(u64, Option<SavedCounter>)>, StoreError> {
        let key = format_counter_key(node, counter);
        let decode_slot = |content: bytes::Bytes| {
            let ((counter, _nonce), rest) =
                ENVELOPE.decode_prefix::<(u64, [u8; 8])>(&key, &content)?;
            Ok((counter, postcard::from_bytes(rest).unwrap_or_default()))
        };
        retry_corrupt_read(|| async {
            let content = self.read_object(&key).await?;
            content.map(decode_slot).transpose()
        })
        .await
    }

    /// Fails with [`StoreError::LostWrites`] if the slot of `counter` has a lower value, or is
    /// confirmed to have none.
    pub async fn check_counter(&self, node: NodeId, counter: u64) -> Result<(), StoreError> {
        let key = format_counter_key(node, counter);
        loop {
            match self.read_counter(node, counter).await? {
                Some(stored) if stored >= counter => return Ok(()),
                None if !self.confirm_absence(&key).await? => {}
                None if !self.probe_counter_absence(node, &key).await? => {}
                _ => {
                    let store = self.get_location().to_owned();
                    return Err(StoreError::LostWrites { store, node });
                }
            }
        }
    }

    /// Returns whether `key` is still missing once the store has returned a new object beside it.
    /// A restored store does return that object, while false 404s for the prefix deny it too.
    async fn probe_counter_absence(&self, node: NodeId, key: &str) -> Result<bool, StoreError> {
        let probe_key = format!("{COUNTERS_PREFIX}{node}-probe");
        // A store that refuses writes may be a restored one too.
        if (self
            .send_put(&probe_key, "probe".into(), PutOptions::default())
            .await)
            .is_ok()
            && !self.has_object(&probe_key).await?
        {
            return Err(StoreError::UnconfirmedAbsence {
                key: key.to_owned(),
            });
        }
        Ok(!self.has_object(key).await?)
    }

    /// Overwrites the slot of `counter`.
    pub async fn write_counter(
        &self,
        node: NodeId,
        counter: u64,
        saved: Option<SavedCounter>,
    ) -> Result<ObjectReference, StoreError> {
        self.confirm_cluster().await?;
        let data = ENVELOPE.encode_value(&(counter, rand::random::<[u8; 8]>(), saved));
        let object = ObjectReference::from_trailer(format_counter_key(node, counter), &data);
        self.send_put(&object.key, data, PutOptions::default())
            .await?;
        self.sync_directory_entries(&object.key).await?;
        Ok(object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StoreSettings, initialize_cluster};

    #[tokio::test]
    async fn only_a_later_saved_counter_of_the_same_sequence_proves_an_old_disk() {
        let directory = tempfile::tempdir().unwrap();
        let store = RemoteStore::open(&StoreSettings::from_directory(&directory)).unwrap();
        initialize_cluster(&store).await.unwrap();
        let build_saved = |sequence_id, counter| SavedCounter {
            sequence_id,
            counter,
        };
        let is_outdated = async || {
            store
                .has_later_saved_counter(NodeId(1), build_saved(7, 10))
                .await
                .unwrap()
        };
        // The format of version 0.4.0.
        let (key, data) = (
            format_counter_key(NodeId(1), 12),
            ENVELOPE.encode_value(&(12u64, [1u8; 8])),
        );
        store
            .send_put(&key, data, PutOptions::default())
            .await
            .unwrap();
        assert_eq!(store.read_counter(NodeId(1), 12).await.unwrap(), Some(12));
        assert!(!is_outdated().await);
        for (counter, saved, expected) in [
            // A full disk has failed to save counter 11.
            (12, build_saved(7, 10), false),
            (12, build_saved(8, 11), false),
            (12, build_saved(7, 11), true),
            (
                12 + COUNTER_SLOT_COUNT,
                build_saved(7, 11 + COUNTER_SLOT_COUNT),
                true,
            ),
        ] {
            store
                .write_counter(NodeId(1), counter, Some(saved))
                .await
                .unwrap();
            assert_eq!(is_outdated().await, expected, "{saved:?}");
        }
        // Six processes have crashed after their first write.
        for counter in 12..=18 {
            let saved = (counter == 18).then(|| build_saved(7, 17));
            store
                .write_counter(NodeId(1), counter, saved)
                .await
                .unwrap();
            assert_eq!(is_outdated().await, saved.is_some());
        }
    }
}
