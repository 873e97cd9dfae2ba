//! The file that tells client commands how to reach a cluster.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The default directory of a local cluster, relative to the working directory.
pub const DEFAULT_CLUSTER_DIRECTORY: &str = "walbroker-data";

/// The name of the [`Profile`] in a local cluster's directory.
pub const PROFILE_FILE_NAME: &str = "client.toml";

/// Values for the flags of the same names. A command ignores those that it does not have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Profile {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub nodes: Vec<String>,
    pub store: Option<String>,
    pub store_endpoint: Option<String>,
    pub broker: Vec<String>,
    pub tls_directory: Option<PathBuf>,
}
