//! The task that connects a [`Reader`] to sessions, the catalog and a timer.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot};
use tonic::Code;
use walbroker_client_core::reader::{
    Operation, OperationId, Outcome, ReadError, Reader, ReplicaFailure,
};
use walbroker_core::links::LinkEvent;
use walbroker_core::progress::NodeLoad;
use walbroker_core::protocol::Response;
use walbroker_core::{Instant, NodeId, TimelineId};
use walbroker_remote_store::CatalogClient;

use crate::clock::reset_timer;
use crate::{Clock, LinkError, ReplicaError, SessionPool};

/// How often requests that wait for a session check whether connecting has failed.
const CONNECT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// How often operations whose caller has left are cancelled.
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(100);

pub(super) type NodeLoads = Arc<Mutex<FxHashMap<NodeId, NodeLoad>>>;

pub(super) type OperationResult = Result<Outcome, ReadError<ReplicaError>>;

pub(super) struct Command {
    pub(super) timeline: TimelineId,
    pub(super) operation: Operation,
    pub(super) sender: oneshot::Sender<OperationResult>,
}

pub(super) struct ReaderTask {
    reader: Reader,
    pool: SessionPool,
    catalog: CatalogClient,
    loads: NodeLoads,
    timeout: Duration,
    senders: FxHashMap<OperationId, oneshot::Sender<OperationResult>>,
    cancellation_time: Instant,
    /// Why each node's last session closed. The pool forgets that when the next one opens.
    close_errors: FxHashMap<NodeId, LinkError>,
}

impl ReaderTask {
    pub(super) fn new(
        pool: SessionPool,
        catalog: CatalogClient,
        loads: NodeLoads,
        timeout: Duration,
    ) -> Self {
        Self {
            reader: Reader::new(timeout),
            pool,
            catalog,
            loads,
            timeout,
            senders: FxHashMap::default(),
            cancellation_time: Instant::ZERO,
            close_errors: FxHashMap::default(),
        }
    }

    pub(super) async fn run_commands(mut self, mut receiver: mpsc::UnboundedReceiver<Command>) {
        let (clock, mut timer, mut commands) = (Clock::start(), None, Vec::new());
        loop {
            let deadline = self.advance_operations(clock.now());
            let timeout = async {
                reset_timer(&mut timer, clock.to_deadline(deadline?)).await;
                Some(())
            };
            tokio::select! {
                command_count = receiver.recv_many(&mut commands, usize::MAX) => {
                    if command_count == 0 {
                        return;
                    }
                }
                (node, event) = self.pool.next_event() => self.handle_link_event(node, event),
                Some(()) = timeout => {}
            }
            let now = clock.now();
            for Command {
                timeline,
                operation,
                sender,
            } in commands.drain(..)
            {
                let id = self.reader.start_operation(now, timeline, operation);
                self.senders.insert(id, sender);
            }
        }
    }

    fn handle_link_event(&mut self, node: NodeId, event: LinkEvent) {
        if let LinkEvent::Responses(responses) = &event {
            for response in responses {
                if let Response::Heartbeat(heartbeat) = response {
                    self.loads.lock().insert(node, heartbeat.load);
                }
            }
        }
        if event == LinkEvent::Closed
            && let Some(error) = self.pool.get_last_error(node)
        {
            self.close_errors.insert(node, error);
        }
        self.reader.handle_link_event(node, event);
    }

    /// Returns when it must be called again.
    fn advance_operations(&mut self, now: Instant) -> Option<Instant> {
        if now >= self.cancellation_time {
            self.cancellation_time = now + CANCELLATION_INTERVAL;
            for (id, _) in self.senders.extract_if(|_, sender| sender.is_closed()) {
                self.reader.cancel_operation(id);
            }
        }
        let catalog = self.catalog.get_catalog();
        self.reader.advance_operations(now, &catalog);
        while self.report_connect_failures() {
            self.reader.advance_operations(now, &catalog);
        }
        self.pool.execute_commands(self.reader.links_mut());
        if self.reader.take_catalog_request() {
            self.catalog.request_refresh();
        }
        while let Some((id, result)) = self.reader.poll_result() {
            let result = result.map_err(|error| {
                error.map_failures(|node, failure| self.describe_failure(node, failure))
            });
            if let Some(sender) = self.senders.remove(&id) {
                _ = sender.send(result);
            }
        }
        let is_connecting = self.reader.iter_awaited_nodes().next().is_some();
        let poll_time = is_connecting.then_some(now + CONNECT_POLL_INTERVAL);
        self.reader
            .get_deadline()
            .into_iter()
            .chain(poll_time)
            .min()
    }

    /// Returns whether there was any.
    fn report_connect_failures(&mut self) -> bool {
        let find_failure = |node| match self.pool.get_last_error(node)? {
            LinkError::Connecting => None,
            LinkError::Ended {
                code: Code::PermissionDenied,
                ..
            } => Some((node, ReplicaFailure::SessionDenied)),
            _ => Some((node, ReplicaFailure::Disconnected)),
        };
        let failures: Vec<_> = self
            .reader
            .iter_awaited_nodes()
            .filter_map(find_failure)
            .collect();
        for (node, failure) in &failures {
            self.reader.handle_connect_failure(*node, failure);
        }
        !failures.is_empty()
    }

    fn describe_failure(&self, node: NodeId, failure: ReplicaFailure) -> ReplicaError {
        match failure {
            ReplicaFailure::Disconnected
            | ReplicaFailure::SessionDenied
            | ReplicaFailure::Silent => {
                let error = self.pool.get_last_error(node);
                let error = error.filter(|error| *error != LinkError::Connecting);
                let close_error = (self.close_errors.get(&node))
                    .filter(|_| failure == ReplicaFailure::Disconnected);
                let error = error.or_else(|| close_error.cloned());
                error.unwrap_or(LinkError::Timeout(self.timeout)).into()
            }
            ReplicaFailure::Refused(refusal) => refusal.into(),
            ReplicaFailure::Alarm(alarm) => alarm.into(),
            ReplicaFailure::Uncommitted { commit_lsn } => ReplicaError::Uncommitted { commit_lsn },
        }
    }
}
