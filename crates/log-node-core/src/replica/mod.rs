//! One timeline on one log node: its consensus state, and what connects that to its [`Log`],
//! [`CatchUp`], [`Streams`] and [`Uploader`].

mod inspection;

use std::ops::Range;

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_core::protocol::{Alarm, Refusal};
use walbroker_core::rules::{Acceptor, PeerStateTransfer, Reconciliation};
use walbroker_core::storage::WriteOperation;
use walbroker_core::{FormatLevel, Instant, Lsn, NodeId, Term};

use super::context::Context;
use super::disk_queue::BatchNumber;
use super::log::Log;
use super::{Event, SessionId};
use crate::archive::comparison::SegmentComparisons;
use crate::archive::partial::ArchiveState;
use crate::archive::uploader::Uploader;
use crate::lifecycle::hibernating_replica::Activity;
use crate::replication::catch_up::CatchUp;
use crate::replication::resends::HeldAppends;
use crate::replication::writer_requests::Gap;
use crate::streaming::streams::Streams;

/// An elected term and a committed LSN that some node has held.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ObservedCommit {
    pub(crate) term: Term,
    pub(crate) lsn: Lsn,
}

/// The fields describe the state after all queued writes.
#[derive(Debug)]
pub(crate) struct Replica {
    pub(crate) spec: TimelineSpec,
    pub(crate) consumer_node: Option<NodeId>,
    pub(crate) acceptor: Acceptor,
    /// Present while the replica is unverified.
    pub(crate) reconciliation: Option<Box<Reconciliation>>,
    /// Present once a member has been excluded.
    pub(crate) state_transfer: Option<Box<PeerStateTransfer>>,
    pub(crate) alarm: Option<Alarm>,

    pub(crate) log: Log,
    pub(crate) page_durable_lsn: Lsn,
    /// A peer has trimmed below it, according to a writer. That may rest on an earlier consumer's checkpoint.
    pub(crate) relayed_trim_lsn: Lsn,
    /// From the page server's last report. Only notices and health depend on it.
    pub(crate) consumer_applied_lsn: Lsn,
    /// The disk has at least this `commit_lsn` once the queued writes are durable.
    pub(crate) saved_commit_lsn: Lsn,
    /// Those of the last [`walbroker_core::progress::CommitSample`].
    pub(crate) sampled_bounds: walbroker_core::progress::CommitBounds,
    /// Whether the timeline is in [`Context::commit_saves`].
    pub(crate) is_save_scheduled: bool,
    pub(crate) observed_commit: ObservedCommit,
    /// The part of `observed_commit` that should have arrived from the writer by now.
    pub(crate) catch_up_target: ObservedCommit,
    /// Something outside the replica has changed that may make a state transfer due.
    pub(crate) needs_maintenance: bool,
    /// Whether a hold has limited the last trim. Its change causes another.
    pub(crate) is_trim_held: bool,
    pub(crate) activity: Activity,

    /// The last session on which the current term's winner has announced it. No other may append.
    pub(crate) elected_session: Option<SessionId>,
    /// The session that receives acknowledgements.
    pub(crate) writer_session: Option<SessionId>,
    pub(crate) last_writer_time: Instant,
    /// The bytes that the writer may append without a check of its limits.
    pub(crate) reserved_bytes: u64,
    /// What the tenant's rate limit has charged for `gap`, and the writer has not filled since.
    pub(crate) charged_gap_bytes: u64,
    /// The highest term that a peer is known to have promised.
    pub(crate) peer_promised_term: Term,
    pub(crate) gap: Option<Box<Gap>>,
    pub(crate) held_appends: Option<Box<HeldAppends>>,
    pub(crate) catch_up: Option<Box<CatchUp>>,

    pub(crate) streams: Streams,

    pub(crate) uploader: Uploader,
    pub(crate) archive: ArchiveState,
    pub(crate) comparisons: SegmentComparisons,
    pub(crate) withheld_range: Option<Box<Range<Lsn>>>,
}

impl Replica {
    /// Returns the metadata write of the batch that is being sealed, if it needs one.
    pub(crate) fn seal_batch(&mut self, format_level: FormatLevel) -> Option<WriteOperation> {
        self.log
            .take_metadata_change()
            .then(|| WriteOperation::SetMetadata {
                timeline: self.spec.id,
                metadata: self.encode_metadata(format_level),
            })
    }

    /// Returns the newest batch that changes this replica.
    pub(crate) fn get_last_batch(&self) -> BatchNumber {
        self.log.get_last_batch()
    }

    pub(crate) fn handle_synced(&mut self, context: &mut Context) {
        self.log.finish_batch(context, self.acceptor.end_lsn);
        self.release_held_appends(context);
        self.serve_committed(context);
    }

    /// Runs the timeouts and retries of the replica.
    pub(crate) fn run_maintenance(&mut self, context: &mut Context) {
        self.needs_maintenance = false;
        if let Some(catch_up) = &mut self.catch_up {
            catch_up.expire_tail_recovery(context);
        }
        self.maintain_catch_up(context);
        self.catch_up_target = self.observed_commit;
        self.serve_committed(context);
        self.trim_log(context);
        self.offload_kept_prefix(context);
    }

    pub(crate) fn request_maintenance(&mut self) {
        self.needs_maintenance = true;
    }

    /// Returns whether [`Self::run_maintenance`] has nothing to do until the replica next changes.
    pub(crate) fn is_quiescent(&self) -> bool {
        let commit_lsn = self.acceptor.commit_lsn;
        let has_task = self.needs_maintenance
            || self.reconciliation.is_some()
            || self.alarm.is_some()
            || self.gap.is_some()
            || self.held_appends.is_some()
            || self.has_incomplete_seal()
            || self.catch_up.is_some()
            || self.has_due_comparison()
            || self.log.get_kept_prefix().is_some()
            || self.uploader.has_backlog();
        !has_task
            && !self.acceptor.has_uncommitted_tail()
            && self.observed_commit.lsn <= commit_lsn
            && self.observed_commit.term <= self.acceptor.history.get_term()
            && self.spec.segment_size.round_down(commit_lsn) <= self.uploader.get_uploaded_lsn()
            && (self.is_trim_held || self.get_trimmable_lsn() <= self.log.get_start_lsn())
            && !self.streams.is_behind(commit_lsn)
    }

    pub(crate) fn is_verified(&self) -> bool {
        self.reconciliation.is_none()
    }

    pub(crate) fn require_verified(&self) -> Result<(), Refusal> {
        if self.is_verified() {
            Ok(())
        } else {
            Err(Refusal::Unverified)
        }
    }

    /// Returns the end of the committed bytes that can be read back.
    pub(crate) fn get_readable_lsn(&self) -> Lsn {
        self.acceptor.commit_lsn.min(self.log.get_flush_lsn())
    }

    pub(crate) fn serve_committed(&mut self, context: &mut Context) {
        self.save_commit(context);
        self.sample_commit(context);
        self.advance_streams(context);
        self.maintain_upload(context);
        self.schedule_archival(context);
    }

    /// Applies `update` to the acceptor, and queues the truncation and metadata that it implies.
    pub(crate) fn update_acceptor<T>(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut Acceptor) -> T,
    ) -> T {
        let Acceptor {
            promise,
            writer_promise,
            opened_term,
            end_lsn,
            ..
        } = self.acceptor;
        let term = self.acceptor.history.get_term();
        let result = update(&mut self.acceptor);
        let has_new_history = self.acceptor.history.get_term() != term;
        if has_new_history
            || opened_term != self.acceptor.opened_term
            || (promise, writer_promise) != (self.acceptor.promise, self.acceptor.writer_promise)
        {
            self.log.save_metadata(context);
        }
        if has_new_history {
            self.log.record_new_history(context);
            self.announce_seal(context);
            self.detach_writer(context);
            self.elected_session = None;
        }
        if self.acceptor.end_lsn < end_lsn {
            self.log.discard_suffix(context, self.acceptor.end_lsn);
        }
        result
    }

    /// Appends the part of `data` that the log lacks. `data` starts at `lsn`, which is at most the
    /// log's end, and belongs to the log of the current history, so the overlap is identical.
    pub(crate) fn extend_log(
        &mut self,
        context: &mut Context,
        lsn: Lsn,
        mut data: Bytes,
    ) -> Result<(), Refusal> {
        let end_lsn = self.acceptor.end_lsn;
        assert!(
            lsn <= end_lsn,
            "an append at {lsn} leaves a gap after {end_lsn}"
        );
        let Some(data_end_lsn) = lsn.0.checked_add(data.len() as u64).map(Lsn) else {
            let cause = format!("the bytes at LSN {lsn} end beyond 64 bits");
            return Err(Refusal::Malformed(cause));
        };
        let byte_count = data_end_lsn - end_lsn;
        if byte_count == 0 {
            return Ok(());
        }
        self.require_retention(context, byte_count)?;
        bytes::Buf::advance(&mut data, (end_lsn - lsn) as usize);
        if (end_lsn..data_end_lsn).contains(&self.page_durable_lsn) {
            context
                .watches
                .send_notices(&mut context.sessions, &self.spec);
        }
        self.acceptor.end_lsn = data_end_lsn;
        self.log.append_data(context, end_lsn, data);
        Ok(())
    }

    pub(crate) fn raise_alarm(&mut self, context: &mut Context, alarm: Alarm) {
        if self.alarm.replace(alarm) != Some(alarm) {
            context.record_event(Event::AlarmRaised {
                timeline: self.spec.id,
                alarm,
            });
        }
    }

    pub(crate) fn clear_alarm(&mut self, alarm: Alarm) {
        self.alarm.take_if(|active| *active == alarm);
    }
}
