//! The gateways that have reported recently, for `status` and the fleet's health.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::{Request, Response, Status};
use walbroker_core::{ClusterId, NodeId};
use walbroker_health::{Cause, Finding};
use walbroker_proto::Identity;
use walbroker_proto::catalog::parse_id;
use walbroker_proto::v1::gateway_registry_server::{GatewayRegistry, GatewayRegistryServer};
use walbroker_proto::v1::{
    GatewayReport, ListGatewaysRequest, ListGatewaysResponse, ReportGatewayResponse,
};

use crate::access::authorize_fleet_view;
use crate::health::HealthService;

const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
const EXPIRY_TIMEOUT: Duration = Duration::from_mins(10);
/// With these limits, a listing stays below 4 MiB.
const MAX_GATEWAY_COUNT: usize = 16_384;
const MAX_REQUEST_BYTES: usize = 200;

/// Gateways may share an id, as the replicas of one deployment do.
type GatewayKey = (ClusterId, NodeId, String);

/// The last report of each gateway. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct GatewayTable {
    reports: Arc<Mutex<BTreeMap<GatewayKey, (Instant, GatewayReport)>>>,
}

impl GatewayTable {
    fn list_gateways(&self, cluster: ClusterId) -> Vec<GatewayReport> {
        let reports = self.reports.lock();
        reports
            .iter()
            .filter(|(key, (time, _))| key.0 == cluster && time.elapsed() < EXPIRY_TIMEOUT)
            .map(|(_, (time, report))| GatewayReport {
                is_silent: time.elapsed() >= SILENCE_TIMEOUT,
                ..report.clone()
            })
            .collect()
    }

    pub(crate) fn diagnose_gateways(
        &self,
        cluster: ClusterId,
        revoked_key_count: u64,
    ) -> impl Iterator<Item = Finding> {
        let gateways = self.list_gateways(cluster);
        let find_cause = move |gateway: &GatewayReport| {
            (gateway.is_silent.then_some(Cause::GatewaySilent))
                .or((gateway.revoked_key_count < revoked_key_count)
                    .then_some(Cause::RevocationMissing))
                .or((gateway.has_invalid_revocation_file).then_some(Cause::RevocationFileInvalid))
        };
        [
            Cause::GatewaySilent,
            Cause::RevocationMissing,
            Cause::RevocationFileInvalid,
        ]
        .into_iter()
        .filter_map(move |cause| {
            let names = (gateways.iter())
                .filter(|gateway| find_cause(gateway) == Some(cause))
                .map(|gateway| format!("gateway {} at {}", gateway.id, gateway.address));
            let names = Vec::from_iter(names);
            (!names.is_empty()).then(|| Finding::new(cause, names.join(", ")))
        })
    }
}

pub(crate) fn create_service(service: HealthService) -> GatewayRegistryServer<HealthService> {
    GatewayRegistryServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES)
}

#[tonic::async_trait]
impl GatewayRegistry for HealthService {
    async fn report_gateway(
        &self,
        request: Request<GatewayReport>,
    ) -> Result<Response<ReportGatewayResponse>, Status> {
        let (identity, report) = (self.transport.get_identity(&request)?, request.into_inner());
        let id = NodeId(report.id);
        if ![Identity::Gateway(id), Identity::Unrestricted].contains(&identity) {
            return Err(Status::permission_denied(format!(
                "the certificate of {identity} does not permit reporting as gateway {id}"
            )));
        }
        let key = (
            parse_id("cluster", &report.cluster)?,
            id,
            report.address.clone(),
        );
        let mut reports = self.gateways.reports.lock();
        if reports.remove(&key).is_none() {
            // A new address replaces the silent ones of its id, as after a pod's restart.
            reports.retain(|other, (time, _)| {
                let is_replaced = (other.0, other.1) == (key.0, id);
                time.elapsed()
                    < if is_replaced {
                        SILENCE_TIMEOUT
                    } else {
                        EXPIRY_TIMEOUT
                    }
            });
        }
        if reports.len() >= MAX_GATEWAY_COUNT {
            return Err(Status::resource_exhausted(format!(
                "{MAX_GATEWAY_COUNT} gateways are listed"
            )));
        }
        if !report.is_stopping {
            reports.insert(key, (Instant::now(), report));
        }
        Ok(Response::new(ReportGatewayResponse {}))
    }

    async fn list_gateways(
        &self,
        request: Request<ListGatewaysRequest>,
    ) -> Result<Response<ListGatewaysResponse>, Status> {
        authorize_fleet_view(self.transport.get_identity(&request)?)?;
        let cluster: ClusterId = parse_id("cluster", &request.get_ref().cluster)?;
        Ok(Response::new(ListGatewaysResponse {
            gateways: self.gateways.list_gateways(cluster),
            is_rebuilding: self.broker.is_rebuilding(),
        }))
    }
}
