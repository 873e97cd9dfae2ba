//! Runs the procedures of [`walbroker_core::partial_segments`], with one event for each request.
//!
//! A task is the list of the replies so far. Each step runs the procedure again from its start, until
//! it needs a further reply.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use walbroker_core::partial_segments::{self, ArchiveMode, PartialRead, PartialStore};
use walbroker_core::{Lsn, SegmentIndex, SegmentSize, TimelineId};
use walbroker_log_node_core::{Completion, TaskId};

use crate::SEGMENT_BYTES;
use crate::store::StoreRequest;
use crate::world::World;

#[derive(Clone, Debug)]
pub(crate) enum PartialRequest {
    List,
    Read(Vec<PartialRead>),
    ReadSegment(Range<Lsn>),
    Create(Range<Lsn>, Bytes),
    Delete(Vec<Range<Lsn>>),
}

#[derive(Clone, Debug)]
pub(crate) enum PartialReply {
    Objects(Vec<Range<Lsn>>),
    Data(Vec<Option<Bytes>>),
    Written { is_equal: bool },
}

/// Answers from `replies`, and fails with the first request that has none.
struct Replay<'a>(RefCell<std::slice::Iter<'a, PartialReply>>);

impl Replay<'_> {
    fn take_reply(&self, request: PartialRequest) -> Result<PartialReply, PartialRequest> {
        self.0.borrow_mut().next().cloned().ok_or(request)
    }

    fn take_data(&self, request: PartialRequest) -> Result<Vec<Option<Bytes>>, PartialRequest> {
        match self.take_reply(request)? {
            PartialReply::Data(data) => Ok(data),
            reply => unreachable!("a read got {reply:?}"),
        }
    }
}

impl PartialStore for Replay<'_> {
    type Error = PartialRequest;

    fn get_segment_size(&self) -> SegmentSize {
        SEGMENT_BYTES.try_into().expect("a power of two")
    }

    async fn list_partials(&self) -> Result<Vec<Range<Lsn>>, PartialRequest> {
        match self.take_reply(PartialRequest::List)? {
            PartialReply::Objects(objects) => Ok(objects),
            reply => unreachable!("a listing got {reply:?}"),
        }
    }

    async fn read_partials(
        &self,
        reads: &[PartialRead],
    ) -> Result<Vec<Option<Bytes>>, PartialRequest> {
        self.take_data(PartialRequest::Read(reads.to_vec()))
    }

    async fn read_segment(&self, range: Range<Lsn>) -> Result<Option<Bytes>, PartialRequest> {
        Ok(self
            .take_data(PartialRequest::ReadSegment(range))?
            .remove(0))
    }

    async fn create_partial(&self, range: Range<Lsn>, data: Bytes) -> Result<bool, PartialRequest> {
        let reply = self.take_reply(PartialRequest::Create(range, data))?;
        Ok(matches!(reply, PartialReply::Written { is_equal: true }))
    }

    async fn delete_partials(&self, objects: Vec<Range<Lsn>>) -> Result<(), PartialRequest> {
        self.take_reply(PartialRequest::Delete(objects)).map(drop)
    }
}

/// Returns the result of `procedure` after `replies`, or its next request.
fn replay_procedure<T>(
    replies: &[PartialReply],
    procedure: impl AsyncFnOnce(&Replay<'_>) -> Result<T, PartialRequest>,
) -> Result<T, PartialRequest> {
    let store = Replay(RefCell::new(replies.iter()));
    match pin!(procedure(&store)).poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => unreachable!("a procedure waits only for its store"),
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Procedure {
    Archive(TaskId, Lsn, Bytes, ArchiveMode),
    /// Has the `archive_start_lsn` of the node's catalog.
    Sweep(SegmentSize, Lsn),
}

#[derive(Clone, Debug)]
pub(crate) struct PartialTask {
    pub(crate) timeline: TimelineId,
    pub(crate) procedure: Procedure,
    pub(crate) replies: Vec<PartialReply>,
}

impl PartialTask {
    /// Returns the next request, or else the completion.
    pub(crate) fn advance_task(self) -> Result<StoreRequest, Completion> {
        let result = replay_procedure(&self.replies, async |store| match self.procedure.clone() {
            Procedure::Archive(task, lsn, data, mode) => {
                let outcome = Some(partial_segments::archive_range(store, lsn, data, mode).await?);
                Ok(Completion::Archive { task, outcome })
            }
            Procedure::Sweep(segment_size, archive_start_lsn) => {
                partial_segments::sweep_partials(store, archive_start_lsn).await?;
                Ok(Completion::SweepPartials {
                    timeline: self.timeline,
                    segment_size,
                    has_failed: false,
                })
            }
        });
        match result {
            Ok(completion) => Err(completion),
            Err(request @ PartialRequest::Create(..)) => {
                Ok(StoreRequest::PutPartial(self, request))
            }
            Err(request @ PartialRequest::Delete(_)) => {
                Ok(StoreRequest::DeletePartials(self, request))
            }
            Err(request) => Ok(StoreRequest::ReadPartials(self, request)),
        }
    }

    pub(crate) fn to_failure(&self) -> Completion {
        match self.procedure {
            Procedure::Archive(task, ..) => Completion::Archive {
                task,
                outcome: None,
            },
            Procedure::Sweep(segment_size, _) => Completion::SweepPartials {
                timeline: self.timeline,
                segment_size,
                has_failed: true,
            },
        }
    }
}

impl World {
    /// Runs all requests of `procedure` at one instant.
    fn run_procedure<T>(
        &mut self,
        timeline: TimelineId,
        procedure: impl AsyncFn(&Replay<'_>) -> Result<T, PartialRequest>,
    ) -> T {
        let mut replies = Vec::new();
        loop {
            match replay_procedure(&replies, &procedure) {
                Ok(result) => return result,
                Err(request) => replies.push(self.apply_partial_request(timeline, request)),
            }
        }
    }

    pub(crate) fn read_partial_range(
        &mut self,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Option<Bytes> {
        self.run_procedure(timeline, async |store| {
            partial_segments::read_range(store, range.clone()).await
        })
    }

    pub(crate) fn store_partial_range(&mut self, timeline: TimelineId, lsn: Lsn, data: &Bytes) {
        self.run_procedure(timeline, async |store| {
            partial_segments::archive_range(store, lsn, data.clone(), ArchiveMode::Complete).await
        });
    }

    pub(crate) fn apply_partial_request(
        &mut self,
        timeline: TimelineId,
        request: PartialRequest,
    ) -> PartialReply {
        self.coverage.count_variant("partial", &request);
        let build_key = |range: &Range<Lsn>| (timeline, range.start, range.end);
        let slice = |data: &Bytes, lsn: Lsn, range: &Range<Lsn>| {
            data.slice((range.start - lsn) as usize..(range.end - lsn) as usize)
        };
        match request {
            PartialRequest::List => {
                let mut objects = self.store.list_partials(timeline);
                self.omit_listed_keys(&mut objects);
                PartialReply::Objects(objects)
            }
            PartialRequest::Read(reads) => {
                let results = reads.iter().map(|PartialRead { object, range }| {
                    let data = slice(
                        self.store.partials.get(&build_key(object))?,
                        object.start,
                        range,
                    );
                    (!self.draw_false_not_found()).then_some(data)
                });
                PartialReply::Data(results.collect())
            }
            PartialRequest::ReadSegment(range) => {
                let index = SegmentIndex(range.start.0 / SEGMENT_BYTES);
                let segment = self.store.segments.get(&(timeline, index));
                let data = segment.map(|data| slice(data, Lsn(index.0 * SEGMENT_BYTES), &range));
                PartialReply::Data(vec![data.filter(|_| !self.draw_false_not_found())])
            }
            PartialRequest::Create(range, data) => {
                let stored = self.store.partials.entry(build_key(&range));
                let is_equal = *stored.or_insert(data.clone()) == data;
                PartialReply::Written { is_equal }
            }
            PartialRequest::Delete(objects) => {
                for object in objects {
                    if self.store.partials.remove(&build_key(&object)).is_some() {
                        self.check_partial_deletion(timeline, object);
                    }
                }
                PartialReply::Written { is_equal: true }
            }
        }
    }
}

/// See [`crate::Simulation::back_up_partials`].
#[derive(Debug)]
pub struct PartialBackup(pub(crate) BTreeMap<(TimelineId, Lsn, Lsn), Bytes>);
