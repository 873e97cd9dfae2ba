//! `walbroker certs`

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::Serialize;
use walbroker_core::{NodeId, TenantId};
use walbroker_proto::{CertificateAuthority, Identity};
use walbroker_service::ambiguity::parse_long_duration;

use crate::output::OutputArguments;

const MAX_RANGE_LENGTH: u32 = 100_000;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Create a certificate authority and one TLS directory per identity
    ///
    /// The identities always include admin and broker. Run it again on the same directory to add
    /// identities: existing certificates are kept.
    Create(CreateArguments),
    /// Make every node refuse the keys of some certificates, also on open connections
    Revoke(Box<super::certs_revocation::Arguments>),
}

#[derive(clap::Args)]
pub(crate) struct CreateArguments {
    /// Directory that receives the authority and the TLS directories
    output_directory: PathBuf,
    /// Log node ids, such as 1-6,9
    #[arg(long, value_name = "IDS", value_delimiter = ',', value_parser = parse_id_range)]
    log_nodes: Vec<RangeInclusive<u32>>,
    /// Ids of the fleet's page servers, which see every tenant's progress
    #[arg(long, value_name = "IDS", value_delimiter = ',', value_parser = parse_id_range)]
    page_servers: Vec<RangeInclusive<u32>>,
    /// Ids of the gateways, which write and read every tenant's timelines
    #[arg(long, value_name = "IDS", value_delimiter = ',', value_parser = parse_id_range)]
    gateways: Vec<RangeInclusive<u32>>,
    /// Tenant ids; a writer's certificate reaches only its tenant's timelines
    #[arg(long, value_name = "TENANTS", value_delimiter = ',', value_parser = parse_id_range)]
    writers: Vec<RangeInclusive<u32>>,
    /// Tenant ids; a reader's certificate reads only its tenant's timelines, and changes nothing
    #[arg(long, value_name = "TENANTS", value_delimiter = ',', value_parser = parse_id_range)]
    readers: Vec<RangeInclusive<u32>>,
    /// A certificate that only creates timelines, for any tenant
    #[arg(long)]
    provisioner: bool,
    /// External consumers, such as 5000:7 for tenant 7, or 5000 for all tenants
    #[arg(long, value_name = "ID[:TENANT]", value_delimiter = ',', value_parser = parse_consumer)]
    consumers: Vec<Identity>,
    /// Time until the new certificates expire, such as 90d or 12months
    #[arg(long, value_name = "DURATION", default_value = "5years", value_parser = parse_validity)]
    validity: Duration,
    /// Reissue the certificates of the named ids, or without ids those of admin and broker. A new authority also replaces their keys
    #[arg(long)]
    renew: bool,
    /// Like --renew, but with new keys. The previous certificates stay in replaced-cert.pem, for `certs revoke`
    #[arg(long)]
    rekey: bool,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Serialize)]
struct CertificateSummary {
    identity: String,
    action: &'static str,
    tls_directory: PathBuf,
}

pub(crate) async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create(arguments) => create_certificates(arguments),
        Command::Revoke(arguments) => super::certs_revocation::run_command(*arguments).await,
    }
}

fn create_certificates(mut arguments: CreateArguments) -> anyhow::Result<()> {
    arguments.renew |= arguments.rekey;
    let mut identities = BTreeSet::new();
    let iter_ids = |ranges: Vec<RangeInclusive<u32>>| ranges.into_iter().flatten();
    identities.extend(iter_ids(arguments.log_nodes).map(|id| Identity::LogNode(NodeId(id))));
    identities.extend(iter_ids(arguments.page_servers).map(|id| Identity::PageServer(NodeId(id))));
    identities.extend(iter_ids(arguments.gateways).map(|id| Identity::Gateway(NodeId(id))));
    identities.extend(iter_ids(arguments.writers).map(|id| Identity::Writer(TenantId(id))));
    identities.extend(iter_ids(arguments.readers).map(|id| Identity::Reader(TenantId(id))));
    identities.extend(arguments.provisioner.then_some(Identity::Provisioner));
    identities.extend(arguments.consumers);
    let implicit_identities = BTreeSet::from([Identity::Admin, Identity::Broker]);
    let renewed_identities = if !arguments.renew {
        BTreeSet::new()
    } else if identities.is_empty() {
        implicit_identities.clone()
    } else {
        identities.clone()
    };
    let has_ids = !identities.is_empty();
    identities.extend(implicit_identities);

    let directory = &arguments.output_directory;
    let issued_identities = BTreeSet::from_iter(CertificateAuthority::list_identities(directory)?);
    check_consumer_ids(&(&identities | &issued_identities))?;
    if !CertificateAuthority::has_authority(directory)
        && (arguments.renew || !issued_identities.is_empty())
    {
        // A rotation starts with a new authority that signs nothing yet.
        ensure!(
            !arguments.renew && !has_ids && identities.is_subset(&issued_identities),
            "{} has no authority/cert.pem, and no node trusts a new authority; put the cluster's `authority` directory there, or name no ids to start a rotation",
            directory.display()
        );
        eprintln!("warning: creating a new authority, which no existing ca.pem lists");
    }
    let authority = CertificateAuthority::open(directory)?;
    let mut summaries = Vec::new();
    for identity in identities {
        let issue_certificate = || authority.issue_certificate(identity, arguments.validity);
        let (action, tls_directory) = match authority.find_certificate(identity) {
            None => ("created", issue_certificate()?),
            Some(tls_directory) if !renewed_identities.contains(&identity) => {
                ("kept", tls_directory)
            }
            Some(_) if arguments.rekey || !authority.has_signed(identity) => (
                "rekeyed",
                authority.replace_key(identity, arguments.validity)?,
            ),
            Some(_) => ("renewed", issue_certificate()?),
        };
        summaries.push(CertificateSummary {
            identity: identity.to_string(),
            action,
            tls_directory,
        });
    }
    // Printing comes last, so that a closed pipe cannot leave certificates missing.
    summaries.iter().try_for_each(|summary| {
        arguments.output.print_value(summary, |summary| {
            format!("{:8}{}", summary.action, summary.tls_directory.display())
        })
    })
}

/// A broker keeps one session per id, so a consumer with another's id could keep displacing it.
fn check_consumer_ids(identities: &BTreeSet<Identity>) -> anyhow::Result<()> {
    let mut owners = HashMap::new();
    // Consumers sort after the nodes.
    for &identity in identities {
        match identity {
            Identity::LogNode(id) | Identity::PageServer(id) => _ = owners.insert(id, identity),
            Identity::Consumer(id, _) | Identity::GlobalConsumer(id) => {
                if let Some(owner) = owners.insert(id, identity) {
                    bail!("{identity} and {owner} have the same id; a consumer needs its own");
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn parse_validity(text: &str) -> anyhow::Result<Duration> {
    let validity = parse_long_duration(text)?;
    ensure!(!validity.is_zero(), "the certificates would expire at once");
    Ok(validity)
}

fn parse_consumer(text: &str) -> anyhow::Result<Identity> {
    let parse_id = |text: &str| text.parse().context("expected ID or ID:TENANT");
    Ok(match text.split_once(':') {
        Some((node, tenant)) => {
            Identity::Consumer(NodeId(parse_id(node)?), TenantId(parse_id(tenant)?))
        }
        None => Identity::GlobalConsumer(NodeId(parse_id(text)?)),
    })
}

fn parse_id_range(text: &str) -> anyhow::Result<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let (first, last): (u32, u32) = (first.parse()?, last.parse()?);
    ensure!(
        first <= last && last - first < MAX_RANGE_LENGTH,
        "expected an id, or FIRST-LAST with 1 to {MAX_RANGE_LENGTH} ids"
    );
    Ok(first..=last)
}
