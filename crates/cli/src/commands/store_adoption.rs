//! `walbroker store adopt`.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use walbroker_catalog::CatalogScope;
use walbroker_core::store_verification::MAX_IDENTITY_AGE;
use walbroker_remote_store::{AdoptionSource, RemoteStore, StoreSettings};

use crate::output::write_output;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A proxy without a backend closes a connection within this time.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, no write to a retired store counts.
const RETIREMENT_DELAY: Duration = MAX_IDENTITY_AGE.saturating_add(Duration::from_secs(5));

#[derive(Clone, Copy, PartialEq, Eq)]
enum ProbeResult {
    Running,
    Stopped,
    /// Its machine or name may be gone, or only hidden from this machine.
    Unreachable,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    store: StoreSettings,
    /// The previous store. It is compared with --store, and then becomes read-only
    #[arg(long, value_name = "LOCATION", required_unless_present = "restored")]
    from: Option<String>,
    /// The URL of the previous store's service, or "aws" [default: --store-endpoint]
    #[arg(long, value_name = "URL", requires = "from")]
    from_endpoint: Option<String>,
    /// Compare only the names of segments, tail objects and page layers, because --store is a backup. Each log node then needs --recover-store
    #[arg(long)]
    restored: bool,
}

impl Arguments {
    fn open_previous_store(&self) -> anyhow::Result<Option<RemoteStore>> {
        let Some(location) = &self.from else {
            return Ok(None);
        };
        let default_endpoint = self.store.store_endpoint.clone();
        let store_endpoint = (self.from_endpoint.clone())
            .or(default_endpoint.filter(|_| location.starts_with("s3://")));
        Ok(Some(RemoteStore::open_existing(&StoreSettings {
            store: Some(location.clone()),
            store_endpoint: store_endpoint.filter(|endpoint| endpoint != "aws"),
            ..self.store.clone()
        })?))
    }
}

pub(crate) async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let store = RemoteStore::open_existing(&arguments.store)?;
    let mut nodes = BTreeSet::from_iter(store.list_node_addresses().await?);
    let inspect_previous = async {
        let previous = arguments.open_previous_store()?;
        if let Some(previous) = &previous {
            nodes.extend(previous.list_node_addresses().await?);
        }
        anyhow::Ok(previous)
    };
    let previous = (inspect_previous.await)
        .context("cannot read --from. If that store is lost, pass only --restored")?;
    let results = join_all(nodes.iter().map(|(_, address)| probe_node(address))).await;
    let find_node = |result| {
        nodes
            .iter()
            .nth(results.iter().position(|it| *it == result)?)
    };
    if let Some((node, address)) = find_node(ProbeResult::Running) {
        bail!("node {node} still runs at {address}: stop all page servers and log nodes first");
    }
    let (source, next_step) = match &previous {
        Some(previous) if !arguments.restored => (
            AdoptionSource::Copy(previous),
            "Start the nodes on it, and run `walbroker store verify`",
        ),
        _ => (
            AdoptionSource::Backup(previous.as_ref()),
            "Run each log node twice with --recover-store",
        ),
    };
    let wait_for_nodes = async {
        if let Some((node, address)) = find_node(ProbeResult::Unreachable) {
            eprintln!(
                "node {node} at {address} is unreachable and may still run: waiting {RETIREMENT_DELAY:?} until it has noticed the retirement"
            );
            sleep(RETIREMENT_DELAY).await;
        }
    };
    let is_changed = store.adopt_store_after(source, wait_for_nodes).await?;
    if matches!(source, AdoptionSource::Backup(_)) {
        let catalog = store.load_catalog(CatalogScope::All).await?;
        store.mark_recovering(&catalog).await?;
    }
    let (location, adverb) = (
        store.get_location(),
        if is_changed { "now" } else { "already" },
    );
    let mut text = format!("{location} is {adverb} the cluster's store. {next_step}\n");
    if let Some(previous) = previous {
        text += &format!("{} is retired\n", previous.get_location());
    }
    write_output(text.as_bytes())
}

/// Needs no certificate, and also finds a paused process, whose kernel accepts the connection.
async fn probe_node(address: &str) -> ProbeResult {
    let mut connection = match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
        Ok(Ok(connection)) => connection,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => {
            return ProbeResult::Stopped;
        }
        _ => return ProbeResult::Unreachable,
    };
    match timeout(CLOSE_TIMEOUT, connection.read_u8()).await {
        Ok(Err(_)) => ProbeResult::Stopped,
        _ => ProbeResult::Running,
    }
}
