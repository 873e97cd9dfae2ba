//! Answers the probes of peers in time, even while the event loop is far behind its input.
//!
//! A server that misses probes is replaced, and its replacements must replay its shards beside their own. If
//! it is only overloaded, they are likely to be next.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::Status;
use walbroker_page_core::{CheckpointView, PAUSED_LAG, PROBE_INTERVAL, ShardLags};
use walbroker_remote_store::checkpoints::ShardView;
use walbroker_service::Liveness;

/// It leaves most of the probe's timeout to the network and the peer.
const EVENT_LOOP_TIMEOUT: Duration = Duration::from_millis(300);

/// What a probe needs of the event loop.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct ShardReport {
    /// The claimed shards, each with its manifest number and the nonce of its claim.
    pub(crate) claims: Vec<(u32, u64, Option<u64>)>,
    pub(crate) lags: ShardLags,
}

impl ShardReport {
    pub(crate) fn new<'a>(views: impl Iterator<Item = &'a ShardView>, lags: ShardLags) -> Self {
        let claims = views.map(|it| {
            (
                it.get_shard().0,
                it.get_manifest_number(),
                it.get_claim_nonce(),
            )
        });
        Self {
            claims: claims.collect(),
            lags,
        }
    }
}

#[derive(Default)]
pub(crate) struct ProbeAnswers(Mutex<Option<ShardReport>>);

impl ProbeAnswers {
    /// Returns `report`. If that is late although the event loop runs, it returns the last one with every shard
    /// lagging, so that no peer relies on this server to have caught up. A blocked event loop stays silent.
    pub(crate) async fn wait_for_report(
        &self,
        liveness: &Liveness,
        report: impl Future<Output = Result<ShardReport, Status>>,
    ) -> Result<ShardReport, Status> {
        let mut report = std::pin::pin!(report);
        loop {
            if let Ok(result) = timeout(EVENT_LOOP_TIMEOUT, &mut report).await {
                return result.inspect(|report| *self.0.lock() = Some(report.clone()));
            }
            if liveness.get_stall_duration() < PROBE_INTERVAL
                && let Some(mut last) = self.0.lock().clone()
            {
                last.lags.values_mut().for_each(|lag| *lag = PAUSED_LAG);
                return Ok(last);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use tokio::time::sleep;
    use walbroker_core::ShardId;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_event_loop_answers_as_lagging_and_a_blocked_one_is_silent() {
        let (answers, liveness) = (ProbeAnswers::default(), Liveness::default());
        let create_report = |lag| ShardReport {
            claims: vec![(3, 7, Some(1))],
            lags: [(ShardId(3), lag)].into(),
        };
        let answer = answers.wait_for_report(&liveness, ready(Ok(create_report(0))));
        assert_eq!(answer.await.unwrap(), create_report(0));

        liveness.record_tick();
        let probe_late_loop = || {
            timeout(
                PROBE_INTERVAL,
                answers.wait_for_report(&liveness, pending()),
            )
        };
        let answer = probe_late_loop().await.unwrap();
        assert_eq!(answer.unwrap(), create_report(PAUSED_LAG));
        sleep(PROBE_INTERVAL).await;
        assert!(probe_late_loop().await.is_err());
    }
}
