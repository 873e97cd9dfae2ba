//! The recent bytes of one timeline, and the position of each subscription in it.
//!
//! A [`Feed`] never waits for a [`Cursor`]. A cursor whose next byte the feed lacks reads it from the
//! replicas, so a stalled subscription holds no memory here and delays no other.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use walbroker_core::Lsn;

use crate::reader::ReadError;

/// Consecutive chunks are joined up to this size, so that a late cursor needs few steps.
const MAX_JOINED_BYTES: usize = 64 << 10;

/// A change of a [`Feed`].
#[derive(Clone, Debug, PartialEq)]
pub enum FeedUpdate<Error = ReadError> {
    /// Every byte below `lsn` is committed, and so is `data`, which starts there and may be empty.
    Committed { lsn: Lsn, data: Bytes },
    /// Drops the bytes below this LSN.
    Evicted(Lsn),
    /// A replica follows a sealed term. The end of the log is not final until a quorum does.
    SealStarted,
    /// The timeline is deleted, or has had no quorum for the timeout.
    Failed(Error),
    /// The log has this repair epoch. After an earlier one, the feed begins again at `start_lsn`.
    EpochStarted { repair_epoch: u64, start_lsn: Lsn },
    /// The quorum is back.
    Recovered,
}

impl FeedUpdate {
    /// Lets a driver add what it knows about each session.
    pub fn map_error<T>(self, convert: impl FnOnce(ReadError) -> T) -> FeedUpdate<T> {
        match self {
            Self::Committed { lsn, data } => FeedUpdate::Committed { lsn, data },
            Self::Evicted(lsn) => FeedUpdate::Evicted(lsn),
            Self::SealStarted => FeedUpdate::SealStarted,
            Self::Failed(error) => FeedUpdate::Failed(convert(error)),
            Self::EpochStarted {
                repair_epoch,
                start_lsn,
            } => FeedUpdate::EpochStarted {
                repair_epoch,
                start_lsn,
            },
            Self::Recovered => FeedUpdate::Recovered,
        }
    }
}

/// What all subscriptions to one timeline share.
#[derive(Clone, Debug)]
pub struct Feed<Error = ReadError> {
    /// In log order, possibly with gaps. None is empty.
    chunks: VecDeque<(Lsn, Bytes)>,
    commit_lsn: Lsn,
    has_seal: bool,
    failure: Option<Error>,
    repair_epoch: Option<u64>,
}

impl<Error> Feed<Error> {
    /// Creates the feed of a timeline whose log begins at `start_lsn`.
    pub fn new(start_lsn: Lsn) -> Self {
        Self {
            chunks: VecDeque::new(),
            commit_lsn: start_lsn,
            has_seal: false,
            failure: None,
            repair_epoch: None,
        }
    }

    /// Returns an LSN below which every byte is committed.
    pub fn get_commit_lsn(&self) -> Lsn {
        self.commit_lsn
    }

    /// Returns the repair epoch of the log, once a replica has named one.
    pub fn find_repair_epoch(&self) -> Option<u64> {
        self.repair_epoch
    }

    /// Returns whether `update` can end the [`Step::Wait`] of a cursor.
    pub fn apply_update(&mut self, update: FeedUpdate<Error>) -> bool {
        match update {
            FeedUpdate::Committed { lsn, data } => {
                self.commit_lsn = lsn + data.len() as u64;
                if !data.is_empty() {
                    self.chunks.push_back((lsn, data));
                }
            }
            FeedUpdate::Evicted(end_lsn) => {
                while (self.chunks.pop_front_if(|(lsn, _)| *lsn < end_lsn)).is_some() {}
                if self.chunks.is_empty() {
                    self.chunks.shrink_to_fit();
                }
                return false;
            }
            FeedUpdate::EpochStarted {
                repair_epoch,
                start_lsn,
            } => {
                if self.repair_epoch.replace(repair_epoch).is_some() {
                    self.chunks.clear();
                    self.commit_lsn = start_lsn;
                }
            }
            FeedUpdate::SealStarted => self.has_seal = true,
            FeedUpdate::Failed(error) => self.failure = Some(error),
            FeedUpdate::Recovered => {
                self.failure = None;
                return false;
            }
        }
        true
    }

    /// Returns the bytes at `lsn`, or else the LSN at which the feed has bytes again.
    fn find_data(&self, lsn: Lsn) -> Result<Bytes, Lsn> {
        let index = self
            .chunks
            .partition_point(|(start_lsn, data)| *start_lsn + data.len() as u64 <= lsn);
        let (start_lsn, first) = self.chunks.get(index).ok_or(self.commit_lsn)?;
        if *start_lsn > lsn {
            return Err(*start_lsn);
        }
        let first = first.slice((lsn - *start_lsn) as usize..);
        let mut byte_count = first.len();
        let later_chunks = self.chunks.range(index + 1..);
        let mut later_chunks = later_chunks
            .take_while(|(start_lsn, data)| {
                let is_adjacent = *start_lsn == lsn + byte_count as u64;
                byte_count += data.len();
                is_adjacent && byte_count <= MAX_JOINED_BYTES
            })
            .peekable();
        if later_chunks.peek().is_none() {
            return Ok(first);
        }
        let mut joined = first.to_vec();
        later_chunks.for_each(|(_, data)| joined.extend_from_slice(data));
        Ok(joined.into())
    }
}

/// What a subscription does next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step<Error = ReadError> {
    /// Deliver these bytes, and call [`Cursor::advance_position`].
    Deliver(Bytes),
    /// Read a prefix of this committed range from the replicas, and deliver that.
    Read(Range<Lsn>),
    /// Run [`crate::reader::Operation::FindSealedEnd`], and call [`Cursor::set_sealed_lsn`].
    FindSealedEnd,
    /// Wait for an update of the feed.
    Wait,
    /// The timeline is sealed at this LSN, and no byte is left.
    End(Lsn),
    Fail(Error),
}

/// The position of one subscription.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    lsn: Lsn,
    sealed_lsn: Option<Lsn>,
}

impl Cursor {
    /// Creates a cursor whose first byte is at `lsn`, which may be above the end of the log.
    pub fn new(lsn: Lsn) -> Self {
        Self {
            lsn,
            sealed_lsn: None,
        }
    }

    /// Returns the LSN of the next byte.
    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Records the delivery of `byte_count` bytes.
    pub fn advance_position(&mut self, byte_count: usize) {
        self.lsn = self.lsn + byte_count as u64;
    }

    /// Records the permanent end of the timeline.
    pub fn set_sealed_lsn(&mut self, lsn: Lsn) {
        self.sealed_lsn = Some(lsn);
    }

    /// Returns the next step. Every byte that is known to be committed precedes a failure.
    pub fn select_step<Error: Clone>(&self, feed: &Feed<Error>) -> Step<Error> {
        let next_lsn = match feed.find_data(self.lsn) {
            Ok(data) => return Step::Deliver(data),
            Err(next_lsn) => next_lsn,
        };
        match (self.sealed_lsn, &feed.failure) {
            _ if self.lsn < next_lsn => Step::Read(self.lsn..next_lsn),
            (Some(end_lsn), _) if self.lsn < end_lsn => Step::Read(self.lsn..end_lsn),
            (Some(end_lsn), _) => Step::End(end_lsn),
            (None, Some(error)) => Step::Fail(error.clone()),
            (None, None) if feed.has_seal => Step::FindSealedEnd,
            (None, None) => Step::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_feed(chunks: &[(u64, &'static str)]) -> Feed<&'static str> {
        let mut feed = Feed::new(Lsn(0));
        for &(lsn, data) in chunks {
            let (lsn, data) = (Lsn(lsn), data.into());
            assert!(feed.apply_update(FeedUpdate::Committed { lsn, data }));
        }
        feed
    }

    fn select_step(feed: &Feed<&'static str>, lsn: u64) -> Step<&'static str> {
        Cursor::new(Lsn(lsn)).select_step(feed)
    }

    #[test]
    fn cursor_joins_adjacent_chunks_and_reads_gaps() {
        let feed = build_feed(&[(10, "ab"), (12, "cd"), (20, "ef"), (30, "")]);
        assert_eq!(select_step(&feed, 0), Step::Read(Lsn(0)..Lsn(10)));
        assert_eq!(select_step(&feed, 11), Step::Deliver("bcd".into()));
        assert_eq!(select_step(&feed, 14), Step::Read(Lsn(14)..Lsn(20)));
        assert_eq!(select_step(&feed, 20), Step::Deliver("ef".into()));
        assert_eq!(select_step(&feed, 22), Step::Read(Lsn(22)..Lsn(30)));
        assert_eq!(select_step(&feed, 30), Step::Wait);
        assert_eq!(select_step(&feed, 31), Step::Wait);
    }

    #[test]
    fn cursor_reads_evicted_bytes() {
        let mut feed = build_feed(&[(0, "ab"), (2, "cd")]);
        assert!(!feed.apply_update(FeedUpdate::Evicted(Lsn(2))));
        assert_eq!(select_step(&feed, 1), Step::Read(Lsn(1)..Lsn(2)));
        assert_eq!(select_step(&feed, 2), Step::Deliver("cd".into()));
    }

    #[test]
    fn failure_follows_the_committed_bytes_until_the_recovery() {
        let mut feed = build_feed(&[(0, "ab")]);
        feed.apply_update(FeedUpdate::Failed("no quorum"));
        assert_eq!(select_step(&feed, 0), Step::Deliver("ab".into()));
        assert_eq!(select_step(&feed, 2), Step::Fail("no quorum"));
        feed.apply_update(FeedUpdate::Recovered);
        assert_eq!(select_step(&feed, 2), Step::Wait);
    }

    #[test]
    fn cursor_ends_at_the_sealed_lsn_and_not_at_the_last_pushed_byte() {
        let mut feed = build_feed(&[(0, "ab")]);
        feed.apply_update(FeedUpdate::SealStarted);
        let mut cursor = Cursor::new(Lsn(2));
        assert_eq!(cursor.select_step(&feed), Step::FindSealedEnd);
        cursor.set_sealed_lsn(Lsn(5));
        assert_eq!(cursor.select_step(&feed), Step::Read(Lsn(2)..Lsn(5)));
        cursor.advance_position(3);
        assert_eq!(cursor.select_step(&feed), Step::End(Lsn(5)));
    }
}
