//! Trimming: no replica discards bytes before they are both stored and checkpointed.

use walbroker_core::{Lsn, NodeId};

use super::TimelineCheck;
use crate::checker::ViolationKind::*;
use crate::checker::evidence::{Checkpoint, Stream, Trim};
use crate::checker::tally::{Count, Delay};
use crate::history::{Micros, RunEvent};
use crate::scenario::{FaultKind, Role};

impl TimelineCheck<'_> {
    pub(super) fn check_trims(&mut self, store_times: &[Option<Micros>]) {
        let eligible_times = self.compute_eligible_times(store_times);
        self.check_expiry(store_times, &eligible_times);
        let segment_bytes = self.plan.segment_size.to_bytes();
        for node_trims in self
            .evidence
            .trims
            .chunk_by(|left, right| left.node == right.node)
        {
            let mut trimmed_count = 0;
            for trim in node_trims.iter().filter(|trim| trim.lsn > Lsn(0)) {
                let segment_count = trim.lsn.0.div_ceil(segment_bytes) as usize;
                let eligible_time = eligible_times.get(segment_count - 1);
                if eligible_time.is_none_or(|&time| trim.time + self.run.clock_error < time) {
                    let time = self.windows.format_time(trim.time);
                    let eligible = eligible_time
                        .map_or("no time".into(), |&time| self.windows.format_time(time));
                    self.add_violation(EarlyTrim, format_args!("node {} trimmed to LSN {} at {time}, which was stored and checkpointed at {eligible}", trim.node, trim.lsn));
                    continue;
                }
                while trimmed_count < segment_count {
                    self.measure_trim(trim, trimmed_count, eligible_times[trimmed_count]);
                    trimmed_count += 1;
                }
            }
        }
    }

    /// The last trim of each replica must be in its node's event log. A node records a trim once it is
    /// durable, so only a crash after the checkpoint that allowed the trim can lose the record.
    pub(super) fn check_recorded_trims(&mut self) {
        let evidence = self.evidence;
        for &(node, progress) in &evidence.final_replicas {
            let lsn = progress.map_or(Lsn(0), |progress| progress.start_lsn);
            if lsn == Lsn(0) || (evidence.trims.iter()).any(|it| it.node == node && it.lsn >= lsn) {
                continue;
            }
            let checkpoint = evidence.checkpoints.iter().find(|it| it.lsn >= lsn);
            if !checkpoint.is_some_and(|it| self.may_have_crashed_after(node, it.time)) {
                self.add_violation(
                    IncompleteEventLog,
                    format_args!(
                        "node {node} has trimmed to LSN {lsn}, which log-node-{node}.jsonl lacks"
                    ),
                );
            }
        }
    }

    fn may_have_crashed_after(&self, node: NodeId, time: Micros) -> bool {
        let time = time.saturating_sub(self.run.clock_error);
        self.windows.faults.iter().any(|fault| {
            fault.nodes.contains(&node)
                && time <= fault.recovery_time
                && fault.kind.is_process_fault()
                && !fault.kind.is_link_fault()
                && !matches!(fault.kind, FaultKind::Pause {} | FaultKind::StallFsync {})
        }) || self.run.run_events.iter().any(|(exit_time, event)| {
            matches!(event, RunEvent::UnplannedExit { .. }) && time <= *exit_time
        })
    }

    /// Returns when each segment, with all before it, was both stored and checkpointed.
    fn compute_eligible_times(&mut self, store_times: &[Option<Micros>]) -> Vec<Micros> {
        let checkpoints = &self.evidence.checkpoints;
        for [previous, checkpoint] in checkpoints.array_windows() {
            if checkpoint.lsn < previous.lsn {
                self.add_violation(
                    FalseCheckpoint,
                    format_args!(
                        "{:?} ends at LSN {}, below the earlier checkpoint at {}",
                        checkpoint.commit, checkpoint.lsn, previous.lsn
                    ),
                );
            }
        }
        // What a follower has applied can reach a checkpoint only through a claim of its own.
        let find_first_claim = |stream: &Stream| match stream.epoch.claim {
            0 => (checkpoints
                .iter()
                .find(|checkpoint| checkpoint.page_server == stream.page_server))
            .map(|checkpoint| checkpoint.commit.claim),
            claim => Some(claim),
        };
        let applied: Vec<_> = (self.evidence.streams.iter())
            .filter_map(|stream| Some((find_first_claim(stream)?, stream.end_lsn)))
            .collect();
        let mut durable: Vec<_> = checkpoints
            .iter()
            .filter_map(|checkpoint| {
                Some((
                    self.verify_checkpoint(checkpoint, &applied)?,
                    checkpoint.lsn,
                ))
            })
            .collect();
        durable.sort_unstable();
        let mut durable = durable.into_iter().peekable();
        let mut eligible_time = 0;
        (store_times.iter().enumerate())
            .map_while(|(index, store_time)| {
                while durable
                    .next_if(|&(_, lsn)| lsn < self.get_segment_end(index))
                    .is_some()
                {}
                eligible_time = (*store_time)?.max(durable.peek()?.0).max(eligible_time);
                Some(eligible_time)
            })
            .collect()
    }

    /// Returns when `checkpoint` became durable. `applied` has the claim and end of each stream.
    fn verify_checkpoint(
        &mut self,
        checkpoint: &Checkpoint,
        applied: &[(u64, Lsn)],
    ) -> Option<Micros> {
        let Checkpoint {
            time, lsn, commit, ..
        } = *checkpoint;
        if lsn > Lsn(0)
            && !applied
                .iter()
                .any(|&(claim, end_lsn)| claim <= commit.claim && lsn <= end_lsn)
        {
            self.add_violation(
                FalseCheckpoint,
                format_args!("{commit:?} ends at LSN {lsn}, which was not applied"),
            );
        }
        match &self.run.store {
            Some(store) => store
                .manifest_creation_times
                .get(&(commit.shard, commit.manifest))
                .copied(),
            None => Some(time),
        }
    }

    pub(super) fn count_live_bytes(&mut self) {
        let mut records = self
            .evidence
            .openings
            .iter()
            .flat_map(|opening| &opening.acknowledgements)
            .peekable();
        let mut commit_lsn = Lsn(0);
        let deletion_time = self.evidence.deletion_time.unwrap_or(Micros::MAX);
        let sample_times = self
            .windows
            .disk_sample_times
            .iter()
            .take_while(|&&time| time < deletion_time);
        for (index, &time) in sample_times.enumerate() {
            while let Some(record) = records.next_if(|record| record.time <= time) {
                commit_lsn = record.end_lsn;
            }
            for &node in &self.evidence.replicas {
                let trims = &self.evidence.trims;
                let last_trim = trims
                    [..trims.partition_point(|trim| (trim.node, trim.time) <= (node, time))]
                    .last();
                let start_lsn = last_trim
                    .filter(|trim| trim.node == node)
                    .map_or(Lsn(0), |trim| trim.lsn);
                self.tally.live_bytes.entry(node).or_default()[index] += commit_lsn - start_lsn;
            }
        }
    }

    fn measure_trim(&mut self, trim: &Trim, index: usize, eligible_time: Micros) {
        self.tally.counts[Count::TrimmedBytes] += self.plan.segment_size.to_bytes();
        let commit_time = self
            .model
            .get_commit_time(self.get_segment_end(index))
            .unwrap_or(eligible_time);
        self.tally.counts[Count::TrimmedDuringFaults] += u64::from(
            self.windows
                .overlaps_active_fault(&(commit_time..trim.time)),
        );
        // Trim lag is defined for a running replica, and trimming may pause without a broker.
        let is_paused = self
            .windows
            .iter_overlapping(&(eligible_time..trim.time))
            .any(|fault| {
                fault.kind.is_process_fault()
                    && eligible_time < fault.get_outage().end
                    && (fault.nodes.contains(&trim.node) || fault.has_role(Role::Broker))
            });
        if !is_paused {
            self.tally.delays[Delay::TrimLag].add_sample(trim.time.saturating_sub(eligible_time));
        }
    }
}
