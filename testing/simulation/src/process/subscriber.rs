//! The driver of [`Subscriber`]: cursors that start anywhere, stall at random, and check every step.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use walbroker_catalog::{Catalog, TimelineSpec};
use walbroker_client_core::reader::{
    Operation, OperationId, Outcome, ReadError, Reader, ReplicaFailure,
};
use walbroker_client_core::subscriber::{Cursor, Feed, Step, Subscriber, SubscriberSettings};
use walbroker_core::links::SessionOptions;
use walbroker_core::protocol::Refusal;
use walbroker_core::protocol::SessionRole;
use walbroker_core::{Instant, Lsn, TimelineId};

use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::world::World;
use crate::{SEGMENT_BYTES, SUBSCRIBER, Simulation};

const TICK_INTERVAL: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(3);

/// The subscriber learns of a move or a deletion about this often, unless a reply makes it ask.
const TICKS_PER_CATALOG_POLL: u32 = 100;
const TICKS_PER_STALL: u32 = 200;
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);

/// The first cursor of each timeline starts at its first byte, and never stalls.
const CURSOR_COUNT: usize = 3;

struct Subscription {
    cursor: Cursor,
    /// The end of the delivered bytes, as the checker counts them.
    delivered_lsn: Lsn,
    operation: Option<OperationId>,
    resume_time: Instant,
    has_ended: bool,
}

struct FollowedTimeline {
    feed: Feed,
    subscriptions: [Subscription; CURSOR_COUNT],
}

pub(crate) struct SubscriberProcess {
    subscriber: Subscriber,
    stream_sessions: SessionPool,
    reader: Reader,
    read_sessions: SessionPool,
    catalog: Rc<Catalog>,
    timelines: BTreeMap<TimelineId, FollowedTimeline>,
}

impl SubscriberProcess {
    pub(crate) fn new(environment: &mut Environment<'_>) -> Self {
        let settings = SubscriberSettings {
            consumer: environment.world.settings.consumer,
            buffer_bytes: 2 * SEGMENT_BYTES,
            ..SubscriberSettings::new(TIMEOUT)
        };
        Self {
            subscriber: Subscriber::new(settings).expect("the settings are valid"),
            stream_sessions: SessionPool::new(SessionOptions {
                role: SessionRole::Client { tenant: None },
                ..settings.consumer.to_session_options(environment.id.node)
            }),
            reader: Reader::new(TIMEOUT),
            read_sessions: SessionPool::for_client(),
            catalog: Rc::default(),
            timelines: BTreeMap::new(),
        }
    }

    /// Returns whether some cursor lacks a committed byte, the seal or the deletion of its timeline.
    pub(crate) fn is_behind(&self, world: &World) -> bool {
        let timelines = world.catalog.iter_timelines().map(|spec| spec.id);
        !timelines.eq(self.timelines.keys().copied())
            || self.timelines.iter().any(|(&timeline, followed)| {
                followed.subscriptions.iter().any(|subscription| {
                    subscription.delivered_lsn < world.get_committed_lsn(timeline)
                        || (world.is_sealed(timeline) && !subscription.has_ended)
                })
            })
    }

    fn poll_catalog(&mut self, world: &mut World) {
        let is_requested =
            self.subscriber.take_catalog_request() | self.reader.take_catalog_request();
        if !is_requested && !world.rng.random_ratio(1, TICKS_PER_CATALOG_POLL) {
            return;
        }
        let previous = std::mem::replace(&mut self.catalog, world.catalog.clone());
        self.subscriber.handle_catalog(&self.catalog, &previous);
        for spec in self.catalog.iter_timelines() {
            self.timelines.entry(spec.id).or_insert_with(|| {
                self.subscriber.add_timeline(&spec);
                FollowedTimeline {
                    feed: Feed::new(spec.start_lsn),
                    subscriptions: std::array::from_fn(|index| {
                        Subscription::new(draw_start_lsn(world, &spec, index))
                    }),
                }
            });
        }
    }

    fn stall_cursor(&mut self, environment: &mut Environment<'_>) {
        let world = &mut *environment.world;
        let timelines = self.timelines.values_mut();
        let subscriptions = timelines.flat_map(|followed| &mut followed.subscriptions[1..]);
        if world.rng.random_ratio(1, TICKS_PER_STALL)
            && let Some(subscription) = subscriptions.choose(&mut world.rng)
        {
            subscription.resume_time = environment.now + world.draw_duration(MAX_STALL_DURATION);
        }
    }

    fn advance_cursors(&mut self, environment: &mut Environment<'_>) {
        let (now, world) = (environment.now, &mut *environment.world);
        for (timeline, update) in self.subscriber.take_updates() {
            if let Some(followed) = self.timelines.get_mut(&timeline) {
                followed.feed.apply_update(update);
            }
        }
        self.reader.advance_operations(now, &self.catalog);
        let mut results = BTreeMap::from_iter(std::iter::from_fn(|| self.reader.poll_result()));
        self.timelines.retain(|&timeline, followed| {
            let mut is_deleted = false;
            for subscription in &mut followed.subscriptions {
                if let Some(result) = subscription.operation.and_then(|id| results.remove(&id)) {
                    subscription.operation = None;
                    subscription.handle_result(world, timeline, result);
                }
                while subscription.operation.is_none()
                    && !subscription.has_ended
                    && subscription.resume_time <= now
                {
                    let step = subscription.cursor.select_step(&followed.feed);
                    let operation = match step {
                        Step::Deliver(data) => {
                            world.coverage.count_path("subscription.pushed");
                            subscription.deliver_data(world, timeline, &data);
                            continue;
                        }
                        Step::Read(range) => Operation::ReadRange(range),
                        Step::FindSealedEnd => Operation::FindSealedEnd,
                        Step::Wait => break,
                        Step::End(end_lsn) => {
                            subscription.end_at_seal(world, timeline, end_lsn);
                            break;
                        }
                        Step::Fail(_) => {
                            // A program subscribes again after an outage.
                            world.coverage.count_path("subscription.failed");
                            break;
                        }
                    };
                    let id = self.reader.start_operation(now, timeline, operation);
                    subscription.operation = Some(id);
                    break;
                }
            }
            let cursor_at_end = Cursor::new(followed.feed.get_commit_lsn());
            if let Step::Fail(ReadError::Catalog(error)) = cursor_at_end.select_step(&followed.feed)
            {
                assert!(
                    world.catalog.get_timeline(timeline).is_none(),
                    "subscription: the live timeline {timeline} ends with: {error}"
                );
                world.coverage.count_path("subscription.deleted");
                is_deleted = true;
            }
            !is_deleted
        });
        self.reader.advance_operations(now, &self.catalog);
    }
}

/// The last cursor may start above the end of the log.
fn draw_start_lsn(world: &mut World, spec: &TimelineSpec, index: usize) -> Lsn {
    let first_lsn = world.get_first_lsn(spec);
    let committed_bytes = world.get_committed_lsn(spec.id) - first_lsn;
    let max_offset = [0, committed_bytes, committed_bytes + SEGMENT_BYTES][index];
    first_lsn + world.rng.random_range(0..=max_offset)
}

impl Subscription {
    fn new(lsn: Lsn) -> Self {
        Self {
            cursor: Cursor::new(lsn),
            delivered_lsn: lsn,
            operation: None,
            resume_time: Instant::ZERO,
            has_ended: false,
        }
    }

    fn handle_result(
        &mut self,
        world: &mut World,
        timeline: TimelineId,
        result: Result<Outcome, ReadError>,
    ) {
        match result {
            Ok(Outcome::Data(data)) => {
                world.coverage.count_path("subscription.read");
                self.deliver_data(world, timeline, &data);
            }
            Ok(Outcome::CommitLsn(end_lsn)) => self.cursor.set_sealed_lsn(end_lsn),
            Err(ReadError::Replica(
                _,
                ReplicaFailure::Refused(Refusal::BeforeStart { start_lsn }),
            )) => {
                world.check_expired_read(timeline, self.delivered_lsn, start_lsn);
                *self = Self::new(start_lsn);
            }
            Err(ReadError::Timeout(_) | ReadError::Catalog(_)) => {}
            result => panic!("subscription: unexpected {result:?} on {timeline}"),
        }
    }

    fn deliver_data(&mut self, world: &mut World, timeline: TimelineId, data: &[u8]) {
        world.check_committed("a subscription", timeline, self.delivered_lsn, data);
        self.delivered_lsn = self.delivered_lsn + data.len() as u64;
        self.cursor.advance_position(data.len());
    }

    fn end_at_seal(&mut self, world: &mut World, timeline: TimelineId, end_lsn: Lsn) {
        assert!(
            self.delivered_lsn >= end_lsn,
            "subscription: {timeline} ends at {}, below its seal at {end_lsn}",
            self.delivered_lsn
        );
        world.record_seal(timeline, end_lsn);
        world.coverage.count_path("subscription.sealed");
        self.has_ended = true;
    }
}

impl Simulation {
    /// Returns the end of the bytes that the subscriber's fastest cursor has delivered.
    pub fn get_subscribed_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        let process = self.find_process::<SubscriberProcess>(SUBSCRIBER)?;
        Some(process.timelines.get(&timeline)?.subscriptions[0].delivered_lsn)
    }
}

impl Process for SubscriberProcess {
    fn get_tick_interval(&self) -> Duration {
        TICK_INTERVAL
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        let now = environment.now;
        let handle_stream_event = |node, event| self.subscriber.handle_link_event(now, node, event);
        let handle_read_event = |node, event| self.reader.handle_link_event(node, event);
        match input {
            Input::Packet(socket, packet) if self.read_sessions.has_socket(socket) => {
                self.read_sessions
                    .handle_packet(environment, socket, packet, handle_read_event);
            }
            Input::Packet(socket, packet) => {
                self.stream_sessions.handle_packet(
                    environment,
                    socket,
                    packet,
                    handle_stream_event,
                );
            }
            _ => {
                self.read_sessions
                    .handle_tick(environment, handle_read_event);
                self.stream_sessions
                    .handle_tick(environment, handle_stream_event);
                self.poll_catalog(environment.world);
                self.stall_cursor(environment);
                self.subscriber.handle_tick(now);
            }
        }
        self.advance_cursors(environment);
        self.stream_sessions
            .execute_commands(environment, self.subscriber.links_mut());
        self.read_sessions
            .execute_commands(environment, self.reader.links_mut());
    }
}
