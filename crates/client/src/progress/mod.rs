//! Publishing progress to brokers, and subscribing to it.
//!
//! This module needs no catalog, object store or walbroker log node. A host with its own log nodes
//! chooses a cluster id and node ids, and uses [`ProgressClient`] directly.

mod connection;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use walbroker_broker_core::ClientState;
pub use walbroker_broker_core::{Participant, Reporter, Updates};
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::progress::{NodeLoad, Progress};
use walbroker_core::{Instant, Lsn, TenantId, TimelineId};
use walbroker_proto::{Identity, Transport, TransportError};

use self::connection::Connection;
use crate::Clock;

/// The state of the connection to one broker.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BrokerStatus {
    pub address: String,
    pub is_connected: bool,
    /// The number of sessions that the broker has accepted from this client.
    pub session_count: u64,
    /// The latest failure or quota refusal since the last session was accepted.
    pub last_error: Option<String>,
}

struct State {
    client: ClientState,
    statuses: Vec<BrokerStatus>,
    /// Until when each connection's task sleeps.
    deadlines: Vec<Instant>,
}

struct Shared {
    state: Mutex<State>,
    clock: Clock,
    connection_wakeups: Vec<Notify>,
    updates_wakeup: Notify,
}

/// Publishes one node's progress, and receives the other nodes' progress on its timelines.
///
/// No method blocks or fails. The client keeps the latest values, detects a failed or silent broker,
/// reconnects and republishes by itself. With several brokers it uses all of them at once and merges
/// their reports by report order. Dropping it closes the sessions, which withdraws its reports.
///
/// # Examples
///
/// A log node publishes its positions and follows those of its peers:
///
/// ```no_run
/// use walbroker_client::progress::{Participant, ProgressClient, Reporter};
/// use walbroker_core::progress::{Incarnation, NodeRole, Progress};
/// use walbroker_core::{ClusterId, Generation, Lsn, NodeId, TimelineId};
/// use walbroker_proto::Transport;
///
/// # async fn run_node() -> Result<(), Box<dyn std::error::Error>> {
/// let participant = Participant {
///     cluster: ClusterId::from(1),
///     reporter: Some(Reporter {
///         node: NodeId(7),
///         role: NodeRole::LogNode,
///         rack: "rack-1".to_owned(),
///         incarnation: Incarnation { generation: Generation(1), boot_count: 12 },
///     }),
/// };
/// let brokers = ["127.0.0.1:7400".to_owned()];
/// let client = ProgressClient::start(&Transport::default(), &brokers, participant)?;
///
/// let timeline = TimelineId::from(42);
/// client.register_timeline(timeline, None);
/// client.publish_progress(timeline, Progress { flush_lsn: Lsn(8192), ..Progress::default() });
/// loop {
///     for report in client.next_updates().await.reports {
///         println!("node {} has flushed {}", report.node, report.progress.flush_lsn);
///     }
/// }
/// # }
/// ```
///
/// An observer waits until a position is in a checkpoint:
///
/// ```no_run
/// # use walbroker_client::progress::{Participant, ProgressClient};
/// # use walbroker_core::{ClusterId, Lsn, TimelineId};
/// # use walbroker_proto::Transport;
/// # async fn wait_for_checkpoint(brokers: &[String]) -> Result<(), Box<dyn std::error::Error>> {
/// let participant = Participant { cluster: ClusterId::from(1), reporter: None };
/// let client = ProgressClient::start(&Transport::default(), brokers, participant)?;
/// client.subscribe_timeline(TimelineId::from(42));
/// loop {
///     let reports = client.next_updates().await.reports;
///     if reports.iter().any(|report| report.progress.page_durable_lsn >= Lsn(8192)) {
///         return Ok(());
///     }
/// }
/// # }
/// ```
pub struct ProgressClient {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

impl ProgressClient {
    /// Starts one task per `host:port` in `broker_addresses` on the current Tokio runtime. Fails
    /// only for a malformed address: no broker needs to be reachable.
    ///
    /// A node must have one client at a time, because a broker keeps one session per node.
    pub fn start(
        transport: &Transport,
        broker_addresses: &[String],
        participant: Participant,
    ) -> Result<Self, TransportError> {
        let mut statuses = Vec::new();
        for address in broker_addresses {
            transport.create_lazy_channel(address, Identity::Broker)?;
            statuses.push(BrokerStatus {
                address: address.clone(),
                ..BrokerStatus::default()
            });
        }
        // The wall clock orders the runs of a reporter that cannot increase its incarnation.
        let initial_sequence = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let shared = Arc::new(Shared {
            connection_wakeups: statuses.iter().map(|_| Notify::new()).collect(),
            updates_wakeup: Notify::new(),
            clock: Clock::start(),
            state: Mutex::new(State {
                client: ClientState::new(statuses.len(), initial_sequence.as_micros() as u64),
                deadlines: vec![Instant::ZERO; statuses.len()],
                statuses,
            }),
        });
        let connections =
            (broker_addresses.iter().enumerate()).map(|(broker, address)| Connection {
                shared: shared.clone(),
                broker,
                address: address.clone(),
                transport: transport.clone(),
                participant: participant.clone(),
            });
        let _tasks = connections.map(Connection::maintain_session).collect();
        Ok(Self { shared, _tasks })
    }

    /// For log nodes: see [`ClientState::accept_any_consumer_incarnation`].
    #[doc(hidden)]
    pub fn with_any_consumer_incarnation(self) -> Self {
        (self.shared.state.lock().client).accept_any_consumer_incarnation();
        self
    }

    /// Subscribes to `timeline` and allows publishing on it. Writers of `tenant` may read the
    /// published reports. The client must have a [`Reporter`].
    pub fn register_timeline(&self, timeline: TimelineId, tenant: Option<TenantId>) {
        self.update_state(|client| client.register_timeline(timeline, tenant));
    }

    /// For log nodes: see [`ClientState::register_replica`].
    #[doc(hidden)]
    pub fn register_replica(
        &self,
        timeline: TimelineId,
        tenant: TenantId,
        consumer: ConsumerSpec,
        fork_lsn: Lsn,
    ) {
        self.update_state(|client| client.register_replica(timeline, tenant, consumer, fork_lsn));
    }

    /// Subscribes to `timeline`. Its current reports arrive first, and then their changes.
    pub fn subscribe_timeline(&self, timeline: TimelineId) {
        self.update_state(|client| client.subscribe_timeline(timeline));
    }

    /// Withdraws the node's report and ends the subscription. No further report of `timeline` is
    /// returned.
    pub fn unregister_timeline(&self, timeline: TimelineId) {
        self.update_state(|client| client.unregister_timeline(timeline));
    }

    /// Replaces the node's report. Does nothing if `progress` is unchanged, or if `timeline` was
    /// not passed to [`Self::register_timeline`].
    pub fn publish_progress(&self, timeline: TimelineId, progress: Progress) {
        self.update_state(|client| client.publish_progress(timeline, progress));
    }

    /// Like [`Self::publish_progress`] for each element of `batch`, at a lower cost per element.
    pub fn publish_batch(&self, batch: &[(TimelineId, Progress)]) {
        self.update_state(|client| client.publish_batch(batch));
    }

    /// Replaces the node's load. The client must have a [`Reporter`].
    pub fn publish_load(&self, load: NodeLoad) {
        self.update_state(|client| client.publish_load(load));
    }

    /// Returns the current reports of `timeline` once more from [`Self::next_updates`]. A caller
    /// that ignored a node's report uses it when that node becomes a member.
    pub fn replay_reports(&self, timeline: TimelineId) {
        self.update_state(|client| client.replay_reports(timeline));
        self.shared.updates_wakeup.notify_one();
    }

    /// Waits for reports or loads of other nodes. It is cancel-safe.
    pub async fn next_updates(&self) -> Updates {
        loop {
            if let Some(updates) = self.try_next_updates() {
                return updates;
            }
            self.shared.updates_wakeup.notified().await;
        }
    }

    /// Returns the reports and loads that have arrived, without waiting.
    pub fn try_next_updates(&self) -> Option<Updates> {
        self.shared.state.lock().client.poll_updates()
    }

    /// For the fleet's nodes: see [`ClientState::take_queries`].
    #[doc(hidden)]
    pub fn take_queries(&self) -> Vec<TimelineId> {
        self.shared.state.lock().client.take_queries()
    }

    /// For the fleet's nodes: see [`ClientState::answer_query`].
    #[doc(hidden)]
    pub fn answer_query(&self, spec: &TimelineSpec, progress: Progress) {
        let now = self.shared.clock.now();
        self.update_state(|client| client.answer_query(now, spec, progress));
    }

    /// Returns the state of each connection, in the order of the broker addresses.
    pub fn get_broker_statuses(&self) -> Vec<BrokerStatus> {
        self.shared.state.lock().statuses.clone()
    }

    /// Applies `update`, and wakes each connection whose deadline it moved earlier.
    fn update_state(&self, update: impl FnOnce(&mut ClientState)) {
        let state = &mut *self.shared.state.lock();
        update(&mut state.client);
        for (broker, sleep_deadline) in state.deadlines.iter_mut().enumerate() {
            if let Some(deadline) = state.client.get_deadline(broker)
                && deadline < *sleep_deadline
            {
                *sleep_deadline = deadline;
                self.shared.connection_wakeups[broker].notify_one();
            }
        }
    }
}
