//! Fetches and prints diagnoses.

use anyhow::ensure;
use futures::future::join_all;
use walbroker_client::Client;
use walbroker_health::{Cause, Finding, FleetHealth, HealthState, Roster, diagnose_certificate};
use walbroker_proto::Transport;
use walbroker_proto::v1::fleet_health_client::FleetHealthClient;
use walbroker_proto::v1::{GetFleetHealthRequest, HealthDocument};
use walbroker_service::find_answering_nodes;

use crate::brokers::BrokerAddresses;

/// The text form lists this many findings of one cause.
const MAX_PRINTED_FINDING_COUNT: usize = 5;

#[derive(Clone, Copy, clap::Args)]
pub(crate) struct CheckArguments {
    /// Exit with status 4 unless the health is ok
    #[arg(long)]
    check: bool,
}

/// The error of `--check`.
#[derive(Debug, thiserror::Error)]
#[error("the health is {0}")]
pub(crate) struct Unhealthy(HealthState);

impl Unhealthy {
    pub(crate) const EXIT_CODE: u8 = 4;
}

impl CheckArguments {
    /// A closed standard output counts as success, so `output_result` must not hide `state`.
    pub(crate) fn check_state(
        self,
        state: HealthState,
        output_result: anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        ensure!(!self.check || state == HealthState::Ok, Unhealthy(state));
        output_result
    }
}

/// Returns the diagnosis of the nodes in the client's catalog, from the broker that hears the most.
pub(crate) async fn query_fleet_health(
    client: &Client,
    brokers: &BrokerAddresses,
) -> anyhow::Result<FleetHealth> {
    let mut roster = Roster::new(&client.get_catalog_client().get_catalog());
    let health = query_with_roster(client, brokers, &roster).await?;
    if health.count_disconnected_nodes() < health.nodes.len() {
        return Ok(health);
    }
    // A broker that hears no node cannot tell whether they are down, or it is cut off.
    roster.answering_nodes = find_answering_nodes(client.get_transport(), &roster).await;
    match roster.answering_nodes.is_empty() {
        true => Ok(health),
        false => query_with_roster(client, brokers, &roster).await,
    }
}

async fn query_with_roster(
    client: &Client,
    brokers: &BrokerAddresses,
    roster: &Roster,
) -> anyhow::Result<FleetHealth> {
    let catalog = client.get_catalog_client().get_catalog();
    let request = GetFleetHealthRequest {
        cluster: catalog.get_cluster_id().to_string(),
        roster: Some(HealthDocument::from_value(roster)),
        store_name_hash: None,
    };
    query_best_broker(client.get_transport(), brokers, request).await
}

pub(crate) async fn query_best_broker(
    transport: &Transport,
    brokers: &BrokerAddresses,
    request: GetFleetHealthRequest,
) -> anyhow::Result<FleetHealth> {
    let query = async |channel| {
        let response = (FleetHealthClient::new(channel).get_fleet_health(request.clone())).await?;
        response.get_ref().parse_value()
    };
    let count_missing = |health: &FleetHealth| {
        let findings = health.diagnosis.findings.iter();
        let missing_reports = findings.filter(|it| it.has_cause(Cause::NotReporting));
        (health.count_disconnected_nodes(), missing_reports.count())
    };
    (brokers.query_channels(transport, query, count_missing)).await
}

/// A broker diagnoses only its own TLS directory, and [`query_fleet_health`] uses one broker's answer.
pub(crate) async fn diagnose_broker_certificates(
    client: &Client,
    brokers: &BrokerAddresses,
) -> Vec<Finding> {
    if brokers.brokers.len() == 1 {
        return Vec::new();
    }
    let roster = Roster::new(&client.get_catalog_client().get_catalog());
    let queries = brokers.brokers.iter().map(async |address| {
        let broker = BrokerAddresses {
            brokers: vec![address.clone()],
        };
        let mut findings = match query_with_roster(client, &broker, &roster).await {
            Ok(health) => health.diagnosis.findings,
            // The handshake's error reaches this process only as text.
            Err(error) if error.to_string().contains("certificate expired") => {
                vec![Finding::new(Cause::CertificateExpired, "the broker's")]
            }
            Err(_) => Vec::new(),
        };
        findings.retain(is_broker_certificate);
        for finding in &mut findings {
            finding.detail = format!("{}, at {address}", finding.detail);
        }
        findings
    });
    join_all(queries).await.into_iter().flatten().collect()
}

/// Returns whether a finding of a broker concerns its own certificate or revoked.txt.
pub(crate) fn is_broker_certificate(finding: &Finding) -> bool {
    finding.detail.starts_with("the broker's")
        && (finding.has_cause(Cause::CertificateExpiring)
            || finding.has_cause(Cause::CertificateExpired)
            || finding.has_cause(Cause::RevocationFileInvalid))
}

/// An expired client certificate would otherwise look like a fleet that is down.
pub(crate) fn diagnose_own_certificate(client: &Client) -> Option<Finding> {
    diagnose_certificate(
        client.get_transport().get_certificate_seconds()?,
        "this client's",
    )
}

/// Formats the findings by cause, each cause with its remedy.
pub(crate) fn format_findings(findings: &[Finding]) -> Vec<String> {
    let (mut lines, mut findings) = (Vec::new(), Vec::from_iter(findings));
    while let Some(&first) = findings.first() {
        let group: Vec<_> = (findings.extract_if(.., |it| it.cause == first.cause)).collect();
        for finding in group.iter().take(MAX_PRINTED_FINDING_COUNT) {
            lines.push(format!("{}: {finding}", finding.state));
        }
        if let count @ 1.. = group.len().saturating_sub(MAX_PRINTED_FINDING_COUNT) {
            lines.push(format!("  and {count} more"));
        }
        lines.push(format!("  remedy: {}", first.remedy));
    }
    lines
}

/// Formats a state with the name of its cause, for a table.
pub(crate) fn format_state(state: HealthState, cause: Option<&str>) -> String {
    cause.map_or(state.to_string(), |cause| format!("{state}: {cause}"))
}
