//! Page servers that share one timeline's log and manifest chain, and whose steps a test orders.

use std::sync::Arc;
use std::time::Duration;

use walbroker_catalog::testing::{PAGE_SERVER, build_catalog};
use walbroker_catalog::{Change, Expiry};
use walbroker_client_core::consumer::Activity;
use walbroker_core::{CatalogVersion, StreamEpoch, Term, TimelineId};

use super::*;
use crate::{
    Checkpoint, PAGE_SIZE, PageServerEvent, Record, RecordDecoder, ReplayPosition, apply_delta,
    run_jobs_in_order,
};

pub(super) const PAGE_COUNT: u32 = 64;
pub(super) const MEMORY_LIMIT_BYTES: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Manifest {
    number: u64,
    catalog_version: CatalogVersion,
    pub(super) position: Option<ReplayPosition>,
    pub(super) is_fallback: bool,
    /// The deltas of all checkpoints.
    pages: Arc<BTreeMap<u32, Vec<u8>>>,
}

impl CheckpointView for Manifest {
    fn get_manifest_number(&self) -> u64 {
        self.number
    }

    fn get_catalog_version(&self) -> CatalogVersion {
        self.catalog_version
    }

    fn find_position(&self, timeline: TimelineId) -> Option<ReplayPosition> {
        self.position
            .clone()
            .filter(|position| position.timeline == timeline)
    }

    fn iter_positions(&self) -> impl Iterator<Item = ReplayPosition> {
        self.position.iter().cloned()
    }

    fn is_fallback(&self) -> bool {
        self.is_fallback
    }

    fn set_fallback(&mut self, is_fallback: bool) {
        self.is_fallback = is_fallback;
    }
}

pub(super) struct Server {
    pub(super) table: ShardTable<Manifest>,
    task: Option<(TaskId, StoreTask<Manifest>)>,
    /// The task that holds a claim, and its last manifest.
    writer: Option<(TaskId, Manifest)>,
    checkpoint: Option<(Arc<Checkpoint>, CatalogVersion)>,
    /// The result of a store request that the table has not seen yet.
    event: Option<(TaskId, TaskEvent<Manifest>)>,
    is_event_verified: bool,
    /// The position in the last recorded claim or checkpoint.
    pub(super) recorded_lsn: Option<Lsn>,
    pub(super) reported_lsn: Lsn,
    pub(super) claim: Option<u64>,
    is_watching: bool,
    pub(super) is_paused: bool,
    pub(super) has_signalled_backlog: bool,
    pub(super) stream_start_count: usize,
}

pub(super) struct Fleet {
    pub(super) now: Instant,
    catalog: Arc<Catalog>,
    pub(super) spec: TimelineSpec,
    pub(super) shard: ShardId,
    pub(super) log: Vec<u8>,
    /// Whether the replicas hibernate, and so announce nothing.
    is_asleep: bool,
    pub(super) manifest: Manifest,
    pub(super) servers: Vec<Server>,
}

impl Fleet {
    /// Server 0 owns the timeline's shard, and server 1 is its follower.
    pub(super) fn new(follows_always: bool) -> Self {
        let mut catalog = build_catalog(3, 3, 3, 0);
        let request = walbroker_catalog::TimelineRequest {
            consumer: Some(ConsumerSpec::Shard(ShardId(0))),
            ..Default::default()
        };
        let spec = catalog.place_timelines(&[request]).unwrap()[0];
        (catalog.apply_changes([Change::CreateTimeline(spec)])).unwrap();
        let create_server = |index| Server {
            table: ShardTable::new(ShardSettings {
                node: NodeId(PAGE_SERVER.0 + index),
                generation: Generation(0),
                follows_always,
                replay: ReplaySettings {
                    checkpoint_interval: Duration::from_secs(1),
                    checkpoint_bytes: 32 << 10,
                    memory_limit_bytes: MEMORY_LIMIT_BYTES,
                    jitter_seed: 1,
                },
            }),
            task: None,
            writer: None,
            checkpoint: None,
            event: None,
            is_event_verified: false,
            recorded_lsn: None,
            reported_lsn: Lsn(0),
            claim: None,
            is_watching: false,
            is_paused: false,
            has_signalled_backlog: false,
            stream_start_count: 0,
        };
        let mut fleet = Self {
            now: Instant::ZERO,
            catalog: Arc::new(catalog),
            spec,
            shard: ShardId(0),
            log: Vec::new(),
            is_asleep: false,
            manifest: Manifest::default(),
            servers: (0..3).map(create_server).collect(),
        };
        fleet.run_servers(0..3, 20);
        fleet
    }

    pub(super) fn append_update(&mut self, page_number: u32, offset: u16, data: &[u8]) {
        let record = Record::Update {
            page_number,
            offset,
            data,
        };
        record.encode_into(&mut self.log).unwrap();
        self.is_asleep = false;
    }

    /// Lets the replicas hibernate if the whole log is reported as durable, and ends the streams that
    /// have received it.
    pub(super) fn hibernate_replicas(&mut self) {
        let (timeline, end_lsn) = (self.spec.id, Lsn(self.log.len() as u64));
        self.is_asleep = self
            .servers
            .iter()
            .any(|server| server.reported_lsn == end_lsn);
        for index in 0..self.servers.len() {
            let server = &mut self.servers[index];
            let is_delivered = server.table.replay.get_applied_lsn(timeline) == Some(end_lsn);
            if self.is_asleep && is_delivered && server.claim.take().is_some() {
                server.table.handle_activity(Activity::Hibernated(timeline));
                self.execute_commands(index);
            }
        }
    }

    /// Does what a read does that has to wait.
    pub(super) fn wake_timeline(&mut self, index: usize) {
        self.servers[index].table.wake_timeline(self.spec.id);
        self.execute_commands(index);
    }

    pub(super) fn assign_shard(&mut self, index: usize) {
        let (shard, owner) = (self.shard, NodeId(PAGE_SERVER.0 + index as u32));
        let catalog = Arc::make_mut(&mut self.catalog);
        (catalog.apply_changes([Change::AssignShard { shard, owner }])).unwrap();
    }

    /// Creates `count` timelines in the shard, and makes the first one that of [`Self::log`].
    pub(super) fn replace_timeline(&mut self, count: usize) {
        let specs = (1..=count as u128).map(|id| TimelineSpec {
            id: id.into(),
            ..self.spec
        });
        Arc::make_mut(&mut self.catalog)
            .apply_changes(specs.map(Change::CreateTimeline))
            .unwrap();
        self.spec.id = 1.into();
    }

    /// Gives server `index` one record of the timeline that [`Self::replace_timeline`] has replaced.
    pub(super) fn deliver_other_record(&mut self, index: usize) {
        let other = self
            .catalog
            .iter_timelines()
            .find(|spec| spec.id != self.spec.id);
        let (page_number, offset, mut data) = (0, 0, Vec::new());
        let record = Record::Update {
            page_number,
            offset,
            data: b"data",
        };
        record.encode_into(&mut data).unwrap();
        let chunk = Chunk {
            timeline: other.unwrap().id,
            lsn: Lsn(0),
            term: Term(1),
            source: NodeId(0),
            epoch: StreamEpoch::default(),
            data: data.into(),
        };
        (self.servers[index].table).apply_chunks(&mut vec![chunk], run_jobs_in_order);
        self.servers[index].table.take_commands();
    }

    /// Commits the content of `older` again, as a server does that finds a run missing.
    pub(super) fn restore_manifest(&mut self, older: Manifest) {
        let number = self.manifest.number + 1;
        self.manifest = Manifest { number, ..older };
    }

    /// Lets the log below the first segment boundary expire.
    pub(super) fn expire_first_segment(&mut self) {
        let change = Change::ExpireLog(Expiry {
            timeline: self.spec.id,
            lsn: Lsn(self.spec.segment_size.to_bytes()),
            consumer: self.spec.consumer,
            consumer_version: None,
            age_seconds: None,
        });
        Arc::make_mut(&mut self.catalog)
            .apply_changes([change])
            .unwrap();
    }

    pub(super) fn delete_timeline(&mut self) {
        let change = Change::DeleteTimeline(self.spec.id);
        Arc::make_mut(&mut self.catalog)
            .apply_changes([change])
            .unwrap();
    }

    /// Lets `servers` take every step in each of `round_count` rounds of 100 ms.
    pub(super) fn run_servers(&mut self, servers: std::ops::Range<usize>, round_count: u32) {
        for _ in 0..round_count {
            self.advance_time(Duration::from_millis(100));
            for index in servers.clone() {
                self.handle_tick(index);
                self.handle_catalog(index);
                self.execute_task(index);
                self.deliver_event(index);
                self.deliver_bytes(index, usize::MAX);
            }
        }
    }

    pub(super) fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
    }

    pub(super) fn handle_tick(&mut self, index: usize) {
        (self.servers[index].table).handle_tick(self.now, &BTreeMap::new());
        self.execute_commands(index);
    }

    pub(super) fn handle_catalog(&mut self, index: usize) {
        (self.servers[index].table).handle_catalog(self.now, self.catalog.clone());
        self.execute_commands(index);
    }

    pub(super) fn send_hint(&mut self, index: usize) {
        (self.servers[index].table).handle_manifest_hint(
            self.now,
            self.shard,
            self.manifest.number,
        );
        self.execute_commands(index);
    }

    pub(super) fn report_silent_owner(&mut self, index: usize) {
        let owner = self.catalog.get_consumer_node(self.spec.consumer).unwrap();
        (self.servers[index].table).handle_silent_peer(self.now, owner);
        self.execute_commands(index);
    }

    /// Makes the server's next store request, unless the result of the last one is undelivered.
    pub(super) fn execute_task(&mut self, index: usize) {
        let (server, latest) = (&mut self.servers[index], &mut self.manifest);
        if server.event.is_some() {
            return;
        }
        server.event = match (server.task.take(), server.writer.take()) {
            (Some((id, StoreTask::Load { known, .. })), _) => Some((
                id,
                TaskEvent::from_loaded_view(latest.clone(), known.as_ref()),
            )),
            (
                Some((
                    id,
                    StoreTask::Claim {
                        view,
                        catalog_version,
                    },
                )),
                _,
            ) if view.number == latest.number => {
                (latest.number, latest.catalog_version) = (view.number + 1, catalog_version);
                latest.is_fallback = view.is_fallback;
                server.writer = Some((id, latest.clone()));
                Some((id, TaskEvent::Claimed(latest.clone())))
            }
            (Some((id, _)), _) => Some((id, TaskEvent::Ended)),
            (None, Some((id, last))) if last.number != latest.number => {
                Some((id, TaskEvent::Ended))
            }
            (None, Some((id, _))) => {
                let checkpoint = server.checkpoint.take();
                if let Some((checkpoint, catalog_version)) = &checkpoint {
                    let entry = checkpoint
                        .timelines
                        .iter()
                        .find(|entry| entry.position.timeline == self.spec.id);
                    for (page_number, delta) in
                        entry.iter().flat_map(|entry| entry.pages.list_deltas())
                    {
                        let page = Arc::make_mut(&mut latest.pages).entry(page_number);
                        page.or_default().extend(delta);
                    }
                    let is_deleted = checkpoint.deleted_timelines.contains(&self.spec.id);
                    let position = entry.map(|entry| entry.position.clone());
                    latest.position = position.or(latest.position.take().filter(|_| !is_deleted));
                    (latest.number, latest.catalog_version) = (latest.number + 1, *catalog_version);
                }
                server.writer = Some((id, latest.clone()));
                checkpoint.map(|_| (id, TaskEvent::Checkpointed(latest.clone())))
            }
            (None, None) => None,
        };
    }

    pub(super) fn deliver_event(&mut self, index: usize) {
        let server = &mut self.servers[index];
        if let Some((id, event)) = server.event.take() {
            server.table.handle_task_event(self.now, id, event.clone());
            if let TaskEvent::Claimed(view) | TaskEvent::Checkpointed(view) = event
                && !std::mem::take(&mut server.is_event_verified)
            {
                server
                    .table
                    .handle_task_event(self.now, id, TaskEvent::Verified(view));
            }
            self.execute_commands(index);
        }
    }

    /// Delivers the verification of a checkpoint whose own event is undelivered.
    pub(super) fn deliver_verification(&mut self, index: usize) {
        let server = &mut self.servers[index];
        let Some((id, TaskEvent::Checkpointed(view))) = server.event.clone() else {
            panic!("server {index} has no undelivered checkpoint");
        };
        server.is_event_verified = true;
        server
            .table
            .handle_task_event(self.now, id, TaskEvent::Verified(view));
        self.execute_commands(index);
    }

    /// Streams up to `max_bytes`, or fences the stream if another server streams with a higher claim.
    pub(super) fn deliver_bytes(&mut self, index: usize, max_bytes: usize) {
        let server = &mut self.servers[index];
        if server.is_watching && !self.is_asleep && !server.table.replay.has_stream(self.spec.id) {
            server.table.handle_activity(Activity::Woken(self.spec.id));
            self.execute_commands(index);
        }
        let highest_claim = self.servers.iter().filter_map(|server| server.claim).max();
        let (server, timeline) = (&mut self.servers[index], self.spec.id);
        let Some(claim) = server.claim.filter(|_| !server.is_paused) else {
            return;
        };
        let lsn = server.table.get_replay().get_applied_lsn(timeline).unwrap();
        let data = &self.log[lsn.0 as usize..];
        if claim != StreamEpoch::FOLLOWER_CLAIM && Some(claim) < highest_claim {
            server.table.handle_fenced_stream(self.now, timeline);
        } else if !data.is_empty() {
            let chunk = Chunk {
                timeline,
                lsn,
                term: Term(1),
                source: NodeId(0),
                epoch: StreamEpoch { claim, counter: 1 },
                data: data[..data.len().min(max_bytes)].to_vec().into(),
            };
            (server.table).apply_chunks(&mut vec![chunk], run_jobs_in_order);
        }
        self.execute_commands(index);
    }

    /// Returns the LSN of the server's answer, after comparing the page with the log.
    pub(super) fn verify_page(
        &self,
        index: usize,
        page_number: u32,
        min_lsn: usize,
    ) -> Option<usize> {
        let lookup =
            (self.servers[index].table).find_page(&self.spec, page_number, Lsn(min_lsn as u64));
        let PageLookup::Ready(view, recent) = lookup else {
            return None;
        };
        let (lsn, mut actual, mut expected) =
            (recent.lsn.0 as usize, [0; PAGE_SIZE], [0; PAGE_SIZE]);
        apply_delta(
            view.pages.get(&page_number).map_or(&[], Vec::as_slice),
            &mut actual,
        );
        apply_delta(&recent.delta, &mut actual);
        RecordDecoder::default().decode_chunk(&self.log[..lsn], |record, _| match record {
            Record::Update {
                page_number: number,
                offset,
                data,
            } if number == page_number => {
                expected[offset.into()..][..data.len()].copy_from_slice(data);
            }
            _ => {}
        });
        assert!(lsn >= min_lsn, "LSN {lsn} is below min_lsn {min_lsn}");
        assert!(
            actual == expected,
            "page {page_number} differs at LSN {lsn}"
        );
        Some(lsn)
    }

    fn execute_commands(&mut self, index: usize) {
        let server = &mut self.servers[index];
        for command in server.table.take_commands() {
            match command {
                ShardCommand::StartTask(id, task) if id.shard == self.shard => {
                    (server.task, server.writer, server.checkpoint) =
                        (Some((id, task)), None, None);
                }
                ShardCommand::CancelTask(shard) if shard == self.shard => {
                    (server.task, server.writer) = (None, None)
                }
                ShardCommand::WriteCheckpoint {
                    checkpoint,
                    catalog_version,
                    ..
                } => server.checkpoint = Some((checkpoint, catalog_version)),
                ShardCommand::StartStream { claim, .. } => {
                    (server.claim, server.is_paused) = (Some(claim), false);
                    server.stream_start_count += 1;
                }
                ShardCommand::ChangeClaim(_, claim) => server.claim = Some(claim),
                ShardCommand::WatchShard(shard) if shard == self.shard => server.is_watching = true,
                ShardCommand::UnwatchShard(shard) if shard == self.shard => {
                    server.is_watching = false
                }
                ShardCommand::SignalBacklog => server.has_signalled_backlog = true,
                ShardCommand::StopStream(_) => server.claim = None,
                ShardCommand::SetPaused(timeline, is_paused) if timeline == self.spec.id => {
                    server.is_paused = is_paused
                }
                ShardCommand::RecordEvent(
                    PageServerEvent::ShardClaimed { positions, .. }
                    | PageServerEvent::CheckpointCommitted { positions, .. },
                ) => {
                    let position = positions.iter().find(|(id, _)| *id == self.spec.id);
                    server.recorded_lsn = position.map(|(_, lsn)| *lsn).or(server.recorded_lsn);
                }
                ShardCommand::ReportDurable(_, lsn) => {
                    server.reported_lsn = server.reported_lsn.max(lsn);
                    assert!(
                        lsn <= server.recorded_lsn.unwrap_or_default(),
                        "LSN {lsn} is reported before its checkpoint is recorded"
                    );
                    assert!(
                        server.claim > Some(StreamEpoch::FOLLOWER_CLAIM),
                        "a follower reports {lsn}"
                    );
                    assert!(
                        lsn <= self
                            .manifest
                            .position
                            .as_ref()
                            .map_or(Lsn(0), |position| position.lsn)
                    );
                }
                _ => {}
            }
        }
    }
}
