//! Makes a copy or a restored backup the cluster's store.
//!
//! The previous store is retired before the new one becomes writable, so an interruption never leaves
//! two writable stores. Every function may be repeated.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::PutMode;
use walbroker_catalog::{CatalogScope, NodeState};
use walbroker_core::NodeId;

use crate::identity::{IdentityRecord, MARKER_KEY, Marker, StoredIdentity};
use crate::keys::{
    CATALOG_PREFIX, CHECKPOINTS_PREFIX, IDENTITY_PREFIX, REVOCATIONS_PREFIX, SEGMENTS_PREFIX,
    TAILS_PREFIX, TIMES_PREFIX,
};
use crate::write_counter::COUNTERS_PREFIX;
use crate::{RemoteStore, StoreError, StoreId};

const MAX_PARALLEL_REQUESTS: usize = 32;
const PROBE_KEY: &str = "probes/adoption";

/// Where the content of an adopted store comes from.
#[derive(Clone, Copy, Debug)]
pub enum AdoptionSource<'a> {
    /// A complete copy of this store. The log nodes accept it as they are.
    Copy(&'a RemoteStore),
    /// A backup, with the store that it replaces if that is reachable. Each log node must recover it.
    Backup(Option<&'a RemoteStore>),
}

impl RemoteStore {
    /// Verifies a copy, retires the previous store, and gives this one a new identity. The caller has
    /// made sure that no node runs. Returns false if an earlier call has done all that.
    pub async fn adopt_store(&self, source: AdoptionSource<'_>) -> Result<bool, StoreError> {
        self.adopt_store_after(source, async {}).await
    }

    /// Like [`Self::adopt_store`], for nodes that may still run. They write to the previous store until they
    /// notice its retirement, which `retirement_delay` must outlast. The copy is then compared again.
    pub async fn adopt_store_after(
        &self,
        source: AdoptionSource<'_>,
        retirement_delay: impl Future<Output = ()>,
    ) -> Result<bool, StoreError> {
        let own_record = self.read_writable_record().await?;
        let (AdoptionSource::Copy(previous) | AdoptionSource::Backup(Some(previous))) = source
        else {
            let is_needed = own_record.is_none();
            if is_needed {
                self.replace_identity(Vec::new()).await?;
            }
            return Ok(is_needed);
        };
        self.require_other_store_of_cluster(previous).await?;
        let (marker, mut record) = previous.read_retirable_record(self).await?;
        let is_copy = matches!(source, AdoptionSource::Copy(_));
        let is_adopted = own_record.is_some_and(|own| {
            own.id != record.id && (!is_copy || own.predecessors.contains(&record.id))
        });
        let compare_stores = async || match is_copy {
            true => self.require_complete_copy(previous).await,
            false => self.require_log_of(previous).await,
        };
        // A refusal here leaves the previous store in use.
        if !is_adopted {
            compare_stores().await?;
        }
        let was_retired = (record.successor.replace(self.resolve_name().await)).is_some();
        previous
            .put_identity_object(&marker.format_record_key(), &record, PutMode::Overwrite)
            .await?;
        if !is_adopted {
            retirement_delay.await;
            compare_stores().await?;
            record.predecessors.push(record.id);
            record.predecessors.retain(|_| is_copy);
            self.replace_identity(record.predecessors).await?;
        }
        Ok(!(is_adopted && was_retired))
    }

    /// Adopts a backup that was restored under the name of its original, which leaves nothing to retire.
    /// It does nothing in any other store. Any number of processes may call it at once.
    pub async fn adopt_in_place(&self) -> Result<(), StoreError> {
        let name = self.resolve_name().await;
        self.reassign_record(|record| (record.name == name).then(Vec::new))
            .await
    }

    /// Adopts a store that was copied together with the disks of all its nodes. It does nothing in a
    /// store that is no copy.
    pub async fn adopt_with_disks(&self) -> Result<(), StoreError> {
        self.reassign_record(|record| Some([&record.predecessors[..], &[record.id]].concat()))
            .await
    }

    /// Replaces the record of a copy in one write, if `list_predecessors` accepts the original's.
    async fn reassign_record(
        &self,
        list_predecessors: impl FnOnce(&IdentityRecord) -> Option<Vec<StoreId>>,
    ) -> Result<(), StoreError> {
        let identity = self.read_identity().await?;
        if let Some(StoredIdentity {
            marker,
            fingerprint,
            record: Some(original),
        }) = identity.filter(|identity| identity.find_own_record().is_none())
            && original.successor.is_none()
            && let Some(predecessors) = list_predecessors(&original)
        {
            let record = self.build_record(marker, fingerprint, predecessors).await;
            self.put_identity_object(&marker.format_record_key(), &record, PutMode::Overwrite)
                .await?;
        }
        Ok(())
    }

    /// A new marker also tells this store from a replica whose fingerprint is equal, and keeps a
    /// replicated retirement from affecting it.
    async fn replace_identity(&self, predecessors: Vec<StoreId>) -> Result<(), StoreError> {
        let marker = Marker {
            nonce: rand::random(),
            is_first: false,
        };
        self.put_identity_object(MARKER_KEY, &marker, PutMode::Overwrite)
            .await?;
        let (stored_marker, fingerprint) = self.read_existing_marker().await?;
        if stored_marker != marker {
            let reason = format!("another process has overwritten {MARKER_KEY}");
            return Err(self.create_adoption_error(reason));
        }
        let record = self.build_record(marker, fingerprint, predecessors).await;
        self.put_identity_object(&marker.format_record_key(), &record, PutMode::Overwrite)
            .await
    }

    /// An adoption replaces corrupt identity objects, so they count as absent.
    async fn read_writable_record(&self) -> Result<Option<IdentityRecord>, StoreError> {
        let identity = match self.read_identity().await {
            Err(StoreError::Corrupt { .. }) => None,
            result => result?,
        };
        let record = identity.as_ref().and_then(StoredIdentity::find_own_record);
        Ok(record.filter(|record| record.successor.is_none()).cloned())
    }

    /// Fails unless this store is the cluster's, or was until an interrupted adoption of `successor`.
    async fn read_retirable_record(
        &self,
        successor: &Self,
    ) -> Result<(Marker, IdentityRecord), StoreError> {
        let result = self.establish_identity().await;
        if let Some(identity) = self.read_identity().await?
            && let Some(record) = identity.find_own_record()
            && (result.is_ok() || record.successor == Some(successor.resolve_name().await))
        {
            return Ok((identity.marker, record.clone()));
        }
        result?;
        let key = MARKER_KEY.to_owned();
        Err(StoreError::UnconfirmedAbsence { key })
    }

    async fn require_other_store_of_cluster(&self, previous: &Self) -> Result<(), StoreError> {
        let (catalog, previous_catalog) = tokio::try_join!(
            self.load_catalog(CatalogScope::Fleet),
            previous.load_catalog(CatalogScope::Fleet)
        )?;
        let (cluster, location) = (previous_catalog.get_cluster_id(), previous.get_location());
        if cluster != catalog.get_cluster_id() {
            let reason = format!("{location} belongs to another cluster, {cluster}");
            return Err(self.create_adoption_error(reason));
        }
        // Equal fingerprints would not tell another spelling from a replica.
        let nonce = bytes::Bytes::from_owner(rand::random::<u64>().to_le_bytes());
        self.send_put(PROBE_KEY, nonce.clone(), PutMode::Overwrite.into())
            .await?;
        if previous.read_object(PROBE_KEY).await? == Some(nonce) {
            let reason =
                format!("{location} is the same store. Another endpoint or path needs no adoption");
            return Err(self.create_adoption_error(reason));
        }
        Ok(())
    }

    /// Compares the keys and sizes of all objects, the end of the chain, and the write counters, which
    /// are the only objects that a node overwrites and relies on.
    async fn require_complete_copy(&self, previous: &Self) -> Result<(), StoreError> {
        let mut prefixes = Vec::from(
            [
                CATALOG_PREFIX,
                COUNTERS_PREFIX,
                REVOCATIONS_PREFIX,
                TIMES_PREFIX,
            ]
            .map(str::to_owned),
        );
        for prefix in [SEGMENTS_PREFIX, CHECKPOINTS_PREFIX, TAILS_PREFIX] {
            prefixes.extend(previous.list_child_prefixes(prefix).await?);
        }
        let (difference_count, first_key) = count_keys(&prefixes, |prefix| {
            self.list_differing_keys(previous, prefix)
        })
        .await?;
        let location = previous.get_location();
        if let Some(key) = first_key {
            return Err(self.create_adoption_error(format!(
                "{difference_count} objects of {location} are missing or differ, such as {key}. Copy them, or pass --restored for a backup"
            )));
        }
        let (catalog, previous_catalog) = tokio::try_join!(
            self.load_catalog(CatalogScope::Fleet),
            previous.load_catalog(CatalogScope::Fleet)
        )?;
        if catalog.get_position() != previous_catalog.get_position() {
            return Err(self.create_adoption_error(format!(
                "its catalog has batches that {location} lacks. Copy that store to an empty prefix"
            )));
        }
        Ok(())
    }

    /// Fails if only `previous` has some log bytes, or page layers that may have replaced expired ones,
    /// because no recovery restores them. An object of another size passes: the backup may be its repair.
    async fn require_log_of(&self, previous: &Self) -> Result<(), StoreError> {
        let mut prefixes = previous.list_child_prefixes(SEGMENTS_PREFIX).await?;
        prefixes.extend(previous.list_child_prefixes(TAILS_PREFIX).await?);
        let shard_prefixes = previous.list_child_prefixes(CHECKPOINTS_PREFIX).await?;
        prefixes.extend(shard_prefixes.into_iter().map(|shard| shard + "history/"));
        let (missing_count, first_key) = count_keys(&prefixes, async |prefix| {
            let (objects, expected_objects) =
                tokio::try_join!(self.list_objects(prefix), previous.list_objects(prefix))?;
            let keys = BTreeSet::from_iter(objects.into_iter().map(|object| object.key));
            let expected_keys = expected_objects.into_iter().map(|object| object.key);
            Ok(expected_keys.filter(|key| !keys.contains(key)).collect())
        })
        .await?;
        let location = previous.get_location();
        first_key.map_or(Ok(()), |key| {
            Err(self.create_adoption_error(format!(
                "{missing_count} objects under {SEGMENTS_PREFIX}, {TAILS_PREFIX} or {CHECKPOINTS_PREFIX}SHARD/history/ exist only in {location}, such as {key}. Copy them first, or omit --from to do without them"
            )))
        })
    }

    /// One listing for each timeline, shard or node under `prefix` bounds the memory.
    async fn list_child_prefixes(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        let names = self.list_directories(prefix).await?.into_iter();
        let names = names.filter(|name| name != "probes");
        Ok(names.map(|name| format!("{prefix}{name}/")).collect())
    }

    async fn list_differing_keys(
        &self,
        previous: &Self,
        prefix: &str,
    ) -> Result<Vec<String>, StoreError> {
        let (objects, expected_objects) =
            tokio::try_join!(self.list_objects(prefix), previous.list_objects(prefix))?;
        let sizes = BTreeMap::from_iter(
            objects
                .iter()
                .map(|object| (&object.key, object.byte_count)),
        );
        let expected_objects = expected_objects.iter();
        let expected_objects =
            expected_objects.filter(|object| !object.key.starts_with(IDENTITY_PREFIX));
        let comparisons = stream::iter(expected_objects).map(async |expected| {
            let key = &expected.key;
            let is_equal = sizes.get(key) == Some(&expected.byte_count)
                && (prefix != COUNTERS_PREFIX
                    || self.read_object(key).await? == previous.read_object(key).await?);
            Ok::<_, StoreError>((!is_equal).then(|| key.clone()))
        });
        let keys: Vec<_> = (comparisons.buffered(MAX_PARALLEL_REQUESTS).try_collect()).await?;
        Ok(keys.into_iter().flatten().collect())
    }

    /// Returns the id and address of each node that the store's catalog lists and has not removed.
    pub async fn list_node_addresses(&self) -> Result<Vec<(NodeId, String)>, StoreError> {
        let catalog = self.load_catalog(CatalogScope::Fleet).await?;
        let nodes = catalog.iter_nodes();
        let nodes = nodes.filter(|spec| spec.state != NodeState::Removed);
        Ok(nodes.map(|spec| (spec.id, spec.address.clone())).collect())
    }

    fn create_adoption_error(&self, reason: String) -> StoreError {
        let store = self.get_location().to_owned();
        StoreError::AdoptionRefused { store, reason }
    }
}

/// Returns how many keys `list_keys` yields for all `prefixes`, and the first.
async fn count_keys<'a, F: Future<Output = Result<Vec<String>, StoreError>>>(
    prefixes: &'a [String],
    list_keys: impl FnMut(&'a String) -> F,
) -> Result<(usize, Option<String>), StoreError> {
    stream::iter(prefixes)
        .map(list_keys)
        .buffered(MAX_PARALLEL_REQUESTS)
        .try_fold((0, None), async |(count, first_key), keys| {
            Ok((count + keys.len(), first_key.or(keys.into_iter().next())))
        })
        .await
}
