//! One timeline on one log node: its state, and its writes to the shared log.

mod catch_up;
mod commit_times;
mod confirmation;
mod disk_budget;
mod inspection;
mod lease;
mod lifecycle;
mod progress;
mod reads;
mod replication;
mod retention;
mod streaming;
mod tail_recovery;
mod takeover;
mod upload;
mod upload_limit;

use bytes::Bytes;

use self::catch_up::CatchUp;
use self::confirmation::PendingElection;
pub(super) use self::reads::refuse_read;
use self::replication::Gap;
use self::upload::Backlog;
use super::context::Context;
use super::disk_queue::{BatchNumber, Output};
use super::metadata::TailExtent;
use super::record_cache::{CacheCursor, ENTRY_OVERHEAD_BYTES};
use super::replica_table::ReplicaIndex;
use super::streams::Streams;
use super::{Action, Event, SessionId};
use crate::catalog::TimelineSpec;

use crate::protocol::{Alarm, Refusal};
use crate::rules::{Acceptor, LeaseGrantor, Reconciliation, Takeover};
use crate::storage::WriteOperation;
use crate::{Instant, LeaseEpoch, Lsn, NodeId, Term};

/// An elected term and a committed LSN that some node has held. A client's claim is no evidence.
#[derive(Clone, Copy, Debug, Default)]
struct Witness {
    term: Term,
    lsn: Lsn,
}

/// The fields describe the state after all queued writes. Only `flush_lsn` describes the disk.
#[derive(Debug)]
pub(super) struct Replica {
    pub(super) spec: TimelineSpec,
    index: ReplicaIndex,
    pub(super) consumer_node: Option<NodeId>,
    acceptor: Acceptor,
    /// Present while the replica is unverified.
    reconciliation: Option<Box<Reconciliation>>,
    /// Present once a member has been excluded.
    takeover: Option<Box<Takeover>>,
    alarm: Option<Alarm>,

    /// The first byte on the disk. Bytes from `uploaded_lsn` up to it are in `extents`.
    start_lsn: Lsn,
    extents: Vec<TailExtent>,
    flush_lsn: Lsn,
    /// What `flush_lsn` becomes when the batch being written is durable.
    sealed_lsn: Lsn,
    /// Changes whenever uncommitted bytes may have been replaced.
    log_version: u64,
    /// The newest batch that changes this replica.
    batch: BatchNumber,
    /// A replica that was never written exists only in the catalog.
    is_stored: bool,
    is_metadata_dirty: bool,
    cache_cursor: CacheCursor,

    uploaded_lsn: Lsn,
    page_durable_lsn: Lsn,
    witnessed: Witness,
    /// The part of `witnessed` that should have arrived from the writer by now.
    overdue: Witness,
    /// Something outside the replica has changed that may make a takeover due.
    needs_review: bool,

    /// The session that receives acknowledgements.
    writer_session: Option<SessionId>,
    /// Where the last acknowledgement waits among the outputs of its batch.
    acknowledgement_position: u32,
    last_writer_time: Instant,
    election: Option<Box<PendingElection>>,
    /// The highest term that a peer is known to have promised.
    peer_promised_term: Term,
    gap: Option<Box<Gap>>,
    catch_up: Option<Box<CatchUp>>,

    streams: Streams,

    grantor: LeaseGrantor,
    /// The last epoch that a quorum granted to this process, and when that grant expires.
    held_lease: (LeaseEpoch, Instant),
    /// Present while a complete, committed segment is not uploaded.
    backlog: Option<Box<Backlog>>,
}

impl Replica {
    /// Returns the metadata write of the batch that is being sealed, if it needs one.
    pub(super) fn seal_batch(&mut self) -> Option<WriteOperation> {
        self.sealed_lsn = self.acceptor.end_lsn;
        std::mem::take(&mut self.is_metadata_dirty).then(|| WriteOperation::SetMetadata {
            timeline: self.spec.id,
            metadata: self.encode_metadata(),
        })
    }

    pub(super) fn handle_synced(&mut self, context: &mut Context) {
        self.flush_lsn = self.sealed_lsn;
        self.serve_committed(context);
    }

    /// Runs the timeouts and retries of the replica.
    pub(super) fn run_maintenance(&mut self, context: &mut Context) {
        self.needs_review = false;
        self.expire_tail_recovery(context);
        self.maintain_election(context);
        self.maintain_catch_up(context);
        self.overdue = self.witnessed;
        self.serve_committed(context);
        self.trim_log(context);
    }

    pub(super) fn request_review(&mut self) {
        self.needs_review = true;
    }

    /// Returns whether [`Self::run_maintenance`] has nothing to do until the replica next changes.
    pub(super) fn is_settled(&self) -> bool {
        let commit_lsn = self.acceptor.commit_lsn;
        let has_task = self.needs_review
            || self.reconciliation.is_some()
            || self.alarm.is_some()
            || self.election.is_some()
            || self.gap.is_some()
            || self.catch_up.is_some()
            || self.backlog.is_some();
        !has_task
            && !self.acceptor.has_uncommitted_tail()
            && self.witnessed.lsn <= commit_lsn
            && self.witnessed.term <= self.acceptor.history.get_term()
            && self.spec.segment_size.round_down(commit_lsn) <= self.uploaded_lsn
            && self.get_trimmable_lsn() <= self.start_lsn
            && !self.streams.is_behind(commit_lsn)
    }

    fn is_verified(&self) -> bool {
        self.reconciliation.is_none()
    }

    fn require_verified(&self) -> Result<(), Refusal> {
        if self.is_verified() {
            Ok(())
        } else {
            Err(Refusal::Unverified)
        }
    }

    /// Returns the end of the committed bytes that can be read back.
    fn get_readable_lsn(&self) -> Lsn {
        self.acceptor.commit_lsn.min(self.flush_lsn)
    }

    fn serve_committed(&mut self, context: &mut Context) {
        self.advance_streams(context);
        self.maintain_upload(context);
    }

    /// Adds the replica to the open batch, and creates it on the disk if necessary.
    fn join_batch(&mut self, context: &mut Context) {
        let (number, timeline) = (context.disk.get_open_number(), self.spec.id);
        if std::mem::replace(&mut self.batch, number) != number {
            context.disk.open_batch.replicas.push(self.index);
        }
        if !std::mem::replace(&mut self.is_stored, true) {
            self.is_metadata_dirty = true;
            context
                .disk
                .open_batch
                .operations
                .push(WriteOperation::Reset {
                    timeline,
                    lsn: self.spec.start_lsn,
                });
        }
    }

    fn queue_write(&mut self, context: &mut Context, operation: WriteOperation) {
        self.join_batch(context);
        context.disk.open_batch.operations.push(operation);
    }

    fn save_metadata(&mut self, context: &mut Context) {
        self.join_batch(context);
        self.is_metadata_dirty = true;
    }

    /// Emits `output` once everything that has changed this replica so far is durable.
    fn emit_when_durable(&self, context: &mut Context, output: Output) {
        context.emit_after(self.batch, output);
    }

    fn record_when_durable(&self, context: &mut Context, event: Event) {
        self.emit_when_durable(context, Output::Action(Action::RecordEvent(event)));
    }

    /// Applies `update` to the acceptor, and queues the truncation and metadata that it implies.
    fn update_acceptor<T>(
        &mut self,
        context: &mut Context,
        update: impl FnOnce(&mut Acceptor) -> T,
    ) -> T {
        let Acceptor {
            promise,
            writer_promise,
            end_lsn,
            ..
        } = self.acceptor;
        let term = self.acceptor.history.get_term();
        let result = update(&mut self.acceptor);
        let has_new_history = self.acceptor.history.get_term() != term;
        if has_new_history
            || (promise, writer_promise) != (self.acceptor.promise, self.acceptor.writer_promise)
        {
            self.save_metadata(context);
        }
        if has_new_history {
            self.log_version = context.allocate_id();
            self.detach_writer(context);
        }
        if self.acceptor.end_lsn < end_lsn {
            let lsn = self.acceptor.end_lsn;
            self.queue_write(
                context,
                WriteOperation::Truncate {
                    timeline: self.spec.id,
                    lsn,
                },
            );
            self.invalidate_suffix(lsn);
        }
        result
    }

    /// Stops reads at `lsn` until the bytes that replace the ones above it are durable.
    fn invalidate_suffix(&mut self, lsn: Lsn) {
        self.flush_lsn = self.flush_lsn.min(lsn);
        self.sealed_lsn = self.sealed_lsn.min(lsn);
        self.cache_cursor = CacheCursor::default();
    }

    /// Appends the part of `data` that the log lacks. `data` starts at `lsn`, which is at most the
    /// log's end, and belongs to the log of the current history, so the overlap is identical.
    fn extend_log(
        &mut self,
        context: &mut Context,
        lsn: Lsn,
        mut data: Bytes,
    ) -> Result<(), Refusal> {
        let (timeline, end_lsn) = (self.spec.id, self.acceptor.end_lsn);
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
        self.check_retention(context, byte_count)?;
        bytes::Buf::advance(&mut data, (end_lsn - lsn) as usize);
        self.acceptor.end_lsn = end_lsn + byte_count;
        (context.cache).push_chunk(context.now, &mut self.cache_cursor, end_lsn, data.clone());
        self.queue_write(
            context,
            WriteOperation::Append {
                timeline,
                lsn: end_lsn,
                data,
            },
        );
        context.disk.open_batch.byte_count += byte_count + ENTRY_OVERHEAD_BYTES;
        Ok(())
    }

    fn raise_alarm(&mut self, context: &mut Context, alarm: Alarm) {
        if self.alarm.replace(alarm) != Some(alarm) {
            context.record_event(Event::AlarmRaised {
                timeline: self.spec.id,
                alarm,
            });
        }
    }

    fn clear_alarm(&mut self, alarm: Alarm) {
        self.alarm.take_if(|active| *active == alarm);
    }
}
