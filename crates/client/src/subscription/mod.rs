//! Receives committed bytes by push, without a lease.

mod task;

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use walbroker_client_core::subscriber::{Cursor, Step};
use walbroker_core::{Lsn, TimelineId};

use self::task::FeedHandle;
pub(crate) use self::task::FeedRegistry;
use crate::{ClientError, LogReader, Refusal};

/// The committed log of one timeline, from some LSN on, with no gap and no duplicate.
///
/// All subscriptions of one [`LogReader`] to a timeline share two streams. A subscription that is
/// behind them reads instead, so one that is not polled delays no other. None holds back trimming.
///
/// ```no_run
/// # async fn run_example(client: walbroker_client::Client, timeline: walbroker_core::TimelineId) -> Result<(), walbroker_client::ClientError> {
/// let start_lsn = client.get_archive_start_lsn(timeline).await?;
/// let mut subscription = client.get_reader().subscribe(timeline, start_lsn).await?;
/// while let Some(chunk) = subscription.next_chunk().await? {
///     println!("{} bytes, up to LSN {}", chunk.len(), subscription.get_lsn());
/// }
/// println!("the timeline is sealed");
/// # Ok(())
/// # }
/// ```
pub struct Subscription {
    reader: LogReader,
    timeline: TimelineId,
    feed: FeedHandle,
    cursor: Cursor,
    /// The first readable LSN at the start. A feed can still have expired bytes in memory.
    first_lsn: Lsn,
    /// Whether the feed has changed since the start. Until then its failure is that of earlier
    /// subscriptions, and this one waits for the feed's next check of the quorum.
    has_feed_changed: bool,
    /// That of the log from which the subscription has offered bytes.
    repair_epoch: Option<u64>,
    /// The read in progress, which continues at the cursor.
    read: Option<BoxStream<'static, Result<Bytes, ClientError>>>,
}

/// What a [`Subscription`] has next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubscriptionItem {
    /// At most 1 MiB, and not empty.
    Data(Bytes),
    /// These committed bytes are not in memory. The caller reads any prefix of them.
    Gap(Range<Lsn>),
    /// The timeline is sealed at this LSN, and no byte is left.
    Sealed(Lsn),
}

impl LogReader {
    /// Subscribes to the log from `start_lsn`, which may be trimmed or not yet written, but not expired.
    pub async fn subscribe(
        &self,
        timeline: TimelineId,
        start_lsn: Lsn,
    ) -> Result<Subscription, ClientError> {
        let spec = self.find_timeline(timeline).await?;
        let first_lsn = self.get_catalog().get_archive_start_lsn(&spec);
        Ok(Subscription {
            first_lsn,
            reader: self.clone(),
            timeline,
            feed: self.get_feeds().open_feed(timeline).await?,
            cursor: Cursor::new(start_lsn),
            has_feed_changed: false,
            repair_epoch: None,
            read: None,
        })
    }

    /// Yields the chunks of a [`Subscription`]. It ends at a seal, or after its first error.
    pub fn follow_timeline(
        &self,
        timeline: TimelineId,
        start_lsn: Lsn,
    ) -> BoxStream<'static, Result<Bytes, ClientError>> {
        let reader = self.clone();
        let chunks = stream::once(async move {
            let subscription = reader.subscribe(timeline, start_lsn).await?;
            Ok::<_, ClientError>(stream::try_unfold(subscription, |mut subscription| async {
                let chunk = subscription.next_chunk().await?;
                Ok(chunk.map(|chunk| (chunk, subscription)))
            }))
        });
        chunks.try_flatten().boxed()
    }
}

impl Subscription {
    /// Returns the LSN of the next byte.
    pub fn get_lsn(&self) -> Lsn {
        self.cursor.get_lsn()
    }

    /// Returns an LSN below which every byte is committed. It can trail the writer's.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.feed.receiver.borrow().get_commit_lsn()
    }

    /// Returns the repair epoch of the bytes so far, for [`Self::set_repair_epoch`].
    pub fn get_repair_epoch(&self) -> Option<u64> {
        self.repair_epoch
    }

    /// Continues an earlier subscription, so that a repair since then ends this one.
    pub fn set_repair_epoch(&mut self, repair_epoch: Option<u64>) {
        self.repair_epoch = repair_epoch;
    }

    /// Fails if the log has been repaired since the subscription's first byte.
    fn check_repair_epoch(&self, feed_epoch: Option<u64>) -> Result<(), ClientError> {
        if self.repair_epoch.is_some() && feed_epoch > self.repair_epoch {
            let (timeline, lsn) = (self.timeline, self.get_lsn());
            return Err(ClientError::Repaired { timeline, lsn });
        }
        Ok(())
    }

    /// Waits for the next committed bytes, at most 1 MiB. Returns `None` after the last byte of a
    /// sealed timeline. Cancel-safe.
    ///
    /// It fails if the timeline is deleted or repaired, or if the client's timeout passes without a quorum or
    /// without a replica that can read the next byte. A later call continues at the same LSN.
    pub async fn next_chunk(&mut self) -> Result<Option<Bytes>, ClientError> {
        loop {
            if let Some(read) = &mut self.read {
                let result = read.try_next().await;
                self.check_repair_epoch(self.feed.receiver.borrow().find_repair_epoch())?;
                if let Ok(Some(data)) = &result {
                    self.cursor.advance_position(data.len());
                    return result;
                }
                self.read = None;
                result?;
            }
            match self.peek_item().await? {
                SubscriptionItem::Data(data) => {
                    self.cursor.advance_position(data.len());
                    return Ok(Some(data));
                }
                SubscriptionItem::Gap(range) => {
                    self.read = Some(self.reader.stream_range(self.timeline, range));
                }
                SubscriptionItem::Sealed(_) => return Ok(None),
            }
        }
    }

    /// Like [`Self::next_chunk`], for a caller that schedules the reads itself. Only
    /// [`Self::skip_bytes`] advances the position. Cancel-safe.
    pub async fn peek_item(&mut self) -> Result<SubscriptionItem, ClientError> {
        if self.get_lsn() < self.first_lsn {
            let (timeline, start_lsn) = (self.timeline, self.first_lsn);
            let refusal = Refusal::BeforeStart { start_lsn };
            return Err(ClientError::Refused { timeline, refusal });
        }
        loop {
            let (step, feed_epoch) = {
                let feed = self.feed.receiver.borrow_and_update();
                self.has_feed_changed |= feed.has_changed();
                (self.cursor.select_step(&feed), feed.find_repair_epoch())
            };
            self.check_repair_epoch(feed_epoch)?;
            if let Step::Deliver(_) | Step::Read(_) = step {
                self.repair_epoch = self.repair_epoch.or(feed_epoch);
            }
            match step {
                Step::Deliver(data) => return Ok(SubscriptionItem::Data(data)),
                Step::Read(range) => return Ok(SubscriptionItem::Gap(range)),
                Step::End(lsn) => return Ok(SubscriptionItem::Sealed(lsn)),
                Step::Fail(error) if self.has_feed_changed => return Err(error),
                Step::FindSealedEnd => {
                    let end_lsn = self.reader.find_sealed_end(self.timeline).await?;
                    self.cursor.set_sealed_lsn(end_lsn);
                }
                Step::Wait | Step::Fail(_) => {
                    let result = self.feed.receiver.changed().await;
                    result.map_err(|_| ClientError::Closed)?;
                    self.has_feed_changed = true;
                }
            }
        }
    }

    /// Continues after the next `byte_count` bytes.
    pub fn skip_bytes(&mut self, byte_count: usize) {
        self.read = None;
        self.cursor.advance_position(byte_count);
    }
}
