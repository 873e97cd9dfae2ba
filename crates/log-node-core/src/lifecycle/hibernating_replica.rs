//! When a replica may hibernate, and what it releases and regains.

use std::time::Duration;

use walbroker_core::Instant;
use walbroker_core::protocol::{Refusal, ReplicaState};

use super::hibernation::IdleReplica;
use super::metadata::ReplicaMetadata;
use crate::Event;
use crate::context::Context;
use crate::replica::Replica;
use crate::replica_table::ReplicaIndex;

/// A replica that no client has woken stays awake for this long, so that its peers can answer.
const MIN_AWAKE_DURATION: Duration = Duration::from_millis(250);

/// What a replica has been awake for.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Activity {
    /// A client's last request, or else the start of the process.
    Client(Instant),
    /// A creation or a wake-up, after which no client has sent a request.
    Woken(Instant),
    /// The same, for a digest that a peer has not matched.
    Unmatched(Instant),
}

impl Replica {
    pub(crate) fn record_client_request(&mut self, now: Instant) {
        self.activity = Activity::Client(now);
    }

    /// Returns whether the log has bytes that the consumer still needs.
    pub(super) fn has_unreleased_bytes(&self) -> bool {
        self.acceptor.end_lsn > self.get_released_lsn()
    }

    /// Returns whether the quiescent replica would lose nothing in a restart but its streams.
    pub(super) fn may_hibernate(&self, context: &Context) -> bool {
        let segment_lsn = self.spec.segment_size.round_down(self.acceptor.end_lsn);
        !self.has_unreleased_bytes()
            && self.log.get_start_lsn() >= segment_lsn
            && self.log.get_extents().is_empty()
            && !context.archiver.sweeps.keeps_awake(self.spec.id)
            && self.spec.membership.replacement.is_none()
            && self.find_due_state_transfer(context).is_none()
            && context.disk.is_durable(self.log.get_last_batch())
            && !self.streams.is_behind(self.acceptor.commit_lsn)
    }

    pub(super) fn is_idle(&self, now: Instant, delay: Duration) -> bool {
        match self.activity {
            Activity::Client(time) => now - time >= delay,
            Activity::Woken(time) | Activity::Unmatched(time) => now - time >= MIN_AWAKE_DURATION,
        }
    }

    /// Returns whether the disk holds the replica, and otherwise adds it to the open batch.
    pub(super) fn ensure_stored(&mut self, context: &mut Context) -> bool {
        let is_stored = self.log.is_stored();
        if !is_stored {
            self.log.save_metadata(context);
        }
        is_stored
    }

    /// Releases everything but the disk's bytes. The caller stores the record.
    pub(super) fn hibernate(mut self, context: &mut Context) -> IdleReplica {
        self.renew_archival(context);
        self.schedule_initial_sweep(context);
        let metadata = ReplicaMetadata {
            hibernation_generation: Some(context.incarnation.generation),
            ..self.build_metadata(context.format_level)
        };
        self.streams.hibernate_streams(context, &self.spec);
        self.release_resources(context, &Refusal::Hibernating);
        let observations = &mut context.observations;
        observations.track_timeline(context.now, self.spec.id, None);
        IdleReplica {
            metadata,
            stored_range: self.log.get_start_lsn()..self.acceptor.end_lsn,
            last_writer_time: self.last_writer_time,
        }
    }

    /// Restores a replica that has left its group with the status in its metadata.
    pub(crate) fn wake(context: &mut Context, index: ReplicaIndex, idle: IdleReplica) -> Self {
        let metadata = idle.metadata;
        let unverified_cause = metadata.unverified_cause;
        let has_restarted = metadata.hibernation_generation != Some(context.incarnation.generation);
        let mut replica = Self::restore(context, index, metadata, Some(idle.stored_range));
        replica.last_writer_time = idle.last_writer_time;
        replica.activity = Activity::Woken(context.now);
        match context.parked_streams.remove(&replica.spec.id) {
            Some(streams) => replica.streams = streams,
            None => replica.streams.expire_epoch(),
        }
        let observations = &mut context.observations;
        observations.track_timeline(context.now, replica.spec.id, Some(&replica.spec));
        // Otherwise a restart would return it to the group, whose later comparisons have omitted it.
        replica.log.save_metadata(context);
        if let Some(cause) = unverified_cause {
            replica.mark_unverified(context, cause);
        } else if has_restarted {
            let (timeline, lsn) = (replica.spec.id, replica.acceptor.end_lsn);
            replica
                .log
                .record_when_durable(context, Event::Verified { timeline, lsn });
        }
        replica
    }

    /// Asks for the states that end a difference between this replica and its peers.
    pub(super) fn request_peer_promises(&mut self, context: &mut Context) {
        self.activity = Activity::Unmatched(context.now);
        context.request_peer_states(&self.spec);
        // A peer may be awake only because it has missed the report of the last checkpoint.
        self.publish_progress(context);
    }

    /// Copies the promises of `peer_state` after [`Self::request_peer_promises`]. No other exchange
    /// between verified replicas does, so each later comparison would wake this one again.
    pub(crate) fn copy_unmatched_promises(
        &mut self,
        context: &mut Context,
        peer_state: &ReplicaState,
    ) {
        if matches!(self.activity, Activity::Unmatched(_)) && self.is_verified() {
            self.update_acceptor(context, |acceptor| acceptor.copy_promises(peer_state));
            self.copy_stream_claim(peer_state);
        }
    }
}
