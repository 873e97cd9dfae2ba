//! Retries of refused requests, and the throttle of a timeline that retains too much.

use super::{Throttle, TimelineWriter};
use crate::protocol::Refusal;
use crate::writer::{Context, WriterError, WriterEvent};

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
            } => return self.handle_stale_term(context, promised_term, writer_promise),
            Refusal::StaleMembership(membership) => self.update_membership(context, membership),
            Refusal::PermissionDenied | Refusal::TooLarge { .. } | Refusal::Malformed(_) => {
                return Err(WriterError::Refused(refusal));
            }
            // The requests that were in flight behind a refused one are refused as its consequence.
            _ if self.replicas[index].is_suspended => {}
            _ => {
                self.replicas[index].is_suspended = true;
                self.replicas[index].refusal = Some(Box::new(refusal.clone()));
                if matches!(
                    refusal,
                    Refusal::RetentionExceeded { .. } | Refusal::Unverified
                ) {
                    self.replicas[index].window.get_or_insert_default();
                }
                let delay = context.settings.min_retry_delay * (1 << self.retry_count.min(16));
                self.set_timer(context, delay.min(context.settings.max_retry_delay));
                if matches!(refusal, Refusal::RetentionExceeded { .. }) && !self.buffer.is_empty() {
                    self.escalate_throttle(context, refusal);
                }
            }
        }
        Ok(())
    }

    /// Each commit clears the throttle, so one full replica of three never blocks the timeline.
    fn escalate_throttle(&mut self, context: &mut Context, refusal: Refusal) {
        match self.throttle {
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
