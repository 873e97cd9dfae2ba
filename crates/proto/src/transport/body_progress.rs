//! Tells a gRPC message that is slow to arrive from silence.

use std::sync::Arc;
use std::time::Duration;

use http_body_util::BodyExt;
use tokio::sync::Notify;
use tonic::body::Body;

/// How often the progress of an incomplete frame or message is reported. It is well below every
/// timeout for silence.
pub(crate) const SLOW_FRAME_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, Default)]
pub(crate) struct BodyProgress(Arc<Notify>);

impl BodyProgress {
    pub(crate) fn watch_body(self, body: Body) -> Body {
        Body::new(body.map_frame(move |frame| {
            self.0.notify_waiters();
            frame
        }))
    }

    /// Awaits the cancel-safe `message` of the body. Returns `None` if only part of it has arrived.
    pub(crate) async fn await_message<T>(&self, message: impl Future<Output = T>) -> Option<T> {
        let has_bytes = self.0.notified();
        tokio::select! {
            biased;
            message = message => Some(message),
            () = async {
                has_bytes.await;
                tokio::time::sleep(SLOW_FRAME_INTERVAL).await
            } => None,
        }
    }
}
