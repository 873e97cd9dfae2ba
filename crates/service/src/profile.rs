//! The file that tells client commands how to reach a cluster.

use std::path::PathBuf;

use serde::{Deserialize, Deserializer, Serialize};
use walbroker_core::ClusterId;

/// The default directory of a local cluster, relative to the working directory.
pub const DEFAULT_CLUSTER_DIRECTORY: &str = "walbroker-data";

/// The name of the [`Profile`] in a local cluster's directory.
pub const PROFILE_FILE_NAME: &str = "client.toml";

/// The name of the [`ProfileOrigin`] in a local cluster's directory.
pub const ORIGIN_FILE_NAME: &str = "origin.toml";

/// Where a local cluster has written the profile beside it. In a copy of that directory, the profile
/// leads to the original cluster. It is a file of its own because release 0.5.0 refuses unknown keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProfileOrigin {
    /// A canonical path.
    pub directory: PathBuf,
    pub cluster: ClusterId,
}

/// Values for the flags of the same names. A command ignores those that it does not have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    #[serde(
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "read_addresses"
    )]
    pub nodes: Vec<String>,
    pub store: Option<String>,
    pub store_endpoint: Option<String>,
    #[serde(deserialize_with = "read_addresses")]
    pub broker: Vec<String>,
    #[serde(
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "read_addresses"
    )]
    pub gateway: Vec<String>,
    pub tls_directory: Option<PathBuf>,
}

/// Accepts one address without brackets, as a node's file does.
fn read_addresses<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    match toml::Value::deserialize(deserializer)? {
        toml::Value::String(address) => Ok(vec![address]),
        value => value.try_into().map_err(serde::de::Error::custom),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn single_address_needs_no_brackets() {
        let profile: Profile = toml::from_str("broker = 'a:1'\nnodes = ['b:2', 'c:3']").unwrap();
        assert_eq!(profile.broker, ["a:1"]);
        assert_eq!(profile.nodes, ["b:2", "c:3"]);
    }
}
