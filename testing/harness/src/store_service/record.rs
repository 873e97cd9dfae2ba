//! The history of the requests that the store service received.

use serde::{Deserialize, Serialize};

use super::StoreFault;

/// About 2 GiB of records.
const MAX_RECORD_COUNT: usize = 10_000_000;

/// The kind of an S3 request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestMethod {
    Put,
    Get,
    List,
    Delete,
}

/// What a request did in the store. A fault may have hidden it from the caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestOutcome {
    /// A PUT stored a key that did not exist.
    Created,
    /// A PUT without a condition replaced an object.
    Overwritten,
    /// A conditional PUT stored nothing, because the key existed.
    AlreadyExists,
    /// A GET, listing or deletion succeeded.
    Succeeded,
    NotFound,
    /// The request had no effect, because of a fault or because it was invalid.
    Failed,
}

/// One request. A bulk deletion has one record per key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    /// The access key id.
    pub caller: String,
    pub method: RequestMethod,
    /// The key, or the prefix of a listing.
    pub key: String,
    /// `CLOCK_MONOTONIC` when the headers arrived.
    pub received_nanos: u64,
    /// `CLOCK_MONOTONIC` when the request was decided. For a PUT that stored an object, it precedes
    /// every request that saw the object.
    pub completed_nanos: u64,
    /// How late the wait for the store's latency ended, if it has one.
    pub lag_micros: Option<u64>,
    /// The received body of a PUT, or the selected range of a GET.
    pub byte_count: u64,
    /// The XXH3-64 of the body of a PUT that arrived whole, or of the log in a compressed segment.
    pub content_hash: Option<u64>,
    pub outcome: RequestOutcome,
    /// The last fault that was applied to the request.
    pub fault: Option<StoreFault>,
}

#[derive(Default)]
pub(super) struct RequestLog {
    pub(super) records: Vec<RequestRecord>,
    pub(super) dropped_count: u64,
}

impl RequestLog {
    pub(super) fn push_record(&mut self, record: RequestRecord) {
        if self.records.len() < MAX_RECORD_COUNT {
            self.records.push(record);
        } else {
            self.dropped_count += 1;
        }
    }
}
