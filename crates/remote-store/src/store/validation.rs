//! Tests that a store refuses a damaged upload, and lets only one create of a key succeed.
//!
//! Only a request that must fail and succeeds is a defect. No error or delay of a correct store is one.

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutOptions};

use super::budget::{PROBE_KEY_COUNT, RequestKind};
use crate::keys::PROBES_PREFIX;
use crate::upload_checksums::ReplacementBody;
use crate::{RemoteStore, StoreError};

const PROBE_BODY: Bytes = Bytes::from_static(b"probe");
/// Differs from [`PROBE_BODY`] in one bit.
const DAMAGED_BODY: Bytes = Bytes::from_static(b"probd");
const RACE_COUNT: usize = 4;
const CREATES_PER_RACE: usize = 3;

/// Resolves to the defects of a store. A race finds one only by chance, so it is never repeated.
pub(super) type StoreDefects = Shared<BoxFuture<'static, Vec<&'static str>>>;

impl RemoteStore {
    /// Fails unless the store answers the probes that have a definite result. The races start after
    /// those, so they add no load to a failing store, and outlive the timeout of the caller.
    pub(super) async fn start_validation(&self) -> Result<StoreDefects, StoreError> {
        let (ignores_condition, ignores_checksum) = tokio::try_join!(
            self.accepts_repeated_create(),
            self.accepts_damaged_upload()
        )?;
        let race_count = if self.shared.directory.is_some() || ignores_condition {
            0
        } else {
            RACE_COUNT
        };
        let races = (0..race_count).map(|_| tokio::spawn(self.clone().count_race_winners()));
        let defects = join_all(races).map(move |winner_counts| {
            let has_race = winner_counts.into_iter().flatten().any(|count| count > 1);
            let defects = [
                (
                    ignores_condition,
                    "ignores conditional writes (If-None-Match)",
                ),
                (
                    has_race,
                    "lets overlapping conditional writes of one key all succeed",
                ),
                (
                    ignores_checksum,
                    "accepts an upload that differs from its checksum (Content-MD5)",
                ),
            ];
            defects
                .into_iter()
                .filter_map(|(is_present, defect)| is_present.then_some(defect))
                .collect()
        });
        Ok(defects.boxed().shared())
    }

    async fn accepts_repeated_create(&self) -> Result<bool, StoreError> {
        let key = format!("{PROBES_PREFIX}conditional-write");
        let is_refusal = |error: &StoreError| matches!(error, StoreError::Conflict { .. });
        let create = || self.accepts_probe(&key, PutMode::Create.into(), is_refusal);
        Ok(create().await? && create().await?)
    }

    async fn accepts_damaged_upload(&self) -> Result<bool, StoreError> {
        if self.shared.directory.is_some() {
            return Ok(false);
        }
        let index = rand::random_range(0..PROBE_KEY_COUNT);
        let (key, mut options) = (
            format!("{PROBES_PREFIX}checksum-{index}"),
            PutOptions::default(),
        );
        options.extensions.insert(ReplacementBody(DAMAGED_BODY));
        self.accepts_probe(&key, options, StoreError::is_checksum_refusal)
            .await
    }

    /// An error for which `is_refusal` holds is expected, and does not count as a failure of the store.
    async fn accepts_probe(
        &self,
        key: &str,
        options: PutOptions,
        is_refusal: fn(&StoreError) -> bool,
    ) -> Result<bool, StoreError> {
        let put = |factor| {
            self.put_object(key, PROBE_BODY, options, factor)
                .map(|result| match result {
                    Err(error) if is_refusal(&error) => Ok(false),
                    result => result.map(|()| true),
                })
        };
        let byte_count = PROBE_BODY.len() as u64;
        self.send_within_budget(RequestKind::Write, key, byte_count, put)
            .await
    }

    /// Sends overlapping creates of a new key, and returns how many succeed. They bypass the retry
    /// budget, because a correct store may fail or throttle any of them.
    async fn count_race_winners(self) -> usize {
        let key = format!("{PROBES_PREFIX}race-{:032x}", rand::random::<u128>());
        let create = |_| self.put_object(&key, PROBE_BODY, PutMode::Create.into(), 1);
        let results = join_all((0..CREATES_PER_RACE).map(create)).await;
        tokio::spawn(async move {
            let path = Path::from(key.as_str());
            self.await_request(&key, 0, self.shared.backend.delete(&path))
                .await
        });
        results.into_iter().flatten().count()
    }
}
