//! The name lookups of a store handle's HTTP clients.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use object_store::client::{DnsFuture, DnsResolver};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout_at};
use walbroker_proto::resolve_name;

/// Covers the names of a credential provider and of the store, each with glibc's 5 s for a silent server.
pub(crate) const MAX_LOOKUP_WAIT: Duration = Duration::from_secs(11);

/// When the first lookup of each requested host has ended. Later ones fall back to its last addresses.
type ResolutionTimes = HashMap<String, Option<Instant>>;

/// Clones share the state.
#[derive(Clone, Debug, Default)]
pub(crate) struct NameLookups {
    resolution_times: Arc<AssertUnwindSafe<Mutex<ResolutionTimes>>>,
}

impl NameLookups {
    /// Runs `request` with a `timeout` that excludes the first lookup of each host. A command would
    /// otherwise fail beside a silent name server, because it repeats no request.
    pub(crate) async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        request: impl Future<Output = T>,
    ) -> Result<T, Elapsed> {
        let (start_time, mut request) = (Instant::now(), pin!(request));
        let mut deadline = start_time + timeout;
        loop {
            let elapsed = match timeout_at(deadline, &mut request).await {
                Ok(output) => return Ok(output),
                Err(elapsed) => elapsed,
            };
            let times = self.resolution_times.lock();
            let times = times.values().map(|time| time.unwrap_or_else(Instant::now));
            let resolution_time = times.max().unwrap_or(start_time);
            let next_deadline = resolution_time.min(start_time + MAX_LOOKUP_WAIT) + timeout;
            if next_deadline <= deadline {
                return Err(elapsed);
            }
            deadline = next_deadline;
        }
    }
}

impl DnsResolver for NameLookups {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (times, host) = (self.resolution_times.clone(), host.to_owned());
        Box::pin(async move {
            times.lock().entry(host.clone()).or_default();
            let result = resolve_name(&host).await;
            (times.lock().entry(host).or_default()).get_or_insert_with(Instant::now);
            let mut addresses = Vec::from_iter(result?.iter().map(|address| address.ip()));
            // Spreads the connections over the store's servers.
            addresses.shuffle(&mut rand::rng());
            Ok(addresses)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn timeout_starts_after_the_first_lookup_and_stays_bounded() {
        const TIMEOUT: Duration = Duration::from_secs(5);
        for (lookup_seconds, expected_seconds) in [(0, 5), (1, 6), (7, 12), (3600, 16)] {
            let (lookups, start_time) = (NameLookups::default(), Instant::now());
            let request = async {
                let record_time = |time| lookups.resolution_times.lock().insert("s3".into(), time);
                record_time(None);
                tokio::time::sleep(Duration::from_secs(lookup_seconds)).await;
                record_time(Some(Instant::now()));
                std::future::pending::<()>().await
            };
            lookups
                .run_with_timeout(TIMEOUT, request)
                .await
                .unwrap_err();
            assert_eq!(start_time.elapsed().as_secs(), expected_seconds);
        }
    }
}
