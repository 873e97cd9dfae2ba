//! The object store: segments, partial segments and checkpoint manifests.

use std::collections::{BTreeMap, HashMap};
use std::mem::Discriminant;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use walbroker_catalog::Change;
use walbroker_core::retry_budget::{Admission, BudgetedRequest, RetryBudget, TRIAL_INTERVAL};
use walbroker_core::{CatalogVersion, Instant, Lsn, NodeId, SegmentIndex, ShardId, TimelineId};
use walbroker_log_node_core::{ReadPart, ReadPlan};
use walbroker_page_core::{CheckpointView, ReplayPosition, TaskId};

use crate::pages::Pages;
use crate::partials::{PartialReply, PartialRequest, PartialTask};
use crate::process::Input;
use crate::world::{Event, ProcessId, World};
use crate::{Fault, LOG_NODES, SEGMENT_BYTES};

/// The longest time after its failure at which a request can still take effect.
const MAX_LATE_DELAY: Duration = Duration::from_secs(8);
/// The highest `store_timeout` that a node accepts.
const STORE_TIMEOUT: Duration = Duration::from_secs(10);

/// How the object store treats one node's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoreFault {
    /// Every request fails and has no effect.
    Refusal,
    /// Half of the requests fail, and half of those still take effect later.
    Intermittent,
    /// Every write takes effect and reports a failure.
    LostReply,
    /// Every write takes this long.
    Latency(Duration),
}

/// A successful reply of the object store that is false. It reaches every node at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WrongAnswer {
    /// A listing has no key.
    EmptyListing,
    /// A listing omits each key with a probability of one half.
    IncompleteListing,
    /// A GET or HEAD of an existing object returns 404.
    NotFound,
    /// Like `NotFound`, for half of the requests.
    IntermittentNotFound,
}

/// The latest manifest of a shard. Each simulated timeline has its own shard.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Manifest {
    pub(crate) number: u64,
    /// Like a nonce, it keeps two attempts with otherwise equal content from both winning.
    pub(crate) writer: Option<(ProcessId, TaskId)>,
    pub(crate) catalog_version: CatalogVersion,
    pub(crate) position: Option<ReplayPosition>,
    /// The LSN of the last position that the chain had, or the timeline's start.
    pub(crate) lsn: Lsn,
    pub(crate) pages: Pages,
}

/// Returns the only timeline of `shard`.
pub(crate) fn to_timeline(shard: ShardId) -> TimelineId {
    u128::from(shard.0).into()
}

impl CheckpointView for Manifest {
    fn get_manifest_number(&self) -> u64 {
        self.number
    }

    fn get_catalog_version(&self) -> CatalogVersion {
        self.catalog_version
    }

    fn find_position(&self, _: TimelineId) -> Option<ReplayPosition> {
        self.position.clone()
    }

    fn iter_positions(&self) -> impl Iterator<Item = ReplayPosition> {
        self.position.iter().cloned()
    }
}

#[derive(Clone, Debug)]
pub(crate) enum StoreRequest {
    PutSegment(TimelineId, SegmentIndex, Bytes),
    /// Reads the digest, and stores and verifies the bytes unless it matches.
    CompareSegment(TimelineId, SegmentIndex, Bytes),
    /// Each of these has its own retry budget.
    PutPartial(PartialTask, PartialRequest),
    ReadPartials(PartialTask, PartialRequest),
    DeletePartials(PartialTask, PartialRequest),
    Probe,
    /// Commits those that are still valid.
    CommitChanges(Vec<Change>),
    ReadManifest(TaskId),
    Claim(TaskId, Manifest),
    Checkpoint(TaskId, Manifest),
    /// For [`World::request_verification`].
    VerifySegment(TimelineId, SegmentIndex),
    VerifyManifest(TaskId, Manifest),
    /// Other nodes look for the digest of these bytes.
    DelegateComparison(TimelineId, SegmentIndex, Bytes),
}

impl StoreRequest {
    fn to_budgeted_request(&self) -> BudgetedRequest {
        let (group, body_bytes) = match self {
            Self::PutSegment(timeline, _, data) => (timeline.low, data.len() as u64),
            Self::PutPartial(task, PartialRequest::Create(_, data)) => {
                (task.timeline.low, data.len() as u64)
            }
            _ => (0, 0),
        };
        BudgetedRequest { group, body_bytes }
    }

    fn has_slow_key(&self, faults: &[Fault]) -> bool {
        let timeline = match self {
            Self::PutSegment(timeline, ..) => *timeline,
            Self::Checkpoint(task, _) => to_timeline(task.shard),
            _ => return false,
        };
        faults.contains(&Fault::SlowKeys(timeline))
    }
}

#[derive(Debug)]
pub(crate) enum StoreReply {
    Success,
    Failure,
    /// A conditional write met other content.
    Conflict,
    Partial(PartialReply),
    Manifest(Manifest),
}

#[derive(Debug, Default)]
pub(crate) struct ObjectStore {
    pub(crate) segments: BTreeMap<(TimelineId, SegmentIndex), Bytes>,
    pub(crate) partials: BTreeMap<(TimelineId, Lsn, Lsn), Bytes>,
    pub(crate) manifests: BTreeMap<TimelineId, Manifest>,
    /// The store client of each process.
    budgets: HashMap<(ProcessId, Discriminant<StoreRequest>), RetryBudget>,
    /// When each node's link to a [`Fault::SlowStore`] becomes idle.
    link_idle_times: BTreeMap<NodeId, Duration>,
    /// When the [`Fault::SharedStoreLink`] does.
    shared_link_idle_time: Duration,
}

impl ObjectStore {
    pub(crate) fn list_partials(&self, timeline: TimelineId) -> Vec<Range<Lsn>> {
        let entries = self.partials.range((timeline, Lsn(0), Lsn(0))..);
        entries
            .take_while(|(key, _)| key.0 == timeline)
            .map(|(key, _)| key.1..key.2)
            .collect()
    }

    fn get_budget_mut(&mut self, process: ProcessId, request: &StoreRequest) -> &mut RetryBudget {
        let kind = std::mem::discriminant(request);
        self.budgets.entry((process, kind)).or_default()
    }

    fn apply_request(&mut self, request: StoreRequest) -> StoreReply {
        match request {
            StoreRequest::PutSegment(timeline, segment, data)
            | StoreRequest::CompareSegment(timeline, segment, data) => {
                if *self
                    .segments
                    .entry((timeline, segment))
                    .or_insert(data.clone())
                    != data
                {
                    return StoreReply::Conflict;
                }
            }
            StoreRequest::PutPartial(..)
            | StoreRequest::ReadPartials(..)
            | StoreRequest::DeletePartials(..) => unreachable!("the world applies them"),
            StoreRequest::VerifySegment(..)
            | StoreRequest::VerifyManifest(..)
            | StoreRequest::DelegateComparison(..)
            | StoreRequest::Probe
            | StoreRequest::CommitChanges(_) => {}
            StoreRequest::ReadManifest(task) => {
                return StoreReply::Manifest(self.manifests[&to_timeline(task.shard)].clone());
            }
            StoreRequest::Claim(task, manifest) | StoreRequest::Checkpoint(task, manifest) => {
                let latest = self.manifests.entry(to_timeline(task.shard)).or_default();
                if manifest.number == latest.number + 1 {
                    *latest = manifest;
                } else if *latest != manifest {
                    return StoreReply::Conflict;
                }
            }
        }
        StoreReply::Success
    }
}

/// Returns the time until `byte_count` has crossed a link that is busy until `idle_time`.
fn occupy_link(
    idle_time: &mut Duration,
    now: Duration,
    byte_count: u64,
    bytes_per_second: u64,
) -> Duration {
    *idle_time =
        now.max(*idle_time) + Duration::from_micros(byte_count * 1_000_000 / bytes_per_second);
    *idle_time - now
}

impl World {
    /// Answers with [`Input::StoreReply`].
    pub(crate) fn send_store_request(&mut self, process: ProcessId, request: StoreRequest) {
        let (now, budgeted) = (Instant::ZERO + self.now, request.to_budgeted_request());
        let budget = self.store.get_budget_mut(process, &request);
        if budget.admit_request(now, budgeted) == Admission::Refused {
            self.coverage.count_path("store.over_budget");
            let reply = Input::StoreReply(request, StoreReply::Failure);
            return self.schedule_input(TRIAL_INTERVAL, process, reply);
        }
        if request.has_slow_key(&self.faults) {
            budget.record_result(now, budgeted, false);
            let reply = Input::StoreReply(request, StoreReply::Failure);
            return self.schedule_input(STORE_TIMEOUT, process, reply);
        }
        let latency = self.draw_latency()
            + self.reserve_link(process.node, budgeted.body_bytes)
            + self.reserve_shared_link(&request);
        let (effect_delay, has_failed) = match self.find_store_fault(process.node) {
            Some(StoreFault::Refusal) => (None, true),
            Some(StoreFault::LostReply) if matches!(request, StoreRequest::ReadPartials(..)) => {
                (Some(latency), false)
            }
            Some(StoreFault::LostReply) => (Some(latency), true),
            Some(StoreFault::Latency(delay)) => (Some(delay), false),
            Some(StoreFault::Intermittent) if self.rng.random() => (
                self.rng
                    .random::<bool>()
                    .then(|| self.draw_duration(MAX_LATE_DELAY)),
                true,
            ),
            Some(StoreFault::Intermittent) | None => (Some(latency), false),
        };
        (self.store.get_budget_mut(process, &request)).record_result(now, budgeted, !has_failed);
        if let Some(delay) = effect_delay {
            self.schedule_event(
                delay,
                Event::Store(request.clone(), (!has_failed).then_some(process)),
            );
        }
        if has_failed {
            self.schedule_input(
                latency,
                process,
                Input::StoreReply(request, StoreReply::Failure),
            );
        }
    }

    pub(crate) fn apply_store_request(&mut self, request: StoreRequest) -> StoreReply {
        if let StoreRequest::PutSegment(timeline, segment, _) = request
            && self.store.segments.contains_key(&(timeline, segment))
        {
            self.coverage.count_path("store.duplicate_upload");
        }
        if let StoreRequest::PutPartial(task, request)
        | StoreRequest::ReadPartials(task, request)
        | StoreRequest::DeletePartials(task, request) = request
        {
            return StoreReply::Partial(self.apply_partial_request(task.timeline, request));
        }
        if let StoreRequest::CommitChanges(changes) = &request {
            changes
                .iter()
                .for_each(|change| _ = self.commit_change(change.clone()));
        }
        self.store.apply_request(request)
    }

    /// Applies the active [`WrongAnswer`] to the result of a listing.
    pub(crate) fn omit_listed_keys<Key>(&mut self, keys: &mut Vec<Key>) {
        keys.retain(|_| {
            !self.draw_wrong_answer(WrongAnswer::EmptyListing, WrongAnswer::IncompleteListing)
        });
    }

    /// Returns whether a GET or HEAD of an existing object returns 404 now.
    pub(crate) fn draw_false_not_found(&mut self) -> bool {
        self.draw_wrong_answer(WrongAnswer::NotFound, WrongAnswer::IntermittentNotFound)
    }

    fn draw_wrong_answer(&mut self, constant: WrongAnswer, intermittent: WrongAnswer) -> bool {
        let is_active = |answer| self.faults.contains(&Fault::WrongAnswer(answer));
        let is_wrong = is_active(constant) || (is_active(intermittent) && self.rng.random());
        if is_wrong {
            self.coverage.count_variant("wrong_answer", &constant);
        }
        is_wrong
    }

    pub(crate) fn is_store_timing_out(&self, node: NodeId) -> bool {
        matches!(self.find_store_fault(node), Some(StoreFault::Latency(delay)) if delay > STORE_TIMEOUT)
    }

    /// Returns whether a read by `node` succeeds now.
    pub(crate) fn draw_store_success(&mut self, node: NodeId) -> bool {
        match self.find_store_fault(node) {
            Some(StoreFault::Refusal) => false,
            Some(StoreFault::Intermittent) => self.rng.random(),
            _ => true,
        }
    }

    /// Returns `None` if a part of `plan` is absent or the object store fails.
    pub(crate) fn read_plan(&mut self, node: NodeId, plan: &ReadPlan) -> Option<Bytes> {
        let is_local = plan
            .parts
            .iter()
            .all(|part| matches!(part, ReadPart::Disk(_)));
        if !is_local && (!self.draw_store_success(node) || self.draw_false_not_found()) {
            return None;
        }
        let mut data = Vec::new();
        for part in &plan.parts {
            self.coverage.count_variant("read", part);
            let partial_data;
            data.extend_from_slice(match part {
                ReadPart::Disk(range) => {
                    self.disks[&node].read_range(plan.timeline, range.clone())?
                }
                ReadPart::Segment(range) => {
                    let index = SegmentIndex(range.start.0 / SEGMENT_BYTES);
                    let catalog = &self.node_catalogs[&node];
                    let key = crate::branches::find_segment_key(catalog, plan.timeline, index);
                    let segment = self.store.segments.get(&key)?;
                    &segment[(range.start.0 % SEGMENT_BYTES) as usize..]
                        [..(range.end - range.start) as usize]
                }
                ReadPart::Partial(range) => {
                    partial_data = self.read_stored_range(node, plan.timeline, range.clone())?;
                    &partial_data
                }
                ReadPart::Tail { .. } => unreachable!("no simulated disk refers to a tail object"),
            });
        }
        Some(data.into())
    }

    /// Like [`Self::read_plan`], but takes offloaded bytes that it cannot read from a peer, and stores
    /// them again.
    pub(crate) fn read_or_fetch_plan(&mut self, node: NodeId, plan: &ReadPlan) -> Option<Bytes> {
        if !plan.has_offloaded_part() {
            return self.read_plan(node, plan);
        }
        let mut data = Vec::new();
        for part in &plan.parts {
            let part_plan = ReadPlan {
                range: part.get_range(),
                parts: vec![part.clone()],
                ..plan.clone()
            };
            data.extend(match self.read_plan(node, &part_plan) {
                None if part.is_offloaded() => self.fetch_plan(node, &part_plan)?,
                result => result?,
            });
        }
        Some(data.into())
    }

    fn fetch_plan(&mut self, node: NodeId, plan: &ReadPlan) -> Option<Bytes> {
        let (timeline, lsn) = (plan.timeline, plan.range.start);
        let membership = self.catalog.get_timeline(timeline)?.membership;
        let data = membership.iter_peers(node).find_map(|peer| {
            let is_blocked =
                |fault: &Fault| fault.blocks_packet(node, peer) || fault.blocks_packet(peer, node);
            if self.faults.iter().any(is_blocked) || self.disks[&peer].marker.is_none() {
                return None;
            }
            let disk = &self.disks[&peer];
            let start_lsn = match disk.read_range(timeline, plan.range.clone()) {
                Some(_) => lsn,
                None => disk.logs.get(&timeline)?.start_lsn,
            };
            let split_lsn = start_lsn.clamp(lsn, plan.range.end);
            let mut parts = vec![
                ReadPart::Partial(lsn..split_lsn),
                ReadPart::Disk(split_lsn..plan.range.end),
            ];
            parts.retain(|part| !part.get_range().is_empty());
            let peer_plan = ReadPlan {
                parts,
                ..plan.clone()
            };
            self.read_plan(peer, &peer_plan)
                .filter(|data| self.is_committed(timeline, lsn, data))
        })?;
        self.coverage.count_path("partial.fetched");
        let own_lsn = self.get_fork_lsn(timeline).max(lsn);
        if self.find_store_fault(node).is_none() && own_lsn < plan.range.end {
            self.store_partial_range(timeline, own_lsn, &data.slice((own_lsn - lsn) as usize..));
        }
        Some(data)
    }

    /// Returns the time that a [`Fault::SlowStore`] adds to a request of `node`.
    pub(crate) fn reserve_link(&mut self, node: NodeId, body_bytes: u64) -> Duration {
        let slow_store = self.faults.iter().find_map(|fault| match *fault {
            Fault::SlowStore {
                latency,
                bytes_per_second,
            } if LOG_NODES.contains(&node) => Some((latency, bytes_per_second)),
            _ => None,
        });
        match slow_store {
            None => Duration::ZERO,
            Some((latency, _)) if body_bytes == 0 => latency,
            Some((latency, bytes_per_second)) => {
                let idle_time = self.store.link_idle_times.entry(node).or_default();
                occupy_link(idle_time, self.now, body_bytes, bytes_per_second) + latency
            }
        }
    }

    /// Returns the time that a [`Fault::SharedStoreLink`] adds. A checkpoint has the size of its log.
    fn reserve_shared_link(&mut self, request: &StoreRequest) -> Duration {
        let rate = self.faults.iter().find_map(|fault| match *fault {
            Fault::SharedStoreLink { bytes_per_second } => Some(bytes_per_second),
            _ => None,
        });
        let body_bytes = match request {
            StoreRequest::Checkpoint(task, manifest) => {
                let stored = self.store.manifests.get(&to_timeline(task.shard));
                stored.map_or(0, |stored| manifest.lsn.0.saturating_sub(stored.lsn.0))
            }
            _ => request.to_budgeted_request().body_bytes,
        };
        let Some(bytes_per_second) = rate.filter(|_| body_bytes > 0) else {
            return Duration::ZERO;
        };
        let idle_time = &mut self.store.shared_link_idle_time;
        occupy_link(idle_time, self.now, body_bytes, bytes_per_second)
    }

    fn find_store_fault(&self, node: NodeId) -> Option<StoreFault> {
        self.faults.iter().find_map(|fault| match *fault {
            Fault::Store(target, fault) if target == node => Some(fault),
            _ => None,
        })
    }
}
