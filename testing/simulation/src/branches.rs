//! Creates branches as the client library does, and reads inherited bytes as a log node's driver does.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use walbroker_catalog::{Catalog, Change, ConsumerSpec, Fork, TimelineRequest};
use walbroker_core::{Lsn, NodeId, SegmentIndex, TimelineId};

use crate::process::Input;
use crate::store::Manifest;
use crate::world::World;
use crate::{OPERATOR, SEGMENT_BYTES, Simulation};

/// A timeline's id is the index of its shard.
pub(crate) const MAX_CREATED_TIMELINE_COUNT: usize = 32;

/// A branch that the operator creates.
#[derive(Clone, Copy, Debug)]
pub struct BranchPlan {
    pub parent: TimelineId,
    pub fork_lsn: Lsn,
    pub members: [NodeId; 3],
    /// The time between the replica's answer and the commit, in which anything may happen to the parent.
    pub commit_delay: Duration,
}

/// Returns the key under which `catalog` finds segment `index` of `timeline`.
pub(crate) fn find_segment_key(
    catalog: &Catalog,
    timeline: TimelineId,
    index: SegmentIndex,
) -> (TimelineId, SegmentIndex) {
    let size = SEGMENT_BYTES.try_into().expect("it is a segment size");
    (catalog.find_segment_owner(timeline, size, index), index)
}

impl World {
    /// Creates the branch without a consumer, unless the catalog refuses it.
    pub(crate) fn commit_branch(&mut self, plan: BranchPlan) {
        let index = self.store.manifests.len();
        let fork = Fork {
            timeline: TimelineId::from(index as u128),
            parent: plan.parent,
            lsn: plan.fork_lsn,
            unix_millis: self.now.as_millis() as u64,
        };
        let (request, change) = match self.catalog.plan_branch(fork, Some(ConsumerSpec::NONE)) {
            Ok(_) if index >= MAX_CREATED_TIMELINE_COUNT => return,
            Ok(result) => result,
            Err(error) => return self.coverage.count_variant("fork.refused", &error),
        };
        let members = Some(plan.members);
        let specs = (self.catalog).place_timelines(&[TimelineRequest { members, ..request }]);
        let creation = Change::CreateTimeline(specs.expect("the fleet has three racks")[0]);
        let mut catalog = Catalog::clone(&self.catalog);
        if catalog.apply_changes([creation, change]).is_err() {
            return;
        }
        let previous = std::mem::replace(&mut self.catalog, Rc::new(catalog));
        self.trace_line(format_args!(
            "catalog {}: {fork:?}",
            self.catalog.get_version()
        ));
        self.store
            .manifests
            .insert(fork.timeline, Manifest::default());
        self.record_fork(&previous, fork);
        self.earlier_catalogs.push(previous);
    }

    /// Returns `range` of the incomplete segment of `timeline`, with the catalog of `node`.
    pub(crate) fn read_stored_range(
        &mut self,
        node: NodeId,
        timeline: TimelineId,
        range: Range<Lsn>,
    ) -> Option<Bytes> {
        let catalog = &self.node_catalogs[&node];
        let mut data = Vec::new();
        for (owner, range) in catalog.list_partial_owners(timeline, range) {
            if owner != timeline {
                self.coverage.count_path("fork.inherited_partial_read");
            }
            data.extend(self.read_partial_range(owner, range)?);
        }
        Some(data.into())
    }
}

impl Simulation {
    /// Makes the operator start to create a branch. It gives up after its reader's timeout.
    pub fn request_branch(&mut self, plan: BranchPlan) {
        self.send_input(OPERATOR, Input::Branch(plan));
    }

    /// Returns the branches that were created, oldest first.
    pub fn list_branches(&self) -> Vec<TimelineId> {
        self.world.history.forks.keys().copied().collect()
    }
}
