//! The actions of a log node that wait for its disk or the object store.

use walbroker_catalog::{AdmissionChange, Change};
use walbroker_core::TimelineId;
use walbroker_log_node_core::{Action, Completion, UploadOutcome, WrittenSegment};

use super::{Environment, Input};
use crate::partials::{PartialRequest, PartialTask, Procedure};
use crate::store::{StoreReply, StoreRequest};

/// Reads the task's bytes, and then either completes it or sends its store request.
pub(super) fn start_task(environment: &mut Environment<'_>, action: Action) {
    let request = build_request(environment, action);
    continue_task(environment, request)
}

/// Sends the next request of `task`, which has got `reply`, or completes it.
pub(super) fn continue_partial_task(
    environment: &mut Environment<'_>,
    mut task: PartialTask,
    reply: StoreReply,
) {
    let request = match reply {
        StoreReply::Partial(reply) => {
            task.replies.push(reply);
            task.advance_task()
        }
        _ => Err(task.to_failure()),
    };
    continue_task(environment, request)
}

fn continue_task(environment: &mut Environment<'_>, request: Result<StoreRequest, Completion>) {
    if let Ok(StoreRequest::PutPartial(task, PartialRequest::Create(range, data))) = &request {
        environment.world.check_partial(task.timeline, range, data);
        let coverage = &mut environment.world.coverage;
        coverage.count_variant("partial_put", &task.procedure);
    }
    match request {
        Ok(request @ (StoreRequest::VerifySegment(..) | StoreRequest::DelegateComparison(..))) => {
            environment
                .world
                .request_verification(environment.id, request)
        }
        Ok(request) => environment
            .world
            .send_store_request(environment.id, request),
        Err(completion @ Completion::Read { .. }) => {
            let (world, id) = (&mut *environment.world, environment.id);
            let latency = world.draw_read_latency(id.node);
            world.schedule_input(latency, id, Input::Completion(completion));
        }
        Err(completion) => environment.defer_input(Input::Completion(completion)),
    }
}

fn build_request(
    environment: &mut Environment<'_>,
    action: Action,
) -> Result<StoreRequest, Completion> {
    let (world, node) = (&mut *environment.world, environment.id.node);
    match action {
        Action::Read { task, plan } => Err(Completion::Read {
            task,
            result: world
                .read_plan(node, &plan)
                .ok_or_else(|| "read failed".to_owned()),
        }),
        Action::ReadWithPeers { task, plan } => Err(Completion::Read {
            task,
            result: world
                .read_or_fetch_plan(node, &plan)
                .ok_or_else(|| "read failed".to_owned()),
        }),
        Action::Upload { plan, segment } => {
            let timeline = plan.timeline;
            let data = world
                .read_or_fetch_plan(node, &plan)
                .ok_or(Completion::Upload {
                    timeline,
                    segment,
                    outcome: UploadOutcome::Failed,
                })?;
            world.check_segment(timeline, segment, &data);
            Ok(StoreRequest::PutSegment(timeline, segment, data))
        }
        Action::CompareSegment {
            plan,
            segment,
            may_delegate,
        } => {
            let timeline = plan.timeline;
            let failure = Completion::CompareSegment {
                timeline,
                segment,
                outcome: UploadOutcome::Failed,
            };
            let Some(data) = world.read_or_fetch_plan(node, &plan) else {
                return Err(failure);
            };
            let has_timed_out = world.is_store_timing_out(node);
            if may_delegate && (has_timed_out || !world.draw_store_success(node)) {
                Ok(StoreRequest::DelegateComparison(timeline, segment, data))
            } else if has_timed_out {
                Err(failure)
            } else {
                Ok(StoreRequest::CompareSegment(timeline, segment, data))
            }
        }
        Action::Archive {
            task, plan, mode, ..
        } => {
            let outcome = None;
            let data = world
                .read_or_fetch_plan(node, &plan)
                .ok_or(Completion::Archive { task, outcome })?;
            start_procedure(
                plan.timeline,
                Procedure::Archive(task, plan.range.start, data, mode),
            )
        }
        Action::SweepPartials {
            timeline,
            segment_size,
            archive_start_lsn,
        } => start_procedure(timeline, Procedure::Sweep(segment_size, archive_start_lsn)),
        Action::Audit(plan) => {
            let is_found = world.read_or_fetch_plan(node, &plan).is_some();
            Err(Completion::Audit {
                timeline: plan.timeline,
                is_found: (is_found || world.draw_store_success(node)).then_some(is_found),
            })
        }
        Action::ExcludeNodes(nodes) => {
            let unix_seconds = world.now.as_secs();
            let changes = Change::build_exclusions(nodes, unix_seconds);
            Ok(StoreRequest::CommitChanges(changes))
        }
        Action::AdmitNode(generation) => {
            let change = AdmissionChange::Admit { generation };
            Ok(StoreRequest::CommitChanges(vec![Change::ChangeAdmission {
                node,
                change,
            }]))
        }
        Action::VerifySegment(written) => Ok(StoreRequest::VerifySegment(
            written.timeline,
            written.segment,
        )),
        Action::ProbeStore => Ok(StoreRequest::Probe),
        action => panic!("node {node} has the unexpected action {action:?}"),
    }
}

fn start_procedure(timeline: TimelineId, procedure: Procedure) -> Result<StoreRequest, Completion> {
    let task = PartialTask {
        timeline,
        procedure,
        replies: Vec::new(),
    };
    task.advance_task()
}

pub(super) fn build_completion(request: &StoreRequest, reply: StoreReply) -> Option<Completion> {
    let is_success = matches!(reply, StoreReply::Success);
    let outcome = match reply {
        StoreReply::Success => UploadOutcome::Stored,
        StoreReply::Conflict => UploadOutcome::Mismatch,

        _ => UploadOutcome::Failed,
    };
    match (request, reply) {
        (&StoreRequest::PutSegment(timeline, segment, _), StoreReply::Success) => {
            Some(Completion::SegmentWritten(WrittenSegment {
                timeline,
                segment,
                digest: Default::default(),
            }))
        }
        (
            &(StoreRequest::PutSegment(timeline, segment, _)
            | StoreRequest::VerifySegment(timeline, segment)),
            _,
        ) => Some(Completion::Upload {
            timeline,
            segment,
            outcome,
        }),
        (
            &(StoreRequest::CompareSegment(timeline, segment, ..)
            | StoreRequest::DelegateComparison(timeline, segment, _)),
            _,
        ) => Some(Completion::CompareSegment {
            timeline,
            segment,
            outcome,
        }),
        // The drivers of replacements and expiries commit too, without an action of the node.
        (StoreRequest::CommitChanges(changes), _) => matches!(
            changes.first(),
            Some(Change::ChangeAdmission {
                change: AdmissionChange::Exclude { .. } | AdmissionChange::Admit { .. },
                ..
            })
        )
        .then_some(Completion::ChangeAdmission),
        (StoreRequest::Probe, _) => Some(Completion::ProbeStore {
            is_writable: is_success,
        }),
        _ => None,
    }
}
