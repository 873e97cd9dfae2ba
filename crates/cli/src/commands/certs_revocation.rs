//! `walbroker certs revoke`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use walbroker_catalog::{NodeSpec, NodeState};
use walbroker_client::ClientSettings;
use walbroker_core::{ClusterId, NodeId};
use walbroker_proto::v1::GatewayReport;
use walbroker_proto::{Identity, KeyHash, REVOCATION_FILE, Transport, format_error_chain};

use crate::brokers::BrokerAddresses;
use crate::catalog::open_catalog_as_administrator;
use crate::gateways::query_gateways;
use crate::output::write_output;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Stays below the usual limit of 1,024 open files.
const MAX_PARALLEL_EXCHANGES: usize = 256;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// A PEM file with one or more certificates, or a TLS directory, for its current key and all replaced ones
    #[arg(required = true, value_name = "CERTIFICATE")]
    paths: Vec<PathBuf>,
    /// Address of a broker, through which the command waits for the gateways
    #[arg(long = "broker", value_name = "HOST:PORT", value_delimiter = ',', value_parser = walbroker_service::parse_address)]
    brokers: Vec<String>,
    #[command(flatten)]
    client: ClientSettings,
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let own_directory = (arguments.client.transport.tls_directory.as_ref())
        .context("revocation needs the administrator's --tls-directory")?;
    let (own_key, _) = KeyHash::read_certificate(own_directory)?;
    let certificates = arguments
        .paths
        .iter()
        .map(|path| KeyHash::read_certificates(path));
    let certificates = certificates.collect::<Result<Vec<_>, _>>()?.concat();
    let keys = Vec::from_iter(certificates.iter().map(|(key, _)| *key));
    ensure!(
        !keys.contains(&own_key),
        "this command uses the key that it would revoke: run `walbroker certs create --rekey` first, and revoke replaced-cert.pem"
    );
    let catalog = open_catalog_as_administrator(&arguments.client)
        .await?
        .get_catalog();
    let transport = Transport::new(&arguments.client.transport)?;
    transport.revoke_keys(&keys)?;
    let nodes = Vec::from_iter(
        catalog
            .iter_nodes()
            .filter(|spec| spec.state != NodeState::Removed),
    );
    let results: Vec<_> = stream::iter(&nodes)
        .map(|spec| send_revocations(&transport, spec))
        .buffered(MAX_PARALLEL_EXCHANGES)
        .collect()
        .await;
    let mut text = format!("# These lines can be added to any {REVOCATION_FILE}.\n");
    text.extend(
        certificates
            .iter()
            .map(|(key, identity)| format!("{key} # {identity}\n")),
    );
    write_output(text.as_bytes())?;
    let is_revoked = |identity| certificates.iter().any(|(_, other)| *other == identity);
    let failures = nodes.iter().zip(&results).filter_map(|(spec, result)| {
        let error = result.as_ref().err()?;
        let is_expected =
            is_revoked(Identity::from_node(spec.role, spec.id)) && error.contains("is revoked");
        (!is_expected).then(|| format!("node {} at {}: {error}", spec.id, spec.address))
    });
    let failures = Vec::from_iter(failures);
    let confirmed_count = results.iter().flatten().count();
    ensure!(
        failures.is_empty() && confirmed_count > 0,
        "{confirmed_count} of {} nodes have confirmed the revocation. The others get it from those, or from this command once they answer:\n{}",
        nodes.len(),
        failures.join("\n")
    );
    eprintln!("{confirmed_count} nodes have confirmed the revocation");
    let brokers = BrokerAddresses {
        brokers: arguments.brokers,
    };
    let deadline = Instant::now() + arguments.client.timeout;
    wait_for_gateways(
        &transport,
        &brokers,
        catalog.get_cluster_id(),
        deadline,
        is_revoked,
    )
    .await
}

/// Tenants connect to gateways, which the catalog does not list. Each gets the keys from a node, and
/// reports their digest to the brokers. One whose identity `is_revoked` can report only with a new key,
/// so its silence is expected.
async fn wait_for_gateways(
    transport: &Transport,
    brokers: &BrokerAddresses,
    cluster: ClusterId,
    deadline: Instant,
    is_revoked: impl Fn(Identity) -> bool,
) -> anyhow::Result<()> {
    loop {
        // A gateway's digest also covers the keys that only it has passed to a broker so far.
        let exchange = async |channel| transport.exchange_revocations(channel).await;
        _ = brokers
            .query_channels(transport, exchange, |()| false)
            .await;
        let Ok(listing) = query_gateways(transport, brokers, cluster).await else {
            eprintln!(
                "warning: no gateway has confirmed it, because no --broker answers: each accepts the keys for about 1 s more"
            );
            return Ok(());
        };
        let (mut unconfirmed, mut silenced) = (Vec::new(), Vec::new());
        for report in (listing.gateways.iter()).filter(|it| !has_same_keys(transport, it)) {
            let name = format!("gateway {} at {}", report.id, report.address.escape_debug());
            match report.is_silent && is_revoked(Identity::Gateway(NodeId(report.id))) {
                true => silenced.push(name),
                false => unconfirmed.push(name),
            }
        }
        if listing.is_rebuilding {
            unconfirmed.push("any gateway that has yet to reach the broker".to_owned());
        }
        if unconfirmed.is_empty() {
            for name in silenced {
                eprintln!(
                    "warning: {name} is silent, as expected if its own key is revoked: otherwise it accepts the keys until it reaches a node or a broker"
                );
            }
            return Ok(());
        }
        ensure!(
            Instant::now() < deadline,
            "these have not confirmed the revocation within --timeout, and get it once they reach a node or a broker: {}",
            unconfirmed.join(", ")
        );
        sleep(POLL_INTERVAL).await;
    }
}

fn has_same_keys(transport: &Transport, report: &GatewayReport) -> bool {
    report.revoked_key_count == transport.get_revoked_key_count() as u64
        && (report.revocation_digest.is_empty()
            || report.revocation_digest == transport.compute_revocation_digest())
}

async fn send_revocations(transport: &Transport, spec: &NodeSpec) -> Result<(), String> {
    let identity = Identity::from_node(spec.role, spec.id);
    let exchange = async {
        let channel = transport.connect_channel(&spec.address, identity).await;
        let channel = channel.map_err(|error| format_error_chain(&error))?;
        (transport.exchange_revocations(channel).await).map_err(|status| match status.code() {
            tonic::Code::Unimplemented => "its release has no revocation".to_owned(),
            _ => status.message().to_owned(),
        })
    };
    (timeout(EXCHANGE_TIMEOUT, exchange).await)
        .unwrap_or_else(|_| Err(format!("no answer within {EXCHANGE_TIMEOUT:?}")))
}
