//! Marks: small objects by which a node shows which store it writes to, and notices that the store
//! has lost writes. See [`walbroker_core::store_identity::judge_store`].
//!
//! Each mark has a key of its own, so that a PUT which lands late cannot look like a lost write.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use object_store::PutOptions;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;
use walbroker_core::NodeId;
use walbroker_core::store_identity::plan_mark;

use crate::keys::MARKS_PREFIX;
use crate::{RemoteStore, StoreError};

/// A node deletes its older marks in groups of this size, and keeps as many.
const RETAINED_MARK_COUNT: usize = 4;

/// Covers the three requests of a check on the slowest store that meets the upload promise.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Smaller segments wait for the next periodic check, until together they reach this size. It is
/// the smallest upload window, so the wait never limits the upload rate.
const MAX_DEFERRED_BYTES: u64 = 256 << 10;
/// What one segment counts at least toward [`MAX_DEFERRED_BYTES`], which bounds their number.
const MIN_COUNTED_BYTES: u64 = 16 << 10;

/// Names one mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub node: NodeId,
    pub sequence: u64,
    pub nonce: u64,
}

impl Mark {
    fn format_key(self) -> String {
        let prefix = format_mark_prefix(self.node);
        format!("{prefix}{:020}-{:016x}", self.sequence, self.nonce)
    }
}

fn format_mark_prefix(node: NodeId) -> String {
    format!("{MARKS_PREFIX}{node}/")
}

fn parse_sequence(key: &str) -> Option<u64> {
    key.rsplit_once('/')?.1.split_once('-')?.0.parse().ok()
}

/// Connects the writes of a process to the task that has its marks witnessed.
#[derive(Debug, Default)]
pub struct Confirmations {
    is_required: AtomicBool,
    request: Notify,
    urgent_request: Notify,
    /// The size of the writes that have asked since the last check began.
    deferred_bytes: AtomicU64,
    /// Until when the last confirmation also covers the writes that begin after it.
    confirmation: watch::Sender<Option<Instant>>,
    wait_start_time: parking_lot::Mutex<Option<Instant>>,
}

impl Confirmations {
    /// Makes every later segment, tail object and checkpoint wait for [`Self::confirm_store`].
    pub fn require_confirmation(&self) {
        self.is_required.store(true, Relaxed);
    }

    /// Returns when a write has asked for a confirmation.
    pub async fn wait_for_request(&self) {
        self.request.notified().await;
    }

    /// Waits until `deadline`, or until the writes that have asked are too large to wait for it.
    pub async fn collect_requests(&self, deadline: Instant) {
        _ = tokio::time::timeout_at(deadline, self.urgent_request.notified()).await;
        self.deferred_bytes.store(0, Relaxed);
    }

    /// Releases the writes that have begun, and those that begin within `check_duration`, by when
    /// the next check will end. So a steady stream of writes never waits, however slow the store is.
    pub fn confirm_store(&self, check_duration: Duration) {
        let expiry = Instant::now() + check_duration.min(CONFIRMATION_TIMEOUT / 2);
        self.confirmation.send_replace(Some(expiry));
        self.wait_start_time.lock().take();
    }

    /// Returns for how long writes have been waiting for a confirmation.
    pub fn get_wait_duration(&self) -> Duration {
        (self.wait_start_time.lock()).map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Requests a confirmation at once. The future completes with it, or with a recent one.
    pub(crate) fn request_confirmation(&self) -> impl Future<Output = ()> + use<> {
        self.request_for_write(MAX_DEFERRED_BYTES)
    }

    fn request_for_write(&self, byte_count: u64) -> impl Future<Output = ()> + use<> {
        let byte_count = byte_count.max(MIN_COUNTED_BYTES);
        if self.deferred_bytes.fetch_add(byte_count, Relaxed) + byte_count >= MAX_DEFERRED_BYTES {
            self.urgent_request.notify_one();
        }
        let mut receiver = self.confirmation.subscribe();
        let is_required =
            self.is_required.load(Relaxed) && *receiver.borrow() < Some(Instant::now());
        if is_required {
            self.wait_start_time.lock().get_or_insert_with(Instant::now);
        }
        self.request.notify_one();
        async move {
            if is_required {
                _ = receiver.changed().await;
            }
        }
    }
}

impl RemoteStore {
    /// Stores the next mark of `node`. Fails with [`StoreError::LostWrites`], and writes nothing, if
    /// the store has no mark at or above `confirmed_sequence`.
    pub async fn write_mark(
        &self,
        node: NodeId,
        confirmed_sequence: u64,
    ) -> Result<Mark, StoreError> {
        self.confirm_cluster().await?;
        let objects = self.list_objects(&format_mark_prefix(node)).await?;
        let mut keys: Vec<_> = objects.into_iter().map(|object| object.key).collect();
        let sequences = keys.iter().filter_map(|key| parse_sequence(key));
        let sequence =
            plan_mark(confirmed_sequence, sequences.max().unwrap_or(0)).ok_or_else(|| {
                StoreError::LostWrites {
                    store: self.get_location().to_owned(),
                    node,
                }
            })?;
        let mark = Mark {
            node,
            sequence,
            nonce: rand::random(),
        };
        let key = mark.format_key();
        self.send_put(&key, Bytes::from_static(b"mark"), PutOptions::default())
            .await?;
        self.sync_directory_entries(&key).await?;
        if keys.len() >= 2 * RETAINED_MARK_COUNT {
            keys.truncate(keys.len() - RETAINED_MARK_COUNT);
            let store = self.clone();
            // The next mark repeats a deletion that fails.
            tokio::spawn(async move { store.delete_objects(keys).await });
        }
        Ok(mark)
    }

    /// Returns whether the store holds `mark`.
    pub async fn has_mark(&self, mark: Mark) -> Result<bool, StoreError> {
        match self.read_part(&mark.format_key(), None).await {
            Err(StoreError::NotFound { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Runs `write` while the store is being confirmed, and succeeds only after both. A write with a
    /// small `byte_count` shares a later check, and one with `None` never does.
    pub(crate) async fn confirm_write<T>(
        &self,
        byte_count: Option<u64>,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let confirmation =
            (self.get_confirmations()).request_for_write(byte_count.unwrap_or(MAX_DEFERRED_BYTES));
        let value = write.await?;
        match tokio::time::timeout(CONFIRMATION_TIMEOUT, confirmation).await {
            Ok(()) => Ok(value),
            Err(_) => Err(StoreError::Timeout {
                key: MARKS_PREFIX.to_owned(),
                timeout: CONFIRMATION_TIMEOUT,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn small_writes_share_a_check_until_they_fill_the_smallest_window() {
        let confirmations = Confirmations::default();
        confirmations.require_confirmation();
        let deadline = Instant::now() + Duration::from_secs(3600);
        let is_due = || {
            confirmations
                .collect_requests(deadline)
                .now_or_never()
                .is_some()
        };
        let mut writes = Vec::new();
        for _ in 0..8 {
            assert!(!is_due());
            writes.push(Box::pin(confirmations.request_for_write(32 << 10)));
        }
        assert!(is_due());
        assert!(
            writes
                .iter_mut()
                .all(|write| write.now_or_never().is_none())
        );
        confirmations.confirm_store(Duration::ZERO);
        assert!(
            writes
                .iter_mut()
                .all(|write| write.now_or_never().is_some())
        );

        drop(confirmations.request_for_write(1));
        assert!(!is_due());
        drop(confirmations.request_confirmation());
        assert!(is_due());
    }
}
