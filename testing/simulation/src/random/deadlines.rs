//! The time limits of P2 and P3, which hold while two replicas of each timeline work.

use std::collections::VecDeque;
use std::time::Duration;

use walbroker_core::{Lsn, TimelineId};

use crate::Simulation;
use crate::timeline::round_to_segment;

const DELIVERY_LIMIT: Duration = Duration::from_secs(10);
const UPLOAD_LIMIT: Duration = Duration::from_secs(30);

/// Committed LSNs, each with the time by which it must be delivered or stored.
#[derive(Default)]
pub(super) struct Deadlines {
    deliveries: VecDeque<(Duration, TimelineId, Lsn)>,
    uploads: VecDeque<(Duration, TimelineId, Lsn)>,
}

impl Deadlines {
    pub(super) fn check_deadlines(&mut self, simulation: &mut Simulation) {
        let (now, catalog) = (simulation.world.now, simulation.world.catalog.clone());
        for spec in catalog.iter_timelines() {
            let lsn = simulation.get_committed_lsn(spec.id);
            self.deliveries
                .push_back((now + DELIVERY_LIMIT, spec.id, lsn));
            self.uploads
                .push_back((now + UPLOAD_LIMIT, spec.id, round_to_segment(lsn)));
        }
        while let Some((_, timeline, lsn)) = self.deliveries.pop_front_if(|entry| entry.0 <= now) {
            let is_delivered = simulation.world.is_branch(timeline)
                || catalog.is_deleted(timeline)
                || simulation.get_applied_lsn(timeline) >= Some(lsn);
            assert!(
                is_delivered,
                "P3: {timeline} is not delivered up to {lsn} within {DELIVERY_LIMIT:?}"
            );
            simulation.world.coverage.count_path("deadline.delivery");
        }
        while let Some((_, timeline, lsn)) = self.uploads.pop_front_if(|entry| entry.0 <= now) {
            let is_stored =
                catalog.is_deleted(timeline) || simulation.get_stored_lsn(timeline) >= lsn;
            assert!(
                is_stored,
                "P2: {timeline} is not stored up to {lsn} within {UPLOAD_LIMIT:?}"
            );
            simulation.world.coverage.count_path("deadline.upload");
        }
    }
}
