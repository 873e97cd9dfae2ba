//! Writers with `async` methods.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, timeout_at};
use walbroker_core::{Lsn, Term, TimelineId, WriterKind};

use super::task::{Command, Opening, PendingAppend, WriterStatus, WriterTask};
use super::{BatchWriter, RoutedWriter};
use crate::ClientError;
use crate::clock::compute_deadline;

/// Runs a [`BatchWriter`] in one task for any number of [`TimelineWriter`] handles.
#[derive(Clone, Debug)]
pub struct LogWriter {
    /// Holds at most one command per waiting call or dropped handle.
    commands: mpsc::UnboundedSender<Command>,
    timeout: Duration,
}

impl LogWriter {
    /// Spawns the task, which ends with the last handle. A wait of a handle fails after `timeout`
    /// without a commit on its timeline.
    pub fn start(writer: BatchWriter, timeout: Duration) -> Self {
        Self::start_routed(RoutedWriter::Direct(writer), timeout)
    }

    pub(crate) fn start_routed(writer: RoutedWriter, timeout: Duration) -> Self {
        let (commands, receiver) = mpsc::unbounded_channel();
        tokio::spawn(WriterTask::new(writer, timeout).run_commands(receiver));
        Self { commands, timeout }
    }

    /// Becomes the one writer of `timeline`, which fences every earlier writer.
    pub async fn open_timeline(&self, timeline: TimelineId) -> Result<TimelineWriter, ClientError> {
        self.open_timeline_as(timeline, WriterKind::Generic).await
    }

    pub(crate) async fn open_timeline_as(
        &self,
        timeline: TimelineId,
        kind: WriterKind,
    ) -> Result<TimelineWriter, ClientError> {
        self.win_election(timeline, |opening| Command::Open(opening, kind))
            .await
    }

    /// Ends `timeline` permanently, and returns its end, which covers every acknowledged append.
    /// Repeating it returns the same LSN. After an error the timeline may or may not be sealed.
    pub async fn seal_timeline(&self, timeline: TimelineId) -> Result<Lsn, ClientError> {
        Ok(self
            .win_election(timeline, Command::Seal)
            .await?
            .get_commit_lsn())
    }

    async fn win_election(
        &self,
        timeline: TimelineId,
        build_command: impl FnOnce(Opening) -> Command,
    ) -> Result<TimelineWriter, ClientError> {
        let opening = Opening {
            timeline,
            status: watch::Sender::default(),
        };
        self.send_command(build_command(opening.clone()))?;
        let handle = TimelineWriter {
            writer: self.clone(),
            opening,
        };
        handle.wait_until(|status| status.term > Term(0)).await?;
        Ok(handle)
    }

    /// Closes every timeline and announces its last commit: see [`BatchWriter::close`]. Call it
    /// before the process exits. Committed bytes are safe without it.
    pub async fn close(self) {
        _ = self.send_command(Command::CloseWriter);
        self.commands.closed().await;
    }

    fn send_command(&self, command: Command) -> Result<(), ClientError> {
        self.commands.send(command).map_err(|_| ClientError::Closed)
    }
}

/// The writer of one timeline. After it is dropped, uncommitted appends may or may not commit.
///
/// The log is a byte stream: after a failure it can end inside an append. Writers that need atomic
/// records frame them.
///
/// [`Self::append`] waits for each commit. To pipeline, submit first and wait once:
///
/// ```no_run
/// # async fn run_example(writer: walbroker_client::TimelineWriter) -> Result<(), walbroker_client::ClientError> {
/// let mut end_lsn = writer.get_commit_lsn();
/// for index in 0..1000 {
///     end_lsn = writer.submit_data(format!("record {index}\n")).await?;
/// }
/// writer.wait_for_commit(end_lsn).await?;
/// # Ok(())
/// # }
/// ```
#[derive(Debug)]
pub struct TimelineWriter {
    writer: LogWriter,
    opening: Opening,
}

impl TimelineWriter {
    /// Returns the term of the last commit.
    pub fn get_term(&self) -> Term {
        self.opening.status.borrow().term
    }

    /// Returns the end of the committed log. Before the first append, that is the end of the log.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.opening.status.borrow().commit_lsn
    }

    /// Appends `data` and returns the LSN at which it ends, once a quorum has made it durable.
    pub async fn append(&self, data: impl Into<Bytes>) -> Result<Lsn, ClientError> {
        let end_lsn = self.submit_data(data).await?;
        self.wait_for_commit(end_lsn).await?;
        Ok(end_lsn)
    }

    /// Appends `data` and returns the LSN at which it ends, waiting only for buffer space. After an
    /// error, no byte of `data` is in the log. If the future is dropped, `data` may be appended.
    pub async fn submit_data(&self, data: impl Into<Bytes>) -> Result<Lsn, ClientError> {
        let (reply, receiver) = oneshot::channel();
        self.writer.send_command(Command::Append(PendingAppend {
            opening: self.opening.clone(),
            data: data.into(),
            deadline: compute_deadline(self.writer.timeout),
            reply,
        }))?;
        receiver.await.unwrap_or(Err(ClientError::Closed))
    }

    /// Waits until the commit LSN reaches `end_lsn`, and returns it. Cancel-safe.
    ///
    /// [`ClientError::CommitPending`] leaves the writer usable. Every other error is final. A
    /// retention limit ends the call in which it starts to block; later calls wait for the timeout.
    pub async fn wait_for_commit(&self, end_lsn: Lsn) -> Result<Lsn, ClientError> {
        match self.wait_until(|status| status.commit_lsn >= end_lsn).await {
            Ok(()) => Ok(self.get_commit_lsn()),
            Err(cause) => {
                let failure = self.opening.status.borrow().failure.clone();
                Err(failure.unwrap_or(ClientError::CommitPending {
                    end_lsn,
                    cause: Box::new(cause),
                }))
            }
        }
    }

    async fn wait_until(
        &self,
        is_complete: impl Fn(&WriterStatus) -> bool,
    ) -> Result<(), ClientError> {
        let (timeline, mut receiver) = (self.opening.timeline, self.opening.status.subscribe());
        let mut previous = receiver.borrow().clone();
        let mut deadline = compute_deadline(self.writer.timeout);
        loop {
            let status = receiver.borrow_and_update().clone();
            if is_complete(&status) {
                return Ok(());
            }
            if status.commit_lsn > previous.commit_lsn {
                deadline = compute_deadline(self.writer.timeout);
            }
            let is_expired = Instant::now() >= deadline;
            // A blocker that predates the call must not end it at once, or a retry loop would spin.
            if let Some(error) = status.find_error(timeline)
                && (status.failure.is_some() || previous.blocker.is_none() || is_expired)
            {
                return Err(error);
            }
            if is_expired {
                break;
            }
            previous = status;
            _ = timeout_at(deadline, receiver.changed()).await;
        }
        let (reply, receiver) = oneshot::channel();
        self.writer
            .send_command(Command::ExplainTimeout(timeline, reply))?;
        Err(receiver.await.unwrap_or(ClientError::Closed))
    }
}

impl Drop for TimelineWriter {
    fn drop(&mut self) {
        _ = self
            .writer
            .send_command(Command::CloseTimeline(self.opening.clone()));
    }
}
