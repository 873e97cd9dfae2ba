//! The `Read` call.

use std::sync::Arc;

use futures::{StreamExt, stream};
use walbroker_core::Lsn;
use walbroker_core::protocol::MAX_CHUNK_BYTES;
use walbroker_proto::gateway::{Failure, Reason};
use walbroker_proto::v1::{ReadRequest, ReadResponse};

use crate::access::Caller;
use crate::failures::convert_error;
use crate::service::{ResponseStream, Service};

impl Service {
    /// Reads each chunk once the caller has taken the previous one, so a stalled call holds only that.
    pub(crate) async fn start_read(
        &self,
        caller: Caller,
        request: ReadRequest,
    ) -> Result<ResponseStream<ReadResponse>, Failure> {
        let spec = self.find_timeline(&caller, &request.timeline).await?;
        let search = self.client.get_reader().get_commit_lsn(spec.id);
        let commit_lsn = search.await.map_err(convert_error)?;
        let first_lsn = self.get_archive_start_lsn(&spec);
        let start_lsn = request.start_lsn.map_or(first_lsn, Lsn);
        let end_lsn = request.end_lsn.map_or(commit_lsn, Lsn);
        for (field, lsn) in [("start_lsn", start_lsn), ("end_lsn", end_lsn)] {
            check_lsn(field, lsn, first_lsn, commit_lsn)?;
        }
        if start_lsn > end_lsn {
            return Err(Failure::new(
                Reason::InvalidArgument,
                format_args!("start_lsn {start_lsn} is above end_lsn {end_lsn}"),
            ));
        }
        let call = Arc::new((self.clone(), caller));
        let chunk_starts = stream::iter((start_lsn.0..end_lsn.0).step_by(MAX_CHUNK_BYTES));
        let chunks = chunk_starts.then(move |lsn| {
            let call = call.clone();
            let range = Lsn(lsn)..end_lsn.min(Lsn(lsn) + MAX_CHUNK_BYTES as u64);
            async move {
                let (service, caller) = &*call;
                let _memory = service
                    .reserve_response(caller, range.end - range.start)
                    .await;
                let read = service.client.get_reader().read_range(spec.id, range);
                let data = read.await.map_err(convert_error)?;
                service.reauthorize_consumer(caller, spec.id).await?;
                service.metrics.read_bytes.inc_by(data.len() as u64);
                Ok(ReadResponse { lsn, data })
            }
        });
        Ok(chunks.boxed())
    }
}

/// Fails unless `lsn`, the value of `field`, is in the log from `start_lsn` to `end_lsn`.
pub(crate) fn check_lsn(
    field: &str,
    lsn: Lsn,
    start_lsn: Lsn,
    end_lsn: Lsn,
) -> Result<(), Failure> {
    if lsn < start_lsn {
        let message = format_args!("{field} {lsn} is below the first readable LSN, {start_lsn}");
        Err(Failure::new(Reason::BeforeStart, message).with_lsn(start_lsn))
    } else if lsn > end_lsn {
        let message = format_args!("{field} {lsn} is above the end of the log, {end_lsn}");
        Err(Failure::new(Reason::AfterEnd, message).with_lsn(end_lsn))
    } else {
        Ok(())
    }
}
