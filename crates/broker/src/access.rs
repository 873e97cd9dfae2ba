//! What each certificate may publish and read.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use tonic::Status;
use walbroker_broker_core::Reporter;
use walbroker_core::ClusterId;
use walbroker_core::progress::NodeRole;
use walbroker_health::REPORT_INTERVAL;
use walbroker_proto::Identity;

use crate::health::HealthService;

const ROSTER_TIMEOUT: Duration = REPORT_INTERVAL.saturating_mul(2);
const ROSTER_POLL_INTERVAL: Duration = Duration::from_millis(50);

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
    /// Refuses a consumer with the id of a page server of `cluster`, and any while that has no roster.
    pub(crate) fn authorize_consumer(
        &self,
        identity: Identity,
        cluster: ClusterId,
    ) -> Result<(), Status> {
        if self.needs_roster(identity, cluster) {
            return Err(Status::unavailable(format!(
                "no node of cluster {cluster} has reported to the broker, which cannot check the id of {identity} yet"
            )));
        }
        identity.require_consumer_id(|node| {
            self.access_board(cluster, |board| {
                let mut entries = board.get_roster().into_iter().flat_map(|it| &it.nodes);
                entries.any(|it| it.spec.id == node && it.spec.role == NodeRole::PageServer)
            })
        })
    }

    /// Delays a consumer's call to a broker that has just started, so that it is not refused.
    pub(crate) async fn wait_for_roster(&self, identity: Identity, cluster: ClusterId) {
        let deadline = Instant::now() + ROSTER_TIMEOUT;
        while self.needs_roster(identity, cluster) && Instant::now() < deadline {
            sleep(ROSTER_POLL_INTERVAL).await;
        }
    }

    fn needs_roster(&self, identity: Identity, cluster: ClusterId) -> bool {
        identity.get_consumer_id().is_some()
            && self.access_board(cluster, |board| board.get_roster().is_none())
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
