//! The task that serves every [`super::TimelineWriter`] of one [`super::LogWriter`].

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use futures::future::OptionFuture;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep_until};
use walbroker_client_core::writer::WriterEvent;
use walbroker_core::protocol::Refusal;
use walbroker_core::{Lsn, Term, TimelineId, WriterKind};

use super::RoutedWriter;
use crate::ClientError;
use crate::clock::compute_deadline;

/// What a handle knows of its timeline.
#[derive(Clone, Debug, Default)]
pub(super) struct WriterStatus {
    /// Zero until the timeline is open.
    pub(super) term: Term,
    pub(super) commit_lsn: Lsn,
    /// A retention limit that currently prevents commits.
    pub(super) blocker: Option<Refusal>,
    pub(super) failure: Option<ClientError>,
}

impl WriterStatus {
    /// Returns why the timeline accepts no append.
    pub(super) fn find_error(&self, timeline: TimelineId) -> Option<ClientError> {
        let blocked = self
            .blocker
            .clone()
            .map(|refusal| ClientError::Refused { timeline, refusal });
        self.failure.clone().or(blocked)
    }
}

/// One opening of a timeline. It fails when the same writer opens the timeline again.
#[derive(Clone, Debug)]
pub(super) struct Opening {
    pub(super) timeline: TimelineId,
    pub(super) status: watch::Sender<WriterStatus>,
}

impl Opening {
    fn record_failure(&self, error: ClientError) {
        self.status
            .send_modify(|status| status.failure = Some(error));
    }
}

pub(super) struct PendingAppend {
    pub(super) opening: Opening,
    pub(super) data: Bytes,
    /// Enforced by the task, so that a timeout proves that nothing was appended.
    pub(super) deadline: Instant,
    pub(super) reply: oneshot::Sender<Result<Lsn, ClientError>>,
}

pub(super) enum Command {
    Open(Opening, WriterKind),
    Seal(Opening),
    Append(PendingAppend),
    ExplainTimeout(TimelineId, oneshot::Sender<ClientError>),
    CloseTimeline(Opening),
    CloseWriter,
}

pub(super) struct WriterTask {
    writer: RoutedWriter,
    timeout: Duration,
    /// The openings that have not failed.
    openings: FxHashMap<TimelineId, Opening>,
    /// The running seals, each with the later openings and seals that would otherwise cancel it.
    seals: FxHashMap<TimelineId, Vec<Command>>,
    /// Appends that wait for buffer space, oldest first. A caller waits for each.
    waiting_appends: VecDeque<PendingAppend>,
    /// The timelines in `waiting_appends`, and whether each has committed since the last retry.
    waiting_timelines: FxHashMap<TimelineId, bool>,
    /// The earliest deadline in `waiting_appends`.
    next_deadline: Option<Instant>,
}

impl WriterTask {
    pub(super) fn new(writer: RoutedWriter, timeout: Duration) -> Self {
        Self {
            writer,
            timeout,
            openings: FxHashMap::default(),
            seals: FxHashMap::default(),
            waiting_appends: VecDeque::new(),
            waiting_timelines: FxHashMap::default(),
            next_deadline: None,
        }
    }

    pub(super) async fn run_commands(mut self, mut commands: mpsc::UnboundedReceiver<Command>) {
        'task: loop {
            let deadline = self.next_deadline;
            tokio::select! {
                Some(()) = OptionFuture::from(deadline.map(sleep_until)) => self.retry_appends(),
                command = commands.recv() => {
                    let later_commands = (0..commands.len()).map_while(|_| commands.try_recv().ok());
                    let first_command = command.unwrap_or(Command::CloseWriter);
                    for command in std::iter::once(first_command).chain(later_commands) {
                        if !self.execute_command(command) {
                            break 'task;
                        }
                    }
                }
                events = self.writer.next_events() => {
                    for (timeline, event) in events {
                        self.handle_event(timeline, event);
                    }
                    self.retry_appends();
                }
            }
        }
        for opening in self.openings.values() {
            opening.record_failure(ClientError::Closed);
        }
        for command in self.seals.values().flatten() {
            if let Command::Open(opening, _) | Command::Seal(opening) = command {
                opening.record_failure(ClientError::Closed);
            }
        }
        self.writer.close().await;
    }

    /// Returns false if the task must end.
    fn execute_command(&mut self, command: Command) -> bool {
        if let Command::Open(opening, _) | Command::Seal(opening) = &command
            && let Some(commands) = self.seals.get_mut(&opening.timeline)
        {
            commands.push(command);
            return true;
        }
        match command {
            Command::Open(opening, _)
            | Command::Seal(opening)
            | Command::CloseTimeline(opening)
                if opening.status.borrow().failure.is_some() => {}
            Command::Open(opening, WriterKind::Generic) => {
                self.start_election(opening, RoutedWriter::open_timeline)
            }
            Command::Open(opening, kind) => self.start_election(opening, |writer, timeline| {
                writer.get_direct_writer().open_timeline_as(timeline, kind)
            }),
            Command::Seal(opening) => {
                self.start_election(opening.clone(), |writer, timeline| {
                    writer.get_direct_writer().seal_timeline(timeline)
                });
                if self.is_running(&opening) {
                    self.seals.insert(opening.timeline, Vec::new());
                }
            }
            Command::Append(append) => self.submit_append(append),
            Command::ExplainTimeout(timeline, reply) => {
                _ = reply.send(self.build_timeout_error(timeline))
            }
            Command::CloseTimeline(opening) if !self.is_running(&opening) => {
                opening.record_failure(ClientError::NotOpen(opening.timeline))
            }
            Command::CloseTimeline(Opening { timeline, .. }) => {
                self.writer.close_timeline(timeline);
                self.remove_opening(timeline, ClientError::NotOpen(timeline));
                self.retry_appends();
            }
            Command::CloseWriter => return false,
        }
        true
    }

    fn is_running(&self, opening: &Opening) -> bool {
        let running = self.openings.get(&opening.timeline);
        running.is_some_and(|running| running.status.same_channel(&opening.status))
    }

    fn start_election(
        &mut self,
        opening: Opening,
        start: impl FnOnce(&mut RoutedWriter, TimelineId) -> Result<(), ClientError>,
    ) {
        let timeline = opening.timeline;
        if let Err(error) = start(&mut self.writer, timeline) {
            return opening.record_failure(error);
        }
        if let Some(previous) = self.openings.insert(timeline, opening) {
            let term = previous.status.borrow().term.next();
            previous.record_failure(ClientError::Fenced { timeline, term });
        }
    }

    fn remove_opening(&mut self, timeline: TimelineId, error: ClientError) {
        if let Some(opening) = self.openings.remove(&timeline) {
            opening.record_failure(error);
        }
        for command in self.seals.remove(&timeline).unwrap_or_default() {
            self.execute_command(command);
        }
    }

    fn submit_append(&mut self, append: PendingAppend) {
        let timeline = append.opening.timeline;
        let error = append.opening.status.borrow().find_error(timeline);
        if let Some(error) = error {
            _ = append.reply.send(Err(error));
        } else if self.writer.has_capacity(timeline, append.data.len())
            && !self.waiting_timelines.contains_key(&timeline)
        {
            _ = append
                .reply
                .send(self.writer.append_data(timeline, append.data));
        } else {
            let deadline = self.next_deadline.unwrap_or(append.deadline);
            self.next_deadline = Some(deadline.min(append.deadline));
            self.waiting_timelines.insert(timeline, false);
            self.waiting_appends.push_back(append);
        }
    }

    fn retry_appends(&mut self) {
        let has_committed = std::mem::take(&mut self.waiting_timelines);
        self.next_deadline = None;
        let now = Instant::now();
        for mut append in std::mem::take(&mut self.waiting_appends) {
            let timeline = append.opening.timeline;
            if has_committed[&timeline] {
                append.deadline = compute_deadline(self.timeout);
            }
            if now >= append.deadline {
                let error = match self.writer.has_buffered_bytes(timeline) {
                    true => self.build_timeout_error(timeline),
                    false => ClientError::BufferFull(timeline),
                };
                _ = append.reply.send(Err(error));
            } else if !append.reply.is_closed() {
                self.submit_append(append);
            }
        }
    }

    fn handle_event(&mut self, timeline: TimelineId, event: WriterEvent) {
        let Some(opening) = self.openings.get(&timeline) else {
            return;
        };
        match event {
            WriterEvent::Opened {
                term,
                end_lsn: commit_lsn,
            }
            | WriterEvent::Committed { term, commit_lsn } => {
                let previous = opening.status.send_replace(WriterStatus {
                    term,
                    commit_lsn,
                    ..WriterStatus::default()
                });
                if let Some(has_committed) = self.waiting_timelines.get_mut(&timeline) {
                    *has_committed |= commit_lsn > previous.commit_lsn;
                }
            }
            WriterEvent::Blocked(refusal) => opening
                .status
                .send_modify(|status| status.blocker = Some(refusal)),
            WriterEvent::Failed(error) => {
                self.remove_opening(timeline, self.writer.convert_error(timeline, error))
            }
        }
    }

    fn build_timeout_error(&self, timeline: TimelineId) -> ClientError {
        self.writer.build_timeout_error(timeline, self.timeout)
    }
}
