//! Reads a scenario file, applies overrides and validates the result.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rand::SeedableRng;
use toml::Value;
use walbroker_core::SegmentSize;
use walbroker_service::ambiguity::{check_duration, check_path, check_size};

use super::schedule::draw_every_kind;
use super::{Fault, FaultKind, RandomFaults, Retention, Scenario, TimelineClass};
use crate::load::{MAX_RECORD_BYTES, MIN_RECORD_BYTES};
use crate::report::{ClassReport, Report, build_class_values};

const MAX_DURATION: Duration = Duration::from_secs(7 * 24 * 3600);
const MAX_TIMELINE_COUNT: u64 = 20_000_000;
const MAX_PROCESS_COUNT: u32 = 10_000;
const MAX_RATE: f64 = 1e7;

/// Returns the text of the scenario file at `path`.
///
/// If it has `extends = "FILE"`, each top-level key that it lacks comes from that file.
pub fn read_scenario_file(path: &Path) -> Result<String> {
    let read_text = |path: &Path| {
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
    };
    let text = read_text(path)?;
    let mut table: toml::Table = text.parse()?;
    let Some(base_name) = table.remove("extends") else {
        return Ok(text);
    };
    let base_path = path.with_file_name(base_name.as_str().context("extends must be a string")?);
    let mut merged: toml::Table = read_text(&base_path)?.parse()?;
    ensure!(
        !merged.contains_key("extends"),
        "{} cannot extend a further file",
        base_path.display()
    );
    merged.extend(table);
    Ok(merged.to_string())
}

/// Returns the TOML `text` with each `KEY=VALUE` of `overrides` applied.
///
/// `KEY` is a dotted path in which numbers index arrays. A `VALUE` that is not TOML is a string.
pub fn apply_overrides(text: &str, overrides: &[String]) -> Result<String> {
    if overrides.is_empty() {
        // Errors then refer to the lines of the original.
        return Ok(text.to_owned());
    }
    let mut root = Value::Table(text.parse()?);
    for assignment in overrides {
        let (path, value) = assignment
            .split_once('=')
            .with_context(|| format!("invalid override {assignment:?}: expected KEY=VALUE"))?;
        let mut entry = &mut root;
        for key in path.split('.') {
            let child = match entry {
                Value::Table(table) => Some(table.entry(key).or_insert(toml::Table::new().into())),
                Value::Array(array) => key
                    .parse()
                    .ok()
                    .and_then(|index: usize| array.get_mut(index)),
                _ => None,
            };
            entry = child.with_context(|| {
                format!("invalid override {assignment:?}: {key:?} does not exist")
            })?;
        }
        *entry = value.parse().unwrap_or_else(|_| Value::from(value));
    }
    Ok(toml::to_string(&root)?)
}

/// Refuses an ambiguous duration, size or path anywhere in `value`, which belongs to `key`.
fn check_values(key: &str, value: &Value) -> Result<()> {
    let result = match value {
        Value::Table(table) => {
            return table
                .iter()
                .try_for_each(|(key, value)| check_values(key, value));
        }
        Value::Array(values) => {
            return values.iter().try_for_each(|value| check_values(key, value));
        }
        Value::String(text) if is_capacity(key) || key.ends_with("size") => check_size(text),
        Value::String(text) => check_duration(text).and(check_path(text)),
        // The size of a record, a log or a segment is commonly a plain number of bytes.
        Value::Integer(number) if is_capacity(key) => check_size(&number.to_string()),
        _ => Ok(()),
    };
    result.map_err(|cause| anyhow!("{key} is {value}, but {cause}"))
}

fn is_capacity(key: &str) -> bool {
    matches!(key, "bandwidth" | "disk_budget")
}

impl Scenario {
    /// Parses and validates the TOML `text`.
    pub fn parse_text(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        check_values("", &Value::Table(text.parse()?))?;
        scenario.validate_sizes()?;
        scenario.validate_fleet()?;
        for (name, class) in &scenario.classes {
            scenario
                .validate_class(class)
                .with_context(|| format!("invalid classes.{name}"))?;
        }
        for (index, fault) in scenario.faults.iter().enumerate() {
            scenario
                .validate_fault(fault)
                .with_context(|| format!("invalid faults.{index}"))?;
        }
        for (index, change) in scenario.changes.iter().enumerate() {
            scenario
                .validate_change(change)
                .with_context(|| format!("invalid changes.{index}"))?;
        }
        if let Some(settings) = &scenario.random_faults {
            validate_random_faults(settings).context("invalid random_faults")?;
        }
        if let Some(Retention { max_age, .. }) = scenario.retention {
            ensure!(
                !max_age.is_zero() && max_age.subsec_nanos() == 0,
                "retention.max_age is {max_age:?}: expected whole seconds, and at least one"
            );
        }
        if let Some(branches) = &scenario.branches {
            ensure!(
                (1e-3..=MAX_RATE).contains(&branches.rate),
                "branches.rate is {}: expected 0.001 to {MAX_RATE}",
                branches.rate
            );
        }
        scenario.validate_references()?;
        Ok(scenario)
    }

    fn validate_sizes(&self) -> Result<()> {
        let (fleet, load) = (&self.fleet, &self.load);
        for (name, value, minimum) in [
            ("fleet.racks", fleet.racks, 3),
            ("fleet.log_nodes", fleet.log_nodes, fleet.racks),
            ("fleet.page_servers", fleet.page_servers, 1),
            ("fleet.brokers", fleet.brokers, 1),
            ("load.writers", load.writers, 1),
        ] {
            ensure!(
                (minimum..=MAX_PROCESS_COUNT).contains(&value),
                "{name} is {value}: expected {minimum} to {MAX_PROCESS_COUNT}"
            );
        }
        for (name, rate) in [
            ("log_read_rate", load.log_read_rate),
            ("page_read_rate", load.page_read_rate),
        ] {
            ensure!(
                (0.0..=MAX_RATE).contains(&rate),
                "load.{name} is {rate}: expected 0 to {MAX_RATE}"
            );
        }
        validate_duration("duration", self.duration)?;
        validate_duration("load.tick", load.tick)?;
        validate_duration("recovery_time", self.recovery_time)?;
        validate_duration("convergence_timeout", self.convergence_timeout)?;
        ensure!(
            self.warmup < self.duration,
            "warmup must be shorter than duration"
        );
        let timeline_count: u64 = self
            .classes
            .values()
            .map(|class| u64::from(class.count))
            .sum();
        ensure!(
            (1..=MAX_TIMELINE_COUNT).contains(&timeline_count),
            "the classes have {timeline_count} timelines: expected 1 to {MAX_TIMELINE_COUNT}"
        );
        Ok(())
    }

    fn validate_fleet(&self) -> Result<()> {
        let fleet = &self.fleet;
        fleet.store_latency.validate_percentiles()?;
        ensure!(
            fleet.store.is_none() || fleet.store_latency.p50.is_zero(),
            "fleet.store_latency needs the recording S3 service, but fleet.store is set: set p50 and p99 to 0s"
        );
        ensure!(
            !fleet.upgrade_on_restart || fleet.node_binary.is_some(),
            "fleet.upgrade_on_restart needs fleet.node_binary"
        );
        ensure!(
            fleet
                .writers_without_store
                .iter()
                .all(|&index| index < self.load.writers),
            "fleet.writers_without_store needs indexes below load.writers"
        );
        ensure!(
            fleet.writer_binary.is_none() || self.probed_timelines == 0,
            "fleet.writer_binary excludes probed_timelines: set it to 0"
        );
        Ok(())
    }

    fn validate_class(&self, class: &TimelineClass) -> Result<()> {
        SegmentSize::try_from(class.segment_size.unwrap_or(self.fleet.segment_size).0)?;
        ensure!(
            class.rate > 0.0 && class.rate <= MAX_RATE,
            "rate is {}: expected above 0, up to {MAX_RATE}",
            class.rate
        );
        ensure!(
            (0.0..=8.0).contains(&class.zipf),
            "zipf is {}: expected 0 to 8",
            class.zipf
        );
        ensure!(
            class.record_sizes.iter().any(|entry| entry.weight > 0),
            "record_sizes has no positive weight"
        );
        for size in class.record_sizes.iter().map(|entry| entry.size.0) {
            ensure!(
                (MIN_RECORD_BYTES..=MAX_RECORD_BYTES).contains(&size),
                "a record size is {size} bytes: expected {MIN_RECORD_BYTES} to {MAX_RECORD_BYTES}"
            );
        }
        ensure!(
            class.log_size.is_none_or(|size| size.0 >= MIN_RECORD_BYTES),
            "log_size is below {MIN_RECORD_BYTES} bytes"
        );
        ensure!(
            class
                .replicas
                .iter()
                .flatten()
                .all(|&index| index < self.fleet.log_nodes),
            "replicas has an index that is not below fleet.log_nodes"
        );
        let writers = self.list_writers(class);
        ensure!(
            !writers.is_empty(),
            "other classes have reserved all of load.writers"
        );
        ensure!(
            writers.iter().all(|&index| index < self.load.writers),
            "writers has an index that is not below load.writers"
        );
        ensure!(
            !class.gateway || self.fleet.gateways > 0,
            "gateway needs fleet.gateways"
        );
        ensure!(
            class.gateway || !writers.iter().any(|&index| self.uses_gateways(index)),
            "it shares a writer process with a class that has gateway = true: give one of them its own writers"
        );
        if let Some(session) = class.session {
            ensure!(class.idle, "session needs idle = true");
            ensure!(session.records > 0, "session.records is 0");
            validate_duration("session.interval", session.interval)?;
        }
        if let Some(creation) = class.creation {
            ensure!(
                creation.at.saturating_add(creation.duration) <= self.duration,
                "creation ends after the load's duration of {:?}",
                self.duration
            );
        }
        ensure!(
            class.initial_records == 0 || (class.creation.is_none() && class.lifetime.is_none()),
            "initial_records excludes creation and lifetime"
        );
        class
            .lifetime
            .map_or(Ok(()), |lifetime| validate_duration("lifetime", lifetime))?;
        class.writer_restart_interval.map_or(Ok(()), |interval| {
            validate_duration("writer_restart_interval", interval)
        })
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        ensure!(!fault.targets.is_empty(), "targets is empty");
        ensure!(fault.repeat <= 10_000, "repeat is above 10000");
        ensure!(
            fault.repeat == 0 || !fault.interval.is_zero(),
            "repeat needs an interval"
        );
        ensure!(
            !(fault.sequential && fault.stagger.is_some()),
            "sequential excludes stagger"
        );
        let peers = match &fault.kind {
            FaultKind::Cut { peers, .. } => peers.as_slice(),
            _ => &[],
        };
        for &target in fault.targets.iter().chain(peers) {
            ensure!(
                !self.resolve_targets(&[target]).is_empty(),
                "{} is not in the fleet",
                String::from(target)
            );
        }
        for process in self.resolve_targets(&fault.targets) {
            ensure!(
                fault.kind.get_roles().contains(&process.role),
                "{} cannot affect {process}",
                fault.kind.get_name()
            );
        }
        Ok(())
    }

    fn validate_references(&self) -> Result<()> {
        for fault in self.build_schedule() {
            let name = fault.kind.get_name();
            ensure!(
                fault.at < self.duration,
                "a {name} fault starts at {:?}, after the load has ended",
                fault.at
            );
            ensure!(
                self.fleet.store.is_none() || !fault.kind.is_store_fault(),
                "a {name} fault needs the recording S3 service, but fleet.store is set"
            );
        }
        for surge in &self.surges {
            ensure!(
                (0.0..=1000.0).contains(&surge.factor),
                "a surge's factor is {}: expected 0 to 1000",
                surge.factor
            );
            ensure!(
                surge.at < self.duration,
                "a surge starts at {:?}, after the load has ended",
                surge.at
            );
            validate_duration("a surge's duration", surge.duration)?;
            if let Some(name) = &surge.class {
                ensure!(
                    self.classes.contains_key(name),
                    "a surge names the unknown class {name:?}"
                );
            }
        }
        let report = Report {
            classes: build_class_values(self, |_, _| ClassReport::default()),
            ..Report::default()
        };
        let keys = report.to_values();
        match self.expect.keys().find(|key| !keys.contains_key(*key)) {
            Some(key) => Err(anyhow!("expect.{key} is not a report key")),
            None => Ok(()),
        }
    }
}

fn validate_random_faults(settings: &RandomFaults) -> Result<()> {
    validate_duration("mean_interval", settings.mean_interval)?;
    validate_duration("max_duration", settings.max_duration)?;
    let kinds = draw_every_kind(&mut SeedableRng::seed_from_u64(0));
    for name in &settings.kinds {
        ensure!(
            kinds.iter().any(|kind| kind.get_name() == name),
            "unknown fault kind {name:?}"
        );
    }
    Ok(())
}

fn validate_duration(name: &str, value: Duration) -> Result<()> {
    ensure!(
        (Duration::from_millis(1)..=MAX_DURATION).contains(&value),
        "{name} is {value:?}: expected 1 ms to 7 days"
    );
    Ok(())
}
