//! Lets concurrent requests share one check of the store, which starts after each of them has.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// S3 serves 5,500 reads a second of one key, so this admits 137 nodes that all check continuously.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(25);

type WeakCheck<T> = WeakShared<BoxFuture<'static, T>>;

/// The start time of the latest check, and that check while a caller awaits it.
#[derive(Debug)]
pub(crate) struct SharedCheck<T>(Mutex<(Option<Instant>, Option<WeakCheck<T>>)>);

impl<T> Default for SharedCheck<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone + Send + Sync + 'static> SharedCheck<T> {
    /// Returns the result of a check that starts after this call: another caller's, or else `check`.
    /// It runs while any caller awaits it, so neither a failure nor a cancellation causes a further one.
    pub(crate) async fn run_check(&self, check: impl Future<Output = T> + Send + 'static) -> T {
        let shared = {
            let (latest_time, latest_check) = &mut *self.0.lock();
            let now = Instant::now();
            let pending_time = latest_time.filter(|&time| now < time);
            let pending_check = pending_time.and_then(|_| latest_check.as_ref()?.upgrade());
            pending_check.unwrap_or_else(|| {
                let next_time = latest_time.map_or(now, |time| now.max(time + MIN_CHECK_INTERVAL));
                let start_time = pending_time.unwrap_or(next_time);
                let delayed_check = async move {
                    if start_time > now {
                        sleep_until(start_time).await;
                    }
                    check.await
                };
                let shared = delayed_check.boxed().shared();
                (*latest_time, *latest_check) = (Some(start_time), shared.downgrade());
                shared
            })
        };
        shared.await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_checks_but_none_that_started_before_them() {
        let (shared, check_count) = (SharedCheck::default(), Arc::new(AtomicU32::new(0)));
        let change_time = Instant::now() + Duration::from_millis(510);
        let call = async |milliseconds| {
            sleep(Duration::from_millis(milliseconds)).await;
            let check_count = check_count.clone();
            let check = async move {
                let is_unchanged = Instant::now() < change_time;
                check_count.fetch_add(1, Relaxed);
                sleep(Duration::from_millis(100)).await;
                is_unchanged.then_some(()).ok_or(())
            };
            shared.run_check(check).await.is_ok()
        };
        let results = join_all((0..1000).map(call)).await;
        assert!(results[..500].iter().all(|has_passed| *has_passed));
        assert!(results[510..].iter().all(|has_passed| !has_passed));
        // The failing half of the second costs as few checks as the passing one.
        assert_eq!(check_count.load(Relaxed), 41);
    }

    #[tokio::test(start_paused = true)]
    async fn check_outlives_the_cancellation_of_its_first_caller() {
        let shared = SharedCheck::default();
        assert_eq!(shared.run_check(async { "earlier" }).await, "earlier");
        let first = shared.run_check(sleep(MIN_CHECK_INTERVAL * 4).map(|()| "first"));
        let first = tokio::time::timeout(MIN_CHECK_INTERVAL * 2, first);
        let (first, second) = tokio::join!(biased; first, shared.run_check(async { "second" }));
        assert_eq!((first.ok(), second), (None, "first"));
    }
}
