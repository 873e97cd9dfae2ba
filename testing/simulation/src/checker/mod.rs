//! Checks of the promises. Each panics with a message that starts with the broken promise.

mod branches;
mod convergence;
mod expiry;
mod hibernation;
mod pages;
mod partials;
mod promises;
mod reports;
mod retention;
mod seals;
mod streaming;
mod uploads;
mod usage;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use walbroker_core::progress::Progress;
use walbroker_core::protocol::Alarm;
use walbroker_core::{LeaseEpoch, Lsn, NodeId, Term, TimelineId, WriterId};

pub(crate) use self::expiry::SegmentTimes;
pub(crate) use self::promises::UnconfirmedReads;
pub(crate) use self::reports::ReportOrder;
pub(crate) use self::retention::ACKNOWLEDGEMENT;
pub(crate) use self::streaming::{AppliedLog, StreamEpochs};
use crate::gateway_clients::{ClientId, GatewayClient, OpeningRecord};

/// What the checkers remember of a run.
#[derive(Default)]
pub(crate) struct History {
    /// Indexed by LSN: each byte that anyone has treated as committed. `None` for a byte whose
    /// commit is known but whose value has not been observed.
    committed_logs: FxHashMap<TimelineId, Vec<Option<u8>>>,
    pub(crate) forks: BTreeMap<TimelineId, branches::ForkRecord>,
    pub(crate) seal_attempts: BTreeSet<TimelineId>,
    sealed_lsns: FxHashMap<TimelineId, Lsn>,
    /// The winner of each term, and the end of the log that it adopted.
    elections: FxHashMap<(TimelineId, Term), (WriterId, Lsn)>,
    /// The highest term at which a writer has become open.
    pub(crate) opened_terms: FxHashMap<TimelineId, Term>,
    pub(crate) openings: FxHashMap<TimelineId, Vec<OpeningRecord>>,
    /// The openings that were requested, whatever their result.
    pub(crate) opening_counts: FxHashMap<TimelineId, usize>,
    pub(crate) gateway_clients: FxHashMap<ClientId, GatewayClient>,
    lease_holders: FxHashMap<TimelineId, BTreeMap<LeaseEpoch, NodeId>>,
    /// The epoch and candidate of each lease request, by `request_id`.
    lease_requests: FxHashMap<u64, (LeaseEpoch, NodeId)>,
    /// The last lease that each replica has granted since it was created.
    pub(crate) last_grants: FxHashMap<(TimelineId, NodeId), (LeaseEpoch, NodeId)>,
    publications: FxHashMap<(TimelineId, NodeId), Vec<(walbroker_core::Generation, Progress)>>,
    /// The replicas that have lost their disk and have not been verified since.
    pub(crate) lost_replicas: BTreeSet<(TimelineId, NodeId)>,
    /// The replicas that have started on a damaged disk and have not been verified since. Unlike
    /// `lost_replicas`, it includes those of a timeline that was created after the loss.
    pub(crate) damaged_replicas: BTreeSet<(TimelineId, NodeId)>,
    /// The timelines without a commit that have stopped because every member is in `damaged_replicas`.
    pub(crate) stopped_empty_timelines: BTreeSet<TimelineId>,
    pub(crate) expected_alarm: Option<Alarm>,
    /// The timelines of a faulty consumer, whose stream epochs expire.
    pub(crate) faulty_consumer_timelines: BTreeSet<TimelineId>,
    /// The timelines for which a scenario has stored a wrong segment.
    pub(crate) corrupted_timelines: BTreeSet<TimelineId>,
    /// The timelines of which the store has lost an uploaded segment.
    pub(crate) incomplete_timelines: BTreeSet<TimelineId>,
    pub(crate) timelines_with_lost_partials: BTreeSet<TimelineId>,
    /// Where an operator has resumed each timeline from the store.
    pub(crate) resumed_lsns: FxHashMap<TimelineId, Lsn>,
}

impl History {
    pub(crate) fn forget_leases(&mut self) {
        self.lease_holders.clear();
        self.last_grants.clear();
    }
}
