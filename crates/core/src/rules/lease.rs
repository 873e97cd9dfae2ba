//! A replica's part in granting the upload lease.

use std::cmp::Ordering;
use std::time::Duration;

use crate::progress::LeasePromise;
use crate::{Instant, LeaseEpoch, NodeId};

/// A grantor's judgement of the node to which it has promised the lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HolderStatus {
    Healthy,
    /// Its heartbeats have stopped, it is no member, or the epoch is contested.
    Absent,
    /// It is alive, but leaves a segment waiting.
    Stalled,
    /// It has finished its uploads and is about to exit.
    Released,
}

/// Grants each epoch to one node, and lets one node at a time hold an unexpired grant.
///
/// Any two quorums share a grantor, so an epoch has one holder, and the holders of different
/// epochs do not overlap in time. The caller makes `promise` durable before it replies.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct LeaseGrantor {
    pub promise: LeasePromise,
    /// `None` if it is unknown, so that nobody is granted before `grant_expiry`.
    grantee: Option<NodeId>,
    grant_expiry: Instant,
    /// Until this time the promised epoch is not renewed, so that its grant can expire.
    withdrawal_expiry: Instant,
}

impl LeaseGrantor {
    /// Restores a grantor, which assumes that it gave a grant just before `now`. After epoch 1 that
    /// grant may belong to an earlier holder than the promised one.
    pub fn new(promise: LeasePromise, now: Instant, duration: Duration) -> Self {
        Self {
            promise,
            grantee: promise.holder.filter(|_| promise.epoch == LeaseEpoch(1)),
            grant_expiry: now + add_drift_margin(duration),
            withdrawal_expiry: Instant::ZERO,
        }
    }

    /// Returns the time until the last grant expires, rounded up, or `None` if it overflows.
    pub fn get_remaining_millis(&self, now: Instant) -> Option<u32> {
        (self.grant_expiry - now)
            .as_micros()
            .div_ceil(1000)
            .try_into()
            .ok()
    }

    /// Returns whether `candidate` would be granted `epoch`. It promises nothing, so a candidate
    /// with a wrong view cannot disturb the holder.
    pub fn answer_probe(
        &mut self,
        now: Instant,
        duration: Duration,
        candidate: NodeId,
        epoch: LeaseEpoch,
        status: HolderStatus,
    ) -> bool {
        if epoch <= self.promise.epoch {
            return false;
        }
        if self.promise.holder != Some(candidate) {
            match status {
                HolderStatus::Healthy => return false,
                HolderStatus::Released if self.grantee == self.promise.holder => {
                    self.grant_expiry = now;
                }
                _ => {}
            }
            self.withdrawal_expiry = now + duration;
        }
        self.is_available(now, candidate)
    }

    /// Returns whether `candidate` is granted `epoch`. The candidate counts `duration` from when
    /// it sent the request. `is_renewal` says that it has had a quorum for `epoch`, which has ended
    /// every earlier lease.
    pub fn grant_lease(
        &mut self,
        now: Instant,
        duration: Duration,
        candidate: NodeId,
        epoch: LeaseEpoch,
        is_renewal: bool,
    ) -> bool {
        let promise = LeasePromise {
            epoch,
            holder: Some(candidate),
        };
        self.learn_promise(promise);
        let is_granted = self.promise == promise
            && now >= self.withdrawal_expiry
            && (is_renewal || self.is_available(now, candidate));
        if is_granted {
            self.grantee = Some(candidate);
            self.grant_expiry = now + add_drift_margin(duration);
        }
        is_granted
    }

    /// Adopts a promise of a higher epoch, for which this replica has promised nothing yet.
    pub fn learn_promise(&mut self, promise: LeasePromise) {
        if promise.epoch > self.promise.epoch {
            self.promise = promise;
            self.withdrawal_expiry = Instant::ZERO;
        }
    }

    /// Takes over a promise that this replica may have made and lost. If two nodes were promised
    /// the same epoch, it cannot know which, and grants that epoch to neither.
    pub fn merge_promise(&mut self, promise: LeasePromise) {
        match promise.epoch.cmp(&self.promise.epoch) {
            Ordering::Equal if promise.holder != self.promise.holder => self.promise.holder = None,
            _ => self.learn_promise(promise),
        }
    }

    fn is_available(&self, now: Instant, candidate: NodeId) -> bool {
        self.grantee == Some(candidate) || now >= self.grant_expiry
    }
}

/// Tolerates a grantor's clock that runs up to 10% faster than the holder's.
fn add_drift_margin(duration: Duration) -> Duration {
    duration + duration / 10
}
