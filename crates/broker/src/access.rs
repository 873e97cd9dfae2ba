//! What each certificate may publish and read.

use tonic::Status;
use walbroker_broker_core::Reporter;
use walbroker_core::ClusterId;
use walbroker_core::progress::NodeRole;
use walbroker_proto::Identity;

use crate::health::HealthService;

/// Reports cause trimming, so only a node's own certificate may report as that node.
pub(crate) fn authorize_reporter(identity: Identity, reporter: &Reporter) -> Result<(), Status> {
    let required_identity = Identity::from_node(reporter.role, reporter.node);
    let node_identity = (identity.get_consumer_id()).map_or(identity, Identity::PageServer);
    if node_identity == required_identity || identity == Identity::Unrestricted {
        return Ok(());
    }
    Err(Status::permission_denied(format!(
        "the certificate of {identity} does not permit reporting as {required_identity}"
    )))
}

impl HealthService {
    /// Refuses a consumer with the id of a page server of `cluster`, once a node has sent the roster.
    pub(crate) fn authorize_consumer(
        &self,
        identity: Identity,
        cluster: ClusterId,
    ) -> Result<(), Status> {
        identity.require_consumer_id(|node| {
            self.access_board(cluster, |board| {
                let mut entries = board.get_roster().into_iter().flat_map(|it| &it.nodes);
                entries.any(|it| it.spec.id == node && it.spec.role == NodeRole::PageServer)
            })
        })
    }
}

/// Refuses a view that spans tenants to an identity that is restricted to one.
pub(crate) fn authorize_fleet_view(identity: Identity) -> Result<(), Status> {
    match identity.get_tenant_restriction() {
        None => Ok(()),
        Some(_) => Err(Status::permission_denied(format!(
            "the certificate of {identity} does not permit views of the whole fleet"
        ))),
    }
}
