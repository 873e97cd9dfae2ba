//! What the coordinator of a run records.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use walbroker_core::NodeId;

use super::Micros;
use crate::load::{Plan, TimelineIndex};
use crate::scenario::{FaultKind, ProcessId, Scenario, build_writer_text};

const MANIFEST_FILE: &str = "manifest.json";

/// The name of the event log that holds the [`RunEvent`]s.
pub const RUN_EVENT_FILE: &str = "run.jsonl";

/// What writer processes and the checker need to know about a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub version: u32,
    pub run_id: u64,
    /// The scenario file with its overrides applied.
    pub scenario_text: String,
    /// Whether the nodes ran elsewhere, so that the scenario's faults are only a declaration.
    pub is_external: bool,
    pub nodes: Vec<(ProcessId, NodeId)>,
    /// The index of each timeline's writer process.
    pub writer_indexes: Vec<u32>,
}

/// The stored form of a [`Manifest`].
#[derive(Serialize, Deserialize)]
struct ManifestFile {
    #[serde(flatten)]
    manifest: Manifest,
    /// Present if `scenario_text` is reduced for the writer processes of another release. Those of
    /// 0.5.0 would parse it under its earlier name.
    #[serde(rename = "checker_scenario_text", alias = "full_scenario_text")]
    full_scenario_text: Option<String>,
}

impl ManifestFile {
    fn read_file(evidence_directory: &Path) -> Result<Self> {
        let path = evidence_directory.join(MANIFEST_FILE);
        let text =
            std::fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let file: Self =
            serde_json::from_slice(&text).with_context(|| format!("invalid {}", path.display()))?;
        ensure!(
            file.manifest.version == Manifest::VERSION,
            "{} has the unsupported version {}",
            path.display(),
            file.manifest.version
        );
        Ok(file)
    }
}

impl Manifest {
    /// The version of the evidence directory's format.
    pub const VERSION: u32 = 1;

    /// Reads the manifest of `evidence_directory`.
    pub fn read_file(evidence_directory: &Path) -> Result<Self> {
        let ManifestFile {
            mut manifest,
            full_scenario_text,
        } = ManifestFile::read_file(evidence_directory)?;
        manifest.scenario_text = full_scenario_text.unwrap_or(manifest.scenario_text);
        Ok(manifest)
    }

    /// Like [`Self::read_file`], but the scenario may have only the load, which every release parses.
    pub fn read_writer_file(evidence_directory: &Path) -> Result<Self> {
        Ok(ManifestFile::read_file(evidence_directory)?.manifest)
    }

    /// Writes the manifest into `evidence_directory`.
    pub fn write_file(&self, evidence_directory: &Path) -> Result<()> {
        let mut file = ManifestFile {
            manifest: self.clone(),
            full_scenario_text: None,
        };
        if Scenario::parse_text(&self.scenario_text)?
            .fleet
            .writer_binary
            .is_some()
        {
            file.manifest.scenario_text = build_writer_text(&self.scenario_text)?;
            file.full_scenario_text = Some(self.scenario_text.clone());
        }
        Ok(std::fs::write(
            evidence_directory.join(MANIFEST_FILE),
            serde_json::to_vec(&file)?,
        )?)
    }

    /// Derives the run's plan.
    pub fn build_plan(&self) -> Result<Plan> {
        Ok(Plan::new(
            Scenario::parse_text(&self.scenario_text)?,
            self.run_id,
        ))
    }
}

/// The nodes of a timeline at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub timeline: TimelineIndex,
    pub replicas: Vec<NodeId>,
    pub page_server: Option<NodeId>,
    pub follower: Option<NodeId>,
}

/// A step of the run, or a measurement by its coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunEvent {
    /// The catalog and every replica knew the initial timelines `duration` after the request.
    TimelinesCreated {
        duration: Micros,
    },
    /// The catalog has created or moved these timelines.
    TimelinesPlaced(Vec<Placement>),
    /// Recorded before the deletion is requested.
    TimelinesDeleted(Vec<TimelineIndex>),
    LoadStarted {
        time: Micros,
    },
    FaultStarted {
        id: u64,
        kind: FaultKind,
        processes: Vec<ProcessId>,
    },
    /// The fault is removed. Its processes may still be starting.
    FaultHealed {
        id: u64,
    },
    /// The fault's processes serve again.
    FaultServing {
        id: u64,
    },
    /// The fault's log nodes are verified and have caught up.
    FaultRecovered {
        id: u64,
    },
    ViewRebuilt {
        duration: Micros,
    },
    UnplannedExit {
        process: ProcessId,
        status: String,
    },
    /// The fleet did not reach an expected state in time.
    TimedOut {
        description: String,
    },
    Resources(Vec<ResourceSample>),
    /// The bytes of `period` on the connections that were open at its end.
    Traffic {
        period: Range<Micros>,
        links: Vec<LinkTraffic>,
    },
    /// The read-back has ended, and the evidence is complete.
    Finished(StoreUsage),
}

/// The TCP payload that one process has received from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkTraffic {
    pub sender: ProcessId,
    pub receiver: ProcessId,
    pub byte_count: u64,
}

/// The resource use of one process. The counters start from zero for each `pid`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResourceSample {
    pub process: ProcessId,
    pub pid: u32,
    pub cpu_seconds: f64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    /// The bytes that the process has caused the block device to write.
    pub written_bytes: u64,
    /// The bytes that the process has caused the block device to read.
    #[serde(default)]
    pub read_bytes: u64,
    /// The allocated size of the data directory.
    pub disk_bytes: u64,
}

/// The content of the object store after a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreUsage {
    pub checkpoint_bytes: u64,
    pub partial_bytes: u64,
}
