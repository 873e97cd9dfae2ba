//! The faults of a scenario.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use super::{Role, Target};

/// One entry of the fault schedule.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Fault {
    #[serde(with = "humantime_serde")]
    pub at: Duration,
    /// How long the fault lasts. If absent, it lasts until the load ends.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    pub targets: Vec<Target>,
    /// The number of further occurrences.
    #[serde(default)]
    pub repeat: u32,
    /// The time between the starts of two occurrences.
    #[serde(default, with = "humantime_serde")]
    pub interval: Duration,
    /// The time between the starts on two processes. If absent, all start together.
    #[serde(default, with = "humantime_serde")]
    pub stagger: Option<Duration>,
    /// Whether each process is affected only once the previous one serves and has caught up.
    #[serde(default)]
    pub sequential: bool,
    #[serde(flatten)]
    pub kind: FaultKind,
}

/// What happens to the targets. The variants have braces so that unknown keys are refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL, then a start.
    Kill {},
    /// SIGTERM, then a start.
    Restart {},
    /// SIGSTOP, then SIGCONT.
    Pause {},
    /// A kill with no connection reset that loses unsynced writes and the runtime directory.
    PowerLoss {},
    /// A kill, then a start on an empty disk.
    Wipe {},
    /// A snapshot of the disk, a kill `snapshot_age` later, then a start on the snapshot.
    RestoreDisk {
        #[serde(with = "humantime_serde")]
        snapshot_age: Duration,
    },
    /// Corrupts blocks of a running node's disk, then kills and starts the node.
    CorruptBlock {},
    /// Blocks every fsync.
    StallFsync {},
    /// Shifts the wall clock.
    ClockJump { offset_seconds: i64 },
    /// Silently stops the traffic with `peers`, or with every other process if there are none.
    Cut {
        #[serde(default)]
        direction: Direction,
        #[serde(default)]
        peers: Vec<Target>,
    },
    /// Delays the traffic in each direction, and caps it at `bandwidth` per second.
    SlowLink {
        #[serde(default, with = "humantime_serde")]
        delay: Duration,
        bandwidth: Option<ByteSize>,
    },
    /// Delays everything that a broker sends.
    StaleBroker {
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    /// The store holds a page server's checkpoint writes until the fault ends.
    StallCheckpoints {},
    /// A second process opens a writer's timelines while the first reaches only one rack.
    RivalWriter {},
    /// The store delays each request.
    StoreLatency {
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
    /// The PUTs of each target share this bandwidth.
    StoreBandwidth {
        bytes_per_second: std::num::NonZeroU64,
    },
    /// The store answers each request with 503.
    StoreRefusal {},
    /// The store answers each conditional create with 409 and stores nothing.
    StoreConflict {},
    /// The store executes each PUT and loses the reply.
    StoreLostReply {},
    /// The store breaks off each body.
    StoreBrokenBody {},
    /// The store fails each PUT, and executes it `delay` later.
    StoreLatePut {
        #[serde(with = "humantime_serde")]
        delay: Duration,
    },
}

/// Which traffic of its targets a cut stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Inbound,
    Outbound,
}

impl FaultKind {
    /// Returns the value of the `kind` key.
    pub fn get_name(&self) -> &'static str {
        self.into()
    }

    /// Returns the roles that the fault can affect.
    pub fn get_roles(&self) -> &'static [Role] {
        match self {
            Self::Kill {}
            | Self::Pause {}
            | Self::Cut { .. }
            | Self::SlowLink { .. }
            | Self::ClockJump { .. } => &Role::ALL,
            Self::Restart {} | Self::PowerLoss {} => {
                &[Role::Broker, Role::LogNode, Role::PageServer, Role::Gateway]
            }
            Self::Wipe {}
            | Self::RestoreDisk { .. }
            | Self::CorruptBlock {}
            | Self::StallFsync {} => &[Role::LogNode],
            Self::StaleBroker { .. } => &[Role::Broker],
            Self::StallCheckpoints {} => &[Role::PageServer],
            Self::RivalWriter {} => &[Role::Writer],
            Self::StoreLatency { .. }
            | Self::StoreBandwidth { .. }
            | Self::StoreRefusal {}
            | Self::StoreConflict {}
            | Self::StoreLostReply {}
            | Self::StoreBrokenBody {}
            | Self::StoreLatePut { .. } => &[Role::LogNode, Role::PageServer],
        }
    }

    /// Returns whether the recording S3 service injects the fault.
    pub fn is_store_fault(&self) -> bool {
        matches!(self, Self::StallCheckpoints {}) || self.get_name().starts_with("store_")
    }

    /// Returns whether the fault stops or slows its processes, and not only their store requests.
    pub fn is_process_fault(&self) -> bool {
        !self.is_store_fault() && !matches!(self, Self::ClockJump { .. })
    }

    /// Returns whether the fault changes links between processes.
    pub fn is_link_fault(&self) -> bool {
        matches!(
            self,
            Self::Cut { .. }
                | Self::SlowLink { .. }
                | Self::StaleBroker { .. }
                | Self::RivalWriter {}
        )
    }

    /// Returns whether the fault destroys data that was synced.
    pub fn is_disk_loss(&self) -> bool {
        matches!(
            self,
            Self::Wipe {} | Self::RestoreDisk { .. } | Self::CorruptBlock {}
        )
    }
}

/// Faults drawn from the seed, from the end of the warmup until the load ends.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    /// The mean time between the starts of two faults, which may overlap.
    #[serde(with = "humantime_serde")]
    pub mean_interval: Duration,
    #[serde(with = "humantime_serde")]
    pub max_duration: Duration,
    /// The kinds to draw from, or every kind if empty.
    #[serde(default)]
    pub kinds: Vec<String>,
}
