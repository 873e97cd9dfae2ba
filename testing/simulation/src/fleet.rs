//! What operators and applications do to the fleet, and what a scenario can observe.

use std::ops::Range;
use std::rc::Rc;

use walbroker_catalog::{Change, ConsumerSpec, NodeRegistration, TimelineSpec};
use walbroker_core::progress::{NodeRole, Progress};
use walbroker_core::protocol::{Alarm, RequestBody};
use walbroker_core::{
    Generation, Lsn, Membership, NodeId, SegmentIndex, ShardId, TenantId, TimelineId,
};

use crate::PartialBackup;
use crate::process::{
    FaultyClientProcess, Input, LogNodeProcess, OperatorProcess, PageServerProcess, WriterProcess,
};
use crate::store::Manifest;
use crate::world::World;
use crate::{FAULTY_WRITER, LOG_NODES, OPERATOR, PAGE_SERVERS, SEGMENT_BYTES, Simulation};

impl World {
    /// Returns whether the catalog accepted `change`.
    pub(crate) fn commit_change(&mut self, change: Change) -> bool {
        let previous = self.catalog.clone();
        let is_accepted = Rc::make_mut(&mut self.catalog)
            .apply_changes([change.clone()])
            .is_ok();
        if is_accepted {
            self.check_retention_change(&previous, &change);
            self.earlier_catalogs.push(previous);
            self.trace_line(format_args!(
                "catalog {}: {change:?}",
                self.catalog.get_version()
            ));
            self.coverage.count_variant("catalog", &change);
            self.history.lost_replicas.retain(|&(timeline, node)| {
                self.catalog
                    .get_timeline(timeline)
                    .is_some_and(|spec| spec.membership.contains(node))
            });
        }
        is_accepted
    }
}

impl Simulation {
    pub(crate) fn register_nodes(&mut self) {
        for (role, nodes) in [
            (NodeRole::LogNode, &LOG_NODES[..]),
            (NodeRole::PageServer, &PAGE_SERVERS),
        ] {
            for &id in nodes {
                let registration = NodeRegistration {
                    id,
                    role,
                    rack: format!("rack-{id}"),
                    address: format!("node-{id}:1"),
                };
                assert!(self.commit_change(Change::RegisterNode(registration)));
            }
        }
    }

    /// Returns whether the catalog accepted `change`. A move that has begun finishes by itself.
    pub fn commit_change(&mut self, change: Change) -> bool {
        self.world.commit_change(change)
    }

    /// Creates one of at most 32 timelines, in a shard of its own. `members[0]` uploads first.
    pub fn create_timeline(&mut self, members: [NodeId; 3], start_lsn: Lsn) -> TimelineId {
        let index = self.world.store.manifests.len() as u32;
        let id = TimelineId::from(u128::from(index));
        assert!(
            self.commit_change(Change::CreateTimeline(TimelineSpec {
                id,
                tenant: TenantId(0),
                segment_size: SEGMENT_BYTES
                    .try_into()
                    .expect("SEGMENT_BYTES is a valid segment size"),
                start_lsn,
                membership: Membership::new(members),
                first_uploader: members[0],
                consumer: ConsumerSpec::Shard(ShardId(index)),
            }))
        );
        self.world.store.manifests.insert(
            id,
            Manifest {
                lsn: start_lsn,
                ..Manifest::default()
            },
        );
        self.world.record_creation(id, start_lsn);
        id
    }

    /// Gives the timeline's shard to the page server `owner`.
    pub fn assign_timeline(&mut self, timeline: TimelineId, owner: NodeId) {
        assert!(self.commit_change(Change::AssignShard {
            shard: ShardId(timeline.low as u32),
            owner
        }));
    }

    /// Makes `writer` start an election.
    pub fn open_timeline(&mut self, writer: NodeId, timeline: TimelineId) {
        *self
            .world
            .history
            .opening_counts
            .entry(timeline)
            .or_default() += 1;
        self.send_input(writer, Input::Open(timeline));
    }

    /// Makes `writer` start to seal the timeline.
    pub fn seal_timeline(&mut self, writer: NodeId, timeline: TimelineId) {
        self.world.history.seal_attempts.insert(timeline);
        self.send_input(writer, Input::Seal(timeline));
    }

    /// Makes `writer` append random bytes, if it has opened the timeline.
    pub fn append_bytes(&mut self, writer: NodeId, timeline: TimelineId, byte_count: u64) {
        self.send_input(writer, Input::Append(timeline, byte_count));
    }

    /// Makes [`FAULTY_WRITER`] send `body` to every replica, instead of random requests.
    pub fn send_faulty_request(&mut self, timeline: TimelineId, body: RequestBody) {
        self.start_node(FAULTY_WRITER);
        self.send_input(FAULTY_WRITER, Input::Request(timeline, None, body));
    }

    /// Like [`Self::send_faulty_request`], for the replica on `node` alone.
    pub fn send_faulty_request_to(
        &mut self,
        node: NodeId,
        timeline: TimelineId,
        body: RequestBody,
    ) {
        self.start_node(FAULTY_WRITER);
        self.send_input(FAULTY_WRITER, Input::Request(timeline, Some(node), body));
    }

    /// Sends every replica the request of `timeline repair --end-lsn`.
    pub fn repair_timeline(&mut self, timeline: TimelineId, end_lsn: Lsn) {
        self.send_administrator_request(timeline, RequestBody::ResetObservedCommit(end_lsn));
    }

    /// Wipes the disk of every log node, and stops it.
    pub fn lose_all_disks(&mut self) {
        for node in crate::LOG_NODES {
            self.stop_node(node, crate::Shutdown::PowerLoss);
            self.world.disks.insert(node, Default::default());
            let specs = self.world.catalog.iter_timelines();
            let specs = specs.filter(|spec| spec.membership.contains(node));
            self.world
                .history
                .lost_replicas
                .extend(specs.map(|spec| (spec.id, node)));
        }
        self.world.history.forget_leases();
    }

    /// Acts as the operator who repairs `timeline` at the end of its stored bytes.
    pub fn resume_from_store(&mut self, timeline: TimelineId) {
        let lsn = self.get_archived_lsn(timeline);
        self.world.history.resumed_lsns.insert(timeline, lsn);
        let term = walbroker_core::Term((1 << 32) + self.world.now.as_secs());
        let start = walbroker_core::TermStart { term, lsn };
        self.send_administrator_request(timeline, RequestBody::ResumeFromStore(start));
    }

    /// Sends `body` to every replica, with an administrator's certificate.
    pub fn send_administrator_request(&mut self, timeline: TimelineId, body: RequestBody) {
        let node = crate::host::ADMINISTRATOR;
        self.start_node(node);
        self.send_input(node, Input::Request(timeline, None, body));
    }

    /// Returns the concatenated results of the reads of [`FAULTY_WRITER`]'s current process.
    pub fn get_faulty_read_data(&self) -> &[u8] {
        self.find_process::<FaultyClientProcess>(FAULTY_WRITER)
            .map_or(&[], |process| &process.read_data)
    }

    /// Makes [`FAULTY_WRITER`] append in the terms of other writers, instead of random requests.
    pub fn start_impersonation(&mut self) {
        self.start_node(FAULTY_WRITER);
        self.send_input(FAULTY_WRITER, Input::Impersonate);
    }

    /// Permits the log nodes to raise `alarm`.
    pub fn expect_alarm(&mut self, alarm: Alarm) {
        self.world.history.expected_alarm = Some(alarm);
    }

    /// Returns whether the disk of `node` has the committed value of each byte that it holds.
    pub fn has_committed_content(&self, node: NodeId, timeline: TimelineId) -> bool {
        let log = &self.world.disks[&node].logs[&timeline];
        self.world.is_committed(timeline, log.start_lsn, &log.data)
    }

    /// Returns whether the object store has `segment`.
    pub fn has_stored_segment(&self, timeline: TimelineId, segment: SegmentIndex) -> bool {
        self.world.store.segments.contains_key(&(timeline, segment))
    }

    /// Stores wrong content under the key of a segment.
    pub fn corrupt_segment(&mut self, timeline: TimelineId, segment: SegmentIndex) {
        self.world.history.corrupted_timelines.insert(timeline);
        self.world
            .store
            .segments
            .insert((timeline, segment), vec![0; SEGMENT_BYTES as usize].into());
    }

    /// Removes a segment from the object store.
    pub fn delete_segment(&mut self, timeline: TimelineId, segment: SegmentIndex) {
        self.world.store.segments.remove(&(timeline, segment));
    }

    /// Removes a segment that `uploaded_lsn` covers, as the restore of a backup does.
    pub fn lose_segment(&mut self, timeline: TimelineId, segment: SegmentIndex) {
        self.world.history.incomplete_timelines.insert(timeline);
        self.delete_segment(timeline, segment);
    }

    /// Removes the partial segments of `timeline` from the object store.
    pub fn lose_partials(&mut self, timeline: TimelineId) {
        self.world
            .history
            .timelines_with_lost_partials
            .insert(timeline);
        self.world.store.partials.retain(|key, _| key.0 != timeline);
    }

    /// Stores the partial segments of `backup` again.
    pub fn restore_partials(&mut self, backup: &PartialBackup) {
        self.world.store.partials.extend(backup.0.clone());
    }

    /// Copies all partial segments.
    pub fn back_up_partials(&self) -> PartialBackup {
        PartialBackup(self.world.store.partials.clone())
    }

    /// Stores a partial segment of zeros.
    pub fn store_wrong_partial(&mut self, timeline: TimelineId, range: Range<Lsn>) {
        let data = vec![0; (range.end - range.start) as usize].into();
        self.world
            .store
            .partials
            .insert((timeline, range.start, range.end), data);
    }

    /// Returns whether `writer` is opening the timeline, or has opened it and is not known fenced.
    pub fn has_writer(&self, writer: NodeId, timeline: TimelineId) -> bool {
        self.find_process::<WriterProcess>(writer)
            .is_some_and(|process| process.has_timeline(timeline))
    }

    /// Returns whether `writer` has an unfinished election or append.
    pub fn is_writer_waiting(&self, writer: NodeId, timeline: TimelineId) -> bool {
        self.find_process::<WriterProcess>(writer)
            .is_some_and(|process| process.is_waiting(timeline))
    }

    /// Returns the catalog entry of a timeline that is not deleted.
    pub fn get_spec(&self, timeline: TimelineId) -> TimelineSpec {
        self.world
            .catalog
            .require_timeline(timeline)
            .expect("the timeline exists")
    }

    /// Returns the catalog as the store has it.
    pub fn get_catalog(&self) -> &walbroker_catalog::Catalog {
        &self.world.catalog
    }

    /// Returns the catalog's generation of a log node, which shows whether it is excluded.
    pub fn get_quorum_generation(&self, node: NodeId) -> Generation {
        self.world.catalog.get_quorum_generation(node)
    }

    /// Returns the highest LSN that any process has treated as committed.
    pub fn get_committed_lsn(&self, timeline: TimelineId) -> Lsn {
        self.world.get_committed_lsn(timeline)
    }

    /// Returns the end of the contiguous segments in the object store.
    pub fn get_stored_lsn(&self, timeline: TimelineId) -> Lsn {
        self.world
            .find_stored_lsn(timeline)
            .expect("the timeline exists")
    }

    /// Returns the range of each partial segment of `timeline`.
    pub fn list_partials(&self, timeline: TimelineId) -> Vec<Range<Lsn>> {
        self.world.store.list_partials(timeline)
    }

    /// Returns the end of the contiguous segments and partial segments.
    pub fn get_archived_lsn(&self, timeline: TimelineId) -> Lsn {
        self.world
            .find_archived_lsn(timeline, self.get_stored_lsn(timeline))
    }

    /// Changes every node's disk budget, as another program on the file system does.
    pub fn set_disk_budget(&mut self, budget_bytes: u64) {
        self.world.settings.disk_budget_bytes = budget_bytes;
    }

    /// Changes the budget of the present disk of `node`.
    pub fn set_node_disk_budget(&mut self, node: NodeId, budget_bytes: u64) {
        self.world.get_disk_mut(node).budget_bytes = Some(budget_bytes);
    }

    /// Returns the LSN of the last committed checkpoint.
    pub fn get_checkpoint_lsn(&self, timeline: TimelineId) -> Lsn {
        self.world.store.manifests[&timeline].lsn
    }

    /// Returns the position of the page server that owns the timeline.
    pub fn get_applied_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.find_page_server(timeline)?.get_applied_lsn(timeline)
    }

    /// Returns the end of the reader's last complete read.
    pub fn get_read_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        self.find_process::<OperatorProcess>(OPERATOR)?
            .get_read_lsn(timeline)
    }

    /// Returns the source of the page server that owns the timeline.
    pub fn get_source(&self, timeline: TimelineId) -> Option<NodeId> {
        self.find_page_server(timeline)?
            .consumer
            .get_source(timeline)
    }

    /// Returns the last progress that the log node's running process has published, or that of its
    /// hibernating replica.
    pub fn get_progress(&self, node: NodeId, timeline: TimelineId) -> Option<Progress> {
        let process = self.find_process::<LogNodeProcess>(node)?;
        let hibernating = process.node.find_hibernating_progress(timeline);
        hibernating.or(process.published.get(&timeline).copied())
    }

    /// Returns the log node's `max_upload_wait_seconds`.
    pub fn get_upload_wait(&self, node: NodeId) -> Option<std::time::Duration> {
        let process = self.find_process::<LogNodeProcess>(node)?;
        Some(process.node.get_statistics().max_upload_wait)
    }

    /// Returns the synced part of the timeline on a log node's disk, up to its gap if it has one.
    pub fn get_disk_range(&self, node: NodeId, timeline: TimelineId) -> Range<Lsn> {
        let start_lsn = self.get_spec(timeline).start_lsn;
        let disk = &self.world.disks[&node];
        (disk.kept_prefixes.get(&timeline))
            .or(disk.logs.get(&timeline))
            .map_or(start_lsn..start_lsn, |log| log.start_lsn..log.get_end_lsn())
    }

    fn find_page_server(&self, timeline: TimelineId) -> Option<&PageServerProcess> {
        self.find_process(
            self.world
                .catalog
                .get_consumer_node(self.get_spec(timeline).consumer)?,
        )
    }
}
