//! Before a damaged disk or a joining replica verifies an empty log, the store must have no segment of it.
//! Otherwise every member has lost its disk, and new appends would contradict those segments.

use walbroker_core::Lsn;
use walbroker_core::rules::UnverifiedCause;

use super::Replica;
use crate::Action;
use crate::catch_up::StoreCheck;
use crate::context::Context;

pub(crate) const MAX_STORE_CHECK_COUNT: usize = 16;

impl Replica {
    /// Returns whether the verification waits for the store. Each answer of a peer repeats a failed check.
    pub(super) fn request_store_check(&mut self, context: &mut Context) -> bool {
        let is_needed = self.needs_store_check();
        let Some(catch_up) = self.catch_up.as_mut().filter(|_| is_needed) else {
            return is_needed;
        };
        if catch_up.store_check == StoreCheck::Due {
            catch_up.store_check = StoreCheck::InFlight;
            context.queued_store_checks.push_back(self.spec.id);
        }
        catch_up.store_check != StoreCheck::Complete
    }

    /// Starts the queued check, unless an answer has made it unnecessary meanwhile.
    pub(crate) fn admit_store_check(&mut self, context: &mut Context) {
        if self.needs_store_check() {
            context.store_check_count += 1;
            context.actions.push_back(Action::FindSegmentsEnd {
                timeline: self.spec.id,
                segment_size: self.spec.segment_size,
                start_lsn: self.spec.start_lsn,
            });
        } else {
            self.finish_store_check(context, None);
        }
    }

    /// The next answer of a peer continues the reconciliation.
    pub(crate) fn finish_store_check(&mut self, context: &mut Context, end_lsn: Option<Lsn>) {
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.store_check = end_lsn.map_or(StoreCheck::Due, |_| StoreCheck::Complete);
        }
        if let Some(lsn) = end_lsn.filter(|&lsn| lsn > self.acceptor.end_lsn)
            && self.needs_store_check()
        {
            // The segments may postdate the peers' answers, so only new answers raise the alarm.
            self.record_missing_commit(context, lsn);
            self.restart_reconciliation(context);
        }
    }

    /// A peer with an intact disk becomes verified without the store, and so ends the wait.
    fn needs_store_check(&self) -> bool {
        self.acceptor.end_lsn == self.spec.start_lsn
            && (self.reconciliation.as_ref()).is_some_and(|it| {
                matches!(
                    it.cause,
                    UnverifiedCause::DiskUnverified | UnverifiedCause::Joining
                ) && !it.has_verified_answer()
            })
    }
}
