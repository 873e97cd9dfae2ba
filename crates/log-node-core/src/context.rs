//! The state that all replicas of a node share.

use std::collections::VecDeque;
use std::time::Duration;

use walbroker_catalog::TimelineSpec;
use walbroker_client_core::writer::{Writer, WriterSettings};
use walbroker_core::flow::{TenantUsage, TokenBucket};
use walbroker_core::peer_table::{PeerState, PeerTable};
use walbroker_core::progress::Incarnation;
use walbroker_core::protocol::{
    Flushed, Refusal, Refused, ReplyBody, RequestBody, RequestTag, Response,
};
use walbroker_core::timeouts::LOG_NODE_PEER_TIMEOUTS;
use walbroker_core::{
    CatalogVersion, FormatLevel, Generation, Instant, Membership, MembershipVersion, NodeId,
    SegmentIndex, TimelineId,
};

use super::disk_queue::{BatchNumber, DiskQueue, Output};
use super::health::{OffloadHealth, PeerProcess, StoreHealth};
use super::ingestion::IngestionTable;
use super::observations::Observations;
use super::sessions::Sessions;
use super::{Action, DiskUsage, Event, LogNodeSettings, NodeIdentity, SessionId, TrustedTenants};
use crate::archive::comparison::MAX_COMPARISON_COUNT;
use crate::archive::holds::Holds;
use crate::archive::partial::Archiver;
use crate::archive::transfers::TransferQueue;
use crate::archive::trim_relay::TrimRelay;
use crate::archive::upload_queue::UploadQueue;
use crate::lifecycle::hibernation::ShardWatches;
use crate::load::admission::AdmissionController;
use crate::replication::exclusion::ExclusionState;
use crate::replication::fetches::FetchQueue;
use crate::streaming::parked::ParkedStreams;
use crate::streaming::read_queue::ReadQueue;
use crate::streaming::record_cache::RecordCache;

#[derive(Debug)]
pub(super) struct Context {
    pub(super) settings: LogNodeSettings,
    pub(super) trusted_tenants: TrustedTenants,
    pub(super) node: NodeId,
    pub(super) incarnation: Incarnation,
    pub(super) now: Instant,
    /// When the node last recovered from a pause or a disk stall, during which no writer could
    /// commit through it.
    pub(super) resume_time: Instant,
    pub(super) sessions: Sessions,
    /// Runs tail recovery. Its links and generations serve all other peer traffic too.
    pub(super) writer: Writer,
    pub(super) actions: VecDeque<Action>,
    /// The replicas that are to store their `commit_lsn`, each with its deadline, earliest first.
    pub(super) commit_saves: VecDeque<(Instant, TimelineId)>,
    pub(super) trim_relay: TrimRelay,
    pub(super) commit_samples: crate::archive::commit_samples::CommitSamples,
    pub(super) admission: AdmissionController,
    pub(super) disk: DiskQueue,
    pub(super) disk_usage: DiskUsage,
    /// The batch with the newest node metadata. Every reply waits for it, so that a peer's new
    /// generation is durable before its reconciliation is answered.
    pub(super) metadata_batch: BatchNumber,
    pub(super) peers: PeerTable<PeerProcess>,
    pub(super) exclusion: ExclusionState,
    pub(super) watches: ShardWatches,
    pub(super) parked_streams: ParkedStreams,
    pub(super) store: StoreHealth,
    pub(super) reads: ReadQueue,
    pub(super) fetches: FetchQueue,
    pub(super) probe_budget: TokenBucket,
    pub(super) uploads: UploadQueue,
    /// Each has the `resumption_count` of its start.
    pub(super) comparisons: TransferQueue<(TimelineId, SegmentIndex), TimelineId, u64>,
    pub(super) cache: RecordCache,
    pub(super) holds: Holds,
    pub(super) gap_bytes: TenantUsage,
    pub(super) replica_count: u64,
    /// Exact at all times: consumers balance by it, and a count from the last sweep makes them all
    /// choose the same node.
    pub(super) stream_count: u32,
    /// The total of the last sweep.
    pub(super) uncommitted_bytes: u64,
    pub(super) offloads: OffloadHealth,
    pub(super) archiver: Archiver,
    pub(super) needs_catalog: bool,
    pub(super) is_draining: bool,
    /// The version that the replicas reflect.
    pub(super) catalog_version: CatalogVersion,
    /// The highest level of any catalog that this disk has seen, at which it writes metadata.
    pub(super) format_level: FormatLevel,
    pub(super) refusal_cause: Option<Box<str>>,
    pub(super) refusal_counts: super::RefusalCounts,
    pub(super) observations: Observations,
    pub(super) ingestions: IngestionTable,
    last_id: u64,
}

impl Context {
    pub(super) fn new(
        settings: LogNodeSettings,
        identity: NodeIdentity,
        now: Instant,
        disk_usage: DiskUsage,
        first_id: u64,
    ) -> Self {
        Self {
            settings,
            trusted_tenants: TrustedTenants::default(),
            node: identity.node,
            incarnation: identity.incarnation,
            now,
            resume_time: now,
            sessions: Sessions::default(),
            writer: Writer::new(WriterSettings::default()),
            actions: VecDeque::new(),
            commit_saves: VecDeque::new(),
            trim_relay: TrimRelay::default(),
            commit_samples: Default::default(),
            admission: AdmissionController::new(settings.disk_stall_timeout),
            disk: DiskQueue::default(),
            disk_usage,
            metadata_batch: BatchNumber::default(),
            peers: PeerTable::new(now, LOG_NODE_PEER_TIMEOUTS),
            exclusion: ExclusionState::default(),
            watches: ShardWatches::default(),
            parked_streams: ParkedStreams::default(),
            store: StoreHealth::default(),
            reads: ReadQueue::default(),
            fetches: FetchQueue::new(settings.transfer_bytes),
            probe_budget: TokenBucket::default(),
            uploads: UploadQueue::new(settings.transfer_bytes, settings.max_upload_count),
            comparisons: TransferQueue::new(MAX_COMPARISON_COUNT, 0),
            cache: RecordCache::default(),
            holds: Holds::default(),
            gap_bytes: TenantUsage::default(),
            replica_count: 0,
            stream_count: 0,
            uncommitted_bytes: 0,
            offloads: OffloadHealth::default(),
            archiver: Archiver::default(),
            needs_catalog: false,
            is_draining: false,
            catalog_version: CatalogVersion::default(),
            format_level: FormatLevel::default(),
            refusal_cause: None,
            refusal_counts: Default::default(),
            observations: Observations::default(),
            ingestions: IngestionTable::default(),
            last_id: first_id,
        }
    }

    pub(super) fn allocate_id(&mut self) -> u64 {
        self.last_id = self.last_id.wrapping_add(1);
        self.last_id
    }

    /// Older formats cannot store hibernation, and older peers cannot compare groups.
    pub(super) fn get_hibernation_delay(&self) -> Option<Duration> {
        self.settings
            .hibernation_delay
            .filter(|_| !self.is_draining && self.format_level >= FormatLevel::TAGGED)
    }

    pub(super) fn connect_members(&mut self, membership: &Membership) {
        for peer in membership.iter_nodes() {
            self.writer.links_mut().connect_node(peer);
            self.peers.track_peer(self.now, peer);
        }
    }

    pub(super) fn is_disk_stalled(&self) -> bool {
        self.disk
            .get_write_start()
            .is_some_and(|start| self.now - start > self.settings.disk_stall_timeout)
    }

    pub(super) fn is_peer_alive(&self, peer: NodeId) -> bool {
        self.peers.get_state(self.now, peer) == PeerState::Alive
    }

    /// Accepts a request of a replica's membership version or the next, whose quorums the sender
    /// enforces. Refusing lower versions is what lets a joining replica copy a final state.
    pub(super) fn check_membership(
        &mut self,
        membership: &Membership,
        version: MembershipVersion,
    ) -> Result<(), Refusal> {
        if version < membership.version {
            return Err(Refusal::StaleMembership(*membership));
        }
        self.needs_catalog |= version > membership.version;
        if version > membership.version.next() {
            return Err(Refusal::Unavailable(format!(
                "its catalog has not reached membership version {version}"
            )));
        }
        Ok(())
    }

    /// Emits `output` once `batch` and the node's metadata are durable.
    pub(super) fn emit_after(&mut self, batch: BatchNumber, output: Output) {
        match self
            .disk
            .find_waiting_outputs(batch.max(self.metadata_batch))
        {
            Some(outputs) => outputs.push(output),
            None => self.emit_output(output),
        }
    }

    /// Like [`Self::emit_after`] for an acknowledgement. It replaces the one at `position` among the
    /// waiting outputs if it supersedes that one, and stores its own position there.
    pub(super) fn acknowledge_after(
        &mut self,
        batch: BatchNumber,
        position: &mut u32,
        (session, timeline): (SessionId, TimelineId),
        flushed: Flushed,
    ) {
        let Some(outputs) = self
            .disk
            .find_waiting_outputs(batch.max(self.metadata_batch))
        else {
            return self.send_reply(session, timeline, ReplyBody::Flushed(flushed));
        };
        if let Some(Output::Reply(earlier_session, earlier_timeline, ReplyBody::Flushed(earlier))) =
            outputs.get_mut(*position as usize)
            && (*earlier_session, *earlier_timeline) == (session, timeline)
            && (earlier.term, earlier.membership_version)
                == (flushed.term, flushed.membership_version)
        {
            return earlier.flush_lsn = flushed.flush_lsn;
        }
        *position = outputs.len() as u32;
        outputs.push(Output::Reply(
            session,
            timeline,
            ReplyBody::Flushed(flushed),
        ));
    }

    pub(super) fn emit_output(&mut self, output: Output) {
        match output {
            Output::Reply(session, timeline, body) => self.send_reply(session, timeline, body),
            Output::Request(peer, timeline, body) => {
                self.writer.links_mut().send_request(peer, timeline, body);
            }
            Output::Action(action) => self.actions.push_back(action),
        }
    }

    pub(super) fn send_reply(&mut self, session: SessionId, timeline: TimelineId, body: ReplyBody) {
        self.sessions
            .send_response(session, Response::Reply { timeline, body });
    }

    pub(super) fn send_refusal(
        &mut self,
        session: SessionId,
        timeline: TimelineId,
        tag: RequestTag,
        refusal: Refusal,
    ) {
        self.refusal_counts.add_refusal(&refusal);
        self.send_reply(
            session,
            timeline,
            ReplyBody::Refused(Box::new(Refused { tag, refusal })),
        );
    }

    pub(super) fn request_peer_states(&mut self, spec: &TimelineSpec) {
        for peer in spec.membership.iter_peers(self.node) {
            self.writer
                .links_mut()
                .send_request(peer, spec.id, RequestBody::GetState);
        }
    }

    pub(super) fn record_event(&mut self, event: Event) {
        self.actions.push_back(Action::RecordEvent(event));
    }

    pub(super) fn save_metadata(&mut self) {
        self.metadata_batch = self.disk.get_open_number();
    }

    pub(super) fn raise_generations(
        &mut self,
        entries: impl IntoIterator<Item = (NodeId, Generation)>,
    ) {
        let raised = self.writer.raise_generations(entries);
        self.announce_generations(raised);
    }

    /// Tells every client of `raised` before any later reply, so that no quorum combines that
    /// reply with one from a superseded disk.
    pub(super) fn announce_generations(&mut self, raised: Vec<(NodeId, Generation)>) {
        if !raised.is_empty() {
            self.save_metadata();
            self.handle_generation_change(&raised);
            self.sessions
                .broadcast_response(&Response::Generations(raised));
        }
    }
}
