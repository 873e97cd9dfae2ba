//! Tells the replicas of each database whether this process streams it, and asks whether any does.
//!
//! All databases share one session with each log node, and one batch per interval.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior};
use walbroker_catalog::Catalog;
use walbroker_client::Client;
use walbroker_client::internal::{SessionOptions, SessionPool};
use walbroker_core::links::{LinkEvent, Links};
use walbroker_core::protocol::{
    IngestionCondition, IngestionReport, IngestionStatus, ReplyBody, RequestBody, Response,
    SessionRole,
};
use walbroker_core::timeouts::{INGESTION_REPORT_INTERVAL, INGESTION_REPORT_LIFETIME};
use walbroker_core::{FormatLevel, NodeId, TimelineId};

/// The interval of the queries, which bounds how late a gateway notices that another one has died.
const QUERY_INTERVAL: Duration = Duration::from_millis(500);
const QUERIES_PER_REPORT: u128 = INGESTION_REPORT_INTERVAL.as_millis() / QUERY_INTERVAL.as_millis();

/// Sends the reports and queries of one process. Its task ends with the last clone.
#[derive(Clone)]
pub struct IngestionReporter {
    registrations: mpsc::UnboundedSender<(TimelineId, Weak<Mutex<Slot>>)>,
    streaming_count: Arc<AtomicUsize>,
}

#[derive(Default)]
struct Slot {
    condition: Option<IngestionCondition>,
    /// The expiry of [`IngestionCondition::Down`]: the next connection attempt can hang much longer.
    expiry_time: Option<Instant>,
    /// Whether `condition` has changed between streaming and failing since the last report.
    has_changed: bool,
    query: Option<Query>,
}

struct Query {
    answers: BTreeMap<NodeId, IngestionStatus>,
    reply: oneshot::Sender<IngestionStatus>,
}

/// The reports and queries about one timeline, which end when it is dropped.
pub(crate) struct IngestionHandle {
    slot: Arc<Mutex<Slot>>,
    _reporter: IngestionReporter,
}

impl IngestionReporter {
    /// Spawns the task. `gateway` is the id that the reports show.
    pub fn start(client: &Client, gateway: Option<NodeId>) -> Self {
        let (registrations, receiver) = mpsc::unbounded_channel();
        let pool = SessionPool::new(
            client.get_transport().clone(),
            client.get_catalog_client().subscribe(),
            SessionOptions::for_client(SessionRole::Client { tenant: None }),
        );
        let task = ReporterTask {
            client: client.clone(),
            gateway,
            pool,
            links: Links::default(),
            slots: BTreeMap::new(),
            streaming_count: Arc::default(),
        };
        let streaming_count = task.streaming_count.clone();
        tokio::spawn(task.run_requests(receiver));
        Self {
            registrations,
            streaming_count,
        }
    }

    /// Returns how many of the reporter's timelines this process streamed at the last interval.
    pub fn get_streaming_count(&self) -> usize {
        self.streaming_count.load(Relaxed)
    }

    /// Replaces any other handle of `timeline`, which the client's catalog must follow.
    pub(crate) fn add_timeline(&self, timeline: TimelineId) -> IngestionHandle {
        let slot = Arc::default();
        _ = self.registrations.send((timeline, Arc::downgrade(&slot)));
        let _reporter = self.clone();
        IngestionHandle { slot, _reporter }
    }

    /// Returns the status of each of `timelines`, which must differ, unless it takes over `timeout`.
    pub(crate) async fn query_statuses(
        &self,
        timelines: &[TimelineId],
        timeout: Duration,
    ) -> Vec<Option<IngestionStatus>> {
        let query_status = async |&timeline: &TimelineId| {
            let mut handle = self.add_timeline(timeline);
            let query = handle.query_status();
            tokio::time::timeout(timeout, query).await.ok()
        };
        futures::future::join_all(timelines.iter().map(query_status)).await
    }
}

fn is_streaming(condition: &Option<IngestionCondition>) -> bool {
    matches!(condition, Some(IngestionCondition::Streaming(_)))
}

impl IngestionHandle {
    /// Sets what the replicas are told from now on.
    pub(crate) fn set_condition(&self, condition: Option<IngestionCondition>) {
        let mut slot = self.slot.lock();
        slot.has_changed |= is_streaming(&slot.condition) != is_streaming(&condition);
        slot.expiry_time = matches!(condition, Some(IngestionCondition::Down(_)))
            .then(|| Instant::now() + INGESTION_REPORT_LIFETIME);
        slot.condition = condition;
    }

    /// Waits for the next interval, and then for the answers of a quorum. It has no timeout.
    pub(crate) async fn query_status(&mut self) -> IngestionStatus {
        let (reply, receiver) = oneshot::channel();
        let answers = BTreeMap::new();
        self.slot.lock().query = Some(Query { answers, reply });
        receiver.await.expect("only this method replaces the query")
    }
}

struct ReporterTask {
    client: Client,
    gateway: Option<NodeId>,
    pool: SessionPool,
    links: Links,
    slots: BTreeMap<TimelineId, Weak<Mutex<Slot>>>,
    streaming_count: Arc<AtomicUsize>,
}

impl ReporterTask {
    async fn run_requests(
        mut self,
        mut registrations: mpsc::UnboundedReceiver<(TimelineId, Weak<Mutex<Slot>>)>,
    ) {
        let (mut interval, mut tick_count) = (tokio::time::interval(QUERY_INTERVAL), 0);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                registration = registrations.recv() => match registration {
                    Some((timeline, slot)) => _ = self.slots.insert(timeline, slot),
                    None => return,
                },
                _ = interval.tick() => {
                    tick_count += 1;
                    self.slots.retain(|_, slot| slot.strong_count() > 0);
                    let slots = self.slots.values().filter_map(Weak::upgrade);
                    let count = slots.filter(|slot| is_streaming(&slot.lock().condition)).count();
                    self.streaming_count.store(count, Relaxed);
                    self.send_requests(tick_count % QUERIES_PER_REPORT == 0, None);
                }
                (node, event) = self.pool.next_event() => self.handle_link_event(node, event),
            }
            self.pool.execute_commands(&mut self.links);
        }
    }

    /// Sends to every replica, or only to those on `target`.
    fn send_requests(&mut self, is_report_due: bool, target: Option<NodeId>) {
        let catalog = self.client.get_catalog_client().get_catalog();
        if catalog.get_format_level() < FormatLevel::TAGGED {
            return;
        }
        for (&timeline, slot) in &self.slots {
            let (Some(slot), Some(spec)) = (slot.upgrade(), catalog.get_timeline(timeline)) else {
                continue;
            };
            let mut slot = slot.lock();
            if slot.expiry_time.is_some_and(|time| time <= Instant::now()) {
                (slot.condition, slot.expiry_time) = (None, None);
            }
            let has_changed = target.is_none() && std::mem::take(&mut slot.has_changed);
            let condition = slot
                .condition
                .as_ref()
                .filter(|_| is_report_due || has_changed);
            for node in spec.membership.iter_nodes() {
                self.links.connect_node(node);
                if target.is_some_and(|target| target != node) {
                    continue;
                }
                if let Some(condition) = condition.cloned() {
                    let gateway = self.gateway;
                    let report = Box::new(IngestionReport { gateway, condition });
                    let request = RequestBody::ReportIngestion(report);
                    self.links.send_request(node, timeline, request);
                }
                if slot.query.is_some() {
                    self.links
                        .send_request(node, timeline, RequestBody::GetIngestion);
                }
            }
        }
    }

    fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        match event {
            LinkEvent::Opened => {
                self.links.set_open(node, true);
                self.send_requests(true, Some(node));
            }
            LinkEvent::Closed => self.links.set_open(node, false),
            LinkEvent::Responses(responses) => {
                let catalog = self.client.get_catalog_client().get_catalog();
                for response in responses {
                    if let Response::Reply {
                        timeline,
                        body: ReplyBody::Ingestion(status),
                    } = response
                    {
                        self.record_answer(&catalog, timeline, node, *status);
                    }
                }
            }
        }
    }

    fn record_answer(
        &self,
        catalog: &Catalog,
        timeline: TimelineId,
        node: NodeId,
        status: IngestionStatus,
    ) -> Option<()> {
        let membership = catalog.get_timeline(timeline)?.membership;
        let slot = self.slots.get(&timeline)?.upgrade()?;
        let query = slot.lock().query.take_if(|query| {
            query.answers.insert(node, status);
            membership.has_quorum(|node| query.answers.contains_key(&node))
        })?;
        let commit_lsn = query
            .answers
            .values()
            .map(|answer| answer.commit_lsn)
            .max()?;
        let answers = query.answers.into_values();
        let status = answers.max_by_key(|answer| (answer.state, answer.report.is_some()))?;
        query
            .reply
            .send(IngestionStatus {
                commit_lsn,
                ..status
            })
            .ok()
    }
}
