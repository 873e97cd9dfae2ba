//! Lets log expire during the load, by a policy and on request, beside holds that come and go.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;
use walbroker_catalog::{RetentionPolicy, RetentionScope};
use walbroker_core::{Lsn, TimelineId};

use super::coordinator::Coordinator;
use crate::history::{HistoryWriter, Observation, RetentionStep, get_time};
use crate::load::{TimelinePlan, mix_seed};
use crate::polling::poll_until;

const HOLD_NAME: &str = "scenario";
const STEP_INTERVAL: Duration = Duration::from_millis(50);

impl Coordinator {
    /// Returns once the load has ended and every hold is released.
    pub(super) async fn run_retention(&self) -> Result<()> {
        let Some(settings) = &self.plan.scenario.retention else {
            return Ok(());
        };
        let path = self.evidence_directory.join("retention.history");
        let history = RefCell::new(HistoryWriter::create(&path)?);
        let max_age_seconds = Some(settings.max_age.as_secs());
        let policy = Some(RetentionPolicy { max_age_seconds });
        let change = self
            .client
            .set_retention_policy(RetentionScope::Cluster, policy);
        change.await?;
        let record_step = |timeline: &TimelinePlan, step| {
            let observation = Observation::Retention(step);
            let mut history = history.borrow_mut();
            history.record_observation(get_time(), timeline.index, observation);
        };
        let timelines = self.plan.timelines.iter();
        let timelines = Vec::from_iter(timelines.take(settings.operated_timelines as usize));
        let operators = timelines.iter().map(async |timeline| {
            let seed = mix_seed(self.plan.scenario.seed, timeline.id.low);
            let [mut hold_random, mut expiry_random] = [seed, !seed].map(SmallRng::seed_from_u64);
            let holds = async {
                while get_time() < self.get_end_time() {
                    let duration = settings.max_age.mul_f64(hold_random.random_range(0.0..2.0));
                    let lsn = self.draw_lsn(timeline.id, &mut hold_random).await;
                    let record_step = |step| record_step(timeline, step);
                    self.hold_log(timeline.id, lsn, duration, record_step).await;
                }
            };
            let expiries = async {
                while get_time() < self.get_end_time() {
                    sleep(*[STEP_INTERVAL, settings.max_age].choose(&mut expiry_random)?).await;
                    let lsn = self.draw_lsn(timeline.id, &mut expiry_random).await;
                    record_step(timeline, RetentionStep::ExpiryRequested(lsn));
                    _ = self.client.expire_log(timeline.id, lsn).await;
                }
                Some(())
            };
            tokio::join!(holds, expiries);
        });
        let description = "the release of the holds";
        self.wait_with_deadline(description, join_all(operators))
            .await;
        history.into_inner().flush_entries()
    }

    /// Returns an LSN that was readable a moment ago, or zero.
    pub(super) async fn draw_lsn(&self, timeline: TimelineId, random: &mut SmallRng) -> Lsn {
        let start_lsn = self.client.get_archive_start_lsn(timeline).await;
        let end_lsn = self.client.get_reader().get_commit_lsn(timeline).await;
        match (start_lsn, end_lsn) {
            (Ok(start_lsn), Ok(end_lsn)) => Lsn(random.random_range(start_lsn.0..=end_lsn.0)),
            _ => Lsn(0),
        }
    }

    /// A creation that fails may have had its effect, so the release follows in any case.
    async fn hold_log(
        &self,
        timeline: TimelineId,
        lsn: Lsn,
        duration: Duration,
        record_step: impl Fn(RetentionStep),
    ) {
        if self
            .client
            .create_hold(timeline, HOLD_NAME, lsn)
            .await
            .is_ok()
        {
            sleep(duration).await;
            record_step(RetentionStep::HoldEnded(lsn));
        }
        poll_until(async || {
            let Ok(catalog) = self.client.get_catalog_client().refresh_catalog().await else {
                return false;
            };
            match catalog.require_hold(timeline, HOLD_NAME) {
                Ok(hold) => self.client.release_hold(timeline, &hold).await.is_ok(),
                Err(_) => true,
            }
        })
        .await;
        sleep(duration.max(STEP_INTERVAL)).await;
    }
}
