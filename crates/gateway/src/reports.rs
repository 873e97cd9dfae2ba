//! Tells the brokers that this gateway runs.

use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::timeout;
use walbroker_proto::Identity;
use walbroker_proto::v1::GatewayReport;
use walbroker_proto::v1::gateway_registry_client::GatewayRegistryClient;
use walbroker_service::ServiceContext;

use crate::contact::Contact;
use crate::metrics::Metrics;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns how `status` names the gateway that listens on `address`.
pub(crate) fn format_address(address: SocketAddr) -> String {
    match std::fs::read_to_string("/proc/sys/kernel/hostname") {
        Ok(host) if address.ip().is_unspecified() => format!("{}:{}", host.trim(), address.port()),
        _ => address.to_string(),
    }
}

/// Sends `report` with current values to the broker at `address`, until the shutdown.
pub(crate) async fn send_reports(
    address: String,
    mut report: GatewayReport,
    metrics: Metrics,
    contact: Contact,
    context: ServiceContext,
) {
    let (transport, mut channel) = (&context.transport, None);
    let connect = || {
        transport
            .create_lazy_channel(&address, Identity::Broker)
            .ok()
    };
    while let Some(current) = channel.take().or_else(connect) {
        report.timeline_count =
            (metrics.open_timelines.get() + metrics.ingested_databases.get()) as u64;
        report.certificate_seconds = transport.get_certificate_seconds();
        report.revoked_key_count = transport.get_revoked_key_count() as u64;
        report.revocation_digest = transport.compute_revocation_digest();
        report.has_invalid_revocation_file = transport.find_revocation_file_error().is_some();
        report.is_isolated = contact.lacks_quorum();
        report.is_stopping = context.shutdown.is_cancelled();
        let mut client = GatewayRegistryClient::new(current.clone());
        // A connection to a machine that has lost power would hang for minutes.
        if timeout(REQUEST_TIMEOUT, client.report_gateway(report.clone()))
            .await
            .is_ok()
        {
            channel = Some(current);
        }
        if report.is_stopping {
            return;
        }
        _ = timeout(REPORT_INTERVAL, context.shutdown.cancelled()).await;
    }
}
