//! When a stream changes its source, and to which replica.
//!
//! A stream keeps its source until a candidate has proved itself, so a wrong suspicion or a refused
//! subscription never interrupts delivery. Candidates are tried in rounds. Each round gives every
//! responsive member one attempt, so no past failure excludes a replica.

use std::time::Duration;

use super::context::{Context, Lease};
use super::detector::LinkStatus;
use super::lag::{LagProbe, LagStatus};
use super::stream::{Replica, Stream, StreamState};
use super::{ChangeReason, ConsumerEvent};
use crate::NodeId;
use crate::protocol::{RequestBody, Subscribe};

/// The delay after the first failed round. It doubles with each further one, up to 16 times.
const ROUND_DELAY: Duration = Duration::from_millis(50);

/// The delay between subscriptions to a replica that has not yet created a new timeline.
const CREATION_RETRY_DELAY: Duration = Duration::from_millis(100);

impl Stream {
    /// Takes the next step towards a working source. It is idempotent.
    pub(super) fn review_source(&mut self, context: &mut Context) {
        if self.state != StreamState::Active {
            return;
        }
        self.candidate
            .take_if(|lease| !context.links.is_open(lease.node));
        if self
            .source
            .take_if(|lease| !context.links.is_open(lease.node))
            .is_some()
        {
            self.change_reason = ChangeReason::Disconnected;
        }
        self.review_lag(context);
        let Some(reason) = self.find_change_reason(context) else {
            context.revoke_lease(self.timeline, self.candidate.take());
            self.reset_rounds(context);
            return;
        };
        if std::mem::replace(&mut self.change_reason, reason) != reason {
            self.next_round_time = context.now;
        }
        if let Some(candidate) = self.candidate {
            if self.is_promotable(context, &candidate) {
                self.promote_candidate(context);
                return;
            }
            if !self.is_expired(context, &candidate) {
                return;
            }
            context.revoke_lease(self.timeline, self.candidate.take());
        }
        if context.now >= self.next_round_time && !self.is_connecting(context) {
            match self.select_replica(context) {
                Some(node) => self.subscribe_candidate(context, node),
                None => self.end_round(context),
            }
        }
    }

    pub(super) fn promote_candidate(&mut self, context: &mut Context) {
        let Some(candidate) = self.candidate.take() else {
            return;
        };
        context.revoke_lease(self.timeline, self.source.replace(candidate));
        context
            .loads
            .move_own_stream(&mut self.counted_node, Some(candidate.node));
        context.events.push(ConsumerEvent::SourceChanged {
            timeline: self.timeline,
            previous: self.last_source_node.replace(candidate.node),
            source: candidate.node,
            epoch: candidate.epoch,
            term: self.term,
            lsn: self.lsn,
            source_commit_lsn: candidate.commit_lsn,
            reason: self.change_reason,
        });
        self.reset_rounds(context);
        self.restart_lag_probe(context);
        // The node may have started to drain, or left the replica set, since the subscription.
        if self.find_change_reason(context).is_some() {
            context.schedule_review(self.timeline, ROUND_DELAY);
        }
    }

    /// Times the source against the highest `commit_lsn` of the other replicas, if that is ahead.
    pub(super) fn restart_lag_probe(&mut self, context: &mut Context) {
        self.lag_probe = self.source.and_then(|source| {
            let others = self
                .replicas
                .iter()
                .filter(|replica| replica.node != source.node);
            let target_lsn = others.filter_map(|replica| replica.commit_lsn).max()?;
            (target_lsn > self.lsn).then_some(LagProbe {
                target_lsn,
                start_lsn: self.lsn,
                start_time: context.now,
                review_time: context.now,
            })
        });
        self.schedule_lag_review(context);
    }

    /// Retries `node` alone while a new timeline has nothing to deliver. Otherwise the first node
    /// to read a bulk creation from the catalog would become the source of all its timelines.
    pub(super) fn wait_for_new_replica(&mut self, context: &mut Context, node: NodeId) {
        let is_new = self.last_source_node.is_none()
            && context.now - self.start_time < context.settings.stall_timeout;
        if is_new && self.get_highest_commit_lsn() == self.lsn {
            for replica in &mut self.replicas {
                replica.is_attempted = replica.node != node;
            }
            self.delay_round(context, CREATION_RETRY_DELAY);
        }
    }

    fn review_lag(&mut self, context: &mut Context) {
        match self.get_lag_status(context).zip(self.source) {
            Some((LagStatus::Current, _)) => self.restart_lag_probe(context),
            Some((LagStatus::Delayed, source)) if context.detector.is_responsive(source.node) => {
                context.delays.record_delay(context.now, source.node)
            }
            _ => {}
        }
        self.schedule_lag_review(context);
    }

    fn schedule_lag_review(&mut self, context: &mut Context) {
        if let Some(probe) = &mut self.lag_probe
            && let Some(delay) = probe.take_review_delay(context.now, &context.settings)
        {
            context.schedule_review(self.timeline, delay);
        }
    }

    fn get_lag_status(&self, context: &Context) -> Option<LagStatus> {
        let (probe, source) = self.lag_probe.zip(self.source)?;
        Some(probe.get_status(context.now, &context.settings, self.lsn, source.commit_lsn))
    }

    fn find_change_reason(&self, context: &Context) -> Option<ChangeReason> {
        let Some(Lease { node, .. }) = self.source else {
            return Some(self.change_reason);
        };
        if !context.detector.is_responsive(node) {
            Some(ChangeReason::Silent)
        } else if self.replicas.iter().all(|replica| replica.node != node) {
            Some(ChangeReason::Membership)
        } else if context.loads.is_draining(node) {
            Some(ChangeReason::Draining)
        } else {
            match self.get_lag_status(context)? {
                LagStatus::Lagging => Some(ChangeReason::Lagging),
                LagStatus::Delayed if context.delays.is_slow(context.now, node) => {
                    Some(ChangeReason::Slow)
                }
                _ => None,
            }
        }
    }

    /// Returns whether `candidate` replaces the source although it has delivered nothing new.
    ///
    /// A source that is only suspected stays until the candidate delivers new bytes first, so a
    /// false suspicion moves only the timelines whose delivery was delayed.
    fn is_promotable(&self, context: &Context, candidate: &Lease) -> bool {
        let needs_new_data = self.source.is_some_and(|source| {
            let is_suspected = context.detector.get_status(source.node) == LinkStatus::Suspected;
            matches!(
                self.change_reason,
                ChangeReason::Lagging | ChangeReason::Slow
            ) || is_suspected
        });
        !needs_new_data
            && candidate.term == Some(self.term)
            && candidate.next_lsn == self.lsn
            && context.detector.is_responsive(candidate.node)
    }

    /// The last candidate of a round outlasts a suspicion, because on slow links every candidate
    /// is suspected before its first message is complete.
    fn is_expired(&self, context: &Context, candidate: &Lease) -> bool {
        let age = context.now - candidate.grant_time;
        age >= context.settings.stall_timeout
            || (!context.detector.is_responsive(candidate.node)
                && (age >= self.get_candidate_timeout(context)
                    || self.select_replica(context).is_some()))
    }

    fn get_candidate_timeout(&self, context: &Context) -> Duration {
        context.settings.failure_timeout * (1 << self.failed_round_count.min(2))
    }

    /// The first selection waits for all sessions, or the first one to open would get every stream.
    fn is_connecting(&self, context: &Context) -> bool {
        let mut statuses = self
            .replicas
            .iter()
            .map(|replica| context.detector.get_status(replica.node));
        self.last_source_node.is_none() && statuses.any(|status| status == LinkStatus::Connecting)
    }

    /// Reports may be stale, so the replica itself checks its term and position on subscription.
    fn is_eligible(&self, context: &Context, replica: &Replica) -> bool {
        let is_improvement = match self.change_reason {
            ChangeReason::Lagging => replica.commit_lsn > Some(self.lsn),
            ChangeReason::Slow => {
                replica.commit_lsn > Some(self.lsn)
                    && context.delays.is_fast(context.now, replica.node)
            }
            ChangeReason::Draining => !context.loads.is_draining(replica.node),
            _ => true,
        };
        is_improvement
            && !replica.is_attempted
            && context.detector.is_responsive(replica.node)
            && self.source.is_none_or(|source| source.node != replica.node)
    }

    fn select_replica(&self, context: &Context) -> Option<NodeId> {
        let compute_rank = |replica: &Replica| {
            // Neither reason shows a fault: a report of an election can overtake the source's last
            // data of the previous term.
            let is_resubscription = matches!(
                self.change_reason,
                ChangeReason::StaleTerm | ChangeReason::Resumed
            ) && self.last_source_node == Some(replica.node);
            let cost = match self.last_source_node {
                None => context
                    .loads
                    .compute_first_cost(self.timeline, replica.node),
                Some(_) => context
                    .loads
                    .compute_failover_cost(self.timeline, replica.node),
            };
            (
                (
                    context.loads.is_draining(replica.node),
                    !is_resubscription,
                    context.loads.is_recovering(replica.node),
                ),
                cost,
                replica.node,
            )
        };
        self.replicas
            .iter()
            .filter(|replica| self.is_eligible(context, replica))
            .map(compute_rank)
            .min_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)))
            .map(|(_, _, node)| node)
    }

    fn subscribe_candidate(&mut self, context: &mut Context, node: NodeId) {
        let request = Subscribe {
            epoch: context.allocate_epoch(self.claim),
            lsn: self.lsn,
            term: self.term,
            max_copy_rate: None,
        };
        self.candidate = Some(context.grant_lease(self.timeline, node, request));
        if self.source.is_none() {
            context
                .loads
                .move_own_stream(&mut self.counted_node, Some(node));
        }
        self.mark_attempted(node);
        context.schedule_review(self.timeline, self.get_candidate_timeout(context));
        context.schedule_review(self.timeline, context.settings.stall_timeout);
    }

    fn end_round(&mut self, context: &mut Context) {
        let has_source = self
            .source
            .is_some_and(|source| context.detector.is_responsive(source.node));
        for replica in &mut self.replicas {
            replica.is_attempted = false;
            if !has_source && context.detector.is_responsive(replica.node) {
                context.links.send_request(
                    replica.node,
                    self.timeline,
                    RequestBody::Recover(self.term),
                );
            }
        }
        // One failed round is normal during an election.
        if !has_source && self.failed_round_count == 1 {
            let cause = match &self.last_refusal {
                Some(refusal) => refusal.to_string(),
                None => "no replica responds".to_owned(),
            };
            context.events.push(ConsumerEvent::SourceUnavailable {
                timeline: self.timeline,
                cause,
            });
        }
        self.delay_round(context, ROUND_DELAY * (1 << self.failed_round_count.min(4)));
        self.failed_round_count = self.failed_round_count.saturating_add(1);
    }

    fn delay_round(&mut self, context: &mut Context, delay: Duration) {
        self.next_round_time = context.now + delay;
        context.schedule_review(self.timeline, delay);
    }

    fn reset_rounds(&mut self, context: &Context) {
        self.failed_round_count = 0;
        self.next_round_time = context.now;
        self.last_refusal = None;
        for replica in &mut self.replicas {
            replica.is_attempted = false;
        }
    }
}
