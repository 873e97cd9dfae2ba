//! What a replica tells the node's health monitor.

use walbroker_core::TimelineId;
use walbroker_core::protocol::Refusal;
use walbroker_core::rules::compute_retention_allowance;
use walbroker_health::{Cause, ReplicaDetail};

use super::Replica;
use crate::context::Context;

/// Larger than the appends that a nearly full node still accepts from quiet timelines.
const TEST_APPEND_BYTES: u64 = 64 << 10;

impl Replica {
    /// Returns whether a quiescent replica that retains `retained_bytes` could refuse appends.
    pub(crate) fn may_refuse_quiescent(context: &Context, retained_bytes: u64) -> bool {
        let usage = context.disk_usage;
        let used_bytes = usage.used_bytes + context.disk.get_unsynced_bytes() + TEST_APPEND_BYTES;
        !context.observations.refused_appends.is_empty()
            || retained_bytes
                >= compute_retention_allowance(used_bytes, usage.budget_bytes)
                    .min(context.settings.timeline_retention_bytes)
    }

    pub(crate) fn iter_problems(
        &self,
        context: &Context,
    ) -> impl Iterator<Item = (TimelineId, Cause, String)> + use<> {
        let timeline = self.spec.id;
        let alarm = self.alarm.map(|alarm| {
            let detail = self
                .find_mismatched_segment()
                .map(|segment| format!("segment {segment}"));
            (timeline, alarm.into(), detail.unwrap_or_default())
        });
        // A larger append has a lower limit, so a writer can be blocked while a small one would pass.
        let byte_count = context
            .observations
            .refused_appends
            .get(&timeline)
            .map_or(TEST_APPEND_BYTES, |&(_, bytes)| {
                bytes.max(TEST_APPEND_BYTES)
            });
        let refusal = self
            .check_retention(context, byte_count)
            .err()
            .filter(|refusal| matches!(refusal, Refusal::RetentionExceeded { .. }))
            .map(|refusal| (timeline, Cause::AppendsRefused, refusal.to_string()));
        alarm.into_iter().chain(refusal)
    }

    /// Returns whether a complete segment waits for a consumer that has no stream here.
    pub(crate) fn is_awaiting_consumer(&self) -> bool {
        let complete_lsn = self.spec.segment_size.round_down(self.acceptor.commit_lsn);
        self.get_released_lsn().max(self.spec.start_lsn) < complete_lsn && !self.streams.is_leased()
    }

    pub(crate) fn build_detail(&self) -> ReplicaDetail {
        ReplicaDetail {
            spec: self.spec,
            consumer_node: self.consumer_node,
            stream_epoch: self.streams.get_epoch(),
            is_streaming: self.streams.is_leased(),
            is_hibernating: false,
        }
    }
}
