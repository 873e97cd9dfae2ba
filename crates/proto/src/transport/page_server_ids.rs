//! Keeps a consumer's certificate from opening sessions under the id of a page server.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tonic::Status;
use walbroker_core::NodeId;
use walbroker_core::protocol::SessionRole;

use super::{Identity, Transport};

type IdCheck = dyn Fn(NodeId) -> bool + Send + Sync;

/// The check refers to the catalog, which refers to the transport.
#[derive(Default)]
pub(super) struct PageServerIds(Mutex<Option<Weak<IdCheck>>>);

impl Transport {
    /// Refuses the log sessions of consumers whose id `is_page_server`, until the result is dropped.
    #[must_use]
    pub fn reserve_page_server_ids(
        &self,
        is_page_server: impl Fn(NodeId) -> bool + Send + Sync + 'static,
    ) -> Arc<dyn Fn(NodeId) -> bool + Send + Sync> {
        let check: Arc<IdCheck> = Arc::new(is_page_server);
        *self.page_server_ids.0.lock() = Some(Arc::downgrade(&check));
        check
    }

    /// Like [`Identity::authorize_role`], but also applies [`Self::reserve_page_server_ids`].
    pub(crate) fn authorize_session(
        &self,
        identity: Identity,
        role: SessionRole,
    ) -> Result<SessionRole, Status> {
        let check = self
            .page_server_ids
            .0
            .lock()
            .as_ref()
            .and_then(Weak::upgrade);
        identity.require_consumer_id(|node| check.is_some_and(|check| check(node)))?;
        identity.authorize_role(role)
    }
}
