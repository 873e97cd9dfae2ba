//! Checks of the store's identity, the verification of objects by other log nodes, and
//! processes that use a copy of the store.

use std::time::Duration;

use rand::seq::SliceRandom;
use walbroker_core::NodeId;
use walbroker_core::store_verification::{
    HEDGE_SETTINGS, VerificationResult, VerificationRound, VerifierReply,
};

use crate::process::Input;
use crate::store::{StoreReply, StoreRequest};
use crate::world::{Event, ProcessId, World};
use crate::{LOG_NODES, Shutdown, Simulation};

impl World {
    /// Answers `request`, which names an object that `process` has stored, with
    /// [`Input::StoreReply`].
    pub(crate) fn request_verification(&mut self, process: ProcessId, request: StoreRequest) {
        let latency = self.draw_latency();
        self.schedule_event(latency, Event::Store(request, Some(process)));
    }

    fn is_trusted(&self, process: ProcessId) -> bool {
        self.relocated_processes.get(&process) != Some(&false)
    }
}

impl Simulation {
    /// Executes a request of `process`. A write to a copy succeeds and leaves the fleet's store as it
    /// is, so the checkers fail if it makes a replica trim.
    pub(crate) fn answer_store_request(&mut self, process: ProcessId, request: StoreRequest) {
        use StoreRequest::*;
        let is_relocated = self.world.relocated_processes.contains_key(&process);
        let (reply, duration) = match request {
            VerifySegment(..) => match self.confirm_identity(process) {
                (StoreReply::Success, _) => self.verify_object(process),
                failure => failure,
            },
            VerifyManifest(..) => self.verify_object(process),
            DelegateComparison(timeline, segment, ref data) => {
                match self.world.store.segments.get(&(timeline, segment)) == Some(data) {
                    true => self.verify_object(process),
                    false => (StoreReply::Failure, Duration::ZERO),
                }
            }
            CompareSegment(..) if is_relocated => self.confirm_identity(process),
            // The check of the identity runs beside the requests.
            PutPartial(..) | ReadPartials(..) | DeletePartials(..) if is_relocated => {
                self.confirm_identity(process)
            }
            _ if !is_relocated => (
                self.world.apply_store_request(request.clone()),
                Duration::ZERO,
            ),
            // A probe fails, as it does in a suspended process.
            PutSegment(..) => (StoreReply::Success, Duration::ZERO),
            _ => (StoreReply::Failure, Duration::ZERO),
        };
        let delay = duration + self.world.draw_latency();
        self.world
            .schedule_input(delay, process, Input::StoreReply(request, reply));
    }

    fn confirm_identity(&mut self, process: ProcessId) -> (StoreReply, Duration) {
        let world = &mut self.world;
        let duration = world.reserve_link(process.node, 0);
        if world.relocated_processes.contains_key(&process) {
            world.coverage.count_path("copy.Denied");
        } else if world.draw_store_success(process.node) && !world.draw_false_not_found() {
            return (StoreReply::Success, duration);
        }
        (StoreReply::Failure, duration)
    }

    fn verify_object(&mut self, writer: ProcessId) -> (StoreReply, Duration) {
        let world = &mut self.world;
        let is_writer_relocated = world.relocated_processes.contains_key(&writer);
        let mut verifiers =
            Vec::from_iter(LOG_NODES.into_iter().filter(|&node| node != writer.node));
        verifiers.shuffle(&mut world.rng);
        let mut round = VerificationRound::new(world.is_trusted(writer), verifiers.len());
        let mut duration = world.reserve_link(verifiers[0], 0);
        let result = verifiers.into_iter().find_map(|node| {
            let host = &self.hosts[&node];
            let is_cut_off = world.faults.iter().any(|fault| {
                fault.blocks_packet(writer.node, node) || fault.blocks_packet(node, writer.node)
            });
            if host.process.is_none() || is_cut_off || !world.draw_store_success(node) {
                duration += HEDGE_SETTINGS.min_delay;
                return None;
            }
            let is_relocated = world.relocated_processes.contains_key(&host.id);
            round.record_reply(VerifierReply {
                has_object: is_relocated == is_writer_relocated && !world.draw_false_not_found(),
                is_trusted: world.is_trusted(host.id),
            })
        });
        let result = result.unwrap_or(round.finish_round());
        let path = if is_writer_relocated {
            "copy"
        } else {
            "verification"
        };
        world.coverage.count_variant(path, &result);
        match result {
            VerificationResult::Verified => (StoreReply::Success, duration),
            // A denied process keeps writing here, which can only do more harm than its suspension.
            _ => (StoreReply::Failure, duration + HEDGE_SETTINGS.min_delay),
        }
    }

    /// Restarts `node` with a copy of the object store. Its next start uses the original again.
    pub fn relocate_store(&mut self, node: NodeId) {
        self.stop_node(node, Shutdown::Crash);
        self.start_node(node);
        self.world
            .relocated_processes
            .insert(self.hosts[&node].id, false);
    }

    /// Makes the store name of the running `node` lead to that copy, until its next start.
    pub fn redirect_store(&mut self, node: NodeId) {
        self.world
            .relocated_processes
            .insert(self.hosts[&node].id, true);
    }
}
