//! Limits the requests and bytes that a process sends to a failing object store.
//!
//! Callers retry without limit, each on its own timer, so the limit is applied to their sum. A
//! circuit breaker covers an outage. A token bucket covers requests that keep failing while others
//! succeed. See `journal/store-retries.md`.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::Instant;
use crate::flow::TokenBucket;

/// While the circuit is open, one request passes per interval. It bounds the recovery time.
pub const TRIAL_INTERVAL: Duration = Duration::from_millis(250);
/// A request costs one token, and one more for this many bytes of its body.
const TOKEN_BYTES: u64 = 512 << 10;
/// The cost of the consecutive failures that open the circuit.
const OPENING_TOKEN_COUNT: u32 = 8;
/// How long a success shows that the store works.
const SUCCESS_VALIDITY: Duration = Duration::from_secs(2);
const TOKENS_PER_SECOND: f64 = 2.0;
/// The size of the bucket: 128 tokens cover the uploads that are in flight when an outage begins.
const BURST_DURATION: Duration = Duration::from_secs(64);
/// The longest time for which an overdrawn bucket refuses retries.
const MAX_OVERDRAFT: Duration = Duration::from_secs(4);
/// A success refunds this multiple of its cost, so up to two thirds of the requests may fail.
const REFUND_FACTOR: u32 = 2;
/// Beyond this the set is cleared, which costs one further attempt per group.
const MAX_FAILED_GROUP_COUNT: usize = 16_384;

/// What the budget needs to know of a request.
#[derive(Clone, Copy, Debug)]
pub struct BudgetedRequest {
    /// Identifies related objects, such as one timeline's segments. After a failure, the requests
    /// of its group count as retries until one succeeds.
    pub group: u64,
    pub body_bytes: u64,
}

impl BudgetedRequest {
    fn get_token_count(self) -> u32 {
        1 + (self.body_bytes / TOKEN_BYTES).min(1 << 16) as u32
    }
}

/// Whether a request may be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Send {
        is_retry: bool,
    },
    /// The circuit is open, and this request tests it. A large body must follow a successful probe.
    Trial,
    /// Ask again after [`TRIAL_INTERVAL`].
    Refused,
}

/// The budget of one kind of request.
#[derive(Debug, Default)]
pub struct RetryBudget {
    /// The cost of the failures since the last success.
    failed_token_count: u32,
    success_expiry: Instant,
    next_trial_time: Instant,
    tokens: TokenBucket,
    failed_groups: FxHashSet<u64>,
}

impl RetryBudget {
    /// Decides whether `request` is sent. The caller passes its outcome to [`Self::record_result`].
    pub fn admit_request(&mut self, now: Instant, request: BudgetedRequest) -> Admission {
        let is_retry = self.failed_groups.contains(&request.group);
        let balance = self
            .tokens
            .refill_tokens(now, TOKENS_PER_SECOND, BURST_DURATION);
        if is_retry && balance < 0.0 {
            Admission::Refused
        } else if self.failed_token_count < OPENING_TOKEN_COUNT {
            Admission::Send { is_retry }
        } else if now >= self.next_trial_time {
            self.next_trial_time = now + TRIAL_INTERVAL;
            Admission::Trial
        } else {
            Admission::Refused
        }
    }

    /// Records the outcome of a request that was sent.
    pub fn record_result(&mut self, now: Instant, request: BudgetedRequest, is_success: bool) {
        let token_count = request.get_token_count();
        self.tokens
            .refill_tokens(now, TOKENS_PER_SECOND, BURST_DURATION);
        if is_success {
            (self.failed_token_count, self.success_expiry) = (0, now + SUCCESS_VALIDITY);
            self.failed_groups.remove(&request.group);
            self.tokens.add_tokens((token_count * REFUND_FACTOR).into());
            return;
        }
        if self.failed_groups.len() >= MAX_FAILED_GROUP_COUNT {
            self.failed_groups.clear();
        }
        // A group that keeps failing while others succeed is no evidence of an outage.
        if self.failed_groups.insert(request.group) || now >= self.success_expiry {
            self.failed_token_count = self.failed_token_count.saturating_add(token_count);
        }
        self.tokens.take_tokens(token_count.into());
        self.tokens
            .limit_deficit(TOKENS_PER_SECOND * (BURST_DURATION + MAX_OVERDRAFT).as_secs_f64());
    }
}

/// Limits the reads of each failing object by itself, so that its failures never delay or refuse a
/// read of another object. A read resends no data, so an outage needs no limit on their sum.
#[derive(Debug, Default)]
pub struct ReadBudget {
    /// The objects whose last read failed.
    failed_objects: FxHashMap<u64, FailedObject>,
}

#[derive(Debug, Default)]
struct FailedObject {
    failure_count: u32,
    next_trial_time: Instant,
}

impl ReadBudget {
    /// Decides whether `object` is read. The caller passes the outcome to [`Self::record_result`].
    pub fn admit_read(&mut self, now: Instant, object: u64) -> Admission {
        let Some(failed) = self.failed_objects.get_mut(&object) else {
            return Admission::Send { is_retry: false };
        };
        if failed.failure_count < OPENING_TOKEN_COUNT {
            Admission::Send { is_retry: true }
        } else if now >= failed.next_trial_time {
            failed.next_trial_time = now + TRIAL_INTERVAL;
            Admission::Trial
        } else {
            Admission::Refused
        }
    }

    /// Records the outcome of a read that was sent.
    pub fn record_result(&mut self, object: u64, is_success: bool) {
        if is_success {
            self.failed_objects.remove(&object);
            return;
        }
        if self.failed_objects.len() >= MAX_FAILED_GROUP_COUNT {
            self.failed_objects.clear();
        }
        let failed = self.failed_objects.entry(object).or_default();
        failed.failure_count = failed.failure_count.saturating_add(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    /// Offers each of `requests` every [`STEP`] during `seconds`, and returns how often it was sent.
    fn count_sends<const N: usize>(
        budget: &mut RetryBudget,
        seconds: std::ops::Range<u32>,
        requests: [(u64, u64, bool); N],
    ) -> [u32; N] {
        let mut counts = [0; N];
        for step in seconds.start * 100..seconds.end * 100 {
            let now = Instant::ZERO + STEP * step;
            for (count, (group, body_bytes, is_success)) in counts.iter_mut().zip(requests) {
                let request = BudgetedRequest { group, body_bytes };
                if budget.admit_request(now, request) != Admission::Refused {
                    *count += 1;
                    budget.record_result(now, request, is_success);
                }
            }
        }
        counts
    }

    #[test]
    fn outage_admits_only_trials_and_ends_within_a_second() {
        let mut budget = RetryBudget::default();
        let [failure_count] = count_sends(&mut budget, 0..30, [(0, 0, false)]);
        assert_eq!(failure_count, 8 + 30 * 4);
        let [success_count] = count_sends(&mut budget, 30..31, [(0, 0, true)]);
        assert!(success_count >= 75, "{success_count}");
    }

    #[test]
    fn large_body_that_always_fails_is_resent_every_few_seconds() {
        let mut budget = RetryBudget::default();
        count_sends(&mut budget, 0..10, [(0, 16 << 20, false)]);
        let counts = count_sends(&mut budget, 10..50, [(0, 16 << 20, false)]);
        assert_eq!(counts, [10]);
    }

    #[test]
    fn failing_object_is_read_four_times_a_second_until_it_succeeds() {
        let (mut budget, mut read_count) = (ReadBudget::default(), 0);
        for step in 0..1000 {
            if budget.admit_read(Instant::ZERO + STEP * step, 0) != Admission::Refused {
                read_count += 1;
                budget.record_result(0, false);
            }
        }
        assert_eq!(read_count, 8 + 10 * 4);
        budget.record_result(0, true);
        let admission = budget.admit_read(Instant::ZERO, 0);
        assert_eq!(admission, Admission::Send { is_retry: false });
    }

    #[test]
    fn failing_group_does_not_block_other_groups() {
        let mut budget = RetryBudget::default();
        let requests = [(0, 16 << 20, false), (1, 4096, true)];
        count_sends(&mut budget, 0..10, requests);
        let [failure_count, success_count] = count_sends(&mut budget, 10..20, requests);
        assert_eq!(success_count, 1000);
        assert!(failure_count * 2 <= success_count, "{failure_count}");
    }
}
