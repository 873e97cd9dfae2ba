//! Retries of refused requests, and the throttle of a timeline that retains too much.

use walbroker_core::Backoff;
use walbroker_core::protocol::Refusal;

use super::{Throttle, TimelineWriter};
use crate::writer::{Context, WriterError, WriterEvent};

/// While no commit waits, an unverified replica gets one poll in about 10 s.
const MAX_POSTPONEMENT_COUNT: u8 = 15;

impl TimelineWriter {
    pub(super) fn handle_refusal(
        &mut self,
        context: &mut Context,
        index: usize,
        refusal: Refusal,
    ) -> Result<(), WriterError> {
        match refusal {
            Refusal::StaleTerm {
                promised_term,
                writer_promise,
            } => return self.handle_stale_term(context, index, promised_term, writer_promise),
            Refusal::StaleMembership(membership) => self.update_membership(context, membership),
            Refusal::PermissionDenied
            | Refusal::UntrustedTenant(_)
            | Refusal::TooLarge { .. }
            | Refusal::Malformed(_) => {
                return Err(WriterError::Refused(refusal));
            }
            // The replica has become verified.
            Refusal::NotElected
                if self.replicas[index].refusal.as_deref() == Some(&Refusal::Unverified) =>
            {
                self.replicas[index].refusal = Some(Box::new(refusal));
                self.replicas[index].limited = None;
                let node = self.membership.iter_nodes().nth(index);
                self.synchronize_replica(context, node.expect("the index is a member's"));
            }
            // The requests that were in flight behind a refused one are refused as its consequence.
            _ if self.replicas[index].is_suspended => {}
            _ => {
                self.replicas[index].is_suspended = true;
                let previous = (self.replicas[index].refusal).replace(Box::new(refusal.clone()));
                // A replica that has just woken may not have noted the first request.
                let is_repeated = previous.is_some_and(|previous| *previous == refusal);
                self.replicas[index].postponement_count = match refusal {
                    Refusal::Unverified if is_repeated => MAX_POSTPONEMENT_COUNT,
                    _ => 0,
                };
                if refusal.is_backpressure()
                    || matches!(
                        refusal,
                        Refusal::RetentionExceeded { .. } | Refusal::Unverified
                    )
                {
                    self.replicas[index].limited.get_or_insert_default();
                }
                let settings = &context.settings;
                let backoff = Backoff::new(settings.min_retry_delay, settings.max_retry_delay);
                // Retries on all timelines of a rebooted node would delay its reconciliation.
                let delay = match refusal {
                    Refusal::Unverified => settings.max_retry_delay,
                    _ => backoff.get_delay(self.retry_count.into()),
                };
                self.set_timer(context, delay);
                if matches!(refusal, Refusal::RetentionExceeded { .. }) && !self.buffer.is_empty() {
                    self.escalate_throttle(context, refusal);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the retry for the suspended replica at `index` waits for a later timer. An
    /// unverified replica reports its verification, and polls on all of a node's timelines would starve it.
    pub(super) fn postpone_poll(&mut self, context: &mut Context, index: usize) -> bool {
        let is_postponed = self.replicas[index].postponement_count > 0
            && self.is_established()
            && self.buffer.is_empty()
            && self.held.is_none();
        if is_postponed {
            self.replicas[index].postponement_count -= 1;
            self.set_timer(context, context.settings.max_retry_delay);
        }
        is_postponed
    }

    /// Returns whether a quorum is connected and at worst slow.
    fn can_commit(&self, context: &Context) -> bool {
        self.membership.has_quorum(|node| {
            let index = self.membership.find_index(node);
            let refusal = index.and_then(|index| self.replicas[index].refusal.as_deref());
            context.links.is_open(node) && refusal.is_none_or(Refusal::is_backpressure)
        })
    }

    /// Each commit clears the throttle, and one full replica of three never blocks the timeline.
    fn escalate_throttle(&mut self, context: &mut Context, refusal: Refusal) {
        match self.throttle {
            Throttle::Inactive | Throttle::Slowed { .. } if self.can_commit(context) => {
                self.throttle = Throttle::Inactive
            }
            Throttle::Inactive => self.throttle = Throttle::Slowed { since: context.now },
            Throttle::Slowed { since }
                if context.now - since < context.settings.throttle_timeout => {}
            Throttle::Slowed { .. } => {
                self.throttle = Throttle::Blocked(Box::new(refusal.clone()));
                context
                    .events
                    .push_back((self.id, WriterEvent::Blocked(refusal)));
            }
            Throttle::Blocked(_) => self.throttle = Throttle::Blocked(Box::new(refusal)),
        }
    }
}
