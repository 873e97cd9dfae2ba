//! The messages of a broker session.

use walbroker_core::progress::{NodeLoad, Reporter};
use walbroker_core::{ClusterId, Lsn, NodeId, TenantId, TimelineId};

use super::Rows;

/// The flow control cost of a message without content. It makes heartbeats acknowledgeable.
const MESSAGE_COST: usize = 16;
/// The flow control cost of a registration, a removal or a load.
const ITEM_COST: usize = 32;

/// Who opens a session.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participant {
    /// Sessions of different clusters never receive each other's reports.
    pub cluster: ClusterId,
    /// `None` for an observer, which only subscribes.
    pub reporter: Option<Reporter>,
}

/// Binds a handle to a timeline and subscribes to it. It replaces the session's earlier
/// registrations of that handle and of that timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Registration {
    /// Chosen by the client. Quotas count every handle below the session's highest one.
    pub handle: u32,
    pub timeline: TimelineId,
    /// Whether the session also publishes on the timeline.
    pub is_publisher: bool,
    /// The tenant whose writers may read the published reports.
    pub tenant: Option<TenantId>,
    /// Set by a replica whose timeline has no consumer.
    pub has_no_consumer: bool,
    /// Where the own bytes of a replica's timeline begin.
    pub fork_lsn: Lsn,
}

/// A batch from a client. The broker applies the fields in their declared order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ClientMessage {
    /// The total cost of the broker's messages that the client has applied.
    pub acknowledged_cost: u64,
    pub removed_handles: Vec<u32>,
    pub registrations: Vec<Registration>,
    pub rows: Rows,
    pub load: Option<NodeLoad>,
    /// Whether the client has changes that did not fit the batch.
    pub has_backlog: bool,
}

impl ClientMessage {
    /// Returns the size by which flow control counts the message.
    pub fn get_cost(&self) -> usize {
        let item_count = self.removed_handles.len() + self.registrations.len();
        MESSAGE_COST + self.rows.get_byte_count() + item_count * ITEM_COST
    }
}

/// A batch from a broker.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct BrokerMessage {
    /// The total cost of the client's messages that the broker has applied.
    pub acknowledged_cost: u64,
    pub rows: Rows,
    pub loads: Vec<(NodeId, NodeLoad)>,
    /// Names the quota that refused a registration. The session's other timelines still work.
    pub refusal: Option<String>,
    /// Timelines that have a new subscriber. A node publishes on those that it holds idle.
    pub queries: Vec<TimelineId>,
}

impl BrokerMessage {
    pub(super) fn get_cost(&self) -> usize {
        MESSAGE_COST + self.rows.get_byte_count() + self.loads.len() * ITEM_COST
    }
}

/// A message violates the protocol. The receiver ends the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("malformed rows: the values column does not match the keys column")]
    MalformedRows,
    #[error("delta row for handle {0} precedes its first full row")]
    MissingBase(u32),
    #[error("handle {0} was not registered with is_publisher")]
    NotPublisher(u32),
    #[error("a session without a reporter cannot publish")]
    MissingReporter,
    #[error("acknowledged_cost {0} decreased or exceeds the cost that was sent")]
    InvalidAcknowledgement(u64),
}
