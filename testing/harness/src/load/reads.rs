//! Reads log ranges and pages, and reduces each result to what the checker needs.

use std::ops::Range;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;
use walbroker_client::{Client, ClientError, LogReader, Page, PageReadError, PageReader, Refusal};
use walbroker_core::{Lsn, TimelineId};

use super::TimelineIndex;
use crate::history::{Micros, Read, ReadResult, compute_checksum, get_time};

/// Above the 10 s in which a stream must resume, so that a slow read is not taken for a failed one.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

/// A log reader and a page reader with connections of their own.
#[derive(Clone)]
pub(crate) struct Readers {
    pub(crate) log: LogReader,
    pages: PageReader,
}

impl Readers {
    pub(crate) fn new(client: &Client) -> Self {
        let (transport, catalog) = (client.get_transport(), client.get_catalog_client().clone());
        Self {
            log: LogReader::start(transport.clone(), catalog.clone(), READ_TIMEOUT),
            pages: PageReader::new(transport.clone(), catalog.subscribe())
                .with_catalog_refresh(move || catalog.request_refresh()),
        }
    }

    pub(crate) async fn read_range(&self, timeline: TimelineId, range: Range<Lsn>) -> ReadResult {
        match self.log.read_range(timeline, range.clone()).await {
            Ok(data) => describe_range(range, &data),
            Err(ClientError::Refused {
                refusal: Refusal::BeforeStart { start_lsn },
                ..
            }) => ReadResult::Expired {
                lsn: range.start,
                start_lsn,
            },
            Err(error) => ReadResult::Failed(error.to_string()),
        }
    }

    pub(crate) async fn read_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        min_lsn: Lsn,
    ) -> ReadResult {
        let read = (self.pages).get_page(timeline, page_number, min_lsn, READ_TIMEOUT);
        describe_page(page_number, min_lsn, read.await)
    }

    /// The result has the requested `lsn`, whichever the server has named.
    pub(crate) async fn read_past_page(
        &self,
        timeline: TimelineId,
        page_number: u32,
        lsn: Lsn,
    ) -> ReadResult {
        let read = (self.pages).get_past_page(timeline, page_number, lsn, READ_TIMEOUT);
        describe_page(
            page_number,
            lsn,
            read.await.map(|page| Page { lsn, ..page }),
        )
    }
}

fn describe_page(
    page_number: u32,
    min_lsn: Lsn,
    result: Result<Page, PageReadError>,
) -> ReadResult {
    match result {
        Ok(page) => ReadResult::Page {
            page_number,
            min_lsn,
            lsn: page.lsn,
            checksum: compute_checksum(&page.data),
        },
        Err(error) => ReadResult::PageFailed(error.to_string()),
    }
}

/// A writer process's readers, on a thread that ends when this is dropped.
///
/// On the appender's thread, the runtime would poll only 61 tasks between two of its iterations.
/// A read takes several polls, so its latency would measure that queue instead of the fleet.
pub(super) struct ReadThread {
    pub(super) readers: Readers,
    pub(super) runtime: Handle,
    _stop_sender: oneshot::Sender<()>,
}

impl ReadThread {
    pub(super) fn start(client: &Client) -> std::io::Result<Self> {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("reads".into());
        thread.spawn(move || runtime.block_on(stop_receiver))?;
        let _context = handle.enter();
        Ok(Self {
            readers: Readers::new(client),
            runtime: handle.clone(),
            _stop_sender: stop_sender,
        })
    }
}

/// Awaits a `read` of the timeline `index` that began at `start_time`, and returns when it ended.
pub(super) async fn measure_read(
    start_time: Micros,
    index: TimelineIndex,
    read: impl Future<Output = ReadResult>,
) -> (Micros, TimelineIndex, Read) {
    let result = read.await;
    let end_time = get_time();
    (
        end_time,
        index,
        Read {
            latency: end_time - start_time,
            is_final: false,
            result,
        },
    )
}

/// Describes `data`, which must fill `range`.
pub(crate) fn describe_range(range: Range<Lsn>, data: &[u8]) -> ReadResult {
    let (byte_count, requested_byte_count) = (data.len() as u64, range.end - range.start);
    if byte_count == requested_byte_count {
        describe_bytes(range.start, data)
    } else {
        ReadResult::WrongLength {
            lsn: range.start,
            byte_count,
            requested_byte_count,
        }
    }
}

/// Describes `data`, which a read returned for `lsn`.
pub(crate) fn describe_bytes(lsn: Lsn, data: &[u8]) -> ReadResult {
    ReadResult::Log {
        lsn,
        byte_count: data.len() as u64,
        checksum: compute_checksum(data),
    }
}
