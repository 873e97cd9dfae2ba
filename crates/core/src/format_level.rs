//! The version of a cluster's stored formats.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Determines which fields the catalog and the log nodes' metadata may have.
///
/// The catalog records the level, which only rises. Every batch and metadata record starts with it,
/// and a release refuses a level above its [`Self::LATEST`]. A release that adds a field to a
/// released level therefore defines the next one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatLevel(pub u32);

impl FormatLevel {
    /// The `postcard` formats of releases up to 0.5.0.
    pub const POSITIONAL: Self = Self(1);
    /// The [protobuf formats](crate::tagged) of release 0.6.0.
    pub const TAGGED: Self = Self(2);
    /// The highest level that this release reads and writes, and that of a new cluster.
    pub const LATEST: Self = Self::TAGGED;

    /// Converts the `max_format_level` of a message, which release 0.5.0 leaves at zero.
    pub fn from_message(level: u32) -> Self {
        Self(level).max(Self::POSITIONAL)
    }

    /// Returns whether this release reads the level.
    pub fn is_supported(self) -> bool {
        (Self::POSITIONAL..=Self::LATEST).contains(&self)
    }
}

/// The lowest level, so that only an explicit value raises that of a cluster.
impl Default for FormatLevel {
    fn default() -> Self {
        Self::POSITIONAL
    }
}

impl fmt::Display for FormatLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
