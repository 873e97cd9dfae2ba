//! Runs in which replicas hibernate, and most timelines are idle at any time.

use std::time::Duration;

use walbroker_core::TimelineId;

use super::RandomRun;

/// Adds hibernation to the kind of run that the other bits of a seed select.
pub const HIBERNATION_SEED_BIT: u64 = 1 << 40;

/// The shortest lets replicas hibernate between the requests of a live writer.
pub(super) const HIBERNATION_DELAYS: [Duration; 3] = [
    Duration::ZERO,
    Duration::from_millis(300),
    Duration::from_secs(1),
];

/// Each timeline is written during one of this many phases.
const PHASE_COUNT: u64 = 4;
const PHASE_SECONDS: u64 = 2;

impl RandomRun {
    /// Returns whether `timeline` receives no appends now.
    pub(super) fn is_idle(&self, timeline: TimelineId) -> bool {
        let world = &self.simulation.world;
        let phase = (world.now.as_secs() / PHASE_SECONDS).wrapping_add(timeline.low);
        world.settings.has_hibernation() && !phase.is_multiple_of(PHASE_COUNT)
    }

    pub(super) fn check_hibernation(&mut self) {
        if self.simulation.world.settings.has_hibernation() {
            self.simulation.check_hibernation();
            self.simulation
                .world
                .coverage
                .count_path("hibernation.checked");
        }
    }
}
