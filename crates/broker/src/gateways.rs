//! The gateways that have reported recently, for `status` and the fleet's health.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tonic::{Request, Response, Status};
use walbroker_core::{ClusterId, NodeId};
use walbroker_health::{Cause, Finding, diagnose_certificate};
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

/// Gateways may share an id and an address, as the replicas of one deployment do. The last part is the process.
type GatewayKey = (ClusterId, NodeId, String, u64);

struct Entry {
    first_time: Instant,
    last_time: Instant,
    report: GatewayReport,
}

/// The last report of each gateway process. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct GatewayTable {
    reports: Arc<Mutex<BTreeMap<GatewayKey, Entry>>>,
}

/// Removes the silent entries after whose last report a process with their id has started. Others expire
/// only once such a process has outlived them, or in a full table, so the last of an id stays a finding.
fn remove_obsolete_entries(entries: &mut BTreeMap<GatewayKey, Entry>) {
    let mut latest_times = BTreeMap::new();
    for (key, entry) in &*entries {
        let times = (entry.first_time, entry.last_time);
        let latest = latest_times.entry((key.0, key.1)).or_insert(times);
        *latest = (times.0.max(latest.0), times.1.max(latest.1));
    }
    let is_full = entries.len() >= MAX_GATEWAY_COUNT;
    entries.retain(|key, entry| {
        let (start_time, report_time) = latest_times[&(key.0, key.1)];
        match start_time > entry.last_time {
            true => entry.last_time.elapsed() < SILENCE_TIMEOUT,
            false if is_full => entry.last_time.elapsed() < EXPIRY_TIMEOUT,
            false => report_time - entry.last_time < EXPIRY_TIMEOUT,
        }
    });
}

impl GatewayTable {
    fn record_report(&self, cluster: ClusterId, report: GatewayReport) -> Result<(), Status> {
        let key = (
            cluster,
            NodeId(report.id),
            report.address.clone(),
            report.process,
        );
        let (mut entries, now) = (self.reports.lock(), Instant::now());
        if report.is_stopping || !entries.contains_key(&key) {
            remove_obsolete_entries(&mut entries);
        }
        let first_time = entries.remove(&key).map_or(now, |entry| entry.first_time);
        if entries.len() >= MAX_GATEWAY_COUNT {
            return Err(Status::resource_exhausted(format!(
                "{MAX_GATEWAY_COUNT} gateways are listed"
            )));
        }
        if !report.is_stopping {
            entries.insert(
                key,
                Entry {
                    first_time,
                    last_time: now,
                    report,
                },
            );
        }
        Ok(())
    }

    fn list_gateways(&self, cluster: ClusterId) -> Vec<GatewayReport> {
        let mut entries = self.reports.lock();
        remove_obsolete_entries(&mut entries);
        (entries.iter().filter(|(key, _)| key.0 == cluster))
            .map(|(_, entry)| {
                let (age, mut report) = (entry.last_time.elapsed(), entry.report.clone());
                report.is_silent = age >= SILENCE_TIMEOUT;
                // An expired certificate ends the reports.
                report.certificate_seconds = (report.certificate_seconds)
                    .map(|seconds| seconds.saturating_sub(age.as_secs() as i64));
                report
            })
            .collect()
    }

    pub(crate) fn diagnose_gateways(
        &self,
        cluster: ClusterId,
        revoked_key_count: u64,
    ) -> Vec<Finding> {
        let gateways = self.list_gateways(cluster);
        let isolation_cause = match gateways.iter().all(|it| it.is_silent || it.is_isolated) {
            true => Cause::NoGateway,
            false => Cause::GatewayIsolated,
        };
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for gateway in &gateways {
            let is_running = !gateway.is_silent;
            let conditions = [
                (Cause::GatewaySilent, gateway.is_silent),
                (isolation_cause, is_running && gateway.is_isolated),
                (
                    Cause::RevocationMissing,
                    is_running && gateway.revoked_key_count < revoked_key_count,
                ),
                (
                    Cause::RevocationFileInvalid,
                    is_running && gateway.has_invalid_revocation_file,
                ),
            ];
            for (cause, _) in conditions.into_iter().filter(|(_, is_met)| *is_met) {
                let name = format!("gateway {} at {}", gateway.id, gateway.address);
                names.entry(cause).or_default().push(name);
            }
        }
        let mut findings = Vec::from_iter(
            names
                .into_iter()
                .map(|(cause, names)| Finding::new(cause, names.join(", "))),
        );
        findings.extend(
            gateways
                .chunk_by(|first, second| first.id == second.id)
                .filter_map(|processes| {
                    let seconds = processes
                        .iter()
                        .filter_map(|it| it.certificate_seconds)
                        .min()?;
                    diagnose_certificate(seconds, &format!("that of gateway {}", processes[0].id))
                }),
        );
        findings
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
        (self.gateways).record_report(parse_id("cluster", &report.cluster)?, report)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER: ClusterId = ClusterId { high: 0, low: 1 };

    fn build_report(process: u64) -> GatewayReport {
        GatewayReport {
            id: 1,
            address: "0.0.0.0:7430".to_owned(),
            process,
            ..GatewayReport::default()
        }
    }

    /// Sends `reports` once a second for 6 s, and returns the causes of the findings.
    async fn send_reports(table: &GatewayTable, reports: &[GatewayReport]) -> Vec<String> {
        for _ in 0..6 {
            tokio::time::advance(Duration::from_secs(1)).await;
            for report in reports {
                table.record_report(CLUSTER, report.clone()).unwrap();
            }
        }
        let findings = table.diagnose_gateways(CLUSTER, 0).into_iter();
        findings.map(|finding| finding.cause).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn processes_with_one_id_and_address_are_separate_until_a_later_one_replaces_them() {
        let (table, [first, second, mut third]) =
            (GatewayTable::default(), [1, 2, 3].map(build_report));
        let list_processes =
            || Vec::from_iter(table.list_gateways(CLUSTER).iter().map(|it| it.process));
        assert!(
            send_reports(&table, &[first.clone(), second])
                .await
                .is_empty()
        );
        assert_eq!(list_processes(), [1, 2]);
        assert_eq!(
            send_reports(&table, std::slice::from_ref(&first)).await,
            ["gateway_silent"]
        );
        assert!(
            send_reports(&table, &[first.clone(), third.clone()])
                .await
                .is_empty()
        );
        assert_eq!(list_processes(), [1, 3]);
        third.is_stopping = true;
        assert!(send_reports(&table, &[first, third]).await.is_empty());
        assert_eq!(list_processes(), [1]);
    }

    #[tokio::test(start_paused = true)]
    async fn dead_gateway_stays_a_finding_until_one_with_its_id_outlives_it() {
        let (table, reports) = (GatewayTable::default(), [1, 2].map(build_report));
        send_reports(&table, &reports).await;
        tokio::time::advance(10 * EXPIRY_TIMEOUT).await;
        assert_eq!(send_reports(&table, &[]).await, ["gateway_silent"]);
        assert!(send_reports(&table, &reports[..1]).await.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn known_issue_silent_gateway_is_forgotten_once_one_with_its_id_starts() {
        let table = GatewayTable::default();
        send_reports(&table, &[build_report(1)]).await;
        assert_eq!(send_reports(&table, &[]).await, ["gateway_silent"]);
        assert!(send_reports(&table, &[build_report(2)]).await.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn isolation_is_critical_once_no_gateway_works() {
        let (table, mut reports) = (GatewayTable::default(), [1, 2].map(build_report));
        for (index, expected) in ["gateway_isolated", "no_gateway"].into_iter().enumerate() {
            reports[index].is_isolated = true;
            assert_eq!(send_reports(&table, &reports).await, [expected]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn certificate_expires_although_that_ends_the_reports() {
        let (table, mut report) = (GatewayTable::default(), build_report(1));
        report.certificate_seconds = Some(1);
        assert_eq!(
            send_reports(&table, &[report]).await,
            ["certificate_expiring"]
        );
        assert_eq!(
            send_reports(&table, &[]).await,
            ["gateway_silent", "certificate_expired"]
        );
    }
}
