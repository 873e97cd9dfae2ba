//! The WAL of one PostgreSQL timeline, from whichever timelines of its lineage hold the bytes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::TimelineSpec;
use walbroker_client::{Client, ClientError, Refusal, Subscription, SubscriptionItem};
use walbroker_core::{Backoff, Lsn, TimelineId};

use super::wire::build_error;
use crate::lineage::Lineage;
use crate::records::RecordScanner;
use crate::{PostgresError, WalFileName, format_lsn};

const MAX_CHUNK_BYTES: u64 = 256 << 10;

/// A longer incomplete record is read a second time once it is complete.
const MAX_HELD_BYTES: u64 = 256 << 10;

/// Only the store confirms that a sealed timeline has no successor, and its WAL streams without that.
const SUCCESSOR_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
const SUCCESSOR_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(1));
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Adds the timelines after the newest of `lineage` that can be found now, and their ancestors.
pub(super) async fn refresh_lineage(
    client: &Client,
    lineage: &mut Lineage,
) -> Result<(), PostgresError> {
    _ = tokio::time::timeout(SUCCESSOR_LOOKUP_TIMEOUT, lineage.load_successors(client)).await;
    Ok(lineage.load_history(client).await?)
}

/// Where the newest timeline's history leaves a PostgreSQL timeline.
#[derive(Clone, Copy)]
pub(super) struct TimelineSwitch {
    pub(super) lsn: Lsn,
    pub(super) next_number: u32,
}

pub(super) enum StreamItem {
    Data(Bytes),
    End(TimelineSwitch),
}

/// Yields the complete records of one PostgreSQL timeline.
pub(super) struct WalStream<'a> {
    client: &'a Client,
    lineage: &'a mut Lineage,
    timeline: TimelineId,
    switch: Option<TimelineSwitch>,
    scanner: RecordScanner,
    scan_cursor: Cursor,
    /// A suffix of the scanned bytes.
    held_chunks: VecDeque<Bytes>,
    held_lsn: Lsn,
    /// Reads the bytes from `sent_lsn` to `held_lsn`.
    repeat_cursor: Option<Cursor>,
    complete_lsn: Lsn,
    sent_lsn: Lsn,
}

impl<'a> WalStream<'a> {
    pub(super) fn new(
        client: &'a Client,
        lineage: &'a mut Lineage,
        number: Option<u32>,
        start_lsn: Lsn,
    ) -> Result<Self, PostgresError> {
        let TimelineSpec {
            id: newest,
            segment_size,
            ..
        } = lineage.get_newest();
        let number = number.unwrap_or(newest.get_postgres_timeline());
        let segment_lsn = segment_size.round_down(start_lsn);
        let mut stream = Self {
            client,
            lineage,
            timeline: newest.with_postgres_timeline(number),
            switch: None,
            scanner: RecordScanner::new(segment_lsn, segment_size),
            scan_cursor: Cursor::new(segment_lsn),
            held_chunks: VecDeque::new(),
            held_lsn: segment_lsn,
            repeat_cursor: None,
            complete_lsn: segment_lsn,
            sent_lsn: start_lsn,
        };
        stream.update_switch()?;
        if let Some(switch) = stream.switch.filter(|switch| switch.lsn < start_lsn) {
            let (start, fork) = (format_lsn(start_lsn), format_lsn(switch.lsn));
            let message = format!(
                "requested starting point {start} on timeline {number} is not in this database's history, which forked from it at {fork}"
            );
            return Err(build_error("XX000", message));
        }
        Ok(stream)
    }

    pub(super) fn get_sent_lsn(&self) -> Lsn {
        self.sent_lsn
    }

    fn update_switch(&mut self) -> Result<(), PostgresError> {
        let (newest, number) = (
            self.lineage.get_newest().id,
            self.timeline.get_postgres_timeline(),
        );
        if self.timeline == newest {
            return Ok(());
        }
        let history = self.lineage.build_history(newest);
        let lsn = history.find_fork_lsn(number).ok_or_else(|| {
            build_error(
                "XX000",
                format!("requested timeline {number} is not in this database's history"),
            )
        })?;
        let next_number = history
            .0
            .iter()
            .map(|entry| entry.0)
            .find(|&next| next > number);
        let next_number = next_number.unwrap_or(newest.get_postgres_timeline());
        self.switch = Some(TimelineSwitch { lsn, next_number });
        Ok(())
    }

    /// Waits through outages of the store, and through a failover until its successor is linked.
    pub(super) async fn next_item(&mut self) -> Result<StreamItem, PostgresError> {
        let mut backoff = SUCCESSOR_BACKOFF;
        loop {
            let mut end_lsn = self.complete_lsn;
            if let Some(switch) = self.switch {
                if self.sent_lsn >= switch.lsn {
                    return Ok(StreamItem::End(switch));
                }
                // The promoted server has replayed every record below its switch LSN.
                if self.scan_cursor.lsn >= switch.lsn {
                    end_lsn = switch.lsn;
                }
            }
            if self.sent_lsn < end_lsn {
                let data = self.take_scanned_bytes(end_lsn).await?;
                self.sent_lsn = self.sent_lsn + data.len() as u64;
                return Ok(StreamItem::Data(data));
            }
            if self.scan_cursor.lsn - self.held_lsn > MAX_HELD_BYTES {
                self.held_chunks.clear();
                self.held_lsn = self.scan_cursor.lsn;
            }
            let read = self.scan_cursor.read_chunk(
                self.client,
                self.lineage,
                self.timeline,
                Lsn(u64::MAX),
            );
            if let Some(data) = read.await? {
                self.complete_lsn = self.scanner.scan_data(&data);
                self.held_chunks.push_back(data);
            } else {
                tokio::time::sleep(backoff.next_delay()).await;
                refresh_lineage(self.client, self.lineage).await?;
                self.update_switch()?;
            }
        }
    }

    /// Returns a prefix of the bytes from `sent_lsn` to `end_lsn`.
    async fn take_scanned_bytes(&mut self, end_lsn: Lsn) -> Result<Bytes, PostgresError> {
        let lsn = self.sent_lsn;
        if lsn < self.held_lsn {
            let cursor = self.repeat_cursor.get_or_insert_with(|| Cursor::new(lsn));
            let read = cursor.read_chunk(
                self.client,
                self.lineage,
                self.timeline,
                end_lsn.min(self.held_lsn),
            );
            return read
                .await?
                .ok_or_else(|| build_removal_error(self.lineage, self.timeline, lsn));
        }
        self.repeat_cursor = None;
        loop {
            let chunk = self.held_chunks.front_mut().expect("end_lsn is scanned");
            let is_skipped = self.held_lsn < lsn;
            let byte_count = if is_skipped { lsn } else { end_lsn } - self.held_lsn;
            let data = chunk.split_to(chunk.len().min(byte_count as usize));
            self.held_chunks.pop_front_if(|chunk| chunk.is_empty());
            self.held_lsn = self.held_lsn + data.len() as u64;
            if !is_skipped {
                return Ok(data);
            }
        }
    }
}

/// A position in the committed WAL of a PostgreSQL timeline.
struct Cursor {
    lsn: Lsn,
    source: Option<Source>,
    /// The sealed timelines whose end it has reached.
    exhausted_timelines: BTreeSet<TimelineId>,
}

struct Source {
    timeline: TimelineId,
    subscription: Subscription,
}

impl Cursor {
    fn new(lsn: Lsn) -> Self {
        Self {
            lsn,
            source: None,
            exhausted_timelines: BTreeSet::new(),
        }
    }

    /// Returns the next bytes of `timeline` below `max_lsn`, or `None` at the end of a sealed timeline
    /// that has no successor in `lineage`.
    ///
    /// It reads the oldest timeline that has them: a successor copies its first segment only once it is
    /// ingested, and a sealed timeline lacks what its promoted standby had received beyond the quorum.
    async fn read_chunk(
        &mut self,
        client: &Client,
        lineage: &Lineage,
        timeline: TimelineId,
        max_lsn: Lsn,
    ) -> Result<Option<Bytes>, PostgresError> {
        loop {
            let (catalog, lsn) = (client.get_catalog_client().get_catalog(), self.lsn);
            let mut candidates = lineage
                .iter_shared_ends(timeline)
                .filter(|(spec, end_lsn)| {
                    lsn < *end_lsn && !self.exhausted_timelines.contains(&spec.id)
                })
                .peekable();
            let Some(&(first, _)) = candidates.peek() else {
                return Ok(None);
            };
            let has_bytes =
                |(spec, _): &(TimelineSpec, _)| catalog.get_archive_start_lsn(spec) <= lsn;
            let result = match candidates.find(has_bytes) {
                Some((spec, end_lsn)) => {
                    self.read_source(client, spec.id, end_lsn.min(max_lsn))
                        .await
                }
                // A timeline that is sealed inside the zeros of a WAL switch has a successor that starts after them.
                None if !self.exhausted_timelines.is_empty()
                    && lsn < first.start_lsn
                    && first.start_lsn - lsn < first.segment_size.to_bytes() =>
                {
                    let byte_count = MAX_CHUNK_BYTES.min(first.start_lsn.min(max_lsn) - lsn);
                    Ok(Some(vec![0; byte_count as usize].into()))
                }
                None => return Err(build_removal_error(lineage, timeline, lsn)),
            };
            match result {
                Ok(Some(data)) => {
                    self.lsn = lsn + data.len() as u64;
                    return Ok(Some(data));
                }
                Ok(None) => {}
                Err(ClientError::Refused {
                    refusal: Refusal::BeforeStart { .. },
                    ..
                }) => {
                    return Err(build_removal_error(lineage, timeline, lsn));
                }
                // Another gateway may reach a quorum, and keepalives would hold the client here.
                Err(error @ ClientError::NoQuorum { .. }) => return Err(error.into()),
                Err(error) if error.is_transient() => {
                    tracing::warn!(%timeline, %error, "a replication client waits");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Returns `None` once `timeline` is exhausted.
    async fn read_source(
        &mut self,
        client: &Client,
        timeline: TimelineId,
        max_lsn: Lsn,
    ) -> Result<Option<Bytes>, ClientError> {
        let (reader, lsn) = (client.get_reader(), self.lsn);
        self.source.take_if(|source| source.timeline != timeline);
        let source = match &mut self.source {
            Some(source) => source,
            source => {
                let subscription = reader.subscribe(timeline, lsn).await?;
                source.insert(Source {
                    timeline,
                    subscription,
                })
            }
        };
        let max_lsn = max_lsn.min(lsn + MAX_CHUNK_BYTES);
        let data = match source.subscription.peek_item().await? {
            SubscriptionItem::Data(data) => data.slice(..data.len().min((max_lsn - lsn) as usize)),
            SubscriptionItem::Gap(range) => {
                reader
                    .read_range(timeline, lsn..range.end.min(max_lsn))
                    .await?
            }
            SubscriptionItem::Sealed(_) => {
                self.exhausted_timelines.insert(timeline);
                self.source = None;
                return Ok(None);
            }
        };
        source.subscription.skip_bytes(data.len());
        Ok(Some(data))
    }
}

/// Has the SQLSTATE and the text of PostgreSQL's own error, which tools match.
fn build_removal_error(lineage: &Lineage, timeline: TimelineId, lsn: Lsn) -> PostgresError {
    let segment_size = lineage.get_newest().segment_size;
    let file = WalFileName {
        postgres_timeline: timeline.get_postgres_timeline(),
        segment: segment_size.get_index(lsn),
    };
    let name = file.format_name(segment_size);
    build_error(
        "58P01",
        format!("requested WAL segment {name} has already been removed"),
    )
}
