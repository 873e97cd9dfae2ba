//! The driver of [`Reader`], which reads the end of each timeline again and again, and checks every
//! result. It also creates branches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use walbroker_catalog::Catalog;
use walbroker_client_core::reader::{
    Operation, OperationId, Outcome, ReadError, Reader, ReplicaFailure,
};
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, TimelineId};

use super::sessions::SessionPool;
use super::{Environment, Input};
use crate::{BranchPlan, SEGMENT_BYTES};

const TIMEOUT: Duration = Duration::from_secs(3);

/// A reader learns of a move only this often, unless a reply makes it ask.
const TICKS_PER_CATALOG_POLL: u32 = 25;

/// A search wakes its timeline, so beside hibernation an unchanged one gets few.
const TICKS_PER_IDLE_SEARCH: u32 = 50;

/// What an operation must return.
enum Expectation {
    /// At least this LSN, which was committed before the search began.
    CommitLsn(Lsn),
    Data(Range<Lsn>),
    Stored(BranchPlan),
}

pub(super) struct ReaderDriver {
    pub(super) sessions: SessionPool,
    /// The end of each timeline's last complete read.
    pub(super) read_lsns: BTreeMap<TimelineId, Lsn>,
    pub(super) is_searching: bool,
    reader: Reader,
    catalog: Rc<Catalog>,
    search_count: usize,
    operations: BTreeMap<OperationId, (TimelineId, Expectation)>,
    /// The branches whose inherited log is stored, and when each is committed.
    due_branches: Vec<(Duration, BranchPlan)>,
}

impl ReaderDriver {
    pub(super) fn new() -> Self {
        Self {
            sessions: SessionPool::for_client(),
            read_lsns: BTreeMap::new(),
            is_searching: true,
            reader: Reader::new(TIMEOUT),
            catalog: Rc::default(),
            search_count: 0,
            operations: BTreeMap::new(),
            due_branches: Vec::new(),
        }
    }

    pub(super) fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let handle_event = |node, event| self.reader.handle_link_event(node, event);
        if let Input::Packet(socket, packet) = input {
            self.sessions
                .handle_packet(environment, socket, packet, handle_event);
        } else if let Input::Branch(plan) = input {
            self.start_branch(environment, plan);
        } else {
            self.sessions.handle_tick(environment, handle_event);
            if self.is_searching {
                self.start_search(environment);
            }
        }
        self.reader
            .advance_operations(environment.now, &self.catalog);
        while let Some((id, result)) = self.reader.poll_result() {
            self.check_result(environment, id, result);
            self.reader
                .advance_operations(environment.now, &self.catalog);
        }
        let now = environment.world.now;
        for (_, plan) in self.due_branches.extract_if(.., |entry| entry.0 <= now) {
            environment.world.commit_branch(plan);
        }
        self.sessions
            .execute_commands(environment, self.reader.links_mut());
    }

    fn start_branch(&mut self, environment: &mut Environment<'_>, plan: BranchPlan) {
        let world = &mut *environment.world;
        self.catalog = world.catalog.clone();
        match self.catalog.get_timeline(plan.parent) {
            Some(parent) if plan.fork_lsn > parent.start_lsn => {
                let operation = Operation::Archive(plan.fork_lsn);
                let id = (self.reader).start_operation(environment.now, parent.id, operation);
                self.operations
                    .insert(id, (parent.id, Expectation::Stored(plan)));
            }
            _ => self
                .due_branches
                .push((world.now + plan.commit_delay, plan)),
        }
    }

    /// Searches overlap, so that one starts in every state of the fleet.
    fn start_search(&mut self, environment: &mut Environment<'_>) {
        let world = &mut *environment.world;
        self.search_count += 1;
        let index = self.search_count % world.catalog.get_timeline_count().max(1);
        let Some(spec) = world.catalog.iter_timelines().nth(index) else {
            return;
        };
        if self.reader.take_catalog_request()
            || self.catalog.get_timeline(spec.id).is_none()
            || world.rng.random_ratio(1, TICKS_PER_CATALOG_POLL)
        {
            self.catalog = world.catalog.clone();
        }
        let min_lsn = world.get_committed_lsn(spec.id);
        if world.settings.has_hibernation()
            && self.read_lsns.get(&spec.id) == Some(&min_lsn)
            && !world.rng.random_ratio(1, TICKS_PER_IDLE_SEARCH)
        {
            return;
        }
        let id = self
            .reader
            .start_operation(environment.now, spec.id, Operation::FindCommit);
        self.operations
            .insert(id, (spec.id, Expectation::CommitLsn(min_lsn)));
    }

    fn check_result(
        &mut self,
        environment: &mut Environment<'_>,
        id: OperationId,
        result: Result<Outcome, ReadError>,
    ) {
        let world = &mut *environment.world;
        let (timeline, expectation) = self.operations.remove(&id).expect("one result each");
        match (expectation, result) {
            (Expectation::CommitLsn(min_lsn), Ok(Outcome::CommitLsn(end_lsn))) => {
                assert!(
                    end_lsn >= min_lsn,
                    "P1: a reader finds the end of {timeline} at {end_lsn}, below the commit at {min_lsn}"
                );
                world.check_committed("a reader's search", timeline, end_lsn, &[]);
                let spec = self
                    .catalog
                    .get_timeline(timeline)
                    .expect("the search used it");
                let byte_count = world.rng.random_range(1..4 * SEGMENT_BYTES);
                // All of a branch's log can have expired, so some reads must start where it does now.
                let first_lsn = match world.is_branch(timeline) && world.rng.random() {
                    true => self.catalog.get_archive_start_lsn(&spec).min(end_lsn),
                    false => world.get_first_lsn(&spec),
                };
                let range = Lsn(end_lsn.0.saturating_sub(byte_count)).max(first_lsn)..end_lsn;
                let operation = Operation::ReadRange(range.clone());
                let id = self
                    .reader
                    .start_operation(environment.now, timeline, operation);
                self.operations
                    .insert(id, (timeline, Expectation::Data(range)));
            }
            (Expectation::Data(range), Ok(Outcome::Data(data))) => {
                assert_eq!(
                    data.len() as u64,
                    range.end - range.start,
                    "P1: a read of {timeline} at {range:?} has the wrong length"
                );
                world.check_committed("a reader", timeline, range.start, &data);
                self.read_lsns.insert(timeline, range.end);
                world.coverage.count_path("reader.Data");
            }
            (
                Expectation::Data(range),
                Err(ReadError::Replica(
                    _,
                    ReplicaFailure::Refused(Refusal::BeforeStart { start_lsn }),
                )),
            ) => {
                world.check_expired_read(timeline, range.start, start_lsn);
            }
            (Expectation::Stored(plan), Ok(Outcome::Stored)) => {
                self.due_branches
                    .push((world.now + plan.commit_delay, plan));
            }
            (_, Err(ReadError::Timeout(_))) => world.coverage.count_path("reader.Timeout"),
            (_, Err(ReadError::Catalog(_))) if self.catalog.get_timeline(timeline).is_none() => {
                world.coverage.count_path("reader.Deleted")
            }
            (_, result) => panic!("reader: unexpected {result:?} on {timeline}"),
        }
    }
}
