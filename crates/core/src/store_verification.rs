//! When a stored object counts, and what a process does when its store contradicts it.
//!
//! `uploaded_lsn` and `page_durable_lsn` are facts about one store, and an exact copy of that store has
//! the same identity. So a segment, a manifest, a run or a write counter counts only once log nodes other
//! than its writer have found it in their own stores.

use std::time::Duration;

use crate::Instant;
use crate::links::HedgeSettings;

/// The interval between the checks of a process whose last check has passed.
pub const CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// No write counts unless a check has found the store writable within this time before. A process whose
/// checks pass on time needs no further one.
pub const MAX_IDENTITY_AGE: Duration = CHECK_INTERVAL.saturating_add(Duration::from_secs(10));
/// The number of keys over which a node's write counter rotates. A late PUT can lower the current
/// key only if it is this many checks old, which exceeds [`crate::storage::MAX_PUT_DELAY`].
pub const COUNTER_SLOT_COUNT: u64 = 128;
/// When a further verifier is asked, and for how long a round does not wait for a silent one.
pub const HEDGE_SETTINGS: HedgeSettings = HedgeSettings {
    min_delay: Duration::from_millis(300),
    max_delay: Duration::from_secs(2),
    silence_duration: Duration::from_secs(10),
};
/// For how long every check must contradict a process before it reacts.
const MIN_CONTRADICTION_DURATION: Duration = Duration::from_secs(1);
/// For how long a process that has passed no check counts as starting.
const STARTUP_DURATION: Duration = Duration::from_secs(30);
/// A single verifier that misses an object may be the one whose store is wrong.
const DENYING_MISS_COUNT: usize = 2;

/// The length and checksum of an object, as a read of a few of its bytes reveals them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ObjectDigest {
    pub byte_count: u64,
    pub checksum: u64,
}

/// One verifier's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VerifierReply {
    pub has_object: bool,
    /// False for a process with new store settings, until one of its own objects is verified.
    pub is_trusted: bool,
}

/// The result of a [`VerificationRound`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VerificationResult {
    /// The object counts, and its writer is trusted from now on.
    Verified,
    /// The writer and the verifiers use different stores, or got wrong answers.
    Denied,
    Unanswered,
}

/// Collects the replies on one object, at most one from each verifier.
///
/// Two nodes whose store name leads to one copy must not verify each other. An object therefore needs
/// two matches, unless its writer and one verifier are a majority of the nodes that answer. One of
/// the processes must be trusted, because an operator may restart any number on a copy. After a move
/// of the whole fleet nobody is, and more than three quarters of the verifiers must find the object.
#[derive(Clone, Debug)]
pub struct VerificationRound {
    is_writer_trusted: bool,
    verifier_count: usize,
    has_trusted_match: bool,
    match_count: usize,
    miss_count: usize,
    trusted_miss_count: usize,
}

impl VerificationRound {
    /// `verifier_count` is the number of log nodes other than the writer.
    pub fn new(is_writer_trusted: bool, verifier_count: usize) -> Self {
        Self {
            is_writer_trusted,
            verifier_count,
            has_trusted_match: false,
            match_count: 0,
            miss_count: 0,
            trusted_miss_count: 0,
        }
    }

    /// Returns how many verifiers the writer asks at once.
    pub fn get_required_count(&self) -> usize {
        if self.verifier_count > 2 { 2 } else { 1 }
    }

    /// Returns the result, or `None` if the writer needs another reply.
    pub fn record_reply(&mut self, reply: VerifierReply) -> Option<VerificationResult> {
        if !reply.has_object {
            self.miss_count += 1;
            self.trusted_miss_count += usize::from(reply.is_trusted);
            let is_denied = self.trusted_miss_count >= DENYING_MISS_COUNT;
            return is_denied.then_some(VerificationResult::Denied);
        }
        self.match_count += 1;
        self.has_trusted_match |= reply.is_trusted;
        (self.match_count >= self.get_required_count() && self.has_trusted_store())
            .then_some(VerificationResult::Verified)
    }

    /// Returns the result when no further reply is expected.
    pub fn finish_round(&self) -> VerificationResult {
        if self.match_count >= self.miss_count.max(1) && self.has_trusted_store() {
            VerificationResult::Verified
        } else if !self.is_writer_trusted && self.trusted_miss_count > 0 {
            VerificationResult::Denied
        } else {
            VerificationResult::Unanswered
        }
    }

    /// Returns whether any verifier has missed the object.
    pub fn has_miss(&self) -> bool {
        self.miss_count > 0
    }

    fn has_trusted_store(&self) -> bool {
        let has_fleet_moved =
            self.trusted_miss_count == 0 && 4 * self.match_count > 3 * self.verifier_count;
        self.is_writer_trusted || self.has_trusted_match || has_fleet_moved
    }
}

/// Returns the value that follows `verified_counter`, given the value that its slot holds. A higher
/// one is from another disk of the node, whose own check must still pass.
pub fn plan_counter(verified_counter: u64, next_slot_counter: Option<u64>) -> u64 {
    let next_counter = verified_counter + 1;
    match next_slot_counter {
        Some(stored) if stored > next_counter => stored + COUNTER_SLOT_COUNT,
        _ => next_counter,
    }
}

/// The result of one check: of the catalog position, the write counter, and the next counter's
/// verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckResult {
    Passed,
    /// The store lacks what the process knows to be stored, or the verification was denied.
    Contradicted,
    /// The store lacks that too, but also denies objects that any backup has.
    Unconfirmed,
    Inconclusive,
}

/// What a process may do with its store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreState {
    Usable,
    /// It keeps serving, but writes, deletes and trims nothing until a check passes.
    Suspended,
    /// It is starting, and must exit.
    Refused,
}

/// Derives the [`StoreState`] from the checks. No single answer changes it, and no answer ends a
/// process that has started.
#[derive(Clone, Debug)]
pub struct StoreMonitor {
    startup_end_time: Instant,
    /// The first of an unbroken series of contradictions.
    contradiction_time: Option<Instant>,
    state: StoreState,
}

impl StoreMonitor {
    /// `now` is the start of the process.
    pub fn new(now: Instant) -> Self {
        Self {
            startup_end_time: now + STARTUP_DURATION,
            contradiction_time: None,
            state: StoreState::Usable,
        }
    }

    /// Records a check that has ended at `now`.
    pub fn record_check(&mut self, now: Instant, result: CheckResult) -> StoreState {
        let first_time = self.contradiction_time.take().unwrap_or(now);
        match result {
            CheckResult::Passed => (self.state, self.startup_end_time) = (StoreState::Usable, now),
            CheckResult::Inconclusive => {}
            CheckResult::Contradicted | CheckResult::Unconfirmed => {
                self.contradiction_time = Some(first_time);
                if now - first_time >= MIN_CONTRADICTION_DURATION {
                    self.state =
                        match now < self.startup_end_time && result == CheckResult::Contradicted {
                            true => StoreState::Refused,
                            false => StoreState::Suspended,
                        };
                }
            }
        }
        self.state
    }
}

#[cfg(test)]
mod tests {
    use super::CheckResult::*;
    use super::StoreState::*;
    use super::VerificationResult::*;
    use super::*;

    /// Each is `(has_object, is_trusted)`.
    const MATCH: (bool, bool) = (true, true);
    const MISS: (bool, bool) = (false, true);
    const UNTRUSTED_MATCH: (bool, bool) = (true, false);
    const UNTRUSTED_MISS: (bool, bool) = (false, false);

    #[test]
    fn object_counts_only_after_a_match_that_involves_a_trusted_node_or_the_fleet() {
        let cases: &[(bool, &[_], _)] = &[
            (true, &[], Unanswered),
            (true, &[MATCH], Verified),
            (true, &[UNTRUSTED_MATCH], Verified),
            (true, &[MISS], Unanswered),
            (true, &[MISS, MATCH], Verified),
            (true, &[MISS, MISS], Denied),
            (true, &[UNTRUSTED_MISS, UNTRUSTED_MISS], Unanswered),
            (false, &[MATCH], Verified),
            (false, &[MISS], Denied),
            (false, &[UNTRUSTED_MATCH], Unanswered),
            (false, &[UNTRUSTED_MATCH, MISS], Denied),
            (false, &[UNTRUSTED_MATCH, UNTRUSTED_MISS], Unanswered),
            (false, &[UNTRUSTED_MATCH, UNTRUSTED_MATCH], Verified),
        ];
        for &(is_writer_trusted, replies, expected) in cases {
            let result = run_round(is_writer_trusted, 2, replies);
            assert_eq!(result, expected, "{is_writer_trusted} {replies:?}");
        }
    }

    #[test]
    fn two_nodes_on_a_copy_verify_nothing_beside_two_others() {
        let cases: &[(&[_], _)] = &[
            (&[MATCH, MISS, MISS], Denied),
            (&[MATCH, UNTRUSTED_MISS, UNTRUSTED_MISS], Unanswered),
            (&[MATCH, MISS, MATCH], Verified),
            (&[MATCH, MISS], Verified),
            (&[MATCH], Verified),
        ];
        for &(replies, expected) in cases {
            assert_eq!(run_round(true, 89, replies), expected, "{replies:?}");
        }
    }

    fn run_round(
        is_writer_trusted: bool,
        verifier_count: usize,
        replies: &[(bool, bool)],
    ) -> VerificationResult {
        let mut round = VerificationRound::new(is_writer_trusted, verifier_count);
        let result = replies.iter().find_map(|&(has_object, is_trusted)| {
            round.record_reply(VerifierReply {
                has_object,
                is_trusted,
            })
        });
        result.unwrap_or(round.finish_round())
    }

    fn record_checks(checks: &[(u64, CheckResult)]) -> Option<StoreState> {
        let mut monitor = StoreMonitor::new(Instant::ZERO);
        checks.iter().fold(None, |_, &(seconds, result)| {
            Some(monitor.record_check(Instant::ZERO + Duration::from_secs(seconds), result))
        })
    }

    #[test]
    fn repeated_contradiction_refuses_a_start_and_only_suspends_a_started_process() {
        let cases: &[(&[_], _)] = &[
            (&[(5, Contradicted)], Usable),
            (
                &[(0, Contradicted), (1, Inconclusive), (2, Contradicted)],
                Usable,
            ),
            (&[(0, Contradicted), (1, Contradicted)], Refused),
            (&[(0, Contradicted), (1, Unconfirmed)], Suspended),
            (
                &[(0, Passed), (1, Contradicted), (2, Contradicted)],
                Suspended,
            ),
            (
                &[(60, Contradicted), (61, Contradicted), (62, Inconclusive)],
                Suspended,
            ),
            (
                &[(60, Contradicted), (61, Contradicted), (62, Passed)],
                Usable,
            ),
        ];
        for &(checks, expected) in cases {
            assert_eq!(record_checks(checks), Some(expected), "{checks:?}");
        }
    }

    #[test]
    fn counter_repeats_an_unverified_value_and_never_lowers_a_slot() {
        assert_eq!(plan_counter(200, None), 201);
        assert_eq!(plan_counter(200, Some(201 - COUNTER_SLOT_COUNT)), 201);
        assert_eq!(plan_counter(200, Some(201)), 201);
        let stored = 201 + COUNTER_SLOT_COUNT;
        assert_eq!(plan_counter(200, Some(stored)), stored + COUNTER_SLOT_COUNT);
    }
}
