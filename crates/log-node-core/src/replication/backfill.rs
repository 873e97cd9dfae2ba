//! A verified replica that no peer supplies fetches the missing part of its writer's log through that writer.
//!
//! It takes only bytes, of the history that it already follows. Promises, state transfers and
//! reconciliations rest on a peer's own answer, and still need a link.

use walbroker_core::coverage::mark_branch;
use walbroker_core::protocol::{Append, Refusal, ReplyBody};

use crate::SessionId;
use crate::context::Context;
use crate::replica::Replica;

impl Replica {
    pub(super) fn request_backfill(&mut self, context: &mut Context) {
        let donor_count = self.iter_donors(context).count();
        if self.is_verified()
            && self.acceptor.end_lsn < self.get_announced_lsn()
            && self.has_writer(context)
            && let Some(session) = self.writer_session
            && let Some(catch_up) = &mut self.catch_up
            && catch_up.has_missed_each_donor(donor_count)
            && catch_up.start_backfill(context.now, self.acceptor.end_lsn)
        {
            let fetch = self.build_fetch_with_limit(self.get_available_bytes(context));
            context.send_reply(session, self.spec.id, ReplyBody::FetchNeeded(fetch.into()));
        }
    }

    pub(crate) fn handle_backfill(
        &mut self,
        context: &mut Context,
        session: SessionId,
        append: Append,
    ) -> Result<(), Refusal> {
        let Append {
            membership_version,
            term,
            lsn,
            commit_lsn,
            mut data,
        } = append;
        // A seal adopts a log too, and nothing beyond that log is accepted.
        self.admit_writer(context, membership_version, term, true)?;
        self.acceptor.check_append(term)?;
        if self.elected_session != Some(session) {
            return Err(Refusal::NotElected);
        }
        let announced_lsn = self.get_announced_lsn();
        // The donor may have trimmed below `lsn`. The writer says so, or reports show the upload and the checkpoint.
        let uploaded_lsn = announced_lsn.min(self.uploader.get_uploaded_lsn());
        let released_lsn = (self.spec).get_released_lsn(self.page_durable_lsn, uploaded_lsn);
        let trimmed_lsn = released_lsn.min(uploaded_lsn).max(self.relayed_trim_lsn);
        if lsn <= trimmed_lsn && lsn == self.spec.segment_size.round_down(lsn) {
            self.skip_trimmed_prefix(context, term, lsn);
        }
        if lsn <= self.acceptor.end_lsn {
            mark_branch("backfill_received", !data.is_empty());
            data.truncate((announced_lsn - lsn).try_into().unwrap_or(usize::MAX));
            // Bytes that the disk budget refuses are requested again.
            self.extend_log(context, lsn, data).ok();
        }
        self.close_gap(context);
        self.learn_held_commit(term, commit_lsn.min(self.acceptor.end_lsn));
        self.acknowledge_log(context);
        self.serve_committed(context);
        self.request_backfill(context);
        Ok(())
    }
}
