//! The driver of [`Consumer`], with a page server's claims and checkpoints but no pages.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use walbroker_core::consumer::{Consumer, ConsumerEvent};
use walbroker_core::progress::{Incarnation, NodeRole};
use walbroker_core::{Generation, Instant, Lsn, TimelineId};

use super::catalog::{CatalogFollower, read_catalog};
use super::progress::ProgressClient;
use super::sessions::SessionPool;
use super::{Environment, Input, Process};
use crate::checker::AppliedLog;
use crate::store::{Manifest, StoreReply, StoreRequest};

struct ClaimedTimeline {
    applied: AppliedLog,
    durable_lsn: Lsn,
}

pub(crate) struct PageServerProcess {
    pub(crate) consumer: Consumer,
    timelines: BTreeMap<TimelineId, ClaimedTimeline>,
    /// The timelines with a claim or a checkpoint in flight.
    busy_timelines: BTreeSet<TimelineId>,
    last_checkpoint_time: Instant,
    sessions: SessionPool,
    progress: ProgressClient,
    catalog: CatalogFollower,
}

impl PageServerProcess {
    pub(crate) fn new(environment: &Environment<'_>) -> Self {
        let settings = environment.world.settings.consumer;
        let incarnation = Incarnation {
            generation: Generation(environment.id.boot_count),
            boot_count: 0,
        };
        Self {
            consumer: Consumer::new(settings).expect("consumer settings"),
            timelines: BTreeMap::new(),
            busy_timelines: BTreeSet::new(),
            last_checkpoint_time: environment.now,
            sessions: SessionPool::new(settings.to_session_options(environment.id.node)),
            progress: ProgressClient::new(environment, NodeRole::PageServer, incarnation),
            catalog: CatalogFollower::new(read_catalog(environment)),
        }
    }

    pub(crate) fn get_applied_lsn(&self, timeline: TimelineId) -> Option<Lsn> {
        Some(self.timelines.get(&timeline)?.applied.lsn)
    }

    fn handle_tick(&mut self, environment: &mut Environment<'_>) {
        self.sessions.handle_tick(environment, |node, event| {
            self.consumer.handle_link_event(node, event)
        });
        self.progress.handle_tick(environment);
        self.catalog.handle_tick(environment);
        self.consumer.handle_tick(environment.now);
        let is_requested = !self.consumer.get_checkpoint_requesters().is_empty();
        let interval =
            environment.world.settings.checkpoint_interval / if is_requested { 4 } else { 1 };
        let is_due = environment.now - self.last_checkpoint_time >= interval;
        if is_due {
            self.last_checkpoint_time = environment.now;
        } else if self.timelines.len() == self.catalog.current.get_timeline_count() {
            return;
        }
        for spec in self.catalog.current.iter_timelines() {
            let request = match self.timelines.get(&spec.id) {
                None => StoreRequest::Claim(spec.id),
                Some(ClaimedTimeline {
                    applied,
                    durable_lsn,
                }) if is_due && applied.lsn > *durable_lsn => StoreRequest::Checkpoint(
                    spec.id,
                    Manifest {
                        claim: applied.epoch.claim,
                        lsn: applied.lsn,
                        term: applied.term,
                    },
                ),
                Some(_) => continue,
            };
            if self.busy_timelines.insert(spec.id) {
                environment
                    .world
                    .send_store_request(environment.id, request);
            }
        }
    }

    fn handle_store_reply(
        &mut self,
        environment: &mut Environment<'_>,
        request: StoreRequest,
        reply: StoreReply,
    ) {
        let (StoreRequest::Claim(timeline) | StoreRequest::Checkpoint(timeline, _)) = request
        else {
            unreachable!("a page server sent {request:?}");
        };
        self.busy_timelines.remove(&timeline);
        match (request, reply) {
            (_, StoreReply::Claimed(manifest)) => self.add_timeline(timeline, manifest),
            (StoreRequest::Checkpoint(_, manifest), StoreReply::Success) => {
                self.timelines
                    .entry(timeline)
                    .and_modify(|claimed| claimed.durable_lsn = manifest.lsn);
                self.consumer.report_durable(timeline, manifest.lsn);
            }
            (_, StoreReply::Conflict) => {
                environment
                    .world
                    .coverage
                    .count_path("store.fenced_checkpoint");
                self.remove_timeline(timeline);
            }
            _ => {}
        }
    }

    fn add_timeline(&mut self, timeline: TimelineId, manifest: Manifest) {
        if let Some(spec) = self.catalog.current.get_timeline(timeline) {
            self.timelines.insert(
                timeline,
                ClaimedTimeline {
                    applied: AppliedLog::new(manifest),
                    durable_lsn: manifest.lsn,
                },
            );
            self.progress
                .state
                .register_timeline(timeline, Some(spec.tenant));
            self.consumer
                .add_timeline(spec, manifest.claim, manifest.lsn, manifest.term);
            self.consumer.report_durable(timeline, manifest.lsn);
        }
    }

    fn remove_timeline(&mut self, timeline: TimelineId) {
        self.timelines.remove(&timeline);
        self.consumer.remove_timeline(timeline);
        self.progress.unregister_timeline(timeline);
    }

    fn apply_catalog(&mut self) {
        for timeline in Vec::from_iter(self.timelines.keys().copied()) {
            match self.catalog.current.get_timeline(timeline) {
                Some(spec) => {
                    self.consumer.update_membership(timeline, &spec.membership);
                    self.progress.state.replay_reports(timeline);
                }
                None => self.remove_timeline(timeline),
            }
        }
    }

    fn flush_outputs(&mut self, environment: &mut Environment<'_>) {
        for chunk in self.consumer.take_chunks() {
            let claimed = self
                .timelines
                .get_mut(&chunk.timeline)
                .expect("P3: a chunk of a removed timeline");
            claimed.applied.check_chunk(environment.world, &chunk);
        }
        for report in self.progress.take_reports(environment) {
            self.consumer.handle_report(&report);
            if let Some((claimed, spec)) = self
                .timelines
                .get_mut(&report.timeline)
                .zip(self.catalog.current.get_timeline(report.timeline))
                && spec.membership.members.contains(&report.node)
                && report.progress.is_verified
            {
                claimed.applied.term = claimed.applied.term.max(report.progress.term);
            }
        }
        for event in self.consumer.take_events() {
            environment
                .world
                .trace_line(format_args!("{} records {event:?}", environment.id.node));
            environment.world.coverage.count_variant("consumer", &event);
            match event {
                ConsumerEvent::SourceChanged { reason, .. } => {
                    environment.world.coverage.count_variant("source", &reason)
                }
                ConsumerEvent::Fenced { timeline, .. } => self.remove_timeline(timeline),
                ConsumerEvent::SourceUnavailable { .. } => {}
            }
        }
        for (timeline, progress) in self.consumer.take_progress() {
            self.progress
                .publish_progress(environment, timeline, progress);
        }
        self.sessions
            .execute_commands(environment, self.consumer.links_mut());
        self.progress.send_messages(environment);
    }
}

impl Process for PageServerProcess {
    fn get_tick_interval(&self) -> Duration {
        // Shorter than the consumer's interval, because its hedges have deadlines between two ticks.
        Duration::from_millis(20)
    }

    fn handle_input(&mut self, environment: &mut Environment<'_>, input: Input) {
        self.consumer.advance_clock(environment.now);
        match input {
            Input::Tick => self.handle_tick(environment),
            Input::Packet(socket, packet) => match self.progress.find_broker(socket) {
                Some(index) => self.progress.handle_packet(environment, index, packet),
                None => self
                    .sessions
                    .handle_packet(environment, socket, packet, |node, event| {
                        self.consumer.handle_link_event(node, event)
                    }),
            },
            Input::Catalog(snapshot) => {
                self.catalog.accept_snapshot(snapshot);
                self.apply_catalog();
            }
            Input::StoreReply(request, reply) => {
                self.handle_store_reply(environment, request, reply)
            }
            input => unreachable!("a page server received {input:?}"),
        }
        self.flush_outputs(environment);
    }
}
