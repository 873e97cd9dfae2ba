//! The processes that a fault affects.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Scenario, TimelineClass};

/// The kind of a process in a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Broker,
    LogNode,
    PageServer,
    Writer,
    Gateway,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 5] = [
        Self::Broker,
        Self::LogNode,
        Self::PageServer,
        Self::Writer,
        Self::Gateway,
    ];

    /// Returns the role's name in a target.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Broker => "broker",
            Self::LogNode => "log-node",
            Self::PageServer => "page-server",
            Self::Writer => "writer",
            Self::Gateway => "gateway",
        }
    }
}

/// One process of a scenario, across its restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId {
    pub role: Role,
    /// Counted from zero within the role.
    pub index: u32,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.role.get_name(), self.index)
    }
}

/// A set of processes, written `ROLE:INDEX`, `ROLE:*`, `rack:INDEX` or `whole-rack:INDEX`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Target {
    Process(ProcessId),
    Role(Role),
    /// The log nodes of a rack.
    Rack(u32),
    /// The log nodes and page servers of a rack.
    WholeRack(u32),
}

impl TryFrom<String> for Target {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let target = text.split_once(':').and_then(|(name, index)| {
            let role = Role::ALL.into_iter().find(|role| role.get_name() == name);
            match (name, index) {
                ("rack", _) => index.parse().ok().map(Self::Rack),
                ("whole-rack", _) => index.parse().ok().map(Self::WholeRack),
                (_, "*") => role.map(Self::Role),
                _ => Some(Self::Process(ProcessId {
                    role: role?,
                    index: index.parse().ok()?,
                })),
            }
        });
        target.ok_or_else(|| {
            format!(
                "invalid target {text:?}: expected rack:INDEX, whole-rack:INDEX, ROLE:INDEX or ROLE:*, \
                 where ROLE is broker, log-node, page-server, gateway or writer"
            )
        })
    }
}

impl From<Target> for String {
    fn from(target: Target) -> Self {
        match target {
            Target::Process(process) => process.to_string(),
            Target::Role(role) => format!("{}:*", role.get_name()),
            Target::Rack(index) => format!("rack:{index}"),
            Target::WholeRack(index) => format!("whole-rack:{index}"),
        }
    }
}

impl Scenario {
    /// Iterates over the processes with `role`.
    pub fn iter_processes(&self, role: Role) -> impl Iterator<Item = ProcessId> + use<> {
        let count = match role {
            Role::Broker => self.fleet.brokers,
            Role::LogNode => self.fleet.log_nodes,
            Role::PageServer => self.fleet.page_servers,
            Role::Writer => self.load.writers,
            Role::Gateway => self.fleet.gateways,
        };
        (0..count).map(move |index| ProcessId { role, index })
    }

    /// Returns the indexes of the writer processes that hold the timelines of `class`.
    pub fn list_writers(&self, class: &TimelineClass) -> Vec<u32> {
        if !class.writers.is_empty() {
            return class.writers.clone();
        }
        let is_reserved = |index: &u32| {
            self.classes
                .values()
                .any(|class| class.writers.contains(index))
        };
        (0..self.load.writers)
            .filter(|index| !is_reserved(index))
            .collect()
    }

    /// Returns whether the writer process `index` appends through the gateways.
    pub fn uses_gateways(&self, index: u32) -> bool {
        let mut classes = self.classes.values();
        classes.any(|class| class.gateway && self.list_writers(class).contains(&index))
    }

    /// Returns the processes that `targets` select, sorted and without duplicates.
    pub fn resolve_targets(&self, targets: &[Target]) -> Vec<ProcessId> {
        let is_selected = |process: &ProcessId, target: &Target| match *target {
            Target::Process(selected) => *process == selected,
            Target::Role(role) => process.role == role,
            Target::Rack(rack) => {
                process.role == Role::LogNode && process.index % self.fleet.racks == rack
            }
            Target::WholeRack(rack) => {
                matches!(process.role, Role::LogNode | Role::PageServer)
                    && process.index % self.fleet.racks == rack
            }
        };
        Role::ALL
            .into_iter()
            .flat_map(|role| self.iter_processes(role))
            .filter(|process| targets.iter().any(|target| is_selected(process, target)))
            .collect()
    }
}
