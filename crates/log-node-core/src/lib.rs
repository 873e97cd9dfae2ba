//! Every decision of a log node: replication, catch-up, streaming, leases, uploads and trimming.

mod actions;
mod archive;
mod authorization;
mod context;
mod disk_queue;
mod dispatch;
mod health;
mod ingestion;
mod inspection;
mod lifecycle;
mod load;
mod log;
mod log_versions;
mod observations;
mod replica;
mod replica_table;
mod replication;
mod sessions;
mod settings;
mod streaming;
mod sweep;
#[cfg(test)]
mod tests;
pub mod usage;

use std::time::Duration;

use rustc_hash::FxHashMap;
use walbroker_catalog::Catalog;
use walbroker_core::flow::MemoryBudget;
use walbroker_core::links::Links;
use walbroker_core::progress::Report;
use walbroker_core::protocol::{Refusal, Response};
pub use walbroker_core::storage::DiskVerification;
use walbroker_core::storage::WriteOperation;
pub use walbroker_core::timeouts::TICK_INTERVAL;
use walbroker_core::{BatchId, Instant, NodeId, TimelineId};

pub use self::actions::*;
pub use self::authorization::TrustedTenants;
use self::context::Context;
pub use self::inspection::RefusalCounts;
use self::lifecycle::catalog::OutdatedTimelines;
use self::lifecycle::deletions::DeletedReplicas;
use self::lifecycle::hibernation::HibernationTable;
pub use self::lifecycle::metadata::MetadataError;
use self::lifecycle::metadata::{NodeMetadata, encode_metadata};
pub use self::lifecycle::recovery::{DecodedState, NodeIdentity, Startup};
pub use self::lifecycle::removed_disk::find_lost_lsn;
pub use self::lifecycle::stored_history::{
    ReplicaSummary, StoredReplica, list_stored_replicas, read_catalog_position,
};
pub use self::load::admission::TenantLimits;
use self::replica::Replica;
use self::replica_table::ReplicaTable;
use self::replication::catch_up::Priority;
pub use self::settings::{DEFAULT_HIBERNATION_DELAY, LogNodeSettings, SettingsError};
pub use self::streaming::read_ahead::{Block, ReadAhead};
use self::streaming::read_queue::PendingRead;
use self::sweep::Sweep;

/// How often requests that wait for tokens or memory are checked.
const ADMISSION_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Long enough for the last heartbeat to reach every session.
const MIN_DRAIN_DURATION: Duration = Duration::from_millis(100);
/// A stream with no other source never moves, so draining cannot wait for all of them.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(2);

/// The state machine of one log node.
///
/// After any number of inputs, the driver drains the outputs in this order:
/// [`Self::poll_action`], [`Self::poll_write_batch`], [`Self::poll_responses`], and the commands
/// of [`Self::links_mut`]. A vote, grant, acknowledgement or report appears there only after
/// [`Self::handle_write_synced`] has confirmed the state that it describes. The links include one
/// to the node itself, through which tail recovery reaches the local replica.
#[derive(Debug)]
pub struct LogNode {
    identity: NodeIdentity,
    context: Context,
    /// The replicas that are awake.
    replicas: ReplicaTable,
    hibernating: HibernationTable,
    /// The catalog that `replicas` match apart from `outdated`, unless this process has applied none.
    applied_catalog: Option<Catalog>,
    outdated: OutdatedTimelines,
    deleted_replicas: DeletedReplicas,
    catalog_batch_id: Option<BatchId>,
    /// Reports of page servers that the known catalog does not list as the timeline's consumer.
    deferred_reports: FxHashMap<(TimelineId, NodeId), Report>,
    sweep: Sweep,
}

impl LogNode {
    /// Returns the next batch to write atomically, unless one is being written.
    pub fn poll_write_batch(&mut self) -> Option<Vec<WriteOperation>> {
        if !self.has_write_batch() {
            return None;
        }
        let context = &mut self.context;
        if context.metadata_batch == context.disk.get_open_number() {
            let generations = context.writer.get_generations().to_entries();
            let metadata = encode_metadata(&NodeMetadata {
                format_level: context.format_level,
                catalog_version: context.catalog_version,
                generations,
                catalog_batch_id: self.catalog_batch_id,
                catalog_epoch: context.exclusion.get_catalog_epoch(),
                applied_exclusions: context.exclusion.list_applied_exclusions(),
                groups: self.hibernating.list_group_metadata(),
            });
            context
                .disk
                .open_batch
                .operations
                .push(WriteOperation::SetNodeMetadata { metadata });
        }
        let batch = &mut context.disk.open_batch;
        self.replicas
            .update_each(&batch.metadata_replicas, |replica| {
                batch
                    .operations
                    .extend(replica.seal_batch(context.format_level))
            });
        Some(context.disk.seal_batch(context.now))
    }

    /// Returns whether [`Self::poll_write_batch`] has a batch.
    pub fn has_write_batch(&self) -> bool {
        let disk = &self.context.disk;
        let has_changes = !disk.open_batch.replicas.is_empty()
            || !disk.open_batch.operations.is_empty()
            || self.context.metadata_batch == disk.get_open_number();
        has_changes && disk.get_write_start().is_none()
    }

    /// Returns whether a batch waits for [`Self::handle_write_synced`].
    pub fn is_writing(&self) -> bool {
        self.context.disk.get_write_start().is_some()
    }

    /// Reports that the last batch is durable.
    pub fn handle_write_synced(&mut self, now: Instant, usage: DiskUsage) {
        self.context.now = now;
        self.context.disk_usage = usage;
        let (start_time, mut batch) = self.context.disk.finish_batch();
        self.context.disk.last_write_duration = now - start_time;
        self.record_slow_write(now, start_time);
        self.context.admission.record_write(
            batch.byte_count,
            now - start_time,
            usage.compaction_debt,
        );
        for output in batch.outputs.drain(..) {
            self.context.emit_output(output);
        }
        self.replicas.update_each(&batch.replicas, |replica| {
            replica.handle_synced(&mut self.context)
        });
        self.context.disk.recycle_batch(batch);
        self.continue_catalog_change();
    }

    /// Returns the next responses to send.
    pub fn poll_responses(&mut self) -> Option<(SessionId, Vec<Response>)> {
        // Silence is what moves the streams and leases of a node whose disk has stalled.
        if self.context.is_disk_stalled() {
            return None;
        }
        let context = &mut self.context;
        while let Some((session, credit)) = context.admission.poll_credit(context.now) {
            context
                .sessions
                .send_response(session, Response::Credit(credit));
        }
        context.reads.release_responses();
        context.sessions.poll_responses(context.now)
    }

    /// The driver calls this after sending the responses. A session without unsent ones may start a
    /// read while slower sessions wait.
    pub fn release_read_backlogs(&mut self, has_unsent_responses: impl Fn(SessionId) -> bool) {
        (self.context.reads).release_backlogs(self.context.now, has_unsent_responses);
    }

    /// Returns the sessions to peers.
    pub fn links_mut(&mut self) -> &mut Links {
        self.context.writer.links_mut()
    }

    /// Returns the next work for the driver. After [`Action::Exit`], the driver polls nothing more.
    pub fn poll_action(&mut self) -> Option<Action> {
        if let Some(action) = self.context.actions.pop_front() {
            return Some(action);
        }
        let generation = self
            .context
            .writer
            .get_generations()
            .get_generation(self.identity.node)
            .get_disk_generation();
        if generation > self.identity.incarnation.generation {
            return Some(Action::Exit(generation));
        }
        if let Some(action) = self.close_superseded_sessions() {
            return Some(action);
        }
        self.end_closed_streams();
        self.start_new_watches();
        self.admit_transfers();
        let needs_catalog = std::mem::take(&mut self.context.needs_catalog);
        self.context
            .actions
            .extend(needs_catalog.then_some(Action::RefreshCatalog));
        self.context.actions.pop_front()
    }

    /// Handles the result of an action.
    pub fn handle_completion(&mut self, now: Instant, completion: Completion) {
        self.context.now = now;
        match completion {
            Completion::Read { task, result } => {
                if let Some((read, plan)) = self.context.reads.finish_read(task) {
                    if result.is_err() && plan.has_offloaded_part() {
                        self.context.archiver.audits.add_suspect(plan.timeline);
                    }
                    self.update_reading_replica(read, |replica, context, read| {
                        replica.handle_read_result(context, read, &plan, result)
                    });
                }
            }
            Completion::SegmentWritten(written) => {
                self.context.uploads.start_verification(now, written);
                self.context
                    .actions
                    .push_back(Action::VerifySegment(written));
            }
            Completion::Upload {
                timeline,
                segment,
                outcome,
            } => {
                let has_failed = outcome == UploadOutcome::Failed;
                if has_failed && self.repeat_verification(timeline, segment) {
                    return;
                }
                self.context
                    .uploads
                    .finish_upload(now, timeline, segment, has_failed);
                self.context.record_event(Event::UploadFinished {
                    timeline,
                    segment,
                    outcome,
                });
                if outcome == UploadOutcome::Stored {
                    self.announce_segment(timeline, segment);
                }
                self.update_replica(timeline, |replica, context| {
                    replica.handle_upload_result(context, segment, outcome)
                });
                if self.context.is_draining && self.context.uploads.is_idle() {
                    self.announce_draining();
                }
            }
            Completion::CompareSegment {
                timeline,
                segment,
                outcome,
            } => {
                let count = self
                    .context
                    .comparisons
                    .finish_transfer(&(timeline, segment));
                // A result from before a suspension may describe another store.
                let outcome = if count == Some(self.context.store.resumption_count) {
                    outcome
                } else {
                    UploadOutcome::Failed
                };
                self.context.store.has_comparison_failed = outcome == UploadOutcome::Failed;
                self.update_replica(timeline, |replica, context| {
                    replica.finish_comparison(context, segment, outcome)
                });
            }
            Completion::Archive { task, outcome } => self.handle_archive_result(task, outcome),
            Completion::SweepPartials {
                timeline,
                segment_size,
                has_failed,
            } => {
                let sweeps = &mut self.context.archiver.sweeps;
                sweeps.finish_sweep(now, (timeline, segment_size), has_failed);
                self.maintain_sweeps();
            }
            Completion::Audit { timeline, is_found } => {
                self.handle_audit_result(timeline, is_found)
            }
            Completion::ChangeAdmission => self.context.exclusion.finish_commit(now),
            Completion::ProbeStore { is_writable } => {
                self.context.store.finish_probe(now, is_writable)
            }
        }
    }

    /// Stops or resumes trimming. A suspended store may lack objects below `uploaded_lsn`, which
    /// `--recover-store` can upload again only from the disks.
    pub fn set_store_suspended(&mut self, is_suspended: bool) {
        if std::mem::replace(&mut self.context.store.is_suspended, is_suspended) && !is_suspended {
            self.context.store.resumption_count += 1;
            self.update_all_replicas(Replica::restart_comparisons);
        }
    }

    /// Hands the node's streams and leases over before a planned exit.
    pub fn start_draining(&mut self, now: Instant) {
        self.context.now = now;
        self.context.is_draining = true;
        self.announce_draining();
        self.update_all_replicas(Replica::save_positions);
    }

    /// Returns whether a draining node has no stream, upload or write left.
    pub fn is_drained(&self) -> bool {
        let context = &self.context;
        let is_disk_idle = context.disk.get_write_start().is_none() && !self.has_write_batch();
        context.is_draining
            && is_disk_idle
            && context.uploads.is_idle()
            && self.context.stream_count == 0
    }

    /// Returns whether a node that has been draining for `drain_duration` may exit.
    pub fn may_exit(&self, drain_duration: Duration) -> bool {
        drain_duration >= MAX_DRAIN_DURATION
            || (drain_duration >= MIN_DRAIN_DURATION && self.is_drained())
    }

    /// Replaces the tenants whose sessions may vote, announce elections and append.
    pub fn set_trusted_tenants(&mut self, tenants: TrustedTenants) {
        self.context.trusted_tenants = tenants;
    }

    /// Replaces the limits on what tenants append.
    pub fn set_tenant_limits(&mut self, limits: TenantLimits) {
        self.context.admission.tenants.limits = limits;
    }

    /// Makes clients' reads share `budget` with the driver's buffers.
    pub fn set_memory_budget(&mut self, budget: MemoryBudget) {
        self.context.reads.memory = budget;
    }

    /// Renews the budgets for [`Self::request_read`] and for catch-up.
    pub fn start_iteration(&mut self, now: Instant) {
        let context = &mut self.context;
        context.now = now;
        context.check_session_expiry();
        context.admission.has_stream_backlog = context.reads.check_stream_backlog(now);
        context.admission.start_iteration(now, &context.disk);
        context.fetches.renew_budget();
        context.reads.renew_budget();
    }

    /// Returns whether the driver may read one more batch of the client `session` in this iteration.
    pub fn request_read(&mut self, session: SessionId) -> bool {
        let context = &mut self.context;
        context
            .admission
            .request_read(context.now, session, &context.disk)
    }

    /// Returns after how long another iteration can continue work that this one has
    /// deferred. `None` means after the next input.
    pub fn get_resume_delay(&mut self) -> Option<Duration> {
        let context = &mut self.context;
        if context.admission.can_resume(context.now, &context.disk)
            || context.reads.is_interrupted
            || context.reads.is_budget_spent()
            || context.fetches.is_budget_spent()
        {
            return Some(Duration::ZERO);
        }
        let is_waiting = context.admission.has_deferred_sessions()
            || context.reads.has_waiting_clients()
            || self.hibernating.has_waiting_answers();
        is_waiting.then_some(ADMISSION_POLL_INTERVAL)
    }

    fn announce_draining(&mut self) {
        self.context.sessions.expire_heartbeats();
        self.send_heartbeats();
    }

    fn update_replica(
        &mut self,
        timeline: TimelineId,
        update: impl FnOnce(&mut Replica, &mut Context),
    ) {
        self.replicas
            .update_replica(timeline, |replica| update(replica, &mut self.context));
    }

    fn update_all_replicas(&mut self, mut update: impl FnMut(&mut Replica, &mut Context)) {
        self.replicas
            .update_all(|replica| update(replica, &mut self.context));
    }

    fn admit_transfers(&mut self) {
        while let Some(timeline) = self.context.uploads.pop_admissible(self.context.now) {
            self.update_replica(timeline, Replica::admit_upload);
        }
        while let Some(timeline) = self.context.comparisons.pop_admissible() {
            self.update_replica(timeline, Replica::admit_comparison);
        }
        // Catch-up yields the disk to commits.
        let max_bytes = self
            .context
            .admission
            .compute_catch_up_bytes(self.context.now);
        let max_unsynced_bytes = max_bytes.min(self.context.settings.transfer_bytes / 4);
        if self.context.disk.get_unsynced_bytes() <= max_unsynced_bytes {
            self.apply_waiting_answers();
            while let Some(timeline) = self.context.fetches.pop_urgent(max_bytes) {
                self.update_replica(timeline, |replica, context| {
                    replica.admit_fetch(context, Priority::Urgent)
                });
            }
            while let Some(timeline) = self.context.fetches.pop_deferred(self.context.now) {
                self.update_replica(timeline, |replica, context| {
                    replica.admit_fetch(context, Priority::Deferred)
                });
            }
        }
        while let Some(read) = self
            .context
            .reads
            .pop_admissible(self.context.settings.transfer_bytes)
        {
            self.update_reading_replica(read, Replica::admit_read);
        }
    }

    /// Passes `read` to its replica, or refuses it if that has been deleted.
    fn update_reading_replica(
        &mut self,
        read: PendingRead,
        update: impl FnOnce(&mut Replica, &mut Context, PendingRead),
    ) {
        self.wake_replica(read.timeline);
        if self.replicas.get_replica(read.timeline).is_none() {
            return streaming::reads::refuse_read(
                &mut self.context,
                &read,
                Refusal::UnknownTimeline,
            );
        }
        self.update_replica(read.timeline, |replica, context| {
            update(replica, context, read)
        });
    }
}
