//! Reads the files of an evidence directory in parallel.

mod clients;
mod nodes;

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parking_lot::{Mutex, MutexGuard};
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::de::DeserializeOwned;
use walbroker_core::{Lsn, NodeId, TimelineId};
use walbroker_service::EventRecord;

use super::evidence::{Evidence, Lag, ManifestCommit, StoreEvidence, TimelineEvidence};
use crate::faults::disk::list_files;
use crate::history::{CLOCK_FILE, ClockMap, Manifest, Micros, RUN_EVENT_FILE, RunEvent};
use crate::load::{Plan, TimelineIndex};
use crate::scenario::apply_overrides;

/// The evidence while its files are being read.
struct Loader<'a> {
    plan: &'a Plan,
    timelines: Vec<Mutex<TimelineEvidence>>,
    run_events: Mutex<Vec<(Micros, RunEvent)>>,
    disk_peaks: Mutex<Vec<(Micros, NodeId, u64)>>,
    offered_count: Mutex<u64>,
    offer_lags: Mutex<Vec<Lag>>,
    manifest_commits: Mutex<Vec<ManifestCommit>>,
    store: Mutex<Option<StoreEvidence>>,
}

/// A file, and the clock of the machine that wrote it.
struct Source {
    path: PathBuf,
    clock: ClockMap,
}

impl Source {
    fn open(path: PathBuf) -> Result<Self> {
        let (clock_path, mut samples) = (path.with_file_name(CLOCK_FILE), Vec::new());
        if clock_path.exists() {
            read_json_lines(&clock_path, |sample| samples.push(sample))?;
        }
        Ok(Self {
            path,
            clock: ClockMap::new(&samples),
        })
    }

    fn convert_nanos(&self, monotonic_nanos: u64) -> Micros {
        self.clock.convert_time(monotonic_nanos / 1000)
    }

    fn read_events<E: DeserializeOwned>(
        &self,
        mut handle_event: impl FnMut(Micros, E),
    ) -> Result<()> {
        read_json_lines(&self.path, |record: EventRecord<E>| {
            handle_event(self.convert_nanos(record.monotonic_ns), record.event)
        })
    }
}

/// Calls `handle_value` with each line of `path`, except the incomplete lines that a kill leaves.
fn read_json_lines<T: DeserializeOwned>(
    path: &Path,
    mut handle_value: impl FnMut(T),
) -> Result<()> {
    for (index, line) in BufReader::new(File::open(path)?).split(b'\n').enumerate() {
        match serde_json::from_slice(&line?) {
            Ok(value) => handle_value(value),
            Err(error) if error.is_eof() => {}
            Err(error) => return Err(error).context(format!("invalid line {}", index + 1)),
        }
    }
    Ok(())
}

pub(super) fn load_evidence(directory: &Path, overrides: &[String]) -> Result<Evidence> {
    let mut manifest = Manifest::read_file(directory)?;
    manifest.scenario_text = apply_overrides(&manifest.scenario_text, overrides)?;
    let plan = manifest.build_plan()?;
    anyhow::ensure!(
        plan.timelines.len() == manifest.writer_indexes.len(),
        "the scenario does not have the run's number of timelines"
    );
    let timelines = manifest.writer_indexes.iter().map(|&writer_index| {
        Mutex::new(TimelineEvidence {
            writer_index,
            ..TimelineEvidence::default()
        })
    });
    let loader = Loader {
        plan: &plan,
        timelines: timelines.collect(),
        run_events: Mutex::default(),
        disk_peaks: Mutex::default(),
        offered_count: Mutex::default(),
        offer_lags: Mutex::default(),
        manifest_commits: Mutex::default(),
        store: Mutex::default(),
    };
    let clock_errors = list_files(directory)?
        .into_par_iter()
        .with_max_len(1)
        .map(|(path, _)| {
            let source = Source::open(path)?;
            loader
                .load_file(&source)
                .with_context(|| format!("cannot load {}", source.path.display()))?;
            anyhow::Ok(source.clock.get_max_error())
        });
    let clock_error = clock_errors.try_reduce(|| 0, |left, right| Ok(left.max(right)))?;
    let timelines: Vec<_> = (loader.timelines.into_iter())
        .map(Mutex::into_inner)
        .collect();
    require_event_logs(&timelines)?;
    Ok(Evidence {
        nodes: manifest.nodes.into_iter().collect(),
        is_external: manifest.is_external,
        clock_error: 2 * clock_error,
        run_events: loader.run_events.into_inner(),
        disk_peaks: loader.disk_peaks.into_inner(),
        offered_count: loader.offered_count.into_inner(),
        offer_lags: loader.offer_lags.into_inner(),
        timelines,
        manifest_commits: loader.manifest_commits.into_inner(),
        store: loader.store.into_inner(),
        plan,
    })
}

/// Fails if a log node has trimmed but recorded no trim. Without its event log, the node would pass
/// every rule about trims and leases.
fn require_event_logs(timelines: &[TimelineEvidence]) -> Result<()> {
    let trims = timelines.iter().flat_map(|timeline| &timeline.trims);
    let recorded_nodes: FxHashSet<_> = trims.map(|trim| trim.node).collect();
    for (node, progress) in timelines
        .iter()
        .flat_map(|timeline| &timeline.final_replicas)
    {
        let has_trimmed = progress.is_some_and(|progress| progress.start_lsn > Lsn(0));
        anyhow::ensure!(
            !has_trimmed || recorded_nodes.contains(node),
            "the evidence is incomplete: node {node} has trimmed, but no log-node-{node}.jsonl records a trim"
        );
    }
    Ok(())
}

impl Loader<'_> {
    fn load_file(&self, source: &Source) -> Result<()> {
        let name = source
            .path
            .file_name()
            .unwrap_or_default()
            .to_string_lossy();
        match name.rsplit_once('.') {
            _ if name == RUN_EVENT_FILE => self.load_run_events(source),
            Some((_, "history")) => self.load_history(source),
            Some((_, "applied")) => self.load_applied_log(source),
            Some((_, "requests")) => self.load_store_requests(source),
            Some((stem, "jsonl")) => {
                let parse_node = |prefix| stem.strip_prefix(prefix)?.parse().ok();
                match (parse_node("log-node-"), parse_node("page-server-")) {
                    (Some(node), _) => self.load_log_node_events(source, node),
                    (_, Some(node)) => self.load_page_server_events(source, node),
                    _ => anyhow::bail!(
                        "an event log must be named log-node-ID.jsonl or page-server-ID.jsonl"
                    ),
                }
            }
            _ => Ok(()),
        }
    }

    fn lock_timeline(&self, index: TimelineIndex) -> Result<MutexGuard<'_, TimelineEvidence>> {
        let timeline = self.timelines.get(index as usize);
        Ok(timeline
            .with_context(|| format!("the run has no timeline with index {index}"))?
            .lock())
    }

    /// Calls `update` unless `id` belongs to another run.
    fn update_timeline(&self, id: TimelineId, update: impl FnOnce(&mut TimelineEvidence)) {
        if let Some(timeline) = self.plan.find_timeline(id) {
            update(&mut self.timelines[timeline.index as usize].lock());
        }
    }
}
