//! The progress broker and its client, as state machines.
//!
//! A [`ClientState`] keeps one session with each broker's [`Router`]. A session is an ordered,
//! reliable stream of [`ClientMessage`]s in one direction and [`BrokerMessage`]s in the other. It
//! may end at any point, but it must not lose, repeat or reorder a message, because most rows are
//! deltas against the previous row.

// The row format and the flow control have a half for each end of a session.
#![cfg_attr(not(feature = "router"), allow(dead_code))]

mod blocks;
mod client;
mod flow;
mod messages;
#[cfg(feature = "router")]
mod router;
mod rows;
#[cfg(test)]
mod tests;

pub use client::{ClientState, Updates};
pub use messages::{BrokerMessage, ClientMessage, Participant, ProtocolError, Registration};
#[cfg(feature = "router")]
pub use router::{
    CommitHistory, CommitSnapshot, LagScan, Metric, Metrics, Publication, RankedTenant,
    RankedTimeline, Rankings, Router, RouterSettings, RouterStatistics, SessionError, SessionId,
    is_released,
};
pub use rows::{MAX_HANDLE_COUNT, MAX_PUBLISHER_COUNT, Rows};
pub use walbroker_core::progress::{LagMetric, NodeView, ReportView, Reporter, TimelineView};
