//! The calls that write: admits their requests, and passes them to the writer tasks.

use std::hash::BuildHasher;

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use tokio::sync::mpsc;
use walbroker_core::flow::{Account, MemoryOwner, Reservation};
use walbroker_core::{Lsn, Term, TimelineId};
use walbroker_gateway_core::Request;
use walbroker_proto::MemoryQueue;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{
    AppendRequest, AppendResponse, OpenTimelineRequest, OpenTimelineResponse,
};

use crate::access::{Caller, parse_timeline};
use crate::calls::{Call, CallGuard, Waiter, compute_cost};
use crate::permits::TenantPermits;
use crate::writer_task::{Submission, SubmissionBatch};

/// What the unfinished appends of all tenants share. A lone tenant's sessions may use half.
const APPEND_MEMORY_BYTES: u64 = 256 << 20;
/// The requests of one tenant that the writer tasks have yet to take. Another tenant's request waits
/// behind at most these, however many calls that tenant has.
pub(crate) const MAX_QUEUED_COUNT: usize = 1024;

/// The entrance to the writer tasks.
pub(crate) struct Writers {
    /// `queue_permits` bounds each channel.
    tasks: Vec<mpsc::UnboundedSender<SubmissionBatch>>,
    memory: MemoryQueue,
    queue_permits: TenantPermits,
}

impl Writers {
    pub(crate) fn new(tasks: Vec<mpsc::UnboundedSender<SubmissionBatch>>) -> Self {
        Self {
            tasks,
            memory: MemoryQueue::new(APPEND_MEMORY_BYTES),
            queue_permits: TenantPermits::new(MAX_QUEUED_COUNT),
        }
    }

    pub(crate) async fn open_timeline(
        &self,
        caller: Caller,
        request: OpenTimelineRequest,
    ) -> Result<OpenTimelineResponse, Failure> {
        let timeline = parse_timeline(&request.timeline)?;
        let previous_term = request.previous_term.map(Term);
        let request = Request::Open { previous_term };
        let call = self.execute_request(caller, timeline, request, 0).await?;
        Ok(call
            .0
            .take_opening()
            .expect("a successful opening has a term"))
    }

    pub(crate) async fn append_data(
        &self,
        caller: Caller,
        append: AppendRequest,
    ) -> Result<AppendResponse, Failure> {
        let (timeline, request) = parse_append(&append, Bytes::copy_from_slice)?;
        let (lsn, data_bytes) = (Lsn(append.lsn), append.data.len());
        drop(append);
        self.execute_request(caller, timeline, request, data_bytes)
            .await?;
        let end_lsn = (lsn + data_bytes as u64).0;
        Ok(AppendResponse { end_lsn })
    }

    /// A unary call cannot wait for memory, because its request is already in memory.
    async fn execute_request(
        &self,
        caller: Caller,
        timeline: TimelineId,
        request: Request,
        data_bytes: usize,
    ) -> Result<CallGuard, Failure> {
        let (account, cost) = (
            Account::Requests(caller.get_owner()),
            compute_cost(data_bytes),
        );
        let memory = self.memory.get_budget().try_reserve_burst(account, cost);
        let memory = memory.ok_or_else(|| {
            let identity = caller.identity;
            let message =
                format_args!("the uncommitted appends of {identity} fill its share of the gateway");
            Failure::new(Reason::Overloaded, message)
        })?;
        let guard = Call::start(caller, memory);
        let call = guard.0.clone();
        call.charge_requests(cost);
        let waiter = Waiter { call, id: 0, cost };
        let submission = Submission {
            timeline,
            request,
            waiter,
        };
        self.submit_requests(guard.0.caller.get_owner(), vec![submission])
            .await;
        guard.0.response_signal.notified().await;
        match guard
            .0
            .take_results()
            .and_then(|mut results| results.failures.pop())
        {
            Some(failure) => Err(failure.into()),
            None => Ok(guard),
        }
    }

    /// Waits until the share of `owner` admits more appends, and returns an empty reservation of it.
    pub(crate) async fn wait_for_memory(&self, owner: MemoryOwner) -> Reservation {
        self.memory
            .reserve_memory(Account::Requests(owner), 0)
            .await
    }

    pub(crate) fn create_reservation(&self, owner: MemoryOwner) -> Reservation {
        self.memory
            .get_budget()
            .create_reservation(Account::Requests(owner))
    }

    /// Passes at most [`MAX_QUEUED_COUNT`] requests of `owner` to the tasks of their timelines.
    pub(crate) async fn submit_requests(&self, owner: MemoryOwner, submissions: Vec<Submission>) {
        let mut permits = self
            .queue_permits
            .acquire_permits(owner, submissions.len())
            .await;
        let mut batches: Vec<_> = self.tasks.iter().map(|_| Vec::new()).collect();
        for submission in submissions {
            // The tables of a task index by the low bits of the same hash.
            let hash = FxBuildHasher.hash_one(submission.timeline) >> 32;
            batches[hash as usize % self.tasks.len()].push(submission);
        }
        for (task, submissions) in self.tasks.iter().zip(batches) {
            if !submissions.is_empty() {
                let _permits = permits
                    .split(submissions.len())
                    .expect("each request has a permit");
                // A task ends only with the process.
                _ = task.send(SubmissionBatch {
                    submissions,
                    _permits,
                });
            }
        }
    }
}

/// `copy_data` is needed because a slice would keep its whole message in memory.
pub(crate) fn parse_append(
    append: &AppendRequest,
    copy_data: impl FnOnce(&[u8]) -> Bytes,
) -> Result<(TimelineId, Request), Failure> {
    let timeline = parse_timeline(&append.timeline)?;
    if append.term == 0 {
        let message = "term is 0, expected the term that OpenTimeline has returned";
        return Err(Failure::new(Reason::InvalidArgument, message));
    }
    let request = Request::Append {
        term: Term(append.term),
        lsn: Lsn(append.lsn),
        data: copy_data(&append.data),
    };
    Ok((timeline, request))
}
