//! Requests to the object store, each with a timeout and within a retry budget.

mod budget;
mod multipart;
mod validation;

use std::error::Error;
use std::ops::Range;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::{Attributes, GetOptions, ObjectStore, ObjectStoreExt, PutMode, PutOptions};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use walbroker_catalog::CatalogPosition;
use walbroker_core::retry_budget::TRIAL_INTERVAL;
use walbroker_core::{CatalogVersion, ClusterId};

use self::budget::{
    MAX_SMALL_BODY_BYTES, MAX_WAIT_COUNT, RETRY_TIMEOUT_FACTOR, RequestBudgets, RequestKind,
};
use self::validation::StoreDefects;
use crate::blocking::run_blocking;
use crate::checkpoints::PageListBudget;
use crate::connections::ConnectionPools;
use crate::directory::list_files;
use crate::directory_threads::DirectoryThreads;
use crate::identity::IdentityState;
use crate::keys::PROBES_PREFIX;
use crate::pending_uploads::PendingUploads;
use crate::permissions::put_file;
use crate::segment_blocks::FrameIndexCache;
use crate::segment_confirmation::SegmentConfirmation;
use crate::segments::MAX_COMPARISON_BYTES;
use crate::{StoreError, StoreSettings, Suspension};

/// The body size that doubles a request's timeout.
const TIMEOUT_UNIT_BYTES: f64 = (16 << 20) as f64;

/// A call that returns a whole listing gets the timeout of a body of this size.
const LISTING_BYTES: u64 = 1 << 30;

const MAX_INTERRUPTED_RETRIES: usize = 3;

/// How often the S3 client itself repeats a request without a large body.
const MAX_IMMEDIATE_RETRIES: usize = 2;

/// The result of a conditional create. In both cases the store holds the given content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CreateOutcome {
    Created,
    /// The object existed, possibly from an attempt of this call whose reply was lost.
    AlreadyStored,
}

/// An entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredObject {
    pub key: String,
    pub byte_count: u64,
}

/// The reply to a read.
pub(crate) struct ObjectPart {
    pub(crate) data: Bytes,
    pub(crate) object_bytes: u64,
    pub(crate) attributes: Attributes,
    pub(crate) modified_seconds: i64,
    pub(crate) version: Option<String>,
}

/// A handle to the object store. Clones share their connections.
#[derive(Clone)]
pub struct RemoteStore {
    shared: Arc<Shared>,
}

struct Shared {
    backend: Box<dyn ObjectStore>,
    /// A client without retries, for large bodies. `None` for a directory, which has none anyway.
    bulk_backend: Option<Box<dyn ObjectStore>>,
    pools: ConnectionPools,
    budgets: RequestBudgets,
    location: String,
    settings: StoreSettings,
    identity: IdentityState,
    /// `None` for S3.
    directory: Option<PathBuf>,
    directory_threads: Option<DirectoryThreads>,
    timeout: Duration,
    /// The positions that the store has not yet proved to hold.
    expected_positions: Mutex<Vec<CatalogPosition>>,
    /// The highest version among all expected positions.
    expected_version: AtomicU64,
    is_location_confirmed: AtomicBool,
    suspension: Suspension,
    page_list_budget: PageListBudget,
    /// Set once the store has answered the checks that precede the first conditional create.
    validation: OnceCell<StoreDefects>,
    /// One for each byte that comparisons of stored segments may hold in memory.
    comparison_permits: Semaphore,
    segment_confirmation: SegmentConfirmation,
    frame_index_cache: FrameIndexCache,
    pending_uploads: PendingUploads,
}

impl std::fmt::Debug for RemoteStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_tuple("RemoteStore")
            .field(&self.shared.location)
            .finish()
    }
}

impl RemoteStore {
    /// Validates `settings` and sends no request.
    pub fn open(settings: &StoreSettings) -> Result<Self, StoreError> {
        Self::build_handle(settings, false)
    }

    /// Opens a location that the caller's disk has used: see [`Self::confirm_location`]. It neither
    /// creates nor accesses a directory, whose file system may be down.
    pub fn open_confirmed(settings: &StoreSettings) -> Result<Self, StoreError> {
        Self::build_handle(settings, true).inspect(Self::confirm_location)
    }

    fn build_handle(settings: &StoreSettings, is_lazy: bool) -> Result<Self, StoreError> {
        let location = settings.store.clone().ok_or_else(|| {
            StoreError::InvalidSettings(
                "store is not set: pass --store or set WALBROKER_STORE".to_owned(),
            )
        })?;
        let timeout = settings.get_timeout()?;
        let pools = ConnectionPools::new();
        let (backend, bulk_backend, directory) = match location.strip_prefix("s3://") {
            Some(bucket_and_prefix) => (
                settings.build_s3_backend(bucket_and_prefix, MAX_IMMEDIATE_RETRIES, &pools)?,
                Some(settings.build_s3_backend(bucket_and_prefix, 0, &pools)?),
                None,
            ),
            None => (
                settings.build_directory_backend(&location, is_lazy)?,
                None,
                Some(PathBuf::from(&location)),
            ),
        };
        let start_threads =
            |path| DirectoryThreads::new().map_err(|cause| StoreError::Io { path, cause });
        let shared = Shared {
            backend,
            bulk_backend,
            pools,
            budgets: RequestBudgets::new(),
            location,
            settings: settings.clone(),
            identity: IdentityState::default(),
            directory_threads: directory.clone().map(start_threads).transpose()?,
            directory,
            timeout,
            expected_positions: Mutex::default(),
            expected_version: AtomicU64::default(),
            is_location_confirmed: AtomicBool::default(),
            suspension: Suspension::default(),
            page_list_budget: PageListBudget::default(),
            validation: OnceCell::new(),
            segment_confirmation: SegmentConfirmation::default(),
            comparison_permits: Semaphore::new(MAX_COMPARISON_BYTES as usize),
            frame_index_cache: FrameIndexCache::new(),
            pending_uploads: PendingUploads::default(),
        };
        Ok(Self {
            shared: Arc::new(shared),
        })
    }

    /// Like [`Self::open`], but does not create a missing directory.
    pub fn open_existing(settings: &StoreSettings) -> Result<Self, StoreError> {
        match settings.store.clone() {
            Some(store)
                if !store.is_empty()
                    && !store.contains("://")
                    && matches!(std::fs::exists(&store), Ok(false)) =>
            {
                Err(StoreError::NotInitialized { store })
            }
            _ => Self::open(settings),
        }
    }

    /// Returns the directory or `s3://` URL of the store.
    pub fn get_location(&self) -> &str {
        &self.shared.location
    }

    /// See [`StoreSettings::format_name`].
    pub async fn resolve_name(&self) -> String {
        let settings = self.shared.settings.clone();
        run_blocking(move || settings.format_name()).await
    }

    pub(crate) fn get_identity_state(&self) -> &IdentityState {
        &self.shared.identity
    }

    /// Returns `None` for S3.
    pub(crate) fn get_directory(&self) -> Option<&std::path::Path> {
        self.shared.directory.as_deref()
    }

    #[cfg(test)]
    pub(crate) fn get_pools(&self) -> &ConnectionPools {
        &self.shared.pools
    }

    /// Waits until a read of a directory may open a file. On S3, the HTTP client takes the permit.
    pub(crate) async fn acquire_file_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.shared.directory.as_ref()?;
        Some(self.shared.pools.acquire_permit().await)
    }

    pub(crate) fn get_pending_uploads(&self) -> &PendingUploads {
        &self.shared.pending_uploads
    }

    pub(crate) fn get_segment_confirmation(&self) -> &SegmentConfirmation {
        &self.shared.segment_confirmation
    }

    pub(crate) fn get_frame_index_cache(&self) -> &FrameIndexCache {
        &self.shared.frame_index_cache
    }

    pub(crate) fn get_comparison_permits(&self) -> &Semaphore {
        &self.shared.comparison_permits
    }

    /// Returns the state that this handle shares with the task that checks the store.
    pub fn get_suspension(&self) -> &Suspension {
        &self.shared.suspension
    }

    /// Returns the memory budget of the runs that this handle and its clones load or write.
    pub fn get_page_list_budget(&self) -> &PageListBudget {
        &self.shared.page_list_budget
    }

    /// Refuses writes, deletions and reads of the log and the chain until the store proves to hold
    /// `position`. Ids repeat between clusters and between forks of one, so a node with a wrong
    /// `store` setting would otherwise treat foreign objects as its own.
    pub fn expect_position(&self, position: CatalogPosition) {
        self.shared.expected_positions.lock().push(position);
        (self.shared.expected_version).fetch_max(position.version.0, Relaxed);
    }

    /// Returns the version that the catalog is known to have reached.
    pub(crate) fn get_expected_version(&self) -> CatalogVersion {
        CatalogVersion(self.shared.expected_version.load(Relaxed))
    }

    /// Records that the caller's disk has used this location. If it then seems to hold no cluster,
    /// that is a fault of the store, and no wrong setting.
    pub fn confirm_location(&self) {
        self.shared.is_location_confirmed.store(true, Relaxed);
    }

    pub(crate) fn is_location_confirmed(&self) -> bool {
        self.shared.is_location_confirmed.load(Relaxed)
    }

    /// Does [`Self::expect_position`] for any history of `cluster`.
    pub(crate) fn expect_catalog(&self, cluster: ClusterId, version: CatalogVersion) {
        self.expect_position(CatalogPosition {
            cluster,
            version,
            batch_id: None,
        });
    }

    /// Enforces [`Self::expect_position`] and [`Self::require_identity`]. It needs no write access.
    pub(crate) async fn confirm_cluster(&self) -> Result<(), StoreError> {
        self.confirm_positions().await?;
        if self.is_identity_check_pending() {
            self.check_identity().await?;
        }
        Ok(())
    }

    pub(crate) async fn confirm_positions(&self) -> Result<(), StoreError> {
        let positions = self.shared.expected_positions.lock().clone();
        if !positions.is_empty() {
            try_join_all(
                positions
                    .iter()
                    .map(|&position| self.check_catalog_position(position)),
            )
            .await?;
            (self.shared.expected_positions.lock())
                .retain(|position| !positions.contains(position));
        }
        Ok(())
    }

    pub(crate) async fn validate_store(&self) -> Result<(), StoreError> {
        self.shared.suspension.require_inactive()?;
        let validation = self.shared.validation.get_or_try_init(|| async {
            self.confirm_positions().await?;
            // The probes must not write to a copy.
            if self.find_store_id().is_none() {
                self.check_identity().await?;
            }
            self.start_validation().await
        });
        // Callers queue on the cell, so each needs a timeout of its own.
        let timeout = self.shared.timeout;
        let to_error = |_| StoreError::Timeout {
            key: PROBES_PREFIX.to_owned(),
            timeout,
        };
        let lookups = &self.shared.pools.lookups;
        let result = lookups.run_with_timeout(timeout, validation).await;
        let defects = result.map_err(to_error)??.clone().await;
        if !defects.is_empty() {
            return Err(StoreError::UnsafeStore {
                store: self.get_location().to_owned(),
                defects: defects.join(", and "),
            });
        }
        // A new identity needs conditional writes.
        if self.find_store_id().is_none() {
            let result = tokio::time::timeout(timeout, self.establish_identity()).await;
            result.map_err(to_error)??;
        }
        Ok(())
    }

    /// Creates `key` unless it exists. `Ok` proves that the store holds exactly `data`, and
    /// [`StoreError::Mismatch`] that it holds something else. Any other error leaves the outcome
    /// unknown, and repeating the call with the same `data` settles it.
    ///
    /// A caller that must know whether it won a race includes a random number in `data`.
    pub(crate) async fn create_object(
        &self,
        key: &str,
        data: Bytes,
    ) -> Result<CreateOutcome, StoreError> {
        self.create_object_with_attributes(key, data, Attributes::new())
            .await
    }

    /// A directory store does not keep `attributes`.
    pub(crate) async fn create_object_with_attributes(
        &self,
        key: &str,
        data: Bytes,
        attributes: Attributes,
    ) -> Result<CreateOutcome, StoreError> {
        self.validate_store().await?;
        let mut options = PutOptions::from(PutMode::Create);
        if self.shared.directory.is_none() {
            options.attributes = attributes;
        }
        let byte_count = data.len() as u64;
        let create = |factor| self.put_and_compare(key, data, options, factor);
        (self.send_within_budget(RequestKind::Write, key, byte_count, create)).await
    }

    async fn put_and_compare(
        &self,
        key: &str,
        data: Bytes,
        options: PutOptions,
        timeout_factor: u32,
    ) -> Result<CreateOutcome, StoreError> {
        let mut retry_count = 0;
        loop {
            let put = self.put_object(key, data.clone(), options.clone(), timeout_factor);
            let put_error = match put.await {
                Ok(()) => {
                    self.sync_directory_entries(key).await?;
                    return Ok(CreateOutcome::Created);
                }
                Err(error @ StoreError::Timeout { .. }) => return Err(error),
                Err(error) => error,
            };
            // A conflict may be a 409 that stored nothing, and a failed request may have stored the
            // object, so only the stored content decides.
            let mut result = self.read_object(key).await;
            // The difference may be in the response only.
            if matches!(&result, Ok(Some(stored)) if *stored != data) {
                result = self.read_object(key).await;
            }
            match result {
                Ok(Some(stored)) if stored == data => return Ok(CreateOutcome::AlreadyStored),
                Ok(Some(_)) => {
                    return Err(StoreError::Mismatch {
                        key: key.to_owned(),
                    });
                }
                // MinIO closes its connection after a 412, which interrupts the pool's next request,
                // and `object_store` does not repeat an interrupted conditional PUT.
                Ok(None) if is_interrupted(&put_error) && retry_count < MAX_INTERRUPTED_RETRIES => {
                    retry_count += 1
                }
                Err(read_error) if matches!(put_error, StoreError::Conflict { .. }) => {
                    return Err(read_error);
                }
                Ok(None) | Err(_) => return Err(put_error),
            }
        }
    }

    pub(crate) async fn send_put(
        &self,
        key: &str,
        data: Bytes,
        options: PutOptions,
    ) -> Result<(), StoreError> {
        let byte_count = data.len() as u64;
        let put = |factor| self.put_object(key, data, options, factor);
        (self.send_within_budget(RequestKind::Write, key, byte_count, put)).await
    }

    async fn put_object(
        &self,
        key: &str,
        data: Bytes,
        options: PutOptions,
        timeout_factor: u32,
    ) -> Result<(), StoreError> {
        let (path, byte_count) = (Path::from(key), data.len() as u64);
        let backend = (self.shared.bulk_backend.as_ref())
            .filter(|_| byte_count > MAX_SMALL_BODY_BYTES)
            .unwrap_or(&self.shared.backend);
        let timeout = self.get_request_timeout(byte_count) * timeout_factor;
        if let Some(directory) = self.shared.directory.clone() {
            let request = put_file(directory, key.to_owned(), [Ok(data)], options.mode);
            return self.await_with_timeout(key, timeout, request).await;
        }
        let request = backend.put_opts(&path, data.into(), options);
        match self.await_with_timeout(key, timeout, request).await {
            // Only a proxy answers a PUT with status 404 and no error code.
            Err(StoreError::NotFound { key }) => Err(StoreError::UnconfirmedAbsence { key }),
            result => result.map(drop),
        }
    }

    /// Returns the content of `key` without verification, or `None` if it does not exist.
    /// An object that it returns survives a power loss.
    pub async fn read_object(&self, key: &str) -> Result<Option<Bytes>, StoreError> {
        match self.read_part(key, None).await {
            Ok(part) => {
                self.sync_directory_entries(key).await?;
                Ok(Some(part.data))
            }
            Err(StoreError::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Reads the whole object, or a non-empty `range` that is cut at the end of the object.
    /// Success does not prove that the object is durable.
    pub(crate) async fn read_part(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<ObjectPart, StoreError> {
        let get = |_| self.get_object(key, GetOptions::new().with_range(range));
        (self.send_within_budget(RequestKind::Read, key, 0, get)).await
    }

    /// Reads the metadata of `key`, and at most one byte. It tries a GET first, because the response
    /// to a failed HEAD has no error code.
    pub(crate) async fn read_header(&self, key: &str) -> Result<ObjectPart, StoreError> {
        let get = |_| async {
            let options = GetOptions::new();
            match self
                .get_object(key, options.clone().with_range(Some(0..1)))
                .await
            {
                Err(error) if error.is_archived_object() => {
                    self.get_object(key, options.with_head(true)).await
                }
                result => result,
            }
        };
        (self.send_within_budget(RequestKind::Read, key, 0, get)).await
    }

    async fn get_object(&self, key: &str, options: GetOptions) -> Result<ObjectPart, StoreError> {
        let (path, is_head) = (Path::from(key), options.head);
        let request = async {
            let permit = self.acquire_file_permit().await;
            Ok((permit, self.shared.backend.get_opts(&path, options).await?))
        };
        // The reply keeps its file open until the body is read.
        let (_permit, reply) = self.await_request(key, 0, request).await?;
        let byte_count = reply.range.end - reply.range.start;
        Ok(ObjectPart {
            object_bytes: reply.meta.size,
            attributes: reply.attributes.clone(),
            modified_seconds: reply.meta.last_modified.timestamp(),
            version: reply.meta.version.clone(),
            data: match is_head {
                true => Bytes::new(),
                false => self.await_request(key, byte_count, reply.bytes()).await?,
            },
        })
    }

    /// Lists in key order every object below `prefix`, which consists of whole path components.
    pub async fn list_objects(&self, prefix: &str) -> Result<Vec<StoredObject>, StoreError> {
        let list = |_| self.collect_listing(prefix);
        (self.send_within_budget(RequestKind::List, prefix, 0, list)).await
    }

    async fn collect_listing(&self, prefix: &str) -> Result<Vec<StoredObject>, StoreError> {
        let mut objects = Vec::new();
        if let Some(directory) = self.shared.directory.clone() {
            let owned_prefix = prefix.to_owned();
            let listing = async {
                let _permit = self.acquire_file_permit().await;
                Ok(run_blocking(move || list_files(&directory, &owned_prefix)).await)
            };
            objects = self.await_request(prefix, LISTING_BYTES, listing).await??;
        } else {
            let mut listing = self.shared.backend.list(Some(&Path::from(prefix)));
            while let Some(entry) = self.await_request(prefix, 0, listing.try_next()).await? {
                objects.push(StoredObject {
                    key: entry.location.into(),
                    byte_count: entry.size,
                });
            }
        }
        objects.sort_unstable();
        Ok(objects)
    }

    /// Returns up to `max_count` keys below `prefix` that sort after `start_key`.
    pub(crate) async fn list_keys_after(
        &self,
        prefix: &str,
        start_key: &str,
        max_count: usize,
    ) -> Result<Vec<String>, StoreError> {
        let (path, start) = (Path::from(prefix), Path::from(start_key));
        let listing = self.shared.backend.list_with_offset(Some(&path), &start);
        // Some stores ignore `start-after`.
        let listing = listing.try_filter(|entry| std::future::ready(entry.location > start));
        let request = (listing.take(max_count))
            .map_ok(|entry| String::from(entry.location))
            .try_collect();
        let list = |_| self.await_request(prefix, 0, request);
        self.send_within_budget(RequestKind::List, prefix, 0, list)
            .await
    }

    /// Returns the distinct path components that follow `prefix` and precede another component.
    pub(crate) async fn list_directories(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        let path = Path::from(prefix);
        let request = self.shared.backend.list_with_delimiter(Some(&path));
        let list = |_| self.await_request(prefix, LISTING_BYTES, request);
        let directories = self
            .send_within_budget(RequestKind::List, prefix, 0, list)
            .await?
            .common_prefixes;
        Ok(directories
            .iter()
            .filter_map(Path::filename)
            .map(str::to_owned)
            .collect())
    }

    /// Covers the wait for the budget, a probe and a PUT.
    pub(crate) fn get_max_write_duration(&self, body_bytes: u64) -> Duration {
        let timeouts = self.get_request_timeout(0) + self.get_request_timeout(body_bytes);
        TRIAL_INTERVAL * MAX_WAIT_COUNT + timeouts * RETRY_TIMEOUT_FACTOR
    }

    /// Returns the timeout of one request whose body has `body_bytes`.
    pub fn get_request_timeout(&self, body_bytes: u64) -> Duration {
        (self.shared.timeout).mul_f64(1.0 + body_bytes as f64 / TIMEOUT_UNIT_BYTES)
    }

    /// Deletes `key`. A key that does not exist is no error.
    pub(crate) async fn send_delete(&self, key: &str) -> Result<(), StoreError> {
        self.shared.suspension.require_inactive()?;
        let path = Path::from(key);
        let request = self.shared.backend.delete(&path);
        let delete = |_| self.await_request(key, 0, request);
        match (self.send_within_budget(RequestKind::Delete, key, 0, delete)).await {
            Err(StoreError::NotFound { .. }) => Ok(()),
            result => result,
        }
    }

    pub(crate) async fn await_request<T>(
        &self,
        key: &str,
        body_bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, StoreError> {
        self.await_with_timeout(key, self.get_request_timeout(body_bytes), request)
            .await
    }

    async fn await_with_timeout<T>(
        &self,
        key: &str,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, StoreError> {
        let start_time = tokio::time::Instant::now();
        let (threads, request) = (self.shared.directory_threads.as_ref(), pin!(request));
        let request = match threads {
            Some(threads) => threads.run_request(request).left_future(),
            None => request.right_future(),
        };
        let lookups = &self.shared.pools.lookups;
        match lookups.run_with_timeout(timeout, request).await {
            Ok(result) => result
                .inspect(|_| self.shared.pools.record_success(start_time))
                .map_err(|cause| StoreError::from_request(key, cause)),
            Err(_) => {
                self.shared.pools.record_timeout(start_time);
                threads.inspect(|threads| threads.record_timeout());
                Err(StoreError::Timeout {
                    key: key.to_owned(),
                    timeout,
                })
            }
        }
    }
}

fn is_interrupted(error: &StoreError) -> bool {
    let StoreError::Request { cause, .. } = error else {
        return false;
    };
    std::iter::successors(cause.source(), |&error| error.source())
        .filter_map(|error| error.downcast_ref::<HttpError>())
        .any(|error| error.kind() == HttpErrorKind::Interrupted)
}
