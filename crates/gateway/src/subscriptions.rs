//! The `Subscribe` call. All calls for one timeline share the client library's feed.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use walbroker_client::{Subscription, SubscriptionItem};
use walbroker_core::{Lsn, TimelineId};
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{SubscribeRequest, SubscribeResponse};

use crate::access::Caller;
use crate::failures::convert_error;
use crate::reads::check_lsn;
use crate::service::{ResponseStream, Service};

/// A stalled call holds one response, which counts toward its tenant's share of memory.
const MAX_DATA_BYTES: u64 = 256 << 10;
/// A pushed response of this size never waits for that share, which other calls may have filled.
const MAX_UNRESERVED_BYTES: usize = 8 << 10;

struct SubscribeCall {
    service: Service,
    caller: Caller,
    timeline: TimelineId,
    subscription: Subscription,
}

impl Service {
    pub(crate) async fn start_subscription(
        &self,
        caller: Caller,
        request: SubscribeRequest,
    ) -> Result<ResponseStream<SubscribeResponse>, Failure> {
        let spec = self.find_timeline(&caller, &request.timeline).await?;
        let reader = self.client.get_reader();
        let start_lsn = match request.start_lsn {
            Some(lsn) => Lsn(lsn),
            None => reader
                .get_commit_lsn(spec.id)
                .await
                .map_err(convert_error)?,
        };
        let first_lsn = self.get_archive_start_lsn(&spec);
        check_lsn("start_lsn", start_lsn, first_lsn, Lsn(u64::MAX))?;
        let subscription = reader.subscribe(spec.id, start_lsn).await;
        let mut subscription = subscription.map_err(convert_error)?;
        subscription.set_repair_epoch(request.repair_epoch);
        self.metrics.subscriptions.inc();
        let mut call = SubscribeCall {
            service: self.clone(),
            caller,
            timeline: spec.id,
            subscription,
        };
        // A client takes the first response for progress, and would repeat a failing call at once.
        call.peek_item().now_or_never().transpose()?;
        let first_response = SubscribeResponse {
            lsn: start_lsn.0,
            repair_epoch: request.repair_epoch,
            ..SubscribeResponse::default()
        };
        let later_responses = stream::try_unfold(Some(call), |call| async {
            let Some(mut call) = call else {
                return Ok(None);
            };
            let shutdown = call.service.shutdown.clone();
            let response = shutdown.run_until_cancelled(call.build_next_response());
            let response = response.await.ok_or_else(|| {
                Failure::new(Reason::Unavailable, "the gateway is shutting down")
            })??;
            let call = (!response.is_sealed).then_some(call);
            Ok(Some((response, call)))
        });
        let responses = stream::iter([Ok(first_response)]).chain(later_responses);
        Ok(responses.boxed())
    }
}

impl Drop for SubscribeCall {
    fn drop(&mut self) {
        self.service.metrics.subscriptions.dec();
    }
}

impl SubscribeCall {
    async fn build_next_response(&mut self) -> Result<SubscribeResponse, Failure> {
        let lsn = self.subscription.get_lsn();
        let data = match self.peek_item().await? {
            SubscriptionItem::Data(data) if data.len() <= MAX_UNRESERVED_BYTES => data,
            SubscriptionItem::Data(data) => {
                // A call that waits for memory must not keep the feed's chunk alive.
                let byte_count = data.len() as u64;
                drop(data);
                self.fetch_bytes(byte_count).await?
            }
            SubscriptionItem::Gap(range) => self.fetch_bytes(range.end - range.start).await?,
            SubscriptionItem::Sealed(end_lsn) => {
                return Ok(SubscribeResponse {
                    lsn: end_lsn.0,
                    commit_lsn: end_lsn.0,
                    is_sealed: true,
                    ..SubscribeResponse::default()
                });
            }
        };
        (self
            .service
            .reauthorize_consumer(&self.caller, self.timeline))
        .await?;
        self.subscription.skip_bytes(data.len());
        let metrics = &self.service.metrics;
        metrics.subscribed_bytes.inc_by(data.len() as u64);
        let commit_lsn = self.subscription.get_commit_lsn();
        Ok(SubscribeResponse {
            lsn: lsn.0,
            commit_lsn: commit_lsn.max(self.subscription.get_lsn()).0,
            data,
            is_sealed: false,
            repair_epoch: self.subscription.get_repair_epoch(),
        })
    }

    /// Returns a prefix of the next `byte_count` bytes, which are committed, once the tenant's share
    /// has room for it.
    async fn fetch_bytes(&mut self, byte_count: u64) -> Result<Bytes, Failure> {
        let (lsn, byte_count) = (self.subscription.get_lsn(), byte_count.min(MAX_DATA_BYTES));
        let reservation = self.service.reserve_response(&self.caller, byte_count);
        let _memory = reservation.await;
        if let SubscriptionItem::Data(mut data) = self.peek_item().await? {
            data.truncate(byte_count as usize);
            return Ok(data);
        }
        let reader = self.service.client.get_reader();
        let read = reader.read_range(self.timeline, lsn..lsn + byte_count);
        read.await.map_err(convert_error)
    }

    async fn peek_item(&mut self) -> Result<SubscriptionItem, Failure> {
        self.subscription.peek_item().await.map_err(convert_error)
    }
}
