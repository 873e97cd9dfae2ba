//! Convergence: without faults and writes, all work finishes and nothing is left behind.

use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_core::NodeId;

use crate::process::{BrokerProcess, LogNodeProcess, PageServerProcess, SubscriberProcess};
use crate::timeline::round_to_segment;
use crate::{BROKERS, LOG_NODES, PAGE_SERVERS, SUBSCRIBER, Simulation, WRITERS};

/// P2's limit, which also covers reconciliation, streaming and trimming here.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(30);

/// A sweep follows a failed request within 30 s.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(70);

impl Simulation {
    /// Runs until every timeline is committed, replicated, streamed, uploaded and trimmed, and no
    /// data of deleted replicas remains.
    ///
    /// # Panics
    /// If that takes too long.
    pub fn check_convergence(&mut self) {
        let start_time = self.world.now;
        self.wait_for_absence(CONVERGENCE_TIMEOUT, Self::find_unfinished_work);
        let seconds = (self.world.now - start_time).as_secs();
        (self.world.coverage).count_path(&format!("convergence.{seconds:02}_s"));
        if self.has_archival_within(CONVERGENCE_TIMEOUT) {
            self.wait_for_absence(CONVERGENCE_TIMEOUT, Self::find_unarchived_timeline);
            self.world.coverage.count_path("partial.archival_checked");
        }
        self.wait_for_absence(CLEANUP_TIMEOUT, |simulation| {
            simulation
                .find_leak()
                .or_else(|| simulation.find_unfinished_work())
        });
    }

    fn wait_for_absence(&mut self, timeout: Duration, find_problem: fn(&Self) -> Option<String>) {
        self.run_until(timeout, |simulation| find_problem(simulation).is_none());
        if let Some(problem) = find_problem(self) {
            let cause = if self.has_exhausted_reserve() {
                "uncommitted bytes exceed a full disk's reserve, and "
            } else {
                ""
            };
            panic!("convergence: {cause}{problem}");
        }
    }

    /// Recognizes a known limit, for the failure message: uncommitted bytes can be neither uploaded
    /// nor offloaded, so a replica whose disk has no space for them waits for a larger budget.
    fn has_exhausted_reserve(&self) -> bool {
        let get_uncommitted_bytes = |spec: TimelineSpec| {
            let end_lsns = spec
                .membership
                .iter_nodes()
                .map(|node| self.get_disk_range(node, spec.id).end);
            end_lsns.max().unwrap_or_default() - self.get_committed_lsn(spec.id)
        };
        LOG_NODES.into_iter().any(|node| {
            let usage = self.world.get_disk_usage(node);
            let specs = self
                .world
                .catalog
                .iter_timelines()
                .filter(|spec| spec.membership.contains(node));
            usage.live_bytes > usage.budget_bytes * 3 / 4
                && specs.map(get_uncommitted_bytes).sum::<u64>() > usage.budget_bytes / 8
        })
    }

    fn find_unfinished_work(&self) -> Option<String> {
        let subscriber = self.find_process::<SubscriberProcess>(SUBSCRIBER);
        self.find_unfinished_timeline().or_else(|| {
            let is_behind = subscriber?.is_behind(&self.world);
            is_behind.then(|| "a subscription is behind".to_owned())
        })
    }

    fn find_unfinished_timeline(&self) -> Option<String> {
        self.world.catalog.iter_timelines().find_map(|spec| {
            let problem = self
                .find_timeline_problem(&spec)
                .map(str::to_owned)
                .or_else(|| {
                    spec.membership.iter_nodes().find_map(|node| {
                        Some(format!(
                            "{} on node {node}",
                            self.find_replica_problem(&spec, node)?
                        ))
                    })
                })?;
            Some(format!("{problem}, timeline {}", spec.id))
        })
    }

    fn find_timeline_problem(&self, spec: &TimelineSpec) -> Option<&'static str> {
        let end_lsn = self.get_committed_lsn(spec.id);
        let has_pages = !self.world.is_branch(spec.id);
        if spec.membership.replacement.is_some() {
            Some("a move is unfinished")
        } else if WRITERS
            .iter()
            .any(|&writer| self.is_writer_waiting(writer, spec.id))
        {
            Some("a writer is waiting")
        } else if has_pages && self.get_applied_lsn(spec.id) != Some(end_lsn) {
            Some("the page server is behind")
        } else if has_pages
            && PAGE_SERVERS
                .into_iter()
                .any(|node| self.is_follower_behind(node, spec))
        {
            Some("the follower is behind")
        } else if self.get_stored_lsn(spec.id) != round_to_segment(end_lsn) {
            Some("a segment is missing")
        } else if has_pages && self.get_checkpoint_lsn(spec.id) != end_lsn {
            Some("the checkpoint is behind")
        } else if self.get_read_lsn(spec.id) != Some(end_lsn) {
            Some("no read has reached the end of the log")
        } else {
            None
        }
    }

    /// Both page servers own shards, so the one that does not own a shard follows it.
    fn is_follower_behind(&self, node: NodeId, spec: &TimelineSpec) -> bool {
        self.world.faults.is_empty()
            && (self.find_process::<PageServerProcess>(node)).is_some_and(|process| {
                process.get_applied_lsn(spec.id) != Some(self.get_committed_lsn(spec.id))
            })
    }

    fn find_replica_problem(&self, spec: &TimelineSpec, node: NodeId) -> Option<&'static str> {
        let end_lsn = self.get_committed_lsn(spec.id);
        match self.get_progress(node, spec.id) {
            None => Some("a replica has not reported"),
            Some(progress) if !progress.is_verified => Some("a replica is unverified"),
            Some(progress) if progress.commit_lsn != end_lsn => Some("a replica is behind"),
            Some(_) if self.get_disk_range(node, spec.id).end != end_lsn => {
                Some("a replica has an uncommitted tail")
            }
            Some(_) if self.get_disk_range(node, spec.id).start < round_to_segment(end_lsn) => {
                Some("a replica has not trimmed")
            }
            Some(_) => None,
        }
    }

    fn find_leak(&self) -> Option<String> {
        let world = &self.world;
        let is_member = |node, timeline| {
            world
                .catalog
                .get_timeline(timeline)
                .is_some_and(|spec| spec.membership.contains(node))
        };
        let is_running = |node| self.find_process::<LogNodeProcess>(node).is_some();
        for (&node, disk) in world.disks.iter().filter(|entry| is_running(*entry.0)) {
            if let Some(timeline) = disk
                .logs
                .keys()
                .find(|&&timeline| !is_member(node, timeline))
            {
                return Some(format!(
                    "a removed replica remains on node {node}, timeline {timeline}"
                ));
            }
        }
        if let Some((timeline, _)) = (world.catalog.iter_unsettled_deletions())
            .find(|(_, entry)| entry.membership.iter_nodes().all(is_running))
        {
            return Some(format!("the deletion of {timeline} is not settled"));
        }
        let mut specs = world.catalog.iter_timelines();
        if let Some(problem) = specs.find_map(|spec| self.find_superseded_partial(&spec)) {
            return Some(problem);
        }
        let brokers = BROKERS
            .iter()
            .filter_map(|&broker| self.find_process::<BrokerProcess>(broker));
        let registration_count = brokers
            .map(|broker| broker.router.get_statistics().registration_count)
            .max()?;
        (registration_count > 4 * world.catalog.get_timeline_count())
            .then(|| format!("a broker keeps {registration_count} registrations"))
    }
}
