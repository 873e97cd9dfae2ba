//! The TOML form of a scenario.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::{Fault, FleetChange, RandomFaults};
use crate::store_service::StoreLatency;

/// A fleet, its load and its faults. Every time is relative to the start of the load.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Scenario {
    /// Determines the records, their arrival times and the random faults.
    pub seed: u64,
    /// How long load is offered. Every fault is healed at this time at the latest.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// Records due before this time are checked, but are left out of the latency metrics.
    #[serde(with = "humantime_serde")]
    pub warmup: Duration,
    /// How long after a fault is healed its records still count as inside the fault.
    #[serde(with = "humantime_serde")]
    pub recovery_time: Duration,
    /// How long the fleet may take to converge after the load has ended.
    #[serde(with = "humantime_serde")]
    pub convergence_timeout: Duration,
    /// The time between the prefill and the load, in which idle timelines can hibernate.
    #[serde(with = "humantime_serde")]
    pub start_delay: Duration,
    /// Whether to count the bytes between the processes, from the warmup until the first fault.
    pub measure_traffic: bool,
    /// The number of timelines on which `get_page` follows acknowledgements, for the read stall.
    pub probed_timelines: u32,
    pub fleet: Fleet,
    pub load: LoadSettings,
    pub classes: BTreeMap<String, TimelineClass>,
    pub surges: Vec<Surge>,
    pub changes: Vec<FleetChange>,
    pub faults: Vec<Fault>,
    pub random_faults: Option<RandomFaults>,
    pub retention: Option<Retention>,
    pub branches: Option<Branches>,
    /// Bounds on report keys. A value outside its bounds is a violation.
    pub expect: BTreeMap<String, Bounds>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            duration: Duration::from_secs(10),
            warmup: Duration::from_secs(1),
            recovery_time: Duration::from_secs(3),
            convergence_timeout: Duration::from_secs(90),
            start_delay: Duration::ZERO,
            measure_traffic: false,
            probed_timelines: 0,
            fleet: Fleet::default(),
            load: LoadSettings::default(),
            classes: BTreeMap::new(),
            surges: Vec::new(),
            changes: Vec::new(),
            faults: Vec::new(),
            random_faults: None,
            retention: None,
            branches: None,
            expect: BTreeMap::new(),
        }
    }
}

/// How timelines are branched during a scenario.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Branches {
    /// Creations a second.
    pub rate: f64,
    /// Each branch is read back and deleted after a random time of up to twice this.
    #[serde(with = "humantime_serde")]
    pub lifetime: Duration,
    /// The mean time between a branch's appends, each of which a read follows. Without it, no branch is
    /// written, held or branched.
    #[serde(default, with = "humantime_serde")]
    pub append_interval: Option<Duration>,
    /// Each branch has its parent's page server, appends updates of this many pages, and has those read.
    #[serde(default)]
    pub pages: u32,
}

/// How log expires during a scenario.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    /// The cluster's policy, in whole seconds.
    #[serde(with = "humantime_serde")]
    pub max_age: Duration,
    /// The number of timelines that also get holds and requests to expire, at random LSNs.
    #[serde(default)]
    pub operated_timelines: u32,
}

/// The processes of a scenario. An absent setting keeps the node's default.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Fleet {
    pub log_nodes: u32,
    pub racks: u32,
    pub page_servers: u32,
    pub brokers: u32,
    pub gateways: u32,
    /// The segment size of every class that does not set its own.
    pub segment_size: ByteSize,
    pub disk_budget: Option<ByteSize>,
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Option<Duration>,
    /// Whether every connection uses mutual TLS, with certificates created for the run.
    pub tls: bool,
    /// A directory or `s3://bucket/prefix` that replaces the recording S3 service.
    pub store: Option<String>,
    pub store_endpoint: Option<String>,
    /// The latency of the recording S3 service.
    pub store_latency: StoreLatency,
    /// The executable of the nodes, if it is not that of the run.
    pub node_binary: Option<PathBuf>,
    /// Whether a node or writer that a fault has stopped starts with the run's executable instead.
    pub upgrade_on_restart: bool,
    /// The executable of the writer processes, if it is not that of the run.
    pub writer_binary: Option<PathBuf>,
    /// The indexes of the writer processes that use `--nodes` instead of `--store`.
    pub writers_without_store: Vec<u32>,
    /// The CPUs to which `taskset` confines the nodes, so that the writers can overload them.
    pub node_cpus: Option<String>,
    /// Replaces `node_cpus` for the page servers.
    pub page_server_cpus: Option<String>,
    /// Further keys of the log nodes' configuration file.
    pub log_node_settings: toml::Table,
    pub page_server_settings: toml::Table,
    pub broker_settings: toml::Table,
    pub gateway_settings: toml::Table,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            log_nodes: 6,
            racks: 3,
            page_servers: 2,
            brokers: 1,
            gateways: 0,
            segment_size: ByteSize::mib(16),
            disk_budget: None,
            checkpoint_interval: None,
            tls: false,
            store: None,
            store_endpoint: None,
            store_latency: StoreLatency::default(),
            node_binary: None,
            upgrade_on_restart: false,
            writer_binary: None,
            writers_without_store: Vec::new(),
            node_cpus: None,
            page_server_cpus: None,
            log_node_settings: toml::Table::new(),
            page_server_settings: toml::Table::new(),
            broker_settings: toml::Table::new(),
            gateway_settings: toml::Table::new(),
        }
    }
}

/// The processes that offer the load.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LoadSettings {
    /// The number of writer processes.
    pub writers: u32,
    /// How often a writer appends the records that are due. Commit latency includes this wait.
    #[serde(with = "humantime_serde")]
    pub tick: Duration,
    /// Reads of acknowledged log ranges per second, over all writer processes.
    pub log_read_rate: f64,
    /// Page reads per second, over all writer processes.
    pub page_read_rate: f64,
}

impl Default for LoadSettings {
    fn default() -> Self {
        Self {
            writers: 2,
            tick: Duration::from_millis(1),
            log_read_rate: 50.0,
            page_read_rate: 50.0,
        }
    }
}

/// Timelines with the same kind of load.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct TimelineClass {
    pub count: u32,
    /// The mean number of appends per second and timeline.
    pub rate: f64,
    /// The Zipf exponent that divides the class's total rate between its timelines.
    pub zipf: f64,
    pub arrival: Arrival,
    pub record_sizes: Vec<RecordSize>,
    /// The number of pages that each timeline updates. With zero, no record changes a page.
    pub pages: u32,
    /// Whether each byte of a record's data has two random bits instead of eight.
    pub compressible: bool,
    pub segment_size: Option<ByteSize>,
    /// Whether each timeline fills a random part of its first segment before the load starts.
    pub prefill: bool,
    /// The number of records that each timeline appends before the load starts.
    pub initial_records: u32,
    /// The exact log size at which each timeline stops.
    pub log_size: Option<ByteSize>,
    /// Whether the timelines have no writer between records, so that a new one opens for each.
    pub idle: bool,
    /// Replaces each record of an `idle` class.
    pub session: Option<Session>,
    /// The timelines are created evenly over this period, each by its own request and with a first
    /// record that is due at the same time.
    pub creation: Option<Period>,
    /// How often each timeline's writer is abandoned, with its appends in flight, for a new one.
    #[serde(with = "humantime_serde")]
    pub writer_restart_interval: Option<Duration>,
    /// Churn: the timelines are created evenly over the run, and each is deleted after this time.
    #[serde(with = "humantime_serde")]
    pub lifetime: Option<Duration>,
    /// The indexes of the log nodes that hold every timeline of the class.
    pub replicas: Option<[u32; 3]>,
    /// The Zipf exponent with which replicas are drawn from the log nodes. Zero spreads them evenly.
    pub placement_skew: f64,
    /// Whether log nodes may refuse appends of this class. Otherwise a refusal is a violation.
    pub allow_refusal: bool,
    /// Whether the class is offered more than the fleet can carry, so that its writers' buffers
    /// may overflow with no fault.
    pub allow_overflow: bool,
    pub tenant: u32,
    /// Whether its writers append through the gateways.
    pub gateway: bool,
    /// The indexes of writer processes that are reserved for the classes that name them.
    pub writers: Vec<u32>,
}

impl TimelineClass {
    /// Returns the number of records that each arrival brings.
    pub fn get_session_record_count(&self) -> u32 {
        self.session.map_or(1, |session| session.records)
    }
}

impl Default for TimelineClass {
    fn default() -> Self {
        Self {
            count: 1,
            rate: 1.0,
            zipf: 0.0,
            arrival: Arrival::Poisson,
            record_sizes: vec![RecordSize {
                size: ByteSize(200),
                weight: 1,
            }],
            pages: 4,
            compressible: false,
            segment_size: None,
            prefill: false,
            initial_records: 0,
            log_size: None,
            idle: false,
            session: None,
            creation: None,
            writer_restart_interval: None,
            lifetime: None,
            replicas: None,
            placement_skew: 0.0,
            allow_refusal: false,
            allow_overflow: false,
            tenant: 0,
            gateway: false,
            writers: Vec::new(),
        }
    }
}

/// One opening of an idle timeline, with a page read and a series of records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Session {
    pub records: u32,
    #[serde(with = "humantime_serde")]
    pub interval: Duration,
}

/// A part of the load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Period {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
}

/// The distribution of the time between two records of a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrival {
    Periodic,
    Poisson,
}

/// One size in a mix of record sizes, framing included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordSize {
    pub size: ByteSize,
    pub weight: u32,
}

/// A period in which rates are multiplied by `factor`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Surge {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    pub factor: f64,
    /// The affected class, or all classes if absent.
    pub class: Option<String>,
}

/// The inclusive range of acceptable values of a report key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    pub min: Option<f64>,
    pub max: Option<f64>,
}
