//! Tells a store from its copies. A process writes only to a store whose marker still has the
//! fingerprint that its record names, because no copy reproduces what the store itself has assigned.
//!
//! The objects lie beside the catalog chain, so they need no catalog format and no running peer.
//! Every refusal rests on an object that the store has returned, or on a confirmed absence.

use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use backon::{ConstantBuilder, Retryable};
use object_store::PutMode;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use walbroker_core::store_verification::MAX_IDENTITY_AGE;

use crate::blocking::run_blocking;
use crate::envelope::Envelope;
use crate::keys::IDENTITY_PREFIX;
use crate::retry::retry_corrupt_read;
use crate::shared_check::SharedCheck;
use crate::store::ObjectPart;
use crate::{RemoteStore, StoreError};

pub(crate) const MARKER_KEY: &str = "catalog/identity/marker";
pub(crate) const ENVELOPE: Envelope = Envelope {
    magic: *b"WBID",
    version: 1,
};
/// A read of the marker accompanies other requests, and must not double their share of timeouts.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const ABSENCE_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Names one store from its creation or adoption until its retirement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreId(pub u64);

impl StoreId {
    /// Stands for a store of version 0.5.0 or earlier.
    pub const UNASSIGNED: Self = Self(0);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    /// Selects the record.
    pub(crate) nonce: u64,
    /// The store's first writer has created the marker, so any writer may add its record.
    pub(crate) is_first: bool,
}

impl Marker {
    pub(crate) fn format_record_key(self) -> String {
        format!("{IDENTITY_PREFIX}{:016x}", self.nonce)
    }
}

/// What the store has assigned to the marker. It does not depend on the endpoint or mount point.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Fingerprint {
    Object {
        /// Bucket and prefix, because S3 replication keeps the other two fields.
        location: String,
        modified_seconds: i64,
        version: Option<String>,
    },
    /// Describes the marker's directory, because a copy by hard links shares the files.
    Directory {
        inode: u64,
        birth_time: Option<Duration>,
    },
}

impl Fingerprint {
    /// An optional field counts only if both sides have it: a proxy or an NFS client may omit it.
    fn is_same_object(&self, other: &Self) -> bool {
        match (self, other) {
            (
                Self::Object {
                    location,
                    modified_seconds,
                    version,
                },
                Self::Object {
                    location: other_location,
                    modified_seconds: other_seconds,
                    version: other_version,
                },
            ) => {
                (location, modified_seconds) == (other_location, other_seconds)
                    && (version.is_none() || other_version.is_none() || version == other_version)
            }
            (
                Self::Directory { inode, birth_time },
                Self::Directory {
                    inode: other_inode,
                    birth_time: other_time,
                },
            ) => match birth_time.zip(*other_time) {
                // File systems reuse inode numbers, and some renumber them at each mount.
                Some((time, other_time)) => time == other_time,
                None => inode == other_inode,
            },
            _ => false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdentityRecord {
    pub(crate) id: StoreId,
    pub(crate) fingerprint: Fingerprint,
    /// The result of [`crate::StoreSettings::format_name`] for the record's author.
    pub(crate) name: String,
    /// The earlier stores whose whole content this one has. A restored backup has none.
    pub(crate) predecessors: Vec<StoreId>,
    /// The name of the store that has replaced this one.
    pub(crate) successor: Option<String>,
}

/// The identity objects of a store, as one read has found them.
#[derive(Clone, Debug)]
pub(crate) struct StoredIdentity {
    pub(crate) marker: Marker,
    pub(crate) fingerprint: Fingerprint,
    pub(crate) record: Option<IdentityRecord>,
}

impl StoredIdentity {
    /// Returns the record, unless it describes the store from which this one was copied.
    pub(crate) fn find_own_record(&self) -> Option<&IdentityRecord> {
        let record = self.record.as_ref()?;
        (record.fingerprint.is_same_object(&self.fingerprint)).then_some(record)
    }
}

/// What a handle knows about the identity of its store.
#[derive(Debug, Default)]
pub(crate) struct IdentityState {
    /// Set for a node, with the store that its disk has last used.
    requirement: OnceLock<Option<StoreId>>,
    /// The first identity that has passed. The handle accepts no other.
    accepted: OnceLock<(StoreId, Marker, Fingerprint)>,
    /// The start of the last check that has found the store writable.
    check_time: Mutex<Option<Instant>>,
    marker_read: SharedCheck<Result<(Marker, Fingerprint), Arc<StoreError>>>,
}

impl RemoteStore {
    /// Also refuses reads of the log and the chain from a store that is not writable. With `disk_store`,
    /// it refuses every store but that one and its complete copies.
    pub fn require_identity(&self, disk_store: Option<StoreId>) {
        _ = self.get_identity_state().requirement.set(disk_store);
    }

    /// Returns the id that has passed [`Self::check_identity`].
    pub fn find_store_id(&self) -> Option<StoreId> {
        (self.get_identity_state().accepted.get()).map(|&(id, ..)| id)
    }

    pub(crate) fn is_identity_check_pending(&self) -> bool {
        let state = self.get_identity_state();
        state.requirement.get().is_some() && state.accepted.get().is_none()
    }

    /// Fails with [`StoreError::WrongIdentity`] unless the store is writable for this handle. Returns
    /// `None` for a store that has no identity yet. It needs no write access.
    pub async fn check_identity(&self) -> Result<Option<StoreId>, StoreError> {
        let state = self.get_identity_state();
        let (start_time, disk_store) = (Instant::now(), state.requirement.get().copied().flatten());
        let needs_identity = state.accepted.get().is_some()
            || disk_store.is_some_and(|id| id != StoreId::UNASSIGNED);
        let (identity, record) = loop {
            let identity = self.read_identity().await?;
            let missing_key = match &identity {
                None => MARKER_KEY.to_owned(),
                Some(identity) => match &identity.record {
                    Some(record) => break (identity.clone(), record.clone()),
                    None => identity.marker.format_record_key(),
                },
            };
            let is_first = identity.is_none_or(|identity| identity.marker.is_first);
            if is_first && !needs_identity {
                return Ok(None);
            } else if self.confirm_absence(&missing_key).await? {
                return Err(self.create_identity_error(format!(
                    "it lacks {missing_key}, as after an interrupted adoption or in an old backup"
                )));
            }
        };
        let reason = if identity.find_own_record().is_none() {
            format!("it is a copy or a restored backup of {}", record.name)
        } else if let Some(successor) = &record.successor {
            format!("it is retired, and the cluster has moved to {successor}")
        } else if disk_store.is_some_and(|id| id != record.id && !record.predecessors.contains(&id))
        {
            "it is no complete copy of the store that data_directory has used, so this node needs --recover-store".to_owned()
        } else {
            let accepted = (record.id, identity.marker, identity.fingerprint);
            if state.accepted.get_or_init(|| accepted).0 == record.id {
                *state.check_time.lock() = Some(start_time);
                return Ok(Some(record.id));
            }
            "it is not the store on which this process has started".to_owned()
        };
        Err(self.create_identity_error(reason))
    }

    /// Like [`Self::check_identity`], but gives an identity to a store that has none. Any number of
    /// processes may do so at once.
    pub async fn establish_identity(&self) -> Result<StoreId, StoreError> {
        self.confirm_positions().await?;
        if let Some(id) = self.check_identity().await? {
            return Ok(id);
        }
        let marker = Marker {
            nonce: rand::random(),
            is_first: true,
        };
        self.put_identity_object(MARKER_KEY, &marker, PutMode::Create)
            .await?;
        let (marker, fingerprint) = self.read_existing_marker().await?;
        let key = marker.format_record_key();
        if marker.is_first {
            let record = (self.build_record(marker, fingerprint, vec![StoreId::UNASSIGNED])).await;
            self.put_identity_object(&key, &record, PutMode::Create)
                .await?;
        }
        (self.check_identity().await?).ok_or(StoreError::UnconfirmedAbsence { key })
    }

    /// Fails if the store's name has begun to lead to another store, or if it was retired over
    /// [`MAX_IDENTITY_AGE`] ago. It accompanies each request whose
    /// result permits an irreversible step. Concurrent calls share one small read.
    pub async fn confirm_identity(&self) -> Result<(), StoreError> {
        let state = self.get_identity_state();
        let Some((_, marker, fingerprint)) = state.accepted.get() else {
            return self.confirm_cluster().await;
        };
        let read_marker = || {
            let store = self.clone();
            let read = async move { store.read_existing_marker().await.map_err(Arc::new) };
            state.marker_read.run_check(read)
        };
        let hedged_read = async {
            tokio::time::sleep(HEDGE_DELAY).await;
            read_marker().await
        };
        let stored = tokio::select! {
            stored = read_marker() => stored,
            stored = hedged_read => stored,
        };
        let result = match stored {
            Ok(stored) if stored.0 == *marker && stored.1.is_same_object(fingerprint) => {
                // A retirement changes only the record, and a paused process has not read that.
                let check_time = *state.check_time.lock();
                match check_time.is_some_and(|time| time.elapsed() <= MAX_IDENTITY_AGE) {
                    true => Ok(()),
                    false => Box::pin(self.check_identity()).await.map(drop),
                }
            }
            Ok(_) => {
                let reason = "it is not the store on which this process has started";
                Err(self.create_identity_error(reason.to_owned()))
            }
            Err(error) => Err(StoreError::from_shared(error)),
        };
        if let Err(StoreError::WrongIdentity { .. } | StoreError::UnconfirmedAbsence { .. }) =
            result
        {
            self.get_suspension().request_check();
        }
        result
    }

    /// Runs `request` beside [`Self::confirm_identity`], and returns its result only if that passes.
    pub async fn run_confirmed<T>(
        &self,
        request: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let (result, confirmation) = tokio::join!(request, self.confirm_identity());
        confirmation.and(result)
    }

    /// `None` for the marker or the record rests on one 404.
    pub(crate) async fn read_identity(&self) -> Result<Option<StoredIdentity>, StoreError> {
        let Some((marker, fingerprint)) = self.read_marker().await? else {
            return Ok(None);
        };
        let record = (self.read_identity_object(&marker.format_record_key())).await?;
        Ok(Some(StoredIdentity {
            marker,
            fingerprint,
            record: record.map(|(record, _)| record),
        }))
    }

    pub(crate) async fn read_existing_marker(&self) -> Result<(Marker, Fingerprint), StoreError> {
        let read = || async {
            let key = MARKER_KEY.to_owned();
            (self.read_marker().await?).ok_or(StoreError::UnconfirmedAbsence { key })
        };
        read.retry(ConstantBuilder::new().with_delay(ABSENCE_RETRY_DELAY))
            .when(|error| matches!(error, StoreError::UnconfirmedAbsence { .. }))
            .await
    }

    async fn read_marker(&self) -> Result<Option<(Marker, Fingerprint)>, StoreError> {
        let Some((marker, part)) = self.read_identity_object(MARKER_KEY).await? else {
            return Ok(None);
        };
        let Some(directory) = self.get_directory() else {
            let fingerprint = Fingerprint::Object {
                location: self.get_location().trim_end_matches('/').to_owned(),
                modified_seconds: part.modified_seconds,
                // S3 reports this version for an older object once versioning is enabled.
                version: part.version.filter(|version| version != "null"),
            };
            return Ok(Some((marker, fingerprint)));
        };
        let path = directory.join(IDENTITY_PREFIX);
        let request = async {
            let result = run_blocking(|| std::fs::metadata(path)).await;
            result.map_err(|error| object_store::Error::Generic {
                store: "directory",
                source: error.into(),
            })
        };
        let metadata = self.await_request(MARKER_KEY, 0, request).await?;
        let birth_time =
            (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let fingerprint = Fingerprint::Directory {
            inode: metadata.ino(),
            birth_time: birth_time.filter(|time| !time.is_zero()),
        };
        Ok(Some((marker, fingerprint)))
    }

    async fn read_identity_object<T: DeserializeOwned>(
        &self,
        key: &str,
    ) -> Result<Option<(T, ObjectPart)>, StoreError> {
        retry_corrupt_read(|| async {
            match self.read_part(key, None).await {
                Err(StoreError::NotFound { .. }) => Ok(None),
                Err(error) => Err(error),
                Ok(part) => Ok(Some((ENVELOPE.decode_value(key, &part.data)?, part))),
            }
        })
        .await
    }

    /// With [`PutMode::Create`], an existing object stays, and is no error.
    pub(crate) async fn put_identity_object(
        &self,
        key: &str,
        value: &impl Serialize,
        mode: PutMode,
    ) -> Result<(), StoreError> {
        let is_conditional = mode == PutMode::Create;
        let data = ENVELOPE.encode_value(value);
        match self.send_put(key, data, mode.into()).await {
            Err(StoreError::Conflict { .. }) if is_conditional => {}
            result => result?,
        }
        self.sync_directory_entries(key).await
    }

    /// The id depends only on the store, so that concurrent authors write the same record.
    pub(crate) async fn build_record(
        &self,
        marker: Marker,
        fingerprint: Fingerprint,
        predecessors: Vec<StoreId>,
    ) -> IdentityRecord {
        let hash = xxhash_rust::xxh3::xxh3_64(&ENVELOPE.encode_value(&(marker, &fingerprint)));
        IdentityRecord {
            id: StoreId(hash.max(1)),
            fingerprint,
            name: self.resolve_name().await,
            predecessors,
            successor: None,
        }
    }

    pub(crate) fn create_identity_error(&self, reason: String) -> StoreError {
        let store = self.get_location().to_owned();
        StoreError::WrongIdentity { store, reason }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fingerprint_survives_remounts_and_proxies_but_no_copy() {
        let build_directory = |inode, seconds: Option<u64>| Fingerprint::Directory {
            inode,
            birth_time: seconds.map(Duration::from_secs),
        };
        let build_object =
            |location: &str, modified_seconds, version: Option<&str>| Fingerprint::Object {
                location: location.to_owned(),
                modified_seconds,
                version: version.map(str::to_owned),
            };
        let directory = build_directory(7, Some(100));
        let object = build_object("s3://a/b", 100, Some("v1"));
        for (original, other, expected) in [
            (&directory, build_directory(8, Some(100)), true),
            (&directory, build_directory(7, None), true),
            (&directory, build_directory(7, Some(101)), false),
            (&directory, build_directory(8, None), false),
            (&object, build_object("s3://a/b", 100, None), true),
            (&object, build_object("s3://a/c", 100, Some("v1")), false),
            (&object, build_object("s3://a/b", 101, Some("v1")), false),
            (&object, build_object("s3://a/b", 100, Some("v2")), false),
            (&object, directory.clone(), false),
        ] {
            assert_eq!(original.is_same_object(&other), expected, "{other:?}");
            assert_eq!(other.is_same_object(original), expected, "{other:?}");
        }
    }
}
