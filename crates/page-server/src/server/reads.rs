//! Page reads in the event loop: validation, and waiting for `min_lsn`.

use std::collections::BTreeMap;

use tokio::time::Instant;
use tonic::Status;
use walbroker_catalog::{ConsumerSpec, TimelineSpec};
use walbroker_core::{Lsn, ShardId, TenantId, TimelineId};
use walbroker_page_core::PageLookup;
use walbroker_remote_store::checkpoints::PageKey;

use super::{Reply, Server};
use crate::page_loader::PageSnapshot;

pub(crate) struct PageRead {
    /// `None` may read every timeline.
    pub(crate) tenant: Option<TenantId>,
    pub(crate) page: PageKey,
    pub(crate) min_lsn: Lsn,
    pub(crate) deadline: Instant,
    pub(crate) reply: Reply<PageSnapshot>,
}

/// Keyed by timeline, `min_lsn` and arrival number. A read has no consumer until the catalog has its timeline.
pub(super) type WaitingReads = BTreeMap<(TimelineId, Lsn, u64), (Option<ConsumerSpec>, PageRead)>;

fn describe_loss(timeline: TimelineId, lsn: Lsn, archive_start_lsn: Lsn) -> String {
    format!(
        "the checkpoint of timeline {timeline} ends at LSN {lsn}, and its log below LSN {archive_start_lsn} has expired"
    )
}

impl Server {
    /// Returns the shard and the error of `lost_timeline`, while its reads would still fail.
    pub(super) fn find_lost_checkpoint(&self) -> Option<(ShardId, String)> {
        let spec = self
            .shards
            .get_catalog()
            .get_timeline(self.lost_timeline?)?;
        match (spec.consumer, self.shards.find_page(&spec, 0, Lsn(0))) {
            (
                ConsumerSpec::Shard(shard),
                PageLookup::Lost {
                    lsn,
                    archive_start_lsn,
                },
            ) => Some((shard, describe_loss(spec.id, lsn, archive_start_lsn))),
            _ => None,
        }
    }

    pub(super) fn handle_read(&mut self, read: PageRead) {
        let spec = self.shards.get_catalog().get_timeline(read.page.timeline);
        match self.capture_snapshot(&read, spec).transpose() {
            Some(result) => {
                if (result.as_ref()).is_err_and(|status| status.code() == tonic::Code::DataLoss) {
                    self.lost_timeline = Some(read.page.timeline);
                }
                _ = read.reply.send(result);
            }
            None => {
                self.shards.wake_timeline(read.page.timeline);
                self.read_count += 1;
                let key = (read.page.timeline, read.min_lsn, self.read_count);
                (self.waiting_reads).insert(key, (spec.map(|spec| spec.consumer), read));
            }
        }
    }

    /// Returns `None` while the shard is not loaded or `min_lsn` is not applied.
    fn capture_snapshot(
        &self,
        read: &PageRead,
        spec: Option<TimelineSpec>,
    ) -> Result<Option<PageSnapshot>, Status> {
        let PageKey {
            timeline,
            page_number,
        } = read.page;
        // The event loop has yet to apply that catalog, and then repeats the read.
        if spec.is_none()
            && self
                .shared
                .catalog
                .get_catalog()
                .get_timeline(timeline)
                .is_some()
        {
            return Ok(None);
        }
        let Some(spec) = spec.filter(|spec| read.tenant.is_none_or(|tenant| tenant == spec.tenant))
        else {
            return Err(Status::not_found(format!(
                "timeline {timeline} is not in the catalog"
            )));
        };
        match self.shards.find_page(&spec, page_number, read.min_lsn) {
            PageLookup::Ready(view, recent) => Ok(Some(PageSnapshot {
                view: view.clone(),
                catalog: self.shards.get_catalog().clone(),
                spec,
                page: read.page,
                recent,
            })),
            PageLookup::Waiting => Ok(None),
            PageLookup::Lost {
                lsn,
                archive_start_lsn,
            } => Err(Status::data_loss(describe_loss(
                timeline,
                lsn,
                archive_start_lsn,
            ))),
            // The shard's other server may have loaded it before the loss.
            PageLookup::Damaged(error) => Err(Status::unavailable(error)),
            PageLookup::NotServed => {
                self.shared.catalog.request_refresh();
                Err(Status::failed_precondition(format!(
                    "page server {} does not own timeline {timeline}",
                    self.shared.node
                )))
            }
        }
    }

    /// Answers the reads of `timeline` that wait for at most `applied_lsn`.
    pub(super) fn resume_reads(&mut self, timeline: TimelineId, applied_lsn: Lsn) {
        let range = (timeline, Lsn(0), 0)..=(timeline, applied_lsn, u64::MAX);
        for (_, (_, read)) in Vec::from_iter(self.waiting_reads.extract_if(range, |_, _| true)) {
            self.handle_read(read);
        }
    }

    /// Repeats the waiting reads after the catalog has changed.
    pub(super) fn revalidate_reads(&mut self) {
        for (_, read) in std::mem::take(&mut self.waiting_reads).into_values() {
            self.handle_read(read);
        }
    }

    /// Repeats only the waiting reads of `shard`, because each takes a lookup in the whole fleet's catalog.
    pub(super) fn revalidate_shard_reads(&mut self, shard: ShardId) {
        let expected = Some(ConsumerSpec::Shard(shard));
        let reads = (self.waiting_reads).extract_if(.., |_, (consumer, _)| *consumer == expected);
        for (_, (_, read)) in Vec::from_iter(reads) {
            self.handle_read(read);
        }
    }

    pub(super) fn expire_reads(&mut self) {
        let now = Instant::now();
        let expired = self.waiting_reads.extract_if(.., |_, (_, read)| {
            read.deadline <= now || read.reply.is_closed()
        });
        for ((timeline, min_lsn, _), (_, read)) in expired {
            let message = match self.shards.find_served_lsn(timeline) {
                Some(lsn) => format!(
                    "timeline {timeline} is applied up to LSN {lsn}, below min_lsn {min_lsn}"
                ),
                None => format!("the shard of timeline {timeline} is not loaded yet"),
            };
            let _ = read.reply.send(Err(Status::deadline_exceeded(message)));
        }
    }
}
