//! The steps of a run that are the same wherever the nodes are.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use tokio::time::{sleep, timeout};
use walbroker_client::{Client, ClientSettings, Listing};
use walbroker_core::NodeId;
use walbroker_core::progress::NodeRole;
use walbroker_service::EventLog;

use super::RunSettings;
use super::writers::Writers;
use crate::history::{Manifest, Micros, RUN_EVENT_FILE, RunEvent, get_time, to_micros};
use crate::load::{ControlDirectory, Plan, TimelineIndex, sleep_until};
use crate::polling::{POLL_INTERVAL, poll_until};
use crate::scenario::{ProcessId, Role};

/// How long a probe waits for a replica that may be silent.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const CATALOG_TIMEOUT: Duration = Duration::from_secs(120);

/// Lets every writer read the start time before its first record is due.
const START_DELAY: Micros = 200_000;

/// A process that exits is started again, until the run has had this many unplanned exits.
const MAX_UNPLANNED_EXITS: u32 = 5;

/// Creates the timelines, runs the writer processes and records the course of the run.
pub(super) struct Coordinator {
    pub(super) plan: Arc<Plan>,
    pub(super) client: Client,
    pub(super) writers: RefCell<Writers>,
    pub(super) evidence_directory: PathBuf,
    /// The last replicas of each timeline that has a lifetime.
    pub(super) churned_replicas: RefCell<BTreeMap<TimelineIndex, Vec<NodeId>>>,
    /// In a local run, a failed catalog change fails the scenario.
    pub(super) retries_catalog_changes: bool,
    manifest: Manifest,
    settings: RunSettings,
    events: EventLog,
    start_time: Cell<Micros>,
    unplanned_exit_count: Cell<u32>,
}

/// Returns a client whose requests to replicas time out early, and whose catalog changes do not.
async fn connect_prober(settings: &ClientSettings) -> Result<Client> {
    let settings = ClientSettings {
        timeout: CATALOG_TIMEOUT,
        ..settings.clone()
    };
    let client = Client::connect_with_listing(&settings, Listing::All).await?;
    let (transport, catalog) = (client.get_transport(), client.get_catalog_client());
    Ok(Client::new(
        transport.clone(),
        catalog.clone(),
        PROBE_TIMEOUT,
    ))
}

impl Coordinator {
    pub(super) async fn connect(
        run: &RunSettings,
        evidence_directory: &Path,
        settings: ClientSettings,
        manifest: Manifest,
    ) -> Result<Self> {
        let event_path = evidence_directory.join(RUN_EVENT_FILE);
        ensure!(
            !event_path.exists(),
            "{} already holds a run",
            evidence_directory.display()
        );
        let plan = Arc::new(manifest.build_plan()?);
        let writer_binary = plan.scenario.fleet.writer_binary.clone();
        let writer_binary = writer_binary.as_ref().unwrap_or(&run.binary);
        Ok(Self {
            plan,
            client: connect_prober(&settings).await?,
            writers: RefCell::new(Writers::new(writer_binary, evidence_directory, settings)),
            churned_replicas: RefCell::default(),
            retries_catalog_changes: false,
            manifest,
            evidence_directory: evidence_directory.to_owned(),
            settings: run.clone(),
            events: EventLog::open(&event_path)?,
            start_time: Cell::new(0),
            unplanned_exit_count: Cell::new(0),
        })
    }

    pub(super) fn find_node(&self, process: ProcessId) -> Option<NodeId> {
        self.manifest
            .nodes
            .iter()
            .find(|entry| entry.0 == process)
            .map(|entry| entry.1)
    }

    pub(super) fn report_progress(&self, message: &str) {
        (self.settings.report_progress)(message);
    }

    /// Reports `message` with the time since the load started.
    pub(super) fn report_timed_progress(&self, message: &str) {
        let seconds = get_time().saturating_sub(self.start_time.get()) as f64 / 1e6;
        self.report_progress(&format!("{seconds:7.2} s  {message}"));
    }

    pub(super) fn record_event(&self, event: &RunEvent) {
        self.events.record_event(event);
        self.events.flush_events();
    }

    pub(super) fn record_unplanned_exit(&self, process: ProcessId, status: String) -> Result<()> {
        self.unplanned_exit_count.update(|count| count + 1);
        ensure!(
            self.unplanned_exit_count.get() <= MAX_UNPLANNED_EXITS,
            "more than {MAX_UNPLANNED_EXITS} unplanned exits; the last was {process}: {status}"
        );
        self.record_event(&RunEvent::UnplannedExit { process, status });
        Ok(())
    }

    /// Returns the time at `offset` from the start of the load.
    pub(super) fn get_time_at(&self, offset: Duration) -> Micros {
        self.start_time.get() + to_micros(offset)
    }

    pub(super) fn get_end_time(&self) -> Micros {
        self.get_time_at(self.plan.scenario.duration)
    }

    /// Returns the time by which the fleet must have converged.
    pub(super) fn get_deadline(&self) -> Micros {
        self.get_end_time() + to_micros(self.plan.scenario.convergence_timeout)
    }

    /// Awaits `future` until the deadline, and then records that `description` did not happen.
    pub(super) async fn wait_with_deadline<T>(
        &self,
        description: &str,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = sleep_until(self.get_deadline()) => {
                self.record_event(&RunEvent::TimedOut { description: description.to_owned() });
                None
            }
        }
    }

    /// Offers the load while `faults` runs, and then reads everything back.
    pub(super) async fn run_load(&self, faults: impl Future<Output = Result<()>>) -> Result<()> {
        let run = async {
            self.start_load().await?;
            tokio::try_join!(
                faults,
                self.run_churn(),
                self.run_retention(),
                self.run_branches(),
                self.run_creations(),
                self.report_totals(self.settings.totals_interval).map(Ok)
            )?;
            self.wait_for_writers().await;
            self.read_back_timelines().await
        };
        tokio::select! {
            Err(error) = self.supervise_writers() => Err(error),
            Err(error) = self.record_placements() => Err(error),
            result = run => result,
        }
    }

    /// Creates and prefills the timelines, and fixes the time at which the load starts.
    async fn start_load(&self) -> Result<()> {
        let scenario = &self.plan.scenario;
        let creation = timeout(
            scenario.convergence_timeout,
            self.create_initial_timelines(),
        );
        let writer_indexes = creation
            .await
            .context("the timelines were not created within convergence_timeout")??;
        Manifest {
            writer_indexes,
            ..self.manifest.clone()
        }
        .write_file(&self.evidence_directory)?;
        self.report_progress("opening and prefilling the timelines");
        let catalog = self.client.get_catalog_client().get_catalog();
        for &index in &scenario.fleet.writers_without_store {
            let nodes = catalog.iter_active_nodes(NodeRole::LogNode);
            let addresses = nodes.map(|spec| spec.address.clone()).collect();
            self.writers
                .borrow_mut()
                .node_addresses
                .insert(index, addresses);
        }
        for index in 0..scenario.load.writers {
            self.writers.borrow_mut().start_writer(index)?;
        }
        let control = ControlDirectory(&self.evidence_directory);
        let opening = timeout(
            scenario.convergence_timeout,
            poll_until(async || {
                (0..scenario.load.writers).all(|index| control.is_writer_ready(index))
            }),
        );
        opening
            .await
            .context("the writers did not open their timelines within convergence_timeout")?;
        sleep(scenario.start_delay).await;
        let time = get_time() + START_DELAY;
        self.start_time.set(time);
        self.record_event(&RunEvent::LoadStarted { time });
        let unix_time = std::time::UNIX_EPOCH.elapsed()? + Duration::from_micros(START_DELAY);
        self.report_progress(&format!(
            "offering load for {:?} from Unix time {:.3}",
            scenario.duration,
            unix_time.as_secs_f64()
        ));
        Ok(control.write_start_time(time)?)
    }

    /// Waits until every writer has had all its records acknowledged, or has timed out.
    async fn wait_for_writers(&self) {
        sleep_until(self.get_end_time()).await;
        poll_until(async || self.writers.borrow().processes.is_empty()).await;
    }

    /// Restarts writer processes that fail. It returns only with an error.
    async fn supervise_writers(&self) -> Result<()> {
        loop {
            let failures = self.writers.borrow_mut().reap_processes();
            for (index, status) in failures {
                self.record_unplanned_exit(
                    ProcessId {
                        role: Role::Writer,
                        index,
                    },
                    status,
                )?;
                self.writers.borrow_mut().start_writer(index)?;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
