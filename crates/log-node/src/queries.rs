//! Reads the state machine from another task.

use tokio::sync::{mpsc, oneshot};
use walbroker_log_node_core::LogNode;

pub(crate) type Query = Box<dyn FnOnce(&LogNode) + Send>;

#[derive(Clone)]
pub(crate) struct NodeQueries(mpsc::Sender<Query>);

impl NodeQueries {
    /// Also returns the event loop's end.
    pub(crate) fn create_channel(capacity: usize) -> (Self, mpsc::Receiver<Query>) {
        let (sender, receiver) = mpsc::channel(capacity);
        (Self(sender), receiver)
    }

    /// Runs `query` on the event loop. Returns `None` once that has ended.
    pub(crate) async fn query_node<T: Send + 'static>(
        &self,
        query: impl FnOnce(&LogNode) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        let query = Box::new(move |node: &LogNode| _ = sender.send(query(node)));
        self.0.send(query).await.ok()?;
        receiver.await.ok()
    }
}
