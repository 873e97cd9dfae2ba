//! Compares each resent byte with the log, because a term's bytes are final once they are sent.
//!
//! A writer that replaces a timed-out append would otherwise be acknowledged for bytes that the log
//! lacks. An overlap that has left the cache is read from the disk, and later appends wait for that.

use std::collections::VecDeque;

use bytes::Bytes;
use walbroker_core::Lsn;
use walbroker_core::protocol::{Append, Refusal, RequestTag};

use crate::context::Context;
use crate::replica::Replica;
use crate::streaming::read_queue::{PendingRead, ReadPurpose};
use crate::streaming::record_cache::ENTRY_OVERHEAD_BYTES;
use crate::{Action, SessionId, TaskId};

/// An append that overlaps the log, and those that have followed it on `session`.
#[derive(Debug)]
pub(crate) struct HeldAppends {
    session: SessionId,
    /// Not empty. They count toward [`Context::gap_bytes`].
    appends: VecDeque<Append>,
    /// The bytes of the first append below this LSN equal the log's.
    compared_lsn: Lsn,
    /// The read of the bytes from `compared_lsn` on.
    task: Option<TaskId>,
}

fn get_held_bytes(append: &Append) -> u64 {
    append.data.len() as u64 + ENTRY_OVERHEAD_BYTES
}

impl HeldAppends {
    /// Compares the log's `data` at `compared_lsn` with the first append.
    fn compare_bytes(&mut self, data: &[u8]) -> Result<(), Refusal> {
        let Append { term, lsn, .. } = self.appends[0];
        let resent = &self.appends[0].data[(self.compared_lsn - lsn) as usize..];
        if !resent.starts_with(data) {
            return Err(Refusal::Malformed(format!(
                "the append at LSN {lsn} differs from the bytes that term {term} has sent there before: open the timeline again"
            )));
        }
        self.compared_lsn = self.compared_lsn + data.len() as u64;
        Ok(())
    }
}

impl Replica {
    /// Accepts `append` once it and the earlier ones have matched the log.
    pub(super) fn hold_append(
        &mut self,
        context: &mut Context,
        session: SessionId,
        append: Append,
    ) -> Result<(), Refusal> {
        if (self.held_appends.as_ref()).is_some_and(|held| held.session != session) {
            self.refuse_held_appends(context, Refusal::NotElected);
        }
        let (usage, tenant) = (&mut context.gap_bytes, self.spec.tenant);
        let max_bytes = usage.get_available_units(tenant, context.settings.transfer_bytes);
        if self.held_appends.is_some() && get_held_bytes(&append) > max_bytes {
            let cause =
                "the appends that wait for the comparison of resent bytes exceed transfer_bytes";
            return Err(Refusal::Unavailable(cause.to_owned()));
        }
        usage.add_units(tenant, get_held_bytes(&append));
        let held = self.held_appends.get_or_insert_with(|| {
            Box::new(HeldAppends {
                session,
                appends: VecDeque::new(),
                compared_lsn: Lsn(0),
                task: None,
            })
        });
        held.appends.push_back(append);
        self.release_held_appends(context);
        Ok(())
    }

    /// Accepts the held appends up to the first whose comparison waits for the disk.
    pub(crate) fn release_held_appends(&mut self, context: &mut Context) {
        while let Some(mut held) = self.held_appends.take_if(|held| held.task.is_none()) {
            let (session, term) = (held.session, held.appends[0].term);
            let result = self.compare_first_append(context, &mut held);
            let append = held.appends.pop_front_if(|_| result == Ok(true));
            if append.is_some() {
                held.compared_lsn = Lsn(0);
            }
            self.held_appends = Some(held).filter(|held| !held.appends.is_empty());
            if let Err(refusal) = result {
                return self.refuse_held_appends(context, refusal);
            }
            let Some(append) = append else {
                return;
            };
            (context.gap_bytes).release_units(self.spec.tenant, get_held_bytes(&append));
            if let Err(refusal) = self.accept_append(context, session, append) {
                context.send_refusal(session, self.spec.id, RequestTag::Write(term), refusal);
            }
        }
    }

    /// Returns false if the comparison waits for a read, or for the sync of the bytes to read.
    fn compare_first_append(
        &mut self,
        context: &mut Context,
        held: &mut HeldAppends,
    ) -> Result<bool, Refusal> {
        let append = &held.appends[0];
        // The replica may have promised a later term meanwhile.
        self.check_append(context, held.session, append)?;
        let end_lsn = (append.lsn + append.data.len() as u64).min(self.acceptor.end_lsn);
        // The bytes that have left the disk are committed, and no append changes that.
        held.compared_lsn = (held.compared_lsn.max(append.lsn)).max(self.log.get_start_lsn());
        while held.compared_lsn < end_lsn {
            let Some(data) = self.log.read_cached(context, held.compared_lsn..end_lsn) else {
                self.start_resend_read(context, held, end_lsn.min(self.log.get_flush_lsn()));
                return Ok(false);
            };
            held.compare_bytes(&data)?;
        }
        Ok(true)
    }

    /// The held bytes bound the memory of these reads, so they bypass the queue.
    fn start_resend_read(&self, context: &mut Context, held: &mut HeldAppends, end_lsn: Lsn) {
        let range = held.compared_lsn..end_lsn;
        if range.is_empty() {
            return;
        }
        let (task, plan) = (TaskId(context.allocate_id()), self.plan_read(range.clone()));
        let read = PendingRead {
            timeline: self.spec.id,
            session: held.session,
            range,
            purpose: ReadPurpose::Resend(task),
            store_owner: None,
            reservation: None,
        };
        held.task = Some(task);
        context.reads.start_read(task, read, plan.clone());
        context.actions.push_back(Action::Read { task, plan });
    }

    pub(crate) fn finish_resend_read(
        &mut self,
        context: &mut Context,
        task: TaskId,
        result: Result<Bytes, String>,
    ) {
        let Some(held) = (self.held_appends.as_mut()).filter(|held| held.task == Some(task)) else {
            return;
        };
        held.task = None;
        let data = result.map_err(Refusal::Unavailable);
        match data.and_then(|data| held.compare_bytes(&data)) {
            Ok(()) => self.release_held_appends(context),
            Err(refusal) => self.refuse_held_appends(context, refusal),
        }
    }

    /// Drops the held appends, which their writer must send again.
    pub(super) fn refuse_held_appends(&mut self, context: &mut Context, refusal: Refusal) {
        let Some(held) = self.held_appends.take() else {
            return;
        };
        let byte_count = held.appends.iter().map(get_held_bytes).sum();
        (context.gap_bytes).release_units(self.spec.tenant, byte_count);
        // The acknowledgement of an append in flight would also cover the differing bytes.
        if matches!(refusal, Refusal::Malformed(_)) && self.elected_session == Some(held.session) {
            self.detach_writer(context);
            self.elected_session = None;
        }
        let tag = RequestTag::Write(held.appends[0].term);
        context.send_refusal(held.session, self.spec.id, tag, refusal);
    }
}
