//! Runs in which log expires, by request and by age, beside holds that come and go.

use std::time::Duration;

use rand::RngExt;
use walbroker_catalog::{Change, Hold, HoldChange, RetentionPolicy, RetentionScope};
use walbroker_core::{Lsn, TenantId};

use super::RandomRun;
use crate::store::StoreRequest;
use crate::world::Event;

/// Adds retention to the kind of run that the other bits of a seed select.
pub const RETENTION_SEED_BIT: u64 = 1 << 42;

const STEPS_PER_CHANGE: u32 = 6;
/// A request can wait this long in a paused committer, while holds and policies change.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(3);

impl RandomRun {
    pub(super) fn change_retention(&mut self) {
        if !self.simulation.world.settings.has_retention
            || !self.rng.random_ratio(1, STEPS_PER_CHANGE)
        {
            return;
        }
        let change = match self.rng.random_range(0..8) {
            0 => Some(self.draw_policy()),
            1..4 => Some(self.draw_hold_change()),
            _ => self.draw_expiry(),
        };
        let world = &mut self.simulation.world;
        let (delay, changes) = (
            world.draw_duration(MAX_COMMIT_DELAY),
            Vec::from_iter(change),
        );
        world.schedule_event(
            delay,
            Event::Store(StoreRequest::CommitChanges(changes), None),
        );
    }

    /// A hold keeps segments on the disks, which convergence does not permit.
    pub(super) fn release_holds(&mut self) {
        if self.simulation.world.settings.has_retention {
            self.simulation.run_for(MAX_COMMIT_DELAY);
        }
        for timeline in self.list_timelines() {
            for Hold { name, id, .. } in self.simulation.get_catalog().list_holds(timeline) {
                let change = HoldChange::Release { name, id };
                self.simulation
                    .commit_change(Change::ChangeHold { timeline, change });
            }
        }
    }

    fn draw_policy(&mut self) -> Change {
        let scopes = [
            RetentionScope::Cluster,
            RetentionScope::Tenant(TenantId(0)),
            RetentionScope::Timeline(self.draw_timeline()),
        ];
        let ages = [
            None,
            Some(None),
            Some(Some(1)),
            Some(Some(3)),
            Some(Some(9)),
        ];
        let age = self.draw_item(&ages);
        Change::SetRetentionPolicy {
            scope: self.draw_item(&scopes),
            policy: age.map(|max_age_seconds| RetentionPolicy { max_age_seconds }),
        }
    }

    fn draw_hold_change(&mut self) -> Change {
        let timeline = self.draw_timeline();
        let lsns = self.simulation.get_archive_start_lsn(timeline).0
            ..=self.simulation.get_committed_lsn(timeline).0;
        let (name, lsn) = ("backup".to_owned(), Lsn(self.rng.random_range(lsns)));
        let change = match self.simulation.get_catalog().list_holds(timeline).pop() {
            None => HoldChange::Create { name, lsn },
            Some(hold) if self.rng.random() => HoldChange::Advance {
                name,
                id: hold.id,
                lsn,
            },
            Some(hold) => HoldChange::Release { name, id: hold.id },
        };
        Change::ChangeHold { timeline, change }
    }

    /// Plans with the last report of any member, however old.
    fn draw_expiry(&mut self) -> Option<Change> {
        let timeline = self.draw_timeline();
        let spec = self.simulation.get_spec(timeline);
        let node = self.draw_item(&spec.membership.members);
        let progress = self.simulation.get_progress(node, timeline)?;
        let end_lsn = self.simulation.get_committed_lsn(timeline);
        let lsn = Lsn(self.rng.random_range(0..=2 * end_lsn.0)).min(end_lsn);
        let (expiry, _) = self
            .simulation
            .get_catalog()
            .plan_expiry(&spec, &progress, lsn);
        Some(Change::ExpireLog(expiry))
    }
}
