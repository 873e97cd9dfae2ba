//! Runs a scenario on real processes and records its evidence.

mod branches;
mod changes;
mod coordinator;
mod effects;
mod external;
mod fleet;
mod injector;
mod links;
mod probes;
mod read_back;
mod retention;
mod retry;
mod share;
mod store;
mod timelines;
mod traffic;
mod transfer;
mod writers;

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use walbroker_remote_store::RemoteStore;

use self::coordinator::Coordinator;
pub use self::external::run_load;
pub use self::fleet::EVIDENCE_DIRECTORY;
use self::fleet::LocalFleet;
use self::injector::Injector;
pub use self::share::{ShareSettings, create_share, run_share};
pub use self::store::RecordingStore;
pub use self::transfer::{collect_evidence, forward_evidence};
use crate::history::{Manifest, RunEvent, StoreUsage, get_time};
use crate::scenario::Scenario;

/// What to run, and where.
#[derive(Clone, Debug)]
pub struct RunSettings {
    /// The `walbroker` executable.
    pub binary: PathBuf,
    pub directory: PathBuf,
    /// The scenario, in TOML.
    pub scenario_text: String,
    /// Receives one line for each step and fault.
    pub report_progress: fn(&str),
    /// How often to report committed, uploaded and trimmed totals. Each report queries every
    /// replica, so it suits only small runs.
    pub totals_interval: Option<Duration>,
}

/// Runs a scenario on local processes, all of which end when the future completes or is dropped.
///
/// `settings.directory` must be empty or absent. The evidence is left in its [`EVIDENCE_DIRECTORY`].
pub async fn run_scenario(settings: RunSettings) -> Result<()> {
    let (directory, scenario_text) = (&settings.directory, settings.scenario_text.clone());
    let scenario = Scenario::parse_text(&scenario_text)?;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(
        fs::read_dir(directory)?.next().is_none(),
        "{} is not empty",
        directory.display()
    );
    let directory = directory.canonicalize()?;
    let mut fleet = LocalFleet::create(&settings.binary, &directory, &scenario).await?;
    let manifest = Manifest {
        version: Manifest::VERSION,
        run_id: scenario.seed,
        scenario_text,
        is_external: false,
        nodes: fleet.list_nodes(),
        writer_indexes: Vec::new(),
    };
    // The run's nodes would otherwise take over the ids of another cluster's nodes.
    let client_settings = fleet.create_client_settings()?;
    let addresses = RemoteStore::open(&client_settings.store)?
        .list_node_addresses()
        .await?;
    ensure!(addresses.is_empty(), "fleet.store already holds a cluster");
    let evidence_directory = directory.join(EVIDENCE_DIRECTORY);
    let coordinator =
        Coordinator::connect(&settings, &evidence_directory, client_settings, manifest).await?;
    coordinator.writers.borrow_mut().gateway_addresses = fleet.assign_gateways(&scenario);
    let injector = Injector::install(&fleet, &coordinator)?;
    ensure!(
        !scenario.measure_traffic || injector.links.is_none(),
        "measure_traffic excludes faults of links, whose proxy hides the senders"
    );
    let run = async {
        (settings.report_progress)("starting the nodes");
        start_nodes(&fleet, &scenario).await?;
        let schedule = async {
            let traffic = fleet.measure_traffic(&coordinator);
            tokio::try_join!(traffic, injector.run_schedule(), injector.run_changes()).map(drop)
        };
        coordinator.run_load(schedule).await?;
        wait_for_reclamation(&fleet, &coordinator).await
    };
    let store_usage = tokio::select! {
        Err(error) = fleet.supervise_nodes(&coordinator) => return Err(error),
        store_usage = run => store_usage?,
    };
    // The nodes drain through the proxy.
    let _links = injector.links;
    fleet.cluster.get_mut().stop_nodes().await?;
    fleet
        .store
        .iter()
        .try_for_each(RecordingStore::write_records)?;
    coordinator.record_event(&RunEvent::Finished(store_usage));
    Ok(())
}

async fn start_nodes(fleet: &LocalFleet, scenario: &Scenario) -> Result<()> {
    let mut starts = Vec::new();
    for node in fleet.cluster.borrow_mut().iter_nodes_mut() {
        if scenario.is_added_later(fleet::to_process_id(node.name)) {
            continue;
        }
        node.start_process()?;
        starts.push(node.wait_until_ready());
    }
    timeout(scenario.convergence_timeout, join_all(starts))
        .await
        .map(drop)
        .context("the nodes did not start within convergence_timeout")
}

/// Space is reclaimed in the background, so the scenario's bounds on final sizes get until the
/// deadline to hold.
async fn wait_for_reclamation(fleet: &LocalFleet, coordinator: &Coordinator) -> Result<StoreUsage> {
    let expect = &coordinator.plan.scenario.expect;
    let is_within_bound = |(key, value): (&str, f64)| {
        expect
            .get(key)
            .and_then(|bounds| bounds.max)
            .is_none_or(|max| value <= max)
    };
    loop {
        let (usage, samples) = (
            coordinator.measure_store().await?,
            fleet.sample_resources(coordinator).await?,
        );
        let disk_bytes = samples
            .iter()
            .map(|sample| sample.disk_bytes)
            .max()
            .unwrap_or(0);
        let sizes = [
            ("final_disk_mib", disk_bytes as f64 / f64::from(1 << 20)),
            ("partial_bytes_final", usage.partial_bytes as f64),
            ("checkpoint_bytes_final", usage.checkpoint_bytes as f64),
        ];
        if sizes.into_iter().all(is_within_bound) || coordinator.get_deadline() < get_time() {
            coordinator.record_event(&RunEvent::Resources(samples));
            return Ok(usage);
        }
        sleep(Duration::from_millis(500)).await;
    }
}
