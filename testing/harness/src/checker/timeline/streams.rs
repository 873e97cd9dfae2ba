//! Streaming: page servers apply the committed log in order, from a current source, without delay.

use std::collections::BTreeMap;

use walbroker_core::{Lsn, NodeId};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::evidence::{Acknowledgement, Adoption, Stream, StreamLease, TimelineEvidence};
use crate::checker::windows::iter_uncovered;
use crate::history::Micros;

/// The promised time in which a stream resumes after its source fails.
pub(super) const MAX_STALL: Micros = 10_000_000;

impl TimelineCheck<'_> {
    pub(super) fn check_streams(&mut self) {
        // The time at which each end of a chunk was applied.
        let mut applied = Vec::new();
        for claim_streams in self.evidence.streams.chunk_by(is_same_subscriber) {
            let mut leases = BTreeMap::new();
            self.check_start(&claim_streams[0]);
            self.check_epochs(&claim_streams[0], &mut leases);
            for [previous, stream] in claim_streams.array_windows() {
                // A follower begins anew after a restart, a lost claim, or when it falls behind.
                match stream.epoch.claim == 0
                    && (stream.lsn != previous.end_lsn
                        || self.is_at_checkpoint(stream)
                        || self.has_claim_between(previous, stream))
                {
                    true => {
                        leases.clear();
                        self.check_start(stream)
                    }
                    false => self.check_succession(previous, stream),
                }
                self.check_epochs(stream, &mut leases);
            }
            for stream in claim_streams {
                self.check_chunks(stream, &mut applied);
            }
        }
        applied.sort();
        self.check_delivery(&applied);
        self.check_lease_overlap();
    }

    /// A page server holds two leases, so one of three whose deliveries overlap was revoked.
    fn check_lease_overlap(&mut self) {
        let mut open_leases = BTreeMap::<_, Vec<&StreamLease>>::new();
        for lease in &self.evidence.stream_leases {
            let leases = open_leases.entry(lease.process).or_default();
            leases.retain(|earlier| earlier.range_indexes.contains(&lease.range_indexes.start));
            leases.push(lease);
            if leases.len() > 2 {
                self.add_violation(
                    StaleEpoch,
                    format_args!("a revoked lease delivered, among {leases:?}"),
                );
            }
        }
    }

    /// Returns whether a follower streamed as the owner between two of its streams.
    fn has_claim_between(&self, previous: &Stream, stream: &Stream) -> bool {
        self.evidence.streams.iter().any(|other| {
            other.epoch.claim > 0
                && other.page_server == stream.page_server
                && (previous.time..=stream.time).contains(&other.time)
        })
    }

    fn is_at_checkpoint(&self, stream: &Stream) -> bool {
        stream.lsn == Lsn(0)
            || (self.evidence.checkpoints.iter()).any(|checkpoint| checkpoint.lsn == stream.lsn)
            || self.evidence.adoptions.iter().any(|adoption| {
                (adoption.page_server, adoption.lsn) == (stream.page_server, stream.lsn)
                    && adoption.time <= stream.time
                    && self.is_unrecorded_checkpoint(adoption)
            })
    }

    /// Returns whether a manifest that its writer has not recorded can hold the adopted position. The
    /// position must fit between the recorded ones, and that writer must have applied the log that far.
    fn is_unrecorded_checkpoint(&self, adoption: &Adoption) -> bool {
        let Adoption {
            shard,
            manifest,
            lsn,
            ..
        } = *adoption;
        let checkpoints = &self.evidence.checkpoints;
        let (earlier, later) = checkpoints.split_at(
            checkpoints.partition_point(|checkpoint| checkpoint.commit.manifest <= manifest),
        );
        let (first_manifest, min_lsn) = earlier
            .last()
            .map_or((0, Lsn(0)), |last| (last.commit.manifest + 1, last.lsn));
        if first_manifest > manifest
            || lsn < min_lsn
            || later.first().is_some_and(|next| lsn > next.lsn)
        {
            return false;
        }
        let has_applied = |writer: Option<NodeId>, time: Micros| {
            let mut streams = self.evidence.streams.iter();
            streams.any(|stream| {
                let chunks = stream
                    .chunks
                    .iter()
                    .take_while(|chunk| chunk.time <= time + self.run.clock_error);
                let byte_count: u64 = chunks.map(|chunk| u64::from(chunk.byte_count)).sum();
                writer.is_none_or(|node| node == stream.page_server)
                    && stream.lsn < lsn
                    && lsn <= stream.lsn + byte_count
            })
        };
        let Some(store) = &self.run.store else {
            return has_applied(None, adoption.time);
        };
        let is_recorded = |number| {
            let mut commits = self.run.manifest_commits.iter();
            commits.any(|commit| (commit.shard, commit.manifest) == (shard, number))
        };
        // A claim or a merge repeats the positions of the manifest before it.
        let mut writers = store
            .manifest_writers
            .range((shard, first_manifest)..=(shard, manifest));
        let creation_time = store.manifest_creation_times.get(&(shard, manifest));
        creation_time.is_some_and(|&time| time <= adoption.time + self.run.clock_error)
            && writers.any(|(key, &writer)| {
                has_applied(Some(writer), store.manifest_creation_times[key]) && !is_recorded(key.1)
            })
    }

    /// A stream starts at a checkpoint, or where its page server stopped in its previous role.
    fn check_start(&mut self, stream: &Stream) {
        let (claim, lsn, node) = (stream.epoch.claim, stream.lsn, stream.page_server);
        let restored = (self.evidence.checkpoints.iter())
            .rfind(|checkpoint| checkpoint.commit.manifest <= claim);
        let restored_lsn = restored.map_or(Lsn(0), |checkpoint| checkpoint.lsn);
        let is_continuation = lsn > restored_lsn
            && self.evidence.streams.iter().any(|earlier| {
                (earlier.page_server, earlier.end_lsn) == (node, lsn)
                    && earlier.time <= stream.time
                    && earlier.lsn < lsn
            });
        if claim == 0 && !is_continuation && !self.is_at_checkpoint(stream) {
            self.add_violation(
                StreamOrder,
                format_args!("follower {node} starts at LSN {lsn}, where no checkpoint ends"),
            );
        } else if claim > 0 && !is_continuation && lsn != restored_lsn {
            self.add_violation(
                StreamOrder,
                format_args!(
                    "claim {claim} starts at LSN {lsn}, but its checkpoint ends at {restored_lsn}"
                ),
            );
        }
    }

    fn check_succession(&mut self, previous: &Stream, stream: &Stream) {
        let (lsn, expected_lsn) = (stream.lsn, previous.end_lsn);
        if lsn != expected_lsn {
            self.add_violation(
                StreamOrder,
                format_args!("LSN {lsn} was applied after LSN {expected_lsn}"),
            );
        }
        if stream.term < previous.term {
            self.add_violation(
                StaleSource,
                format_args!(
                    "term {} was applied after term {}",
                    stream.term, previous.term
                ),
            );
        }
    }

    /// An epoch has one source, and the epochs of one source never decrease. `leases` has the last
    /// epoch of each source of the subscriber's earlier streams.
    fn check_epochs(&mut self, stream: &Stream, leases: &mut BTreeMap<NodeId, u64>) {
        for (source, epoch) in stream.iter_leases() {
            let conflict = leases
                .iter()
                .find(|&(&node, &counter)| match node == source {
                    true => epoch.counter < counter,
                    false => epoch.counter == counter,
                });
            if let Some((node, counter)) = conflict {
                self.add_violation(
                    StaleEpoch,
                    format_args!("node {source} streamed with {epoch:?} after node {node} with counter {counter}"),
                );
            }
            if !self.evidence.replicas.contains(&source) {
                self.add_violation(
                    StaleSource,
                    format_args!("the source {source} is not a replica"),
                );
            }
            leases.insert(source, epoch.counter);
        }
    }

    fn check_chunks(&mut self, stream: &Stream, applied: &mut Vec<(Micros, Lsn)>) {
        let (source, mut lsn) = (stream.source, stream.lsn);
        for chunk in &stream.chunks {
            let end_lsn = lsn + u64::from(chunk.byte_count);
            if self.model.compute_checksum(lsn..end_lsn) != Some(chunk.checksum) {
                self.add_violation(
                    WrongBytes,
                    format_args!(
                        "the range {lsn}..{end_lsn} streamed by node {source} differs from the log"
                    ),
                );
            }
            applied.push((chunk.time, end_lsn));
            lsn = end_lsn;
        }
        let writer_term = self.model.get_term(lsn);
        if !stream.chunks.is_empty() && stream.term < writer_term {
            self.add_violation(
                StaleSource,
                format_args!(
                    "node {source} streamed bytes of term {writer_term} with term {}",
                    stream.term
                ),
            );
        }
    }

    fn check_delivery(&mut self, applied: &[(Micros, Lsn)]) {
        for (record, time) in iter_deliveries(self.evidence, applied) {
            match time.or(self.evidence.deletion_time) {
                Some(end_time) => self.check_stall(record, end_time),
                None => self.add_violation(
                    LateDelivery,
                    format_args!(
                        "the record that ends at LSN {} was never applied",
                        record.end_lsn
                    ),
                ),
            }
            if time.is_none() {
                break;
            }
        }
    }

    fn check_stall(&mut self, record: &Acknowledgement, end_time: Micros) {
        let wait = record.time..end_time;
        if record.time + MAX_STALL < end_time
            && iter_uncovered(wait.clone(), self.find_delivery_outages(&wait))
                .any(|stall| stall > MAX_STALL)
        {
            let [start, end] = [record.time, end_time].map(|time| self.windows.format_time(time));
            self.add_violation(
                LateDelivery,
                format_args!(
                    "the record that ends at LSN {} waited from {start} until {end}",
                    record.end_lsn
                ),
            );
        }
    }
}

fn is_same_subscriber(left: &Stream, right: &Stream) -> bool {
    left.epoch.claim == right.epoch.claim
        && (left.epoch.claim > 0 || left.page_server == right.page_server)
}

/// Matches each acknowledged record with the first time in `applied` that covers it, which is at
/// least that of its acknowledgement. `applied` has the end of each chunk, in order of time.
pub(super) fn iter_deliveries<'a>(
    evidence: &'a TimelineEvidence,
    applied: &[(Micros, Lsn)],
) -> impl Iterator<Item = (&'a Acknowledgement, Option<Micros>)> {
    let mut applied = applied.iter().peekable();
    let records = evidence
        .openings
        .iter()
        .flat_map(|opening| &opening.acknowledgements);
    records.map(move |record| {
        while applied
            .next_if(|(_, end_lsn)| *end_lsn < record.end_lsn)
            .is_some()
        {}
        (
            record,
            applied.peek().map(|(time, _)| record.time.max(*time)),
        )
    })
}
