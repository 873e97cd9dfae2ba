//! The actions of a log node that wait for its disk or the object store.

use walbroker_catalog::{AdmissionChange, Change};
use walbroker_core::storage::DeletionIntent;
use walbroker_log_node_core::{Action, Completion, UploadOutcome, WrittenSegment};

use super::{Environment, Input};
use crate::store::{StoreReply, StoreRequest, TailObject};

/// Reads the task's bytes, and then either completes it or sends its store request.
pub(super) fn start_task(environment: &mut Environment<'_>, action: Action) {
    match build_request(environment, action) {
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
        Action::Offload { tail, plans } => {
            let (mut data, mut ranges, mut unreadable_indexes) =
                (Vec::new(), Vec::new(), Vec::new());
            for (index, plan) in plans.iter().enumerate() {
                if let Some(part) = world.read_or_fetch_plan(node, plan) {
                    data.extend(part);
                    ranges.push((plan.timeline, plan.range.clone()));
                } else if plan.has_tail() && unreadable_indexes.len() + 1 < plans.len() {
                    data.resize(data.len() + plan.get_byte_count() as usize, 0);
                    unreadable_indexes.push(index);
                } else {
                    return Err(Completion::Offload {
                        tail,
                        is_stored: false,
                        unreadable_indexes,
                    });
                }
            }
            let data = data.into();
            Ok(StoreRequest::PutTail(
                node,
                tail,
                TailObject {
                    data,
                    ranges,
                    unreadable_indexes,
                },
            ))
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
        Action::ListTails => Ok(StoreRequest::ListTails(node)),
        Action::ProbeStore => Ok(StoreRequest::Probe),
        Action::DeleteTail(tail) => {
            let generation = world.disks[&node].marker.expect("the node is running");
            Ok(StoreRequest::PutIntent(
                node,
                DeletionIntent { tail, generation },
            ))
        }
        action => panic!("node {node} has the unexpected action {action:?}"),
    }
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
        (&StoreRequest::PutTail(_, tail, ref object), _) => Some(Completion::Offload {
            tail,
            is_stored: is_success,
            unreadable_indexes: object.unreadable_indexes.clone(),
        }),
        (StoreRequest::ListTails(_), StoreReply::Tails(tails)) => {
            Some(Completion::ListTails(Some(tails)))
        }
        (StoreRequest::CommitChanges(_), _) => Some(Completion::ChangeAdmission),
        (StoreRequest::ListTails(_), _) => Some(Completion::ListTails(None)),
        (StoreRequest::Probe, _) => Some(Completion::ProbeStore {
            is_writable: is_success,
        }),
        _ => None,
    }
}
