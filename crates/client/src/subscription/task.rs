//! The task that connects a [`Subscriber`] to sessions, the catalog, a timer and the feeds.

use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use walbroker_catalog::Catalog;
use walbroker_client_core::reader::{ReadError, ReplicaFailure};
use walbroker_client_core::subscriber::{Feed, Subscriber, SubscriberSettings};
use walbroker_core::protocol::SessionRole;
use walbroker_core::{Instant, NodeId, TimelineId};
use walbroker_proto::Transport;
use walbroker_remote_store::CatalogClient;

use crate::{
    ClientError, Clock, LinkError, ReplicaError, ReplicaErrors, SessionOptions, SessionPool,
    reset_timer,
};

type FeedReceiver = watch::Receiver<Feed<ClientError>>;

enum Command {
    Open(TimelineId, oneshot::Sender<Result<FeedHandle, ClientError>>),
    Release(TimelineId),
}

/// Keeps the streams of one timeline open.
pub(super) struct FeedHandle {
    pub(super) receiver: FeedReceiver,
    timeline: TimelineId,
    commands: mpsc::UnboundedSender<Command>,
}

impl Drop for FeedHandle {
    fn drop(&mut self) {
        _ = self.commands.send(Command::Release(self.timeline));
    }
}

/// The feeds of one reader. Its task has sessions only while there is a feed.
pub(crate) struct FeedRegistry {
    /// Holds at most two commands per subscription.
    commands: mpsc::UnboundedSender<Command>,
}

impl FeedRegistry {
    /// Spawns the task, which ends with the registry and the last [`FeedHandle`].
    pub(crate) fn start(
        transport: Transport,
        catalog: CatalogClient,
        timeout: Duration,
        role: SessionRole,
    ) -> Self {
        let (commands, mut receiver) = mpsc::unbounded_channel();
        let weak_commands = commands.downgrade();
        tokio::spawn(async move {
            while let Some(command) = receiver.recv().await {
                let settings = SubscriberSettings::new(timeout);
                let options = SessionOptions {
                    role,
                    ..settings.consumer.to_session_options(NodeId::default())
                };
                let mut task = Box::new(SubscriberTask {
                    subscriber: Subscriber::new(settings).expect("the defaults are valid"),
                    pool: SessionPool::new(transport.clone(), catalog.subscribe(), options),
                    applied_catalog: catalog.get_catalog(),
                    catalog: catalog.clone(),
                    feeds: FxHashMap::default(),
                    commands: weak_commands.clone(),
                    clock: Clock::start(),
                    timeout,
                });
                task.handle_command(command);
                Box::pin(task.run_feeds(&mut receiver)).await;
            }
        });
        Self { commands }
    }

    /// Returns the feed of `timeline`, which the catalog client must have looked up.
    pub(super) async fn open_feed(&self, timeline: TimelineId) -> Result<FeedHandle, ClientError> {
        let (sender, receiver) = oneshot::channel();
        _ = self.commands.send(Command::Open(timeline, sender));
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }
}

struct FeedEntry {
    sender: watch::Sender<Feed<ClientError>>,
    handle_count: usize,
}

struct SubscriberTask {
    subscriber: Subscriber,
    pool: SessionPool,
    catalog: CatalogClient,
    /// The catalog version whose memberships `subscriber` has.
    applied_catalog: Arc<Catalog>,
    feeds: FxHashMap<TimelineId, FeedEntry>,
    commands: mpsc::WeakUnboundedSender<Command>,
    clock: Clock,
    timeout: Duration,
}

impl SubscriberTask {
    /// Returns once there is no feed.
    async fn run_feeds(&mut self, receiver: &mut mpsc::UnboundedReceiver<Command>) {
        let (mut timer, mut commands) = (None, Vec::new());
        while !self.feeds.is_empty() {
            self.publish_updates();
            self.pool.execute_commands(self.subscriber.links_mut());
            if self.subscriber.take_catalog_request() {
                self.catalog.request_refresh();
            }
            let deadline = self.clock.to_deadline(self.subscriber.get_next_deadline());
            tokio::select! {
                () = reset_timer(&mut timer, deadline) => {
                    let now = self.clock.now();
                    self.pool.receive_events();
                    self.drain_link_events(now);
                    self.apply_catalog();
                    self.subscriber.handle_tick(now);
                }
                () = self.pool.wait_for_events() => self.drain_link_events(self.clock.now()),
                _ = receiver.recv_many(&mut commands, usize::MAX) => {
                    commands.drain(..).for_each(|command| self.handle_command(command));
                }
            }
        }
    }

    fn drain_link_events(&mut self, now: Instant) {
        while let Some((node, event)) = self.pool.try_next_event() {
            self.subscriber.handle_link_event(now, node, event);
        }
    }

    fn apply_catalog(&mut self) {
        let catalog = self.catalog.get_catalog();
        if !Arc::ptr_eq(&catalog, &self.applied_catalog) {
            self.subscriber
                .handle_catalog(&catalog, &self.applied_catalog);
            self.applied_catalog = catalog;
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::Open(timeline, sender) => _ = sender.send(self.open_feed(timeline)),
            Command::Release(timeline) => {
                if let Entry::Occupied(mut entry) = self.feeds.entry(timeline) {
                    entry.get_mut().handle_count -= 1;
                    if entry.get().handle_count == 0 {
                        entry.remove();
                        self.subscriber.remove_timeline(timeline);
                    }
                }
            }
        }
    }

    fn open_feed(&mut self, timeline: TimelineId) -> Result<FeedHandle, ClientError> {
        self.apply_catalog();
        let spec = self.applied_catalog.require_timeline(timeline)?;
        let commands = self.commands.upgrade().ok_or(ClientError::Closed)?;
        let entry = self.feeds.entry(timeline).or_insert_with(|| {
            self.subscriber.add_timeline(&spec);
            FeedEntry {
                sender: watch::Sender::new(Feed::new(spec.start_lsn)),
                handle_count: 0,
            }
        });
        entry.handle_count += 1;
        Ok(FeedHandle {
            receiver: entry.sender.subscribe(),
            timeline,
            commands,
        })
    }

    fn publish_updates(&mut self) {
        for (timeline, update) in self.subscriber.take_updates() {
            if let Some(entry) = self.feeds.get(&timeline) {
                let update = update.map_error(|error| self.describe_error(timeline, error));
                entry
                    .sender
                    .send_if_modified(|feed| feed.apply_update(update));
            }
        }
    }

    fn describe_error(&self, timeline: TimelineId, error: ReadError) -> ClientError {
        let describe_failure = |node, failure| match failure {
            ReplicaFailure::Refused(refusal) => ReplicaError::from(refusal),
            _ => {
                let error = self.pool.get_last_error(node);
                error.unwrap_or(LinkError::Timeout(self.timeout)).into()
            }
        };
        let causes = match error.map_failures(describe_failure) {
            ReadError::Catalog(error) => return error.into(),
            ReadError::Replica(node, cause) => [(node, cause)].into(),
            ReadError::Timeout(causes) => causes,
        };
        ClientError::NoQuorum {
            timeline,
            timeout: self.timeout,
            causes: ReplicaErrors(causes),
        }
    }
}
