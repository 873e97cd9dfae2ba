//! Drivers that connect the production state machines to the simulated world.

mod broker;
mod catalog;
mod faulty_client;
mod gateway;
mod log_node;
mod operator;
mod page_server;
mod progress;
mod reader;
mod replacement;
mod retention;
mod sessions;
mod subscriber;
mod tasks;
mod withheld_credit;
mod writer;

use std::any::Any;
use std::rc::Rc;
use std::time::Duration;

use walbroker_catalog::Catalog;
use walbroker_core::protocol::RequestBody;
use walbroker_core::{Instant, NodeId, TimelineId};
use walbroker_log_node_core::{Action, Completion};

pub(crate) use self::broker::BrokerProcess;
pub(crate) use self::faulty_client::FaultyClientProcess;
pub(crate) use self::gateway::GatewayProcess;
pub(crate) use self::log_node::LogNodeProcess;
pub(crate) use self::operator::OperatorProcess;
pub(crate) use self::page_server::PageServerProcess;
pub(crate) use self::subscriber::SubscriberProcess;
pub(crate) use self::writer::WriterProcess;
use crate::gateway_clients::ClientRequest;
use crate::network::{Packet, Socket};
use crate::store::{StoreReply, StoreRequest};
use crate::world::{ProcessId, World};

#[derive(Debug)]
pub(crate) enum Input {
    Tick,
    Packet(Socket, Packet),
    Catalog(CatalogSnapshot),
    StoreReply(StoreRequest, StoreReply),
    /// A log node's write batch is durable.
    Synced,
    /// A log node's task starts.
    Task(Action),
    Completion(Completion),
    Drain,
    /// Whether a log node's store is suspended from now on.
    StoreSuspension(bool),
    Open(TimelineId),
    Seal(TimelineId),
    /// The operator starts to create a branch.
    Branch(crate::BranchPlan),
    /// A gateway receives a request.
    Client(ClientRequest),
    /// A writer appends this many random bytes.
    Append(TimelineId, u64),
    /// A faulty client sends this to every replica, and nothing random from then on.
    Request(TimelineId, Option<NodeId>, RequestBody),
    /// The faulty writer starts to append in the terms of other writers.
    Impersonate,
}

pub(crate) struct CatalogSnapshot(Rc<Catalog>);

impl std::fmt::Debug for CatalogSnapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.get_version().fmt(formatter)
    }
}

/// What a process sees while it handles one input.
pub(crate) struct Environment<'a> {
    pub(crate) world: &'a mut World,
    pub(crate) id: ProcessId,
    /// The process's own clock.
    pub(crate) now: Instant,
}

impl Environment<'_> {
    /// Passes `input` to this process after one latency.
    fn defer_input(&mut self, input: Input) {
        let latency = self.world.draw_latency();
        self.world.schedule_input(latency, self.id, input);
    }
}

pub(crate) trait Process: Any {
    fn get_tick_interval(&self) -> Duration;

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input);
}
