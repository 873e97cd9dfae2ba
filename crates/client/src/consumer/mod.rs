//! Streams committed bytes from two log nodes at once.

#[cfg(feature = "clap")]
mod arguments;

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Sleep;
use walbroker_catalog::{Catalog, ConsumerSpec, TimelineSpec};
use walbroker_client_core::consumer::{
    Activity, Chunk, Consumer, ConsumerEvent, ConsumerSettings, ConsumerSettingsError,
    MissingSources, build_consumer_progress,
};
use walbroker_core::progress::NodeRole;
use walbroker_core::{FormatLevel, Instant, Lsn, NodeId, RackKey, ShardId, Term, TimelineId};
use walbroker_proto::{Transport, TransportError};

#[cfg(feature = "clap")]
pub use self::arguments::ConsumerArguments;
use crate::progress::{Participant, ProgressClient, Reporter, Updates};
use crate::{Clock, SessionPool, reset_timer};

const DEFAULT_BATCH_INTERVAL: Duration = Duration::from_millis(4);

/// Why a [`LogConsumer`] cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ConsumerError {
    #[error(transparent)]
    Settings(#[from] ConsumerSettingsError),
    #[error(transparent)]
    BrokerAddress(#[from] TransportError),
    #[error(
        "consumer {node} needs the certificate of consumer-{node}, with or without a tenant, but has that of {identity}"
    )]
    WrongCertificate {
        node: NodeId,
        identity: walbroker_proto::Identity,
    },
}

/// The output of one [`LogConsumer::next_batch`] call. At least one field is not empty.
#[derive(Clone, Debug)]
pub struct ConsumerBatch {
    /// In log order per timeline.
    pub chunks: Vec<Chunk>,
    /// Includes the source change of every new lease in `chunks`.
    pub events: Vec<ConsumerEvent>,
    /// They follow `chunks`. Empty unless the consumer watches a shard, as a page server does.
    pub activities: Vec<Activity>,
}

/// Delivers each committed byte of its timelines once, in log order, and reports to the log nodes
/// what they may trim. The catalog must name the reporter's node as each timeline's consumer.
///
/// It works only while [`Self::next_batch`] is polled. Not polling is the way to apply
/// backpressure, and is never mistaken for a failed source.
///
/// ```no_run
/// # use std::sync::Arc;
/// # use walbroker_client::{Catalog, ConsumerSettings, LogConsumer, Term, TimelineSpec, progress::Reporter};
/// # use tokio::{fs::File, io::AsyncWriteExt, sync::watch};
/// # async fn copy_log(
/// #     transport: walbroker_proto::Transport,
/// #     catalog: watch::Receiver<Arc<Catalog>>,
/// #     reporter: Reporter,
/// #     spec: TimelineSpec,
/// #     mut file: File,
/// # ) -> Result<(), Box<dyn std::error::Error>> {
/// let brokers = ["127.0.0.1:7400".to_owned()];
/// let settings = ConsumerSettings::default();
/// let mut consumer = LogConsumer::start(transport, catalog, &brokers, reporter, settings)?;
/// let claim = 1;
/// consumer.add_timeline(&spec, claim, spec.start_lsn, Term(0));
/// loop {
///     for chunk in consumer.next_batch().await.chunks {
///         file.write_all(&chunk.data).await?;
///         file.flush().await?;
///         file.sync_data().await?;
///         consumer.report_durable(chunk.timeline, chunk.lsn + chunk.data.len() as u64);
///     }
/// }
/// # }
/// ```
pub struct LogConsumer {
    node: NodeId,
    rack: RackKey,
    consumer: Consumer,
    sessions: SessionPool,
    progress: ProgressClient,
    catalog: watch::Receiver<Arc<Catalog>>,
    /// The catalog version whose memberships `consumer` has.
    applied_catalog: Arc<Catalog>,
    /// The queries for the next batch. `None` until a shard is watched.
    queries: Option<Vec<TimelineId>>,
    /// The keys of [`Consumer::get_checkpoint_requesters`] at the last tick.
    checkpoint_requesters: BTreeSet<NodeId>,
    clock: Clock,
    timer: Option<Pin<Box<Sleep>>>,
}

impl LogConsumer {
    /// Creates a consumer without timelines, inside a tokio runtime. It connects in the background,
    /// and prefers the replicas in the rack of `reporter`.
    pub fn start(
        transport: Transport,
        catalog: watch::Receiver<Arc<Catalog>>,
        broker_addresses: &[String],
        reporter: Reporter,
        settings: ConsumerSettings,
    ) -> Result<Self, ConsumerError> {
        let applied_catalog = catalog.borrow().clone();
        let (node, rack) = (reporter.node, RackKey::new(&reporter.rack));
        let options = settings.to_session_options(node);
        let identity = transport.get_own_identity();
        // The nodes would refuse each session, which looks like a timeline without appends.
        (identity.authorize_role(options.role))
            .map_err(|_| ConsumerError::WrongCertificate { node, identity })?;
        let participant = Participant {
            cluster: applied_catalog.get_cluster_id(),
            reporter: Some(reporter),
        };
        let mut sessions = SessionPool::new(transport.clone(), catalog.clone(), options);
        sessions.set_batch_interval(DEFAULT_BATCH_INTERVAL);
        let mut consumer = Consumer::new(settings)?;
        copy_log_nodes(&mut consumer, &applied_catalog, &rack);
        Ok(Self {
            node,
            rack,
            consumer,
            queries: None,
            progress: ProgressClient::start(&transport, broker_addresses, participant)?,
            sessions,
            catalog,
            applied_catalog,
            checkpoint_requesters: BTreeSet::new(),
            clock: Clock::start(),
            timer: None,
        })
    }

    /// Streams the timeline from `lsn`: see [`Consumer::add_timeline`]. It does not report `lsn` as
    /// durable.
    pub fn add_timeline(
        &mut self,
        spec: impl Borrow<TimelineSpec>,
        claim: u64,
        lsn: Lsn,
        term: Term,
    ) {
        let spec = spec.borrow();
        self.copy_consumer_version(spec.id);
        self.consumer.add_timeline(spec, claim, lsn, term);
        self.register_timeline(spec);
    }

    /// Continues the timeline's stream under another claim: see [`Consumer::change_claim`].
    pub fn change_claim(&mut self, spec: &TimelineSpec, claim: u64) {
        if self.has_stream(spec.id) {
            self.copy_consumer_version(spec.id);
            self.consumer.change_claim(spec, claim);
            self.register_timeline(spec);
        }
    }

    /// For page servers: see [`Consumer::watch_shard`].
    #[doc(hidden)]
    pub fn watch_shard(&mut self, shard: ShardId) {
        self.queries.get_or_insert_default();
        self.consumer.watch_shard(shard);
    }

    /// For page servers: see [`Consumer::unwatch_shard`].
    #[doc(hidden)]
    pub fn unwatch_shard(&mut self, shard: ShardId) {
        self.consumer.unwatch_shard(shard);
    }

    /// Answers [`Activity::Queried`] with the applied `lsn`, its `term` and the checkpoint's position.
    #[doc(hidden)]
    pub fn publish_idle_progress(
        &self,
        spec: &TimelineSpec,
        lsn: Lsn,
        term: Term,
        durable_lsn: Lsn,
    ) {
        let progress = build_consumer_progress(lsn, term, durable_lsn);
        self.progress.answer_query(spec, progress);
    }

    /// Returns whether the timeline was added, and has neither been removed nor hibernated.
    pub fn has_stream(&self, timeline: TimelineId) -> bool {
        self.consumer.has_stream(timeline)
    }

    fn copy_consumer_version(&mut self, timeline: TimelineId) {
        let version = self.catalog.borrow().get_consumer_version(timeline);
        self.consumer.set_consumer_version(timeline, version);
    }

    fn register_timeline(&mut self, spec: &TimelineSpec) {
        if let Some(current) = self.applied_catalog.get_timeline(spec.id) {
            self.consumer
                .update_membership(spec.id, &current.membership);
        }
        if self.consumer.is_follower(spec.id) {
            self.progress.unregister_timeline(spec.id);
        } else {
            self.progress.register_timeline(spec.id, Some(spec.tenant));
            self.progress.replay_reports(spec.id);
        }
    }

    /// Ends the timeline's stream. No later batch has a chunk of it.
    pub fn remove_timeline(&mut self, timeline: TimelineId) {
        self.consumer.remove_timeline(timeline);
        self.consumer.set_consumer_version(timeline, None);
        self.progress.unregister_timeline(timeline);
    }

    /// Stops or continues delivery of one timeline: see [`Consumer::set_paused`].
    pub fn set_paused(&mut self, timeline: TimelineId, is_paused: bool) {
        self.consumer.set_paused(timeline, is_paused);
    }

    /// Makes the log nodes slow this consumer's heaviest writers for the next 150 ms. Unread chunks do
    /// that by themselves, but a paused timeline does not.
    pub fn signal_backlog(&mut self) {
        self.consumer.signal_backlog();
    }

    /// For page servers: see [`Consumer::has_backlog`].
    #[doc(hidden)]
    pub fn has_backlog(&self) -> bool {
        self.consumer.has_backlog()
    }

    /// Permits trimming below `lsn`: see [`Consumer::report_durable`].
    pub fn report_durable(&mut self, timeline: TimelineId, lsn: Lsn) {
        self.consumer.report_durable(timeline, lsn);
    }

    /// Iterates over the log nodes that stream the timeline: two, unless some replicas fail.
    pub fn iter_sources(&self, timeline: TimelineId) -> impl Iterator<Item = NodeId> {
        self.consumer.iter_sources(timeline)
    }

    /// Returns the log node that sends all of the timeline's bytes, or else its standby.
    pub fn get_source(&self, timeline: TimelineId) -> Option<NodeId> {
        self.consumer.get_source(timeline)
    }

    /// Iterates over the timelines that may lack committed bytes: see [`Consumer::iter_backlog`].
    pub fn iter_backlog(&self) -> impl Iterator<Item = (TimelineId, Option<Lsn>)> {
        self.consumer.iter_backlog()
    }

    /// Returns whether the timeline's stream is a follower's: see [`Consumer::is_follower`].
    pub fn is_follower(&self, timeline: TimelineId) -> bool {
        self.consumer.is_follower(timeline)
    }

    /// Iterates over the streams that wait for a source or for bytes: see
    /// [`Consumer::iter_waiting_streams`].
    pub fn iter_waiting_streams(&self) -> impl Iterator<Item = (TimelineId, Lsn)> {
        self.consumer.iter_waiting_streams()
    }

    /// Returns how many timelines lack a source: see [`Consumer::get_missing_sources`].
    pub fn get_missing_sources(&self) -> MissingSources {
        self.consumer.get_missing_sources()
    }

    /// See [`Consumer::count_unwatched_nodes`].
    pub fn count_unwatched_nodes(&self) -> usize {
        self.consumer.count_unwatched_nodes()
    }

    /// Returns whether the consumer has streams or watches, and hears from no log node.
    pub fn is_isolated(&self) -> bool {
        self.consumer.is_isolated()
    }

    /// Sets the longest time for which chunks wait to be batched, 4 ms by default. They wait only
    /// if many timelines are active and the machine's processors are busy.
    pub fn set_batch_interval(&mut self, max_interval: Duration) {
        self.sessions.set_batch_interval(max_interval);
    }

    /// Returns the log nodes that ask for a checkpoint because of disk pressure.
    pub fn get_checkpoint_requesters(&self) -> &BTreeSet<NodeId> {
        &self.checkpoint_requesters
    }

    /// For page servers: see [`Consumer::get_checkpoint_requesters`].
    #[doc(hidden)]
    pub fn get_retention_limits(&self) -> &BTreeMap<NodeId, u64> {
        self.consumer.get_checkpoint_requesters()
    }

    /// Publishes this node's load, for operators.
    pub fn publish_load(&self, load: walbroker_core::progress::NodeLoad) {
        self.progress.publish_load(load);
    }

    /// Waits for chunks, events or activities. Cancel-safe.
    pub async fn next_batch(&mut self) -> ConsumerBatch {
        loop {
            if self.sessions.detect_backlog() {
                self.consumer.advance_clock(self.clock.now());
                self.consumer.record_backlog();
            }
            self.sessions.execute_commands(self.consumer.links_mut());
            let progress: Vec<_> = self.consumer.take_progress().collect();
            if !progress.is_empty() {
                self.progress.publish_batch(&progress);
            }
            let batch = ConsumerBatch {
                chunks: self.consumer.take_chunks(),
                events: self.consumer.take_events(),
                activities: self.take_activities(),
            };
            if !(batch.chunks.is_empty() && batch.events.is_empty() && batch.activities.is_empty())
            {
                return batch;
            }
            let deadline = self.clock.to_deadline(self.consumer.get_next_deadline());
            tokio::select! {
                biased;
                () = reset_timer(&mut self.timer, deadline) => {
                    let now = self.clock.now();
                    self.sessions.receive_events();
                    self.drain_link_events(now);
                    self.handle_tick(now);
                }
                () = self.sessions.wait_for_events() => self.drain_link_events(self.clock.now()),
            }
        }
    }

    /// Handles what has arrived, without waiting, while other threads apply the last batch. Its chunks
    /// are queued for the next one.
    #[doc(hidden)]
    pub fn receive_input(&mut self) {
        let now = self.clock.now();
        self.sessions.receive_events();
        self.drain_link_events(now);
        if now >= self.consumer.get_next_deadline() {
            self.handle_tick(now);
        }
    }

    fn take_activities(&mut self) -> Vec<Activity> {
        let mut activities = self.consumer.take_activities();
        for activity in &activities {
            if let Activity::Hibernated(timeline) = *activity {
                self.progress.unregister_timeline(timeline);
            }
        }
        let queries = self.queries.iter_mut().flat_map(std::mem::take);
        activities.extend(queries.map(Activity::Queried));
        activities
    }

    /// No credit is sent meanwhile, so the stream windows bound the resulting batch.
    fn drain_link_events(&mut self, now: Instant) {
        self.consumer.advance_clock(now);
        while let Some((node, event)) = self.sessions.try_next_event() {
            self.consumer.handle_link_event(node, event);
        }
    }

    /// Catalog changes and reports wait for a tick, because neither is worth a wake-up.
    fn handle_tick(&mut self, now: Instant) {
        let catalog = self.catalog.borrow().clone();
        if !Arc::ptr_eq(&catalog, &self.applied_catalog) {
            for spec in catalog
                .iter_timeline_changes(&self.applied_catalog)
                .filter_map(|(_, spec)| spec)
            {
                let is_assigned =
                    |spec: &TimelineSpec| spec.consumer == ConsumerSpec::External(self.node);
                if !is_assigned(&spec)
                    && self
                        .applied_catalog
                        .get_timeline(spec.id)
                        .is_some_and(|spec| is_assigned(&spec))
                {
                    self.consumer.fence_timeline(spec.id);
                }
                self.consumer.update_membership(spec.id, &spec.membership);
                self.progress.replay_reports(spec.id);
            }
            copy_log_nodes(&mut self.consumer, &catalog, &self.rack);
            self.applied_catalog = catalog;
        }
        if let Some(queries) = &mut self.queries {
            queries.extend(self.progress.take_queries());
        }
        if let Some(Updates { reports, .. }) = self.progress.try_next_updates() {
            self.consumer
                .prefetch_streams(reports.iter().map(|report| report.timeline));
            for report in &reports {
                self.consumer.handle_report(report);
            }
        }
        self.consumer.handle_tick(now);
        let requesters = self.consumer.get_checkpoint_requesters().keys();
        if !requesters.clone().eq(&self.checkpoint_requesters) {
            self.checkpoint_requesters = requesters.copied().collect();
        }
    }
}

fn copy_log_nodes(consumer: &mut Consumer, catalog: &Catalog, rack: &RackKey) {
    consumer.set_log_nodes(catalog);
    // A replica of version 0.5.0 cannot resend what it has skipped.
    if catalog.get_format_level() < FormatLevel::TAGGED {
        return;
    }
    let nodes = catalog.iter_nodes();
    let local_nodes =
        nodes.filter(|spec| spec.role == NodeRole::LogNode && RackKey::new(&spec.rack) == *rack);
    consumer.set_local_nodes(local_nodes.map(|spec| spec.id));
}
