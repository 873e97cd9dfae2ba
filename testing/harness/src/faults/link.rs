//! Forwards one direction of TCP connections under changeable conditions.

use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep_until};

/// The bytes in flight in one direction of a connection. Beyond it, the sender's socket fills.
const WINDOW_BYTES: usize = 4 << 20;
const MAX_CHUNK_BYTES: usize = 64 << 10;
/// A capped link sends the bytes of this period at a time.
const BURST_DURATION: Duration = Duration::from_millis(10);

/// What happens to the bytes from one endpoint to another. The default is a healthy link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkConditions {
    /// No byte, end of stream or reset arrives, and no new connection reaches its listener in
    /// either direction. As with TCP retransmission, the bytes arrive once the cut ends.
    pub is_cut: bool,
    pub delay: Duration,
    /// Shared by all connections between the two endpoints.
    pub bytes_per_second: Option<u64>,
}

/// One direction between two endpoints.
pub(super) struct Link {
    pub(super) conditions: watch::Sender<LinkConditions>,
    /// The time until which the bandwidth is used up.
    reserved_until: Mutex<Instant>,
}

impl Default for Link {
    fn default() -> Self {
        Self {
            conditions: watch::Sender::default(),
            reserved_until: Mutex::new(Instant::now()),
        }
    }
}

impl Link {
    /// Waits until something sent at `send_time` arrives, and returns the conditions then.
    pub(super) async fn wait_for_arrival(&self, send_time: Instant) -> LinkConditions {
        let mut receiver = self.conditions.subscribe();
        loop {
            let conditions = *receiver.borrow_and_update();
            let arrival_time = send_time + conditions.delay;
            if !conditions.is_cut && arrival_time <= Instant::now() {
                return conditions;
            }
            tokio::select! {
                _ = receiver.changed() => {}
                () = sleep_until(arrival_time), if !conditions.is_cut => {}
            }
        }
    }

    /// Returns when the end of `source` has arrived or `destination` has failed.
    pub(super) async fn forward_stream(
        &self,
        source: ReadHalf<'_>,
        mut destination: WriteHalf<'_>,
    ) -> io::Result<()> {
        let window = &Semaphore::new(WINDOW_BYTES);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let receive_chunks = async move {
            loop {
                // A reset travels as an end of stream, so that a cut hides it too.
                let chunk = read_chunk(&source).await.unwrap_or_default();
                let is_end = chunk.is_empty();
                let permit = window.acquire_many(chunk.len() as u32).await;
                if sender.send((Instant::now(), chunk, permit)).is_err() || is_end {
                    return Ok(());
                }
            }
        };
        let deliver_chunks = async {
            while let Some((send_time, chunk, _permit)) = receiver.recv().await {
                let mut remainder = &chunk[..];
                loop {
                    let length = match self.wait_for_arrival(send_time).await.bytes_per_second {
                        Some(rate) => self.reserve_bandwidth(remainder.len(), rate).await,
                        None => remainder.len(),
                    };
                    destination.write_all(&remainder[..length]).await?;
                    remainder = &remainder[length..];
                    if remainder.is_empty() {
                        break;
                    }
                }
            }
            destination.shutdown().await
        };
        tokio::try_join!(receive_chunks, deliver_chunks).map(drop)
    }

    /// Waits for the transmission time of up to `max_length` bytes, and returns their count.
    async fn reserve_bandwidth(&self, max_length: usize, bytes_per_second: u64) -> usize {
        let rate = bytes_per_second as f64;
        let length = max_length.min((rate * BURST_DURATION.as_secs_f64()).ceil() as usize);
        let end_time = {
            let mut reserved_until = self.reserved_until.lock();
            // The credit of one burst compensates for the resolution of the timer.
            *reserved_until = (*reserved_until).max(Instant::now() - BURST_DURATION)
                + Duration::from_secs_f64(length as f64 / rate);
            *reserved_until
        };
        sleep_until(end_time).await;
        length
    }
}

/// Returns an empty chunk at the end of the stream. An idle connection holds no buffer.
async fn read_chunk(source: &ReadHalf<'_>) -> io::Result<Vec<u8>> {
    loop {
        source.readable().await?;
        let mut chunk = Vec::with_capacity(MAX_CHUNK_BYTES);
        match source.try_read_buf(&mut chunk) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => {
                chunk.shrink_to_fit();
                return result.map(|_| chunk);
            }
        }
    }
}
