//! Lets concurrent requests share one check of the store, which starts after each of them has.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

/// S3 serves 5,500 reads a second of one key, so this admits 137 nodes that all check continuously.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(25);

/// The start time of the latest check, and whether it has passed.
#[derive(Debug, Default)]
pub(crate) struct SharedCheck(Mutex<Option<(Instant, watch::Receiver<bool>)>>);

enum Role {
    Leader(Instant, watch::Sender<bool>),
    Follower(watch::Receiver<bool>),
}

impl SharedCheck {
    /// Succeeds if a check that starts after this call passes. Each caller of a failed or cancelled
    /// check runs its own `check`, and so gets its own error.
    pub(crate) async fn run_check<E>(
        &self,
        check: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        match self.choose_role() {
            Role::Leader(start_time, sender) => {
                if start_time > Instant::now() {
                    sleep_until(start_time).await;
                }
                check.await.inspect(|()| _ = sender.send(true))
            }
            Role::Follower(mut receiver) => {
                let has_passed = receiver.wait_for(|has_passed| *has_passed).await.is_ok();
                if has_passed { Ok(()) } else { check.await }
            }
        }
    }

    fn choose_role(&self) -> Role {
        let mut latest = self.0.lock();
        let now = Instant::now();
        let start_time = match &*latest {
            Some((start_time, receiver)) if now < *start_time => {
                return Role::Follower(receiver.clone());
            }
            Some((start_time, _)) => now.max(*start_time + MIN_CHECK_INTERVAL),
            None => now,
        };
        let (sender, receiver) = watch::channel(false);
        *latest = Some((start_time, receiver));
        Role::Leader(start_time, sender)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn callers_share_checks_but_none_that_started_before_them() {
        let (shared, check_count) = (SharedCheck::default(), Cell::new(0));
        let change_time = Instant::now() + Duration::from_millis(510);
        let call = async |milliseconds| {
            sleep(Duration::from_millis(milliseconds)).await;
            let check = async {
                let is_unchanged = Instant::now() < change_time;
                check_count.set(check_count.get() + u32::from(is_unchanged));
                sleep(Duration::from_millis(100)).await;
                is_unchanged.then_some(()).ok_or(())
            };
            shared.run_check(check).await.is_ok()
        };
        let results = join_all((0..1000).map(call)).await;
        assert!(results[..500].iter().all(|has_passed| *has_passed));
        assert!(results[510..].iter().all(|has_passed| !has_passed));
        assert_eq!(check_count.get(), 21);
    }

    #[tokio::test(start_paused = true)]
    async fn follower_of_a_cancelled_check_runs_its_own() {
        let shared = SharedCheck::default();
        assert_eq!(shared.run_check(async { Ok::<_, ()>(()) }).await, Ok(()));
        let leader = shared.run_check(std::future::pending::<Result<(), ()>>());
        let leader = tokio::time::timeout(MIN_CHECK_INTERVAL * 2, leader);
        let (_, result) = tokio::join!(biased; leader, shared.run_check(async { Err("own") }));
        assert_eq!(result, Err("own"));
    }
}
