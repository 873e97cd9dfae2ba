//! Applies a [`ReadBudget`] or a [`RetryBudget`] to every request of a process.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use object_store::PutOptions;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use walbroker_core::retry_budget::{
    Admission, BudgetedRequest, ReadBudget, RetryBudget, TRIAL_INTERVAL,
};
use walbroker_health::StoreFailure;
use xxhash_rust::xxh3::xxh3_64;

use crate::keys::PROBES_PREFIX;
use crate::{RemoteStore, StoreError};

/// A larger body is never resent outside the budget, and never tests a failing store.
pub(super) const MAX_SMALL_BODY_BYTES: u64 = 4 << 10;
/// The retry of a larger body gets this multiple of the timeout, in case the store is only slow.
pub(super) const RETRY_TIMEOUT_FACTOR: u32 = 2;
/// A request fails after it has waited this many times [`TRIAL_INTERVAL`] for the budget.
pub(super) const MAX_WAIT_COUNT: u32 = 4;
/// Some stores limit the rate of writes to one key, and a whole fleet probes after an outage.
pub(super) const PROBE_KEY_COUNT: u8 = 64;
/// A failure that no request repeats for this long has ended, as when an upload lease moved away.
const FAILURE_LIFETIME: Duration = Duration::from_secs(15);

/// A store can fail one of these and serve the others, as a full or read-only one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestKind {
    Read,
    List,
    Write,
    Delete,
}

#[derive(Default)]
struct ClassState {
    budget: RetryBudget,
    /// Replaces `budget` in a class of [`RequestKind::Read`].
    read_budget: ReadBudget,
    last_error: String,
    /// The first and last time of an unbroken series of failures.
    failure_times: Option<(Instant, Instant)>,
}

impl ClassState {
    fn record_failure(&mut self, error: &StoreError) {
        let now = Instant::now();
        let first_time = self.get_failure_times().map_or(now, |(first, _)| first);
        (self.last_error, self.failure_times) = (error.to_string(), Some((first_time, now)));
    }

    fn get_failure_times(&self) -> Option<(Instant, Instant)> {
        (self.failure_times).filter(|(_, last)| last.elapsed() < FAILURE_LIFETIME)
    }
}

/// One budget for each kind of request and first component of its key.
pub(super) struct RequestBudgets {
    start_time: Instant,
    classes: Mutex<BTreeMap<(RequestKind, u64), ClassState>>,
}

impl RequestBudgets {
    pub(super) fn new() -> Self {
        Self {
            start_time: Instant::now(),
            classes: Mutex::default(),
        }
    }

    fn update_class<T>(
        &self,
        kind: RequestKind,
        key: &str,
        update: impl FnOnce(&mut ClassState, walbroker_core::Instant) -> T,
    ) -> T {
        let prefix = key.split_once('/').map_or("", |(prefix, _)| prefix);
        let mut classes = self.classes.lock();
        let now = walbroker_core::Instant::ZERO + self.start_time.elapsed();
        let class = (kind, xxh3_64(prefix.as_bytes()));
        update(classes.entry(class).or_default(), now)
    }
}

impl RemoteStore {
    /// Returns the longest current series of failures among the kinds of requests.
    pub fn find_failure(&self) -> Option<StoreFailure> {
        let classes = self.shared.budgets.classes.lock();
        let failures = classes.values().filter_map(|class| {
            let (first_time, last_time) = class.get_failure_times()?;
            Some(StoreFailure {
                duration: last_time - first_time,
                last_error: class.last_error.clone(),
            })
        });
        failures.max_by_key(|failure| failure.duration)
    }

    /// Runs `send` once the budget admits it, or fails with [`StoreError::Suspended`]. `send`
    /// receives the factor for its timeout.
    pub(super) async fn send_within_budget<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        kind: RequestKind,
        key: &str,
        body_bytes: u64,
        send: impl FnOnce(u32) -> F,
    ) -> Result<T, StoreError> {
        let directory = key.rsplit_once('/').map_or("", |(directory, _)| directory);
        let request = BudgetedRequest {
            group: xxh3_64(directory.as_bytes()),
            body_bytes,
        };
        let admission = self.wait_for_admission(kind, key, request).await?;
        let is_large_retry =
            body_bytes > MAX_SMALL_BODY_BYTES && admission != Admission::Send { is_retry: false };
        if is_large_retry && admission == Admission::Trial {
            let budgets = &self.shared.budgets;
            (Box::pin(self.send_trial_probe(key)).await).inspect_err(|error| {
                budgets.update_class(kind, key, |class, _| class.record_failure(error));
            })?;
        }
        let timeout_factor = if is_large_retry {
            RETRY_TIMEOUT_FACTOR
        } else {
            1
        };
        let result = Box::pin(send(timeout_factor)).await;
        let failure = result.as_ref().err().filter(|error| {
            // A range beyond the object's end is an answer, which each compressed segment can give.
            (error.is_transient() && !error.is_invalid_range())
                || matches!(
                    error,
                    StoreError::PermissionDenied { .. }
                        | StoreError::MissingBucket { .. }
                        | StoreError::WrongRegion { .. }
                )
        });
        self.shared.budgets.update_class(kind, key, |class, now| {
            let is_success = failure.is_none();
            match kind {
                RequestKind::Read => class
                    .read_budget
                    .record_result(xxh3_64(key.as_bytes()), is_success),
                _ => class.budget.record_result(now, request, is_success),
            }
            match failure {
                Some(error) => class.record_failure(error),
                None => class.failure_times = None,
            }
        });
        result
    }

    async fn wait_for_admission(
        &self,
        kind: RequestKind,
        key: &str,
        request: BudgetedRequest,
    ) -> Result<Admission, StoreError> {
        let budgets = &self.shared.budgets;
        for wait_count in 0..=MAX_WAIT_COUNT {
            if wait_count > 0 {
                sleep(TRIAL_INTERVAL).await;
            }
            let admission = budgets.update_class(kind, key, |class, now| match kind {
                RequestKind::Read => class.read_budget.admit_read(now, xxh3_64(key.as_bytes())),
                _ => class.budget.admit_request(now, request),
            });
            if admission != Admission::Refused {
                return Ok(admission);
            }
        }
        Err(StoreError::Suspended {
            key: key.to_owned(),
            last_error: budgets.update_class(kind, key, |class, _| class.last_error.clone()),
        })
    }

    async fn send_trial_probe(&self, key: &str) -> Result<(), StoreError> {
        let index = rand::random_range(0..PROBE_KEY_COUNT);
        let (probe_key, data) = (
            format!("{PROBES_PREFIX}trial-{index}"),
            Bytes::from("probe"),
        );
        self.put_object(
            &probe_key,
            data,
            PutOptions::default(),
            RETRY_TIMEOUT_FACTOR,
        )
        .await
        .map_err(|error| StoreError::Suspended {
            key: key.to_owned(),
            last_error: error.to_string(),
        })
    }
}
